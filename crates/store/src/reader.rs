//! Scans. A [`ShardReader`] is the proof that a shard held everything through some snapshot.

use std::cell::LazyCell;
use std::{iter, sync::Arc};

use arrow::{array::RecordBatch, buffer::BooleanBuffer, datatypes::SchemaRef};
use hashbrown::HashSet;
use tallyfold_codec::Condition;
use tallyfold_model::{
    Code, Entry, Error, Generation, KeySet, Result, RetentionWatermark, ShardChange, Snapshot,
    Span, TimeSpan, ZoneMap,
};
use tokio::time::Instant;

use crate::{
    blobs::Blobs,
    blocks::{Request, rows_of},
    key::fingerprints,
    logged_keys::named_values,
    morsels::Morsels,
    pin::Pin,
    removed::Filter,
    selection::{Delta, Selection},
    shard::{LocalShard, Selected},
    shard_state::ShardState,
    superseded::{Needs, Sign},
};

/// Which rows to read. `times` and `keys` only allow rows to be skipped, so the caller still filters.
#[derive(Clone, Debug)]
pub struct Scan {
    /// The batches first held by these snapshots.
    pub span: Span,
    /// If given, batches with no time in here may be left out. A NULL time lies in no span.
    pub times: Option<TimeSpan>,
    /// Batches with none of these `cluster_by` values may be left out; [`KeySet::Any`] for all.
    pub keys: KeySet,
    /// The positions of the columns that will be read, in the order wanted.
    pub columns: Vec<usize>,
}

/// Reads one shard, at one snapshot or before it.
#[derive(Clone)]
pub struct ShardReader {
    shard: Arc<LocalShard>,
    through: Snapshot,
    changed: Snapshot,
    generation: Generation,
    /// The removals through this snapshot apply to its scans.
    as_of: Snapshot,
    /// Whether its scans give the rows of a keyed table that are superseded or have expired.
    gives_losers: bool,
    /// See [`Self::split_at`].
    expiring: Option<(RetentionWatermark, bool)>,
    last_removal: Snapshot,
    erasing: Snapshot,
    /// See [`Selection::erased`].
    erased: Snapshot,
    pin: Option<Arc<Pin>>,
    /// When a query began to wait for the resolver, or else got this reader.
    asked: Option<Instant>,
}

impl ShardReader {
    /// `shard_state` are the folder's, and must be followed that far.
    pub(crate) fn new(
        shard: &Arc<LocalShard>,
        shard_state: &ShardState,
        through: Snapshot,
    ) -> Self {
        Self {
            shard: shard.clone(),
            through,
            changed: shard_state.changed(through),
            generation: shard_state.generation(),
            as_of: through,
            gives_losers: false,
            expiring: None,
            last_removal: shard_state
                .removals
                .last_through(through)
                .max(shard.folder.superseded.last_change(through)),
            erasing: shard_state.removals.erasing(),
            erased: Snapshot::EMPTY,
            pin: None,
            asked: None,
        }
    }

    pub(crate) fn asked_for_at(self, asked: Instant) -> Self {
        Self { asked: Some(asked), ..self }
    }

    /// Says that the dashboard or the lookup that has asked for it is answered. See [`crate::Effort`].
    pub fn note_answered(&self) {
        self.asked.inspect(|&asked| self.shard.folder.superseded.effort.lock().note_read(asked));
    }

    /// Lets it read a snapshot from before an erasure, without the erased rows, if the asker has found
    /// that it wants none of those that were removed through `vouched`.
    pub(crate) fn past_erasure(self, vouched: Snapshot) -> Option<Self> {
        let erased = if self.is_before_erasure() { vouched } else { Snapshot::EMPTY };
        (self.erasing <= self.through.max(erased)).then_some(Self { erased, ..self })
    }

    /// A reader that has the same rows however far the watermark rises. It keeps their files open. It blocks.
    pub fn pinned(self) -> Result<Self> {
        let all = Selection::everything(Span::through(self.through), self.watermark());
        let pin = Pin::of(
            &self.shard,
            Selection { as_of: Some(self.as_of), erased: self.erased, ..all },
        )?;
        Ok(Self { pin: Some(pin.into()), ..self })
    }

    /// Whether it is [such a reader](Self::pinned). No summary then bears on it, since those follow the watermark.
    pub fn is_pinned(&self) -> bool {
        self.pin.is_some()
    }

    /// Whether rows of its snapshot may have been erased. No summary then bears on it.
    pub fn is_before_erasure(&self) -> bool {
        self.through < self.erasing
    }

