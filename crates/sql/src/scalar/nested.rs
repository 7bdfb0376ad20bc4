//! Arrays and records. An array has one dimension, and counts from 1.

use std::sync::Arc;

use arrow::{
    array::{
        Array, ArrayRef, AsArray, BooleanArray, Int32Array, ListArray, StringArray, StructArray,
    },
    buffer::OffsetBuffer,
    datatypes::{
        DataType::{self, Boolean, Int32, Int64, List, Struct, Utf8},
        Field, FieldRef, Fields, Int64Type,
    },
};

use super::{Builtin, Call, Evaluated, Typed, convert, output_text, takes};
use crate::{error::bad_value, text::elements};

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "cardinality",
        types: |given, _| array_and(given, &[], Int32),
        kernel: |call| call.by_row::<Int32Array, _>(|row| Ok(Some(items(call, row).len() as i32))),
    },
    // An empty array has no dimensions, and so no length.
    Builtin {
        name: "array_length",
        types: |given, _| array_and(given, &[Int64], Int32),
        kernel: |call| {
            call.by_row::<Int32Array, _>(|row| {
                let length = items(call, row).len() as i32;
                Ok((length > 0 && call.number::<Int64Type>(1, row) == 1).then_some(length))
            })
        },
    },
    Builtin {
        name: "array_to_string",
        types: |given, _| array_and(given, &[Utf8, Utf8][..given.len().clamp(2, 3) - 1], Utf8),
        kernel: array_to_string,
    },
    // `IS NULL` and `IS NOT NULL` of a record, which ask about all of its fields.
    Builtin {
        name: "has_only_nulls",
        types: |given, _| matches!(given, [Struct(_)]).then(|| (given.to_vec(), Boolean)),
        kernel: |call| all_fields(call, true),
    },
    Builtin {
        name: "has_no_nulls",
        types: |given, _| matches!(given, [Struct(_)]).then(|| (given.to_vec(), Boolean)),
        kernel: |call| all_fields(call, false),
    },
];

/// The rule for the types of a function whose first argument is any array.
fn array_and(given: &[DataType], others: &[DataType], result: DataType) -> Option<Typed> {
    let array = given.first().filter(|first| matches!(first, List(_)))?;
    takes(given, &[std::slice::from_ref(array), others].concat(), result)
}

fn items(call: &Call, row: usize) -> ArrayRef {
    let (arrays, at) = call.cell(0, row);
    arrays.as_list::<i32>().value(at)
}

fn array_to_string(call: &Call) -> Evaluated {
    let mut joined = Vec::new();
    for row in 0..call.rows {
        if call.is_null(0, row) || call.is_null(1, row) {
            joined.push(None);
            continue;
        }
        let for_null =
            (call.operands.len() == 3 && !call.is_null(2, row)).then(|| call.text(2, row));
        let texts = output_text(&items(call, row))?;
        let texts: Vec<_> = texts.iter().filter_map(|text| text.or(for_null)).collect();
        joined.push(Some(texts.join(call.text(1, row))));
    }
    Ok(Arc::new(StringArray::from(joined)))
}

/// Whether all the fields of each record are NULL, or whether none is.
fn all_fields(call: &Call, are_null: bool) -> Evaluated {
    let records = call.array(0)?;
    let nulls: Vec<_> = records.as_struct().columns().iter().map(Array::logical_nulls).collect();
    let test = |row| {
        let mut fields = nulls.iter().map(|nulls| nulls.as_ref().is_some_and(|it| it.is_null(row)));
        fields.all(|is_null| (is_null || records.is_null(row)) == are_null)
    };
    Ok(Arc::new((0..call.rows).map(test).collect::<BooleanArray>()))
}

/// Reads texts such as `{1,2}`.
pub(super) fn parse_arrays(texts: &StringArray, item: &FieldRef) -> Evaluated {
    let mut items = Vec::new();
    let mut lengths = Vec::new();
    for text in texts {
        let own = elements(text.unwrap_or("{}")).map_err(|error| bad_value(error.message))?;
        lengths.push(own.len());
        items.extend(own);
    }
    let items = convert(&(Arc::new(StringArray::from(items)) as ArrayRef), item.data_type())?;
    let offsets = OffsetBuffer::from_lengths(lengths);
    Ok(Arc::new(ListArray::try_new(item.clone(), offsets, items, texts.nulls().cloned())?))
}

/// Converts the values, or their items if they are arrays.
pub(super) fn by_items(values: &ArrayRef, convert: impl Fn(&ArrayRef) -> Evaluated) -> Evaluated {
    let Some(arrays) = values.as_list_opt::<i32>() else { return convert(values) };
    let offsets = arrays.value_offsets();
    let start = offsets[0] as usize;
    let items = arrays.values().slice(start, offsets[arrays.len()] as usize - start);
    let items = convert(&items)?;
    let item = Field::new_list_field(items.data_type().clone(), true);
    let offsets = OffsetBuffer::from_lengths(arrays.offsets().lengths());
    Ok(Arc::new(ListArray::try_new(item.into(), offsets, items, arrays.nulls().cloned())?))
}

/// Converts the fields of records, by position.
pub(super) fn convert_records(records: &StructArray, to: &Fields) -> Evaluated {
    let fields = records.columns().iter().zip(to);
    let fields =
        fields.map(|(field, to)| convert(field, to.data_type())).collect::<Evaluated<_>>()?;
    let nulls = records.nulls().cloned();
    Ok(Arc::new(StructArray::try_new_with_length(to.clone(), fields, nulls, records.len())?))
}
