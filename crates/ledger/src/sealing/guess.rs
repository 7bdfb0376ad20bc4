//! Guesses the seqs of batches that format 3 has listed without them, for a manifest that is gone.
//!
//! The identity filter knows which seqs a producer has used, but not for which batch. Most producers
//! count upwards, so the newest batch is given the highest. A guess counts only if the entries then
//! have the epoch's digest.

use std::collections::{BTreeMap, BTreeSet};

use tallyfold_model::{Entry, Result, Shard};

use super::manifest;
use crate::{
    Epoch, IdentitySet,
    storage::{Mark, View},
};

/// The listing of a whole shard is held in memory.
pub(super) const MOST_BATCHES: u64 = 200_000;
/// The filter has only hashes of the seqs' high bits, which must be tried one by one.
const SEQS_BELOW: u64 = 1 << 24;

/// A shard's sealed batches, in order, with a guess for each seq that is not known.
pub(super) struct Guess(Vec<Entry>);

impl Guess {
    /// `listed` has all the batches that are sealed, each with whether its seq is known.
    pub fn of(view: &View, shard: Shard, mut listed: Vec<(Entry, bool)>) -> Result<Self> {
        let mut sealed = IdentitySet::default();
        view.identities(shard.table)
            .copy_to(&mut sealed, |it| it.partition.is_none_or(|it| it == shard.partition))?;
        let mut left = BTreeMap::new();
        for (Entry { batch, .. }, has_seq) in listed.iter_mut().rev() {
            let seqs = left
                .entry(batch.producer.clone())
                .or_insert_with(|| sealed.seqs_of(&batch.producer, SEQS_BELOW));
            match has_seq {
                true => {
                    seqs.binary_search(&batch.seq).into_iter().for_each(|at| _ = seqs.remove(at))
                }
                false => batch.seq = seqs.pop().unwrap_or_default(),
            }
        }
        Ok(Self(listed.into_iter().map(|(entry, _)| entry).collect()))
    }

    /// An epoch's entries, if the guess is right about them.
    pub fn verified(&self, epoch: &Epoch, marks: &[Mark]) -> Option<Vec<Entry>> {
        let is_listed = |it: &&Entry| {
            epoch.span.contains(it.snapshot) && !epoch.watermark.is_above(it.zone_map.times)
        };
        let mut entries = Vec::from_iter(self.0.iter().filter(is_listed).cloned());
        // An erasure may have left a batch fewer rows than it was saved with.
        let saved = BTreeSet::from_iter(marks.iter().map(|mark| (mark.snapshot, mark.rows)));
        for (entry, mark) in entries.iter_mut().zip(marks) {
            if !saved.contains(&(entry.snapshot, entry.rows)) {
                entry.rows = mark.rows;
            }
        }
        manifest::with_digest(entries, epoch.digest)
    }
}
