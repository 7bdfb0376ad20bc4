//! The file in which a worker keeps its bases: a log, in which a producer's last record counts.
//!
//! ```text
//! record = crc32c:4  length:varint  key and attempt (postcard)  context
//! ```
//!
//! Reading ends at the first record that is torn or damaged. The file is rewritten before the first
//! append of each incarnation, and whenever it has doubled since.

use std::{io, sync::Arc};

use tallyfold_codec::{DeltaContext, Reader, Writer};
use tallyfold_host::Host;
use tallyfold_model::Attempt;

use super::{Base, Key};

/// The number is raised when the layout of a record or a context changes.
const PATH: &str = "delta-bases.1";

pub struct BaseFile {
    disk: Host,
    bytes: u64,
    /// The size past which it is rewritten, or none if its end is not known to be sound.
    limit_bytes: Option<u64>,
}

impl BaseFile {
    pub fn on(disk: Host) -> Self {
        Self { disk, bytes: 0, limit_bytes: None }
    }

    /// The bases that can be read, oldest first, and whether the disk may have more: behind
    /// them, in a file that cannot be read, or in a draft that a crash has left.
    pub fn read(disk: &Host) -> (Vec<(Key, Base)>, bool) {
        let is_absent = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
        let has_draft = !disk.open(&format!("{PATH}.draft")).is_err_and(|it| is_absent(&it));
        let contents = disk.read(PATH);
        let is_unreadable = contents.as_ref().is_err_and(|it| !is_absent(it));
        let contents = contents.unwrap_or_default();
        let mut input = Reader::new(&contents);
        let mut bases = Vec::new();
        let is_torn = loop {
            let has_more = input.clone().finish().is_err();
            let Some(base) = read_record(&mut input) else { break has_more };
            bases.push(base);
        };
        (bases, is_torn || is_unreadable || has_draft)
    }

    pub fn needs_rewriting(&self) -> bool {
        self.limit_bytes.is_none_or(|limit| self.bytes > limit)
    }

    pub fn rewrite(&mut self, bases: &[(Key, Base)]) -> io::Result<()> {
        self.limit_bytes = None;
        let records = records(bases);
        self.disk.replace(PATH, &records)?;
        if bases.is_empty() {
            return self.disk.remove(PATH);
        }
        self.bytes = records.len() as u64;
        self.limit_bytes = Some(2 * self.bytes);
        Ok(())
    }

    pub fn append(&mut self, bases: &[(Key, Base)]) -> io::Result<()> {
        let limit_bytes = self.limit_bytes.take();
        let records = records(bases);
        let file = self.disk.open(PATH)?;
        file.write_at(self.bytes, &records)?;
        file.sync()?;
        self.bytes += records.len() as u64;
        self.limit_bytes = limit_bytes;
        Ok(())
    }
}

fn records(bases: &[(Key, Base)]) -> Vec<u8> {
    let mut out = Writer::new();
    for (key, base) in bases {
        let mut body = Writer::new();
        body.raw(&postcard::to_stdvec(&(key, base.attempt)).expect("numbers can be encoded"));
        base.context.write(&mut body);
        let body = body.into_bytes();
        out.raw(&crc32c::crc32c(&body).to_le_bytes());
        out.bytes(&body);
    }
    out.into_bytes()
}

fn read_record(input: &mut Reader) -> Option<(Key, Base)> {
    let checksum = input.raw(4).ok()?;
    let body = input.bytes().ok().filter(|body| crc32c::crc32c(body).to_le_bytes() == checksum)?;
    let ((key, attempt), rest) = postcard::take_from_bytes::<(Key, Attempt)>(body).ok()?;
    let context = Arc::new(DeltaContext::read(&mut Reader::new(rest)).ok()?);
    Some((key, Base { attempt, context, is_stored: true }))
}
