//! How a session begins, commits and rolls back its transactions, as PostgreSQL does.

use futures::FutureExt;
use pgwire::messages::response::TransactionStatus;
use tallyfold_model::Error;
use tallyfold_node::Caller;
use tallyfold_query::QueryRequest;
use tokio::time::{Instant, sleep};

use super::{Session, rows_of};
use crate::{
    link::Link,
    report::{Report, Result, Severity},
    rows::Rows,
    settings::Assignment,
    transaction::{Control, Isolation, Modes, Transaction, Write},
};

/// Whether the client has heard how many rows its last write has added or removed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Count {
    Told,
    Untold,
}

impl Session {
    pub fn status(&self) -> TransactionStatus {
        self.transaction.status
    }

    /// Whether it has begun a transaction, or has written in one that no Sync has ended yet.
    pub fn is_in_transaction(&self) -> bool {
        self.transaction.is_explicit() || !self.transaction.writes.is_empty()
    }

    /// Whether its last statement was a write.
    pub fn has_just_written(&self) -> bool {
        self.transaction.last_write.as_ref().is_some_and(|write| write.is_last)
    }

    /// Commits the transaction if it is implicit. The request that it began in has ended well.
    pub async fn end_request(&mut self, link: &mut Link) -> Result<()> {
        if self.transaction.is_explicit() {
            return Ok(());
        }
        self.commit(link, Count::Told).await.map(drop)
    }

    /// The same, before the client has heard how its last statement ended. Gives what it is to hear.
    pub async fn end_request_before(&mut self, link: &mut Link, last: Rows) -> Result<Rows> {
        if self.transaction.is_explicit() {
            return Ok(last);
        }
        let is_write = self.has_just_written();
        let count = if is_write { Count::Untold } else { Count::Told };
        Ok(self.commit(link, count).await?.filter(|_| is_write).unwrap_or(last))
    }

    /// Rolls an implicit transaction back. An explicit one waits for the client to do that.
    pub async fn note_error(&mut self) {
        match self.transaction.is_explicit() {
            true => self.transaction.abort(),
            false => self.roll_back(),
        }
        self.await_unlocks().await;
    }

    /// A client that hears of the end of its transaction may count on its advisory locks being free.
    async fn await_unlocks(&self) {
        let timed_out = async {
            let timeout = self.settings.request("").map(|it| it.timeout).unwrap_or_default();
            sleep(timeout.saturating_sub(self.last_arrival.elapsed())).await
        };
        let ended = self.cancel.or_requested(timed_out);
        Box::pin(self.door.front.await_unlocks(self.pid, ended)).await;
    }

    pub(super) async fn control(&mut self, link: &mut Link, control: Control<'_>) -> Result<Rows> {
        match control {
            Control::Begin(modes) => {
                let is_nested = self.transaction.is_explicit();
                self.set_modes("transaction", &modes)?;
                self.transaction.status = TransactionStatus::Transaction;
                let message = "there is already a transaction in progress";
                let nested = is_nested.then(|| Report::new(Severity::Warning, "25001", message));
                Ok(Rows::none("BEGIN").with(nested))
            }
            Control::Set(modes) => {
                self.set_modes("transaction", &modes).map(|()| Rows::none("SET"))
            }
            Control::SetDefaults(modes) => {
                self.set_modes("default_transaction", &modes).map(|()| Rows::none("SET"))
            }
            Control::End { commits, chains } => self.end(link, commits, chains).await,
            Control::Savepoint(name) => {
                self.transaction.save(name, &self.settings)?;
                Ok(Rows::none("SAVEPOINT"))
            }
            Control::Release(name) => {
                self.transaction.release(name, &mut self.settings)?;
                Ok(Rows::none("RELEASE"))
            }
            Control::RollbackTo(name) => {
                self.transaction.roll_back_to(name, &mut self.settings)?;
                self.await_unlocks().await;
                Ok(Rows::none("ROLLBACK"))
            }
        }
    }

    /// Runs the words that follow `SET`.
    pub(super) fn set(&mut self, words: &[&str]) -> Result<()> {
        self.assign(Assignment::parse(words)?)
    }

    pub(super) fn assign(&mut self, assignment: Assignment) -> Result<()> {
        let was_read_only = self.settings.is_read_only();
        let isolation = self.settings.isolation();
        self.settings.set(assignment)?;
        if isolation != self.settings.isolation() && self.transaction.is_under_way() {
            let message = "SET TRANSACTION ISOLATION LEVEL must be called before any query";
            return Err(Report::error("25001", message));
        }
        if was_read_only && !self.settings.is_read_only() && self.transaction.is_under_way() {
            let message = "transaction read-write mode must be set before any query";
            return Err(Report::error("25001", message));
        }
        Ok(())
    }

