//! The file in which a worker keeps its dictionaries: a log of their pages.
//!
//! ```text
//! record = crc32c:4  length:varint  Record (postcard)
//! ```
//!
//! Reading ends at the first record that is torn or damaged. The file is rewritten before the first
//! append of each incarnation, and whenever something in it has been forgotten.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::Host;
use tallyfold_model::{ColumnType, Shard};

use super::{DictionaryGeneration, Expiry, ProducerHash};

/// The number is raised when the layout of a record or a page changes.
const PATH: &str = "delta-bases.2";

/// Some pages of one dictionary.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub shard: Shard,
    pub generation: DictionaryGeneration,
    pub expiry: Expiry,
    pub labels: u64,
    /// The table's columns when the dictionary was begun.
    pub columns: Vec<ColumnType>,
    pub producers: Vec<ProducerHash>,
    pub pages: Vec<Bytes>,
}

pub struct DictionaryFile {
    disk: Host,
    /// Its length, if its end is known to be sound.
    bytes: Option<u64>,
}

impl DictionaryFile {
    pub fn on(disk: Host) -> Self {
        Self { disk, bytes: None }
    }

    /// Offers the records that can be read, oldest first. Says whether all were taken, and the disk
    /// has no more: behind them, in a file that cannot be read, or in a draft that a crash has left.
    pub fn read(disk: &Host, mut take: impl FnMut(Record) -> bool) -> bool {
        let is_absent = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
        let has_draft = !disk.open(&format!("{PATH}.draft")).is_err_and(|it| is_absent(&it));
        let contents = disk.read(PATH);
        let mut is_all = !has_draft && contents.as_ref().err().is_none_or(is_absent);
        let contents = contents.unwrap_or_default();
        let mut input = Reader::new(&contents);
        while input.remaining() > 0 {
            let Some(record) = read_record(&mut input) else { return false };
            is_all &= take(record);
        }
        is_all
    }

    /// Whether it must be rewritten before anything is appended.
    pub fn is_distrusted(&self) -> bool {
        self.bytes.is_none()
    }

    pub fn distrust(&mut self) {
        self.bytes = None;
    }

    pub fn rewrite(&mut self, records: &[Record]) -> io::Result<()> {
        self.distrust();
        let bytes = write_records(records);
        self.disk.replace(PATH, &bytes)?;
        if records.is_empty() {
            return self.disk.remove(PATH);
        }
        self.bytes = Some(bytes.len() as u64);
        Ok(())
    }

    pub fn append(&mut self, records: &[Record]) -> io::Result<()> {
        let Some(end) = self.bytes.filter(|_| !records.is_empty()) else { return Ok(()) };
        let (bytes, file) = (write_records(records), self.disk.open(PATH)?);
        file.write_at(end, &bytes)?;
        file.sync()?;
        self.bytes = Some(end + bytes.len() as u64);
        Ok(())
    }
}

fn write_records(records: &[Record]) -> Vec<u8> {
    let mut out = Writer::new();
    for record in records {
        let body = postcard::to_stdvec(record).expect("plain data can be serialized");
        out.raw(&crc32c::crc32c(&body).to_le_bytes());
        out.bytes(&body);
    }
    out.into_bytes()
}

fn read_record(input: &mut Reader) -> Option<Record> {
    let checksum = input.raw(4).ok()?;
    let body = input.bytes().ok().filter(|body| crc32c::crc32c(body).to_le_bytes() == checksum)?;
    postcard::from_bytes(body).ok()
}
