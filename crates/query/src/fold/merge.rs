//! Makes one table of some groups and some rows, by sorting their keys.
//!
//! This is how a range of keys is finished, both from a worker's runs and from the partitions of a shuffle.
//! A range fits the cache, each state is made once from all its rows, and the groups come out in the order in
//! which they are sent. No key of several columns is hashed, and rows that lie in runs of one series are
//! [merged](MergedRuns) and not sorted.

use std::{iter, ops::Range};

use arrow::array::{ArrayRef, UInt32Array};
use tallyfold_codec::{Evaluated, spelled_out};
use tallyfold_model::Result;

use super::{
    Cells, RowLayout, StateColumn,
    keys::{MergedRuns, SortedGroups, concat_ranked, pick},
};
use crate::slice::Slice;

/// The group of an entry whose key lies outside the range.
const OUTSIDE: usize = usize::MAX;

/// Some groups, as coded columns of keys and a state of each kind for each row of those.
pub struct Groups {
    pub keys: Vec<ArrayRef>,
    pub states: Vec<StateColumn>,
}

/// What has yet to be merged.
#[derive(Default)]
pub struct Merge {
    groups: Vec<Groups>,
    /// Batches in a [`RowLayout`].
    rows: Vec<Vec<ArrayRef>>,
    heap_bytes: usize,
}

/// How rows become states.
pub struct RowFolding<'a> {
    pub layout: &'a RowLayout,
    /// Given a state's position and its values, gives what the state keeps in their place.
    pub numbered: &'a dyn Fn(usize, ArrayRef) -> Result<ArrayRef>,
}

impl<'a> RowFolding<'a> {
    /// For states that keep values as they are.
    pub fn plain(layout: &'a RowLayout) -> Self {
        Self { layout, numbered: &|_, values| Ok(values) }
    }

    /// Folds rows into a table by hashing their keys, and says which group each went into.
    pub fn add(&self, cells: &mut Cells, rows: &[ArrayRef]) -> Result<Vec<usize>> {
        let keys = &self.layout.inputs[..self.layout.inputs.len() - cells.states().len()];
        let groups =
            cells.number_coded(keys.iter().map(|&at| Evaluated::of_coded(&rows[at])).collect())?;
        self.add_to(cells, &groups, rows.len(), |at| Ok(rows[at].clone())).map(|()| groups)
    }

    /// Fills an empty table with those keys of some merged rows that lie in a range.
    fn of_runs(&self, merged: &MergedRuns, empty: Cells, range: &Slice) -> Result<Cells> {
        let (rows, inputs) = (merged.all()?, &self.layout.inputs);
        let (keys, arguments) = inputs.split_at(inputs.len() - empty.states().len());
        let starts = merged.key_starts(&rows);
        let wanted = range.among(starts.len() - 1, |group| {
            keys.iter().map(|&at| spelled_out(&rows[at].slice(starts[group] as usize, 1))).collect()
        })?;
        let heads = UInt32Array::from(starts[wanted.clone()].to_vec());
        let mut cells = empty.with_sorted_keys(
            keys.iter().map(|&at| pick(&rows[at], &heads)).collect::<Result<_>>()?,
        );
        let starts = &starts[wanted.start..=wanted.end];
        let lengths = Vec::from_iter(starts.array_windows().map(|[start, end]| end - start));
        let (first, count) = (starts[0] as usize, (starts[lengths.len()] - starts[0]) as usize);
        let column = |at: usize| rows[at].slice(first, count);
        if count == 0 {
            return Ok(cells);
        } else if self.keeps_rows(&cells, rows.len()) {
            let groups = lengths
                .iter()
                .enumerate()
                .flat_map(|(group, &rows)| iter::repeat_n(group, rows as usize));
            self.add_to(&mut cells, &Vec::from_iter(groups), rows.len(), |at| Ok(column(at)))?;
            return Ok(cells);
        }
        let argument = |(state, &at): (usize, &usize)| match cells.states()[state] {
            StateColumn::Members(_) => (self.numbered)(state, spelled_out(&column(at))?),
            StateColumn::Summaries(_) => Ok(column(at)),
        };
        let arguments = arguments.iter().enumerate().map(argument).collect::<Result<Vec<_>>>()?;
        cells.add_runs(&lengths, &arguments).map(|()| cells)
    }

    /// Whether a table wants the rows of its small groups, and rows of so many columns have them.
    fn keeps_rows(&self, cells: &Cells, width: usize) -> bool {
        cells.tail().is_some() && width == self.layout.types().len()
    }

