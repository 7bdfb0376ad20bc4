//! The table that a statement writes to, and the text of a query for some of its rows.

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc};

use arrow::datatypes::DataType;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, AssignmentTarget, Expr, Ident, TableFactor, VisitorMut},
};
use tallyfold_model::{ANY_SCHEMA, Catalog, Column, PUBLIC, Reason, Table};

use super::{Given, Part, Verb, given::extra_name, table_to_write};
use crate::{
    Clock, Planner, Values,
    ddl::{column_position, relation_name},
    error::{bad_sql, bad_sql_for, carry, unsupported},
    insert::{default_of, is_default, type_parameter},
    layout, quoted_name,
    state_tables::internal_name,
    syntax::{self, name_of, parts_of, sql_of},
    text::source_name,
    walk::{Walk, WalkMut, walk_expressions},
};

pub(super) struct Target<'a> {
    pub catalog: &'a Catalog,
    pub table: &'a Arc<Table>,
    /// What the statement calls it.
    pub alias: String,
    /// How it is written in a `FROM`.
    pub relation: String,
    /// The statement's `WITH`, which each of its queries begins with.
    pub with: String,
}

/// A [`Part`] whose query has yet to be checked.
pub(super) struct PartDraft {
    pub verb: Verb,
    pub assignments: Vec<(usize, Expr)>,
    /// Its query from the word `FROM` on.
    pub from: String,
}

impl<'a> Target<'a> {
    pub fn of(
        relation: &TableFactor,
        with: Option<&ast::With>,
        catalog: &'a Catalog,
    ) -> Result<Self> {
        let (name, alias) = name_and_alias(relation)?;
        let target = Self::named(name, alias, with, catalog)?;
        if catalog.uncommitted.contains_key(&Given::Touched.id()) {
            let relation = format!("{} AS {}", Given::Touched.in_sql(), quoted_name(&target.alias));
            return Ok(Self { relation, ..target });
        }
        let is_only_for_targets = parts_of(name)[0] == ANY_SCHEMA;
        Ok(if with.is_some() || is_only_for_targets || !layout::is_as_stored(&target.table.spec) {
            target
        } else {
            Self { relation: sql_of(relation), ..target }
        })
    }

    /// The state table of the view that a statement names, if it names one that has any, and how the
    /// view itself is written in a `FROM`.
    pub fn of_states(
        relation: &TableFactor,
        with: Option<&ast::With>,
        catalog: &'a Catalog,
    ) -> Result<Option<(Self, String)>> {
        let (name, alias) = name_and_alias(relation)?;
        Ok(catalog.states_named(&relation_name(name, catalog)?).map(|table| {
            let alias = alias.map(name_of).or(parts_of(name).pop()).unwrap_or_default();
            let [relation, view] =
                [quoted_name(&internal_name(table)), source_name(&table.spec.name)]
                    .map(|name| format!("{name} AS {}", quoted_name(&alias)));
            let with = with.map(sql_of).unwrap_or_default();
            (Self { catalog, table, alias, relation, with }, view)
        }))
    }

    pub fn named(
        name: &ast::ObjectName,
        alias: Option<&Ident>,
        with: Option<&ast::With>,
        catalog: &'a Catalog,
    ) -> Result<Self> {
        let alias = alias.map(name_of).or(parts_of(name).pop()).unwrap_or_default();
        let name = relation_name(name, catalog)?;
        let table = table_to_write(catalog, &name).map_err(carry)?;
        // With its schema, it is not taken for a query of the `WITH` that has its name.
        let schema = if layout::is_as_stored(&table.spec) { PUBLIC } else { layout::STORED };
        let [schema, name, called] = [schema, &name, &alias].map(quoted_name);
        let relation = format!("{schema}.{name} AS {called}");
        Ok(Self { catalog, table, alias, relation, with: with.map(sql_of).unwrap_or_default() })
    }

    /// Each of its columns, with the table's name.
    pub fn columns(&self) -> impl Iterator<Item = String> {
        let alias = quoted_name(&self.alias);
        self.table.spec.columns.iter().map(move |it| format!("{alias}.{}", quoted_name(&it.name)))
    }

