//! Folds a directory's journal into its pages. Each replica does that when it sees fit.
//!
//! The pages are written in steps, each with the layout that fits them, and the journal is deleted last.
//! So a fold that is cut short leaves changes in both places, and the next one folds them again.

use bytes::Bytes;
use tallyfold_model::{KeyFingerprint, Result, Snapshot, TableId};

use super::{
    buffer::{BYTES_A_KEY, Buffer},
    page::{Change, Layout, Page, overlay},
};
use crate::storage::{View, Writes, decode, encode, keys};

/// A fold rewrites nearly every page, so it waits until the journal has one key for so many in them.
const FOLD_AT_ONE_IN: u64 = 8;
const FEWEST_KEYS_TO_FOLD: u64 = 1024;
const STEP_BYTES: usize = 256 << 10;
/// The index is flushed by whoever fills its memory, which had better be a fold than the log.
const STEPS_A_SYNC: usize = 32;

impl View {
    /// The tables whose journals are worth folding, if they may take so much memory between them.
    pub(in crate::storage) fn unfolded_tables(&self, buffer_bytes: u64) -> Vec<TableId> {
        let buffers = self.directories.buffers.lock();
        let all_keys: u64 = buffers.values().map(Buffer::keys).sum();
        let largest = buffers.values().map(Buffer::keys).max();
        let largest = largest.filter(|_| all_keys * BYTES_A_KEY > buffer_bytes);
        let is_due = |&(table, it): &(&TableId, &Buffer)| {
            it.keys() >= FEWEST_KEYS_TO_FOLD.max(it.layout.keys / FOLD_AT_ONE_IN)
                || Some(it.keys()) == largest
                || it.keys() > 0 && !self.head.state.ownership.0.contains_key(table)
        };
        buffers.iter().filter(is_due).map(|(&table, _)| table).collect()
    }

    /// Folds a table's journal through this view, before which no replay may begin. One fold runs at a time.
    pub(in crate::storage) fn fold_directory(&self, table: TableId) -> Result<()> {
        if !self.head.state.ownership.0.contains_key(&table) {
            self.directories.buffers.lock().remove(&table);
            return Ok(());
        }
        let (mut deletions, mut changes) = (Writes::new(), Vec::new());
        for pair in self.directory_journal(table, Snapshot::EMPTY).rev() {
            let (key, bytes) = pair?;
            changes.extend(Page::decode(&bytes)?.into_changes());
            deletions.insert(key, None);
        }
        changes.sort_by_key(|&(key, _)| key);
        changes.dedup_by_key(|&mut (key, _)| key);

        let mut layout = self.rewrite_pages(table, &changes)?;
        drop(changes);
        layout.folded = layout.folded.max(self.head.snapshot());
        self.write_with_layout(table, layout, deletions)
    }

    fn rewrite_pages(&self, table: TableId, mut changes: &[Change]) -> Result<Layout> {
        let mut layout = self.directory_layout(table)?;
        layout.make_room(changes.len() as u64);
        let (mut writes, mut step_bytes, mut steps, mut next) = (Writes::new(), 0, 0, 0);
        while next < Layout::END {
            let first = KeyFingerprint(next);
            next = layout.page_of(first).end;
            let of_page;
            (of_page, changes) = changes.split_at(changes.partition_point(|it| it.0.0 < next));
            if of_page.is_empty() && !layout.awaits_split(first.0) {
                continue;
            }
            let old = self.directory_page(table, layout, first)?.into_changes();
            layout.keys = layout.keys.saturating_sub(old.len() as u64);
            let mut claims = overlay(old, of_page);
            claims.retain(|(_, owners)| owners.is_some());
            layout.keys += claims.len() as u64;
            layout.reach(next);

            writes.insert(keys::directory_page(table, first.0), None);
            for page in claims.chunk_by(|one, next| layout.page_of(one.0).contains(&next.0.0)) {
                let (start, bytes) = (layout.page_of(page[0].0).start, Page::encode(page));
                step_bytes += bytes.len();
                writes.insert(keys::directory_page(table, start), Some(bytes));
            }
            if step_bytes >= STEP_BYTES {
                self.write_with_layout(table, layout, std::mem::take(&mut writes))?;
                (step_bytes, steps) = (0, steps + 1);
                if steps % STEPS_A_SYNC == 0 {
                    self.index.sync()?;
                }
            }
        }
        self.write_with_layout(table, layout, writes).map(|()| layout)
    }

    fn write_with_layout(&self, table: TableId, layout: Layout, mut writes: Writes) -> Result<()> {
        writes.insert(keys::directory_layout(table), Some(encode(&layout).into()));
        let _no_reader_meanwhile = self.directories.folding.write();
        // After an error the writes may have taken effect or not, so the layout must be read again.
        let buffer = self.directories.buffers.lock().remove(&table);
        self.index.write(writes)?;
        if let Some(mut buffer) = buffer.filter(|it| it.layout.folded == layout.folded) {
            buffer.layout = layout;
            self.directories.buffers.lock().insert(table, buffer);
        }
        Ok(())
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
        self.index.purge()?;
        let through = encode(&self.head.snapshot()).into();
        self.index.write([(Bytes::from_static(keys::PURGED), Some(through))].into())
    }
}
