//! A prepared statement's `TIMESTAMPTZ` constants keep the zone in which it was prepared, as in PostgreSQL.
//!
//! A statement is only a text, and is read anew for each run. So before its first run in another zone, each
//! such constant is given the offset that it had. Its parameters, casts and functions follow the new zone.
//! Under another search path PostgreSQL reads the whole statement again, and so its constants too.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    ops::Range,
};

use pgwire::api::Type;
use tallyfold_model::{
    OWN_TEMPORARY, PUBLIC,
    time::{SessionZone, Source, Written, offset_text},
};
use tallyfold_sql::{elements, postgres_type, token_places};

use super::{ROW_VERBS, Session, is_query, words_of_command};
use crate::{
    link::Link,
    report::Result,
    statements::{Statement, stale},
};

/// A quoted constant that can be read as a time without a zone, or as an array of them.
struct Constant {
    place: Range<usize>,
    /// The same with an offset.
    anchored: String,
    /// Whether the name of a type beside it says that it is a `TIMESTAMPTZ`, or an array of them.
    is_typed: bool,
}

impl Session {
    /// Tells search paths apart by the schemas on them that exist, each in its first place.
    pub fn path_digest(&self) -> u64 {
        let digest =
            |schemas: &[&str]| BuildHasherDefault::<DefaultHasher>::new().hash_one(schemas);
        let Some(path) = self.settings.search_path() else { return digest(&[PUBLIC]) };
        let committed = self.door.front.last_catalog();
        // A transaction whose changes no longer apply must still be able to run its `ROLLBACK`.
        let catalog =
            self.transaction.writes.steps().applied_to(committed.clone()).unwrap_or(committed);
        let mut searched = Vec::new();
        for schema in path.schemas.iter().map(String::as_str) {
            let exists = match schema {
                "pg_catalog" => true,
                OWN_TEMPORARY => self.temporary_schema.is_some(),
                _ => catalog.has_schema(schema),
            };
            if exists && !searched.contains(&schema) {
                searched.push(schema);
            }
        }
        digest(&searched)
    }

    /// Must come before each run of a prepared statement.
    pub async fn keep_instants(&mut self, link: &mut Link, name: &Option<String>) -> Result<()> {
        let (statement, path) = (self.statements.get(name)?, self.path_digest());
        let former_zone = statement.zone.filter(|&it| it != self.settings.zone());
        if statement.path == path && former_zone.is_none() {
            return Ok(());
        }
        let mut statement = statement.clone();
        if let Some(zone) = former_zone.filter(|_| statement.path == path) {
            let anchored = Box::pin(self.with_offsets(link, &statement, zone)).await?.into();
            statement.first_sql = Some(std::mem::replace(&mut statement.sql, anchored));
            statement.zone = None;
        } else {
            statement.sql = statement.first_sql.take().unwrap_or(statement.sql);
            (statement.zone, statement.path) = (Some(self.settings.zone()), path);
        }
        self.statements.replace(name.clone(), statement);
        Ok(())
    }

    async fn with_offsets(
        &mut self,
        link: &mut Link,
        Statement { sql, parameter_types, .. }: &Statement,
        zone: SessionZone,
    ) -> Result<String> {
        // PostgreSQL reads any other statement only when it runs.
        let writes_rows =
            words_of_command(sql)?.first().is_some_and(|it| ROW_VERBS.contains(&&**it));
        let constants = constants(sql, zone)?;
        if constants.is_empty() || !writes_rows && !is_query(sql)? {
            return Ok(sql.to_string());
        }
        // A constant takes the type that it meets, just as one more parameter would. Equal ones may meet
        // different types, but must be one parameter if a `GROUP BY` repeats them.
        let first_equal =
            |it: &Constant| constants.iter().position(|other| other.anchored == it.anchored);
        for numbers in
            [Vec::from_iter(0..constants.len()), constants.iter().filter_map(first_equal).collect()]
        {
            let numbered = Vec::from_iter(
                constants.iter().zip(numbers.into_iter().map(|it| it + parameter_types.len())),
            );
            let untyped = numbered.iter().filter(|(it, _)| !it.is_typed);
            let probe = replaced(sql, untyped.map(|&(it, at)| (it, format!("${}", at + 1))));
            let types = self.parameter_types(link, &probe).await?;
            let is_instant = |&(it, at): &(&Constant, usize)| match it.is_typed {
                true => Some(true),
                false => {
                    let oid = postgres_type(types.get(at)?.as_ref()?).oid;
                    Some(oid == Type::TIMESTAMPTZ.oid() || oid == Type::TIMESTAMPTZ_ARRAY.oid())
                }
            };
            if let Some(are_instants) = numbered.iter().map(is_instant).collect::<Option<Vec<_>>>()
            {
                let instants =
                    constants.iter().zip(are_instants).filter(|(_, is_instant)| *is_instant);
                return Ok(replaced(sql, instants.map(|(it, _)| (it, it.anchored.clone()))));
            }
        }
        Err(stale("the time zone has changed since this statement was prepared"))
    }
}

