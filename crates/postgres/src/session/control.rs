//! How a session begins, commits and rolls back its transactions, as PostgreSQL does.

use futures::FutureExt;
use pgwire::messages::response::TransactionStatus;
use tallyfold_model::{Code, Error};
use tallyfold_node::Caller;
use tallyfold_query::Question;

use super::Session;
use crate::{
    link::Link,
    report::{Report, Result, Severity},
    rows::Rows,
    transaction::{Control, Modes, Transaction},
};

impl Session {
    pub fn status(&self) -> TransactionStatus {
        self.transaction.status
    }

    /// Commits the transaction if it is implicit. The request that it began in has ended well.
    pub async fn end_request(&mut self, link: &mut Link) -> Result<()> {
        if self.transaction.is_explicit() {
            return Ok(());
        }
        self.commit(link).await
    }

    /// Rolls an implicit transaction back. An explicit one waits for the client to do that.
    pub fn note_error(&mut self) {
        match self.transaction.is_explicit() {
            true => self.transaction.status = TransactionStatus::Error,
            false => self.roll_back(),
        }
    }

    pub(super) async fn control(&mut self, link: &mut Link, control: Control<'_>) -> Result<Rows> {
        match control {
            Control::Begin(modes) => {
                let is_nested = self.transaction.is_explicit();
                let warning = self.set_modes("transaction_read_only", &modes)?;
                self.transaction.status = TransactionStatus::Transaction;
                let message = "there is already a transaction in progress";
                let nested = is_nested.then(|| Report::new(Severity::Warning, "25001", message));
                Ok(Rows::none("BEGIN").with(warning.or(nested)))
            }
            Control::Set(modes) => {
                Ok(Rows::none("SET").with(self.set_modes("transaction_read_only", &modes)?))
            }
            Control::SetDefaults(modes) => {
                Ok(Rows::none("SET").with(self.set_modes("default_transaction_read_only", &modes)?))
            }
            Control::End { commits, chains } => self.end(link, commits, chains).await,
            Control::Savepoint(name) => {
                self.transaction.save(name, &self.settings)?;
                Ok(Rows::none("SAVEPOINT"))
            }
            Control::Release(name) => {
                self.transaction.release(name)?;
                Ok(Rows::none("RELEASE"))
            }
            Control::RollbackTo(name) => {
                self.transaction.roll_back_to(name, &mut self.settings)?;
                Ok(Rows::none("ROLLBACK"))
            }
        }
    }

    /// Runs the words that follow `SET`.
    pub(super) fn set(&mut self, words: &[&str]) -> Result<Option<Report>> {
        let was_read_only = self.settings.is_read_only();
        let warning = self.settings.set(words)?;
        if was_read_only && !self.settings.is_read_only() && self.transaction.is_under_way() {
            let message = "transaction read-write mode must be set before any query";
            return Err(Report::error("25001", message));
        }
        Ok(warning)
    }

    fn set_modes(&mut self, read_only_setting: &str, modes: &Modes) -> Result<Option<Report>> {
        if let Some(is_read_only) = modes.is_read_only {
            self.set(&[read_only_setting, "=", &is_read_only.to_string()])?;
        }
        let truth = "each statement reads the newest snapshot; SET as_of to keep to one";
        Ok(modes.wants_one_snapshot.then(|| Report::warning(truth)))
    }

    async fn end(&mut self, link: &mut Link, commits: bool, chains: bool) -> Result<Rows> {
        if chains {
            self.transaction.require_explicit("AND CHAIN")?;
        }
        let message = "there is no transaction in progress";
        let is_stray = !self.transaction.is_explicit();
        let warning = is_stray.then(|| Report::new(Severity::Warning, "25P01", message));
        let was_read_only = self.settings.is_read_only();
        let tag = if commits && self.status() != TransactionStatus::Error {
            self.commit(link).await?;
            "COMMIT"
        } else {
            self.roll_back();
            "ROLLBACK"
        };
        if chains {
            self.set(&["transaction_read_only", "=", &was_read_only.to_string()])?;
            self.transaction.status = TransactionStatus::Transaction;
        }
        Ok(Rows::none(tag).with(warning))
    }

    fn roll_back(&mut self) {
        self.settings = self.transaction.settings_before.clone();
        self.transaction = Transaction::implicit(&mut self.settings);
    }

    /// The transaction ends even if this fails: it is then implicit, and the error rolls it back.
    async fn commit(&mut self, link: &mut Link) -> Result<()> {
        let is_lone = !self.transaction.is_explicit() && self.transaction.statements_run == 1;
        let lone_write = self.transaction.last_write.take().filter(|_| is_lone);
        self.transaction.status = TransactionStatus::Idle;
        if !self.transaction.writes.steps().is_empty() {
            self.commit_writes(link, lone_write).await?;
        }
        self.transaction = Transaction::implicit(&mut self.settings);
        Ok(())
    }

    async fn commit_writes(&mut self, link: &mut Link, lone_write: Option<String>) -> Result<()> {
        let question = self.question("COMMIT").await?;
        let front = &self.door.front;
        let caller = Caller::plain(super::PROTOCOL);
        let committing = async {
            match (front.gateway.commit(&question).await, lone_write) {
                // The client has seen nothing that depends on the first try, so there can be another.
                (Err(Error { code: Code::SerializationFailure, .. }), Some(sql)) => {
                    let alone = Question { sql, transaction: None, ..question };
                    front.ask(alone, caller).await.map(drop)
                }
                (outcome, _) => outcome.map(drop),
            }
        };
        match self.cancel.or(link, committing.boxed()).await {
            Ok(Err(error)) if is_in_doubt(&error) => Err(unknown_outcome(error.into())),
            Ok(outcome) => Ok(outcome?),
            Err(interruption) => Err(unknown_outcome(interruption)),
        }
    }
}

/// Whether a commit that failed so may have reached the ledger all the same.
fn is_in_doubt(error: &Error) -> bool {
    match error.code {
        Code::SerializationFailure => false,
        Code::Internal => true,
        other => other.is_retryable(),
    }
}

/// Clients take any other error at a commit to mean that the transaction was rolled back.
fn unknown_outcome(cause: Report) -> Report {
    let message = format!("the transaction may yet commit, as a whole: {}", cause.message);
    Report { state: "08007", message, ..cause }
}
