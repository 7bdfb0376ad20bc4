//! When the leader saw a table's removals, so that each round of erasure is dated by its own last one.

use std::{collections::BTreeMap, time::Duration};

use tallyfold_model::Snapshot;
use tokio::time::Instant;

/// Even the smallest round takes a second or two, which the last third of a short deadline does not leave.
const RESERVE: Duration = Duration::from_secs(2);

/// The removals of one table whose erasure has not begun, each with a time by which it had been made.
#[derive(Default)]
pub struct Sightings(BTreeMap<Snapshot, Instant>);

impl Sightings {
    pub fn note(&mut self, last_removal: Snapshot, erasing: Snapshot) {
        self.0.entry(last_removal).or_insert_with(Instant::now);
        self.0 = self.0.split_off(&Snapshot(erasing.0 + 1));
    }

    /// The last removal of the next round, and its age. A round begins once that is `wait`, by when its first
    /// removal is less than twice as old. It also takes all that are due already.
    pub fn next_round(&self, wait: Duration) -> Option<(Snapshot, Duration)> {
        let now = Instant::now();
        let mut ages = self.0.iter().map(|(&removal, &seen)| (removal, now - seen));
        let (_, oldest) = ages.clone().next()?;
        let least = oldest.saturating_sub(wait.saturating_sub(RESERVE)).min(wait);
        ages.rfind(|&(_, age)| least <= age)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_round_leaves_its_first_removal_time_to_be_erased() {
        let (mut sightings, seconds) = (Sightings::default(), Duration::from_secs);
        for removal in 1..=9 {
            sightings.note(Snapshot(removal), Snapshot(1));
            tokio::time::sleep(seconds(1)).await;
        }
        let round =
            |wait| sightings.next_round(seconds(wait)).map(|(it, age)| (it.0, age.as_secs()));
        assert_eq!([1000, 7, 2].map(round), [(9, 1), (7, 3), (8, 2)].map(Some));
    }
}
