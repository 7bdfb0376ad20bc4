//! The ledger's time, which no wall clock can move once it has begun.
//!
//! It is the uptime of a voter's machine plus an offset, which the ledger gives once to each boot of
//! each voter. So it runs on while any voter's machine does, whatever becomes of the processes. If all
//! of them reboot it resumes from the last *anchor*, and everything that waits for it is late.
//!
//! Grace periods and erasures only measure spans of this *steady* time. Retention compares it with the
//! times in rows, and so adds a correction that an operator can set.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_host::Uptime;
use tallyfold_model::{NodeId, Snapshot};

use super::State;

/// A voter whose reading is further than this from the others' gets a new offset. Its machine was
/// suspended, say, or put back from an image.
pub(crate) const TOLERANCE_MICROS: i64 = 10_000_000;

/// A record of the time. All times here are microseconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Anchor {
    /// The version of the clock that it was worked out from.
    pub basis: Option<Snapshot>,
    pub steady_micros: i64,
    /// What most voters' wall clocks showed.
    pub wall_micros: i64,
    /// The boot and the offset of each voter that needs a new one.
    pub offsets: Vec<(NodeId, String, i64)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Clock {
    /// The snapshot at which an offset was last given.
    pub version: Snapshot,
    /// The steady time of the last anchor.
    pub anchored_micros: i64,
    /// How far the wall clocks were ahead of it.
    wall_lead_micros: i64,
    pub correction_micros: i64,
    offsets: BTreeMap<NodeId, (String, i64)>,
}

impl Clock {
    /// The steady time by one voter's machine, unless that needs a new offset.
    pub fn read(&self, voter: NodeId, uptime: &Uptime) -> Option<i64> {
        let (_, offset) = self.offsets.get(&voter).filter(|(boot, _)| *boot == uptime.boot)?;
        let earliest = self.anchored_micros.saturating_sub(TOLERANCE_MICROS);
        Some(uptime.micros.saturating_add(*offset)).filter(|&time| time >= earliest)
    }

    /// How far the wall clocks were ahead of the time that retention goes by, at the last anchor.
    pub fn gap_micros(&self) -> i64 {
        self.wall_lead_micros.saturating_sub(self.correction_micros)
    }
}

impl State {
    pub(super) fn anchor(&mut self, at: Snapshot, anchor: Anchor) {
        let Anchor { basis, steady_micros, wall_micros, offsets } = anchor;
        let is_current = basis == self.clock.as_ref().map(|clock| clock.version);
        // Two voters may both try to begin the time, and only the first does.
        if basis.is_none() && !is_current {
            return;
        }
        let clock = Arc::make_mut(self.clock.get_or_insert_default());
        if clock.anchored_micros <= steady_micros {
            clock.anchored_micros = steady_micros;
            clock.wall_lead_micros = wall_micros.saturating_sub(steady_micros);
        }
        if is_current && !offsets.is_empty() {
            clock.version = at;
            clock.offsets.retain(|voter, _| self.layout.members.contains_key(voter));
            clock.offsets.extend(offsets.into_iter().map(|(voter, boot, it)| (voter, (boot, it))));
        }
    }

    pub(super) fn correct_time(&mut self, correction_micros: i64) {
        Arc::make_mut(self.clock.get_or_insert_default()).correction_micros = correction_micros;
    }

    /// When a grace period begins. Its sender has just anchored the time, unless its command is from
    /// before there were anchors, when it `said` the time itself.
    pub(super) fn start_of_grace(&self, said: i64) -> i64 {
        self.clock.as_ref().map_or(said, |clock| clock.anchored_micros)
    }
}
