//! A part: the file that holds some consecutive batches of one shard, and what its name says.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Entry, Error, PartitionId, Result, Snapshot, TimeSpan};
use xxhash_rust::xxh3::xxh3_64;

/// A place in the order of a shard's batches. One snapshot may add more of them than fit a part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The first snapshot that holds the batch.
    pub snapshot: Snapshot,
    writer: u64,
    serial: u64,
}

impl Position {
    pub(crate) fn of(batch: &Entry) -> Self {
        let attempt = batch.attempt;
        Self { snapshot: batch.snapshot, writer: attempt.writer.0, serial: attempt.serial }
    }

    /// The position after all the batches of a snapshot.
    pub fn end_of(snapshot: Snapshot) -> Self {
        Self { snapshot, writer: u64::MAX, serial: u64::MAX }
    }
}

/// The name of a part's file. It says enough for an interrupted backup to resume from a listing alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PartName {
    /// Where its batches live.
    pub partition: PartitionId,
    /// The position of its last batch.
    pub through: Position,
    /// Whether it is of a keyed table, and has the superseded rows among those that count. No correction
    /// changes such a file.
    pub has_all_versions: bool,
    /// How many rows it has.
    pub rows: u64,
    /// A hash of which batches it has, and of what is left of them.
    pub(crate) fingerprint: u64,
    /// A hash of the file's bytes.
    pub(crate) checksum: u64,
}

impl PartName {
    pub(crate) fn checksum_of(contents: &[u8]) -> u64 {
        xxh3_64(contents)
    }
}

impl fmt::Display for PartName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { partition, through, has_all_versions, rows, fingerprint, checksum } = self;
        let Position { snapshot, writer, serial } = through;
        let kind = if *has_all_versions { 'v' } else { 'p' };
        write!(f, "{kind}{partition}-{snapshot}.{writer}.{serial}-{rows}")?;
        write!(f, "-{fingerprint:016x}-{checksum:016x}.parquet")
    }
}

impl FromStr for PartName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let mut fields = text.strip_prefix(['p', 'v'])?.split(['-', '.']);
            let mut next = |radix| u64::from_str_radix(fields.next()?, radix).ok();
            Some(Self {
                partition: PartitionId(next(10)?.try_into().ok()?),
                through: Position {
                    snapshot: Snapshot(next(10)?),
                    writer: next(10)?,
                    serial: next(10)?,
                },
                has_all_versions: text.starts_with('v'),
                rows: next(10)?,
                fingerprint: next(16)?,
                checksum: next(16)?,
            })
        };
        let refuse = || Error::new(Code::BadRequest, format!("{text:?} is not the name of a part"));
        parse().filter(|name| name.to_string() == text).ok_or_else(refuse)
    }
}

impl TryFrom<String> for PartName {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<PartName> for String {
    fn from(name: PartName) -> Self {
        name.to_string()
    }
}

/// A part as the manifest lists it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// Its file, in the folder of its table.
    pub file: PartName,
    /// The size of that file.
    pub bytes: u64,
    /// The file with those rows of its batches that others have superseded, and its size.
    #[serde(default)]
    pub superseded: Option<(PartName, u64)>,
    /// What the times of its batches span, if that is known.
    #[serde(default, with = "tallyfold_model::since_v12", skip_serializing_if = "Option::is_none")]
    pub times: Option<TimeSpan>,
}

/// One of a part's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartFile {
    /// Its name.
    pub name: PartName,
    /// Its size.
    pub bytes: u64,
    /// Whether it has superseded rows, and so lies apart from those that count.
    pub is_superseded: bool,
}

impl Part {
    /// Its one or two files.
    pub fn files(&self) -> impl Iterator<Item = PartFile> + use<> {
        let own = PartFile { name: self.file, bytes: self.bytes, is_superseded: false };
        let other = |(name, bytes)| PartFile { name, bytes, is_superseded: true };
        [own].into_iter().chain(self.superseded.map(other))
    }
}
