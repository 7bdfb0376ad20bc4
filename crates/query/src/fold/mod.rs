//! Folding rows into states. Plain functions of their input: no disk, no network, no clock.

mod batch_fold;
mod best_so_far;
mod cells;
mod condition;
mod first_rows;
mod grouping;
mod grouping_sets;
mod keys;
mod local_groups;
mod members;
mod merge;
mod row_layout;
mod selection;
mod subtraction;
mod tail;
mod tiles;

use arrow::{
    array::{ArrayRef, RecordBatch, RecordBatchOptions},
    datatypes::SchemaRef,
};
use tallyfold_model::Result;

pub use batch_fold::BatchFold;
pub use best_so_far::BestSoFar;
pub use cells::{CellTypes, Cells, StateColumn};
pub use condition::{best, condition, expression};
pub use first_rows::{FirstRows, RowLimit};
pub use grouping::{Grouping, Need, identifying_column};
pub use grouping_sets::{GroupingSets, Pass};
pub use keys::{Keys, MergedRuns, Order, SortedGroups, concat_coded, pick, pick_all, ranks_of};
pub use members::Members;
pub use merge::{Groups, Merge, RowFolding, columns_bytes, concat_rows};
pub use row_layout::RowLayout;
pub use selection::{Selected, Selection};
pub use subtraction::Doubts;
pub use tail::Tail;
pub use tiles::{Argument, TEXT_BYTES_A_SLICE, TextMeter, TileFold};

use crate::error::OrModelError;

/// A batch that keeps its length even if it has no columns.
pub fn batch_of(schema: &SchemaRef, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema.clone(), columns, &options).or_model()
}
