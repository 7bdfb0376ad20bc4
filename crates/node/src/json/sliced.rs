//! Large rows as JSON, a slice at a time.
//!
//! One text may expand to six times its size. Written in one go, it would take seconds in which
//! nothing can stop the work, and all of it would be in memory at once.

use arrow::array::RecordBatch;
use bytes::Bytes;
use serde_json::Value;
use tallyfold_model::Result;

use super::{
    kinds::Kinds,
    text,
    value::{unwritable, values},
};

const SLICE_BYTES: usize = 64 << 10;

/// Gives the same bytes as [`super::value::rows`]. It holds what is left to write, the next last.
pub struct SlicedRows(Vec<Token>);

enum Token {
    Sign(&'static str),
    Value(Value),
    /// A text, and how many of its bytes have been written.
    Text(String, usize),
}

impl SlicedRows {
    pub fn of(batch: &RecordBatch, kinds: &Kinds) -> Result<Self> {
        let columns = kinds.columns(batch)?.iter().map(values).collect::<Result<Vec<_>, _>>();
        let mut columns = columns.map_err(unwritable)?;
        let mut tokens = Vec::new();
        for _ in 0..batch.num_rows() {
            let last_row = columns.iter_mut().filter_map(Vec::pop).collect();
            tokens.extend([Token::Value(last_row), Token::Sign(",")]);
        }
        Ok(Self(tokens))
    }

    fn write(&mut self, token: Token, out: &mut String) {
        let Self(left) = self;
        match token {
            Token::Sign(sign) => *out += sign,
            Token::Text(whole, start) if start < whole.len() => {
                let end = whole.ceil_char_boundary(start + SLICE_BYTES);
                let quoted = text(&&whole[start..end]);
                *out += &quoted[1..quoted.len() - 1];
                left.push(Token::Text(whole, end));
            }
            Token::Text(..) => out.push('"'),
            Token::Value(Value::String(whole)) => {
                left.extend([Token::Text(whole, 0), Token::Sign("\"")]);
            }
            Token::Value(Value::Array(items)) => {
                left.push(Token::Sign("]"));
                for (at, item) in items.into_iter().enumerate().rev() {
                    left.push(Token::Value(item));
                    left.extend((at > 0).then_some(Token::Sign(",")));
                }
                out.push('[');
            }
            Token::Value(Value::Object(fields)) => {
                left.push(Token::Sign("}"));
                for (at, (name, value)) in fields.into_iter().enumerate().rev() {
                    left.extend([Token::Value(value), Token::Sign(":"), Token::Value(name.into())]);
                    left.extend((at > 0).then_some(Token::Sign(",")));
                }
                out.push('{');
            }
            Token::Value(short) => *out += &text(&short),
        }
    }
}

impl Iterator for SlicedRows {
    type Item = Bytes;

    fn next(&mut self) -> Option<Bytes> {
        let mut out = String::new();
        while out.len() < SLICE_BYTES
            && let Some(token) = self.0.pop()
        {
            self.write(token, &mut out);
        }
        (!out.is_empty()).then(|| out.into())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::{
        array::{ArrayRef, Int64Array, ListArray, StringArray, StructArray},
        datatypes::Int32Type,
    };
    use tallyfold_sql::OutputColumn;

    use super::*;

    #[test]
    fn the_slices_are_short_and_add_up_to_the_rows() {
        let long = "é\u{1}\"".repeat(300_000);
        let texts: ArrayRef = Arc::new(StringArray::from(vec![Some(&*long), Some(""), None]));
        let numbers: ArrayRef = Arc::new(Int64Array::from(vec![Some(i64::MIN), None, Some(0)]));
        let lists = [Some(vec![Some(1), None]), Some(Vec::new()), None];
        let lists = Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists));
        let records = StructArray::try_from(vec![("t", texts.clone()), ("n", numbers.clone())]);
        let columns = [texts, numbers, lists, Arc::new(records.unwrap())];
        let batch = RecordBatch::try_from_iter(columns.map(|column| ("c", column))).unwrap();

        let column = |it: &ArrayRef| {
            let (data_type, sql_type) = (it.data_type().clone(), it.data_type().clone());
            OutputColumn { data_type, sql_type, ..OutputColumn::of_text("c") }
        };
        let kinds = Kinds::of(batch.columns().iter().map(column).collect());
        let slices = Vec::from_iter(SlicedRows::of(&batch, &kinds).unwrap());
        assert!(slices.iter().all(|slice| slice.len() < 8 * SLICE_BYTES));
        assert!(slices.concat() == crate::json::value::rows(&batch, &kinds).unwrap().all());
    }
}
