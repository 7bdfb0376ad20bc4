//! Reads Avro records, framed as a schema registry's clients write them: a zero byte, the id of a schema, and one value.

mod items;
mod shape;

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, StringArray, StructArray},
    compute::{CastOptions, cast, cast_with_options, is_null, nullif},
    datatypes::{
        DECIMAL256_MAX_PRECISION, DataType, Decimal256Type, Int32Type, Int64Type, TimeUnit,
    },
    error::ArrowError,
    util::display::FormatOptions,
};
use arrow_avro::{
    reader::{Decoder, ReaderBuilder},
    schema::{AvroSchema, Fingerprint, FingerprintAlgorithm, SchemaStore},
};
use krafka::ConsumerRecord;
use tallyfold_model::{ColumnType, TableSpec};

use self::{items::Items, shape::Shape};
use super::{
    changes::check_is_no_deletion,
    logical::{Logical, decimal},
    mapping::{Mapping, Source, has_no_fields},
    registry::framed,
};

const OR_FAIL: CastOptions = CastOptions { safe: false, format_options: FormatOptions::new() };

/// A schema whose values can be read.
pub struct Schema {
    id: u32,
    text: String,
    shape: Arc<Shape>,
}

impl Schema {
    pub fn new(id: u32, text: String) -> Result<Self, String> {
        let shape = Shape::of(&text).ok_or("it refers to itself, or is malformed")?;
        let schema = Self { id, text, shape };
        schema.decoder(1).map_err(|error| error.to_string())?;
        Ok(schema)
    }

    /// One for so many values.
    fn decoder(&self, values: usize) -> Result<Decoder, ArrowError> {
        let mut store = SchemaStore::new_with_type(FingerprintAlgorithm::Id);
        store.set(Fingerprint::Id(self.id), AvroSchema::new(self.text.clone()))?;
        ReaderBuilder::new().with_writer_schema_store(store).with_batch_size(values).build_decoder()
    }
}

/// The rows of some records that have one schema, with the names of the table's columns.
pub fn rows(
    records: &[ConsumerRecord],
    schema: &Schema,
    table: &TableSpec,
    mapping: &Mapping,
) -> Result<RecordBatch, String> {
    let mut decoder = schema.decoder(records.len()).map_err(bad_avro)?;
    for (at, record) in records.iter().enumerate() {
        let value = record.value.as_deref().unwrap_or_default();
        // A value that is cut short would otherwise go on in the next record.
        if !framed(value).is_some_and(|(_, rest)| schema.shape.fits(rest))
            || decoder.decode(value).map_err(bad_avro)? != value.len()
            || decoder.capacity() != records.len() - at - 1
        {
            return Err(bad_avro(format_args!("it is not one value of the schema {}", schema.id)));
        }
    }
    let values = decoder.flush().map_err(bad_avro)?.ok_or("it has no value")?;
    let rows = within(Arc::new(StructArray::from(values)), &mapping.root)?
        .filter(|it| it.null_count() == 0);
    let fields = rows.as_ref().and_then(|it| it.as_struct_opt()).map(StructArray::column_names);
    let (rows, fields) = rows
        .as_ref()
        .zip(fields)
        .ok_or_else(|| format!("it has no row at {:?}", mapping.root.join(".")))?;
    let sources = mapping.columns(table, fields.into_iter())?;
    check_is_no_deletion(&sources, |mark, values| {
        let marks = within(rows.clone(), mark).ok().flatten();
        marks.and_then(|it| cast(&it, &DataType::Utf8).ok()).is_some_and(|texts| {
            texts.as_string::<i32>().iter().flatten().any(|it| values.contains(&it))
        })
    })?;
    let items = Items::of(rows.clone(), mapping)?.ok_or_else(|| mapping.lacks_items())?;
    let mut columns = Vec::new();
    for (column, source) in sources {
        let values = match &source {
            Source::Kafka(attribute) => Arc::new(
                records.iter().map(|it| attribute.text(it)).collect::<Result<StringArray, _>>()?,
            ),
            Source::Path(path) => {
                let Some(values) = items.field(path)? else {
                    mapping.check_is_left_out(path, |outer| names_in(items.field(outer).ok()??))?;
                    continue;
                };
                let mut steps = mapping.root.iter().chain(path);
                let shape = steps.try_fold(&*schema.shape, |outer, name| outer.field(name));
                let values = converted(
                    values,
                    shape,
                    column.column_type,
                    mapping.epoch.map(|it| it.arrow()),
                );
                match mapping.inputs.contains(&column.name) {
                    true => values.and_then(|it| cast_with_options(&it, &DataType::Utf8, &OR_FAIL)),
                    false => values,
                }
                .map_err(bad_avro)?
            }
        };
        columns.push((
            &column.name,
            items.for_each_row(values, source.path().unwrap_or_default())?,
            true,
        ));
    }
    RecordBatch::try_from_iter_with_nullable(columns).map_err(bad_avro)
}

