//! Takes out of a query whatever reads a catalog table that is empty.
//!
//! Most of what tools ask is about things that do not exist here: sequences, triggers,
//! policies. That is also where their SQL is at its most exotic. But a `SELECT` from no rows gives
//! none, whatever it would have computed, so only the names of its columns need to be understood.

use std::{collections::BTreeSet, ops::ControlFlow};

use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArguments, GroupByExpr, Ident, JoinOperator, Query, Select, SelectItem,
    SetExpr, TableFactor, Value, VisitorMut,
};
use tallyfold_model::Catalog;

use crate::{
    syntax::{Tables, called, name_columns, name_of, number, parts_of, starred_names},
    walk::{WalkMut, walk_expressions_mut},
};

const EMPTY: &str = "pg_aggregate pg_auth_members pg_cast pg_collation \
    pg_db_role_setting pg_enum pg_event_trigger pg_extension \
    pg_foreign_data_wrapper pg_foreign_server pg_foreign_table pg_get_keywords \
    pg_inherits pg_language pg_locks pg_opclass pg_operator pg_opfamily \
    pg_partitioned_table pg_policy pg_proc \
    pg_publication pg_publication_namespace pg_publication_rel pg_range pg_sequence \
    pg_sequences pg_shdescription pg_statistic_ext pg_trigger \
    information_schema.referential_constraints \
    information_schema.routines information_schema.sequences \
    information_schema.triggers";

/// These have a row for each constraint or index, or for each of its columns.
const OF_KEYS: &str = "pg_constraint pg_index pg_indexes check_constraints constraint_column_usage key_column_usage table_constraints";

/// Columns that list options or privileges, of which there are none either.
const NULL_COLUMNS: &str = "attacl attfdwoptions attoptions datacl nspacl relacl reloptions relpartbound spcacl spcoptions";

/// The columns that tools read from a table which they join, without writing its name before them.
const BARE_COLUMNS: [(&str, &str); 3] = [
    ("pg_attrdef", "adbin adrelid"),
    ("pg_collation", "collname collnamespace"),
    ("pg_description", "description"),
];

const AGGREGATES: &str = "count sum min max avg bool_and bool_or array_agg string_agg json_agg";

pub(super) fn names() -> impl Iterator<Item = &'static str> {
    EMPTY.split(' ')
}

pub(super) fn is_listed(name: &str) -> bool {
    names().any(|listed| listed == name.trim_start_matches("pg_catalog."))
}

pub(super) fn prune(query: &mut Query, catalog: &Catalog, columns_of: Tables) {
    let _ = query.walk_mut(&mut NameBesideStars(columns_of));
    let tables = || catalog.visible_tables().map(|table| &table.spec);
    let has_checks = tables().any(|table| !table.declared.checks.is_empty());
    let has_indexes = catalog.notes.values().any(|notes| !notes.indexes.is_empty());
    let has_keys = has_checks || has_indexes || tables().any(|table| table.primary_key.is_some());
    let lists = [
        (OF_KEYS, has_keys),
        ("pg_am", has_indexes),
        (
            "pg_attrdef",
            tables().flat_map(|it| it.declared.columns.values()).any(|it| it.default.is_some()),
        ),
        ("pg_description", catalog.notes.values().any(|notes| !notes.comments.is_empty())),
        ("pg_depend pg_rewrite", !catalog.views.is_empty() || !catalog.plain_views.is_empty()),
    ];
    lists.into_iter().filter(|(_, has_rows)| !has_rows).for_each(|(names, _)| hide(query, names));
    let _ = query.walk_mut(&mut Pruner { has_checks, has_indexes });
}

/// Has a query find no rows in some of the catalog's lists.
fn hide(query: &mut Query, names: &str) {
    let _ = query.walk_mut(&mut ReadAsEmpty(names.split(' ').map(String::from).collect(), true));
}

#[derive(Clone, Copy)]
struct Pruner {
    has_checks: bool,
    has_indexes: bool,
}

impl Pruner {
    /// Whether a condition asks for a kind of constraint, index or type of which there is none.
    fn rules_out_keys(self, condition: &Expr) -> bool {
        let is_column = |expr: &Expr, name: &str| {
            expr.to_string().to_lowercase().rsplit('.').next() == Some(name)
        };
        let is_other_kind = |kind: &Expr| {
            super::respell::text_of(kind)
                .is_some_and(|it| it != "p" && (it != "c" || !self.has_checks))
        };
        match condition {
            Expr::Nested(inner) => self.rules_out_keys(inner),
            Expr::BinaryOp { left, op: ast::BinaryOperator::And, right } => {
                self.rules_out_keys(left) || self.rules_out_keys(right)
            }
            Expr::BinaryOp { left, op: ast::BinaryOperator::Eq, right } => {
                is_column(left, "contype") && is_other_kind(right)
                    || is_column(left, "typtype")
                        && super::respell::text_of(right).is_some_and(|it| it == "d")
            }
            Expr::InList { expr, list, negated: false } => {
                is_column(expr, "contype") && list.iter().all(is_other_kind)
            }
            Expr::UnaryOp { op: ast::UnaryOperator::Not, expr } => {
                !self.has_indexes && is_column(expr, "indisprimary")
            }
            _ => false,
        }
    }
}

