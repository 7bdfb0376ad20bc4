//! A compiled `WHERE`.
//!
//! Most conjuncts compare a column with a constant. That cannot fail and takes about a nanosecond a
//! row, so each is tried on every row and the masks are joined. DataFusion's `AND` would instead
//! copy the rows that are left after each, which costs several times what it spares.

use std::sync::Arc;

use arrow::{
    array::{Array, AsArray, BooleanArray, RecordBatch, StringArray},
    buffer::BooleanBuffer,
    datatypes::{DataType, SchemaRef},
};
use datafusion::{
    logical_expr::{BinaryExpr, Expr, Operator, utils::conjunction},
    physical_expr::PhysicalExpr,
    scalar::ScalarValue,
};
use tallyfold_model::Result;
use tallyfold_sql::Planner;

use super::selection::evaluate;
use crate::error::OrModelError;

/// Text up to this long is compared as one number.
const WORD_BYTES: usize = size_of::<u128>();

pub struct Filter(Vec<Test>);

enum Test {
    /// The column at this position is this short text.
    Word(usize, String),
    Any(Arc<dyn PhysicalExpr>),
}

impl Filter {
    pub fn compile(planner: &Planner, schema: &SchemaRef, conjuncts: &[Expr]) -> Result<Self> {
        let any = |expr: &Expr| planner.compile(expr, schema).map(Test::Any);
        // One that can fail may be guarded by those before it.
        let Some(parts) = conjuncts.iter().map(comparison).collect::<Option<Vec<_>>>() else {
            let whole = conjunction(conjuncts.to_vec());
            return whole.iter().map(any).collect::<Result<_>>().map(Self);
        };
        let test = |(conjunct, (column, operator, value)): (_, (_, _, &ScalarValue))| {
            let at = schema.index_of(column).or_model()?;
            match (schema.field(at).data_type(), operator, value) {
                (DataType::Utf8, Operator::Eq, ScalarValue::Utf8(Some(word)))
                    if word.len() <= WORD_BYTES =>
                {
                    Ok(Test::Word(at, word.clone()))
                }
                _ => any(conjunct),
            }
        };
        conjuncts.iter().zip(parts).map(test).collect::<Result<_>>().map(Self)
    }

    /// Which rows pass, or `None` if all do.
    pub fn mask(&self, batch: &RecordBatch) -> Result<Option<BooleanArray>> {
        let mut passing = BooleanBuffer::new_set(batch.num_rows());
        for test in &self.0 {
            let truths = match test {
                Test::Word(at, word) => equals(batch.column(*at).as_string(), word),
                Test::Any(expr) => evaluate(expr, batch)?.as_boolean().clone(),
            };
            passing = &passing & truths.values();
            if let Some(known) = truths.nulls() {
                passing = &passing & known.inner();
            }
        }
        Ok((passing.count_set_bits() < passing.len()).then(|| passing.into()))
    }
}

fn comparison(conjunct: &Expr) -> Option<(&str, Operator, &ScalarValue)> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = conjunct else { return None };
    match (&**left, op, &**right) {
        (Expr::Column(column), Eq | NotEq | Lt | LtEq | Gt | GtEq, Expr::Literal(value, _)) => {
            Some((&column.name, *op, value))
        }
        _ => None,
    }
}

/// Without a branch that depends on the row: which rows match is seldom predictable.
fn equals(column: &StringArray, word: &str) -> BooleanArray {
    let number = |bytes: &[u8]| match bytes.first_chunk() {
        Some(&chunk) => u128::from_le_bytes(chunk),
        None => bytes.iter().rev().fold(0, |number, &byte| number << 8 | u128::from(byte)),
    };
    let (wanted, counts) = (number(word.as_bytes()), number(&[u8::MAX; WORD_BYTES][..word.len()]));
    let (ends, bytes) = (column.value_offsets(), column.value_data());
    let truths = BooleanBuffer::collect_bool(column.len(), |row| {
        let (start, end) = (ends[row] as usize, ends[row + 1] as usize);
        (end - start == word.len()) & (number(&bytes[start..]) & counts == wanted)
    });
    BooleanArray::new(truths, column.nulls().cloned())
}

#[cfg(test)]
mod tests {
    use arrow::compute::kernels::cmp::eq;

    use super::*;

    #[test]
    fn words_are_compared_as_arrow_compares_them() {
        let words = ["", "a", "a\0", "ab", "ba", "夜", "sixteen bytes ..", "sixteen bytes .!", "a"];
        let others = [None, Some("sixteen bytes ..and more")];
        let column = StringArray::from_iter(others.into_iter().chain(words.map(Some)));
        for (word, from) in words.into_iter().flat_map(|word| [(word, 0), (word, 3)]) {
            let column = column.slice(from, column.len() - from);
            assert_eq!(equals(&column, word), eq(&column, &StringArray::new_scalar(word)).unwrap());
        }
    }
}
