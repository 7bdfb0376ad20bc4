//! `ALTER TABLE`: the table's new declaration, and the new text of each of its views.
//!
//! A view is kept as text, which a new name can break and a new column can give another meaning. So
//! each materialized view is planned over the altered table, and must yield the same fragment and columns
//! as before. `plain_view` sees to the others.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        self, AlterTableOperation as Operation, Expr, Ident, RenameTableNameKind, SelectItem,
        SetExpr, TableFactor,
    },
};
use tallyfold_model::{
    Catalog, Code, Declaration, Error, Right, StateSource, Table, TableSpec, TemporarySchema, View,
    ViewId,
};

use crate::{
    Clock, Statement, compound,
    ddl::{self, relation_name},
    declare::columns::Draft,
    error::{bad_sql, carry, unsupported},
    plain_view,
    planner::typed,
    quoted_name, state_tables,
    state_tables::parse_view,
    syntax::{self, name_of, visit_sources},
    text::source_name,
    view_zone::IN_UTC,
};

const WHAT_CAN_BE_DONE: &str = "ALTER TABLE can ADD, DROP, ALTER and RENAME a column, ADD and DROP a CHECK, RENAME TO, and SET (retention = '...')";
const KEY_IS_FIXED: &str = "a PRIMARY KEY cannot be added or dropped: create another table, and fill it by INSERT ... SELECT";

pub(crate) fn plan(alter: &ast::AlterTable, catalog: &Catalog, clock: Clock) -> Result<Statement> {
    if alter.location.is_some() || alter.on_cluster.is_some() || alter.table_type.is_some() {
        return Err(unsupported(WHAT_CAN_BE_DONE));
    }
    let name = relation_name(&alter.name, catalog)?;
    if let [Operation::RenameTable { table_name: RenameTableNameKind::To(to) }] =
        &alter.operations[..]
        && catalog.has_name(&name)
    {
        return rename(name, to, catalog);
    }
    if let Some(states) = catalog.states_named(&name) {
        return state_tables::alter(states, &alter.operations, catalog);
    }
    let table = match catalog.table(&name) {
        Err(_) if alter.if_exists && !catalog.has_name(&name) => return Ok(Statement::Nothing),
        found => found.map_err(carry)?,
    };
    let (renames, others): (Vec<_>, _) = alter
        .operations
        .iter()
        .cloned()
        .partition(|it| matches!(it, Operation::RenameTable { .. }));
    if renames.len() == 1 && !others.is_empty() {
        let part = |operations| {
            syntax::sql_of(&ast::Statement::AlterTable(ast::AlterTable {
                operations,
                ..alter.clone()
            }))
        };
        return Ok(Statement::Several(Right::Admin, vec![part(others), part(renames)]));
    }
    let mut draft = Draft::of(table.spec.clone(), clock);
    alter.operations.iter().try_for_each(|operation| apply(operation, &mut draft))?;
    let (mut spec, then) = draft.finish()?;
    if table.passes_a_name_in(&spec) {
        Arc::make_mut(&mut spec.declared).tightenings += 1;
    }
    if spec == table.spec && then.is_empty() {
        return Ok(Statement::Nothing);
    }
    let altered = Table { spec, ..Table::clone(table) };
    state_tables::check_dropped_views(table, &altered, catalog)?;
    let users = users_of_dropped(table, &altered, catalog, clock);
    // Without the column, not even an `UNDROP` could bring its history back.
    if let Some(view) = users.iter().find(|it| catalog.states_named(it).is_some()) {
        return Err(bad_sql(format!(
            "the view \"{view}\" cannot follow this change; drop it with PURGE first"
        )));
    }
    if let Some(view) = users.first() {
        let cascades = |it: &_| {
            matches!(
                it,
                Operation::DropColumn { drop_behavior: Some(ast::DropBehavior::Cascade), .. }
            )
        };
        if !alter.operations.iter().all(cascades) {
            let advice = "drop that view first, or write CASCADE after each DROP COLUMN";
            return Err(unsupported(format!(
                "the column is read by the view \"{view}\"; {advice}"
            )));
        }
        let again = syntax::sql_of(&ast::Statement::AlterTable(alter.clone()));
        return Ok(compound::after_dropping(&users, [again].into_iter(), catalog));
    }
    let mut views = materialized_following(table, &altered, catalog)?;
    views.extend(plain_view::following(catalog, table, &altered, &views, clock)?);
    Ok(statement(altered, views, false, then))
}

