//! The queries that the clients ask.
//!
//! A query is data, not text: the server gets its SQL and the checker its meaning. A run draws
//! a small repertoire and repeats it, so that whatever the engine remembers is put to the test.

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use super::data::{Column, HOUR, Row, SECOND, START, Table};

/// One `SELECT`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// `FROM`.
    pub table: Table,
    /// `WHERE`: all must hold.
    pub filters: Vec<Filter>,
    /// `GROUP BY`.
    pub keys: Vec<Key>,
    /// What is computed for each group.
    pub measures: Vec<(Statistic, Column)>,
    /// Which groups are returned.
    pub cut: Cut,
}

/// A comparison of a column with a constant.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Filter {
    /// `=`
    Is(Column, i64),
    /// `>=`
    From(Column, i64),
    /// `<`
    Below(Column, i64),
    /// `>`
    Above(Column, i64),
    /// `<=`
    Through(Column, i64),
    /// `<>`
    IsNot(Column, i64),
    /// `IN`, with two constants.
    Either(Column, i64, i64),
    /// `IS NULL`
    IsNull(Column),
    /// `ts >= now() - …`
    Since(Ago),
    /// `ts < now() - …`
    Before(Ago),
}

/// A time that the gateway works out from its clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ago {
    /// `now()` is first cut to a multiple of so many microseconds.
    pub step: i64,
    /// The interval that is then taken off.
    pub seconds: i64,
}

/// Something to group by.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Key {
    /// A column as it is.
    Plain(Column),
    /// The time, cut to a multiple of so many microseconds.
    Bucket(i64),
    /// `%`, of a column of integers.
    Remainder(Column, i64),
}

/// An aggregate. Fractions are in percent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statistic {
    /// `count(*)`, which ignores its column.
    Rows,
    /// `count`
    Count,
    /// `sum`
    Sum,
    /// `sum(x * factor)`
    SumTimes(i8),
    /// `sum(x) FILTER (WHERE x > bound)`
    SumAbove(i16),
    /// `avg`
    Avg,
    /// `var_samp`
    Variance,
    /// `min`
    Min,
    /// `max`
    Max,
    /// `count(DISTINCT …)`
    Distinct,
    /// `percentile_disc`
    Percentile(u8),
    /// `approx_count_distinct`
    ApproxDistinct,
    /// `approx_quantile`
    ApproxQuantile(u8),
    /// `approx_top_k`
    ApproxTop(u8),
}

/// What happens to the groups.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cut {
    /// All are returned, in any order.
    All,
    /// `HAVING` at least this many rows.
    Having(u64),
    /// `HAVING` a first measure above this number.
    HavingAbove(i64),
    /// `ORDER BY` the first measure, which is an exact number. Ties go to the smaller key.
    Ranked {
        /// Whether the largest come first.
        descending: bool,
        /// `OFFSET`
        skip: usize,
        /// `LIMIT`
        limit: usize,
    },
    /// So many groups, those with the largest keys first.
    LastKeys(usize),
    /// No grouping at all: so many plain rows, those with the largest keys first.
    PlainRows(usize),
}

impl Filter {
    /// The column that it tests.
    pub fn column(self) -> Column {
        match self {
            Self::Is(column, _)
            | Self::IsNot(column, _)
            | Self::Either(column, ..)
            | Self::From(column, _)
            | Self::Above(column, _)
            | Self::Below(column, _)
            | Self::Through(column, _)
            | Self::IsNull(column) => column,
            Self::Since(_) | Self::Before(_) => Column::Ts,
        }
    }

    /// The time that it works out from `now()`, if it does.
    pub fn ago(self) -> Option<Ago> {
        match self {
            Self::Since(ago) | Self::Before(ago) => Some(ago),
            _ => None,
        }
    }

    /// Whether a row passes. A filter that reads the clock needs [`Query::at`] first.
    pub fn holds(self, row: &Row) -> bool {
        let Some(value) = row[self.column() as usize] else {
            return matches!(self, Self::IsNull(_));
        };
        match self {
            Self::Is(_, constant) => value == constant,
            Self::IsNot(_, constant) => value != constant,
            Self::Either(_, one, other) => value == one || value == other,
            Self::From(_, bound) => value >= bound,
            Self::Above(_, bound) => value > bound,
            Self::Below(_, bound) => value < bound,
            Self::Through(_, bound) => value <= bound,
            Self::IsNull(_) => false,
            Self::Since(_) | Self::Before(_) => panic!("the clock was not stopped"),
        }
    }
}

impl Ago {
    /// The time that it stands for at the instant `now`.
    pub fn at(self, now: i64) -> i64 {
        now - now.rem_euclid(self.step) - self.seconds * SECOND
    }
}

