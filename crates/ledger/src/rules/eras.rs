//! How the ledger can tell that it has forgotten something.
//!
//! A snapshot does not name an entry for good: voters that go back to older disks write other entries
//! at the same places, even under the same ballots. So each life of a leader draws a random *era*, and
//! puts it before its first commands. An era and a snapshot are a [`Landmark`], which only a ledger
//! with that very history contains.
//!
//! A node that has seen a landmark which the ledger lacks *testifies*. The ledger then takes no command
//! until an operator has either put back a ledger that has it, or accepted the loss.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Error, NodeId, Result, Snapshot};

/// Zero is the time before any leader drew one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Era(#[serde(with = "postcard::fixint::le")] u32);

impl Era {
    const UNKNOWN: Self = Self(u32::MAX);

    pub fn drawn(random: u64) -> Self {
        Self((random as u32).clamp(1, u32::MAX - 1))
    }
}

/// An entry that has commands. Of two in one history, the later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Landmark {
    /// How many losses had been accepted by then.
    pub losses: u32,
    pub snapshot: Snapshot,
    pub era: Era,
}

impl Landmark {
    /// A later one, of which only the snapshot is known. Any history that is as long passes for it.
    pub fn extended_to(self, snapshot: Snapshot) -> Self {
        Self { snapshot, era: Era::UNKNOWN, ..self }
    }

    /// The snapshot through which a ledger that holds it surely has the same history.
    pub fn vouched(self) -> Snapshot {
        if self.era == Era::UNKNOWN { Snapshot::EMPTY } else { self.snapshot }
    }
}

/// What a ledger makes of a landmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    Held,
    /// It has forgotten the entry, or has yet to apply it.
    Lacking,
    /// The entry is among those whose loss was accepted.
    GivenUp,
}

/// What clients are told by a ledger that lacks a landmark.
pub(crate) fn forgotten(witness: NodeId, seen: Landmark) -> Error {
    Error::unavailable(format!(
        "the ledger has forgotten what {witness} saw at snapshot {}, and has stopped: \
         put back a newer ledger, or run `tallyfold cluster accept-loss`",
        seen.snapshot
    ))
}

