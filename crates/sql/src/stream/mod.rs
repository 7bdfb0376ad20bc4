//! Fragments whose rows are streamed: all of a table's rows, the first rows of each key, or the
//! results of window functions.
//!
//! This file has the description that workers are sent. `windows` builds its window passes while a
//! plan is cut, `cut` gives a stream its slot, `wire` encodes it, and `evaluate` runs one pass,
//! whose calls are in `functions`, `frames` and `shifts`. `joins` has what a join needs of passes.

pub(crate) mod cut;
pub(crate) mod evaluate;
mod frames;
mod functions;
mod joins;
mod shifts;
pub(crate) mod windows;
pub(crate) mod wire;

use std::{fmt, sync::Arc};

use arrow::{
    compute::SortOptions,
    datatypes::{DataType, Field, Schema, SchemaRef},
};
use datafusion::{
    common::DFSchema,
    logical_expr::{Expr, ExprSchemable},
};
use serde::{Deserialize, Serialize};
use tallyfold_model::Result;

pub use self::functions::WindowFunctions;
use crate::{Measure, error_of, fragment::written, program::are_distinct_columns};

/// The position of a column to sort by, and its direction.
pub type SortKey = (usize, SortOptions);

/// Exactly the rows described here, in exactly this order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RowStream {
    /// What is computed from each row of the table.
    pub columns: Vec<Expr>,
    /// Each pass takes the output of the one before it, and the first takes `columns`.
    pub passes: Vec<WindowPass>,
    /// The positions in `columns` that every pass partitions by. The passes can run wherever all
    /// rows with one value of these are together.
    pub partition_columns: Vec<usize>,
    /// The order of the rows that come out of the last pass, or of `columns` if there is none.
    pub order: Vec<SortKey>,
    /// Which of those rows are kept. With this, each row gains a last column with its rank.
    pub top: Option<Top>,
}

/// Keeps the first rows of each key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Top {
    /// So many of the stream's first sort keys make up the key. The others rank its rows.
    pub keys: usize,
    /// The highest rank that is kept.
    pub limit: usize,
    /// How rows that tie are ranked.
    pub ranking: RankFunction,
}

/// The window functions that rank rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RankFunction {
    /// `row_number()`.
    RowNumber,
    /// `rank()`.
    Rank,
    /// `dense_rank()`.
    DenseRank,
}

/// Window functions that share one sort, and the steps that follow them until the next.
///
/// Its expressions name columns by position: first those of its input, then one for each call.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct WindowPass {
    /// The order in which it must be given its input.
    pub order: Vec<SortKey>,
    /// Each is an [`Expr::WindowFunction`], and all have the same `PARTITION BY` and `ORDER BY`.
    pub(crate) calls: Vec<Expr>,
    /// Applied one after the other.
    pub filter: Vec<Expr>,
    /// The columns that it gives, or with `measures` the keys that it groups by.
    pub outputs: Vec<Expr>,
    /// The aggregates of those groups, if it makes groups.
    pub measures: Option<Vec<Measure>>,
}

impl RowStream {
    /// The schema of `columns`, followed by that of each pass's output.
    pub fn schemas(&self, table: &Schema) -> Result<Vec<SchemaRef>> {
        let mut schemas = vec![positional(types_of(&self.columns, table)?)];
        for (at, pass) in self.passes.iter().enumerate() {
            schemas.push(pass.output_schema(&schemas[at])?);
        }
        Ok(schemas)
    }

    /// Whether its rows hold only columns of the table, none of them twice.
    pub fn is_as_stored(&self) -> bool {
        self.passes.is_empty() && are_distinct_columns(&self.columns)
    }

    pub(crate) fn output_types(&self, table: &Schema) -> Result<Vec<DataType>> {
        let last = self.schemas(table)?.pop().expect("there is always the first");
        let types = last.fields().iter().map(|field| field.data_type().clone());
        Ok(types.chain(self.top.map(|_| DataType::UInt64)).collect())
    }

