//! Loads that meet a file or a table which is no longer what it was.

use std::{io::Write, process::Stdio, sync::Arc};

use flate2::{Compression, write::GzEncoder};
use parquet::{
    data_type::{Int96, Int96Type},
    file::writer::SerializedFileWriter,
    schema::parser::parse_message_type,
};
use serde_json::json;
use tallyfold_client::Format;

use super::{BATCH, batches, csv, holds_once_each, load, says};
use crate::{
    harness::{Cluster, eventually, raw, text},
    relay::{forging_relay, relay},
    upgrade::stopped_on,
};

fn gzipped(text: &str) -> Vec<u8> {
    let mut gzip = GzEncoder::new(Vec::new(), Compression::none());
    gzip.write_all(text.as_bytes()).unwrap();
    gzip.finish().unwrap()
}

#[tokio::test]
async fn a_running_load_saves_nothing_by_columns_that_have_been_replaced() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (kwh DECIMAL(12,0), s TEXT)").await;
    let mut running = cluster.command(&["load", "t"]).stdin(Stdio::piped()).spawn().unwrap();
    let mut pipe = running.stdin.take().unwrap();
    let rows = format!("7,{}\n", "x".repeat(1000)).repeat(17_000);
    write!(pipe, "kwh,s\n{rows}").unwrap();
    while batches(&cluster).await.is_empty() {
        assert!(running.try_wait().unwrap().is_none(), "the load gave up");
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    cluster.ask("ALTER TABLE t RENAME kwh TO whole, ADD COLUMN kwh DECIMAL(12,3)").await;
    pipe.write_all(b"0.499,late\n").ok();
    drop(pipe);
    assert!(!running.wait().unwrap().success());
    assert_eq!(cluster.rows("SELECT count(kwh) FROM t").await, json!([[0]]));
}

#[tokio::test]
async fn the_timestamps_of_spark_do_not_wrap_around() {
    let schema = Arc::new(parse_message_type("message m { required int96 until; }").unwrap());
    let mut file = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    let julian_days = [2_440_588, 5_373_484].map(|day| Int96::from(vec![0, 0, day]));
    column.typed::<Int96Type>().write_batch(&julian_days, None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    let cluster = Cluster::start(1);
    load(&cluster, "p", &file.into_inner().unwrap(), &[]).unwrap();
    let days = cluster.rows("SELECT until::date FROM t ORDER BY 1").await;
    assert_eq!(days, json!([["1970-01-01"], ["9999-12-31"]]));
}

#[tokio::test]
async fn nothing_of_a_gzipped_file_is_saved_before_its_checksum_is_read() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n BIGINT, s TEXT)").await;
    let sound = gzipped(&csv(0..20_000).replace('x', &"x".repeat(1000)));
    let mut damaged = sound.clone();
    damaged[3500] ^= 1;
    says(load(&cluster, "a.gz", &damaged, &[]).unwrap_err(), "checksum");
    assert!(!cluster.run(&["load", "t"], &damaged).status.success());
    assert!(batches(&cluster).await.is_empty());
    assert!(cluster.run(&["load", "t"], &sound).status.success());
    holds_once_each(&cluster, 20_000).await;
}

#[tokio::test]
async fn half_a_line_is_replaced_once_it_has_grown() {
    let cluster = Cluster::start(1);
    let whole = "n,amount\n1,1000\n2,2500\r\n3,4000\n";
    for length in [12, 12, 13, 15, 16, 19, 20, 20, 22, 24, 28, whole.len(), whole.len()] {
        let flags: &[_] = if matches!(length, 13 | 15) { &["--as", "a.csv"] } else { &[] };
        load(&cluster, "a.csv", &whole.as_bytes()[..length], flags).unwrap();
    }
    let rows = cluster.rows("SELECT * FROM t ORDER BY n").await;
    assert_eq!(rows, json!([[1, 1000], [2, 2500], [3, 4000]]));
    for other in [whole.replace("2500", "25"), whole.replace("2500", "2599")] {
        says(load(&cluster, "a.csv", other.as_bytes(), &[]).unwrap_err(), "has changed");
    }
    // A row that has been saved is never replaced in silence.
    load(&cluster, "c.csv", b"n\n9\n1", &[]).unwrap();
    says(load(&cluster, "c.csv", b"n\n9\n15\n", &[]).unwrap(), "1 was saved before as half a line");
    // A first row that was whole has not grown, but belongs to another file.
    load(&cluster, "b.csv", b"n\n7\n", &[]).unwrap();
    says(load(&cluster, "b.csv", b"n\n77\n", &[]).unwrap_err(), "--another");
}

