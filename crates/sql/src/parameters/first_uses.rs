//! Where PostgreSQL meets each parameter first, which is not always where it is written first.

use std::{collections::BTreeSet, convert::Infallible, ops::ControlFlow};

use datafusion::sql::sqlparser::ast::{
    self, Expr, MergeAction, MergeInsertKind, OnConflictAction, OnInsert, SetExpr, Statement,
    VisitorMut,
};

use super::parameter;
use crate::walk::{WalkMut, walk_expressions};

/// Leaves each parameter only where its type is decided, and gives those that have lost a use.
pub(super) fn keep_first_uses(statement: &mut Statement) -> BTreeSet<usize> {
    let mut uses = FirstUses::default();
    uses.statement(statement);
    uses.repeated
}

#[derive(Default)]
struct FirstUses {
    met: BTreeSet<usize>,
    repeated: BTreeSet<usize>,
    /// Those of the open `SELECT`s, which have been visited ahead of their turn.
    froms: Vec<Vec<ast::TableWithJoins>>,
}

impl FirstUses {
    /// Visits the clauses in the order in which PostgreSQL reads them.
    fn statement(&mut self, statement: &mut Statement) {
        match statement {
            Statement::Query(query) => match &mut *query.body {
                SetExpr::Insert(write)
                | SetExpr::Update(write)
                | SetExpr::Delete(write)
                | SetExpr::Merge(write) => {
                    self.clause(&mut query.with);
                    self.statement(write);
                }
                _ => self.clause(query),
            },
            Statement::Insert(insert) => {
                // Each of the columns that a parameter fills must get all of its value.
                let ControlFlow::<Infallible>::Continue(()) =
                    walk_expressions(&insert.source, |expr| {
                        self.met.extend(parameter(expr));
                        ControlFlow::Continue(())
                    });
                if let Some(OnInsert::OnConflict(conflict)) = &mut insert.on
                    && let OnConflictAction::DoUpdate(update) = &mut conflict.action
                {
                    self.assignments(&mut update.assignments);
                    self.clause(&mut update.selection);
                }
                self.clause(&mut insert.returning);
            }
            Statement::Update(update) => {
                self.clause(&mut update.from);
                self.clause(&mut update.selection);
                self.clause(&mut update.returning);
                self.assignments(&mut update.assignments);
            }
            Statement::Delete(delete) => {
                self.clause(&mut delete.using);
                self.clause(&mut delete.selection);
                self.clause(&mut delete.returning);
            }
            Statement::Merge(merge) => {
                self.clause(&mut merge.source);
                self.clause(&mut merge.on);
                for when in &mut merge.clauses {
                    self.clause(&mut when.predicate);
                    self.action(&mut when.action);
                }
                self.clause(&mut merge.output);
            }
            other => self.clause(other),
        }
    }

    fn action(&mut self, action: &mut MergeAction) {
        match action {
            MergeAction::Update(update) => self.assignments(&mut update.assignments),
            MergeAction::Insert(ast::MergeInsertExpr {
                kind: MergeInsertKind::Values(values),
                ..
            }) => {
                self.stored(values.rows.iter_mut().flat_map(|row| row.iter_mut()).collect());
            }
            _ => {}
        }
    }

    fn assignments(&mut self, list: &mut [ast::Assignment]) {
        let values = list.iter_mut().flat_map(|assignment| match &mut assignment.value {
            Expr::Tuple(values) => values.iter_mut().collect(),
            value => vec![value],
        });
        self.stored(values.collect());
    }

    /// A parameter that is the whole value of some columns meets them all at once, so none cuts it short.
    fn stored(&mut self, values: Vec<&mut Expr>) {
        let is_new = |value: &&mut Expr| parameter(value).is_some_and(|at| !self.met.contains(&at));
        let (whole, others): (Vec<_>, Vec<_>) = values.into_iter().partition(is_new);
        others.into_iter().for_each(|value| self.clause(value));
        self.met.extend(whole.into_iter().filter_map(|value| parameter(value)));
    }

    fn clause(&mut self, clause: &mut impl WalkMut) {
        let ControlFlow::Continue(()) = clause.walk_mut(self);
    }
}

impl VisitorMut for FirstUses {
    type Break = Infallible;

    /// A `SELECT`'s `FROM` comes before its columns.
    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Infallible> {
        self.clause(&mut select.from);
        self.froms.push(std::mem::take(&mut select.from));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Infallible> {
        select.from = self.froms.pop().unwrap_or_default();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Some(at) = parameter(expr)
            && !self.met.insert(at)
        {
            self.repeated.insert(at);
            *expr = Expr::value(ast::Value::Placeholder("$again".into()));
        }
        ControlFlow::Continue(())
    }
}
