//! `array_agg` and `string_agg` with an order, done the obvious way: keep every row, and sort at the end.

use std::cmp::Ordering;

use anyhow::Result;
use arrow::{
    array::{ArrayRef, AsArray},
    compute::SortOptions,
    datatypes::{DataType, Field, FieldRef},
};
use datafusion::{
    common::ScalarValue,
    error as fusion,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
        utils::AggregateOrderSensitivity,
    },
};

use crate::{cell::Cell, naive::failed};

/// One of the two functions, with its name and types but none of its code.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct NaiveList(pub AggregateUDF);

impl AggregateUDFImpl for NaiveList {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, given: &[DataType]) -> fusion::Result<DataType> {
        self.0.return_type(given)
    }

    /// With this, DataFusion passes the sort keys after the arguments, and sorts nothing itself.
    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Beneficial
    }

    fn state_fields(&self, args: StateFieldsArgs) -> fusion::Result<Vec<FieldRef>> {
        Ok(vec![Field::new(args.name, DataType::Binary, true).into()])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> fusion::Result<Box<dyn Accumulator>> {
        Ok(Box::new(Collected {
            order: args.order_bys.iter().map(|key| key.options).collect(),
            each_once: args.is_distinct,
            result: args.return_type().clone(),
            rows: Vec::new(),
        }))
    }
}

#[derive(Debug)]
struct Collected {
    order: Vec<SortOptions>,
    each_once: bool,
    result: DataType,
    /// Each is a value, a separator for `string_agg`, and then the sort keys.
    rows: Vec<Vec<Cell>>,
}

fn compare(one: &Cell, other: &Cell, options: SortOptions) -> Ordering {
    let has_null = *one == Cell::Null || *other == Cell::Null;
    let is_reversed = if has_null { options.nulls_first } else { options.descending };
    if is_reversed { other.cmp(one) } else { one.cmp(other) }
}

impl Collected {
    fn finish(&mut self) -> Result<ScalarValue> {
        self.rows.sort_by(|one, other| {
            let keys = one.iter().zip(other).skip(one.len() - self.order.len()).zip(&self.order);
            let each = keys.map(|((one, other), &options)| compare(one, other, options));
            each.fold(Ordering::Equal, Ordering::then).then_with(|| one[0].cmp(&other[0]))
        });
        if self.each_once {
            self.rows.dedup();
        }
        if let DataType::List(item) = &self.result
            && !self.rows.is_empty()
        {
            let items = self.rows.iter().map(|row| row[0].to_scalar(item.data_type()));
            let items = items.collect::<Result<Vec<_>>>()?;
            return Ok(ScalarValue::List(ScalarValue::new_list(&items, item.data_type(), true)));
        }
        let mut joined: Option<String> = None;
        for row in &self.rows {
            match (&mut joined, &row[..]) {
                (None, [Cell::Text(text), ..]) => joined = Some(text.clone()),
                (Some(joined), [Cell::Text(text), Cell::Text(separator), ..]) => {
                    joined.extend([separator.as_str(), text]);
                }
                (Some(joined), [Cell::Text(text), ..]) => joined.push_str(text),
                _ => {}
            }
        }
        Ok(joined.map_or(ScalarValue::Null, ScalarValue::from).cast_to(&self.result)?)
    }
}

impl Accumulator for Collected {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> fusion::Result<()> {
        for row in 0..columns[0].len() {
            let cells = columns.iter().map(|column| Cell::at(column, row));
            let mut cells = cells.collect::<Result<Vec<_>>>().map_err(failed)?;
            if !self.each_once {
                cells[0] = Cell::signed_at(&columns[0], row).map_err(failed)?;
            }
            self.rows.push(cells);
        }
        Ok(())
    }

    fn evaluate(&mut self) -> fusion::Result<ScalarValue> {
        self.finish().map_err(failed)
    }

    fn size(&self) -> usize {
        self.rows.len() * size_of::<Vec<Cell>>()
    }

    fn state(&mut self) -> fusion::Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::Binary(Some(postcard::to_stdvec(&self.rows).map_err(failed)?))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> fusion::Result<()> {
        for bytes in states[0].as_binary::<i32>().iter().flatten() {
            self.rows.extend(postcard::from_bytes::<Vec<Vec<Cell>>>(bytes).map_err(failed)?);
        }
        Ok(())
    }
}
