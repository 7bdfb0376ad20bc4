//! How the values of an Avro schema are laid out, and what its annotations say of them.

use std::{collections::BTreeMap, sync::Arc};

use serde_json::Value;

use crate::kafka::logical::Logical;

/// A value may have so many parts more than it has bytes, since a null takes none.
const MOST_EMPTY_PARTS: usize = 1 << 20;
/// No record, union or array adds more than so many parts to each byte.
const MOST_PARTS_A_BYTE: usize = 16;

pub struct Shape {
    pub(super) kind: Kind,
    /// What Avro calls it, or else Kafka Connect.
    pub logical: Option<Logical>,
    /// Whether only Connect gives it a meaning, so that to Avro it is a plain number.
    pub is_plain: bool,
    pub is_uuid: bool,
    /// That of a decimal, which some programs write in quotes, or only among Connect's parameters.
    pub scale: Option<i32>,
}

pub(super) enum Kind {
    Null,
    /// So many bytes.
    Fixed(usize),
    Boolean,
    Int,
    Long,
    Float,
    Double,
    /// Months, days and milliseconds.
    Duration,
    /// A length, and as many bytes.
    Bytes,
    Text,
    Enum(Vec<String>),
    Record(Vec<(String, Arc<Shape>)>),
    Array(Arc<Shape>),
    Map(Arc<Shape>),
    Union(Vec<Arc<Shape>>),
}

/// The types that a schema has defined so far, by their full names.
type Named = BTreeMap<String, Arc<Shape>>;

impl Shape {
    /// Gives nothing for a schema that is malformed, or names itself or another.
    pub fn of(schema: &str) -> Option<Arc<Self>> {
        Self::parse(&serde_json::from_str(schema).ok()?, "", &mut Named::new())
    }

    fn parse(schema: &Value, namespace: &str, named: &mut Named) -> Option<Arc<Self>> {
        let in_full = |name: &str, namespace: &str| match name.contains('.') {
            true => name.to_owned(),
            false => format!("{namespace}.{name}"),
        };
        let own_namespace = schema["namespace"].as_str().unwrap_or(namespace);
        let name = schema["name"].as_str().map(|name| in_full(name, own_namespace));
        let within = name.as_ref().and_then(|it| it.rsplit_once('.')).map_or(namespace, |it| it.0);
        let mut inner = |schema: &Value| Self::parse(schema, within, named);
        let kind = match schema.get("type").unwrap_or(schema) {
            Value::Array(branches) => {
                Kind::Union(branches.iter().map(inner).collect::<Option<_>>()?)
            }
            Value::String(kind) => match kind.as_str() {
                "null" => Kind::Null,
                "boolean" => Kind::Boolean,
                "int" => Kind::Int,
                "long" => Kind::Long,
                "float" => Kind::Float,
                "double" => Kind::Double,
                "bytes" => Kind::Bytes,
                "string" => Kind::Text,
                "fixed" if schema["logicalType"] == "duration" && schema["size"] == 12 => {
                    Kind::Duration
                }
                "fixed" => Kind::Fixed(schema["size"].as_u64()? as usize),
                "enum" => Kind::Enum(serde_json::from_value(schema["symbols"].clone()).ok()?),
                "array" => Kind::Array(inner(&schema["items"])?),
                "map" => Kind::Map(inner(&schema["values"])?),
                "record" => {
                    let field =
                        |it: &Value| Some((it["name"].as_str()?.into(), inner(&it["type"])?));
                    Kind::Record(
                        schema["fields"].as_array()?.iter().map(field).collect::<Option<_>>()?,
                    )
                }
                other => {
                    let names = [namespace, ""].map(|namespace| in_full(other, namespace));
                    return names.iter().find_map(|name| named.get(name)).cloned();
                }
            },
            nested @ Value::Object(_) if nested != schema => return inner(nested),
            _ => return None,
        };
        let logical = schema["connect.name"].as_str().or(name.as_deref()).and_then(Logical::named);
        let own = schema["logicalType"].as_str().and_then(Logical::of_avro);
        let (logical, is_plain) = (own.or(logical), own.is_none());
        let is_decimal = logical == Some(Logical::Decimal);
        let scales = [&schema["scale"], &schema["connect.parameters"]["scale"]];
        let scale = scales.into_iter().find(|it| is_decimal && !it.is_null());
        let scale = scale.map(|it| it.to_string().trim_matches('"').parse()).transpose().ok()?;
        let scale = scale.or((schema["logicalType"] == "decimal").then_some(0));
        let is_uuid = schema["logicalType"] == "uuid";
        let shape = Arc::new(Self { kind, logical, is_plain, is_uuid, scale });
        named.extend(name.map(|name| (name, shape.clone())));
        Some(shape)
    }
}

