//! What declares a backup's tables and views again.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tallyfold_backup::{Manifest, TableManifest, ViewManifest};
use tallyfold_model::{Catalog, PlainView, TableSpec, ViewId, name_in};
use tallyfold_sql::{LONGEST_NAME_BYTES, full_name, present_text};

/// A table as it first was, without its rules.
pub fn first_spec(table: &TableManifest, name: String) -> TableSpec {
    let (columns, declared) = (table.columns_after(0), Default::default());
    TableSpec { name, columns, declared, ..table.spec.clone() }
}

pub fn materialized_view(view: &ViewManifest) -> String {
    format!("CREATE MATERIALIZED VIEW {} AS {}", full_name(&view.name), view.select)
}

/// A catalog that can tell the schema in a name of a backup.
fn schemas_of(manifest: &Manifest) -> Catalog {
    Catalog { schemas: manifest.schemas.iter().cloned().zip(0..).collect(), ..Catalog::default() }
}

/// The names of the indexes, with their schemas, on all tables and views but some.
pub fn indexes_in(manifest: &Manifest, but_on: &BTreeSet<String>) -> BTreeSet<String> {
    let catalog = &schemas_of(manifest);
    let notes = manifest.notes.iter().filter(|(on, _)| !but_on.contains(*on));
    notes
        .flat_map(|(on, it)| it.indexes.keys().map(|index| name_in(catalog.split(on).0, index)))
        .collect()
}

/// Leaves out each index whose name an earlier one has, as `UNDROP` could once bring about. No answer depends on it.
pub fn drop_twin_indexes(manifest: &mut Manifest) {
    let (catalog, mut taken) = (schemas_of(manifest), BTreeSet::new());
    for (on, notes) in &mut manifest.notes {
        let is_twin =
            |index: &String, _: &mut _| !taken.insert(name_in(catalog.split(on).0, index));
        for (index, _) in Arc::make_mut(notes).indexes.extract_if(.., is_twin) {
            eprintln!("the index {index:?} of {on:?} is left out, since another has its name");
        }
    }
}

/// Gives a backup the schemas without which `UNDROP` has brought back a table or a view, if its name is
/// too long to be declared in `public`.
pub fn add_missing_schemas(manifest: &mut Manifest) {
    let catalog = schemas_of(manifest);
    let names = names_in(manifest);
    let too_long = names.iter().filter(|name| catalog.split(name).1.len() > LONGEST_NAME_BYTES);
    let missing = too_long.filter_map(|name| Some(name.split_once('.')?.0.to_owned()));
    manifest.schemas.extend(BTreeSet::from_iter(missing));
}

/// The names of all the tables and views of a cluster or a backup.
pub fn names_in(manifest: &Manifest) -> BTreeSet<String> {
    let views = manifest.materialized_views.iter().chain(&manifest.plain_views);
    let tables = manifest.tables.iter().map(|table| &table.spec.name);
    tables.chain(views.map(|view| &view.name)).cloned().collect()
}

/// Writes the present names of their sources into the queries of a backup's plain views.
pub fn write_out_renames(manifest: &mut Manifest) {
    let catalog = schemas_of(manifest);
    for view in &mut manifest.plain_views {
        let renamed = std::mem::take(&mut view.renamed);
        view.select = present_text(
            &PlainView { renamed, ..PlainView::new(ViewId(0), &*view.select) },
            &catalog,
        );
    }
}

fn interval(time: Duration) -> String {
    let days = time.as_secs() / 86_400;
    format!("{days} days {}.{:06} seconds", time.as_secs() % 86_400, time.subsec_micros())
}

pub fn retention(table: &str, time: Duration) -> String {
    format!("ALTER TABLE {} SET (retention = '{}')", full_name(table), interval(time))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_one_index_of_a_name_is_restored_in_each_schema() {
        let notes =
            json!({"comments": {}, "indexes": {"by_id": {"columns": [0], "is_unique": false}}});
        let manifest = json!({
            "cluster": 1, "snapshot": 1, "tables": [], "materialized_views": [], "plain_views": [],
            "schemas": ["s"], "notes": {"a": notes, "b": notes, "s.a": notes},
        });
        let mut manifest: Manifest = serde_json::from_value(manifest).unwrap();
        drop_twin_indexes(&mut manifest);
        assert_eq!(Vec::from_iter(manifest.notes.values().map(|it| it.indexes.len())), [1, 0, 1]);
    }
}
