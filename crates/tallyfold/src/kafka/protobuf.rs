//! Reads Protobuf records, framed as a schema registry's clients write them: a zero byte, the id of a schema, the place of
//! a message among those of that schema, and one such message. Each is written out as JSON, and then read like that.

use std::{collections::BTreeMap, fmt::Write};

use base64::{Engine, prelude::BASE64_STANDARD};
use jiff::SignedDuration;
use prost_reflect::{
    DynamicMessage, FileDescriptor, Kind, MessageDescriptor, ReflectMessage, Value,
    prost::encoding::decode_varint,
};
use protox::file::{File, FileResolver, GoogleFileResolver};
use serde_json::json;

use super::{logical::Logical, mapping::EpochUnit};

/// No import can have this name.
const OWN_FILE: &str = "(the schema)";

/// A schema whose messages can be read.
pub struct Schema(FileDescriptor);

/// The texts of a schema and of those that it imports, by their names.
struct Sources(BTreeMap<String, String>);

impl FileResolver for Sources {
    fn open_file(&self, name: &str) -> Result<File, protox::Error> {
        match self.0.get(name) {
            Some(text) => File::from_source(name, text),
            None => GoogleFileResolver::new().open_file(name),
        }
    }
}

impl Schema {
    pub fn new(text: String, mut imports: BTreeMap<String, String>) -> Result<Self, String> {
        imports.insert(OWN_FILE.into(), text);
        let mut compiler = protox::Compiler::with_file_resolver(Sources(imports));
        compiler.open_file(OWN_FILE).map_err(|error| error.to_string())?;
        let file = compiler.descriptor_pool().get_file_by_name(OWN_FILE);
        file.map(Self).ok_or_else(|| "it is empty".into())
    }

    /// A record's value, from after the id of its schema, as an object with every field of its message.
    pub fn json(&self, mut bytes: &[u8]) -> Result<String, String> {
        let descriptor = self.message_named_in(&mut bytes);
        let descriptor = descriptor.ok_or("bad Protobuf: it names no message of its schema")?;
        let mut json = String::new();
        DynamicMessage::decode(descriptor, bytes)
            .map_err(|error| error.to_string())
            .and_then(|message| write_message(&message, &mut json))
            .map_err(|why| format!("bad Protobuf: {why}"))?;
        Ok(json)
    }

    /// The place is a count, and as many positions, each within the last. No positions stand for the first message.
    fn message_named_in(&self, bytes: &mut &[u8]) -> Option<MessageDescriptor> {
        let mut next = || {
            let zigzag = decode_varint(bytes).ok().filter(|it| it % 2 == 0)?;
            usize::try_from(zigzag / 2).ok()
        };
        let depth = next()?;
        let outermost = self.0.messages().nth(if depth == 0 { 0 } else { next()? })?;
        (1..depth).try_fold(outermost, |outer, _| {
            outer.child_messages().filter(|it| !it.is_map_entry()).nth(next()?)
        })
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
    let text = match descriptor.full_name().strip_prefix("google.protobuf.") {
        Some("Timestamp") => {
            nanos().and_then(|it| Logical::Timestamp(EpochUnit::Ns).spell(&it.to_string()))
        }
        Some("Duration") => {
            nanos().and_then(SignedDuration::try_from_nanos_i128).map(|it| it.to_string())
        }
        Some(name)
            if name.ends_with("Value")
                && let Some(wrapped) = descriptor.get_field_by_name("value") =>
        {
            return write_value(&message.get_field(&wrapped), &wrapped.kind(), json);
        }
        _ => {
            return write_each(['{', '}'], descriptor.fields(), json, |field, json| {
                json.extend(["\"", field.name(), "\":"]);
                // Otherwise a field that is not on the wire has its type's zero, or its declared default.
                let has_default = field.field_descriptor_proto().default_value.is_some();
                if field.supports_presence() && !message.has_field(&field) && !has_default {
                    return write_plain("null", json);
                }
                write_value(&message.get_field(&field), &field.kind(), json)
            });
        }
    };
    write_plain(json!(text.ok_or("a time is out of range")?), json)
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
