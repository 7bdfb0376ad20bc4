//! The fragments that were lately planned, compiled, each with its projections from cached partials.
//!
//! A dashboard is planned anew whenever its rows change, since the best partial for it may have changed
//! too. But compiling took most of that, and depends on nothing but the fragment and its table.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use quick_cache::{Weighter, unsync::Cache};
use tallyfold_model::{Result, Table};
use tallyfold_sql::{Fragment, Planner};

use super::{Definition, Projection};
use crate::{
    plan::Plan,
    tuning::cache::{LONGEST_FRAGMENT_BYTES, MOST_ENTRIES, MOST_PROJECTIONS},
};

/// A plan, and how it is answered from some partials.
pub struct Compiled {
    pub plan: Arc<Plan>,
    /// Oldest first.
    projections: Mutex<Vec<Source>>,
}

/// A partial, with its projection unless it has none.
type Source = (Weak<Definition>, Option<Arc<Projection>>);

impl Compiled {
    pub fn new(planner: &Planner, table: &Arc<Table>, fragment: Fragment) -> Result<Arc<Self>> {
        let plan = Arc::new(Plan::compile(planner, table.clone(), fragment)?);
        Ok(Arc::new(Self { plan, projections: Mutex::default() }))
    }

    /// See [`Projection::find`].
    pub fn projection(
        &self,
        planner: &Planner,
        source: &Arc<Definition>,
    ) -> Option<Arc<Projection>> {
        let is_source = |(known, _): &&Source| known.as_ptr() == Arc::as_ptr(source);
        if let Some((_, known)) = self.projections.lock().iter().find(is_source) {
            return known.clone();
        }
        let projection = Projection::find(planner, source, &self.plan).map(Arc::new);
        let mut projections = self.projections.lock();
        projections.retain(|(known, _)| known.strong_count() > 0);
        if projections.len() >= MOST_PROJECTIONS {
            projections.remove(0);
        }
        projections.push((Arc::downgrade(source), projection.clone()));
        projection
    }
}

/// One gateway's. Fragments that come only once are the first to be evicted.
pub struct CompiledFragments(Mutex<Cache<Fragment, Arc<Compiled>, ByBytes>>);

struct ByBytes;

impl Weighter<Fragment, Arc<Compiled>> for ByBytes {
    /// The key and the projections are taken to weigh as much as the plan each.
    fn weight(&self, _: &Fragment, compiled: &Arc<Compiled>) -> u64 {
        3 * compiled.plan.heap_bytes().max(LONGEST_FRAGMENT_BYTES) as u64
    }
}

impl CompiledFragments {
    pub fn new(budget_bytes: usize) -> Self {
        Self(Mutex::new(Cache::with_weighter(MOST_ENTRIES, budget_bytes as u64, ByBytes)))
    }

    pub fn get(
        &self,
        planner: &Planner,
        table: &Arc<Table>,
        fragment: Fragment,
    ) -> Result<Arc<Compiled>> {
        if let Some(known) = self.0.lock().get(&fragment).filter(|it| it.plan.table == *table) {
            return Ok(known.clone());
        }
        let compiled = Compiled::new(planner, table, fragment)?;
        if compiled.plan.groups().is_some() && compiled.plan.encoded.len() <= LONGEST_FRAGMENT_BYTES
        {
            self.0.lock().insert(compiled.plan.fragment.clone(), compiled.clone());
        }
        Ok(compiled)
    }
}