#[tokio::test]
async fn removed_rows_are_called_so_and_do_not_stop_a_file_that_has_grown() {
    let cluster = Cluster::start(1);
    load(&cluster, "a.csv", csv(0..3).as_bytes(), &[]).unwrap();
    cluster.ask("TRUNCATE t").await;
    says(
        load(&cluster, "a.csv", csv(0..4).as_bytes(), &[]).unwrap(),
        "3 were loaded before and removed",
    );
    assert_eq!(cluster.rows("SELECT n FROM t").await, json!([[3]]));
    cluster.ask("TRUNCATE t").await;
    says(load(&cluster, "a.csv", csv(7..9).as_bytes(), &[]).unwrap(), "2 rows added");
}

#[tokio::test]
async fn expired_rows_do_not_come_back_with_new_ones() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (day DATE) WITH (time_column = 'day')").await;
    let old = "day\n2020-01-01\n2020-01-02\n";
    load(&cluster, "a.csv", old.as_bytes(), &[]).unwrap();
    cluster.put(0, 1, "day\n9999-01-01\n").await.unwrap();
    cluster.ask("ALTER TABLE t SET (retention = '3 days')").await;
    let count = ["sql", "--format=csv", "-c", "SELECT count(*) FROM t"];
    eventually("the file's rows expired", || {
        text(&cluster.run(&count, b"").stdout) == "count\n1\n"
    });
    let grown = format!("{old}9999-01-02\n");
    says(load(&cluster, "a.csv.1", grown.as_bytes(), &[]).unwrap_err(), "--as a.csv");
    says(
        load(&cluster, "a.csv", grown.as_bytes(), &[]).unwrap(),
        "1 row added to t, 2 were too old",
    );
}

#[tokio::test]
async fn a_file_may_grow_after_a_restore_that_lacks_some_of_its_rows() {
    let cluster = Cluster::start(1);
    load(&cluster, "a.csv", csv(0..5).as_bytes(), &[]).unwrap();
    load(&cluster, "a.csv", csv(0..10).as_bytes(), &[]).unwrap();
    cluster.ask("DELETE FROM t WHERE n < 5 OR n IN (7, 9)").await;
    assert!(cluster.run(&["backup", "--to", "backup"], b"").status.success());
    cluster.ask("DROP TABLE t").await;
    assert!(cluster.run(&["restore", "--from", "backup"], b"").status.success());
    let edited = csv(0..12).replace("\n7,x", "\n7,y");
    says(load(&cluster, "a.csv", edited.as_bytes(), &[]).unwrap_err(), "has changed");
    load(&cluster, "a.csv", csv(0..12).as_bytes(), &[]).unwrap();
    assert_eq!(
        cluster.rows("SELECT n FROM t ORDER BY n").await,
        json!([[5], [6], [8], [10], [11]])
    );

    let producer = batches(&cluster).await.remove(0).producer;
    let replay = cluster.client(0).put("t", &producer, 5, Format::Csv, csv(5..10).into()).await;
    assert_eq!(replay.unwrap().rows, 5);
}

#[tokio::test]
async fn a_renamed_file_is_not_taken_for_a_new_one() {
    let cluster = Cluster::start(1);
    load(&cluster, "понедельник.csv", csv(0..10).as_bytes(), &[]).unwrap();
    let rotated = gzipped(&csv(0..BATCH + 1));
    let complaint = load(&cluster, "monday.gz", &rotated, &[]).unwrap_err();
    let label = complaint.split("say --as ").nth(1).unwrap().split(". ").next().unwrap();
    load(&cluster, "monday.gz", &rotated, &["--as", label]).unwrap();
    holds_once_each(&cluster, BATCH + 1).await;
    let other = csv(0..10).replace("\n5,x", "\n5,y");
    says(load(&cluster, "tuesday.csv", other.as_bytes(), &[]).unwrap(), "10 rows added");
}

#[tokio::test]
async fn names_in_any_script_are_told_apart_and_keep_their_earlier_identities() {
    let cluster = Cluster::start(1);
    load(&cluster, "север.csv", b"n\n0\n", &[]).unwrap();
    load(&cluster, "запад.csv", b"n\n1\n", &[]).unwrap();
    says(load(&cluster, "запад.csv", b"n\n9\n", &[]).unwrap_err(), "--another");

    let hash = blake3::keyed_hash(blake3::hash("юг.csv".as_bytes()).as_bytes(), b"2");
    let earlier = format!("load~__.csv~{}~0", &hash.to_hex()[..16]);
    cluster.client(0).put("t", &earlier, 0, Format::Csv, "n\n2\n".into()).await.unwrap();
    load(&cluster, "юг.csv", b"n\n2\n3\n", &[]).unwrap();
    holds_once_each(&cluster, 4).await;
}

