//! What a statement does: the few that concern the connection are run here, the rest by the gateway.

mod control;
mod copy;
mod cursors;
mod instants;
mod prepared;
mod set_config;
mod syntax;
mod temporary;

use std::sync::Arc;

use arrow::datatypes::DataType;
use futures::{FutureExt, future::BoxFuture};
use tallyfold_model::time::SessionZone;
use tallyfold_node::{Cadence, Caller, Facts};
use tallyfold_query::{Answer, CommitSent, QueryRequest};
use tallyfold_sql::{Fact, OutputColumn, has_returning, query_keyword, words, writing_verb};
use tokio::time::Instant;

pub use self::cursors::Cursor;
use self::set_config::SetConfig;
use crate::{
    Door,
    link::Link,
    report::{Report, Result, Severity},
    rows::{Cancel, Rows},
    settings::{Assignment, Settings},
    statements::Statements,
    transaction::{Control, Transaction, Write},
};

const PROTOCOL: &str = "postgres";
/// The first words of the statements that may have a `RETURNING`.
const ROW_VERBS: &[&str] = &["insert", "update", "delete", "merge"];
/// The first words of the statements that write.
const WRITING_VERBS: &[&str] = &[
    "insert", "update", "delete", "merge", "truncate", "create", "alter", "drop", "undrop",
    "comment",
];

pub struct Session {
    door: Arc<Door>,
    pid: i32,
    token: Option<String>,
    pub settings: Settings,
    pub statements: Statements,
    pub cancel: Cancel,
    /// The last answer about data that had rows.
    last: Option<Facts>,
    /// What its statements have read, which the next must not go back on.
    seen: Option<String>,
    /// Set from a commit until its client goes on, and so has been told of it.
    pub commit_sent: CommitSent,
    pub transaction: Transaction,
    /// When its last message or statement came.
    pub last_arrival: Instant,
    cadence: Cadence,
    temporary_schema: Option<String>,
}

/// A statement's words. Of a query only the first matters here, and finding the rest takes long.
/// A write that begins with `WITH` is given its verb.
fn words_of_command(sql: &str) -> Result<Vec<String>> {
    let words = match query_keyword(sql) {
        Some(keyword) => vec![keyword.into()],
        None => words(sql)?,
    };
    let verb = if words.first().is_some_and(|it| it == "with") { writing_verb(sql)? } else { None };
    Ok(verb.map_or(words, |verb| vec![verb.into()]))
}

/// Whether the last of a statement's words stands in quotes, and so is no keyword.
fn ends_in_quotes(sql: &str, words: &[&str]) -> Result<bool> {
    Ok(tallyfold_sql::marked_words(sql)?[words.len() - 1].1.is_some())
}

/// Whether a statement is a write that gives rows. Unlike a query, it does nothing until it is executed.
fn is_returning(sql: &str) -> Result<bool> {
    let words = words_of_command(sql)?;
    Ok(words.first().is_some_and(|verb| ROW_VERBS.contains(&verb.as_str())) && has_returning(sql)?)
}

/// What the client is given for an answer, and is told that its statement was.
fn rows_of(answer: Answer, tag: &str, zone: SessionZone) -> Rows {
    // The zero stands where PostgreSQL once had the new row's oid.
    let completion = match answer.rows_affected {
        Some(count) if tag == "INSERT" => format!("{tag} 0 {count}"),
        Some(count) if tag == "CREATE TABLE" => format!("SELECT {count}"),
        Some(count) => format!("{tag} {count}"),
        None if has_rows(&answer) => {
            return Rows::of(answer.columns, answer.rows, answer.cached).in_zone(zone);
        }
        None => tag.into(),
    };
    Rows::of(answer.columns, answer.rows, None).in_zone(zone).completed_as(completion)
}

/// A query has rows even if it has no columns.
fn has_rows(answer: &Answer) -> bool {
    answer.is_read || !answer.columns.is_empty()
}

/// Whether a statement is one that the gateway answers with rows.
pub fn is_query(sql: &str) -> Result<bool> {
    let words = words_of_command(sql)?;
    let first = words.first().map_or("", String::as_str);
    Ok(["select", "with", "values", "table", "(", "explain"].contains(&first))
}

