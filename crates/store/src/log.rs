//! The files of a shard's write-ahead log: copies, and listings of the entries that the ledger has committed.
//!
//! Each record stands alone, so neither their order nor that of the files matters, and a bad one
//! costs only itself. A file is appended to only by the incarnation that made it, and only until a
//! write or a sync fails: after a failed fsync the kernel may have dropped the pages and report
//! success the next time, so the log moves on to a new file.

use std::{
    collections::BTreeMap,
    io::ErrorKind,
    sync::{Arc, atomic::AtomicBool},
};

use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::{File, Host, is_out_of_descriptors, lock::Mutex};
use tallyfold_model::{Attempt, Digest, Error, Result, WriterId, ZoneMap};

use crate::{
    batch::{CopyName, Listing},
    batch_copy::{BatchCopy, CopyHash, TrimmedDigest},
    frame::{Framing, OVERHEAD_BYTES},
    open_files::{OpenFiles, PooledFile},
};

pub const SUFFIX: &str = ".log";
const FORMAT: u8 = 5;
const COPY: u8 = 1;
const LISTING: u8 = 2;
const TRIMMED_COPY: u8 = 3;
/// A file is well below the size of a flush, so that a flush leaves most of its files with no live copy.
const FULL_FILE_BYTES: u64 = 4 << 20;
/// About what the records of a copy and of a few entries take besides that copy.
const USUAL_RECORDS_BYTES: usize = 512;
/// It is read in pieces, so that a sector which cannot be read costs only its own piece.
const PIECE_BYTES: usize = 64 << 10;

/// A copy as the log keeps it.
#[derive(Clone)]
pub struct LogCopy {
    pub name: CopyName,
    pub copy: BatchCopy,
}

pub struct LogFile {
    pub path: String,
    file: Arc<PooledFile>,
    /// Whether maintenance has begun to delete it, so that its name may be gone while it is still
    /// listed.
    pub is_spent: AtomicBool,
    /// Whether the copies at these offsets were found to match their digests.
    verdicts: Mutex<BTreeMap<u64, bool>>,
    /// The digests that the copies at these offsets were found to have as they arrived, and their hashes then.
    arrivals: Mutex<BTreeMap<u64, (Digest, CopyHash)>>,
    /// The zone maps that have been taken from the rows of the copies at these offsets.
    zone_maps: Mutex<BTreeMap<u64, Arc<ZoneMap>>>,
}

impl LogFile {
    /// Keeps its [places](Place) readable once it has been removed.
    pub fn keep_open(&self) {
        self.file.keep_open();
    }