#[tokio::test]
async fn rows_are_not_taken_for_a_header() {
    let cluster = Cluster::start(1);
    for file in ["[{\"n\": 1}, {\"n\": 2}]", "n\r1\r2\r"] {
        load(&cluster, "a", file.as_bytes(), &[]).unwrap_err();
    }
    cluster.ask("CREATE TABLE t (n INT)").await;
    load(&cluster, "a", b"17\n", &[]).unwrap_err();
    for file in ["n\n", ""] {
        says(load(&cluster, "a", file.as_bytes(), &[]).unwrap(), "no rows");
    }
}

#[tokio::test]
async fn a_shorter_copy_is_not_taken_for_a_new_file() {
    let cluster = Cluster::start(1);
    let whole = csv(0..10);
    load(&cluster, "a.csv", whole.as_bytes(), &[]).unwrap();
    for copy in [&csv(0..9), whole.strip_suffix("x\n").unwrap()] {
        says(load(&cluster, "a.bak", copy.as_bytes(), &[]).unwrap_err(), "--as a.csv");
    }
    holds_once_each(&cluster, 10).await;
    says(load(&cluster, "a.bak", csv(0..9).as_bytes(), &["--as", "b"]).unwrap(), "9 rows added");
}

#[tokio::test]
async fn a_file_that_began_as_half_a_line_is_known_under_another_name() {
    let cluster = Cluster::start(1);
    let whole = b"n\n1000\n1001\n";
    for written in [&whole[..4], whole] {
        load(&cluster, "a.csv", written, &["--as", "a.csv"]).unwrap();
        says(load(&cluster, "a.csv.1", whole, &[]).unwrap_err(), "--as a.csv");
    }
    load(&cluster, "a.csv.1", whole, &["--as", "a.csv"]).unwrap();
    load(&cluster, "b.csv", b"n\n1002\n", &[]).unwrap();
    assert_eq!(cluster.rows("SELECT n FROM t ORDER BY n").await, json!([[1000], [1001], [1002]]));
}

#[tokio::test]
async fn another_file_of_the_same_name_replaces_no_row() {
    let cluster = Cluster::start(1);
    load(&cluster, "jan/a.csv", b"n\n1", &[]).unwrap();
    says(load(&cluster, "feb/a.csv", b"n\n15\n16\n", &[]).unwrap_err(), "--as a.csv");
    assert_eq!(cluster.rows("SELECT n FROM t").await, json!([[1]]));
    load(&cluster, "feb/a.csv", b"n\n15\n16\n", &["--as", "february"]).unwrap();
    assert_eq!(cluster.rows("SELECT n FROM t ORDER BY n").await, json!([[1], [15], [16]]));
}

#[tokio::test]
async fn a_line_that_was_whole_is_never_replaced() {
    let cluster = Cluster::start(1);
    let load = |csv: &str| load(&cluster, "a.csv", csv.as_bytes(), &[]);
    load("n\n1\n").unwrap();
    load("n\n1\n2\n").unwrap();
    says(load("n\n1\n25\n").unwrap_err(), "has changed");
    // This one lacks its line break at first, but the next row shows that it was whole.
    load("n\n1\n2\n3").unwrap();
    load("n\n1\n2\n3\n4\n").unwrap();
    says(load("n\n1\n2\n35\n4\n").unwrap_err(), "has changed");
    assert_eq!(cluster.rows("SELECT n FROM t ORDER BY n").await, json!([[1], [2], [3], [4]]));
}

#[tokio::test]
async fn a_copy_that_is_cut_inside_its_first_row_is_not_taken_for_a_new_file() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n INT, kwh DECIMAL(9,3))").await;
    let whole = b"n,kwh\n7,12.75\n8,1\n";
    load(&cluster, "a.csv", whole, &[]).unwrap();
    for length in 8..=13 {
        says(load(&cluster, "a.bak", &whole[..length], &[]).unwrap_err(), "loaded as a.csv");
    }
    load(&cluster, "b.csv", b"n,kwh\n7,13", &[]).unwrap();
    load(&cluster, "c.csv", b"n,kwh\n6,12", &[]).unwrap();
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[4]]));
}

#[tokio::test]
async fn a_cut_copy_is_known_however_its_last_value_is_spelled_and_also_in_a_pipe() {
    let cluster = Cluster::start(1);
    let values = [
        ("INT", "1250\n"),
        ("INT", "1250"),
        ("FLOAT8", "-1.25e-12\n"),
        ("DECIMAL(9,1)", "9.960\n"),
        ("TIMESTAMP", "2027-01-01 02:30:10.25+05:30\n"),
        ("TEXT", "north\n"),
    ];
    for (at, (kind, value)) in values.into_iter().enumerate() {
        let (table, whole) = (format!("t{at}"), format!("n,v\n7,{value}"));
        cluster.ask(&format!("CREATE TABLE {table} (n INT, v {kind})")).await;
        let loads = |csv: &str| cluster.run(&["load", &table], csv.as_bytes()).status.success();
        assert!(loads(&whole));
        for length in "n,v\n7,".len()..whole.trim_end().len() {
            assert!(!loads(&whole[..length]), "{}", &whole[..length]);
        }
        assert!(loads(&format!("n,v\n8,{}", value.trim_end())));
        assert_eq!(cluster.rows(&format!("SELECT count(*) FROM {table}")).await, json!([[2]]));
    }
}

