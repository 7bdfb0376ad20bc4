//! Prepared statements as SQL: `PREPARE` and `EXECUTE`.
//!
//! They share their names and limits with the statements of the extended protocol, and like those are
//! only a text. `EXECUTE` puts its arguments in the places of the parameters, and runs the result.

use std::ops::Range;

use arrow::datatypes::DataType;
use tallyfold_sql::{bind, parameter_count, postgres_type, token_places, words};

use super::{ROW_VERBS, Session, is_query, words_of_command};
use crate::{
    connection::is_heavy,
    link::Link,
    parameter::{UNTYPED, converted, our_type},
    report::{Report, Result},
    rows::Rows,
    statements::Statement,
};

/// The parts of `VERB name [(item, …)] rest`.
pub(super) struct Named<'a> {
    pub name: String,
    pub items: Vec<&'a str>,
    rest: Vec<Range<usize>>,
}

impl<'a> Named<'a> {
    /// `None` if the statement has another form.
    fn parse(sql: &'a str) -> Result<Option<Self>> {
        let mut places = token_places(sql)?.into_iter().skip(1).peekable();
        let Some(place) = places.next() else { return Ok(None) };
        let name = words(&sql[place])?.concat();
        let mut items = Vec::new();
        if let Some(bracket) = places.next_if(|place| &sql[place.clone()] == "(") {
            let mut item_start = bracket.end;
            let mut depth = 1;
            while depth > 0 {
                let Some(place) = places.next() else { return Ok(None) };
                let token = &sql[place.clone()];
                depth +=
                    i32::from(matches!(token, "(" | "[")) - i32::from(matches!(token, ")" | "]"));
                if depth == 0 || (depth == 1 && token == ",") {
                    items.push(&sql[item_start..place.start]);
                    item_start = place.end;
                }
            }
        }
        Ok(Some(Self { name, items, rest: places.collect() }))
    }
}

/// The parts of a `PREPARE`, and its statement.
pub(super) fn declared(sql: &str) -> Result<(Named<'_>, &str)> {
    let usage = || Report::error("42601", "write PREPARE name [(types)] AS statement");
    let named = Named::parse(sql)?.filter(|_| is_heavy(sql)).ok_or_else(usage)?;
    let body = match &named.rest[..] {
        [keyword, first, ..] if sql[keyword.clone()].eq_ignore_ascii_case("as") => {
            &sql[first.start..]
        }
        _ => return Err(usage()),
    };
    let verb = words_of_command(body)?.swap_remove(0);
    if !is_query(body)? && !ROW_VERBS.contains(&verb.as_str()) {
        return Err(Report::error(
            "42601",
            "only a query, INSERT, UPDATE, DELETE or MERGE can be prepared",
        ));
    }
    Ok((named, body))
}

/// The parts of an `EXECUTE`.
pub(super) fn called(sql: &str) -> Result<Named<'_>> {
    let usage = || Report::error("42601", "write EXECUTE name [(values)]");
    // One that spells its verb with escapes has not been set aside from the sockets.
    let named = Named::parse(sql)?.filter(|named| named.rest.is_empty() && is_heavy(sql));
    named.ok_or_else(usage)
}

/// A parameter's type has no length or precision, whatever is declared. That of a `FLOAT` names a type.
fn unlimited(declared: &str) -> String {
    match (declared.split_once('('), declared.rsplit_once(')')) {
        (Some((name, _)), Some((_, rest))) if !name.trim().eq_ignore_ascii_case("float") => {
            format!("{name} {rest}")
        }
        _ => declared.into(),
    }
}

/// `None` for a list whose items are better left to take the type that they meet.
fn name_in_cast(inferred: &DataType) -> Option<&'static str> {
    match inferred {
        DataType::Utf8 => Some("TEXT"),
        DataType::List(item) => match item.data_type() {
            DataType::Int32 => Some("INT[]"),
            DataType::Int64 => Some("BIGINT[]"),
            DataType::Date32 => Some("DATE[]"),
            _ => None,
        },
        other => our_type(postgres_type(other).oid),
    }
}

impl Session {
    pub(super) async fn prepare(&mut self, link: &mut Link, sql: &str) -> Result<Rows> {
        let (Named { name, items: types, .. }, body) = declared(sql)?;
        let cast = |(number, to): (_, &&str)| format!("CAST(${number} AS {})", unlimited(to));
        let typed = bind(body, &Vec::from_iter((1..).zip(&types).map(cast)))?;
        // This plans the statement, so that a wrong name in it shows now.
        let inferred = self.parameter_types(link, &typed).await?;
        // As in PostgreSQL, a value is converted to the type that its parameter meets.
        let convert = |(number, inferred): (usize, &Option<DataType>)| match inferred
            .as_ref()
            .filter(|_| number > types.len())
            .and_then(name_in_cast)
        {
            Some(to) => format!("CAST(${number} AS {to})"),
            None => format!("${number}"),
        };
        let typed = bind(&typed, &Vec::from_iter((1..).zip(&inferred).map(convert)))?;
        let count = parameter_count(body)?.max(types.len());
        let (zone, path) = (self.settings.zone(), self.path_digest());
        self.statements.add(Some(name), Statement::new(typed, vec![UNTYPED; count], zone, path))?;
        Ok(Rows::none("PREPARE"))
    }

    /// The statement that an `EXECUTE` stands for.
    pub(super) fn executed(&self, sql: &str) -> Result<String> {
        let Named { name, items: values, .. } = called(sql)?;
        let statement = self.statements.get(&Some(name.clone()))?;
        if values.len() != statement.parameter_types.len() {
            let message = format!("wrong number of parameters for prepared statement \"{name}\"");
            return Err(Report::error("42601", message));
        }
        // The extended protocol can prepare anything, even an `EXECUTE` of that very statement.
        if words_of_command(&statement.sql)?.first().is_none_or(|verb| verb == "execute") {
            return Err(Report::error("0A000", format!("\"{name}\" cannot be run by EXECUTE")));
        }
        let values = values.iter().zip(&*statement.parameter_types);
        let values = values.map(|(value, &oid)| converted(value, oid));
        Ok(bind(&statement.sql, &values.collect::<Result<Vec<_>, _>>()?)?)
    }
}
