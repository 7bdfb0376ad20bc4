//! A session's settings. A few change its queries; the rest exist because drivers set or read them.
//!
//! A name that is not listed is refused: a misspelt `as_of` would otherwise answer another query.
//! So is a value that is not carried out. A warning would not do, since drivers hide it.

use std::{collections::BTreeMap, time::Duration};

use pgwire::messages::startup::ParameterStatus;
use tallyfold_model::{
    PUBLIC, SearchPath, Snapshot,
    time::parse_instant_in,
    time::{SECOND, SessionZone, parse_clock},
};
use tallyfold_query::{OnUnreachable, QueryRequest};

use crate::{
    report::{Report, Result},
    transaction::Isolation,
};

const MOST_VALUE_BYTES: usize = 1024;
pub const TIME_ZONE: &str = "TimeZone";
const SEARCH_PATH: &str = "search_path";
const IDLE_TIMEOUT: &str = "idle_in_transaction_session_timeout";
/// `on_unreachable` until it is set. It is shown as `wait`, and differs only at a gateway that is cut off.
const UNCHOSEN: (&str, &str) = ("on_unreachable", "default");

/// Those that keep what they are set to, with their defaults.
const FREE: &[(&str, &str)] = &[
    ("as_of", "newest"),
    UNCHOSEN,
    ("cache", "on"),
    ("statement_timeout", "30s"),
    ("client_min_messages", "notice"),
    ("application_name", ""),
    ("extra_float_digits", "1"),
    ("default_transaction_read_only", "off"),
    ("transaction_read_only", "off"),
    ("default_transaction_isolation", "read committed"),
    ("transaction_isolation", "read committed"),
    (IDLE_TIMEOUT, "0"),
    ("lock_timeout", "0"),
    ("jit", "off"),
    (SEARCH_PATH, PUBLIC),
    (TIME_ZONE, "UTC"),
];

