//! `UPDATE` and `DELETE`, which find their rows in the same way.

use std::ops::ControlFlow;

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, Expr, TableWithJoins, UpdateTableFromKind},
};
use tallyfold_model::Catalog;

use super::{
    Draft, Verb,
    returning::ReturningDraft,
    target::{PartDraft, Target},
};
use crate::{error::unsupported, syntax::sql_of, walk::walk_expressions};

/// The clauses that say which rows are meant, and what is returned of them.
struct Search {
    others: Vec<TableWithJoins>,
    condition: Option<Expr>,
    returning: Option<Vec<ast::SelectItem>>,
}

pub(super) fn draft_update(
    update: ast::Update,
    with: Option<ast::With>,
    catalog: &Catalog,
) -> Result<Draft<'_>> {
    let form = || unsupported("write UPDATE table SET … [FROM …] [WHERE …] [RETURNING …]");
    let ast::Update {
        table,
        assignments,
        from,
        selection,
        returning,
        output: None,
        or: None,
        order_by,
        limit: None,
        ..
    } = update
    else {
        return Err(form());
    };
    let others = match from {
        _ if !order_by.is_empty() || !table.joins.is_empty() => return Err(form()),
        Some(UpdateTableFromKind::BeforeSet(_)) => return Err(form()),
        Some(UpdateTableFromKind::AfterSet(others)) => others,
        None => Vec::new(),
    };
    let target = Target::of(&table.relation, with.as_ref(), catalog)?;
    let assignments = target.assignments(&assignments)?;
    Search { others, condition: selection, returning }.draft(Verb::Update, target, assignments)
}

pub(super) fn draft_delete(
    delete: ast::Delete,
    with: Option<ast::With>,
    catalog: &Catalog,
) -> Result<Draft<'_>> {
    let form = || unsupported("write DELETE FROM table [USING …] [WHERE …] [RETURNING …]");
    let ast::Delete {
        tables,
        from,
        using,
        selection,
        returning,
        output: None,
        order_by,
        limit: None,
        ..
    } = delete
    else {
        return Err(form());
    };
    let ast::FromTable::WithFromKeyword(from) = from else { return Err(form()) };
    let [TableWithJoins { relation, joins }] = &from[..] else { return Err(form()) };
    if !tables.is_empty() || !order_by.is_empty() || !joins.is_empty() {
        return Err(form());
    }
    let search = Search { others: using.unwrap_or_default(), condition: selection, returning };
    match Target::of_states(relation, with.as_ref(), catalog)? {
        Some(_) if search.returning.is_some() => {
            Err(unsupported("a DELETE from a view has no \"RETURNING\""))
        }
        Some((states, view)) => Ok(Draft {
            over_view: Some(format!("{} SELECT 1 {}", states.with, search.from(&view))),
            ..search.draft(Verb::Delete, states, Vec::new())?
        }),
        None => {
            search.draft(Verb::Delete, Target::of(relation, with.as_ref(), catalog)?, Vec::new())
        }
    }
}

impl Search {
    /// Its query from the word `FROM` on, with this relation as the one that is written to.
    fn from(&self, relation: &str) -> String {
        let mut from = format!("FROM {relation}");
        self.others.iter().for_each(|other| from += &format!(", {}", sql_of(other)));
        self.condition.iter().for_each(|it| from += &format!(" WHERE {}", sql_of(it)));
        from
    }

    fn draft<'a>(
        self,
        verb: Verb,
        target: Target<'a>,
        assignments: Vec<(usize, Expr)>,
    ) -> Result<Draft<'a>> {
        let from = self.from(&target.relation);
        let Self { others, condition, returning } = self;
        let is_plain =
            others.is_empty() && walk_expressions(&condition, find_subquery).is_continue();
        let is_row_by_row = is_plain
            && walk_expressions(&returning, find_subquery).is_continue()
            && assignments.iter().all(|(_, it)| walk_expressions(it, find_subquery).is_continue());
        let tested_columns = target.columns_in(&condition, &others, &from);
        let stars = [None].into_iter().chain(others.iter().map(Some));
        let returning = returning
            .map(|items| ReturningDraft::of(items, &target, &Vec::from_iter(stars), &from));
        Ok(Draft {
            count: is_plain.then(|| format!("SELECT count(*) {from}")),
            is_joined: !others.is_empty(),
            tested_columns,
            is_row_by_row,
            returning: returning.transpose()?,
            parts: vec![PartDraft { verb, assignments, from }],
            ..Draft::new(verb, target)
        })
    }
}

pub(crate) fn find_subquery(expr: &Expr) -> ControlFlow<()> {
    match expr {
        Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. } => ControlFlow::Break(()),
        Expr::Function(call) if matches!(call.args, ast::FunctionArguments::Subquery(_)) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    }
}
