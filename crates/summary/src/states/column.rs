//! The loops over many states of one known summary.

use std::{any::Any, ops::Range, slice};

use arrow::{
    array::{Array, ArrayRef},
    datatypes::DataType,
};
use tallyfold_codec::{PREFETCH_ROWS, Reader, Totals, Writer, prefetch};
use tallyfold_host::job::spread;
use tallyfold_model::Result;

use crate::{
    Kind, Remainder, SampleRate, Statistic,
    exact::{Doubles, FixedPointSums},
    sum::Sum,
    summary::Summary,
    value::{Input, Raw},
};

/// Work on many groups is spread over idle cores, in pieces whose states take about this much.
const PIECE_BYTES: usize = 512 << 10;

/// A [`Column`] of any summary.
pub(super) trait AnyColumn: Any + Send + Sync {
    fn len(&self) -> usize;
    fn resize(&mut self, groups: usize);
    fn heap_bytes(&self) -> usize;
    fn add_sizes(&self, sizes: &mut [usize]);
    fn add(&mut self, groups: &[usize], values: &dyn Array, one_zero: bool) -> Result<()>;
    fn add_by_code(
        &mut self,
        groups: &[usize],
        coded: (&[u32], &[u32]),
        values: &dyn Array,
        one_zero: bool,
    ) -> Result<()>;
    fn add_runs(&mut self, groups: &[usize], lengths: &[u32], integers: &[i64]);
    fn add_totals(&mut self, groups: &[usize], totals: &Totals);
    fn of_frames(
        &self,
        values: &dyn Array,
        frames: &[Range<usize>],
        one_zero: bool,
    ) -> Result<Box<dyn AnyColumn>>;
    fn part(&self, group: usize, kind: Kind) -> &dyn Any;
    fn merge(&mut self, other: &dyn AnyColumn, kind: Kind, pairs: &[(usize, usize)]);
    fn subtract(
        &mut self,
        removed: &dyn AnyColumn,
        kind: Kind,
        pairs: &[(usize, usize)],
    ) -> Vec<Remainder>;
    fn clear(&mut self, group: usize);
    fn has_values(&self, group: usize) -> bool;
    fn rows(&self, group: usize) -> u64;
    fn is_coarse(&self, group: usize) -> bool;
    fn coarsen(&mut self, group: usize);
    fn keep_sample(&mut self, group: usize, rate: SampleRate);
    fn count_by_sample(&self, group: usize, rate: SampleRate) -> u64;
    fn discard_known(&mut self, known: &dyn AnyColumn, kind: Kind, pairs: &[(usize, usize)]);
    fn lightened(&self, groups: &[(usize, u64)], salt: u64) -> Box<dyn AnyColumn>;
    fn encode(&self, groups: &[usize], writer: &mut Writer);
    fn encode_briefly(&self, groups: &[usize], writer: &mut Writer);
    fn decode(&mut self, groups: usize, reader: &mut Reader) -> Result<()>;
    fn finish(&self, statistic: &Statistic, input: &DataType, groups: &[usize])
    -> Result<ArrayRef>;
    fn boxed_clone(&self) -> Box<dyn AnyColumn>;

    /// How many of its groups make a piece of work for one core.
    fn piece_groups(&self) -> usize {
        (PIECE_BYTES * self.len() / self.heap_bytes().max(1)).max(1)
    }
}

impl dyn AnyColumn {
    /// See [`super::States::map`].
    pub(super) fn map<T: Send>(&self, count: usize, make: impl Fn(usize) -> T + Sync) -> Vec<T> {
        let piece = self.piece_groups();
        let pieces = (0..count).step_by(piece).map(|start| start..count.min(start + piece));
        let made = spread(pieces, |piece: Range<usize>| Vec::from_iter(piece.map(&make)));
        let mut all = Vec::with_capacity(count);
        made.into_iter().for_each(|piece| all.extend(piece));
        all
    }
}

pub(super) struct Column<S> {
    states: Vec<S>,
    /// The sum of the states' own `heap_bytes`.
    owned_bytes: usize,
}