impl Key {
    /// The column that it is made from.
    pub fn column(self) -> Column {
        match self {
            Self::Plain(column) | Self::Remainder(column, _) => column,
            Self::Bucket(_) => Column::Ts,
        }
    }

    /// Its value in a row.
    pub fn of(self, row: &Row) -> Option<i64> {
        let value = row[self.column() as usize]?;
        Some(match self {
            Self::Plain(_) => value,
            Self::Remainder(_, divisor) => value % divisor,
            Self::Bucket(width) => value - value.rem_euclid(width),
        })
    }
}

impl Statistic {
    /// Whether it promises the true value, and not merely a bound.
    pub fn is_exact(self) -> bool {
        !matches!(self, Self::ApproxDistinct | Self::ApproxQuantile(_) | Self::ApproxTop(_))
    }
}

impl Query {
    /// How many columns its answer has.
    pub fn width(&self) -> usize {
        self.keys.len() + self.measures.len()
    }

    /// The same query with `now()` written out as this instant.
    pub fn at(&self, now: i64) -> Self {
        let stopped = |&filter| match filter {
            Filter::Since(ago) => Filter::From(Column::Ts, ago.at(now)),
            Filter::Before(ago) => Filter::Below(Column::Ts, ago.at(now)),
            other => other,
        };
        Self { filters: self.filters.iter().map(stopped).collect(), ..self.clone() }
    }

    /// The queries of one run: every shape, on both tables, with constants drawn by chance.
    pub fn repertoire(rng: &mut impl Rng) -> Vec<Self> {
        use {Column::*, Filter::*, Key::*, Statistic::*};
        let print = [(Rows, Mark), (Sum, Mark)];
        let exact =
            [&print[..], &[(Sum, Kwh), (Avg, Kwh), (Variance, Kwh), (Sum, Voltage)]].concat();
        let estimates =
            [(ApproxDistinct, Meter), (ApproxQuantile(50), Kwh), (ApproxQuantile(99), Kwh)];
        let stats = [&exact[..], &estimates].concat();
        let extremes = [(Count, Tariff), (Min, Tariff), (Max, Ts), (Min, Kwh), (Variance, Voltage)];
        let holistic = [(Distinct, Meter), (Percentile(25), Kwh), (Percentile(75), Voltage)];
        let mut queries = Vec::new();
        for table in Table::ALL {
            let mut ask = |filters: &[Filter], keys: &[Key], measures: &[_], cut| {
                let (filters, keys, measures) = (filters.into(), keys.into(), measures.into());
                queries.push(Self { table, filters, keys, measures, cut });
            };
            let hour = START + HOUR * rng.random_range(-1..2i64);
            let hours = [From(Ts, hour), Below(Ts, hour + 3 * HOUR)];
            let ragged = [
                From(Ts, hour + rng.random_range(1..3600i64) * SECOND),
                Below(Ts, hour + 9000 * SECOND),
            ];
            let ad_hoc =
                [Is(Tariff, rng.random_range(0..7)), From(Kwh, rng.random_range(-50..900))];
            // These tell exactly which batches were counted.
            ask(&[], &[], &print, Cut::All);
            ask(&[], &[Plain(Source)], &print, Cut::All);
            ask(&[Is(Source, rng.random_range(0..4))], &[Plain(Serial)], &print, Cut::All);
            // These fit the rollup, the last one only nearly.
            ask(&[], &[Plain(District), Bucket(HOUR)], &exact, Cut::All);
            ask(&[Is(District, rng.random_range(0..5))], &[Bucket(HOUR)], &stats, Cut::All);
            ask(&hours, &[Plain(District)], &stats, Cut::All);
            ask(&[], &[], &stats, Cut::All);
            ask(&ragged, &[Plain(District)], &stats, Cut::All);
            // These need the rows.
            ask(&ad_hoc, &[Plain(District)], &stats, Cut::All);
            ask(&[], &[Plain(Tariff), Plain(Audited)], &extremes, Cut::All);
            ask(&hours, &[Plain(District)], &holistic, Cut::All);
            ask(&[], &[], &[(Rows, Mark), (Distinct, Meter), (ApproxTop(3), Meter)], Cut::All);
            ask(
                &[],
                &[Plain(Meter)],
                &[(Sum, Kwh), (Rows, Mark)],
                Cut::Ranked { descending: true, skip: 0, limit: 10 },
            );
            ask(&[Below(Meter, 820)], &[Plain(Meter)], &print, Cut::All);
            ask(&hours, &[Plain(Meter), Bucket(HOUR)], &print, Cut::Having(rng.random_range(3..9)));
            ask(&[], &[Plain(Serial), Plain(Mark), Plain(Tariff)], &[], Cut::PlainRows(8));
        }
        queries
    }
}
