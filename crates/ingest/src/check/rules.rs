//! Holds rows that have their columns' types to what else their table [declares](tallyfold_model::Declared).

use std::{fmt, sync::Arc};

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray};
use tallyfold_model::{
    Catalog, Error, Misfit, Reason, Result, Table, TableSpec,
    time::{clock_text, parse_time},
};

use super::{bad, builder::null_refused, place_of, text};

type Test = dyn Fn(&Table, &Catalog, &RecordBatch) -> Result<()> + Send + Sync;

/// Fails if a row breaks one of its table's `CHECK`s, or a view in the catalog that outlives it would
/// fail on it. Those are SQL, which only a node can read.
#[derive(Clone)]
pub struct CheckEvaluator(pub Arc<Test>);

impl Default for CheckEvaluator {
    fn default() -> Self {
        Self(Arc::new(|table, _, _| {
            table.spec.declared.checks.is_empty().then_some(()).ok_or_else(Error::met_a_bug)
        }))
    }
}

impl fmt::Debug for CheckEvaluator {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("CheckEvaluator")
    }
}

type Filling = dyn Fn(&TableSpec, &RecordBatch, Misfit) -> Result<RecordBatch> + Send + Sync;

/// Gives stored rows the values of their table's [fills](tallyfold_model::Fill), which are SQL too. It may block.
#[derive(Clone)]
pub struct FillEvaluator(pub Arc<Filling>);

impl Default for FillEvaluator {
    fn default() -> Self {
        Self(Arc::new(|table, rows, _| {
            (!table.needs_fill(rows)).then(|| rows.clone()).ok_or_else(Error::met_a_bug)
        }))
    }
}

impl fmt::Debug for FillEvaluator {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("FillEvaluator")
    }
}

/// The rows as they are stored. Errors count rows as if `rows_before` others had come first.
pub(super) fn finish(
    table: &TableSpec,
    mut columns: Vec<ArrayRef>,
    rows_before: usize,
) -> Result<RecordBatch> {
    for (&at, rules) in table.declared.columns.range(..columns.len()) {
        let column = &table.columns[at];
        let in_row =
            |row: usize, error: Error| error.at(format_args!("row {}", rows_before + row + 1));
        let nulls = columns[at].nulls().filter(|_| rules.is_required);
        if let Some(row) = nulls.and_then(|nulls| nulls.iter().position(|is_valid| !is_valid)) {
            return Err(in_row(row, null_refused(column)));
        }
        if rules.is_time {
            let stored = |(row, value): (usize, Option<&str>)| {
                let misfit = |it| {
                    bad(format_args!("{} does not fit the type TIME", text::quoted(it)))
                        .because(Reason::InvalidValue)
                };
                let time = value.map(|it| {
                    parse_time(it.trim_ascii()).map(clock_text).ok_or_else(|| misfit(it))
                });
                time.transpose().map_err(|error| in_row(row, error.at(place_of(column))))
            };
            let values = columns[at].as_string::<i32>().iter().enumerate().map(stored);
            columns[at] = Arc::new(values.collect::<Result<StringArray>>()?);
        }
    }
    RecordBatch::try_new(table.arrow_schema(), columns).map_err(bad)
}
