//! `CREATE SCHEMA` and `DROP SCHEMA`.

use datafusion::{error::Result, sql::sqlparser::ast::ObjectName};
use tallyfold_model::{Catalog, Code, Declaration, Error, PUBLIC, Reason, unknown_schema};

use crate::{
    Statement, compound,
    ddl::checked_name,
    error::{bad_sql, carry, unsupported},
    quoted_name,
    syntax::parts_of,
};

pub(super) fn create(
    name: &ObjectName,
    if_not_exists: bool,
    catalog: &Catalog,
) -> Result<Statement> {
    let name = checked_name(&parts_of(name).join("."))?;
    if catalog.has_schema(&name) || ["system", "information_schema"].contains(&&*name) {
        let taken = Error::new(Code::AlreadyExists, format!("the schema {name:?} already exists"))
            .because(Reason::DuplicateSchema);
        return if if_not_exists { Ok(Statement::Nothing) } else { Err(carry(taken)) };
    }
    if name.starts_with("pg_") || name.contains('.') {
        return Err(bad_sql(format!(
            "the schema \"{name}\" cannot begin with pg_, or have a point"
        )));
    }
    if let Some(relation) = catalog.public_relation_within(&name) {
        return Err(unsupported(format!(
            "the schema \"{name}\" would take public.{} for its own; rename that first",
            quoted_name(relation)
        )));
    }
    Ok(Statement::Declare(Declaration::CreateSchema(name)))
}

pub(super) fn drop(
    names: &[ObjectName],
    [if_exists, cascade]: [bool; 2],
    catalog: &Catalog,
) -> Result<Statement> {
    let mut schemas = Vec::new();
    for name in names {
        match catalog.schema_named(&parts_of(name).join(".")) {
            PUBLIC => return Err(unsupported("the schema \"public\" cannot be dropped")),
            schema if catalog.has_schema(schema) => schemas.push(schema.to_owned()),
            _ if if_exists => {}
            unknown => return Err(carry(unknown_schema(unknown))),
        }
    }
    let is_within = |name: &&str| schemas.iter().any(|schema| schema == catalog.split(name).0);
    let within = Vec::from_iter(catalog.relation_names().filter(is_within).map(String::from));
    match (&schemas[..], &within[..]) {
        ([], _) => Ok(Statement::Nothing),
        ([schema], []) if catalog.schemas.contains_key(schema) => {
            Ok(Statement::Declare(Declaration::DropSchema(schema.clone())))
        }
        (_, [first, ..]) if !cascade => Err(unsupported(format!(
            "the schema still has {first:?}; drop that first, or write CASCADE"
        ))),
        _ => {
            let recorded = schemas.iter().filter(|schema| catalog.schemas.contains_key(*schema));
            let last = recorded.map(|schema| format!("DROP SCHEMA {}", quoted_name(schema)));
            Ok(compound::after_dropping(&within, last, catalog))
        }
    }
}
