//! In which columns of its inputs a plan lets each long text be replaced by a shorter one.
//!
//! Such a *stand-in* compares with every other text as the long one does. So a plan may pass it on, compare it,
//! and sort, group or join by it, but must compute nothing else from it.

use std::collections::BTreeMap;

use datafusion::{
    common::{
        Column,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Distinct, Expr, LogicalPlan, Operator},
};
use serde::{Deserialize, Serialize};

use crate::{insert::is_own_rows, session::slot_of, size::constant_bytes};

/// A text of more bytes than this is long. Rows that a plan has within it must have no such text.
pub const SHORT_TEXT_BYTES: usize = 64 << 10;

/// Whether each column may have stand-ins.
#[derive(Clone, Serialize, Deserialize)]
pub struct StandIns {
    /// Those of each input, by its position. All their long texts must be replaced.
    pub inputs: BTreeMap<usize, Vec<bool>>,
    /// Those of the answer. All their long texts are stand-ins.
    pub output: Vec<bool>,
}

impl StandIns {
    /// `None` if the plan has a subquery, through which no column is followed.
    pub(crate) fn of(plan: &LogicalPlan) -> Option<Self> {
        let mut classes = Classes { merged_into: vec![WHOLE, SHORT], slots: BTreeMap::new() };
        let output = classes.of_step(plan)?;
        let allowed = |all: &[Class]| all.iter().map(|&it| classes.root(it) != WHOLE).collect();
        let inputs = classes.slots.iter().map(|(&at, columns)| (at, allowed(columns))).collect();
        Some(Self { inputs, output: allowed(&output) })
    }
}

/// Columns and expressions whose values may meet, so that all or none of them have stand-ins.
type Class = usize;

/// The class of those that have none.
const WHOLE: Class = 0;
/// The class of those that have no long text. They may meet any other, and be computed with.
const SHORT: Class = 1;

struct Classes {
    /// For each class, a lower one that it is a part of, or itself.
    merged_into: Vec<Class>,
    slots: BTreeMap<usize, Vec<Class>>,
}

impl Classes {
    fn fresh(&mut self) -> Class {
        *self.merged_into.push_mut(self.merged_into.len())
    }

    fn root(&self, mut class: Class) -> Class {
        while self.merged_into[class] != class {
            class = self.merged_into[class];
        }
        class
    }

    fn merge(&mut self, one: Class, other: Class) {
        let (one, other) = (self.root(one), self.root(other));
        if one != SHORT && other != SHORT {
            self.merged_into[one.max(other)] = one.min(other);
        }
    }

    #[recursive::recursive]
    fn of_step(&mut self, step: &LogicalPlan) -> Option<Vec<Class>> {
        use LogicalPlan::{
            Aggregate, Filter, Join, Limit, Projection, Sort, SubqueryAlias, TableScan, Union,
            Window,
        };
        let (steps, width) = (step.inputs(), step.schema().fields().len());
        let inputs = steps.iter().map(|it| self.of_step(it)).collect::<Option<Vec<_>>>()?;
        let of_column = |column: &Column| {
            let mut all = steps.iter().zip(&inputs);
            all.find_map(|(it, classes)| Some(classes[it.schema().maybe_index_of_column(column)?]))
        };
        let exprs = step.expressions().into_iter().map(|it| self.of_expr(&it, &of_column));
        let exprs = exprs.collect::<Option<Vec<_>>>()?;
        let output = match step {
            TableScan(scan) if let Some(slot) = slot_of(step) => {
                // An input has all the columns of its source, whichever of them the scan passes on.
                let columns =
                    Vec::from_iter(scan.source.schema().fields().iter().map(|_| self.fresh()));
                self.slots.insert(slot, columns.clone());
                match &scan.projection {
                    Some(read) => read.iter().map(|&at| columns[at]).collect(),
                    None => columns,
                }
            }
            TableScan(scan) if is_own_rows(scan) => vec![SHORT; width],
            Projection(_) | Aggregate(_) => exprs,
            Filter(_)
            | Sort(_)
            | Limit(_)
            | SubqueryAlias(_)
            | LogicalPlan::Distinct(Distinct::All(_)) => inputs.concat(),
            Window(_) => [inputs.concat(), exprs].concat(),
            Union(_) => {
                let all = Vec::from_iter((0..width).map(|_| self.fresh()));
                let pairs = inputs.iter().flat_map(|it| it.iter().zip(&all));
                pairs.for_each(|(&own, &shared)| self.merge(own, shared));
                all
            }
            Join(join) => {
                // Its sides may have columns of one name, if it gives only those of one.
                join.left.schema().join(join.right.schema()).ok()?;
                for (left, right) in &join.on {
                    self.of_expr(&left.clone().eq(right.clone()), &of_column)?;
                }
                step.schema().columns().iter().map(of_column).collect::<Option<_>>()?
            }
            _ => {
                inputs.iter().flatten().for_each(|&it| self.merge(it, WHOLE));
                vec![WHOLE; width]
            }
        };
        (output.len() == width).then_some(output)
    }

    #[recursive::recursive]
    fn of_expr(
        &mut self,
        expr: &Expr,
        of_column: &dyn Fn(&Column) -> Option<Class>,
    ) -> Option<Class> {
        use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
        let mut read = Vec::new();
        match expr {
            Expr::Column(column) => return of_column(column),
            Expr::Alias(alias) => return self.of_expr(&alias.expr, of_column),
            Expr::Literal(it, _) if constant_bytes(it) <= SHORT_TEXT_BYTES => {
                return Some(self.fresh());
            }
            Expr::OuterReferenceColumn(..)
            | Expr::ScalarSubquery(_)
            | Expr::InSubquery(_)
            | Expr::Exists(_)
            | Expr::SetComparison(_) => return None,
            Expr::IsNull(tested) | Expr::IsNotNull(tested) => {
                _ = self.of_expr(tested, of_column)?
            }
            Expr::BinaryExpr(test)
                if matches!(
                    test.op,
                    Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom
                ) =>
            {
                let left = self.of_expr(&test.left, of_column)?;
                let right = self.of_expr(&test.right, of_column)?;
                self.merge(left, right);
            }
            Expr::WindowFunction(call) => {
                let order = call.params.order_by.iter().map(|it| &it.expr);
                for key in order.chain(&call.params.partition_by) {
                    self.of_expr(key, of_column)?;
                }
                read.extend(call.params.args.iter().chain(call.params.filter.as_deref()));
            }
            _ => {
                let listed = expr.apply_children(|operand| {
                    read.push(operand);
                    Ok(TreeNodeRecursion::Continue)
                });
                listed.ok()?;
            }
        }
        for operand in read {
            let class = self.of_expr(operand, of_column)?;
            self.merge(class, WHOLE);
        }
        Some(WHOLE)
    }
}
