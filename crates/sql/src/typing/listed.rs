//! Long `IN` lists of constants, which become one [test by hash](crate::listed).

use std::{collections::BTreeMap, sync::Arc};

use arrow::datatypes::DataType;
use datafusion::{
    common::{ScalarValue, internal_err},
    error::Result,
    logical_expr::{Expr, utils::conjunction},
};
use tallyfold_model::ColumnType;

use super::{Typer, compare::any_of, fold};
use crate::{
    RowSet,
    error::carry,
    listed::{Listed, Nulls},
    types::{digits, is_numeric},
};

/// One field of a list of rows.
struct ListedField {
    /// The value, in each form in which it is compared.
    forms: Vec<Expr>,
    /// The distinct constants, each after the position of the form that it is compared with.
    constants: Vec<(usize, Expr)>,
}

impl Typer<'_> {
    /// Types the arguments of [`crate::syntax::LISTED_ROWS`]: for each field an `IN` list of its distinct
    /// constants, and then a text that gives each row as positions in those lists.
    pub(super) fn listed_rows(&self, mut arguments: Vec<Expr>) -> Result<Expr> {
        let Some(Expr::Literal(ScalarValue::Utf8(Some(codes)), _)) = arguments.pop() else {
            return internal_err!("a list of rows lacks its positions");
        };
        let mut fields = Vec::new();
        for argument in arguments {
            let Expr::InList(field) = argument else { return internal_err!("a field has no list") };
            let constants = field.list.into_iter().map(|it| self.typed(it));
            fields.push(
                self.listed_field(self.typed(*field.expr)?, constants.collect::<Result<_>>()?)?,
            );
        }
        let codes = Vec::from_iter(codes.split(' ').filter_map(|it| it.parse::<usize>().ok()));
        let mut sets = BTreeMap::<Vec<usize>, Vec<Vec<&Expr>>>::new();
        for row in codes.chunks(fields.len()) {
            let items = row.iter().zip(&fields).map(|(&code, field)| &field.constants[code]);
            let (forms, row) = items.map(|(form, constant)| (*form, constant)).unzip();
            sets.entry(forms).or_default().push(row);
        }
        let tests = sets.into_iter().map(|(forms, rows)| {
            let values = forms.iter().zip(&fields).map(|(&form, field)| field.forms[form].clone());
            self.among_rows(values.collect(), rows.into_iter())
        });
        Ok(any_of(tests.collect::<Result<_>>()?))
    }

    /// PostgreSQL compares each row by its own types, so only constants that are compared alike share one.
    fn listed_field(&self, value: Expr, constants: Vec<Expr>) -> Result<ListedField> {
        let mut field =
            ListedField { forms: Vec::new(), constants: vec![Default::default(); constants.len()] };
        let mut by_type = BTreeMap::<DataType, (Vec<usize>, Vec<Expr>)>::new();
        for (code, constant) in constants.into_iter().enumerate() {
            // Exact numbers compare alike, whatever their digits.
            let own = self.type_of(&constant)?;
            let own = if digits(&own).is_some() { DataType::Int64 } else { own };
            let (codes, list) =
                by_type.entry(own).or_insert_with(|| (Vec::new(), vec![value.clone()]));
            codes.push(code);
            list.push(constant);
        }
        for (form, (codes, list)) in by_type.into_values().enumerate() {
            let mut comparable = self.comparable_list(list)?.into_iter();
            field.forms.extend(comparable.next());
            for (code, constant) in codes.into_iter().zip(comparable) {
                field.constants[code] = (form, constant);
            }
        }
        Ok(field)
    }

    /// Whether some values equal one of at least one row of constants of the same types.
    pub(super) fn among_rows<'e>(
        &self,
        values: Vec<Expr>,
        rows: impl Iterator<Item = Vec<&'e Expr>>,
    ) -> Result<Expr> {
        let is_stored_type = |value: &Expr| {
            let stored = |own| {
                ColumnType::from_arrow(&own)
                    .is_some_and(|it| it.arrow() == own && !is_numeric(&own))
            };
            self.type_of(value).is_ok_and(stored)
        };
        let can_hash = values.iter().all(is_stored_type);
        let is_plain = |item: &&Expr| item.as_literal().is_some_and(|it| !it.is_null());
        let (plain, others): (Vec<_>, Vec<_>) =
            rows.partition(|row| can_hash && row.iter().all(is_plain));
        let mut tests = Vec::new();
        if !plain.is_empty() {
            let column = |at: usize| {
                ScalarValue::iter_to_array(
                    plain.iter().filter_map(|row| row[at].as_literal().cloned()),
                )
            };
            let columns = (0..values.len()).map(column).collect::<Result<Vec<_>>>()?;
            let listed =
                Listed::new(Arc::new(RowSet::new(&columns).map_err(carry)?), Nulls::AreUnknown);
            let conjuncts = listed.conjuncts(values.clone(), &Vec::from_iter(0..values.len()))?;
            tests.extend(conjunction(conjuncts.into_iter().map(fold)));
        }
        for row in others {
            let pairs = values.iter().zip(row);
            tests.extend(conjunction(
                pairs.map(|(value, item)| fold(value.clone().eq(item.clone()))),
            ));
        }
        Ok(any_of(tests))
    }
}