fn statement(
    altered: Table,
    views: Vec<(String, String, String)>,
    only_renames: bool,
    then: Vec<String>,
) -> Statement {
    let alterations = altered.history.alterations.len();
    Statement::AlterTable {
        id: altered.id,
        alterations,
        spec: altered.spec,
        views,
        only_renames,
        then,
    }
}

/// `RENAME TO`, of a table or a view. It stays in its schema, unless the new name has another.
fn rename(name: String, to: &ast::ObjectName, catalog: &Catalog) -> Result<Statement> {
    let mut to = to.clone();
    if to.0.len() == 1 {
        to.0.insert(
            0,
            ast::ObjectNamePart::Identifier(Ident::with_quote('"', catalog.split(&name).0)),
        );
    }
    let is_temporary = TemporarySchema::of(&name).is_some();
    let new_name = ddl::name_to_create(&to, is_temporary, catalog)?;
    if catalog.has_name(&new_name) {
        return Err(carry(Error::new(Code::AlreadyExists, format!("{new_name:?} already exists"))));
    } else if !is_temporary && TemporarySchema::of(&new_name).is_some() {
        return Err(unsupported("a table or a view cannot become temporary"));
    }
    let Ok(table) = catalog.table(&name) else {
        let id = ViewId(catalog.relation_ids()[&*name]);
        plain_view::check_rename(&name, &new_name, catalog)?;
        return Ok(Statement::Declare(Declaration::RenameView { id, name, new_name }));
    };
    plain_view::check_rename(&name, &new_name, catalog)?;
    let renamed =
        Table { spec: TableSpec { name: new_name, ..table.spec.clone() }, ..Table::clone(table) };
    let views = materialized_following(table, &renamed, catalog)?;
    Ok(statement(renamed, views, true, Vec::new()))
}

/// The name, the former text and the new text of each of a table's materialized views.
fn materialized_following(
    former: &Table,
    altered: &Table,
    catalog: &Catalog,
) -> Result<Vec<(String, String, String)>> {
    let rewrite = |view: &Arc<View>| {
        let select = rewritten(view, state_source(view, catalog), former, altered)?;
        Ok((view.name.clone(), view.select.clone(), select))
    };
    catalog.views_of(former.id).map(rewrite).collect()
}

/// The views that would mean something else, or nothing, without the columns that are dropped or given another type.
fn users_of_dropped(
    former: &Table,
    altered: &Table,
    catalog: &Catalog,
    clock: Clock,
) -> Vec<String> {
    let (with, mut without) = (former.clone(), former.clone());
    for (at, _) in
        former.spec.shown().into_iter().filter(|(at, _)| altered.spec.rules(*at).is_dropped)
    {
        without.spec.columns[at].name = altered.spec.columns[at].name.clone();
    }
    if with == without {
        return Vec::new();
    }
    let uses = |view: &&Arc<View>| {
        let over = |table| meaning(&view.select, state_source(view, catalog), table).ok();
        over(&with) != over(&without)
    };
    let materialized = catalog.views_of(former.id).filter(uses).map(|view| view.name.clone());
    [materialized.collect(), plain_view::planned_otherwise(catalog, [with, without], clock)]
        .concat()
}

