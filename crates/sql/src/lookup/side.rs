//! The rows of a small side, indexed by their keys.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use arrow::{
    array::{Array, ArrayRef, UInt32Array},
    compute::take,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Result};
use tallyfold_summary::hash_seed;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{
    column::SideColumn,
    failed,
    index::{Index, NONE},
    ranges::{Edge, RangeIndex},
};
use crate::row_hashes;

/// Names the contents of a small side, whichever gateway read them and in whatever order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SideVersion {
    pub(super) digest: [u8; 16],
    /// How many rows the whole side has.
    pub rows: u64,
    /// Whether its rows are fetched from the workers that store them, and no gateway has them.
    pub is_stored: bool,
}

impl SideVersion {
    /// The name of some stored rows, from all that decides which they are. There are at most so many.
    pub fn of_stored(description: &[u8], rows: u64) -> Self {
        let digest = xxh3_128_with_seed(description, hash_seed()).to_le_bytes();
        Self { digest, rows, is_stored: true }
    }
}

/// Says whether the rows with all of these first keys are present.
type KeyTest = Arc<dyn Fn(&dyn Array) -> bool + Send + Sync>;

/// The indexes that lookups have asked for, each by the starts and the ends of its ranges.
#[derive(Default)]
struct RangeIndexes {
    built: Mutex<Vec<(Edges, Arc<RangeIndex>)>>,
    heap_bytes: AtomicUsize,
}

type Edges = [Option<Edge>; 2];

/// All the rows of a small side, or those with some of the first keys.
#[derive(Clone)]
pub struct SmallSide {
    version: SideVersion,
    /// Tells it from other copies of that version on this node, whose rows may be in another order.
    pub(super) edition: u64,
    rows: usize,
    keys: Vec<ArrayRef>,
    /// The keys, and then the others.
    pub(super) columns: Arc<[SideColumn]>,
    pub(super) index: Arc<Index>,
    ranges: Arc<RangeIndexes>,
    /// `None` if it is whole.
    is_covered: Option<KeyTest>,
}

impl SmallSide {
    pub(super) fn new(
        version: SideVersion,
        rows: usize,
        keys: Vec<ArrayRef>,
        others: Vec<SideColumn>,
    ) -> Result<Self> {
        if rows >= NONE as usize {
            return Err(Error::new(Code::TooLarge, "the small side of a join has too many rows"));
        }
        Ok(Self {
            version,
            edition: 0,
            rows,
            index: Index::new(&keys, rows).map_err(failed)?.into(),
            columns: keys.iter().cloned().map(SideColumn::plain).chain(others).collect(),
            keys,
            ranges: Arc::default(),
            is_covered: None,
        })
    }

    /// Marks it as having only the rows whose first key is covered. A lookup of any other key fails.
    pub fn covering(self, is_covered: impl Fn(&dyn Array) -> bool + Send + Sync + 'static) -> Self {
        Self { is_covered: Some(Arc::new(is_covered)), ..self }
    }

    /// The same rows, as all that another version has of them.
    pub fn renamed(&self, version: SideVersion) -> Self {
        Self { version, ..self.clone() }
    }

    /// Adds to `found` one more of its rows for each of some others that equals it in every column.
    pub fn find_equal(&self, others: &[ArrayRef], found: &mut BTreeSet<u32>) -> Result<()> {
        let heads =
            self.index.heads(&others[..self.keys.len()], others[0].len()).map_err(failed)?;
        for (mut row, hash) in heads.into_iter().zip(row_hashes(others)?) {
            while row != NONE && !(row_hashes(&self.take(&[row])?)? == [hash] && found.insert(row))
            {
                row = self.index.next(row);
            }
        }
        Ok(())
    }

    /// Which side it is, or is a part of.
    pub fn version(&self) -> SideVersion {
        self.version
    }

    /// A number that no other copy in its [`super::SideStore`] has had.
    pub fn edition(&self) -> u64 {
        self.edition
    }

    /// How many rows are here.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The columns by which rows are found.
    pub fn keys(&self) -> &[ArrayRef] {
        &self.keys
    }

    /// All the columns of some rows, keys first.
    pub fn take(&self, rows: &[u32]) -> Result<Vec<ArrayRef>> {
        self.columns.iter().map(|column| column.take(rows)).collect()
    }

    /// Whether it has all the side's rows.
    pub fn is_whole(&self) -> bool {
        self.is_covered.is_none()
    }

    /// Whether two of its rows have the same keys.
    pub fn has_duplicates(&self) -> bool {
        self.index.has_duplicates()
    }

    /// About the memory that it takes. That grows when a lookup first searches its ranges.
    pub fn heap_bytes(&self) -> usize {
        let columns: usize = self.columns.iter().map(SideColumn::heap_bytes).sum();
        columns + self.index.heap_bytes() + self.ranges.heap_bytes.load(Relaxed)
    }

    /// Its rows in the order of their ranges. The first caller sorts them, and the others wait for that.
    pub(super) fn ranges(&self, edges: Edges) -> Result<Arc<RangeIndex>> {
        let mut built = self.ranges.built.lock();
        if let Some((_, index)) = built.iter().find(|(known, _)| *known == edges) {
            return Ok(index.clone());
        }
        let index = Arc::new(RangeIndex::new(self, edges)?);
        self.ranges.heap_bytes.fetch_add(index.heap_bytes(), Relaxed);
        Ok(built.push_mut((edges, index)).1.clone())
    }

    /// For each of some keys, the first row that has them, or [`NONE`].
    pub(super) fn heads(&self, keys: &[ArrayRef], count: usize) -> Result<Vec<u32>> {
        let heads = self.index.heads(keys, count).map_err(failed)?;
        if let Some(is_covered) = self.is_covered.as_ref().filter(|_| heads.contains(&NONE)) {
            let missed = (0..count as u32).filter(|&at| heads[at as usize] == NONE);
            let missed = take(&keys[0], &UInt32Array::from_iter_values(missed), None);
            if !is_covered(&missed.map_err(failed)?) {
                return Err(Error::unavailable("a node lacks some keys of a join's small side"));
            }
        }
        Ok(heads)
    }
}