    /// Folds rows of so many columns into known groups. `column` is asked once for each that is needed.
    fn add_to(
        &self,
        cells: &mut Cells,
        groups: &[usize],
        width: usize,
        column: impl Fn(usize) -> Result<ArrayRef>,
    ) -> Result<()> {
        let RowLayout { inputs, sources, .. } = self.layout;
        let mut known: Vec<Option<ArrayRef>> = vec![None; width];
        let mut column = |&at: &usize| -> Result<ArrayRef> {
            let values = known[at].take().map_or_else(|| column(at), Ok)?;
            Ok(known[at].insert(values).clone())
        };
        let arguments = inputs[inputs.len() - cells.states().len()..].iter().enumerate();
        let arguments = arguments.map(|(at, it)| (self.numbered)(at, spelled_out(&column(it)?)?));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let has_sources = self.keeps_rows(cells, width);
        let sources = sources.iter().filter(|_| has_sources).map(column);
        cells.add_to(groups, &arguments, sources.collect::<Result<_>>()?)
    }
}

impl Merge {
    pub fn add_groups(&mut self, groups: Groups) {
        self.heap_bytes += columns_bytes(&groups.keys);
        self.heap_bytes += groups.states.iter().map(StateColumn::heap_bytes).sum::<usize>();
        self.groups.push(groups);
    }

    pub fn add_rows(&mut self, rows: Vec<ArrayRef>) {
        self.heap_bytes += columns_bytes(&rows);
        self.rows.push(rows);
    }

    pub fn heap_bytes(&self) -> usize {
        self.heap_bytes
    }

    /// Fills an empty table with the keys that lie in a range. Also gives the number that each of the added
    /// groups has there, in the order in which they were added.
    pub fn finish(
        self,
        empty: impl Fn() -> Result<Cells>,
        folding: &RowFolding,
        range: &Slice,
    ) -> Result<(Cells, Vec<usize>)> {
        let Self { mut groups, rows, .. } = self;
        let cells = empty()?;
        if groups.is_empty() && rows.is_empty() {
            return Ok((cells, Vec::new()));
        }
        let keys = folding.layout.sort_keys(cells.states().len());
        let Some(merged) = MergedRuns::of(&rows, &keys)? else {
            return Self::sort(groups, rows, cells, folding, range);
        };
        let cells = folding.of_runs(&merged, cells, range)?;
        drop((merged, rows));
        if groups.is_empty() {
            return Ok((cells, Vec::new()));
        }
        let added = groups.iter().map(|it| it.keys[0].len()).sum();
        groups.push(cells.into_groups()?);
        let (cells, mut numbers) = Self::sort(groups, Vec::new(), empty()?, folding, range)?;
        numbers.truncate(added);
        Ok((cells, numbers))
    }

    fn sort(
        groups: Vec<Groups>,
        rows: Vec<Vec<ArrayRef>>,
        empty: Cells,
        folding: &RowFolding,
        range: &Slice,
    ) -> Result<(Cells, Vec<usize>)> {
        let inputs = &folding.layout.inputs;
        let key_places = &inputs[..inputs.len() - empty.states().len()];
        let rows = concat_rows(&rows)?;
        let keys = key_places.iter().enumerate().map(|(at, &place)| match groups.is_empty() {
            true => Ok(rows[place].clone()),
            false => concat_ranked(groups.iter().map(|it| &it.keys[at]).chain(rows.get(place))),
        });
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let sorted = SortedGroups::by(&keys)?;
        let wanted = range.among(sorted.len(), |group| {
            keys.iter().map(|key| spelled_out(&key.slice(sorted.head(group) as usize, 1))).collect()
        })?;
        let heads = UInt32Array::from_iter_values(wanted.clone().map(|group| sorted.head(group)));
        let keys = keys.iter().map(|key| pick(key, &heads)).collect::<Result<Vec<_>>>()?;
        let mut cells = empty.with_sorted_keys(keys.clone());

        let Places { of_groups, rows: picked, of_rows } =
            Places::of(&sorted, wanted, groups.iter().map(|it| it.keys[0].len()).sum());
        let mut numbers = of_groups.iter().copied();
        for Groups { keys, states } in groups {
            let mut pairs = Vec::from_iter(numbers.by_ref().take(keys[0].len()).enumerate());
            pairs.retain(|&(_, group)| group != OUTSIDE);
            cells.merge_pairs(&states, &pairs)?;
        }
        if picked.is_empty() {
            return Ok((cells, of_groups));
        }
        // The heads are positions among groups and rows, so only without groups are they those of rows.
        let is_row_a_group = of_groups.is_empty() && picked.values() == heads.values();
        let column = |place| match key_places.iter().position(|&it| it == place) {
            Some(key) if is_row_a_group => Ok(keys[key].clone()),
            _ => pick(&rows[place], &picked),
        };
        folding.add_to(&mut cells, &of_rows, rows.len(), column)?;
        Ok((cells, of_groups))
    }
}