/// The commands that a ledger takes even when it has stopped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Appeal {
    Testify {
        witness: NodeId,
        seen: Landmark,
    },
    /// Goes on in a new era, unless the ledger has moved since it stood at that landmark.
    AcceptLoss {
        at: Landmark,
        next: Era,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Eras {
    newest: Landmark,
    /// The last snapshot with commands of each earlier era.
    ended: Arc<BTreeMap<Era, Snapshot>>,
    /// Who has seen what this ledger lacks.
    testimony: Option<(NodeId, Landmark)>,
}

impl Eras {
    pub fn newest(&self) -> Landmark {
        self.newest
    }

    pub fn is_in(&self, era: Era) -> bool {
        self.newest.era == era
    }

    pub fn has_accepted_a_loss(&self) -> bool {
        self.newest.losses > 0
    }

    pub fn find(&self, seen: Landmark) -> Finding {
        let may_be_ours = seen.era == Era::UNKNOWN && seen.losses == self.newest.losses;
        let current = Some(self.newest.snapshot).filter(|_| may_be_ours || self.is_in(seen.era));
        let last = current.or_else(|| self.ended.get(&seen.era).copied());
        if seen.era == Era::default() || last >= Some(seen.snapshot) {
            Finding::Held
        } else if seen.losses < self.newest.losses {
            Finding::GivenUp
        } else {
            Finding::Lacking
        }
    }

    /// Each era, with its last snapshot that has commands.
    fn ends(&self) -> impl Iterator<Item = (Era, Snapshot)> {
        let earlier = self.ended.iter().filter(|it| !self.is_in(*it.0));
        earlier.map(|(&era, &end)| (era, end)).chain([(self.newest.era, self.newest.snapshot)])
    }

    /// The number of the era that ends soonest of those which reach a snapshot.
    fn reaching(&self, snapshot: Snapshot) -> u32 {
        let reaching = self.ends().filter(|&(_, end)| snapshot <= end);
        reaching.min_by_key(|&(_, end)| end).map_or(self.newest.era, |(era, _)| era).0
    }

    /// How far each era had come when a removal was made. A ledger may forget the last ones altogether.
    /// Every history has had era zero, so to have passed through that shows nothing.
    pub fn leading_to(&self, removal: Snapshot) -> BTreeMap<u32, Snapshot> {
        let earlier = self.ends().filter(|&(era, end)| era != Era::default() && end < removal);
        earlier.map(|(era, end)| (era.0, end)).chain([(self.reaching(removal), removal)]).collect()
    }

    /// How far this history, which lists these removals, is surely the same as one whose eras have reached
    /// these snapshots. Whoever knows no era has had only erasures from before the upgrade.
    pub fn shared_with(
        &self,
        reached: &BTreeMap<u32, Snapshot>,
        listed: impl Iterator<Item = Snapshot>,
    ) -> Snapshot {
        // The last entries before the first era may be new ones, so only a removal shows how far it goes.
        let old = listed.filter(|&it| self.is_before_all(it)).max().unwrap_or_default();
        if reached.is_empty() {
            return old;
        }
        // If the other had drawn an era by then, they parted before the upgrade, and nothing shows when.
        let has_parted = reached.iter().any(|(&era, &end)| era != Era::default().0 && end <= old);
        let old = if has_parted { Snapshot::EMPTY } else { old };
        let ends =
            self.ends().map(|(era, end)| (era, if era == Era::default() { old } else { end }));
        let shared = ends.filter_map(|(era, end)| Some(end.min(*reached.get(&era.0)?)));
        shared.max().unwrap_or_default()
    }

    /// Whether a snapshot is from before any era was drawn.
    pub fn is_before_all(&self, snapshot: Snapshot) -> bool {
        self.ended.get(&Era::default()).is_none_or(|&end| snapshot <= end)
    }

    /// Fails if the ledger is known to have forgotten something.
    pub fn check(&self) -> Result<()> {
        self.testimony.map_or(Ok(()), |(witness, seen)| Err(forgotten(witness, seen)))
    }

    /// Notes that the entry `at` has a command, which may begin an era.
    pub(super) fn extend(&mut self, at: Snapshot, begins: Option<Era>) {
        if let Some(era) = begins.filter(|&era| !self.is_in(era)) {
            // Nothing has noted the commands from before the upgrade.
            let is_first = self.is_in(Era::default());
            let end =
                if is_first { Snapshot(at.0.saturating_sub(1)) } else { self.newest.snapshot };
            Arc::make_mut(&mut self.ended).insert(self.newest.era, end);
            self.newest.era = era;
        }
        self.newest.snapshot = at;
    }

    pub(super) fn hear(&mut self, at: Snapshot, appeal: Appeal) {
        match appeal {
            // All that was committed before this entry has been applied, so no lag can explain it.
            Appeal::Testify { witness, seen } if self.find(seen) == Finding::Lacking => {
                self.testimony.get_or_insert((witness, seen));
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

    fn upgraded(at: u64, era: u64) -> Eras {
        let mut eras = Eras::default();
        eras.extend(Snapshot(at), Some(Era::drawn(era)));
        eras
    }

    /// How far a ledger that lists one removal trusts a store which another has told to erase one.
    fn shared(ledger: &Eras, listed: u64, former: &Eras, erased: u64) -> u64 {
        let reached = former.leading_to(Snapshot(erased));
        ledger.shared_with(&reached, [Snapshot(listed)].into_iter()).0
    }

    #[test]
    fn a_ledger_that_goes_back_to_before_the_upgrade_shares_the_erasures_of_that_time() {
        assert_eq!(shared(&upgraded(104, 2), 50, &upgraded(200, 1), 50), 50);
    }

    #[test]
    fn it_shares_no_removal_that_it_has_forgotten() {
        assert_eq!(shared(&upgraded(104, 2), 50, &upgraded(200, 1), 101), 50);
        assert_eq!(shared(&upgraded(104, 2), 90, &upgraded(60, 1), 60), 0);
    }

    #[test]
    fn a_later_erasure_does_not_vouch_for_one_from_before_the_upgrade() {
        assert_eq!(shared(&upgraded(104, 2), 50, &upgraded(200, 1), 300), 0);
    }

    /// Open: journal/bugs/store/parted-before-the-upgrade.md. The histories have parted at 40.
    #[test]
    #[should_panic(expected = "never had")]
    fn a_history_that_parted_before_the_upgrade_shares_no_later_removal() {
        let shared = shared(&upgraded(104, 2), 50, &upgraded(200, 1), 120);
        assert!(shared < 50, "a store is trusted with a removal that it never had");
    }
}
