//! The entries of the superseded list, and how they are written.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Attempt, Result, Snapshot, TimeSpan, WriterId};

use crate::{
    batch::Position,
    key::{Fingerprint, Key},
    records,
};

/// What a batch takes in a map, besides its marks.
const BATCH_BYTES: usize = 128;

/// Says that a batch's rows with some key do not count in an interval of snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub key: Key,
    pub from: Snapshot,
    /// The first snapshot after the interval, or [`Self::OPEN`].
    pub until: Snapshot,
    /// The snapshot of a batch whose row outranks them. Only its removal can end the interval.
    pub by: Snapshot,
}

impl Mark {
    pub const OPEN: Snapshot = Snapshot(u64::MAX);

    pub fn holds_at(&self, snapshot: Snapshot) -> bool {
        (self.from..self.until).contains(&snapshot)
    }

    /// The last snapshot that it speaks of.
    fn newest(&self) -> Snapshot {
        self.from.max(self.by).max(if self.until == Self::OPEN { self.from } else { self.until })
    }
}

/// Says that a batch has a key more than once. Its rows come and go together, so only one ever counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Repeat {
    pub key: Key,
    /// That row, by all its values, since a tile does not keep the order in which they were sent.
    pub winner: Fingerprint,
}

/// What the list says of one batch, sorted by key.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct BatchMarks {
    pub marks: Vec<Mark>,
    pub repeats: Vec<Repeat>,
}

impl BatchMarks {
    /// Puts them in order. Of several forms of one mark, the first stays.
    pub fn sort(&mut self) {
        self.marks.sort_by_key(|mark| (mark.key, mark.from));
        self.marks.dedup_by_key(|mark| (mark.key, mark.from));
        self.repeats.sort_by_key(|repeat| repeat.key);
        self.repeats.dedup_by_key(|repeat| repeat.key);
    }

    /// Adds sorted marks and repeats, each in the place of any that it is a newer form of.
    pub fn update(&mut self, newer: &Self) {
        merge(&mut self.marks, &newer.marks, |mark| (mark.key, mark.from));
        merge(&mut self.repeats, &newer.repeats, |repeat| repeat.key);
    }

    pub fn len(&self) -> usize {
        self.marks.len() + self.repeats.len()
    }

    pub fn bytes(&self) -> usize {
        BATCH_BYTES + self.len() * size_of::<Mark>()
    }

    /// What it says of the keys from the first, and before the second if there is one, unless that is nothing.
    pub fn within(self: &Arc<Self>, keys: (Key, Option<Key>)) -> Option<Arc<Self>> {
        let marks = &self.marks[places_of(&self.marks, keys, |it| it.key)];
        let repeats = &self.repeats[places_of(&self.repeats, keys, |it| it.key)];
        match marks.len() + repeats.len() {
            0 => None,
            count if count == self.len() => Some(self.clone()),
            _ => Some(Arc::new(Self { marks: marks.to_vec(), repeats: repeats.to_vec() })),
        }
    }

    /// Forgets those keys.
    pub fn remove(&mut self, keys: (Key, Option<Key>)) {
        self.marks.drain(places_of(&self.marks, keys, |it| it.key));
        self.repeats.drain(places_of(&self.repeats, keys, |it| it.key));
        self.marks.shrink_to_fit();
        self.repeats.shrink_to_fit();
    }

    /// Adds what others say of some sorted keys, which come after its own.
    pub fn append_among(&mut self, others: &Self, keys: &[Key]) {
        for &key in keys {
            self.marks.extend(others.of_key(key));
            self.repeats.extend(others.winner_of(key).map(|winner| Repeat { key, winner }));
        }
    }

    /// The keys before which it is cut into equal pieces of at most about this size.
    pub fn cuts(&self, most_bytes: usize) -> Vec<Key> {
        let pieces = self.bytes().div_ceil(most_bytes);
        if pieces <= 1 {
            return Vec::new();
        }
        let mut keys = Vec::from_iter(self.keys());
        keys.sort();
        let mut cuts = Vec::from_iter(keys.iter().step_by(keys.len().div_ceil(pieces)).copied());
        cuts.dedup();
        cuts.split_off(1)
    }

    pub fn of_key(&self, key: Key) -> impl Iterator<Item = &Mark> {
        let later = &self.marks[self.marks.partition_point(|mark| mark.key < key)..];
        later.iter().take_while(move |mark| mark.key == key)
    }

    /// The keys whose rows are superseded at one snapshot, but not at another if that is given.
    pub fn superseded(&self, at: Snapshot, but_not_at: Option<Snapshot>) -> Vec<Key> {
        let holds_at = |marks: &[Mark], at| marks.iter().any(|mark| mark.holds_at(at));
        let by_key = self.marks.chunk_by(|a, b| a.key == b.key);
        let chosen =
            by_key.filter(|it| holds_at(it, at) && but_not_at.is_none_or(|at| !holds_at(it, at)));
        chosen.map(|marks| marks[0].key).collect()
    }

