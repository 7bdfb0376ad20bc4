//! Groups that several partitions may hold, and so must travel as states.
//!
//! Their distinct counts come in two parts where a directory allows. Values that only one partition
//! holds are counted there, and the counts add. Only the strays go into a set or a sketch.
//! Where they are few beside the others, a first fold puts only a [sample](SampleRate) of them into a sketch.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, Int64Array, RecordBatch},
    datatypes::Int64Type,
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::job::spread;
use tallyfold_model::{Error, PartitionId, Result};
use tallyfold_summary::{SampleRate, States};

use super::{Removals, Subsets};
use crate::{
    fold::{
        CellTypes, Cells, Doubts, Groups, Keys, Merge, RowFolding, Selection, StateColumn, batch_of,
    },
    plan::GroupPlan,
    slice::Slice,
};

/// A message begins with its number of groups, whose lowest bits say which other parts it has.
const FLAG_BITS: u32 = 2;
const HAS_ROWS: usize = 1;
const HAS_SUBSETS: usize = 2;
/// Tallies begin with a byte that says whether there are any, or else with this.
const TALLIES_WITH_RATES: u8 = 2;
/// So many groups or more are written in pieces, which both ends can code on several cores.
const PIECES_FROM_GROUPS: usize = 4096;
/// The states of a piece take about this much memory, unless that would make too many. Each piece
/// costs some hundred bytes, since its columns are modelled anew.
const PIECE_BYTES: usize = 2 << 20;
const MOST_PIECES: usize = 8;

/// How many private values each partition has in one group. A partition's new count replaces its
/// old one, since a value that was private may have become a stray.
pub type Tally = Vec<Counted>;

/// One partition's share of a [`Tally`].
#[derive(Clone, Copy)]
pub struct Counted {
    pub partition: PartitionId,
    pub private: u64,
    /// Which of its strays it has put into the group's state. A partial rate needs version 13.
    pub strays: SampleRate,
    /// About how many strays that has left out.
    pub unsent: u64,
}

/// Some open groups, in the order in which they are sent.
pub struct Outgoing {
    pub keys: Vec<ArrayRef>,
    pub states: Vec<States>,
    /// Values that belong to the groups' sets besides those in `states`.
    pub subsets: Vec<Subsets>,
    /// For each state, a tally for each group, or none at all.
    pub tallies: Vec<Vec<Tally>>,
    /// The rows of other groups, in the place of their states; or no columns at all.
    pub rows: Vec<ArrayRef>,
    /// Whether the states may take the forms of version 13.
    pub is_brief: bool,
}

impl Outgoing {
    pub fn write(&self, out: &mut Writer) -> Result<()> {
        let count = self.keys[0].len();
        let has_rows = !self.rows.is_empty();
        let has_subsets = !self.subsets.is_empty();
        let flags = usize::from(has_rows) * HAS_ROWS + usize::from(has_subsets) * HAS_SUBSETS;
        out.varint((count << FLAG_BITS | flags) as u64);
        if has_rows {
            Selection::write_input(&self.rows, out)?;
        }
        self.write_pieces(count, out)?;
        if has_subsets {
            out.varint(self.subsets.len() as u64);
            self.subsets.iter().for_each(|subsets| subsets.write(out));
        }
        Ok(())
    }

    fn write_pieces(&self, count: usize, out: &mut Writer) -> Result<()> {
        if count < PIECES_FROM_GROUPS {
            return if count == 0 { Ok(()) } else { self.write_piece(0..count, out) };
        }
        let states_bytes: usize = self.states.iter().map(States::heap_bytes).sum();
        let keys_bytes: usize = self.keys.iter().map(|it| it.get_buffer_memory_size()).sum();
        let piece_count = ((states_bytes + keys_bytes) / PIECE_BYTES).clamp(1, MOST_PIECES);
        out.varint(piece_count as u64);
        let write = |groups| {
            let mut piece = Writer::new();
            self.write_piece(groups, &mut piece).map(|()| piece.into_bytes())
        };
        for piece in spread(pieces(count, piece_count), write) {
            out.bytes(&piece?);
        }
        Ok(())
    }

    fn write_piece(&self, groups: Range<usize>, out: &mut Writer) -> Result<()> {
        for column in &self.keys {
            out.column(&column.slice(groups.start, groups.len()))?;
        }
        let listed = Vec::from_iter(groups.clone());
        for (states, tallies) in self.states.iter().zip(&self.tallies) {
            match self.is_brief {
                true => states.encode_briefly(&listed, out),
                false => states.encode(&listed, out),
            }
            write_tallies(tallies.get(groups.clone()).unwrap_or_default(), out);
        }
        Ok(())
    }
}

