//! From the statistics that a query names to the states that it needs.

use arrow::{
    array::RecordBatch,
    datatypes::{DataType, Schema, SchemaRef},
};
use datafusion::logical_expr::{Expr, lit};
use tallyfold_model::{ColumnType, Result, TableSpec};
use tallyfold_sql::Measure;
use tallyfold_summary::{Kind, Statistic};

use super::{CellTypes, Cells, batch_of};

/// One state to keep for each group.
#[derive(Clone, Debug, PartialEq)]
pub struct Need {
    pub kind: Kind,
    pub argument: Expr,
}

impl Need {
    /// Whether this state would do for the other too.
    pub fn includes(&self, other: &Self) -> bool {
        self.kind.includes(other.kind) && self.argument == other.argument
    }

    /// If it wants the value of one column in the row that is first by another: the two columns.
    pub fn ranked_columns(&self, table: &Schema) -> Option<[usize; 2]> {
        let (Kind::ArgMin | Kind::ArgMax, Expr::ScalarFunction(pair)) = (self.kind, &self.argument)
        else {
            return None;
        };
        let position = |expr: &Expr| table.index_of(&expr.try_as_col()?.name).ok();
        let ("struct", [value, rank]) = (pair.name(), &pair.args[..]) else { return None };
        Some([position(value)?, position(rank)?])
    }

    /// The column whose distinct values it counts, if that is what it does. A `FILTER` is no bar.
    pub fn counted_column(&self, table: &TableSpec) -> Option<usize> {
        let value = match &self.argument {
            Expr::Case(filter) if filter.else_expr.is_none() => match &filter.when_then_expr[..] {
                [(_, value)] => value,
                _ => return None,
            },
            value => value,
        };
        let is_distinct = matches!(self.kind, Kind::DistinctValues | Kind::DistinctSketch);
        identifying_column(value, table).filter(|_| is_distinct)
    }
}

/// The column that `expr` is, if values of its type could name something, such as a meter.
pub fn identifying_column(expr: &Expr, table: &TableSpec) -> Option<usize> {
    let name = &expr.try_as_col()?.name;
    let at = table.columns.iter().position(|column| column.name == *name)?;
    let is_measured =
        matches!(table.columns[at].column_type, ColumnType::Double | ColumnType::Timestamp);
    (!is_measured).then_some(at)
}

/// A `GROUP BY` and its aggregates. `sum(x)`, `avg(x)` and `var_samp(x)` share one state.
#[derive(Clone)]
pub struct Grouping {
    /// Never none: a query without `GROUP BY` is grouped by a constant.
    pub keys: Vec<Expr>,
    pub needs: Vec<Need>,
    /// Each statistic, with the position of its state in `needs`.
    pub statistics: Vec<(Statistic, usize)>,
}

impl Grouping {
    pub fn new(keys: &[Expr], measures: &[Measure]) -> Self {
        let mut needs: Vec<Need> = Vec::new();
        let mut statistics = Vec::new();
        for Measure { statistic, argument } in measures {
            let need = Need { kind: statistic.kind(), argument: argument.clone() };
            let shared = needs.iter().position(|had| had.includes(&need) || need.includes(had));
            statistics.push((statistic.clone(), shared.unwrap_or(needs.len())));
            match shared {
                Some(at) if need.includes(&needs[at]) => needs[at] = need,
                Some(_) => {}
                None => needs.push(need),
            }
        }
        let keys = if keys.is_empty() { vec![lit(true)] } else { keys.to_vec() };
        Self { keys, needs, statistics }
    }

    /// What must be computed from each row: the keys, then an argument for each state.
    pub fn inputs(&self) -> Vec<Expr> {
        self.keys.iter().chain(self.needs.iter().map(|need| &need.argument)).cloned().collect()
    }

    /// The keys and the statistics of some groups.
    pub fn finished(&self, cells: &Cells, output: &SchemaRef) -> Result<RecordBatch> {
        let (mut columns, groups) = (cells.keys().all()?, Vec::from_iter(0..cells.keys().len()));
        // A grouping without keys has a constant one, which is no part of the output.
        columns.truncate(output.fields().len() - self.statistics.len());
        for (statistic, state) in &self.statistics {
            columns.push(cells.states()[*state].summaries().finish(statistic, &groups)?);
        }
        batch_of(output, columns, groups.len())
    }

    /// The types of its cells, given those of its [`Self::inputs`].
    pub fn cell_types(&self, inputs: &[DataType]) -> CellTypes {
        let (keys, arguments) = inputs.split_at(self.keys.len());
        let kinds = self.needs.iter().map(|need| need.kind);
        CellTypes { keys: keys.to_vec(), states: kinds.zip(arguments.iter().cloned()).collect() }
    }
}
