//! Views keep their meaning and their size, however often their table is altered.

use std::sync::Arc;

use arrow::datatypes::DataType;
use tallyfold_model::{Catalog, PlainView, ViewId};
use tallyfold_sql::Statement;

use crate::harness::{Database, NOW_MICROS};

/// Each round leaves the names as it found them, except for a new column.
const ROUND: [&str; 8] = [
    "r RENAME kwh TO other",
    "r RENAME TO s",
    "s RENAME feeder TO spare, RENAME id TO feeder, RENAME spare TO id",
    "s RENAME other TO kwh",
    "s ADD COLUMN added_# INT",
    "s RENAME TO r",
    "r RENAME id TO spare",
    "r RENAME feeder TO id, RENAME spare TO feeder",
];

fn set_text(catalog: &mut Catalog, name: &str, select: String) {
    match catalog.views.values_mut().find(|view| view.name == name) {
        Some(view) => Arc::make_mut(view).select = select,
        None => {
            catalog.plain_views.insert(name.into(), PlainView::new(ViewId(3), select).into());
        }
    }
}

/// Alters the table, and gives the length of all the views' texts.
fn alter(database: &mut Database, change: &str) -> usize {
    let statement = database.plan(&format!("ALTER TABLE {change}"));
    let Ok(Statement::AlterTable { id, spec, views, .. }) = statement else {
        panic!("{change}: {statement:?}")
    };
    let former = std::mem::replace(&mut Arc::make_mut(&mut database.table).spec, spec);
    let catalog = Arc::make_mut(&mut database.catalog);
    catalog.tables.insert(id, database.table.clone());
    views.into_iter().for_each(|(name, _, select)| set_text(catalog, &name, select));
    let plain = catalog.plain_views.values_mut().map(Arc::make_mut);
    plain.for_each(|view| view.follow(&former.name, &database.table.spec.name));
    let plain = catalog.plain_views.values().map(|view| view.stamp().len());
    plain.chain(catalog.views.values().map(|view| view.select.len())).sum()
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

fn with_plain_view(select: &str) -> Database {
    let mut database = Database::new();
    set_text(Arc::make_mut(&mut database.catalog), "plain", select.into());
    database
}

#[test]
fn a_view_follows_a_table_that_it_names_with_its_database() {
    let select = "SELECT feeder, max(id) FROM tallyfold.public.r GROUP BY 1";
    check_rounds("plain", select);
    check_rounds("hours", select);
    assert!(with_plain_view(select).plan("DROP TABLE r").is_err());
}

#[test]
fn a_with_query_is_not_taken_for_the_table_of_its_name() {
    for select in [
        "WITH r AS (SELECT id, feeder FROM r WHERE ok) SELECT feeder, max(id) FROM r GROUP BY 1",
        "WITH s AS (SELECT id AS n FROM r), t AS (SELECT n FROM s) SELECT max(n) FROM t",
        "WITH t AS (SELECT id FROM r), r AS (SELECT id FROM t) SELECT max(id) FROM r",
    ] {
        check_rounds("plain", select);
        check_rounds("hours", select);
    }
    let inner = "WITH r AS (SELECT 1 AS id) SELECT id FROM r";
    check_rounds(
        "plain",
        &format!("SELECT id FROM ({inner}) AS a UNION ALL SELECT max(id) FROM r"),
    );
    assert!(with_plain_view(inner).plan("DROP TABLE r").is_ok());
}

#[test]
fn a_function_is_not_taken_for_the_table_of_its_name() {
    let mut database = with_plain_view("SELECT max(n) FROM generate_series(1, 3) AS s (n)");
    let meant = meaning(&database, "plain");
    alter(&mut database, "r RENAME TO generate_series");
    alter(&mut database, "generate_series RENAME TO r");
    assert_eq!(meaning(&database, "plain"), meant);
}

#[test]
fn a_view_that_depends_on_the_time_keeps_its_columns() {
    let series = "generate_series(1, 1 / extract(epoch FROM now())::int) AS s (n)";
    let select = format!("SELECT * FROM (SELECT * FROM r LIMIT 9) AS t, {series}");
    check_rounds("plain", &select);

    let mut database = with_plain_view(&select);
    let asked = "SELECT id FROM plain WHERE feeder = $1";
    let types = database.planner.parameter_types(asked, &database.catalog, NOW_MICROS);
    assert_eq!(types.unwrap(), [Some(DataType::Int32)]);
    set_text(Arc::make_mut(&mut database.catalog), "reader", "SELECT * FROM plain".into());
    assert!(database.plan("CREATE OR REPLACE VIEW plain AS SELECT 1 AS other").is_err());

    // At this time it has no plan, so nothing shows what a new column would do to it.
    let added = database.planner.plan("ALTER TABLE r ADD c INT", &database.catalog, 0);
    let Ok(Statement::AlterTable { views, .. }) = added else { panic!("{added:?}") };
    assert!(views.iter().any(|(name, was, is)| name == "plain" && was != is));
}

#[test]
fn a_rewritten_view_depends_only_on_the_columns_that_it_reads() {
    for (view, select) in [
        ("hours", "SELECT feeder, sum(kwh) AS volts FROM r GROUP BY 1"),
        ("plain", "SELECT feeder, sum(kwh) AS volts FROM r GROUP BY 1 ORDER BY volts"),
        (
            "plain",
            "SELECT a.kwh, b.volts FROM r a JOIN (SELECT 1 AS n, 2 AS volts) b ON feeder = n",
        ),
        (
            "plain",
            "SELECT kwh, b.* FROM r, (SELECT 2 AS n) b WHERE EXISTS (SELECT 1 WHERE feeder = n)",
        ),
    ] {
        let mut database = Database::new();
        Arc::make_mut(&mut database.catalog).views.retain(|_, it| it.name == view);
        set_text(Arc::make_mut(&mut database.catalog), view, select.into());
        for change in ["RENAME kwh TO energy", "DROP ok", "RENAME feeder TO line"] {
            alter(&mut database, &format!("r {change}"));
        }
        assert!(database.plan("ALTER TABLE r DROP line").is_err(), "{select}");
        alter(&mut database, "r DROP volts");
    }
}

/// Whether a plain view is given a new text by a change to its table.
fn is_rewritten(select: &str, change: &str) -> bool {
    let altered = with_plain_view(select).plan(&format!("ALTER TABLE r {change}"));
    let Ok(Statement::AlterTable { views, .. }) = altered else { panic!("{altered:?}") };
    views.iter().any(|(name, was, is)| name == "plain" && was != is)
}

#[test]
fn a_view_follows_a_swap_of_columns_that_no_word_of_it_names() {
    let swap = "RENAME id TO spare, RENAME feeder TO id, RENAME spare TO feeder";
    assert!(is_rewritten("SELECT max(r.'id') AS n FROM r", swap));
    check_rounds("plain", "SELECT max(r.'id') AS n FROM r");
}

/// Another transaction may give the same name to a column of the other side.
#[test]
fn a_natural_join_is_held_to_its_columns() {
    let select = "SELECT count(*) FROM r NATURAL JOIN (SELECT 1 AS id) AS s";
    assert!(is_rewritten(select, "ADD c INT"));
    assert!(is_rewritten(select, "RENAME kwh TO c"));
}

#[test]
fn a_subquery_without_a_name_follows_its_table() {
    check_rounds("plain", "SELECT max(r.id) FROM (SELECT id FROM r)");
}

#[tokio::test]
async fn a_subquery_without_a_name_does_not_hide_an_outer_table() {
    let count = |alias: &str| {
        format!(
            "WITH t (a) AS (VALUES (1), (2), (3)) SELECT count(*) FROM t \
             WHERE EXISTS (SELECT 1 FROM (SELECT a FROM t) {alias} WHERE t.a = 3)"
        )
    };
    let database = Database::new();
    assert_eq!(database.ask(&count("")).await, database.ask(&count("AS s")).await);
}

#[test]
fn a_view_is_not_widened_under_a_list_of_its_columns() {
    let mut database = with_plain_view("SELECT 1 AS a");
    let wider = "CREATE OR REPLACE VIEW plain (a, b) AS SELECT 1, 2";
    for (reader, is_allowed) in
        [("SELECT a FROM plain", true), ("SELECT x FROM plain AS s (x)", false)]
    {
        set_text(Arc::make_mut(&mut database.catalog), "reader", reader.into());
        assert_eq!(database.plan(wider).is_ok(), is_allowed, "{reader}");
    }
}
