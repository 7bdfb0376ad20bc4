//! What the fuzz targets share: a table of every type, and valid inputs to start from.

use std::{fs, path::Path};

use arrow::array::RecordBatch;
use tallyfold_ingest::{Format, check};
use tallyfold_model::{Column, ColumnType, TableSpec};

/// What a decoder is allowed for one column. It is small, so that libFuzzer notices an excess.
pub const LIMIT_BYTES: usize = 1 << 20;

/// A table with a column of each type.
pub fn table() -> TableSpec {
    use ColumnType::*;
    let money = Decimal { precision: 30, scale: 2 };
    let types = [Boolean, Int, BigInt, money, Double, Text, Date, Timestamp];
    let column =
        |(name, column_type)| Column { name: String::from(name), column_type, nullable: true };
    TableSpec {
        name: "t".into(),
        columns: ('a'..).zip(types).map(column).collect(),
        time_column: None,
        cluster_by: None,
        retention: None,
        placement: Default::default(),
        primary_key: None,
    }
}

/// So many rows of [`table`], as CSV.
pub fn csv(rows: usize) -> String {
    let line = |n: usize| match n % 7 {
        1 => ",,,,,,,\n".into(),
        day => {
            let (wide, date) = (n.pow(3), format!("2027-01-1{day}"));
            format!("true,{day},{wide},-{n}.25,{n}.1,\"w{}\",{date},{date}T10:00:00Z\n", n % 90)
        }
    };
    ["a,b,c,d,e,f,g,h\n".into()].into_iter().chain((0..rows).map(line)).collect()
}

/// The same rows, decoded.
pub fn rows(count: usize) -> RecordBatch {
    check(&table(), Format::Csv, &csv(count).into(), usize::MAX).unwrap()
}

/// Puts valid inputs into a target's corpus, which libFuzzer reads after `init`.
pub fn sow(target: &str, inputs: impl IntoIterator<Item = Vec<u8>>) {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&corpus).unwrap();
    for (number, input) in inputs.into_iter().enumerate() {
        fs::write(corpus.join(format!("valid-{number}")), input).unwrap();
    }
}
