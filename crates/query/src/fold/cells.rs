//! A table of groups: for each key, one state of each kind that the query needs.

use std::iter;

use arrow::{array::ArrayRef, datatypes::DataType};
use tallyfold_codec::{Evaluated, Reader, Totals, Writer, integers_of, spelled_out};
use tallyfold_host::job::spread;
use tallyfold_model::Result;
use tallyfold_summary::{Kind, States};

use super::{Groups, Keys, Members, Tail, concat_rows, tail::pick_from};

/// So many groups are worth merging with a core for each column of states.
const SPREAD_FROM_GROUPS: usize = 1 << 15;

/// The types of a table of groups. Both ends of the wire derive it from the query.
#[derive(Clone, Debug)]
pub struct CellTypes {
    pub keys: Vec<DataType>,
    pub states: Vec<(Kind, DataType)>,
}

/// One state for each group.
pub enum StateColumn {
    Summaries(States),
    /// Stands in for either kind of distinct count, on a worker.
    Members(Members),
}

impl StateColumn {
    /// Gives row i to group `groups[i]`, unless it is NULL.
    pub fn add(&mut self, groups: &[usize], values: &ArrayRef) -> Result<()> {
        match self {
            Self::Summaries(states) => states.add(groups, values)?,
            Self::Members(members) => members.add(groups, values),
        }
        Ok(())
    }

    /// Gives the i-th run of a coded column's rows, which has `lengths[i]` of them, to group `groups[i]`.
    pub fn add_runs(&mut self, groups: &[usize], lengths: &[u32], values: &ArrayRef) -> Result<()> {
        match self {
            Self::Summaries(states)
                if states.kind() == Kind::Count && values.logical_null_count() == 0 =>
            {
                states
                    .add_totals(groups, &Totals { counts: lengths.to_vec(), ..Totals::default() });
            }
            Self::Summaries(states) if let Some(integers) = integers_of(values) => {
                states.add_runs(groups, lengths, &integers);
            }
            _ => {
                let runs = groups.iter().zip(lengths);
                let of_rows =
                    runs.flat_map(|(&group, &length)| iter::repeat_n(group, length as usize));
                self.add(&Vec::from_iter(of_rows), &spelled_out(values)?)?;
            }
        }
        Ok(())
    }

    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Summaries(states) => states.heap_bytes(),
            Self::Members(members) => members.heap_bytes(),
        }
    }

    /// Adds to each of `sizes` the memory that its group takes.
    fn add_sizes(&self, sizes: &mut [usize]) {
        match self {
            Self::Summaries(states) => states.add_sizes(sizes),
            Self::Members(it) => (0..sizes.len()).for_each(|at| sizes[at] += it.bytes_of(at)),
        }
    }

    fn grow(&mut self, groups: usize) {
        match self {
            Self::Summaries(states) => states.resize(groups),
            Self::Members(members) => members.grow(groups),
        }
    }

    /// # Panics
    /// On a worker's members, which only that worker's export may turn into summaries.
    pub fn summaries(&self) -> &States {
        match self {
            Self::Summaries(states) => states,
            Self::Members(_) => unreachable!("members stay on their worker"),
        }
    }
}

/// Groups and their states, by column.
pub struct Cells {
    keys: Keys,
    states: Vec<StateColumn>,
    tail: Option<Tail>,
}

impl Cells {
    /// No groups yet. The states for which `is_numbered` holds are kept as [`Members`].
    pub fn new(types: &CellTypes, is_numbered: impl Fn(usize) -> bool) -> Result<Self> {
        let states = types.states.iter().enumerate().map(|(at, (kind, input))| {
            Ok(match is_numbered(at) {
                true => StateColumn::Members(Members::default()),
                false => StateColumn::Summaries(States::new(*kind, input)?),
            })
        });
        Ok(Self {
            keys: Keys::new(&types.keys)?,
            states: states.collect::<Result<_>>()?,
            tail: None,
        })
    }

    /// The same empty table, which will also keep the rows of its small groups.
    pub fn with_tail(self) -> Self {
        Self { tail: Some(Tail::default()), ..self }
    }

    /// The same empty table, with a group that has seen no rows for each of some rising keys.
    pub fn with_sorted_keys(self, keys: Vec<ArrayRef>) -> Self {
        let mut cells = Self { keys: self.keys.with_sorted(keys), ..self };
        cells.grow();
        cells
    }

