//! Folds a shard's rows into cells, for a query or for a rollup.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use tallyfold_codec::{Condition, Expression, Tile};
use tallyfold_model::{Error, Result, Span, TimeSpan};
use tallyfold_store::{Morsels, Scan, ShardReader};
use tallyfold_summary::Kind;

use super::{AggregationBypass, dictionary::KeyDictionary};
use crate::{
    fold::{Argument, Cells, RowFolding, Selected, TEXT_BYTES_A_SLICE, Tail, TextMeter, TileFold},
    plan::{GroupPlan, Plan},
};

/// A group with more rows than this is never smaller as rows: for each state of a fixed size, and for
/// each that holds values.
const TAIL_ROWS_PER_STATE: [u32; 2] = [16, 4096];

/// A grouping, as one worker runs it on one shard.
#[derive(Clone)]
pub struct Folder {
    pub plan: Arc<GroupPlan>,
    /// For each state, the key dictionary whose numbers it is kept in, if it is.
    pub dictionaries: Vec<Option<Arc<KeyDictionary>>>,
    /// What each state is given of a tile. A scan so numbers a block's series once for all its tiles.
    pub arguments: Arc<[Expression]>,
    /// Unless this is `Never`, its cells have a tail.
    pub aggregation_bypass: AggregationBypass,
}

impl Folder {
    pub fn new(groups: &Arc<GroupPlan>, dictionaries: Vec<Option<Arc<KeyDictionary>>>) -> Self {
        let numbered =
            |(value, dictionary): (&Expression, &Option<Arc<KeyDictionary>>)| match dictionary
                .clone()
            {
                Some(dictionary) => value.mapped(move |values| dictionary.numbers(values)),
                None => value.clone(),
            };
        let values = groups.inputs[groups.types.keys.len()..].iter();
        let arguments = values.zip(&dictionaries).map(numbered).collect();
        let (plan, aggregation_bypass) = (groups.clone(), AggregationBypass::Never);
        Self { plan, dictionaries, arguments, aggregation_bypass }
    }

    pub fn empty(&self) -> Result<Cells> {
        let cells = Cells::new(&self.plan.types, |state| self.dictionaries[state].is_some())?;
        // A row that was sent in the place of one set's group would count in every set.
        let has_tail = self.aggregation_bypass != AggregationBypass::Never
            && !self.plan.selection.reads.is_empty()
            && self.plan.sets.is_empty();
        let mut cells = if has_tail { cells.with_tail() } else { cells };
        if self.aggregation_bypass == AggregationBypass::Measured {
            let rows_of =
                |(kind, _): &(Kind, _)| TAIL_ROWS_PER_STATE[usize::from(kind.holds_values())];
            cells.limit_tail(self.plan.types.states.iter().map(rows_of).sum::<u32>().max(1))?;
        }
        Ok(cells)
    }

    /// An empty table that keeps no more rows of a group than the other has come to.
    pub fn empty_like(&self, other: &Cells) -> Result<Cells> {
        let mut cells = self.empty()?;
        cells.limit_tail(other.tail().map_or(0, Tail::most_rows)).map(|()| cells)
    }

    /// Whether the other's cells can be merged with this one's.
    pub fn numbers_like(&self, other: &Self) -> bool {
        self.dictionaries
            .iter()
            .zip(&other.dictionaries)
            .all(|(ours, theirs)| is_same(ours, theirs))
    }

    /// Folds some or all of a tile's rows, and grows by no more than `most_rows` rows could make it.
    pub fn add(&self, cells: &mut Cells, tile: &mut Tile, most_rows: usize) -> Result<()> {
        let GroupPlan { inputs, types, sets, passes, selection, .. } = &*self.plan;
        if selection.makes_pairs() {
            return Err(Error::met_a_bug());
        }
        let Some(pass) = passes.get(tile.pass()) else {
            return self.add_by(&inputs[..types.keys.len()], 1, cells, tile, most_rows);
        };
        if let [_] = pass.sets[..] {
            self.add_by(&pass.keys, 1, cells, tile, most_rows)?;
        } else {
            // Each of these groups may begin one in every set. Where they are few, one merge serves
            // several slices.
            let most_groups = most_rows.div_ceil(pass.sets.len());
            let mut finest = self.empty()?;
            for _ in &pass.sets {
                self.add_by(&pass.keys, pass.sets.len(), &mut finest, tile, most_groups)?;
                let is_large = finest.heap_bytes() > TEXT_BYTES_A_SLICE / pass.sets.len();
                if tile.is_finished() || is_large || finest.keys().len() > most_groups / 2 {
                    break;
                }
            }
            sets.merge(pass, &finest, cells)?;
        }
        if tile.is_finished() && tile.pass() + 1 < passes.len() {
            tile.rewind();
        }
        Ok(())
    }

