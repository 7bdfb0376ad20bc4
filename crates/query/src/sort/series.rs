//! Puts rows in the order of their series without sorting them.
//!
//! A tile has each meter's rows side by side. If the meter is the first sort key, only those *entries* need to be
//! sorted, and they are a hundredth of the rows. The rows stay [packed](KeptSlice) until a merge reads a page: all
//! the entries of a few meters, which fit the cache and are nearly in order already.

use std::{collections::VecDeque, sync::Arc};

use arrow::{
    array::{ArrayRef, RecordBatch, UInt32Array},
    compute::concat,
};
use tallyfold_codec::KeptSlice;
use tallyfold_model::Result;
use tallyfold_sql::widest_bytes;

use super::{
    RowFormat, coded_batch,
    columnar::{ColumnPage, ColumnRun},
    converter_of,
};
use crate::{
    error::OrModelError,
    fold::{Order, pick},
    tuning::sort::{MOST_PAGES_A_KEY, NARROW_ROW_BYTES},
};

/// What an entry takes while it is sorted, and then in its page.
const ENTRY_BYTES: usize = 32;

/// Some entries of a slice.
pub struct Entries {
    slice: Arc<KeptSlice>,
    wanted: Vec<u32>,
    row_bytes: usize,
    rank: i64,
}

/// Entries whose first sort key has one value each, oldest first.
#[derive(Default)]
pub struct SeriesBuffer {
    slices: VecDeque<Entries>,
    heap_bytes: usize,
}

/// What becomes of a buffer.
#[derive(Default)]
pub struct SortedSeries {
    pub pages: ColumnRun,
    /// The entries of keys that have too many rows for a page. They must be sorted as rows.
    pub long: Vec<Entries>,
}

impl Entries {
    /// Slices are laid end to end by their `rank`, which should leave most rows of a key in order.
    pub fn new(slice: KeptSlice, wanted: Vec<u32>, rank: i64) -> Self {
        Self { row_bytes: slice.row_bytes(widest_bytes), slice: Arc::new(slice), wanted, rank }
    }

    pub fn are_narrow(&self) -> bool {
        self.row_bytes <= NARROW_ROW_BYTES
    }

    pub fn rows(&self) -> Result<RecordBatch> {
        let count = self.wanted.iter().map(|&entry| self.slice.rows_of(entry).len()).sum();
        coded_batch(self.slice.rows(&self.wanted)?, count)
    }

    fn heap_bytes(&self) -> usize {
        self.slice.heap_bytes() + ENTRY_BYTES * self.wanted.len()
    }

    fn keys(&self, column: usize) -> Result<ArrayRef> {
        pick(&self.slice.by_entry(column)?, &UInt32Array::from(self.wanted.clone()))
    }
}

impl SeriesBuffer {
    pub fn heap_bytes(&self) -> usize {
        self.heap_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.slices.is_empty()
    }

    pub fn add(&mut self, entries: Entries) {
        if !entries.wanted.is_empty() {
            self.heap_bytes += entries.heap_bytes();
            self.slices.push_back(entries);
        }
    }

    pub fn absorb(&mut self, other: Self) {
        other.slices.into_iter().for_each(|entries| self.add(entries));
    }

    /// Takes the oldest slices, until those have so many bytes.
    pub fn take_front(&mut self, bytes: usize) -> Self {
        let mut front = Self::default();
        while front.heap_bytes <= bytes
            && let Some(entries) = self.slices.pop_front()
        {
            front.add(entries);
        }
        self.heap_bytes -= front.heap_bytes;
        front
    }

    /// Cuts its keys into pages of about so many bytes.
    pub fn sort(mut self, format: &RowFormat, page_bytes: usize) -> Result<SortedSeries> {
        if self.is_empty() {
            return Ok(SortedSeries::default());
        }
        self.slices.make_contiguous().sort_by_key(|entries| entries.rank);
        let (column, options) = format.layout[0];
        let keys = self.slices.iter().map(|it| it.keys(column)).collect::<Result<Vec<_>>>()?;
        let keys = concat(&Vec::from_iter(keys.iter().map(AsRef::as_ref))).or_model()?;
        let mut order = Order::new(keys.len());
        order.refine_by([(&keys, options)])?;
        let places = (0..).zip(&self.slices);
        let places = places.flat_map(|(at, own)| own.wanted.iter().map(move |&entry| (at, entry)));
        let (places, positions) = (Vec::<(u32, u32)>::from_iter(places), order.positions());
        let bytes_of = |&position: &u32| {
            let (slice, entry) = places[position as usize];
            let Entries { slice, row_bytes, .. } = &self.slices[slice as usize];
            row_bytes * slice.rows_of(entry).len()
        };

        let (mut pages, mut long, mut last_page_bytes) =
            (Vec::<Vec<u32>>::new(), Vec::new(), usize::MAX);
        for &[start, end] in order.starts().array_windows() {
            let own = &positions[start as usize..end as usize];
            let bytes: usize = own.iter().map(bytes_of).sum();
            if bytes > MOST_PAGES_A_KEY * page_bytes {
                // A page that spanned this key would be read again for each range of its rows.
                long.extend(own);
                last_page_bytes = usize::MAX;
            } else if let Some(page) =
                pages.last_mut().filter(|_| last_page_bytes.saturating_add(bytes) <= page_bytes)
            {
                page.extend(own);
                last_page_bytes += bytes;
            } else {
                pages.push(own.to_vec());
                last_page_bytes = bytes;
            }
        }

        let entries_at = |positions: &[u32]| {
            let mut own = Vec::from_iter(positions.iter().map(|&at| places[at as usize]));
            own.sort_by_key(|&(slice, _)| slice);
            Vec::from_iter(own.chunk_by(|one, next| one.0 == next.0).map(|own| {
                let all = &self.slices[own[0].0 as usize];
                let wanted = own.iter().map(|&(_, entry)| entry).collect();
                Entries { slice: all.slice.clone(), wanted, ..*all }
            }))
        };
        let ends =
            UInt32Array::from_iter_values(pages.iter().flat_map(|it| [it[0], it[it.len() - 1]]));
        let converter = converter_of(&format.schema, &format.layout[..1])?;
        let ends = converter.convert_columns(&[pick(&keys, &ends)?]).or_model()?;
        let pages = pages.iter().enumerate().map(|(at, own)| {
            let keys = [0, 1].map(|end| ends.row(2 * at + end).data());
            ColumnPage::of_series(entries_at(own), keys, own.iter().map(bytes_of).sum(), format)
        });
        Ok(SortedSeries { pages: pages.collect(), long: entries_at(&long) })
    }
}
