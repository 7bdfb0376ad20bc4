//! `ALTER TABLE`: the table's new declaration, and the new text of each of its views.
//!
//! A view is kept as text, which a new name can break and a new column can give another meaning. So
//! each materialized view is planned over the altered table, and must yield the same fragment and columns
//! as before. `plain_view` sees to the others.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        self, AlterTableOperation as Operation, Expr, Ident, RenameTableNameKind, SelectItem,
        SetExpr, TableFactor,
    },
};
use tallyfold_model::{Catalog, Code, Error, Table, TableSpec, View};

use crate::{
    Clock, Statement,
    ddl::{self, checked_name, relation_name},
    error::{bad_sql, carry, unsupported},
    plain_view,
    planner::typed,
    quoted_name,
    syntax::{self, name_of, visit_sources},
};

const WHAT_CAN_BE_DONE: &str =
    "ALTER TABLE can ADD COLUMN, RENAME COLUMN, RENAME TO, and SET (retention = '...')";
const KEY_IS_FIXED: &str = "a PRIMARY KEY cannot be added or dropped: create another table, and fill it by INSERT ... SELECT";

pub(crate) fn plan(alter: &ast::AlterTable, catalog: &Catalog, clock: Clock) -> Result<Statement> {
    if alter.location.is_some() || alter.on_cluster.is_some() || alter.table_type.is_some() {
        return Err(unsupported(WHAT_CAN_BE_DONE));
    }
    let table = match catalog.table(&relation_name(&alter.name)?) {
        Err(_) if alter.if_exists => return Ok(Statement::Nothing),
        found => found.map_err(carry)?,
    };
    let mut spec = table.spec.clone();
    for operation in &alter.operations {
        apply(operation, &mut spec, catalog)?;
    }
    if spec == table.spec {
        return Ok(Statement::Nothing);
    }
    let altered = Table { spec, ..Table::clone(table) };
    let rewrite = |view: &Arc<View>| {
        Ok((view.name.clone(), view.select.clone(), rewritten(view, table, &altered)?))
    };
    let mut views = catalog.views_of(table.id).map(rewrite).collect::<Result<Vec<_>>>()?;
    views.extend(plain_view::following(catalog, table, &altered, &views, clock)?);
    Ok(Statement::AlterTable {
        id: table.id,
        alterations: table.history.alterations.len(),
        views,
        spec: altered.spec,
    })
}

fn apply(operation: &Operation, spec: &mut TableSpec, catalog: &Catalog) -> Result<()> {
    let is_taken = |name: &str| spec.columns.iter().any(|column| column.name == name);
    let taken = |name: &str| {
        carry(Error::new(Code::AlreadyExists, format!("the column \"{name}\" already exists")))
    };
    match operation {
        Operation::AddColumn { if_not_exists, column_def, column_position: None, .. } => {
            let column = ddl::column(column_def)?;
            if is_taken(&column.name) {
                return if *if_not_exists { Ok(()) } else { Err(taken(&column.name)) };
            }
            if column_def
                .options
                .iter()
                .any(|it| matches!(it.option, ast::ColumnOption::PrimaryKey(_)))
            {
                return Err(unsupported(KEY_IS_FIXED));
            }
            if !column.nullable {
                let why = "the rows that are already saved have NULL there";
                return Err(unsupported(format!("\"{}\" cannot be NOT NULL: {why}", column.name)));
            }
            spec.columns.push(column);
            ddl::check_width(spec.columns.len())?;
        }
        Operation::RenameColumn { old_column_name, new_column_name } => {
            let at = ddl::column_position(spec, &name_of(old_column_name))?;
            let name = checked_name(&name_of(new_column_name))?;
            if is_taken(&name) {
                return Err(taken(&name));
            }
            spec.columns[at].name = name;
        }
        Operation::RenameTable { table_name: RenameTableNameKind::To(name) } => {
            spec.name = relation_name(name)?;
            if catalog.has_name(&spec.name) {
                let message = format!("{:?} already exists", spec.name);
                return Err(carry(Error::new(Code::AlreadyExists, message)));
            }
        }
        Operation::SetOptionsParens { options } => {
            for option in options {
                match ddl::key_and_value(option)? {
                    (key, value) if key == "retention" => ddl::set_option(spec, &key, &value)?,
                    (key, _) => {
                        return Err(unsupported(format!(
                            "\"{key}\" cannot be changed: {WHAT_CAN_BE_DONE}"
                        )));
                    }
                }
            }
            ddl::check_options(spec)?;
        }
        Operation::AddConstraint { constraint: ast::TableConstraint::PrimaryKey(_), .. }
        | Operation::DropConstraint { .. } => return Err(unsupported(KEY_IS_FIXED)),
        _ => return Err(unsupported(WHAT_CAN_BE_DONE)),
    }
    Ok(())
}

