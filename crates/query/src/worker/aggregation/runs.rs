//! The runs of one aggregation, from which any range of keys can be read back as a table.
//!
//! Several cores add runs at once. A key may be in any number of them. They stay in memory while the pool
//! has plenty, and otherwise go to one file.

use std::{
    iter, mem,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use arrow::array::ArrayRef;
use bytes::Bytes;
use parking_lot::RwLock;
use tallyfold_host::{File, spill};
use tallyfold_model::{Code, Result};

use super::run::{Run, RunTerms};
use crate::{
    fold::{Cells, Merge, RowFolding},
    memory::Grant,
    slice::{Sample, Slice},
    tree::Tree,
    tuning::shuffle::{
        KEYS_PER_SAMPLE, LARGEST_SORTED_GROUP_BYTES, SLICES_FOR_LONG_CUTS, SLICES_PER_RUN,
    },
    worker::{export::Export, folder::Folder},
};

/// To find out that fewer runs have no keys in common would cost too large a part of reading them all.
const FEWEST_CONDENSED: usize = 4;

pub struct Runs {
    tree: Tree,
    folder: Folder,
    stored: RwLock<Stored>,
    /// The tables that are read back keep the rows of no larger groups than this.
    most_kept_rows: AtomicU32,
}

struct Stored {
    runs: Vec<(Run, Place)>,
    file: Option<Arc<dyn File>>,
    file_bytes: u64,
    /// For the runs that are in memory. `None` once they must all be on disk.
    grant: Option<Grant>,
}

enum Place {
    Memory(Bytes),
    /// From this offset of the file on.
    Disk(Arc<dyn File>, u64),
}

impl Runs {
    pub fn new(tree: &Tree, folder: &Folder) -> Self {
        let grant = Some(tree.memory.grant());
        let stored = Stored { runs: Vec::new(), file: None, file_bytes: 0, grant };
        Self {
            tree: tree.clone(),
            folder: folder.clone(),
            stored: RwLock::new(stored),
            most_kept_rows: u32::MAX.into(),
        }
    }

    pub fn samples(&self) -> Vec<Sample> {
        self.stored.read().runs.iter().map(|(run, _)| run.sample.clone()).collect()
    }

    /// About the memory that the groups would take, if no two runs had a key in common.
    pub fn bytes(&self) -> usize {
        Sample::total_bytes(self.stored.read().runs.iter().map(|(run, _)| &run.sample)) as usize
    }

    /// All keys, in ranges of the usual size.
    pub fn ranges(&self) -> Vec<Slice> {
        Slice::tile(&self.samples(), self.bytes().div_ceil(self.tree.config.slice_bytes).max(1))
    }

    /// Adds a table's groups. A small one is kept as its rows, so that it can still be sent as those.
    pub fn add_table(&self, cells: &Cells) -> Result<()> {
        let mut groups = cells.keys().sorted();
        if cells.tail().is_some() && cells.heap_bytes() <= LARGEST_SORTED_GROUP_BYTES * groups.len()
        {
            let small = Vec::from_iter(groups.extract_if(.., |it| cells.is_small(*it, u32::MAX)));
            if !small.is_empty() {
                self.add_rows(
                    &self.folder.plan.rows.of_sources(&cells.rows_of(&small)?)?,
                    small.len(),
                )?;
            }
        }
        match groups.is_empty() {
            true => Ok(()),
            false => self.add(Run::of_groups(cells, &groups, self.terms())?),
        }
    }

    /// Adds one or more rows in the plan's layout, which are in the order of their keys and have so many.
    pub fn add_rows(&self, rows: &[ArrayRef], groups: usize) -> Result<()> {
        let states_bytes = self.folder.empty()?.empty_group_bytes();
        self.add(Run::of_rows(&self.folder.plan, rows, (groups, states_bytes), self.terms())?)
    }

    /// Notes that groups of more rows than this are better sent as states.
    pub fn keep_rows_up_to(&self, most_rows: u32) {
        self.most_kept_rows.fetch_min(most_rows, Relaxed);
    }

    /// How many groups there would be, if no two runs had a key in common.
    fn groups(&self) -> usize {
        self.stored.read().runs.iter().map(|(run, _)| run.groups).sum()
    }

    fn terms(&self) -> RunTerms {
        let earlier_ranges = self.bytes() / self.tree.config.slice_bytes;
        let taken = self.stored.read().runs.iter().map(|(run, _)| run.extra_bytes).sum();
        let left = (SLICES_FOR_LONG_CUTS * self.tree.config.slice_bytes).saturating_sub(taken);
        RunTerms {
            // A run of long keys has fewer ends of pages than keys in a full sample.
            extra_bytes: left / (2 * KEYS_PER_SAMPLE),
            earlier_ranges,
            earlier_runs: self.stored.read().runs.len(),
            slice_bytes: self.tree.config.slice_bytes,
            salt: self.tree.host.random(),
        }
    }

    fn add(&self, (run, bytes): (Run, Vec<u8>)) -> Result<()> {
        let mut stored = self.stored.write();
        stored.runs.push((run, Place::Memory(bytes.into())));
        let held = stored.runs.iter().map(|(_, place)| match place {
            Place::Memory(bytes) => bytes.len(),
            Place::Disk(..) => 0,
        });
        if stored.grant.as_ref().is_some_and(|grant| grant.resize_modestly(held.sum())) {
            return Ok(());
        }
        drop(stored);
        self.spill()
    }

    /// Moves these runs and all later ones to the disk. It blocks.
    pub fn spill(&self) -> Result<()> {
        let Stored { runs, file, file_bytes, grant } = &mut *self.stored.write();
        let file = file.insert(file.clone().map_or_else(|| spill::create(&self.tree.host), Ok)?);
        for (_, place) in runs {
            if let Place::Memory(bytes) = place {
                file.write_at(*file_bytes, bytes)?;
                let start = mem::replace(file_bytes, *file_bytes + bytes.len() as u64);
                *place = Place::Disk(file.clone(), start);
            }
        }
        *grant = None;
        Ok(())
    }

    /// Lets go of all runs.
    pub fn clear(&self) {
        *self.stored.write() = Stored { runs: Vec::new(), file: None, file_bytes: 0, grant: None };
    }

    /// The groups of a range, from all runs. It blocks.
    pub fn read(&self, range: &Slice) -> Result<Cells> {
        let Self { tree, folder, stored, .. } = self;
        let numbered = |state, values| folder.numbered(state, values);
        let folding = RowFolding { layout: &folder.plan.rows, numbered: &numbered };
        let stored = stored.read();
        let empty = || {
            let mut cells = folder.empty()?;
            cells.limit_tail(self.most_kept_rows.load(Relaxed)).map(|()| cells)
        };
        let pages = stored.runs.iter().flat_map(|it| it.0.pages_in(range).zip(iter::repeat(it)));
        let (mut pages, mut cells) = (pages.peekable(), empty()?);
        // One turn is enough, unless the runs are very many or a huge group is in all of them.
        while pages.peek().is_some() {
            let mut merge = Merge::default();
            while merge.heap_bytes() <= SLICES_PER_RUN * tree.config.slice_bytes
                && let Some((page, (run, place))) = pages.next()
            {
                let bytes = match place {
                    Place::Memory(bytes) => bytes.slice(page.place.clone()),
                    Place::Disk(file, start) => {
                        file.read_at(start + page.place.start as u64, page.place.len())?
                    }
                };
                run.read((page, &bytes), &folder.plan, &cells, &mut merge)?;
            }
            cells.absorb(merge.finish(empty, &folding, range)?.0)?;
            tree.memory.check_slice(cells.heap_bytes())?;
        }
        Ok(cells)
    }

    /// The same groups on disk with each key once, unless that is seen not to halve them. Keys that recur in
    /// every run would make the ranges many times too many, and each range reads from every run.
    pub async fn condensed(
        self: Arc<Self>,
        export: &Arc<Export>,
        note_progress: impl Fn(),
    ) -> Result<Arc<Self>> {
        let ranges = self.ranges();
        if self.stored.read().runs.len().min(ranges.len() / SLICES_PER_RUN) < FEWEST_CONDENSED {
            return Ok(self);
        }
        let condensed = Arc::new(Self::new(&self.tree, &self.folder));
        condensed.stored.write().grant = None;
        let (share_bytes, share_groups) =
            (self.bytes() / ranges.len(), self.groups() / ranges.len());
        for (done, range) in (1..).zip(ranges) {
            let (from, into, export) = (self.clone(), condensed.clone(), export.clone());
            let step = move || {
                let mut cells = from.read(&range)?;
                export.trim_tail(&mut cells)?;
                into.add_table(&cells)
            };
            match self.tree.shuffle_step(share_bytes, step).await {
                Err(error) if error.code == Code::TooLarge => return Ok(self),
                written => written?,
            }
            note_progress();
            if 2 * condensed.bytes() > done * share_bytes
                || 2 * condensed.groups() > done * share_groups
            {
                return Ok(self);
            }
        }
        Ok(condensed)
    }
}
