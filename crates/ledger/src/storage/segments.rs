//! The files of the log. Every call here may block.
//!
//! A file's name is its number and its [`Salt`], which no flipped bit of data can reach there.

use std::{collections::VecDeque, io, sync::Arc};

use crc32c::{crc32c, crc32c_append};
use openraft::LogIdOptionExt;
use tallyfold_host::{File, Host};

use super::{
    frame::{self, Salt},
    salvage::Run,
};

const SEGMENT_BYTES: u64 = 1 << 20;

/// The number and the salt of a file of the log, unless it is a draft.
pub fn parse_name(name: &str) -> Option<(u64, Salt)> {
    let (number, salt) = name.split_once('-').unwrap_or((name, "0"));
    Some((number.parse().ok()?, Salt(u64::from_str_radix(salt, 16).ok()?)))
}

/// One file, and what has been written to it.
#[derive(Clone)]
pub(super) struct Segment {
    pub path: String,
    number: u64,
    salt: Salt,
    /// An index beyond all its entries.
    end: u64,
    size: u64,
    checksum: u32,
}

impl Segment {
    fn new(host: &Host, folder: &str, number: u64) -> Self {
        let salt = Salt(host.random());
        let path = format!("{folder}/{number:020}-{:016x}", salt.0);
        Self { path, number, salt, end: 0, size: 0, checksum: 0 }
    }

    fn note(&mut self, written: &[u8], end: u64) {
        self.end = self.end.max(end);
        self.size += written.len() as u64;
        self.checksum = crc32c_append(self.checksum, written);
    }

    /// Whether the file still has what was written.
    pub fn is_intact(&self, host: &Host) -> bool {
        let bytes = host.open(&self.path).and_then(|file| file.read_at(0, self.size as usize));
        bytes.is_ok_and(|bytes| crc32c(&bytes) == self.checksum)
    }
}

/// The log's files.
pub(crate) struct Segments {
    host: Host,
    folder: String,
    full: VecDeque<Segment>,
    open: Segment,
    file: Arc<dyn File>,
}

impl Segments {
    /// Replaces all files in a folder by one that has the whole log. Each entry gets a frame of its
    /// own, so that a flipped bit costs only one.
    pub(super) fn rewrite(host: &Host, folder: &str, log: Run) -> io::Result<Self> {
        let (old, others): (Vec<_>, Vec<_>) =
            host.list(folder)?.into_iter().partition(|name| parse_name(name).is_some());
        let remove = |name: &String| host.remove(&format!("{folder}/{name}"));
        others.iter().filter(|name| name.ends_with(".draft")).try_for_each(remove)?;
        let last_number = old.iter().filter_map(|name| Some(parse_name(name)?.0)).max();
        let mut open = Segment::new(host, folder, last_number.unwrap_or(0) + 1);

        let seal =
            |previous, entries| frame::seal_salted(&vec![Run { previous, entries }], open.salt);
        let mut last = log.previous;
        let mut bytes = seal(last, Vec::new());
        for entry in log.entries {
            bytes.extend(seal(last.replace(entry.log_id), vec![entry]));
        }
        host.replace(&open.path, &bytes)?;
        open.note(&bytes, last.next_index());
        old.iter().try_for_each(remove)?;
        host.sync_folder(folder)?;
        let file = host.open(&open.path)?;
        Ok(Self { host: host.clone(), folder: folder.into(), full: VecDeque::new(), open, file })
    }

    pub(super) fn rewritten(self, log: Run) -> io::Result<Self> {
        Self::rewrite(&self.host, &self.folder, log)
    }

    pub(super) fn all(&self) -> Vec<Segment> {
        self.full.iter().chain([&self.open]).cloned().collect()
    }

    pub(super) fn append(&mut self, runs: &[Run]) -> io::Result<()> {
        let ends = runs.iter().flat_map(|run| &run.entries).map(|entry| entry.log_id.index + 1);
        let Some(end) = ends.max() else { return Ok(()) };
        if self.open.size >= SEGMENT_BYTES {
            let next = Segment::new(&self.host, &self.folder, self.open.number + 1);
            self.file = self.host.create(&next.path)?;
            self.full.push_back(std::mem::replace(&mut self.open, next));
            self.host.sync_folder(&self.folder)?;
        }
        let bytes = frame::seal_salted(&runs, self.open.salt);
        self.file.write_at(self.open.size, &bytes)?;
        self.open.note(&bytes, end);
        self.file.sync()
    }

    pub(super) fn purge(&mut self, below: u64) -> io::Result<()> {
        while let Some(segment) = self.full.pop_front_if(|segment| segment.end <= below) {
            self.host.remove(&segment.path)?;
        }
        Ok(())
    }
}