impl Session {
    pub fn new(
        door: Arc<Door>,
        pid: i32,
        token: Option<String>,
        mut settings: Settings,
        cancel: Cancel,
    ) -> Self {
        let transaction = Transaction::implicit(&mut settings);
        let statements = Statements::default();
        let cadence = Cadence::default();
        Self {
            door,
            pid,
            token,
            settings,
            statements,
            cancel,
            last: None,
            seen: None,
            commit_sent: CommitSent::default(),
            transaction,
            last_arrival: Instant::now(),
            cadence,
            temporary_schema: None,
        }
    }

    /// About the memory that it keeps between requests. Its transaction's rows have a budget of their own.
    pub fn bytes(&self) -> usize {
        self.statements.bytes() + self.transaction.bytes()
    }

    /// Refuses a statement that an aborted transaction does not take.
    pub fn admit(&self, sql: &str) -> Result<()> {
        self.transaction.admit(sql)
    }

    /// Whether a statement gives rows.
    pub fn gives_rows(&self, sql: &str) -> Result<bool> {
        match words_of_command(sql)?.first().map(String::as_str) {
            Some("show" | "fetch") => Ok(true),
            Some("execute") => self.gives_rows(&self.executed(sql)?),
            _ => Ok(is_query(sql)? || is_returning(sql)?),
        }
    }

    /// Whether a statement that gives rows also writes, and so must not run when it is only described.
    pub fn writes_rows(&self, sql: &str) -> Result<bool> {
        match words_of_command(sql)?.first().map(String::as_str) {
            Some("execute") => is_returning(&self.executed(sql)?),
            _ => is_returning(sql),
        }
    }

    /// Runs `sql`, which was made from the client's `original`.
    pub async fn run(&mut self, link: &mut Link, sql: &str, original: &str) -> Result<Rows> {
        self.admit(sql)?;
        self.last_arrival = Instant::now();
        self.transaction.last_write.iter_mut().for_each(|write| write.is_last = false);
        let words = words_of_command(sql)?;
        let words: Vec<_> = words.iter().map(String::as_str).collect();
        if let Some(control) = Control::parse(&words)? {
            return self.control(link, control).await;
        }
        if let ["create" | "discard", ..] = words[..] {
            Box::pin(self.prepare_temporary(link, &words)).await?;
        }
        if let Some(call) = SetConfig::parse(sql)? {
            return self.set_config(&call);
        }
        if let ["set", .., "default"] = words[..]
            && ends_in_quotes(sql, &words)?
        {
            self.assign(Assignment::parse(&words[1..])?.without_keyword())?;
            return Ok(Rows::none("SET"));
        }
        if let Some(rows) = self.command(sql, &words)? {
            return Ok(rows);
        }
        match words[..] {
            ["copy", ..] => return Box::pin(self.copy(link, sql)).await,
            ["declare", ref rest @ ..] => return Box::pin(self.declare(link, sql, rest)).await,
            ["move", ref rest @ ..] => return Box::pin(self.move_cursor(link, rest)).await,
            ["prepare", ..] => return Box::pin(self.prepare(link, sql)).await,
            ["execute", ..] => {
                self.keep_instants(link, &Some(prepared::called(sql)?.name)).await?;
                let prepared = self.executed(sql)?;
                return self.run_boxed(link, &prepared).await.map_err(Report::without_position);
            }
            _ => {}
        }
        let (started, request) = (Instant::now(), self.request(link, sql).await?);
        let request = QueryRequest { started: Some(started), ..request };
        let is_write = words.first().is_some_and(|verb| WRITING_VERBS.contains(verb));
        let alone = is_write.then(|| QueryRequest {
            transaction: None,
            pinned: None,
            began_micros: None,
            reads: Arc::default(),
            ..request.clone()
        });
        let (answer, notice) = self.answer(link, request, original).await?;
        if let Some(request) = alone {
            self.transaction.last_write = Some(Write {
                request,
                elapsed: started.elapsed(),
                tag: tag_of(&words),
                rows_affected: answer.rows_affected,
                has_rows: has_rows(&answer),
                is_last: true,
            });
        }
        Ok(rows_of(answer, &tag_of(&words), self.settings.zone()).with(notice))
    }

