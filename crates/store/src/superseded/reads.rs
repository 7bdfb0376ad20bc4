//! Reads of the list, none of which holds more than a page or the marks that it has asked for. All block.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use tallyfold_host::is_out_of_descriptors;
use tallyfold_model::{Error, Result};

use super::{BatchMarks, Mark, Marks, Needs, PageRange, Place, Superseded, marks};
use crate::{batch::Position, bloom::BloomFilter, cache::Subject, key::Key};

/// What a reader of some sorted keys has loaded, by page and batch. Pages that outgrow the cache would otherwise be
/// decoded for each key.
pub struct HeldMarks<'a> {
    sought: &'a [Key],
    held: BTreeMap<(u64, Position), Option<Arc<BatchMarks>>>,
    bytes: usize,
}

impl<'a> HeldMarks<'a> {
    pub fn of(sought: &'a [Key]) -> Self {
        Self { sought, held: BTreeMap::new(), bytes: 0 }
    }

    pub fn clear(&mut self) {
        *self = Self::of(self.sought);
    }

    /// Once it has taken `most_bytes`, it keeps only the marks of the keys that are sought.
    fn hold(&mut self, name: (u64, Position), marks: Option<Arc<BatchMarks>>, most_bytes: usize) {
        self.bytes += marks.as_ref().map_or(0, |it| it.bytes());
        let only_sought = |all: Arc<BatchMarks>| {
            let mut kept = BatchMarks::default();
            if let Some((first, last)) = all.keys().min().zip(all.keys().max()) {
                let later = &self.sought[self.sought.partition_point(|key| *key < first)..];
                kept.append_among(&all, &later[..later.partition_point(|key| *key <= last)]);
            }
            Arc::new(kept)
        };
        let marks = if self.bytes > most_bytes { marks.map(only_sought) } else { marks };
        self.held.insert(name, marks);
    }
}

impl Superseded {
    /// The marks of a batch that share a page with one of its keys, and the key at which its next piece starts.
    pub fn piece_of(
        &self,
        (batch, key): Place,
        needs: Option<Needs>,
    ) -> Result<(Option<Arc<BatchMarks>>, Option<Key>)> {
        let pick = |recent: &Marks, range: PageRange| {
            let keys = range.keys_of(batch);
            (recent.get(&batch).and_then(|marks| marks.within(keys)), keys.1)
        };
        let load = |page| self.load_batch(page, batch);
        let (stored, (recent, next)) = self.read((batch, key), needs, load, pick)?;
        let marks = match (stored.flatten(), recent) {
            (Some(mut marks), Some(recent)) => {
                Arc::make_mut(&mut marks).update(&recent);
                Some(marks)
            }
            (stored, recent) => stored.or(recent),
        };
        Ok((marks, next))
    }

    /// At least the marks that a batch has of some keys, which are asked for only if it has several pieces.
    pub fn marks_among(
        &self,
        batch: Position,
        needs: Option<Needs>,
        keys: impl FnOnce() -> Vec<Key>,
    ) -> Result<Arc<BatchMarks>> {
        let is_whole = self.state.lock().pages_of(batch).nth(1).is_none();
        if is_whole && let (marks, None) = self.piece_of((batch, Key::MIN), needs)? {
            return Ok(marks.unwrap_or_default());
        }
        let (mut keys, mut found) = (keys(), BatchMarks::default());
        keys.sort_unstable();
        keys.dedup();
        let mut rest = &keys[..];
        while let [first, ..] = *rest {
            let (piece, next) = self.piece_of((batch, first), needs)?;
            let own;
            (own, rest) =
                rest.split_at(rest.partition_point(|&key| next.is_none_or(|it| key < it)));
            piece.inspect(|piece| found.append_among(piece, own));
        }
        Ok(found.into())
    }

    /// The marks of one of the sought keys of a batch, and whether the batch repeats that key.
    pub fn marks_of_key(
        &self,
        (batch, key): Place,
        needs: Option<Needs>,
        held: &mut HeldMarks,
    ) -> Result<(Vec<Mark>, bool)> {
        let only_key = |all: &BatchMarks| {
            let mut own = BatchMarks::default();
            own.append_among(all, &[key]);
            own
        };
        let load = |page| self.load_for_key(page, (batch, key), held);
        let pick = |recent: &Marks, _| recent.get(&batch).map(|it| only_key(it));
        let (stored, recent) = self.read((batch, key), needs, load, pick)?;
        let mut own = stored.flatten().map(|it| only_key(&it)).unwrap_or_default();
        recent.inspect(|recent| own.update(recent));
        Ok((own.marks, !own.repeats.is_empty()))
    }

