//! Whether a column has one value throughout, as a batch's time or its place often has.
//!
//! Bytes that equal themselves shifted by one value are all that value. So one comparison of memory
//! decides it, at a small part of the cost of comparing rows.

use arrow::array::{Array, AsArray};

/// Whether it has rows, and all are the same value. It may say no where that is hard to tell: of
/// NULLs, and of types that have no fixed width, apart from text.
pub fn is_uniform(column: &dyn Array) -> bool {
    let repeats = |bytes: &[u8], width: usize| bytes[width..] == bytes[..bytes.len() - width];
    if column.is_empty() || column.null_count() > 0 {
        return false;
    }
    if let Some(text) = column.as_string_opt::<i32>() {
        let (ends, width) = (text.value_offsets(), text.value_length(0));
        let bytes = &text.value_data()[ends[0] as usize..ends[text.len()] as usize];
        let unevenness =
            || ends.iter().zip(&ends[1..]).fold(0, |any, (a, z)| any | (z - a) ^ width);
        return repeats(bytes, width as usize) && unevenness() == 0;
    }
    column.data_type().primitive_width().is_some_and(|width| {
        let data = column.to_data();
        repeats(&data.buffers()[0][data.offset() * width..][..data.len() * width], width)
    })
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int32Array, StringArray};

    use super::*;

    #[test]
    fn only_equal_values_are_uniform() {
        let words = ["", "a", "aa", "ab", "b"];
        for code in 0..words.len().pow(4) {
            let picks: [_; 4] = std::array::from_fn(|at| code / 5usize.pow(at as u32) % 5);
            let text = StringArray::from_iter_values(picks.map(|pick| words[pick]));
            let numbers = Int32Array::from_iter(picks.map(|it| (it > 0).then_some(it as i32 - 1)));
            let are_equal = picks[1] == picks[2] && picks[2] == picks[3];
            assert_eq!(is_uniform(&text.slice(1, 3)), are_equal);
            assert_eq!(is_uniform(&numbers.slice(1, 3)), are_equal && picks[1] > 0);
        }
    }
}
