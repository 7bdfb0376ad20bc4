//! The statements that declare a backup's tables and views again.

use std::time::Duration;

use tallyfold_backup::{Manifest, TableManifest, ViewManifest};
use tallyfold_model::{Catalog, Column, Expiry, Placement, PlainView, ViewId};
use tallyfold_sql::{present_text, quoted};

pub fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// The names that a table's columns have had, from the first to the present ones.
pub fn column_history(table: &TableManifest) -> Vec<Vec<String>> {
    let present = table.spec.columns.iter().map(|column| column.name.clone()).collect();
    table.former_columns.iter().cloned().chain([present]).collect()
}

/// The statement that creates a table as it first was, and then one for each change to its columns.
pub fn table(table: &TableManifest, temporary: &str) -> Vec<String> {
    let spec = &table.spec;
    let name = identifier(temporary);
    let history = column_history(table);
    let declared = |(name, column): (&String, &Column)| {
        let constraint = if column.nullable { "" } else { " NOT NULL" };
        format!("{} {}{constraint}", identifier(name), column.column_type)
    };

    let (first, key) = (&history[0], spec.primary_key.as_ref());
    let placement = match spec.placement {
        Placement::Packed => "packed",
        Placement::Scattered => "scattered",
    };
    let options = [
        ("placement", Some(placement.to_owned())),
        ("time_column", spec.time_column.and_then(|at| first.get(at).cloned())),
        ("cluster_by", spec.cluster_by.and_then(|at| first.get(at).cloned())),
        ("retention", spec.retention.map(interval)),
        ("expiry", (spec.expiry == Expiry::Row).then(|| "row".to_owned())),
        ("version_column", key.and_then(|key| first.get(key.version_column?).cloned())),
    ];
    let option = |(key, value): (_, Option<String>)| Some(format!("{key} = {}", quoted(&value?)));
    let options = Vec::from_iter(options.into_iter().filter_map(option)).join(", ");
    let constraint = key.map(|key| {
        let columns = key.columns.iter().filter_map(|&at| first.get(at)).map(|it| identifier(it));
        let columns = Vec::from_iter(columns).join(", ");
        format!("CONSTRAINT {} PRIMARY KEY ({columns})", identifier(&key.name))
    });
    let columns = first.iter().zip(&spec.columns).map(declared).chain(constraint);
    let columns = Vec::from_iter(columns).join(", ");
    let mut statements = vec![format!("CREATE TABLE {name} ({columns}) WITH ({options})")];

    for [before, after] in history.array_windows() {
        // Two columns may have swapped their names, so each goes by way of a third.
        let renamed = before.iter().zip(after).enumerate().filter(|(_, (old, new))| old != new);
        let away = renamed
            .clone()
            .map(|(at, (old, _))| format!("RENAME COLUMN {} TO {temporary}_{at}", identifier(old)));
        let back = renamed
            .map(|(at, (_, new))| format!("RENAME COLUMN {temporary}_{at} TO {}", identifier(new)));
        let added = after.iter().zip(&spec.columns).skip(before.len());
        let added = added.map(|column| format!("ADD COLUMN {}", declared(column)));
        let changes = Vec::from_iter(away.chain(back).chain(added)).join(", ");
        statements.push(format!("ALTER TABLE {name} {changes}"));
    }
    statements
}

pub fn materialized_view(view: &ViewManifest) -> String {
    format!("CREATE MATERIALIZED VIEW {} AS {}", identifier(&view.name), view.select)
}

/// Writes the present names of their sources into the queries of a backup's plain views.
pub fn write_out_renames(manifest: &mut Manifest) {
    let schemas = manifest.schemas.iter().cloned().zip(0..).collect();
    let catalog = Catalog { schemas, ..Catalog::default() };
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
    format!("ALTER TABLE {} SET (retention = '{}')", identifier(table), interval(time))
}
