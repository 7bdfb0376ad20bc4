//! Reads Avro records, framed as a schema registry's clients write them: a zero byte, the id of a schema, and one value.

mod shape;

use std::borrow::Cow;

use tallyfold_model::ColumnType;

pub use self::shape::Shape;
use self::shape::{Kind, Walk};
use super::{
    logical::{Logical, decimal},
    mapping::check_size,
    rewriter::{Fields, Value, quoted},
};

/// Exactly one value. That of a union is the value of its branch.
#[derive(Clone, Copy)]
pub struct Avro<'a> {
    shape: &'a Shape,
    bytes: &'a [u8],
}

impl<'a> Avro<'a> {
    pub fn new(shape: &'a Shape, bytes: &'a [u8]) -> Result<Self, String> {
        let mut walk = Walk::over(bytes);
        let value = Self::next(shape, &mut walk).filter(|_| walk.bytes.is_empty());
        value.ok_or_else(|| "bad Avro: it is not one value of its schema".into())
    }

    fn next(shape: &'a Shape, walk: &mut Walk<'a>) -> Option<Self> {
        if let Kind::Union(branches) = &shape.kind {
            return Self::next(branches.get(walk.count()?)?, walk);
        }
        let all = walk.bytes;
        walk.value(shape)?;
        Some(Self { shape, bytes: &all[..all.len() - walk.bytes.len()] })
    }

    fn long(self) -> Option<i64> {
        Walk::over(self.bytes).long()
    }

    /// The content of a string, or of bytes.
    fn content(self) -> Option<&'a [u8]> {
        match self.shape.kind {
            Kind::Fixed(_) => Some(self.bytes),
            _ => Walk::over(self.bytes).counted_bytes(),
        }
    }

    /// The JSON of a value without parts, unless it does not fit its logical type, or is no text.
    fn plain(self, to: ColumnType) -> Option<Cow<'a, str>> {
        let Shape { kind, logical, scale, is_plain, is_uuid } = self.shape;
        Some(match (kind, logical) {
            (Kind::Null, _) => "null".into(),
            (Kind::Boolean, _) => if self.bytes == [0] { "false" } else { "true" }.into(),
            (Kind::Int | Kind::Long, Some(logical)) if !(*is_plain && to.arrow().is_numeric()) => {
                let text = logical.spell(&self.long()?.to_string())?;
                let day = text.trim_end_matches('Z').strip_suffix("T00:00:00");
                quoted(day.filter(|_| to == ColumnType::Date).unwrap_or(&text))
            }
            (Kind::Int | Kind::Long, _) => self.long()?.to_string().into(),
            (Kind::Float, _) => float(f32::from_le_bytes(self.bytes.try_into().ok()?), to),
            (Kind::Double, _) => float(f64::from_le_bytes(self.bytes.try_into().ok()?), to),
            (Kind::Enum(symbols), _) => quoted(&symbols[self.long()? as usize]),
            (Kind::Record(_), _) => {
                let fields = self.fields()?;
                let part = |name| Some(fields.iter().find(|it| it.0 == name)?.1);
                quoted(decimal(part("value")?.content()?, part("scale")?.long()?.try_into().ok()?)?)
            }
            (Kind::Bytes | Kind::Fixed(_), _) if let Some(scale) = *scale => {
                quoted(decimal(self.content()?, scale)?)
            }
            (Kind::Bytes | Kind::Fixed(_), Some(Logical::Decimal)) => return None,
            (Kind::Bytes | Kind::Fixed(_), _) if to.arrow().is_numeric() => return None,
            (Kind::Fixed(16), _) if *is_uuid => {
                quoted(uuid::Uuid::from_slice(self.bytes).ok()?.to_string())
            }
            (Kind::Text, _) if *is_uuid => {
                quoted(uuid::Uuid::try_parse_ascii(self.content()?).ok()?.to_string())
            }
            (Kind::Duration, _) => {
                let part = |at: usize| u32::from_le_bytes(self.bytes.as_chunks().0[at]);
                quoted(format!(
                    "P{}M{}DT{}.{:03}S",
                    part(0),
                    part(1),
                    part(2) / 1000,
                    part(2) % 1000
                ))
            }
            _ => quoted(str::from_utf8(self.content()?).ok()?),
        })
    }
}

