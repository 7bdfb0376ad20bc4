//! Works out what an erasure leaves of the batches of one span, without changing a file.
//!
//! A replica plans its own trimming this way, and so does the peer that checks it. The two need not have
//! the same files, nor have come equally far: the [`Outcome`] depends only on the rows and the removals.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_codec::Reader;
use tallyfold_model::{Error, KeySet, Result, Snapshot, Span, TableSpec, ZoneMap};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    batch::{Batch, Position},
    batch_copy::{BatchCopy, TrimmedDigest},
    compaction::weight_of,
    log::Place,
    removed::{Locations, Removed, Survivors, encode},
    removed_search::{may_match, uncached_filters_by_unit},
    runs,
    segment_handle::Segment,
    selection::Selection,
    shard::LocalShard,
    source::Source,
};

/// Each batch that a replica holds of a span, with the digest of what the erasures leave of it, or
/// `None` if they leave all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome(pub(crate) BTreeMap<Position, Option<TrimmedDigest>>);

/// A hash of a whole [`Outcome`].
pub type OutcomeHash = [u8; 16];

impl Outcome {
    /// What two replicas must agree on. One of them may have trimmed a batch before digests had dates.
    pub(super) fn undated(&self) -> Self {
        let undated = |digest: &TrimmedDigest| digest.clone().with_last_deletion(None);
        Self(self.0.iter().map(|(&batch, digest)| (batch, digest.as_ref().map(undated))).collect())
    }

    pub(super) fn hash(&self) -> OutcomeHash {
        xxh3_128(&postcard::to_stdvec(self).expect("plain data can be serialized")).to_le_bytes()
    }
}

/// How the batches of a span are to be trimmed.
pub struct TrimPlan {
    pub outcome: Outcome,
    /// What remains of each batch that still has removed rows on this disk.
    pub remainders: BTreeMap<Position, Remainder>,
    pub removed: Removed,
}

/// What a segment's list says of a batch once it is trimmed, besides its digest.
#[derive(Default)]
pub struct Remainder {
    pub rows: u32,
    pub keys: KeySet,
    pub weight: u32,
}

impl TrimPlan {
    /// Takes the removed rows out of a batch, and gives them the planned digest. The caller must verify
    /// the result before it lets go of the original.
    pub fn apply(&self, batch: &Batch, original: &[u8]) -> Result<BatchCopy> {
        let bytes = self.removed.trimmed_copy(batch, original)?;
        Ok(BatchCopy { bytes, trimmed: self.outcome.0[&batch.id.position()].clone() })
    }

    fn note_emptied(&mut self, batch: &Batch) {
        self.note(batch, Remainder::default(), TrimmedDigest::of_emptied(batch.id.digest));
    }

    /// Tries the deletions on a batch's verified copy.
    fn note_copy(&mut self, table: &TableSpec, batch: &Batch, copy: &BatchCopy) -> Result<()> {
        let stored_rows = Reader::new(&copy.bytes).row_count()?;
        let mut positions = match table.primary_key {
            Some(_) => copy.positions(stored_rows)?,
            None => Vec::new(),
        };
        let Survivors { rows: survivors, last_deletion } =
            self.removed.survivors(batch, &copy.bytes, &mut positions)?;
        if survivors.num_rows() < stored_rows {
            let positions = (!positions.is_empty()).then(|| runs::encode(&positions));
            let digest = TrimmedDigest::with_positions(
                batch.id.digest,
                &survivors,
                positions.unwrap_or_default().into(),
            );
            let is_dated = survivors.num_rows() > 0;
            let last_deletion = last_deletion.max(copy.last_deletion()).filter(|_| is_dated);
            let digest = digest.with_last_deletion(last_deletion);
            let keys = ZoneMap::of(table, &survivors).keys;
            let rows = survivors.num_rows() as u32;
            let weight = weight_of(rows, &encode(&survivors)?, survivors.num_columns());
            self.note(batch, Remainder { rows, keys, weight }, digest);
        }
        Ok(())
    }

    fn note(&mut self, batch: &Batch, remainder: Remainder, digest: TrimmedDigest) {
        self.outcome.0.insert(batch.id.position(), Some(digest));
        self.remainders.insert(batch.id.position(), remainder);
    }
}