/// Cuts so many groups into even ranges.
fn pieces(groups: usize, count: usize) -> impl Iterator<Item = Range<usize>> {
    (0..count).map(move |nth| nth * groups / count..(nth + 1) * groups / count)
}

/// What [`Outgoing::write_piece`] wrote.
struct Incoming {
    keys: Vec<ArrayRef>,
    states: Vec<StateColumn>,
    tallies: Vec<Vec<Tally>>,
}

impl Incoming {
    fn read(types: &CellTypes, count: usize, input: &mut Reader) -> Result<Self> {
        let keys = types.keys.iter().map(|key| input.column(key, count)).collect::<Result<_>>()?;
        let mut piece = Self { keys, states: Vec::new(), tallies: Vec::new() };
        for (kind, of) in &types.states {
            piece.states.push(StateColumn::Summaries(States::decode(*kind, of, count, input)?));
            piece.tallies.push(read_tallies(count, input)?);
        }
        Ok(piece)
    }

    fn read_all(types: &CellTypes, count: usize, input: &mut Reader) -> Result<Vec<Self>> {
        if count < PIECES_FROM_GROUPS {
            return (count > 0).then(|| Self::read(types, count, input)).into_iter().collect();
        }
        let piece_count = input.count()?;
        if !(1..=MOST_PIECES).contains(&piece_count) {
            return Err(Error::corrupt("groups come in an impossible number of pieces"));
        }
        let parts = (0..piece_count).map(|_| input.part()).collect::<Result<Vec<_>>>()?;
        let read = |(groups, mut part): (Range<usize>, Reader)| {
            let piece = Self::read(types, groups.len(), &mut part)?;
            part.finish().map(|()| piece)
        };
        spread(pieces(count, piece_count).zip(parts), read).into_iter().collect()
    }
}

/// Open groups, merged.
pub struct OpenGroups {
    plan: Arc<GroupPlan>,
    cells: Cells,
    tallies: Vec<Vec<Tally>>,
    /// The groups that have changed since they were last finished, some more than once.
    changed: Vec<usize>,
    /// The keys of those whose states mean nothing, since rows could not be subtracted from them.
    void: Option<Keys>,
}

impl OpenGroups {
    pub fn new(plan: &Arc<GroupPlan>) -> Result<Self> {
        let tallies = vec![Vec::new(); plan.types.states.len()];
        let cells = Cells::new(&plan.types, |_| false)?;
        Ok(Self { plan: plan.clone(), cells, tallies, changed: Vec::new(), void: None })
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
        let head = input.count()?;
        if head & HAS_ROWS != 0
            && let Some(rows) = self.plan.rows.read_sources(input)?
        {
            let groups = RowFolding::plain(&self.plan.rows).add(&mut self.cells, &rows)?;
            self.note(groups, vec![Vec::new(); self.tallies.len()]);
        }
        let mut numbers = Vec::new();
        for Incoming { keys, states, tallies } in
            Incoming::read_all(&self.plan.types, head >> FLAG_BITS, input)?
        {
            let groups =
                self.cells.merge_under(&keys, &states, &Vec::from_iter(0..keys[0].len()))?;
            numbers.extend_from_slice(&groups);
            self.note(groups, tallies);
        }
        self.absorb_subsets(head, &numbers, input)
    }

    /// See [`super::Partial::absorb_range`].
    pub fn absorb_range(&mut self, inputs: &mut [Reader], most_bytes: usize) -> Result<usize> {
        let (plan, mut merge, mut outlines) = (self.plan.clone(), Merge::default(), Vec::new());
        for input in inputs.iter_mut() {
            let (head, mut pieces) = (input.count()?, Vec::new());
            if head & HAS_ROWS != 0 {
                plan.rows.read_sources(input)?.into_iter().for_each(|rows| merge.add_rows(rows));
            }
            for Incoming { keys, states, tallies } in
                Incoming::read_all(&plan.types, head >> FLAG_BITS, input)?
            {
                pieces.push((keys[0].len(), tallies));
                merge.add_groups(Groups { keys, states });
            }
            outlines.push((head, pieces));
            if merge.heap_bytes() > most_bytes {
                break;
            }
        }
        let (empty, count) = (|| Cells::new(&plan.types, |_| false), outlines.len());
        let numbers;
        (self.cells, numbers) = merge.finish(empty, &RowFolding::plain(&plan.rows), &Slice::ALL)?;
        let mut end = 0;
        for ((head, pieces), input) in outlines.into_iter().zip(inputs) {
            let start = end;
            for (groups, tallies) in pieces {
                self.note(numbers[end..][..groups].to_vec(), tallies);
                end += groups;
            }
            self.absorb_subsets(head, &numbers[start..end], input)?;
        }
        self.changed = Vec::from_iter(0..self.len());
        Ok(count)
    }

