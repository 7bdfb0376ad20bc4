//! The [buffers](super::buffer) of all tables, within one budget.
//!
//! When it is full, whatever is largest and has been idle longest gives way: a buffer is spilled to a file, or
//! a run loses its filter. What stays is where each page of a file begins, which takes about a bit a key.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use tallyfold_model::TableId;

use super::{buffer::Buffer, run_files::RunFiles};

/// So much of a full budget is freed at once, since that takes a pass over all tables.
const FREED_ONE_IN: u64 = 8;

#[derive(Default)]
pub struct Buffers {
    all: BTreeMap<TableId, Buffer>,
    /// What their [`Buffer::bytes`] add up to.
    bytes: u64,
    /// What the disk did not take at the last try. The next is not made until more has come.
    overdrawn_bytes: u64,
}

/// Something that takes memory and need not.
#[derive(Clone, Copy)]
enum Evictable {
    Changes,
    Filters,
}

impl Buffers {
    pub fn all(&self) -> &BTreeMap<TableId, Buffer> {
        &self.all
    }

    pub fn remove(&mut self, table: TableId) -> Option<Buffer> {
        self.all.remove(&table).inspect(|buffer| self.bytes -= buffer.bytes())
    }

    pub fn retain(&mut self, is_kept: impl Fn(TableId) -> bool) {
        self.all.retain(|&table, _| is_kept(table));
        self.bytes = self.all.values().map(Buffer::bytes).sum();
    }

    /// Takes a table's buffer, and makes room for it.
    pub fn insert(&mut self, table: TableId, buffer: Buffer, files: &RunFiles) {
        self.remove(table);
        self.bytes += buffer.bytes();
        self.all.insert(table, buffer);
        if self.bytes <= files.budget_bytes {
            self.overdrawn_bytes = 0;
        } else if self.bytes - files.budget_bytes > self.overdrawn_bytes {
            let goal_bytes = files.budget_bytes - files.budget_bytes / FREED_ONE_IN;
            self.evict_down_to(goal_bytes, files);
            self.overdrawn_bytes = self.bytes.saturating_sub(goal_bytes);
        }
    }

    fn evict_down_to(&mut self, goal_bytes: u64, files: &RunFiles) {
        let now = self.all.values().map(|it| it.changed.0).max().unwrap_or(0);
        let mut candidates = Vec::new();
        for (&table, buffer) in &self.all {
            let (unwritten, idle) = (buffer.unwritten_bytes(), now - buffer.changed.0 + 1);
            let both =
                [(Evictable::Changes, unwritten), (Evictable::Filters, buffer.bytes() - unwritten)];
            let both = both.into_iter().filter(|&(_, bytes)| bytes > 0);
            candidates.extend(both.map(|(what, bytes)| (bytes.saturating_mul(idle), table, what)));
        }
        candidates.sort_by_key(|&(weight, ..)| Reverse(weight));
        for (_, table, what) in candidates {
            let is_needed = self.bytes > goal_bytes;
            let Some(buffer) = self.all.get_mut(&table).filter(|_| is_needed) else { break };
            self.bytes -= buffer.bytes();
            match what {
                Evictable::Changes => {
                    if let Err(error) = buffer.spill(table, files) {
                        tracing::debug!("a key directory stays in memory: {}", error.for_log());
                    }
                }
                Evictable::Filters => {
                    let filtered = buffer.runs.iter_mut().filter(|run| run.filter_bytes() > 0);
                    filtered.for_each(|run| *run = Arc::new(run.without_filter()));
                }
            }
            self.bytes += buffer.bytes();
        }
    }
}
