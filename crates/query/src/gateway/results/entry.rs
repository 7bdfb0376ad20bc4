//! What is kept for one text, and how its plan is shared.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tallyfold_model::{Catalog, Result};
use tallyfold_sql::Planned;
use tokio::{sync::OnceCell, time::timeout_at};

use super::{Key, ResultCache, encoding::Encodings, result::CachedQuery};
use crate::gateway::{Answer, statement::Statement};

/// About what an entry takes besides its text, its plan and its rows.
const EMPTY_BYTES: usize = 1 << 10;

pub struct Entry {
    pub(super) key: Key,
    /// They outlast the plan, since a window that has slid has mostly the same rows.
    pub(super) encodings: Encodings,
    plan: Mutex<Option<Arc<PlanSlot>>>,
    cache: Weak<ResultCache>,
}

/// A plan for one catalog and time. The first statement that needs it makes it, and the others wait.
struct PlanSlot {
    catalog: Arc<Catalog>,
    now_micros: i64,
    query: OnceCell<CachedQuery>,
}

impl Entry {
    pub(super) fn new(key: Key, cache: Weak<ResultCache>) -> Self {
        Self { key, encodings: Encodings::default(), plan: Mutex::default(), cache }
    }

    pub async fn answer(self: Arc<Self>, mut statement: Statement<'_>) -> Result<Answer> {
        let slot = self.slot_for(&statement);
        let deadline = statement.deadline;
        // Anything but a query of some table comes out as the "error", and is not kept.
        let planning = slot.query.get_or_try_init(|| async {
            match statement.plan().await {
                Ok(Planned::Query(query)) if !query.fragments.is_empty() => {
                    Ok(CachedQuery::new(query, &slot.catalog))
                }
                other => Err(other),
            }
        });
        match timeout_at(deadline, planning).await {
            Ok(Ok(query)) => query.answer(&self, statement).await,
            Ok(Err(planned)) => statement.execute(planned?).await,
            Err(_) => Err(statement.request.too_late()),
        }
    }

    /// The current plan if it holds for the statement, or else an empty slot in its stead.
    fn slot_for(&self, statement: &Statement) -> Arc<PlanSlot> {
        let Statement { catalog, now_micros, .. } = statement;
        let holds = |slot: &&Arc<PlanSlot>| {
            slot.catalog == *catalog
                && slot.query.get().map_or(slot.now_micros == *now_micros, |it| {
                    it.plan.holds_at(statement.clock())
                })
        };
        let mut current = self.plan.lock();
        if let Some(slot) = current.as_ref().filter(holds) {
            return slot.clone();
        }
        let catalog = catalog.clone();
        let slot = PlanSlot { catalog, now_micros: *now_micros, query: OnceCell::new() };
        current.insert(Arc::new(slot)).clone()
    }

    /// Must not be called while any of this entry's locks is held.
    pub(super) fn reweigh(self: &Arc<Self>) {
        if let Some(cache) = self.cache.upgrade() {
            cache.reweigh(self);
        }
    }

    pub(super) fn bytes(&self) -> usize {
        let slot = self.plan.lock().clone();
        let query = slot.as_ref().and_then(|slot| slot.query.get());
        EMPTY_BYTES
            + self.key.sql.len()
            + query.map_or(0, CachedQuery::bytes)
            + self.encodings.bytes()
    }
}
