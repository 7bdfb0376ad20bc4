//! A copy of a batch: whatever decodes must be written and read again as the same rows.

#![no_main]

use arrow::array::RecordBatch;
use tallyfold_codec::{Reader, Writer, digest};
use tallyfold_fuzz::{LIMIT_BYTES, rows, sow, table};

fn encode(rows: &RecordBatch) -> Vec<u8> {
    let mut writer = Writer::new();
    writer.rows(rows).unwrap();
    writer.into_bytes()
}

libfuzzer_sys::fuzz_target!(init: sow("rows", [0, 1, 9, 70, 600].map(|n| encode(&rows(n)))), |bytes: &[u8]| {
    let schema = table().arrow_schema();
    if let Ok(rows) = Reader::with_limit(bytes, LIMIT_BYTES / 16).rows(&schema, None) {
        let again = Reader::new(&encode(&rows)).rows(&schema, None).unwrap();
        assert_eq!(digest(&again), digest(&rows));
    }
});
