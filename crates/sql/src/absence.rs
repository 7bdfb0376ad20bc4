//! Where a query draws a conclusion from a row that is not there.
//!
//! A partial answer is computed over the batches in reach. Mostly it then has fewer rows, and smaller
//! counts. But under `NOT EXISTS` or on the optional side of an outer join, a row that is missing
//! makes a row appear that the complete answer has not.

use std::collections::BTreeSet;

use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{Expr, JoinType, LogicalPlan, utils::split_conjunction},
};
use serde::{Deserialize, Serialize};
use tallyfold_model::TableId;

use crate::{
    accuracy::{Doubt, promises},
    table_of,
};

/// How the batches that a partial answer lacks could have ruled out some of its rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Absence {
    /// The tables in which the query looks for rows that are not there.
    pub tested: BTreeSet<TableId>,
    /// Whether other rows decide if one is kept, as in `HAVING`, `ORDER BY … LIMIT` or `DISTINCT ON`.
    pub picks_by_others: bool,
}

impl Absence {
    pub(crate) fn of(plan: &LogicalPlan) -> Result<Self> {
        let picks_by_others = promises(plan, &[], Doubt::Totals)?.picked_by_estimate;
        let mut absence = Self { tested: BTreeSet::new(), picks_by_others };
        absence.visit(plan, false, true)?;
        Ok(absence)
    }

    /// `is_output` says that no condition stands between this step and the answer.
    #[recursive::recursive]
    fn visit(&mut self, plan: &LogicalPlan, is_tested: bool, is_output: bool) -> Result<()> {
        use JoinType::{Full, Left, LeftAnti, LeftMark, Right, RightAnti, RightMark};
        if let LogicalPlan::TableScan(scan) = plan {
            self.tested.extend(table_of(scan).filter(|_| is_tested).map(|table| table.id));
        }
        let has_condition = matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Join(_));
        for (side, input) in plan.inputs().into_iter().enumerate() {
            let is_optional = matches!(plan, LogicalPlan::Join(join) if matches!(
                (join.join_type, side),
                (Full, _) | (Left | LeftAnti | LeftMark, 1) | (Right | RightAnti | RightMark, 0)
            ));
            self.visit(input, is_tested || is_optional, is_output && !has_condition)?;
        }
        let required = match plan {
            LogicalPlan::Filter(filter) => split_conjunction(&filter.predicate),
            _ => Vec::new(),
        };
        plan.apply_expressions(|whole| {
            whole.apply(|part| {
                let is_required = || required.iter().any(|it| std::ptr::eq(*it, part));
                let (subquery, only_adds) = match part {
                    Expr::Exists(it) => (&it.subquery, !it.negated && is_required()),
                    Expr::InSubquery(it) => (&it.subquery, !it.negated && is_required()),
                    Expr::SetComparison(it) => (&it.subquery, false),
                    // One that is only shown is a total like any other.
                    Expr::ScalarSubquery(it) => {
                        let is_shown = is_output && matches!(plan, LogicalPlan::Projection(_));
                        (it, is_shown && it.outer_ref_columns.is_empty())
                    }
                    _ => return Ok(TreeNodeRecursion::Continue),
                };
                self.visit(
                    &subquery.subquery,
                    is_tested || !only_adds,
                    is_output && !has_condition,
                )?;
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        Ok(())
    }
}
