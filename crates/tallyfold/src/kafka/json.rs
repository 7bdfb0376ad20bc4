//! Rewrites a JSON record as the lines of a batch, with the table's names and spellings.

use std::{borrow::Cow, collections::BTreeMap};

use base64::{Engine, prelude::BASE64_STANDARD};
use krafka::ConsumerRecord;
use serde::Deserialize;
use serde_json::{json, value::RawValue};
use tallyfold_model::{ColumnType, TableSpec};

use super::{
    changes::check_is_no_deletion,
    logical::{self, Logical},
    mapping::{EpochUnit, Mapping, Source, has_no_fields},
};
use crate::load::members;

struct Object<'a>(Vec<(String, &'a RawValue)>);

impl<'a> Object<'a> {
    fn of(value: &'a RawValue) -> Result<Self, String> {
        Ok(Self(members(value.get().as_bytes()).ok_or("bad JSON: expected an object")?))
    }

    /// As in a batch, neither of two fields with one name wins.
    fn get(&self, name: &str) -> Result<Option<&'a RawValue>, String> {
        let mut named = self.0.iter().filter(|(it, _)| it == name).map(|&(_, value)| value);
        let first = named.next();
        named.next().map_or(Ok(first), |_| Err(format!("the field {name:?} is given twice")))
    }

    fn at(&self, path: &[String]) -> Result<Option<&'a RawValue>, String> {
        self.get(&path[0])?.map_or(Ok(None), |it| within(it, &path[1..]))
    }

    /// The names in the object at a path, if there is one.
    fn names_at(&self, path: &[String]) -> Option<Vec<String>> {
        let inner = Self::of(self.at(path).ok()??).ok()?;
        Some(inner.0.into_iter().map(|(name, _)| name).collect())
    }
}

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

#[derive(Deserialize)]
struct VariableScaleDecimal<'a> {
    scale: i32,
    #[serde(borrow)]
    value: &'a RawValue,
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
        let row = Object::of(row.ok_or_else(|| format!("it has no row at {:?}", root.join(".")))?)?;
        let fields = row.0.iter().map(|(name, _)| name.as_str());
        let columns = self.mapping.columns(self.table, fields)?;
        check_is_no_deletion(
            &columns,
            |mark, values| matches!(row.at(mark), Ok(Some(it)) if values.contains(&it.get().trim_matches('"'))),
        )?;
        let mut members = Vec::new();
        for (column, source) in columns {
            let value = match source {
                Source::Kafka(attribute) => json!(attribute.text(record)?).to_string().into(),
                Source::Path(path) => {
                    let Some(value) = row.at(&path)? else {
                        self.mapping.check_is_left_out(&path, |outer| row.names_at(outer))?;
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
            let outer = Object::of(value).map_err(|_| has_no_fields(first))?;
            outer.get(first)?.map_or(Ok(None), |it| within(it, rest))
        }
    }
}

/// A value as a batch has it, if its logical type or the unit of times calls for another spelling.
fn spelled<'a>(
    value: &'a str,
    declared: Option<&ConnectSchema>,
    unit: Option<EpochUnit>,
) -> Result<Cow<'a, str>, String> {
    let number = value.trim_matches('"');
    let name =
        declared.and_then(|it| it.name.as_deref()).filter(|_| value != "null").unwrap_or_default();
    let text = match Logical::named(name) {
        Some(Logical::Decimal) => {
            declared.and_then(|it| decimal(value, it.parameters.get("scale")?.parse().ok()?))
        }
        Some(Logical::VariableScaleDecimal) => {
            let parts = serde_json::from_str(value).ok();
            parts.and_then(|VariableScaleDecimal { scale, value }| decimal(value.get(), scale))
        }
        Some(logical) => logical.spell(number),
        None => {
            let instant = unit
                .filter(|_| !is_compact_date(value))
                .and_then(|it| Logical::Timestamp(it).spell(number));
            return Ok(instant.map_or(value.into(), |text| json!(text).to_string().into()));
        }
    };
    text.map(|text| json!(text).to_string().into()).ok_or_else(|| format!("the value is no {name}"))
}

/// Whether it is a text such as `"20260105"`, which is no count since 1970.
fn is_compact_date(value: &str) -> bool {
    value.len() == r#""YYYYMMDD""#.len()
        && chrono::NaiveDate::parse_from_str(value, r#""%Y%m%d""#).is_ok()
}

/// Connect writes a decimal as a number, or as the bytes of its digits in Base64.
fn decimal(value: &str, scale: i32) -> Option<String> {
    let Ok(encoded) = serde_json::from_str::<String>(value) else { return Some(value.into()) };
    logical::decimal(&BASE64_STANDARD.decode(encoded).ok()?, scale)
}

fn parsed<'a, T: Deserialize<'a>>(value: &'a RawValue) -> Result<T, String> {
    serde_json::from_str(value.get()).map_err(bad_json)
}

fn bad_json(error: serde_json::Error) -> String {
    format!("bad JSON: {error}")
}