    /// The same empty table, with the groups of others. All keys of each come before those of the next.
    pub fn joined(mut self, mut tables: Vec<Self>) -> Result<Self> {
        tables.retain(|table| table.keys.len() > 0);
        if tables.len() < 2 || !tables.iter().all(|table| table.keys.are_sorted()) {
            return tables.into_iter().try_for_each(|table| self.absorb(table)).map(|()| self);
        }
        let keys = tables.iter().map(|table| table.keys.all_coded()).collect::<Result<Vec<_>>>()?;
        let (mut joined, mut start) = (self.with_sorted_keys(concat_rows(&keys)?), 0);
        for table in tables {
            let groups = Vec::from_iter(start..start + table.keys.len());
            start += groups.len();
            joined.absorb_as(table, &groups)?;
        }
        Ok(joined)
    }

    /// What the states of one group take in an empty table, before they have seen a row.
    pub fn empty_group_bytes(mut self) -> usize {
        let mut bytes = [0];
        for column in &mut self.states {
            column.grow(1);
            column.add_sizes(&mut bytes);
        }
        bytes[0]
    }

    pub fn tail(&self) -> Option<&Tail> {
        self.tail.as_ref()
    }

    pub fn limit_tail(&mut self, most_rows: u32) -> Result<()> {
        self.tail.take_if(|_| most_rows == 0);
        self.tail.as_mut().map_or(Ok(()), |tail| tail.limit(most_rows))
    }

    /// Whether it has all the rows of a group, and they are no more than so many.
    pub fn is_small(&self, group: usize, most_rows: u32) -> bool {
        self.tail().and_then(|tail| tail.rows_in(group)).is_some_and(|rows| rows <= most_rows)
    }

    /// The rows of some small groups, one group after another. With no rows there are no columns.
    pub fn rows_of(&self, groups: &[usize]) -> Result<Vec<ArrayRef>> {
        let tail = self.tail().filter(|_| !groups.is_empty());
        tail.map_or(Ok(Vec::new()), |tail| tail.rows_of(groups))
    }

    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    pub fn states(&self) -> &[StateColumn] {
        &self.states
    }

    pub fn states_mut(&mut self) -> &mut [StateColumn] {
        &mut self.states
    }

    pub fn heap_bytes(&self) -> usize {
        let states = self.states.iter().map(StateColumn::heap_bytes);
        self.keys.heap_bytes() + states.sum::<usize>() + self.tail().map_or(0, Tail::heap_bytes)
    }

    /// About the memory that each group takes.
    pub fn sizes(&self) -> Vec<usize> {
        let mut sizes = match self.keys.even_bytes() {
            // The mean of sorted keys counts a shared text once.
            Some(mean) if self.keys.are_sorted() => {
                let texts = self.keys.text_bytes(&Vec::from_iter(0..self.keys.len()));
                texts.into_iter().map(|bytes| bytes.max(mean)).collect()
            }
            Some(bytes) => vec![bytes; self.keys.len()],
            None => (0..self.keys.len()).map(|group| self.keys.bytes_of(group)).collect(),
        };
        self.states.iter().for_each(|column| column.add_sizes(&mut sizes));
        if let Some(tail) = self.tail() {
            (0..sizes.len()).for_each(|group| sizes[group] += tail.bytes_of(group));
        }
        sizes
    }

    /// Writes some groups just as they are, for this node's own disk.
    pub fn write(&self, groups: &[usize], out: &mut Writer) -> Result<()> {
        out.varint(groups.len() as u64);
        self.keys.columns(groups)?.iter().try_for_each(|column| out.column(column))?;
        self.states.iter().try_for_each(|column| match column {
            StateColumn::Summaries(states) => {
                states.encode(groups, out);
                Ok(())
            }
            StateColumn::Members(members) => members.write(groups, out),
        })
    }

    /// Merges in what [`Self::write`] wrote.
    pub fn read(&mut self, types: &CellTypes, input: &mut Reader) -> Result<()> {
        let Groups { keys, states } = self.decode(types, input)?;
        let groups = self.number_coded(keys.iter().map(Evaluated::of_coded).collect())?;
        self.merge_pairs(&states, &Vec::from_iter(groups.into_iter().enumerate()))
    }

