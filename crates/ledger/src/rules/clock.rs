//! The ledger's time, which no wall clock can move once it has begun.
//!
//! It is the uptime of a voter's machine plus an offset, which the ledger gives once to each boot of
//! each voter. So it runs on while any voter's machine does, whatever becomes of the processes. If all
//! of them reboot it resumes from the last *anchor*, and everything that waits for it is late.
//!
//! Grace periods and erasures only measure spans of this *steady* time. Retention compares it with the
//! times in rows, and so adds a correction that an operator can set. The first anchor has only wall
//! clocks to go by, so the ledger puts the time of retention back when they fall behind it. It takes
//! that back only if they return to where they were, and rows bear them out.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_host::Uptime;
use tallyfold_model::{Hidden, Layout, NodeId, RetentionWatermark, Snapshot, Table, TimeSpan};

use super::{catalog::Definitions, tallies::Tallies};

/// A voter whose reading is further than this from the others' gets a new offset. Its machine was
/// suspended, say, or put back from an image.
pub(crate) const TOLERANCE_MICROS: i64 = 10_000_000;

/// The time is put back if the wall clocks are further than this behind it.
const DOUBT_MICROS: i64 = 3_600_000_000;

/// A record of the time. All times here are microseconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Anchor {
    /// The version of the clock that it was worked out from.
    pub basis: Option<Snapshot>,
    pub steady_micros: i64,
    /// What most voters' wall clocks showed.
    pub wall_micros: i64,
    /// A majority of all voters showed no later time, whatever the clocks of the silent ones did.
    pub latest_wall_micros: i64,
    /// The boot and the offset of each voter that needs a new one.
    pub offsets: Vec<(NodeId, String, i64)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Clock {
    /// The snapshot at which an offset was last given.
    pub version: Snapshot,
    /// The steady time of the last anchor.
    pub anchored_micros: i64,
    /// How far the wall clocks were ahead of it.
    wall_lead_micros: i64,
    correction_micros: i64,
    /// How far the time of retention has been put back since, because the wall clocks were behind it.
    doubt_micros: i64,
    offsets: BTreeMap<NodeId, (String, i64)>,
}

impl Clock {
    /// The steady time by one voter's machine, unless that needs a new offset.
    pub fn read(&self, voter: NodeId, uptime: &Uptime) -> Option<i64> {
        let (_, offset) = self.offsets.get(&voter).filter(|(boot, _)| *boot == uptime.boot)?;
        let earliest = self.anchored_micros.saturating_sub(TOLERANCE_MICROS);
        Some(uptime.micros.saturating_add(*offset)).filter(|&time| time >= earliest)
    }

    /// Whether the wall clocks have jumped since the last anchor.
    pub fn has_missed_a_jump(&self, steady_micros: i64, wall_micros: i64) -> bool {
        let lead_micros = wall_micros.saturating_sub(steady_micros);
        lead_micros.abs_diff(self.wall_lead_micros) > DOUBT_MICROS as u64
    }

    /// Whether the time would be put back, if a majority of the wall clocks showed no more than this.
    pub fn is_ahead_of(&self, steady_micros: i64, wall_micros: i64) -> bool {
        wall_micros.saturating_add(DOUBT_MICROS) < self.retention_time(steady_micros)
    }

    /// How far the wall clocks were ahead of the time that retention goes by, at the last anchor.
    pub fn gap_micros(&self) -> i64 {
        self.wall_lead_micros.saturating_sub(self.retention_time(0))
    }

    /// The later of that time and the wall clocks', at the last anchor.
    pub fn latest_micros(&self) -> i64 {
        let wall_micros = self.anchored_micros.saturating_add(self.wall_lead_micros);
        self.retention_time(self.anchored_micros).max(wall_micros)
    }

    /// The time that retention goes by at a steady time.
    pub fn retention_time(&self, steady_micros: i64) -> i64 {
        self.undoubted_time(steady_micros).saturating_sub(self.doubt_micros)
    }

    fn undoubted_time(&self, steady_micros: i64) -> i64 {
        steady_micros.saturating_add(self.correction_micros)
    }
}

/// The rules of the ledger's time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timekeeper {
    /// Present from the first anchor on.
    pub clock: Option<Arc<Clock>>,
}

