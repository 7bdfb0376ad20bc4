//! A compiled `SELECT expressions WHERE conjuncts`, for one batch at a time.

use std::{collections::BTreeSet, slice, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch},
    compute::filter_record_batch,
    datatypes::{DataType, Schema, SchemaRef},
};
use datafusion::logical_expr::Expr;
use tallyfold_codec::{Slice, Tile, Writer};
use tallyfold_model::{Error, Result};
use tallyfold_sql::{HashJoins, Planner, Program};

use super::batch_of;
use crate::{error::OrModelError, tuning::worker::ROWS_AT_ONCE};

/// Keeps the rows that pass a filter, and computes columns from them.
pub struct Selection {
    /// The positions of the input columns that it reads. It is given only those.
    pub reads: Vec<usize>,
    /// The types of the columns that it computes.
    pub types: Vec<DataType>,
    /// As in a scan, each is tried only on the rows that have passed those before it.
    conjuncts: Vec<Program>,
    outputs: Program,
    /// What it is given, though with NULL allowed everywhere.
    schema: SchemaRef,
    joins: Option<HashJoins>,
}

/// Columns of equal length, which is known even when there are none.
pub struct Selected {
    pub columns: Vec<ArrayRef>,
    pub rows: usize,
}

impl Selection {
    pub fn compile(
        planner: &Planner,
        input: &Schema,
        conjuncts: &[Expr],
        outputs: &[Expr],
    ) -> Result<Self> {
        let columns = conjuncts.iter().chain(outputs).flat_map(Expr::column_refs);
        let reads = columns.map(|column| input.index_of(&column.name).or_model());
        let reads: Vec<usize> = reads.collect::<Result<BTreeSet<_>>>()?.into_iter().collect();
        let schema: SchemaRef = Arc::new(input.project(&reads).or_model()?);
        let conjuncts = conjuncts.iter().map(|it| planner.compile(slice::from_ref(it), &schema));
        let conjuncts = conjuncts.collect::<Result<_>>()?;
        let outputs = planner.compile(outputs, &schema)?;
        let types = outputs.types.clone();
        let fields = schema.fields().iter().map(|field| (**field).clone().with_nullable(true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        Ok(Self { reads, types, conjuncts, outputs, schema, joins: None })
    }

    /// A fragment's outputs. If it has `joins`, which are [conjuncts](tallyfold_sql::split_at_pairs), they can be
    /// had only [for each pair](Self::for_each_pair).
    pub fn after_joins(
        planner: &Planner,
        table: &Schema,
        joins: &[Expr],
        outputs: &[Expr],
    ) -> Result<Self> {
        let mut selection = Self::compile(planner, table, joins, outputs)?;
        if !joins.is_empty() {
            selection.joins = Some(HashJoins::compile(planner, table, joins, outputs)?);
        }
        Ok(selection)
    }

    pub fn makes_pairs(&self) -> bool {
        self.joins.is_some()
    }

    /// Takes some of a tile's rows, and hands their pairs on a batch at a time. One row may have any number of
    /// matches, so `take` must keep to its memory after each batch.
    pub fn for_each_pair(
        &self,
        tile: &mut Tile,
        most_rows: usize,
        mut take: impl FnMut(Selected) -> Result<()>,
    ) -> Result<()> {
        let joins = self.joins.as_ref().ok_or_else(Error::met_a_bug)?;
        let slice = tile.next_slice(most_rows.min(ROWS_AT_ONCE))?;
        let columns = joins.reads.iter().map(|&column| slice.column(column, None));
        let columns = columns.collect::<Result<_>>()?;
        joins.apply(columns, slice.rows(), &mut |columns, rows| take(Selected { columns, rows }))
    }

    pub fn apply(&self, batch: &RecordBatch) -> Result<Selected> {
        let mut passed = batch.clone();
        for conjunct in &self.conjuncts {
            let truths = conjunct.evaluate(&passed)?.remove(0);
            passed = filter_record_batch(&passed, truths.as_boolean()).or_model()?;
        }
        Ok(Selected { columns: self.outputs.evaluate(&passed)?, rows: passed.num_rows() })
    }

    /// As [`Program::evaluate_coded`], for a selection without a filter.
    pub fn first_coded(&self, batch: &RecordBatch) -> Result<(ArrayRef, Option<Vec<u32>>)> {
        self.outputs.evaluate_coded(batch)
    }

    /// Applies it to some of a tile's rows.
    pub fn of_slice(&self, slice: &Slice) -> Result<Selected> {
        self.apply(&self.input_of(slice)?)
    }

    /// Its input, from some of a tile's rows.
    pub fn input_of(&self, slice: &Slice) -> Result<RecordBatch> {
        let columns = self.reads.iter().map(|&column| slice.column(column, None));
        self.input(columns.collect::<Result<_>>()?, slice.rows())
    }

    /// Its input, from the columns that it reads.
    pub fn input(&self, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
        batch_of(&self.schema, columns, rows)
    }

    /// Writes the coded columns of some input. No columns stand for no rows.
    pub fn write_input(columns: &[ArrayRef], out: &mut Writer) -> Result<()> {
        out.varint(columns.first().map_or(0, |column| column.len()) as u64);
        columns.iter().try_for_each(|column| out.coded_column(column))
    }

    /// The types of the columns that it reads.
    pub fn input_types(&self) -> impl Iterator<Item = &DataType> {
        self.schema.fields().iter().map(|field| field.data_type())
    }
}
