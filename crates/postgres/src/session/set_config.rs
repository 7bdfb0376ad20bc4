//! `SELECT set_config(name, value, is_local)`, which frameworks send for `SET` because it takes parameters.

use tallyfold_sql::{mentions, words};

use super::Session;
use crate::{report::Result, rows::Rows, settings::on_or_off};

pub(super) const NAME: &str = "set_config";
/// The call stands at the start of its statement, so other queries are searched only this far.
const OPENING_BYTES: usize = 64;

pub(super) struct SetConfig {
    name: String,
    value: String,
    is_local: String,
}

impl SetConfig {
    /// `None` unless the statement is that one call.
    pub fn parse(sql: &str) -> Result<Option<Self>> {
        if !mentions(&sql[..sql.floor_char_boundary(OPENING_BYTES)], NAME) {
            return Ok(None);
        }
        let words = words(sql)?;
        let words = Vec::from_iter(words.iter().map(String::as_str));
        let words = words.strip_suffix(&[";"]).unwrap_or(&words);
        let (["select", "pg_catalog", ".", call @ ..] | ["select", call @ ..]) = words else {
            return Ok(None);
        };
        Ok(match *call {
            [NAME, "(", name, ",", value, ",", is_local, ")"]
            | [
                NAME,
                "(",
                name,
                ",",
                value,
                ",",
                "cast",
                "(",
                is_local,
                "as",
                "boolean",
                ")",
                ")",
            ] => Some(Self { name: name.into(), value: value.into(), is_local: is_local.into() }),
            _ => None,
        })
    }
}

impl Session {
    pub(super) fn set_config(&mut self, call: &SetConfig) -> Result<Rows> {
        let scope = if on_or_off(NAME, &call.is_local)? == "on" { "local" } else { "session" };
        let value = if call.value == "null" { "default" } else { &call.value };
        self.set(&[scope, &call.name, "=", value])?;
        Rows::of_text(&[NAME], vec![[self.settings.show(&[&call.name])?.1]])
    }
}
