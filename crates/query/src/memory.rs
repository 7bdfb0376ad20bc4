//! One budget for the groups of all the queries on a node.
//!
//! Half is a pool for queries that are answered in memory, which may borrow as much again from the node. One
//! that finds the pool empty fails with `TooLarge`, which its gateway takes as the sign to shuffle. The other half is for shuffles,
//! whose steps are all of a known size, and so simply take turns.
//!
//! A large row on its way to a client can be neither spilled nor cut, so it waits for its permit too.

use std::sync::Arc;

use tallyfold_host::{Budget, Queue, Reservation, lock::Mutex};
use tallyfold_model::{Code, Error, Result};
use tallyfold_sql::SidePool;

use crate::{QueryConfig, fold::FirstRows, tuning::sort::LARGE_ROW_BYTES};

/// So little is never refused, or one heavy query would send every dashboard to the disk.
const ALWAYS_GRANTED_BYTES: usize = 1 << 20;
/// The smallest node's half of the budget holds so many slices. One that holds a multiple of them has
/// that many times the permits, up to a point: a merger spends most of its permit waiting for sources.
const SLICES_IN_SMALLEST_BUDGET: usize = 9;
const MOST_PLENTY: usize = 4;
/// A range of rows is in hand as it was read, as it is sorted, and as what is made of it.
const RANGE_COPIES: usize = 3;

/// What the roles of one node share.
pub struct Memory {
    pool: Budget,
    /// Both halves, which is the limit for what cannot be cut.
    whole_bytes: usize,
    /// What large rows take of both halves while they are written for clients.
    answers: Budget,
    /// The sides of joins have a third of their budget to themselves, and borrow the rest as rows do.
    pub(crate) sides: SidePool,
    /// For fetching a large row and setting it aside. Whoever has this permit waits for no client.
    pub(crate) receiving: Queue,
    /// For folding rows into runs on disk.
    pub(crate) spilling: Queue,
    /// For reading a slice back. Whoever has such a permit waits for no other node.
    pub(crate) serving: Queue,
    /// For merging a slice.
    pub(crate) merging: Queue,
}

impl Memory {
    /// For tests: with nothing to borrow.
    #[cfg(test)]
    pub fn new(config: &QueryConfig) -> Arc<Self> {
        Self::within(&Budget::new(0), config)
    }

    /// All of the budget is free.
    pub fn within(node: &Budget, config: &QueryConfig) -> Arc<Self> {
        let whole_bytes = config.groups_budget_bytes;
        let pool_bytes = whole_bytes / 2;
        let plenty =
            (pool_bytes / config.slice_bytes / SLICES_IN_SMALLEST_BUDGET).clamp(1, MOST_PLENTY);
        let [receiving, spilling, serving, merging] =
            [1, 2, 2 * plenty, 4 * plenty].map(Queue::new);
        let pool = node.child(pool_bytes, whole_bytes);
        let sides_bytes = config.joins.budget_bytes as usize;
        Arc::new(Self {
            sides: SidePool {
                own_bytes: sides_bytes / 3,
                budget_bytes: sides_bytes,
                lender: pool.clone(),
                lender_bytes: whole_bytes,
            },
            pool,
            whole_bytes,
            answers: Budget::new(whole_bytes),
            receiving,
            spilling,
            serving,
            merging,
        })
    }

    pub(crate) fn grant(self: &Arc<Self>) -> Grant {
        Grant { memory: self.clone(), held: self.pool.empty_reservation().into() }
    }

    /// How many of so many cores may each work on a range of rows of this size, and the memory for that.
    pub(crate) fn cores_for(
        self: &Arc<Self>,
        range_bytes: usize,
        mut cores: usize,
    ) -> (usize, Grant) {
        let grant = self.grant();
        while !grant.resize_modestly(cores * RANGE_COPIES * range_bytes) && cores > 1 {
            cores /= 2;
        }
        (cores, grant)
    }

    /// A slice is far smaller than this unless a single group is huge, and that cannot be cut.
    pub(crate) fn check_slice(&self, heap_bytes: usize) -> Result<()> {
        require(
            heap_bytes,
            self.whole_bytes,
            "one group, or a run of groups whose long keys begin alike, needs",
        )
    }

