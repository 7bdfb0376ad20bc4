//! Whether a rollup can answer a question, and how.
//!
//! It can if it dropped no row that the question wants, has a state for each aggregate, and if all
//! rows of any one cell pass or fail the question's filter together and fall in the same group. The
//! one exception is a window of time: whole buckets come from cells, and its edges from rows.

use datafusion::logical_expr::{Expr, ident, lit};
use datafusion::scalar::ScalarValue;
use tallyfold_model::TimeSpan;
use tallyfold_sql::Planner;

use super::shape::{CELL, RollupShape};
use crate::{
    fold::Selection,
    plan::{Plan, Target},
    region::window,
};

/// How to answer a question from a rollup.
pub struct Fit {
    /// From the rollup's table of keys to the question's keys, and then the cell's number.
    pub selection: Selection,
    /// For each state that the question needs, the rollup's state that includes it.
    pub states: Vec<usize>,
    /// Times that the question wants and that no chosen cell covers.
    pub edges: Vec<TimeSpan>,
}

impl Fit {
    pub fn find(planner: &Planner, rollup: &RollupShape, plan: &Plan) -> Option<Self> {
        let Target::Groups(grouping, _) = &plan.target else { return None };
        let kept = &rollup.grouping.needs;
        let states =
            grouping.needs.iter().map(|need| kept.iter().position(|had| had.includes(need)));
        let states = states.collect::<Option<Vec<_>>>()?;

        let mut filter = plan.fragment.filter.clone();
        if !rollup.filter.iter().all(|test| filter.contains(test)) {
            return None;
        }
        filter.retain(|test| !rollup.filter.contains(test));

        let (mut tests, mut edges) = (Vec::new(), Vec::new());
        if let Some(bucket) = &rollup.bucket
            && let (Some(times), others) = window(&filter, &bucket.column)
        {
            let whole;
            (whole, edges) = bucket.grain.cut(times)?;
            let at = |micros| lit(ScalarValue::TimestampMicrosecond(Some(micros), None));
            tests.push(ident(&bucket.column).gt_eq(at(whole.first)));
            tests.push(ident(&bucket.column).lt_eq(at(whole.last)));
            filter = others;
            // Only by the table's own time column can an edge be found without reading everything.
            let spec = &plan.table.spec;
            let is_indexed =
                spec.time_column.is_some_and(|at| spec.columns[at].name == bucket.column);
            if !is_indexed && !edges.is_empty() {
                return None;
            }
        }
        for test in &filter {
            tests.push(rollup.over_cells(test)?);
        }
        let keys = grouping.keys.iter().map(|key| rollup.over_cells(key));
        let outputs: Vec<Expr> = keys.chain([Some(ident(CELL))]).collect::<Option<_>>()?;
        let selection = Selection::compile(planner, &rollup.key_schema, &tests, &outputs).ok()?;
        Some(Self { selection, states, edges })
    }
}
