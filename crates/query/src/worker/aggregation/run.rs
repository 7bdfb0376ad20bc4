//! One run: some groups or some rows in the order of their keys, encoded as pages.

use std::ops::{Range, RangeInclusive};

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use bytes::Bytes;
use tallyfold_codec::{Reader, Writer, spelled_out, words_and_codes};
use tallyfold_model::{Error, Result};
use tallyfold_sql::widest_bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    fold::{Cells, Merge, pick},
    plan::GroupPlan,
    slice::{self, Sample, Slice, shortened, sort_keys},
    tuning::shuffle::{KEYS_PER_SAMPLE, SLICES_PER_RUN},
};

/// A range reads a page too many from each run, so a run has a few pages for each range that is expected.
const PAGE_ENTRIES: RangeInclusive<usize> = 512..=8192;
const PAGE_BYTES: usize = 1 << 20;
/// What a group's place in a table takes.
const PLACE_BYTES: usize = 8;
/// Rows whose values all take no more than this are sized so many at a time, if that leaves so many sizes.
const EVEN_BYTES: usize = 64;
const ROWS_A_SIZE: usize = 64;
const FEWEST_SIZES: usize = 2048;

pub struct Run {
    pages: Vec<Page>,
    /// How many columns of the plan's layout its rows have. `None` if it has groups.
    row_width: Option<usize>,
    /// How many keys it has.
    pub groups: usize,
    pub sample: Sample,
    /// The [`slice::extra_bytes`] of its sample and its pages.
    pub extra_bytes: usize,
}

pub struct Page {
    /// Sort keys, shortened, or the pages of long keys would take as much memory as disk.
    first: Bytes,
    last: Bytes,
    /// Where it lies among the bytes of its run.
    pub place: Range<usize>,
    checksum: u64,
}

/// The groups or the rows of a run that is to be written.
struct Entries {
    count: usize,
    /// What each so many of them take.
    sizes: Vec<usize>,
    at_once: usize,
    groups: usize,
    row_width: Option<usize>,
}

/// What the pages and the sample of the next run are sized by.
#[derive(Clone, Copy)]
pub struct RunTerms {
    pub earlier_runs: usize,
    /// How many ranges those make.
    pub earlier_ranges: usize,
    pub slice_bytes: usize,
    pub salt: u64,
    /// For each key that is [`shortened`].
    pub extra_bytes: usize,
}

impl Run {
    /// A run of some of a table's groups, which are listed in the order of their keys, and its bytes.
    pub fn of_groups(cells: &Cells, groups: &[usize], terms: RunTerms) -> Result<(Self, Vec<u8>)> {
        // The groups are measured in the order in which they lie in memory.
        let by_number = cells.sizes();
        let sizes = Vec::from_iter(groups.iter().map(|&group| by_number[group]));
        let keys_at = |places: &[usize]| {
            cells.keys().columns(&Vec::from_iter(places.iter().map(|&at| groups[at])))
        };
        let entries = Entries {
            count: groups.len(),
            sizes,
            at_once: 1,
            groups: groups.len(),
            row_width: None,
        };
        Self::of(entries, terms, keys_at, |page, out| cells.write(&groups[page], out))
    }

    /// The same of rows in a plan's layout. They have so many keys, each of which will take so many bytes of states.
    pub fn of_rows(
        plan: &GroupPlan,
        rows: &[ArrayRef],
        (groups, states_bytes): (usize, usize),
        terms: RunTerms,
    ) -> Result<(Self, Vec<u8>)> {
        let count = rows[0].len();
        let own_bytes = ((PLACE_BYTES + states_bytes) * groups).div_ceil(count);
        let at_once = match rows
            .iter()
            .all(|it| !it.data_type().is_nested() && widest_bytes(it) <= EVEN_BYTES)
        {
            true => (count / FEWEST_SIZES).clamp(1, ROWS_A_SIZE),
            false => 1,
        };
        let mut sizes = vec![own_bytes; count.div_ceil(at_once)];
        rows.iter().for_each(|column| add_sizes(column, at_once, &mut sizes));
        sizes.iter_mut().for_each(|size| *size *= at_once);
        let keys_at = |places: &[usize]| {
            let places = UInt32Array::from_iter_values(places.iter().map(|&at| at as u32));
            let keys = plan.rows.inputs[..plan.types.keys.len()].iter();
            keys.map(|&key| spelled_out(&pick(&rows[key], &places)?)).collect()
        };
        let entries = Entries { count, sizes, at_once, groups, row_width: Some(rows.len()) };
        Self::of(entries, terms, keys_at, |page, out| {
            out.varint(page.len() as u64);
            rows.iter().try_for_each(|it| out.coded_column(&it.slice(page.start, page.len())))
        })
    }

