//! Rows that a write has in hand, as tables for its own further queries.
//!
//! They reach the sandbox as a transaction's uncommitted rows do, under ids that no table has.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch, new_empty_array},
    datatypes::{DataType, Field, FieldRef, Schema},
};
use datafusion::{
    error::Result,
    logical_expr::{TableSource, ident},
};
use tallyfold_model::{Catalog, ColumnRules, Table, TableId, TableSpec, Uncommitted};

use crate::{
    error::carry,
    error_of,
    layout::type_in_queries,
    names::{Expanded, in_memory},
    quoted_name,
    relations::unnamed_scan,
    sandboxed::{read_batch, write_batch},
    scalar::convert,
    types::wall_clock,
    typing::{as_real_column, relabel},
};

/// What a field may note of its column.
const REAL: &str = "real";
const WALL_CLOCK: &str = "wall clock";

/// Each has the columns of the table that is written to, and some more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Given {
    /// What `RETURNING` reads: the rows as they were written, and what was carried for it.
    Returned,
    /// The rows of an `INSERT` whose keys are taken, and a number for each.
    Proposed,
    /// The rows that have those keys, with the same numbers.
    Conflicting,
    /// The only rows that an `UPDATE` or a `MERGE` is to find in its table. Any other mention of the table means all.
    Touched,
}

impl Given {
    const ALL: [Self; 4] = [Self::Returned, Self::Proposed, Self::Conflicting, Self::Touched];

    /// The entry of [`Catalog::uncommitted`] by which a query reads these columns under this name.
    pub fn entry(
        self,
        table: &TableSpec,
        mut columns: Vec<ArrayRef>,
    ) -> tallyfold_model::Result<(TableId, Arc<Uncommitted>)> {
        for (&at, _) in table.declared.columns.iter().filter(|(_, rules)| rules.is_time) {
            columns[at] = convert(&columns[at], &type_in_queries(table, at))
                .map_err(|error| error_of(error.into()))?;
        }
        let names = table.columns.iter().map(|it| it.name.clone()).chain((0..).map(extra_name));
        let rows = named_rows(names, columns)?;
        // The query that reads them knows only these rows, and not their table.
        let noted = |(at, field): (usize, &FieldRef)| {
            let ColumnRules { is_real, is_wall_clock, .. } = *table.rules(at);
            let notes = [(REAL, is_real), (WALL_CLOCK, is_wall_clock)].into_iter();
            let notes = notes.filter(|it| it.1).map(|(note, _)| (note.into(), String::new()));
            Field::clone(field).with_metadata(notes.collect())
        };
        let schema =
            Schema::new(Vec::from_iter(rows.schema().fields().iter().enumerate().map(noted)));
        let rows = RecordBatch::try_new(schema.into(), rows.columns().to_vec());
        let rows = write_batch(&rows.map_err(|error| error_of(error.into()))?)?;
        Ok((self.id(), Arc::new(Uncommitted { committed_width: None, rows: Some(rows) })))
    }

    /// The rows that have been given under a name, if any have.
    pub(crate) fn source(name: &str, catalog: &Catalog) -> Option<Result<Arc<dyn TableSource>>> {
        let given = Self::ALL.into_iter().find(|it| it.name() == name)?;
        let rows = catalog.uncommitted.get(&given.id())?.rows.clone()?;
        Some(read_batch(rows.into()).map_err(carry).and_then(|rows| given.as_seen(rows)))
    }

    /// The rows, with the kinds that their fields note.
    fn as_seen(self, rows: RecordBatch) -> Result<Arc<dyn TableSource>> {
        let fields = rows.schema().fields().clone();
        if fields.iter().all(|field| field.metadata().is_empty()) {
            return in_memory(rows);
        }
        let values = fields.iter().map(|field| {
            let (name, has) = (field.name(), |note| field.metadata().contains_key(note));
            Ok(match ident(name) {
                column if has(REAL) => as_real_column(column).alias(name),
                column if has(WALL_CLOCK) => relabel(column, &wall_clock())?.alias(name),
                column => column,
            })
        });
        let values = values.collect::<Result<Vec<_>>>()?;
        let names = fields.iter().map(|field| field.name().clone());
        let rows = in_memory(named_rows(names, rows.columns().to_vec()).map_err(carry)?)?;
        Ok(Arc::new(Expanded(unnamed_scan("given", self, rows)?.project(values)?.build()?)))
    }

    pub(super) fn in_sql(self) -> String {
        quoted_name(self.name())
    }

    fn name(self) -> &'static str {
        match self {
            Self::Returned => "\u{2}returned",
            Self::Proposed => "\u{2}proposed",
            Self::Conflicting => "\u{2}conflicting",
            Self::Touched => "\u{2}touched",
        }
    }

    pub(super) fn id(self) -> TableId {
        TableId(u32::MAX - self as u32)
    }
}

/// The name of a column beyond the table's.
pub(super) fn extra_name(nth: usize) -> String {
    format!("\u{2}extra {nth}")
}

/// The catalog under which queries of given rows are checked, when there are no rows yet.
pub(super) fn without_rows(
    catalog: &Catalog,
    table: &Table,
    carried: &[DataType],
) -> Result<Catalog> {
    let mut catalog = catalog.clone();
    for given in Given::ALL {
        let mut columns = RecordBatch::new_empty(table.spec.arrow_schema()).columns().to_vec();
        match given {
            Given::Returned => columns.extend(carried.iter().map(new_empty_array)),
            Given::Touched => continue,
            _ => columns.push(Arc::new(Int64Array::new_null(0))),
        }
        catalog.uncommitted.extend([given.entry(&table.spec, columns).map_err(carry)?]);
    }
    Ok(catalog)
}

/// At least one column as a batch. Any of its values may be NULL.
pub fn unnamed_rows(columns: Vec<ArrayRef>) -> tallyfold_model::Result<RecordBatch> {
    named_rows(std::iter::repeat(String::new()), columns)
}

pub(crate) fn named_rows(
    names: impl Iterator<Item = String>,
    columns: Vec<ArrayRef>,
) -> tallyfold_model::Result<RecordBatch> {
    let field =
        |(column, name): (&ArrayRef, String)| Field::new(name, column.data_type().clone(), true);
    let schema = Schema::new(Vec::from_iter(columns.iter().zip(names).map(field)));
    RecordBatch::try_new(schema.into(), columns).map_err(|error| error_of(error.into()))
}
