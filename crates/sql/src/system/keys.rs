//! Constraints and indexes as PostgreSQL's catalog shows them. A primary key is both, with one name and id.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, ListArray, RecordBatch, StructArray},
    buffer::OffsetBuffer,
    datatypes::Field,
};
use datafusion::error::Result;
use tallyfold_model::{Catalog, TableId};

use super::{
    relations::{columns_of, oid},
    tables::{numbers, texts},
};
use crate::{declare::rules::columns_in, primary_key::listed_names, scalar::catalog::quote_ident};

/// Checks and plain indexes are numbered from here, anew for each query.
const FIRST_OID: i32 = 1_500_000_000;

/// `catalog.sql` has the same numbers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Check = 0,
    Primary = 1,
    Unique = 2,
    Plain = 3,
}

/// A constraint or an index.
pub(super) struct Key<'a> {
    pub oid: i32,
    pub kind: Kind,
    pub name: String,
    pub relation: i32,
    pub schema: &'a str,
    table: &'a str,
    /// The number and the name of each.
    columns: Vec<(i32, String)>,
    /// That of a check.
    condition: &'a str,
}

pub(super) fn keys(catalog: &Catalog) -> Vec<Key<'_>> {
    let (mut all, key_names) = (Vec::new(), listed_names(catalog));
    for (relation, id) in
        catalog.relation_ids().into_iter().filter(|(it, _)| !catalog.is_of_other_session(it))
    {
        let mut declared = Vec::new();
        if let Some(spec) = catalog.tables.get(&TableId(id)).map(|table| &table.spec) {
            declared.extend(
                spec.primary_key
                    .iter()
                    .zip(key_names.get(&TableId(id)))
                    .map(|(key, name)| (Kind::Primary, name, key.columns.clone(), "")),
            );
            for (name, condition) in &spec.declared.checks {
                let read = columns_in(condition).unwrap_or_default();
                let columns =
                    (0..spec.columns.len()).filter(|&at| read.contains(&spec.columns[at].name));
                declared.push((Kind::Check, name, columns.collect(), condition));
            }
        }
        for (name, index) in catalog.notes.get(&id).into_iter().flat_map(|notes| &notes.indexes) {
            declared.push((
                if index.is_unique { Kind::Unique } else { Kind::Plain },
                name,
                index.columns.clone(),
                "",
            ));
        }
        let attributes = if declared.is_empty() {
            Vec::new()
        } else {
            columns_of(relation, catalog, Some(0.into()))
        };
        let (schema, table) = catalog.split(relation);
        for (kind, name, positions, condition) in declared {
            let columns =
                positions.iter().filter_map(|&at| attributes.iter().find(|it| it.position == at));
            let columns = columns.map(|it| (it.number, it.field.name().clone())).collect();
            let own = if kind == Kind::Primary {
                i32::MAX - id as i32
            } else {
                FIRST_OID + all.len() as i32
            };
            all.push(Key {
                oid: own,
                kind,
                name: name.clone(),
                relation: oid(id),
                schema,
                table,
                columns,
                condition,
            });
        }
    }
    all
}

impl Key<'_> {
    pub fn column_names(&self) -> Vec<String> {
        self.columns.iter().map(|(_, name)| quote_ident(name)).collect()
    }

    pub fn as_constraint(&self) -> String {
        match self.kind {
            Kind::Check => format!("CHECK (({}))", self.condition),
            _ => format!("PRIMARY KEY ({})", self.column_names().join(", ")),
        }
    }

    /// Tools take the text apart, and know only PostgreSQL's kinds of index.
    pub fn as_index(&self) -> String {
        let [name, schema, table] = [&self.name, self.schema, self.table].map(quote_ident);
        let unique = if self.kind == Kind::Plain { "" } else { "UNIQUE " };
        format!(
            "CREATE {unique}INDEX {name} ON {schema}.{table} USING btree ({})",
            self.column_names().join(", ")
        )
    }
}

/// A row for each key. `expanded` has its columns as `_pg_expandarray` gives them.
pub(super) fn key_rows(catalog: &Catalog) -> Result<RecordBatch> {
    let all = keys(catalog);
    let columns = || all.iter().flat_map(|it| (1..).zip(&it.columns));
    let (ordinals, attributes) =
        (numbers(columns().map(|it| it.0)), numbers(columns().map(|it| it.1.0)));
    let lists = |items: ArrayRef| -> ArrayRef {
        let offsets = OffsetBuffer::from_lengths(all.iter().map(|it| it.columns.len()));
        Arc::new(ListArray::new(
            Field::new_list_field(items.data_type().clone(), true).into(),
            offsets,
            items,
            None,
        ))
    };
    let pairs = RecordBatch::try_from_iter_with_nullable([
        ("x", attributes.clone(), true),
        ("n", ordinals, true),
    ])?;
    Ok(RecordBatch::try_from_iter([
        ("id", numbers(all.iter().map(|it| it.oid))),
        ("relation", numbers(all.iter().map(|it| it.relation))),
        ("name", texts(all.iter().map(|it| &it.name))),
        ("table_name", texts(all.iter().map(|it| it.table))),
        ("kind", numbers(all.iter().map(|it| it.kind as i32))),
        ("schema_name", texts(all.iter().map(|it| it.schema))),
        ("condition", texts(all.iter().map(|it| it.condition))),
        ("zeros", lists(numbers(columns().map(|_| 0)))),
        ("attributes", lists(attributes)),
        ("expanded", lists(Arc::new(StructArray::from(pairs)))),
    ])?)
}

/// A row for each column of each primary key.
pub(super) fn column_rows(catalog: &Catalog) -> Result<RecordBatch> {
    let all = keys(catalog);
    let columns = || {
        let primary = all.iter().filter(|it| it.kind == Kind::Primary);
        primary.flat_map(|it| (1..).zip(&it.columns).map(move |(nth, (_, name))| (it, nth, name)))
    };
    Ok(RecordBatch::try_from_iter([
        ("name", texts(columns().map(|(it, ..)| &it.name))),
        ("table_name", texts(columns().map(|(it, ..)| it.table))),
        ("column_name", texts(columns().map(|(.., name)| name))),
        ("schema_name", texts(columns().map(|(it, ..)| it.schema))),
        ("ordinal", numbers(columns().map(|(_, nth, _)| nth))),
    ])?)
}
