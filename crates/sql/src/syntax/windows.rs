//! Windows that build on a named one, as in `OVER (w ORDER BY day)`. DataFusion ignores the name.

use std::ops::ControlFlow;

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        Expr, Function, NamedWindowDefinition, NamedWindowExpr, OrderBy, Select, WindowSpec,
        WindowType, visit_expressions_mut,
    },
};

use super::name_of;
use crate::error::bad_sql;

/// Copies into each such window what it takes from the named one. Subqueries must have had their turn.
pub(super) fn write_out(select: &mut Select, order: &mut Option<OrderBy>) -> Result<()> {
    let mut named = std::mem::take(&mut select.named_window);
    for at in 0..named.len() {
        if let (earlier, [NamedWindowDefinition(_, NamedWindowExpr::WindowSpec(window)), ..]) =
            named.split_at_mut(at)
        {
            inherit(window, earlier)?;
        }
    }
    let mut visit = |expr: &mut Expr| -> ControlFlow<DataFusionError> {
        match expr {
            Expr::Function(Function { over: Some(WindowType::WindowSpec(window)), .. }) => {
                inherit(window, &named).map_or_else(ControlFlow::Break, ControlFlow::Continue)
            }
            _ => ControlFlow::Continue(()),
        }
    };
    let failure = visit_expressions_mut(select, &mut visit).break_value();
    let failure = failure.or_else(|| visit_expressions_mut(order, &mut visit).break_value());
    select.named_window = named;
    failure.map_or(Ok(()), Err)
}

fn inherit(window: &mut WindowSpec, named: &[NamedWindowDefinition]) -> Result<()> {
    let Some(name) = window.window_name.take().as_ref().map(name_of) else { return Ok(()) };
    let base = named.iter().find(|it| name_of(&it.0) == name).map(|it| &it.1);
    let Some(NamedWindowExpr::WindowSpec(base)) = base else {
        return Err(bad_sql(format!("there is no window \"{name}\"")));
    };
    let orders_twice = !window.order_by.is_empty() && !base.order_by.is_empty();
    if orders_twice || !window.partition_by.is_empty() || base.window_frame.is_some() {
        let rule = "may add an ORDER BY that it lacks, and a frame if it has none";
        return Err(bad_sql(format!("a window that builds on \"{name}\" {rule}")));
    }
    window.partition_by = base.partition_by.clone();
    window.order_by.extend(base.order_by.iter().cloned());
    Ok(())
}
