//! One text for each row, whose bytes sort as an `ORDER BY` of several keys does.

use std::sync::Arc;

use arrow::{
    array::{AsArray, StringBuilder},
    compute::SortOptions,
    datatypes::DataType::{Boolean, Utf8},
    row::{RowConverter, SortField},
};

use super::{Builtin, Call, Evaluated};
use crate::error::bad_value;

/// Each key is followed by two constants: whether it ascends, and whether its NULLs go first.
pub(super) const BUILTINS: &[Builtin] = &[Builtin {
    name: "sort_key",
    types: |given, _| {
        let is_key = |operands: &[_]| matches!(operands, [_, Boolean, Boolean]);
        (!given.is_empty() && given.chunks(3).all(is_key)).then(|| (given.to_vec(), Utf8))
    },
    kernel: sort_key,
}];

fn sort_key(call: &Call) -> Evaluated {
    let flag = |at: usize| match call.operands[at].as_boolean() {
        flag if flag.len() == 1 => Ok(flag.value(0)),
        _ => Err(bad_value("the direction of a sort key must be a constant")),
    };
    let mut fields = Vec::new();
    let mut keys = Vec::new();
    for at in (0..call.operands.len()).step_by(3) {
        let options = SortOptions::new(!flag(at + 1)?, flag(at + 2)?);
        fields.push(SortField::new_with_options(call.operand_type(at).clone(), options));
        keys.push(call.array(at)?);
    }
    let mut texts = StringBuilder::new();
    let mut text = String::new();
    for row in &RowConverter::new(fields)?.convert_columns(&keys)? {
        // UTF-8 keeps the order of code points, so these characters sort as the bytes do.
        text.clear();
        text.extend(row.data().iter().copied().map(char::from));
        texts.append_value(&text);
    }
    Ok(Arc::new(texts.finish()))
}
