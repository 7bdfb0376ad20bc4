//! Counts the columns of an index from 0, as PostgreSQL's `int2vector` does.
//!
//! Every array here begins at 1. So a subscript of such a list is raised, and `generate_subscripts` and `array_upper`
//! of it are lowered. [`Sight`] knows which lists those are, however they have been renamed.

use std::ops::ControlFlow;

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        AccessExpr, BinaryOperator, Expr, Query, Select, SetExpr, Subscript, VisitorMut,
    },
};

use super::starts::{Sight, called};
use crate::{
    syntax::{Tables, flow, number},
    walk::{WalkMut, walk_expressions},
};

/// Must run once, and after every output column has been given its name.
pub(super) fn rebase(query: &mut Query, tables: Tables) -> Result<()> {
    let search = walk_expressions(query, |expr| {
        match matches!(expr, Expr::CompoundFieldAccess { .. }) || counted_list(expr).is_some() {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    });
    // To find a view's columns, it has to be planned.
    if search.is_continue() {
        return Ok(());
    }
    query.walk_mut(&mut Rebaser(vec![Sight::new(tables)])).break_value().map_or(Ok(()), Err)
}

/// What is in sight in each query and `SELECT` around a place, the innermost last.
struct Rebaser<'a>(Vec<Sight<'a>>);

impl<'a> Rebaser<'a> {
    fn sight(&self) -> &Sight<'a> {
        self.0.last().expect("the outermost is never left")
    }

    fn leave(&mut self) -> ControlFlow<DataFusionError> {
        self.0.pop();
        ControlFlow::Continue(())
    }

    fn rebase(&self, expr: &mut Expr) -> Result<()> {
        if let Some(list) = counted_list(expr) {
            if self.sight().begins_at_zero(list)? {
                shift(expr, BinaryOperator::Minus);
            }
        } else if let Expr::CompoundFieldAccess { root, access_chain } = expr
            && let Some((AccessExpr::Subscript(subscript), before)) = access_chain.split_last_mut()
        {
            let list =
                Expr::CompoundFieldAccess { root: root.clone(), access_chain: before.into() };
            if self.sight().begins_at_zero(&list)? {
                let raise = |position| shift(position, BinaryOperator::Plus);
                match subscript {
                    Subscript::Index { index } => raise(index),
                    Subscript::Slice { lower_bound, upper_bound, .. } => {
                        lower_bound.iter_mut().chain(upper_bound).for_each(raise)
                    }
                }
            }
        }
        Ok(())
    }
}

impl VisitorMut for Rebaser<'_> {
    type Break = DataFusionError;

    /// Its `ORDER BY` is visited outside its `SELECT`, and reads the same rows.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        let sight = self.sight().with_queries_of(query);
        self.0.push(match &*query.body {
            SetExpr::Select(select) if query.order_by.is_some() => sight.with_rows_of(select),
            _ => sight,
        });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Self::Break> {
        self.leave()
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        self.0.push(self.sight().with_rows_of(select));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Self::Break> {
        self.leave()
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        flow(self.rebase(expr))
    }
}

/// The list of a call that gives positions in it.
fn counted_list(expr: &Expr) -> Option<&Expr> {
    let (name, values) = called(expr)?;
    values.first().copied().filter(|_| name == "generate_subscripts" || name == "array_upper")
}

fn shift(position: &mut Expr, op: BinaryOperator) {
    let left = Expr::Nested(position.clone().into()).into();
    *position = Expr::Nested(Expr::BinaryOp { left, op, right: number("1").into() }.into());
}
