//! One state for each group, behind one type.
//!
//! The kind and the input type choose a summary once, in [`States::new`]. After that each call
//! crosses the `dyn` boundary once for a whole column, and the loops inside know their types.

use std::{any::Any, fmt, ops::Range, slice};

use arrow::{
    array::{Array, ArrayRef, AsArray},
    compute::concat,
    datatypes::{DataType, Float64Type},
};
use tallyfold_codec::{PREFETCH_ROWS, Reader, Totals, Writer, prefetch};
use tallyfold_host::job::spread;
use tallyfold_model::{Code, Error, Result};

use crate::{
    Kind, Remainder, Statistic,
    arg_extreme::ArgExtreme,
    comoments::Comoments,
    count::Count,
    distinct::{DistinctSketch, DistinctValues},
    exact::{Doubles, FixedPointSums, NarrowIntegers, Total, WideIntegers},
    extreme::{Max, Min},
    frequent::Frequent,
    histogram::Histogram,
    list::List,
    moments::Moments,
    pair,
    quantiles::Quantiles,
    stored::{self, Stored},
    sum::Sum,
    summary::Summary,
    value::{Input, NARROW_DIGITS, Raw, Text, Value, for_value_type},
};

/// Work on many groups is spread over idle cores, in pieces whose states take about this much.
const PIECE_BYTES: usize = 512 << 10;

/// One state for each group, all of one kind and input type. A group is an index; naming one
/// beyond [`Self::len`] is a bug, and panics.
pub struct States {
    kind: Kind,
    input: DataType,
    column: Box<dyn AnyColumn>,
}

impl States {
    /// No groups yet. Fails if that kind cannot be kept of such values.
    pub fn new(kind: Kind, input: &DataType) -> Result<Self> {
        kind.check_input(input)?;
        let column = match *input {
            DataType::Struct(_) if kind.takes_pairs() => of_pairs(kind, pair::types(input)?),
            DataType::Utf8 if kind == Kind::Stored => Column::<Stored>::boxed(),
            DataType::Utf8 => of_values::<Text>(kind),
            DataType::Float64 => of_numbers::<Doubles>(kind),
            DataType::Decimal128(digits, _) if digits > NARROW_DIGITS => {
                of_numbers::<WideIntegers>(kind)
            }
            _ => of_numbers::<NarrowIntegers>(kind),
        };
        Ok(Self { kind, input: input.clone(), column })
    }