impl<S: Summary> Column<S> {
    pub(super) fn boxed() -> Box<dyn AnyColumn> {
        Box::new(Self::of(Vec::new()))
    }

    pub(super) fn of(states: Vec<S>) -> Self {
        Self { owned_bytes: states.iter().map(S::heap_bytes).sum(), states }
    }

    #[inline(always)]
    fn change(&mut self, group: usize, change: impl FnOnce(&mut S)) {
        let state = &mut self.states[group];
        let before = state.heap_bytes();
        change(state);
        self.owned_bytes += state.heap_bytes();
        self.owned_bytes -= before;
    }

    #[inline(always)]
    fn prefetch(&self, group: Option<&usize>) {
        if let Some(state) = group.and_then(|&group| self.states.get(group)) {
            prefetch(state);
        }
    }

    fn add_by_run(&mut self, groups: &[usize], values: &[Raw<'_, S::Input>]) {
        let mut start = 0;
        while start < groups.len() {
            let run = &values[start..][..run_length(&groups[start..])];
            self.change(groups[start], |state| state.add(run));
            start += run.len();
        }
    }

    /// `groups` may go on beyond `values`, with the groups that will be needed next.
    fn add_by_row(&mut self, groups: &[usize], values: &[Raw<'_, S::Input>]) {
        for (row, (&group, value)) in groups.iter().zip(values).enumerate() {
            self.prefetch(groups.get(row + PREFETCH_ROWS));
            self.change(group, |state| state.add(slice::from_ref(value)));
        }
    }

    /// For each pair `(theirs, ours)`, merges their state into ours. Each core takes a range of our groups.
    fn merge_from<'a>(
        &mut self,
        pairs: &[(usize, usize)],
        piece_pairs: usize,
        theirs: impl Fn(usize) -> &'a S + Sync,
    ) {
        let merge = |states: &mut [S], pairs: &[(usize, usize)]| {
            let mut growth = 0;
            for (at, &(from, into)) in pairs.iter().enumerate() {
                if let Some(&(_, next)) = pairs.get(at + PREFETCH_ROWS) {
                    prefetch(&states[next]);
                }
                growth -= states[into].heap_bytes() as isize;
                states[into].merge(theirs(from));
                growth += states[into].heap_bytes() as isize;
            }
            growth
        };
        let growth = if pairs.len() <= piece_pairs {
            merge(&mut self.states, pairs)
        } else {
            let range_bits = (self.states.len() / pairs.len().div_ceil(piece_pairs)).max(1).ilog2();
            let ranges = self.states.chunks_mut(1 << range_bits);
            let mut pairs_of = vec![Vec::new(); ranges.len()];
            for &(from, into) in pairs {
                pairs_of[into >> range_bits].push((from, into % (1 << range_bits)));
            }
            spread(ranges.zip(pairs_of), |(states, pairs)| merge(states, &pairs)).iter().sum()
        };
        self.owned_bytes = self.owned_bytes.strict_add_signed(growth);
    }

    fn pick(&self, groups: &[usize]) -> Vec<&S> {
        groups.iter().map(|&group| &self.states[group]).collect()
    }
}

impl Column<Sum<Doubles>> {
    /// Gives the i-th sum to group `groups[i]`.
    pub(super) fn add_fixed_point(&mut self, groups: &[usize], sums: &FixedPointSums) {
        let sets = groups.iter().zip(&sums.counts).zip(&sums.sums);
        for ((&group, &count), &sum) in sets.filter(|((_, count), _)| **count > 0) {
            self.change(group, |state| {
                state.count.0 += u64::from(count);
                state.total.add_fixed_point(sum, sums.exponent);
            });
        }
    }
}

impl<S: Summary> AnyColumn for Column<S> {
    fn len(&self) -> usize {
        self.states.len()
    }

    fn resize(&mut self, groups: usize) {
        self.owned_bytes -= self.states.iter().skip(groups).map(S::heap_bytes).sum::<usize>();
        self.states.resize_with(groups, S::default);
    }

