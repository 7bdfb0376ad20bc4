//! `DELETE` and `TRUNCATE`.
//!
//! A `DELETE` is planned as the query that counts its rows. That gives the count which the client is
//! told, tries the predicate on every row, and leaves the typed predicate in the query's fragment.

use std::ops::ControlFlow;

use datafusion::{error::Result, sql::sqlparser::ast};
use tallyfold_model::Catalog;

use crate::{
    Statement,
    ddl::relation_name,
    error::{bad_sql, carry, unsupported},
    syntax::{self, sql_of},
};

pub(crate) fn plan(delete: &ast::Delete, catalog: &Catalog) -> Result<Statement> {
    let (name, count) = count_query(delete)?;
    let name = relation_name(name)?;
    if catalog.table(&name).is_err() && catalog.has_name(&name) {
        return Err(unsupported(format!("\"{name}\" is a view: delete from its table")));
    }
    Ok(Statement::Delete { table: catalog.table(&name).map_err(carry)?.id, count })
}

/// `CASCADE` and `RESTART IDENTITY` have nothing to do, since there are no foreign keys or sequences.
pub(crate) fn plan_truncate(truncate: &ast::Truncate) -> Result<Statement> {
    if truncate.partitions.is_some() || truncate.on_cluster.is_some() || truncate.if_exists {
        return Err(unsupported("\"TRUNCATE\" takes a list of tables, and nothing else"));
    }
    let names = truncate.table_names.iter().map(|target| relation_name(&target.name));
    Ok(Statement::Truncate { names: names.collect::<Result<_>>()? })
}

/// The query whose parameters are those of a statement.
pub(crate) fn query_in(statement: ast::Statement) -> Result<Box<ast::Query>> {
    match statement {
        ast::Statement::Query(query) => Ok(query),
        ast::Statement::Delete(delete) => syntax::parse_query(&count_query(&delete)?.1),
        _ => Err(bad_sql("a SELECT is needed")),
    }
}

/// The table's name, and the text of the query.
fn count_query(delete: &ast::Delete) -> Result<(&ast::ObjectName, String)> {
    let form = || unsupported("\"DELETE\" takes FROM one table and a WHERE, and nothing else");
    let ast::Delete { tables, from, using, selection, returning, output, order_by, limit, .. } = delete;
    let has_more = !tables.is_empty() || using.is_some() || returning.is_some() || output.is_some();
    if has_more || !order_by.is_empty() || limit.is_some() {
        return Err(form());
    }
    let ast::FromTable::WithFromKeyword(from) = from else { return Err(form()) };
    let [ast::TableWithJoins { relation, joins }] = &from[..] else { return Err(form()) };
    let (ast::TableFactor::Table { name, args: None, .. }, []) = (relation, &joins[..]) else {
        return Err(form());
    };
    let mut count = format!("SELECT count(*) FROM {}", sql_of(relation));
    if let Some(predicate) = selection {
        if ast::visit_expressions(predicate, find_subquery).is_break() {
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
