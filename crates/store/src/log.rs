//! A shard's write log: copies, and listings of the entries that the ledger has committed.
//!
//! Each record stands alone, so neither their order nor that of the files matters, and a bad one
//! costs only itself. A file is appended to only by the incarnation that made it, and only until a
//! write or a sync fails: after a failed fsync the kernel may have dropped the pages and report
//! success the next time, so the log moves on to a new file.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    sync::{Arc, atomic::AtomicBool},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::{File, Host};
use tallyfold_model::{Attempt, Error, Result, WriterId};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    batch::{CopyName, Listing},
    frame::{Framing, OVERHEAD_BYTES},
};

pub const SUFFIX: &str = ".log";
const FORMAT: u8 = 2;
const COPY: u8 = 1;
const LISTING: u8 = 2;
const HASHED_COPY: u8 = 3;
/// A file is well below the size of a flush, so that a flush leaves most of its files with no live copy.
const FULL_FILE_BYTES: u64 = 4 << 20;
/// It is read in pieces, so that a sector which cannot be read costs only its own piece.
const PIECE_BYTES: usize = 64 << 10;

/// A hash of a copy's bytes, which stands in for the digest that an erasure has voided. It is taken
/// once, when the copy is trimmed or accepted from a peer, and goes wherever the log moves the copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyHash([u8; 16]);

impl CopyHash {
    /// The hash of these bytes.
    pub fn of(copy: &[u8]) -> Self {
        Self(xxh3_128(copy).to_le_bytes())
    }
}

/// A copy as the log keeps it.
#[derive(Clone)]
pub struct LogCopy {
    pub name: CopyName,
    pub bytes: Bytes,
    pub hash: Option<CopyHash>,
}

impl LogCopy {
    /// A copy that may be trimmed, made just now from rows that are trusted.
    pub fn hashed(name: CopyName, bytes: Bytes) -> Self {
        Self { name, hash: Some(CopyHash::of(&bytes)), bytes }
    }
}

pub struct LogFile {
    pub path: String,
    file: Arc<dyn File>,
    /// Whether maintenance has begun to delete it, so that its name may be gone while it is still
    /// listed.
    pub is_spent: AtomicBool,
    /// Whether the copies at these offsets have [verified](crate::verification) right.
    verdicts: Mutex<BTreeMap<u64, bool>>,
    /// The offsets of the copies whose rows are known to lie within their listed times and keys.
    true_zone_maps: Mutex<BTreeSet<u64>>,
}

impl LogFile {
    fn new(file: Arc<dyn File>, path: String) -> Arc<Self> {
        Arc::new(Self {
            path,
            file,
            is_spent: false.into(),
            verdicts: Mutex::default(),
            true_zone_maps: Mutex::default(),
        })
    }
}

/// Where a copy lies. It stays readable after its file has been removed.
#[derive(Clone)]
pub struct Place {
    pub file: Arc<LogFile>,
    offset: u64,
    /// Of the whole record.
    pub length: u32,
}

impl PartialEq for Place {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.file, &other.file) && self.offset == other.offset
    }
}

impl Place {
    /// Whether the copy has the rows that were saved, if that has been tried in this incarnation.
    pub fn is_right(&self) -> Option<bool> {
        self.file.verdicts.lock().get(&self.offset).copied()
    }

    pub fn note_right(&self, is_right: bool) {
        self.file.verdicts.lock().insert(self.offset, is_right);
    }

    pub fn has_true_zone_map(&self) -> bool {
        self.file.true_zone_maps.lock().contains(&self.offset)
    }

    pub fn note_true_zone_map(&self) {
        self.file.true_zone_maps.lock().insert(self.offset);
    }

    pub fn forget_verdict(&self) {
        self.file.verdicts.lock().remove(&self.offset);
    }

    /// The copy, unless it is damaged or known to be wrong.
    pub fn read(&self) -> Option<LogCopy> {
        (self.is_right() != Some(false)).then_some(())?;
        self.copy_in(self.file.file.read_at(self.offset, self.length as usize).ok()?)
    }

    fn copy_in(&self, frame: Bytes) -> Option<LogCopy> {
        let payload = Framing::new(&self.file.path, FORMAT).payload(&frame, self.offset).ok()??;
        match Record::read(payload).ok()? {
            Record::Copy(name, hash, bytes) => {
                Some(LogCopy { name, bytes: frame.slice_ref(bytes), hash })
            }
            Record::Listing(_) => None,
        }
    }

