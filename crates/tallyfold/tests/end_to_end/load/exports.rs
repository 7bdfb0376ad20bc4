//! What meters' exports have that fits a table's types, and yet means something else.

use std::{io::Write, process::Stdio, sync::Arc};

use arrow::array::{
    ArrayRef, DurationNanosecondArray, DurationSecondArray, RecordBatch, StringArray,
    TimestampSecondArray,
};
use jiff::{Timestamp, tz::TimeZone};
use parquet::arrow::ArrowWriter;
use serde_json::{Value, json};

use super::{BATCH, dialects::rows_of, load, says};
use crate::harness::{Cluster, eventually, text};

const ZONE: &str = "--zone=Europe/Vienna";
const EARLIER: &str = "--repeated-hour=earlier";
/// Midnight in Vienna, three hours before its summer time ends.
const MIDNIGHT: i64 = 1_761_429_600;

/// A row for each meter and quarter hour, with the seconds at which it truly lies.
fn night(readings: impl IntoIterator<Item = (u64, i64)>) -> String {
    let vienna = TimeZone::get("Europe/Vienna").unwrap();
    let rows = readings.into_iter().map(|(meter, quarter)| {
        let seconds = MIDNIGHT + 900 * quarter;
        let local = vienna.to_datetime(Timestamp::from_second(seconds).unwrap());
        format!("{meter},{local},{seconds}\n")
    });
    ["meter,ts,truth\n".into()].into_iter().chain(rows).collect()
}

async fn new_table(cluster: &Cluster, key: &str) {
    cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
    cluster.ask(&format!("CREATE TABLE t (meter INT, ts TIMESTAMP, truth BIGINT{key})")).await;
}

async fn has_only_true_times(cluster: &Cluster, rows: u64) {
    let sql = "SELECT count(*), count(*) FILTER (WHERE extract(epoch FROM ts) <> truth) FROM t";
    assert_eq!(cluster.rows(sql).await, json!([[rows, 0]]));
}

#[tokio::test]
async fn the_order_of_a_file_settles_the_repeated_hour() {
    let cluster = Cluster::start(1);
    for key in ["", ", PRIMARY KEY (meter, ts)"] {
        for step in [1, 4] {
            let quarters = || (0..24).step_by(step);
            let by_meter = Vec::from_iter((1..4).flat_map(|it| quarters().map(move |at| (it, at))));
            let by_time = Vec::from_iter(quarters().flat_map(|at| (1..4).map(move |it| (it, at))));
            let backwards = Vec::from_iter(by_time.iter().rev().copied());
            for readings in [by_meter, by_time, backwards] {
                new_table(&cluster, key).await;
                let (rows, file) = (readings.len() as u64, night(readings));
                says(
                    load(&cluster, "a", file.as_bytes(), &[ZONE]).unwrap(),
                    &format!("{rows} rows added"),
                );
                has_only_true_times(&cluster, rows).await;
            }
        }
    }
}

#[tokio::test]
async fn a_repeated_hour_is_the_same_across_batches_in_a_pipe_and_in_a_grown_file() {
    let cluster = Cluster::start(1);
    // The first batch ends within the earlier hour.
    let meters = BATCH / 5;
    let until = |end| night((6..end).flat_map(|at| (0..meters).map(move |it| (it, at))));
    new_table(&cluster, ", PRIMARY KEY (meter, ts)").await;
    says(load(&cluster, "a", until(10).as_bytes(), &[ZONE]).unwrap_err(), "--repeated-hour");
    for end in [13, 17, 17] {
        load(&cluster, "a", until(end).as_bytes(), &[ZONE]).unwrap();
        has_only_true_times(&cluster, meters * (end as u64 - 6)).await;
    }
    new_table(&cluster, "").await;
    let short = night((6..17).map(|at| (0, at)));
    says(text(&cluster.run(&["load", "t", ZONE], short.as_bytes()).stderr), "--repeated-hour");
    let piped = cluster.run(&["load", "t", ZONE, EARLIER, "--series=meter"], until(17).as_bytes());
    assert!(piped.status.success(), "{}", text(&piped.stderr));
    has_only_true_times(&cluster, meters * 11).await;

    // A meter that lacks a whole hour never turns back, so its other hour is refused unless it is the first.
    for (gap, rows) in [(8..12, BATCH), (12..16, meters * 11 - 4)] {
        new_table(&cluster, "").await;
        let all = (6..17).flat_map(|at| (0..meters).map(move |it| (it, at)));
        let text = night(all.filter(|(meter, at)| *meter != 7 || !gap.contains(at)));
        let piped = cluster.run(&["load", "t", ZONE, EARLIER, "--series=meter"], text.as_bytes());
        assert_eq!(piped.status.success(), rows > BATCH, "{piped:?}");
        has_only_true_times(&cluster, rows).await;
    }
}