    fn heap_bytes(&self) -> usize {
        self.states.capacity() * size_of::<S>() + self.owned_bytes
    }

    fn add_sizes(&self, sizes: &mut [usize]) {
        for (size, state) in sizes.iter_mut().zip(&self.states) {
            *size += size_of::<S>() + if self.owned_bytes == 0 { 0 } else { state.heap_bytes() };
        }
    }

    fn add(&mut self, groups: &[usize], column: &dyn Array, one_zero: bool) -> Result<()> {
        let values = S::Input::read(column, one_zero)?;
        let has_runs = comes_in_runs(groups);
        let mut add_rows = |(start, end): (usize, usize)| match has_runs {
            true => self.add_by_run(&groups[start..end], &values[start..end]),
            false => self.add_by_row(&groups[start..], &values[start..end]),
        };
        match S::Input::skipped(column) {
            Some(nulls) => nulls.valid_slices().for_each(add_rows),
            None => add_rows((0, groups.len())),
        }
        Ok(())
    }

    fn add_by_code(
        &mut self,
        groups: &[usize],
        (codes, sizes): (&[u32], &[u32]),
        column: &dyn Array,
        one_zero: bool,
    ) -> Result<()> {
        let values = S::Input::read(column, one_zero)?;
        let Some(&filler) = values.first() else { return Ok(()) };
        let mut end = 0;
        let starts = Vec::from_iter(sizes.iter().map(|&size| {
            end += size as usize;
            end - size as usize
        }));
        let mut ends = starts.clone();
        let mut sorted = vec![filler; values.len()];
        let mut sort_rows = |(start, end): (usize, usize)| {
            for (&code, &value) in codes[start..end].iter().zip(&values[start..end]) {
                sorted[ends[code as usize]] = value;
                ends[code as usize] += 1;
            }
        };
        match S::Input::skipped(column) {
            Some(nulls) => nulls.valid_slices().for_each(sort_rows),
            None => sort_rows((0, codes.len())),
        }
        for (code, (&start, end)) in
            starts.iter().zip(ends).enumerate().filter(|(_, (a, z))| *a < z)
        {
            self.change(groups[code], |state| state.add(&sorted[start..end]));
        }
        Ok(())
    }

    fn add_runs(&mut self, groups: &[usize], lengths: &[u32], integers: &[i64]) {
        let values = S::Input::of_integers(integers);
        let mut rest = &values[..];
        for (&group, &length) in groups.iter().zip(lengths) {
            let run;
            (run, rest) = rest.split_at(length as usize);
            self.change(group, |state| state.add(run));
        }
    }

    fn add_totals(&mut self, groups: &[usize], totals: &Totals) {
        for (at, (&group, &count)) in groups.iter().zip(&totals.counts).enumerate() {
            self.prefetch(groups.get(at + PREFETCH_ROWS));
            let sum = totals.sums.get(at).copied().unwrap_or(0);
            let squares = totals.squares.get(at).copied().unwrap_or(0);
            self.states[group].add_totals(count, sum, squares);
        }
    }

    fn of_frames(
        &self,
        column: &dyn Array,
        frames: &[Range<usize>],
        one_zero: bool,
    ) -> Result<Box<dyn AnyColumn>> {
        let values = S::Input::read(column, one_zero)?;
        Ok(Box::new(Self::of(crate::frames::summarise(&values, S::Input::skipped(column), frames))))
    }

    fn part(&self, group: usize, kind: Kind) -> &dyn Any {
        self.states[group].part(kind)
    }

    fn merge(&mut self, other: &dyn AnyColumn, kind: Kind, pairs: &[(usize, usize)]) {
        // To share the pairs out costs about as much as to merge states of a fixed size.
        let piece_pairs = if kind.holds_values() { other.piece_groups() } else { usize::MAX };
        match (other as &dyn Any).downcast_ref::<Self>() {
            Some(alike) => self.merge_from(pairs, piece_pairs, |group| &alike.states[group]),
            None => self.merge_from(pairs, piece_pairs, |group| {
                other.part(group, kind).downcast_ref().expect("the kinds were checked")
            }),
        }
    }

