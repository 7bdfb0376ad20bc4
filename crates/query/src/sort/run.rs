//! A sorted run: pages in memory, or compressed in a spill file.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::{File, Host, spill};
use tallyfold_model::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::Page;
use crate::tuning::sort::RUN_PAGE_BYTES;

pub enum SortedRun {
    InMemory(VecDeque<Page>),
    Spilled(Arc<dyn File>, VecDeque<StoredPage>),
}

pub struct StoredPage {
    rows: Block,
    spilled: Option<Arc<SpilledRow>>,
}

/// A large row in a spill file, in chunks of [`RUN_PAGE_BYTES`].
pub struct SpilledRow {
    file: Arc<dyn File>,
    chunks: Vec<Block>,
    pub bytes: usize,
}

/// Some bytes of a spill file.
pub struct Block {
    offset: u64,
    bytes: usize,
    checksum: u64,
}

/// Writes runs to a file that is made when it is first needed.
pub struct RunWriter {
    host: Host,
    file: Arc<Mutex<SharedFile>>,
    /// Those of the run in hand.
    pages: VecDeque<StoredPage>,
}

#[derive(Default)]
struct SharedFile {
    file: Option<Arc<dyn File>>,
    bytes: u64,
}

impl RunWriter {
    pub fn new(host: Host) -> Self {
        Self { host, file: Arc::default(), pages: VecDeque::new() }
    }

    /// Another writer of the same file.
    pub fn fork(&self) -> Self {
        Self { host: self.host.clone(), file: self.file.clone(), pages: VecDeque::new() }
    }

    pub fn write(&mut self, page: &Page) -> Result<()> {
        if page.has_large_row() && page.spilled.is_none() {
            let page = page.spill_last_row(self)?;
            return self.write(&page);
        }
        let mut plain = Writer::new();
        page.rows().for_each(|row| plain.bytes(row));
        let rows = self.write_block(&plain.into_bytes())?;
        self.pages.push_back(StoredPage { rows, spilled: page.spilled.clone() });
        Ok(())
    }

    pub fn write_row(&mut self, row: &[u8]) -> Result<SpilledRow> {
        let chunks = row.chunks(RUN_PAGE_BYTES).map(|chunk| self.write_block(chunk));
        let chunks = chunks.collect::<Result<_>>()?;
        Ok(SpilledRow { file: self.file()?, chunks, bytes: row.len() })
    }

    fn write_block(&self, plain: &[u8]) -> Result<Block> {
        self.write_packed(&lz4_flex::compress_prepend_size(plain))
    }

    /// Writes bytes that would hardly shrink.
    pub fn write_packed(&self, stored: &[u8]) -> Result<Block> {
        let file = self.file()?;
        let mut shared = self.file.lock();
        let offset = shared.bytes;
        file.write_at(offset, stored)?;
        shared.bytes += stored.len() as u64;
        Ok(Block { offset, bytes: stored.len(), checksum: xxh3_64(stored) })
    }

    /// The pages that have been written since the last call.
    pub fn end_run(&mut self) -> Result<SortedRun> {
        Ok(SortedRun::Spilled(self.file()?, std::mem::take(&mut self.pages)))
    }

    pub fn file(&self) -> Result<Arc<dyn File>> {
        let mut shared = self.file.lock();
        let file = shared.file.clone().map_or_else(|| spill::create(&self.host), Ok)?;
        Ok(shared.file.insert(file).clone())
    }
}

impl SortedRun {
    pub fn next_page(&mut self) -> Result<Option<Page>> {
        match self {
            Self::InMemory(pages) => Ok(pages.pop_front()),
            Self::Spilled(file, pages) => pages.pop_front().map(|it| it.read(&**file)).transpose(),
        }
    }
}

impl StoredPage {
    fn read(self, file: &dyn File) -> Result<Page> {
        let plain = self.rows.read(file)?;
        let mut rows = Reader::new(&plain);
        let mut page = Page::default();
        while rows.remaining() > 0 {
            page.push(rows.bytes()?);
        }
        page.spilled = self.spilled;
        Ok(page)
    }
}

impl SpilledRow {
    /// Those beyond its end are empty.
    pub fn chunk(&self, number: usize) -> Result<Vec<u8>> {
        self.chunks.get(number).map_or(Ok(Vec::new()), |chunk| chunk.read(&*self.file))
    }

    pub fn read(&self) -> Result<Vec<u8>> {
        let mut row = Vec::with_capacity(self.bytes);
        for chunk in &self.chunks {
            row.extend(chunk.read(&*self.file)?);
        }
        Ok(row)
    }
}

impl Block {
    fn read(&self, file: &dyn File) -> Result<Vec<u8>> {
        lz4_flex::decompress_size_prepended(&self.read_packed(file)?).map_err(|_| damaged())
    }

    pub fn read_packed(&self, file: &dyn File) -> Result<Bytes> {
        let stored = file.read_at(self.offset, self.bytes)?;
        (xxh3_64(&stored) == self.checksum).then_some(stored).ok_or_else(damaged)
    }
}

/// The rows themselves are sound, so another replica can do better.
fn damaged() -> Error {
    Error::unavailable("rows that were spilled have been damaged")
}
