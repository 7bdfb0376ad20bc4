//! Named windows. DataFusion ignores the name in `OVER (w ORDER BY day)`, and takes the `w` of a subquery
//! for that of the query around it. So it is given every window written out.

use std::{collections::BTreeMap, ops::ControlFlow};

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        Expr, Function, GroupByExpr, Ident, NamedWindowDefinition, NamedWindowExpr, OrderBy,
        Select, WindowSpec, WindowType,
    },
};

use super::{flow, name_of, parts_of};
use crate::{
    error::{bad_sql, unsupported},
    names::FUNCTIONS,
    walk::{Walk, walk_expressions, walk_expressions_mut},
};

/// Copies into each call what it takes from a named window. Subqueries must have had their turn.
pub(super) fn write_out(select: &mut Select, order: &mut Option<OrderBy>) -> Result<()> {
    let mut named = BTreeMap::new();
    for NamedWindowDefinition(name, window) in std::mem::take(&mut select.named_window) {
        let mut window = match window {
            NamedWindowExpr::WindowSpec(window) => window,
            NamedWindowExpr::NamedWindow(other) => find(&other, &named)?.clone(),
        };
        inherit(&mut window, &named)?;
        if named.insert(name_of(&name), window).is_some() {
            return Err(bad_sql(format!("the window \"{}\" is defined twice", name_of(&name))));
        }
    }
    let mut visit = |expr: &mut Expr| match expr {
        Expr::Function(Function { over: Some(over), .. }) => flow(match over {
            WindowType::WindowSpec(window) => inherit(window, &named),
            WindowType::NamedWindow(name) => {
                find(name, &named).map(|window| *over = WindowType::WindowSpec(window.clone()))
            }
        }),
        _ => ControlFlow::Continue(()),
    };
    let failure = walk_expressions_mut(select, &mut visit).break_value();
    let failure = failure.or_else(|| walk_expressions_mut(order, &mut visit).break_value());
    failure.map_or(Ok(()), Err)?;
    // Even in a window that is never used, an aggregate makes one group of the rows.
    let is_ungrouped =
        matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
    if is_ungrouped
        && named.values().any(has_aggregate)
        && !has_aggregate(select)
        && !has_aggregate(order)
    {
        return Err(unsupported(
            "a window that is not used cannot have the query's only aggregate",
        ));
    }
    Ok(())
}

fn has_aggregate(tree: &impl Walk) -> bool {
    let search = walk_expressions(tree, |expr| match expr {
        Expr::Function(call @ Function { over: None, .. })
            if FUNCTIONS.aggregates.contains_key(&parts_of(&call.name).join(".")) =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    search.is_break()
}

fn find<'a>(name: &Ident, named: &'a BTreeMap<String, WindowSpec>) -> Result<&'a WindowSpec> {
    let name = name_of(name);
    named.get(&name).ok_or_else(|| bad_sql(format!("there is no window \"{name}\"")))
}

fn inherit(window: &mut WindowSpec, named: &BTreeMap<String, WindowSpec>) -> Result<()> {
    let Some(name) = window.window_name.take() else { return Ok(()) };
    let (base, name) = (find(&name, named)?, name_of(&name));
    let orders_twice = !window.order_by.is_empty() && !base.order_by.is_empty();
    if orders_twice || !window.partition_by.is_empty() || base.window_frame.is_some() {
        let rule = "may add an ORDER BY that it lacks, and a frame if it has none";
        return Err(bad_sql(format!("a window that builds on \"{name}\" {rule}")));
    }
    window.partition_by = base.partition_by.clone();
    window.order_by.extend(base.order_by.iter().cloned());
    Ok(())
}
