//! Which batches of the log have a given value, such as a meter's id. Segments have a key index for that.
//!
//! The log may hold thousands of small batches, and to open each would take a lookup ten milliseconds. So
//! a lookup leaves a Bloom filter of each batch's values for the next. They are kept in memory only.

use std::collections::{BTreeMap, BTreeSet};

use arrow::{
    array::{Array, AsArray},
    datatypes::{DataType, Int32Type, Int64Type, Schema},
};
use parking_lot::Mutex;
use tallyfold_codec::{BatchRows, Condition, hash_of_integer, hash_of_text};
use tallyfold_model::{Result, Snapshot, Span};

use crate::{
    allowance::Allowance,
    batch::{Listed, Position},
    selection::Selection,
    shard::LocalShard,
};

/// A longer list of values has some in most batches.
const MOST_HASHES: usize = 64;
/// With five bits set in one word for each, a filter is wrong about one value in two thousand at worst.
const MOST_VALUES_A_WORD: usize = 2;
/// These two bound the memory that a [`Bundle`] takes before it is full.
const BUNDLE_WORDS: usize = 8192;
const MOST_LANES: usize = 64;

/// The filters of one shard.
pub struct LoggedKeys {
    by_column: Mutex<BTreeMap<usize, Filters>>,
    /// Held by whoever adds to them.
    allowance: Mutex<Allowance>,
}

struct Filters {
    /// Every batch of this span that counts has a filter.
    span: Span,
    /// After another loss, other batches may count, or have other rows.
    last_loss: Option<Snapshot>,
    /// In the order of their first batches.
    bundles: Vec<Bundle>,
}

/// The filter of one batch. Its length is a power of two.
struct Filter(Box<[u64]>);

impl Filter {
    fn of(mut hashes: Vec<u64>) -> Self {
        hashes.sort_unstable();
        hashes.dedup();
        let mut words = vec![0; hashes.len().div_ceil(MOST_VALUES_A_WORD).next_power_of_two()];
        for hash in hashes {
            let (word, bits) = place_of(hash, words.len());
            words[word] |= bits;
        }
        Self(words.into())
    }
}

/// A value's word in a filter of so many, and its bits in that.
fn place_of(hash: u64, words: usize) -> (usize, u64) {
    let bits = (0..5).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63));
    ((((hash >> 32) * words as u64) >> 32) as usize, bits)
}

/// Filters of one length, interleaved word by word. A value's words in all of them then lie side by side,
/// where each would otherwise cost a cache miss.
struct Bundle {
    batches: Vec<Position>,
    filter_words: usize,
    /// How many filters it has space for.
    lanes: usize,
    words: Box<[u64]>,
}

impl Bundle {
    fn new(filter_words: usize) -> Self {
        let lanes = (BUNDLE_WORDS / filter_words).clamp(1, MOST_LANES);
        let words = vec![0; lanes * filter_words].into();
        Self { batches: Vec::with_capacity(lanes), filter_words, lanes, words }
    }

    fn batches_with(&self, hash: u64) -> impl Iterator<Item = Position> {
        let (word, bits) = place_of(hash, self.filter_words);
        let words = self.words[word * self.lanes..].iter().zip(&self.batches);
        words.filter(move |(word, _)| *word & bits == bits).map(|(_, batch)| *batch)
    }
}

impl Filters {
    fn push(&mut self, batch: Position, Filter(words): Filter) {
        let last = self.bundles.iter().rposition(|it| it.filter_words == words.len());
        let bundle =
            match last.filter(|&at| self.bundles[at].batches.len() < self.bundles[at].lanes) {
                Some(at) => &mut self.bundles[at],
                None => self.bundles.push_mut(Bundle::new(words.len())),
            };
        let lane = bundle.words[bundle.batches.len()..].iter_mut().step_by(bundle.lanes);
        lane.zip(words).for_each(|(place, word)| *place = word);
        bundle.batches.push(batch);
    }

    fn forget_through(&mut self, flushed: Snapshot) {
        if self.span.after < flushed {
            self.span.after = flushed;
            self.bundles.retain(|it| it.batches.last().is_some_and(|(at, _)| flushed < *at));
        }
    }

    fn bytes(&self) -> usize {
        self.bundles
            .iter()
            .map(|it| size_of_val(&*it.words) + it.lanes * size_of::<Position>())
            .sum()
    }
}

