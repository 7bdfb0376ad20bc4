//! The meters that join or leave a producer in the middle of a batch.
//!
//! Such a *mover* has its other readings at another producer. If it were claimed for all times, those would all
//! come to this home in parts, and so would every late batch of that producer. This is only ever a hint.
//!
//! A meter that is new, or has only missed some readings, has no other producer. Its past is closed once it
//! reports live, since a late batch would otherwise have to wait for a claim.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use tallyfold_ledger::Claim;
use tallyfold_model::{KeyFingerprint, PartitionId, TableId, TimeSpan};

use super::{Shared, relayed_keys::Unmet, routing::KEYS_IN_A_COMMAND};

/// A mover is absent from so many of the first or the last rounds. A single reading is often just missing.
const ABSENT_ROUNDS: usize = 2;
/// A time is a round if it has one row for so many of the fullest time's, and movers are at most as rare.
const ONE_IN: usize = 8;

/// A key with the times of its rows.
type Wanted = (KeyFingerprint, TimeSpan);

/// Takes the movers out of some keys of a batch with these times. It gives each with the times to be claimed.
pub fn take_movers(times: &[i64], wanted: &mut Vec<Wanted>) -> Vec<(Wanted, TimeSpan)> {
    let mut rows_at = FxHashMap::<_, usize>::default();
    times.chunk_by(i64::eq).for_each(|run| *rows_at.entry(run[0]).or_default() += run.len());
    let fullest = rows_at.values().copied().max().unwrap_or_default();
    let mut rounds =
        Vec::from_iter(rows_at.keys().copied().filter(|it| ONE_IN * rows_at[it] > fullest));
    if rounds.len() < 2 * ABSENT_ROUNDS {
        return Vec::new();
    }
    rounds.sort_unstable();
    let (early, late) = (rounds[ABSENT_ROUNDS - 1], rounds[rounds.len() - ABSENT_ROUNDS]);
    let claimed = |&(_, TimeSpan { first, last }): &Wanted| TimeSpan {
        first: if early < first { first } else { i64::MIN },
        last: if last < late { last } else { i64::MAX },
    };
    let is_mover = |it: &Wanted| claimed(it) != TimeSpan::ALL;
    // Each is an exception until the other producer comes, and where so many are, there is none.
    if ONE_IN * wanted.iter().filter(|it| is_mover(it)).count() > fullest {
        return Vec::new();
    }
    wanted.extract_if(.., |it| is_mover(it)).map(|it| (it, claimed(&it))).collect()
}

impl Shared {
    /// Has some partitions claim the open pasts of their keys, in the background.
    pub(super) fn close_pasts(
        &self,
        table: TableId,
        keys: BTreeMap<PartitionId, BTreeSet<KeyFingerprint>>,
    ) {
        let Some(intake) = self.this.upgrade().filter(|_| !keys.is_empty()) else { return };
        self.host.spawn(async move {
            for (home, keys) in keys {
                // The next batch has the rest, and those for which this fails.
                let keys = Vec::from_iter(keys.into_iter().take(KEYS_IN_A_COMMAND));
                let past = TimeSpan { first: i64::MIN, last: i64::MIN };
                let unmet = Unmet::ClaimTimes(vec![past; keys.len()]);
                let claim = Claim { keys, reservations: BTreeMap::new(), homes: vec![home] };
                intake.ledger.look_up(table, claim, unmet).await.ok();
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is claimed of some keys with these first and last times, beside 100 that have all of ten rounds.
    fn claimed(spans: &[(i64, i64)]) -> Vec<(i64, i64)> {
        let spans = || spans.iter().copied().chain([(0, 9); 100]);
        let corrections = [-50, -40];
        let times =
            Vec::from_iter(spans().flat_map(|(first, last)| first..=last).chain(corrections));
        let wanted =
            (0..).map(KeyFingerprint).zip(spans().map(|(first, last)| TimeSpan { first, last }));
        take_movers(&times, &mut wanted.collect())
            .iter()
            .map(|(_, it)| (it.first, it.last))
            .collect()
    }

    #[test]
    fn a_key_that_lacks_the_first_or_the_last_rounds_is_claimed_for_the_others() {
        assert_eq!(claimed(&[(2, 9), (0, 7), (4, 5)]), [(2, i64::MAX), (i64::MIN, 7), (4, 5)]);
        assert_eq!(claimed(&[(1, 8)]), [], "single readings are missing");
        assert_eq!(claimed(&[(5, 9); 50]), [], "the fleet has grown");
    }
}
