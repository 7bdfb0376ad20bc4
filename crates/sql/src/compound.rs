//! Statements that stand for several others, which run one after the other in one transaction.
//!
//! Each part is planned and authorized as if the client had sent it, against the catalog that the
//! earlier parts have made. So none of these needs a step of its own in the ledger.

use arrow::datatypes::DataType;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, CreateTableLikeKind, ObjectType},
};
use tallyfold_model::{Catalog, ColumnDefault, ColumnType, Right, Version, time::SessionZone};

use crate::{
    Clock, Planner, Statement,
    ddl::{name_to_create, relation_name},
    declare::rules::{default_sql, restated},
    error::{bad_sql, carry, unsupported},
    full_name,
    names::Names,
    plain_view, quoted_name,
    syntax::{self, sql_of},
    type_name,
    types::{MOST_DIGITS, UNDECLARED_DIGITS, is_numeric, is_wall_clock},
    typing,
};

/// The type that is written for a stored sum, with its places after it in brackets. The column is a plain `NUMERIC`.
pub(crate) const STORED_SUM: &str = "\"stored sum\"";
/// The type that is written for a column of wall-clock times, since a `TIMESTAMP` column holds instants.
pub(crate) const STORED_WALL_CLOCK: &str = "\"wall-clock time\"";