/// Those that stay as they are. The first [`REPORTED`] are told to every client as it logs in.
const FIXED: &[(&str, &str)] = &[
    ("server_version", concat!("14.0 (Tallyfold ", env!("CARGO_PKG_VERSION"), ")")),
    ("server_encoding", "UTF8"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    ("integer_datetimes", "on"),
    ("standard_conforming_strings", "on"),
    ("is_superuser", "off"),
    ("server_version_num", "140000"),
    ("bytea_output", "hex"),
    ("lc_collate", "C"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
];
const REPORTED: usize = 8;

/// The settings of one transaction, each with the one that the next transaction takes it from.
const TRANSACTION_MODES: [(&str, &str); 2] = [
    ("transaction_read_only", "default_transaction_read_only"),
    ("transaction_isolation", "default_transaction_isolation"),
];

type Values = BTreeMap<&'static str, String>;

#[derive(Clone)]
pub struct Settings {
    /// As they were when the client had logged in.
    initial: Values,
    values: Values,
    /// What `SET LOCAL` has hidden until the transaction ends.
    hidden: Values,
}

impl Settings {
    /// From the parameters of a client's greeting, in which `options` holds `-c name=value`s.
    pub fn new(mut parameters: BTreeMap<String, String>, pid: i32) -> Result<Self> {
        let mut values: Values =
            FREE.iter().chain(FIXED).map(|&(name, value)| (name, value.into())).collect();
        values.insert("session_authorization", parameters.remove("user").unwrap_or_default());
        values.insert("backend_pid", pid.to_string());
        parameters.remove("database");
        let options = options(&parameters.remove("options").unwrap_or_default())?;
        let mut settings = Self { initial: values.clone(), values, hidden: Values::new() };
        for (name, value) in options.iter().map(|(name, value)| (name, value)).chain(&parameters) {
            settings.set(Assignment::of_text(false, name, Some(value)))?;
        }
        settings.initial = settings.values.clone();
        Ok(settings)
    }

    pub fn reported(&self) -> impl Iterator<Item = ParameterStatus> + use<> {
        let fixed = FIXED[..REPORTED].iter().map(|&(name, value)| (name, value.into()));
        let all = fixed.chain([(TIME_ZONE, self.values[TIME_ZONE].clone())]);
        all.map(|(name, value)| ParameterStatus::new(name.into(), value))
    }

    pub fn all(&self) -> Vec<(String, String)> {
        self.values.keys().map(|&name| (name.into(), self.shown(name))).collect()
    }

    fn shown(&self, name: &str) -> String {
        let value = self.values[name].as_str();
        if (name, value) == UNCHOSEN { "wait" } else { value }.into()
    }

    /// About the memory that a copy takes.
    pub fn bytes(&self) -> usize {
        let values =
            [&self.initial, &self.values, &self.hidden].into_iter().flat_map(Values::values);
        values.map(|value| size_of::<(&str, String)>() + value.len()).sum()
    }

    pub fn wants_notices(&self) -> bool {
        !["warning", "error"].contains(&self.values["client_min_messages"].to_lowercase().as_str())
    }

    pub fn request(&self, sql: &str) -> Result<QueryRequest> {
        request(&self.values, sql)
    }

    pub fn set(&mut self, Assignment { is_local, name, value }: Assignment) -> Result<()> {
        let name = self.name(&[name])?;
        let value = match (name, value) {
            (_, Given::Default) | (TIME_ZONE, Given::Words(["local"])) => {
                self.initial[name].clone()
            }
            (TIME_ZONE, Given::Words(words)) => zone_named(words)?.to_string(),
            (TIME_ZONE, Given::Text(text)) => zone_named(&[text])?.to_string(),
            (SEARCH_PATH, Given::Words(words)) => {
                search_path_of(Vec::from_iter(words.split(|it| *it == ",").map(<[_]>::concat)))?
            }
            (SEARCH_PATH, Given::Text(text)) => search_path_of(names_in(text))?,
            (_, Given::Words(words)) => words.concat(),
            (_, Given::Text(text)) => text.into(),
        };
        if !FREE.iter().any(|free| free.0 == name) {
            let own = &self.values[name];
            let refusal = || Report::error("0A000", format!("{name} is always {own} here"));
            let is_same = *own == value || means_the_same(name, own, &value);
            return is_same.then_some(()).ok_or_else(refusal);
        }
        if value.len() > MOST_VALUE_BYTES {
            return Err(Report::error("54000", format!("the value of {name} is too long")));
        }
        if name == "extra_float_digits" && !["1", "2", "3"].contains(&value.as_str()) {
            let message = "extra_float_digits takes 1 to 3: a double is never rounded here";
            return Err(Report::error("0A000", message));
        }
        if name == IDLE_TIMEOUT && duration(&value.to_lowercase()).is_none() {
            let message = format!("{name} takes milliseconds, or a time like '5s'");
            return Err(Report::error("22023", message));
        }
        let is_switch = name == "cache" || name.ends_with("read_only");
        let value = if is_switch { on_or_off(name, &value)? } else { value };
        let value = match name.ends_with("isolation") {
            true => Isolation::named(&value).map(|_| value.to_lowercase())?,
            false => value,
        };
        let mut values = self.values.clone();
        let before = values.insert(name, value).unwrap_or_default();
        request(&values, "")?;
        self.values = values;
        if is_local {
            self.hidden.entry(name).or_insert(before);
        } else {
            self.hidden.remove(name);
        }
        Ok(())
    }

    /// The transaction keeps its modes.
    pub fn reset_all(&mut self) {
        let before = std::mem::replace(&mut self.values, self.initial.clone());
        self.values.extend(TRANSACTION_MODES.map(|(mode, _)| (mode, before[mode].clone())));
        self.hidden.clear();
    }

    pub fn show(&self, words: &[&str]) -> Result<(&'static str, String)> {
        self.name(words).map(|name| (name, self.shown(name)))
    }

    pub fn zone(&self) -> SessionZone {
        zone_in(&self.values)
    }

    /// `None` for the usual one, which is only `public`.
    pub fn search_path(&self) -> Option<SearchPath> {
        search_path_in(&self.values)
    }

    pub fn is_read_only(&self) -> bool {
        self.values["transaction_read_only"] == "on"
    }

    /// How long the session may idle within a transaction.
    pub fn idle_timeout(&self) -> Duration {
        duration(&self.values[IDLE_TIMEOUT].to_lowercase()).expect("it was checked when it was set")
    }

    pub fn isolation(&self) -> Isolation {
        Isolation::named(&self.values["transaction_isolation"])
            .expect("it was checked when it was set")
    }

    /// Takes over the modes of the last transaction, for `AND CHAIN`.
    pub fn keep_modes_of(&mut self, last: &Self) {
        self.values.extend(TRANSACTION_MODES.map(|(mode, _)| (mode, last.values[mode].clone())));
    }

    /// Undoes what was set for one transaction only.
    pub fn next_transaction(&mut self) {
        self.values.append(&mut self.hidden);
        for (mode, default) in TRANSACTION_MODES {
            self.values.insert(mode, self.values[default].clone());
        }
    }

    /// The setting that some words name.
    pub fn name(&self, words: &[&str]) -> Result<&'static str> {
        let name = match words {
            ["time", "zone"] => "TimeZone".into(),
            ["transaction", "isolation", "level"] => "transaction_isolation".into(),
            _ => words.join("_"),
        };
        let found = self.values.keys().find(|known| known.eq_ignore_ascii_case(&name));
        let message = || format!("there is no setting \"{name}\"; see SHOW ALL");
        found.copied().ok_or_else(|| Report::error("42704", message()))
    }
}

/// A new value for a setting.
pub struct Assignment<'a> {
    is_local: bool,
    name: &'a str,
    value: Given<'a>,
}

