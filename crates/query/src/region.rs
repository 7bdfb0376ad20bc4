//! What a filter says about the two things that the ledger knows of every batch: its times and
//! its `cluster_by` values. Partitions and batches that lie outside are never asked or read.

use std::collections::BTreeSet;

use datafusion::{
    logical_expr::{BinaryExpr, Expr, Operator, ident, lit},
    scalar::ScalarValue,
};
use tallyfold_ledger::ShardStatus;
use tallyfold_model::{ClusterKey, Column, ColumnType, KeySet, TableSpec, TimeSpan, ZoneMap};

use crate::grain::Grain;

/// A zone map of the rows that may pass a filter.
#[derive(Clone, Debug, PartialEq)]
pub struct Region {
    /// `None` if any time may pass, NULL included.
    pub times: Option<TimeSpan>,
    pub keys: KeySet,
}

impl Region {
    /// Every row.
    pub const ALL: Self = Self { times: None, keys: KeySet::Any };

    pub fn of(conjuncts: &[Expr], table: &TableSpec) -> Self {
        let times = table.time_column_name().and_then(|column| window(conjuncts, column).0);
        let keys = table.cluster_by.and_then(|at| {
            let allowed = conjuncts
                .iter()
                .filter_map(|test| keys_of(&values_allowed(test, &table.columns[at])?));
            allowed.reduce(|some, others| &some & &others)
        });
        Self { times, keys: keys.map_or(KeySet::Any, KeySet::Only) }
    }

    /// The same keys at other times.
    pub fn during(&self, times: TimeSpan) -> Self {
        Self { times: Some(times), keys: self.keys.clone() }
    }

    /// About how many of a shard's rows lie in it. Its keys are taken to have equal shares.
    pub fn rows_in(&self, shard: &ShardStatus) -> f64 {
        let rows = self.times.map_or(shard.rows as f64, |times| shard.rows_during(times));
        let share = match (&self.keys, &shard.zone_map.keys) {
            (KeySet::Only(ours), KeySet::Only(all)) => {
                ours.intersection(all).count().max(1) as f64 / all.len() as f64
            }
            _ => 1.0,
        };
        if self.meets(&shard.zone_map) { rows * share } else { 0.0 }
    }

    /// Whether any row within `zone_map` may pass.
    pub fn meets(&self, zone_map: &ZoneMap) -> bool {
        let in_time = |times: TimeSpan| zone_map.times.is_some_and(|theirs| theirs.overlaps(times));
        self.times.is_none_or(in_time) && self.keys.overlaps(&zone_map.keys)
    }
}

/// Splits a filter into a span of one time column and the other conjuncts. A row passes the
/// filter exactly if it is in the span, where there is one, and passes the others.
pub fn window(conjuncts: &[Expr], column: &str) -> (Option<TimeSpan>, Vec<Expr>) {
    let (mut window, mut others) = (None, Vec::new());
    for test in conjuncts {
        match times_passing(test, column) {
            Some(times) => window = Some(times.intersection(window.unwrap_or(TimeSpan::ALL))),
            None => others.push(test.clone()),
        }
    }
    (window, others)
}

/// The inverse of [`window`], for a `TIMESTAMP` column.
pub fn within(column: &str, times: TimeSpan) -> Vec<Expr> {
    let at = |micros| lit(ScalarValue::TimestampMicrosecond(Some(micros), None));
    let mut tests = vec![ident(column).gt_eq(at(times.first))];
    tests.extend((times.last < i64::MAX).then(|| ident(column).lt_eq(at(times.last))));
    tests
}

/// The same for a `TIMESTAMP` or a `DATE` column.
pub fn column_within(column: &Column, times: TimeSpan) -> Vec<Expr> {
    if column.column_type != ColumnType::Date {
        return within(&column.name, times);
    }
    let day = |micros: i64| {
        lit(ScalarValue::Date32(Some(micros.div_euclid(TimeSpan::MICROS_PER_DAY) as i32)))
    };
    let date = || ident(&column.name);
    vec![date().gt(day(times.first.saturating_sub(1))), date().lt_eq(day(times.last))]
}

