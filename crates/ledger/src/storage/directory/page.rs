//! The form of a directory's pages, which its runs and the records of its journal have too, and which keys each has.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_codec::{PlacedKey, Reader, Writer};
use tallyfold_model::{Error, KeyFingerprint, Owners, Result, Snapshot};

use crate::storage::{decode, encode};

/// Each page of the index takes some thirty bytes besides its keys.
const MOST_KEYS_A_PAGE: u64 = 256;

/// A key and its owners. One without any has been released.
pub type Change = (KeyFingerprint, Option<Owners>);

/// Both lists are in order.
#[derive(Default)]
pub struct Page {
    /// The keys that do not have a [sole](Owners::sole) owner.
    exceptions: Vec<Change>,
    sole: Vec<PlacedKey>,
}

impl Page {
    /// The keys must be in order.
    pub fn encode(changes: &[Change]) -> Bytes {
        let (mut sole, mut exceptions) = (Vec::with_capacity(changes.len()), Vec::new());
        for change @ (key, owners) in changes {
            match owners.as_ref().and_then(Owners::sole) {
                Some(partition) => sole.push((key.0, partition)),
                None => exceptions.push(change),
            }
        }
        let mut out = Writer::new();
        out.bytes(&encode(&exceptions));
        out.key_page(&sole);
        out.into_bytes().into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut input = Reader::new(bytes);
        let page = Self { exceptions: decode(input.bytes()?)?, sole: input.key_page()? };
        input.finish().map(|()| page)
    }

    pub fn decode_exceptions(bytes: &[u8]) -> Result<Vec<Change>> {
        decode(Reader::new(bytes).bytes()?)
    }

    /// `None` if it lacks the key.
    pub fn change(&self, key: KeyFingerprint) -> Option<Option<Owners>> {
        match self.sole.binary_search_by_key(&key.0, |&(key, _)| key) {
            Ok(at) => Some(Some(Owners::only(self.sole[at].1))),
            Err(_) => Some(self.exceptions.iter().find(|(other, _)| *other == key)?.1.clone()),
        }
    }

    /// All its keys, in order.
    pub fn into_changes(self) -> Vec<Change> {
        let sole = self.sole.into_iter();
        let sole = sole.map(|(key, owner)| (KeyFingerprint(key), Some(Owners::only(owner))));
        overlay(sole.collect(), self.exceptions)
    }
}

/// Merges two lists that are in order. A key that is in both has the owners of the later.
pub fn overlay(earlier: Vec<Change>, later: Vec<Change>) -> Vec<Change> {
    if later.is_empty() {
        return earlier;
    }
    let mut all = Vec::with_capacity(earlier.len() + later.len());
    let mut earlier = earlier.into_iter().peekable();
    for change in later {
        all.extend(std::iter::from_fn(|| earlier.next_if(|it| it.0 < change.0)));
        earlier.next_if(|it| it.0 == change.0);
        all.push(change);
    }
    all.extend(earlier);
    all
}

/// How one replica has cut a table's fingerprints into pages: by so many of their high bits.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Layout {
    /// The journal has the changes after this snapshot, and the pages have at least all others.
    pub folded: Snapshot,
    /// How many keys the pages have.
    pub keys: u64,
    bits: u32,
    /// While a fold splits the pages: their new bits, and the fingerprint that it has come to.
    split: Option<(u32, u64)>,
}

impl Layout {
    /// All fingerprints are below this.
    pub const END: u64 = 1 << KeyFingerprint::BITS;

    pub fn checked(self) -> Result<Self> {
        let new_bits = self.split.map_or(self.bits, |(bits, _)| bits);
        let is_sound = self.bits <= new_bits && new_bits <= KeyFingerprint::BITS;
        is_sound.then_some(self).ok_or_else(|| Error::corrupt("a key directory has no such pages"))
    }

    /// The fingerprints that share a key's page.
    pub fn page_of(self, key: KeyFingerprint) -> Range<u64> {
        let split = self.split.filter(|&(_, reached)| key.0 < reached);
        let length = Self::END >> split.map_or(self.bits, |(bits, _)| bits);
        let start = key.0 & !(length - 1);
        start..start.saturating_add(length)
    }

    /// Begins a split if so many keys call for one, unless a crash has left another unfinished.
    pub fn make_room(&mut self, keys: u64) {
        let bits = keys.div_ceil(MOST_KEYS_A_PAGE).next_power_of_two().ilog2();
        self.split = self.split.or((self.bits < bits).then_some((bits, 0)));
    }

    /// Whether the page that begins here has yet to be split.
    pub fn awaits_split(self, start: u64) -> bool {
        self.split.is_some_and(|(_, reached)| reached <= start)
    }

    /// Notes that a fold has come to the end of a page.
    pub fn reach(&mut self, end: u64) {
        match self.split {
            Some((bits, _)) if end == Self::END => (self.bits, self.split) = (bits, None),
            Some((bits, reached)) => self.split = Some((bits, reached.max(end))),
            None => {}
        }
    }
}
