//! Makes a [`RowStream`] of the rows that the cut has followed up from a table.

use arrow::compute::SortOptions;
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{Expr, lit},
};

use super::{
    RowStream, Top,
    windows::{column, is_input},
};
use crate::{
    cut::{Rows, position},
    typing::Typer,
};

/// The stream, and each column of `rows` in terms of the stream's. With a `top`, the columns may
/// read its `rank`, and those that do are computed by the gateway.
pub(crate) fn stream_of(
    rows: &mut Rows,
    top: Option<Top>,
    rank: Option<&Expr>,
) -> Result<(RowStream, Vec<Expr>)> {
    let schema = rows.schema()?;
    let mut outputs = Vec::new();
    let mut order = Vec::new();
    for key in rows.order.drain(..) {
        let at = position(&mut outputs, Typer::of(&schema).comparable(key.expr)?);
        order.push((at, SortOptions::new(!key.asc, key.nulls_first)));
    }
    let mut columns = Vec::new();
    for expr in rows.columns.drain(..) {
        if !rank.is_some_and(|rank| reads(&expr, rank)) {
            columns.push(column(position(&mut outputs, expr)));
            continue;
        }
        let at_gateway = expr.transform_down(|node| {
            if !is_input(&node) || Some(&node) == rank {
                return Ok(Transformed::no(node));
            }
            let sent = column(position(&mut outputs, node));
            Ok(Transformed::new(sent, true, TreeNodeRecursion::Jump))
        });
        columns.push(at_gateway.data()?);
    }
    if outputs.is_empty() {
        outputs.push(lit(true));
    }
    let rank_column = column(outputs.len());
    let with_rank = |expr: Expr| {
        let replaced = expr.transform_up(|node| match Some(&node) == rank {
            true => Ok(Transformed::yes(rank_column.clone())),
            false => Ok(Transformed::no(node)),
        });
        replaced.data()
    };
    let columns = columns.into_iter().map(with_rank).collect::<Result<_>>()?;
    let stream = std::mem::take(&mut rows.windows).into_stream(outputs, None)?;
    Ok((RowStream { order, top, ..stream }, columns))
}

/// Whether the gateway could compute all columns that read a rank. It cannot if they also need the
/// result of a subquery, which only fragments are given.
pub(crate) fn can_rank_at_gateway(rows: &Rows, rank: &Expr) -> bool {
    let is_waiting = |expr| has_node(expr, |node| matches!(node, Expr::Placeholder(_)));
    !rows.columns.iter().any(|expr| reads(expr, rank) && is_waiting(expr))
}

fn reads(expr: &Expr, column: &Expr) -> bool {
    has_node(expr, |node| node == column)
}

fn has_node(expr: &Expr, test: impl Fn(&Expr) -> bool) -> bool {
    expr.exists(|node| Ok(test(node))).expect("the test cannot fail")
}
