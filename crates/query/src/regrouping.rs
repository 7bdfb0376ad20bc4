//! Aggregates finished groups once more, wherever a shuffle has finished them.

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use bytes::Bytes;
use tallyfold_model::Result;
use tallyfold_sql::Planner;

use crate::fold::BatchFold;

/// A [`tallyfold_sql::Regrouping`], compiled.
pub struct Regrouping {
    /// As it travels.
    pub encoded: Bytes,
    fold: BatchFold,
}

impl Regrouping {
    pub fn compile(planner: &Planner, encoded: Bytes, groups: &SchemaRef) -> Result<Self> {
        let regrouping = tallyfold_sql::Regrouping::decode(&encoded, groups)?;
        let tallyfold_sql::Regrouping { filter, keys, measures } = &regrouping;
        let output = regrouping.output_schema(groups)?;
        let fold = BatchFold::compile(planner, groups, filter, (keys, Some(measures)), output)?;
        Ok(Self { encoded, fold })
    }

    /// The shape of the rows that it gives.
    pub fn output(&self) -> &SchemaRef {
        &self.fold.output
    }

    pub fn apply(&self, groups: &RecordBatch) -> Result<RecordBatch> {
        self.fold.apply(groups)
    }
}