    /// Which state each group has.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// How many groups there are.
    pub fn len(&self) -> usize {
        self.column.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Adds groups that have seen no rows, or drops the last ones.
    pub fn resize(&mut self, groups: usize) {
        self.column.resize(groups);
    }

    /// The memory that all the groups take. It is kept as a running total, so asking is free.
    pub fn heap_bytes(&self) -> usize {
        self.column.heap_bytes()
    }

    /// Adds to each of `sizes` the memory that its group takes.
    pub fn add_sizes(&self, sizes: &mut [usize]) {
        self.column.add_sizes(sizes);
    }

    /// Gives row i to group `groups[i]`, unless it is NULL. Fastest where groups come in runs.
    pub fn add(&mut self, groups: &[usize], values: &dyn Array) -> Result<()> {
        assert_eq!(groups.len(), values.len(), "each row has one group");
        self.check(self.kind, values.data_type())?;
        self.column.add(groups, values, self.has_one_zero())
    }

    /// Gives row i to group `groups[codes[i]]`, unless it is NULL. `sizes` says how many rows have each
    /// code. It touches each state once, so it is the faster way where groups are mixed and few.
    pub fn add_by_code(
        &mut self,
        groups: &[usize],
        (codes, sizes): (&[u32], &[u32]),
        values: &dyn Array,
    ) -> Result<()> {
        assert_eq!(codes.len(), values.len(), "each row has one code");
        self.check(self.kind, values.data_type())?;
        if let Some(column) =
            (&mut *self.column as &mut dyn Any).downcast_mut::<Column<Sum<Doubles>>>()
            && let Some(doubles) = values.as_primitive_opt::<Float64Type>()
            && let Some(sums) =
                FixedPointSums::of(doubles.values(), doubles.nulls(), (codes, sizes))
        {
            column.add_fixed_point(groups, &sums);
            return Ok(());
        }
        self.column.add_by_code(groups, (codes, sizes), values, self.has_one_zero())
    }

    /// Whether it takes -0 for 0.
    fn has_one_zero(&self) -> bool {
        matches!(
            self.kind,
            Kind::DistinctValues | Kind::DistinctSketch | Kind::PortableSketch | Kind::Frequent
        )
    }

    /// Gives the i-th run of `integers`, which has `lengths[i]` of them, to group `groups[i]`. The input
    /// type must be one that is stored as integers: no double, boolean or text.
    pub fn add_runs(&mut self, groups: &[usize], lengths: &[u32], integers: &[i64]) {
        assert_eq!(groups.len(), lengths.len(), "each run has one group");
        self.column.add_runs(groups, lengths, integers);
    }

    /// Gives the i-th set of integers that was totalled to group `groups[i]`. The kind must be
    /// [made of totals](Kind::is_made_of_totals), and `totals` must have those that it needs.
    pub fn add_totals(&mut self, groups: &[usize], totals: &Totals) {
        assert_eq!(groups.len(), totals.counts.len(), "each set has one group");
        assert!(self.kind == Kind::Count || totals.sums.len() == groups.len());
        assert!(self.kind != Kind::Moments || totals.squares.len() == groups.len());
        self.column.add_totals(groups, totals);
    }

    /// For each pair `(theirs, ours)`, merges that group of `other` into this one of ours. The
    /// other's kind must include ours.
    pub fn merge(&mut self, other: &Self, pairs: &[(usize, usize)]) -> Result<()> {
        other.check(self.kind, &self.input)?;
        self.column.merge(&*other.column, self.kind, pairs);
        Ok(())
    }

    /// For each pair `(theirs, ours)`, takes the rows of that group of `removed` out of this one of
    /// ours, which must have taken them in. Says what is left of each.
    pub fn subtract(&mut self, removed: &Self, pairs: &[(usize, usize)]) -> Result<Vec<Remainder>> {
        removed.check(self.kind, &self.input)?;
        Ok(self.column.subtract(&*removed.column, self.kind, pairs))
    }

    /// Makes a group one that has seen no rows.
    pub fn clear(&mut self, group: usize) {
        self.column.clear(group);
    }

    /// Whether a group stands for any value.
    pub fn has_values(&self, group: usize) -> bool {
        self.column.has_values(group)
    }

    /// For each pair `(theirs, ours)`, drops from our group what would change nothing when it is
    /// merged into that group of `known`. Only extremes, sets and sketches have anything to drop.
    pub fn discard_known(&mut self, known: &Self, pairs: &[(usize, usize)]) -> Result<()> {
        known.check(self.kind, &self.input)?;
        self.column.discard_known(&*known.column, self.kind, pairs);
        Ok(())
    }

    /// Takes the i-th state for a subset of each of the `unions[i]`, of which there are `count`. A subset
    /// forgets its exact values if all its unions will, because of other subsets.
    pub fn coarsen_subsets(&mut self, unions: &[Vec<u32>], count: usize) {
        let mut are_coarse = vec![false; count];
        for (_, unions) in unions.iter().enumerate().filter(|(at, _)| self.column.is_coarse(*at)) {
            unions.iter().for_each(|&union| are_coarse[union as usize] = true);
        }
        for (subset, unions) in unions.iter().enumerate() {
            if unions.iter().all(|&union| are_coarse[union as usize]) {
                self.column.coarsen(subset);
            }
        }
    }

    /// A copy of these groups to send, in which quantiles have spent the rest of their error on
    /// being small. If the receiver will merge them into more that came from here before, `wholes`
    /// has the states that result, one for each group; far less is then needed.
    ///
    /// `salt` must differ among states that will be merged, so that they do not err in step.
    pub fn lightened(
        &self,
        groups: &[usize],
        wholes: Option<(&Self, &[usize])>,
        salt: u64,
    ) -> Self {
        let rows = |at: usize| wholes.map_or(0, |(whole, groups)| whole.column.rows(groups[at]));
        let groups: Vec<_> =
            groups.iter().enumerate().map(|(at, &group)| (group, rows(at))).collect();
        Self {
            kind: self.kind,
            input: self.input.clone(),
            column: self.column.lightened(&groups, salt),
        }
    }

    /// Writes these groups, in this order. Neither their number nor the kind is written.
    pub fn encode(&self, groups: &[usize], writer: &mut Writer) {
        self.column.encode(groups, writer);
    }

    /// The inverse of [`Self::encode`]: the groups are numbered from 0, as they were written.
    pub fn decode(
        kind: Kind,
        input: &DataType,
        groups: usize,
        reader: &mut Reader,
    ) -> Result<Self> {
        let mut states = Self::new(kind, input)?;
        states.column.decode(groups, reader)?;
        Ok(states)
    }

    /// The statistic of each of these groups, as a column of its [`Statistic::result_type`].
    pub fn finish(&self, statistic: &Statistic, groups: &[usize]) -> Result<ArrayRef> {
        // Either sketch gives the estimate, though neither can be merged into the other.
        if (self.kind, statistic) != (Kind::PortableSketch, &Statistic::ApproxCountDistinct) {
            self.check(statistic.kind(), &self.input)?;
        }
        statistic.result_type(&self.input)?;
        if let Statistic::State(kind) = statistic {
            return self.each_encoded(*kind, groups);
        }
        if let Statistic::Stored(kind) = *statistic
            && kind != Kind::Stored
        {
            return stored::texts(self, kind, groups, self.each_encoded(kind, groups)?.as_binary());
        }
        let finish = |groups| self.column.finish(statistic, &self.input, groups);
        if groups.len() <= self.column.piece_groups() {
            return finish(groups);
        }
        let pieces = spread(groups.chunks(self.column.piece_groups()), finish);
        let pieces = pieces.into_iter().collect::<Result<Vec<_>>>()?;
        concat(&Vec::from_iter(pieces.iter().map(AsRef::as_ref)))
            .map_err(|error| Error::new(Code::TooLarge, error.to_string()))
    }

    /// Makes something of each of `count` positions, which takes about as long as to read a group.
    pub(crate) fn map<T: Send>(&self, count: usize, make: impl Fn(usize) -> T + Sync) -> Vec<T> {
        self.column.map(count, make)
    }

    /// The state of each group as one of that kind, encoded by itself.
    fn each_encoded(&self, kind: Kind, groups: &[usize]) -> Result<ArrayRef> {
        if kind != self.kind {
            let mut narrower = Self::new(kind, &self.input)?;
            narrower.resize(groups.len());
            narrower.merge(self, &Vec::from_iter(groups.iter().copied().zip(0..)))?;
            return narrower.each_encoded(kind, &Vec::from_iter(0..groups.len()));
        }
        let encoded = groups.iter().map(|&group| {
            let mut writer = Writer::new();
            self.encode(&[group], &mut writer);
            writer.into_bytes()
        });
        Ok(std::sync::Arc::new(arrow::array::BinaryArray::from_iter_values(encoded)))
    }

    pub(crate) fn input(&self) -> &DataType {
        &self.input
    }

    /// One group's state, which must be an `S`.
    pub(crate) fn state<S: Summary>(&self, group: usize) -> &S {
        self.column.part(group, self.kind).downcast_ref().expect("the caller knows the kind")
    }

    /// Other states of the same kind and input type.
    pub(crate) fn with<S: Summary>(&self, states: Vec<S>) -> Self {
        Self { kind: self.kind, input: self.input.clone(), column: Box::new(Column::of(states)) }
    }

    /// That these states can stand for that kind over that input.
    fn check(&self, kind: Kind, input: &DataType) -> Result<()> {
        if self.kind.includes(kind) && (kind == Kind::Count || self.input == *input) {
            return Ok(());
        }
        Err(Error::new(Code::Internal, format!("{self:?} cannot serve for {kind:?} of {input}")))
    }
}

impl Clone for States {
    fn clone(&self) -> Self {
        Self { kind: self.kind, input: self.input.clone(), column: self.column.boxed_clone() }
    }
}

impl fmt::Debug for States {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} of {} in {} groups", self.kind, self.input, self.len())
    }
}

