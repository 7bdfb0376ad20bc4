//! Refuses a name that several columns of one subquery have, or several output columns.
//!
//! All but the first of such *twins* are renamed for DataFusion, which would then find that one alone.

use std::ops::ControlFlow;

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{Expr, OrderByKind, Query, Select, SelectItem, SetExpr, Visit, Visitor},
};

use super::{
    name_of,
    scope::{Column, Scope},
    shown_name,
};
use crate::error::bad_sql;

pub(super) fn ambiguous(name: &str) -> DataFusionError {
    bad_sql(format!("the column \"{name}\" could mean more than one thing"))
}

pub(super) fn check_select(select: &Select, scope: &Scope) -> Result<()> {
    check(select, scope.twins(&select.from), scope, Vec::new())
}

/// A sort key that is a bare name means an output column if one has it.
pub(super) fn check_order(query: &Query, scope: &Scope) -> Result<()> {
    let (SetExpr::Select(select), Some(order)) = (&*query.body, &query.order_by) else {
        return Ok(());
    };
    let OrderByKind::Expressions(keys) = &order.kind else { return Ok(()) };
    for key in keys {
        let outputs = match &key.expr {
            Expr::Identifier(name) => outputs_called(&name_of(name), select),
            _ => Vec::new(),
        };
        match outputs[..] {
            [] => check(&key.expr, scope.twins(&select.from), scope, vec![Level::Own])?,
            [first, ..] if outputs.iter().all(|it| may_be_same(it, first)) => {}
            _ => return Err(ambiguous(&reference(&key.expr).unwrap_or_default().1)),
        }
    }
    Ok(())
}

fn outputs_called<'a>(name: &str, select: &'a Select) -> Vec<&'a Expr> {
    let called = |item: &'a SelectItem| match item {
        SelectItem::ExprWithAlias { expr, alias } => {
            (shown_name(&name_of(alias)) == name).then_some(expr)
        }
        SelectItem::UnnamedExpr(expr) => (reference(expr)?.1 == name).then_some(expr),
        _ => None,
    };
    select.projection.iter().filter_map(called).collect()
}

fn may_be_same(one: &Expr, other: &Expr) -> bool {
    match (reference(one), reference(other)) {
        (Some(one), Some(other)) => {
            one.1 == other.1 && one.0.zip(other.0).is_none_or(|(a, b)| a == b)
        }
        _ => one == other,
    }
}

/// The table, if one is given, and the name of the column that an expression is.
fn reference(expr: &Expr) -> Option<(Option<String>, String)> {
    match expr {
        Expr::Identifier(name) => Some((None, name_of(name))),
        Expr::CompoundIdentifier(parts) => match &parts[..] {
            [table, name] => Some((Some(name_of(table)), name_of(name))),
            _ => None,
        },
        _ => None,
    }
}

fn check(tree: &impl Visit, twins: Vec<Column>, scope: &Scope, levels: Vec<Level>) -> Result<()> {
    if twins.is_empty() {
        return Ok(());
    }
    tree.visit(&mut Search { twins, scope, levels }).break_value().map_or(Ok(()), Err)
}

/// What lies around the visited node.
enum Level {
    /// The `SELECT` whose `FROM` has the twins.
    Own,
    /// A subquery, whose sort keys have names of their own.
    Query,
    /// The `SELECT` of one, with its columns if they are known. They hide the twins.
    Select(Option<Vec<Column>>),
}

struct Search<'a> {
    twins: Vec<Column>,
    scope: &'a Scope<'a>,
    levels: Vec<Level>,
}

impl Visitor for Search<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<Self::Break> {
        self.levels.push(Level::Query);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Self::Break> {
        self.levels.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Self::Break> {
        self.levels.push(match self.levels.is_empty() {
            true => Level::Own,
            false => Level::Select(self.scope.of_from(&select.from)),
        });
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &Select) -> ControlFlow<Self::Break> {
        self.levels.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Self::Break> {
        let Some((table, name)) = reference(expr) else { return ControlFlow::Continue(()) };
        let is_among = |columns: &[Column]| {
            let is_meant = |it: &Column| table.is_none() || it.table.as_ref().map(name_of) == table;
            columns.iter().any(|it| it.name == name && is_meant(it))
        };
        let hides = |level: &Level| matches!(level, Level::Select(own) if own.as_deref().is_none_or(is_among));
        let is_hidden =
            matches!(self.levels.last(), Some(Level::Query)) || self.levels.iter().any(hides);
        match is_among(&self.twins) && !is_hidden {
            true => ControlFlow::Break(ambiguous(&name)),
            false => ControlFlow::Continue(()),
        }
    }
}