    /// The rows that a merge has in hand are far smaller than this, unless single ones are huge.
    pub(crate) fn check_rows(&self, heap_bytes: usize) -> Result<()> {
        require(heap_bytes, self.whole_bytes, "a few rows need")
    }

    /// A row that a query computes may take a third of the budget, as may one of a new batch.
    pub(crate) fn check_computed(&self, page_bytes: usize) -> Result<()> {
        require(page_bytes.saturating_sub(LARGE_ROW_BYTES), self.whole_bytes / 3, "one row needs")
    }

    /// Whether a row is too large to be gathered under a `LIMIT`, for which it is copied many times.
    pub(crate) fn check_gathered(&self, row_bytes: usize) -> Result<()> {
        require(row_bytes, (self.whole_bytes / 12).max(LARGE_ROW_BYTES), "one row needs")
    }

    /// Waits for space to copy a page on its way to a client. One with the largest of rows goes
    /// alone: it takes all but the quarter of modest holders. Groups give way to it when they next
    /// grow.
    pub(crate) async fn reserve_for_answer(
        &self,
        page_bytes: usize,
        copies: usize,
    ) -> [Reservation; 2] {
        let bytes = copies * page_bytes.saturating_sub(LARGE_ROW_BYTES);
        let permit = self.answers.reserve(bytes.min(self.whole_bytes / 4 * 3)).await;
        let mut of_pool = self.pool.empty_reservation();
        of_pool.set(permit.bytes());
        [permit, of_pool]
    }
}

fn require(bytes: usize, limit_bytes: usize, who_needs: &str) -> Result<()> {
    let message = || format!("{who_needs} more than the {} MiB of one node", limit_bytes >> 20);
    (bytes <= limit_bytes).then_some(()).ok_or_else(|| Error::new(Code::TooLarge, message()))
}

/// Some of the pool, which goes back when this is dropped.
pub struct Grant {
    memory: Arc<Memory>,
    held: Mutex<Reservation>,
}

impl Grant {
    /// Notes how much its holder now uses, and fails if that is more than the pool has left.
    pub fn resize(&self, bytes: usize) -> Result<()> {
        self.held.lock().set(bytes);
        let full = || {
            Error::new(Code::TooLarge, "this query and those beside it need more than one node has")
        };
        (bytes <= ALWAYS_GRANTED_BYTES || !self.memory.pool.is_overdrawn())
            .then_some(())
            .ok_or_else(full)
    }

    /// The same for the rows of a plain `LIMIT`, which may borrow the other half. They are copied many
    /// times, so it also fails if they alone take a sixth of the budget. They are then streamed instead.
    pub fn resize_for_rows(&self, first: &FirstRows) -> Result<()> {
        let most_bytes = (self.memory.whole_bytes / 6).max(ALWAYS_GRANTED_BYTES);
        require(first.size_bytes(), most_bytes, "the first rows need")?;
        self.resize_within(first.heap_bytes(), self.memory.whole_bytes)
    }

    fn resize_within(&self, bytes: usize, limit_bytes: usize) -> Result<()> {
        self.held.lock().set(bytes);
        if bytes <= ALWAYS_GRANTED_BYTES {
            return Ok(());
        }
        let reserved_bytes = self.memory.pool.reserved_bytes();
        require(reserved_bytes, limit_bytes, "this query and those beside it need")
    }

    /// The same for a holder that can spill or do with less, and may stay for as long as a slow
    /// client likes. It says whether the pool's own part is at most half full, which leaves the rest to groups.
    pub fn resize_modestly(&self, bytes: usize) -> bool {
        let is_granted = self.resize(bytes).is_ok();
        let is_plenty = self.memory.pool.reserved_bytes() <= self.memory.whole_bytes / 4;
        is_granted && (is_plenty || bytes <= ALWAYS_GRANTED_BYTES)
    }
}

/// The most that one partition may send unsliced: its even share of what a gateway takes whole.
#[derive(Clone, Copy)]
pub struct Allowance(usize);

