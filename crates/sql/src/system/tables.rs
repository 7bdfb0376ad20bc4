//! The rows behind the catalog: a few plain tables, and the views of `catalog.sql` over them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrow::{
    array::{ArrayRef, BooleanArray, Int32Array, RecordBatch, StringArray},
    datatypes::Field,
};
use datafusion::{common::TableReference, error::Result, logical_expr::TableSource};
use tallyfold_model::{Catalog, Code, Error};

use super::{
    System, empty, keys, qualified,
    relations::{self, Relation, columns_of, numbered},
};
use crate::{
    error::carry,
    names::{Names, in_memory},
    scalar::catalog::{quote_ident, shortest_name},
    syntax,
    types::{self, postgres_type},
};

/// The relations of the catalog itself are numbered from here. `pg_class` does not list them.
const FIRST_OF_CATALOG: i32 = 10_000;

/// The name and the body of each definition in `catalog.sql` that begins so.
pub(super) fn definitions(begins: &str) -> impl Iterator<Item = (&'static str, &'static str)> {
    let all = include_str!("catalog.sql").split(";\n");
    all.filter_map(move |definition| definition.split_once(begins)?.1.split_once(" AS"))
}

fn view(name: &str) -> Option<&'static str> {
    let name = name.trim_start_matches("pg_catalog.");
    definitions("CREATE VIEW ").find(|(listed, _)| *listed == name).map(|(_, select)| select)
}

pub(super) fn exists(name: &str) -> bool {
    view(name).is_some()
}

/// The name and the id of each relation of the catalog itself.
pub(super) fn catalog_oids() -> impl Iterator<Item = (String, i32)> {
    let names = definitions("CREATE VIEW ").map(|(name, _)| name).chain(empty::names());
    names.map(String::from).zip(FIRST_OF_CATALOG..)
}

/// Each [name](shortest_name) by which the session can call a relation, with its id. The last for an id is the one to show.
pub(super) fn named_oids(
    catalog: &Catalog,
    system: &System,
) -> impl Iterator<Item = (String, i32)> {
    let mut named = Vec::from_iter(catalog_oids());
    let all = relations::relations(catalog, system);
    let keys = BTreeSet::from_iter(all.iter().map(Relation::key));
    for relation in all {
        let [schema, name] = [relation.schema, &relation.name].map(quote_ident);
        named.push((format!("{schema}.{name}"), relation.oid));
        let found = catalog.resolve_among(&[relation.name.to_string()], |it| keys.contains(it));
        named.extend((found == Ok(relation.key())).then_some((name, relation.oid)));
    }
    named.into_iter()
}

/// The id of the relation that a text names.
pub(super) fn oid_of(text: &str, catalog: &Catalog, system: &System) -> Result<i32> {
    let name = shortest_name(text)?;
    let found = named_oids(catalog, system).filter(|(listed, _)| *listed == name).last();
    let unknown = || carry(Error::new(Code::UnknownTable, format!("there is no table \"{text}\"")));
    found.map(|(_, id)| id).ok_or_else(unknown)
}

/// What a name stands for in a query about the system, if it is one of the system's.
pub(crate) fn source(
    name: &TableReference,
    names: &Names,
    system: &System,
) -> Result<Option<Arc<dyn TableSource>>> {
    let Some(name) = qualified(&name.to_vec()) else { return Ok(None) };
    let of_system = |(listed, _): &&(String, _)| name.strip_prefix("system.") == Some(listed);
    let rows = match (name.as_str(), view(&name), system.tables.iter().find(of_system)) {
        (_, Some(select), _) => return names.view(select, None).map(Some),
        (_, _, Some((_, rows))) => rows.clone(),
        ("pg_catalog.relations", ..) => relation_rows(names.catalog, system)?,
        ("pg_catalog.namespaces", ..) => {
            let (ids, names): (Vec<_>, Vec<_>) =
                relations::schemas(names.catalog).into_iter().unzip();
            RecordBatch::try_from_iter([
                ("id", numbers(ids.into_iter())),
                ("name", texts(names.into_iter())),
            ])?
        }
        ("pg_catalog.comments", ..) => {
            let all = relations::comments(names.catalog);
            RecordBatch::try_from_iter([
                ("id", numbers(all.iter().map(|it| it.0))),
                ("number", numbers(all.iter().map(|it| it.1))),
                ("comment", texts(all.iter().map(|it| it.2))),
            ])?
        }
        ("pg_catalog.dependencies", ..) => dependencies(names.catalog, system)?,
        ("pg_catalog.attributes", ..) => attributes(names, system)?,
        ("pg_catalog.keys", ..) => keys::key_rows(names.catalog)?,
        ("pg_catalog.key_columns", ..) => keys::column_rows(names.catalog)?,
        ("pg_catalog.settings", ..) => RecordBatch::try_from_iter([
            ("name", texts(system.settings.iter().map(|(name, _)| name))),
            ("setting", texts(system.settings.iter().map(|(_, value)| value))),
        ])?,
        _ => return Ok(None),
    };
    in_memory(rows).map(Some)
}

