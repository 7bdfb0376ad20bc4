//! Every value that one shard holds in one column, numbered in order of arrival.
//!
//! It serves two ends. A gateway's key directory is told of each value once, from here. And a set
//! of distinct values can be kept as a bitmap of their numbers. Like a rollup it is recomputed from
//! the rows. One that outgrows its budget gives way to a *bare* one, which has only fingerprints: it
//! takes a fifth of the memory, and serves the first end alone.
//!
//! When batches expire the numbers stay, since rollups are kept in them. But a directory may have
//! taken its census from a replica that never saw those batches, so which values the shard holds,
//! and since when, is found out anew under each floor.

use std::{collections::BTreeMap, slice, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, UInt32Array},
    compute::filter,
    datatypes::DataType,
};
use parking_lot::{Mutex, RwLock};
use roaring::RoaringBitmap;
use tallyfold_codec::Tile;
use tallyfold_model::{Code, Error, Floor, KeySet, Result, Shard, Snapshot, Span, Table};
use tallyfold_store::{Scan, ShardReader};

use super::scan::{Appetite, Fold, Scanner};
use crate::{error::OrModelError, fingerprint, fold::Keys, messages::Values};

/// A directory costs bytes for each value, so it pays only for values that come again and again.
const FEWEST_ROWS_PER_VALUE: u64 = 3;
const FEW_VALUES: usize = 1024;

pub struct Lexicon {
    /// Written only when there are new values. A scan of low priority may lose its core while it
    /// reads here, and a wave that had to write would wait until it had one again.
    words: RwLock<Words>,
    held: RwLock<Held>,
    is_bare: bool,
    /// Held by whoever is reading new batches into it.
    growing: tokio::sync::Mutex<()>,
}

struct Words {
    /// Empty if it is bare, as are `fingerprints`.
    values: Keys,
    /// Of the values that a finished scan has seen. A scan that was cancelled may have added more.
    fingerprints: Vec<u32>,
}

/// The values in the batches through some snapshot, under some floor.
#[derive(Default)]
struct Held {
    through: Snapshot,
    floor: Floor,
    rows: u64,
    is_held: Vec<bool>,
    /// In the place of `is_held`, if it is bare.
    fingerprints: RoaringBitmap,
    /// Their numbers, or if it is bare their fingerprints, in order of arrival.
    arrivals: Vec<u32>,
    /// Each span that brought new values, and how many had arrived by its end.
    growth: Vec<(Span, usize)>,
}

impl Held {
    /// How many of the spans in `growth` end by a snapshot.
    fn spans_through(&self, snapshot: Snapshot) -> usize {
        self.growth.partition_point(|(span, _)| span.through <= snapshot)
    }

    /// How many values had certainly arrived by a snapshot.
    fn arrived_by(&self, snapshot: Snapshot) -> usize {
        self.growth[..self.spans_through(snapshot)].last().map_or(0, |&(_, arrived)| arrived)
    }
}

impl Lexicon {
    fn new(data_type: DataType, is_bare: bool) -> Result<Self> {
        let words = Words { values: Keys::new(&[data_type])?, fingerprints: Vec::new() }.into();
        Ok(Self { words, held: RwLock::default(), is_bare, growing: Default::default() })
    }

    /// The new values that a scan has `seen` are its own until it settles. If it is cancelled, the
    /// next may be of a shorter span, in which they had not yet come.
    fn add(&self, values: &ArrayRef, seen: &mut RoaringBitmap) -> Result<()> {
        if self.is_bare {
            let held = self.held.read();
            let is_new = |&it: &u32| !held.fingerprints.contains(it);
            seen.extend(fingerprint::of_column(values).filter(is_new));
            return Ok(());
        }
        let mut numbers = self.words.read().values.find_while_known(slice::from_ref(values))?;
        if numbers.len() < values.len() {
            let rest = values.slice(numbers.len(), values.len() - numbers.len());
            numbers.extend(self.words.write().values.number(&[rest])?);
        }
        let held = self.held.read();
        let is_new = |&it: &usize| held.is_held.get(it) != Some(&true);
        seen.extend(numbers.into_iter().filter(is_new).map(|it| it as u32));
        Ok(())
    }

    fn heap_bytes(&self) -> usize {
        let (words, held) = (self.words.read(), self.held.read());
        words.values.heap_bytes()
            + size_of_val(&words.fingerprints[..])
            + if self.is_bare { 2 * held.arrivals.len() } else { held.is_held.len() }
            + size_of_val(&held.arrivals[..])
            + size_of_val(&held.growth[..])
    }

    fn settle(&self, span: Span, rows: u64, seen: RoaringBitmap) -> Result<()> {
        let (first, end) = (self.len(), self.words.read().values.len());
        if first < end {
            let new = self.values(&Vec::from_iter(first..end))?;
            self.words.write().fingerprints.extend(fingerprint::of_column(&new));
        }
        let mut held = self.held.write();
        held.is_held.resize(end, false);
        match self.is_bare {
            true => held.fingerprints |= &seen,
            false => seen.iter().for_each(|number| held.is_held[number as usize] = true),
        }
        held.arrivals.extend(seen);
        let arrived = held.arrivals.len();
        if held.arrived_by(span.after) < arrived {
            held.growth.push((span, arrived));
        }
        (held.through, held.rows) = (span.through, held.rows + rows);
        Ok(())
    }

