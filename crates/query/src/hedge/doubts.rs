//! Which nodes have let a call down.
//!
//! A doubt does not wear off, or every few seconds some refresh would try a frozen worker again, and all
//! of a gateway's dashboards would wait with it. Only a probe lifts it.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tallyfold_model::{NodeId, Shard};
use tokio::time::Instant;

use crate::{
    messages::{Health, Probe},
    tuning::hedge::{FORGOTTEN, PROBE_GAP, SILENCE_REMEMBERED},
};

#[derive(Default)]
pub struct Doubts {
    /// A stall is of the whole node, and has no shard.
    doubts: Mutex<BTreeMap<(NodeId, Option<Shard>), Doubt>>,
    /// When each node last left a probe unanswered, for each length of wait.
    silences: Mutex<BTreeMap<NodeId, BTreeMap<Duration, Instant>>>,
}

struct Doubt {
    health: Health,
    /// What was last asked of it. A fit node may lack a query's newest batch, but has these by now.
    probe: Probe,
    probed: Instant,
}

impl Doubts {
    pub fn health(&self, node: NodeId, probe: Probe) -> Health {
        let doubts = self.doubts.lock();
        let doubt = doubts.get(&(node, None)).or_else(|| doubts.get(&(node, probe.shard())));
        doubt.map_or(Health::Fit, |doubt| doubt.health)
    }

    pub fn note(&self, node: NodeId, probe: Probe, health: Health) {
        let mut doubts = self.doubts.lock();
        doubts.retain(|_, doubt| doubt.probed.elapsed() < FORGOTTEN);
        doubts.remove(&(node, None));
        doubts.remove(&(node, probe.shard()));
        if health < Health::Slow {
            let shard = probe.shard().filter(|_| health > Health::Stalled);
            doubts.insert((node, shard), Doubt { health, probe, probed: Instant::now() });
        }
    }

    /// The probe to send now, if the node is in doubt and one is due.
    pub fn take_due(&self, node: NodeId, newest: Probe) -> Option<Probe> {
        let mut doubts = self.doubts.lock();
        let shard = newest.shard().filter(|_| !doubts.contains_key(&(node, None)));
        let doubt = doubts.get_mut(&(node, shard)).filter(|it| it.probed.elapsed() >= PROBE_GAP)?;
        let last = std::mem::replace(&mut doubt.probe, newest);
        doubt.probed = Instant::now();
        Some(if last.shard() == newest.shard() { last } else { newest })
    }

    pub fn was_silent(&self, node: NodeId, at_least: Duration) -> bool {
        let silences = self.silences.lock();
        let mut long_enough = silences.get(&node).into_iter().flat_map(|it| it.range(at_least..));
        long_enough.any(|(_, at)| at.elapsed() < SILENCE_REMEMBERED)
    }

    pub fn silent(&self, node: NodeId, wait: Duration) {
        self.silences.lock().entry(node).or_default().insert(wait, Instant::now());
    }

    pub fn heard(&self, node: NodeId) {
        self.silences.lock().remove(&node);
    }
}
