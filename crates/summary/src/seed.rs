//! The seed of the hashes that estimates rest on.
//!
//! A sketch keeps its bound by chance, and with a fixed hash there would be none: whoever chooses the
//! values could choose the estimate. All sketches that are ever merged need the same seed, so it is
//! drawn once for a cluster, and each of the cluster's processes is told it before it makes any.

use std::{
    hash::{BuildHasher, RandomState},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

static SEED: AtomicU64 = AtomicU64::new(0);

/// This process's seed. It is 0 until it is set, as in a simulation.
#[inline]
pub fn hash_seed() -> u64 {
    SEED.load(Relaxed)
}

/// Sets it, unless it has been set.
pub fn set_hash_seed(seed: u64) {
    SEED.compare_exchange(0, seed, Relaxed, Relaxed).ok();
}

/// A new seed that tells nothing of this process's. A simulation, which must repeat itself, gets none.
pub fn draw_seed() -> Option<i64> {
    (hash_seed() != 0).then(|| RandomState::new().hash_one(()) as i64)
}
