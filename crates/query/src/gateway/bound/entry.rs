//! What is kept for one text or outline, and how its plans are shared.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tallyfold_model::{Catalog, Result};
use tallyfold_sql::{Clock, Planned, RepeatedInsert, Statement::Write};
use tokio::{sync::OnceCell, time::timeout_at};

use super::{BoundStatements, Key, encoding::Encodings, result::CachedQuery};
use crate::{
    gateway::{Outcome, lookups::Traffic, statement::Statement},
    tuning::lookups::PLANS_AN_OUTLINE,
};

/// About what an entry takes besides its text, its plan and its rows.
const EMPTY_BYTES: usize = 1 << 10;
const INSERT_BYTES: usize = 16 << 10;

pub struct Entry {
    pub(super) key: Key,
    /// They outlast the plan, since a window that has slid has mostly the same rows.
    pub(super) encodings: Encodings,
    /// The newest first. A whole text has only one.
    slots: Mutex<VecDeque<Arc<Slot>>>,
    cache: Weak<BoundStatements>,
}

/// A plan for one catalog and time. Under a whole text, the first statement that needs it makes it, and the
/// others wait.
pub struct Slot {
    catalog: Arc<Catalog>,
    clock: Clock,
    query: OnceCell<CachedQuery>,
    insert: Option<RepeatedInsert>,
}

impl Slot {
    fn empty(statement: &Statement) -> Self {
        let (catalog, clock) = (statement.catalog.clone(), statement.clock);
        Self { catalog, clock, query: OnceCell::new(), insert: None }
    }

    /// One for a plan that has parameters, or that no whole text will keep.
    pub(super) fn shared(statement: &Statement, planned: &Planned) -> Option<Self> {
        let (mut slot, request) = (Self::empty(statement), statement.request);
        match planned {
            _ if !slot.catalog.uncommitted.is_empty() => return None,
            Planned::Query(query)
                if query.has_parameters() || request.is_part && !query.fragments.is_empty() =>
            {
                slot.query = CachedQuery::new(query.clone(), &slot.catalog).into()
            }
            Planned::Change(Write(it)) => slot.insert = Some(RepeatedInsert::of(&request.sql, it)?),
            _ => return None,
        }
        Some(slot)
    }

    fn holds_for(&self, statement: &Statement) -> bool {
        let clock = statement.clock;
        let is_timely = self.query.get().map(|it| it.plan.holds_at(clock));
        self.catalog == statement.catalog
            && is_timely.unwrap_or(self.insert.is_some() || self.clock == clock)
    }
}

impl Entry {
    pub(super) fn new(key: Key, cache: Weak<BoundStatements>) -> Self {
        Self { key, encodings: Encodings::default(), slots: Mutex::default(), cache }
    }

    pub async fn answer(self: Arc<Self>, mut statement: Statement<'_>) -> Result<Outcome> {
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
            Ok(Ok(query)) => Ok((query.answer(&self, statement).await?, None)),
            Ok(Err(planned)) => statement.execute(planned?).await,
            Err(_) => Err(statement.request.too_late()),
        }
    }

    /// The current plan if it holds for the statement, or else an empty slot in its stead.
    fn slot_for(&self, statement: &Statement) -> Arc<Slot> {
        let mut slots = self.slots.lock();
        if !slots.front().is_some_and(|it| it.holds_for(statement)) {
            *slots = [Arc::new(Slot::empty(statement))].into();
        }
        slots[0].clone()
    }

    pub(super) fn bind(&self, statement: &Statement) -> Option<Planned> {
        let (slots, sql) = (self.slots.lock().clone(), &statement.request.sql);
        slots.iter().filter(|it| it.holds_for(statement)).find_map(|slot| match &slot.insert {
            Some(insert) => {
                Some(Planned::Change(Write(insert.bound_to(sql, self.key.1.zone)?.into())))
            }
            None => slot.query.get()?.plan.bound_to(sql).map(Planned::Query),
        })
    }

    pub fn has_lookup(&self, traffic: &Traffic) -> bool {
        let is_lookup = |slot: &Slot| {
            slot.query.get().is_some_and(|it| traffic.is_lookup(&it.plan, &slot.catalog))
        };
        self.slots.lock().front().is_some_and(|it| is_lookup(it))
    }

    pub(super) fn keep(self: &Arc<Self>, slot: Slot, statement: &Statement) {
        let mut slots = self.slots.lock();
        // Of one version, each transaction that has changed the catalog sees another.
        slots.retain(|it| it.catalog.version == slot.catalog.version);
        slots.retain(|it| it.catalog != slot.catalog || it.holds_for(statement));
        slots.truncate(PLANS_AN_OUTLINE - 1);
        slots.push_front(Arc::new(slot));
        drop(slots);
        self.reweigh();
    }

    /// Must not be called while any of this entry's locks is held.
    pub(super) fn reweigh(self: &Arc<Self>) {
        if let Some(cache) = self.cache.upgrade() {
            cache.reweigh(self);
        }
    }

    pub(super) fn bytes(&self) -> usize {
        let slots = self.slots.lock().clone();
        let inserts = slots.iter().flat_map(|it| &it.insert).map(|_| INSERT_BYTES);
        let plans =
            slots.iter().filter_map(|it| it.query.get()).map(CachedQuery::bytes).chain(inserts);
        EMPTY_BYTES + self.key.0.len() + plans.sum::<usize>() + self.encodings.bytes()
    }
}