    /// What the disk has in the place of the copy, unchecked.
    pub fn remains(&self) -> Option<Bytes> {
        let frame = self.file.file.read_at(self.offset, self.length as usize).ok()?;
        let payload =
            Framing::new(&self.file.path, FORMAT).unchecked_payload(&frame, self.offset)?;
        Some(frame.slice_ref(Record::unchecked_copy(payload)?.1))
    }

    /// Whether one more read fails to show that the copy is bad, if only because the disk refuses it.
    pub fn may_be_sound(&self) -> bool {
        match self.file.file.read_at(self.offset, self.length as usize) {
            Ok(frame) => self.is_right() != Some(false) && self.copy_in(frame).is_some(),
            Err(error) => error.kind() != ErrorKind::UnexpectedEof,
        }
    }
}

enum Record<'a> {
    Copy(CopyName, Option<CopyHash>, &'a [u8]),
    Listing(Listing),
}

impl<'a> Record<'a> {
    fn read(payload: &'a [u8]) -> Result<Self> {
        match Self::parse(payload)? {
            Self::Copy(_, Some(hash), bytes) if hash != CopyHash::of(bytes) => {
                Err(Error::corrupt("a copy does not have its hash"))
            }
            record => Ok(record),
        }
    }

    fn parse(payload: &'a [u8]) -> Result<Self> {
        let mut input = Reader::new(payload);
        match input.u8()? {
            kind @ (COPY | HASHED_COPY) => {
                let attempt =
                    Attempt { writer: WriterId(input.varint()?), serial: input.varint()? };
                let digest = input.raw(16)?.as_chunks().0[0];
                let hash = match kind {
                    HASHED_COPY => Some(CopyHash(input.raw(16)?.as_chunks().0[0])),
                    _ => None,
                };
                Ok(Self::Copy((attempt, digest), hash, input.raw(input.remaining())?))
            }
            LISTING => Listing::read(&mut input)?.with_seqs(&mut input).map(Self::Listing),
            kind => Err(Error::corrupt(format!("{kind} is no kind of record"))),
        }
    }

    fn unchecked_copy(payload: &'a [u8]) -> Option<(CopyName, &'a [u8])> {
        match Self::parse(Some(payload).filter(|it| matches!(it, [COPY | HASHED_COPY, ..]))?) {
            Ok(Self::Copy(name, _, bytes)) => Some((name, bytes)),
            _ => None,
        }
    }

    fn append(&self, out: &mut Vec<u8>, framing: Framing, base: u64) {
        let mut head = Writer::new();
        let tail: &[u8] = match self {
            Self::Copy((attempt, digest), hash, bytes) => {
                head.u8(if hash.is_some() { HASHED_COPY } else { COPY });
                head.varint(attempt.writer.0);
                head.varint(attempt.serial);
                head.raw(digest);
                hash.iter().for_each(|hash| head.raw(&hash.0));
                bytes
            }
            Self::Listing(listing) => {
                head.u8(LISTING);
                listing.write(&mut head);
                listing.write_seqs(&mut head);
                &[]
            }
        };
        framing.append(out, base, &[&head.into_bytes(), tail]);
    }
}

/// All of a file, with zeros where it cannot be read, and whether there is no such place.
pub fn read_whole(file: &dyn File) -> Result<(Vec<u8>, bool)> {
    let mut bytes = vec![0; file.size()? as usize];
    let mut is_complete = true;
    for (index, piece) in bytes.chunks_mut(PIECE_BYTES).enumerate() {
        match file.read_at((index * PIECE_BYTES) as u64, piece.len()) {
            Ok(read) => piece.copy_from_slice(&read),
            Err(_) => is_complete = false,
        }
    }
    Ok((bytes, is_complete))
}

/// All that is sound in a file of an earlier incarnation.
#[derive(Default)]
pub struct Salvage {
    pub copies: Vec<(CopyName, Place)>,
    pub listings: Vec<Listing>,
    /// The copies that fail their checksums, under what seem to be their names.
    pub damaged: Vec<(CopyName, Place)>,
    pub bytes: u64,
    /// How many of its bytes are in no sound record.
    pub skipped_bytes: usize,
    /// Whether the disk refused to give some of those.
    pub is_partly_unread: bool,
}