    /// A snapshot after which no batch was added until [`Self::through`]. It is nearly always the
    /// last that added one, or the empty one.
    pub fn changed(&self) -> Snapshot {
        self.changed
    }

    /// The watermark that it reads under.
    pub fn watermark(&self) -> RetentionWatermark {
        self.generation.watermark
    }

    /// The generation that it reads. A scan that a later one overtakes is whole, or fails.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Fails if batches have been given up since, or the watermark has risen and it is not pinned.
    pub fn check_generation(&self) -> Result<()> {
        let now = self.shard.folder.shard_state.lock().generation();
        let holds = now == self.generation
            || self.is_pinned() && now.last_loss == self.generation.last_loss;
        holds.then_some(()).ok_or_else(|| self.shard.folder.overtaken())
    }

    /// Fails if rows of its snapshot are being erased by now, or the marks of its pinned rows have been.
    pub fn check_unerased(&self) -> Result<()> {
        let folder = &self.shard.folder;
        let erasing = folder.shard_state.lock().removals.erasing();
        let lacks_marks = self.is_pinned()
            && folder
                .superseded
                .progress()
                .is_some_and(|it| self.watermark() < it.generation.watermark);
        (erasing <= self.through.max(self.erased) && !lacks_marks)
            .then_some(())
            .ok_or_else(|| folder.overtaken())
    }

    /// A reader at the same snapshot, of the batches that have not expired since.
    pub fn under_newest_watermark(&self) -> Self {
        let watermark = self.shard.folder.shard_state.lock().watermark();
        Self { generation: Generation { watermark, ..self.generation }, ..self.clone() }
    }

    /// A reader of just the batches that would expire under a higher watermark, and one of the others.
    pub fn split_at(&self, watermark: RetentionWatermark) -> [Self; 2] {
        [true, false].map(|expire| Self { expiring: Some((watermark, expire)), ..self.clone() })
    }

    /// A snapshot since which no row has been removed, superseded or revived. It is the empty one if
    /// none ever was.
    pub fn last_removal(&self) -> Snapshot {
        self.last_removal
    }

    /// The retractions and deletions between two snapshots, in either order. Rows that were superseded
    /// or revived are listed as retracted. Appends are not, since a scan of the span finds them.
    pub fn removals_between(&self, one: Snapshot, other: Snapshot) -> Vec<ShardChange> {
        let span = Span { after: one.min(other), through: one.max(other) };
        let folder = &self.shard.folder;
        let mut changes = folder.shard_state.lock().removals_in(span);
        let key = folder.key_columns();
        if span.is_empty() || matches!(key, Ok(None)) {
            return changes;
        }
        let (Ok(Some(key)), Some((list, changed))) = (key, folder.superseded.changed_rows(span))
        else {
            return vec![ShardChange::ANY_REMOVAL];
        };
        // The list knows nothing of what erased rows had superseded, but that it had their keys.
        for change in changes.iter_mut().filter(|_| span.after < list.exact_from) {
            if let ShardChange::Retraction(rows) | ShardChange::Deletion(rows) = change {
                let times = key.times_of_rows(rows.times.unwrap_or(TimeSpan::ALL));
                *rows = ZoneMap { times: Some(times), keys: KeySet::Any };
            }
        }
        changes.extend(changed.into_iter().map(ShardChange::Retraction));
        changes
    }

    /// Whether a [delta](Self::scan_delta) since a snapshot can be read.
    pub fn has_delta_since(&self, since: Snapshot) -> bool {
        (self.erasing..=self.through).contains(&since)
    }

    /// Whether any row of the batches through a snapshot may have ceased or begun to count since.
    pub fn may_have_delta(&self, since: Snapshot) -> bool {
        since < self.last_removal && !self.removals_between(since, self.through).is_empty()
    }

    /// For each row of a batch, whether another row with its key outranks it. `rows` are in the order in
    /// which they were sent, and may lack removed ones. It blocks.
    pub fn superseded(&self, batch: &Entry, rows: &RecordBatch) -> Result<BooleanBuffer> {
        let (folder, count) = (&self.shard.folder, rows.num_rows());
        let Some(columns) = folder.key_columns()? else {
            return Ok(BooleanBuffer::new_unset(count));
        };
        let needs = Needs { first: self.through, last: self.through, generation: self.generation };
        let position = (batch.snapshot, batch.attempt);
        let (mut are_losers, mut won) = (vec![false; count], HashSet::new());
        let slice_rows = folder.context.config.held_rows();
        for (nth, are_losers) in are_losers.chunks_mut(slice_rows).enumerate().rev() {
            let rows = rows.slice(nth * slice_rows, are_losers.len());
            let keys = LazyCell::new(|| {
                columns.keys(rows.num_rows(), |at| Ok(rows.column(at).clone())).unwrap_or_default()
            });
            let marks = folder.superseded.marks_among(position, Some(needs), || keys.clone())?;
            let values = LazyCell::new(|| fingerprints(rows.columns(), rows.num_rows()));
            for row in (0..are_losers.len()).rev().take_while(|_| marks.len() > 0) {
                let key = keys[row];
                are_losers[row] = marks.of_key(key).any(|mark| mark.holds_at(self.through))
                    || marks.winner_of(key).is_some_and(|it| it != values[row] || !won.insert(key));
            }
        }
        Ok(are_losers.into())
    }

