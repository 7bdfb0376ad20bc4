//! The rows of a small side, indexed by their keys.

use std::sync::OnceLock;

use arrow::{
    array::{Array, ArrayRef, RecordBatch, UInt32Array},
    buffer::NullBuffer,
    compute::take,
    row::{RowConverter, SortField},
};
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tallyfold_host::job;
use tallyfold_model::{Code, Error, Result};
use xxhash_rust::xxh3::xxh3_128;

use super::index::{Index, NONE};
use crate::{
    error_of,
    program::abandoned,
    session::BATCH_ROWS,
    size::{batch_bytes, total_bytes, widest_bytes},
};

/// The most that the values looked up for one batch may take.
const MOST_TAKEN_BYTES: usize = 64 << 20;
/// A column with no more different values than this gets a dictionary.
const MOST_CODES: usize = 1 << 12;

/// Names the contents of a small side, whichever gateway read them and in whatever order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SideVersion {
    digest: [u8; 16],
    /// How many rows the whole side has.
    pub rows: u64,
}

/// Says whether the rows with all of these first keys are present.
type Coverage = Box<dyn Fn(&dyn Array) -> bool + Send + Sync>;

/// All the rows of a small side, or those with some of the first keys.
pub struct SmallSide {
    version: SideVersion,
    /// Tells it from other copies of that version on this node, whose rows may be in another order.
    pub(super) edition: u64,
    rows: RecordBatch,
    keys: usize,
    pub(super) index: Index,
    /// `None` if it is whole.
    coverage: Option<Coverage>,
    /// For each column, the size of its largest value.
    widest: Vec<usize>,
    dictionaries: Vec<OnceLock<Option<Dictionary>>>,
}

/// A column's different values followed by a NULL, and each row's position among them.
struct Dictionary {
    values: ArrayRef,
    codes: Vec<u16>,
}

pub(super) fn failed(error: arrow::error::ArrowError) -> Error {
    error_of(error.into())
}

impl SmallSide {
    /// A whole side, whose first so many columns are its keys.
    pub fn new(rows: RecordBatch, keys: usize) -> Result<Self> {
        let types = Vec::from_iter(rows.columns().iter().map(|column| column.data_type()));
        let mut digest = xxh3_128(format!("{keys} keys of {types:?}").as_bytes());
        each_row(rows.columns(), |row| {
            digest = digest.wrapping_add(xxh3_128(row));
            true
        })?;
        let version = SideVersion { digest: digest.to_le_bytes(), rows: rows.num_rows() as u64 };
        Self::received(version, rows, keys)
    }

    /// Rows of a side that another node has made.
    pub fn received(version: SideVersion, rows: RecordBatch, keys: usize) -> Result<Self> {
        if rows.num_rows() >= NONE as usize {
            return Err(Error::new(Code::TooLarge, "the small side of a join has too many rows"));
        }
        Ok(Self {
            version,
            edition: 0,
            keys,
            index: Index::new(&rows.columns()[..keys], rows.num_rows()).map_err(failed)?,
            coverage: None,
            widest: rows.columns().iter().map(|column| widest_bytes(column)).collect(),
            dictionaries: rows.columns().iter().map(|_| OnceLock::new()).collect(),
            rows,
        })
    }

    /// Marks it as having only the rows whose first key is covered. A lookup of any other key fails.
    pub fn covering(self, is_covered: impl Fn(&dyn Array) -> bool + Send + Sync + 'static) -> Self {
        Self { coverage: Some(Box::new(is_covered)), ..self }
    }

    /// Which side it is, or is a part of.
    pub fn version(&self) -> SideVersion {
        self.version
    }

    /// A number that no other copy in its [`super::SideStore`] has had.
    pub fn edition(&self) -> u64 {
        self.edition
    }

    /// Its rows, keys first.
    pub fn rows(&self) -> &RecordBatch {
        &self.rows
    }

    /// How many of its columns are keys.
    pub fn keys(&self) -> usize {
        self.keys
    }

    /// Whether it has all the side's rows.
    pub fn is_whole(&self) -> bool {
        self.coverage.is_none()
    }

    /// Whether two of its rows have the same keys.
    pub fn has_duplicates(&self) -> bool {
        self.index.has_duplicates()
    }

    /// About the memory that it takes, with the dictionaries that it may come to have.
    pub fn heap_bytes(&self) -> usize {
        let codes = size_of::<u16>() * self.rows.num_rows() * (self.rows.num_columns() - self.keys);
        batch_bytes(&self.rows) + self.index.heap_bytes() + codes
    }

