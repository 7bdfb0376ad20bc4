//! A batch reads times with SQL's parser, and each text stands for one instant in every release,
//! since a retry is recognised by the digest of its values.

use arrow::{
    array::AsArray, compute::kernels::cast_utils::string_to_datetime,
    datatypes::TimestampMicrosecondType,
};
use chrono::Utc;
use tallyfold_ingest::Format;
use tallyfold_model::{ColumnType, time::parse_instant};

use crate::{read, table};

fn in_batch(text: &str) -> Option<i64> {
    let rows = read(&table(&[("v", ColumnType::Timestamp)]), Format::Csv, format!("v\n{text}\n"));
    Some(rows.ok()?.column(0).as_primitive::<TimestampMicrosecondType>().value(0))
}

/// The instant according to Arrow's parser, by which stored batches were digested.
fn by_arrow(text: &str) -> Option<i64> {
    let time = string_to_datetime(&Utc, text).ok()?;
    Some(time.timestamp() * 1_000_000 + i64::from(time.timestamp_subsec_nanos() + 500) / 1000)
}

#[test]
fn a_batch_takes_the_times_that_sql_takes() {
    for (text, instant) in [
        ("2026-01-01 00:30", "2026-01-01T00:30:00Z"),
        ("2026-1-1 0:30:0", "2026-01-01T00:30:00Z"),
        ("2026-01-01T00:30+01:00", "2025-12-31T23:30:00Z"),
        ("2026-01-01 00:30:00 +1", "2025-12-31T23:30:00Z"),
        ("2026-01-01 24:00:00", "2026-01-02T00:00:00Z"),
        ("20260101T003000Z", "2026-01-01T00:30:00Z"),
        ("2026-07-01 00:30:00 CEST", "2026-06-30T22:30:00Z"),
        ("2026-07-01 00:30:00 utc", "2026-07-01T00:30:00Z"),
        ("2025-10-26 02:30:00 Europe/Berlin", "2025-10-26T01:30:00Z"),
        ("2025-03-30 02:30:00 Europe/Berlin", "2025-03-30T01:30:00Z"),
    ] {
        assert_eq!(in_batch(text), by_arrow(instant), "{text} in a batch");
        assert_eq!(parse_instant(text), by_arrow(instant), "{text} in SQL");
    }
}

#[test]
fn what_arrow_reads_is_read_as_the_same_instant() {
    let days = ["0002-01-01", "1969-12-31", "2024-02-29", "2027-07-01", "2099-10-25"];
    let clocks = ["T00:00:00", "t12:34:56", " 23:59:59", "T23:59:60", "T10:00:60", " 123456"];
    let fractions = [
        "",
        ".5",
        ".000001",
        ".0000005",
        ".0000025",
        ".000002499999999999",
        ".9999995",
        ".1234567",
    ];
    let zones = "|Z|z|+00|-00:00| +01|+0530|-03:30|+15:59|+16|-23:59| UTC|GMT| GMT+0| Etc/GMT+5\
        | Etc/GMT-14| Zulu| Europe/Zurich|Asia/Kolkata|  America/Port-au-Prince| NZ-CHAT";
    let mut compared = 0;
    for time in days.iter().flat_map(|day| clocks.map(|clock| format!("{day}{clock}"))) {
        for (fraction, zone) in
            fractions.iter().flat_map(|it| zones.split('|').map(move |z| (it, z)))
        {
            let text = format!("{time}{fraction}{zone}");
            if let Some(instant) = by_arrow(&text) {
                assert_eq!(in_batch(&text), Some(instant), "{text}");
                compared += 1;
            }
        }
    }
    assert!(compared > 4000, "{compared}");
}
