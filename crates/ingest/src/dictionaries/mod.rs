//! Each shard's dictionary of series, and the streams of deltas that rest on it.
//!
//! A node that sends a shard's copies codes them as one numbered *stream*, which each replica decodes
//! in order. The series that are new to the sender's dictionary go along as a page. All replicas thus
//! have all pages, whoever sent them, and keep them in a [`file`]. So a producer's labels travel once,
//! though it moves to another node or all nodes restart.
//!
//! Nothing here is needed for a right answer, and nobody checks that the replicas agree. One that lacks
//! a page asks for it and for the batch whole. One that has missed a delta drops out of the stream
//! until its sender begins a new one, which costs only the predictions.
//!
//! A dictionary has values of rows, so an erasure empties it and begins a new [`DictionaryGeneration`].
//! A replica takes no stream of an earlier one, by which erased labels would come back.
//! The same happens once a batch that has brought a page expires, so no label outlasts its rows.

mod file;
mod shard;
mod streams;
mod turns;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_codec::Labels;
use tallyfold_host::Host;
use tallyfold_model::{
    Attempt, Catalog, Error, RetentionWatermark, Shard, Snapshot, TableId, TimeSpan,
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};
use xxhash_rust::xxh3::xxh3_64;

use self::file::DictionaryFile;
pub use self::{
    shard::{Context, ShardDictionary},
    turns::Turn,
};
use crate::Config;

/// New pages gather for this long, so as to share a write.
const WRITE_DELAY: Duration = Duration::from_secs(2);
/// What has long been unused is looked for this often, and this often while memory is short.
const SWEEP_PAUSE: Duration = Duration::from_secs(3600);
const CROWDED_SWEEP_PAUSE: Duration = Duration::from_secs(10);
/// So many of the last attempts that have brought pages after an erasure are remembered.
const MOST_BRINGERS: usize = 4096;

/// Stands for a producer's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProducerHash(#[serde(with = "postcard::fixint::le")] u32);

impl ProducerHash {
    pub fn of(producer: &str) -> Self {
        Self(xxh3_64(producer.as_bytes()) as u32)
    }

    /// Picks one of so many places.
    pub fn index(self, places: usize) -> usize {
        self.0 as usize % places
    }
}

/// A random number that names a stream within its shard. Two that clash cost a few whole copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId(#[serde(with = "postcard::fixint::le")] pub u32);

/// One life of a shard's dictionary. Whoever hears of a later one empties its own and joins that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DictionaryGeneration {
    count: u64,
    /// It was begun after the erasure through this snapshot had begun.
    erasing: Snapshot,
}

impl DictionaryGeneration {
    pub fn next(self) -> Self {
        Self { count: self.count.saturating_add(1), ..self }
    }
}

/// The highest watermark under which some labels are sure to have rows that count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Expiry(i64);

impl Expiry {
    pub const NEVER: Self = Self(i64::MAX);

    /// That of the labels of a batch with these times.
    pub fn of(times: Option<TimeSpan>) -> Self {
        times.map_or(Self::NEVER, |times| Self(times.last))
    }

    pub fn is_passed_by(self, watermark: RetentionWatermark) -> bool {
        self.0 < watermark.0
    }
}

/// How much memory is left for series.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Room {
    Ample,
    /// What is left is for the series that are under way, and for the few new meters of known producers.
    Crowded,
    Full,
}

/// A node's dictionaries, which its intake and its replica share. Cheap to clone.
#[derive(Clone)]
pub struct Dictionaries(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    has_changed: Notify,
    used_bytes: Arc<AtomicUsize>,
    budget_bytes: usize,
}

#[derive(Default)]
struct State {
    shards: BTreeMap<Shard, Arc<ShardDictionary>>,
    /// The shards of which this node is a replica, each with the last erasure that it has heard of.
    held: BTreeMap<Shard, Snapshot>,
    /// See [`Dictionaries::note_garbage`].
    bringers: VecDeque<(Attempt, Shard)>,
    /// How often something has been forgotten that may be stored, and how many of those times the file reflects.
    forgotten: u64,
    erased: u64,
    /// The tables and erasures of the forgotten dictionaries that the file may still have, each with the
    /// count of `forgotten` that takes it out. What could not be read is of no known table.
    lingering: BTreeMap<(Option<TableId>, Snapshot), u64>,
    swept: Option<Instant>,
}

