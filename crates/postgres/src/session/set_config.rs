//! `SELECT set_config(name, value, is_local)`, which frameworks send for `SET` because it takes parameters.

use tallyfold_sql::{marked_words, mentions};

use super::Session;
use crate::{
    report::{Report, Result},
    rows::Rows,
    settings::{Assignment, on_or_off},
};

pub(super) const NAME: &str = "set_config";
/// The call stands at the start of its statement, so other queries are searched only this far.
const OPENING_BYTES: usize = 64;

pub(super) struct SetConfig {
    name: String,
    /// NULL stands for the default.
    value: Option<String>,
    is_local: String,
    /// Whether the name and the value are constants, and no names of columns or functions.
    is_constant: bool,
}

impl SetConfig {
    /// `None` unless the statement is that one call.
    pub fn parse(sql: &str) -> Result<Option<Self>> {
        if !mentions(&sql[..sql.floor_char_boundary(OPENING_BYTES)], NAME) {
            return Ok(None);
        }
        let marked = marked_words(sql)?;
        let words = Vec::from_iter(marked.iter().map(|it| it.0.as_str()));
        let words = words.strip_suffix(&[";"]).unwrap_or(&words);
        let (["select", "pg_catalog", ".", call @ ..] | ["select", call @ ..]) = words else {
            return Ok(None);
        };
        let [NAME, "(", name, ",", value, ",", ref rest @ ..] = *call else { return Ok(None) };
        let ([is_local, ")"] | ["cast", "(", is_local, "as", "boolean", ")", ")"]) = *rest else {
            return Ok(None);
        };
        let quote_at = |at: usize| marked[words.len() - call.len() + at].1;
        let value = (value != "null" || quote_at(4).is_some()).then(|| value.into());
        let is_constant =
            quote_at(2) == Some('\'') && (quote_at(4) == Some('\'') || value.is_none());
        Ok(Some(Self { name: name.into(), value, is_local: is_local.into(), is_constant }))
    }
}

impl Session {
    pub(super) fn set_config(&mut self, call: &SetConfig) -> Result<Rows> {
        if !call.is_constant {
            return Err(Report::error(
                "0A000",
                "set_config takes only quoted texts, parameters and NULL",
            ));
        }
        let is_local = on_or_off(NAME, &call.is_local)? == "on";
        self.assign(Assignment::of_text(is_local, &call.name, call.value.as_deref()))?;
        Rows::of_text(&[NAME], vec![[self.settings.show(&[&call.name])?.1]])
    }
}