impl Allowance {
    pub const BOUNDLESS: Self = Self(usize::MAX);

    pub fn among(partitions: usize, config: &QueryConfig) -> Self {
        Self(config.gather_bytes / partitions.max(1))
    }

    /// Before anything is encoded: about what so many groups take once they have been merged.
    pub fn check_groups(self, groups: usize, columns: usize) -> Result<()> {
        self.check(groups.saturating_mul(32 * (columns + 1)))
    }

    /// The gateway decodes a reply's texts, and copies them twice as it presents them.
    pub fn check_texts(self, bytes: usize) -> Result<()> {
        self.check(bytes.saturating_mul(3))
    }

    /// Large states expand some eight times when they are decoded.
    pub fn check_encoded(self, bytes: usize) -> Result<()> {
        self.check(bytes.saturating_mul(8))
    }

    fn check(self, heap_bytes: usize) -> Result<()> {
        (heap_bytes <= self.0).then_some(()).ok_or_else(too_many_groups)
    }
}

/// The refusal after which a gateway shuffles.
pub fn too_many_groups() -> Error {
    Error::new(Code::TooLarge, "too many groups to be sent all at once")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tuning::stream::ROW_COPIES;

    #[test]
    fn queries_share_one_pool_and_small_ones_are_never_refused() {
        const MIB: usize = 1 << 20;
        let config = QueryConfig { groups_budget_bytes: 20 * MIB, ..QueryConfig::default() };
        let memory = Memory::new(&config);
        let (first, second) = (memory.grant(), memory.grant());
        first.resize(10 * MIB).unwrap();
        second.resize(MIB).unwrap();
        assert_eq!(second.resize(2 * MIB).unwrap_err().code, Code::TooLarge);
        drop(first);
        second.resize(10 * MIB).unwrap();
    }

    #[test]
    fn groups_borrow_what_other_uses_leave() {
        let config = QueryConfig::within(1 << 30);
        let node = Budget::new(1 << 30);
        let grant = Memory::within(&node, &config).grant();
        grant.resize(config.groups_budget_bytes).unwrap();
        let mut others = node.empty_reservation();
        others.set(node.total_bytes());
        assert!(grant.resize(config.groups_budget_bytes).is_err());
        grant.resize(config.groups_budget_bytes / 2).unwrap();
    }

    #[test]
    fn what_cannot_be_cut_may_take_three_sixteenths_of_a_node() {
        const MOST_BYTES: usize = 192 << 20;
        let memory = Memory::new(&QueryConfig::within(1 << 30));
        for (bytes, fits) in [(MOST_BYTES, true), (MOST_BYTES + 1, false)] {
            assert_eq!(memory.check_rows(bytes).is_ok(), fits);
            assert_eq!(memory.check_slice(bytes).is_ok(), fits);
        }
    }

    #[test]
    fn the_sides_of_joins_may_take_three_sixteenths_of_an_idle_node() {
        let Memory { sides, .. } = &*Memory::new(&QueryConfig::within(1 << 30));
        assert_eq!(sides.own_bytes, 64 << 20);
        assert_eq!(sides.budget_bytes, 192 << 20);
        assert!(sides.budget_bytes - sides.own_bytes <= sides.lender_bytes);
    }

    #[tokio::test]
    async fn the_largest_row_of_a_batch_goes_alone() {
        for node_bytes in [256 << 20, 1 << 30, 4 << 30] {
            let memory = Memory::new(&QueryConfig::within(node_bytes));
            let row_bytes = tallyfold_host::limit_of_a_use(node_bytes);
            memory.check_computed(row_bytes).unwrap();
            assert!(memory.check_computed(row_bytes + LARGE_ROW_BYTES + 1).is_err());
            let first = memory.reserve_for_answer(row_bytes, ROW_COPIES).await;
            let mut second = std::pin::pin!(memory.reserve_for_answer(row_bytes, ROW_COPIES));
            assert!(futures::poll!(&mut second).is_pending());
            memory.reserve_for_answer(LARGE_ROW_BYTES, ROW_COPIES).await;
            drop(first);
            second.await;
        }
    }
}