/// The files of a span and the removals from it, as they were at one moment. They stay readable when
/// a later erasure replaces them.
pub struct TrimPlanner {
    shard: Arc<LocalShard>,
    selection: Selection,
    segments: Vec<Arc<Segment>>,
    logged: Vec<(Batch, Place)>,
    removed: Removed,
}

impl TrimPlanner {
    /// Fails unless the shard has been told to erase just the removals through `erasing`, and knows them all.
    pub fn new(shard: &Arc<LocalShard>, span: Span, erasing: Snapshot) -> Result<Arc<Self>> {
        // After a restart, the files may be trimmed by an erasure that has yet to be heard of again.
        let is_ahead = erasing < shard.notice.erasing();
        let state = shard.folder.shard_state.lock();
        if is_ahead || !state.knows_removals_through(erasing) {
            let message = format!("{} is not erasing through {erasing}", shard.folder.shard);
            return Err(Error::unavailable(message));
        }
        let selection = Selection {
            watermarks: state.watermarks().clone(),
            losses: state.losses().to_vec(),
            repaired: state.loose(span).map(|(batch, _)| batch.id.position()).collect(),
            ..Selection::everything(span, state.watermark())
        };
        Ok(Arc::new(Self {
            shard: shard.clone(),
            selection,
            segments: state.segments(span).cloned().collect(),
            logged: state.logged(span),
            removed: state.removed_from(span, Span::through(erasing), Locations::Ignored),
        }))
    }

    /// Reads the rows. It takes turns with compactions, which bounds the memory of both.
    pub async fn plan(self: &Arc<Self>) -> Result<TrimPlan> {
        let context = &self.shard.folder.context;
        let _permit = context.compacting.lock().await;
        let planner = self.clone();
        context.host.io(move || planner.read_all()).await
    }

    fn read_all(&self) -> Result<TrimPlan> {
        let (outcome, remainders) = Default::default();
        let mut plan = TrimPlan { outcome, remainders, removed: self.removed.clone() };
        for segment in &self.segments {
            self.read_segment(&Source::open(&self.shard.folder, segment)?, &mut plan)?;
        }
        for (batch, place) in &self.logged {
            let copy = self.shard.wal.verify_anew(batch, place)?;
            plan.outcome.0.insert(batch.id.position(), copy.trimmed.clone());
            if self.removed.may_take_from(batch) {
                plan.note_copy(&self.shard.folder.table()?.spec, batch, &copy)?;
            }
        }
        Ok(plan)
    }

    fn read_segment(&self, source: &Arc<Source>, plan: &mut TrimPlan) -> Result<()> {
        let (Self { selection, removed, .. }, folder) = (self, &self.shard.folder);
        let is_taken = |batch: &Batch| selection.takes_stored(batch);
        let (units, contents) = (source.units()?, source.contents()?);
        let filters = uncached_filters_by_unit(removed, source)?;
        for (at, (unit, filters)) in units.iter().zip(filters).enumerate() {
            let mut candidates = Vec::new();
            let batches = contents.stored(unit.places.clone()).map(|(batch, _)| batch);
            for (place, batch) in batches.enumerate().filter(|(_, batch)| is_taken(batch)) {
                plan.outcome.0.insert(batch.id.position(), contents.trimmed_digest(batch));
                match batch.rows {
                    0 => {}
                    _ if removed.has_whole(batch) => plan.note_emptied(batch),
                    _ => candidates.push((place, batch)),
                }
            }
            if candidates.is_empty() || filters.is_empty() {
                continue;
            }
            source.verify_unit(at, is_taken)?;
            if !may_match(removed, source, unit, &candidates, &filters)? {
                continue;
            }
            for ((_, batch), copy) in candidates.iter().zip(source.restore(unit, &candidates)?) {
                if !folder.is_right(batch, &copy)? {
                    // The unit has changed since it was verified. Another try reports that.
                    source.segment.verified_units.lock().remove(&at);
                    source.verify_unit(at, is_taken)?;
                    return Err(folder.damaged());
                }
                plan.note_copy(&self.shard.folder.table()?.spec, batch, &copy)?;
            }
        }
        Ok(())
    }
}