#[tokio::test]
async fn an_open_pipe_is_saved_past_the_repeated_hour() {
    let cluster = Cluster::start(1);
    new_table(&cluster, ", PRIMARY KEY (meter, ts)").await;
    let mut command = cluster.command(&["load", "t", ZONE, EARLIER, "--series=meter"]);
    let mut load = command.stdin(Stdio::piped()).spawn().unwrap();
    let rows = night((7..17).flat_map(|at| (0..BATCH / 4).map(move |it| (it, at))));
    load.stdin.as_mut().unwrap().write_all(rows.as_bytes()).unwrap();
    let count = ["sql", "--format=csv", "-c", "SELECT count(*) FROM t"];
    let two_batches = format!("count\n{}\n", 2 * BATCH);
    eventually("two batches are saved", || {
        cluster.run(&count, b"").stdout == two_batches.as_bytes()
    });
    assert!(load.wait().unwrap().success());
    has_only_true_times(&cluster, 10 * BATCH / 4).await;
}

#[tokio::test]
async fn a_night_with_gaps_is_refused_until_the_flags_settle_it() {
    let cluster = Cluster::start(1);
    // It is sorted by local time, and the first meter lacks its second 02:00.
    let mut readings = Vec::from_iter((6..18).flat_map(|at| (1..4).map(move |it| (it, at))));
    readings.retain(|&it| it != (1, 12));
    readings.sort_by_key(|&(meter, at)| (if (12..16).contains(&at) { at - 4 } else { at }, meter));
    let rows = night(readings);
    let numbered = rows.lines().skip(1).zip(1..).map(|(row, n)| format!("{row},{n}\n"));
    let file = format!("meter,ts,truth,n\n{}", String::from_iter(numbered));
    let exact = file.replacen("\n1,2025-10-26T02:00:00", "\n1,2025-10-26T02:00:00+02:00", 1);
    for (key, flags) in [(", PRIMARY KEY (meter, ts)", 2), (", PRIMARY KEY (n, ts)", 3), ("", 3)] {
        new_table(&cluster, &format!(", n INT{key}")).await;
        let all = [ZONE, EARLIER, "--series=meter"];
        for given in 1..flags {
            let next = all[given].split('=').next().unwrap();
            says(load(&cluster, "a", exact.as_bytes(), &all[..given]).unwrap_err(), next);
        }
        says(load(&cluster, "a", file.as_bytes(), &all[..flags]).unwrap_err(), "has it once");
        load(&cluster, "a", exact.as_bytes(), &all[..flags]).unwrap();
        has_only_true_times(&cluster, 35).await;
    }
}

#[tokio::test]
async fn a_times_own_zone_is_read_exactly_or_refused() {
    let cluster = Cluster::start(1);
    let twice =
        ["01:30", "02:30", "02:30"].map(|it| format!("2025-10-26 {it} Europe/Vienna")).join("\n");
    for (times, flags, last) in [
        ("2025-10-26 02:30 CEST", &[ZONE][..], Ok("2025-10-26T00:30:00Z")),
        ("2025-10-26 02:30 CET", &[ZONE], Ok("2025-10-26T01:30:00Z")),
        ("2025-10-26 02:30 UTC", &[ZONE], Ok("2025-10-26T02:30:00Z")),
        ("2026-07-01 12:00 IST", &["--zone=Asia/Kolkata"], Ok("2026-07-01T06:30:00Z")),
        ("9999-12-31 23:00", &[ZONE], Ok("9999-12-31T22:00:00Z")),
        ("9999-12-31 23:00", &["--zone=America/New_York"], Err("a Z after it")),
        ("0001-01-01 00:15", &[ZONE], Err("a Z after it")),
        ("9999-12-31 23:59", &["--zone=America/New_York"], Ok("9999-12-31T23:59:59.999999Z")),
        ("0001-01-01 00:00", &[ZONE], Ok("0001-01-01T00:00:00Z")),
        ("2026-07-01 12:00 CST", &[ZONE], Err("--zone")),
        ("2025-10-26 02:30 Europe/Vienna", &[], Err("--repeated-hour")),
        ("2025-10-26 02:30 europe/vienna", &[], Err("--repeated-hour")),
        ("2026-07-01 12:00 CET", &[ZONE], Err("an offset")),
        ("2026-07-01 12:00 EDT", &[ZONE], Ok("2026-07-01T16:00:00Z")),
        ("2026-07-01 12:00 CEST", &["--zone=+01:00"], Ok("2026-07-01T10:00:00Z")),
        ("2026-07-01 12:00 Japan", &[ZONE], Ok("2026-07-01T03:00:00Z")),
        ("2026-01-01 12:00 PST", &["--zone=America/Chicago"], Ok("2026-01-01T20:00:00Z")),
        (&twice, &[], Ok("2025-10-26T01:30:00Z")),
        ("2024-09-14 1:15:00 PM +02:00", &[], Ok("2024-09-14T11:15:00Z")),
        ("2024-09-14 01:15:00 PM-05:00", &["--utc-plus=east"], Ok("2024-09-14T18:15:00Z")),
        ("2024-09-14 13:15 CET+1", &["--utc-plus=east"], Err("--time-format")),
        ("31.12.2016 23:59:60", &["--time-format=%d.%m.%Y %T"], Ok("2017-01-01T00:00:00Z")),
    ] {
        let found =
            rows_of(&cluster, "ts TIMESTAMP PRIMARY KEY", "a", &format!("ts\n{times}\n"), flags)
                .await;
        match last {
            Ok(last) => assert_eq!(found.unwrap()[times.lines().count() - 1], json!([last])),
            Err(flag) => says(found.unwrap_err(), flag),
        }
    }
}

