//! Primary keys as PostgreSQL's catalog shows them: each is a constraint, and an index of the same name and id.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, ListArray, RecordBatch, StructArray},
    buffer::OffsetBuffer,
    datatypes::Field,
};
use datafusion::error::Result;
use tallyfold_model::{Catalog, PrimaryKey, Table};

use super::tables::{numbers, table_oid, texts};
use crate::scalar::catalog::quote_ident;

/// A visible table's key.
pub(super) struct Key<'a> {
    pub oid: i32,
    pub table: &'a Table,
    pub key: &'a PrimaryKey,
}

pub(super) fn keys(catalog: &Catalog) -> impl Iterator<Item = Key<'_>> {
    catalog.visible_tables().filter_map(|table| {
        Some(Key {
            oid: i32::MAX - table.id.0 as i32,
            table,
            key: table.spec.primary_key.as_ref()?,
        })
    })
}

impl Key<'_> {
    pub fn column_names(&self) -> Vec<String> {
        self.key.columns.iter().map(|&at| quote_ident(&self.table.spec.columns[at].name)).collect()
    }

    pub fn as_constraint(&self) -> String {
        format!("PRIMARY KEY ({})", self.column_names().join(", "))
    }

    /// Tools take the text apart, and know only PostgreSQL's kinds of index.
    pub fn as_index(&self) -> String {
        let [name, table] = [&self.key.name, &self.table.spec.name].map(|it| quote_ident(it));
        format!(
            "CREATE UNIQUE INDEX {name} ON public.{table} USING btree ({})",
            self.column_names().join(", ")
        )
    }
}

/// A row for each key. `expanded` has its columns as `_pg_expandarray` gives them.
pub(super) fn key_rows(catalog: &Catalog) -> Result<RecordBatch> {
    let all = Vec::from_iter(keys(catalog));
    let columns = || all.iter().flat_map(|it| (1..).zip(&it.key.columns));
    let (ordinals, attributes) =
        (numbers(columns().map(|it| it.0)), numbers(columns().map(|it| *it.1 as i32 + 1)));
    let lists = |items: ArrayRef| -> ArrayRef {
        let offsets = OffsetBuffer::from_lengths(all.iter().map(|it| it.key.columns.len()));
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
        ("relation", numbers(all.iter().map(|it| table_oid(it.table.id)))),
        ("name", texts(all.iter().map(|it| &it.key.name))),
        ("table_name", texts(all.iter().map(|it| &it.table.spec.name))),
        ("zeros", lists(numbers(columns().map(|_| 0)))),
        ("attributes", lists(attributes)),
        ("expanded", lists(Arc::new(StructArray::from(pairs)))),
    ])?)
}

/// A row for each column of each key.
pub(super) fn column_rows(catalog: &Catalog) -> Result<RecordBatch> {
    let all = Vec::from_iter(keys(catalog));
    let columns = || {
        all.iter().flat_map(|it| (1..).zip(&it.key.columns).map(move |(nth, &at)| (it, nth, at)))
    };
    Ok(RecordBatch::try_from_iter([
        ("name", texts(columns().map(|(it, ..)| &it.key.name))),
        ("table_name", texts(columns().map(|(it, ..)| &it.table.spec.name))),
        ("column_name", texts(columns().map(|(it, _, at)| &it.table.spec.columns[at].name))),
        ("ordinal", numbers(columns().map(|(_, nth, _)| nth))),
    ])?)
}
