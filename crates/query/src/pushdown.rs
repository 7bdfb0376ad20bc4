//! Drops the groups that a query's `HAVING` and `ORDER BY … LIMIT` do not need.
//!
//! The order is total, since the keys settle ties. So the first of all groups are among the first
//! of any share that has them, and pruning shares and then their union gives the same groups in any
//! tree. A pushdown must see a group's statistics only once they are of all its rows.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, UInt32Array},
    compute::{SortColumn, SortOptions, lexsort_to_indices, take_record_batch},
    datatypes::{DataType, Field, Schema, SchemaRef, UInt32Type},
};
use datafusion::logical_expr::{Expr, ident};
use tallyfold_model::Result;
use tallyfold_sql::Planner;

use crate::{
    error::OrModelError,
    fold::{Selection, batch_of},
};

/// The column after those of the groups: the number of the row.
const ROW: &str = "\0row";

/// A [`tallyfold_sql::GroupPushdown`], compiled.
pub struct GroupPushdown {
    /// From groups to what those that pass are ordered by, and then their row's number.
    selection: Selection,
    reads: SchemaRef,
    order: Vec<SortOptions>,
    limit: Option<usize>,
    /// Whether it looks at nothing but keys, and so can judge a group by any part of it.
    pub is_by_keys: bool,
}

impl GroupPushdown {
    /// `finished` begins with so many `keys`.
    pub fn compile(
        planner: &Planner,
        pushdown: &tallyfold_sql::GroupPushdown,
        finished: &Schema,
        keys: usize,
    ) -> Result<Self> {
        let ties = finished.fields()[..keys].iter().filter(|_| pushdown.limit.is_some());
        let ties = ties.map(|key| (ident(key.name()), SortOptions::default()));
        let (mut outputs, order): (Vec<Expr>, _) =
            pushdown.order.iter().cloned().chain(ties).unzip();
        outputs.push(ident(ROW));
        let row = Arc::new(Field::new(ROW, DataType::UInt32, false));
        let input = Schema::new([&finished.fields()[..], &[row]].concat());
        let selection = Selection::compile(planner, &input, pushdown.having.as_slice(), &outputs)?;
        Ok(Self {
            reads: Arc::new(input.project(&selection.reads).or_model()?),
            is_by_keys: selection.reads.iter().filter(|&&at| at >= keys).count() == 1,
            selection,
            order,
            limit: pushdown.limit,
        })
    }

    /// Those of some finished groups that may be needed, in the order that they had.
    pub fn apply(&self, groups: &RecordBatch) -> Result<RecordBatch> {
        let kept = self.choose(groups.num_rows(), |at| Ok(groups.column(at).clone()))?;
        let kept = UInt32Array::from_iter_values(kept.into_iter().map(|row| row as u32));
        take_record_batch(groups, &kept).or_model()
    }

    pub fn has_limit(&self) -> bool {
        self.limit.is_some()
    }

    /// The same as positions among so many groups, of whose columns only those read are made.
    pub fn choose(
        &self,
        groups: usize,
        column: impl Fn(usize) -> Result<ArrayRef>,
    ) -> Result<Vec<usize>> {
        if groups == 0 || self.limit == Some(0) {
            return Ok(Vec::new());
        }
        let reads = &self.selection.reads[..self.selection.reads.len() - 1];
        let mut columns = reads.iter().map(|&at| column(at)).collect::<Result<Vec<_>>>()?;
        columns.push(Arc::new(UInt32Array::from_iter_values(0..groups as u32)));
        let passed = self.selection.apply(&batch_of(&self.reads, columns, groups)?)?.columns;
        let rows = passed[self.order.len()].as_primitive::<UInt32Type>().values();
        let Some(limit) = self.limit.filter(|&limit| limit < rows.len()) else {
            return Ok(rows.iter().map(|&row| row as usize).collect());
        };
        let by = passed.iter().zip(&self.order);
        let by = by.map(|(it, &options)| SortColumn { values: it.clone(), options: Some(options) });
        let first = lexsort_to_indices(&by.collect::<Vec<_>>(), Some(limit)).or_model()?;
        let mut first: Vec<_> =
            first.values().iter().map(|&at| rows[at as usize] as usize).collect();
        first.sort_unstable();
        Ok(first)
    }
}
