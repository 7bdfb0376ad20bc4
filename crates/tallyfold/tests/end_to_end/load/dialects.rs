//! Files as other programs write them are read rightly, or refused with the flag that settles them.

use std::path::Path;

use serde_json::{Value, json};

use super::{load, says};
use crate::harness::{Cluster, text};

fn sample(name: &str) -> Vec<u8> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    std::fs::read(root.join("../../tests/promises/cases/inputs/files").join(name)).unwrap()
}

/// The count, and the sum of the column at some position, of a new table with the file's rows.
async fn totals(cluster: &Cluster, bytes: &[u8], flags: &[&str], position: usize) -> Value {
    cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
    load(cluster, "file", bytes, flags).unwrap();
    let name = cluster.ask("SELECT * FROM t LIMIT 0").await.columns.remove(position - 1).name;
    cluster.rows(&format!("SELECT count(*), sum(\"{name}\")::float8 FROM t")).await
}

#[tokio::test]
async fn meter_exports_give_their_sums() {
    let cluster = Cluster::start(1);
    for (name, position, rows, sum) in [
        ("all-quoted.csv", 3, 3, 19.75),
        ("enedis.csv", 2, 2, 800.0),
        ("household.txt", 3, 3, 1.75),
        ("load-diagrams.txt", 2, 2, 9.0),
        ("local-time.csv", 3, 3, 20.0),
        ("london.csv", 4, 4, 20.0),
        ("minutes.csv", 3, 3, 20.0),
        ("nested.ndjson", 3, 2, 19.75),
        ("no-header.csv", 3, 3, 20.0),
        ("pipes.csv", 3, 2, 9.75),
        ("semicolons-and-a-comma.csv", 2, 3, 20.0),
        ("title-row.csv", 3, 2, 19.75),
    ] {
        // One of its times names a zone whose clocks show it twice.
        let flags = if name == "local-time.csv" { &["--repeated-hour=later"][..] } else { &[] };
        let found = totals(&cluster, &sample(name), flags, position).await;
        assert_eq!((found[0][0].as_u64(), found[0][1].as_f64()), (Some(rows), Some(sum)), "{name}");
        says(load(&cluster, "file", &sample(name), flags).unwrap(), "there already");
        assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[rows]]), "{name}");
    }
}

#[tokio::test]
async fn what_can_be_read_in_two_ways_is_refused_until_a_flag_settles_it() {
    let cluster = Cluster::start(1);
    let doubts: [(&[u8], &[&str], f64); 5] = [
        (b"meter;kwh\n1;1.234\n", &["--decimal-comma"], 1234.0),
        (b"day,kwh\n01/02/2026,2\n", &["--time-format", "%d/%m/%Y"], 2.0),
        (b"meter,kwh\n1,2\n2,3\n3,missing\n", &["--null", "missing"], 5.0),
        (b"1,2\n3,4\n", &["--no-header"], 6.0),
        (b"town,kwh\nZ\xfcrich,2\n", &["--encoding", "windows-1252"], 2.0),
    ];
    for (bytes, flags, sum) in doubts {
        cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
        says(load(&cluster, "file", bytes, &[]).unwrap_err(), flags[0]);
        assert_eq!(totals(&cluster, bytes, flags, 2).await[0][1].as_f64(), Some(sum), "{flags:?}");
    }
}

#[tokio::test]
async fn equal_files_in_folders_that_name_a_column_are_told_apart() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (meter BIGINT, wh INT)").await;
    for path in ["meter=1/a.csv", "meter=2/a.csv", "meter=1/a.csv"] {
        load(&cluster, path, b"wh\n5\n7\n", &["--another"]).unwrap();
    }
    let sums = cluster.rows("SELECT meter, sum(wh) FROM t GROUP BY 1 ORDER BY 1").await;
    assert_eq!(sums, json!([[1, 12], [2, 12]]));
}