/// The columns of which some conditions let only a few values pass, with the hashes of those.
pub fn named_values<'a>(
    conditions: &'a [Condition],
    schema: &Schema,
) -> impl Iterator<Item = (usize, &'a [u64])> {
    use DataType::{Int32, Int64, Utf8};
    conditions.iter().filter_map(|Condition { test, key_hashes, .. }| {
        let (&[column], Some(hashes)) = (test.columns(), key_hashes) else { return None };
        let is_indexed = matches!(schema.field(column).data_type(), Int32 | Int64 | Utf8);
        (is_indexed && hashes.len() <= MOST_HASHES).then_some((column, &hashes[..]))
    })
}

impl LoggedKeys {
    pub fn new(allowance: Allowance) -> Self {
        Self { by_column: Mutex::default(), allowance: allowance.into() }
    }

    /// The batches that may have one of some values, unless those are most.
    pub fn candidates(
        &self,
        (column, hashes): (usize, &[u64]),
        last_loss: Option<Snapshot>,
    ) -> Option<Listed> {
        let by_column = self.by_column.lock();
        let Filters { span, bundles, .. } =
            by_column.get(&column).filter(|it| it.last_loss == last_loss)?;
        let found = hashes
            .iter()
            .flat_map(|&hash| bundles.iter().flat_map(move |it| it.batches_with(hash)));
        let batches = BTreeSet::from_iter(found.filter(|(snapshot, _)| span.contains(*snapshot)));
        let all: usize = bundles.iter().map(|bundle| bundle.batches.len()).sum();
        (2 * batches.len() < all).then_some(Listed { span: *span, batches })
    }
}

impl LocalShard {
    /// Makes the filters that a column lacks through the end of a selection, as far as there is memory
    /// for them. It blocks.
    pub fn index_logged_keys(
        &self,
        column: usize,
        schema: &Schema,
        read: &Selection,
    ) -> Result<()> {
        let LoggedKeys { by_column, allowance } = &self.logged_keys;
        let Some(mut allowance) = allowance.try_lock() else { return Ok(()) };
        let through = read.span.through;
        let segment = self.folder.shard_state.lock().segments(read.span).last().cloned();
        let flushed = segment.map_or(Snapshot::EMPTY, |it| it.span().through);
        let (after, mut bytes) = {
            let mut by_column = by_column.lock();
            by_column.retain(|_, it| it.last_loss == read.last_loss && flushed < it.span.through);
            by_column.values_mut().for_each(|filters| filters.forget_through(flushed));
            let after = by_column.get(&column).map_or(flushed, |it| it.span.through);
            (after, by_column.values().map(Filters::bytes).sum())
        };
        if allowance.is_exceeded_by(bytes) || through <= after {
            return Ok(());
        }

        let mut all = Selection::everything(Span { after, through }, read.watermark);
        let (selected, mut span, mut new) = (self.select(&mut all)?, all.span, Vec::new());
        if !selected.segments.is_empty() || all.last_loss != read.last_loss {
            return Ok(());
        }
        for of_snapshot in selected.logged.chunk_by(|a, b| a.0.id.snapshot == b.0.id.snapshot) {
            for (batch, place) in of_snapshot {
                let copy = self.wal.read_verified(batch, place)?.bytes;
                let rows = BatchRows::of(&copy);
                if rows.count()? > 0 {
                    let values = rows.values(column, schema.field(column).data_type())?;
                    let filter = Filter::of(hashes_of(column, &values));
                    bytes += size_of_val(&*filter.0) + size_of::<Position>();
                    new.push((batch.id.position(), filter));
                }
            }
            if allowance.is_exceeded_by(bytes) {
                span.through = of_snapshot[0].0.id.snapshot;
                break;
            }
        }
        // Their rows were not looked at, so they may have any value.
        let unread = selected.passed_over.iter().map(|(batch, _)| batch.id.position());
        new.extend(unread.filter(|it| span.contains(it.0)).map(|it| (it, Filter([!0].into()))));
        new.sort_by_key(|&(position, _)| position);

        let mut by_column = by_column.lock();
        let none = Filters { span, last_loss: read.last_loss, bundles: Vec::new() };
        let filters = by_column.entry(column).or_insert(none);
        filters.span.through = span.through;
        new.into_iter().for_each(|(batch, filter)| filters.push(batch, filter));
        Ok(())
    }
}

fn hashes_of(column: usize, values: &dyn Array) -> Vec<u64> {
    let of_integer = |value| hash_of_integer(column, value);
    if let Some(values) = values.as_primitive_opt::<Int64Type>() {
        values.iter().flatten().map(of_integer).collect()
    } else if let Some(values) = values.as_primitive_opt::<Int32Type>() {
        values.iter().flatten().map(i64::from).map(of_integer).collect()
    } else {
        let texts = values.as_string::<i32>().iter().flatten();
        texts.map(|text| hash_of_text(column, text.as_bytes())).collect()
    }
}
