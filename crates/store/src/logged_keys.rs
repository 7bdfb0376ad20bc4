//! Which batches of the log have a given value, such as a meter's id. Segments have a key index for that.
//!
//! The log may hold thousands of small batches, and to open each would take a lookup ten milliseconds. So
//! a lookup leaves a Bloom filter of each batch's values for the next. They are kept in memory only.

use std::collections::{BTreeMap, VecDeque};

use arrow::{
    array::{Array, AsArray},
    datatypes::{DataType, Int32Type, Int64Type, Schema},
};
use tallyfold_codec::{BatchRows, Condition, hash_of_integer, hash_of_text};
use tallyfold_host::lock::Mutex;
use tallyfold_model::{Result, Snapshot, Span};

use crate::{
    allowance::Allowance,
    batch::{Listed, Position},
    bloom::BloomFilter,
    selection::Selection,
    shard::LocalShard,
};

/// A longer list of values has some in most batches.
const MOST_HASHES: usize = 64;
/// If so many batches in a short stretch have a value, its column is no key, or not for this lookup.
const TRIAL_BATCHES: usize = 8;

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
    batches: VecDeque<(Position, BloomFilter)>,
    bytes: usize,
}

fn bytes_of(filter: &BloomFilter) -> usize {
    size_of::<(Position, BloomFilter)>() + filter.heap_bytes()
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
        let Filters { span, batches, .. } =
            by_column.get(&column).filter(|it| it.last_loss == last_loss)?;
        let found = batches.iter().filter(|(_, it)| hashes.iter().any(|&hash| it.may_have(hash)));
        let found = Vec::from_iter(found.map(|&(position, _)| position));
        (2 * found.len() < batches.len())
            .then(|| Listed { span: *span, batches: found.into_iter().collect() })
    }
}

impl LocalShard {
    /// Makes the filters that a column lacks through the end of a selection, as far as there is memory
    /// for them. It stops early if most batches have the values that were named. It blocks.
    pub fn index_logged_keys(
        &self,
        (column, named): (usize, &[u64]),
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
            for Filters { span, batches, bytes, .. } in by_column.values_mut() {
                span.after = span.after.max(flushed);
                while let Some((_, filter)) = batches.pop_front_if(|((at, _), _)| *at <= flushed) {
                    *bytes -= bytes_of(&filter);
                }
            }
            let after = by_column.get(&column).map_or(flushed, |it| it.span.through);
            (after, by_column.values().map(|it| it.bytes).sum())
        };
        if allowance.is_exceeded_by(bytes) || through <= after {
            return Ok(());
        }

        let mut all = Selection::everything(Span { after, through }, read.watermark);
        let (selected, mut span, mut new) = (self.select(&mut all)?, all.span, Vec::new());
        if !selected.segments.is_empty() || all.last_loss != read.last_loss {
            return Ok(());
        }
        let mut matches = 0;
        for of_snapshot in selected.logged.chunk_by(|a, b| a.0.id.snapshot == b.0.id.snapshot) {
            for (batch, place) in of_snapshot {
                let copy = self.wal.read_verified(batch, place)?.bytes;
                let rows = BatchRows::of(&copy);
                if rows.count()? > 0 {
                    let values = rows.values(column, schema.field(column).data_type())?;
                    let filter = BloomFilter::of(hashes_of(column, &values));
                    bytes += bytes_of(&filter);
                    matches += usize::from(named.iter().any(|&hash| filter.may_have(hash)));
                    new.push((batch.id.position(), filter));
                }
            }
            let is_useless = matches >= TRIAL_BATCHES && 2 * matches >= new.len();
            if allowance.is_exceeded_by(bytes) || is_useless {
                span.through = of_snapshot[0].0.id.snapshot;
                break;
            }
        }
        // Their rows were not looked at, so they may have any value.
        let unread = selected.passed_over.iter().map(|(batch, _)| batch.id.position());
        new.extend(unread.filter(|it| span.contains(it.0)).map(|it| (it, BloomFilter::full())));
        new.sort_by_key(|&(position, _)| position);

        let mut by_column = by_column.lock();
        let none = Filters { span, last_loss: read.last_loss, batches: VecDeque::new(), bytes: 0 };
        let filters = by_column.entry(column).or_insert(none);
        filters.span.through = span.through;
        filters.bytes += new.iter().map(|(_, filter)| bytes_of(filter)).sum::<usize>();
        filters.batches.extend(new);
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