#[tokio::test]
async fn a_zone_is_applied_and_its_repeated_hour_is_not_guessed() {
    let cluster = Cluster::start(1);
    let (csv, zone) = (b"ts\n2025-07-01 12:00\n2025-10-26 02:30\n", "--zone=Europe/Berlin");
    cluster.ask("CREATE TABLE t (ts TIMESTAMP)").await;
    says(load(&cluster, "a.csv", csv, &["--zone=UTC+2"]).unwrap_err(), "east or west");
    says(load(&cluster, "a.csv", csv, &[zone]).unwrap_err(), "--repeated-hour");
    load(&cluster, "a.csv", csv, &[zone, "--repeated-hour=later"]).unwrap();
    let times = cluster.rows("SELECT ts FROM t ORDER BY 1").await;
    assert_eq!(times, json!([["2025-07-01T10:00:00Z"], ["2025-10-26T01:30:00Z"]]));
}

/// The rows that a file gives in a new table of these columns, or why it is refused.
pub async fn rows_of(
    cluster: &Cluster,
    columns: &str,
    path: &str,
    text: &str,
    flags: &[&str],
) -> Result<Value, String> {
    cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
    cluster.ask(&format!("CREATE TABLE t ({columns})")).await;
    load(cluster, path, text.as_bytes(), flags)?;
    Ok(cluster.rows("SELECT * FROM t ORDER BY 1").await)
}

#[tokio::test]
async fn fields_without_a_header_pass_over_the_columns_of_folders() {
    let cluster = Cluster::start(1);
    let rows = async |text| {
        rows_of(&cluster, "meter INT, slot INT, wh INT", "meter=2/a", text, &["--no-header"]).await
    };
    assert_eq!(rows("47,500\n").await.unwrap(), json!([[2, 47, 500]]));
    assert_eq!(rows("2,47,500\n").await.unwrap(), json!([[2, 47, 500]]));
    says(rows("2,47\n").await.unwrap_err(), "--columns");
    says(rows("47\n").await.unwrap_err(), "--columns");
    says(rows("47,500,\n").await.unwrap_err(), "--columns");
}

#[tokio::test]
async fn a_folder_that_a_batch_could_read_does_not_go_by_its_files_dialect() {
    let cluster = Cluster::start(1);
    let priced =
        rows_of(&cluster, "eur FLOAT8, kwh FLOAT8", "eur=1.500/a", "kwh;\n0,5;\n", &[]).await;
    assert_eq!(priced.unwrap(), json!([[1.5, 0.5]]));
    let (path, flags) = ("day=2026-01-05/m=0/a", ["--time-format=%Y-%d-%m", "--null=0"]);
    let dated = rows_of(&cluster, "day DATE, m INT, wh INT", path, "wh\n0\n", &flags).await;
    assert_eq!(dated.unwrap(), json!([["2026-01-05", 0, null]]));
}

