//! The plans of lookups, each of which serves all texts that differ only in its parameters.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tallyfold_model::{Catalog, time::SessionZone};
use tallyfold_sql::{LONG_TEXT_BYTES, PlannedQuery};
use xxhash_rust::xxh3::xxh3_64;

use super::NamedKeys;
use crate::{
    gateway::statement::Statement,
    tuning::lookups::{MOST_OUTLINES, PLANS_AN_OUTLINE},
};

/// By the [`outline`] of their texts, the newest first.
pub struct Plans(Mutex<Cache<u64, VecDeque<Arc<Kept>>>>);

struct Kept {
    /// As the statement saw it, so tokens for other tables share no plan.
    catalog: Arc<Catalog>,
    zone: SessionZone,
    query: PlannedQuery,
}

impl Default for Plans {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(MOST_OUTLINES)))
    }
}

impl Plans {
    /// Whether a text looks like that of an earlier lookup.
    pub fn have_one_like(&self, sql: &str) -> bool {
        let is_short = sql.len() <= LONG_TEXT_BYTES;
        is_short.then(|| outline(sql)).is_some_and(|it| self.0.lock().contains_key(&it))
    }
}

/// A hash of a text without its digits and what it has in quotes. It only narrows the search.
fn outline(sql: &str) -> u64 {
    let unquoted = sql.split('\'').step_by(2).flat_map(str::bytes);
    xxh3_64(&Vec::from_iter(unquoted.filter(|byte| !byte.is_ascii_digit())))
}

impl Statement<'_> {
    /// Its plan, if it is a lookup like an earlier one.
    pub fn plan_of_lookup(&self) -> Option<PlannedQuery> {
        let (plans, sql) = (&self.gateway.lookups.plans.0, &self.request.sql);
        if !self.request.may_cache() || plans.lock().is_empty() {
            return None;
        }
        let outline = outline(sql);
        let alike = plans.lock().get(&outline)?.clone();
        let holds = |kept: &&Arc<Kept>| {
            kept.catalog == self.catalog
                && kept.zone == self.request.zone
                && kept.query.holds_at(self.clock())
        };
        let query = alike.iter().filter(holds).find_map(|kept| kept.query.bound_to(sql))?;
        self.is_lookup(&query).then_some(query)
    }

    /// Keeps its plan, if it is a lookup.
    pub fn keep_plan_of_lookup(&self, query: &PlannedQuery) {
        if !query.has_parameters() || !self.request.may_cache() || !self.is_lookup(query) {
            return;
        }
        let kept =
            Kept { catalog: self.catalog.clone(), zone: self.request.zone, query: query.clone() };
        let (outline, mut plans) =
            (outline(&self.request.sql), self.gateway.lookups.plans.0.lock());
        let mut alike = plans.remove(&outline).map(|(_, alike)| alike).unwrap_or_default();
        alike.retain(|other| other.catalog.version == kept.catalog.version);
        alike.truncate(PLANS_AN_OUTLINE - 1);
        alike.push_front(Arc::new(kept));
        plans.insert(outline, alike);
    }

    pub fn is_lookup(&self, query: &PlannedQuery) -> bool {
        query.fragments.iter().any(|fragment| {
            let table = &self.catalog.tables[&fragment.table];
            self.gateway.lookups.traffic.is_lookup(table, &NamedKeys::of(fragment, table))
        })
    }
}