    /// The stored columns that some conditions, or the relations that are joined to it, may read.
    pub fn columns_in(&self, conditions: &impl Walk, joined: &impl Walk, text: &str) -> Vec<usize> {
        let mut names = BTreeSet::new();
        let mut note = |expr: &Expr| {
            match expr {
                Expr::Identifier(name) => names.extend([name_of(name)]),
                Expr::CompoundIdentifier(parts) => names.extend(parts.iter().map(name_of)),
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        };
        let _ = walk_expressions(conditions, &mut note);
        let _ = walk_expressions(joined, note);
        let (spec, may_read_all) = (&self.table.spec, text.contains(".*"));
        let is_read = |&at: &usize| may_read_all || names.contains(&spec.columns[at].name);
        Vec::from_iter(spec.stored_behind((0..spec.columns.len()).filter(is_read).collect()))
    }

    /// The column and the value of each item of a `SET`.
    pub fn assignments(&self, list: &[ast::Assignment]) -> Result<Vec<(usize, Expr)>> {
        let mut pairs = Vec::new();
        for ast::Assignment { target, value } in list {
            match target {
                AssignmentTarget::ColumnName(name) => pairs.push((name, value.clone())),
                AssignmentTarget::Tuple(names) => {
                    let values = fields_of(value).transpose()?.filter(|it| it.len() == names.len());
                    let rule = "\"SET\" (a, b) takes as many values in brackets, or a SELECT that lists them";
                    pairs.extend(names.iter().zip(values.ok_or_else(|| bad_sql(rule))?));
                }
            }
        }
        self.values_for(pairs.into_iter().map(|(name, value)| (parts_of(name).join("."), value)))
    }

    /// The same values, with the positions of their columns.
    pub fn values_for(
        &self,
        pairs: impl Iterator<Item = (String, Expr)>,
    ) -> Result<Vec<(usize, Expr)>> {
        let mut assignments: Vec<(usize, Expr)> = Vec::new();
        for (name, mut value) in pairs {
            let at = column_position(&self.table.spec, &name)?;
            if assignments.iter().any(|(earlier, _)| *earlier == at) {
                return Err(bad_sql(format!("the column \"{name}\" is given twice")));
            }
            if is_default(&value) && self.table.spec.declared.serials().any(|it| it == at) {
                return Err(unsupported(format!(
                    "only INSERT and COPY give the serial column \"{name}\" its next number"
                )));
            } else if is_default(&value) {
                value = default_of(self.table, &name)?;
            }
            require_one_for_each_row(&mut value)?;
            assignments.push((at, value));
        }
        Ok(assignments)
    }
}

fn name_and_alias(relation: &TableFactor) -> Result<(&ast::ObjectName, Option<&Ident>)> {
    match relation {
        // A mistyped `WHERE (done)` would pass for an alias that names the columns.
        TableFactor::Table { name, args: None, with_hints, alias, sample: None, .. }
            if with_hints.is_empty() && alias.as_ref().is_none_or(|it| it.columns.is_empty()) =>
        {
            Ok((name, alias.as_ref().map(|it| &it.name)))
        }
        _ => Err(unsupported(
            "a statement writes to one table, which may have an alias, and nothing else",
        )),
    }
}

impl PartDraft {
    /// Also gives the types of what is carried.
    pub fn plan(
        &self,
        planner: &Planner,
        target: &Target,
        carried: &[String],
        catalog: &Catalog,
        clock: Clock,
    ) -> Result<(Part, Vec<DataType>)> {
        let all = &target.table.spec.columns;
        let assigned = Vec::from_iter(self.assignments.iter().map(|(at, _)| *at));
        let old = all.iter().filter(|_| self.verb != Verb::Insert);
        let columns: Vec<Column> =
            old.chain(assigned.iter().map(|&at| &all[at])).cloned().collect();
        let select =
            self.select(target, self.assignments.iter().map(|(_, it)| sql_of(it)), carried);
        let (values, carried_types) = match self.verb {
            // Its list of keys may be long, and a count of its rows may be all that is needed.
            Verb::Delete if carried.is_empty() && layout::is_as_stored(&target.table.spec) => {
                (Values::of_select(select.into(), columns), Vec::new())
            }
            _ => {
                let query = planner.select(syntax::parse_query(&select)?, catalog, clock)?;
                let types =
                    query.columns[columns.len()..].iter().map(|it| it.data_type.clone()).collect();
                (
                    Values::of_query(
                        planner,
                        select,
                        query,
                        (target.table, columns),
                        catalog,
                        clock,
                    )?,
                    types,
                )
            }
        };
        Ok((Part { verb: self.verb, values, assigned }, carried_types))
    }