#[tokio::test]
async fn the_first_reading_that_fits_is_not_taken_if_another_fits_too() {
    let cluster = Cluster::start(1);
    let rows = async |columns, text, flags| rows_of(&cluster, columns, "a", text, flags).await;
    let readings = "meter TEXT, wh INT";
    let summed = "meter,wh,quality\nM1,1,good\nM2,2,good\n\nmeter,wh\nTotal,3\n";
    says(rows(readings, summed, &[]).await.unwrap_err(), "--skip-lines");
    assert_eq!(rows(readings, "Meter\nmeter;wh\nM1;1\n", &[]).await.unwrap(), json!([["M1", 1]]));
    says(rows(readings, "M1,1\nmeter,wh\nM2,2\n", &[]).await.unwrap_err(), "looks like a row");
    for described in [
        "Meter,M1\nFrom,2026-01-01\nTo,2026-01-02\nmeter,day,wh\nM1,2026-01-01,1\n",
        "Meter,M1,\nFrom,2026-01-01,\nTo,2026-01-02,\nmeter,day,wh\nM1,2026-01-01,1\n",
    ] {
        let found = rows("meter TEXT, day DATE, wh INT", described, &[]).await;
        assert_eq!(found.unwrap(), json!([["M1", "2026-01-01", 1]]));
    }

    let three = rows("a TEXT, b TEXT, c TEXT", "M0,day|night,north\n", &["--no-header"]).await;
    assert_eq!(three.unwrap(), json!([["M0", "day|night", "north"]]));
    says(
        rows("a TEXT, b TEXT", "Smith; John,Oslo\n", &["--no-header"]).await.unwrap_err(),
        "--delimiter",
    );

    let register = "register;kwh\n1.8;245,318\n";
    says(rows("register FLOAT8, kwh FLOAT8", register, &[]).await.unwrap_err(), "--decimal-comma");

    let both_marks = rows("wh INT, eur FLOAT8", "wh;eur\n1.500;1.234,5\n", &[]).await;
    assert_eq!(both_marks.unwrap(), json!([[1500, 1234.5]]));

    cluster.ask("DROP TABLE t PURGE").await;
    says(load(&cluster, "a", b"code\n1204\n12E3\n", &[]).unwrap_err(), "--type 'code=TEXT'");
    let years =
        b"meter,site,2024,2025,total\nM1,north,n/a,NA,?\nM2,s,1,2,3\nM3,t,1,2,3\nM4,u,1,2,3\n";
    says(load(&cluster, "a", years, &[]).unwrap_err(), "--skip-lines");
}

#[tokio::test]
async fn a_number_that_may_be_unfinished_settles_no_other() {
    let cluster = Cluster::start(1);
    let rows = async |text| rows_of(&cluster, "meter INT, wh FLOAT8", "a", text, &[]).await;
    says(rows("meter;wh\n1;1.234\n2;1.25").await.unwrap_err(), "--decimal-comma");
    says(rows("meter\twh\n1\t1.234\n2\t12,5").await.unwrap_err(), r#""1.234" can be read"#);
    assert_eq!(rows("meter;wh\n1;1.234\n2;1.25\n").await.unwrap(), json!([[1, 1.234], [2, 1.25]]));
    assert_eq!(rows("meter;wh\n1;7\n2;1,25").await.unwrap(), json!([[1, 7.0], [2, 1.25]]));
}

#[tokio::test]
async fn a_guessed_type_changes_no_later_value() {
    let cluster = Cluster::start(1);
    let note = "x".repeat(1000);
    let csv = |id| format!("{id},{note}\n");
    let json = |id| format!("{{\"id\": {id}, \"note\": \"{note}\"}}\n");
    for (text, line) in [
        (format!("id,note\n{}{}", csv("10115").repeat(9000), csv("01067")), "line 9002"),
        (json("0.5").repeat(9000) + &json("9007199254740993"), "line 9001"),
    ] {
        cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
        for words in [line, "--type 'id=TEXT'"] {
            says(load(&cluster, "a", text.as_bytes(), &[]).unwrap_err(), words);
        }
        load(&cluster, "a", text.as_bytes(), &["--type", "id=FLOAT8"]).unwrap();
        assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[9001]]));
    }
    for begun in ["n,id\n1,10115\n", "n,id\n1,10115\n2,0"] {
        cluster.ask("DROP TABLE t PURGE").await;
        load(&cluster, "a", begun.as_bytes(), &[]).unwrap();
        says(
            load(&cluster, "a", b"n,id\n1,10115\n2,01067\n", &[]).unwrap_err(),
            "--type 'id=TEXT'",
        );
    }
}

#[tokio::test]
async fn a_guessed_type_changes_no_later_folders_value() {
    let cluster = Cluster::start(1);
    load(&cluster, "zip=10115/a", b"n\n1\n", &[]).unwrap();
    says(load(&cluster, "zip=01067/b", b"n\n2\n", &[]).unwrap_err(), "--type 'zip=TEXT'");
    assert_eq!(cluster.rows("SELECT zip FROM t").await, json!([[10115]]));
}

