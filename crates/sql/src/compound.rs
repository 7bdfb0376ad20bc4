//! Statements that stand for several others, which run one after the other in one transaction.
//!
//! Each part is planned and authorized as if the client had sent it, against the catalog that the
//! earlier parts have made. So none of these needs a step of its own in the ledger.

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, CreateTableLikeKind, ObjectType},
};
use tallyfold_model::{Catalog, Right, time::SessionZone};

use crate::{
    Clock, Planner, Statement,
    ddl::relation_name,
    error::{bad_sql, carry, unsupported},
    names::Names,
    plain_view, quoted_name,
    syntax::{self, sql_of},
    types::{is_numeric, is_wall_clock},
    typing,
};

/// `CREATE TABLE … AS query` and `CREATE TABLE … (LIKE table)`, which take their columns from elsewhere.
pub(crate) fn create_table(
    planner: &Planner,
    mut create: ast::CreateTable,
    catalog: &Catalog,
    clock: Clock,
) -> Result<Statement> {
    let name = relation_name(&create.name)?;
    let (columns, insert): (Vec<_>, _) = match (create.query.take(), create.like.take()) {
        _ if create.if_not_exists && catalog.has_name(&name) => return Ok(Statement::Nothing),
        (Some(query), None) if create.columns.is_empty() => {
            let select = sql_of(&query);
            require_types_of_columns(query.clone(), catalog, clock)?;
            let columns = planner.select(query, catalog, clock)?.columns;
            let names = Vec::from_iter(columns.iter().map(|column| quoted_name(&column.name)));
            let insert =
                format!("INSERT INTO {} ({}) {select}", quoted_name(&name), names.join(", "));
            let typed =
                names.iter().zip(&columns).map(|(name, it)| format!("{name} {}", it.type_name()));
            (typed.collect(), Some(insert))
        }
        (None, Some(CreateTableLikeKind::Parenthesized(like))) if create.columns.is_empty() => {
            let pattern = catalog.table(&relation_name(&like.name)?).map_err(carry)?;
            let declared = pattern.spec.columns.iter().map(|it| {
                let constraint = if it.nullable { "" } else { " NOT NULL" };
                format!("{} {}{constraint}", quoted_name(&it.name), it.column_type)
            });
            (declared.collect(), None)
        }
        _ => {
            return Err(bad_sql(
                "a table's columns are listed, or (LIKE another's), or AS a query's",
            ));
        }
    };
    let ast::Statement::CreateTable(listed) =
        syntax::parse(&format!("CREATE TABLE t ({})", columns.join(", ")))?
    else {
        unreachable!("it is a CREATE TABLE")
    };
    create.columns = listed.columns;
    let parts = [sql_of(&ast::Statement::CreateTable(create))].into_iter().chain(insert);
    Ok(Statement::Several(Right::Admin, parts.collect()))
}

/// Fails if a query has a value that a table's column could hold only with another meaning.
fn require_types_of_columns(query: Box<ast::Query>, catalog: &Catalog, clock: Clock) -> Result<()> {
    let plan = Names::new(catalog, None, Some(clock)).plan(query)?;
    for (position, own) in (1..).zip(typing::typed_with_kinds(plan, Some(clock))?.1) {
        let advice = if is_numeric(&own) {
            "is a NUMERIC without a scale; cast it to DECIMAL(p,s) or to DOUBLE PRECISION"
        } else if is_wall_clock(&own) && clock.zone != SessionZone::UTC {
            "is a wall-clock time, and a table holds instants; cast it to TIMESTAMPTZ or to DATE"
        } else {
            continue;
        };
        return Err(unsupported(format!("column {position} of the query {advice}")));
    }
    Ok(())
}

/// A `DROP` of several, or one with `CASCADE`, which first drops the views that read them.
pub(crate) fn drop(
    kind: ObjectType,
    names: &[String],
    [if_exists, cascade, purge]: [bool; 3],
    catalog: &Catalog,
) -> Statement {
    let mut order = Vec::new();
    names.iter().for_each(|name| after_its_readers(name, catalog, &mut order));
    let if_exists = if if_exists { " IF EXISTS" } else { "" };
    let purge = if purge { " PURGE" } else { "" };
    let parts = order.iter().filter_map(|name| match names.contains(name) {
        true => Some(format!("DROP {kind}{if_exists} {}{purge}", quoted_name(name))),
        false => cascade.then(|| format!("DROP VIEW {}", quoted_name(name))),
    });
    Statement::Several(Right::Admin, parts.collect())
}

/// Lists a table or a view, after all the plain views that read it. Views never read each other in a circle.
#[recursive::recursive]
fn after_its_readers(name: &str, catalog: &Catalog, order: &mut Vec<String>) {
    if order.iter().all(|listed| listed != name) {
        for (reader, _) in plain_view::dependants(name, catalog) {
            after_its_readers(reader, catalog, order);
        }
        order.push(name.into());
    }
}

/// A `TRUNCATE` of several tables.
pub(crate) fn truncate(targets: &[ast::TruncateTableTarget]) -> Result<Statement> {
    let names = targets.iter().map(|target| relation_name(&target.name));
    let parts = names.map(|name| Ok(format!("TRUNCATE {}", quoted_name(&name?))));
    Ok(Statement::Several(Right::Remove, parts.collect::<Result<_>>()?))
}

/// `ALTER TABLE … RENAME TO`, if it names a view. A view holds no rows, so it is made anew under that name.
pub(crate) fn rename_view(alter: &ast::AlterTable, catalog: &Catalog) -> Result<Option<Statement>> {
    use ast::{AlterTableOperation::RenameTable, RenameTableNameKind::To};
    let [RenameTable { table_name: To(new) }] = &alter.operations[..] else { return Ok(None) };
    let name = relation_name(&alter.name)?;
    let (kind, select) = match (catalog.plain_views.get(&name), catalog.view(&name)) {
        (Some(view), _) => (ObjectType::View, &view.select),
        (_, Some(view)) => (ObjectType::MaterializedView, &view.select),
        _ => return Ok(None),
    };
    let create = format!("CREATE {kind} {} AS {select}", quoted_name(&relation_name(new)?));
    let drop = format!("DROP {kind} {}", quoted_name(&name));
    Ok(Some(Statement::Several(Right::Admin, vec![create, drop])))
}
