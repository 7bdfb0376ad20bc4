//! Moves expressions from one step of a plan to another.

use std::sync::Arc;

use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{Expr, LogicalPlan},
};

use crate::{
    error::carry,
    typing::{fold, renamed},
    weight::Weight,
};

/// `expr` with each column replaced by what it stands for, if all are known.
pub(crate) fn inline(
    expr: &Expr,
    schema: &DFSchema,
    known: impl Fn(usize) -> Option<Expr>,
) -> Result<Option<Expr>> {
    let mut complete = true;
    let inlined = expr.clone().transform_up(|node| {
        Ok(Transformed::yes(match node {
            Expr::Alias(alias) => *alias.expr,
            Expr::Column(ref column) => {
                known(schema.index_of_column(column)?).unwrap_or_else(|| {
                    complete = false;
                    node
                })
            }
            _ => fold(node),
        }))
    });
    let inlined = inlined.data()?;
    Weight::of_expressions([&inlined]).check().map_err(carry)?;
    Ok(complete.then_some(inlined))
}

/// Where `item` is in `list`, to which it is added if it is new.
pub(crate) fn position<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|listed| *listed == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}

pub(super) fn picked(
    input: LogicalPlan,
    positions: &[usize],
    names: &DFSchema,
) -> Result<LogicalPlan> {
    let columns =
        positions.iter().map(|&at| Expr::from(input.schema().qualified_field(at))).collect();
    renamed(columns, Arc::new(input), names)
}
