//! Which of a table's columns name its series, as far as the batches that have passed show.

use arrow::datatypes::{DataType, Schema, SchemaRef};
use tallyfold_model::Result;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    dictionary::fields_of,
    numbering::{Comparable, Numbering},
    search::{Horizon, KeySample, range_bits},
};
use crate::{Reader, delta::LARGEST_BYTES, scalars::unzigzag};

/// So many of a table's first columns may be labels, and so many of those are tried as the key.
const MOST_COLUMNS: usize = 64;
const MOST_KEYS: usize = 8;
/// A batch whose times have fewer rows than this each is one tick.
const FEWEST_ROWS_PER_TICK: usize = 8;

/// A set of a table's first 64 columns, each a bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Labels(pub u64);

impl Labels {
    /// A first guess, from the types alone. No column that is known to be `varying` is among them.
    pub fn guess(schema: &Schema, varying: &[usize]) -> Self {
        let is_name = |at: &usize| is_name(schema.field(*at).data_type()) && !varying.contains(at);
        (0..schema.fields().len().min(MOST_COLUMNS)).filter(is_name).collect()
    }

    /// Whether the column at this position is one of them.
    pub fn has(self, column: usize) -> bool {
        column < MOST_COLUMNS && self.0 >> column & 1 == 1
    }

    pub(crate) fn columns(self) -> impl Iterator<Item = usize> {
        (0..MOST_COLUMNS).filter(move |&column| self.has(column))
    }
}

impl FromIterator<usize> for Labels {
    fn from_iter<All: IntoIterator<Item = usize>>(columns: All) -> Self {
        Self(columns.into_iter().fold(0, |bits, column| bits | 1 << column))
    }
}

fn is_name(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Utf8 | DataType::Int32 | DataType::Int64)
}

/// Samples of a table's rows, from any number of batches, in which to search for its labels.
pub struct LabelSearch {
    schema: SchemaRef,
    time_column: Option<usize>,
    /// The columns that may be labels, each with the bytes that it has taken in the copies.
    columns: Vec<(usize, usize)>,
    samples: Vec<KeySample>,
    rows: usize,
    ticks: u32,
}

impl LabelSearch {
    /// A search that has seen no rows. The columns that are known to be `varying` are no labels.
    pub fn new(schema: SchemaRef, time_column: Option<usize>, varying: &[usize]) -> Self {
        let all = 0..schema.fields().len().min(MOST_COLUMNS);
        let columns =
            Vec::from_iter(all.filter(|it| !varying.contains(it)).map(|column| (column, 0)));
        let keys =
            (0..columns.len()).filter(|&at| is_name(schema.field(columns[at].0).data_type()));
        let samples = keys.take(MOST_KEYS).map(|key| KeySample::new(key, columns.len())).collect();
        Self { schema, time_column, columns, samples, rows: 0, ticks: 0 }
    }

    /// How many rows it has seen.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The most memory that its samples come to hold.
    pub fn most_bytes(&self) -> usize {
        self.samples.iter().map(KeySample::most_bytes).sum()
    }

    /// Takes in what [`crate::Writer::rows`] wrote.
    pub fn add(&mut self, copy: &[u8]) -> Result<()> {
        let coded = Reader::with_limit(copy, LARGEST_BYTES).coded_rows()?;
        Reader::with_limit(&[], LARGEST_BYTES)
            .afford(coded.rows, self.columns.len() * size_of::<i64>())?;
        let codes_of = |column: usize| -> Result<Comparable> {
            if column >= coded.columns.len() {
                return Ok(Comparable::plain(vec![i64::MIN; coded.rows]));
            }
            let values = coded.unpack(column, self.schema.field(column).data_type())?;
            let [low, high, is_null] = fields_of(&values, |word| Ok(xxh3_64(word) as i64))?;
            let mut codes = Vec::from_iter(low.into_iter().map(unzigzag));
            codes
                .iter_mut()
                .zip(high)
                .for_each(|(code, high)| *code ^= high.rotate_left(32) as i64);
            codes
                .iter_mut()
                .zip(is_null)
                .for_each(|(code, is_null)| *code |= (is_null << 63) as i64);
            Ok(Comparable::plain(codes))
        };
        let codes = self.columns.iter().map(|it| codes_of(it.0)).collect::<Result<Vec<_>>>()?;
        let times = self.time_column.map(codes_of).transpose()?;
        let by_time = times
            .and_then(|it| Numbering::of(&[&it], coded.rows, coded.rows / FEWEST_ROWS_PER_TICK));
        let (count, mut ticks) =
            by_time.map_or((1, vec![0; coded.rows]), |it| (it.len(), it.of_row));
        ticks.iter_mut().for_each(|tick| *tick = tick.wrapping_add(self.ticks));
        self.samples.iter_mut().for_each(|sample| sample.add(&Vec::from_iter(&codes), 0, &ticks));
        for (column, bytes) in &mut self.columns {
            *bytes += coded.columns.get(*column).map_or(0, |coded| coded.len());
        }
        self.rows += coded.rows;
        self.ticks = self.ticks.wrapping_add(count as u32);
        Ok(())
    }

    /// Whether some column has so many values that its series may just not have come back yet.
    pub fn is_undecided(&self) -> bool {
        self.samples.iter().any(KeySample::is_sparse)
    }

    /// The best labels for rows like those that it has seen, if their series have been seen to come back.
    pub fn labels(&self) -> Option<Labels> {
        let found = self.samples.iter().filter_map(|sample| {
            sample.find(Horizon::Lasting, |at| {
                let ((column, bytes), codes) = (self.columns[at], &sample.columns[at]);
                let (data_type, range_bits) =
                    (self.schema.field(column).data_type(), range_bits(codes));
                let bits = 8.0 * bytes as f64 / self.rows as f64;
                // Keys that count up cost nothing in a copy, and yet their series have predictions.
                let is_counted = at == sample.key() && *data_type != DataType::Utf8;
                let bits = if is_counted { bits.max(range_bits) } else { bits };
                // A measure that has stood still so far will not always.
                (is_name(data_type) || range_bits > 0.0).then_some((column, bits))
            })
        });
        Some(found.max_by(|a, b| a.saving.total_cmp(&b.saving))?.columns.into_iter().collect())
    }
}