/// Where the entries of a merge go. Groups come before rows among them.
struct Places {
    of_groups: Vec<usize>,
    /// The rows in the order of their keys, and the group of each.
    rows: UInt32Array,
    of_rows: Vec<usize>,
}

impl Places {
    fn of(sorted: &SortedGroups, wanted: Range<usize>, group_count: usize) -> Self {
        let mut of_groups = vec![OUTSIDE; group_count];
        let mut rows = Vec::with_capacity(sorted.rows.len() - group_count);
        let mut of_rows = Vec::with_capacity(rows.capacity());
        for (group, entries) in sorted.iter(wanted).enumerate() {
            for &entry in entries {
                match of_groups.get_mut(entry as usize) {
                    Some(place) => *place = group,
                    None => {
                        rows.push(entry - group_count as u32);
                        of_rows.push(group);
                    }
                }
            }
        }
        Self { of_groups, rows: rows.into(), of_rows }
    }
}

/// One batch of several in a [`RowLayout`]. It has the sources only if all of them do.
pub fn concat_rows(batches: &[Vec<ArrayRef>]) -> Result<Vec<ArrayRef>> {
    let width = batches.iter().map(Vec::len).min().unwrap_or(0);
    (0..width).map(|at| concat_ranked(batches.iter().map(|batch| &batch[at]))).collect()
}

pub fn columns_bytes(columns: &[ArrayRef]) -> usize {
    columns.iter().map(|column| column.get_buffer_memory_size()).sum()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::{
        array::Int64Array,
        datatypes::{DataType::Int64, Field, Schema},
    };
    use datafusion::logical_expr::ident;
    use tallyfold_codec::Expression;
    use tallyfold_sql::Planner;
    use tallyfold_summary::{Kind, Statistic};

    use super::*;
    use crate::fold::{CellTypes, Selection};

    /// `SELECT k, sum(k)`, for every way to give each of three keys a state or none, and up to two rows.
    #[test]
    fn an_argument_that_is_also_the_key_keeps_its_own_rows_values() {
        let (schema, inputs) =
            (Schema::new(vec![Field::new("k", Int64, true)]), [ident("k"), ident("k")]);
        let selection = Selection::compile(&Planner::default(), &schema, &[], &inputs).unwrap();
        let layout = RowLayout::new(&[0, 0].map(Expression::column), &selection);
        let types = CellTypes { keys: vec![Int64], states: vec![(Kind::Sum, Int64)] };
        let empty = || Cells::new(&types, |_| false).unwrap();
        let sums = |cells: &Cells| {
            cells.states()[0].summaries().finish(&Statistic::Sum, &cells.keys().sorted()).unwrap()
        };
        let keys = |choice: usize, base: usize| -> ArrayRef {
            let each = (0..3).flat_map(|key| vec![10i64.pow(key); choice / base.pow(key) % base]);
            Arc::new(Int64Array::from_iter_values(each))
        };
        for (grouped, plain) in (1..8).flat_map(|it| (1..27).map(move |rows| (it, rows))) {
            let (grouped, plain) = (keys(grouped, 2), keys(plain, 3));
            let (mut hashed, mut merge) = (empty(), Merge::default());
            hashed.add(&[grouped.clone(), grouped.clone()], &[]).unwrap();
            let states = vec![StateColumn::Summaries(hashed.states()[0].summaries().clone())];
            merge.add_groups(Groups { keys: vec![grouped], states });
            hashed.add(&[plain.clone(), plain.clone()], &[]).unwrap();
            merge.add_rows(vec![plain]);
            let merged =
                merge.finish(|| Ok(empty()), &RowFolding::plain(&layout), &Slice::ALL).unwrap().0;
            assert_eq!(&sums(&merged), &sums(&hashed));
        }
    }
}
