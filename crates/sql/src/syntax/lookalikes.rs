//! Outputs that are called like a computed column, as in `SELECT -sum(x) AS "sum(t.x)"`.
//!
//! DataFusion calls the column of an aggregate, a window function or a key of groups by its text. In a
//! sort key, and beside an `unnest`, it takes such an output and that column for each other. Only the
//! plan shows those texts, so names are noted from the syntax, and the plan is then held against them.
//!
//! An alias for a `*` that repeats a name has the same trouble. DataFusion calls the second `a` `a:1`, even
//! if a later column is really called so.

use std::{collections::BTreeMap, ops::ControlFlow};

use datafusion::{
    common::tree_node::TreeNodeRecursion,
    error::Result,
    logical_expr::{Distinct, Expr, LogicalPlan, ident},
    sql::sqlparser::ast::{self, OrderByKind, Query, Select, SetExpr},
};

use super::{
    parts_of,
    scope::output_name,
    sorting::{is_computed, looks_computed},
};
use crate::{error::unsupported, walk::walk_expressions};

/// The names that are more than a word, each with whether its query has a computed sort key.
#[derive(Default)]
pub(crate) struct Lookalikes(BTreeMap<String, bool>);

impl Lookalikes {
    pub(super) fn note_sorted(&mut self, query: &Query) {
        if let (SetExpr::Select(select), Some(order)) = (&*query.body, &query.order_by)
            && let OrderByKind::Expressions(keys) = &order.kind
        {
            let mut keys = keys.iter().filter(|key| is_computed(key));
            self.note(
                select,
                keys.any(|key| !matches!(key.expr, ast::Expr::CompoundIdentifier(_))),
            );
        }
    }

    pub(super) fn note_unnested(&mut self, select: &Select) {
        if unnests(select) {
            self.note(select, false);
        }
    }

    fn note(&mut self, select: &Select, has_computed_key: bool) {
        let names = select.projection.iter().filter_map(output_name);
        for name in names.filter(|name| name.contains(['(', ' '])) {
            *self.0.entry(name).or_default() |= has_computed_key;
        }
    }

    pub(crate) fn check(&self, plan: &LogicalPlan) -> Result<()> {
        let search = plan.apply_with_subqueries(|step| match self.confused_in(step) {
            Some(name) => Err(unsupported(format!(
                "the output \"{name}\" is called like another value of its query; give it another name"
            ))),
            None => Ok(TreeNodeRecursion::Continue),
        });
        search.map(|_| ())
    }

    fn confused_in<'a>(&self, step: &'a LogicalPlan) -> Option<&'a str> {
        let (outputs, input) = match step {
            LogicalPlan::SubqueryAlias(it) => return taken_by_a_repeat(&it.input),
            _ if self.0.is_empty() => return None,
            LogicalPlan::Projection(it) => (&it.expr, &*it.input),
            LogicalPlan::Distinct(Distinct::On(it)) => (&it.select_expr, &*it.input),
            // Of two values with one name, only the first is kept below it.
            LogicalPlan::Unnest(it) => {
                let LogicalPlan::Projection(kept) = &*it.input else { return None };
                let names = kept.expr.iter().filter_map(|it| Some(&*it.try_as_col()?.name));
                let mut noted = names.filter(|name| self.0.contains_key(*name));
                return noted.find(|name| computes(&kept.input, name));
            }
            _ => return None,
        };
        // There the keys of a `DISTINCT ON` are called by their texts too, and may have been dropped.
        let has_lost_keys =
            matches!((step, input), (LogicalPlan::Distinct(_), LogicalPlan::Unnest(_)));
        outputs.iter().find_map(|output| {
            let name = match output {
                Expr::Alias(alias) => &*alias.name,
                other => &*other.try_as_col()?.name,
            };
            let has_computed_key = *self.0.get(name)?;
            let is_the_column = |it: &Expr| it.clone().unalias_nested().data == ident(name);
            let is_confused = computes(input, name)
                && !is_the_column(output)
                && (has_computed_key || outputs.iter().any(is_the_column));
            (is_confused || has_lost_keys && (name.contains('.') || looks_computed(name)))
                .then_some(name)
        })
    }
}

/// If the step renames repeated columns for an alias, the name that it takes from another column.
fn taken_by_a_repeat(step: &LogicalPlan) -> Option<&str> {
    let LogicalPlan::Projection(renaming) = step else { return None };
    let renamed = renaming.expr.iter().filter_map(|output| {
        let Expr::Alias(alias) = output else { return None };
        let own = &*alias.expr.try_as_col()?.name;
        alias.name.strip_prefix(own)?.starts_with(':').then_some((own, &*alias.name))
    });
    let renamed = Vec::from_iter(renamed);
    renamed.iter().map(|(own, _)| *own).find(|own| renamed.iter().any(|(_, new)| new == own))
}

/// Whether an output of a `SELECT` has an `unnest`.
fn unnests(select: &Select) -> bool {
    let search = walk_expressions(&select.projection, |node| match node {
        ast::Expr::Function(call)
            if parts_of(&call.name).last().is_some_and(|it| it == "unnest") =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    search.is_break()
}

/// Whether the steps of one `SELECT` below its outputs make a column of this name.
fn computes(mut step: &LogicalPlan, name: &str) -> bool {
    let has = |step: &LogicalPlan| step.schema().has_column_with_unqualified_name(name);
    while let [input] = step.inputs()[..] {
        match step {
            LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) if has(step) && !has(input) => {
                return true;
            }
            LogicalPlan::Filter(_) | LogicalPlan::Window(_) => step = input,
            _ => break,
        }
    }
    false
}
