//! Rewrites a JSON record as the lines of a batch, with the table's names and spellings.

use std::{borrow::Cow, collections::BTreeMap};

use base64::{Engine, prelude::BASE64_STANDARD};
use krafka::ConsumerRecord;
use serde::Deserialize;
use serde_json::{json, value::RawValue};
use tallyfold_model::{ColumnType, TableSpec, time::clock_text};

use super::mapping::{EpochUnit, Mapping, Source};

type Object<'a> = BTreeMap<String, &'a RawValue>;

/// What Kafka Connect's `JsonConverter` writes.
#[derive(Deserialize)]
struct Envelope<'a> {
    schema: Option<ConnectSchema>,
    #[serde(borrow)]
    payload: &'a RawValue,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct ConnectSchema {
    /// What the struct around it calls it.
    field: String,
    /// That of its logical type.
    name: Option<String>,
    parameters: BTreeMap<String, String>,
    fields: Vec<ConnectSchema>,
}

pub struct Rewriter<'a> {
    pub table: &'a TableSpec,
    pub mapping: &'a Mapping,
    /// Whether each object is Kafka Connect's.
    pub has_envelope: bool,
}

impl Rewriter<'_> {
    /// A line for each object in a record's text.
    pub fn lines(&self, record: &ConsumerRecord, text: &[u8]) -> Result<String, String> {
        let mut lines = String::new();
        for value in serde_json::Deserializer::from_slice(text).into_iter::<&RawValue>() {
            let value = value.map_err(bad_json)?;
            let objects = if value.get().starts_with('[') { parsed(value)? } else { vec![value] };
            objects
                .into_iter()
                .try_for_each(|object| self.push_line(record, object, &mut lines))?;
        }
        Ok(lines)
    }

    fn push_line(
        &self,
        record: &ConsumerRecord,
        object: &RawValue,
        lines: &mut String,
    ) -> Result<(), String> {
        let Envelope { schema, payload } = if self.has_envelope {
            parsed(object)?
        } else {
            Envelope { schema: None, payload: object }
        };
        let root = &self.mapping.root;
        let row = within(payload, root)?.filter(|row| row.get() != "null");
        let row: Object =
            parsed(row.ok_or_else(|| format!("it has no row at {:?}", root.join(".")))?)?;
        let mut members = Vec::new();
        for (column, source) in self.mapping.columns(self.table, row.keys().map(String::as_str))? {
            let value = match source {
                Source::Kafka(attribute) => json!(attribute.text(record)?).to_string().into(),
                Source::Path(path) => {
                    let Some(value) =
                        row.get(&path[0]).map_or(Ok(None), |it| within(it, &path[1..]))?
                    else {
                        continue;
                    };
                    let mut steps = root.iter().chain(&path);
                    let declared = schema.as_ref().and_then(|all| {
                        steps
                            .try_fold(all, |it, name| it.fields.iter().find(|it| it.field == *name))
                    });
                    let unit =
                        self.mapping.epoch.filter(|_| column.column_type == ColumnType::Timestamp);
                    spelled(value.get(), declared, unit)
                        .map_err(|why| format!("column {:?}: {why}", column.name))?
                }
            };
            members.push(format!("{}:{}", json!(column.name), value.replace('\n', " ")));
        }
        lines.extend(["{", &members.join(","), "}\n"]);
        Ok(())
    }
}

/// The field at the end of a path, unless one on the way is missing or null.
fn within<'a>(value: &'a RawValue, path: &[String]) -> Result<Option<&'a RawValue>, String> {
    match path {
        [] => Ok(Some(value)),
        _ if value.get() == "null" => Ok(None),
        [first, rest @ ..] => {
            parsed::<Object>(value)?.get(first).map_or(Ok(None), |it| within(it, rest))
        }
    }
}

/// A value as a batch has it, if its logical type or the unit of times calls for another spelling.
fn spelled<'a>(
    value: &'a str,
    declared: Option<&ConnectSchema>,
    unit: Option<EpochUnit>,
) -> Result<Cow<'a, str>, String> {
    use EpochUnit::{Ms, Ns, S, Us};
    let instant = |unit: EpochUnit| unit.instant(value.trim_matches('"'));
    let timestamp = |unit| instant(unit).map(|it| it.to_string());
    let time = |unit| instant(unit).map(|it| clock_text(it.as_microsecond()));
    let name =
        declared.and_then(|it| it.name.as_deref()).filter(|_| value != "null").unwrap_or_default();
    let text = match name
        .strip_prefix("org.apache.kafka.connect.data.")
        .or(name.strip_prefix("io.debezium.time."))
    {
        Some("Timestamp") => timestamp(Ms),
        Some("MicroTimestamp") => timestamp(Us),
        Some("NanoTimestamp") => timestamp(Ns),
        Some("Time") => time(Ms),
        Some("MicroTime") => time(Us),
        Some("NanoTime") => time(Ns),
        Some("Date") => {
            let midnight = value
                .parse::<i32>()
                .ok()
                .and_then(|days| S.instant(&(i64::from(days) * 86_400).to_string()));
            midnight.map(|it| it.strftime("%F").to_string())
        }
        Some("Decimal") => {
            declared.and_then(|it| decimal(value, it.parameters.get("scale")?.parse().ok()?))
        }
        _ => {
            return Ok(unit
                .and_then(timestamp)
                .map_or(value.into(), |text| json!(text).to_string().into()));
        }
    };
    text.map(|text| json!(text).to_string().into()).ok_or_else(|| format!("the value is no {name}"))
}

/// Connect writes a decimal as a number, or as the bytes of its digits in Base64.
fn decimal(value: &str, scale: i16) -> Option<String> {
    let Ok(encoded) = serde_json::from_str::<String>(value) else { return Some(value.into()) };
    let bytes = BASE64_STANDARD.decode(encoded).ok().filter(|it| it.len() <= size_of::<i128>())?;
    let sign = i128::from(*bytes.first()? as i8 >> 7);
    Some(format!(
        "{}e{}",
        bytes.into_iter().fold(sign, |units, byte| units << 8 | i128::from(byte)),
        -i32::from(scale)
    ))
}

fn parsed<'a, T: Deserialize<'a>>(value: &'a RawValue) -> Result<T, String> {
    serde_json::from_str(value.get()).map_err(bad_json)
}

fn bad_json(error: serde_json::Error) -> String {
    format!("bad JSON: {error}")
}
