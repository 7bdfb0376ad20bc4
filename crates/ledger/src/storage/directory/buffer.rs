//! What is derived from a table's pages and journal: its runs, and a hash table of the newest changes.
//!
//! Each reader brings that up to its own view. If any of it is damaged, it is made again.

use std::sync::Arc;

use parking_lot::MutexGuard;
use rustc_hash::FxHashMap;
use tallyfold_model::{Code, KeyFingerprint, Owners, PartitionId, Result, Snapshot, Span, TableId};

use super::{
    buffers::Buffers,
    page::Page,
    run::{Run, RunWriter},
    run_files::{Place, RunFiles, end_of, keys_in, unfolded_in},
};
use crate::{exceptions::EXCEPTION_BYTES, storage::View};

pub struct Buffer {
    /// They follow each other from the log's start.
    pub runs: Vec<Arc<Run>>,
    /// How far it has read the journal.
    through: Snapshot,
    /// The keys that have changed after the runs and now have a [sole](Owners::sole) owner,
    sole: FxHashMap<u64, PartitionId>,
    /// and the others.
    exceptions: FxHashMap<KeyFingerprint, Option<Owners>>,
    /// How many changes that took.
    unfolded: u64,
    /// The snapshot of the last of all its changes.
    pub changed: Snapshot,
}

/// Whether a reader may be told of changes that are later than its view.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Freshness {
    AtLeast,
    Exactly,
}

impl Buffer {
    pub fn after(runs: Vec<Arc<Run>>) -> Self {
        let (sole, exceptions) = Default::default();
        let through = end_of(&runs);
        Self { through, runs, sole, exceptions, unfolded: 0, changed: through }
    }

    /// `None` if the key has not changed after the runs.
    pub fn get(&self, key: KeyFingerprint) -> Option<Option<Owners>> {
        let sole = self.sole.get(&key.0).map(|&partition| Some(Owners::only(partition)));
        sole.or_else(|| self.exceptions.get(&key).cloned())
    }

    fn newest_keys(&self) -> u64 {
        (self.sole.len() + self.exceptions.len()) as u64
    }

    /// Takes in the next record of the journal.
    fn add(&mut self, at: Snapshot, changes: Page) {
        (self.through, self.changed) = (at, at);
        self.unfolded += changes.len() as u64;
        if !self.exceptions.is_empty() {
            changes.sole.iter().for_each(|it| _ = self.exceptions.remove(&KeyFingerprint(it.0)));
        }
        changes.exceptions.iter().for_each(|(key, _)| _ = self.sole.remove(&key.0));
        self.sole.extend(changes.sole);
        self.exceptions.extend(changes.exceptions);
    }

    /// Makes a run of the newest changes. The hash tables keep their memory, since more are likely to come.
    fn close_run(&mut self) -> Result<()> {
        (self.runs, self.unfolded) = (self.all_runs()?, 0);
        self.sole.clear();
        self.exceptions.clear();
        Ok(())
    }

    /// The memory that its changes take, as far as they are in no file.
    pub fn unwritten_bytes(&self) -> u64 {
        let sole = self.sole.capacity() * (size_of::<(u64, PartitionId)>() + 4);
        let exceptions = self.exceptions.capacity() * EXCEPTION_BYTES;
        (sole + exceptions) as u64 + self.runs.iter().map(|run| run.unwritten_bytes()).sum::<u64>()
    }

    /// The same with the filters of its runs.
    pub fn bytes(&self) -> u64 {
        self.unwritten_bytes() + self.runs.iter().map(|run| run.filter_bytes()).sum::<u64>()
    }

    /// Frees its hash tables, and writes what is in memory to one file. After an error that is left as runs.
    pub fn spill(&mut self, table: TableId, files: &RunFiles) -> Result<()> {
        if self.newest_keys() > 0 {
            self.close_run()?;
        }
        (self.sole, self.exceptions) = Default::default();
        if let Some(first) = self.runs.iter().position(|run| run.path().is_none()) {
            let old = &self.runs[first..];
            let new = files.merge(table, old, unfolded_in(old), Place::File)?;
            self.runs.splice(first.., [new]);
        }
        Ok(())
    }

    /// At least how many keys the table has, and how many changes its journal has.
    pub fn keys_and_unfolded(&self) -> (u64, u64) {
        (keys_in(&self.runs) + self.newest_keys(), unfolded_in(&self.runs) + self.unfolded)
    }