#[tokio::test]
async fn rows_that_replace_others_of_their_file_are_not_reported_as_added() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n BIGINT PRIMARY KEY)").await;
    let mut file = String::from_iter((0..BATCH + 5).map(|line| format!("{}\n", line % 40_000)));
    let mut load = |more| {
        file += more;
        load(&cluster, "a", file.as_bytes(), &["--no-header"]).unwrap()
    };
    says(load(""), "40,000 rows added to t, 25,541 were put in place of");
    says(load("7\n-1\n"), "1 row added to t, 1 was put in place of");
    says(load(""), "0 rows added to t, 65,543 were there already");
}

#[tokio::test]
async fn the_end_of_a_span_is_no_offset() {
    let cluster = Cluster::start(1);
    let rows = async |text, flags| rows_of(&cluster, "ts TIMESTAMP", "a", text, flags).await;
    let spans = "ts\n05/17/2024 08:00-09:00\n05/17/2024 09:00-10:00\n05/17/2024 10:00-11:00\n";
    says(rows(spans, &[ZONE]).await.unwrap_err(), "--after-dash");
    let starts = rows(spans, &[ZONE, "--after-dash=end"]).await.unwrap();
    assert_eq!(starts[0], json!(["2024-05-17T06:00:00Z"]));
    let either = "ts\n2024-05-17 04:00-05:00\n";
    says(rows(either, &[]).await.unwrap_err(), "--after-dash");
    assert_eq!(
        rows(either, &["--after-dash=end"]).await.unwrap(),
        json!([["2024-05-17T04:00:00Z"]])
    );
    assert_eq!(
        rows(either, &["--after-dash=offset"]).await.unwrap(),
        json!([["2024-05-17T09:00:00Z"]])
    );
    let offsets = "ts\n2024-05-17T04:00-05:00\n2024-05-17T05:00-05:00\n";
    assert_eq!(rows(offsets, &[]).await.unwrap()[0], json!(["2024-05-17T09:00:00Z"]));
    let spaced = "ts\n2024-05-17 04:00-05:00\n2024-05-17 05:00-05:00\n";
    says(rows(spaced, &[]).await.unwrap_err(), "--after-dash");
    assert_eq!(
        rows(spaced, &["--after-dash=offset"]).await.unwrap()[0],
        json!(["2024-05-17T09:00:00Z"])
    );
    let late = ["08:00-09:00", "22:00-23:00"]
        .map(|it| format!("ts\n{}2024-05-17 {it}\n", "2024-05-17 00:00\n".repeat(20_000)));
    for late in &late {
        says(rows(late, &[]).await.unwrap_err(), "line 20002");
    }
}

