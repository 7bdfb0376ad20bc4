//! The memory that the steps of a plan share.
//!
//! A sort spills only once the pool is full, and then needs more memory to merge its runs, which cannot spill.
//! So a merge may overdraw the pool. The sandbox's allocator still charges that to the node.

use std::fmt;

use datafusion::{
    error::Result,
    execution::memory_pool::{GreedyMemoryPool, MemoryLimit, MemoryPool, MemoryReservation},
};

/// How DataFusion's names for the merges of sorts begin.
const MERGE: &str = "ExternalSorterMerge";

#[derive(Debug)]
pub(crate) struct PoolWithOverdraft {
    pool: GreedyMemoryPool,
    /// The most that may be reserved, with the overdraft.
    most_bytes: usize,
}

impl PoolWithOverdraft {
    pub(crate) fn new(memory_bytes: usize) -> Self {
        let most_bytes = memory_bytes.saturating_mul(2);
        Self { pool: GreedyMemoryPool::new(memory_bytes), most_bytes }
    }
}

impl fmt::Display for PoolWithOverdraft {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.pool.fmt(out)
    }
}

impl MemoryPool for PoolWithOverdraft {
    fn name(&self) -> &str {
        self.pool.name()
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.pool.grow(reservation, bytes);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.pool.shrink(reservation, bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let is_merge = reservation.consumer().name().starts_with(MERGE);
        if is_merge && self.reserved().saturating_add(bytes) <= self.most_bytes {
            self.grow(reservation, bytes);
            return Ok(());
        }
        self.pool.try_grow(reservation, bytes)
    }

    fn reserved(&self) -> usize {
        self.pool.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.pool.memory_limit()
    }
}