    /// Boxed, since [`Self::run`] calls it.
    fn run_boxed<'a>(
        &'a mut self,
        link: &'a mut Link,
        sql: &'a str,
    ) -> BoxFuture<'a, Result<Rows>> {
        self.run(link, sql, sql).boxed()
    }

    /// Has the gateway run a statement in this transaction. Gives the notice that goes with its rows.
    async fn ask(
        &mut self,
        link: &mut Link,
        sql: &str,
        original: &str,
    ) -> Result<(Answer, Option<Report>)> {
        let request = self.request(link, sql).await?;
        self.answer(link, request, original).await
    }

    async fn answer(
        &mut self,
        link: &mut Link,
        mut request: QueryRequest,
        original: &str,
    ) -> Result<(Answer, Option<Report>)> {
        request.is_looping = self.cadence.note_query();
        let (sql, reads, pid) = (request.sql.clone(), request.reads.clone(), Some(self.pid));
        let looks_back = request.as_of.is_some() || request.as_of_micros.is_some();
        let Self { door, settings, last, transaction, cancel, .. } = self;
        let caller = Caller { protocol: PROTOCOL, pid, settings: &|| all_settings(settings, last) };
        let querying = Box::pin(door.front.ask_in(&mut transaction.writes, request, caller));
        let outcome = cancel.or(link, querying).await;
        let outcome = outcome.and_then(|it| it.map_err(|it| Report::located(it, &sql, original)));
        let (reads, isolation) = (std::mem::take(&mut *reads.lock()), settings.isolation());
        let (answer, facts) = match outcome {
            Ok(answered) => answered,
            Err(report) => {
                transaction.note_failed(reads, isolation);
                return Err(report);
            }
        };
        // An answer about the system, or a look back, does not say what the newest snapshot is.
        let newest = (facts.is_some() && !looks_back).then_some(answer.snapshot);
        transaction.note_done(reads, newest, isolation);
        self.cadence.note_answer();
        if facts.is_some() {
            self.seen = Some(answer.session.clone());
        }
        let has_rows = has_rows(&answer);
        let is_wanted = |it: &Report| {
            it.severity == Severity::Warning || has_rows && self.settings.wants_notices()
        };
        // An answer about the system has no facts.
        let caveat = || answer.caveats.first().map(|it| Report::warning(it.text()));
        let notice = facts.as_ref().map(notice).or_else(caveat).filter(is_wanted);
        self.last = facts.filter(|_| has_rows).or(self.last.take());
        Ok((answer, notice))
    }

    /// The columns that [`Self::run`] would give.
    pub async fn columns(
        &mut self,
        link: &mut Link,
        sql: &str,
        original: &str,
    ) -> Result<Vec<OutputColumn>> {
        let is_execute = words_of_command(sql)?.first().is_some_and(|verb| verb == "execute");
        let prepared = is_execute.then(|| self.executed(sql)).transpose()?;
        let sql = prepared.as_deref().unwrap_or(sql);
        match words_of_command(sql)?.first().map(String::as_str) {
            Some("show" | "fetch") => Ok(self.run(link, sql, original).await?.columns),
            _ if SetConfig::parse(sql)?.is_some() => {
                Ok(vec![OutputColumn::of_text(set_config::NAME)])
            }
            _ if !is_query(sql)? && !is_returning(sql)? => Ok(Vec::new()),
            _ => {
                let caller = Caller {
                    protocol: PROTOCOL,
                    pid: Some(self.pid),
                    settings: &|| all_settings(&self.settings, &self.last),
                };
                let planning = self.door.front.columns(self.request(link, sql).await?, caller);
                let columns = self.cancel.or(link, planning).await?;
                columns.map_err(|error| Report::located(error, sql, original))
            }
        }
    }

    pub async fn parameter_types(
        &mut self,
        link: &mut Link,
        sql: &str,
    ) -> Result<Vec<Option<DataType>>> {
        let planning = self.door.front.parameter_types(self.request(link, sql).await?);
        Ok(self.cancel.or(link, planning).await??)
    }

    async fn request(&self, link: &mut Link, sql: &str) -> Result<QueryRequest> {
        link.allowance.work_on_text(sql)?;
        let request = self.settings.request(sql)?;
        self.cancel.bearer.wait_as(&request);
        if request.insists_on_waiting {
            self.cancel.or(link, async {}).await?;
        }
        let rights = (self.door.rights)(self.token.clone()).await.map_err(Report::of_token)?;
        let token = self.cancel.bearer.digest();
        let transaction = Some(self.transaction.writes.steps().clone());
        let pinned = self.transaction.pinned;
        self.with_temporary(QueryRequest {
            session: self.seen.clone(),
            began_micros: Some(self.transaction.began_micros.clone()),
            commit_sent: self.commit_sent.clone(),
            rights,
            token,
            transaction,
            pinned,
            ..request
        })
    }

    /// `None` if the statement is for the gateway.
    fn command(&mut self, sql: &str, words: &[&str]) -> Result<Option<Rows>> {
        Ok(Some(match words {
            ["set", rest @ ..] => self.set(rest).map(|()| Rows::none("SET"))?,
            ["reset", "all"] => {
                self.settings.reset_all();
                Rows::none("RESET")
            }
            ["reset", rest @ ..] => {
                self.set(&[self.settings.name(rest)?, "=", "default"])?;
                Rows::none("RESET")
            }
            ["show", "all"] => Rows::of_text(
                &["name", "setting"],
                self.settings.all().into_iter().map(Into::into).collect::<Vec<[_; 2]>>(),
            )?,
            ["show", rest @ ..] => {
                let (name, value) = self.settings.show(rest)?;
                Rows::of_text(&[name], vec![[value]])?
            }
            ["discard", "all"] => {
                if self.transaction.is_explicit() {
                    let message = "DISCARD ALL cannot run inside a transaction block";
                    return Err(Report::error("25001", message));
                }
                self.settings.reset_all();
                (self.statements, self.last, self.seen) = Default::default();
                Rows::none("DISCARD ALL")
            }
            ["deallocate", .., "all"] if !ends_in_quotes(sql, words)? => {
                self.statements.clear();
                Rows::none("DEALLOCATE ALL")
            }
            ["deallocate", .., name] => {
                self.statements.remove(&Some((*name).into()));
                Rows::none("DEALLOCATE")
            }
            ["fetch", rest @ ..] => self.fetch(rest)?,
            ["close", "all"] if !ends_in_quotes(sql, words)? => self.close_all_cursors(),
            ["close", name] => self.close_cursor(name)?,
            // Its temporary tables have been dropped by now, and it has none of the others.
            ["discard", "plans" | "sequences" | "temp" | "temporary"] | ["unlisten", _] => {
                Rows::none(&words[0].to_uppercase())
            }
            _ => return Ok(None),
        }))
    }
}