/// Those of a text that may be of the type `TIMESTAMPTZ`.
fn constants(sql: &str, zone: SessionZone) -> Result<Vec<Constant>> {
    let places = token_places(sql)?;
    let constant = |(nth, place): (usize, &Range<usize>)| {
        let token = sql[place.clone()].trim_start_matches(['e', 'E']);
        let text = match token.strip_prefix('\'') {
            Some(quoted) => quoted.strip_suffix('\'')?.trim(),
            None => token.strip_prefix('$')?.split('$').nth(1)?.trim(),
        };
        let anchored = match text.starts_with('{') {
            true => array_with_offsets(text, zone)?,
            false => with_offset(text, zone)?,
        };
        let before = places[nth.saturating_sub(4)..nth].iter();
        let before = Vec::from_iter(before.map(|it| sql[it.clone()].to_lowercase()));
        let is_bracketed = matches!(&before[..], [.., sign, bracket]
            if bracket == "(" && !sign.contains(char::is_alphabetic));
        let after = places[nth + 1..].iter().map(|it| sql[it.clone()].to_lowercase());
        let after = after.skip_while(|it| is_bracketed && it == ")");
        let is_typed = match Vec::from_iter(before.iter().map(String::as_str))[..] {
            _ if text.starts_with('{')
                && let Some(is_of_instants) = casts_to_instants(after) =>
            {
                is_of_instants.then_some(true)?
            }
            [.., "timestamptz"] | ["timestamptz", "(", _, ")"] | [.., "with", "time", "zone"] => {
                true
            }
            [.., "date" | "timestamp" | "time" | "zone" | "text" | "varchar" | ")"] => return None,
            _ => false,
        };
        Some(Constant { place: place.clone(), anchored: format!("'{anchored}'"), is_typed })
    };
    Ok(places.iter().enumerate().filter_map(constant).collect())
}

/// If the tokens after a constant give it a type or a name, whether that is `TIMESTAMPTZ[]`.
fn casts_to_instants(after: impl Iterator<Item = String>) -> Option<bool> {
    let after = Vec::from_iter(after.filter(|it| it != "pg_catalog" && it != ".").take(9));
    let ["::" | "as", name @ ..] = &Vec::from_iter(after.iter().map(String::as_str))[..] else {
        return None;
    };
    let ([first, "(", _, ")", rest @ ..] | [first, rest @ ..]) = name else { return None };
    Some(matches!(
        (*first, rest),
        ("timestamptz", ["[", ..]) | ("timestamp", ["with", "time", "zone", "[", ..])
    ))
}

/// `None` unless the text is a time without a zone.
fn with_offset(text: &str, zone: SessionZone) -> Option<String> {
    let time = Written::parse(text, Source::Sql).filter(|it| it.zone.is_none())?;
    let instant = time.instant(&zone.rules())?;
    let offset = offset_text(((time.wall_clock()? - instant) / 1_000_000) as i32);
    let anchored = format!("{text} {offset}");
    Written::parse(&anchored, Source::Sql)?;
    Some(anchored)
}

/// `None` unless the text is an array of times, of which some have no zone.
fn array_with_offsets(text: &str, zone: SessionZone) -> Option<String> {
    let times = elements(text).ok()?;
    times.iter().flatten().find_map(|time| with_offset(time.trim(), zone))?;
    let element = |time: &Option<String>| {
        let Some(time) = time.as_deref().map(str::trim) else { return Some("NULL".into()) };
        Written::parse(time, Source::Sql)?;
        Some(format!("\"{}\"", with_offset(time, zone).as_deref().unwrap_or(time)))
    };
    Some(format!("{{{}}}", times.iter().map(element).collect::<Option<Vec<_>>>()?.join(",")))
}

fn replaced<'a>(sql: &str, changes: impl Iterator<Item = (&'a Constant, String)>) -> String {
    let (mut changed, mut copied) = (String::new(), 0);
    for (Constant { place, .. }, text) in changes {
        changed.extend([&sql[copied..place.start], " ", &text, " "]);
        copied = place.end;
    }
    changed + &sql[copied..]
}
