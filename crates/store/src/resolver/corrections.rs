//! The usual corrections, which need no election. All that is here blocks.
//!
//! Nearly every correction is the only row that its step has of its key. In a table without versions it then beats
//! whichever row counted before, so it need not be read again, and the index of recent keys is asked only once.

use tallyfold_model::{Result, RetentionWatermark, Snapshot, Span, Watermarks};

use super::{
    election::superseded,
    finds::Version,
    foresight::Foreseen,
    outcome::Outcome,
    recent_keys::Candidates,
    rows::Rows,
    search::{Order, Quest, Search},
    sightings::Sightings,
};
use crate::{batch::Position, key::Key};

/// A key that more batches may have is left to a search, which lists those once for all such keys.
pub const MOST_RIVALS: usize = 4;

pub struct Corrections<'a> {
    step: Span,
    foreseen: &'a mut Foreseen,
    /// The old rows that were found ahead, each with the snapshot of its new row.
    found: Vec<(Version, Snapshot)>,
    /// A row below them has expired as it arrived.
    floors: Watermarks,
    /// If every earlier batch is in the index, it costs nothing to begin with the newest.
    unindexed: Span,
    /// By [`Order`].
    groups: [Group; 2],
}

#[derive(Default)]
struct Group {
    /// In order.
    keys: Vec<Key>,
    /// For each of those, the snapshot of its new row.
    arrivals: Vec<Snapshot>,
    /// The indexed batches that may have an old row.
    rivals: Vec<(Position, Key)>,
}

impl<'a> Corrections<'a> {
    /// For a step all of whose rows have been shown. It is `None` unless each of those is known to count as it arrives.
    pub fn of(
        rows: &Rows,
        (sightings, foreseen): (&Sightings, &'a mut Foreseen),
        step: Span,
    ) -> Option<Self> {
        foreseen.drop_if_stale(rows);
        let state = rows.shard.folder.shard_state.lock();
        let unindexed = sightings.unindexed(step.through);
        let has_removals = step.after < state.removals.last_through(rows.as_of);
        if has_removals || rows.columns.version.is_some() || step.after < unindexed.through {
            *foreseen = Foreseen::default();
            return None;
        }
        let mut floors = state.watermarks().clone();
        floors.newest = RetentionWatermark::NONE;
        Some(Self {
            step,
            floors,
            unindexed,
            foreseen,
            found: Vec::new(),
            groups: Default::default(),
        })
    }

    /// Whether it can take the only suspect that the step has of a key, given the other batches that may have that.
    pub fn suits(&self, key: Key, arrival: Snapshot, rivals: &[Position]) -> bool {
        rivals.len() <= MOST_RIVALS
            && rivals.iter().all(|rival| rival.0 <= self.step.after)
            && self.floors.of(arrival).0 <= key.time
    }

    /// Keys must come in order.
    pub fn add(&mut self, (key, order): (Key, Order), arrival: Snapshot, rivals: &[Position]) {
        if let Some(loser) = self.foreseen.take(key, self.unindexed.through, rivals) {
            return self.found.push((loser, arrival));
        }
        let order = if self.unindexed.is_empty() { Order::NewestFirst } else { order };
        let group = &mut self.groups[order as usize];
        group.keys.push(key);
        group.arrivals.push(arrival);
        group.rivals.extend(rivals.iter().map(|&rival| (rival, key)));
    }

    pub fn len(&self) -> usize {
        self.groups.iter().map(|group| group.keys.len()).sum::<usize>() + self.found.len()
    }

    /// Finds the rows that they beat.
    pub fn decide(self, search: &Search, outcome: &mut Outcome) -> Result<()> {
        for (loser, arrival) in &self.found {
            outcome.add(loser, superseded(loser, *arrival, *arrival));
        }
        let orders = [Order::OldestFirst, Order::NewestFirst];
        for (Group { keys, arrivals, rivals }, order) in self.groups.into_iter().zip(orders) {
            let quest = Quest::Counting(Snapshot(self.step.after.0 + 1), order);
            let scope = (Span::through(self.step.after), quest);
            search.run_among((&keys, Candidates::of(rivals)), scope, |loser| {
                let nth =
                    keys.binary_search(&loser.key).expect("a search gives only what it seeks");
                outcome.add(&loser, superseded(&loser, arrivals[nth], arrivals[nth]));
                Ok(())
            })?;
        }
        Ok(())
    }
}
