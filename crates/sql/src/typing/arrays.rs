//! Types the functions that cast, join, search and generate arrays.

use arrow::datatypes::DataType::{self, List};
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{Expr, Operator, lit},
};

use super::{Typer, expr::is_quoted, fold, quantifiers::items_of, relabel, tiny::too_small};
use crate::{
    error::unsupported,
    names::FUNCTIONS,
    parameters, scalar, series,
    types::{TIMESTAMP, digits, erased, holds, is_wall_clock},
};

impl Typer<'_> {
    /// A written cast to an array of dates, times or intervals. Only single values are converted by the session's zone.
    pub(super) fn cast_to_times(&self, array: Expr, item: &DataType) -> Result<Expr> {
        let to = DataType::new_list(item.clone(), true);
        let array = parameters::note_conversion(array, &to);
        let from = self.type_of(&array)?;
        match &array {
            _ if from == to => Ok(array),
            Expr::Literal(constant, _) => self.by_items(constant, &to, |it| self.convert(it, item)),
            // Once it is typed, such a cast would heed the offsets in the texts.
            _ if is_wall_clock(item) && holds(&from, DataType::is_string) => Err(unsupported(
                "an array of computed texts cannot be cast to TIMESTAMP[]; cast its items",
            )),
            _ => self.convert(array, &to),
        }
    }

    /// A cast to plain `NUMERIC[]`. Quoted numbers keep just the places that they have, and others get those of `to`.
    pub(super) fn cast_to_numerics(&self, array: Expr, to: &DataType) -> Result<Expr> {
        match parameters::note_conversion(array, to) {
            Expr::Literal(constant, _) if holds(&constant.data_type(), DataType::is_string) => self
                .by_items(&constant, to, |text| {
                    let number = self.call(scalar::call("numeric", vec![text]))?;
                    if self.type_of(&number)?.is_floating() { Err(too_small()) } else { Ok(number) }
                }),
            array => self.convert(array, to),
        }
    }

    /// A constant array with a cast of each item. If it has only NULLs, or is one, it gets the type `to`.
    fn by_items(
        &self,
        array: &ScalarValue,
        to: &DataType,
        cast: impl Fn(Expr) -> Result<Expr>,
    ) -> Result<Expr> {
        let Some(items) = items_of(array)?.filter(|_| !array.is_null()) else {
            return Ok(lit(ScalarValue::try_from(to)?));
        };
        let is_null = |item: &Expr| item.as_literal().is_some_and(ScalarValue::is_null);
        if items.iter().all(is_null) {
            let List(item) = to else { unreachable!("the cast gives arrays") };
            let nulls = vec![ScalarValue::try_from(item.data_type())?; items.len()];
            return Ok(lit(ScalarValue::List(ScalarValue::new_list_nullable(
                &nulls,
                item.data_type(),
            ))));
        }
        let items = items.into_iter().map(|item| match is_null(&item) {
            true => Ok(lit(ScalarValue::Null)),
            false => cast(item).map(fold),
        });
        self.call(FUNCTIONS.scalars["make_array"].call(items.collect::<Result<_>>()?)).map(fold)
    }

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
