//! Groups that several partitions may hold, and so must travel as states.
//!
//! Their distinct counts come in two parts where a directory allows. Values that only one partition
//! holds are counted there, and the counts add. Only the strays go into a set or a sketch.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, Int64Array, RecordBatch},
    datatypes::Int64Type,
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::job::spread;
use tallyfold_model::{Error, PartitionId, Result};
use tallyfold_summary::States;

use crate::{
    fold::{Cells, Selection, StateColumn, batch_of},
    plan::GroupPlan,
};

/// The columns of so many groups are worth encoding on several cores.
const SPREAD_FROM_GROUPS: usize = 8192;

/// How many private values each partition has in one group. A partition's new count replaces its
/// old one, since a value that was private may have become a stray.
pub type Tally = Vec<(PartitionId, u64)>;

/// Some open groups, in the order in which they are sent.
pub struct Outgoing {
    pub keys: Vec<ArrayRef>,
    pub states: Vec<States>,
    /// For each state, a tally for each group, or none at all.
    pub tallies: Vec<Vec<Tally>>,
    /// The rows of other groups, in the place of their states; or no columns at all.
    pub rows: Vec<ArrayRef>,
}

impl Outgoing {
    pub fn write(&self, out: &mut Writer) -> Result<()> {
        let groups: Vec<usize> = (0..self.keys[0].len()).collect();
        out.varint(groups.len() as u64 * 2 + u64::from(!self.rows.is_empty()));
        if !self.rows.is_empty() {
            Selection::write_input(&self.rows, out)?;
        }
        if groups.is_empty() {
            return Ok(());
        }
        let write = |column: usize| {
            let mut out = Writer::new();
            match column.checked_sub(self.keys.len()) {
                None => out.column(&self.keys[column])?,
                Some(state) => {
                    self.states[state].encode(&groups, &mut out);
                    write_tallies(&self.tallies[state], &mut out);
                }
            }
            Ok(out)
        };
        let columns = 0..self.keys.len() + self.states.len();
        let written: Vec<Result<Writer>> = match groups.len() < SPREAD_FROM_GROUPS {
            true => columns.map(write).collect(),
            false => spread(columns, write),
        };
        for column in written {
            out.raw(&column?.into_bytes());
        }
        Ok(())
    }
}

/// Open groups, merged.
pub struct OpenGroups {
    plan: Arc<GroupPlan>,
    cells: Cells,
    tallies: Vec<Vec<Tally>>,
    /// The groups that have changed since they were last finished, some more than once.
    changed: Vec<usize>,
}

impl OpenGroups {
    pub fn new(plan: &Arc<GroupPlan>) -> Result<Self> {
        let tallies = vec![Vec::new(); plan.types.states.len()];
        let cells = Cells::new(&plan.types, |_| false)?;
        Ok(Self { plan: plan.clone(), cells, tallies, changed: Vec::new() })
    }

    pub fn cells(&self) -> &Cells {
        &self.cells
    }

    pub fn len(&self) -> usize {
        self.cells.keys().len()
    }

    pub fn heap_bytes(&self) -> usize {
        const TALLY_BYTES: usize = 96;
        self.cells.heap_bytes() + self.tallies.iter().map(Vec::len).sum::<usize>() * TALLY_BYTES
    }

    /// Merges in what [`Outgoing::write`] wrote.
    pub fn absorb(&mut self, input: &mut Reader) -> Result<()> {
        let (head, selection) = (input.count()?, &self.plan.selection);
        if head % 2 == 1 {
            let rows = selection.apply(&selection.read_input(input)?)?;
            let groups = self.cells.add(&rows.columns, &[])?;
            self.note(groups, vec![Vec::new(); self.tallies.len()]);
        }
        let count = head / 2;
        if count == 0 {
            return Ok(());
        }
        let keys = self.plan.types.keys.iter().map(|key| input.column(key, count));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let (mut states, mut tallies) = (Vec::new(), Vec::new());
        for (kind, of) in &self.plan.types.states {
            states.push(StateColumn::Summaries(States::decode(*kind, of, count, input)?));
            tallies.push(read_tallies(count, input)?);
        }
        let groups = self.cells.merge_under(&keys, &states, &(0..count).collect::<Vec<_>>())?;
        self.note(groups, tallies);
        Ok(())
    }