enum Given<'a> {
    Default,
    /// Those of a `SET`.
    Words(&'a [&'a str]),
    /// That of a connection's option or of `set_config`, in which no word is a keyword.
    Text(&'a str),
}

impl<'a> Assignment<'a> {
    /// Without a text, the setting gets its default.
    pub fn of_text(is_local: bool, name: &'a str, text: Option<&'a str>) -> Self {
        Self { is_local, name, value: text.map_or(Given::Default, Given::Text) }
    }

    /// The same for a `SET` whose `default` stood in quotes.
    pub fn without_keyword(self) -> Self {
        match self.value {
            Given::Default => Self { value: Given::Text("default"), ..self },
            _ => self,
        }
    }

    /// From the words that follow `SET`.
    pub fn parse(words: &'a [&'a str]) -> Result<Self> {
        let (is_local, words) = match words {
            [scope @ ("local" | "session"), rest @ ..] => (*scope == "local", rest),
            _ => (false, words),
        };
        let (name, value) = match words {
            ["time", "zone", value @ ..] => (TIME_ZONE, value),
            ["schema", value @ ..] if value.len() == 1 => (SEARCH_PATH, value),
            [name, "=" | "to", value @ ..] if !value.is_empty() => (*name, value),
            _ => return Err(Report::error("42601", "write SET name = value")),
        };
        let value = if value == ["default"] { Given::Default } else { Given::Words(value) };
        Ok(Self { is_local, name, value })
    }
}

/// The settings in a greeting's `options`. A backslash keeps a space within its word.
fn options(text: &str) -> Result<Vec<(String, String)>> {
    let text = text.replace(r"\ ", "\0");
    let setting = |word: &str| {
        let word = word.replace('\0', " ");
        let (name, value) = word.split_once('=').ok_or_else(|| {
            Report::error("42601", format!("an option is written -c name=value, not \"{word}\""))
        })?;
        let name = name.trim_start_matches("--").trim_start_matches("-c");
        Ok((name.replace('-', "_"), value.into()))
    };
    text.split_whitespace().filter(|&word| word != "-c").map(setting).collect()
}

