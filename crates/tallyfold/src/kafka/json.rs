//! Rewrites a JSON record as the lines of a batch, with the table's names and spellings.

use std::{borrow::Cow, collections::BTreeMap};

use base64::{Engine, prelude::BASE64_STANDARD};
use krafka::ConsumerRecord;
use serde::Deserialize;
use serde_json::{json, value::RawValue};
use tallyfold_model::{Column, ColumnType, TableSpec};

use super::{
    changes::check_is_no_deletion,
    logical::{self, Logical},
    mapping::{EpochUnit, Mapping, Source, check_size, has_no_fields},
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

    fn names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(name, _)| name.as_str())
    }
}

/// A row in the making: the record's object, and then the item that it has of each field on the unnested path.
struct Row<'a> {
    mapping: &'a Mapping,
    /// Each value, with its fields if it has any.
    levels: Vec<(&'a RawValue, Option<Object<'a>>)>,
}

impl<'a> Row<'a> {
    fn at(&self, path: &[String]) -> Result<Option<&'a RawValue>, String> {
        let depth = self.mapping.unnested_depth(path).min(self.levels.len() - 1);
        match (&self.levels[depth], &path[depth..]) {
            ((_, Some(object)), rest @ [_, ..]) => object.at(rest),
            ((value, _), rest) => within(value, rest),
        }
    }

    /// The names in the object at a path, if there is one.
    fn names_at(&self, path: &[String]) -> Option<Vec<String>> {
        Some(Object::of(self.at(path).ok()??).ok()?.names().map(String::from).collect())
    }

    /// Calls `take` with each row that has the items so far.
    fn for_each(
        &mut self,
        table: &TableSpec,
        take: &mut impl FnMut(&Self) -> Result<(), String>,
    ) -> Result<(), String> {
        let depth = self.levels.len() - 1;
        let Some(name) = self.mapping.unnest.get(depth) else { return take(self) };
        let outer = match &self.levels[depth] {
            (_, Some(object)) => object,
            (value, None) if value.get() == "null" => return Ok(()),
            _ => return Err(has_no_fields(name)),
        };
        let items = match outer.get(name)? {
            None => return self.mapping.check_has_no_items(table, depth, outer.names()),
            Some(value) if value.get() == "null" => Vec::new(),
            Some(value) => items_of(value)?,
        };
        for item in items {
            self.levels
                .push((item, item.get().starts_with('{').then(|| Object::of(item)).transpose()?));
            self.for_each(table, take)?;
            self.levels.pop();
        }
        Ok(())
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
    /// That of an array's items.
    items: Option<Box<ConnectSchema>>,
}

impl ConnectSchema {
    /// That of a field, or of its items if it is an array.
    fn field(&self, name: &str) -> Option<&Self> {
        let field = self.fields.iter().find(|it| it.field == name)?;
        Some(field.items.as_deref().unwrap_or(field))
    }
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
    /// Adds a line for each row in a record's text.
    pub fn push_lines(
        &self,
        record: &ConsumerRecord,
        text: &[u8],
        lines: &mut String,
    ) -> Result<(), String> {
        for value in serde_json::Deserializer::from_slice(text).into_iter::<&RawValue>() {
            let objects = items_of(value.map_err(bad_json)?)?;
            objects.into_iter().try_for_each(|object| self.push_object(record, object, lines))?;
        }
        Ok(())
    }

    fn push_object(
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
        let Self { table, mapping, .. } = *self;
        let root = within(payload, &mapping.root)?.filter(|row| row.get() != "null");
        let root = root.ok_or_else(|| format!("it has no row at {:?}", mapping.root.join(".")))?;
        let fields = Object::of(root)?;
        let columns = mapping.columns(table, fields.names())?;
        let mut row = Row { mapping, levels: vec![(root, Some(fields))] };
        check_is_no_deletion(
            &columns,
            |mark, values| matches!(row.at(mark), Ok(Some(it)) if values.contains(&it.get().trim_matches('"'))),
        )?;
        let names = Vec::from_iter(columns.iter().map(|(it, _)| json!(it.name).to_string()));
        row.for_each(table, &mut |row| {
            lines.push('{');
            for ((column, source), name) in columns.iter().zip(&names) {
                if let Some(value) = self.value(record, row, schema.as_ref(), column, source)? {
                    let comma = if lines.ends_with('{') { "" } else { "," };
                    lines.extend([comma, name, ":"].into_iter().chain(value.split('\n')));
                }
            }
            lines.push_str("}\n");
            check_size(lines.len())
        })
    }

    /// A row's value for a column, unless it leaves that out.
    fn value<'a>(
        &self,
        record: &ConsumerRecord,
        row: &Row<'a>,
        schema: Option<&ConnectSchema>,
        column: &Column,
        source: &Source,
    ) -> Result<Option<Cow<'a, str>>, String> {
        let path = match source {
            Source::Kafka(attribute) => {
                return Ok(Some(json!(attribute.text(record)?).to_string().into()));
            }
            Source::Path(path) => path,
        };
        let Some(value) = row.at(path)? else {
            return self
                .mapping
                .check_is_left_out(path, |outer| row.names_at(outer))
                .map(|()| None);
        };
        let mut steps = self.mapping.root.iter().chain(path);
        let declared = schema.and_then(|all| steps.try_fold(all, |it, name| it.field(name)));
        let unit = self.mapping.epoch.filter(|_| column.column_type == ColumnType::Timestamp);
        let value = spelled(value.get(), declared, unit)
            .map_err(|why| format!("column {:?}: {why}", column.name))?;
        let needs_quotes =
            !value.starts_with(['"', 'n']) && self.mapping.inputs.contains(&column.name);
        Ok(Some(if needs_quotes { json!(value).to_string().into() } else { value }))
    }
}

/// The items of an array. Any other value is its only one.
fn items_of(value: &RawValue) -> Result<Vec<&RawValue>, String> {
    if value.get().starts_with('[') { parsed(value) } else { Ok(vec![value]) }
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
