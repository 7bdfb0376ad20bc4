//! A run: keys in order, each with a partition that has it, in [pages](tallyfold_codec::Writer::key_page).
//!
//! A small run is in memory. Any other is a file, and only its list of pages is in memory, which takes a
//! twentieth of a byte for a key. A run never changes.

use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_codec::{PlacedKey, Reader, Writer};
use tallyfold_host::{Budget, File, Host, Reservation};
use tallyfold_model::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::checkpoint::BlobId;

/// A look-up reads and decodes so many keys, in about 2 KB.
const KEYS_A_PAGE: usize = 512;
/// A larger run is a file, and is written in pieces of this size.
const LARGEST_IN_MEMORY_BYTES: usize = 256 << 10;

/// Where a directory's runs are kept. Cheap to clone.
#[derive(Clone)]
pub struct RunStore {
    pub host: Host,
    /// What all of a gateway's directories may take.
    pub memory: Budget,
    pub folder: String,
    /// Whether a file may keep its name, and so outlast the process.
    pub may_name: Arc<dyn Fn() -> bool + Send + Sync>,
    /// The names of the files that any of the gateway's directories has open.
    pub open_names: Arc<Mutex<Vec<Weak<String>>>>,
}

pub struct Run {
    pub keys: u64,
    pages: Vec<Page>,
    body: Body,
    /// The blob with its [description](Self::describe), once a checkpoint has that.
    pub stored_as: OnceLock<BlobId>,
    _memory: Reservation,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Page {
    last_fingerprint: u64,
    end: u64,
    checksum: u64,
}

enum Body {
    Memory(Bytes),
    File(Arc<String>, Arc<dyn File>),
}

#[derive(Serialize, Deserialize)]
enum StoredBody {
    Inline(Bytes),
    File(String),
}

impl RunStore {
    fn name(&self, name: String) -> (Arc<String>, String) {
        let (name, mut open) = (Arc::new(name), self.open_names.lock());
        open.retain(|name| name.strong_count() > 0);
        open.push(Arc::downgrade(&name));
        (name.clone(), format!("{}/{name}", self.folder))
    }

    fn create(&self) -> Result<(Arc<String>, Arc<dyn File>)> {
        let (name, path) = self.name(format!("{:016x}", self.host.random()));
        let file = self.host.create(&path)?;
        // It asks only now, so that an erasure which begins meanwhile finds the file.
        if !(self.may_name)() {
            self.host.remove(&path)?;
        }
        Ok((name, file))
    }

    /// Deletes the files that no run needs. It blocks.
    pub fn sweep(&self) -> Result<()> {
        for name in self.host.list(&self.folder)? {
            if !self.open_names.lock().iter().filter_map(Weak::upgrade).any(|it| *it == name) {
                self.host.remove(&format!("{}/{name}", self.folder))?;
            }
        }
        Ok(())
    }

    /// Whether so many keys are sure to make a run in memory.
    pub fn has_memory_for(&self, keys: u64) -> bool {
        self.fits_memory(keys as usize * size_of::<PlacedKey>())
    }

    /// Half of the budget is left to what cannot be on disk.
    fn fits_memory(&self, bytes: usize) -> bool {
        bytes <= LARGEST_IN_MEMORY_BYTES
            && (bytes == 0 || self.memory.reserved_bytes() + bytes <= self.memory.total_bytes() / 2)
    }
}

impl Run {
    fn new(store: &RunStore, keys: u64, mut pages: Vec<Page>, body: Body) -> Arc<Self> {
        pages.shrink_to_fit();
        let mut memory = store.memory.empty_reservation();
        let body_bytes = if let Body::Memory(bytes) = &body { bytes.len() } else { 0 };
        memory.set(size_of_val(&pages[..]) + body_bytes);
        Arc::new(Self { keys, pages, body, stored_as: OnceLock::new(), _memory: memory })
    }

    /// The keys must be in order.
    pub fn of(store: &RunStore, keys: impl IntoIterator<Item = PlacedKey>) -> Result<Arc<Self>> {
        let mut writer = RunWriter::new(store);
        keys.into_iter().try_for_each(|key| writer.push(key))?;
        writer.finish()
    }

    pub fn is_in_memory(&self) -> bool {
        matches!(self.body, Body::Memory(_))
    }

    /// Makes it durable, and gives all that it takes to [open](Self::open) it again.
    pub fn describe(&self) -> Result<Vec<u8>> {
        let body = match &self.body {
            Body::Memory(bytes) => StoredBody::Inline(bytes.clone()),
            Body::File(name, file) => file.sync().map(|()| StoredBody::File(name.to_string()))?,
        };
        Ok(postcard::to_stdvec(&(self.keys, &self.pages, body)).expect("it is plain data"))
    }