/// The plainest text that means over the altered table what the view meant over the former one.
fn rewritten(view: &View, former: &Table, altered: &Table) -> Result<String> {
    let name = quoted_name(&altered.spec.name);
    let as_before = as_before(&former.spec, &altered.spec);
    let meant = meaning(&view.select, former)?;
    let candidates = [
        view.select.clone(),
        reading_from(&view.select, &former.spec.name, &name)?,
        reading_from(&view.select, &former.spec.name, &as_before)?,
    ];
    let means_the_same = |select: &String| meaning(select, altered).is_ok_and(|it| it == meant);
    candidates.into_iter().find(means_the_same).ok_or_else(|| cannot_follow(&view.name))
}

pub(crate) fn cannot_follow(view: &str) -> DataFusionError {
    bad_sql(format!("the view \"{view}\" cannot follow this change; drop it first"))
}

/// A table's name with its schema, so that it cannot be taken for that of a `WITH` query.
pub(crate) fn full_name(table: &TableSpec) -> String {
    format!("public.{}", quoted_name(&table.name))
}

/// A subquery that gives the former columns of an altered table.
pub(crate) fn as_before(former: &TableSpec, altered: &TableSpec) -> String {
    let pairs = former.columns.iter().zip(&altered.columns);
    let columns = pairs.map(|(former, altered)| match former.name == altered.name {
        true => quoted_name(&former.name),
        false => format!("{} AS {}", quoted_name(&altered.name), quoted_name(&former.name)),
    });
    format!("(SELECT {} FROM {})", Vec::from_iter(columns).join(", "), full_name(altered))
}

/// A view's fragment, in which columns go by their positions, and the names of its own columns.
fn meaning(select: &str, table: &Table) -> Result<(Bytes, Vec<String>)> {
    let tables = [(table.id, Arc::new(table.clone()))].into();
    let catalog = Catalog { tables, ..Catalog::default() };
    let plan = typed(syntax::parse_query(select)?, &catalog, None)?;
    let names = plan.schema().fields().iter().map(|field| field.name().clone()).collect();
    Ok((ddl::view_fragment(plan)?.encode(table).map_err(carry)?, names))
}

/// A query with another source in the place of a table, under that table's name. Subqueries that only
/// give names to columns are merged, so that the text does not grow with each rename.
pub(crate) fn reading_from(select: &str, table: &str, source: &str) -> Result<String> {
    let mut query = syntax::parse_query(select)?;
    let sample = syntax::parse_query(&format!("SELECT 1 FROM {source} AS source"))?;
    let source = &sample.body.as_select().expect("it was written as a SELECT").from[0].relation;
    visit_sources(&mut query, |factor, relation| {
        if relation == Some(table) {
            let mut source = source.clone();
            if let TableFactor::Table { alias: given, .. } = factor
                && let TableFactor::Table { alias: Some(alias), .. }
                | TableFactor::Derived { alias: Some(alias), .. } = &mut source
            {
                alias.name = Ident::with_quote('"', table);
                *alias = given.take().unwrap_or_else(|| alias.clone());
            }
            *factor = source;
        } else if let TableFactor::Derived { subquery, alias: Some(_), .. } = factor
            && let Some(merged) = merged(subquery)
        {
            **subquery = merged;
        }
    });
    Ok(syntax::sql_of(&query))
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