    fn discard_known(&mut self, known: &dyn AnyColumn, kind: Kind, pairs: &[(usize, usize)]) {
        for &(theirs, ours) in pairs {
            let known = known.part(theirs, kind).downcast_ref().expect("the kinds were checked");
            self.change(ours, |state| state.discard_known(known));
        }
    }

    fn subtract(
        &mut self,
        removed: &dyn AnyColumn,
        kind: Kind,
        pairs: &[(usize, usize)],
    ) -> Vec<Remainder> {
        let subtract = |&(theirs, ours): &(usize, usize)| {
            let theirs = removed.part(theirs, kind).downcast_ref().expect("the kinds were checked");
            let mut remainder = Remainder::Unknown;
            self.change(ours, |state| remainder = state.subtract(theirs));
            remainder
        };
        pairs.iter().map(subtract).collect()
    }

    fn clear(&mut self, group: usize) {
        self.change(group, |state| *state = S::default());
    }

    fn has_values(&self, group: usize) -> bool {
        !self.states[group].is_empty()
    }

    fn is_coarse(&self, group: usize) -> bool {
        self.states[group].is_coarse()
    }

    fn coarsen(&mut self, group: usize) {
        self.change(group, S::coarsen);
    }

    fn keep_sample(&mut self, group: usize, rate: SampleRate) {
        self.change(group, |state| state.keep_sample(rate));
    }

    fn count_by_sample(&self, group: usize, rate: SampleRate) -> u64 {
        self.states[group].count_by_sample(rate)
    }

    fn rows(&self, group: usize) -> u64 {
        self.states[group].rows()
    }

    fn lightened(&self, groups: &[(usize, u64)], salt: u64) -> Box<dyn AnyColumn> {
        let lighten = |at: usize| {
            let (group, rows) = groups[at];
            self.prefetch(groups.get(at + PREFETCH_ROWS).map(|(ahead, _)| ahead));
            self.states[group].lightened(rows, salt.wrapping_add(group as u64))
        };
        Box::new(Self::of((self as &dyn AnyColumn).map(groups.len(), lighten)))
    }

    fn encode(&self, groups: &[usize], writer: &mut Writer) {
        S::encode(&self.pick(groups), writer);
    }

    fn encode_briefly(&self, groups: &[usize], writer: &mut Writer) {
        S::encode_briefly(&self.pick(groups), writer);
    }

    fn decode(&mut self, groups: usize, reader: &mut Reader) -> Result<()> {
        reader.afford(groups, size_of::<S>())?;
        *self = Self::of(S::decode(groups, reader)?);
        Ok(())
    }

    fn finish(
        &self,
        statistic: &Statistic,
        input: &DataType,
        groups: &[usize],
    ) -> Result<ArrayRef> {
        S::finish(&self.pick(groups), statistic, input)
    }

    fn boxed_clone(&self) -> Box<dyn AnyColumn> {
        Box::new(Self::of(self.states.clone()))
    }
}

/// Whether neighbouring rows tend to have the same group, judging by a few of them.
fn comes_in_runs(groups: &[usize]) -> bool {
    const GLANCES: usize = 32;
    let pairs = groups.array_windows().step_by((groups.len() / GLANCES) | 1);
    pairs.map(|[one, next]| if one == next { 1 } else { -1 }).sum::<i32>() > 0
}

/// How many rows at the start belong to the first row's group.
#[inline(always)]
fn run_length(groups: &[usize]) -> usize {
    const STRIDE: usize = 8;
    let first = groups[0];
    if groups.get(1) != Some(&first) {
        return 1;
    }
    let alike = |stride: &&[usize; STRIDE]| stride.iter().fold(0, |any, g| any | (g ^ first)) == 0;
    let strided = groups.as_chunks().0.iter().take_while(alike).count() * STRIDE;
    strided + groups[strided..].iter().take_while(|&&group| group == first).count()
}