/// Whether a fixed setting would do with this value what it does with its own.
fn means_the_same(name: &str, own: &str, value: &str) -> bool {
    let value = value.to_lowercase();
    let items = Vec::from_iter(value.split(',').map(|item| item.trim().trim_matches(['"', '\''])));
    let all_among = |known: &[&str]| items.iter().all(|item| known.contains(item));
    match name {
        // PostgreSQL converts nothing for a client in `SQL_ASCII` either.
        "client_encoding" => all_among(&["utf8", "utf-8", "utf_8", "unicode", "sql_ascii"]),
        // The order matters only to forms of a date that are refused anyway.
        "DateStyle" => all_among(&["iso", "mdy", "dmy", "ymd", "us", "european"]),
        _ => own.to_lowercase() == value || on_or_off(name, &value).is_ok_and(|it| it == own),
    }
}

fn request(values: &Values, sql: &str) -> Result<QueryRequest> {
    let value = |name| values[name].to_lowercase();
    let bad = |name, takes| {
        Report::error("22023", format!("{name} takes {takes}, not \"{}\"", values[name]))
    };
    let as_of = values["as_of"].parse().ok().map(Snapshot);
    let is_time = values["as_of"].trim_start_matches('-').contains('-');
    let as_of_micros =
        parse_instant_in(&values["as_of"], &zone_in(values).rules()).filter(|_| is_time);
    if value("as_of") != "newest" && as_of.is_none() && as_of_micros.is_none() {
        return Err(bad("as_of", "a snapshot, a time or 'newest'"));
    }
    let on_unreachable = match value("on_unreachable").as_str() {
        "wait" | "default" => OnUnreachable::Wait,
        "refuse" => OnUnreachable::Refuse,
        "partial" => OnUnreachable::Partial,
        _ => return Err(bad("on_unreachable", "wait, refuse or partial")),
    };
    let timeout = duration(&value("statement_timeout"));
    let timeout =
        timeout.ok_or_else(|| bad("statement_timeout", "milliseconds, or a time like '5s'"))?;
    let cache = values["cache"] == "on";
    let is_read_only = values["transaction_read_only"] == "on";
    Ok(QueryRequest {
        as_of,
        as_of_micros,
        on_unreachable,
        insists_on_waiting: value("on_unreachable") == "wait",
        timeout,
        cache,
        is_read_only,
        login: Some(values["session_authorization"].as_str().into()),
        zone: zone_in(values),
        search_path: search_path_in(values).map(Into::into),
        ..QueryRequest::new(sql)
    })
}

fn search_path_in(values: &Values) -> Option<SearchPath> {
    let listed = names_in(Some(&values[SEARCH_PATH]).filter(|path| *path != PUBLIC)?);
    let user = &values["session_authorization"];
    let schemas = listed.into_iter().map(|it| if it == "$user" { user.clone() } else { it });
    Some(SearchPath { schemas: schemas.collect(), temporary: None })
}

/// The names in a list. As in a statement, one in quotes keeps its case and its commas.
fn names_in(list: &str) -> Vec<String> {
    let mut open = None;
    let parts = list.split(|it| {
        match open {
            None if ['"', '\''].contains(&it) => open = Some(it),
            Some(quote) if quote == it => open = None,
            _ => {}
        }
        it == ',' && open.is_none()
    });
    let name = |part: &str| {
        let unquoted = |quote: &str| {
            Some(part.strip_prefix(quote)?.strip_suffix(quote)?.replace(&quote.repeat(2), quote))
        };
        unquoted("\"").or_else(|| unquoted("'")).unwrap_or_else(|| part.to_ascii_lowercase())
    };
    parts.map(str::trim).map(name).collect()
}

/// The search path of these schemas, as it is kept and shown.
fn search_path_of(schemas: Vec<String>) -> Result<String> {
    let is_plain = |it: char| matches!(it, 'a'..='z' | '0'..='9' | '_' | '$');
    let quoted = |it: &String| match it.chars().all(is_plain) {
        true => it.clone(),
        false => format!("\"{}\"", it.replace('"', "\"\"")),
    };
    match schemas.iter().find(|it| ["system", "information_schema"].contains(&it.as_str())) {
        Some(schema) => Err(Report::error(
            "0A000",
            format!("{schema} is never searched; write it before each name"),
        )),
        None => Ok(Vec::from_iter(schemas.iter().map(quoted)).join(", ")),
    }
}

fn zone_in(values: &Values) -> SessionZone {
    SessionZone::parse(&values[TIME_ZONE]).expect("it was checked when it was set")
}

