//! What the logs hold, and what each query must make of it. A record follows from its position.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch},
    ipc::writer::StreamWriter,
};
use bytes::Bytes;

pub const LOGS: u64 = 3;
pub const SCHEMA: [&str; 3] = [
    "CREATE TABLE records (log BIGINT, place BIGINT, meter BIGINT)",
    "CREATE TABLE dead_letters (log BIGINT, place BIGINT, meter BIGINT) \
     WITH (placement = 'scattered')",
    "CREATE MATERIALIZED VIEW record_totals AS \
     SELECT meter, count(*), sum(place) FROM records GROUP BY 1",
];
/// Every offset is a multiple of this, so that rivals often cut the very same batch.
const STEP: u64 = 10;

/// A record's log, position and meter; or the three columns of an answer.
pub type Row = [u64; 3];

pub fn producer(log: u64) -> String {
    format!("log{log}")
}

/// The positions of a log that are sent at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stretch {
    pub log: u64,
    pub from: u64,
    pub to: u64,
}

/// How a stretch is sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Batch,
    /// It has dead letters, and so is a transaction.
    TwoTables,
    /// It has no records, and only moves the offset.
    Empty,
}

fn has_record(place: u64) -> bool {
    place / (4 * STEP) % 8 != 7
}

impl Stretch {
    /// One that begins without records also ends so, or two stretches could have the same rows.
    pub fn starting(log: u64, from: u64, steps: u64) -> Self {
        Self { log, from, to: from + STEP * if has_record(from) { steps } else { 1 } }
    }

    pub fn kind(self) -> Kind {
        match (self.rows(false).next(), self.rows(true).next()) {
            (_, Some(_)) => Kind::TwoTables,
            (Some(_), None) => Kind::Batch,
            (None, None) => Kind::Empty,
        }
    }

    /// Its dead letters, or its other records. Some meters report through every log, and some through one.
    pub fn rows(self, are_dead: bool) -> impl Iterator<Item = Row> {
        let Self { log, from, to } = self;
        let meter =
            move |place| if place % 3 == 0 { place % 7 } else { 100 * (log + 1) + place % 11 };
        let places = (from..to).filter(move |&it| has_record(it) && (it % 131 == 5) == are_dead);
        places.map(move |place| [log, place, meter(place)])
    }

    /// An Arrow stream for each table that it has rows for.
    pub fn bodies(self) -> Vec<(String, Bytes)> {
        let tables = [("records", false), ("dead_letters", true)].into_iter();
        let rows = tables.map(|(table, are_dead)| (table, Vec::from_iter(self.rows(are_dead))));
        let body = |(table, rows): (&str, Vec<Row>)| {
            (!rows.is_empty())
                .then(|| (table.into(), arrow_stream(&rows).expect("it is in memory")))
        };
        rows.filter_map(body).collect()
    }
}

fn arrow_stream(rows: &[Row]) -> arrow::error::Result<Bytes> {
    let column = |(at, name): (usize, &'static str)| {
        let values = Int64Array::from_iter_values(rows.iter().map(|row| row[at] as i64));
        (name, Arc::new(values) as ArrayRef)
    };
    let names = ["log", "place", "meter"].into_iter().enumerate();
    let batch = RecordBatch::try_from_iter(names.map(column))?;
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
    writer.write(&batch)?;
    Ok(writer.into_inner()?.into())
}

/// A query. Each takes another way through the cluster, and is changed by any record.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    Export,
    Sorted,
    Window,
    Totals,
    DeadLetters,
}

impl Shape {
    pub const ALL: [Self; 5] =
        [Self::Export, Self::Sorted, Self::Window, Self::Totals, Self::DeadLetters];

    pub fn sql(self) -> &'static str {
        match self {
            Self::Export => "SELECT * FROM records",
            Self::Sorted => "SELECT meter, place, log FROM records ORDER BY 1, 2, 3",
            Self::Window => {
                "SELECT log, place, row_number() OVER (PARTITION BY meter ORDER BY log, place) \
                 FROM records"
            }
            Self::Totals => "SELECT meter, count(*), sum(place)::BIGINT FROM records GROUP BY 1",
            Self::DeadLetters => "SELECT * FROM dead_letters",
        }
    }

    /// Its answer, sorted, if its table has the rows of these stretches.
    pub fn truth(self, stretches: impl Iterator<Item = Stretch>) -> Vec<Row> {
        let mut rows = Vec::from_iter(stretches.flat_map(|it| it.rows(self == Self::DeadLetters)));
        rows.sort_unstable();
        let mut totals = BTreeMap::<u64, Row>::new();
        for row in &mut rows {
            let [log, place, meter] = *row;
            let [_, count, sum] = totals.entry(meter).or_insert([meter, 0, 0]);
            (*count, *sum) = (*count + 1, *sum + place);
            match self {
                Self::Sorted => *row = [meter, place, log],
                Self::Window => *row = [log, place, *count],
                Self::Export | Self::Totals | Self::DeadLetters => {}
            }
        }
        rows.sort_unstable();
        if self == Self::Totals { totals.into_values().collect() } else { rows }
    }
}
