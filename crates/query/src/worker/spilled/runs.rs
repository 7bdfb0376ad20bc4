//! Groups on disk: sorted runs, cut into pages, from which any slice can be read back.
//!
//! Each time a fold fills its share of memory, its groups become a run and it starts afresh. A key
//! may so be in several runs. They are merged only a slice at a time.

use std::{ops::RangeInclusive, sync::Arc};

use arrow::array::ArrayRef;
use bytes::Bytes;
use parking_lot::RwLock;
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::{File, Host};
use tallyfold_model::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    fold::{Cells, Selection},
    memory::Memory,
    plan::GroupPlan,
    slice::{Sample, Slice, shortened, sort_keys},
    spill,
    worker::folder::Folder,
};

/// A slice reads a page too many from each run, so pages get smaller as the runs get more. They are halved
/// each time so many runs have been written.
const PAGE_GROUPS: RangeInclusive<usize> = 512..=4096;
const RUNS_PER_PAGE_SIZE: usize = 8;
const PAGE_BYTES: usize = 256 << 10;

pub struct Runs {
    file: Arc<dyn File>,
    file_bytes: u64,
    /// Where each run begins in the file, and its pages.
    runs: Vec<(u64, Vec<Page>)>,
    /// One for each run.
    pub samples: Vec<Sample>,
    sampled_keys: usize,
}

struct Page {
    /// Sort keys, shortened, or the pages of long keys would take as much memory as disk.
    first: Bytes,
    last: Bytes,
    /// From the start of its run.
    offset: u64,
    bytes: usize,
    checksum: u64,
}

/// A run that has yet to be written. Several cores can each make one, and then take turns at the file.
struct Run {
    bytes: Vec<u8>,
    pages: Vec<Page>,
    sample: Sample,
}

impl Run {
    fn of(cells: &Cells, salt: u64, earlier_runs: usize, sampled_keys: usize) -> Result<Self> {
        let halvings = (earlier_runs / RUNS_PER_PAGE_SIZE) as u32;
        let page_groups = PAGE_GROUPS.end().unbounded_shr(halvings).max(*PAGE_GROUPS.start());
        let groups = cells.keys().sorted();
        // The groups are measured in the order in which they lie in memory.
        let by_number = cells.sizes();
        let sizes = Vec::from_iter(groups.iter().map(|&group| by_number[group]));
        let sample = Sample::draw(&sizes, sampled_keys, salt, |places| {
            cells.keys().columns(&places.iter().map(|&at| groups[at]).collect::<Vec<_>>())
        })?;
        let mut run = Self { bytes: Vec::new(), pages: Vec::new(), sample };

        // A small group is kept as its rows, so that it can still be sent as those.
        let is_small = |group: &usize| cells.is_small(*group, u32::MAX);
        let rows = cells.rows_of(&groups.iter().copied().filter(is_small).collect::<Vec<_>>())?;
        let mut start = 0;
        let mut page_bytes = 0;
        let mut first_row = 0;
        for end in 1..=groups.len() {
            page_bytes += sizes[end - 1];
            if end - start < page_groups && page_bytes < PAGE_BYTES && end < groups.len() {
                continue;
            }
            let (small, hot): (Vec<_>, Vec<_>) =
                groups[start..end].iter().copied().partition(is_small);
            let count: u32 = small.iter().filter_map(|&group| cells.tail()?.rows_in(group)).sum();
            let rows: Vec<_> = rows.iter().map(|it| it.slice(first_row, count as usize)).collect();
            let mut out = Writer::unsent();
            cells.write(&hot, &mut out)?;
            Selection::write_input(&rows, &mut out)?;
            run.push(&cells.keys().columns(&[groups[start], groups[end - 1]])?, &out.into_bytes())?;
            start = end;
            page_bytes = 0;
            first_row += count as usize;
        }
        Ok(run)
    }

    /// `ends` has the page's first key and its last.
    fn push(&mut self, ends: &[ArrayRef], page: &[u8]) -> Result<()> {
        let ends = sort_keys(ends)?;
        let [first, last] = [0, 1].map(|at| shortened(ends.row(at).data()));
        let offset = self.bytes.len() as u64;
        self.pages.push(Page { first, last, offset, bytes: page.len(), checksum: xxh3_64(page) });
        self.bytes.extend_from_slice(page);
        Ok(())
    }
}

impl Runs {
    /// So many keys will be sampled from each run.
    pub fn create(host: &Host, sampled_keys: usize) -> Result<Self> {
        let file = spill::create(host)?;
        Ok(Self { file, file_bytes: 0, runs: Vec::new(), samples: Vec::new(), sampled_keys })
    }

    /// About the memory that the groups of all runs took.
    pub fn bytes(&self) -> usize {
        Sample::total_bytes(&self.samples) as usize
    }

    /// Writes some groups as one more run.
    pub fn add(runs: &RwLock<Self>, cells: &Cells, salt: u64) -> Result<()> {
        let (earlier_runs, sampled_keys) = (runs.read().runs.len(), runs.read().sampled_keys);
        let run = Run::of(cells, salt, earlier_runs, sampled_keys)?;
        runs.write().append(run)
    }

    fn append(&mut self, Run { bytes, pages, sample }: Run) -> Result<()> {
        self.file.write_at(self.file_bytes, &bytes)?;
        self.runs.push((self.file_bytes, pages));
        self.samples.push(sample);
        self.file_bytes += bytes.len() as u64;
        Ok(())
    }

    /// The groups of a slice, from all runs.
    pub fn read(&self, folder: &Folder, slice: &Slice, memory: &Memory) -> Result<Cells> {
        let mut cells = folder.empty()?;
        for (start, run) in &self.runs {
            let pages = &run[run.partition_point(|page| slice.starts_after(&page.last))..];
            for page in pages.iter().take_while(|page| !slice.ends_before(&page.first)) {
                let bytes = self.file.read_at(start + page.offset, page.bytes)?;
                if xxh3_64(&bytes) != page.checksum {
                    return Err(Error::corrupt("groups that were spilled have been damaged"));
                }
                let is_cut = slice.starts_after(&page.first) || slice.ends_before(&page.last);
                read_page(&mut cells, folder, is_cut.then_some(slice), Reader::new(&bytes))?;
                memory.check_slice(cells.heap_bytes())?;
            }
        }
        Ok(cells)
    }
}

/// Merges in a page's groups: all of them, or only those of a slice.
fn read_page(
    cells: &mut Cells,
    folder: &Folder,
    slice: Option<&Slice>,
    mut page: Reader,
) -> Result<()> {
    let GroupPlan { types, selection, .. } = &*folder.plan;
    let pick = |keys: &[ArrayRef]| match slice {
        Some(slice) if !keys[0].is_empty() => slice.pick(keys),
        _ => Ok(Vec::from_iter(0..keys[0].len())),
    };
    cells.read(types, &mut page, pick)?;
    let mut rows = selection.read_input(&mut page)?;
    if rows.num_rows() == 0 {
        return Ok(());
    }
    if let Some(slice) = slice {
        let picked = slice.pick(&selection.apply(&rows)?.columns[..types.keys.len()])?;
        // The rows are in the order of their keys, so those of a slice lie together.
        rows = rows.slice(picked.first().map_or(0, |&at| at), picked.len());
    }
    folder.add_kept_rows(cells, &rows)
}