#[tokio::test]
async fn half_a_line_is_replaced_after_a_restore_too() {
    let cluster = Cluster::start(1);
    let load = |csv: &str| load(&cluster, "a.csv", csv.as_bytes(), &[]).unwrap();
    load("n\n1\n2\n");
    cluster.ask("DELETE FROM t WHERE n = 1").await;
    assert!(cluster.run(&["backup", "--to", "backup"], b"").status.success());
    cluster.ask("DROP TABLE t").await;
    assert!(cluster.run(&["restore", "--from", "backup"], b"").status.success());
    load("n\n1\n2\n3\n4");
    load("n\n1\n2\n3\n45\n");
    assert_eq!(cluster.rows("SELECT n FROM t ORDER BY n").await, json!([[2], [3], [45]]));
}

#[tokio::test]
async fn a_run_that_is_overtaken_saves_no_last_line_beside_the_other_runs_batch() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n BIGINT, s TEXT)").await;
    std::fs::write(cluster.local.dir().join("longer.csv"), csv(0..10)).unwrap();
    let mut rival = Some(cluster.command(&["load", "t", "longer.csv", "--as", "a.csv"]));
    let url = relay(cluster.node(0).http, move |request| {
        if let Some(mut rival) = rival.take_if(|_| request.starts_with("GET /v1/tables/t/")) {
            assert!(rival.status().unwrap().success());
        }
        true
    });
    load(&cluster, "a.csv", csv(0..6).trim_end().as_bytes(), &["--url", &url]).unwrap_err();
    // The relay has now carried all that the run has sent.
    raw(url.parse().unwrap(), "GET /healthz HTTP/1.1\r\nhost: localhost\r\n\r\n", false);
    holds_once_each(&cluster, 10).await;
    assert_eq!(batches(&cluster).await.len(), 1);
}

#[tokio::test]
async fn two_runs_that_see_a_first_row_at_different_lengths_save_it_once() {
    let (half, whole) = ("n\n12", "n\n1250\n8\n");
    // The rival runs after the first listing, or after the one that follows the claim.
    for (mine, rivals, listings) in
        [(half, whole, 1), (whole, half, 1), (half, whole, 2), (whole, half, 2)]
    {
        let cluster = Cluster::start(1);
        cluster.ask("CREATE TABLE t (n BIGINT)").await;
        std::fs::write(cluster.local.dir().join("rival.csv"), rivals).unwrap();
        let mut rival = cluster.command(&["load", "t", "rival.csv", "--as", "a.csv"]);
        let mut seen = 0;
        let url = relay(cluster.node(0).http, move |request| {
            if request.contains("?identities=true") {
                seen += 1;
                if seen == listings {
                    rival.output().unwrap();
                }
            }
            true
        });
        let outcome = load(&cluster, "a.csv", mine.as_bytes(), &["--url", &url]);
        load(&cluster, "a.csv", whole.as_bytes(), &["--as", "a.csv"]).unwrap();
        assert_eq!(cluster.rows("SELECT n FROM t ORDER BY n").await, json!([[8], [1250]]));
        assert_eq!(outcome.is_ok(), listings == 2, "{outcome:?}");
    }
}

#[tokio::test]
async fn a_pipe_is_refused_if_its_first_row_has_just_been_saved_at_another_length() {
    let (half, whole) = ("n\n12", "n\n1250\n");
    for (mine, rivals, rows) in [(half, whole, 1), (whole, half, 1), (whole, "n\n7", 2)] {
        let cluster = Cluster::start(1);
        cluster.ask("CREATE TABLE t (n BIGINT)").await;
        std::fs::write(cluster.local.dir().join("rival.csv"), rivals).unwrap();
        let mut rival = Some(cluster.command(&["load", "t", "rival.csv", "--as", "stdin"]));
        let url = relay(cluster.node(0).http, move |request| {
            if let Some(mut rival) = rival.take_if(|_| request.contains("?identities=true")) {
                assert!(rival.output().unwrap().status.success());
            }
            true
        });
        cluster.run(&["load", "t", "--url", &url], mine.as_bytes());
        assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[rows]]));
    }
}