/// A default names a sequence that no list has, and tools ask what that depends on.
fn seeks_owner_of_sequence(select: &Select) -> bool {
    let mut first = select.selection.as_ref();
    while let Some(Expr::BinaryOp { left, op: ast::BinaryOperator::And, .. }) = first {
        first = Some(left);
    }
    matches!(first, Some(Expr::BinaryOp { left, op: ast::BinaryOperator::Eq, right })
        if left.to_string().ends_with("relkind") && right.to_string() == "'S'")
        && select.from.iter().any(|it| it.to_string().contains("pg_depend"))
}

fn null() -> Expr {
    Expr::value(Value::Null)
}

fn truth(value: bool) -> Expr {
    Expr::value(Value::Boolean(value))
}

fn is_null_column(name: &Ident) -> bool {
    NULL_COLUMNS.split(' ').any(|listed| listed == name_of(name))
}

fn is_null(argument: &ast::FunctionArg) -> bool {
    *argument == ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(null()))
}

/// Whether it is one of the functions that give NULL for NULL, and is given that.
fn is_of_null(call: &ast::Function) -> bool {
    let FunctionArguments::List(list) = &call.args else { return false };
    let name = parts_of(&call.name).pop().unwrap_or_default();
    (name.starts_with("pg_") || ["array_to_string", "array_length"].contains(&&*name))
        && list.args.first().is_some_and(is_null)
}

/// Whether it has been found to give no rows.
fn is_pruned(body: &SetExpr) -> bool {
    match body {
        SetExpr::Select(select) => select.from.is_empty() && select.selection == Some(truth(false)),
        SetExpr::Query(query) => is_pruned(&query.body),
        _ => false,
    }
}

fn is_empty(from: &TableFactor) -> bool {
    match from {
        TableFactor::Table { args: Some(call), .. } if call.args.iter().any(is_null) => true,
        TableFactor::Table { name, .. } => is_listed(&parts_of(name).join(".")),
        TableFactor::Derived { subquery, .. } => is_pruned(&subquery.body),
        TableFactor::UNNEST { array_exprs, .. } => array_exprs == &[null()],
        _ => false,
    }
}

fn has_no_rows(from: &ast::TableWithJoins) -> bool {
    use JoinOperator::*;
    from.joins.iter().fold(is_empty(&from.relation), |so_far, join| match join.join_operator {
        Join(_) | Inner(_) | CrossJoin(_) => so_far || is_empty(&join.relation),
        Left(_) | LeftOuter(_) => so_far,
        _ => false,
    })
}

/// Gives each aggregate its value over no rows, and says whether there was one.
pub(super) fn aggregate_nothing(items: &mut Vec<SelectItem>) -> bool {
    let mut found = false;
    let _ = walk_expressions_mut(items, |expr| {
        if let Expr::Function(call) = expr
            && let (Some(name), None) = (parts_of(&call.name).pop(), &call.over)
            && AGGREGATES.split(' ').any(|listed| listed == name)
        {
            (found, *expr) = (true, if name == "count" { number("0") } else { null() });
        }
        ControlFlow::<()>::Continue(())
    });
    found
}

fn select_from_nothing(select: &mut Select) {
    let no_keys = GroupByExpr::Expressions(Vec::new(), Vec::new());
    let has_a_row = select.group_by == no_keys && aggregate_nothing(&mut select.projection);
    (select.from, select.group_by, select.distinct) = (Vec::new(), no_keys, None);
    let having = select.having.take();
    select.selection = Some(truth(has_a_row && having.is_none()));
    if !has_a_row {
        for (at, item) in select.projection.iter_mut().enumerate() {
            let alias = match item {
                SelectItem::ExprWithAlias { alias, .. } => alias.clone(),
                _ => Ident::new(format!("column{}", at + 1)),
            };
            *item = SelectItem::ExprWithAlias { expr: null(), alias };
        }
    }
}

/// A left join to no rows adds only NULLs.
fn drop_empty_joins(select: &mut Select) -> BTreeSet<String> {
    let mut dropped = BTreeSet::new();
    for from in &mut select.from {
        from.joins.retain(|join| {
            let is_left =
                matches!(join.join_operator, JoinOperator::Left(_) | JoinOperator::LeftOuter(_));
            let goes = is_left && is_empty(&join.relation);
            dropped.extend(called(&join.relation).map(name_of).filter(|_| goes));
            !goes
        });
    }
    dropped
}

fn null_columns_of(tables: &BTreeSet<String>, bare: &[&str], within: &mut impl WalkMut) {
    let _ = walk_expressions_mut(within, |expr| {
        if matches!(expr, Expr::Identifier(name) if bare.contains(&&*name_of(name))) {
            *expr = null();
        }
        if let Expr::CompoundIdentifier(parts) = expr
            && let [.., table, _] = &parts[..]
            && tables.contains(&name_of(table))
        {
            *expr = null();
        }
        simplify(expr);
        ControlFlow::<()>::Continue(())
    });
}