#[tokio::test]
async fn a_total_is_not_saved_as_a_reading() {
    let cluster = Cluster::start(1);
    let rows = async |text: &str, flags| {
        let found =
            rows_of(&cluster, "meter TEXT, wh FLOAT8", "a", &format!("meter,wh\n{text}"), flags)
                .await;
        found.map(|rows| rows.as_array().unwrap().len())
    };
    for ordinary in [
        "a,1\nb,2\nc,3\n",
        "a,5\nb,5\n",
        "spring,1\nwinter,2\nsummer,3\n",
        "a,0\nb,0\nc,0\n",
        "a,1\nb,1\nc,2\nd,5\n",
        "total,1\ntotal,2\ntotal,3",
    ] {
        assert_eq!(rows(ordinary, &[]).await, Ok(ordinary.lines().count()));
    }
    let long = format!("{}all,{}", "a,2\n".repeat(BATCH as usize + 9), 2 * BATCH + 18);
    for summed in [
        "a,1\nb,2\nTotal,3\n\n",
        "a,9\nb,-2\nTotal,7",
        "a,1\nb,2\nc,4\n,7\n",
        "a,1\nb,1\nc,2\nd,4\n",
        "a,10.25\nb,2.5\nBoth,12.75\n",
        "a,10.25\nb,2.5\nc,4\nd,16.75\n",
        &long,
    ] {
        let lines = summed.trim().lines().count();
        says(
            rows(summed, &[]).await.unwrap_err(),
            &format!("line {} looks like a total", lines + 1),
        );
        let saved = cluster.rows("SELECT count(*) FROM t").await[0][0].as_u64().unwrap();
        assert!(saved < lines as u64);
        assert_eq!(rows(summed, &["--skip-last-lines=1"]).await, Ok(lines - 1));
        assert_eq!(rows(summed, &["--keep-totals"]).await, Ok(lines));
    }
    for (text, line) in [
        ("a,1\nb,2\nSum,3\nMean,1.5\n", "line 4"),
        ("a,1\nb,2\nGesamtverbrauch,3\n", "line 4"),
        ("a,1\nb,2\nAverage,1.5\n", "line 4"),
        ("Total,3\na,1\nb,2\n", "line 2"),
        ("Total use,3\na,1\nb,2", "line 2"),
        (&format!("all,{}\n{}", 4 * BATCH, "a,2\n".repeat(2 * BATCH as usize)), "line 2"),
        ("a,1\nb,2\nAverage,1.5\nTotal,3\n", "line 4"),
        ("a,1\na,2\na Total,3\nb,5\nb,6\nb Total,11\n", "line 4"),
        (&format!("{}Average,2\nTotal,16\n", "a,2\n".repeat(8)), "line 10"),
    ] {
        says(rows(text, &[]).await.unwrap_err(), line);
    }
    let below = "a,1\nb,2\nTotal,3\nExported,\n";
    says(rows(below, &["--skip-last-lines=1"]).await.unwrap_err(), "line 4");
    let dated = "day,wh\n2026-01-13,10\n2026-01-14,20\n2026-01-15,40\n2026-01-13,70\n";
    says(rows_of(&cluster, "day DATE, wh INT", "a", dated, &[]).await.unwrap_err(), "line 5");
}

/// The rows of a table that is made from a file, or why none is.
async fn created(cluster: &Cluster, bytes: &[u8], flags: &[&str]) -> Result<Value, String> {
    cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
    load(cluster, "a", bytes, flags)?;
    Ok(cluster.rows("SELECT * FROM t ORDER BY 1").await)
}

#[tokio::test]
async fn dates_and_amounts_do_not_become_text() {
    let cluster = Cluster::start(1);
    let known = created(&cluster, b"n,day\n1,05/Jan/2026\n", &[]).await;
    assert_eq!(known.unwrap(), json!([[1, "2026-01-05"]]));
    for (value, flags, read) in [
        ("2026.01.05", ["--time-format", "%Y.%m.%d"], json!("2026-01-05")),
        ("1/13/26 0:15", ["--time-format", "%m/%d/%y %H:%M"], json!("2026-01-13T00:15:00Z")),
        ("Jan-26", ["--time-format", "%b-%y"], json!("2026-01-01")),
        ("-$5.50", ["--unit", "$"], json!(-5.5)),
        ("9,25 kWh", ["--unit", "kWh"], json!(9.25)),
        ("1:30 PM", ["--type", "v=TIME"], json!("13:30:00")),
    ] {
        let file = format!("n;v\n1;{value}\n");
        says(created(&cluster, file.as_bytes(), &[]).await.unwrap_err(), flags[0]);
        assert_eq!(created(&cluster, file.as_bytes(), &flags).await.unwrap(), json!([[1, read]]));
        assert_eq!(
            created(&cluster, file.as_bytes(), &["--type=v=TEXT"]).await.unwrap(),
            json!([[1, value]])
        );
    }
}

