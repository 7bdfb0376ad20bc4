//! The sizes by which a store flushes, merges and ships.

/// About the memory that a row of a narrow table takes while its block is coded.
const CODING_BYTES_PER_ROW: usize = 128;

/// About what a row takes while it is searched for and elected.
pub(crate) const ELECTION_BYTES: usize = 512;

/// The store's sizes. Tests make them tiny, to force the rare paths.
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// Copies that wait for the disk may take this much memory. A larger one is taken alone.
    pub put_budget_bytes: usize,
    /// Committed batches are flushed to a segment once there are this many,
    pub segment_batches: usize,
    /// or once they take this much,
    pub segment_bytes: u64,
    /// or once they have this many rows,
    pub segment_rows: u64,
    /// or, if they have stopped coming, once they take this much.
    pub quiet_segment_bytes: u64,
    /// Segments of about one size are merged once there are this many.
    pub merge_fan_in: usize,
    /// At most so many rows are coded together. It is the most that one flaw can cost.
    pub block_rows: usize,
    /// A block's tiles have at most so many rows, unless one time of one batch has more.
    pub tile_rows: usize,
    /// How many blocks are coded side by side. Each takes a core.
    pub blocks_at_once: usize,
    /// A shard's log is not rewritten to free less than this.
    pub log_slack_bytes: u64,
    /// A segment from another replica is received and synced in chunks of this size.
    pub shipping_chunk_bytes: u64,
    /// The memory for knowing which rows do not count. Scans cache as much again, and tables of series take as much.
    pub masks_budget_bytes: usize,
    /// Whether each segment has parity beside it, from which small flaws are mended without a peer.
    pub keeps_parity: bool,
}

impl StoreConfig {
    /// The sizes for a node with this much memory.
    pub fn within(memory_bytes: usize) -> Self {
        let usual = Self::default();
        let rows = memory_bytes / 32 / CODING_BYTES_PER_ROW;
        let block_rows = rows.clamp(usual.block_rows / 16, usual.block_rows);
        Self {
            block_rows,
            segment_rows: usual.segment_rows * block_rows as u64 / usual.block_rows as u64,
            blocks_at_once: (rows / usual.block_rows).clamp(1, usual.blocks_at_once),
            masks_budget_bytes: memory_bytes / 64,
            ..usual
        }
    }

    /// The sizes during a [burst](crate::burst), when one flush does for a merge too.
    pub(crate) fn for_burst(&self) -> Self {
        Self {
            segment_batches: self.segment_batches.saturating_mul(self.merge_fan_in),
            segment_bytes: self.segment_bytes.saturating_mul(self.merge_fan_in as u64),
            ..self.clone()
        }
    }

    /// The memory that a store counts for itself: its masks, and the rows that a compaction codes.
    pub fn own_memory_bytes(&self) -> usize {
        (self.masks_budget_bytes / 4).saturating_mul(28)
            + self.blocks_at_once * self.block_rows * CODING_BYTES_PER_ROW
    }

    /// How many rows a resolver searches for at a time.
    pub(crate) fn searched_rows(&self) -> usize {
        (self.masks_budget_bytes / ELECTION_BYTES).max(1)
    }

    /// How many rows of a tile have their keys or their marks in memory at a time. A batch may have millions.
    pub(crate) fn held_rows(&self) -> usize {
        self.searched_rows().saturating_mul(5)
    }

    /// What each file of a log counts as dead. Every incarnation and every failed write begins one,
    /// so some eight of them are made to bring on a rewrite.
    pub(crate) fn clutter_bytes(&self) -> u64 {
        self.log_slack_bytes / 8
    }
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            put_budget_bytes: 64 << 20,
            segment_batches: 2048,
            segment_bytes: 16 << 20,
            segment_rows: 48 << 20,
            quiet_segment_bytes: 64 << 10,
            merge_fan_in: 16,
            block_rows: 1 << 20,
            tile_rows: 1 << 19,
            blocks_at_once: 4,
            log_slack_bytes: 64 << 10,
            shipping_chunk_bytes: 1 << 20,
            masks_budget_bytes: 64 << 20,
            keeps_parity: true,
        }
    }
}
