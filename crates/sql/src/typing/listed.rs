//! Long `IN` lists of constants, which become one [test by hash](crate::listed).

use std::sync::Arc;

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
    types::is_numeric,
};

impl Typer<'_> {
    /// Types the arguments of [`crate::syntax::LISTED_ROWS`]: for each field an `IN` list of its distinct
    /// constants, and then a text that gives each row as positions in those lists.
    pub(super) fn listed_rows(&self, mut arguments: Vec<Expr>) -> Result<Expr> {
        let Some(Expr::Literal(ScalarValue::Utf8(Some(codes)), _)) = arguments.pop() else {
            return internal_err!("a list of rows lacks its positions");
        };
        let (mut values, mut constants) = (Vec::new(), Vec::new());
        for argument in arguments {
            let Expr::InList(field) = argument else { return internal_err!("a field has no list") };
            let typed = [*field.expr].into_iter().chain(field.list).map(|it| self.typed(it));
            let mut comparable = self.comparable_list(typed.collect::<Result<_>>()?)?;
            values.push(comparable.remove(0));
            constants.push(comparable);
        }
        let codes = Vec::from_iter(codes.split(' ').filter_map(|it| it.parse::<usize>().ok()));
        let rows = codes.chunks(values.len()).map(|row| {
            Vec::from_iter(row.iter().zip(&constants).map(|(&code, distinct)| &distinct[code]))
        });
        self.among_rows(values, rows)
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