    pub fn len(&self) -> usize {
        self.words.read().fingerprints.len()
    }

    /// The number of each value. NULL stays NULL.
    pub fn numbers(&self, values: &ArrayRef) -> Result<ArrayRef> {
        let known = match values.nulls() {
            Some(nulls) => filter(values, &nulls.inner().clone().into()).or_model()?,
            None => values.clone(),
        };
        let mut found =
            self.words.read().values.find(&[known])?.into_iter().map(|number| number as u32);
        Ok(Arc::new(match values.nulls() {
            None => UInt32Array::from(Vec::from_iter(found)),
            Some(nulls) => {
                nulls.iter().map(|is_valid| is_valid.then(|| found.next()).flatten()).collect()
            }
        }))
    }

    /// The values that have these numbers.
    pub fn values(&self, numbers: &[usize]) -> Result<ArrayRef> {
        Ok(self.words.read().values.columns(numbers)?.remove(0))
    }

    /// The numbers, from `first` on, of the values that have one of these fingerprints.
    pub fn matching(&self, fingerprints: &RoaringBitmap, first: usize) -> RoaringBitmap {
        let words = self.words.read();
        let numbered = (first as u32..).zip(&words.fingerprints[first..]);
        let matching = numbered.take_while(|_| !fingerprints.is_empty());
        matching.filter(|(_, it)| fingerprints.contains(**it)).map(|(number, _)| number).collect()
    }

    /// Whether a value may have first come in this span.
    pub fn grew_in(&self, span: Span) -> bool {
        let held = self.held.read();
        let next = held.growth.get(held.spans_through(span.after));
        next.is_some_and(|(grown, _)| grown.after < span.through)
    }

    /// At least the values that first came after a snapshot, unless a directory would not pay.
    pub fn census(&self, after: Snapshot, is_trial: bool) -> Option<Values> {
        let (words, held) = (self.words.read(), self.held.read());
        let all = &held.arrivals[..held.arrived_by(held.through)];
        if all.len() > FEW_VALUES && held.rows < all.len() as u64 * FEWEST_ROWS_PER_VALUE {
            return None;
        }
        let new = all[held.arrived_by(after)..].iter();
        let mut new: Vec<_> = new
            .map(|&it| if self.is_bare { it } else { words.fingerprints[it as usize] })
            .filter(|&it| !is_trial || fingerprint::is_sampled(it))
            .collect();
        new.sort_unstable();
        Some(Values { through: held.through, fingerprints: fingerprint::encode(new.into_iter()) })
    }
}

/// By shard, column and whether it is bare. `None` for one that outgrew the budget.
type ByColumn = BTreeMap<(Shard, usize, bool), Option<Arc<Lexicon>>>;

/// All of one worker's lexicons.
pub struct Lexicons {
    scanner: Scanner,
    budget_bytes: usize,
    kept: Mutex<ByColumn>,
}

impl Lexicons {
    pub fn new(scanner: Scanner, budget_bytes: usize) -> Self {
        Self { scanner, budget_bytes, kept: Mutex::default() }
    }

    pub fn retain(&self, is_held: impl Fn(Shard) -> bool) {
        self.kept.lock().retain(|&(shard, ..), _| is_held(shard));
    }

    pub fn has(&self, shard: Shard, column: usize) -> bool {
        self.kept.lock().get(&(shard, column, false)).is_some_and(Option::is_some)
    }

    /// The lexicon of a column, with every value that the reader can see; or `None` if it is too large.
    pub async fn get(
        &self,
        table: &Table,
        shard: Shard,
        column: usize,
        reader: &ShardReader,
    ) -> Result<Option<Arc<Lexicon>>> {
        self.fetch(table, (shard, column, false), reader).await
    }

    /// The same, or else a bare one: for [`Lexicon::census`] and [`Lexicon::grew_in`] only.
    pub async fn get_or_bare(
        &self,
        table: &Table,
        shard: Shard,
        column: usize,
        reader: &ShardReader,
    ) -> Result<Option<Arc<Lexicon>>> {
        match self.get(table, shard, column, reader).await? {
            None => self.fetch(table, (shard, column, true), reader).await,
            lexicon => Ok(lexicon),
        }
    }