fn apply(operation: &Operation, draft: &mut Draft) -> Result<()> {
    let position = |draft: &Draft, name: &Ident| ddl::column_position(&draft.spec, &name_of(name));
    let is_key = |it: &ast::ColumnOptionDef| matches!(it.option, ast::ColumnOption::PrimaryKey(_));
    match operation {
        Operation::AddColumn { if_not_exists: true, column_def, .. }
            if position(draft, &column_def.name).is_ok() => {}
        Operation::AddColumn { column_def, .. } if column_def.options.iter().any(is_key) => {
            return Err(unsupported(KEY_IS_FIXED));
        }
        Operation::AddColumn { column_def, column_position: None, .. } => {
            draft.add_column(column_def, true)?;
            draft.add_checks_of(column_def)?;
        }
        Operation::DropColumn { column_names, if_exists, .. } => {
            for name in column_names {
                match position(draft, name) {
                    Err(_) if *if_exists => {}
                    at => draft.drop_column(at?)?,
                }
            }
        }
        Operation::AlterColumn { column_name, op } => {
            draft.alter_column(position(draft, column_name)?, op)?
        }
        Operation::RenameColumn { old_column_name, new_column_name } => {
            draft.rename_column(old_column_name, new_column_name)?
        }
        Operation::AddConstraint { constraint: ast::TableConstraint::Check(check), not_valid } => {
            draft.add_check(check, !not_valid)?
        }
        Operation::ValidateConstraint { name } => draft.validate(name_of(name))?,
        Operation::DropConstraint { if_exists, name, .. }
            if draft.spec.primary_key.iter().all(|key| key.name != name_of(name)) =>
        {
            draft.drop_check(&name_of(name), *if_exists)?
        }
        Operation::SetOptionsParens { options } => {
            for option in options {
                match ddl::key_and_value(option)? {
                    (key, value) if key == "retention" => {
                        ddl::set_option(&mut draft.spec, &key, &value)?
                    }
                    (key, _) => {
                        return Err(unsupported(format!(
                            "\"{key}\" cannot be changed: {WHAT_CAN_BE_DONE}"
                        )));
                    }
                }
            }
            ddl::check_options(&draft.spec)?;
        }
        Operation::AddConstraint { constraint: ast::TableConstraint::PrimaryKey(_), .. }
        | Operation::DropConstraint { .. } => return Err(unsupported(KEY_IS_FIXED)),
        _ => return Err(unsupported(WHAT_CAN_BE_DONE)),
    }
    Ok(())
}

/// The plainest text that means over the altered table what the view meant over the former one.
pub(crate) fn rewritten(
    view: &View,
    states: Option<&StateSource>,
    former: &Table,
    altered: &Table,
) -> Result<String> {
    let name = quoted_name(&altered.spec.name);
    let read = plain_view::columns_read(&view.select, &catalog_of(former), former, 0.into());
    let needed = read.map_or_else(|| plain_view::words_of(&view.select), Ok)?;
    let reading = |source| reading_from(&view.select, &[(former.spec.name.clone(), source)].into());
    let meant = meaning(&view.select, states, former)?;
    let candidates = [
        view.select.clone(),
        reading(name)?,
        reading(as_before(&former.spec, &altered.spec, |it| needed.contains(it)))?,
        reading(as_before(&former.spec, &altered.spec, |_| true))?,
    ];
    let means_the_same =
        |select: &String| meaning(select, states, altered).is_ok_and(|it| it == meant);
    candidates.into_iter().find(means_the_same).ok_or_else(|| cannot_follow(&view.name))
}

pub(crate) fn cannot_follow(view: &str) -> DataFusionError {
    bad_sql(format!("the view \"{view}\" cannot follow this change; drop it first"))
}

/// A subquery that gives the former columns of an altered table, as far as they are needed.
pub(crate) fn as_before(
    former: &TableSpec,
    altered: &TableSpec,
    is_needed: impl Fn(&str) -> bool,
) -> String {
    let kept = former.shown().into_iter().filter(|(at, _)| !altered.rules(*at).is_dropped);
    let (needed, others): (Vec<_>, Vec<_>) = kept.partition(|(_, it)| is_needed(&it.name));
    let at_least_one = others.into_iter().take(usize::from(needed.is_empty()));
    let pairs =
        needed.into_iter().chain(at_least_one).map(|(at, former)| (former, &altered.columns[at]));
    let columns = pairs.map(|(former, altered)| match former.name == altered.name {
        true => quoted_name(&former.name),
        false => format!("{} AS {}", quoted_name(&altered.name), quoted_name(&former.name)),
    });
    format!("(SELECT {} FROM {})", Vec::from_iter(columns).join(", "), source_name(&altered.name))
}

/// A view's fragment, in which columns go by their positions, and the names of its own columns.
fn meaning(
    select: &str,
    states: Option<&StateSource>,
    table: &Table,
) -> Result<(Bytes, Vec<String>)> {
    let plan = typed(parse_view(select, states)?, &catalog_of(table), None)?;
    let names = plan.schema().fields().iter().map(|field| field.name().clone()).collect();
    Ok((ddl::view_fragment(plan)?.encode(table).map_err(carry)?, names))
}

