//! The memory that the steps of a plan share.
//!
//! A sort spills only once its pool is full, and then needs more memory to merge its runs, which cannot spill.
//! So merges have a pool of their own. The sandbox's allocator charges both to the node.

use std::fmt;

use datafusion::{
    error::Result,
    execution::memory_pool::{GreedyMemoryPool, MemoryPool, MemoryReservation},
};

/// How DataFusion's names for the merges of sorts begin.
const MERGE: &str = "ExternalSorterMerge";

#[derive(Debug)]
pub(crate) struct SplitPool {
    merges: GreedyMemoryPool,
    others: GreedyMemoryPool,
}

impl SplitPool {
    /// A merge takes over the rows of its sort, which may fill `memory_bytes`, and needs as much again for their keys.
    pub(crate) fn new(memory_bytes: usize) -> Self {
        Self {
            merges: GreedyMemoryPool::new(memory_bytes.saturating_mul(2)),
            others: GreedyMemoryPool::new(memory_bytes),
        }
    }

    fn pool_of(&self, reservation: &MemoryReservation) -> &GreedyMemoryPool {
        if reservation.consumer().name().starts_with(MERGE) { &self.merges } else { &self.others }
    }
}

impl fmt::Display for SplitPool {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}, and for merges {}", self.others, self.merges)
    }
}

impl MemoryPool for SplitPool {
    fn name(&self) -> &'static str {
        "split"
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.pool_of(reservation).grow(reservation, bytes);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.pool_of(reservation).shrink(reservation, bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        self.pool_of(reservation).try_grow(reservation, bytes)
    }

    fn reserved(&self) -> usize {
        self.merges.reserved() + self.others.reserved()
    }
}
