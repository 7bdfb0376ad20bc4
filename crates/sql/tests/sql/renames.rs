//! Views keep their meaning and their size, however often their table is altered.

use std::sync::Arc;

use tallyfold_model::{Catalog, PlainView, ViewId};
use tallyfold_sql::Statement;

use crate::harness::Database;

/// Each round leaves the names as it found them, except for a new column.
const ROUND: [&str; 7] = [
    "r RENAME kwh TO other",
    "r RENAME TO s",
    "s RENAME feeder TO spare, RENAME id TO feeder, RENAME spare TO id",
    "s RENAME other TO kwh",
    "s ADD COLUMN added_# INT",
    "s RENAME TO r, RENAME id TO spare",
    "r RENAME feeder TO id, RENAME spare TO feeder",
];

fn set_text(catalog: &mut Catalog, name: &str, select: String) {
    match catalog.views.values_mut().find(|view| view.name == name) {
        Some(view) => Arc::make_mut(view).select = select,
        None => {
            catalog.plain_views.insert(name.into(), PlainView { id: ViewId(3), select }.into());
        }
    }
}

/// Alters the table, and gives the length of the longest text of a view.
fn alter(database: &mut Database, change: &str) -> usize {
    let statement = database.plan(&format!("ALTER TABLE {change}"));
    let Ok(Statement::AlterTable { id, spec, views, .. }) = statement else {
        panic!("{change}: {statement:?}")
    };
    Arc::make_mut(&mut database.table).spec = spec;
    let catalog = Arc::make_mut(&mut database.catalog);
    catalog.tables.insert(id, database.table.clone());
    let longest = views.iter().map(|(.., select)| select.len()).max();
    views.into_iter().for_each(|(name, _, select)| set_text(catalog, &name, select));
    longest.unwrap()
}

/// The names of a view's columns, and its fragments, in which columns go by their positions.
fn meaning(database: &Database, view: &str) -> (Vec<String>, Vec<Vec<u8>>) {
    let query = database.query(&format!("SELECT * FROM {view}"));
    let fragments = query.fragments.iter().map(|it| it.encode(&database.table).unwrap().into());
    (query.columns.iter().map(|it| it.name.clone()).collect(), fragments.collect())
}

fn check_rounds(view: &str, select: &str) {
    let mut database = Database::new();
    set_text(Arc::make_mut(&mut database.catalog), view, select.into());
    let meant = meaning(&database, view);
    let longest = [0, 1, 2].map(|round| {
        let lengths = ROUND.map(|change| {
            let length = alter(&mut database, &change.replace('#', &round.to_string()));
            assert_eq!(meaning(&database, view), meant, "{select} after {change}");
            length
        });
        lengths.into_iter().max()
    });
    assert!(longest[2] <= longest[1], "{select} grows: {longest:?}");
}

#[test]
fn a_view_does_not_grow_with_renames() {
    for select in [
        "SELECT feeder, sum(kwh), max(id) FROM r GROUP BY 1",
        "SELECT b, max(id) FROM (SELECT id, feeder AS b FROM r) AS s GROUP BY 1",
        "SELECT b, max(a) FROM (SELECT id, feeder FROM r) AS s (a, b) GROUP BY 1",
        "SELECT b, max(id) FROM (SELECT id, feeder AS b FROM r WHERE ok) AS s GROUP BY 1",
        "SELECT c, max(a), sum(kwh) FROM r AS s (a, b, c, d, e, kwh, g, h) GROUP BY 1",
    ] {
        check_rounds("hours", select);
        check_rounds("plain", select);
    }
    check_rounds("plain", "SELECT * FROM r LIMIT 9");
    check_rounds("plain", "SELECT max(id) FROM (SELECT DISTINCT id, feeder FROM r) AS s");
    check_rounds("plain", "SELECT max(id) FROM r UNION ALL SELECT max(feeder) FROM r");
}

#[test]
fn a_view_that_earlier_renames_have_nested_is_mended_by_the_next() {
    let wrap = |source, _| format!("(SELECT id AS feeder, feeder AS id, kwh FROM {source}) AS r");
    let source = (0..21).fold("r".to_owned(), wrap);
    for view in ["hours", "plain"] {
        check_rounds(view, &format!("SELECT feeder, sum(kwh), max(id) FROM {source} GROUP BY 1"));
    }
}
