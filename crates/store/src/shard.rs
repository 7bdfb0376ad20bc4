//! One shard on this node's disk, put together from its parts, and the reads that take in both its log
//! and its segments.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_model::{Attempt, Entry, Error, KeySet, Result, Snapshot, Span};

use crate::{
    batch::{Batch, Wanted},
    batch_copy::BatchCopy,
    folder::Folder,
    log::Place,
    logged_keys::LoggedKeys,
    notice::Notice,
    removed::Locations,
    segment_handle::Segment,
    segment_set::SegmentSet,
    selection::Selection,
    source::Source,
    wal::Wal,
};

/// About what a row of a narrow table takes in a copy.
const COPY_BYTES_PER_ROW: u64 = 6;

pub struct LocalShard {
    pub folder: Arc<Folder>,
    pub notice: Arc<Notice>,
    pub wal: Arc<Wal>,
    pub segments: SegmentSet,
    pub logged_keys: LoggedKeys,
}

/// Where the batches of a selection lie.
pub struct Selected {
    pub segments: Vec<Arc<Segment>>,
    pub logged: Vec<(Batch, Place)>,
    /// Those in the log that are left out by times which have yet to be verified.
    pub passed_over: Vec<(Batch, Place)>,
}

impl Selected {
    /// Those of some loose batches and segments that a selection wants. `None` if such a batch has no copy.
    pub fn among<'a>(
        selection: &Selection,
        loose: impl IntoIterator<Item = (&'a Batch, Option<&'a Place>)>,
        segments: impl Iterator<Item = &'a Arc<Segment>>,
    ) -> Option<Self> {
        let (mut logged, mut passed_over) = (Vec::new(), Vec::new());
        for (batch, place) in loose.into_iter().filter(|(batch, _)| selection.counts(batch)) {
            match (place, place.and_then(Place::zone_map)) {
                (Some(place), Some(known)) => {
                    logged.extend(selection.narrowed(batch, &known).map(|it| (it, place.clone())))
                }
                (Some(place), None) if selection.takes(batch) => {
                    logged.push((batch.clone(), place.clone()))
                }
                (Some(place), None) => passed_over.push((batch.clone(), place.clone())),
                (None, _) if selection.takes(batch) => return None,
                (None, _) => {}
            }
        }
        let segments = segments.filter(|it| selection.touches_segment(&it.metadata));
        Some(Self { segments: segments.cloned().collect(), logged, passed_over })
    }
}

impl LocalShard {
    /// A shard that holds nothing yet.
    pub fn new(folder: Folder) -> Arc<Self> {
        let folder = Arc::new(folder);
        let notice = Arc::new(Notice::new(folder.clone()));
        let wal = Arc::new(Wal::new(folder.clone(), notice.clone()));
        let segments = SegmentSet::new(folder.clone(), wal.clone(), notice.clone());
        let logged_keys = LoggedKeys::new(folder.context.lookups.clone());
        Arc::new(Self { folder, notice, wal, segments, logged_keys })
    }