    fn of(
        Entries { count, sizes, at_once, groups, row_width }: Entries,
        RunTerms { earlier_runs, earlier_ranges, slice_bytes, salt, extra_bytes }: RunTerms,
        keys_at: impl Fn(&[usize]) -> Result<Vec<ArrayRef>>,
        write: impl Fn(Range<usize>, &mut Writer) -> Result<()>,
    ) -> Result<(Self, Vec<u8>)> {
        // The first runs may be the only ones, and must then be enough to place all the cuts.
        let sampled =
            KEYS_PER_SAMPLE * sizes.iter().sum::<usize>() / (SLICES_PER_RUN * slice_bytes);
        let sampled = sampled.clamp(KEYS_PER_SAMPLE >> earlier_runs.min(3), KEYS_PER_SAMPLE);
        let firsts =
            |places: &[usize]| keys_at(&Vec::from_iter(places.iter().map(|at| at * at_once)));
        let sample = Sample::draw(&sizes, sampled, salt, extra_bytes, firsts)?;
        let most_entries =
            (count / (2 * earlier_ranges + 16)).clamp(*PAGE_ENTRIES.start(), *PAGE_ENTRIES.end());
        let (mut pages, mut bytes, mut start) = (Vec::new(), Vec::new(), 0);
        while start < count {
            let mut page_bytes = 0;
            let has_space = |&&size: &&usize| {
                page_bytes += size;
                page_bytes - size < PAGE_BYTES
            };
            let taken =
                sizes[start / at_once..].iter().take(most_entries / at_once).take_while(has_space);
            let end = count.min(start + taken.count() * at_once);
            let mut out = Writer::unsent();
            write(start..end, &mut out)?;
            let (page, ends) = (out.into_bytes(), sort_keys(&keys_at(&[start, end - 1])?)?);
            let [first, last] = [0, 1]
                .map(|at| shortened(ends.row(at).data(), &[ends.row(1 - at).data()], extra_bytes));
            let place = bytes.len()..bytes.len() + page.len();
            pages.push(Page { first, last, place, checksum: xxh3_64(&page) });
            bytes.extend(page);
            start = end;
        }
        let ends = pages.iter().flat_map(|page| [&page.first, &page.last]);
        let extra_bytes = sample.extra_bytes() + ends.map(slice::extra_bytes).sum::<usize>();
        Ok((Self { pages, row_width, groups, sample, extra_bytes }, bytes))
    }

    /// Those of its pages that may have keys of a range.
    pub fn pages_in<'a>(&'a self, range: &'a Slice) -> impl Iterator<Item = &'a Page> {
        let first = self.pages.partition_point(|page| range.starts_after(&page.last));
        self.pages[first..].iter().take_while(|page| !range.ends_before(&page.first))
    }

    /// Adds one of its pages to a merge. `like` is a table with the same kinds of states.
    pub fn read(
        &self,
        (page, bytes): (&Page, &[u8]),
        plan: &GroupPlan,
        like: &Cells,
        merge: &mut Merge,
    ) -> Result<()> {
        if xxh3_64(bytes) != page.checksum {
            return Err(Error::corrupt("groups that were spilled have been damaged"));
        }
        let mut input = Reader::new(bytes);
        let Some(width) = self.row_width else {
            return like.decode(&plan.types, &mut input).map(|groups| merge.add_groups(groups));
        };
        let count = input.count()?;
        let columns = plan.rows.types()[..width].iter().map(|of| input.coded_column(of, count));
        columns.collect::<Result<_>>().map(|rows| merge.add_rows(rows))
    }
}

/// Adds to each of `sizes` about what one in every so many rows of a coded column takes once it is spelled out.
fn add_sizes(column: &ArrayRef, every: usize, sizes: &mut [usize]) {
    if let Some((words, codes)) = words_and_codes(column) {
        let lengths =
            codes.values().iter().step_by(every).map(|&code| words.value_length(code as usize));
        sizes.iter_mut().zip(lengths).for_each(|(size, length)| *size += length as usize);
    } else if let Some(texts) = column.as_string_opt::<i32>() {
        sizes
            .iter_mut()
            .zip(texts.offsets().lengths().step_by(every))
            .for_each(|(size, length)| *size += length);
    } else {
        let mean = || column.get_buffer_memory_size() / column.len().max(1);
        let width = column.data_type().primitive_width().unwrap_or_else(mean);
        sizes.iter_mut().for_each(|size| *size += width);
    }
}
