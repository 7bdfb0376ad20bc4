//! Our statistics where DataFusion runs them: over aggregated results, and as window functions.
//! They use the same states as the workers, so a sum of sums is as exact as the sums.

use std::{fmt, mem};

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, new_empty_array},
    compute::filter,
    datatypes::DataType,
};
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{Accumulator, EmitTo, GroupsAccumulator},
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_summary::{States, Statistic};

use crate::error::carry;

/// The state of one group, or of a window frame that only grows.
pub(crate) struct Summarised {
    statistic: Statistic,
    input: DataType,
    pub(crate) state: States,
}

impl Summarised {
    pub(crate) fn new(statistic: &Statistic, input: &DataType) -> Result<Self> {
        let mut state = States::new(statistic.kind(), input).map_err(carry)?;
        state.resize(1);
        Ok(Self { statistic: statistic.clone(), input: input.clone(), state })
    }

    pub(crate) fn sliding(self) -> Sliding {
        Sliding { frame: new_empty_array(&self.input), statistic: self.statistic }
    }
}

impl fmt::Debug for Summarised {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} of {}", self.statistic, self.input)
    }
}

impl Accumulator for Summarised {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.state.add(&vec![0; values[0].len()], &values[0]).map_err(carry)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.state.finish(&self.statistic, &[0]).map_err(carry)?, 0)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.state.heap_bytes()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let mut writer = Writer::new();
        self.state.encode(&[0], &mut writer);
        Ok(vec![ScalarValue::Binary(Some(writer.into_bytes()))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let mut encoded = states[0].as_binary::<i32>().iter().flatten();
        encoded.try_for_each(|bytes| merge_encoded(&mut self.state, &self.input, 0, bytes))
    }
}

/// The states of all the groups of an aggregate.
pub(crate) struct Grouped {
    statistic: Statistic,
    input: DataType,
    pub(crate) states: States,
}

impl Grouped {
    pub(crate) fn new(statistic: &Statistic, input: &DataType) -> Result<Self> {
        let states = States::new(statistic.kind(), input).map_err(carry)?;
        Ok(Self { statistic: statistic.clone(), input: input.clone(), states })
    }

    /// One of the same statistic without any group.
    pub(crate) fn emptied(&self) -> Result<Self> {
        Self::new(&self.statistic, &self.input)
    }

    /// A statistic of the first groups, which it then forgets.
    fn emit(&mut self, statistic: &Statistic, emit_to: EmitTo) -> Result<ArrayRef> {
        let empty = self.emptied()?.states;
        let all = mem::replace(&mut self.states, empty);
        let count = if let EmitTo::First(count) = emit_to { count } else { all.len() };
        self.states.resize(all.len() - count);
        self.states.merge(&all, &Vec::from_iter((count..all.len()).zip(0..))).map_err(carry)?;
        all.finish(statistic, &Vec::from_iter(0..count)).map_err(carry)
    }
}

impl GroupsAccumulator for Grouped {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        wanted: Option<&BooleanArray>,
        all_groups: usize,
    ) -> Result<()> {
        self.states.resize(all_groups);
        let Some(wanted) = wanted else {
            return self.states.add(groups, &values[0]).map_err(carry);
        };
        let groups = groups.iter().zip(wanted).filter(|(_, it)| *it == Some(true));
        let groups = Vec::from_iter(groups.map(|(&group, _)| group));
        self.states.add(&groups, &filter(&values[0], wanted)?).map_err(carry)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        self.emit(&self.statistic.clone(), emit_to)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.emit(&Statistic::State(self.statistic.kind()), emit_to)?])
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        all_groups: usize,
    ) -> Result<()> {
        self.states.resize(all_groups);
        for (bytes, &group) in states[0].as_binary::<i32>().iter().zip(groups) {
            bytes.map_or(Ok(()), |bytes| {
                merge_encoded(&mut self.states, &self.input, group, bytes)
            })?;
        }
        Ok(())
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        wanted: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let (mut each, rows) = (self.emptied()?, values[0].len());
        each.update_batch(values, &Vec::from_iter(0..rows), wanted, rows)?;
        each.state(EmitTo::All)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.states.heap_bytes()
    }
}

fn merge_encoded(states: &mut States, input: &DataType, group: usize, bytes: &[u8]) -> Result<()> {
    let other = States::decode(states.kind(), input, 1, &mut Reader::new(bytes));
    other.and_then(|other| states.merge(&other, &[(0, group)])).map_err(carry)
}

/// A window frame that loses rows too. A state cannot forget, so each frame is summarised anew.
#[derive(Debug)]
pub(crate) struct Sliding {
    statistic: Statistic,
    frame: ArrayRef,
}

impl Sliding {
    fn summarised(&self) -> Result<Summarised> {
        let mut summarised = Summarised::new(&self.statistic, self.frame.data_type())?;
        summarised.update_batch(std::slice::from_ref(&self.frame))?;
        Ok(summarised)
    }
}

impl Accumulator for Sliding {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.frame = arrow::compute::concat(&[&self.frame, &values[0]])?;
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, oldest: &[ArrayRef]) -> Result<()> {
        let gone = oldest[0].len().min(self.frame.len());
        self.frame = self.frame.slice(gone, self.frame.len() - gone);
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.summarised()?.evaluate()
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.frame.get_array_memory_size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.summarised()?.state()
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        datafusion::common::internal_err!("window frames are never merged")
    }
}