/// What is left of a value, and how many more parts it may have.
pub(super) struct Walk<'a> {
    pub bytes: &'a [u8],
    parts: usize,
}

impl<'a> Walk<'a> {
    pub fn over(bytes: &'a [u8]) -> Self {
        Self { bytes, parts: MOST_PARTS_A_BYTE * bytes.len() + MOST_EMPTY_PARTS }
    }

    /// For a part of a value that has been walked whole.
    pub fn without_limit(self) -> Self {
        Self { parts: usize::MAX, ..self }
    }

    /// Passes over one value, if that fits its shape.
    pub fn value(&mut self, shape: &Shape) -> Option<()> {
        self.parts = self.parts.checked_sub(1)?;
        match &shape.kind {
            Kind::Null => Some(()),
            Kind::Float => self.bytes.split_off(..4).map(drop),
            Kind::Double => self.bytes.split_off(..8).map(drop),
            Kind::Duration => self.bytes.split_off(..12).map(drop),
            Kind::Fixed(length) => self.bytes.split_off(..*length).map(drop),
            Kind::Boolean => (*self.bytes.split_off_first()? <= 1).then_some(()),
            Kind::Int => i32::try_from(self.long()?).ok().map(drop),
            Kind::Long => self.long().map(drop),
            Kind::Bytes | Kind::Text => self.counted_bytes().map(drop),
            Kind::Enum(symbols) => (self.count()? < symbols.len()).then_some(()),
            Kind::Record(fields) => fields.iter().try_for_each(|(_, field)| self.value(field)),
            Kind::Array(item) => self.blocks(|walk| walk.value(item)),
            Kind::Map(item) => {
                self.blocks(|walk| walk.counted_bytes().and_then(|_| walk.value(item)))
            }
            Kind::Union(branches) => {
                let branch = branches.get(self.count()?)?;
                self.value(branch)
            }
        }
    }

    /// Each block has a count of items, and after a negative one their size. An empty block is the last.
    pub fn blocks(&mut self, mut item: impl FnMut(&mut Self) -> Option<()>) -> Option<()> {
        loop {
            let count = self.long()?;
            if count == 0 {
                return Some(());
            } else if count < 0 {
                self.count()?;
            }
            (0..count.unsigned_abs()).try_for_each(|_| item(self))?;
        }
    }

    pub fn counted_bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.count()?;
        self.bytes.split_off(..length)
    }

    pub fn count(&mut self) -> Option<usize> {
        self.long()?.try_into().ok()
    }

    /// A varint in zigzag coding.
    pub fn long(&mut self) -> Option<i64> {
        let last = self.bytes.iter().take(10).position(|byte| *byte < 0x80)?;
        let groups = self.bytes.split_off(..=last)?.iter().rev();
        let coded = groups.fold(0, |high: u128, byte| high << 7 | u128::from(byte & 0x7f));
        let coded = u64::try_from(coded).ok()?;
        Some((coded >> 1) as i64 ^ -((coded & 1) as i64))
    }
}

#[cfg(test)]
mod tests {
    use super::{super::Avro, *};

    #[test]
    fn only_a_value_of_the_schema_fits() {
        let twice = r#"{"type": "record", "name": "R", "namespace": "n", "fields": [
            {"name": "a", "type": {"type": "fixed", "name": "F", "size": 1}}, {"name": "b", "type": "n.F"}]}"#;
        let endless = b"\xfe\xff\xff\xff\xff\xff\xff\xff\x7f\x00";
        let cases: [(_, &[u8], &[&[u8]]); _] = [
            (r#"["null", "long"]"#, b"\x02\x08", &[b"\x0a\x08", b"\x01\x08", b"\x02", b"\x00\x08"]),
            (r#""boolean""#, b"\x01", &[b"\x07", b""]),
            (r#""int""#, b"\xff\xff\xff\xff\x0f", &[b"\xff\xff\xff\xff\x1f"]),
            (r#"{"type": "string"}"#, b"\x02a", &[b"\x01", b"\x04a"]),
            (
                r#"{"type": "enum", "name": "E", "symbols": ["a", "b"]}"#,
                b"\x02",
                &[b"\x04", b"\x01"],
            ),
            (r#"{"type": "array", "items": "null"}"#, b"\x06\x00", &[endless]),
            (
                r#"{"type": "map", "values": "boolean"}"#,
                b"\x01\x06\x02k\x01\x00",
                &[b"\x02\x02k\x02\x00"],
            ),
            (twice, b"ab", &[b"a", b"abc"]),
        ];
        for (schema, good, bad) in cases {
            let shape = Shape::of(schema).unwrap();
            let fits = |bytes| Avro::new(&shape, bytes).is_ok();
            assert!(fits(good) && !bad.iter().any(|it| fits(it)), "{schema}");
        }
    }
}