    /// `prefix` is what the names of the settings begin with.
    fn set_modes(&mut self, prefix: &str, modes: &Modes) -> Result<()> {
        if let Some(is_read_only) = modes.is_read_only {
            self.set(&[&format!("{prefix}_read_only"), "=", &is_read_only.to_string()])?;
        }
        if let Some(isolation) = &modes.isolation {
            self.set(&[&format!("{prefix}_isolation"), "=", isolation])?;
        }
        Ok(())
    }

    async fn end(&mut self, link: &mut Link, commits: bool, chains: bool) -> Result<Rows> {
        if chains {
            self.transaction.require_explicit("AND CHAIN")?;
        }
        let message = "there is no transaction in progress";
        let is_stray = !self.transaction.is_explicit();
        let warning = is_stray.then(|| Report::new(Severity::Warning, "25P01", message));
        let chained = chains.then(|| self.settings.clone());
        let tag = if commits && self.status() != TransactionStatus::Error {
            self.commit(link, Count::Told).await?;
            "COMMIT"
        } else {
            self.roll_back();
            self.await_unlocks().await;
            "ROLLBACK"
        };
        if let Some(last) = chained {
            self.settings.keep_modes_of(&last);
            self.transaction.status = TransactionStatus::Transaction;
        }
        Ok(Rows::none(tag).with(warning))
    }

    fn roll_back(&mut self) {
        self.settings = self.transaction.settings_before.clone();
        self.transaction = Transaction::implicit(&mut self.settings);
    }

    /// The transaction ends even if this fails: it is then implicit, and the error rolls it back.
    /// Gives a new completion for its only statement, if that had to be run again.
    async fn commit(&mut self, link: &mut Link, count: Count) -> Result<Option<Rows>> {
        if self.temporary_schema.is_some() && !self.transaction.writes.is_empty() {
            let ended = Box::pin(self.end_temporaries(link)).await;
            ended.inspect_err(|_| self.transaction.status = TransactionStatus::Idle)?;
        }
        let Transaction { statements_run, reads, .. } = &self.transaction;
        let is_implicit = !self.transaction.is_explicit();
        let is_lone = is_implicit
            && *statements_run == 1
            && (self.settings.isolation() == Isolation::ReadCommitted
                || reads.tables().next().is_none());
        let own_write = self.transaction.last_write.take();
        let own_write = own_write.filter(|write| is_lone || is_implicit && write.is_last);
        self.transaction.status = TransactionStatus::Idle;
        let mut completion = None;
        if !self.transaction.writes.is_empty() {
            completion = self.commit_writes(link, own_write, is_lone, count).await?;
            // A cancel was too late for the commit, and must not stop the next statement of the request.
            self.cancel.forget();
        }
        self.transaction = Transaction::implicit(&mut self.settings);
        self.await_unlocks().await;
        Ok(completion)
    }

    /// An implicit commit is a part of `own_write`, and has only the time that this has left.
    async fn commit_writes(
        &mut self,
        link: &mut Link,
        own_write: Option<Write>,
        is_lone: bool,
        count: Count,
    ) -> Result<Option<Rows>> {
        let mut request = self.request(link, "COMMIT").await?;
        if let Some(write) = &own_write {
            let started = Instant::now().checked_sub(write.elapsed);
            let QueryRequest { rights, session, .. } = request;
            let has_place = write.has_rows;
            request = QueryRequest { rights, session, started, has_place, ..write.request.clone() };
        }
        // Another try might return other rows than those which the client has been given.
        let may_repeat = |write: &Write| is_lone && (count == Count::Untold || !write.has_rows);
        let front = &self.door.front;
        let writes =
            self.transaction.take_writes(self.settings.isolation(), &front.last_catalog())?;
        let (zone, is_isolated) =
            (request.zone, self.settings.isolation() != Isolation::ReadCommitted);
        let caller = Caller { pid: Some(self.pid), ..Caller::plain(super::PROTOCOL) };
        let committing = async {
            let Some(write) = own_write.filter(may_repeat) else {
                return front.commit(writes, &request).await.map(|_| None);
            };
            let told = write.rows_affected.filter(|_| count == Count::Told);
            let answer = front.commit_or_repeat(writes, request, told, is_isolated, caller).await?;
            Ok(answer.map(|it| (it, write.tag)))
        };
        Ok(self.cancel.or(link, committing.boxed()).await??.map(|(answer, tag)| {
            self.seen = Some(answer.session.clone());
            rows_of(answer, &tag, zone)
        }))
    }

    /// What the client is told in the place of an error. It takes any other than 08007 to mean that
    /// nothing has taken effect.
    pub fn qualify(&self, report: Report) -> Report {
        let in_doubt = Report::from(Error::in_doubt(&report.message));
        match self.commit_sent.is_set() && report.state != in_doubt.state {
            true => Report { severity: report.severity, ..in_doubt },
            false => report,
        }
    }
}