/// The zone that follows `SET TIME ZONE`.
fn zone_named(words: &[&str]) -> Result<SessionZone> {
    let zone = match words {
        ["interval", offset] | ["interval", offset, "hour", "to", "minute"] => {
            let sign = if offset.starts_with('-') { -1 } else { 1 };
            let micros = parse_clock(offset.strip_prefix(['-', '+']).unwrap_or(offset));
            micros.and_then(|micros| SessionZone::fixed((sign * micros / SECOND).try_into().ok()?))
        }
        [_] | ["+" | "-", _] => SessionZone::parse(&words.concat()),
        _ => None,
    };
    zone.ok_or_else(|| {
        Report::error("22023", format!("there is no time zone \"{}\"", words.join(" ")))
    })
}

pub fn on_or_off(name: &str, value: &str) -> Result<String> {
    match value.to_lowercase().as_str() {
        "on" | "true" | "t" | "yes" | "y" | "1" => Ok("on".into()),
        "off" | "false" | "f" | "no" | "n" | "0" => Ok("off".into()),
        _ => Err(Report::error("22023", format!("{name} takes on or off, not \"{value}\""))),
    }
}

/// Zero means no limit.
fn duration(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let units =
        [("", 0.001), ("ms", 0.001), ("s", 1.0), ("min", 60.0), ("h", 3600.0), ("d", 86400.0)];
    let seconds = number.trim().parse::<f64>().ok()? * units.iter().find(|it| it.0 == unit)?.1;
    Duration::try_from_secs_f64(seconds)
        .ok()
        .map(|it| if it.is_zero() { Duration::MAX } else { it })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_quoted_schema_in_a_greeting_keeps_its_case() {
        for (name, before) in [("options", "-c SEARCH_PATH="), (SEARCH_PATH, " ")] {
            let greeting = [(name.into(), format!("{before}\"Big\",Staging"))];
            let settings = Settings::new(greeting.into(), 1).unwrap();
            assert_eq!(settings.values[SEARCH_PATH], "\"Big\", staging");
            assert_eq!(search_path_in(&settings.values).unwrap().schemas, ["Big", "staging"]);
        }
    }

    #[test]
    fn a_quoted_schema_keeps_its_commas_and_quotes() {
        let words = [SEARCH_PATH, "=", "North, \"east\"", ",", "west"];
        let text = Assignment::of_text(false, SEARCH_PATH, Some(r#""North, ""east""",West"#));
        for assignment in [Assignment::parse(&words).unwrap(), text] {
            let mut settings = Settings::new(BTreeMap::new(), 1).unwrap();
            settings.set(assignment).unwrap();
            assert_eq!(search_path_in(&settings.values).unwrap().schemas, [words[2], "west"]);
        }
    }

    #[test]
    fn only_an_unquoted_word_is_a_keyword() {
        let path_after = |assignment: Assignment| {
            let mut settings = Settings::new(BTreeMap::new(), 1).unwrap();
            settings.set(assignment).map(|()| settings.values[SEARCH_PATH].clone()).ok()
        };
        let of_text = |text| path_after(Assignment::of_text(false, SEARCH_PATH, text)).unwrap();
        assert_eq!(
            [Some("North, public"), Some("default"), None].map(of_text),
            ["north, public", "default", "public"]
        );
        let quoted =
            Assignment::parse(&[SEARCH_PATH, "=", "default"]).ok().map(Assignment::without_keyword);
        assert_eq!(quoted.and_then(path_after).unwrap(), "default");
    }

    #[test]
    fn a_greeting_of_jdbc_has_its_zone() {
        for (sent, zone) in [("Europe/Berlin", "Europe/Berlin"), ("GMT-01:00", "<+01>-01")] {
            let greeting = [(TIME_ZONE, sent), ("client_encoding", "UTF8"), ("DateStyle", "ISO")];
            let greeting = greeting.map(|(name, value)| (name.into(), value.into()));
            assert_eq!(Settings::new(greeting.into(), 1).unwrap().values[TIME_ZONE], zone);
        }
    }
}