    /// The last removal whose rows are being erased, or have been. No earlier snapshot is whole.
    pub fn erasing(&self) -> Snapshot {
        self.erasing
    }

    /// The snapshot at which the ledger ordered the newest erasure.
    pub fn erasing_since(&self) -> Snapshot {
        self.shard.folder.shard_state.lock().removals.state().erasing_since
    }

    /// A reader that also gives superseded rows.
    pub fn with_superseded_rows(self) -> Self {
        Self { gives_losers: true, ..self }
    }

    /// A reader that also gives superseded rows, and the removed rows which some readable snapshot still has.
    pub fn with_unerased_rows(&self) -> Self {
        Self { as_of: self.as_of.min(self.erasing), gives_losers: true, ..self.clone() }
    }

    /// The first deletion whose rows nobody has looked for yet, and a scan for those rows. Until they
    /// are [located](Self::note_located), it counts as touching all that its predicate allows.
    pub fn unlocated_deletion(
        &self,
        schema: &SchemaRef,
        columns: Vec<usize>,
    ) -> Option<(Snapshot, Morsels)> {
        let filter = self.shard.folder.shard_state.lock().unlocated(self.through)?;
        let span = Span::through(filter.through());
        Some((filter.snapshot(), self.deleted_rows(&filter, span, schema, columns)))
    }

    /// The rows that a deletion has taken from the batches of a span.
    pub(crate) fn deleted_rows(
        &self,
        filter: &Filter,
        span: Span,
        schema: &SchemaRef,
        columns: Vec<usize>,
    ) -> Morsels {
        let ZoneMap { times, keys } = filter.zone_map().cloned().unwrap_or_default();
        let times = times.filter(|&times| times != TimeSpan::ALL);
        let scan = Scan { span, times, keys, columns };
        // This leaves the masks that later scans need in the cache.
        let (before, after) = (filter.snapshot().previous(), Some(filter.snapshot()));
        self.with_unerased_rows().read((before, after), scan, schema, Vec::new())
    }

    /// The rows that one snapshot's batches have lost at another, superseded ones included.
    pub(crate) fn retracted_rows(
        &self,
        saved: Snapshot,
        removed: Snapshot,
        schema: &SchemaRef,
        columns: Vec<usize>,
    ) -> Morsels {
        let scan = Scan { span: Span::only(saved), times: None, keys: KeySet::Any, columns };
        self.with_unerased_rows().read(
            (removed.previous(), Some(removed)),
            scan,
            schema,
            Vec::new(),
        )
    }

    /// Gives the times of the rows that [`Self::unlocated_deletion`] has found, if any. They must be
    /// [`TimeSpan::ALL`] if one had no time.
    pub fn note_located(&self, deletion: Snapshot, times: Option<TimeSpan>) {
        let unlocated = self.shard.folder.shard_state.lock().unlocated(self.through);
        if let Some(filter) = unlocated.filter(|filter| filter.snapshot() == deletion) {
            filter.note_located(times);
        }
    }

    /// Whether the [summaries](Self::summaries) on the disk may have rows that are to be erased.
    pub fn must_erase_summaries(&self) -> bool {
        self.shard.folder.shard_state.lock().erasure.summaries < self.erasing
    }

    /// Says that they no longer have.
    pub fn note_summaries_erased(&self) {
        self.shard.folder.shard_state.lock().erasure.summaries = self.erasing;
    }

    /// The files in which others keep what they have worked out from this shard's rows.
    pub fn summaries(&self) -> Blobs {
        self.shard.folder.summaries.blobs()
    }

    /// The newest snapshot that it can read.
    pub fn through(&self) -> Snapshot {
        self.through
    }