pub(super) fn texts(values: impl Iterator<Item = impl AsRef<str>>) -> ArrayRef {
    Arc::new(values.map(Some).collect::<StringArray>())
}

pub(super) fn numbers(values: impl Iterator<Item = i32>) -> ArrayRef {
    Arc::new(Int32Array::from_iter_values(values))
}

fn relation_rows(catalog: &Catalog, system: &System) -> Result<RecordBatch> {
    let all = relations::relations(catalog, system);
    let schemas =
        BTreeMap::from_iter(relations::schemas(catalog).into_iter().map(|(id, name)| (name, id)));
    let mut counts = BTreeMap::<_, i32>::new();
    for key in keys::keys(catalog) {
        *counts.entry((key.relation, key.kind == keys::Kind::Check)).or_default() += 1;
    }
    let count = |of_checks| {
        numbers(all.iter().map(|it| counts.get(&(it.oid, of_checks)).copied().unwrap_or(0)))
    };
    Ok(RecordBatch::try_from_iter([
        ("id", numbers(all.iter().map(|it| it.oid))),
        ("namespace", numbers(all.iter().map(|it| schemas[it.schema]))),
        ("schema_name", texts(all.iter().map(|it| it.schema))),
        ("name", texts(all.iter().map(|it| &it.name))),
        ("kind", texts(all.iter().map(|it| it.kind))),
        ("definition", texts(all.iter().map(|it| &it.definition))),
        ("persistence", texts(all.iter().map(|it| if it.is_temporary() { "t" } else { "p" }))),
        ("indexes", count(false)),
        ("checks", count(true)),
    ])?)
}

/// A row for each view and each table or view that its own text reads.
fn dependencies(catalog: &Catalog, system: &System) -> Result<RecordBatch> {
    let (ids, mut pairs) = (catalog.relation_ids(), BTreeSet::new());
    for view in relations::relations(catalog, system) {
        let Ok(mut query) = syntax::parse_query(&view.definition) else { continue };
        syntax::visit_sources(&mut query, |_, read| {
            pairs.extend(
                read.and_then(|name| ids.get(name)).map(|&id| (view.oid, relations::oid(id))),
            );
        });
    }
    let [readers, read] = [0, 1].map(|nth| numbers(pairs.iter().map(|it| [it.0, it.1][nth])));
    Ok(RecordBatch::try_from_iter([("reader", readers), ("relation", read)])?)
}

fn attributes(names: &Names, system: &System) -> Result<RecordBatch> {
    let mut all = Vec::new();
    for relation in
        relations::relations(names.catalog, system).into_iter().filter(|it| it.kind != "i")
    {
        let of_system = system
            .tables
            .iter()
            .find(|(name, _)| (relation.schema, &*relation.name) == ("system", name));
        let shown = |it: &Arc<Field>| Field::new(it.name(), types::canonical(it.data_type()), true);
        let columns = match of_system {
            Some((_, rows)) => numbered(rows.schema().fields().iter().map(shown)),
            None => columns_of(&relation.key(), names.catalog, names.clock),
        };
        all.extend(columns.into_iter().map(|column| (relation.oid, column)));
    }
    let columns = || all.iter().map(|it| &it.1);
    let types = || columns().map(|it| postgres_type(it.field.data_type()));
    let not_null: BooleanArray = columns().map(|it| Some(!it.field.is_nullable())).collect();
    let defaults: StringArray = columns().map(|it| it.default.as_ref()).collect();
    Ok(RecordBatch::try_from_iter([
        ("relation", numbers(all.iter().map(|it| it.0))),
        ("number", numbers(columns().map(|it| it.number))),
        ("name", texts(columns().map(|it| it.field.name()))),
        ("type_id", numbers(types().map(|it| it.oid as i32))),
        ("size", numbers(types().map(|it| it.bytes.into()))),
        ("modifier", numbers(types().map(|it| it.modifier))),
        ("not_null", Arc::new(not_null)),
        ("default_value", Arc::new(defaults)),
        (
            "is_identity",
            Arc::new(BooleanArray::from_iter(columns().map(|it| Some(it.is_identity)))),
        ),
    ])?)
}