#[tokio::test]
async fn a_cut_copy_does_not_bring_back_half_of_a_deleted_row() {
    let cluster = Cluster::start(1);
    load(&cluster, "a.csv", b"n\n1250\n8\n", &[]).unwrap();
    cluster.ask("DELETE FROM t WHERE n = 1250").await;
    says(load(&cluster, "a.bak", b"n\n12", &[]).unwrap_err(), "deleted row");
    load(&cluster, "b.csv", b"n\n13\n", &[]).unwrap();
    assert_eq!(cluster.rows("SELECT n FROM t ORDER BY n").await, json!([[8], [13]]));
}

#[tokio::test]
async fn a_file_and_its_copy_that_are_begun_at_once_are_not_both_loaded() {
    let (half, whole) = ("n\n12", "n\n1250\n8\n");
    let cluster = Cluster::start(1);
    let copies = [(whole, whole, None), (whole, whole, Some("--another"))];
    for (mine, rivals, flag) in copies.into_iter().chain([(half, whole, None), (whole, half, None)])
    {
        // The rival runs after the first listing, or after the one that follows the claim.
        for listings in [1, 2] {
            cluster.ask("CREATE TABLE t (n BIGINT)").await;
            std::fs::write(cluster.local.dir().join("a.bak"), rivals).unwrap();
            let mut rival = cluster.command(&["load", "t", "a.bak"]);
            rival.args(flag);
            let mut seen = 0;
            let url = relay(cluster.node(0).http, move |request| {
                if request.contains("?identities=true") {
                    seen += 1;
                    if seen == listings {
                        rival.output().unwrap();
                    }
                }
                true
            });
            let flags = Vec::from_iter(["--url", &url].into_iter().chain(flag));
            let outcome = load(&cluster, "a.csv", mine.as_bytes(), &flags);
            assert_eq!(outcome.is_ok(), listings == 2, "{outcome:?}");
            let rows = if outcome.is_ok() { mine } else { rivals }.lines().count() - 1;
            assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[rows]]));
            load(&cluster, "b.csv", b"n\n7\n", &[]).unwrap();
            cluster.ask("DROP TABLE t").await;
        }
    }
}

#[tokio::test]
async fn two_files_that_begin_alike_and_are_begun_at_once_are_both_loaded() {
    let cluster = Cluster::start(1);
    for (mine, rivals) in [("n\n0\n1\n", "n\n0\n2\n"), ("n\n3", "n\n0\n0\n0")] {
        cluster.ask("CREATE TABLE t (n BIGINT)").await;
        // The rival has claimed its file, and saves it only once that has been seen.
        let hash = blake3::keyed_hash(blake3::hash(b"b.csv").as_bytes(), b"0");
        let claim = format!("load~b.csv~{}~cuts", &hash.to_hex()[..16]);
        cluster.client(0).put("t", &claim, 0, Format::Csv, "n\n".into()).await.unwrap();
        std::fs::write(cluster.local.dir().join("b.csv"), rivals).unwrap();
        let (mut rival, mut listings) = (cluster.command(&["load", "t", "b.csv"]), 0);
        let url = relay(cluster.node(0).http, move |request| {
            if request.contains("?identities=true") {
                listings += 1;
                assert!(listings != 3 || rival.output().unwrap().status.success());
            }
            true
        });
        load(&cluster, "a.csv", mine.as_bytes(), &["--url", &url]).unwrap();
        assert_eq!(cluster.rows("SELECT count(*), sum(n) FROM t").await, json!([[4, "3"]]));
        cluster.ask("DROP TABLE t").await;
    }
}

#[tokio::test]
async fn no_copy_brings_back_the_rows_that_a_truncate_has_removed() {
    let cluster = Cluster::start(1);
    let whole = b"n\n1250\n8\n9\n";
    load(&cluster, "a.csv", whole, &[]).unwrap();
    cluster.ask("TRUNCATE t").await;
    for length in 3..=whole.len() {
        says(load(&cluster, "a.bak", &whole[..length], &[]).unwrap_err(), "--as a.csv");
    }
    load(&cluster, "b.csv", b"n\n1250\n6\n7\n", &[]).unwrap();
    assert_eq!(cluster.rows("SELECT n FROM t ORDER BY n").await, json!([[6], [7], [1250]]));
}

#[tokio::test]
async fn a_shorter_copy_is_known_after_a_restore_that_lacks_some_rows() {
    let cluster = Cluster::start(1);
    load(&cluster, "a.csv", csv(0..10).as_bytes(), &[]).unwrap();
    cluster.ask("DELETE FROM t WHERE n > 4").await;
    assert!(cluster.run(&["backup", "--to", "backup"], b"").status.success());
    cluster.ask("DROP TABLE t").await;
    assert!(cluster.run(&["restore", "--from", "backup"], b"").status.success());
    says(load(&cluster, "a.bak", csv(0..7).as_bytes(), &[]).unwrap_err(), "--as a.csv");
    holds_once_each(&cluster, 5).await;
}

