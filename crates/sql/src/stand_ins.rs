//! Which plans give the same answer if each long text in their inputs is replaced by a shorter one.
//!
//! Such a *stand-in* compares with every other text as the long one does. So a plan may pass it on, compare it,
//! and sort, group or join by it, but must compute nothing else from it.

use datafusion::{
    common::{
        DFSchema,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, utils::merge_schema},
};

use arrow::datatypes::DataType;

use crate::{
    insert::is_own_rows,
    session::is_slot,
    size::{constant_bytes, is_fixed},
};

/// A text of more bytes than this is long. Rows that a plan has within it must have no such text.
pub const SHORT_TEXT_BYTES: usize = 64 << 10;

pub(crate) fn are_taken_by(plan: &LogicalPlan) -> bool {
    let visited = plan.apply_with_subqueries(|step| {
        Ok(if may_take_them(step)? { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop })
    });
    matches!(visited, Ok(TreeNodeRecursion::Continue))
}

fn may_take_them(step: &LogicalPlan) -> Result<bool> {
    let mut types = step.schema().fields().iter().map(|it| it.data_type());
    if matches!(step, LogicalPlan::TableScan(scan) if !is_slot(step) && !is_own_rows(scan)) {
        return Ok(types.all(is_fixed));
    }
    let input = merge_schema(&step.inputs());
    for expr in step.expressions() {
        if expr.exists(|node| computes_with_text(node, &input))? {
            return Ok(false);
        }
    }
    Ok(types.all(|it| is_fixed(it) || *it == DataType::Utf8))
}

/// Whether it reads more of a text than its order, or makes one that may be long.
fn computes_with_text(node: &Expr, input: &DFSchema) -> Result<bool> {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    let mut values = vec![node];
    match node {
        Expr::Column(_) | Expr::Alias(_) | Expr::IsNull(_) | Expr::IsNotNull(_) => {
            return Ok(false);
        }
        Expr::Literal(constant, _) => return Ok(constant_bytes(constant) > SHORT_TEXT_BYTES),
        Expr::BinaryExpr(test)
            if matches!(
                test.op,
                Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom
            ) => {}
        Expr::WindowFunction(call) => values.extend(&call.params.args),
        _ => {
            node.apply_children(|operand| {
                values.push(operand);
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
    }
    values.into_iter().try_fold(false, |any, it| Ok(any || !is_fixed(&it.get_type(input)?)))
}
