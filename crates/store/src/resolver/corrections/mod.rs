//! The usual corrections, each of which has a single rival. All that is here blocks.
//!
//! Nearly every correction is the only row that its step has of its key. It then need not be read again, and the
//! index of recent keys is asked only once. In a table without versions it beats whichever row counted before.
//! More than one search can find are marked [wholesale].

mod wholesale;

use std::sync::Arc;

use tallyfold_model::{KeySet, Result, RetentionWatermark, Snapshot, Span, Watermarks};

pub use self::wholesale::Wholesale;
use super::{
    election::{Arrivals, Election, superseded},
    finds::Version,
    foresight::Foreseen,
    outcome::Outcome,
    recent_keys::Candidates,
    rows::Rows,
    search::{Order, Quest, Search},
    sightings::{Sightings, Suspect},
};
use crate::{batch::Position, key::Key};

/// A key that more batches may have is left to a search, which lists those once for all such keys.
pub const MOST_RIVALS: usize = 16;

pub struct Corrections<'a> {
    step: Span,
    foreseen: &'a mut Foreseen,
    /// In the order of their keys.
    arrivals: Vec<Suspect>,
    /// The old rows that were found ahead.
    found: Vec<Version>,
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
    /// The indexed batches that may have an old row.
    rivals: Vec<(Position, Key)>,
}

/// The floors below which a step's rows have expired as they arrived, unless any of those may be removed.
fn floors_without_removals(rows: &Rows, step: Span) -> Option<Watermarks> {
    let state = rows.shard.folder.shard_state.lock();
    (state.removals.last_through(rows.as_of) <= step.after).then_some(())?;
    let mut floors = state.watermarks().clone();
    floors.newest = RetentionWatermark::NONE;
    Some(floors)
}

impl<'a> Corrections<'a> {
    /// For a step all of whose rows have been shown. It is `None` if some may be removed, or not in the index.
    pub fn of(
        rows: &Rows,
        (sightings, foreseen): (&Sightings, &'a mut Foreseen),
        step: Span,
    ) -> Option<Self> {
        foreseen.drop_if_stale(rows);
        let unindexed = sightings.unindexed(step.through);
        let floors = floors_without_removals(rows, step);
        let Some(floors) = floors.filter(|_| unindexed.through <= step.after) else {
            *foreseen = Foreseen::default();
            return None;
        };
        Some(Self {
            step,
            floors,
            unindexed,
            foreseen,
            arrivals: Vec::new(),
            found: Vec::new(),
            groups: Default::default(),
        })
    }

    /// Whether it can take the only suspect that the step has of a key, given the other batches that may have that.
    pub fn suits(&self, arrival: &Suspect, rivals: &[Position]) -> bool {
        rivals.len() <= MOST_RIVALS
            && rivals.iter().all(|rival| rival.0 <= self.step.after)
            && self.floors.of(arrival.batch.0).0 <= arrival.key.time
    }

    /// Keys must come in order.
    pub fn add(&mut self, arrival: &Suspect, order: Order, rivals: &[Position]) {
        self.arrivals.push(*arrival);
        if let Some(old) = self.foreseen.take(arrival.key, self.unindexed.through, rivals) {
            return self.found.push(old);
        }
        let order = if self.unindexed.is_empty() { Order::NewestFirst } else { order };
        let group = &mut self.groups[order as usize];
        group.keys.push(arrival.key);
        group.rivals.extend(rivals.iter().map(|&rival| (rival, arrival.key)));
    }

    pub fn len(&self) -> usize {
        self.arrivals.len()
    }

    /// Finds their old rows, and marks the losers.
    pub fn decide(self, search: &Search, outcome: &mut Outcome) -> Result<()> {
        let Self { step, arrivals, found, groups, .. } = self;
        let mut election = search.rows.columns.version.map(|_| Arrivals::after(step.after));
        let is_one_snapshot = arrivals.array_windows().all(|[a, b]| a.batch.0 == b.batch.0);
        let mut offer = |old: Version| {
            if let Some(election) = &mut election {
                return election.offer(old);
            }
            let find = || arrivals.binary_search_by_key(&old.key, |arrival| arrival.key);
            let nth = if is_one_snapshot { Ok(0) } else { find() };
            let by = arrivals[nth.expect("a search gives only what it seeks")].batch.0;
            outcome.add(&old, superseded(&old, by, by));
        };
        found.into_iter().for_each(&mut offer);
        for (group, order) in groups.into_iter().zip([Order::OldestFirst, Order::NewestFirst]) {
            let scope =
                (Span::through(step.after), Quest::Counting(Snapshot(step.after.0 + 1), order));
            search.run_among((&group.keys, Candidates::of(group.rivals)), scope, |old| {
                offer(old);
                Ok(())
            })?;
        }
        let (Some(mut election), any) = (election, Arc::new(KeySet::Any)) else { return Ok(()) };
        // A row that loses as it arrives has never counted, so nobody needs its values.
        for Suspect { key, batch, version: number, .. } in arrivals {
            let (cluster_keys, marks) = (any.clone(), Vec::new());
            election.offer(Version { key, batch, number, cluster_keys, marks, values: None });
        }
        election.decide(|row, verdict| {
            outcome.add(row, verdict);
            Ok(())
        })
    }
}
