//! The small sides that one node holds, under one budget.
//!
//! What does not fit the sides' own share is lent by the pool for groups, which spill sooner meanwhile.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tallyfold_host::{Budget, Reservation};
use tallyfold_model::{Code, Error, Result};
use tokio::time::Instant;

use super::{SideVersion, SmallSide};

/// A report that is run every hour keeps its side.
const IDLE: Duration = Duration::from_secs(2 * 3600);
/// A side that only one query has asked for is likely to have changed since.
const IDLE_IF_ASKED_ONCE: Duration = Duration::from_secs(120);
/// A side with borrowed memory stays only for the next scans of the same query.
const IDLE_IF_LENT: Duration = Duration::from_secs(10);

/// The memory that a node has for sides.
pub struct SidePool {
    /// What is for them alone.
    pub own_bytes: usize,
    /// The most that they may take, with what they borrow.
    pub budget_bytes: usize,
    /// Where they borrow.
    pub lender: Budget,
    /// The most that may be reserved there, with their loans.
    pub lender_bytes: usize,
}

/// A side stays while anyone holds it. The others go when space is needed, least recently used
/// first.
#[derive(Default)]
pub struct SideStore {
    sides: Mutex<BTreeMap<SideVersion, Stored>>,
    editions: AtomicU64,
}

struct Stored {
    side: Arc<SmallSide>,
    /// The part of its memory that is borrowed.
    loan: Reservation,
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
    pub fn insert(&self, mut side: SmallSide, pool: &SidePool) -> Result<Arc<SmallSide>> {
        let version = side.version();
        if let Some(whole) = self.get(version).filter(|it| it.is_whole()) {
            return Ok(whole);
        }
        self.forget_idle();
        let heap_bytes = side.heap_bytes();
        let mut sides = self.sides.lock();
        let budget_bytes = pool.budget_bytes;
        let full = |code| {
            let limit = budget_bytes >> 20;
            Error::new(
                code,
                format!(
                    "the small sides of joins need more than the {limit} MiB that one node may spare"
                ),
            )
        };
        if heap_bytes > budget_bytes {
            return Err(full(Code::TooLarge));
        }
        let mut loan = pool.lender.empty_reservation();
        loop {
            let others = || sides.iter().filter(|(other, _)| **other != version);
            let all_bytes =
                others().map(|(_, it)| it.side.heap_bytes()).sum::<usize>() + heap_bytes;
            let lent_bytes: usize = others().map(|(_, it)| it.loan.bytes()).sum();
            let lacking_bytes = all_bytes.saturating_sub(lent_bytes).saturating_sub(pool.own_bytes);
            if lacking_bytes == 0 && all_bytes <= budget_bytes {
                break;
            }
            let unused = others().filter(|(_, it)| !it.is_held()).min_by_key(|(_, it)| it.used);
            if let Some((&unused, _)) = unused {
                sides.remove(&unused);
                continue;
            }
            let returned_bytes = sides.get(&version).map_or(0, |part| part.loan.bytes());
            loan.set(lacking_bytes);
            if all_bytes > budget_bytes
                || pool.lender.reserved_bytes() - returned_bytes > pool.lender_bytes
            {
                return Err(full(Code::Overloaded));
            }
            break;
        }
        side.edition = self.editions.fetch_add(1, Relaxed);
        let side = Arc::new(side);
        let now = Instant::now();
        sides.insert(version, Stored { side: side.clone(), loan, added: now, used: now });
        Ok(side)
    }

    /// Whether a side has borrowed memory, which [`Self::forget_idle`] gives back.
    pub fn is_lent(&self, version: SideVersion) -> bool {
        self.sides.lock().get(&version).is_some_and(|stored| stored.loan.bytes() > 0)
    }

    /// Drops the sides that nobody has used for long.
    pub fn forget_idle(&self) {
        self.sides.lock().retain(|_, stored| {
            let idle = if stored.loan.bytes() > 0 {
                IDLE_IF_LENT
            } else if stored.used - stored.added > IDLE_IF_ASKED_ONCE / 4 {
                IDLE
            } else {
                IDLE_IF_ASKED_ONCE
            };
            stored.is_held() || stored.used.elapsed() < idle
        });
    }
}

#[cfg(test)]
mod tests {
    use arrow::{array::Int64Array, datatypes::DataType};

    use super::*;
    use crate::SideBuilder;

    fn side(first_key: i64) -> SmallSide {
        let mut side = SideBuilder::new(&[DataType::Int64], 1, None).unwrap();
        side.push(&[Arc::new(Int64Array::from_iter_values(first_key..first_key + 1000))]).unwrap();
        side.finish().unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn sides_borrow_what_groups_leave_and_give_it_back() {
        let bytes = side(0).heap_bytes();
        let lender = Budget::new(bytes);
        let pool = SidePool {
            own_bytes: bytes,
            budget_bytes: 3 * bytes,
            lender: lender.clone(),
            lender_bytes: 2 * bytes,
        };
        let store = SideStore::default();
        let insert = |first_key| store.insert(side(first_key), &pool).map_err(|error| error.code);
        insert(0).unwrap();
        let mut held = vec![insert(1).unwrap()];
        assert_eq!(lender.reserved_bytes(), 0, "an unused side goes first");
        held.push(insert(2).unwrap());
        assert_eq!(lender.reserved_bytes(), bytes);

        let mut groups = lender.empty_reservation();
        groups.set(1);
        assert_eq!(insert(3).err(), Some(Code::Overloaded));
        drop(groups);
        held.push(insert(3).unwrap());
        assert_eq!(insert(4).err(), Some(Code::Overloaded));

        held.truncate(1);
        tokio::time::sleep(IDLE_IF_LENT).await;
        store.forget_idle();
        assert_eq!(lender.reserved_bytes(), 0);
    }
}