#[tokio::test]
async fn a_refused_first_row_is_not_in_the_way_of_the_grown_one() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (meter INT, wh INT)").await;
    says(load(&cluster, "a", b"meter,wh\n,", &[]).unwrap_err(), "--empty-rows");
    says(load(&cluster, "a", b"meter,wh\n,5\n2,3\n", &[]).unwrap(), "2 rows added");
}

#[tokio::test]
async fn types_are_guessed_in_a_schema_too() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE SCHEMA s").await;
    let load = |rows: &[u8]| cluster.run(&["load", "--create", "s.t"], rows);
    assert!(load(b"zip\n10115\n").status.success());
    says(text(&load(b"zip\n01067\n").stderr), "--type 'zip=TEXT'");
    assert_eq!(cluster.rows("SELECT zip FROM s.t").await, json!([[10115]]));
}

#[tokio::test]
async fn a_tables_name_is_read_as_sql_reads_it() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE SCHEMA s").await;
    for name in ["public.a", "tallyfold.public.b", "\"Up\"", "s.\"r\"", "S.\"x.y\""] {
        let run = cluster.run(&["load", "--create", name], b"n\n1\n");
        assert!(run.status.success(), "{}", text(&run.stderr));
        assert_eq!(cluster.rows(&format!("SELECT n FROM {name}")).await, json!([[1]]));
    }
    for name in ["other.public.a", "absent.a"] {
        assert!(!cluster.run(&["load", "--create", name], b"n\n1\n").status.success());
    }
}

#[tokio::test]
async fn a_header_alone_gives_no_types_and_a_namesake_is_not_left_out() {
    let cluster = Cluster::start(1);
    says(load(&cluster, "a", b"day,kwh\n", &[]).unwrap_err(), "--type");
    let both = "{\"Name\": \"Ada\", \"name\": \"m1\"}\n{\"name\": \"m2\"}\n";
    let rows = rows_of(&cluster, "name TEXT", "a", both, &["--leave-out=Name"]).await;
    assert_eq!(rows.unwrap(), json!([["m1"], ["m2"]]));
}

#[tokio::test]
async fn a_declared_type_is_not_taken_for_a_guess() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (wh BIGINT)").await;
    load(&cluster, "a", b"wh\n004711\n", &[]).unwrap();
    assert_eq!(cluster.rows("SELECT wh FROM t").await, json!([[4711]]));
}

#[tokio::test]
async fn no_part_of_a_time_is_dropped_or_guessed() {
    let cluster = Cluster::start(1);
    let rows =
        async |path, text, flags| rows_of(&cluster, "n INT, ts TIMESTAMP", path, text, flags).await;
    let utc_plus_two = "n,ts\n1,2026-07-01 10:00:00 UTC+02:00\n";
    says(rows("a", utc_plus_two, &[]).await.unwrap_err(), "--utc-plus");
    for (path, text, flags) in [
        ("a", utc_plus_two, &["--utc-plus=east"]),
        ("a", "n,ts\n1,01.07.2026 10:00 Europe/Berlin\n", &["--time-format=%d.%m.%Y %H:%M %Q"]),
        ("a", "n,ts\n1,2026-7-1 -8\n", &["--zone=Europe/Berlin"]),
        ("ts=2026-07-01 10%3A00/a", "n\n1\n", &["--zone=Europe/Berlin"]),
    ] {
        assert_eq!(rows(path, text, flags).await.unwrap(), json!([[1, "2026-07-01T08:00:00Z"]]));
    }
    let last =
        rows("a", "n,ts\n1,31.12.9999 23:00 +0530\n", &["--time-format=%d.%m.%Y %H:%M %z"]).await;
    assert_eq!(last.unwrap(), json!([[1, "9999-12-31T17:30:00Z"]]));
    let fraction = rows("a", "n,ts\n1,1767225600.25\n", &["--time-format=%s.%f"]).await;
    assert_eq!(fraction.unwrap(), json!([[1, "2026-01-01T00:00:00.250Z"]]));
}