/// `CREATE TABLE … AS query` and `CREATE TABLE … (LIKE table)`, which take their columns from elsewhere.
pub(crate) fn create_table(
    planner: &Planner,
    mut create: ast::CreateTable,
    catalog: &Catalog,
    clock: Clock,
) -> Result<Statement> {
    let name = name_to_create(&create.name, create.temporary, catalog)?;
    let (columns, insert): (Vec<_>, _) = match (create.query.take(), create.like.take()) {
        _ if create.if_not_exists && catalog.has_name(&name) => return Ok(Statement::Nothing),
        (Some(mut query), None) if create.columns.is_empty() => {
            // The new table may hide one that the query reads.
            syntax::qualify(&mut query, catalog);
            let select = sql_of(&query);
            let own_types = own_types(query.clone(), catalog, clock)?;
            let columns = planner.select(query, catalog, clock)?.columns;
            let names = Vec::from_iter(columns.iter().map(|column| quoted_name(&column.name)));
            let insert =
                format!("INSERT INTO {} ({}) {select}", full_name(&name), names.join(", "));
            let types = columns.iter().zip(own_types);
            let types = types.map(|(column, own)| own.unwrap_or_else(|| column.type_name()));
            (
                names
                    .iter()
                    .zip(types)
                    .map(|(name, of_type)| format!("{name} {of_type}"))
                    .collect(),
                Some(insert),
            )
        }
        (None, Some(CreateTableLikeKind::Parenthesized(like))) if create.columns.is_empty() => {
            (declarations_like(like, catalog, clock)?, None)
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
    create.constraints.extend(listed.constraints);
    let parts = [sql_of(&ast::Statement::CreateTable(create))].into_iter().chain(insert);
    Ok(Statement::Several(Right::Admin, parts.collect()))
}

/// The columns of another table, and after `INCLUDING ALL` its checks and its key.
fn declarations_like(
    mut like: ast::CreateTableLike,
    catalog: &Catalog,
    clock: Clock,
) -> Result<Vec<String>> {
    let has_all = like.name.0.pop_if(|last| last.to_string() == syntax::INCLUDING_ALL).is_some();
    let has_defaults = like.defaults == Some(ast::CreateTableLikeDefaults::Including);
    let pattern = &catalog.table(&relation_name(&like.name, catalog)?).map_err(carry)?.spec;
    let mut rules = pattern.shown().into_iter().map(|(at, _)| pattern.rules(at));
    if has_all && rules.any(|it| it.default == Some(ColumnDefault::Serial)) {
        return Err(unsupported(
            "two tables cannot share the numbers of a SERIAL; leave out \"INCLUDING\"",
        ));
    }
    if has_all && pattern.primary_key.as_ref().is_some_and(|key| key.version_column.is_some()) {
        return Err(unsupported(
            "\"INCLUDING\" ALL would lose the key's version column; declare the table in full",
        ));
    }
    let name = |at: usize| quoted_name(&pattern.columns[at].name);
    let columns = pattern.shown().into_iter().map(|(at, column)| {
        let constraint = if pattern.takes_null(at) { "" } else { " NOT NULL" };
        let default = if has_defaults { default_sql(pattern, at) } else { "NULL".into() };
        let of_type = match column.column_type {
            ColumnType::Double if !pattern.rules(at).is_double => "REAL".into(),
            _ if pattern.rules(at).is_wall_clock => STORED_WALL_CLOCK.into(),
            _ => pattern.type_name(at),
        };
        format!("{} {of_type}{constraint} DEFAULT {default}", name(at))
    });
    let checks = pattern.declared.checks.iter().map(|(name, check)| {
        format!("CONSTRAINT {} CHECK ({})", quoted_name(name), restated(check, pattern, clock))
    });
    let key = pattern.primary_key.iter().map(|key| {
        format!(
            "PRIMARY KEY ({})",
            Vec::from_iter(key.columns.iter().copied().map(name)).join(", ")
        )
    });
    Ok(columns.chain(checks.chain(key).filter(|_| has_all)).collect())
}

/// The types that a table is to have for a query's columns, where those are not the answer's.
/// Fails if a table could hold one only with another meaning.
fn own_types(
    query: Box<ast::Query>,
    catalog: &Catalog,
    clock: Clock,
) -> Result<Vec<Option<String>>> {
    let plan = Names::new(catalog, None, Some(clock)).plan(query)?;
    let types = typing::typed_with_kinds(plan.clone(), Some(clock))?.1;
    // Version 12 cannot note a column's kind. In UTC it stores the time as an instant, which reads the same there.
    let keeps_kinds = clock.version >= Version::V13;
    if let Some(at) = types.iter().position(is_wall_clock)
        && !keeps_kinds
        && clock.zone != SessionZone::UTC
    {
        return Err(unsupported(format!(
            "column {} of the query is a wall-clock time; cast it to TIMESTAMPTZ or to DATE, or run `tallyfold cluster finalize`",
            at + 1
        )));
    }
    let written = |(at, own): (usize, &DataType)| match *own {
        DataType::Null => Some("TEXT".into()),
        _ if is_wall_clock(own) && keeps_kinds => Some(STORED_WALL_CLOCK.into()),
        _ if is_numeric(own) => Some("NUMERIC".into()),
        DataType::Float64 if typing::is_real(&plan, at) => Some("REAL".into()),
        // The digits of a computed decimal fit this query's values, and would round those of later rows.
        DataType::Decimal128(_, scale @ 0..) => {
            let widest = |scale| type_name(&DataType::Decimal128(MOST_DIGITS, scale));
            let plain_scale = UNDECLARED_DIGITS.1 as i8;
            let places = typing::places_to_note(&plan, at, own).filter(|_| scale <= plain_scale);
            Some(match (typing::declared_type(&plan, at), places) {
                (Some(declared), _)
                    if declared == *own && (places.is_none() || scale < plain_scale) =>
                {
                    type_name(own)
                }
                (Some(declared), _) if declared.is_integer() => widest(scale),
                (_, Some(places)) => format!("{STORED_SUM}({places})"),
                _ => widest(scale.max(plain_scale)),
            })
        }
        DataType::Decimal128(..) => Some(type_name(own)),
        _ => None,
    };
    Ok(types.iter().enumerate().map(written).collect())
}

/// Drops some tables and views with all that reads them, and then runs some more statements.
pub(crate) fn after_dropping(
    names: &[String],
    then: impl Iterator<Item = String>,
    catalog: &Catalog,
) -> Statement {
    let mut order = Vec::new();
    names.iter().for_each(|name| after_its_readers(name, catalog, &mut order));
    // A materialized view may have gone with its table.
    let drops = order.iter().map(|name| {
        format!("DROP {} IF EXISTS {}", plain_view::kind_of(name, catalog), full_name(name))
    });
    Statement::Several(Right::Admin, drops.chain(then).collect())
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
        true => Some(format!("DROP {kind}{if_exists} {}{purge}", full_name(name))),
        false => cascade.then(|| format!("DROP VIEW IF EXISTS {}", full_name(name))),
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

/// A `TRUNCATE` of several tables, each with all the statement's options.
pub(crate) fn truncate(whole: &ast::Truncate) -> Statement {
    let parts = whole.table_names.iter().map(|table| {
        let table_names = vec![table.clone()];
        sql_of(&ast::Statement::Truncate(ast::Truncate { table_names, ..whole.clone() }))
    });
    Statement::Several(Right::Remove, parts.collect())
}
