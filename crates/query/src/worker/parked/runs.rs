//! Groups on disk: sorted runs, cut into pages, from which any slice can be read back.
//!
//! Each time a fold fills its share of memory, its groups become a run and it starts afresh. A key
//! may so be in several runs. They are never merged as a whole, only slice by slice as asked for.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::{File, Host};
use tallyfold_model::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    fold::Cells,
    memory::Memory,
    slice::{Sample, Slice, sort_keys},
    worker::folder::Folder,
};

/// Nothing in it outlives its process, so it has no format to keep.
pub const FOLDER: &str = "spill";
/// A slice reads a page too many from each run, so pages are small.
const PAGE_GROUPS: usize = 256;
const PAGE_BYTES: usize = 256 << 10;

pub struct Runs {
    file: Arc<dyn File>,
    file_bytes: u64,
    runs: Vec<Vec<Page>>,
    /// One for each run.
    pub samples: Vec<Sample>,
}

struct Page {
    /// Sort keys.
    first: Bytes,
    last: Bytes,
    offset: u64,
    bytes: usize,
    checksum: u64,
}

impl Runs {
    /// The file has no name, so its space comes back when it is closed, even by a crash.
    pub fn create(host: &Host) -> Result<Self> {
        let path = format!("{FOLDER}/{:016x}", host.random());
        let file = host.create(&path)?;
        host.remove(&path)?;
        Ok(Self { file, file_bytes: 0, runs: Vec::new(), samples: Vec::new() })
    }

    pub fn write(&mut self, cells: &Cells, salt: u64) -> Result<()> {
        let groups = cells.keys().sorted();
        let sizes: Vec<usize> = groups.iter().map(|&group| cells.bytes_of(group)).collect();
        self.samples.push(Sample::draw(&sizes, salt, |places| {
            cells.keys().columns(&places.iter().map(|&at| groups[at]).collect::<Vec<_>>())
        })?);

        let (mut pages, mut start, mut page_bytes) = (Vec::new(), 0, 0);
        for end in 1..=groups.len() {
            page_bytes += sizes[end - 1];
            if end - start == PAGE_GROUPS || page_bytes >= PAGE_BYTES || end == groups.len() {
                let mut out = Writer::for_scans();
                cells.write(&groups[start..end], &mut out)?;
                pages.push(self.append(cells, [groups[start], groups[end - 1]], out)?);
                (start, page_bytes) = (end, 0);
            }
        }
        self.runs.push(pages);
        Ok(())
    }

    fn append(&mut self, cells: &Cells, ends: [usize; 2], page: Writer) -> Result<Page> {
        let (page, offset) = (page.into_bytes(), self.file_bytes);
        self.file.write_at(offset, &page)?;
        self.file_bytes += page.len() as u64;
        let ends = sort_keys(&cells.keys().columns(&ends)?)?;
        let [first, last] = [0, 1].map(|at| Bytes::copy_from_slice(ends.row(at).data()));
        Ok(Page { first, last, offset, bytes: page.len(), checksum: xxh3_64(&page) })
    }

    /// The groups of a slice, from all runs.
    pub fn read(&self, folder: &Folder, slice: &Slice, memory: &Memory) -> Result<Cells> {
        let mut cells = folder.empty()?;
        for run in &self.runs {
            let pages = &run[run.partition_point(|page| slice.starts_after(&page.last))..];
            for page in pages.iter().take_while(|page| !slice.ends_before(&page.first)) {
                let bytes = self.file.read_at(page.offset, page.bytes)?;
                if xxh3_64(&bytes) != page.checksum {
                    return Err(Error::corrupt("groups that were spilled have been damaged"));
                }
                cells.read(&folder.plan.types, &mut Reader::new(&bytes), |it| slice.pick(it))?;
                memory.check_slice(cells.heap_bytes())?;
            }
        }
        Ok(cells)
    }
}