    fn add_by(
        &self,
        keys: &[Expression],
        sets: usize,
        cells: &mut Cells,
        tile: &mut Tile,
        most_rows: usize,
    ) -> Result<()> {
        let GroupPlan { types, selection, ranked_columns, .. } = &*self.plan;
        let states = self.arguments.iter().zip(&types.states).zip(ranked_columns);
        let arguments = states.map(|((value, &(kind, _)), &ranked_columns)| Argument {
            ranked_columns,
            kind,
            value,
        });
        let fold = TileFold {
            keys,
            arguments: arguments.collect(),
            tail_columns: &selection.reads,
            texts: TextMeter::new(sets),
        };
        fold.add(cells, tile, most_rows)
    }

    /// Folds rows in the plan's layout.
    pub fn add_rows(&self, cells: &mut Cells, rows: &[ArrayRef]) -> Result<()> {
        let numbered = &|state, values| self.numbered(state, values);
        RowFolding { layout: &self.plan.rows, numbered }.add(cells, rows).map(drop)
    }

    /// Some values as the state at this position takes them.
    pub fn numbered(&self, state: usize, values: ArrayRef) -> Result<ArrayRef> {
        self.dictionaries[state].as_ref().map_or(Ok(values.clone()), |it| it.numbers(&values))
    }

    /// What its cells take of some rows that have passed the filter: their keys, then their arguments.
    pub fn inputs_of(&self, passed: &RecordBatch) -> Result<Vec<ArrayRef>> {
        self.inputs(self.plan.selection.apply(passed)?.columns)
    }

    /// Folds a batch of [pairs](crate::fold::Selection::for_each_pair), which [`Self::add`] cannot make.
    pub fn add_pairs(&self, cells: &mut Cells, pairs: Selected) -> Result<()> {
        let columns = self.inputs(pairs.columns)?;
        let (keys, arguments) = columns.split_at(self.plan.types.keys.len());
        self.plan.sets.for_each(keys, |keys| cells.add(&[keys, arguments].concat(), &[]).map(drop))
    }

    fn inputs(&self, mut columns: Vec<ArrayRef>) -> Result<Vec<ArrayRef>> {
        let arguments = &mut columns[self.plan.types.keys.len()..];
        for (state, values) in arguments.iter_mut().enumerate() {
            *values = self.numbered(state, values.clone())?;
        }
        Ok(columns)
    }
}

pub fn is_same(one: &Option<Arc<KeyDictionary>>, other: &Option<Arc<KeyDictionary>>) -> bool {
    one.as_ref().map(Arc::as_ptr) == other.as_ref().map(Arc::as_ptr)
}

/// The rows of some batches that pass a plan's filter, with the columns that it reads: all of them, or
/// only those whose time also lies in `part`.
pub fn rows_for(plan: &Plan, reader: &ShardReader, span: Span, part: Option<TimeSpan>) -> Morsels {
    let times = plan.region.times.into_iter().chain(part).reduce(TimeSpan::intersection);
    rows_during(plan, reader, span, times)
}

/// The rows that would pass it if these times took the place of its window.
pub fn rows_during(
    plan: &Plan,
    reader: &ShardReader,
    span: Span,
    times: Option<TimeSpan>,
) -> Morsels {
    let (scan, conditions) = scan_of(plan, span, times);
    reader.scan_where(scan, &plan.table.spec.arrow_schema(), conditions)
}

/// What the store must be asked for those rows.
pub fn scan_of(plan: &Plan, span: Span, times: Option<TimeSpan>) -> (Scan, Vec<Condition>) {
    let (keys, spec) = (plan.region.keys.clone(), &plan.table.spec);
    let scan = Scan { span, times, keys, columns: plan.selection.reads.clone() };
    let window = spec.time_column.zip(times).map(|(column, times)| {
        Condition::during(&spec.columns[column].column_type.arrow(), column, times)
    });
    (scan, window.into_iter().chain(plan.conditions.iter().cloned()).collect())
}