    /// `numbers` has our number of each group that the message has sent as states.
    fn absorb_subsets(&mut self, head: usize, numbers: &[usize], input: &mut Reader) -> Result<()> {
        let columns = if head & HAS_SUBSETS != 0 { input.count()? } else { 0 };
        for _ in 0..columns {
            let subsets = Subsets::read(&self.plan.types, numbers.len(), input)?;
            let StateColumn::Summaries(states) = &mut self.cells.states_mut()[subsets.state] else {
                unreachable!("members stay on their worker")
            };
            subsets.merge_into(states, numbers, input)?;
        }
        Ok(())
    }

    /// Merges in groups whose tallies, for any partition that both have, are the later ones.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        if self.len() == 0 {
            *self = Self { void: self.void.take(), ..other };
        } else {
            let groups = self.cells.merge(&other.cells)?;
            self.note(groups, other.tallies);
        }
        Ok(())
    }

    /// Merges in groups that leave all tallies as they are.
    pub fn merge_cells(&mut self, cells: &Cells) -> Result<()> {
        let groups = self.cells.merge(cells)?;
        self.note(groups, vec![Vec::new(); self.tallies.len()]);
        Ok(())
    }

    /// Takes out removed rows, and gives the keys of the groups that had no others.
    pub fn subtract(&mut self, removals: &Removals) -> Result<Vec<ArrayRef>> {
        let groups = self.cells.number(&removals.rows.keys().all()?)?;
        // Numbering may have made groups, which need their tallies.
        self.note(groups, vec![Vec::new(); self.tallies.len()]);
        let Doubts { gone, unknown, .. } =
            self.cells.subtract(&removals.rows, &self.plan.grouping)?;
        for keys in [self.cells.keys().columns(&unknown)?, removals.void.all()?] {
            if !keys[0].is_empty() {
                let void = self.void.take().map_or_else(|| Keys::new(&self.plan.types.keys), Ok);
                self.void.insert(void?).number(&keys)?;
            }
        }
        self.remove(&gone)
    }

    pub fn void_keys(&self) -> Result<Option<Vec<ArrayRef>>> {
        self.void.as_ref().map(Keys::all).transpose()
    }

    /// Gives the void groups the states that `fresh` has for them, and the keys of those that it lacks.
    pub fn replace_void(&mut self, fresh: Self) -> Result<Vec<ArrayRef>> {
        let keys = self.void.take().ok_or_else(Error::met_a_bug)?.all()?;
        let groups = self.cells.number(&keys)?;
        self.note(groups.clone(), vec![Vec::new(); self.tallies.len()]);
        self.cells.clear(&groups);
        for tallies in self.tallies.iter_mut().filter(|tallies| !tallies.is_empty()) {
            groups.iter().for_each(|&group| tallies[group].clear());
        }
        let found = fresh.cells.keys().search(&keys)?;
        let gone = groups.into_iter().zip(found).filter(|(_, found)| found.is_none());
        let gone = Vec::from_iter(gone.map(|(group, _)| group));
        self.merge(fresh)?;
        self.remove(&gone)
    }

    /// Drops some groups, and gives their keys.
    fn remove(&mut self, groups: &[usize]) -> Result<Vec<ArrayRef>> {
        let keys = self.cells.keys().columns(groups)?;
        if !groups.is_empty() {
            let changed = self.cells.keys().columns(&self.changed)?;
            let rest = self.copy_of(&self.cells.others(groups))?;
            let changed = rest.cells.keys().search(&changed)?.into_iter().flatten().collect();
            *self = Self { changed, void: self.void.take(), ..rest };
        }
        Ok(keys)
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
                ours[group].retain(|old| tally.iter().all(|new| new.partition != old.partition));
                ours[group].extend(tally);
            }
        }
        self.changed.extend(groups);
    }

    /// The partitions that have sent only a sample of some group's strays.
    pub fn samplers(&self) -> BTreeSet<PartitionId> {
        let all = self.tallies.iter().flatten().flatten();
        all.filter(|it| it.strays.is_partial()).map(|it| it.partition).collect()
    }

    /// Whether some count would break its bound. A partition chooses its sample by its own share of a
    /// group, and the others may have far more strays. This does not go by the sample, whose chance would
    /// now and then cost a query a second scan.
    pub fn has_too_sparse_a_sample(&self) -> bool {
        let is_too_sparse = |states: &StateColumn, (group, tally): (usize, &Tally)| {
            sparsest_rate(tally).is_some_and(|rate| {
                let sent = states.summaries().count_by_sample(group, SampleRate::default());
                let strays = tally.iter().fold(sent, |sum, it| sum.saturating_add(it.unsent));
                !rate.will_do(strays, sent.saturating_add(private_values(tally)))
            })
        };
        let mut columns = self.cells.states().iter().zip(&self.tallies);
        columns.any(|(states, all)| all.iter().enumerate().any(|it| is_too_sparse(states, it)))
    }

    /// All the groups, to be sent on up the tree.
    pub fn outgoing(&self, salt: u64) -> Result<Outgoing> {
        let groups = self.cells.keys().sorted();
        let states =
            self.cells.states().iter().map(|it| it.summaries().lightened(&groups, None, salt));
        Ok(Outgoing {
            keys: self.cells.keys().columns(&groups)?,
            states: states.collect(),
            subsets: Vec::new(),
            tallies: self.tallies_of(&groups),
            rows: Vec::new(),
            // A merged sample has no one weight.
            is_brief: false,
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
            let states = self.cells.states()[*state].summaries();
            let mut column = states.finish(statistic, &groups)?;
            if let Some(strays) = column.as_primitive_opt::<Int64Type>()
                && let tallies @ [_, ..] = &self.tallies[*state][..]
            {
                let total = |(&group, &strays): (&usize, &i64)| {
                    let by_sample = |rate| states.count_by_sample(group, rate) as i64;
                    let strays = sparsest_rate(&tallies[group]).map_or(strays, by_sample);
                    strays.saturating_add_unsigned(private_values(&tallies[group]))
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

/// `None` if all of a group's strays have come.
fn sparsest_rate(tally: &Tally) -> Option<SampleRate> {
    tally.iter().map(|it| it.strays).max().filter(|it| it.is_partial())
}

fn private_values(tally: &Tally) -> u64 {
    tally.iter().fold(0, |sum, it| sum.saturating_add(it.private))
}

fn write_tallies(tallies: &[Tally], out: &mut Writer) {
    let counts = || tallies.iter().flatten();
    let has_samples = counts().any(|it| it.strays.is_partial());
    out.u8(if has_samples { TALLIES_WITH_RATES } else { u8::from(!tallies.is_empty()) });
    out.ints(&tallies.iter().map(|tally| tally.len() as i64).collect::<Vec<_>>());
    out.ints(&counts().map(|it| it.partition.0.into()).collect::<Vec<_>>());
    out.ints(&counts().map(|it| it.private as i64).collect::<Vec<_>>());
    if has_samples {
        out.ints(&counts().map(|it| it.strays.halvings()).collect::<Vec<_>>());
        out.ints(&counts().map(|it| it.unsent as i64).collect::<Vec<_>>());
    }
}

fn read_tallies(groups: usize, input: &mut Reader) -> Result<Vec<Tally>> {
    let form = input.u8()?;
    if form == 0 {
        return Ok(Vec::new());
    }
    let (lengths, malformed) = (input.ints(groups)?, || Error::corrupt("a tally is malformed"));
    let total =
        lengths.iter().try_fold(0usize, |sum, &length| sum.checked_add(length.try_into().ok()?));
    let total = total.ok_or_else(malformed)?;
    let (partitions, counts) = (input.ints(total)?, input.ints(total)?);
    let mut column =
        || if form == TALLIES_WITH_RATES { input.ints(total) } else { Ok(vec![0; total]) };
    let (halvings, unsent) = (column()?, column()?);
    let counted = |at: usize| {
        let strays = SampleRate::of_halvings(halvings[at]).ok_or_else(malformed)?;
        let (partition, private) = (PartitionId(partitions[at] as u32), counts[at] as u64);
        Ok(Counted { partition, private, strays, unsent: unsent[at] as u64 })
    };
    let mut all = (0..total).map(counted);
    lengths.iter().map(|&length| all.by_ref().take(length as usize).collect()).collect()
}
