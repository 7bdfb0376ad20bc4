//! Reads JSON records, also in Kafka Connect's envelope.

use std::{borrow::Cow, collections::BTreeMap};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde::Deserialize;
use serde_json::value::RawValue;
use tallyfold_model::ColumnType;

use super::{
    logical::{self, Logical},
    rewriter::{Fields, Value, quoted},
};
use crate::load::members;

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
    /// That of a map's values.
    values: Option<Box<ConnectSchema>>,
}

#[derive(Deserialize)]
struct VariableScaleDecimal<'a> {
    scale: i32,
    #[serde(borrow)]
    value: &'a RawValue,
}

#[derive(Clone, Copy)]
pub struct Json<'a> {
    text: &'a str,
    schema: Option<&'a ConnectSchema>,
}

/// Calls `take` with each object in a text. Only with `are_many` may that be an array, or have several lines.
pub fn for_each(
    text: &[u8],
    has_envelope: bool,
    are_many: bool,
    mut take: impl FnMut(Json) -> Result<(), String>,
) -> Result<(), String> {
    let mut take = |it: Json| {
        if !has_envelope {
            return take(it);
        }
        let Envelope { schema, payload } = serde_json::from_str(it.text).map_err(bad_json)?;
        take(Json { text: payload.get(), schema: schema.as_ref() })
    };
    if !are_many {
        let value: &RawValue = serde_json::from_slice(text).map_err(bad_json)?;
        return take(Json { text: value.get(), schema: None });
    }
    for value in serde_json::Deserializer::from_slice(text).into_iter::<&RawValue>() {
        let value = Json { text: value.map_err(bad_json)?.get(), schema: None };
        value.items().unwrap_or_else(|| vec![value]).into_iter().try_for_each(&mut take)?;
    }
    Ok(())
}

impl<'a> Value<'a> for Json<'a> {
    const HAS_ALL_FIELDS: bool = false;

    fn is_null(self) -> bool {
        self.text == "null"
    }

    fn fields(self) -> Option<Fields<'a, Self>> {
        let field = |(name, value): (String, &'a RawValue)| {
            let schema = self.schema.and_then(|outer| {
                outer.values.as_deref().or_else(|| outer.fields.iter().find(|it| it.field == name))
            });
            (name.into(), Self { text: value.get(), schema })
        };
        let all = self.text.starts_with('{').then(|| members(self.text.as_bytes()))??;
        Some(all.into_iter().map(field).collect())
    }

    fn items(self) -> Option<Vec<Self>> {
        let schema = self.schema.and_then(|it| it.items.as_deref());
        let all: Vec<&RawValue> =
            self.text.starts_with('[').then(|| serde_json::from_str(self.text))?.ok()?;
        Some(all.into_iter().map(|it| Self { text: it.get(), schema }).collect())
    }

    fn json(self, _: ColumnType) -> Result<Cow<'a, str>, String> {
        let Self { text, schema } = self;
        let name = schema.and_then(|it| it.name.as_deref()).unwrap_or_default();
        let spelled = match Logical::named(name).filter(|_| !self.is_null()) {
            None => return Ok(text.into()),
            Some(Logical::Decimal) => {
                schema.and_then(|it| decimal(text, it.parameters.get("scale")?.parse().ok()?))
            }
            Some(Logical::VariableScaleDecimal) => {
                let parts = serde_json::from_str(text).ok();
                parts.and_then(|VariableScaleDecimal { scale, value }| decimal(value.get(), scale))
            }
            Some(logical) => logical.spell(text.trim_matches('"')),
        };
        spelled.map(quoted).ok_or_else(|| format!("the value is no {name}"))
    }
}

/// Connect writes a decimal as a number, or as the bytes of its digits in Base64.
fn decimal(value: &str, scale: i32) -> Option<String> {
    let Ok(encoded) = serde_json::from_str::<String>(value) else { return Some(value.into()) };
    logical::decimal(&BASE64_STANDARD.decode(encoded).ok()?, scale)
}

fn bad_json(error: serde_json::Error) -> String {
    format!("bad JSON: {error}")
}
