//! Groups that one partition holds all of. They travel as a few numbers, and are never merged.
//!
//! Each statistic goes in whichever form is smaller. A set, a sketch or a histogram is finished
//! where it is. But n, Σx and Σx² take about six bytes, and the sum, mean and variance that come of
//! them twenty, so those are finished at the gateway.

use arrow::{
    array::{ArrayRef, RecordBatch},
    datatypes::DataType,
};
use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;
use tallyfold_summary::{Kind, States};

use crate::{
    fold::{Cells, StateColumn, batch_of},
    plan::GroupPlan,
};

fn travels_as_state((kind, input): &(Kind, DataType)) -> bool {
    matches!(kind, Kind::Sum | Kind::Moments) && *input != DataType::Float64
}

/// Some groups of a worker's cells, which must hold all the rows of each.
pub fn write(plan: &GroupPlan, cells: &Cells, groups: &[usize]) -> Result<Bytes> {
    let mut out = Writer::new();
    out.varint(groups.len() as u64);
    cells.keys().columns(groups)?.iter().try_for_each(|column| out.column(column))?;
    for (states, _) in
        cells.states().iter().zip(&plan.types.states).filter(|(_, it)| travels_as_state(it))
    {
        states.summaries().encode(groups, &mut out);
    }
    for (statistic, state) in &plan.grouping.statistics {
        match &cells.states()[*state] {
            _ if travels_as_state(&plan.types.states[*state]) => {}
            StateColumn::Summaries(states) => out.column(&states.finish(statistic, groups)?)?,
            StateColumn::Members(members) => {
                let counts = groups.iter().map(|&group| members.of(group).len() as i64);
                out.column(&arrow::array::Int64Array::from_iter_values(counts))?;
            }
        }
    }
    Ok(out.into_bytes().into())
}

pub fn read(plan: &GroupPlan, mut input: Reader) -> Result<RecordBatch> {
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
    input.finish()?;
    batch_of(&plan.finished, columns, count)
}