/// With the facts of the last answer.
fn all_settings(settings: &Settings, last: &Option<Facts>) -> Vec<(String, String)> {
    let mut settings = settings.all();
    if let Some(last) = last {
        settings.extend(Fact::ALL.map(|(fact, name, _)| (name.into(), last.text(fact))));
    }
    settings
}

/// What PostgreSQL calls a statement that gives no rows.
fn tag_of(words: &[&str]) -> String {
    let length = match words {
        ["insert" | "update" | "delete" | "merge" | "analyze" | "vacuum", ..] => 1,
        ["truncate", ..] => return "TRUNCATE TABLE".into(),
        ["comment", ..] => 1,
        [
            "create",
            "or" | "replace" | "temp" | "temporary" | "local" | "global" | "unlogged" | "unique",
            rest @ ..,
        ] => {
            return tag_of(&[&["create"], &rest[..rest.len().min(4)]].concat());
        }
        [_, "materialized", ..] => 3,
        _ => 2,
    };
    words[..length.min(words.len())].join(" ").to_uppercase()
}

fn notice(facts: &Facts) -> Report {
    let snapshot = facts.text(Fact::Snapshot);
    let mut bounds = facts.text(Fact::Bounds);
    bounds.extend(facts.given_up().map(|amount| format!("; {amount} have been given up")));
    match facts.shortfall() {
        None if facts.given_up().is_some() => Report {
            detail: Some(facts.text(Fact::GivenUp)),
            ..Report::warning(format!("snapshot {snapshot}, complete; {bounds}"))
        },
        None => Report::new(
            Severity::Notice,
            "00000",
            format!("snapshot {snapshot}, complete; {bounds}"),
        ),
        Some(lack) => Report {
            detail: Some(facts.text(Fact::Missing)),
            ..Report::warning(format!(
                "PARTIAL answer: snapshot {snapshot} without {lack}; {bounds}"
            ))
        },
    }
}