    /// Runs a job on a thread that may block.
    pub async fn io<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Arc<Self>) -> T + Send + 'static,
    ) -> T {
        let shard = self.clone();
        self.folder.context.host.io(move || job(&shard)).await
    }

    /// Finds all the batches of a selection, and notes in it which have been repaired, given up or removed.
    pub fn select(&self, selection: &mut Selection) -> Result<Selected> {
        let shard_state = self.folder.shard_state.lock();
        let span = selection.span;
        if shard_state.cursor() < span.through {
            return Err(self.folder.damaged());
        }
        if shard_state.watermark() != selection.watermark
            || selection.is_overtaken_by(shard_state.removals.erasing())
        {
            return Err(self.folder.overtaken());
        }
        selection.watermarks = shard_state.watermarks().clone();
        selection.losses = shard_state.losses().to_vec();
        selection.last_loss = shard_state.generation().last_loss;
        if let Some(as_of) = selection.as_of {
            let made = Span::through(as_of.max(selection.erased));
            selection.removed = shard_state.removed_from(span, made, Locations::Trusted);
            if let Some(mut delta) = selection.delta.take() {
                let later = Span { after: as_of, through: delta.not_at };
                delta.removed = shard_state.removed_from(span, later, Locations::Trusted);
                selection
                    .narrow_to(delta, &self.folder.superseded)
                    .ok_or_else(|| self.folder.overtaken())?;
            }
        }
        let loose = shard_state.loose_among(span, selection.listed.as_ref());
        // Even a batch that is not wanted must be known as damaged, so that its tile is skipped.
        let repaired =
            loose.iter().filter(|(it, _)| shard_state.segment_at(it.id.snapshot).is_some());
        selection.repaired.extend(repaired.map(|(batch, _)| batch.id.position()));
        Selected::among(selection, loose, shard_state.segments(span))
            .ok_or_else(|| self.folder.damaged())
    }

    /// The attempts of the good copies in the log, and in the segments that overlap a span.
    pub fn attempts(&self, span: Span) -> Result<BTreeSet<Attempt>> {
        let shard_state = self.folder.shard_state.lock();
        if let Some(path) = shard_state.quarantine.unopened().next().filter(|_| !span.is_empty()) {
            return Err(Error::unavailable(format!(
                "{path} cannot be opened, and may have any batch"
            )));
        }
        let mut attempts = BTreeSet::from_iter(shard_state.copies().keys().map(|name| name.0));
        // A copy that has missed an erasure is kept, but does not serve.
        attempts.retain(|&attempt| shard_state.awaited(attempt).is_none());
        let damaged =
            BTreeSet::from_iter(shard_state.loose(span).map(|(batch, _)| batch.id.attempt));
        let segments = Vec::from_iter(shard_state.segments(span).cloned());
        drop(shard_state);
        for segment in segments {
            let source = Source::open(&self.folder, &segment)?;
            let batches = source.contents()?.listing.batches.iter().map(|batch| batch.id);
            let stored = batches.filter(|id| span.contains(id.snapshot)).map(|id| id.attempt);
            attempts.extend(stored.filter(|attempt| !damaged.contains(attempt)));
        }
        Ok(attempts)
    }

    /// See [`crate::Store::entries`].
    pub fn entries(&self, span: Span) -> Result<Vec<Entry>> {
        let shard_state = self.folder.shard_state.lock();
        let mut entries = Vec::from_iter(shard_state.loose(span).map(|(batch, _)| batch.entry()));
        let segments = Vec::from_iter(shard_state.segments(span).cloned());
        drop(shard_state);
        for segment in segments {
            let source = Source::open(&self.folder, &segment)?;
            let batches = source.contents()?.listing.batches.iter();
            entries.extend(batches.filter(|it| span.contains(it.id.snapshot)).map(Batch::entry));
        }
        Ok(entries)
    }

    /// See [`crate::Store::remaining_keys`]. It blocks.
    pub fn remaining_keys(&self, erased: Snapshot) -> Result<KeySet> {
        let (state, older) = (self.folder.shard_state.lock(), Span::through(erased.previous()));
        if state.erasure().clean < erased || !state.holds(older) {
            return Err(Error::unavailable(format!(
                "{} is not erased or not whole",
                self.folder.shard
            )));
        }
        let mut keys = KeySet::default();
        state.segments(older).for_each(|segment| keys.include(&segment.metadata.zone_map.keys));
        let logged = state.logged(older);
        drop(state);
        for (batch, place) in logged {
            keys.include(&self.wal.zone_map(&batch, &place)?.keys);
        }
        Ok(keys)
    }

    /// Each batch if there is a good copy, until `budget_bytes` have been found.
    pub fn fetch(&self, mut wanted: &[Wanted], budget_bytes: usize) -> Vec<Option<BatchCopy>> {
        let (mut found, mut found_bytes) = (Vec::new(), 0);
        while let [first, ..] = wanted
            && (found.is_empty() || found_bytes < budget_bytes)
        {
            let shard_state = self.folder.shard_state.lock();
            let name = shard_state.copy_name(first);
            let place = shard_state.copies().get(&name).cloned();
            let segment = shard_state.segment_at(first.snapshot).cloned();
            // Neighbours in one segment share the reading of its index.
            let is_beside = |next: &&Wanted| {
                segment.as_ref().is_some_and(|segment| segment.span().contains(next.snapshot))
                    && !shard_state.copies().contains_key(&shard_state.copy_name(next))
            };
            // Decoding is dear, so no more is read than is likely to fit.
            let each_rows =
                segment.as_ref().map_or(0, |it| it.metadata.weight / it.metadata.batches.max(1));
            let each_bytes = each_rows.saturating_mul(COPY_BYTES_PER_ROW).max(1) as usize;
            let most = (budget_bytes / each_bytes).saturating_add(1);
            let run = wanted.iter().take_while(is_beside).take(most).count();
            drop(shard_state);
            let copies = match segment.filter(|_| run > 0) {
                Some(segment) => self.fetch_stored(&segment, &wanted[..run]),
                None => vec![place.and_then(|place| self.wal.read_copy(name, &place))],
            };
            wanted = &wanted[copies.len()..];
            for copy in copies {
                if found.is_empty() || found_bytes < budget_bytes {
                    found_bytes += copy.as_ref().map_or(0, |copy| copy.bytes.len());
                    found.push(copy);
                }
            }
        }
        found
    }

    fn fetch_stored(&self, segment: &Arc<Segment>, run: &[Wanted]) -> Vec<Option<BatchCopy>> {
        let found = Source::open(&self.folder, segment).and_then(|source| source.fetch(run));
        let found = found.unwrap_or_default();
        run.iter().map(|wanted| found.get(&wanted.copy_name()).cloned()).collect()
    }
}