impl<'a> Value<'a> for Avro<'a> {
    const HAS_ALL_FIELDS: bool = true;

    fn is_null(self) -> bool {
        matches!(self.shape.kind, Kind::Null)
    }

    fn fields(self) -> Option<Fields<'a, Self>> {
        let (mut walk, mut all) = (Walk::over(self.bytes).without_limit(), Vec::new());
        let mut add = |name: &'a str, shape, walk: &mut Walk<'a>| {
            Self::next(shape, walk).map(|value| all.push((name.into(), value)))
        };
        match &self.shape.kind {
            Kind::Record(fields) => fields.iter().try_for_each(|it| add(&it.0, &it.1, &mut walk)),
            Kind::Map(item) => {
                walk.blocks(|walk| add(str::from_utf8(walk.counted_bytes()?).ok()?, item, walk))
            }
            _ => None,
        }?;
        Some(all)
    }

    fn items(self) -> Option<Vec<Self>> {
        let Kind::Array(item) = &self.shape.kind else { return None };
        let (mut walk, mut all) = (Walk::over(self.bytes).without_limit(), Vec::new());
        walk.blocks(|walk| Self::next(item, walk).map(|it| all.push(it)))?;
        Some(all)
    }

    fn json(self, to: ColumnType) -> Result<Cow<'a, str>, String> {
        let is_decimal = self.shape.logical == Some(Logical::VariableScaleDecimal);
        let (open, parts, close) = if let Some(items) = self.items() {
            ("[", Vec::from_iter(items.into_iter().map(|it| (None, it))), "]")
        } else if let Some(fields) = self.fields().filter(|_| !is_decimal) {
            ("{", fields.into_iter().map(|(name, it)| (Some(name), it)).collect(), "}")
        } else {
            let why = "bad Avro: the value does not fit its logical type, or its bytes are neither \
                       a text nor a decimal with a scale";
            return self.plain(to).ok_or_else(|| why.into());
        };
        let mut json = String::from(open);
        for (at, (name, part)) in parts.into_iter().enumerate() {
            json.extend((at > 0).then_some(','));
            json.extend(name.map(|it| quoted(it) + ":"));
            json.push_str(&part.json(ColumnType::Text)?);
            check_size(json.len())?;
        }
        Ok((json + close).into())
    }
}

/// A number that is meant as a decimal or a text has the shortest spelling that reads back as it.
fn float(number: impl Into<f64> + std::fmt::Debug + Copy, to: ColumnType) -> Cow<'static, str> {
    let wide: f64 = number.into();
    match to {
        _ if !wide.is_finite() => quoted(wide.to_string().replace("inf", "Infinity")),
        ColumnType::Int | ColumnType::BigInt if wide.fract() == 0.0 => format!("{wide:.0}").into(),
        ColumnType::Double => format!("{wide:?}").into(),
        _ => format!("{number:?}").into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_decimal_has_its_scale_however_that_is_declared() {
        let read = |annotations: &str| {
            let shape = Shape::of(&format!(r#"{{"type": "bytes", {annotations}}}"#))?;
            let units_12345 = Avro::new(&shape, b"\x04\x30\x39").ok()?;
            let json = units_12345.json(ColumnType::Decimal { precision: 12, scale: 2 }).ok()?;
            Some(json.trim_matches('"').to_owned())
        };
        let avros = r#""logicalType": "decimal", "precision": 9"#;
        let connects = r#""connect.name": "org.apache.kafka.connect.data.Decimal""#;
        for (annotations, expected) in [
            (format!(r#"{avros}, "scale": 2"#), Some("123.45")),
            (format!(r#"{avros}, "scale": "2""#), Some("123.45")),
            (format!(r#"{avros}, "scale": -1"#), Some("123450")),
            (format!(r#"{connects}, "connect.parameters": {{"scale": "2"}}"#), Some("123.45")),
            (avros.into(), Some("12345")),
            (format!(r#"{avros}, "scale": 2.5"#), None),
            (r#""doc": "no decimal""#.into(), None),
            (connects.into(), None),
        ] {
            assert_eq!(read(&annotations).as_deref(), expected, "{annotations}");
        }
    }
}
