//! `pg_cancel_backend` and `pg_terminate_backend`, which a sandbox cannot carry out.
//!
//! So each must be a whole output column. The query computes the process ids in its place, and the gateway
//! signals those and puts in the outcomes.

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{self, Expr, FunctionArguments, SelectItem, SetExpr},
};
use serde::{Deserialize, Serialize};

use crate::{
    error::unsupported,
    syntax::{self, parts_of, sql_of},
};

const CANCEL: &str = "pg_cancel_backend";
const TERMINATE: &str = "pg_terminate_backend";

/// An output column of process ids, to each of which something is to be done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signal {
    /// Its position.
    pub column: usize,
    /// Whether the session ends, and not only its statement.
    pub terminates: bool,
}

/// Puts its argument in the place of each output column that is a signal, and lists those.
pub(super) fn take(query: &mut ast::Query) -> Result<Vec<Signal>> {
    let SetExpr::Select(select) = &mut *query.body else { return Ok(Vec::new()) };
    let mut signals = Vec::new();
    for (column, item) in select.projection.iter_mut().enumerate() {
        let (call, alias) = match item {
            SelectItem::UnnamedExpr(Expr::Function(call)) => (call, None),
            SelectItem::ExprWithAlias { expr: Expr::Function(call), alias } => (call, Some(alias)),
            SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. } => continue,
            // Behind a star, the positions are not known.
            _ => break,
        };
        let name = parts_of(&call.name).pop().unwrap_or_default();
        if let FunctionArguments::List(list) = &call.args
            && let ([pid], true) = (&list.args[..], is_signal(&name))
        {
            let expr = syntax::parse_expr(&format!("({})::INT", sql_of(pid)))?;
            let alias = alias.cloned().unwrap_or_else(|| ast::Ident::new(&name));
            *item = SelectItem::ExprWithAlias { expr, alias };
            signals.push(Signal { column, terminates: name == TERMINATE });
        }
    }
    Ok(signals)
}

pub(super) fn is_signal(function: &str) -> bool {
    [CANCEL, TERMINATE].contains(&function)
}

/// The error for a call that [`take`] has left.
pub(super) fn misplaced(function: &str) -> DataFusionError {
    unsupported(format!(
        "{function}(pid) must be a whole column of the outermost SELECT, before any *"
    ))
}
