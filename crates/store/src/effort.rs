//! What a keyed shard's resolver and readers have spent, by which bulk rows are paced.

use std::time::Duration;

use tallyfold_host::lock::Mutex;
use tallyfold_model::Snapshot;
use tokio::time::Instant;

/// Dashboards and lookups should not spend longer on one shard, their wait for its resolver included.
const SLOW_READ: Duration = Duration::from_millis(80);

/// Sums since the shard was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    /// The rows that have been resolved.
    pub rows: u64,
    /// Those of the large steps. A small step costs about the same whatever its rows, and says nothing of a row's cost.
    pub bulk_rows: u64,
    /// How long the large steps have taken, with the waits for a core and for the disk.
    pub resolving: Duration,
    /// The snapshot of the newest large batch.
    pub newest_bulk: Snapshot,
    /// When a dashboard or a lookup last read the shard.
    pub last_read: Option<Instant>,
    /// How many of them are waiting for the resolver.
    pub waiting_reads: u32,
    /// How many of those reads were slow.
    pub slow_reads: u64,
}

impl Effort {
    /// The resolver takes fewer corrections in its stride, and a collector's round has fewer rows.
    pub const FEWEST_BULK_ROWS: u32 = 4096;

    pub(crate) fn note_step(&mut self, rows: usize, began: Instant) {
        self.rows += rows as u64;
        if rows >= Self::FEWEST_BULK_ROWS as usize {
            self.bulk_rows += rows as u64;
            self.resolving += began.elapsed();
        }
    }

    pub(crate) fn note_read(&mut self, asked: Instant) {
        let now = *self.last_read.insert(Instant::now());
        self.slow_reads += u64::from(now - asked > SLOW_READ);
    }
}

/// A dashboard or a lookup that waits for the resolver. A shard whose readers are all stalled still has some.
pub(crate) struct WaitingRead<'a>(&'a Mutex<Effort>);

impl<'a> WaitingRead<'a> {
    pub fn of(effort: &'a Mutex<Effort>) -> Self {
        effort.lock().waiting_reads += 1;
        Self(effort)
    }
}

impl Drop for WaitingRead<'_> {
    fn drop(&mut self) {
        let effort = &mut *self.0.lock();
        (effort.waiting_reads, effort.last_read) = (effort.waiting_reads - 1, Some(Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_steps_for_a_few_rows_do_not_make_bulk_rows_seem_dear() {
        let mut effort = Effort::default();
        for rows in [200, 0, 12_000, 200] {
            let began = Instant::now();
            tokio::time::sleep(SLOW_READ).await;
            effort.note_step(rows, began);
        }
        assert_eq!((effort.rows, effort.bulk_rows, effort.resolving), (12_400, 12_000, SLOW_READ));
    }
}