#[tokio::test]
async fn half_of_a_row_that_has_expired_is_neither_saved_nor_kept() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n INT, day DATE) WITH (time_column = 'day')").await;
    load(&cluster, "a.csv", b"n,day\n7,2020-01-01\n", &[]).unwrap();
    load(&cluster, "b.csv", b"n,day\n1,9999-01-01\n2,", &[]).unwrap();
    cluster.ask("ALTER TABLE t SET (retention = '3 days')").await;
    let count = ["sql", "--format=csv", "-c", "SELECT count(*) FROM t WHERE n = 7"];
    eventually("the row expired", || text(&cluster.run(&count, b"").stdout) == "count\n0\n");
    for _ in 0..2 {
        load(&cluster, "b.csv", b"n,day\n1,9999-01-01\n2,2020-01-01\n", &[]).unwrap();
        assert_eq!(cluster.rows("SELECT n FROM t").await, json!([[1]]));
    }
    says(load(&cluster, "a.bak", b"n,day\n7,", &[]).unwrap_err(), "--as a.csv");
}

#[tokio::test]
async fn a_first_row_is_saved_at_the_length_that_the_file_is_known_by() {
    let cluster = Cluster::start(1);
    let whole = b"n\n1250\n8\n";
    let file = cluster.local.dir().join("a.csv");
    let url = relay(cluster.node(0).http, move |_| std::fs::write(&file, whole).is_ok());
    load(&cluster, "a.csv", &whole[..4], &["--url", &url]).unwrap();
    says(load(&cluster, "a.csv.1", whole, &[]).unwrap_err(), "--as a.csv");
    load(&cluster, "a.csv.1", whole, &["--as", "a.csv"]).unwrap();
    assert_eq!(cluster.rows("SELECT n FROM t ORDER BY n").await, json!([[8], [1250]]));
}

#[tokio::test]
async fn two_runs_that_know_a_table_at_different_widths_save_no_row_twice() {
    let cluster = Cluster::start(1);
    let unused = String::from_iter((2..16).map(|at| format!(", c{at} INT")));
    cluster.ask(&format!("CREATE TABLE t (n BIGINT, s TEXT{unused})")).await;
    let widening = cluster.command(&["sql", "-c", "ALTER TABLE t ADD COLUMN c16 INT"]);
    let mut rivals = vec![widening, cluster.command(&["load", "t", "a.csv"])];
    let url = relay(cluster.node(0).http, move |request| {
        if request.contains("?identities=true") {
            rivals.drain(..).for_each(|mut it| assert!(it.output().unwrap().status.success()));
        }
        true
    });
    load(&cluster, "a.csv", csv(0..BATCH + 10).as_bytes(), &["--url", &url]).unwrap_err();
    // The relay has now carried all that the run has sent.
    raw(url.parse().unwrap(), "GET /healthz HTTP/1.1\r\nhost: localhost\r\n\r\n", false);
    holds_once_each(&cluster, BATCH + 10).await;
}

#[tokio::test]
async fn a_file_is_unchanged_though_its_names_have_passed_to_other_columns() {
    let cluster = Cluster::start(1);
    let file = b"a,b\n1,2\n";
    load(&cluster, "a.csv", file, &[]).unwrap();
    for change in
        ["RENAME a TO x, RENAME b TO a, RENAME x TO b, ADD c INT", "RENAME a TO old, ADD a INT"]
    {
        cluster.ask(&format!("ALTER TABLE t {change}")).await;
        says(load(&cluster, "a.csv", file, &[]).unwrap(), "0 rows added");
    }
    assert_eq!(cluster.rows("SELECT * FROM t").await, json!([[1, 2, null, null]]));
}

/// Saves a file of one column as 516628f did, with no claim and no mark.
async fn load_as_before(cluster: &Cluster, name: &str, label: &str, csv: &str) {
    let first_row = csv.lines().nth(1).unwrap().as_bytes();
    let hash = blake3::keyed_hash(blake3::hash(name.as_bytes()).as_bytes(), first_row);
    let producer = format!("load~{label}~{}~0", &hash.to_hex()[..16]);
    cluster.client(0).put("t", &producer, 0, Format::Csv, csv.to_owned().into()).await.unwrap();
}

#[tokio::test]
async fn a_file_whose_name_an_earlier_version_has_mangled_is_known_under_another() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n BIGINT)").await;
    load_as_before(&cluster, "my log", "my_log", "n\n0\n1\n").await;
    says(load(&cluster, "my log.1", b"n\n0\n1\n2\n", &[]).unwrap_err(), "its former name");
    load(&cluster, "my log.1", b"n\n0\n1\n2\n", &["--as", "my log"]).unwrap();
    load(&cluster, "b.csv", b"n\n3\n4\n", &[]).unwrap();
    holds_once_each(&cluster, 5).await;
}

