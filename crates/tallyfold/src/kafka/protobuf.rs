//! Reads Protobuf records, framed as a schema registry's clients write them: a zero byte, the id of a schema, the place of
//! a message among those of that schema, and one such message. Each is written out as JSON, and then read like that.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    fmt::Write,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use jiff::SignedDuration;
use prost_reflect::{
    DynamicMessage, FileDescriptor, Kind, MessageDescriptor, ReflectMessage, Value,
    prost::encoding::decode_varint,
};
use protox::file::{File, FileResolver, GoogleFileResolver};
use serde_json::json;

use super::{
    logical::{Logical, decimal},
    mapping::EpochUnit,
};

/// No import can have this name.
const OWN_FILE: &str = "(the schema)";

/// The files that a registry has built in, so that no schema has a reference to them. Each has a line, after its name.
pub const BUILT_IN: &str = include_str!("built_in_imports.txt");

/// A schema whose messages can be read.
pub struct Schema {
    file: FileDescriptor,
    /// Those of its text.
    words: BTreeSet<String>,
    /// Whether its producers give a place to the entry of a `map<…>`, if that is known.
    count_map_entries: Option<bool>,
}

/// The texts of a schema and of those that it imports, by their names.
struct Sources(BTreeMap<String, String>);

impl FileResolver for Sources {
    fn open_file(&self, name: &str) -> Result<File, protox::Error> {
        let built_in = || BUILT_IN.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix(' '));
        match self.0.get(name).map(String::as_str).or_else(built_in) {
            Some(text) => File::from_source(name, text),
            None => GoogleFileResolver::new().open_file(name),
        }
    }
}

impl Schema {
    /// The inner error makes the schema's records bad. The outer one is a missing import, which is no record's fault.
    pub fn new(
        text: String,
        mut imports: BTreeMap<String, String>,
        count_map_entries: Option<bool>,
    ) -> anyhow::Result<Result<Self, String>> {
        let words =
            text.split(|it: char| !it.is_alphanumeric() && it != '_').map(String::from).collect();
        imports.insert(OWN_FILE.into(), text);
        let mut compiler = protox::Compiler::with_file_resolver(Sources(imports));
        if let Err(error) = compiler.open_file(OWN_FILE) {
            anyhow::ensure!(!error.is_file_not_found(), "{error}");
            return Ok(Err(error.to_string()));
        }
        let file = compiler.descriptor_pool().get_file_by_name(OWN_FILE);
        Ok(file
            .map(|file| Self { file, words, count_map_entries })
            .ok_or_else(|| "it is empty".into()))
    }

    /// A record's value, from after the id of its schema, as an object with every field of its message.
    pub fn json(&self, mut bytes: &[u8]) -> Result<String, String> {
        let place = place_in(&mut bytes).unwrap_or_default();
        let counts =
            [true, false].map(|it| self.message_at(&place, self.count_map_entries.unwrap_or(it)));
        let descriptor = match counts {
            [Some(one), Some(other)] if one != other => {
                return Err(format!(
                    "it is {} with --count-map-entries true, and {} with false; say which",
                    one.full_name(),
                    other.full_name()
                ));
            }
            [one, other] => {
                one.or(other).ok_or("bad Protobuf: it names no message of its schema")?
            }
        };
        let mut json = String::new();
        DynamicMessage::decode(descriptor, bytes)
            .map_err(|error| error.to_string())
            .and_then(|message| write_message(&message, &mut json))
            .map_err(|why| format!("bad Protobuf: {why}"))?;
        Ok(json)
    }

    /// An entry that the text itself declares as a message is counted by every producer.
    fn message_at(&self, place: &[usize], count_map_entries: bool) -> Option<MessageDescriptor> {
        let counts = |it: &MessageDescriptor| {
            count_map_entries || !it.is_map_entry() || self.words.contains(it.name())
        };
        let outermost = self.file.messages().nth(*place.first()?)?;
        let message = place[1..]
            .iter()
            .try_fold(outermost, |outer, &at| outer.child_messages().filter(counts).nth(at));
        message.filter(|it| !it.is_map_entry())
    }
}

/// A message's place is a count, and as many positions, each within the last. No positions stand for the first message.
fn place_in(bytes: &mut &[u8]) -> Option<Vec<usize>> {
    let mut next = || {
        let zigzag = decode_varint(bytes).ok().filter(|it| it % 2 == 0)?;
        usize::try_from(zigzag / 2).ok()
    };
    match next()? {
        0 => Some(vec![0]),
        depth => (0..depth).map(|_| next()).collect(),
    }
}

