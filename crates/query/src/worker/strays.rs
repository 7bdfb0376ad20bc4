//! A worker's copies of what the gateways' directories list as its strays.

use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tallyfold_model::{Error, PartitionId, Result};
use tallyfold_net::Net;

use super::dictionary::KeyDictionary;
use crate::{
    fingerprint,
    messages::{Listing, Origin, Piece, Privacy, Strays, Task},
    recent::Recent,
    tuning::worker::{LIST_WEIGHT, MOST_FINGERPRINTS, STRAYS_TIMEOUT},
};

/// A dictionary, its length at the time, and the strays as its numbers.
type Numbered = (Arc<KeyDictionary>, usize, Arc<RoaringBitmap>);

/// One version of one partition's list.
pub struct StraySet {
    list: Vec<u32>,
    pub fingerprints: RoaringBitmap,
    numbered: Mutex<Option<Numbered>>,
}

impl StraySet {
    fn new(list: Vec<u32>) -> Self {
        Self { fingerprints: list.iter().copied().collect(), list, numbered: Mutex::default() }
    }

    pub fn numbers(&self, dictionary: &Arc<KeyDictionary>) -> Arc<RoaringBitmap> {
        let mut numbered = self.numbered.lock();
        let known = numbered.take().filter(|(of, ..)| Arc::ptr_eq(of, dictionary));
        let (first, mut numbers) =
            known.map(|(_, length, numbers)| (length, numbers)).unwrap_or_default();
        let length = dictionary.len();
        if first < length {
            *Arc::make_mut(&mut numbers) |= dictionary.matching(&self.fingerprints, first);
        }
        numbered.insert((dictionary.clone(), length, numbers)).2.clone()
    }

    /// The numbers of those that were listed after an earlier version.
    pub fn numbers_since(&self, version: u32, dictionary: &KeyDictionary) -> RoaringBitmap {
        dictionary.matching(&self.list.iter().skip(version as usize).copied().collect(), 0)
    }
}

pub struct StrayLists {
    net: Net,
    known: Recent<(Origin, u32, PartitionId), Arc<StraySet>>,
}

impl StrayLists {
    pub fn new(net: Net) -> Self {
        Self { net, known: Recent::new(MOST_FINGERPRINTS) }
    }

    pub fn forget_idle(&self) {
        self.known.forget_idle();
    }

    /// A piece's strays in each directory that its task names.
    pub async fn of(&self, task: &Task, piece: &Piece) -> Result<Vec<Arc<StraySet>>> {
        let Privacy::Proven(proofs) = &task.privacy else { return Ok(Vec::new()) };
        let listed = proofs.iter().zip(&piece.listings);
        try_join_all(
            listed.map(|(it, &listing)| {
                self.get(task.origin, it.directory, piece.partition, listing)
            }),
        )
        .await
    }

    /// Exactly the version that the listing names. What is new is fetched from the gateway.
    async fn get(
        &self,
        origin: Origin,
        directory: u32,
        partition: PartitionId,
        listing: Listing,
    ) -> Result<Arc<StraySet>> {
        let (key, length) = ((origin, directory, partition), listing.strays as usize);
        let known = self.known.get(&key).unwrap_or_else(|| Arc::new(StraySet::new(Vec::new())));
        if known.list.len() == length {
            return Ok(known);
        }
        if known.list.len() > length {
            return Ok(Arc::new(StraySet::new(known.list[..length].to_vec())));
        }
        let more = Strays { origin, directory, partition, from: known.list.len() as u32 };
        let more =
            fingerprint::decode(&self.net.call(origin.gateway, &more, STRAYS_TIMEOUT).await?)?;
        let list: Vec<u32> = known.list.iter().copied().chain(more).take(length).collect();
        if list.len() < length {
            return Err(Error::corrupt("a gateway has fewer strays than it named"));
        }
        let set = Arc::new(StraySet::new(list));
        self.known.put(key, set.clone(), LIST_WEIGHT + length);
        Ok(set)
    }
}