#[tokio::test]
async fn a_shorter_copy_of_a_file_whose_name_an_earlier_version_has_mangled_is_known() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n BIGINT)").await;
    load_as_before(&cluster, "my log", "my_log", "n\n0\n1\n2\n").await;
    says(load(&cluster, "copy", b"n\n0\n", &[]).unwrap_err(), "its former name");
    cluster.ask("DELETE FROM t WHERE n = 0").await;
    says(load(&cluster, "copy", b"n\n0\n1\n", &[]).unwrap_err(), "its former name");
    load(&cluster, "other", b"n\n3\n", &[]).unwrap();
    assert_eq!(cluster.rows("SELECT n FROM t ORDER BY n").await, json!([[1], [2], [3]]));
}

/// The folder's table `t1` is from before the upgrade, and has rows of 2027.
#[tokio::test]
async fn a_file_whose_batches_may_have_expired_since_an_earlier_version_loaded_it_is_refused() {
    let (cluster, _) = stopped_on("data");
    cluster.local.up().unwrap();
    cluster.ask("DROP VIEW plain1").await;
    cluster.ask("ALTER TABLE t1 RENAME TO t").await;
    let (old, new) = ("ts\n2020-01-01\n", "9999-01-01\n");
    load_as_before(&cluster, "a.csv", "a.csv", old).await;
    cluster.put(0, 99, "ts\n2022-01-01\n").await.unwrap();
    cluster.ask("ALTER TABLE t SET (retention = '365 days')").await;
    let count = ["sql", "--format=csv", "-c", "SELECT count(*) FROM t WHERE ts < '2023-01-01'"];
    let is_gone = || text(&cluster.run(&count, b"").stdout) == "count\n0\n";
    eventually("the file's row expired", is_gone);

    let load = |name, csv: &str, flags| load(&cluster, name, csv.as_bytes(), flags);
    let grown = format!("{old}{new}");
    let full = forging_relay(cluster.node(0).http, |request, reply| {
        if request.starts_with("POST /v1/tables/t/offsets/") {
            let error = json!({"code": "too_large", "message": "no room", "retryable": false});
            *reply = format!("HTTP/1.1 413 \r\n\r\n{}", json!({"error": error})).into();
        }
        true
    });
    let where_no_offset_fits = ["--url", &full];
    says(load("a.csv", &grown, &where_no_offset_fits).unwrap_err(), "before the upgrade");
    says(load("a.csv", &grown, &[]).unwrap_err(), "before the upgrade");
    says(load("a.csv", old, &[]).unwrap(), "1 was too old");
    says(load("a.csv", &grown, &[]).unwrap(), "1 row added to t, 1 was too old");
    assert!(is_gone(), "an expired row is back");
    says(load("b.csv", &format!("ts\n{new}2020-01-02\n"), &[]).unwrap(), "2 rows added");
    let late = format!("ts\n2020-01-03\n{new}");
    says(load("c.csv", &late, &["--another"]).unwrap_err(), "--never-loaded");
    says(load("c.csv", &late, &["--as", "c.csv"]).unwrap_err(), "--never-loaded");
    says(load("c.csv", &late, &["--never-loaded"]).unwrap(), "2 rows added");

    // In this table all rows from before the upgrade are said to be older than 2021.
    let client = cluster.client(0);
    cluster.ask("DROP TABLE t PURGE").await;
    cluster.ask("DROP VIEW plain2").await;
    cluster.ask("ALTER TABLE t2 RENAME TO t").await;
    client.advance("t", "load~upgrade", 0..1_609_459_200_000_000).await.unwrap();
    cluster.put(0, 99, "ts\n2022-01-01\n").await.unwrap();
    cluster.ask("ALTER TABLE t SET (retention = '365 days')").await;
    eventually("a later row expired", is_gone);
    says(load("d.csv", &format!("ts\n2021-06-01\n{new}"), &[]).unwrap(), "2 rows added");
}

#[tokio::test]
async fn a_restored_table_that_has_the_note_of_the_upgrade_keeps_expired_rows_out() {
    expired_rows_stay_out_of_a_restored_table(Some(1_609_459_200_000_000)).await;
}

#[tokio::test]
async fn rows_that_an_earlier_version_has_loaded_and_that_have_expired_do_not_come_back() {
    expired_rows_stay_out_of_a_restored_table(None).await;
}