/// The field at the end of a path, unless the schema lacks it. It is NULL wherever one on the way is.
fn within(outer: ArrayRef, path: &[String]) -> Result<Option<ArrayRef>, String> {
    let Some((name, rest)) = path.split_first() else { return Ok(Some(outer)) };
    if outer.data_type().is_null() {
        return Ok(None);
    }
    let fields = outer.as_struct_opt().ok_or_else(|| has_no_fields(name))?;
    match fields.column_by_name(name) {
        None => Ok(None),
        Some(inner) if outer.null_count() == 0 => within(inner.clone(), rest),
        Some(inner) => {
            within(is_null(&outer).and_then(|it| nullif(inner, &it)).map_err(bad_avro)?, rest)
        }
    }
}

/// The names of some values' fields, if they are records.
fn names_in(values: ArrayRef) -> Option<Vec<String>> {
    Some(values.as_struct_opt()?.column_names().into_iter().map(String::from).collect())
}

/// Makes the conversions that an Arrow batch would not be given.
fn converted(
    values: ArrayRef,
    shape: Option<&Shape>,
    to: ColumnType,
    epoch: Option<TimeUnit>,
) -> Result<ArrayRef, ArrowError> {
    if let Some(scale) = shape.and_then(|it| it.scale) {
        return with_scale(values, scale);
    }
    match shape.and_then(|it| it.logical) {
        logical
            if values.data_type().is_binary()
                && (logical == Some(Logical::Decimal) || to.arrow().is_numeric()) =>
        {
            let why = "bytes are a number only if their type is a decimal with a scale";
            return Err(ArrowError::CastError(why.into()));
        }
        Some(Logical::VariableScaleDecimal) => {
            return spelled(&values, |at| variable_decimal(&values, at));
        }
        Some(logical) if values.data_type().is_integer() && !to.arrow().is_numeric() => {
            let numbers = cast(&values, &DataType::Int64)?;
            let numbers = numbers.as_primitive::<Int64Type>();
            return spelled(&values, |at| logical.spell(&numbers.value(at).to_string()));
        }
        _ => {}
    }
    match (values.data_type(), to, epoch) {
        (DataType::Int32 | DataType::Int64, ColumnType::Timestamp, Some(unit)) => {
            cast(&cast(&values, &DataType::Int64)?, &DataType::Timestamp(unit, None))
        }
        (DataType::Time32(_) | DataType::Time64(_), ..) => cast(&values, &DataType::Utf8),
        (DataType::FixedSizeBinary(16), ColumnType::Text, _)
            if shape.is_some_and(|it| it.is_uuid) =>
        {
            let text = |bytes| uuid::Uuid::from_slice(bytes).ok().map(|it| it.to_string());
            Ok(Arc::new(StringArray::from_iter(
                values.as_fixed_size_binary().iter().map(|it| it.and_then(text)),
            )))
        }
        (DataType::FixedSizeBinary(_), ..) => cast(&values, &DataType::Binary),
        _ => Ok(values),
    }
}

