//! One column's dictionary and presence, and how they follow the shard.

use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use roaring::RoaringBitmap;
use tallyfold_codec::Condition;
use tallyfold_host::{
    Class, Work,
    lock::{Mutex, RwLock},
};
use tallyfold_model::{
    Error, KeySet, Result, RetentionWatermark, Shard, Snapshot, Span, Table, TimeSpan,
};
use tallyfold_store::{Scan, ShardReader};
use tokio::time::Instant;

use super::{
    KeyDictionary,
    key_scan::{KeyScan, slot_of_rows},
    presence::{Presence, Seen},
};
use crate::{
    effect::Effect,
    fingerprint::{self, Fingerprinting},
    messages::{Listed, Values, WantedValues},
    region::Region,
    tuning::directory::VALUES_A_REPLY,
    worker::summaries::{Context, Step, Stride},
};

/// A directory costs bytes for each value, so it pays only for values that come again and again.
const FEWEST_ROWS_PER_VALUE: u64 = 3;
const FEW_VALUES: u64 = 1024;
/// A dictionary is copied without its expired values once they are one in this many.
const FORGET_AT_ONE_IN: u64 = 8;

/// What is known of the keys in one column of one shard.
pub struct ColumnKeys {
    context: Arc<Context>,
    shard: Shard,
    column: usize,
    /// Given if it has only the rows from this time on, and borrows its dictionary.
    pub(super) since: Option<i64>,
    pub(super) state: RwLock<State>,
    /// Whether it has ever caught up with the shard.
    pub(super) is_built: AtomicBool,
    pub(super) last_used: Mutex<Instant>,
    /// Held by whoever is reading batches into it.
    stride: tokio::sync::Mutex<Stride>,
}

#[derive(Default)]
pub struct State {
    /// Without one, `presence` has fingerprints in the place of numbers.
    pub dictionary: Option<Arc<KeyDictionary>>,
    pub presence: Presence,
    /// It has the keys of all rows but those that were removed through this snapshot.
    pub erasing: Snapshot,
    /// What this has added to the worker's count of its dictionaries' memory.
    pub counted_bytes: usize,
    /// The rows that it has read since it was last stored.
    pub unsaved_rows: u64,
    /// The [recent](super::recent) keys that share the dictionary, the last used first.
    pub recent: Vec<Arc<ColumnKeys>>,
}

impl State {
    fn is_worth_listing(&self) -> bool {
        let held = self.presence.held().len();
        held <= FEW_VALUES || held * FEWEST_ROWS_PER_VALUE <= self.presence.rows()
    }

    /// Their fingerprints, which without a dictionary are narrow in any case.
    fn arrived_after(&self, after: Snapshot, is_narrow: bool) -> Result<Vec<u64>> {
        let new = self.presence.arrived_after(after);
        let Some(dictionary) = self.dictionary.as_ref().filter(|_| !new.is_empty()) else {
            return Ok(new.iter().map(u64::from).collect());
        };
        let cut = |wide| if is_narrow { fingerprint::narrow(wide).into() } else { wide };
        Ok(fingerprint::wide_of_column(&dictionary.values(&new)?).map(cut).collect())
    }
}

impl ColumnKeys {
    pub(super) fn new(context: Arc<Context>, shard: Shard, column: usize, state: State) -> Self {
        Self::of_rows(context, shard, column, None, state)
    }

    pub(super) fn of_rows_since(&self, since: i64, state: State) -> Self {
        Self::of_rows(self.context.clone(), self.shard, self.column, Some(since), state)
    }

    fn of_rows(
        context: Arc<Context>,
        shard: Shard,
        column: usize,
        since: Option<i64>,
        state: State,
    ) -> Self {
        let stride = Stride::default().into();
        let keys = Self {
            context,
            shard,
            column,
            since,
            state: state.into(),
            is_built: false.into(),
            last_used: Instant::now().into(),
            stride,
        };
        keys.count_memory(&mut keys.state.write());
        keys
    }

