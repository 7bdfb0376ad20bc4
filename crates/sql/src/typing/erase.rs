//! Forgets the types that only typing knows: [wall-clock times](super::time) and [numerics](super::numeric).
//!
//! Each has the bits of an ordinary type, and a call of `relabel` leads from the one to the other.
//! Once every operation that tells them apart has become a function of its own, those calls can go.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        DFSchemaRef, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Expr, LogicalPlan,
        WindowFrameBound::{Following, Preceding},
        lit,
    },
};

use super::{recursion::work_table, retyped};
use crate::{
    aggregate,
    recursion::is_work_table,
    scalar,
    types::{erased, holds, is_of_typing},
};

/// The same bits as a value of another type.
pub(crate) fn relabel(value: Expr, to: &DataType) -> Result<Expr> {
    Ok(match value {
        Expr::Literal(constant, _) => {
            lit(ScalarValue::try_from_array(&scalar::relabel(&constant.to_array()?, to)?, 0)?)
        }
        _ => scalar::call("relabel", vec![value, lit(ScalarValue::try_from(to)?)]),
    })
}

/// The typed plan with only ordinary types.
pub(super) fn erase(plan: LogicalPlan) -> Result<LogicalPlan> {
    // Each other type stems from an aggregate, a constant or a `relabel`.
    let search = plan.apply_with_subqueries(|step| {
        if step.schema().fields().iter().any(|field| is_of_typing(field.data_type())) {
            return Ok(TreeNodeRecursion::Stop);
        }
        step.apply_expressions(|expr| {
            let is_found = expr.exists(|node| {
                Ok(match node {
                    Expr::ScalarFunction(call) => call.name() == "relabel",
                    other => other.as_literal().is_some_and(is_labelled),
                })
            })?;
            Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        })
    })?;
    if search != TreeNodeRecursion::Stop {
        return Ok(plan);
    }
    let erased = plan.transform_up_with_subqueries(|step| {
        let mut step = step.map_expressions(|expr| expr.transform_up(erased_node)).data()?;
        match &mut step {
            LogicalPlan::Values(values) => values.schema = erased_schema(&values.schema)?,
            LogicalPlan::Union(union) => union.schema = erased_schema(&union.schema)?,
            LogicalPlan::RecursiveQuery(query) => query.schema = erased_schema(&query.schema)?,
            scan if is_work_table(scan) => step = work_table(scan, &erased_schema(scan.schema())?)?,
            _ => step = step.recompute_schema()?,
        }
        Ok(Transformed::yes(step))
    });
    erased.data()
}

fn is_labelled(constant: &ScalarValue) -> bool {
    holds(&constant.data_type(), is_of_typing)
}

pub(super) fn erased_node(mut node: Expr) -> Result<Transformed<Expr>> {
    if let Some(function) = aggregate::function_in(&mut node) {
        aggregate::erase(function);
    }
    Ok(Transformed::yes(match node {
        Expr::ScalarFunction(mut call) if call.name() == "relabel" => call.args.swap_remove(0),
        Expr::Literal(ref constant, _) if is_labelled(constant) => {
            let to = erased(&constant.data_type());
            relabel(node, &to)?
        }
        Expr::OuterReferenceColumn(field, column) => {
            let erased = erased(field.data_type());
            let field = Arc::unwrap_or_clone(field).with_data_type(erased);
            Expr::OuterReferenceColumn(field.into(), column)
        }
        // An unbounded end of a `RANGE` is a NULL of the key's type.
        Expr::WindowFunction(mut call) => {
            let frame = &mut call.params.window_frame;
            for bound in [&mut frame.start_bound, &mut frame.end_bound] {
                if let Preceding(end) | Following(end) = bound
                    && is_labelled(end)
                {
                    *end = ScalarValue::try_from(erased(&end.data_type()))?;
                }
            }
            Expr::WindowFunction(call)
        }
        other => other,
    }))
}

fn erased_schema(schema: &DFSchemaRef) -> Result<DFSchemaRef> {
    retyped(schema, &Vec::from_iter(schema.fields().iter().map(|field| erased(field.data_type()))))
}
