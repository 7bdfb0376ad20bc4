//! Our statistics where DataFusion runs them: over aggregated results, and as window functions.
//! They use the same states as the workers, so a sum of sums is as exact as the sums.

use std::fmt;

use arrow::{
    array::{Array, ArrayRef, AsArray, new_empty_array},
    datatypes::DataType,
};
use datafusion::{common::ScalarValue, error::Result, logical_expr::Accumulator};
use tallyfold_codec::{Reader, Writer};
use tallyfold_summary::{States, Statistic};

use crate::error::carry;

/// The state of one group, or of a window frame that only grows.
pub(crate) struct Summarised {
    statistic: Statistic,
    input: DataType,
    state: States,
}

impl Summarised {
    pub(crate) fn new(statistic: &Statistic, input: &DataType) -> Result<Self> {
        let mut state = States::new(statistic.kind(), input).map_err(carry)?;
        state.resize(1);
        Ok(Self { statistic: statistic.clone(), input: input.clone(), state })
    }

    /// Takes in all that another of the same statistic has seen.
    pub(crate) fn absorb(&mut self, other: &Self) -> Result<()> {
        self.state.merge(&other.state, &[(0, 0)]).map_err(carry)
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
        for bytes in states[0].as_binary::<i32>().iter().flatten() {
            let other =
                States::decode(self.statistic.kind(), &self.input, 1, &mut Reader::new(bytes));
            other.and_then(|other| self.state.merge(&other, &[(0, 0)])).map_err(carry)?;
        }
        Ok(())
    }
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
