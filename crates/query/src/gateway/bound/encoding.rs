//! A result's rows as some protocol writes them.
//!
//! New batches mostly change a few of a dashboard's rows: those of the live hour, in a few districts.
//! Comparing rows is far quicker than writing them. So each version of a result is compared with the
//! one that was last written, and only the rows that differ are written again.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{BooleanArray, RecordBatch},
    buffer::BooleanBuffer,
    compute::{filter_record_batch, kernels::cmp::distinct},
};
use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_model::Result;
use tokio::sync::OnceCell;

use super::entry::Entry;
use crate::{error::OrModelError, tuning::results::MOST_FORMATS};

/// Other tasks get a turn after every so many rows.
const ROWS_A_TURN: usize = 1024;

/// Rows in some format, one after another.
#[derive(Clone, Debug, Default)]
pub struct EncodedRows {
    bytes: Bytes,
    /// Where each row ends.
    ends: Arc<[usize]>,
}

impl EncodedRows {
    /// Has `write` append each of so many rows.
    pub fn write(
        count: usize,
        mut write: impl FnMut(usize, &mut Vec<u8>) -> Result<()>,
    ) -> Result<Self> {
        let mut bytes = Vec::new();
        let mut ends = Vec::with_capacity(count);
        for row in 0..count {
            write(row, &mut bytes)?;
            ends.push(bytes.len());
            if row == 0 {
                // The others are likely to be about as long, and the buffer then need not grow.
                bytes.reserve(count * (bytes.len() * 5 / 4).min(256));
            }
        }
        Ok(Self { bytes: bytes.into(), ends: ends.into() })
    }

    /// How many rows there are.
    pub fn count(&self) -> usize {
        self.ends.len()
    }

    /// The bytes of all the rows.
    pub fn all(&self) -> Bytes {
        self.bytes.clone()
    }

    /// The bytes of some of the rows.
    pub fn some(&self, rows: Range<usize>) -> &[u8] {
        &self.bytes[self.start_of(rows.start)..self.start_of(rows.end)]
    }

    fn start_of(&self, row: usize) -> usize {
        row.checked_sub(1).map_or(0, |before| self.ends[before])
    }

    /// Some rows of each of several others, in that order.
    fn joined(parts: &[(&Self, Range<usize>)]) -> Self {
        let slices = Vec::from_iter(parts.iter().map(|(from, rows)| from.some(rows.clone())));
        let mut ends = Vec::new();
        for (from, rows) in parts {
            let old_start = from.start_of(rows.start);
            let new_start = ends.last().copied().unwrap_or(0);
            ends.extend(from.ends[rows.clone()].iter().map(|end| end - old_start + new_start));
        }
        Self { bytes: slices.concat().into(), ends: ends.into() }
    }
}

/// All the rows of an answer, which the result cache keeps.
#[derive(Clone)]
pub struct CachedRows {
    pub(super) entry: Arc<Entry>,
    pub(super) rows: Arc<RecordBatch>,
}

/// The latest encoding in each format, the most recently made last.
#[derive(Default)]
pub(super) struct Encodings(Mutex<Vec<Arc<Encoding>>>);

struct Encoding {
    format: String,
    rows: Arc<RecordBatch>,
    encoded: OnceCell<EncodedRows>,
    /// Until then, the version before it.
    earlier: Mutex<Option<(Arc<RecordBatch>, EncodedRows)>>,
}

impl CachedRows {
    /// The rows as `encode` writes them. Equal formats must write equal rows alike, wherever in a
    /// batch they stand.
    pub async fn encoded(
        &self,
        format: &str,
        encode: impl Fn(&RecordBatch) -> Result<EncodedRows>,
    ) -> Result<EncodedRows> {
        let encoding = self.entry.encodings.find(format, &self.rows);
        if let Some(encoded) = encoding.encoded.get() {
            return Ok(encoded.clone());
        }
        let mut is_new = false;
        let making = encoding.encoded.get_or_try_init(|| {
            is_new = true;
            encoding.make(encode)
        });
        let encoded = making.await?.clone();
        if is_new {
            self.entry.reweigh();
        }
        Ok(encoded)
    }
}

impl Encodings {
    fn find(&self, format: &str, rows: &Arc<RecordBatch>) -> Arc<Encoding> {
        let mut all = self.0.lock();
        let mut earlier = None;
        if let Some(at) = all.iter().position(|it| it.format == format) {
            if Arc::ptr_eq(&all[at].rows, rows) {
                return all[at].clone();
            }
            let last = all.remove(at);
            earlier = last.encoded.get().map(|encoded| (last.rows.clone(), encoded.clone()));
        } else if all.len() == MOST_FORMATS {
            all.remove(0);
        }
        let encoding = Arc::new(Encoding {
            format: format.into(),
            rows: rows.clone(),
            encoded: OnceCell::new(),
            earlier: Mutex::new(earlier),
        });
        all.push(encoding.clone());
        encoding
    }

