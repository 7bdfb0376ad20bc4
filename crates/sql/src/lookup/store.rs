//! The small sides that one node holds, under one budget.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tallyfold_model::{Code, Error, Result};
use tokio::time::Instant;

use super::{SideVersion, SmallSide};

/// A report that is run every hour keeps its side.
const IDLE: Duration = Duration::from_secs(2 * 3600);
/// A side that only one query has asked for is likely to have changed since.
const IDLE_IF_ASKED_ONCE: Duration = Duration::from_secs(120);

/// A side stays while anyone holds it. The others go when room is needed, least recently used first.
#[derive(Default)]
pub struct SideStore {
    sides: Mutex<BTreeMap<SideVersion, Stored>>,
    editions: AtomicU64,
}

struct Stored {
    side: Arc<SmallSide>,
    heap_bytes: usize,
    added: Instant,
    used: Instant,
}

impl Stored {
    fn is_held(&self) -> bool {
        Arc::strong_count(&self.side) > 1
    }
}

impl SideStore {
    /// The side, or as much of it as is here.
    pub fn get(&self, version: SideVersion) -> Option<Arc<SmallSide>> {
        let mut sides = self.sides.lock();
        let stored = sides.get_mut(&version)?;
        stored.used = Instant::now();
        Some(stored.side.clone())
    }

    /// Keeps a side in the place of any part of it, and gives the one that is then kept.
    pub fn insert(&self, mut side: SmallSide, budget_bytes: usize) -> Result<Arc<SmallSide>> {
        let version = side.version();
        if let Some(whole) = self.get(version).filter(|it| it.is_whole()) {
            return Ok(whole);
        }
        self.forget_idle();
        let heap_bytes = side.heap_bytes();
        let mut sides = self.sides.lock();
        loop {
            let others = || sides.iter().filter(|(other, _)| **other != version);
            if others().map(|(_, it)| it.heap_bytes).sum::<usize>() + heap_bytes <= budget_bytes {
                break;
            }
            let unused = others().filter(|(_, it)| !it.is_held()).min_by_key(|(_, it)| it.used);
            let Some((&unused, _)) = unused.filter(|_| heap_bytes <= budget_bytes) else {
                let code =
                    if heap_bytes > budget_bytes { Code::TooLarge } else { Code::Overloaded };
                let message = format!(
                    "the small sides of joins need more than the {} MiB of one node",
                    budget_bytes >> 20
                );
                return Err(Error::new(code, message));
            };
            sides.remove(&unused);
        }
        side.edition = self.editions.fetch_add(1, Relaxed);
        let side = Arc::new(side);
        let now = Instant::now();
        sides.insert(version, Stored { side: side.clone(), heap_bytes, added: now, used: now });
        Ok(side)
    }

    /// Drops the sides that nobody has used for long.
    pub fn forget_idle(&self) {
        self.sides.lock().retain(|_, stored| {
            let is_popular = stored.used - stored.added > IDLE_IF_ASKED_ONCE / 4;
            stored.is_held()
                || stored.used.elapsed() < if is_popular { IDLE } else { IDLE_IF_ASKED_ONCE }
        });
    }
}
