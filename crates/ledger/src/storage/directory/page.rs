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

/// Some changes. Both lists are in order, and no key is in both.
#[derive(Default)]
pub struct Page {
    /// The keys that do not have a [sole](Owners::sole) owner.
    pub exceptions: Vec<Change>,
    pub sole: Vec<PlacedKey>,
}

impl Page {
    /// The keys must be in order.
    pub fn of(changes: &[Change]) -> Self {
        let (mut sole, mut exceptions) = (Vec::with_capacity(changes.len()), Vec::new());
        for change @ (key, owners) in changes {
            match owners.as_ref().and_then(Owners::sole) {
                Some(partition) => sole.push((key.0, partition)),
                None => exceptions.push(change.clone()),
            }
        }
        Self { exceptions, sole }
    }

    pub fn encode(&self) -> Bytes {
        let mut out = Writer::new();
        out.bytes(&encode(&self.exceptions));
        out.key_page(&self.sole);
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

    pub fn len(&self) -> usize {
        self.sole.len() + self.exceptions.len()
    }

    /// Its fingerprints, in no order.
    pub fn keys(&self) -> impl Iterator<Item = KeyFingerprint> {
        let sole = self.sole.iter().map(|it| KeyFingerprint(it.0));
        sole.chain(self.exceptions.iter().map(|it| it.0))
    }

    /// Adds the keys that another has within a range, which must come after its own.
    pub fn extend_from(&mut self, other: &Self, range: &Range<u64>) {
        let ends = [range.start, range.end];
        let [first, end] = ends.map(|key| other.sole.partition_point(|it| it.0 < key));
        self.sole.extend_from_slice(&other.sole[first..end]);
        let [first, end] = ends.map(|key| other.exceptions.partition_point(|it| it.0.0 < key));
        self.exceptions.extend_from_slice(&other.exceptions[first..end]);
    }

    /// The keys of both. One that is in both has the owners of the later.
    pub fn overlaid_with(mut self, mut later: Self) -> Self {
        let place = |sole: &[PlacedKey], (key, _): &Change| {
            sole.binary_search_by_key(&key.0, |it| it.0).ok()
        };
        let outdated = later.exceptions.iter().filter_map(|it| place(&self.sole, it));
        let mut outdated =
            Vec::from_iter(outdated.map(|at| self.sole[at].0)).into_iter().peekable();
        if outdated.peek().is_some() {
            self.sole.retain(|it| outdated.next_if_eq(&it.0).is_none());
        }
        self.exceptions.retain(|it| place(&later.sole, it).is_none());
        later.exceptions.append(&mut self.exceptions);
        later.exceptions.sort_by_key(|it| it.0);
        later.exceptions.dedup_by_key(|it| it.0);
        Self { sole: overlay(self.sole, later.sole), ..later }
    }

    /// All its keys, in order.
    pub fn into_changes(self) -> Vec<Change> {
        let sole = self.sole.into_iter();
        let sole = sole.map(|(key, owner)| (KeyFingerprint(key), Some(Owners::only(owner))));
        let mut all = Vec::from_iter(sole.chain(self.exceptions));
        all.sort_by_key(|it| it.0);
        all
    }
}

/// Merges two lists that are in order. Which has the next key cannot be foreseen, so no branch depends on that.
fn overlay(earlier: Vec<PlacedKey>, later: Vec<PlacedKey>) -> Vec<PlacedKey> {
    if later.is_empty() {
        return earlier;
    }
    let (mut all, mut at_old, mut at_new) = (Vec::with_capacity(earlier.len() + later.len()), 0, 0);
    while let (Some(old), Some(new)) = (earlier.get(at_old), later.get(at_new)) {
        all.push(*std::hint::select_unpredictable(old.0 < new.0, old, new));
        at_old += usize::from(old.0 <= new.0);
        at_new += usize::from(new.0 <= old.0);
    }
    all.extend_from_slice(&earlier[at_old..]);
    all.extend_from_slice(&later[at_new..]);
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
