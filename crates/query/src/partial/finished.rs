//! Groups that one partition holds all of. They travel as a few numbers, and are never merged.
//!
//! Each statistic goes in whichever form is smaller. A set, a sketch or a histogram is finished
//! where it is. But n, Σx and Σx² take about six bytes, and the sum, mean and variance that come of
//! them twenty, so those are finished at the gateway.
//!
//! Under a pushdown a group may stop being needed, or start, without a row of its own having
//! changed. So a partition then sends all its needed groups each time, and they replace all that it
//! sent.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, Int64Array, RecordBatch},
    compute::concat_batches,
    datatypes::{DataType, FieldRef},
};
use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{PartitionId, Result};
use tallyfold_summary::{Kind, States};

use crate::{
    error::OrModelError,
    fold::{Cells, Merge, RowFolding, Selection, StateColumn, batch_of},
    plan::GroupPlan,
    slice::Slice,
};

/// So few groups are sent whole whatever their size, since slices would hardly be smaller.
const FEW_GROUPS: usize = 64;
const GROUPS_MEASURED_AT_ONCE: usize = 1024;
/// A pushdown chooses among groups in pieces whose texts take about so much.
const MOST_SPELLED_BYTES: usize = 8 << 20;

fn travels_as_state((kind, input): &(Kind, DataType)) -> bool {
    matches!(kind, Kind::Sum | Kind::Moments) && *input != DataType::Float64
}

/// Some groups of a worker's cells, which must hold all the rows of each. Those that have no more
/// than `most_rows` go last, as those rows.
pub fn write(
    plan: &GroupPlan,
    cells: &Cells,
    groups: &[usize],
    most_rows: u32,
    by: PartitionId,
    mut out: Writer,
) -> Result<Bytes> {
    let (small, groups) =
        &groups.iter().partition::<Vec<_>, _>(|&&it| cells.is_small(it, most_rows));
    if plan.pushdown.is_some() {
        out.varint(by.0.into());
    }
    out.varint(groups.len() as u64);
    cells.keys().columns(groups)?.iter().try_for_each(|column| out.column(column))?;
    for (states, _) in
        cells.states().iter().zip(&plan.types.states).filter(|(_, it)| travels_as_state(it))
    {
        states.summaries().encode(groups, &mut out);
    }
    for (nth, (_, state)) in plan.grouping.statistics.iter().enumerate() {
        if !travels_as_state(&plan.types.states[*state]) {
            out.column(&statistic(plan, cells, groups, nth)?)?;
        }
    }
    if !small.is_empty() {
        Selection::write_input(&cells.rows_of(small)?, &mut out)?;
    }
    Ok(out.into_bytes().into())
}

/// The keys and the statistics of some groups of a worker's cells.
pub fn rows(plan: &GroupPlan, cells: &Cells, groups: &[usize]) -> Result<RecordBatch> {
    let keys = cells.keys().columns(groups)?.into_iter().map(Ok);
    let statistics =
        (0..plan.grouping.statistics.len()).map(|nth| statistic(plan, cells, groups, nth));
    batch_of(&plan.finished, keys.chain(statistics).collect::<Result<_>>()?, groups.len())
}

/// The plan's nth statistic of some groups, as far as these cells know them.
pub fn statistic(
    plan: &GroupPlan,
    cells: &Cells,
    groups: &[usize],
    nth: usize,
) -> Result<ArrayRef> {
    let (statistic, state) = &plan.grouping.statistics[nth];
    match &cells.states()[*state] {
        StateColumn::Summaries(states) => states.finish(statistic, groups),
        StateColumn::Members(members) => {
            let counts = groups.iter().map(|&group| members.of(group).len() as i64);
            Ok(Arc::new(Int64Array::from_iter_values(counts)))
        }
    }
}

/// The positions in `groups` of those that the plan's pushdown keeps.
pub fn needed(plan: &GroupPlan, cells: &Cells, groups: &[usize]) -> Result<Vec<usize>> {
    let Some(pushdown) = &plan.pushdown else { return Ok((0..groups.len()).collect()) };
    let choose = |positions: &[usize]| {
        let groups = Vec::from_iter(positions.iter().map(|&at| groups[at]));
        let keys = cells.keys().columns(&groups)?;
        let chosen = pushdown.choose(groups.len(), |at| match keys.get(at) {
            Some(key) => Ok(key.clone()),
            None => statistic(plan, cells, &groups, at - keys.len()),
        });
        chosen.map(|chosen| Vec::from_iter(chosen.into_iter().map(|at| positions[at])))
    };
    let positions = Vec::from_iter(0..groups.len());
    let sizes = spelled_bytes(plan, cells, groups)?;
    let (mut kept, mut start, mut bytes) = (Vec::new(), 0, 0);
    let mut ends = Vec::new();
    for (at, size) in sizes.into_iter().enumerate() {
        if bytes >= MOST_SPELLED_BYTES {
            ends.push(at);
            bytes = 0;
        }
        bytes += size;
    }
    for end in ends.into_iter().chain([groups.len()]) {
        let piece = &positions[std::mem::replace(&mut start, end)..end];
        match pushdown.has_limit() {
            true => kept = choose(&[&kept, piece].concat())?,
            false => kept.extend(choose(piece)?),
        }
    }
    Ok(kept)
}

