//! `DELETE` and `TRUNCATE`.
//!
//! A `DELETE` is planned as the query that counts its rows. That gives the count which the client is
//! told, tries the predicate on every row, and leaves the typed predicate in the query's fragment.

use std::ops::ControlFlow;

use datafusion::{error::Result, sql::sqlparser::ast};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Catalog, TableId};

use crate::{
    Statement,
    ddl::relation_name,
    error::{carry, unsupported},
    syntax::{self, sql_of},
    walk::walk_expressions,
};

/// A statement that removes rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delete {
    /// The table.
    pub table: TableId,
    /// A query that counts the rows, whose fragment has the whole `WHERE`. A `TRUNCATE` has none.
    pub count: Option<String>,
}

pub(crate) fn plan(delete: &ast::Delete, catalog: &Catalog) -> Result<Statement> {
    let (name, count) = count_query(delete)?;
    Ok(Statement::Delete(Delete { table: table_named(name, catalog)?, count: Some(count) }))
}

/// `CASCADE` and `RESTART IDENTITY` have nothing to do, since there are no foreign keys or sequences.
pub(crate) fn plan_truncate(truncate: &ast::Truncate, catalog: &Catalog) -> Result<Statement> {
    let ast::Truncate { table_names, partitions: None, on_cluster: None, if_exists: false, .. } =
        truncate
    else {
        return Err(unsupported("\"TRUNCATE\" takes a table, and nothing else"));
    };
    let [target] = &table_names[..] else {
        return crate::compound::truncate(table_names);
    };
    Ok(Statement::Delete(Delete { table: table_named(&target.name, catalog)?, count: None }))
}

pub(crate) fn query_with_same_parameters(delete: &ast::Delete) -> Result<Box<ast::Query>> {
    syntax::parse_query(&count_query(delete)?.1)
}

fn table_named(name: &ast::ObjectName, catalog: &Catalog) -> Result<TableId> {
    let name = relation_name(name)?;
    match catalog.table(&name) {
        Err(_) if catalog.has_name(&name) => {
            Err(unsupported(format!("\"{name}\" is a view: remove the rows from its table")))
        }
        table => Ok(table.map_err(carry)?.id),
    }
}

/// The table's name, and the text of the query.
fn count_query(delete: &ast::Delete) -> Result<(&ast::ObjectName, String)> {
    let form = || unsupported("\"DELETE\" takes FROM one table and a WHERE, and nothing else");
    let ast::Delete { tables, from, using, selection, returning, output, order_by, limit, .. } =
        delete;
    let has_more = !tables.is_empty() || using.is_some() || returning.is_some() || output.is_some();
    if has_more || !order_by.is_empty() || limit.is_some() {
        return Err(form());
    }
    let ast::FromTable::WithFromKeyword(from) = from else { return Err(form()) };
    let [ast::TableWithJoins { relation, joins }] = &from[..] else { return Err(form()) };
    let ast::TableFactor::Table { name, args: None, with_hints, alias, .. } = relation else {
        return Err(form());
    };
    // A mistyped `WHERE (done)` would pass for an alias that names the columns.
    let names_columns = alias.as_ref().is_some_and(|alias| !alias.columns.is_empty());
    if names_columns || !joins.is_empty() || !with_hints.is_empty() {
        return Err(form());
    }
    let mut count = format!("SELECT count(*) FROM {}", sql_of(relation));
    if let Some(predicate) = selection {
        if walk_expressions(predicate, find_subquery).is_break() {
            return Err(unsupported(
                "the WHERE of a \"DELETE\" cannot have a subquery: run that first, and list its values",
            ));
        }
        count = format!("{count} WHERE {}", sql_of(predicate));
    }
    Ok((name, count))
}

fn find_subquery(expr: &ast::Expr) -> ControlFlow<()> {
    use ast::{Expr, FunctionArguments};
    match expr {
        Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. } => ControlFlow::Break(()),
        Expr::Function(call) if matches!(call.args, FunctionArguments::Subquery(_)) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    }
}