/// The times that pass `time <op> literal`, where the time may be rounded down to a bucket.
pub fn times_passing(test: &Expr, column: &str) -> Option<TimeSpan> {
    let (time, op, literal) = comparison(test)?;
    let grain = Grain::rounding(time, column)?;
    let at = match literal {
        ScalarValue::TimestampMicrosecond(Some(micros), _) => *micros,
        ScalarValue::Date32(Some(days)) => {
            i64::from(*days).checked_mul(TimeSpan::MICROS_PER_DAY)?
        }
        _ => return None,
    };
    // The first times whose bucket starts at or after the literal, and after it.
    let (from, beyond) = (grain.round_up(at)?, grain.round_up(at.checked_add(1)?)?);
    let (first, last) = match op {
        Operator::GtEq => (from, i64::MAX),
        Operator::Gt => (beyond, i64::MAX),
        Operator::Lt => (i64::MIN, from.checked_sub(1)?),
        Operator::LtEq => (i64::MIN, beyond - 1),
        Operator::Eq => (from, beyond - 1),
        _ => return None,
    };
    Some(TimeSpan { first, last })
}

/// The values of `column` that pass a test, if it names exactly those and looks at nothing else.
pub fn values_passing(test: &Expr, column: &Column) -> Option<Vec<ScalarValue>> {
    let is_column = |expr: &Expr| expr.try_as_col().is_some_and(|c| c.name == column.name);
    let usable = |literal: &ScalarValue| {
        let is_of_type = literal.data_type() == column.column_type.arrow();
        (is_of_type && !literal.is_null() && column.column_type != ColumnType::Double)
            .then(|| literal.clone())
    };
    match test {
        Expr::IsNull(value) if is_column(value) => {
            Some(vec![ScalarValue::try_new_null(&column.column_type.arrow()).ok()?])
        }
        Expr::InList(list) if is_column(&list.expr) && !list.negated => {
            list.list.iter().map(|item| usable(item.as_literal()?)).collect()
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            let mut values = values_passing(left, column)?;
            values.extend(values_passing(right, column)?);
            Some(values)
        }
        _ => match comparison(test)? {
            (value, Operator::Eq, literal) if is_column(value) => Some(vec![usable(literal)?]),
            _ => None,
        },
    }
}

/// Some values of `column`, of which any row that passes a test has one. The test may look at other columns too.
pub fn values_allowed(test: &Expr, column: &Column) -> Option<Vec<ScalarValue>> {
    let is_null = |item: &Expr| item.as_literal().is_some_and(ScalarValue::is_null);
    match test {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            let mut values = values_allowed(left, column)?;
            values.extend(values_allowed(right, column)?);
            Some(values)
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => [left, right]
            .into_iter()
            .filter_map(|it| values_allowed(it, column))
            .min_by_key(Vec::len),
        Expr::InList(list) if !list.negated && list.list.iter().any(is_null) => {
            let others = list.list.iter().filter(|item| !is_null(item)).cloned();
            values_passing(&Expr::clone(&list.expr).in_list(others.collect(), false), column)
        }
        _ if is_null(test) => Some(Vec::new()),
        _ => values_passing(test, column),
    }
}

/// The same as zone maps list them.
pub fn keys_of(values: &[ScalarValue]) -> Option<BTreeSet<ClusterKey>> {
    values.iter().map(|value| ClusterKey::at(&value.to_array().ok()?, 0)).collect()
}

/// A comparison with a literal, turned so that the literal comes last.
pub fn comparison(test: &Expr) -> Option<(&Expr, Operator, &ScalarValue)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = test else { return None };
    match (left.as_literal(), right.as_literal()) {
        (None, Some(literal)) => Some((left, *op, literal)),
        (Some(literal), None) => Some((right, op.swap()?, literal)),
        _ => None,
    }
}