    pub fn open(store: &RunStore, description: &[u8]) -> Result<Arc<Self>> {
        let (keys, pages, body): (u64, Vec<Page>, _) =
            postcard::from_bytes(description).map_err(|_| damaged())?;
        let (size_bytes, body) = match body {
            StoredBody::Inline(bytes) => (bytes.len() as u64, Body::Memory(bytes)),
            StoredBody::File(name) if name.bytes().all(|it| it.is_ascii_hexdigit()) => {
                let (name, path) = store.name(name);
                let file = store.host.open(&path)?;
                (file.size()?, Body::File(name, file))
            }
            StoredBody::File(_) => return Err(damaged()),
        };
        let is_sound = pages.iter().map(|page| page.end).chain([size_bytes]).is_sorted()
            && keys.div_ceil(KEYS_A_PAGE as u64) == pages.len() as u64;
        is_sound.then(|| Self::new(store, keys, pages, body)).ok_or_else(damaged)
    }

    pub fn cursor(&self) -> Cursor<'_> {
        Cursor { run: self, next_page: 0, keys: Vec::new(), passed: 0 }
    }

    fn page(&self, nth: usize) -> Result<Vec<PlacedKey>> {
        let start = nth.checked_sub(1).map_or(0, |before| self.pages[before].end);
        let Page { end, checksum, .. } = self.pages[nth];
        let bytes = match &self.body {
            Body::Memory(bytes) => bytes.slice(start as usize..end as usize),
            Body::File(_, file) => {
                file.read_at(start, (end - start) as usize).map_err(|_| damaged())?
            }
        };
        if xxh3_64(&bytes) == checksum { Reader::new(&bytes).key_page() } else { Err(damaged()) }
    }
}

fn damaged() -> Error {
    Error::corrupt("a file of a key directory is damaged")
}

/// Goes through a run in order, and reads only the pages that it must.
pub struct Cursor<'a> {
    run: &'a Run,
    next_page: usize,
    keys: Vec<PlacedKey>,
    passed: usize,
}

impl Cursor<'_> {
    /// Passes all keys below a fingerprint, and gives that of the next.
    pub fn seek(&mut self, least: u64) -> Result<Option<u64>> {
        loop {
            match self.keys[self.passed..] {
                [(next, _), ..] if least <= next => return Ok(Some(next)),
                [.., (last, _)] if least <= last => {
                    self.passed += self.keys[self.passed..].partition_point(|it| it.0 < least);
                }
                _ => {
                    let pages = &self.run.pages[self.next_page..];
                    self.next_page += pages.partition_point(|it| it.last_fingerprint < least);
                    if self.next_page == self.run.pages.len() {
                        return Ok(None);
                    }
                    (self.keys, self.passed) = (self.run.page(self.next_page)?, 0);
                    self.next_page += 1;
                }
            }
        }
    }

    /// Passes all keys through a fingerprint, and lists those that have it.
    pub fn take(&mut self, fingerprint: u64, found: &mut Vec<PlacedKey>) -> Result<()> {
        while self.seek(fingerprint)? == Some(fingerprint) {
            found.push(self.keys[self.passed]);
            self.passed += 1;
        }
        Ok(())
    }
}

/// Makes a run of keys that come in order. It may block.
pub struct RunWriter<'a> {
    store: &'a RunStore,
    keys: u64,
    page: Vec<PlacedKey>,
    pages: Vec<Page>,
    unwritten: Vec<u8>,
    written_bytes: u64,
    file: Option<(Arc<String>, Arc<dyn File>)>,
}

impl<'a> RunWriter<'a> {
    pub fn new(store: &'a RunStore) -> Self {
        let (page, pages, unwritten) = Default::default();
        Self { store, keys: 0, page, pages, unwritten, written_bytes: 0, file: None }
    }

    pub fn push(&mut self, key: PlacedKey) -> Result<()> {
        self.page.push(key);
        if self.page.len() == KEYS_A_PAGE {
            self.end_page();
            if self.unwritten.len() > LARGEST_IN_MEMORY_BYTES {
                self.write()?;
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Arc<Run>> {
        self.end_page();
        if self.file.is_some() || !self.store.fits_memory(self.unwritten.len()) {
            self.write()?;
        }
        let body = match self.file {
            Some((name, file)) => Body::File(name, file),
            None => Body::Memory(self.unwritten.into_boxed_slice().into()),
        };
        Ok(Run::new(self.store, self.keys, self.pages, body))
    }

    fn end_page(&mut self) {
        let Some(&(last_fingerprint, _)) = self.page.last() else { return };
        let mut out = Writer::new();
        out.key_page(&self.page);
        let bytes = out.into_bytes();
        self.unwritten.extend_from_slice(&bytes);
        let end = self.written_bytes + self.unwritten.len() as u64;
        self.pages.push(Page { last_fingerprint, end, checksum: xxh3_64(&bytes) });
        self.keys += self.page.len() as u64;
        self.page.clear();
    }

    fn write(&mut self) -> Result<()> {
        let file = self.file.take().map_or_else(|| self.store.create(), Ok)?;
        self.file.insert(file).1.write_at(self.written_bytes, &self.unwritten)?;
        self.written_bytes += self.unwritten.len() as u64;
        self.unwritten.clear();
        Ok(())
    }
}
