//! The values that a table's older rows have in a column which was added with a default, or given another type.
//!
//! No stored row is touched. The table has one hidden column, the *stamp*, in which each row says how many of
//! the first columns need no fill. Its default rises with each fill, so new rows get it like any default, and
//! those from before the first have NULL. A row has NULL in each filled column that its stamp does not cover,
//! and whoever shows that row computes the column's [`Fill`] instead.
//!
//! ```text
//!            kwh (dropped)   kwh (fill: "#0")   stamp     a query sees
//! older row  5               NULL               NULL      5.00
//! newer row  NULL            7.25               2         7.25
//! ```

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, Int32Array, RecordBatch},
    compute::nullif,
    datatypes::Int32Type,
};
use serde::{Deserialize, Serialize};

use crate::{Error, Result, TableSpec};

/// The fills of a table that has any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fills {
    /// The position of the stamp.
    pub stamp_column: usize,
    /// By the position of the filled column. A position's fill never changes.
    pub by_column: BTreeMap<usize, Fill>,
}

/// An expression over a row's earlier columns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fill {
    /// Its SQL, in which the column at position 3 is called `"#3"`. Text outlives any version of the planner.
    pub value: String,
    /// What `now()` stood for in its `ALTER TABLE`.
    pub now_micros: i64,
    /// The time zone of that statement's session.
    pub zone: String,
    /// Whether it has a form that version 12 typed otherwise, and means that as version 13 types it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_since_v13: bool,
}

/// What becomes of a row on which a fill fails. `ALTER TABLE` has proved that no row which counts is one,
/// though a [give-up](crate::LostBatches::unproven_columns) may bring one back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Misfit {
    /// It is an error.
    Fails,
    /// It has NULL there.
    IsNull,
}

impl TableSpec {
    /// The fills of its columns, by position.
    pub fn fills(&self) -> impl DoubleEndedIterator<Item = (usize, &Fill)> {
        let all = self.declared.fills.iter();
        all.flat_map(|it| it.by_column.range(..self.columns.len())).map(|(&at, fill)| (at, fill))
    }

    /// The fill of one column.
    pub fn fill(&self, at: usize) -> Option<&Fill> {
        self.declared.fills.as_ref()?.by_column.get(&at)
    }

    /// The earlier columns that the fill of one may read. A constant in it may pass for the name of one more.
    pub fn sources(&self, at: usize) -> impl Iterator<Item = usize> {
        let names = self.fill(at).into_iter().flat_map(|it| it.value.split("\"#").skip(1));
        names.filter_map(|it| it.split('"').next()?.parse().ok()).filter(move |&it| it < at)
    }

    /// The stored columns that decide what a row shows in some columns.
    pub fn stored_behind(&self, mut columns: BTreeSet<usize>) -> BTreeSet<usize> {
        for (at, _) in self.fills().rev() {
            if columns.contains(&at) {
                columns.extend(self.sources(at).chain(self.stamp_column()));
            }
        }
        columns
    }

    /// The position of its stamp, if it has any fill.
    pub fn stamp_column(&self) -> Option<usize> {
        Some(self.declared.fills.as_ref()?.stamp_column).filter(|&at| at < self.columns.len())
    }

    /// The stamp of a row that needs none of its fills.
    pub fn present_stamp(&self) -> i32 {
        self.fills().next_back().map_or(0, |(at, _)| at as i32 + 1)
    }

    /// Whether any of some stored rows needs a fill.
    pub fn needs_fill(&self, rows: &RecordBatch) -> bool {
        let present = Some(self.present_stamp());
        let stamps = self.stamp_column().map(|at| rows.column(at).as_primitive::<Int32Type>());
        stamps.is_some_and(|stamps| stamps.iter().any(|it| it < present))
    }

    /// Takes the values of its fills out of some rows, which are then as they are stored.
    pub fn unfill(&self, columns: &mut [ArrayRef]) -> Result<()> {
        let Some(stamps) = self.stamp_column().map(|at| columns[at].clone()) else { return Ok(()) };
        for (at, _) in self.fills() {
            let stamps = stamps.as_primitive::<Int32Type>().iter();
            let are_older = BooleanArray::from_iter(stamps.map(|it| Some(it <= Some(at as i32))));
            columns[at] = nullif(&columns[at], &are_older).map_err(|_| Error::met_a_bug())?;
        }
        Ok(())
    }

    /// Makes the values of its fills a part of some rows, which are then as if they had just been written.
    pub fn stamp(&self, columns: &mut [ArrayRef]) {
        if let Some(at) = self.stamp_column() {
            columns[at] = Arc::new(Int32Array::from_value(self.present_stamp(), columns[at].len()));
        }
    }
}