/// The table comes from a backup by febcaf38, or else is new and has that note among its offsets.
async fn expired_rows_stay_out_of_a_restored_table(noted: Option<u64>) {
    let cluster = Cluster::start(1);
    if let Some(time) = noted {
        cluster.ask("CREATE TABLE t (day DATE) WITH (time_column = 'day')").await;
        cluster.client(0).advance("t", "load~upgrade", 0..time).await.unwrap();
    } else {
        let backup = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/load/empty-backup-2");
        let run = cluster.run(&["restore", "--from", backup], b"");
        assert!(run.status.success(), "{}", text(&run.stderr));
    }
    load_as_before(&cluster, "a.csv", "a.csv", "day\n2020-01-01\n").await;
    cluster.put(0, 1, "day\n9999-01-01\n").await.unwrap();
    cluster.ask("ALTER TABLE t SET (retention = '3 days')").await;
    let count = ["sql", "--format=csv", "-c", "SELECT count(*) FROM t WHERE day < '2021-01-01'"];
    let is_gone = || text(&cluster.run(&count, b"").stdout) == "count\n0\n";
    eventually("the file's row expired", is_gone);
    load(&cluster, "a.csv", b"day\n2020-01-01\n9999-01-02\n", &[]).ok();
    assert!(is_gone(), "an expired row is back");
}

#[tokio::test]
async fn a_run_that_a_rival_overtakes_does_not_call_its_file_shrunk() {
    let cluster = Cluster::start(1);
    load(&cluster, "a.csv", csv(0..2).as_bytes(), &[]).unwrap();
    let file = cluster.local.dir().join("a.csv");
    let mut rival = Some(cluster.command(&["load", "t", "a.csv"]));
    let url = forging_relay(cluster.node(0).http, move |_, _| {
        if let Some(mut rival) = rival.take() {
            std::fs::write(&file, csv(0..4)).unwrap();
            assert!(rival.status().unwrap().success());
        }
        true
    });
    load(&cluster, "a.csv", csv(0..3).as_bytes(), &["--url", &url]).unwrap();
    holds_once_each(&cluster, 4).await;
}

#[tokio::test]
async fn a_run_saves_nothing_beyond_a_rivals_half_line() {
    let cluster = Cluster::start(1);
    let whole = csv(0..3 * BATCH);
    load(&cluster, "a.csv", csv(0..2).as_bytes(), &[]).unwrap();
    std::fs::write(cluster.local.dir().join("half.csv"), csv(0..2) + "2,").unwrap();
    let mut rival = Some(cluster.command(&["load", "t", "half.csv", "--as", "a.csv"]));
    // The refusal of its first new batch is lost for a while, in which later ones could pass.
    let mut losses = 0..4;
    let url = forging_relay(cluster.node(0).http, move |request, reply| {
        if let Some(mut rival) = rival.take_if(|_| request.contains("identities")) {
            assert!(rival.status().unwrap().success());
        }
        !reply.starts_with(b"HTTP/1.1 409") || losses.next().is_none()
    });
    says(load(&cluster, "a.csv", whole.as_bytes(), &["--url", &url]).unwrap_err(), "another load");
    raw(url.parse().unwrap(), "GET /healthz HTTP/1.1\r\nhost: localhost\r\n\r\n", false);
    holds_once_each(&cluster, 3).await;
    load(&cluster, "a.csv", whole.as_bytes(), &[]).unwrap();
    holds_once_each(&cluster, 3 * BATCH).await;
}

#[tokio::test]
async fn deleted_rows_are_not_said_to_be_there_and_updated_ones_are() {
    let cluster = Cluster::start(1);
    for key in ["", " PRIMARY KEY"] {
        cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
        cluster.ask(&format!("CREATE TABLE t (n INT{key}, wh INT)")).await;
        let file = b"n,wh\n1,5\n1,6\n2,5\n3,5\n4,5\n";
        load(&cluster, "a", file, &[]).unwrap();
        cluster.ask("UPDATE t SET wh = 7 WHERE n >= 3").await;
        cluster.ask("UPDATE t SET wh = 8 WHERE n = 3").await;
        says(load(&cluster, "a", file, &[]).unwrap(), "5 were there already ·");
        cluster.ask("DELETE FROM t WHERE n IN (2, 4)").await;
        says(load(&cluster, "a", file, &[]).unwrap(), "3 were there already, 2 were loaded before");
    }
}

#[tokio::test]
async fn a_pipe_that_may_set_a_key_back_is_not_passed_over() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (tariff TEXT PRIMARY KEY, cents INT)").await;
    let pipe = |row: &str, flags: &[&str]| {
        cluster.run(&[&["load", "t"], flags].concat(), format!("tariff,cents\n{row}\n").as_bytes())
    };
    for row in ["day,30", "night,20", "day,30", "day,35", "day,35"] {
        assert!(pipe(row, &[]).status.success(), "{row}");
    }
    says(text(&pipe("day,30", &[]).stderr), "--as");
    assert!(pipe("day,30", &["--as=back"]).status.success());
    assert_eq!(cluster.rows("SELECT cents FROM t ORDER BY 1").await, json!([[20], [30]]));
}