    fn new(file: Arc<PooledFile>, path: String) -> Arc<Self> {
        Arc::new(Self {
            path,
            file,
            is_spent: false.into(),
            verdicts: Mutex::default(),
            arrivals: Mutex::default(),
            zone_maps: Mutex::default(),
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
    /// No other place of its shard has the same.
    pub fn name(&self) -> (&str, u64, u32) {
        (&self.file.path, self.offset, self.length)
    }

    /// Whether the copy has the rows that were saved, if that has been tried in this incarnation.
    pub fn is_right(&self) -> Option<bool> {
        self.file.verdicts.lock().get(&self.offset).copied()
    }

    pub fn note_right(&self, is_right: bool) {
        self.file.verdicts.lock().insert(self.offset, is_right);
    }

    pub fn note_verified_on_arrival(&self, digest: Digest, hash: CopyHash) {
        self.file.arrivals.lock().insert(self.offset, (digest, hash));
    }

    /// Whether these very bytes were found to have this digest as they arrived.
    pub fn was_verified_on_arrival(&self, digest: Digest, copy: &BatchCopy) -> bool {
        let arrival = self.file.arrivals.lock().get(&self.offset).copied();
        copy.trimmed.is_none()
            && arrival.is_some_and(|it| it == (digest, CopyHash::of(&copy.bytes)))
    }

    /// The zone map of the copy's rows, if it has been taken in this incarnation.
    pub fn zone_map(&self) -> Option<Arc<ZoneMap>> {
        self.file.zone_maps.lock().get(&self.offset).cloned()
    }

    pub fn note_zone_map(&self, zone_map: Arc<ZoneMap>) {
        self.file.zone_maps.lock().insert(self.offset, zone_map);
    }

    pub fn forget_verdict(&self) {
        self.file.verdicts.lock().remove(&self.offset);
        self.file.arrivals.lock().remove(&self.offset);
    }

    /// The copy, unless it is damaged or known to be wrong.
    pub fn read(&self) -> Option<BatchCopy> {
        self.try_read().ok()?
    }

    /// The same, but it fails if no descriptor is free for its file.
    pub fn try_read(&self) -> Result<Option<BatchCopy>> {
        match self.file.file.read_at(self.offset, self.length as usize) {
            Ok(frame) if self.is_right() != Some(false) => Ok(self.copy_in(frame)),
            Err(error) if is_out_of_descriptors(&error) => Err(error.into()),
            _ => Ok(None),
        }
    }

    fn copy_in(&self, frame: Bytes) -> Option<BatchCopy> {
        let payload = Framing::new(&self.file.path, FORMAT).payload(&frame, self.offset).ok()??;
        match Record::read(payload).ok()? {
            Record::Copy(_, trimmed, bytes) => {
                Some(BatchCopy { bytes: frame.slice_ref(bytes), trimmed })
            }
            Record::Listing(_) => None,
        }
    }

    /// What the disk has in the place of the copy, unchecked.
    pub fn remains(&self) -> Option<BatchCopy> {
        let frame = self.file.file.read_at(self.offset, self.length as usize).ok()?;
        let payload =
            Framing::new(&self.file.path, FORMAT).unchecked_payload(&frame, self.offset)?;
        let (_, trimmed, bytes) = Record::unchecked_copy(payload)?;
        Some(BatchCopy { bytes: frame.slice_ref(bytes), trimmed })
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
    Copy(CopyName, Option<TrimmedDigest>, &'a [u8]),
    Listing(Listing),
}

impl<'a> Record<'a> {
    fn read(payload: &'a [u8]) -> Result<Self> {
        let mut input = Reader::new(payload);
        match input.u8()? {
            kind @ (COPY | TRIMMED_COPY) => {
                let attempt =
                    Attempt { writer: WriterId(input.varint()?), serial: input.varint()? };
                let digest = input.raw(16)?.as_chunks().0[0];
                let trimmed = match kind {
                    TRIMMED_COPY => Some(TrimmedDigest::read(&mut input)?),
                    _ => None,
                };
                Ok(Self::Copy((attempt, digest), trimmed, input.raw(input.remaining())?))
            }
            LISTING => Listing::read(&mut input).map(Self::Listing),
            kind => Err(Error::corrupt(format!("{kind} is no kind of record"))),
        }
    }

    fn unchecked_copy(payload: &'a [u8]) -> Option<(CopyName, Option<TrimmedDigest>, &'a [u8])> {
        match Self::read(Some(payload).filter(|it| matches!(it, [COPY | TRIMMED_COPY, ..]))?) {
            Ok(Self::Copy(name, trimmed, bytes)) => Some((name, trimmed, bytes)),
            _ => None,
        }
    }

    fn append(&self, out: &mut Vec<u8>, framing: Framing, base: u64) {
        let mut head = Writer::new();
        let tail: &[u8] = match self {
            Self::Copy((attempt, digest), trimmed, bytes) => {
                head.u8(if trimmed.is_some() { TRIMMED_COPY } else { COPY });
                head.varint(attempt.writer.0);
                head.varint(attempt.serial);
                head.raw(digest);
                trimmed.iter().for_each(|digest| digest.write(&mut head));
                bytes
            }
            Self::Listing(listing) => {
                head.u8(LISTING);
                listing.write(&mut head);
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
                    if let Some((payload, (name, ..))) =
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
    open_files: Arc<OpenFiles>,
    pub files: Vec<Arc<LogFile>>,
    /// The end of the last file, if it may still be appended to.
    end: Option<u64>,
}

impl Log {
    pub fn new(folder: &str, open_files: Arc<OpenFiles>) -> Self {
        Self { folder: folder.into(), open_files, files: Vec::new(), end: None }
    }

    /// Takes in a file of an earlier incarnation, ahead of any that this one appends to.
    pub fn recover(&mut self, host: &Host, path: String) -> Result<Salvage> {
        let file = LogFile::new(self.open_files.adopt(&path, host.open(&path)?), path);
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

    /// Appends records, and says where the copies lie. All is synced, unless it only moves the cursor on.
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
        let framing = Framing::new(&file.path, FORMAT);
        let usual_bytes = copies.iter().map(|it| it.copy.bytes.len() + USUAL_RECORDS_BYTES);
        let mut out = Vec::with_capacity(usual_bytes.sum());
        let must_sync = !copies.is_empty() || listings.iter().any(|it| !it.batches.is_empty());
        for listing in listings {
            Record::Listing(listing).append(&mut out, framing, end);
        }
        let places = copies.iter().map(|LogCopy { name, copy }| {
            let start = out.len();
            Record::Copy(*name, copy.trimmed.clone(), &copy.bytes).append(&mut out, framing, end);
            let (offset, length) = (end + start as u64, (out.len() - start) as u32);
            Place { file: file.clone(), offset, length }
        });
        let places = places.collect();
        let written = file.file.write_at(end, &out).and_then(|()| {
            if end == 0 {
                host.sync_folder(&self.folder)?;
            }
            if must_sync { file.file.sync() } else { Ok(()) }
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
        self.files.push(LogFile::new(self.open_files.adopt(&path, host.create(&path)?), path));
        Ok(())
    }
}
