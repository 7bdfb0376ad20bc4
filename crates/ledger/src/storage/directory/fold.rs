//! The upkeep of the directories, which each replica does in its sweeps: it merges runs, and folds a journal
//! into the pages once most of it is outdated, or has traces of erased keys.
//!
//! The pages are written in steps, each with the layout that fits them, and the journal is deleted last.
//! So a fold that is cut short leaves changes in both places, and the next one folds them again.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_model::{KeyFingerprint, Result, Snapshot, TableId, Version};

use super::{
    buffer::{Buffer, Freshness},
    page::{Layout, Page},
    run::{Run, merged},
    run_files::{Place, due_to_merge, end_of},
};
use crate::storage::{View, Writes, decode, encode, keys};

/// A fold rewrites every page, so it waits until the journal has so many changes for each key.
const FOLD_AT_CHANGES_A_KEY: u64 = 2;
/// Version 11 holds a whole journal in memory, so beside it there is only one change for so many keys.
const KEYS_A_CHANGE_IN_VERSION_11: u64 = 8;
const FEWEST_CHANGES_TO_FOLD: u64 = 1024;
const STEP_BYTES: usize = 256 << 10;
/// The index is flushed by whoever fills its memory, which had better be a fold than the log.
const STEPS_A_SYNC: usize = 32;

impl View {
    /// Whether [`Self::tend_directories`] has work to do. It does not block.
    pub(in crate::storage) fn directories_need_tending(&self) -> bool {
        let Some(buffers) = self.directories.buffers.try_lock() else { return false };
        let (buffers, tables) = (buffers.all(), &self.head.state.ownership.0);
        let is_due = |(table, it): (_, &Buffer)| match tables.contains_key(table) {
            true => due_to_merge(&it.runs).is_some() || self.is_worth_folding(it),
            false => it.keys_and_unfolded().0 > 0,
        };
        tables.keys().any(|table| !buffers.contains_key(table)) || buffers.iter().any(is_due)
    }

    fn is_worth_folding(&self, buffer: &Buffer) -> bool {
        let (keys, unfolded) = buffer.keys_and_unfolded();
        let most = match self.head.state.membership.version.has(Version::V12) {
            true => keys * FOLD_AT_CHANGES_A_KEY,
            false => keys / KEYS_A_CHANGE_IN_VERSION_11,
        };
        unfolded >= most.max(FEWEST_CHANGES_TO_FOLD)
    }

    /// Does the upkeep that is due. No replay may begin before this view, and one runs at a time.
    pub(in crate::storage) fn tend_directories(&self) -> Result<()> {
        for &table in self.head.state.ownership.0.keys() {
            match self.with_buffer(table, Freshness::AtLeast, |it| self.is_worth_folding(it))? {
                true => self.fold_directory(table)?,
                false => self.with_sound_runs(table, || self.merge_runs(table))?,
            }
        }
        self.remove_unused_runs()
    }

    /// Later runs than this view are left out, since a restart could not use a file with their changes.
    fn merge_runs(&self, table: TableId) -> Result<()> {
        let mut runs = self.with_buffer(table, Freshness::AtLeast, |it| it.runs.clone())?;
        runs.retain(|run| run.span().through <= self.head.snapshot());
        if let Some((old, new)) = self.directories.files.merge_due(table, &runs)? {
            let mut buffers = self.directories.buffers.lock();
            if let Some(mut buffer) = buffers.remove(table) {
                buffer.replace(&old, new);
                buffers.insert(table, buffer, &self.directories.files);
            }
        }
        Ok(())
    }

    fn remove_unused_runs(&self) -> Result<()> {
        let mut buffers = self.directories.buffers.lock();
        buffers.retain(|table| self.head.state.ownership.0.contains_key(&table));
        let used =
            buffers.all().values().flat_map(|it| &it.runs).filter_map(|run| run.path()).collect();
        self.directories.files.remove_all_but(&used)
    }

    /// Folds a table's journal through this view, before which no replay may begin. One fold runs at a time.
    pub(in crate::storage) fn fold_directory(&self, table: TableId) -> Result<()> {
        let (run, mut layout) = self.with_sound_runs(table, || {
            let run = self.whole_directory(table)?;
            self.rewrite_pages(table, &run).map(|layout| (run, layout))
        })?;
        layout.folded = layout.folded.max(self.head.snapshot());
        let journal = self.directory_journal(table, Snapshot::EMPTY);
        let deletions = journal.map(|it| Ok((keys::directory_journal(table, it?.0), None)));
        let writes = with_layout(table, layout, deletions.collect::<Result<_>>()?);

        let mut buffers = self.directories.buffers.lock();
        // After an error the writes may have taken effect or not, so the layout must be read again.
        buffers.remove(table);
        self.index.write(writes)?;
        buffers.insert(table, Buffer::after(vec![run]), &self.directories.files);
        Ok(())
    }

