//! What a statement does: the few that concern the connection are run here, the rest by the gateway.
//!
//! There are no transactions, but drivers begin one unasked. So `BEGIN` and `COMMIT` are accepted
//! and change nothing, and a client that counts on more than that is warned.

use std::sync::Arc;

use arrow::datatypes::DataType;
use tallyfold_model::{Code, Right};
use tallyfold_node::{Caller, Facts};
use tallyfold_query::Question;
use tallyfold_sql::{Fact, OutputColumn, words};

use crate::{
    Door,
    extended::Statements,
    link::Link,
    report::{Report, Result, Severity},
    rows::{Cancel, Rows},
    settings::Settings,
};

pub struct Session {
    door: Arc<Door>,
    token: Option<String>,
    pub settings: Settings,
    pub statements: Statements,
    pub cancel: Cancel,
    /// The last answer about data, which the next must not go back on.
    last: Option<Facts>,
    transaction: Option<Transaction>,
}

#[derive(Default)]
struct Transaction {
    has_changed_catalog: bool,
}

/// Whether a statement gives rows, and so changes nothing.
pub fn is_question(sql: &str) -> Result<bool> {
    let words = words(sql)?;
    let first = words.first().map_or("", String::as_str);
    Ok(["select", "with", "values", "table", "(", "explain", "show"].contains(&first))
}

impl Session {
    pub fn new(door: Arc<Door>, token: Option<String>, settings: Settings, cancel: Cancel) -> Self {
        let (statements, last, transaction) = Default::default();
        Self { door, token, settings, statements, cancel, last, transaction }
    }

    pub fn is_in_transaction(&self) -> bool {
        self.transaction.is_some()
    }

    /// Runs `sql`, which was made from the client's `original`.
    pub async fn run(&mut self, link: &mut Link, sql: &str, original: &str) -> Result<Rows> {
        let words = words(sql)?;
        let words: Vec<_> = words.iter().map(String::as_str).collect();
        if let Some(rows) = self.command(&words)? {
            return Ok(rows);
        }
        let (question, caller) = (self.question(sql).await?, self.caller());
        let asking = self.cancel.or(link, self.door.front.ask(question, caller));
        let (answer, facts) =
            asking.await?.map_err(|error| Report::located(error, sql, original))?;
        if answer.columns.is_empty() {
            self.transaction.iter_mut().for_each(|open| open.has_changed_catalog = true);
            let kind = if words.get(1) == Some(&"materialized") { 3 } else { 2 };
            return Ok(Rows::none(&words[..kind.min(words.len())].join(" ").to_uppercase()));
        }
        let notice = facts.as_ref().map(notice);
        let is_wanted =
            |it: &Report| it.severity == Severity::Warning || self.settings.wants_notices();
        let rows = Rows::of(answer.columns, answer.rows).with(notice.filter(is_wanted));
        self.last = facts.or(self.last.take());
        Ok(rows)
    }

    /// The columns that [`Self::run`] would give.
    pub async fn columns(
        &mut self,
        link: &mut Link,
        sql: &str,
        original: &str,
    ) -> Result<Vec<OutputColumn>> {
        match words(sql)?.first().map(String::as_str) {
            Some("show") => Ok(self.run(link, sql, original).await?.columns),
            _ if !is_question(sql)? => Ok(Vec::new()),
            _ => {
                let planning = self.door.front.columns(self.question(sql).await?, self.caller());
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
        let planning = self.door.front.parameter_types(self.question(sql).await?);
        Ok(self.cancel.or(link, planning).await??)
    }

    async fn question(&self, sql: &str) -> Result<Question> {
        let rights =
            (self.door.rights)(self.token.clone()).await.map_err(|error| match error.code {
                Code::Unauthenticated => Report::from(error).fatal(),
                _ => error.into(),
            })?;
        rights.require(Right::Read)?;
        let session = self.last.as_ref().map(|last| last.session.clone());
        Ok(Question { session, rights, ..self.settings.question(sql)? })
    }

    fn caller(&self) -> Caller {
        let mut settings = self.settings.all();
        if let Some(last) = &self.last {
            settings.extend(Fact::ALL.map(|(fact, name, _)| (name.into(), last.text(fact))));
        }
        Caller { protocol: "postgres", settings }
    }

    /// `None` if the statement is for the gateway.
    fn command(&mut self, words: &[&str]) -> Result<Option<Rows>> {
        let isolates = words.iter().any(|word| ["repeatable", "serializable"].contains(word));
        let no_isolation = || {
            let truth = "each statement reads the newest snapshot; SET as_of to keep to one";
            isolates.then(|| Report::warning(truth))
        };
        Ok(Some(match words {
            ["begin", ..] | ["start", "transaction", ..] => {
                self.transaction.get_or_insert_default();
                Rows::none("BEGIN").with(no_isolation())
            }
            ["commit" | "end", ..] => {
                self.end_transaction();
                Rows::none("COMMIT")
            }
            ["rollback" | "abort", rest @ ..] => {
                let changed =
                    self.transaction.as_ref().is_some_and(|open| open.has_changed_catalog);
                if !rest.contains(&"to") {
                    self.end_transaction();
                }
                let truth = "CREATE and DROP took effect at once, and are not undone";
                Rows::none("ROLLBACK").with(changed.then(|| Report::warning(truth)))
            }
            ["set", "transaction", ..] | ["set", "session", "characteristics", ..] => {
                Rows::none("SET").with(no_isolation())
            }
            ["set", rest @ ..] => Rows::none("SET").with(self.settings.set(rest)?),
            ["reset", rest @ ..] => {
                self.settings.reset(rest)?;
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
                self.settings.reset(&["all"])?;
                (self.statements, self.last) = Default::default();
                Rows::none("DISCARD ALL")
            }
            ["deallocate", .., "all"] => {
                self.statements.clear();
                Rows::none("DEALLOCATE ALL")
            }
            ["deallocate", .., name] => {
                self.statements.remove(&Some((*name).into()));
                Rows::none("DEALLOCATE")
            }
            [word @ ("savepoint" | "release" | "discard" | "unlisten"), _, ..]
            | [word @ "close", "all"] => Rows::none(&word.to_uppercase()),
            _ => return Ok(None),
        }))
    }

    fn end_transaction(&mut self) {
        self.transaction = None;
        self.settings.end_transaction();
    }
}

fn notice(facts: &Facts) -> Report {
    let (snapshot, bounds) = (facts.text(Fact::Snapshot), facts.text(Fact::Bounds));
    match facts.shortfall() {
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