    /// Its runs, and one in memory of the newest changes.
    pub fn all_runs(&self) -> Result<Vec<Arc<Run>>> {
        let mut changes = Page {
            sole: self.sole.iter().map(|(&key, &partition)| (key, partition)).collect(),
            exceptions: self.exceptions.clone().into_iter().collect(),
        };
        changes.sole.sort_unstable_by_key(|it| it.0);
        changes.exceptions.sort_unstable_by_key(|it| it.0);
        let span = Span { after: end_of(&self.runs), through: self.through };
        let mut writer = RunWriter::new(span, (changes.len() as u64, self.unfolded), true, None);
        writer.add(changes)?;
        Ok([self.runs.clone(), vec![Arc::new(writer.finish()?)]].concat())
    }

    /// Puts a run in the place of those that it was merged from, unless they have gone meanwhile.
    pub fn replace(&mut self, old: &[Arc<Run>], new: Arc<Run>) {
        let are_old = |some: &[Arc<Run>]| some.iter().zip(old).all(|(a, b)| Arc::ptr_eq(a, b));
        if let Some(first) = self.runs.windows(old.len()).position(are_old) {
            self.runs.splice(first..first + old.len(), [new]);
        }
    }
}

impl View {
    /// Reads a table's buffer. Nobody else can meanwhile, so runs had better be read afterwards.
    pub(super) fn with_buffer<T>(
        &self,
        table: TableId,
        freshness: Freshness,
        read: impl FnOnce(&Buffer) -> T,
    ) -> Result<T> {
        let (at, mut buffers) = (self.head.snapshot(), self.directories.buffers.lock());
        let is_usable = |it: &Buffer| freshness == Freshness::AtLeast || it.through <= at;
        if let Some(buffer) =
            buffers.all().get(&table).filter(|it| is_usable(it) && at <= it.through)
        {
            return Ok(read(buffer));
        }
        let buffer = match buffers.remove(table).filter(is_usable) {
            Some(buffer) => self.read_journal(table, buffer, false)?,
            None => self.read_journal(table, self.load_buffer(table, &buffers)?, true)?,
        };
        let outcome = read(&buffer);
        buffers.insert(table, buffer, &self.directories.files);
        Ok(outcome)
    }

    /// Reads a table's runs. If one cannot be read, they are made anew and it is tried once more.
    pub(super) fn with_sound_runs<T>(
        &self,
        table: TableId,
        mut read: impl FnMut() -> Result<T>,
    ) -> Result<T> {
        read().or_else(|error| {
            if error.code != Code::Corrupt {
                return Err(error);
            }
            tracing::warn!("the runs of a key directory are made again: {}", error.for_log());
            let mut buffers = self.directories.buffers.lock();
            buffers.remove(table);
            self.directories.files.remove_all(table)?;
            drop(buffers);
            read()
        })
    }

    /// The runs on disk, or else one of the pages, which no fold may change meanwhile.
    fn load_buffer(&self, table: TableId, _locked: &MutexGuard<Buffers>) -> Result<Buffer> {
        let (files, layout) = (&self.directories.files, self.directory_layout(table)?);
        let mut runs = files.load(table, self.head.snapshot().max(layout.folded))?;
        if end_of(&runs) < layout.folded {
            let pages = self.directory_pages(table).map(|it| Page::decode(&it?.1));
            let span = Span { after: Snapshot::EMPTY, through: layout.folded };
            runs = vec![files.write(table, span, (layout.keys, 0), Place::BySize, pages)?];
        }
        Ok(Buffer::after(runs))
    }

    /// Merging is left to sweeps, unless the buffer `is_new`, and all of the journal may be before it.
    pub(super) fn read_journal(
        &self,
        table: TableId,
        mut buffer: Buffer,
        is_new: bool,
    ) -> Result<Buffer> {
        let files = &self.directories.files;
        for record in self.directory_journal(table, buffer.through) {
            let (at, bytes) = record?;
            buffer.add(at, Page::decode(&bytes)?);
            if buffer.newest_keys() >= files.buffered_keys() {
                buffer.close_run()?;
                if is_new && let Some((old, new)) = files.merge_due(table, &buffer.runs)? {
                    buffer.replace(&old, new);
                    old.iter().try_for_each(|run| files.remove(run))?;
                }
            }
        }
        buffer.through = buffer.through.max(self.head.snapshot());
        Ok(buffer)
    }
}