    /// What a table like this one has [written](Self::write).
    pub fn decode(&self, types: &CellTypes, input: &mut Reader) -> Result<Groups> {
        let count = input.count()?;
        let keys = types.keys.iter().map(|key| input.coded_column(key, count));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let states = self.states.iter().zip(&types.states).map(|(like, (kind, of))| match like {
            StateColumn::Summaries(_) => {
                States::decode(*kind, of, count, input).map(StateColumn::Summaries)
            }
            StateColumn::Members(_) => Members::read(count, input).map(StateColumn::Members),
        });
        Ok(Groups { keys, states: states.collect::<Result<_>>()? })
    }

    pub fn into_groups(self) -> Result<Groups> {
        Ok(Groups { keys: self.keys.all_coded()?, states: self.states })
    }

    /// The group of each row's key. Groups that are new have seen no rows.
    pub fn number(&mut self, keys: &[ArrayRef]) -> Result<Vec<usize>> {
        self.keys.number(keys).inspect(|_| self.grow())
    }

    /// The same for keys in dictionary form.
    pub fn number_coded(&mut self, keys: Vec<Evaluated>) -> Result<Vec<usize>> {
        self.keys.number_coded(keys).inspect(|_| self.grow())
    }

    fn grow(&mut self) {
        self.states.iter_mut().for_each(|column| column.grow(self.keys.len()));
        self.tail.iter_mut().for_each(|tail| tail.grow(self.keys.len()));
    }

    /// Folds rows in: one column for each key, and then one for each state. `sources` are
    /// the columns that those were computed from, for the tail. Says which group each row went into.
    pub fn add(&mut self, columns: &[ArrayRef], sources: &[ArrayRef]) -> Result<Vec<usize>> {
        let (keys, arguments) = columns.split_at(columns.len() - self.states.len());
        let groups = self.number(keys)?;
        self.add_to(&groups, arguments, sources.to_vec()).map(|()| groups)
    }

    /// The same for rows whose groups are known. Without `sources`, those groups are no longer small.
    pub fn add_to(
        &mut self,
        groups: &[usize],
        arguments: &[ArrayRef],
        sources: Vec<ArrayRef>,
    ) -> Result<()> {
        for (column, values) in self.states.iter_mut().zip(arguments) {
            column.add(groups, values)?;
        }
        if sources.is_empty() {
            self.tail.iter_mut().for_each(|tail| tail.make_hot(groups.iter().copied()));
        } else if self.tail.is_some() && self.count_in_tail(groups, &vec![1; groups.len()]) {
            self.keep_in_tail(groups, pick_from(sources))?;
        }
        Ok(())
    }

    /// The same for one run of rows after another, of which the i-th has `lengths[i]` and is all of group i.
    pub fn add_runs(&mut self, lengths: &[u32], arguments: &[ArrayRef]) -> Result<()> {
        let groups = Vec::from_iter(0..lengths.len());
        self.tail = None;
        self.states
            .iter_mut()
            .zip(arguments)
            .try_for_each(|(column, values)| column.add_runs(&groups, lengths, values))
    }

    /// Notes that each of some groups has had so many more rows. If any of them is still small it
    /// says so, and the rows must then be offered to [`Self::keep_in_tail`].
    pub fn count_in_tail(&mut self, groups: &[usize], rows: &[u32]) -> bool {
        self.tail.as_mut().is_some_and(|tail| tail.count(groups, rows))
    }

    /// Keeps the rows of small groups. Row i belongs to `groups[i]`, and `pick` gives some rows.
    pub fn keep_in_tail(
        &mut self,
        groups: &[usize],
        pick: impl FnOnce(&[u32]) -> Result<Vec<ArrayRef>>,
    ) -> Result<()> {
        self.tail.as_mut().map_or(Ok(()), |tail| tail.add(groups, pick))
    }

