//! How large a statement may be.
//!
//! These limits do not protect a node, which plans and runs a statement in a sandbox. They keep the
//! code that follows correct: it walks trees by recursion, and numbers grouping sets by bits.

use std::ops::ControlFlow;

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{Expr, GroupByExpr, Select, Visitor},
};
use tallyfold_model::{Code, Error};

use super::flow;
use crate::{
    error::{carry, unsupported},
    walk::Walk,
};

const MOST_BYTES: usize = 1 << 20;
const DEEPEST_EXPRESSION: usize = 200;
/// PostgreSQL's own limit.
pub(super) const MOST_COLUMNS: usize = 1664;
/// Each grouping set is planned as an aggregate of its own.
const MOST_SETS: usize = 32;

fn too_large(message: String) -> DataFusionError {
    carry(Error::new(Code::TooLarge, message))
}

pub(super) fn too_deep() -> DataFusionError {
    too_large("the statement is nested too deeply".into())
}

pub(crate) fn check_text(sql: &str) -> Result<()> {
    if sql.len() > MOST_BYTES {
        return Err(too_large(format!("a statement may have {MOST_BYTES} bytes at most")));
    }
    Ok(())
}

/// Holds a statement to its limit once its grouping sets are written out.
pub(super) fn check_token_count(count: usize) -> Result<()> {
    if count > MOST_BYTES {
        return Err(too_large("the statement's grouping sets are too long".into()));
    }
    Ok(())
}

pub(super) fn check_set_count(count: usize) -> Result<()> {
    if count > MOST_SETS {
        return Err(unsupported(format!("there may be {MOST_SETS} grouping sets at most")));
    }
    Ok(())
}

pub(crate) fn check_tree(statement: &impl Walk) -> Result<()> {
    statement.walk(&mut Size::default()).break_value().map_or(Ok(()), Err)
}

fn check_select(select: &Select) -> Result<()> {
    let keys =
        if let GroupByExpr::Expressions(keys, _) = &select.group_by { &keys[..] } else { &[] };
    let sets = keys.iter().map(|key| match key {
        Expr::GroupingSets(sets) => sets.len(),
        _ => 1,
    });
    check_set_count(sets.fold(1, usize::saturating_mul))?;
    if select.projection.len().max(keys.len()) > MOST_COLUMNS {
        return Err(too_large(format!("a SELECT may have {MOST_COLUMNS} columns or keys at most")));
    }
    Ok(())
}

#[derive(Default)]
struct Size {
    depth: usize,
}

impl Visitor for Size {
    type Break = DataFusionError;

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<Self::Break> {
        self.depth += 1;
        if self.depth > DEEPEST_EXPRESSION {
            return ControlFlow::Break(too_deep());
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<Self::Break> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &Select) -> ControlFlow<Self::Break> {
        flow(check_select(select))
    }
}