    pub fn dictionary(&self) -> Option<Arc<KeyDictionary>> {
        self.state.read().dictionary.clone()
    }

    /// Whether a directory that has all the keys of this snapshot may lack one.
    pub fn grew_after(&self, snapshot: Snapshot) -> bool {
        self.state.read().presence.grew_after(snapshot)
    }

    /// At least the keys that first came after a snapshot, or the first reply's worth of them.
    pub fn list(&self, after: Snapshot, wanted: WantedValues) -> Result<Listed> {
        let state = self.state.read();
        let is_narrow = wanted.fingerprinting == Fingerprinting::Narrow;
        if !state.is_worth_listing() {
            return Ok(Listed::TooMany);
        } else if state.dictionary.is_none() && !is_narrow {
            return Ok(Listed::OnlyNarrow);
        }
        let (through, held) = (state.presence.through, state.presence.held().len());
        let mut new = state.arrived_after(after, is_narrow)?;
        drop(state);
        new.retain(|&it| wanted.from <= it && (!wanted.is_trial || fingerprint::is_sampled(it)));
        let next =
            (new.len() > VALUES_A_REPLY).then(|| *new.select_nth_unstable(VALUES_A_REPLY).1 + 1);
        new.retain(|&it| next.is_none_or(|next| it < next));
        new.sort_unstable();
        let fingerprints = fingerprint::encode(new.into_iter());
        Ok(Listed::Values(Values { through, held, fingerprints, next }))
    }

    /// The narrow fingerprints of all those keys.
    pub fn narrow_fingerprints(&self, after: Snapshot) -> Result<RoaringBitmap> {
        let mut new = self.state.read().arrived_after(after, true)?;
        new.sort_unstable();
        Ok(new.into_iter().map(fingerprint::narrow).collect())
    }

    /// Reads what it lacks of the batches through a snapshot, under the reader's watermark. It goes
    /// in steps, so a caller that gives up loses only the last. Fails with `TooLarge` over the
    /// budget.
    pub(super) async fn catch_up(
        self: &Arc<Self>,
        table: &Table,
        reader: &ShardReader,
        through: Snapshot,
    ) -> Result<()> {
        *self.last_used.lock() = Instant::now();
        let is_behind = || {
            let (read, watermark) = self.position();
            read < through
                || watermark != reader.watermark()
                || self.state.read().erasing != reader.erasing()
        };
        while is_behind() {
            let mut stride = self.stride.lock().await;
            reader.check_generation()?;
            let (after, watermark) = self.position();
            let erasing = self.state.read().erasing;
            if watermark > reader.watermark() || erasing > reader.erasing() {
                return Err(self.watermarks_differ());
            } else if watermark < reader.watermark() {
                self.expire(table, reader.watermark()).await?;
            } else if erasing < reader.erasing() {
                self.erase(table, reader).await?;
            } else if let Some(step) = stride.next(Span { after, through }) {
                let scan = self.scan(table, reader, step, None);
                // Refreshes wait for whoever reads the newest batches, so a scan does that with their priority.
                let (seen, rows) = match step.is_last && after > Snapshot::EMPTY {
                    true => Work::new(Class::Live).run(scan).await?,
                    false => scan.await?,
                };
                stride.adapt(step, rows as f64 / self.context.config.step_rows as f64);
                let mut state = self.state.write();
                state.presence.extend(step.span.through, seen, rows);
                state.unsaved_rows += rows;
                self.count_memory(&mut state);
            }
        }
        self.is_built.fetch_or(through >= reader.changed(), Relaxed);
        Ok(())
    }

    fn position(&self) -> (Snapshot, RetentionWatermark) {
        let presence = &self.state.read().presence;
        (presence.through, presence.watermark)
    }

