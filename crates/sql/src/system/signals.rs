//! The functions that do something, which a sandbox cannot carry out: stopping statements, and taking advisory locks.
//!
//! So each must be a whole output column. The query computes the arguments in its place, and the gateway
//! acts on those and puts in the outcomes.

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{self, Expr, FunctionArguments, SelectItem, SetExpr},
};
use serde::{Deserialize, Serialize};

use crate::{
    error::unsupported,
    syntax::{self, parts_of, sql_of},
};

const FUNCTIONS: [(&str, Action); 4] = [
    ("pg_cancel_backend", Action::Cancel),
    ("pg_terminate_backend", Action::Terminate),
    ("pg_advisory_xact_lock", Action::Lock),
    ("pg_try_advisory_xact_lock", Action::TryLock),
];

/// What is to be done for a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// The statement of the session with that process id is stopped.
    Cancel,
    /// That session ends.
    Terminate,
    /// The transaction waits for the advisory lock with that key.
    Lock,
    /// It takes that lock if it is free.
    TryLock,
}

/// An output column of `BIGINT`s, for each of which something is to be done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signal {
    /// Its position.
    pub column: usize,
    /// What is done.
    pub action: Action,
    /// Whether the answer is one row, with the number of outcomes.
    pub is_counted: bool,
}

/// Puts its argument in the place of each output column that is a signal, and lists those.
pub(crate) fn take(query: &mut ast::Query) -> Result<Vec<Signal>> {
    let is_bare = query.order_by.is_none() && query.limit_clause.is_none() && query.fetch.is_none();
    let SetExpr::Select(select) = &mut *query.body else { return Ok(Vec::new()) };
    let is_ungrouped = select.group_by == ast::GroupByExpr::Expressions(Vec::new(), Vec::new())
        && select.having.is_none();
    let may_count =
        is_bare && is_ungrouped && select.distinct.is_none() && select.projection.len() == 1;
    let mut signals = Vec::new();
    for (column, item) in select.projection.iter_mut().enumerate() {
        let (value, alias) = match &*item {
            SelectItem::UnnamedExpr(value) => (value, None),
            SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias.clone())),
            // Behind a star, the positions are not known.
            _ => break,
        };
        let Some((heading, outer)) = plain_call(value) else { continue };
        let is_counted = may_count && heading == "count" && outer.len() == 1;
        let Some((name, arguments)) = plain_call(if is_counted { outer[0] } else { value }) else {
            continue;
        };
        let Some(&(_, action)) = FUNCTIONS.iter().find(|it| it.0 == name) else { continue };
        let number = match (action, &Vec::from_iter(arguments.into_iter().map(sql_of))[..]) {
            (Action::Cancel | Action::Terminate, [pid]) => format!("({pid})::INT::BIGINT"),
            (Action::Lock | Action::TryLock, [key]) => format!("({key})::BIGINT"),
            (Action::Lock | Action::TryLock, [high, low]) => {
                format!("({high})::INT * 4294967296 + (({low})::INT + 2147483648)")
            }
            _ => continue,
        };
        let alias = alias.unwrap_or_else(|| ast::Ident::new(heading));
        *item = SelectItem::ExprWithAlias { expr: syntax::parse_expr(&number)?, alias };
        signals.push(Signal { column, action, is_counted });
    }
    Ok(signals)
}

/// The function and the arguments of a call that has nothing else.
fn plain_call(value: &Expr) -> Option<(String, Vec<&Expr>)> {
    let Expr::Function(ast::Function {
        name,
        args: FunctionArguments::List(list),
        filter: None,
        over: None,
        ..
    }) = value
    else {
        return None;
    };
    let arguments = list.args.iter().map(|argument| match argument {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(value))
            if list.duplicate_treatment.is_none() =>
        {
            Some(value)
        }
        _ => None,
    });
    parts_of(name).pop().zip(arguments.collect())
}

pub(super) fn is_signal(function: &str) -> bool {
    FUNCTIONS.iter().any(|it| it.0 == function)
}

/// The error for a call that [`take`] has left.
pub(super) fn misplaced(function: &str) -> DataFusionError {
    unsupported(format!(
        "{function}(…) must be a whole column of the outermost SELECT, before any *"
    ))
}