impl Timekeeper {
    pub(super) fn anchor(
        &mut self,
        at: Snapshot,
        anchor: Anchor,
        layout: &Layout,
        shards: &Tallies,
        definitions: &mut Definitions,
    ) {
        let Anchor { basis, steady_micros, wall_micros, latest_wall_micros, offsets } = anchor;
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
            clock.offsets.retain(|voter, _| layout.members.contains_key(voter));
            clock.offsets.extend(offsets.into_iter().map(|(voter, boot, it)| (voter, (boot, it))));
        }
        if clock.anchored_micros > steady_micros {
            return;
        }
        if basis.is_none() {
            self.take_over_from_format_3(at, steady_micros, shards, definitions);
        } else if self.is_doubt_over(steady_micros, wall_micros, shards) {
            Arc::make_mut(self.clock.get_or_insert_default()).doubt_micros = 0;
        } else {
            self.put_time_back(at, steady_micros, latest_wall_micros, definitions);
        }
    }

    fn put_time_back(
        &mut self,
        at: Snapshot,
        steady_micros: i64,
        wall_micros: i64,
        definitions: &mut Definitions,
    ) {
        let clock = Arc::make_mut(self.clock.get_or_insert_default());
        if clock.is_ahead_of(steady_micros, wall_micros) {
            clock.doubt_micros = clock.undoubted_time(steady_micros).saturating_sub(wall_micros);
            // No row can show which clocks were right, and to refuse a good batch loses it.
            self.lower_limits(at, definitions);
        }
    }

    /// Whether an anchor with these times would take back the putting back of the time.
    pub fn is_doubt_over(&self, steady_micros: i64, wall_micros: i64, shards: &Tallies) -> bool {
        let is_near = |clock: &Arc<Clock>| {
            wall_micros.abs_diff(clock.undoubted_time(steady_micros)) <= DOUBT_MICROS as u64
        };
        self.clock.as_ref().is_some_and(is_near) && self.rows_bear_out(steady_micros, shards)
    }

    /// Whether the time has been put back, and some table has a row about as new as it would be.
    pub fn rows_bear_out(&self, steady_micros: i64, shards: &Tallies) -> bool {
        let Some(clock) = self.clock.as_ref().filter(|it| it.doubt_micros > 0) else {
            return false;
        };
        let oldest = clock.undoubted_time(steady_micros).saturating_sub(DOUBT_MICROS);
        shards.0.keys().any(|&table| shards.newest_time(table) >= Some(oldest))
    }

    /// Only an upgraded ledger has tables that are older than its time. The clocks may be wrong just
    /// now, so retention goes on from what those tables show, and a dropped one is kept another day.
    /// One that is purged waits for no time.
    fn take_over_from_format_3(
        &mut self,
        at: Snapshot,
        steady_micros: i64,
        shards: &Tallies,
        definitions: &mut Definitions,
    ) {
        let shown = definitions.catalog.tables.values().filter_map(|table| {
            let due = table.watermark.due(table.spec.retention?);
            Some(
                shards
                    .newest_time(table.id)?
                    .clamp(due, due.saturating_add(RetentionWatermark::LONGEST_STEP_MICROS)),
            )
        });
        self.correct_time(
            at,
            shown.fold(steady_micros, i64::min).saturating_sub(steady_micros),
            definitions,
        );
        let earliest = steady_micros.saturating_add(TimeSpan::MICROS_PER_DAY);
        definitions.amend_tables(at, |table| {
            let hidden = table.history.hidden.as_deref().filter(|_| !table.is_purged())?;
            let purge_at_micros = hidden.purge_at_micros.max(earliest);
            let mut table = table.clone();
            table.history.hidden = Some(Arc::new(Hidden { purge_at_micros, ..hidden.clone() }));
            Some(table)
        });
    }

    /// Sets the time that retention goes by.
    pub(super) fn correct_time(
        &mut self,
        at: Snapshot,
        correction_micros: i64,
        definitions: &mut Definitions,
    ) {
        let clock = Arc::make_mut(self.clock.get_or_insert_default());
        clock.correction_micros = correction_micros;
        clock.doubt_micros = 0;
        self.lower_limits(at, definitions);
    }

    /// Brings down the limits that a later time had raised.
    fn lower_limits(&self, at: Snapshot, definitions: &mut Definitions) {
        let Some(clock) = &self.clock else { return };
        let time = clock.retention_time(clock.anchored_micros);
        definitions.amend_tables(at, |table| {
            let limit = RetentionWatermark::at(time, table.spec.retention?).max(table.watermark);
            (limit < table.limit).then(|| Table { limit, ..table.clone() })
        });
    }

    /// When a grace period begins. Its sender has just anchored the time, unless its command is from
    /// before there were anchors, when it `said` the time itself.
    pub(super) fn start_of_grace(&self, said: i64) -> i64 {
        self.clock.as_ref().map_or(said, |clock| clock.anchored_micros)
    }
}