fn of_numbers<T: Total>(kind: Kind) -> Box<dyn AnyColumn> {
    match kind {
        Kind::Sum => Column::<Sum<T>>::boxed(),
        Kind::Moments => Column::<Moments<T>>::boxed(),
        _ => of_values::<T::Value>(kind),
    }
}

fn of_values<V: Value>(kind: Kind) -> Box<dyn AnyColumn> {
    match kind {
        Kind::Count => Column::<Count>::boxed(),
        Kind::Min => Column::<Min<V>>::boxed(),
        Kind::Max => Column::<Max<V>>::boxed(),
        Kind::DistinctValues => Column::<DistinctValues<V>>::boxed(),
        Kind::DistinctSketch => Column::<DistinctSketch<V>>::boxed(),
        Kind::PortableSketch => Column::<DistinctSketch<V, true>>::boxed(),
        Kind::Histogram => Column::<Histogram<V>>::boxed(),
        Kind::Quantiles => Column::<Quantiles<V>>::boxed(),
        Kind::Frequent => Column::<Frequent<V>>::boxed(),
        _ => unreachable!("`check_input` passes only numbers or pairs for {kind:?}"),
    }
}

fn of_pairs(kind: Kind, [first, second]: [&DataType; 2]) -> Box<dyn AnyColumn> {
    let is_narrow_integer = |input: &DataType| match *input {
        DataType::Decimal128(digits, _) => digits <= NARROW_DIGITS,
        _ => input.is_integer(),
    };
    match kind {
        Kind::Comoments if is_narrow_integer(first) && is_narrow_integer(second) => {
            Column::<Comoments<NarrowIntegers>>::boxed()
        }
        Kind::Comoments => Column::<Comoments<Doubles>>::boxed(),
        _ => for_value_type!(first, V => of_keyed_values::<V>(kind, second)),
    }
}