impl State {
    fn note_forgotten(&mut self, table: Option<TableId>, erased: Snapshot) {
        self.forgotten += 1;
        self.lingering.insert((table, erased), self.forgotten);
    }
}

impl Dictionaries {
    /// Dictionaries that are never stored, for a node that is no worker.
    pub(crate) fn in_memory(config: &Config) -> Self {
        Self(Arc::new(Shared {
            state: Mutex::default(),
            has_changed: Notify::new(),
            used_bytes: Arc::default(),
            budget_bytes: config.delta_contexts_budget_bytes,
        }))
    }

    /// Reads those that are on the disk, and keeps them up to date there until the host stops.
    pub async fn open(config: &Config, host: Host) -> Self {
        let dictionaries = Self::in_memory(config);
        let (disk, loaded, now) = (host.clone(), dictionaries.clone(), Instant::now());
        let load = move || Error::instead_of_panic(|| Ok(loaded.load(&disk, now)));
        // What cannot be read may be of any shard, so it is erased at once.
        if host.io(load).await != Ok(true) {
            dictionaries.0.state.lock().note_forgotten(None, Snapshot::EMPTY);
        }
        host.spawn(dictionaries.clone().keep_writing(host.clone()));
        dictionaries
    }

    /// Takes in the file, and says whether that was all of it.
    fn load(&self, disk: &Host, now: Instant) -> bool {
        DictionaryFile::read(disk, |record| {
            self.hold(record.shard);
            let dictionary = self.join(record.shard, record.generation);
            dictionary.generation == record.generation
                && self.has_room()
                && dictionary.load(record, now).is_ok()
        })
    }

    /// A shard's dictionary, which is empty if there has been none.
    pub(crate) fn of(&self, shard: Shard) -> Arc<ShardDictionary> {
        self.join(shard, DictionaryGeneration::default())
    }

    /// The same after another node has told of its own generation. That is joined if it is later,
    /// unless it has missed an erasure.
    pub(crate) fn join(&self, shard: Shard, theirs: DictionaryGeneration) -> Arc<ShardDictionary> {
        let mut state = self.0.state.lock();
        match state.shards.get(&shard) {
            Some(ours) if ours.generation >= theirs => ours.clone(),
            _ => match state.held.get(&shard).copied().filter(|&heard| heard > theirs.erasing) {
                Some(erasing) => {
                    self.begin(&mut state, shard, DictionaryGeneration { erasing, ..theirs.next() })
                }
                None => self.begin(&mut state, shard, theirs),
            },
        }
    }

    fn begin(
        &self,
        state: &mut State,
        shard: Shard,
        generation: DictionaryGeneration,
    ) -> Arc<ShardDictionary> {
        self.forget(state, shard);
        let empty = Arc::new(ShardDictionary::new(generation, self.0.used_bytes.clone()));
        state.shards.insert(shard, empty.clone());
        empty
    }

    /// A job that is still at work on it changes what nobody will look at again.
    fn forget(&self, state: &mut State, shard: Shard) {
        if let Some(old) = state.shards.remove(&shard).filter(|it| it.may_be_stored()) {
            state.note_forgotten(Some(shard.table), old.generation.erasing);
            self.0.has_changed.notify_one();
        }
    }

    /// Says that this node is a replica of a shard, and so should store its dictionary.
    pub(crate) fn hold(&self, shard: Shard) {
        self.0.state.lock().held.entry(shard).or_default();
    }

    /// Deletes the dictionary of a shard that this node is no longer a replica of.
    pub(crate) fn remove(&self, shard: Shard) {
        let mut state = self.0.state.lock();
        state.held.remove(&shard);
        self.forget(&mut state, shard);
    }

    /// Does so for all but some shards. A crash may have come between a shard's removal and the
    /// rewriting of the file, or a late delta after both.
    pub(crate) fn keep_only(&self, shards: impl IntoIterator<Item = Shard>) {
        let held = BTreeSet::from_iter(self.0.state.lock().held.keys().copied());
        held.difference(&BTreeSet::from_iter(shards)).for_each(|&shard| self.remove(shard));
    }

