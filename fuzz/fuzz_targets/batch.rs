//! A client's batch, in the format that the first byte chooses: it is refused, or it can be stored.

#![no_main]

use arrow::{ipc::writer::StreamWriter, json::LineDelimitedWriter};
use parquet::{arrow::ArrowWriter, basic::Compression, file::properties::WriterProperties};
use tallyfold_codec::{Reader, Writer, digest};
use tallyfold_fuzz::{LIMIT_BYTES, csv, rows, sow, table};
use tallyfold_ingest::{Format, check};

const FORMATS: [Format; 4] = [Format::Csv, Format::Ndjson, Format::Arrow, Format::Parquet];

fn prepare() {
    // libFuzzer's hook would abort at the panics of Arrow and Parquet that the checker catches.
    // One that escapes it is still a crash.
    std::panic::set_hook(Box::new(|_| {}));

    let rows = rows(4);
    let mut json = LineDelimitedWriter::new(Vec::new());
    json.write(&rows).unwrap();
    let mut stream = StreamWriter::try_new(Vec::new(), &rows.schema()).unwrap();
    stream.write(&rows).unwrap();
    let mut bodies =
        vec![(0, csv(4).into()), (1, json.into_inner()), (2, stream.into_inner().unwrap())];
    for compression in [Compression::UNCOMPRESSED, Compression::SNAPPY] {
        let properties = WriterProperties::builder().set_compression(compression).build();
        let mut file = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties)).unwrap();
        file.write(&rows).unwrap();
        bodies.push((3, file.into_inner().unwrap()));
    }
    sow("batch", bodies.into_iter().map(|(format, body)| [vec![format], body].concat()));
}

libfuzzer_sys::fuzz_target!(init: prepare(), |bytes: &[u8]| {
    let Some((&format, body)) = bytes.split_first() else { return };
    let format = FORMATS[usize::from(format) % FORMATS.len()];
    if let Ok(rows) = check(&table(), format, &body.to_vec().into(), LIMIT_BYTES) {
        let mut copy = Writer::new();
        copy.rows(&rows).unwrap();
        let stored = Reader::new(&copy.into_bytes()).rows(&rows.schema(), None).unwrap();
        assert_eq!(digest(&stored), digest(&rows));
    }
});
