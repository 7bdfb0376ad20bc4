//! The aggregate that finishes what `preaggregation` began.
//!
//! `combine(state, value, repeats)` merges each row's state, and adds its value so many times. Either
//! may be NULL. The value's type is that of the statistic's argument.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray},
    compute::filter,
    datatypes::{DataType, Field, FieldRef, Int64Type},
};
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};
use tallyfold_summary::Statistic;

use crate::{accumulator::Summarised, error::carry, scalar};

pub(crate) fn combine(statistic: &Statistic, state: Expr, value: Expr, repeats: Expr) -> Expr {
    AggregateUDF::from(Combine(statistic.clone())).call(vec![state, value, repeats])
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Combine(Statistic);

impl AggregateUDFImpl for Combine {
    fn name(&self) -> &str {
        "combine"
    }

    fn signature(&self) -> &Signature {
        &scalar::ANY_ARGUMENTS
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        self.0.result_type(&given[1]).map_err(carry)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Arc::new(Field::new(args.name, DataType::Binary, true))])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let whole = Summarised::new(&self.0, args.expr_fields[1].data_type())?;
        Ok(Box::new(Combining { statistic: self.0.clone(), whole }))
    }
}

#[derive(Debug)]
struct Combining {
    statistic: Statistic,
    whole: Summarised,
}

impl Combining {
    /// Goes through the bits of the repeats from the highest, doubling the state at each.
    fn add_repeatedly(&mut self, values: &ArrayRef, repeats: &[i64]) -> Result<()> {
        let highest = repeats.iter().max().map_or(0, |most| most.max(&1).ilog2());
        if highest == 0 || self.statistic.kind().ignores_repeats() {
            return self.whole.update_batch(std::slice::from_ref(values));
        }
        let mut sum = Summarised::new(&self.statistic, values.data_type())?;
        for bit in (0..=highest).rev() {
            let half = sum;
            sum = Summarised::new(&self.statistic, values.data_type())?;
            sum.absorb(&half)?;
            sum.absorb(&half)?;
            let has_bit =
                BooleanArray::from_iter(repeats.iter().map(|it| Some(it >> bit & 1 == 1)));
            sum.update_batch(&[filter(values, &has_bit)?])?;
        }
        self.whole.absorb(&sum)
    }
}

impl Accumulator for Combining {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.whole.merge_batch(&columns[..1])?;
        if columns[1].logical_null_count() == columns[1].len() {
            return Ok(());
        }
        self.add_repeatedly(&columns[1], columns[2].as_primitive::<Int64Type>().values())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.whole.evaluate()
    }

    fn size(&self) -> usize {
        self.whole.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.whole.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.whole.merge_batch(states)
    }
}