    async fn fetch(
        &self,
        table: &Table,
        key @ (_, column, is_bare): (Shard, usize, bool),
        reader: &ShardReader,
    ) -> Result<Option<Arc<Lexicon>>> {
        let unknown = || Error::corrupt(format!("there is no column {column}"));
        let data_type = table.spec.columns.get(column).ok_or_else(unknown)?.column_type.arrow();
        let known = self.kept.lock().get(&key).cloned();
        let lexicon = match known {
            Some(lexicon) => lexicon,
            None => {
                let fresh = Arc::new(Lexicon::new(data_type, is_bare)?);
                self.kept.lock().entry(key).or_insert(Some(fresh)).clone()
            }
        };
        let Some(lexicon) = lexicon else { return Ok(None) };
        match self.grow(&lexicon, table, column, reader).await {
            Err(Error { code: Code::TooLarge, .. }) => {
                self.kept.lock().insert(key, None);
                Ok(None)
            }
            grown => grown.map(|()| Some(lexicon)),
        }
    }

    async fn grow(
        &self,
        lexicon: &Arc<Lexicon>,
        table: &Table,
        column: usize,
        reader: &ShardReader,
    ) -> Result<()> {
        let lacking = || {
            let held = lexicon.held.read();
            let span = Span { after: held.through, through: reader.changed() };
            Some(span).filter(|_| held.floor == reader.floor())
        };
        if lacking().is_some_and(Span::is_empty) {
            return Ok(());
        }
        let _growing = lexicon.growing.lock().await;
        reader.check_floor()?;
        let span = lacking().unwrap_or_else(|| {
            *lexicon.held.write() = Held { floor: reader.floor(), ..Held::default() };
            Span::through(reader.changed())
        });
        if span.is_empty() {
            return Ok(());
        }
        let others = self.kept.lock().values().flatten().cloned().collect::<Vec<_>>();
        let others = others.iter().filter(|other| !Arc::ptr_eq(other, lexicon));
        let room_bytes = self.budget_bytes.saturating_sub(others.map(|it| it.heap_bytes()).sum());
        let scan = Scan { span, times: None, keys: KeySet::Any, columns: vec![column] };
        let rows = reader.scan_where(scan, &table.spec.arrow_schema(), Vec::new());
        let growth =
            Growth { lexicon: lexicon.clone(), column, seen: RoaringBitmap::new(), room_bytes };
        let (seen, rows) = self.scanner.fold(span, growth, rows, |it| Ok(it.seen)).await?;
        lexicon.settle(span, rows, seen)
    }
}

/// The new values that a scan has seen. Its forks number theirs in the same lexicon.
struct Growth {
    lexicon: Arc<Lexicon>,
    column: usize,
    seen: RoaringBitmap,
    room_bytes: usize,
}

impl Growth {
    fn check_room(&self) -> Result<()> {
        let each_bytes = size_of::<u32>() + if self.lexicon.is_bare { 2 } else { 0 };
        let bytes = self.lexicon.heap_bytes() + self.seen.len() as usize * each_bytes;
        let too_many = || Error::new(Code::TooLarge, "too many values");
        (bytes <= self.room_bytes).then_some(()).ok_or_else(too_many)
    }
}

impl Fold for Growth {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        self.lexicon.add(&tile.next_values(self.column, most_rows)?, &mut self.seen)?;
        self.check_room().map(|()| Appetite::More)
    }

    fn fork(&self) -> Result<Option<Self>> {
        Ok(Some(Self { lexicon: self.lexicon.clone(), seen: RoaringBitmap::new(), ..*self }))
    }

    fn absorb(&mut self, fork: Self) -> Result<()> {
        self.seen |= fork.seen;
        self.check_room()
    }

    fn heap_bytes(&self) -> usize {
        self.seen.serialized_size()
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn values_are_numbered_in_order_wherever_in_a_batch_the_new_ones_are() {
        let mixed = [1, 1, 1, 1, 2, 2, 2, 0, 3, 3, 3, 3];
        for data_type in [DataType::Int64, DataType::Utf8] {
            let lexicon = Lexicon::new(data_type.clone(), false).unwrap();
            for batch in [&[0, 0][..], &[0, 1, 0], &mixed, &[4, 4], &[3, 5, 2, 6], &[]] {
                let values = arrow::compute::cast(&Int64Array::from(batch.to_vec()), &data_type);
                let mut seen = RoaringBitmap::new();
                lexicon.add(&values.unwrap(), &mut seen).unwrap();
                assert_eq!(seen, batch.iter().map(|&value| value as u32).collect());
            }
        }
    }

    /// Another replica may give the census of the first span, and it will not list the later value.
    #[test]
    fn a_cancelled_scan_does_not_make_a_later_value_seem_old() {
        let batch = |value| Arc::new(Int64Array::from(vec![value])) as ArrayRef;
        let span = |at| Span { after: Snapshot(at - 1), through: Snapshot(at) };
        for is_bare in [false, true] {
            let lexicon = Lexicon::new(DataType::Int64, is_bare).unwrap();
            lexicon.add(&batch(2), &mut RoaringBitmap::new()).unwrap();
            for at in [1, 2] {
                let mut seen = RoaringBitmap::new();
                lexicon.add(&batch(at as i64), &mut seen).unwrap();
                lexicon.settle(span(at), 1, seen).unwrap();
            }
            assert!(lexicon.grew_in(span(2)));
        }
    }
}
