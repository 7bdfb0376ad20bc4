//! The aggregate that finishes what `preaggregation` began.
//!
//! `combine(state, value, repeats)` merges each row's state, and adds its value so many times. Either
//! may be NULL. The value's type is that of the statistic's argument.

use std::{collections::BTreeSet, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, UInt64Array},
    compute::take,
    datatypes::{DataType, Field, FieldRef, Int64Type},
};
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, GroupsAccumulator, Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};
use tallyfold_summary::{States, Statistic};

use crate::{
    accumulator::{Grouped, Summarised},
    error::carry,
    scalar,
};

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
        Ok(Box::new(Combining(Summarised::new(&self.0, args.expr_fields[1].data_type())?)))
    }

    /// DataFusion would otherwise keep an accumulator for each group, and count so little of their memory
    /// that it spills too late.
    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(
        &self,
        args: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Combining(Grouped::new(&self.0, args.expr_fields[1].data_type())?)))
    }
}

#[derive(Debug)]
struct Combining<Whole>(Whole);

/// Adds each value that is not NULL to its group, so many times. It goes through the bits of the repeats from
/// the highest, doubling the states at each.
fn add_repeatedly(
    states: &mut States,
    groups: &[usize],
    values: &ArrayRef,
    repeats: &ArrayRef,
) -> Result<()> {
    let repeats = repeats.as_primitive::<Int64Type>().values();
    let nulls = values.logical_nulls();
    let rows = Vec::from_iter(
        (0..values.len()).filter(|&row| nulls.as_ref().is_none_or(|it| it.is_valid(row))),
    );
    let add = |states: &mut States,
               rows: &[usize],
               group_of: &dyn Fn(usize) -> usize|
     -> Result<()> {
        let taken =
            take(values, &UInt64Array::from_iter_values(rows.iter().map(|&it| it as u64)), None)?;
        states
            .add(&Vec::from_iter(rows.iter().map(|&row| group_of(groups[row]))), &taken)
            .map_err(carry)
    };
    let Some(highest) = rows.iter().map(|&row| repeats[row].max(1).ilog2()).max() else {
        return Ok(());
    };
    if highest == 0 || states.kind().ignores_repeats() {
        return add(states, &rows, &|group| group);
    }
    let touched = Vec::from_iter(BTreeSet::from_iter(rows.iter().map(|&row| groups[row])));
    let each_to_itself = Vec::from_iter((0..touched.len()).zip(0..));
    let mut sums: Option<States> = None;
    for bit in (0..=highest).rev() {
        let mut doubled = States::new(states.kind(), values.data_type()).map_err(carry)?;
        doubled.resize(touched.len());
        for halves in sums.iter().chain(&sums) {
            doubled.merge(halves, &each_to_itself).map_err(carry)?;
        }
        let with_bit =
            Vec::from_iter(rows.iter().copied().filter(|&row| repeats[row] >> bit & 1 == 1));
        add(&mut doubled, &with_bit, &|group| touched.partition_point(|&it| it < group))?;
        sums = Some(doubled);
    }
    let pairs = Vec::from_iter(touched.into_iter().enumerate());
    sums.map_or(Ok(()), |sums| states.merge(&sums, &pairs).map_err(carry))
}

impl Accumulator for Combining<Summarised> {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(&columns[..1])?;
        add_repeatedly(&mut self.0.state, &vec![0; columns[1].len()], &columns[1], &columns[2])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.0.evaluate()
    }

    fn size(&self) -> usize {
        self.0.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.0.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states)
    }
}

/// No call of `combine` has a `FILTER`, so all rows are wanted.
impl GroupsAccumulator for Combining<Grouped> {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        _: Option<&BooleanArray>,
        all_groups: usize,
    ) -> Result<()> {
        self.0.merge_batch(&columns[..1], groups, all_groups)?;
        add_repeatedly(&mut self.0.states, groups, &columns[1], &columns[2])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        self.0.evaluate(emit_to)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        self.0.state(emit_to)
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        all_groups: usize,
    ) -> Result<()> {
        self.0.merge_batch(states, groups, all_groups)
    }

    fn convert_to_state(
        &self,
        columns: &[ArrayRef],
        _: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let (mut each, rows) = (Self(self.0.emptied()?), columns[0].len());
        each.update_batch(columns, &Vec::from_iter(0..rows), None, rows)?;
        each.state(EmitTo::All)
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}

#[cfg(test)]
mod tests {
    use arrow::{
        array::{BinaryArray, Int64Array},
        datatypes::Schema,
    };
    use datafusion::physical_expr::{aggregate::AggregateExprBuilder, expressions::col};

    use super::*;

    #[test]
    fn many_groups_share_one_accumulator_that_knows_its_size() {
        const GROUPS: usize = 10_000;
        let fields =
            [("state", DataType::Binary), ("value", DataType::Int64), ("repeats", DataType::Int64)];
        let schema = Schema::new(fields.map(|(name, of)| Field::new(name, of, true)).to_vec());
        let arguments = ["state", "value", "repeats"].map(|name| col(name, &schema).unwrap());
        let call = AggregateExprBuilder::new(
            AggregateUDF::from(Combine(Statistic::Count)).into(),
            arguments.into(),
        );
        let call = call.schema(schema.into()).alias("count").build().unwrap();
        assert!(call.groups_accumulator_supported());

        let rows = || 0..2 * GROUPS as i64;
        let values = Int64Array::from_iter(rows().map(|row| (row % 7 > 0).then_some(row)));
        let repeats = Int64Array::from_iter_values(rows().map(|row| 1 + row % 11));
        let columns: [ArrayRef; 3] =
            [Arc::new(BinaryArray::new_null(2 * GROUPS)), Arc::new(values), Arc::new(repeats)];
        let mut counts = call.create_groups_accumulator().unwrap();
        let groups = Vec::from_iter(rows().map(|row| row as usize % GROUPS));
        counts.update_batch(&columns, &groups, None, GROUPS).unwrap();
        assert!((8 * GROUPS..32 * GROUPS).contains(&counts.size()));

        let of_row = |row: i64| if row % 7 > 0 { 1 + row % 11 } else { 0 };
        let due = (0..GROUPS as i64).map(|group| of_row(group) + of_row(group + GROUPS as i64));
        let found = counts.evaluate(EmitTo::All).unwrap();
        assert!(found.as_primitive::<Int64Type>().values().iter().copied().eq(due));
    }
}
