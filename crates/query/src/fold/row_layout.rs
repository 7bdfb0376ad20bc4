//! The columns of rows that wait to be folded.

use arrow::{array::ArrayRef, compute::SortOptions, datatypes::DataType};
use tallyfold_codec::{Expression, Reader, Slice, coded_decimals, spelled_out};
use tallyfold_model::Result;
use tallyfold_sql::SortKey;

use super::{Selection, TextMeter};

/// Each row has its keys, its arguments, and the table's columns that those are computed from. A column that
/// is several of these is there once. All are [coded](tallyfold_codec::coded_text).
pub struct RowLayout {
    expressions: Vec<Expression>,
    types: Vec<DataType>,
    /// The position of each key, and then of each argument.
    pub inputs: Vec<usize>,
    /// The position of each of the table's columns that the selection reads.
    pub sources: Vec<usize>,
    /// The columns from this one on are only sources, and are left out where no rows will be sent.
    width_of_inputs: usize,
}

impl RowLayout {
    /// `inputs` are the selection's outputs, one by one.
    pub fn new(inputs: &[Expression], selection: &Selection) -> Self {
        let (mut expressions, mut types) = (Vec::<Expression>::new(), Vec::new());
        let mut place = |(expression, data_type): (Expression, &DataType)| {
            let column = expression.as_column();
            let known =
                expressions.iter().position(|it| column.is_some() && it.as_column() == column);
            known.unwrap_or_else(|| {
                expressions.push(expression);
                types.push(data_type.clone());
                types.len() - 1
            })
        };
        let inputs = Vec::from_iter(inputs.iter().cloned().zip(&selection.types).map(&mut place));
        let sources = selection.reads.iter().map(|&column| Expression::column(column));
        let sources = sources.zip(selection.input_types()).map(place).collect();
        let width_of_inputs = inputs.iter().max().map_or(0, |last| last + 1);
        Self { expressions, types, inputs, sources, width_of_inputs }
    }

    /// What each column is, with the sources or without.
    pub fn expressions(&self, has_sources: bool) -> &[Expression] {
        &self.expressions[..if has_sources { self.types.len() } else { self.width_of_inputs }]
    }

    /// The order of the keys, if it has arguments for so many states.
    pub fn sort_keys(&self, states: usize) -> Vec<SortKey> {
        self.inputs[..self.inputs.len() - states]
            .iter()
            .map(|&at| (at, SortOptions::default()))
            .collect()
    }

    pub fn types(&self) -> &[DataType] {
        &self.types
    }

    /// The rows of a slice.
    pub fn of_slice(&self, slice: &Slice, has_sources: bool) -> Result<Vec<ArrayRef>> {
        let texts = TextMeter::new(1);
        let column = |(expression, data_type): (&Expression, &DataType)| {
            let column = match data_type {
                DataType::Utf8 => slice.evaluate(expression)?.into_compact()?,
                _ if let Some(decimals) = stored_decimals(slice, expression, data_type) => decimals,
                _ => slice.values(expression)?,
            };
            texts.note(&column).map(|()| column)
        };
        self.expressions(has_sources).iter().zip(&self.types).map(column).collect()
    }

    /// The rows that have these sources, of which there must be any.
    pub fn of_sources(&self, sources: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
        let source = |&column: &usize| {
            let is_it = |&at: &usize| self.expressions[at].as_column() == Some(column);
            &sources[self.sources.iter().position(is_it).expect("the selection reads it")]
        };
        let column = |expression: &Expression| match expression.as_column() {
            Some(column) => Ok(source(&column).clone()),
            None => {
                let operands = expression.columns().iter().map(source).map(spelled_out);
                expression.apply(operands.collect::<Result<_>>()?, sources[0].len())
            }
        };
        self.expressions.iter().map(column).collect()
    }

    /// The rows whose sources [`Selection::write_input`] wrote, unless there are none.
    pub fn read_sources(&self, input: &mut Reader) -> Result<Option<Vec<ArrayRef>>> {
        let rows = input.count()?;
        input.afford(rows, size_of::<i128>() * (self.sources.len() + self.inputs.len()))?;
        let sources = self.sources.iter().map(|&at| input.coded_column(&self.types[at], rows));
        let sources = sources.collect::<Result<Vec<_>>>()?;
        (rows > 0 && !sources.is_empty()).then(|| self.of_sources(&sources)).transpose()
    }
}

/// A column of decimals in the 64 bits that they are stored in. An error is left to the usual way of reading it.
fn stored_decimals(slice: &Slice, expression: &Expression, of: &DataType) -> Option<ArrayRef> {
    coded_decimals(of, || {
        let (values, nulls) = slice.integers(expression.as_column()?).ok()??;
        Some((values.to_vec(), nulls.cloned()))
    })
}
