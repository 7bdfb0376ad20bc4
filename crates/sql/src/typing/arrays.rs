//! Types the functions that join, search and generate arrays.

use arrow::datatypes::DataType::{self, List};
use datafusion::{
    error::Result,
    logical_expr::{Expr, Operator, lit},
};

use super::{Typer, expr::is_quoted, fold, relabel};
use crate::{
    error::unsupported,
    names::FUNCTIONS,
    scalar, series,
    types::{TIMESTAMP, digits, erased},
};

impl Typer<'_> {
    /// `left || right`, of which at least one is an array. As in PostgreSQL, a quoted constant or NULL
    /// is taken for an array too.
    pub(super) fn joined_arrays(&self, parts: Vec<Expr>) -> Result<Expr> {
        let places = |part: &Expr| match self.type_of(part) {
            Ok(List(item)) => digits(item.data_type()).map(|(_, after)| after),
            _ => None,
        };
        // Each item keeps its own places in PostgreSQL, and here all have the same.
        if places(&parts[0]).zip(places(&parts[1])).is_some_and(|(left, right)| left != right) {
            return Err(unsupported("the arrays around \"||\" have different places; cast one"));
        }
        let arrays = parts.into_iter().map(|part| match self.type_of(&part)? {
            own if matches!(own, List(_) | DataType::Null) || is_quoted(&part) => Ok(part),
            _ => self.call(FUNCTIONS.scalars["make_array"].call(vec![part])).map(fold),
        });
        let arrays = self.unified(arrays.collect::<Result<_>>()?)?;
        let own = self.type_of(&arrays[0])?;
        relabel(self.of_bits("array_cat", arrays)?, &own)
    }

    /// A search for the one item of the first array among those of the second, perhaps by another operator than `=`.
    pub(super) fn search(
        &self,
        name: &str,
        arrays: Vec<Expr>,
        op: Option<Operator>,
    ) -> Result<Expr> {
        let arrays = self.unified(arrays)?.into_iter().map(|array| self.comparable(array));
        let op = op.map(|op| Ok(lit(op.to_string())));
        self.of_bits(name, arrays.chain(op).collect::<Result<_>>()?)
    }

    /// The values of a `generate_series` whose arguments may differ from row to row.
    pub(super) fn series_array(&self, arguments: Vec<Expr>, given: &[DataType]) -> Result<Expr> {
        let series::Types { of, by, shown } = series::Types::of(given)?;
        let wanted = [&of, &of, &by];
        let arguments =
            arguments.into_iter().zip(wanted).map(|(value, to)| self.convert(value, to));
        let mut arguments = arguments.collect::<Result<Vec<_>>>()?;
        if of.is_temporal() {
            let zone = if of == TIMESTAMP { self.session_zone() } else { Default::default() };
            arguments.push(lit(zone.in_expressions()));
        }
        let array =
            relabel(self.of_bits("series_array", arguments)?, &DataType::new_list(of, true))?;
        self.convert(array, &DataType::new_list(shown, true))
    }

    /// A call of a builtin that only moves or compares the bits of its arguments.
    fn of_bits(&self, name: &str, arguments: Vec<Expr>) -> Result<Expr> {
        let plain = |value: Expr| relabel(value.clone(), &erased(&self.type_of(&value)?));
        Ok(fold(scalar::call(name, arguments.into_iter().map(plain).collect::<Result<_>>()?)))
    }
}