#[tokio::test]
async fn a_spreadsheets_guard_is_no_part_of_a_value() {
    let cluster = Cluster::start(1);
    let rows = async |text, flags| rows_of(&cluster, "ean TEXT", "a", text, flags).await.unwrap();
    for guarded in ["ean\n=\"05414\"\n", "ean\n\"=\"\"05414\"\"\"\n", "ean\n'05414\n"] {
        assert_eq!(rows(guarded, &[]).await, json!([["05414"]]));
    }
    assert_eq!(rows("ean\n=\"05414\"\n", &["--keep-guards"]).await, json!([["=\"05414\""]]));
    assert_eq!(rows("ean\n'90\n=A1\n", &[]).await, json!([["'90"], ["=A1"]]));
}

#[tokio::test]
async fn a_header_is_decoded_as_strictly_as_a_value() {
    let cluster = Cluster::start(1);
    let file = b"D\xe9but;kw\n2023-03-13;5\n";
    says(created(&cluster, file, &[]).await.unwrap_err(), "--encoding");
    created(&cluster, file, &["--encoding=windows-1252"]).await.unwrap();
    assert_eq!(cluster.rows("SELECT début FROM t").await, json!([["2023-03-13"]]));
}

fn parquet(values: impl arrow::array::Array + 'static) -> Vec<u8> {
    let rows = RecordBatch::try_from_iter([("v", Arc::new(values) as ArrayRef)]).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), None).unwrap();
    writer.write(&rows).unwrap();
    writer.into_inner().unwrap()
}

#[tokio::test]
async fn parquet_is_read_as_its_arrow_schema_means_it() {
    let cluster = Cluster::start(1);
    let in_nanos = parquet(DurationNanosecondArray::from(vec![900_000_000_000]));
    for file in [parquet(DurationSecondArray::from(vec![900])), in_nanos] {
        says(created(&cluster, &file, &[]).await.unwrap_err(), "--duration-unit");
        assert_eq!(
            created(&cluster, &file, &["--duration-unit=ms"]).await.unwrap(),
            json!([[900_000]])
        );
    }
    let midnight =
        parquet(TimestampSecondArray::from(vec![MIDNIGHT]).with_timezone("Europe/Vienna"));
    assert_eq!(
        created(&cluster, &midnight, &[ZONE]).await.unwrap(),
        json!([["2025-10-25T22:00:00Z"]])
    );
    assert_eq!(
        created(&cluster, &midnight, &["--type=v=DATE"]).await.unwrap(),
        json!([["2025-10-26"]])
    );
}

#[tokio::test]
async fn a_zone_applies_to_the_local_times_of_parquet() {
    let cluster = Cluster::start(1);
    let typed = TimestampSecondArray::from_iter_values([3, 4, 4].map(|it| MIDNIGHT + it * 3600));
    let written = StringArray::from_iter_values([1, 2, 2].map(|it| format!("26.10.2025 0{it}:00")));
    let named = parquet(StringArray::from(vec!["2026-01-05 10:00 UTC+02:00"]));
    says(created(&cluster, &named, &["--type=v=TIMESTAMP"]).await.unwrap_err(), "--utc-plus");
    let east = created(&cluster, &named, &["--type=v=TIMESTAMP", "--utc-plus=east"]).await;
    assert_eq!(east.unwrap(), json!([["2026-01-05T08:00:00Z"]]));
    for file in [parquet(typed), parquet(written)] {
        let found = created(&cluster, &file, &[ZONE, "--type=v=TIMESTAMP"]).await.unwrap();
        assert_eq!(
            found,
            json!([["2025-10-25T23:00:00Z"], ["2025-10-26T00:00:00Z"], ["2025-10-26T01:00:00Z"]])
        );
    }
}

#[tokio::test]
async fn a_header_may_lack_the_last_delimiter_of_its_rows_or_repeat_a_name() {
    let cluster = Cluster::start(1);
    let ended = b"Export\nday;wh\n2026-01-13;5;\n2026-01-14;6;\n";
    assert_eq!(
        created(&cluster, ended, &[]).await.unwrap(),
        json!([["2026-01-13", 5], ["2026-01-14", 6]])
    );
    says(
        load(&cluster, "b", b"day;wh\n2026-01-15;5;\n2026-01-16;6;7\n", &[]).unwrap_err(),
        "more fields",
    );
    let repeated = b"Name,Ada,,,\nTime,Usage,Units,Usage,Units\n2026-01-13,2,kwh,5,kwh\n2026-01-14,3,kwh,6,kwh\n";
    created(&cluster, repeated, &[]).await.unwrap();
    assert_eq!(cluster.rows("SELECT sum(usage), sum(usage_2) FROM t").await, json!([["5", "11"]]));
}