impl Salvage {
    pub fn of(file: &Arc<LogFile>) -> Result<Self> {
        let framing = Framing::new(&file.path, FORMAT);
        let (bytes, is_complete) = read_whole(&*file.file)?;
        let mut salvage =
            Self { bytes: bytes.len() as u64, is_partly_unread: !is_complete, ..Self::default() };
        let mut at = 0;
        while at < bytes.len() {
            let found = framing.payload(&bytes[at..], at as u64).map_err(|e| e.at(&file.path))?;
            let length = found.map_or(1, |payload| OVERHEAD_BYTES + payload.len());
            match found.and_then(|payload| Record::read(payload).ok()) {
                Some(Record::Copy(name, ..)) => {
                    let place =
                        Place { file: file.clone(), offset: at as u64, length: length as u32 };
                    salvage.copies.push((name, place));
                }
                Some(Record::Listing(listing)) => salvage.listings.push(listing),
                None => {
                    salvage.skipped_bytes += length;
                    let payload = framing.unchecked_payload(&bytes[at..], at as u64);
                    if let Some((payload, (name, _))) =
                        payload.zip(payload.and_then(Record::unchecked_copy))
                    {
                        let length = (OVERHEAD_BYTES + payload.len()) as u32;
                        let place = Place { file: file.clone(), offset: at as u64, length };
                        salvage.damaged.push((name, place));
                    }
                }
            }
            at += length;
        }
        Ok(salvage)
    }
}

pub struct Log {
    folder: String,
    pub files: Vec<Arc<LogFile>>,
    /// The end of the last file, if it may still be appended to.
    end: Option<u64>,
}

impl Log {
    pub fn new(folder: &str) -> Self {
        Self { folder: folder.into(), files: Vec::new(), end: None }
    }

    /// Takes in a file of an earlier incarnation, ahead of any that this one appends to.
    pub fn recover(&mut self, host: &Host, path: String) -> Result<Salvage> {
        let file = LogFile::new(host.open(&path)?, path);
        // A killed process leaves writes that can be read but are not yet durable. Should the sync
        // fail, they are still good to answer from, and `put` never acknowledges on their word.
        if let Err(error) = file.file.sync() {
            tracing::warn!(path = file.path, %error, "a log file cannot be synced");
        }
        let salvage = Salvage::of(&file)?;
        if let bytes @ 1.. = salvage.skipped_bytes {
            tracing::warn!(path = file.path, bytes, "skipped torn, damaged or unreadable records");
        }
        self.files.insert(0, file);
        Ok(salvage)
    }

    /// Appends records, and says where the copies lie. If there are any, all is synced.
    pub fn append(
        &mut self,
        host: &Host,
        listings: Vec<Listing>,
        copies: &[LogCopy],
    ) -> Result<Vec<Place>> {
        let end = match self.end.take().filter(|&end| end < FULL_FILE_BYTES) {
            Some(end) => end,
            None => self.begin_file(host).map(|()| 0)?,
        };
        let file = self.files.last().expect("a file has been begun").clone();
        let (framing, mut out) = (Framing::new(&file.path, FORMAT), Vec::new());
        for listing in listings {
            Record::Listing(listing).append(&mut out, framing, end);
        }
        let places = copies.iter().map(|LogCopy { name, bytes, hash }| {
            let start = out.len();
            Record::Copy(*name, *hash, bytes).append(&mut out, framing, end);
            let (offset, length) = (end + start as u64, (out.len() - start) as u32);
            Place { file: file.clone(), offset, length }
        });
        let places = places.collect();
        let written = file.file.write_at(end, &out).and_then(|()| {
            if end == 0 {
                host.sync_folder(&self.folder)?;
            }
            if copies.is_empty() { Ok(()) } else { file.file.sync() }
        });
        if let Err(error) = written {
            // What was refused must not fill the disk, nor be found by the next incarnation. If
            // even this fails, the file goes when the log is next rewritten.
            if end > 0 {
                let _ = file.file.truncate(end);
            } else if host.remove(&file.path).is_ok() {
                self.files.pop();
            }
            return Err(error.into());
        }
        self.end = Some(end + out.len() as u64);
        Ok(places)
    }

    /// The files that were closed because they were full.
    pub fn full_files(&self) -> impl Iterator<Item = (&Arc<LogFile>, u64)> {
        let closed = &self.files[..self.files.len().saturating_sub(1)];
        let sized = closed.iter().filter_map(|log| Some((log, log.file.size().ok()?)));
        sized.filter(|&(_, size_bytes)| size_bytes >= FULL_FILE_BYTES)
    }

    /// Makes the next append begin a new file, and returns all the others.
    pub fn seal(&mut self) -> Vec<Arc<LogFile>> {
        self.end = None;
        self.files.clone()
    }

    fn begin_file(&mut self, host: &Host) -> Result<()> {
        let path = format!("{}/{:016x}{SUFFIX}", self.folder, host.random());
        self.files.push(LogFile::new(host.create(&path)?, path));
        Ok(())
    }
}