    /// All the marks of the page with this range. It is for whoever has the list's turn.
    pub fn marks_of_page(&self, range: PageRange) -> Result<Marks> {
        let pick = |recent: &Marks, _| Vec::from_iter(range.among(recent));
        let (stored, recent) = self.read(range.start, None, |page| self.load_page(page), pick)?;
        let mut marks = stored.map(Arc::unwrap_or_clone).unwrap_or_default();
        for (batch, recent) in recent {
            marks::update(&mut marks, batch, recent);
        }
        Ok(marks)
    }

    /// What is loaded from the page that has a place, and some of the recent marks as they were at the same moment.
    fn read<Stored, T>(
        &self,
        place: Place,
        needs: Option<Needs>,
        mut load: impl FnMut(u64) -> Result<Stored>,
        pick: impl Fn(&Marks, PageRange) -> T,
    ) -> Result<(Option<Stored>, T)> {
        let unusable =
            || Error::unavailable(format!("{} is working out which rows count", self.shard));
        loop {
            let checkpoints = self.checkpoints.load(SeqCst);
            let state = self.state.lock();
            state
                .progress
                .filter(|it| needs.is_none_or(|needs| it.serves(needs)))
                .ok_or_else(unusable)?;
            let (range, page) = state.pages_from(place).next().expect("every place has a page");
            let recent = pick(&state.recent, range);
            let Some(hash) = page.hash else { return Ok((None, recent)) };
            drop(state);
            match load(hash) {
                Ok(stored) => return Ok((Some(stored), recent)),
                Err(error) if is_out_of_descriptors(&error) => return Err(error),
                Err(_) if self.removed.is_cancelled() => return Err(unusable()),
                // Its file may have been deleted. The page's hash cannot tell, since an erasure may bring it back.
                Err(_) if checkpoints != self.checkpoints.load(SeqCst) => {}
                Err(error) => {
                    let (shard, error) = (self.shard, error.for_log());
                    tracing::warn!(%shard, error, "the list of superseded rows is damaged");
                    self.state.lock().progress = None;
                    self.wanted.notify_one();
                    return Err(unusable());
                }
            }
        }
    }

    /// What a page has of one batch. It is not decoded for the batches that have no marks.
    fn load_batch(&self, hash: u64, batch: Position) -> Result<Option<Arc<BatchMarks>>> {
        let mut loaded = None;
        let marked =
            self.context.cache.get_or_make((self.shard, Subject::MarkedBatches(hash)), || {
                let batches = Vec::from_iter(loaded.insert(self.load_page(hash)?).keys().copied());
                let bytes = size_of_val(&batches[..]);
                Ok((batches, bytes))
            })?;
        if marked.binary_search(&batch).is_err() {
            return Ok(None);
        }
        Ok(loaded.map_or_else(|| self.load_page(hash), Ok)?.get(&batch).cloned())
    }

    /// The same, unless the page is seen to say nothing of one key of that batch. Few rows that are corrected
    /// have been corrected before, and a filter of a page's keys takes a twelfth of its memory.
    fn load_for_key(
        &self,
        hash: u64,
        (batch, key): Place,
        held: &mut HeldMarks,
    ) -> Result<Option<Arc<BatchMarks>>> {
        if let Some(marks) = held.held.get(&(hash, batch)) {
            return Ok(marks.clone());
        }
        let mut loaded = None;
        let marked =
            self.context.cache.get_or_make((self.shard, Subject::MarkedKeys(hash)), || {
                let batches = loaded.insert(self.load_page(hash)?).iter();
                let rows = batches
                    .flat_map(|(batch, marks)| marks.keys().map(|key| key.hash_with(batch.0.0)));
                let filter = BloomFilter::of(rows.collect());
                let bytes = filter.heap_bytes();
                Ok((filter, bytes))
            })?;
        if loaded.is_none() && !marked.may_have(key.hash_with(batch.0.0)) {
            return Ok(None);
        }
        let marks = loaded.map_or_else(|| self.load_page(hash), Ok)?.get(&batch).cloned();
        held.hold((hash, batch), marks.clone(), self.context.config.masks_budget_bytes / 4);
        Ok(marks)
    }
}
