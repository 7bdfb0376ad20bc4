//! Foretells how much of a region's rows a pool will get, before its slots are laid out.
//!
//! The layout must be right at once, since a slot that moves takes along producers that have rows
//! already. The table's first producers are a fair sample if they came in no order. In case they came
//! value by value, each pool also has a *trial*: its next producers still get homes of their own, and
//! their rows are compared with all that the region takes in meanwhile.

use std::{collections::BTreeMap, sync::Arc};

use rpds::RedBlackTreeMapSync as SharedMap;
use serde::{Deserialize, Serialize};

use super::{areas::Area, pools::PoolId};

const TRIAL_PRODUCERS: u32 = 64;
/// A trial that is cut short of this says nothing.
const FEWEST_TRIAL_PRODUCERS: u32 = 8;
/// A trial that shows so many times the sample's share proves that the sample was not fair.
const SURPRISE: f64 = 3.0;

/// The part of a region's rows that a pool is expected to get.
pub enum Forecast {
    Sampled(f64),
    /// It rests on the trial alone.
    Rough(f64),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Samples {
    /// The pools that have no slots yet.
    pools: SharedMap<PoolId, Sample>,
    regions: Arc<BTreeMap<Area, RegionRows>>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Sample {
    early: FirstBatches,
    trial: FirstBatches,
    /// The region's committed rows when the trial began.
    trial_began: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct FirstBatches {
    producers: u32,
    rows: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct RegionRows {
    sampled: u64,
    committed: u64,
}

impl FirstBatches {
    fn add(&mut self, rows: u32) {
        self.producers = self.producers.saturating_add(1);
        self.rows += u64::from(rows);
    }

    fn share_of(self, rows: u64) -> f64 {
        self.rows as f64 / rows.max(self.rows).max(1) as f64
    }
}

impl Samples {
    /// Notes the first batch of one of the table's first producers.
    pub fn add_early(&mut self, region: Area, pool: PoolId, rows: u32) {
        let mut sample = self.of(pool);
        sample.early.add(rows);
        self.pools.insert_mut(pool, sample);
        self.region_mut(region).sampled += u64::from(rows);
    }

    /// Notes that of a later producer, and says whether the pool's trial goes on.
    pub fn add_to_trial(&mut self, region: Area, pool: PoolId, rows: u32) -> bool {
        let mut sample = self.of(pool);
        if sample.trial.producers == 0 {
            sample.trial_began = self.region_mut(region).committed;
        }
        sample.trial.add(rows);
        self.pools.insert_mut(pool, sample);
        sample.trial.producers < TRIAL_PRODUCERS
    }

    pub fn count_commit(&mut self, region: Area, rows: u32) {
        self.region_mut(region).committed += u64::from(rows);
    }

    /// Ends a pool's trial.
    pub fn conclude(&mut self, region: Area, pool: PoolId) -> Forecast {
        let (Sample { early, trial, trial_began }, rows) =
            (self.of(pool), *self.region_mut(region));
        self.pools.remove_mut(&pool);
        let sampled = early.share_of(rows.sampled);
        let tried = trial.share_of(rows.committed.saturating_sub(trial_began));
        match trial.producers >= FEWEST_TRIAL_PRODUCERS && tried > SURPRISE * sampled {
            true => Forecast::Rough(tried),
            false => Forecast::Sampled(sampled),
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(PoolId) -> bool) {
        let kept = self.pools.iter().filter(|&(&pool, _)| is_kept(pool));
        self.pools = kept.map(|(&pool, &sample)| (pool, sample)).collect();
    }

    fn of(&self, pool: PoolId) -> Sample {
        self.pools.get(&pool).copied().unwrap_or_default()
    }

    fn region_mut(&mut self, region: Area) -> &mut RegionRows {
        Arc::make_mut(&mut self.regions).entry(region).or_default()
    }
}
