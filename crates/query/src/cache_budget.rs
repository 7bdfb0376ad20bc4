//! The memory of a cache whose entries are dear to make again.
//!
//! To evict a partial that a dashboard is reading frees nothing: its next query gathers the same groups
//! into the pool, and moves all their bytes again. So the entries in use may borrow from that pool, for
//! as long as it has plenty.

use std::sync::Arc;

use crate::{Memory, memory::Grant, tuning::cache::MOST_BORROWED_FACTOR};

pub struct CacheBudget {
    own_bytes: usize,
    loan: Grant,
}

impl CacheBudget {
    pub fn new(own_bytes: usize, memory: &Arc<Memory>) -> Self {
        Self { own_bytes, loan: memory.grant() }
    }

    /// The most that [`Self::limit_for`] ever gives.
    pub fn most_bytes(&self) -> usize {
        self.own_bytes.saturating_mul(1 + MOST_BORROWED_FACTOR)
    }

    /// What the cache may keep, given what its entries in use take. The loan grows or shrinks to match.
    pub fn limit_for(&self, in_use_bytes: usize) -> usize {
        let wanted_bytes = in_use_bytes.clamp(self.own_bytes, self.most_bytes());
        if self.loan.resize_modestly(wanted_bytes - self.own_bytes) {
            return wanted_bytes;
        }
        self.loan.resize_modestly(0);
        self.own_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::QueryConfig;

    #[test]
    fn a_cache_borrows_only_what_is_in_use_and_gives_it_back_to_queries() {
        const MIB: usize = 1 << 20;
        let config = QueryConfig { groups_budget_bytes: 400 * MIB, ..QueryConfig::default() };
        let memory = Memory::new(&config);
        let budget = CacheBudget::new(10 * MIB, &memory);
        let limits = [0, 25, 1000].map(|in_use| budget.limit_for(in_use * MIB) / MIB);
        assert_eq!(limits, [10, 25, 40]);

        let query = memory.grant();
        query.resize(150 * MIB).unwrap();
        assert_eq!(budget.limit_for(25 * MIB), 10 * MIB);
        query.resize(200 * MIB).unwrap();
    }
}