    /// An encoding may be all that keeps its version's rows, so those are counted with it.
    pub(super) fn bytes(&self) -> usize {
        let bytes = |it: &Arc<Encoding>| {
            let encoded = it.encoded.get().map(|it| it.bytes.len() + size_of_val(&*it.ends));
            it.rows.get_array_memory_size() + encoded.unwrap_or(0)
        };
        self.0.lock().iter().map(bytes).sum()
    }
}

impl Encoding {
    async fn make(
        &self,
        encode: impl Fn(&RecordBatch) -> Result<EncodedRows>,
    ) -> Result<EncodedRows> {
        let earlier = self.earlier.lock().take();
        let Some((changed, earlier)) =
            earlier.and_then(|(rows, encoded)| Some((changed_rows(&rows, &self.rows)?, encoded)))
        else {
            return in_turns(&self.rows, encode).await;
        };
        let count = self.rows.num_rows();
        if changed.count_set_bits() == 0 && earlier.count() == count {
            return Ok(earlier);
        }
        let chosen = BooleanArray::new(changed.clone(), None);
        let fresh = in_turns(&filter_record_batch(&self.rows, &chosen).or_model()?, encode).await?;
        let mut parts = Vec::new();
        let mut next_row = 0;
        let mut next_fresh = 0;
        for (start, end) in changed.set_slices().chain([(count, count)]) {
            if next_row < start {
                parts.push((&earlier, next_row..start));
            }
            parts.push((&fresh, next_fresh..next_fresh + (end - start)));
            next_row = end;
            next_fresh += end - start;
        }
        Ok(EncodedRows::joined(&parts))
    }
}

/// Which rows differ in any bit from the earlier row at their position, or have none. `None` if they
/// cannot be compared.
fn changed_rows(earlier: &RecordBatch, rows: &RecordBatch) -> Option<BooleanBuffer> {
    if earlier.schema_ref() != rows.schema_ref() {
        return None;
    }
    let shared = earlier.num_rows().min(rows.num_rows());
    let mut changed = BooleanBuffer::new_unset(shared);
    for (old, new) in earlier.columns().iter().zip(rows.columns()) {
        changed = &changed | distinct(&old.slice(0, shared), &new.slice(0, shared)).ok()?.values();
    }
    Some(BooleanBuffer::collect_bool(rows.num_rows(), |row| row >= shared || changed.value(row)))
}

async fn in_turns(
    rows: &RecordBatch,
    encode: impl Fn(&RecordBatch) -> Result<EncodedRows>,
) -> Result<EncodedRows> {
    let mut pieces = Vec::new();
    for start in (0..rows.num_rows()).step_by(ROWS_A_TURN) {
        if start > 0 {
            tokio::task::yield_now().await;
        }
        pieces.push(encode(&rows.slice(start, ROWS_A_TURN.min(rows.num_rows() - start)))?);
    }
    Ok(EncodedRows::joined(&Vec::from_iter(pieces.iter().map(|it| (it, 0..it.count())))))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use arrow::{
        array::{ArrayRef, AsArray, Float64Array},
        datatypes::Float64Type,
    };

    use super::{
        super::{Context, Key},
        *,
    };

    #[tokio::test]
    async fn only_the_rows_that_differ_are_written_again() {
        let key = Key(
            "".into(),
            Context { is_outline: false, zone: tallyfold_model::time::SessionZone::UTC, scope: 0 },
        );
        let entry = Arc::new(Entry::new(key, Default::default()));
        let versions: [(&[Option<f64>], usize); 8] = [
            (&[Some(1.0), Some(2.0), Some(0.0)], 3),
            (&[Some(1.0), Some(2.0), Some(0.0)], 0),
            (&[Some(1.0), Some(22.5), Some(0.0)], 1),
            (&[Some(1.0), Some(22.5), Some(-0.0)], 1),
            (&[None, Some(22.5), Some(-0.0), Some(f64::NAN), Some(5.0)], 3),
            (&[None, Some(22.5)], 0),
            (&[], 0),
            (&[Some(7.0)], 1),
        ];
        for (values, expected_writes) in versions {
            let writes = AtomicUsize::new(0);
            let encode = |rows: &RecordBatch| {
                let values = Vec::from_iter(rows.column(0).as_primitive::<Float64Type>());
                writes.fetch_add(values.len(), Relaxed);
                EncodedRows::write(values.len(), |row, out| {
                    out.extend(format!("{:?};", values[row]).bytes());
                    Ok(())
                })
            };
            let column: ArrayRef = Arc::new(Float64Array::from(values.to_vec()));
            let rows = RecordBatch::try_from_iter_with_nullable([("x", column, true)]).unwrap();
            let rows = CachedRows { entry: entry.clone(), rows: Arc::new(rows) };
            let encoded = rows.encoded("debug", encode).await.unwrap();
            assert_eq!(writes.load(Relaxed), expected_writes, "{values:?}");
            let whole = encode(&rows.rows).unwrap();
            assert_eq!((encoded.bytes, encoded.ends), (whole.bytes, whole.ends));
        }
    }
}
