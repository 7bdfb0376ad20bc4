//! Finding a syntax error before a statement's turn comes, so that those before it do not run.

use tallyfold_sql::{CopyDirection, CopyStatement};

use super::{Session, cursors, prepared, words_of_command};
use crate::{
    link::Link,
    report::{Report, Result},
    settings::Assignment,
    transaction::Control,
};

impl Session {
    /// Changes nothing, and looks up no name: earlier statements may yet create it. `sql` was made from `original`.
    pub async fn check_syntax(&mut self, link: &mut Link, sql: &str, original: &str) -> Result<()> {
        let Some(part) = part_for_gateway(sql)? else { return Ok(()) };
        let checking = self.door.front.check_syntax(self.request(link, &part).await?);
        let checked = self.cancel.or(link, checking).await?;
        checked.map_err(|error| Report::located(error, &part, original))
    }
}

/// Parses what a session runs by itself, and gives what is left for the gateway to parse.
fn part_for_gateway(sql: &str) -> Result<Option<String>> {
    let words = words_of_command(sql)?;
    let words: Vec<_> = words.iter().map(String::as_str).collect();
    if Control::parse(&words).transpose().map(unless_refused).transpose()?.is_some() {
        return Ok(None);
    }
    Ok(match words[..] {
        ["set", ref rest @ ..] => Assignment::parse(rest).map(|_| None)?,
        ["fetch" | "move", ref rest @ ..] => {
            unless_refused(cursors::name_and_count(rest)).map(|_| None)?
        }
        [verb @ ("show" | "reset")] => {
            return Err(Report::error("42601", format!("write {} name", verb.to_uppercase())));
        }
        ["show" | "reset", ..]
        | ["deallocate", _, ..]
        | ["close" | "unlisten", _]
        | ["discard", "all" | "plans" | "sequences" | "temp" | "temporary"] => None,
        ["copy", ..] => match CopyStatement::parse(sql)?.direction {
            CopyDirection::In { .. } => None,
            CopyDirection::Out(select) => Some(select),
        },
        ["declare", ref rest @ ..] => {
            unless_refused(cursors::declared(sql, rest))?.map(|(_, start)| sql[start..].into())
        }
        ["prepare", ..] => Some(prepared::declared(sql)?.1.into()),
        ["execute", ..] => {
            let values = prepared::called(sql)?.items;
            (!values.is_empty()).then(|| format!("VALUES (({}))", values.join("), (")))
        }
        _ => Some(sql.into()),
    })
}

/// What PostgreSQL can parse, and is only refused here, is refused in its turn.
fn unless_refused<T>(parsed: Result<T>) -> Result<Option<T>> {
    match parsed {
        Err(report) if report.state != "42601" => Ok(None),
        parsed => parsed.map(Some),
    }
}
