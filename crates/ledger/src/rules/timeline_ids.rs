//! How the ledger can tell that it has forgotten something.
//!
//! A snapshot does not name an entry for good: voters that go back to older disks write other
//! entries at the same places, even under the same ballots. So each incarnation of a leader draws a
//! random *timeline*, and puts it before its first commands. A timeline and a snapshot are a
//! [`LogPosition`], which only a ledger with that very history contains.
//!
//! A node that has seen a log position which the ledger lacks *testifies*. The ledger then takes no
//! command until an operator has either put back a ledger that has it, or accepted the loss.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Error, NodeId, Result, Snapshot};

/// Zero is the time before any leader drew one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimelineId(#[serde(with = "postcard::fixint::le")] u32);

impl TimelineId {
    const UNKNOWN: Self = Self(u32::MAX);

    pub fn drawn(random: u64) -> Self {
        Self((random as u32).clamp(1, u32::MAX - 1))
    }
}

/// An entry that has commands. Of two in one history, the later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// How many losses had been accepted by then.
    pub losses: u32,
    pub snapshot: Snapshot,
    pub timeline_id: TimelineId,
}

impl LogPosition {
    /// A later one, of which only the snapshot is known. Any history that is as long passes for it.
    pub fn extended_to(self, snapshot: Snapshot) -> Self {
        Self { snapshot, timeline_id: TimelineId::UNKNOWN, ..self }
    }

    /// One that stands for whatever may have followed, of which nobody knows. Every ledger lacks it.
    pub fn beyond_all(self) -> Self {
        self.extended_to(Snapshot(u64::MAX))
    }

    pub fn is_beyond_all(self) -> bool {
        self == self.beyond_all()
    }

    /// Whether every ledger that holds it surely holds another too. To be later is not enough, since a
    /// ledger that has gone back grows past the same snapshots on another timeline.
    pub fn covers(self, other: Self) -> bool {
        self.timeline_id == other.timeline_id && other.snapshot <= self.snapshot
    }

    /// The snapshot through which a ledger that holds it surely has the same history.
    pub fn vouched(self) -> Snapshot {
        if self.timeline_id == TimelineId::UNKNOWN { Snapshot::EMPTY } else { self.snapshot }
    }
}

/// What a ledger makes of a log position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Held,
    /// It has forgotten the entry, or has yet to apply it.
    Lacking,
    /// The entry is among those whose loss was accepted.
    GivenUp,
}

/// What clients are told by a ledger that lacks a log position.
pub(crate) fn forgotten(observer: NodeId, seen: LogPosition) -> Error {
    let when = match seen.is_beyond_all() {
        true => "before it lost its disk".into(),
        false => format!("at snapshot {}", seen.snapshot),
    };
    Error::unavailable(format!(
        "the ledger has forgotten what {observer} saw {when}, and has stopped: \
         put back a newer ledger, or run `tallyfold cluster accept-loss`"
    ))
}