    /// A reader of every batch that has been read into this, which the caller's need not be.
    ///
    /// The shard may lack some for a while: after a restart or damage, or if its checkpoint came ahead
    /// of its rows. Nothing may be forgotten then. Their values would come back under new numbers,
    /// while rollups still have the old.
    fn reader_of_all_read(&self) -> Result<ShardReader> {
        let reader = self.context.store.local_reader(self.shard)?;
        if reader.through() < self.position().0 {
            let message = format!("the keys of {} are ahead of its rows", self.shard);
            return Err(Error::unavailable(message));
        }
        Ok(reader)
    }

    /// Moves to a higher watermark, reading only the batches that straddle it.
    async fn expire(self: &Arc<Self>, table: &Table, watermark: RetentionWatermark) -> Result<()> {
        let reader = self.reader_of_all_read()?;
        if reader.watermark() != watermark {
            return Err(self.watermarks_differ());
        }
        let (through, times) = {
            let presence = &self.state.read().presence;
            // Slots that were made under another retention may reach a longest step past the
            // watermark.
            let has_even_slots = table.watermark == watermark && !table.has_changed_retention();
            let reach = if has_even_slots { 0 } else { RetentionWatermark::LONGEST_STEP_MICROS };
            let below = TimeSpan { last: watermark.0.saturating_add(reach - 1), ..TimeSpan::ALL };
            (presence.through, (!presence.has_untimed_rows).then_some(below))
        };
        let step = Step { span: Span::through(through), is_last: true };
        let (straddlers, _) = self.scan(table, &reader, step, times).await?;

        self.state.write().presence.raise(watermark, through, straddlers);
        self.forget_at_one_in(FORGET_AT_ONE_IN).await
    }

    /// Moves to a later erasure, reading only the slots that have lost rows.
    async fn erase(self: &Arc<Self>, table: &Table, caller: &ShardReader) -> Result<()> {
        let reader = self.reader_of_all_read()?;
        if reader.watermark() != caller.watermark() || reader.erasing() != caller.erasing() {
            return Err(self.watermarks_differ());
        }
        let (through, erasing, has_untimed_rows) = {
            let State { presence, erasing, .. } = &*self.state.read();
            (presence.through, *erasing, presence.has_untimed_rows)
        };
        let removals = reader.removals_between(erasing, reader.erasing());
        let removals = removals.into_iter().map(|change| change.in_table(&table.spec));
        let removed = Effect::of(removals, &Region::ALL).without_subtraction().stale;
        let times =
            removed.iter().map(|it| it.times.unwrap_or(TimeSpan::ALL)).reduce(TimeSpan::hull);
        if let Some(times) = times.filter(|_| through > Snapshot::EMPTY) {
            let (slots, times) = match has_untimed_rows {
                false => slots_of(times, reader.watermark()),
                true => (RetentionWatermark::NONE..=RetentionWatermark(i64::MAX), None),
            };
            let step = Step { span: Span::through(through), is_last: true };
            let (remaining, rows) = self.scan(table, &reader, step, times).await?;
            self.state.write().presence.refill(slots, through, remaining, rows);
        }
        self.forget_at_one_in(u64::MAX).await?;
        let mut state = self.state.write();
        state.erasing = reader.erasing();
        state.recent.clear();
        Ok(())
    }

    /// Copies the dictionary without the values that are no longer held, if they are so many.
    async fn forget_at_one_in(&self, one_in: u64) -> Result<()> {
        let (dictionary, held) = {
            let mut state = self.state.write();
            self.count_memory(&mut state);
            (state.dictionary.clone(), state.presence.held().clone())
        };
        let has_much_expired = |dictionary: &Arc<KeyDictionary>| {
            let all = dictionary.len() as u64;
            all > held.len() && (all - held.len()).saturating_mul(one_in) >= all
        };
        if let Some(dictionary) =
            dictionary.filter(|_| self.since.is_none()).filter(has_much_expired)
        {
            let smaller = self.context.host.compute(move || dictionary.retaining(&held)).await?;
            let mut state = self.state.write();
            state.dictionary = Some(Arc::new(smaller));
            state.recent.clear();
            self.count_memory(&mut state);
        }
        Ok(())
    }

