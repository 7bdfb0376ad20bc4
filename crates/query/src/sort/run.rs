//! A sorted run: pages in memory, or compressed in a spill file.

use std::{collections::VecDeque, sync::Arc};

use tallyfold_codec::{Reader, Writer};
use tallyfold_host::{File, Host};
use tallyfold_model::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::Page;
use crate::spill;

pub enum SortedRun {
    InMemory(VecDeque<Page>),
    Spilled(Arc<dyn File>, VecDeque<StoredPage>),
}

pub struct StoredPage {
    offset: u64,
    bytes: usize,
    checksum: u64,
}

/// Writes runs to a file that is made when it is first needed.
pub struct RunWriter {
    host: Host,
    file: Option<Arc<dyn File>>,
    file_bytes: u64,
    /// Those of the run in hand.
    pages: VecDeque<StoredPage>,
}

impl RunWriter {
    pub fn new(host: Host) -> Self {
        Self { host, file: None, file_bytes: 0, pages: VecDeque::new() }
    }

    pub fn write(&mut self, page: &Page) -> Result<()> {
        let mut plain = Writer::new();
        page.rows().for_each(|row| plain.bytes(row));
        let stored = lz4_flex::compress_prepend_size(&plain.into_bytes());
        let offset = self.file_bytes;
        self.file()?.write_at(offset, &stored)?;
        self.file_bytes += stored.len() as u64;
        self.pages.push_back(StoredPage {
            offset,
            bytes: stored.len(),
            checksum: xxh3_64(&stored),
        });
        Ok(())
    }

    /// The pages that have been written since the last call.
    pub fn end_run(&mut self) -> Result<SortedRun> {
        Ok(SortedRun::Spilled(self.file()?.clone(), std::mem::take(&mut self.pages)))
    }

    fn file(&mut self) -> Result<&Arc<dyn File>> {
        let file = self.file.take().map_or_else(|| spill::create(&self.host), Ok)?;
        Ok(self.file.insert(file))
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
    fn read(&self, file: &dyn File) -> Result<Page> {
        // The rows themselves are sound, so another replica can do better.
        let damaged = || Error::unavailable("rows that were spilled have been damaged");
        let stored = file.read_at(self.offset, self.bytes)?;
        if xxh3_64(&stored) != self.checksum {
            return Err(damaged());
        }
        let plain = lz4_flex::decompress_size_prepended(&stored).map_err(|_| damaged())?;
        let mut rows = Reader::new(&plain);
        let mut page = Page::default();
        while rows.remaining() > 0 {
            page.push(rows.bytes()?);
        }
        Ok(page)
    }
}