    /// The rows, in no promised order. `schema` is the whole table's. The iterator blocks, and gives
    /// either every row or an error, after which it ends. Damage is a `Corrupt` error, and the batches
    /// that it touched are lacking from then on.
    pub fn scan(
        &self,
        scan: Scan,
        schema: &SchemaRef,
    ) -> impl Iterator<Item = Result<RecordBatch>> + Send + 'static + use<> {
        let columns = scan.columns.clone();
        let projected = schema.project(&columns).expect("the columns are the table's").into();
        let mut morsels = Some(self.scan_where(scan, schema, Vec::new()));
        iter::from_fn(move || {
            let left = morsels.as_ref()?;
            let rows = left.next_tile().transpose()?.and_then(|mut tile| {
                let rows =
                    rows_of(&tile.next_slice(usize::MAX)?, columns.iter().copied(), &projected)?;
                // A tile with long texts comes in several slices.
                if !tile.is_finished() {
                    left.put_back(tile);
                }
                Ok(rows)
            });
            morsels.take_if(|_| rows.is_err());
            Some(rows)
        })
    }

    /// The tiles with the rows that meet all the conditions, for many readers.
    pub fn scan_where(
        &self,
        scan: Scan,
        schema: &SchemaRef,
        conditions: Vec<Condition>,
    ) -> Morsels {
        self.read((self.as_of, None), scan, schema, conditions)
    }

    /// The same of the rows that have begun or ceased to count since an earlier snapshot, among the
    /// batches of the scan's span. It fails unless the reader [has that delta](Self::has_delta_since).
    pub fn scan_delta(
        &self,
        since: Snapshot,
        sign: Sign,
        mut scan: Scan,
        schema: &SchemaRef,
        conditions: Vec<Condition>,
    ) -> Morsels {
        if !self.has_delta_since(since) {
            return Morsels::from_iter([Err(self.shard.folder.overtaken())]);
        }
        if sign == Sign::Began {
            return self.read((self.through, Some(since)), scan, schema, conditions);
        }
        scan.span.through = scan.span.through.min(since);
        self.read((since, Some(self.through)), scan, schema, conditions)
    }

    /// The rows that count at one snapshot, and not at another if that is given.
    fn read(
        &self,
        snapshots: (Snapshot, Option<Snapshot>),
        scan: Scan,
        schema: &SchemaRef,
        conditions: Vec<Condition>,
    ) -> Morsels {
        match self.select(snapshots, scan, schema, conditions) {
            Ok((request, selected)) => Morsels::new(request, selected),
            Err(error) => Morsels::from_iter([Err(error)]),
        }
    }

    /// Plans such a read.
    pub(crate) fn select(
        &self,
        (as_of, not_at): (Snapshot, Option<Snapshot>),
        Scan { span, times, keys, columns }: Scan,
        schema: &SchemaRef,
        conditions: Vec<Condition>,
    ) -> Result<(Request, Selected)> {
        let (shard, folder) = (self.shard.clone(), &self.shard.folder);
        let mut selection = Selection {
            times,
            keys,
            as_of: Some(as_of),
            erased: self.erased,
            delta: not_at.map(Delta::new),
            expiring: self.expiring,
            listed: named_values(&conditions, schema)
                .filter(|_| not_at.is_none() && span.after == Snapshot::EMPTY)
                .filter_map(|named| shard.logged_keys.candidates(named, self.generation.last_loss))
                .min_by_key(|listed| listed.batches.len()),
            ..Selection::everything(span, self.watermark())
        };
        if span.through > self.through {
            let message = format!("{span} is read at snapshot {}", self.through);
            return Err(Error::new(Code::Internal, message));
        }
        selection.key = folder.key_columns()?.filter(|_| !self.gives_losers).cloned();
        let selected = match &self.pin {
            Some(pin) => pin.select(&shard, &mut selection)?,
            None => shard.select(&mut selection)?,
        };
        if !self.gives_losers
            && selection.watermarks.of(Snapshot::EMPTY) != RetentionWatermark::NONE
        {
            selection.expiry_column = folder.table()?.spec.row_expiry_column();
        }
        if selection.last_loss != self.generation.last_loss {
            return Err(folder.overtaken());
        }
        // A mask may rest on a column that was added after the caller had taken its schema.
        let newest = match selection.key {
            Some(_) => Some(folder.table()?)
                .filter(|it| it.spec.columns.len() > schema.fields().len())
                .map(|it| it.spec.arrow_schema()),
            None => selection
                .removed
                .schema
                .clone()
                .filter(|it| it.fields().len() > schema.fields().len()),
        };
        let schema = newest.unwrap_or_else(|| schema.clone());
        Ok((
            Request { shard, selection, schema, columns, conditions, names_batches: false },
            selected,
        ))
    }
}