/// What each of some groups takes once it has its own copy of its texts, or nothing if there are no texts. Cells and
/// messages hold a shared text once, so their sizes do not show that. No sample would do: a few long texts may
/// outweigh all the others.
pub fn spelled_bytes(plan: &GroupPlan, cells: &Cells, groups: &[usize]) -> Result<Vec<usize>> {
    let is_text = |field: &FieldRef| *field.data_type() == DataType::Utf8;
    if groups.len() <= FEW_GROUPS || !plan.finished.fields().iter().any(is_text) {
        return Ok(Vec::new());
    }
    let mut sizes = cells.keys().text_bytes(groups);
    let statistics = &plan.finished.fields()[plan.types.keys.len()..];
    if !statistics.iter().any(is_text) {
        return Ok(sizes);
    }
    let (small, folded): (Vec<_>, Vec<_>) =
        (0..groups.len()).partition(|&at| cells.is_small(groups[at], u32::MAX));
    let groups_at = |positions: &[usize]| Vec::from_iter(positions.iter().map(|&at| groups[at]));
    let rows = cells.rows_of(&groups_at(&small))?;
    let texts = rows.iter().filter_map(|column| column.as_string_opt::<i32>());
    let row_bytes: usize = texts.flatten().flatten().map(str::len).sum();
    small.iter().for_each(|&at| sizes[at] += row_bytes.div_ceil(small.len()));
    for nth in (0..statistics.len()).filter(|&nth| is_text(&statistics[nth])) {
        for positions in folded.chunks(GROUPS_MEASURED_AT_ONCE) {
            let texts = statistic(plan, cells, &groups_at(positions), nth)?;
            for (&at, text) in
                positions.iter().zip(texts.as_string_opt::<i32>().into_iter().flatten())
            {
                sizes[at] += text.map_or(0, str::len);
            }
        }
    }
    Ok(sizes)
}

/// Forgets what was written under a pushdown and has since been replaced.
pub fn keep_latest(written: &mut Vec<Bytes>) -> Result<()> {
    let by_partition = written.drain(..).map(|groups| Ok((Reader::new(&groups).varint()?, groups)));
    let mut latest = BTreeMap::new();
    latest.extend(by_partition.collect::<Result<Vec<_>>>()?);
    written.extend(latest.into_values());
    Ok(())
}

pub fn read(plan: &GroupPlan, mut input: Reader) -> Result<RecordBatch> {
    if plan.pushdown.is_some() {
        input.varint()?;
    }
    let count = input.count()?;
    let keys = plan.types.keys.iter().map(|key| input.column(key, count));
    let mut columns = keys.collect::<Result<Vec<ArrayRef>>>()?;
    let states = plan.types.states.iter().map(|state @ (kind, of)| {
        travels_as_state(state).then(|| States::decode(*kind, of, count, &mut input)).transpose()
    });
    let (states, groups) = (states.collect::<Result<Vec<_>>>()?, (0..count).collect::<Vec<_>>());
    for (statistic, state) in &plan.grouping.statistics {
        columns.push(match &states[*state] {
            Some(states) => states.finish(statistic, &groups)?,
            None => input.column(plan.finished.field(columns.len()).data_type(), count)?,
        });
    }
    let mut rows = batch_of(&plan.finished, columns, count)?;
    if input.remaining() > 0
        && let Some(small) = plan.rows.read_sources(&mut input)?
    {
        let small = finish_rows(plan, small)?;
        rows = concat_batches(&plan.finished, [&rows, &small]).or_model()?;
    }
    input.finish().map(|()| rows)
}

/// The groups of which these are all the rows.
fn finish_rows(plan: &GroupPlan, rows: Vec<ArrayRef>) -> Result<RecordBatch> {
    let (empty, mut merge) = (|| Cells::new(&plan.types, |_| false), Merge::default());
    merge.add_rows(rows);
    let (cells, _) = merge.finish(empty, &RowFolding::plain(&plan.rows), &Slice::ALL)?;
    let groups: Vec<usize> = (0..cells.keys().len()).collect();
    let statistics =
        (0..plan.grouping.statistics.len()).map(|nth| statistic(plan, &cells, &groups, nth));
    let columns = cells.keys().columns(&groups)?.into_iter().map(Ok).chain(statistics);
    batch_of(&plan.finished, columns.collect::<Result<_>>()?, groups.len())
}