    /// Merges in groups whose tallies, for any partition that both have, are the later ones.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        if self.len() == 0 {
            *self = other;
        } else {
            let groups = self.cells.merge(&other.cells)?;
            self.note(groups, other.tallies);
        }
        Ok(())
    }

    /// A table of only some of the groups.
    pub fn copy_of(&self, groups: &[usize]) -> Result<Self> {
        let mut copy = Self::new(&self.plan)?;
        let copied = copy.cells.merge_some(&self.cells, groups)?;
        copy.note(copied, self.tallies_of(groups));
        Ok(copy)
    }

    fn tallies_of(&self, groups: &[usize]) -> Vec<Vec<Tally>> {
        let pick =
            |tallies: &Vec<Tally>| groups.iter().filter_map(|&g| tallies.get(g).cloned()).collect();
        self.tallies.iter().map(pick).collect()
    }

    fn note(&mut self, groups: Vec<usize>, tallies: Vec<Vec<Tally>>) {
        for (ours, theirs) in self.tallies.iter_mut().zip(tallies) {
            if !(ours.is_empty() && theirs.is_empty()) {
                ours.resize(self.cells.keys().len(), Tally::new());
            }
            for (&group, tally) in groups.iter().zip(theirs) {
                ours[group].retain(|(old, _)| tally.iter().all(|(new, _)| new != old));
                ours[group].extend(tally);
            }
        }
        self.changed.extend(groups);
    }

    /// All the groups, to be sent on up the tree.
    pub fn outgoing(&self, salt: u64) -> Result<Outgoing> {
        let groups = self.cells.keys().sorted();
        let states =
            self.cells.states().iter().map(|it| it.summaries().lightened(&groups, None, salt));
        Ok(Outgoing {
            keys: self.cells.keys().columns(&groups)?,
            states: states.collect(),
            tallies: self.tallies_of(&groups),
            rows: Vec::new(),
        })
    }

    /// Every group, finished.
    pub fn take_all(&mut self) -> Result<RecordBatch> {
        self.changed.clear();
        self.finish(Vec::from_iter(0..self.len()))
    }

    /// The groups that have changed since the last call, finished, in the order of their keys.
    pub fn take_changes(&mut self) -> Result<RecordBatch> {
        let mut groups = std::mem::take(&mut self.changed);
        groups.sort();
        groups.dedup();
        self.cells.keys().sort(&mut groups);
        self.finish(groups)
    }

    fn finish(&self, groups: Vec<usize>) -> Result<RecordBatch> {
        let mut columns = self.cells.keys().columns(&groups)?;
        for (statistic, state) in &self.plan.grouping.statistics {
            let mut column = self.cells.states()[*state].summaries().finish(statistic, &groups)?;
            if let Some(strays) = column.as_primitive_opt::<Int64Type>()
                && let tallies @ [_, ..] = &self.tallies[*state][..]
            {
                let total = |(&group, &strays): (&usize, &i64)| {
                    tallies[group]
                        .iter()
                        .fold(strays, |sum, &(_, n)| sum.saturating_add_unsigned(n))
                };
                column = Arc::new(Int64Array::from_iter_values(
                    groups.iter().zip(strays.values()).map(total),
                ));
            }
            columns.push(column);
        }
        batch_of(&self.plan.finished, columns, groups.len())
    }
}

fn write_tallies(tallies: &[Tally], out: &mut Writer) {
    out.u8(u8::from(!tallies.is_empty()));
    let counts = || tallies.iter().flatten();
    out.ints(&tallies.iter().map(|tally| tally.len() as i64).collect::<Vec<_>>());
    out.ints(&counts().map(|(partition, _)| partition.0.into()).collect::<Vec<_>>());
    out.ints(&counts().map(|&(_, count)| count as i64).collect::<Vec<_>>());
}

fn read_tallies(groups: usize, input: &mut Reader) -> Result<Vec<Tally>> {
    let lengths = match input.u8()? {
        0 => return Ok(Vec::new()),
        _ => input.ints(groups)?,
    };
    let total =
        lengths.iter().try_fold(0usize, |sum, &length| sum.checked_add(length.try_into().ok()?));
    let total = total.ok_or_else(|| Error::corrupt("a tally has an impossible length"))?;
    let partitions = input.ints(total)?.into_iter().map(|number| PartitionId(number as u32));
    let mut counts = partitions.zip(input.ints(total)?.into_iter().map(|count| count as u64));
    Ok(lengths.iter().map(|&length| counts.by_ref().take(length as usize).collect()).collect())
}
