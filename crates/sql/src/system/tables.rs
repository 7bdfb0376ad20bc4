//! The rows behind the catalog: a few plain tables, and the views of `catalog.sql` over them.

use std::{collections::BTreeSet, sync::Arc};

use arrow::{
    array::{ArrayRef, BooleanArray, Int32Array, RecordBatch, StringArray},
    datatypes::{DataType, Field},
};
use datafusion::{common::TableReference, error::Result, logical_expr::TableSource};
use tallyfold_model::{Catalog, Code, Error, TableId, ViewId};

use super::{System, empty, keys, qualified};
use crate::{
    error::carry,
    names::{Names, in_memory},
    scalar::catalog::{quote_ident, shortest_name},
    syntax::{self, shown_name},
    types::{self, postgres_type},
    typing,
};

/// PostgreSQL numbers users' objects from here. `catalog.sql` has the same three numbers.
const FIRST_OID: u32 = 16384;
const PUBLIC: i32 = 2200;
const SYSTEM: i32 = 9000;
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

// An id is the same at every gateway, and for as long as its table or view exists.
pub(super) fn table_oid(table: TableId) -> i32 {
    table.0.wrapping_mul(2).wrapping_add(FIRST_OID) as i32
}

fn view_oid(view: ViewId) -> i32 {
    view.0.wrapping_mul(2).wrapping_add(FIRST_OID + 1) as i32
}

/// Every relation's [shortest name](shortest_name), with its id.
pub(super) fn named_oids(
    catalog: &Catalog,
    system: &System,
) -> impl Iterator<Item = (String, i32)> {
    let listed = listed(catalog, system).into_iter().map(|(id, schema, name, ..)| match schema {
        SYSTEM => (format!("system.{name}"), id),
        _ => (quote_ident(name), id),
    });
    let of_catalog = definitions("CREATE VIEW ").map(|(name, _)| name).chain(empty::names());
    Vec::from_iter(of_catalog.map(String::from).zip(FIRST_OF_CATALOG..).chain(listed)).into_iter()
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
        (_, Some(select), _) => return names.view(select).map(Some),
        (_, _, Some((_, rows))) => rows.clone(),
        ("pg_catalog.relations", ..) => relations(names.catalog, system)?,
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

/// The id, the schema, the name, the kind and the query of each relation in `pg_class`.
fn listed<'a>(
    catalog: &'a Catalog,
    system: &'a System,
) -> Vec<(i32, i32, &'a str, &'a str, &'a str)> {
    let tables =
        catalog.visible_tables().map(|it| (table_oid(it.id), PUBLIC, &*it.spec.name, "r", ""));
    let views =
        catalog.views.values().map(|it| (view_oid(it.id), PUBLIC, &*it.name, "m", &*it.select));
    let plain_views = catalog
        .plain_views
        .iter()
        .map(|(name, it)| (view_oid(it.id), PUBLIC, &**name, "v", &*it.select));
    let ours =
        (SYSTEM + 1..).zip(&system.tables).map(|(id, (name, _))| (id, SYSTEM, &**name, "v", ""));
    let indexes = keys::keys(catalog).map(|it| (it.oid, PUBLIC, &*it.key.name, "i", ""));
    indexes.chain(tables).chain(views).chain(plain_views).chain(ours).collect()
}

fn relations(catalog: &Catalog, system: &System) -> Result<RecordBatch> {
    let all = listed(catalog, system);
    let keyed = BTreeSet::from_iter(keys::keys(catalog).map(|it| table_oid(it.table.id)));
    let has_key: BooleanArray = all.iter().map(|it| Some(keyed.contains(&it.0))).collect();
    Ok(RecordBatch::try_from_iter([
        ("id", numbers(all.iter().map(|it| it.0))),
        ("namespace", numbers(all.iter().map(|it| it.1))),
        ("name", texts(all.iter().map(|it| it.2))),
        ("kind", texts(all.iter().map(|it| it.3))),
        ("definition", texts(all.iter().map(|it| it.4))),
        ("has_key", Arc::new(has_key)),
    ])?)
}

fn attributes(names: &Names, system: &System) -> Result<RecordBatch> {
    let mut all: Vec<(i32, i32, Field)> = Vec::new();
    let mut add = |relation, fields: Vec<Field>| {
        all.extend((1..).zip(fields).map(|(number, field)| (relation, number, field)));
    };
    for table in names.catalog.visible_tables() {
        let columns = table.spec.columns.iter();
        let fields = columns.map(|it| Field::new(&it.name, it.column_type.arrow(), it.nullable));
        add(table_oid(table.id), fields.collect());
    }
    let shown = |field: &Arc<Field>| {
        Field::new(shown_name(field.name()), types::canonical(field.data_type()), true)
    };
    let columns_of = |select: &str| -> Result<Vec<Field>> {
        let plan =
            Names::new(names.catalog, None, names.clock).plan(syntax::parse_query(select)?)?;
        let (plan, sql_types) = typing::typed_with_kinds(plan, names.clock)?;
        let fields = plan.schema().fields().iter().map(shown).zip(sql_types);
        Ok(fields
            .map(|(field, sql_type)| field.with_data_type(crate::types::as_shown(&sql_type)))
            .collect())
    };
    for view in names.catalog.views.values() {
        add(view_oid(view.id), columns_of(&view.select)?);
    }
    for view in names.catalog.plain_views.values() {
        // A view whose table has been dropped has no columns, and must not hide those of others.
        add(view_oid(view.id), columns_of(&view.select).unwrap_or_default());
    }
    for (id, (_, rows)) in (SYSTEM + 1..).zip(&system.tables) {
        add(id, rows.schema().fields().iter().map(shown).collect());
    }
    let types = || all.iter().map(|it| it.2.data_type()).map(|it: &DataType| postgres_type(it));
    let not_null: BooleanArray = all.iter().map(|it| Some(!it.2.is_nullable())).collect();
    Ok(RecordBatch::try_from_iter([
        ("relation", numbers(all.iter().map(|it| it.0))),
        ("number", numbers(all.iter().map(|it| it.1))),
        ("name", texts(all.iter().map(|it| it.2.name()))),
        ("type_id", numbers(types().map(|it| it.oid as i32))),
        ("size", numbers(types().map(|it| it.bytes.into()))),
        ("modifier", numbers(types().map(|it| it.modifier))),
        ("not_null", Arc::new(not_null)),
    ])?)
}
