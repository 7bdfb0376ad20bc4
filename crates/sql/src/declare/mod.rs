//! Statements that change the catalog: which module plans each.

mod column_types;
pub(crate) mod columns;
mod notes;
pub(crate) mod rules;
mod schema;

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, ObjectType},
};
use tallyfold_model::{Catalog, PUBLIC, TemporarySchema};

use crate::{
    Clock, Planner, Statement, alter, compound,
    ddl::{self, relation_name},
    error::{carry, unsupported},
    plain_view, state_tables,
    syntax::parts_of,
};

/// Any statement that is no query, no write and no `CREATE VIEW`.
pub(crate) fn plan(
    planner: &Planner,
    statement: ast::Statement,
    catalog: &Catalog,
    clock: Clock,
) -> Result<Statement> {
    use ObjectType::{Index, MaterializedView, Schema, Table, View};
    match statement {
        ast::Statement::CreateTable(create) if create.query.is_some() || create.like.is_some() => {
            compound::create_table(planner, create, catalog, clock)
        }
        ast::Statement::CreateTable(create) => Ok(Statement::CreateTable {
            spec: ddl::table_spec(&create, catalog, clock)?,
            if_not_exists: create.if_not_exists,
        }),
        ast::Statement::AlterTable(alter) => alter::plan(&alter, catalog, clock),
        // There are no statistics to gather.
        ast::Statement::Analyze(analyze) => {
            let name = analyze.table_name.map(|it| relation_name(&it, catalog)).transpose()?;
            if let Some(unknown) = name.filter(|name| !catalog.has_name(name)) {
                catalog.table(&unknown).map_err(carry)?;
            }
            Ok(Statement::Nothing)
        }
        ast::Statement::CreateSchema {
            schema_name: ast::SchemaName::Simple(name),
            if_not_exists,
            with: None,
            options: None,
            default_collate_spec: None,
            clone: None,
        } => schema::create(&name, if_not_exists, catalog),
        ast::Statement::CreateIndex(create) => notes::create_index(&create, catalog, clock),
        ast::Statement::Comment { object_type, object_name, comment, if_exists: false } => {
            notes::comment(object_type, &parts_of(&object_name), comment, catalog, clock)
        }
        ast::Statement::Drop {
            object_type: Schema,
            if_exists,
            names,
            cascade,
            purge: false,
            ..
        } => schema::drop(&names, [if_exists, cascade], catalog),
        ast::Statement::Drop { object_type: Index, if_exists, names, table: None, .. } => {
            notes::drop_index(&names, if_exists, catalog)
        }
        ast::Statement::Drop {
            object_type: kind @ (Table | View | MaterializedView),
            if_exists,
            names,
            purge,
            cascade,
            ..
        } => {
            let exists = |name: &str| {
                catalog.has_name(name)
                    || purge
                        && catalog.dropped_table(name).or(catalog.dropped_states(name)).is_some()
            };
            let names = names.iter().map(parts_of).map(|parts| {
                // What was dropped with its schema can still be purged by its name there.
                let is_left_over = |name: &String| {
                    purge && !catalog.has_name(name) && catalog.split(name).0 == PUBLIC
                };
                match catalog.resolve_target_among(&parts, exists) {
                    Err(error) => catalog
                        .resolve_among(&parts, exists)
                        .ok()
                        .filter(is_left_over)
                        .ok_or_else(|| carry(error)),
                    Ok(name) => Ok(name),
                }
            });
            let mut names = names.collect::<Result<Vec<_>>>()?;
            if names.len() != 1 || cascade {
                return Ok(compound::drop(kind, &names, [if_exists, cascade, purge], catalog));
            }
            let name = names.remove(0);
            plain_view::check_drop(kind, &name, catalog)?;
            let purge = purge || TemporarySchema::of(&name).is_some();
            Ok(match kind {
                Table => Statement::DropTable { name, if_exists, purge },
                _ if purge && let Some(purging) = state_tables::purge(&name, catalog) => purging?,
                _ => Statement::DropView { name, if_exists },
            })
        }
        other => Err(unsupported(refusal(other.to_string().split(' ').next().unwrap_or_default()))),
    }
}

fn refusal(word: &str) -> String {
    let over_http = match word {
        "COPY" => "send rows as a batch",
        "BEGIN" | "START" | "COMMIT" | "END" | "ROLLBACK" | "SAVEPOINT" | "RELEASE" => {
            "each statement commits by itself"
        }
        _ => {
            return format!(
                "this \"{word}\" is not supported: there are SELECT, EXPLAIN, INSERT, UPDATE, DELETE, MERGE, TRUNCATE, \
                 ALTER TABLE, UNDROP TABLE, COMMENT, and CREATE and DROP of a TABLE, VIEW, SCHEMA or INDEX"
            );
        }
    };
    format!("\"{word}\" needs a connection to the PostgreSQL port: over HTTP, {over_http}")
}
