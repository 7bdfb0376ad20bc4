//! The `PRIMARY KEY` of a `CREATE TABLE`, and the options that go with it.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, ColumnOption, PrimaryKeyConstraint, TableConstraint},
};
use tallyfold_model::{Catalog, ColumnType, Placement, PrimaryKey, TableId, TableSpec, name_in};

use crate::{
    ddl::{checked_name, column_position, free_name},
    error::{bad_sql, unsupported},
    syntax::{name_of, parts_of},
};

/// PostgreSQL has the same limit.
const MOST_KEY_COLUMNS: usize = 32;

/// Gives a table the key that is declared beside one of its columns or after them all.
pub(crate) fn declare(create: &ast::CreateTable, spec: &mut TableSpec) -> Result<()> {
    let mut keys = Vec::new();
    for (at, column) in create.columns.iter().enumerate() {
        for option in &column.options {
            if let ColumnOption::PrimaryKey(key) = &option.option {
                keys.push((option.name.as_ref(), key, vec![at]));
            }
        }
    }
    for constraint in &create.constraints {
        let TableConstraint::PrimaryKey(key) = constraint else {
            continue;
        };
        let columns = key.columns.iter().map(|column| key_column(spec, column));
        keys.push((key.name.as_ref(), key, columns.collect::<Result<_>>()?));
    }
    if keys.len() > 1 {
        return Err(bad_sql("a table has at most one PRIMARY KEY"));
    }
    let Some((name, key, columns)) = keys.pop() else { return Ok(()) };
    let PrimaryKeyConstraint { index_name, index_type, index_options, characteristics, .. } = key;
    if index_name.is_some()
        || index_type.is_some()
        || !index_options.is_empty()
        || characteristics.is_some()
    {
        return Err(unsupported("a PRIMARY KEY takes a name and columns, and nothing else"));
    }
    if !(1..=MOST_KEY_COLUMNS).contains(&columns.len()) {
        return Err(bad_sql(format!("a PRIMARY KEY has 1 to {MOST_KEY_COLUMNS} columns")));
    }
    for (nth, &at) in columns.iter().enumerate() {
        let column = &mut spec.columns[at];
        let refuse = |why| format!("the column \"{}\" of the PRIMARY KEY {why}", column.name);
        if columns[..nth].contains(&at) {
            return Err(bad_sql(refuse("is named twice")));
        }
        if column.column_type == ColumnType::Double {
            return Err(unsupported(refuse("cannot be a DOUBLE PRECISION; use a DECIMAL")));
        }
        column.nullable = false;
    }
    let name = name.map_or_else(
        || Ok(free_name(&parts_of(&create.name).pop().unwrap_or_default(), "_pkey", |_| false)),
        |it| checked_name(&name_of(it)),
    )?;
    spec.primary_key = Some(PrimaryKey { name, columns, version_column: None });
    Ok(())
}

/// The name by which the catalog lists each table's key. A table keeps its key's name when it is renamed,
/// so a new or restored one may declare the same. The later one then gets a number, as in PostgreSQL.
pub(crate) fn listed_names(catalog: &Catalog) -> BTreeMap<TableId, String> {
    let mut taken = BTreeSet::from_iter(catalog.indexes().into_keys());
    let keys = catalog.visible_tables().filter_map(|table| {
        Some((table.id, catalog.split(&table.spec.name).0, &table.spec.primary_key.as_ref()?.name))
    });
    let (firsts, twins): (Vec<_>, Vec<_>) =
        keys.partition(|(_, schema, name)| taken.insert(name_in(schema, name)));
    let mut names = BTreeMap::from_iter(firsts.into_iter().map(|(id, _, name)| (id, name.clone())));
    for (id, schema, name) in twins {
        let free = free_name(name, "", |it| taken.contains(&name_in(schema, it)));
        taken.insert(name_in(schema, &free));
        names.insert(id, free);
    }
    names
}

fn key_column(spec: &TableSpec, column: &ast::IndexColumn) -> Result<usize> {
    match &column.column.expr {
        ast::Expr::Identifier(name) if *column == name.clone().into() => {
            column_position(spec, &name_of(name))
        }
        _ => Err(bad_sql(format!("a PRIMARY KEY lists the names of columns, not {column}"))),
    }
}

/// Makes a column the one whose greatest value wins.
pub(crate) fn set_version_column(spec: &mut TableSpec, at: usize) -> Result<()> {
    let refuse = |why: &str| Err(bad_sql(format!("\"version_column\" {why}")));
    let Some(key) = &mut spec.primary_key else { return refuse("needs a PRIMARY KEY") };
    if key.columns.contains(&at) {
        return refuse("cannot be part of the PRIMARY KEY");
    }
    if let other @ (ColumnType::Boolean | ColumnType::Double | ColumnType::Text) =
        spec.columns[at].column_type
    {
        return refuse(&format!(
            "must be an integer, a DECIMAL, a DATE or a TIMESTAMP, not {other}"
        ));
    }
    key.version_column = Some(at);
    Ok(())
}

/// Refuses the options that a keyed table cannot have.
pub(crate) fn check_options(spec: &TableSpec) -> Result<()> {
    if spec.primary_key.is_none() {
        return Ok(());
    }
    if spec.retention.is_some() && spec.key_time_column().is_none() {
        return Err(bad_sql(
            "\"retention\" needs the time_column in the PRIMARY KEY, or a row that was replaced \
             could outlast the one that replaced it",
        ));
    }
    if spec.placement == Placement::Scattered && spec.key_time_column().is_some() {
        return Err(bad_sql(
            "a table with its time_column in the PRIMARY KEY cannot be 'scattered', since the rows of \
             one series stay together",
        ));
    }
    Ok(())
}