    /// One run of all keys, as of exactly this view.
    fn whole_directory(&self, table: TableId) -> Result<Arc<Run>> {
        let mut runs = self.with_buffer(table, Freshness::AtLeast, |it| it.runs.clone())?;
        runs.retain(|run| run.span().through <= self.head.snapshot());
        let runs = match end_of(&runs) < self.directory_layout(table)?.folded {
            true => self.with_buffer(table, Freshness::Exactly, Buffer::all_runs)?,
            false => self.read_journal(table, Buffer::after(runs), false)?.all_runs(),
        };
        self.directories.files.merge(table, &runs?, 0, Place::BySize)
    }

    fn rewrite_pages(&self, table: TableId, run: &Arc<Run>) -> Result<Layout> {
        let mut layout = self.directory_layout(table)?;
        layout.make_room(run.keys());
        let (mut chunks, mut claims, mut read) =
            (merged(std::slice::from_ref(run), 0), Vec::new(), 0);
        let (mut writes, mut step_bytes, mut steps, mut next) = (Writes::new(), 0, 0, 0);
        while next < Layout::END {
            let first = next;
            next = layout.page_of(KeyFingerprint(first)).end;
            while read < next {
                let Some((chunk, end)) = chunks.next().transpose()? else { break };
                claims.extend(chunk.into_changes());
                read = end;
            }
            let count = claims.partition_point(|(key, _)| key.0 < next);
            let of_page = Vec::from_iter(claims.drain(..count));
            let old = self.index.get(&keys::directory_page(table, first))?;
            let old = old.map_or(Ok(Page::default()), |it| Page::decode(&it))?.into_changes();
            if old == of_page && !layout.awaits_split(first) {
                continue;
            }
            layout.keys = layout.keys.saturating_sub(old.len() as u64) + of_page.len() as u64;
            layout.reach(next);

            writes.insert(keys::directory_page(table, first), None);
            for page in of_page.chunk_by(|one, next| layout.page_of(one.0).contains(&next.0.0)) {
                let (start, bytes) = (layout.page_of(page[0].0).start, Page::of(page).encode());
                step_bytes += bytes.len();
                writes.insert(keys::directory_page(table, start), Some(bytes));
            }
            if step_bytes >= STEP_BYTES {
                self.index.write(with_layout(table, layout, std::mem::take(&mut writes)))?;
                (step_bytes, steps) = (0, steps + 1);
                if steps % STEPS_A_SYNC == 0 {
                    self.index.sync()?;
                }
            }
        }
        self.index.write(with_layout(table, layout, writes)).map(|()| layout)
    }

    /// The snapshot through which the files of the index have no trace of a table's vacated keys.
    pub fn purged_through(&self, table: TableId) -> Result<Snapshot> {
        let (ownership, purged) = (self.head.state.ownership.0.get(&table), self.last_purge()?);
        let has_traces = ownership.is_some_and(|it| purged < it.vacated_at);
        Ok(if has_traces { purged } else { self.head.snapshot() })
    }

    /// Whether an erasure waits for a purge. Keys that have only expired call for none.
    pub(in crate::storage) fn needs_purge(&self) -> Result<bool> {
        let (state, purged) = (&self.head.state, self.last_purge()?);
        Ok(state.ownership.0.iter().any(|(&table, ownership)| {
            let erasing = state.removals.of(table).and_then(|it| it.log_erasing);
            purged < ownership.vacated_at && Some(purged) < erasing
        }))
    }

    fn last_purge(&self) -> Result<Snapshot> {
        self.index.get(keys::PURGED)?.map_or(Ok(Snapshot::EMPTY), |bytes| decode(&bytes))
    }

    /// Leaves no trace of the keys that were vacated by this view, before which no replay may begin.
    pub(in crate::storage) fn purge_directory(&self) -> Result<()> {
        let purged = self.last_purge()?;
        let mut vacated = self.head.state.ownership.0.iter().filter(|it| purged < it.1.vacated_at);
        vacated.try_for_each(|(&table, _)| self.fold_directory(table))?;
        self.remove_unused_runs()?;
        self.index.purge()?;
        let through = encode(&self.head.snapshot()).into();
        self.index.write([(Bytes::from_static(keys::PURGED), Some(through))].into())
    }
}

fn with_layout(table: TableId, layout: Layout, mut writes: Writes) -> Writes {
    writes.insert(keys::directory_layout(table), Some(encode(&layout).into()));
    writes
}