/// The library gives the bare bytes of a decimal without a `logicalType`, and takes a scale that it
/// cannot read for 0.
fn with_scale(values: ArrayRef, scale: i32) -> Result<ArrayRef, ArrowError> {
    match values.data_type() {
        DataType::Binary | DataType::FixedSizeBinary(_) => {
            let bytes = cast(&values, &DataType::Binary)?;
            spelled(&values, |at| decimal(bytes.as_binary::<i32>().value(at), scale))
        }
        DataType::Decimal128(_, 0) | DataType::Decimal256(_, 0) if scale != 0 => {
            let units = cast(&values, &DataType::Decimal256(DECIMAL256_MAX_PRECISION, 0))?;
            let units = units.as_primitive::<Decimal256Type>();
            spelled(&values, |at| decimal(&units.value(at).to_be_bytes(), scale))
        }
        _ => Ok(values),
    }
}

/// The text for each value that is not NULL, by its position.
fn spelled(
    values: &ArrayRef,
    text: impl Fn(usize) -> Option<String>,
) -> Result<ArrayRef, ArrowError> {
    let misfit = || ArrowError::CastError("a value does not fit its logical type".into());
    let texts = (0..values.len())
        .map(|at| values.is_valid(at).then(|| text(at).ok_or_else(misfit)).transpose());
    Ok(Arc::new(texts.collect::<Result<StringArray, _>>()?))
}

fn variable_decimal(values: &ArrayRef, at: usize) -> Option<String> {
    let parts = values.as_struct_opt()?;
    let scales = parts.column_by_name("scale")?.as_primitive_opt::<Int32Type>()?;
    decimal(parts.column_by_name("value")?.as_binary_opt::<i32>()?.value(at), scales.value(at))
}

fn bad_avro(error: impl std::fmt::Display) -> String {
    format!("bad Avro: {error}")
}

#[cfg(test)]
mod tests {
    use arrow::util::display::array_value_to_string;
    use tallyfold_model::Column;

    use super::*;

    #[test]
    fn a_decimal_has_its_scale_however_that_is_declared() {
        let column_type = ColumnType::Decimal { precision: 12, scale: 2 };
        let kwh = Column { name: "kwh".into(), column_type, nullable: true };
        let table = TableSpec::plain("t", vec![kwh]);
        let read = |annotations: &str| {
            let field = format!(r#"{{"name": "kwh", "type": {{"type": "bytes", {annotations}}}}}"#);
            let schema = format!(r#"{{"type": "record", "name": "R", "fields": [{field}]}}"#);
            let units_12345 = Some(b"\0\0\0\0\x01\x04\x30\x39"[..].into());
            let record = ConsumerRecord::new("topic", 0, 0, None, units_12345);
            let rows = rows(&[record], &Schema::new(1, schema).ok()?, &table, &Mapping::default());
            let rows = tallyfold_ingest::conform(&table, &rows.ok()?, 0).ok()?;
            array_value_to_string(rows.column(0), 0).ok()
        };
        let avros = r#""logicalType": "decimal", "precision": 9"#;
        let connects = r#""connect.name": "org.apache.kafka.connect.data.Decimal""#;
        for (annotations, expected) in [
            (format!(r#"{avros}, "scale": 2"#), Some("123.45")),
            (format!(r#"{avros}, "scale": "2""#), Some("123.45")),
            (format!(r#"{avros}, "scale": -1"#), Some("123450.00")),
            (format!(r#"{connects}, "connect.parameters": {{"scale": "2"}}"#), Some("123.45")),
            (avros.into(), Some("12345.00")),
            (format!(r#"{avros}, "scale": 2.5"#), None),
            (r#""doc": "no decimal""#.into(), None),
            (connects.into(), None),
        ] {
            assert_eq!(read(&annotations).as_deref(), expected, "{annotations}");
        }
    }
}