    pub(crate) fn forget_dropped_tables(&self, catalog: &Catalog) {
        let mut state = self.0.state.lock();
        let dropped =
            state.shards.keys().filter(|shard| !catalog.tables.contains_key(&shard.table));
        for shard in Vec::from_iter(dropped.filter(|it| !state.held.contains_key(it)).copied()) {
            self.forget(&mut state, shard);
        }
    }

    /// Empties a held shard's dictionary, unless it was begun after the erasure through that snapshot.
    pub(crate) fn erase(&self, shard: Shard, erasing: Snapshot) {
        let mut state = self.0.state.lock();
        let generation = state.shards.get(&shard).map(|it| it.generation).unwrap_or_default();
        if state.held.insert(shard, erasing) != Some(erasing) && generation.erasing != erasing {
            self.begin(&mut state, shard, DictionaryGeneration { erasing, ..generation.next() });
        }
    }

    /// Empties a shard's dictionary if it may have labels that only expired rows have had.
    pub(crate) fn expire(&self, shard: Shard, watermark: RetentionWatermark) {
        let mut state = self.0.state.lock();
        let expired = state.shards.get(&shard).filter(|it| it.expiry().is_passed_by(watermark));
        if let Some(generation) = expired.map(|it| it.generation.next()) {
            self.begin(&mut state, shard, generation);
        }
    }

    /// The first erasure of a table after which the file may still have a forgotten dictionary.
    pub(crate) fn lingering_after(&self, table: TableId) -> Option<Snapshot> {
        let state = self.0.state.lock();
        let own = state.lingering.keys().filter(|(of, _)| of.is_none_or(|of| of == table));
        own.map(|&(_, erased)| erased).min()
    }

    /// Whether the file may still have something that has been forgotten.
    fn must_erase(&self) -> bool {
        let state = self.0.state.lock();
        state.erased < state.forgotten
    }

    /// Notes that an attempt has brought a shard a page.
    pub(crate) fn note_page(&self, shard: Shard, attempt: Attempt) {
        let mut state = self.0.state.lock();
        if state.held.get(&shard).is_some_and(|&erasing| erasing > Snapshot::EMPTY) {
            let surplus = (state.bringers.len() + 1).saturating_sub(MOST_BRINGERS);
            state.bringers.drain(..surplus);
            state.bringers.push_back((attempt, shard));
        }
    }

    /// Hears that some attempts will never count. One may be the late retry of a batch that has lost
    /// rows to an erasure, so a dictionary to which it has brought a page since is emptied.
    pub(crate) fn note_garbage(&self, attempts: &[Attempt]) {
        let mut state = self.0.state.lock();
        let tainted = state.bringers.iter().filter(|(attempt, _)| attempts.contains(attempt));
        for shard in BTreeSet::from_iter(tainted.map(|&(_, shard)| shard)) {
            state.bringers.retain(|&(_, other)| other != shard);
            if let Some(generation) = state.shards.get(&shard).map(|it| it.generation.next()) {
                self.begin(&mut state, shard, generation);
            }
        }
    }

    /// Whether a producer has brought series to a shard that this node holds.
    pub(crate) fn has_series_of(&self, shard: Shard, producer: ProducerHash) -> bool {
        let state = self.0.state.lock();
        state.held.contains_key(&shard)
            && state.shards.get(&shard).is_some_and(|it| it.has_producer(producer))
    }

    /// The labels that have lately served a table's batches here, whoever sent them. It blocks.
    pub(crate) fn labels_in_use(&self, table: TableId) -> Option<Labels> {
        let all = self.all().into_iter().filter(|(shard, _)| shard.table == table);
        all.filter_map(|(_, it)| it.last_proven()).max().map(|(_, labels)| labels)
    }

    fn all(&self) -> Vec<(Shard, Arc<ShardDictionary>)> {
        self.0.state.lock().shards.iter().map(|(&shard, it)| (shard, it.clone())).collect()
    }

    pub(crate) fn budget_bytes(&self) -> usize {
        self.0.budget_bytes
    }

    /// Whether a replica can take more series.
    pub(crate) fn has_room(&self) -> bool {
        self.room_within(self.0.budget_bytes) != Room::Full
    }