    /// Merges in some groups of other states, each under the key in the matching row of `keys`.
    /// Says which of our groups each went into.
    pub fn merge_under<'a>(
        &mut self,
        keys: &[ArrayRef],
        theirs: impl IntoIterator<Item = &'a StateColumn>,
        their_groups: &[usize],
    ) -> Result<Vec<usize>> {
        let our_groups = self.number(keys)?;
        let pairs: Vec<_> = their_groups.iter().copied().zip(our_groups.iter().copied()).collect();
        self.merge_pairs(theirs, &pairs).map(|()| our_groups)
    }

    /// For each pair `(theirs, ours)`, merges that group of other states into this one of ours.
    pub fn merge_pairs<'a>(
        &mut self,
        theirs: impl IntoIterator<Item = &'a StateColumn>,
        pairs: &[(usize, usize)],
    ) -> Result<()> {
        self.tail.iter_mut().for_each(|tail| tail.make_hot(pairs.iter().map(|pair| pair.1)));
        let merge = |columns: (&mut StateColumn, &StateColumn)| match columns {
            (StateColumn::Members(ours), StateColumn::Members(theirs)) => {
                pairs.iter().for_each(|&(from, into)| ours.include(into, theirs.of(from)));
                Ok(())
            }
            (StateColumn::Summaries(ours), theirs) => ours.merge(theirs.summaries(), pairs),
            _ => unreachable!("members are merged only with members"),
        };
        let mut columns = self.states.iter_mut().zip(theirs);
        match pairs.len() < SPREAD_FROM_GROUPS {
            true => columns.try_for_each(merge),
            false => spread(columns, merge).into_iter().collect(),
        }
    }

    /// Merges in another table of the same types, and says where each of its groups went.
    pub fn merge(&mut self, other: &Self) -> Result<Vec<usize>> {
        self.merge_some(other, &Vec::from_iter(0..other.keys.len()))
    }

    /// The same for only some of the other's groups.
    pub fn merge_some(&mut self, other: &Self, groups: &[usize]) -> Result<Vec<usize>> {
        self.merge_under(&other.keys.columns(groups)?, &other.states, groups)
    }

    /// For each row of `keys` that is one of its groups, that group and the row.
    pub fn pairs_with(&self, keys: &[ArrayRef]) -> Result<Vec<(usize, usize)>> {
        let groups = self.keys.search(keys)?.into_iter();
        Ok(groups.zip(0..).filter_map(|(group, row)| Some((group?, row))).collect())
    }

    /// Drops from sets and sketches what would change nothing when they are merged into `known`.
    pub fn discard_known(&mut self, known: &Self) -> Result<()> {
        let pairs = known.pairs_with(&self.keys.columns(&Vec::from_iter(0..self.keys.len()))?)?;
        for columns in self.states.iter_mut().zip(&known.states) {
            match columns {
                (StateColumn::Members(ours), StateColumn::Members(known)) => {
                    pairs.iter().for_each(|&(theirs, group)| ours.exclude(group, known.of(theirs)));
                }
                (StateColumn::Summaries(ours), known) => {
                    ours.discard_known(known.summaries(), &pairs)?
                }
                _ => unreachable!("members are compared only with members"),
            }
        }
        Ok(())
    }

    /// As [`Self::merge`], but a group that is still small keeps the rows of both.
    pub fn absorb(&mut self, other: Self) -> Result<()> {
        if self.keys.len() == 0 {
            let most_rows = self.tail().map_or(0, Tail::most_rows);
            let is_stricter = other.tail().is_some_and(|theirs| most_rows < theirs.most_rows());
            *self = other;
            return if is_stricter { self.limit_tail(most_rows) } else { Ok(()) };
        }
        let keys = other.keys.all_coded()?;
        let groups = self.number_coded(keys.iter().map(Evaluated::of_coded).collect())?;
        self.absorb_as(other, &groups)
    }

    /// The other's group i is our `groups[i]`.
    fn absorb_as(&mut self, other: Self, groups: &[usize]) -> Result<()> {
        let tail = self.tail.take();
        self.merge_pairs(&other.states, &Vec::from_iter(groups.iter().copied().enumerate()))?;
        if let (Some(mut ours), Some(theirs)) = (tail, other.tail) {
            ours.absorb(theirs, groups)?;
            self.tail = Some(ours);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;

    use super::*;

    fn column(values: &[i64]) -> ArrayRef {
        Arc::new(Int64Array::from(values.to_vec()))
    }

    #[test]
    fn a_group_that_is_small_in_sum_keeps_the_rows_of_both_tables() {
        let types = CellTypes { keys: vec![DataType::Int64], states: Vec::new() };
        let table = |keys, rows, most_rows| {
            let mut cells = Cells::new(&types, |_| false).unwrap().with_tail();
            cells.add(&[column(keys)], &[column(rows)]).unwrap();
            cells.limit_tail(most_rows).unwrap();
            cells
        };
        let mut ours = table(&[0, 1, 1], &[10, 11, 12], 9);
        ours.absorb(table(&[2, 1, 0, 3, 3, 3], &[20, 21, 22, 23, 24, 25], 2)).unwrap();
        assert_eq!([0, 1, 2, 3].map(|group| ours.is_small(group, 9)), [true, false, true, false]);
        assert_eq!(ours.rows_of(&[0, 2]).unwrap(), [column(&[10, 22, 20])]);
    }
}
