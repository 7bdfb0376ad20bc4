//! Groups on disk: sorted runs, cut into pages, from which any slice can be read back.
//!
//! Each time a fold fills its share of memory, its groups become a run and it starts afresh. A key
//! may so be in several runs. They are merged only a slice at a time.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::{File, Host};
use tallyfold_model::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    fold::{Cells, Selection},
    memory::Memory,
    slice::{Sample, Slice, sort_keys},
    spill,
    worker::folder::Folder,
};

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
    pub fn create(host: &Host) -> Result<Self> {
        let file = spill::create(host)?;
        Ok(Self { file, file_bytes: 0, runs: Vec::new(), samples: Vec::new() })
    }

    /// About the memory that the groups of all runs took.
    pub fn bytes(&self) -> usize {
        Sample::total_bytes(&self.samples) as usize
    }

    pub fn write(&mut self, cells: &Cells, salt: u64) -> Result<()> {
        let groups = cells.keys().sorted();
        let sizes: Vec<usize> = groups.iter().map(|&group| cells.bytes_of(group)).collect();
        self.samples.push(Sample::draw(&sizes, salt, |places| {
            cells.keys().columns(&places.iter().map(|&at| groups[at]).collect::<Vec<_>>())
        })?);

        // A small group is kept as its rows, so that it can still be sent as those.
        let is_small = |group: &usize| cells.is_small(*group, u32::MAX);
        let rows = cells.rows_of(&groups.iter().copied().filter(is_small).collect::<Vec<_>>())?;
        let (mut pages, mut start, mut page_bytes, mut first_row) = (Vec::new(), 0, 0, 0);
        for end in 1..=groups.len() {
            page_bytes += sizes[end - 1];
            if end - start < PAGE_GROUPS && page_bytes < PAGE_BYTES && end < groups.len() {
                continue;
            }
            let (small, hot): (Vec<_>, Vec<_>) =
                groups[start..end].iter().copied().partition(is_small);
            let count: u32 = small.iter().filter_map(|&group| cells.tail()?.rows_in(group)).sum();
            let rows: Vec<_> = rows.iter().map(|it| it.slice(first_row, count as usize)).collect();
            let mut out = Writer::for_scans();
            cells.write(&hot, &mut out)?;
            Selection::write_input(&rows, &mut out)?;
            pages.push(self.append(cells, [groups[start], groups[end - 1]], out)?);
            (start, page_bytes, first_row) = (end, 0, first_row + count as usize);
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
                read_page(&mut cells, folder, slice, Reader::new(&bytes))?;
                memory.check_slice(cells.heap_bytes())?;
            }
        }
        Ok(cells)
    }
}

fn read_page(cells: &mut Cells, folder: &Folder, slice: &Slice, mut page: Reader) -> Result<()> {
    let (types, selection) = (&folder.plan.types, &folder.plan.selection);
    cells.read(types, &mut page, |keys| slice.pick(keys))?;
    let rows = selection.read_input(&mut page)?;
    if rows.num_rows() > 0 {
        let picked = slice.pick(&selection.apply(&rows)?.columns[..types.keys.len()])?;
        // The rows are in the order of their keys, so those of a slice lie together.
        folder
            .add_kept_rows(cells, &rows.slice(picked.first().map_or(0, |&at| at), picked.len()))?;
    }
    Ok(())
}