/// Names a column now, while what it is named after is still there.
fn name_every_column(items: &mut [SelectItem], starred: Option<&[String]>) {
    name_columns(items, starred);
    for item in items {
        if let SelectItem::UnnamedExpr(expr) = item
            && let Some(alias) = match &*expr {
                Expr::Identifier(name) => Some(name),
                Expr::CompoundIdentifier(parts) => parts.last(),
                _ => None,
            }
        {
            *item = SelectItem::ExprWithAlias { alias: alias.clone(), expr: expr.clone() };
        }
    }
}

/// Names the columns beside each `*` whose own are known. Beside any other, a column may repeat one of those,
/// and so gets a name by which no outer query finds it.
struct NameBesideStars<'a>(Tables<'a>);

impl VisitorMut for NameBesideStars<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        if select.projection.len() > 1
            && let Some(starred) = starred_names(select, self.0).filter(|it| !it.is_empty())
        {
            name_every_column(&mut select.projection, Some(&starred));
        }
        ControlFlow::Continue(())
    }
}

fn prune_body(body: &mut SetExpr, order: &mut Option<ast::OrderBy>, pruner: Pruner) {
    match body {
        SetExpr::Select(select)
            if select.from.iter().any(has_no_rows)
                || seeks_owner_of_sequence(select)
                || select.selection.as_ref().is_some_and(|it| pruner.rules_out_keys(it)) =>
        {
            select_from_nothing(select);
            *order = None;
        }
        SetExpr::Select(select) => {
            let dropped = drop_empty_joins(select);
            let left = String::from_iter(select.from.iter().map(ToString::to_string));
            let gone = BARE_COLUMNS
                .iter()
                .filter(|(table, _)| !dropped.is_empty() && !left.contains(table));
            let bare = Vec::from_iter(gone.flat_map(|(_, columns)| columns.split(' ')));
            null_columns_of(&dropped, &bare, select);
            null_columns_of(&dropped, &bare, order);
        }
        SetExpr::SetOperation { left, right, .. } => {
            prune_body(left, &mut None, pruner);
            prune_body(right, &mut None, pruner);
            if is_pruned(left) && is_pruned(right) {
                (*body, *order) = ((**left).clone(), None);
            }
        }
        _ => {}
    }
}

fn simplify(expr: &mut Expr) {
    *expr = match &*expr {
        Expr::Identifier(name) if is_null_column(name) => null(),
        Expr::CompoundIdentifier(parts) if parts.last().is_some_and(is_null_column) => null(),
        Expr::Function(call) if is_of_null(call) => null(),
        Expr::BinaryOp { left, right, .. } if **left == null() && **right == null() => null(),
        Expr::Subquery(query) if is_pruned(&query.body) => null(),
        Expr::Function(ast::Function { args: FunctionArguments::Subquery(query), .. })
            if is_pruned(&query.body) =>
        {
            null()
        }
        Expr::Exists { subquery, negated } | Expr::InSubquery { subquery, negated, .. }
            if is_pruned(&subquery.body) =>
        {
            truth(*negated)
        }
        _ => return,
    };
}

/// Takes out the queries of a `WITH` that give no rows, so that whatever reads them can be pruned too.
fn drop_empty_with_queries(query: &mut Query, pruner: &mut Pruner) {
    let Some(mut with) = query.with.take_if(|with| !with.recursive) else { return };
    let mut dropped = ReadAsEmpty(BTreeSet::new(), false);
    with.cte_tables.retain_mut(|named| {
        let _ = named.query.walk_mut(&mut dropped);
        let _ = named.query.walk_mut(pruner);
        let is_empty = is_pruned(&named.query.body);
        dropped.0.extend(is_empty.then(|| name_of(&named.alias.name)));
        !is_empty
    });
    let _ = query.walk_mut(&mut dropped);
    query.with = Some(with).filter(|with| !with.cte_tables.is_empty());
}

/// Has each reader of one of these names read an empty table instead, under that name. The flag says that
/// they are the catalog's, and so may be written with their schemas.
struct ReadAsEmpty(BTreeSet<String>, bool);

impl VisitorMut for ReadAsEmpty {
    type Break = ();

    fn pre_visit_table_factor(&mut self, from: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, alias, args: None, .. } = from
            && let [schema @ .., only] = &parts_of(name)[..]
            && (self.1 || schema.is_empty())
            && self.0.contains(only)
        {
            let own_name = Ident::with_quote('"', only);
            alias.get_or_insert(ast::TableAlias {
                explicit: true,
                name: own_name,
                columns: Vec::new(),
                at: None,
            });
            *name = vec![Ident::new("pg_trigger")].into();
        }
        ControlFlow::Continue(())
    }
}

impl VisitorMut for Pruner {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        drop_empty_with_queries(query, self);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        name_every_column(&mut select.projection, None);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        prune_body(&mut query.body, &mut query.order_by, *self);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        simplify(expr);
        ControlFlow::Continue(())
    }
}
