//! The schemas, tables, views and columns that a session can see, with the numbers that PostgreSQL's catalog gives them.

use std::borrow::Cow;

use arrow::datatypes::Field;
use datafusion::error::Result;
use tallyfold_model::{Catalog, ColumnDefault, PUBLIC, TableSpec, TemporarySchema};

use super::{System, keys};
use crate::{
    Clock,
    declare::rules::default_sql,
    layout::type_in_queries,
    names::Names,
    present_text,
    syntax::{self, shown_name},
    types, typing,
    view_zone::IN_UTC,
};

/// PostgreSQL numbers users' objects from here.
const FIRST_OID: u32 = 16384;
const SYSTEM: i32 = 9000;
const TEMPORARY: i32 = 8999;

/// A row of `pg_class`.
pub(super) struct Relation<'a> {
    pub oid: i32,
    pub schema: &'a str,
    pub name: Cow<'a, str>,
    pub kind: &'static str,
    /// A view's query.
    pub definition: String,
}

/// A column of a table or a view.
pub(crate) struct Attribute {
    pub position: usize,
    pub number: i32,
    pub field: Field,
    pub default: Option<String>,
    pub is_identity: bool,
}

/// That of the table, view or schema with this id. It is the same at every gateway, and for as long as that exists.
pub(super) fn oid(id: u32) -> i32 {
    id.wrapping_mul(2).wrapping_add(FIRST_OID) as i32
}

pub(super) fn schemas(catalog: &Catalog) -> Vec<(i32, &str)> {
    let fixed =
        [(11, "pg_catalog"), (2200, PUBLIC), (SYSTEM, "system"), (13000, "information_schema")];
    let created = catalog.schemas.iter().map(|(name, &id)| (oid(id), name.as_str()));
    fixed
        .into_iter()
        .chain(created)
        .chain(catalog.temporary_schema().map(|own| (TEMPORARY, own)))
        .collect()
}

pub(super) fn relations<'a>(catalog: &'a Catalog, system: &'a System) -> Vec<Relation<'a>> {
    let of_user = |(id, name, kind, definition)| {
        let (schema, own_name) = catalog.split(name);
        (!catalog.is_of_other_session(name)).then(|| Relation {
            oid: oid(id),
            schema,
            name: own_name.into(),
            kind,
            definition,
        })
    };
    let tables = catalog.visible_tables().map(|it| (it.id.0, &*it.spec.name, "r", String::new()));
    let views = catalog.views.values().map(|it| (it.id.0, &*it.name, "m", it.select.clone()));
    let plain_views = catalog.plain_views.iter().map(|(name, it)| {
        let text = present_text(it, catalog).trim_start_matches(IN_UTC).to_owned();
        (it.id.0, &**name, if it.is_materialized { "m" } else { "v" }, text)
    });
    let bare =
        |oid, schema, name, kind| Relation { oid, schema, name, kind, definition: String::new() };
    let ours = (SYSTEM + 1..)
        .zip(&system.tables)
        .map(|(oid, (name, _))| bare(oid, "system", name.into(), "v"));
    let indexes = keys::keys(catalog).into_iter().filter(|it| it.kind != keys::Kind::Check);
    let indexes = indexes.map(|it| bare(it.oid, it.schema, it.name.into(), "i"));
    indexes.chain(tables.chain(views).chain(plain_views).filter_map(of_user)).chain(ours).collect()
}

impl Relation<'_> {
    /// Its name in the catalog.
    pub fn key(&self) -> String {
        tallyfold_model::name_in(self.schema, &self.name)
    }

    pub fn is_temporary(&self) -> bool {
        TemporarySchema::of(&self.key()).is_some()
    }
}

/// The number of the column at a position, by which the columns are in their shown order.
pub(super) fn attribute_number(table: &TableSpec, at: usize) -> i32 {
    table.place(at) as i32 + 1
}

/// The columns of a table or a view. A view that cannot be planned has none, and must not hide those of others.
pub(crate) fn columns_of(
    relation: &str,
    catalog: &Catalog,
    clock: Option<Clock>,
) -> Vec<Attribute> {
    if let Ok(table) = catalog.table(relation).map(|it| &it.spec) {
        let attribute = |(position, column): (usize, &tallyfold_model::Column)| Attribute {
            position,
            number: attribute_number(table, position),
            field: Field::new(
                &column.name,
                type_in_queries(table, position),
                table.takes_null(position),
            ),
            default: table
                .rules(position)
                .default
                .as_ref()
                .filter(|it| **it != ColumnDefault::Identity)
                .map(|_| default_sql(table, position)),
            is_identity: table.rules(position).default == Some(ColumnDefault::Identity),
        };
        return table.shown().into_iter().map(attribute).collect();
    }
    let plain = catalog.plain_views.get(relation);
    let whole = plain.filter(|it| it.security.is_barrier).and_then(|_| catalog.behind_barrier());
    let catalog = whole.as_ref().unwrap_or(catalog);
    let plain = || plain.map(|view| present_text(view, catalog));
    let select = catalog.view(relation).map(|view| view.select.clone()).or_else(plain);
    let fields = |select: String| -> Result<Vec<Attribute>> {
        let plan = Names::of_view(catalog, clock).plan(syntax::parse_query(&select)?)?;
        let (plan, sql_types) = typing::typed_with_kinds(plan, clock)?;
        let fields = plan.schema().fields().iter().zip(sql_types);
        Ok(numbered(
            fields.map(|(it, own)| Field::new(shown_name(it.name()), types::as_shown(&own), true)),
        ))
    };
    select.and_then(|select| fields(select).ok()).unwrap_or_default()
}

pub(super) fn numbered(fields: impl Iterator<Item = Field>) -> Vec<Attribute> {
    let attribute = |(position, field)| Attribute {
        position,
        number: position as i32 + 1,
        field,
        default: None,
        is_identity: false,
    };
    fields.enumerate().map(attribute).collect()
}

/// The id of what each comment is on, the number of its column or 0, and its text.
pub(super) fn comments(catalog: &Catalog) -> Vec<(i32, i32, &str)> {
    let mut all = Vec::new();
    let relations =
        catalog.relation_ids().into_iter().filter(|(name, _)| !catalog.is_of_other_session(name));
    for id in relations.map(|(_, id)| id).chain(catalog.schemas.values().copied()) {
        let table = catalog.tables.get(&tallyfold_model::TableId(id));
        for (&nth, text) in catalog.notes.get(&id).into_iter().flat_map(|notes| &notes.comments) {
            let of_column =
                table.zip(nth.checked_sub(1)).map(|(table, at)| attribute_number(&table.spec, at));
            all.push((oid(id), of_column.unwrap_or(nth as i32), text.as_str()));
        }
    }
    all
}