    /// The marks that speak of a later snapshot than this, unless one of those has ended.
    pub fn added_after(&self, snapshot: Snapshot) -> Option<Self> {
        let later = self.marks.iter().filter(|mark| snapshot < mark.newest());
        let marks = later.map(|&mark| (mark.until == Mark::OPEN).then_some(mark));
        Some(Self { marks: marks.collect::<Option<_>>()?, repeats: Vec::new() })
    }

    pub fn winner_of(&self, key: Key) -> Option<Fingerprint> {
        let found = self.repeats.binary_search_by_key(&key, |repeat| repeat.key);
        found.ok().map(|at| self.repeats[at].winner)
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.marks.iter().map(|mark| mark.key).chain(self.repeats.iter().map(|it| it.key))
    }

    pub fn times(&self) -> Option<TimeSpan> {
        self.keys().map(|key| TimeSpan { first: key.time, last: key.time }).reduce(TimeSpan::hull)
    }

    /// The last snapshot that any of its marks speaks of.
    pub fn newest(&self) -> Snapshot {
        self.marks.iter().map(Mark::newest).max().unwrap_or_default()
    }
}

/// Where those of some sorted items lie whose keys are from the first, and before the second if there is one.
fn places_of<T>(all: &[T], keys: (Key, Option<Key>), key: impl Fn(&T) -> Key) -> Range<usize> {
    let place = |bound| all.partition_point(|it| key(it) < bound);
    place(keys.0)..keys.1.map_or(all.len(), place)
}

/// Adds sorted items to others, from the back, so that a few new ones cost a search each and one move of the rest.
fn merge<T: Copy, Name: Ord>(all: &mut Vec<T>, newer: &[T], name: impl Fn(&T) -> Name) {
    let mut unmoved = all.len();
    all.extend_from_slice(newer);
    let mut moved = all.len();
    for item in newer.iter().rev() {
        let place = all[..unmoved].binary_search_by_key(&name(item), &name);
        let later = place.map_or_else(|next| next, |same| same + 1)..unmoved;
        moved -= later.len() + 1;
        all.copy_within(later, moved + 1);
        (all[moved], unmoved) = (*item, place.unwrap_or_else(|next| next));
    }
    all.drain(unmoved..moved);
}

/// The marks of some batches.
pub type Marks = BTreeMap<Position, Arc<BatchMarks>>;

/// Adds the sorted marks of one batch, which may be too many to copy without need.
pub fn update(all: &mut Marks, batch: Position, newer: Arc<BatchMarks>) -> &BatchMarks {
    all.entry(batch).and_modify(|older| Arc::make_mut(older).update(&newer)).or_insert(newer)
}

pub fn bytes_of(marks: &Marks) -> usize {
    marks.values().map(|batch| batch.bytes()).sum()
}

pub fn write(all: &Marks, out: &mut Writer) {
    let batches = all.iter().map(|((snapshot, attempt), it)| {
        [
            snapshot.0,
            attempt.writer.0,
            attempt.serial,
            it.marks.len() as u64,
            it.repeats.len() as u64,
        ]
    });
    records::write(out, batches);
    let marks = all.values().flat_map(|it| &it.marks).map(|&Mark { key, from, until, by }| {
        let (time, high) = (key.time as u64, key.series.high as u64);
        [time, high, key.series.low, from.0, until.0, from.0.wrapping_sub(by.0)]
    });
    records::write(out, marks);
    let repeats = all.values().flat_map(|it| &it.repeats).map(|&Repeat { key, winner }| {
        [key.time as u64, key.series.high as u64, key.series.low, winner.high as u64, winner.low]
    });
    records::write(out, repeats);
}

pub fn read(input: &mut Reader) -> Result<Marks> {
    let fingerprint = |high: u64, low| Fingerprint { high: high as i64, low };
    let key = |time: u64, high, low| Key { time: time as i64, series: fingerprint(high, low) };
    let batches = records::read(input)?;
    let mut marks = records::read(input)?.map(|[time, high, low, from, until, age]| Mark {
        key: key(time, high, low),
        from: Snapshot(from),
        until: Snapshot(until),
        by: Snapshot(from.wrapping_sub(age)),
    });
    let mut repeats = records::read(input)?.map(|[time, high, low, winner_high, winner_low]| {
        Repeat { key: key(time, high, low), winner: fingerprint(winner_high, winner_low) }
    });
    let batches = batches.map(|[snapshot, writer, serial, mark_count, repeat_count]| {
        let marks = marks.by_ref().take(mark_count as usize).collect();
        let repeats = repeats.by_ref().take(repeat_count as usize).collect();
        let position = (Snapshot(snapshot), Attempt { writer: WriterId(writer), serial });
        (position, Arc::new(BatchMarks { marks, repeats }))
    });
    Ok(batches.collect())
}