    /// Whether no more should be sent to it.
    pub(crate) fn is_crowded(&self) -> bool {
        self.room_within(self.0.budget_bytes) != Room::Ample
    }

    /// The room for a shard's series. A worker keeps half of its budget for the shards that it holds.
    pub(crate) fn room_for(&self, shard: Shard) -> Room {
        let state = self.0.state.lock();
        let is_second = !state.held.is_empty() && !state.held.contains_key(&shard);
        self.room_within(self.0.budget_bytes / if is_second { 2 } else { 1 })
    }

    fn room_within(&self, limit_bytes: usize) -> Room {
        match self.0.used_bytes.load(Relaxed) {
            used if used >= limit_bytes => Room::Full,
            used if used >= limit_bytes / 8 * 7 => Room::Crowded,
            _ => Room::Ample,
        }
    }

    /// Does what is due after a shard's dictionary has been used. It blocks.
    pub(crate) fn tidy(&self, shard: Shard, now: Instant) {
        let is_crowded = self.is_crowded();
        let pause = if is_crowded { CROWDED_SWEEP_PAUSE } else { SWEEP_PAUSE };
        let mut state = self.0.state.lock();
        if state.held.contains_key(&shard)
            && state.shards.get(&shard).is_some_and(|it| it.take_news())
        {
            self.0.has_changed.notify_one();
        }
        if state.swept.is_some_and(|swept| now < swept + pause) {
            return;
        }
        state.swept = Some(now);
        drop(state);
        if self.all().iter().filter(|(_, it)| it.drop_unused(now, is_crowded)).count() > 0 {
            self.0.state.lock().forgotten += 1;
            self.0.has_changed.notify_one();
        }
    }

    async fn keep_writing(self, host: Host) {
        let (mut file, mut has_failed) = (DictionaryFile::on(host.clone()), false);
        let pause = host.erasure_pause(WRITE_DELAY);
        loop {
            if !self.must_erase() {
                self.0.has_changed.notified().await;
            }
            // An erasure with a short deadline cannot wait for pages to gather.
            for _ in 0..WRITE_DELAY.as_millis() / pause.as_millis() {
                sleep(pause).await;
                if !has_failed && !self.0.state.lock().lingering.is_empty() {
                    break;
                }
            }
            let dictionaries = self.clone();
            let write = move || {
                let written = Error::instead_of_panic(|| dictionaries.write(&mut file));
                if let Err(error) = &written {
                    tracing::debug!(%error, "the dictionaries of series were not written");
                    file.distrust();
                }
                (file, written.is_err())
            };
            (file, has_failed) = host.io(write).await;
        }
    }

    fn write(&self, file: &mut DictionaryFile) -> tallyfold_model::Result<()> {
        let state = self.0.state.lock();
        let (forgotten, is_anew) =
            (state.forgotten, state.erased < state.forgotten || file.is_distrusted());
        let held = state.shards.iter().filter(|(shard, _)| state.held.contains_key(shard));
        // This is under the lock, so that whoever forgets one of them later has the file rewritten.
        let held = Vec::from_iter(
            held.filter(|it| it.1.offer_to_store()).map(|(&shard, it)| (shard, it.clone())),
        );
        drop(state);
        let mut records = Vec::new();
        for (shard, dictionary) in held {
            records.extend(dictionary.records(shard, is_anew)?);
        }
        if !is_anew {
            return Ok(file.append(&records)?);
        }
        file.rewrite(&records)?;
        let mut state = self.0.state.lock();
        state.erased = forgotten;
        state.lingering.retain(|_, count| forgotten < *count);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_host::MemoryMachine;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_file_is_erased_within_the_last_third_of_a_short_deadline() {
        let host = Host::new(MemoryMachine::new(0)).with_erasure_deadline(Duration::from_secs(3));
        let dictionaries = Dictionaries::open(&Config::default(), host).await;
        dictionaries.0.state.lock().note_forgotten(Some(TableId(1)), Snapshot(5));
        dictionaries.0.has_changed.notify_one();
        sleep(Duration::from_millis(500)).await;
        assert_eq!(dictionaries.lingering_after(TableId(1)), None);
    }
}
