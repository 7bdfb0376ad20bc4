//! Decides which row of a key counts: the greatest version, then the later batch, then the last row.
//!
//! Every row but the one that counts has an open mark, which names the snapshot of a row that outranks it.
//! So a new row need only be compared with the one that counts, and a removal matters only to the marks that
//! name it, which are [recounted](super::recount). A mark is only ever made for a true rival, so doing any of this twice does no harm.

use tallyfold_model::{Result, Snapshot};

use super::{contested::Contested, finds::Version, search::Order};
use crate::{key::Key, superseded::Mark};

/// What an election has decided about a row.
#[derive(Clone, Copy)]
pub enum Verdict {
    /// It gets this mark.
    Superseded(Mark),
    /// Its mark ends, as this one does.
    Revived(Mark),
    /// Its mark stays open, and names the rival that this one does.
    Upheld(Mark),
    /// Its batch has other rows with its key.
    Repeated,
}

pub trait Election {
    /// Whether a row can bear on the outcome.
    fn concerns(&self, _row: &Version) -> bool {
        true
    }

    /// Takes in such a row, in any order.
    fn offer(&mut self, row: Version);

    /// Decides about the keys that have been offered, and forgets them. It must have had all their rows.
    fn decide(&mut self, give: impl FnMut(&Version, Verdict) -> Result<()>) -> Result<()>;
}

/// The verdict on a row that one of the snapshot `by` outranks.
pub fn superseded(loser: &Version, by: Snapshot, from: Snapshot) -> Verdict {
    Verdict::Superseded(Mark { key: loser.key, from, until: Mark::OPEN, by })
}

/// Lets the rows that arrive after a snapshot compete, in their order, with those that counted then.
pub struct Arrivals<'a> {
    after: Snapshot,
    /// Each says whether it stands for several of one batch.
    rows: Vec<(Version, bool)>,
    deferred: Option<&'a mut Contested>,
}

impl<'a> Arrivals<'a> {
    pub fn after(after: Snapshot) -> Self {
        Self { after, rows: Vec::new(), deferred: None }
    }

    /// The same if it is offered only some of the earlier rows. It defers the keys that have none among those.
    pub fn deferring(self, deferred: &'a mut Contested) -> Self {
        Self { deferred: Some(deferred), ..self }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Takes out the rows of the keys that have arrived in more than one batch, and gives those keys in order.
    pub fn take_rivals(&mut self) -> Vec<Key> {
        let mut all = Vec::from_iter(self.rows.iter().map(|(row, _)| (row.key, row.batch)));
        all.sort_unstable();
        all.dedup();
        let rivals = all.chunk_by(|a, b| a.0 == b.0).filter(|same| same.len() > 1);
        let keys = Vec::from_iter(rivals.map(|same| same[0].0));
        self.rows.retain(|(row, _)| keys.binary_search(&row.key).is_err());
        keys
    }
}

/// Lets a row stand for another too, if they have one key and one batch.
fn absorb((row, is_repeated): &mut (Version, bool), other: &Version) -> bool {
    let is_same = (row.key, row.batch) == (other.key, other.batch);
    if is_same {
        (row.number, row.values, *is_repeated) = (row.number.max(other.number), None, true);
        row.include_cluster_keys(other);
    }
    is_same
}

impl Election for Arrivals<'_> {
    fn concerns(&self, row: &Version) -> bool {
        self.after < row.batch.0 || !row.is_superseded_at(Snapshot(self.after.0 + 1))
    }

    fn offer(&mut self, row: Version) {
        if !self.rows.last_mut().is_some_and(|last| absorb(last, &row)) {
            self.rows.push((row, false));
        }
    }

    fn decide(&mut self, mut give: impl FnMut(&Version, Verdict) -> Result<()>) -> Result<()> {
        self.rows.sort_unstable_by_key(|(row, _)| (row.key, row.batch));
        self.rows.dedup_by(|(other, _), first| absorb(first, other));
        for rivals in self.rows.chunk_by(|a, b| a.0.key == b.0.key) {
            let (old, new) =
                rivals.split_at(rivals.partition_point(|it| it.0.batch.0 <= self.after));
            if let Some(deferred) = self.deferred.as_mut().filter(|_| old.is_empty()) {
                deferred.extend([(new[0].0.key, Order::NewestFirst)]);
                continue;
            }
            let mut winner = old.iter().map(|(row, _)| row).max_by_key(|row| row.rank());
            for (arrival, is_repeated) in new {
                if *is_repeated {
                    give(arrival, Verdict::Repeated)?;
                }
                let Some(winner) = &mut winner else {
                    winner = Some(arrival);
                    continue;
                };
                let wins = arrival.rank() > winner.rank();
                let loser = if wins { std::mem::replace(winner, arrival) } else { arrival };
                give(loser, superseded(loser, winner.batch.0, arrival.batch.0))?;
            }
        }
        self.rows.clear();
        Ok(())
    }
}
