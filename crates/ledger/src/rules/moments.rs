//! Notes of which snapshot held when, and how they are thinned out while nothing happens.
//!
//! The leader notes the time every 40 seconds. While the ledger is idle, all those snapshots give the same
//! answers. So only the newest few notes are kept, and the first is prolonged over those in between.

use std::{collections::VecDeque, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Snapshot, TimeSpan};

use super::records::Records;

/// A client may compare the snapshots of recent times with those of its own answers.
const KEPT_WHILE_IDLE: usize = 8;

/// A snapshot, and a time just before which it was the newest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Moment {
    pub snapshot: Snapshot,
    pub wall_micros: i64,
    pub steady_micros: i64,
}

impl Moment {
    /// The snapshot for a time has held at most so long before it.
    pub const PRECISION_MICROS: i64 = 60_000_000;

    /// What the wall clocks show at a later steady time, unless they have jumped or that has stood still.
    pub(crate) fn wall_micros_at(&self, steady_micros: i64) -> i64 {
        self.wall_micros.saturating_add(steady_micros.saturating_sub(self.steady_micros))
    }

    /// Whether no outage and no jump of the clocks lies between an earlier one and this.
    fn follows(&self, earlier: &Self) -> bool {
        let is_soon =
            |now: i64, then| (1..=Self::PRECISION_MICROS).contains(&now.saturating_sub(then));
        is_soon(self.wall_micros, earlier.wall_micros)
            && is_soon(self.steady_micros, earlier.steady_micros)
    }
}

/// A moment as the index has it.
#[derive(Clone, Copy, Debug)]
pub struct TimeNote {
    pub moment: Moment,
    /// For how much longer nothing has changed.
    pub idle_micros: i64,
}

impl TimeNote {
    /// A reader must look back this far for a note that covers its time.
    pub const LONGEST_MICROS: i64 = TimeSpan::MICROS_PER_DAY;
}

impl From<Moment> for TimeNote {
    fn from(moment: Moment) -> Self {
        Self { moment, idle_micros: 0 }
    }
}

/// The ledger's present stretch without a change.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Idleness {
    /// The last snapshot whose answers may differ from those of the one before.
    pub(super) since: Snapshot,
    /// The moment whose note is prolonged, and then the newest ones.
    moments: Arc<VecDeque<Moment>>,
}

impl Idleness {
    pub(super) fn last_moment(&self) -> Option<Moment> {
        self.moments.back().copied()
    }

    pub(super) fn note(&mut self, moment: Moment, records: &mut impl Records) {
        let moments = Arc::make_mut(&mut self.moments);
        let goes_on = moments.front().zip(moments.back()).is_some_and(|(first, last)| {
            self.since <= first.snapshot
                && moment.follows(last)
                && moment.wall_micros - first.wall_micros <= TimeNote::LONGEST_MICROS
        });
        if !goes_on {
            // The newest notes before a change would otherwise stay for good.
            thin_out(moments, 0, records);
            moments.clear();
        }
        records.note(moment.wall_micros, Some(moment.into()));
        moments.push_back(moment);
        thin_out(moments, KEPT_WHILE_IDLE, records);
    }
}

fn thin_out(moments: &mut VecDeque<Moment>, kept: usize, records: &mut impl Records) {
    while moments.len() > kept + 1
        && let Some(passed) = moments.remove(1)
    {
        let moment = moments[0];
        let idle_micros = passed.wall_micros - moment.wall_micros;
        records.note(moment.wall_micros, Some(TimeNote { moment, idle_micros }));
        records.note(passed.wall_micros, None);
    }
}