fn state_source<'a>(view: &View, catalog: &'a Catalog) -> Option<&'a StateSource> {
    catalog.states_of(view)?.state_source()
}

fn catalog_of(table: &Table) -> Catalog {
    Catalog { tables: [(table.id, Arc::new(table.clone()))].into(), ..Catalog::default() }
}

/// A query with other sources in the places of some tables, each under the name that the query has for it.
/// Subqueries that only give names to columns are merged, so that the text does not grow with each rename.
pub(crate) fn reading_from(select: &str, sources: &BTreeMap<String, String>) -> Result<String> {
    let mut query = syntax::parse_query(select)?;
    let parsed = |(table, source): (&String, &String)| {
        let sample = syntax::parse_query(&format!("SELECT 1 FROM {source} AS source"))?;
        let from = &sample.body.as_select().expect("it was written as a SELECT").from;
        Ok((table.clone(), from[0].relation.clone()))
    };
    let sources = sources.iter().map(parsed).collect::<Result<BTreeMap<_, _>>>()?;
    visit_sources(&mut query, |factor, relation| {
        if let Some(mut source) = relation.and_then(|it| sources.get(it)).cloned() {
            if let TableFactor::Table { name, alias: given, .. } = factor
                && let TableFactor::Table { alias: Some(alias), .. }
                | TableFactor::Derived { alias: Some(alias), .. } = &mut source
            {
                alias.name =
                    Ident::with_quote('"', syntax::parts_of(name).pop().unwrap_or_default());
                *alias = given.take().unwrap_or_else(|| alias.clone());
            }
            *factor = source;
        } else if let TableFactor::Derived { subquery, alias: Some(_), .. } = factor
            && let Some(merged) = merged(subquery)
        {
            **subquery = merged;
        }
    });
    let mark = if select.starts_with(IN_UTC) { IN_UTC } else { "" };
    Ok(format!("{mark}{}", syntax::sql_of(&query)))
}

/// One query for two that do nothing but pick and name columns, if one reads the other.
fn merged(outer: &ast::Query) -> Option<ast::Query> {
    let (picked, source) = picked_columns(outer)?;
    let TableFactor::Derived { lateral: false, subquery, alias: Some(alias), sample: None } =
        source
    else {
        return None;
    };
    let (offered, _) = picked_columns(subquery).filter(|_| alias.columns.is_empty())?;
    let item = |(column, name): (&Ident, &Ident)| {
        // A name that the inner query lacks is that of a column of some query around both.
        let mut matches = offered.iter().filter(|(_, offer)| name_of(offer) == name_of(column));
        let (origin, _) = matches.next().filter(|_| matches.next().is_none())?;
        let expr = Expr::Identifier(Ident::clone(origin));
        Some(match name_of(origin) == name_of(name) {
            true => SelectItem::UnnamedExpr(expr),
            false => SelectItem::ExprWithAlias { expr, alias: name.clone() },
        })
    };
    let mut merged = ast::Query::clone(subquery);
    let SetExpr::Select(select) = &mut *merged.body else { return None };
    select.projection = picked.into_iter().map(item).collect::<Option<_>>()?;
    Some(merged)
}

/// Each column with its new name, and their source, if a query is `SELECT a, b AS c FROM source` and no more.
fn picked_columns(query: &ast::Query) -> Option<(Vec<(&Ident, &Ident)>, &TableFactor)> {
    let select = query.body.as_select()?;
    let columns = select.projection.iter().map(|item| match item {
        SelectItem::UnnamedExpr(Expr::Identifier(column)) => Some((column, column)),
        SelectItem::ExprWithAlias { expr: Expr::Identifier(column), alias } => {
            Some((column, alias))
        }
        _ => None,
    });
    let columns = columns.collect::<Option<_>>()?;
    let source = &select.from.first()?.relation;
    let items = Vec::from_iter(select.projection.iter().map(SelectItem::to_string)).join(", ");
    (query.to_string() == format!("SELECT {items} FROM {source}")).then_some((columns, source))
}