    /// Its query, in which each parameter that is a whole value is cast to its column's type.
    pub fn query_with_typed_parameters(&self, target: &Target) -> Result<Box<ast::Query>> {
        let mut values = Vec::new();
        for (at, mut value) in self.assignments.iter().cloned() {
            type_parameter(&mut value, target.table, &target.table.spec.columns[at])?;
            values.push(sql_of(&value));
        }
        syntax::parse_query(&self.select(target, values.into_iter(), &[]))
    }

    fn select(
        &self,
        target: &Target,
        values: impl Iterator<Item = String>,
        carried: &[String],
    ) -> String {
        let old = target.columns().filter(|_| self.verb != Verb::Insert);
        let items = old.chain(values).chain(carried.iter().cloned()).enumerate();
        let items = Vec::from_iter(items.map(|(at, item)| format!("{item} AS \"\u{2}{at}\"")));
        format!("{} SELECT {} {}", target.with, items.join(", "), self.from)
    }
}

/// The values of `(1, 2)`, `ROW(1, 2)` or `(SELECT a, b …)`.
fn fields_of(row: &Expr) -> Option<Result<Vec<Expr>>> {
    match row {
        Expr::Tuple(values) => Some(Ok(values.clone())),
        Expr::Subquery(query) => {
            let select = query.body.as_select()?;
            let is_listed = |it: &_| {
                !matches!(it, ast::SelectItem::Wildcard(_) | ast::SelectItem::QualifiedWildcard(..))
            };
            // Each column is asked for by itself, and must come from the same row as the others.
            let is_plain = select.distinct.is_none()
                && query.limit_clause.is_none()
                && query.fetch.is_none()
                && select.group_by == ast::GroupByExpr::Expressions(Vec::new(), Vec::new());
            // One aggregate among the items makes a single row of them all, so the subquery stays whole.
            let names = Vec::from_iter((0..select.projection.len()).map(extra_name));
            let names = Vec::from_iter(names.iter().map(|name| quoted_name(name)));
            let row = format!("({}) AS \"\u{2}row\" ({})", sql_of(query), names.join(", "));
            let field = |name| syntax::parse_expr(&format!("(SELECT {name} FROM {row})"));
            (is_plain && select.projection.iter().all(is_listed))
                .then(|| names.iter().map(field).collect())
        }
        other => Some(Ok(syntax::fields(other)?.into_iter().cloned().collect())),
    }
}

/// Refuses what would make a query give other rows than those that it is about.
pub(crate) fn require_one_for_each_row(value: &mut Expr) -> Result<()> {
    let mut refused = None;
    visit_outside_subqueries(value, |expr| {
        if let Expr::Function(call) = expr
            && let Some(name) = parts_of(&call.name).pop()
            && (call.over.is_some()
                || syntax::OF_MANY_ROWS.contains(&&*name)
                || crate::names::FUNCTIONS.aggregates.contains_key(&name))
        {
            refused = Some(name);
        }
    });
    refused.map_or(Ok(()), |name| {
        Err(bad_sql_for(
            Reason::Grouping,
            format!("\"{name}\" is not allowed here, since each row needs one value of its own"),
        ))
    })
}

/// Calls `visit` for each part of an expression that no subquery holds.
pub(crate) fn visit_outside_subqueries(value: &mut impl WalkMut, visit: impl FnMut(&mut Expr)) {
    struct Outer<F> {
        depth: usize,
        visit: F,
    }
    impl<F: FnMut(&mut Expr)> VisitorMut for Outer<F> {
        type Break = ();

        fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
            self.depth += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
            self.depth -= 1;
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
            if self.depth == 0 {
                (self.visit)(expr);
            }
            ControlFlow::Continue(())
        }
    }
    let _ = value.walk_mut(&mut Outer { depth: 0, visit });
}
