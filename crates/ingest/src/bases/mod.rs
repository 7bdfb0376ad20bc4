//! The delta context of each producer that outlives a chain of deltas, and the process.
//!
//! A chain lives in the memory of one sender. It ends when the producer moves to another node, or when
//! either side restarts, and a batch that has nothing to lean on takes four times the bytes. So all
//! replicas of a shard keep one more context for each producer, its *base*, from which any of them can
//! begin a chain. It is a dictionary of the producer's series, with their usual levels.
//!
//! A delta against nothing leaves a base in memory. A replica that takes the producer's batches then
//! *renews* the base now and then, and a renewed base is stored in a [`file`]. Nothing checks that the
//! replicas agree: a base is named by the attempt that left it, and one that is missing, old or
//! damaged costs a whole copy.

mod file;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_codec::DeltaContext;
use tallyfold_host::Host;
use tallyfold_model::{Attempt, Error, Shard};
use tokio::{sync::Notify, time::sleep};
use xxhash_rust::xxh3::xxh3_64;

use self::file::BaseFile;
use crate::{Config, cache::Cache, copies::Reference};

/// Renewals gather for this long, so as to share a write.
const WRITE_DELAY: Duration = Duration::from_secs(2);

/// Stands for a producer's name. Two that clash in one shard only spoil each other's base.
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

type Key = (Shard, ProducerHash);

#[derive(Clone)]
pub struct Base {
    /// The attempt whose delta left it.
    pub attempt: Attempt,
    pub context: Arc<DeltaContext>,
    /// Whether it is on the disk, or soon will be.
    pub is_stored: bool,
}

/// A worker's bases, which its intake and its replica share. Cheap to clone.
#[derive(Clone)]
pub struct DeltaBases(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    has_changed: Notify,
}

struct State {
    cache: Cache<Key, Base>,
    /// The bases that were renewed since the last write.
    renewed: BTreeSet<Key>,
    /// The shards that have had a base. The file may keep one that has fallen out of the cache.
    shards: BTreeSet<Shard>,
    /// How often a shard's bases have been forgotten, and how many of those times the file reflects.
    forgotten: u64,
    erased: u64,
}

impl State {
    fn put(&mut self, key: Key, base: Base) {
        self.shards.insert(key.0);
        let bytes = base.context.bytes();
        self.cache.put(key, base, bytes);
    }

    fn stored(&self) -> Vec<(Key, Base)> {
        let stored = self.cache.iter().filter(|(_, base)| base.is_stored);
        stored.map(|(&key, base)| (key, base.clone())).collect()
    }
}

impl DeltaBases {
    /// Reads the bases that are on the disk, and keeps them up to date there until the host stops.
    pub async fn open(config: &Config, host: Host) -> Self {
        let cache = Cache::new(config.delta_contexts_budget_bytes / 2);
        let disk = host.clone();
        let read = host.io(move || Error::instead_of_panic(|| Ok(BaseFile::read(&disk)))).await;
        let (stored, has_unread) = read.unwrap_or((Vec::new(), true));
        let mut state = State {
            cache,
            renewed: BTreeSet::new(),
            shards: BTreeSet::new(),
            // What cannot be read may be of any shard, so it is erased at once.
            forgotten: has_unread.into(),
            erased: 0,
        };
        stored.into_iter().for_each(|(key, base)| state.put(key, base));
        let bases = Self(Arc::new(Shared { state: state.into(), has_changed: Notify::new() }));
        host.spawn(bases.clone().keep_writing(host.clone()));
        bases
    }

    pub(crate) fn get(&self, shard: Shard, producer: ProducerHash) -> Option<Base> {
        self.0.state.lock().cache.get(&(shard, producer)).cloned()
    }

    /// Takes note of the context that a delta has left. Its sender and its receivers all call this.
    ///
    /// `generation` is from before the caller took the context that the delta leans on. If bases have been
    /// forgotten since, the new context may have their values, and is not kept.
    pub(crate) fn note_delta(
        &self,
        generation: u64,
        shard: Shard,
        attempt: Attempt,
        against: Reference,
        renews_base: Option<ProducerHash>,
        context: &Arc<DeltaContext>,
    ) {
        let base = |is_stored| Base { attempt, context: context.clone(), is_stored };
        let mut state = self.0.state.lock();
        if state.forgotten != generation {
            return;
        }
        if let Some(producer) = renews_base {
            state.put((shard, producer), base(true));
            state.renewed.insert((shard, producer));
            self.0.has_changed.notify_one();
        } else if let Reference::Empty(producer) = against
            && state.cache.get(&(shard, producer)).is_none_or(|base| !base.is_stored)
        {
            state.put((shard, producer), base(false));
        }
    }

    /// Gives up a base that another replica lacks.
    pub(crate) fn discard(&self, shard: Shard, producer: ProducerHash) {
        self.0.state.lock().cache.take(&(shard, producer));
    }

    /// Deletes a shard's bases, which hold values of its rows.
    pub(crate) fn forget(&self, shard: Shard) {
        let mut state = self.0.state.lock();
        let keys = Vec::from_iter(state.cache.iter().map(|(&key, _)| key));
        for key in keys.iter().filter(|key| key.0 == shard) {
            state.cache.take(key);
        }
        state.shards.remove(&shard);
        state.forgotten += 1;
        self.0.has_changed.notify_one();
    }

    /// Deletes the bases of all other shards. A crash may have come between a shard's removal and the
    /// rewriting of the file, or a late delta after both.
    pub(crate) fn keep_only(&self, shards: impl IntoIterator<Item = Shard>) {
        let known = self.0.state.lock().shards.clone();
        known.difference(&BTreeSet::from_iter(shards)).for_each(|&shard| self.forget(shard));
    }

    /// How often [`Self::forget`] has been called. A chain of deltas from before the last time must
    /// not go on, since it would bring a forgotten base back.
    pub(crate) fn generation(&self) -> u64 {
        self.0.state.lock().forgotten
    }

    /// Whether the file may still have a base that has been forgotten.
    pub(crate) fn must_erase(&self) -> bool {
        let state = self.0.state.lock();
        state.erased < state.forgotten
    }

    async fn keep_writing(self, host: Host) {
        let mut file = BaseFile::on(host.clone());
        loop {
            if !self.must_erase() {
                self.0.has_changed.notified().await;
            }
            sleep(WRITE_DELAY).await;
            let bases = self.clone();
            let write = move || {
                if let Err(error) = Error::instead_of_panic(|| Ok(bases.write(&mut file)?)) {
                    tracing::debug!(%error, "the bases of deltas were not written");
                }
                file
            };
            file = host.io(write).await;
        }
    }

    fn write(&self, file: &mut BaseFile) -> std::io::Result<()> {
        let mut state = self.0.state.lock();
        let renewed = std::mem::take(&mut state.renewed);
        let forgotten = state.forgotten;
        if state.erased < forgotten || file.needs_rewriting() {
            let all = state.stored();
            drop(state);
            return file.rewrite(&all).map(|()| self.0.state.lock().erased = forgotten);
        }
        let with_base = |key| Some((key, state.cache.get(&key)?.clone()));
        let renewed = Vec::from_iter(renewed.into_iter().filter_map(with_base));
        drop(state);
        file.append(&renewed)
    }
}