/// The commands that a ledger takes even when it has stopped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Appeal {
    Testify {
        observer: NodeId,
        seen: LogPosition,
    },
    /// Goes on in a new timeline, unless the ledger has moved since it stood at that log position.
    AcceptLoss {
        at: LogPosition,
        next: TimelineId,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TimelineHistory {
    newest: LogPosition,
    /// The last snapshot with commands of each earlier timeline.
    ended: Arc<BTreeMap<TimelineId, Snapshot>>,
    /// Who has seen what this ledger lacks.
    testimony: Option<(NodeId, LogPosition)>,
}

impl TimelineHistory {
    pub fn newest(&self) -> LogPosition {
        self.newest
    }

    pub fn is_in(&self, timeline_id: TimelineId) -> bool {
        self.newest.timeline_id == timeline_id
    }

    pub fn has_accepted_a_loss(&self) -> bool {
        self.newest.losses > 0
    }

    pub fn find(&self, seen: LogPosition) -> Finding {
        let may_be_ours =
            seen.timeline_id == TimelineId::UNKNOWN && seen.losses == self.newest.losses;
        let current =
            Some(self.newest.snapshot).filter(|_| may_be_ours || self.is_in(seen.timeline_id));
        let last = current.or_else(|| self.ended.get(&seen.timeline_id).copied());
        if seen.timeline_id == TimelineId::default() || last >= Some(seen.snapshot) {
            Finding::Held
        } else if seen.losses < self.newest.losses {
            Finding::GivenUp
        } else {
            Finding::Lacking
        }
    }

    /// Each timeline, with its last snapshot that has commands.
    fn ends(&self) -> impl Iterator<Item = (TimelineId, Snapshot)> {
        let earlier = self.ended.iter().filter(|it| !self.is_in(*it.0));
        earlier
            .map(|(&timeline_id, &end)| (timeline_id, end))
            .chain([(self.newest.timeline_id, self.newest.snapshot)])
            // Every history has had timeline zero, so to have passed through that shows nothing.
            .filter(|&(timeline_id, _)| timeline_id != TimelineId::default())
    }

    /// The number of the timeline that ends soonest of those which reach a snapshot.
    fn reaching(&self, snapshot: Snapshot) -> u32 {
        let reaching = self.ends().filter(|&(_, end)| snapshot <= end);
        reaching
            .min_by_key(|&(_, end)| end)
            .map_or(self.newest.timeline_id, |(timeline_id, _)| timeline_id)
            .0
    }

    /// How far each timeline had come when a removal was made. A ledger may forget the last ones
    /// altogether.
    pub fn leading_to(&self, removal: Snapshot) -> BTreeMap<u32, Snapshot> {
        let earlier = self.ends().filter(|&(_, end)| end < removal);
        earlier.map(|(id, end)| (id.0, end)).chain([(self.reaching(removal), removal)]).collect()
    }

    /// How far this history is surely the same as one whose timelines have reached these snapshots.
    pub fn shared_with(&self, reached: &BTreeMap<u32, Snapshot>) -> Snapshot {
        let shared = self.ends().filter_map(|(id, end)| Some(end.min(*reached.get(&id.0)?)));
        shared.max().unwrap_or_default()
    }

    /// For a migration at a snapshot: gives an id to the time before any leader drew one, and says where
    /// that time ends. Histories that went on to draw the same first id get the same one, and no others do.
    pub fn name_first(&mut self, at: Snapshot, random: u64) -> Snapshot {
        let first_drawn = self.ends().min_by_key(|&(_, end)| end);
        let ended = Arc::make_mut(&mut self.ended);
        let end = *ended.entry(TimelineId::default()).or_insert(at);
        match first_drawn {
            Some((TimelineId(first), _)) => {
                _ = ended.insert(TimelineId::drawn((!first).into()), end)
            }
            None => {
                (self.newest.timeline_id, self.newest.snapshot) = (TimelineId::drawn(random), end)
            }
        }
        end
    }

    /// Whether a snapshot is from before any timeline was drawn.
    pub fn is_before_all(&self, snapshot: Snapshot) -> bool {
        self.ended.get(&TimelineId::default()).is_none_or(|&end| snapshot <= end)
    }

    /// Fails if the ledger is known to have forgotten something.
    pub fn check(&self) -> Result<()> {
        self.testimony.map_or(Ok(()), |(observer, seen)| Err(forgotten(observer, seen)))
    }

    /// Notes that the entry `at` has a command, which may begin a timeline.
    pub(super) fn extend(&mut self, at: Snapshot, begins: Option<TimelineId>) {
        if let Some(timeline_id) = begins.filter(|&timeline_id| !self.is_in(timeline_id)) {
            // A checkpoint of format 3 does not say which entry last had commands.
            let is_first = self.is_in(TimelineId::default());
            let end =
                if is_first { Snapshot(at.0.saturating_sub(1)) } else { self.newest.snapshot };
            Arc::make_mut(&mut self.ended).insert(self.newest.timeline_id, end);
            self.newest.timeline_id = timeline_id;
        }
        self.newest.snapshot = at;
    }

    pub(super) fn hear(&mut self, at: Snapshot, appeal: Appeal) {
        match appeal {
            // All that was committed before this entry has been applied, so no lag can explain it.
            Appeal::Testify { observer, seen } if self.find(seen) == Finding::Lacking => {
                self.testimony.get_or_insert((observer, seen));
            }
            Appeal::AcceptLoss { at: stopped_at, next } if stopped_at == self.newest => {
                if let Some((_, seen)) = self.testimony.take() {
                    self.newest.losses = self.newest.losses.max(seen.losses).saturating_add(1);
                    self.extend(at, Some(next));
                }
            }
            Appeal::Testify { .. } | Appeal::AcceptLoss { .. } => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A history of format 3 that is migrated at snapshot 200, after its leaders have drawn these ids.
    fn migrated(drawn: &[u64], random: u64) -> TimelineHistory {
        let mut history = TimelineHistory::default();
        for (at, &id) in (150..).zip(drawn) {
            history.extend(Snapshot(at), Some(TimelineId::drawn(id)));
        }
        history.name_first(Snapshot(200), random);
        history
    }

    /// How far a ledger trusts a store that another has told to erase the removal at snapshot 50.
    fn shared(ledger: &TimelineHistory, former: &TimelineHistory) -> u64 {
        ledger.shared_with(&former.leading_to(Snapshot(50))).0
    }

    #[test]
    fn a_ledger_shares_the_erasures_of_format_3_with_its_own_history() {
        assert_eq!(shared(&migrated(&[], 1), &migrated(&[], 1)), 50);
        assert_eq!(shared(&migrated(&[7], 1), &migrated(&[7, 8], 2)), 50);
    }

    #[test]
    fn a_history_that_may_have_parted_before_the_upgrade_shares_none() {
        assert_eq!(shared(&migrated(&[], 1), &migrated(&[], 2)), 0);
        assert_eq!(shared(&migrated(&[], 1), &migrated(&[7], 2)), 0);
        assert_eq!(shared(&migrated(&[8], 1), &migrated(&[7], 2)), 0);
    }
}