/// The states that keep values of type `V`, which they choose or sort by a key.
fn of_keyed_values<V: Value>(kind: Kind, key: &DataType) -> Box<dyn AnyColumn> {
    match kind {
        Kind::ArgMin => for_value_type!(key, K => Column::<ArgExtreme<V, K, false>>::boxed()),
        Kind::ArgMax => for_value_type!(key, K => Column::<ArgExtreme<V, K, true>>::boxed()),
        Kind::List => Column::<List<V, false>>::boxed(),
        Kind::DistinctList => Column::<List<V, true>>::boxed(),
        _ => unreachable!("{kind:?} has no key"),
    }
}

/// A [`Column`] of any summary.
trait AnyColumn: Any + Send + Sync {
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
    fn discard_known(&mut self, known: &dyn AnyColumn, kind: Kind, pairs: &[(usize, usize)]);
    fn lightened(&self, groups: &[(usize, u64)], salt: u64) -> Box<dyn AnyColumn>;
    fn encode(&self, groups: &[usize], writer: &mut Writer);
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
    /// See [`States::map`].
    fn map<T: Send>(&self, count: usize, make: impl Fn(usize) -> T + Sync) -> Vec<T> {
        let piece = self.piece_groups();
        let pieces = (0..count).step_by(piece).map(|start| start..count.min(start + piece));
        let made = spread(pieces, |piece: Range<usize>| Vec::from_iter(piece.map(&make)));
        let mut all = Vec::with_capacity(count);
        made.into_iter().for_each(|piece| all.extend(piece));
        all
    }
}

struct Column<S> {
    states: Vec<S>,
    /// The sum of the states' own `heap_bytes`.
    owned_bytes: usize,
}

impl<S: Summary> Column<S> {
    fn boxed() -> Box<dyn AnyColumn> {
        Box::new(Self::of(Vec::new()))
    }

    fn of(states: Vec<S>) -> Self {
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
    fn add_fixed_point(&mut self, groups: &[usize], sums: &FixedPointSums) {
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