    async fn scan(
        &self,
        table: &Table,
        reader: &ShardReader,
        step: Step,
        times: Option<TimeSpan>,
    ) -> Result<(Seen, u64)> {
        let timed = table.spec.time_column.zip(table.spec.retention);
        let columns = [self.column].into_iter().chain(timed.map(|(column, _)| column)).collect();
        // Every replica must take just the same rows, or one might take a key for listed that another left out.
        let recent =
            table.spec.time_column.zip(self.since.map(|first| TimeSpan { first, ..TimeSpan::ALL }));
        let is_recent = recent.map(|(at, times)| {
            Condition::during(&table.spec.columns[at].column_type.arrow(), at, times)
        });
        let times = times.into_iter().chain(recent.map(|it| it.1)).reduce(TimeSpan::intersection);
        let scan = Scan { span: step.span, times, keys: KeySet::Any, columns };
        let rows = reader.with_unerased_rows().scan_where(
            scan,
            &table.spec.arrow_schema(),
            Vec::from_iter(is_recent),
        );
        let fold = KeyScan {
            dictionary: self.dictionary(),
            column: self.column,
            watermark: reader.watermark(),
            slot: slot_of_rows(timed),
            limit_bytes: self.limit_bytes(),
            seen: Seen::default(),
        };
        self.context.scanner.fold(step.scheduled_as(), fold, rows, |fold| Ok(fold.seen)).await
    }

    /// What the worker's budget leaves for this dictionary and a scan into it.
    fn limit_bytes(&self) -> usize {
        let state = self.state.read();
        let others = self.context.dictionaries_bytes.load(Relaxed) - state.counted_bytes;
        let mut budget = self.context.dictionaries_budget_bytes;
        if self.since.is_some() {
            // Its dictionary is among the others, and those must keep some space to grow.
            let borrowed = state.dictionary.as_ref().map_or(0, |it| it.heap_bytes());
            budget = budget - budget / 8 + borrowed;
        }
        budget.saturating_sub(others + state.presence.heap_bytes())
    }

    fn count_memory(&self, state: &mut State) {
        let own = state.dictionary.as_ref().filter(|_| self.since.is_none());
        let dictionary_bytes = own.map_or(0, |it| it.heap_bytes());
        let bytes = dictionary_bytes + state.presence.heap_bytes();
        let more = bytes.wrapping_sub(std::mem::replace(&mut state.counted_bytes, bytes));
        self.context.dictionaries_bytes.fetch_add(more, Relaxed);
    }

    fn watermarks_differ(&self) -> Error {
        Error::unavailable(format!(
            "the keys of {} are under another watermark or erasure",
            self.shard
        ))
    }
}

/// The slots that rows of some times may be in, and the times of all the rows in those slots.
///
/// Each was cut under the retention of its day, so all that is known is that it is no longer than the
/// longest step. The lowest also has the rows below the watermark.
fn slots_of(
    times: TimeSpan,
    watermark: RetentionWatermark,
) -> (RangeInclusive<RetentionWatermark>, Option<TimeSpan>) {
    let reach = RetentionWatermark::LONGEST_STEP_MICROS - 1;
    let lowest = RetentionWatermark(times.first.saturating_sub(reach)).max(watermark);
    let highest = RetentionWatermark(times.last).max(watermark);
    let first = if lowest == watermark { i64::MIN } else { lowest.0 };
    (lowest..=highest, Some(TimeSpan { first, last: highest.0.saturating_add(reach) }))
}

impl Drop for ColumnKeys {
    fn drop(&mut self) {
        self.context.dictionaries_bytes.fetch_sub(self.state.get_mut().counted_bytes, Relaxed);
    }
}
