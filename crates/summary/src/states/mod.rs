//! One state for each group, behind one type.
//!
//! The kind and the input type choose a summary once, in [`States::new`]. After that each call
//! crosses the `dyn` boundary once for a whole column, and the loops inside know their types.

mod choice;
mod column;

use std::{any::Any, fmt, ops::Range};

use arrow::{
    array::{Array, ArrayRef, AsArray},
    compute::concat,
    datatypes::{DataType, Float64Type},
};
use tallyfold_codec::{Reader, Totals, Writer};
use tallyfold_host::job::spread;
use tallyfold_model::{Code, Error, Result};

use self::column::{AnyColumn, Column};
use crate::{
    Kind, Remainder, SampleRate, Statistic,
    exact::{Doubles, FixedPointSums},
    stored,
    sum::Sum,
    summary::Summary,
};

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
        let column = choice::empty_column(kind, input)?;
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

    /// A state of the same kind for each of some ranges of rows. Neither end of a range lies before that of
    /// the last. It takes time for each row and each range, however much they overlap.
    pub fn of_frames(&self, values: &dyn Array, frames: &[Range<usize>]) -> Result<Self> {
        self.check(self.kind, values.data_type())?;
        let column = self.column.of_frames(values, frames, self.has_one_zero())?;
        Ok(Self { kind: self.kind, input: self.input.clone(), column })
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

    /// Leaves a group's distinct sketch only the values of a sample.
    pub fn keep_sample(&mut self, group: usize, rate: SampleRate) {
        self.column.keep_sample(group, rate);
    }

    /// The estimate of a group's distinct sketch, of which some parts have kept only a sample. `rate` is
    /// the sparsest of theirs.
    pub fn count_by_sample(&self, group: usize, rate: SampleRate) -> u64 {
        self.column.count_by_sample(group, rate)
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

    /// The same for a [lightened](Self::lightened) copy, in forms that need version 13 and are never stored.
    pub fn encode_briefly(&self, groups: &[usize], writer: &mut Writer) {
        self.column.encode_briefly(groups, writer);
    }

    /// The inverse of either: the groups are numbered from 0, as they were written.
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
