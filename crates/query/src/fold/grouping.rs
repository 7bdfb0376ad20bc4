//! From the statistics that a question names to the states that it needs, and back.

use arrow::{array::ArrayRef, datatypes::DataType};
use datafusion::logical_expr::Expr;
use tallyfold_model::Result;
use tallyfold_sql::Measure;
use tallyfold_summary::{Kind, Statistic};

use super::{CellTypes, Cells};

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
}

/// A `GROUP BY` and its aggregates. `sum(x)`, `avg(x)` and `var_samp(x)` share one state.
#[derive(Clone)]
pub struct Grouping {
    pub keys: Vec<Expr>,
    pub needs: Vec<Need>,
    /// Each statistic, with the position of its state in `needs`.
    statistics: Vec<(Statistic, usize)>,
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
        Self { keys: keys.to_vec(), needs, statistics }
    }

    /// What must be computed from each row: the keys, then an argument for each state.
    pub fn inputs(&self) -> Vec<Expr> {
        self.keys.iter().chain(self.needs.iter().map(|need| &need.argument)).cloned().collect()
    }

    /// The types of its cells, given those of its [`Self::inputs`].
    pub fn cell_types(&self, inputs: &[DataType]) -> CellTypes {
        let (keys, arguments) = inputs.split_at(self.keys.len());
        let kinds = self.needs.iter().map(|need| need.kind);
        CellTypes { keys: keys.to_vec(), states: kinds.zip(arguments.iter().cloned()).collect() }
    }

    /// The keys of some groups, and then their statistics.
    pub fn finish(&self, cells: &Cells, groups: &[usize]) -> Result<Vec<ArrayRef>> {
        let mut columns = cells.keys().columns(groups)?;
        for (statistic, state) in &self.statistics {
            columns.push(cells.states()[*state].finish(statistic, groups)?);
        }
        Ok(columns)
    }
}