fn write_message(message: &DynamicMessage, json: &mut String) -> Result<(), String> {
    let descriptor = message.descriptor();
    // The id names the writer's own schema, so such a record was written by another.
    if let Some(field) = message.unknown_fields().next() {
        return Err(format!("{} has no field {}", descriptor.full_name(), field.number()));
    }
    let number = |name| {
        let value = message.get_field_by_name(name)?;
        value.as_i64().or(value.as_i32().map(i64::from)).map(i128::from)
    };
    let nanos = || Some(number("seconds")? * 1_000_000_000 + number("nanos")?);
    let date =
        || Some(format!("{:04}-{:02}-{:02}", number("year")?, number("month")?, number("day")?));
    let clock = || {
        let minutes = number("hours")? * 60 + number("minutes")?;
        Logical::Time(EpochUnit::Ns).spell(&(minutes * 60_000_000_000 + nanos()?).to_string())
    };
    let text = match descriptor.full_name() {
        "google.protobuf.Timestamp" => {
            nanos().and_then(|it| Logical::Timestamp(EpochUnit::Ns).spell(&it.to_string()))
        }
        "google.protobuf.Duration" => {
            nanos().and_then(SignedDuration::try_from_nanos_i128).map(|it| it.to_string())
        }
        "google.type.Date" => date(),
        "google.type.TimeOfDay" => clock(),
        "confluent.type.Decimal" => (message.get_field_by_name("value"))
            .and_then(|digits| decimal(digits.as_bytes()?, number("scale")? as i32)),
        name if (name.starts_with("google.protobuf.") && name.ends_with("Value")
            || name == "google.type.Decimal")
            && let Some(wrapped) = descriptor.get_field_by_name("value") =>
        {
            return write_value(&message.get_field(&wrapped), &wrapped.kind(), json);
        }
        _ => {
            let fields = descriptor.fields().map(|field| {
                // Otherwise a field that is not on the wire has its type's zero, or its declared default.
                let has_default = field.field_descriptor_proto().default_value.is_some()
                    && field.containing_oneof().is_none();
                let has_value =
                    !field.supports_presence() || message.has_field(&field) || has_default;
                (
                    field.name().to_owned(),
                    field.kind(),
                    has_value.then(|| message.get_field(&field)),
                )
            });
            let extensions = message
                .extensions()
                .map(|(it, value)| (it.name().into(), it.kind(), Some(Cow::Borrowed(value))));
            return write_each(
                ['{', '}'],
                fields.chain(extensions),
                json,
                |(name, kind, value), json| {
                    json.extend(["\"", &name, "\":"]);
                    match value {
                        Some(value) => write_value(&value, &kind, json),
                        None => write_plain("null", json),
                    }
                },
            );
        }
    };
    write_plain(json!(text.ok_or("a time or a decimal is out of range")?), json)
}

fn write_value(value: &Value, kind: &Kind, json: &mut String) -> Result<(), String> {
    match value {
        Value::Bool(it) => write_plain(it, json),
        Value::I32(it) => write_plain(it, json),
        Value::I64(it) => write_plain(it, json),
        Value::U32(it) => write_plain(it, json),
        Value::U64(it) => write_plain(it, json),
        Value::F32(it) if it.is_finite() => write_plain(it, json),
        Value::F64(it) if it.is_finite() => write_plain(it, json),
        Value::F32(it) => write_plain(json!(it.to_string().replace("inf", "Infinity")), json),
        Value::F64(it) => write_plain(json!(it.to_string().replace("inf", "Infinity")), json),
        Value::String(it) => write_plain(json!(it), json),
        Value::Bytes(it) => write_plain(json!(BASE64_STANDARD.encode(it)), json),
        Value::EnumNumber(number) => {
            let named = kind.as_enum().and_then(|it| it.get_value(*number));
            let named = named.ok_or_else(|| format!("an enum has no value {number}"))?;
            write_plain(json!(named.name()), json)
        }
        Value::Message(it) => write_message(it, json),
        Value::List(items) => {
            write_each(['[', ']'], items, json, |it, json| write_value(it, kind, json))
        }
        Value::Map(entries) => {
            let kind =
                kind.as_message().ok_or("a map has no entries")?.map_entry_value_field().kind();
            write_each(['{', '}'], BTreeMap::from_iter(entries), json, |(key, value), json| {
                let key =
                    key.as_str().map_or_else(|| Value::from(key.clone()).to_string(), String::from);
                write_plain(format_args!("{}:", json!(key)), json)?;
                write_value(value, &kind, json)
            })
        }
    }
}

fn write_each<T>(
    [open, close]: [char; 2],
    items: impl IntoIterator<Item = T>,
    json: &mut String,
    write: impl Fn(T, &mut String) -> Result<(), String>,
) -> Result<(), String> {
    json.push(open);
    for (at, item) in items.into_iter().enumerate() {
        json.extend((at > 0).then_some(','));
        write(item, json)?;
    }
    write_plain(close, json)
}

/// An empty message takes two bytes, and its zeros may take thousands.
fn write_plain(value: impl std::fmt::Display, json: &mut String) -> Result<(), String> {
    write!(json, "{value}").map_err(|error| error.to_string())?;
    super::mapping::check_size(json.len())
}