    /// For each of some keys, the first row that has them, or [`NONE`].
    pub(super) fn heads(&self, keys: &[ArrayRef], count: usize) -> Result<Vec<u32>> {
        let heads = self.index.heads(keys, count).map_err(failed)?;
        if let Some(is_covered) = self.coverage.as_ref().filter(|_| heads.contains(&NONE)) {
            let missed = (0..count as u32).filter(|&at| heads[at as usize] == NONE);
            let missed = take(&keys[0], &UInt32Array::from_iter_values(missed), None);
            if !is_covered(&missed.map_err(failed)?) {
                return Err(Error::unavailable("a node lacks some keys of a join's small side"));
            }
        }
        Ok(heads)
    }

    /// A column's value in each of some rows, with NULL for [`NONE`].
    pub(super) fn take(&self, column: usize, rows: &[u32]) -> Result<ArrayRef> {
        let values = self.rows.column(column);
        let found = || rows.iter().filter(|&&row| row != NONE);
        if self.widest[column].saturating_mul(rows.len()) > MOST_TAKEN_BYTES
            && found().map(|&row| total_bytes(&values.slice(row as usize, 1))).sum::<usize>()
                > MOST_TAKEN_BYTES
        {
            return Err(Error::new(Code::TooLarge, "the values that a join repeats are too large"));
        }
        if values.is_empty() {
            return Ok(arrow::array::new_null_array(values.data_type(), rows.len()));
        }
        let nulls = rows
            .contains(&NONE)
            .then(|| NullBuffer::from_iter(rows.iter().map(|&row| row != NONE)));
        let rows = rows.iter().map(|&row| if row == NONE { 0 } else { row });
        take(values, &UInt32Array::new(rows.collect(), nulls), None).map_err(failed)
    }

    /// The same as a dictionary and a code for each row, if the column has fewer values than that.
    pub(super) fn take_coded(&self, column: usize, rows: &[u32]) -> Option<(ArrayRef, Vec<u32>)> {
        let dictionary = self.dictionaries[column].get_or_init(|| self.dictionary(column).ok()?);
        let Dictionary { values, codes } =
            dictionary.as_ref().filter(|it| it.values.len() <= rows.len())?;
        let null = values.len() as u32 - 1;
        let code = |&row: &u32| codes.get(row as usize).map_or(null, |&code| code.into());
        Some((values.clone(), rows.iter().map(code).collect()))
    }

    fn dictionary(&self, column: usize) -> Result<Option<Dictionary>> {
        let column_alone = &self.rows.columns()[column..=column];
        let Some(Distinct { mut first_rows, codes }) = distinct_rows(column_alone, MOST_CODES)?
        else {
            return Ok(None);
        };
        let codes = codes.into_iter().map(|code| code as u16).collect();
        first_rows.push(NONE);
        Ok(Some(Dictionary { values: self.take(column, &first_rows)?, codes }))
    }
}

/// The different rows of some columns.
pub(super) struct Distinct {
    /// Where each is first found.
    pub(super) first_rows: Vec<u32>,
    /// For each row, its position among those.
    pub(super) codes: Vec<u32>,
}

/// `None` if there are more than `most`.
pub(super) fn distinct_rows(columns: &[ArrayRef], most: usize) -> Result<Option<Distinct>> {
    let mut known: HashMap<Vec<u8>, u32> = HashMap::new();
    let mut first_rows = Vec::new();
    let mut codes = Vec::new();
    each_row(columns, |value| {
        let code = *known.entry_ref(value).or_insert_with(|| {
            first_rows.push(codes.len() as u32);
            first_rows.len() as u32 - 1
        });
        codes.push(code);
        known.len() <= most
    })?;
    Ok((known.len() <= most).then_some(Distinct { first_rows, codes }))
}

/// Shows each row as bytes that are equal just if the values are, for as long as `visit` says true.
fn each_row(columns: &[ArrayRef], mut visit: impl FnMut(&[u8]) -> bool) -> Result<()> {
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
    let converter = RowConverter::new(fields.collect()).map_err(failed)?;
    let count = columns.first().map_or(0, |column| column.len());
    for start in (0..count).step_by(BATCH_ROWS) {
        if job::is_abandoned() {
            return Err(abandoned());
        }
        let slice =
            Vec::from_iter(columns.iter().map(|it| it.slice(start, BATCH_ROWS.min(count - start))));
        if !converter.convert_columns(&slice).map_err(failed)?.iter().all(|row| visit(row.data())) {
            break;
        }
    }
    Ok(())
}
