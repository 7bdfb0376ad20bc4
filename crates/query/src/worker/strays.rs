//! A worker's copies of what the gateways' directories list as its strays.

use std::sync::Arc;

use arrow::array::ArrayRef;
use futures::future::try_join_all;
use roaring::RoaringBitmap;
use tallyfold_host::lock::Mutex;
use tallyfold_ledger::Follower;
use tallyfold_model::{Error, PartitionId, Result, Table};
use tallyfold_net::Net;

use super::dictionary::{KeyDictionary, Sought};
use crate::{
    fingerprint::{self, Fingerprinting},
    messages::{Listing, NewStrays, Origin, Piece, Privacy, Proof, Strays, Task},
    recent::Recent,
    tuning::worker::{LIST_WEIGHT, MOST_FINGERPRINTS, STRAYS_TIMEOUT},
};

/// One version of one partition's list.
pub struct StraySet {
    table: Arc<Table>,
    fingerprinting: Fingerprinting,
    list: Arc<[u64]>,
    sorted: Vec<u64>,
    /// All versions share it, since tasks that overlap name different ones.
    numbered: Arc<Mutex<Option<Numbered>>>,
}

/// The numbers that the first entries of a dictionary have for the version that was last used.
struct Numbered {
    dictionary: Arc<KeyDictionary>,
    entries: usize,
    list: Arc<[u64]>,
    numbers: Arc<RoaringBitmap>,
}

impl StraySet {
    /// The first version, which is empty.
    pub(super) fn new(table: Arc<Table>, fingerprinting: Fingerprinting) -> Self {
        let (list, sorted, numbered) = Default::default();
        Self { table, fingerprinting, list, sorted, numbered }
    }

    /// Another version of the same list.
    pub(super) fn with_list(&self, list: Vec<u64>) -> Self {
        let mut sorted = match list.get(self.list.len()..) {
            Some(more) => [&self.sorted, more].concat(),
            None => list.clone(),
        };
        sorted.sort();
        let (table, fingerprinting) = (self.table.clone(), self.fingerprinting);
        Self { table, fingerprinting, list: list.into(), sorted, numbered: self.numbered.clone() }
    }

    /// The list as it was when it had so many strays.
    pub fn earlier(self: &Arc<Self>, length: usize) -> Arc<Self> {
        match length < self.list.len() {
            true => Arc::new(self.with_list(self.list[..length].to_vec())),
            false => self.clone(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    /// Whether each of some values is listed.
    pub fn has_each(&self, values: &ArrayRef) -> Result<Vec<bool>> {
        self.sought(&self.sorted).has_each(values)
    }

    pub fn numbers(&self, dictionary: &Arc<KeyDictionary>) -> Result<Arc<RoaringBitmap>> {
        let mut numbered = self.numbered.lock();
        let known = numbered.take().filter(|it| Arc::ptr_eq(&it.dictionary, dictionary));
        let (entries, list) = (dictionary.len(), self.list.clone());
        let (known_entries, known, mut numbers) = match known {
            Some(it) => (it.entries, it.list, it.numbers),
            None => (entries, Arc::default(), Arc::default()),
        };
        if known.len() < list.len() {
            *Arc::make_mut(&mut numbers) |=
                self.matching(list[known.len()..].to_vec(), dictionary)?;
        } else if known.len() > list.len() {
            let mut later = known[list.len()..].to_vec();
            later.retain(|it| self.sorted.binary_search(it).is_err());
            *Arc::make_mut(&mut numbers) -= self.matching(later, dictionary)?;
        }
        if known_entries < entries {
            let all = self.sought(&self.sorted);
            *Arc::make_mut(&mut numbers) |= dictionary.matching_after(known_entries, &all)?;
        }
        let dictionary = dictionary.clone();
        Ok(numbered.insert(Numbered { dictionary, entries, list, numbers }).numbers.clone())
    }

    /// The numbers of those that were listed after an earlier version.
    pub fn numbers_since(
        &self,
        version: u32,
        dictionary: &Arc<KeyDictionary>,
    ) -> Result<Arc<RoaringBitmap>> {
        if version == 0 {
            return self.numbers(dictionary);
        }
        let later = Vec::from_iter(self.list.iter().skip(version as usize).copied());
        self.matching(later, dictionary).map(Arc::new)
    }

    fn matching(&self, mut strays: Vec<u64>, dictionary: &KeyDictionary) -> Result<RoaringBitmap> {
        strays.sort_unstable();
        dictionary.matching(&self.sought(&strays))
    }

    fn sought<'a>(&'a self, fingerprints: &'a [u64]) -> Sought<'a> {
        Sought { table: &self.table, fingerprinting: self.fingerprinting, fingerprints }
    }
}

pub struct StrayLists {
    net: Net,
    follower: Follower,
    known: Recent<(Origin, u32, PartitionId), Arc<StraySet>>,
}

impl StrayLists {
    pub fn new(net: Net, follower: Follower) -> Self {
        Self { net, follower, known: Recent::new(MOST_FINGERPRINTS) }
    }

    pub fn forget_idle(&self) {
        self.known.forget_idle();
    }

    /// Adds what has come unasked to the lists that it goes on from. Any other list is fetched when it is needed.
    pub fn learn(&self, task: &Task, partition: PartitionId, new: &[NewStrays]) {
        for NewStrays { directory, from, fingerprints } in new {
            let key = (task.origin, *directory, partition);
            if let Some(known) = self.known.get(&key).filter(|it| it.list.len() == *from as usize)
                && let Ok(more) = fingerprint::decode_any(fingerprints)
            {
                self.keep(key, known.with_list([&known.list, &more[..]].concat()));
            }
        }
    }

    fn keep(&self, key: (Origin, u32, PartitionId), set: StraySet) -> Arc<StraySet> {
        let set = Arc::new(set);
        self.known.put(key, set.clone(), LIST_WEIGHT + set.list.len());
        set
    }

    /// A piece's strays in each directory that its task names.
    pub async fn of(&self, task: &Task, piece: &Piece) -> Result<Vec<Arc<StraySet>>> {
        let Privacy::Proven(proofs) = &task.privacy else { return Ok(Vec::new()) };
        let listed = proofs.iter().zip(&piece.listings);
        try_join_all(listed.map(|(&it, &listing)| self.get(task, it, piece.partition, listing)))
            .await
    }

    /// Exactly the version that the listing names. What is new is fetched from the gateway.
    async fn get(
        &self,
        &Task { origin, table, .. }: &Task,
        Proof { directory, fingerprinting, .. }: Proof,
        partition: PartitionId,
        listing: Listing,
    ) -> Result<Arc<StraySet>> {
        let (key, length) = ((origin, directory, partition), listing.strays as usize);
        let empty = || {
            let table = self.follower.catalog().tables.get(&table)?.clone();
            Some(Arc::new(StraySet::new(table, fingerprinting)))
        };
        let unknown = || Error::unavailable(format!("table {table} is unknown here"));
        let known = self.known.get(&key).or_else(empty).ok_or_else(unknown)?;
        if length <= known.list.len() {
            return Ok(known.earlier(length));
        }
        let more = Strays { origin, directory, partition, from: known.list.len() as u32 };
        let more = self.net.call(origin.gateway, &more, STRAYS_TIMEOUT).await?;
        let more = fingerprint::decode_any(&more)?;
        let list = Vec::from_iter(known.list.iter().copied().chain(more).take(length));
        if list.len() < length {
            return Err(Error::corrupt("a gateway has fewer strays than it named"));
        }
        Ok(self.keep(key, known.with_list(list)))
    }
}