    pub(crate) fn expressions(&self) -> impl Iterator<Item = &Expr> {
        let of_passes =
            self.passes.iter().flat_map(|pass| pass.calls.iter().chain(pass.later_expressions()));
        self.columns.iter().chain(of_passes)
    }

    pub(crate) fn expressions_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let of_passes = self.passes.iter_mut().flat_map(|pass| {
            let arguments = pass.measures.iter_mut().flatten().map(|it| &mut it.argument);
            pass.calls.iter_mut().chain(&mut pass.filter).chain(&mut pass.outputs).chain(arguments)
        });
        self.columns.iter_mut().chain(of_passes)
    }
}

impl WindowPass {
    /// Rows that differ in any of so many of its first sort keys have no bearing on each other's output.
    pub fn independent_keys(&self) -> usize {
        let keys = self.partition_keys().iter();
        keys.take_while(|key| self.measures.is_none() || self.outputs.contains(key)).count()
    }

    /// Its first sort keys, which make a partition.
    pub fn partition_keys(&self) -> &[Expr] {
        let Some(Expr::WindowFunction(call)) = self.calls.first() else { return &[] };
        let keys = &call.params.partition_by;
        &keys[..keys.len().min(self.order.len())]
    }

    /// The columns of its input, followed by the result of each call.
    fn windowed_schema(&self, input: &Schema) -> Result<SchemaRef> {
        let given = input.fields().iter().map(|field| field.data_type().clone());
        Ok(positional(given.chain(types_of(&self.calls, input)?)))
    }

    /// The columns that it gives.
    pub fn output_schema(&self, input: &Schema) -> Result<SchemaRef> {
        let windowed = self.windowed_schema(input)?;
        let mut types = types_of(&self.outputs, &windowed)?;
        for Measure { statistic, argument } in self.measures.iter().flatten() {
            types.push(statistic.result_type(&types_of([argument], &windowed)?[0])?);
        }
        Ok(positional(types))
    }
}

impl RankFunction {
    pub(crate) fn named(name: &str) -> Option<Self> {
        [Self::RowNumber, Self::Rank, Self::DenseRank].into_iter().find(|it| it.name() == name)
    }

    /// What SQL calls it.
    pub fn name(self) -> &'static str {
        match self {
            Self::RowNumber => "row_number",
            Self::Rank => "rank",
            Self::DenseRank => "dense_rank",
        }
    }
}

fn column_name(position: usize) -> String {
    format!("c{position}")
}

/// A schema whose columns are named by their positions.
fn positional(types: impl IntoIterator<Item = DataType>) -> SchemaRef {
    let field = |(at, data_type)| Field::new(column_name(at), data_type, true);
    Arc::new(Schema::new(Vec::from_iter(types.into_iter().enumerate().map(field))))
}

fn types_of<'a>(exprs: impl IntoIterator<Item = &'a Expr>, rows: &Schema) -> Result<Vec<DataType>> {
    let rows = DFSchema::try_from(rows.clone()).map_err(error_of)?;
    exprs.into_iter().map(|expr| expr.get_type(&rows).map_err(error_of)).collect()
}

/// For `EXPLAIN`.
impl fmt::Display for RowStream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |exprs: &[Expr]| Vec::from_iter(exprs.iter().map(written)).join(", ");
        write!(f, "rows of [{}]", list(&self.columns))?;
        for pass in &self.passes {
            let names = pass.calls.iter().filter_map(|call| match call {
                Expr::WindowFunction(call) => Some(call.fun.name()),
                _ => None,
            });
            write!(f, ", window [{}]", Vec::from_iter(names).join(", "))?;
            if !pass.filter.is_empty() {
                write!(f, ", filter")?;
            }
            if pass.measures.is_some() {
                write!(f, ", aggregate")?;
            }
        }
        if self.passes.is_empty() {
            for (rank, &(at, options)) in self.order.iter().enumerate() {
                let lead = if rank == 0 { " sorted by" } else { "," };
                write!(f, "{lead} {} {options}", written(&self.columns[at]))?;
            }
        }
        Ok(())
    }
}
