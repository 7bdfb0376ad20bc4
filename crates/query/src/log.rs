//! The line that a node logs when its part in a query ends, under an id that all nodes share.
//!
//! Every such line is there at the level `debug`. At `info` there are only the slow and the failed,
//! and only a few a second: in an outage all queries fail, and the log must not fill the disk.
//! No line has a constant of the statement, which may name a person whose rows are to be erased.

use std::{fmt, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyfold_model::{Code, Error, NodeId, Result};
use tokio::time::Instant;

const SLOW: Duration = Duration::from_secs(1);
const MOST_LINES_A_SECOND: u32 = 10;
const LONGEST_SQL_BYTES: usize = 300;

/// Counts a gateway's queries. Every call carries it, so it is short, and wraps after 16 million.
pub type Serial = [u8; 3];

/// Names a query, as in `n2-00a1f3`.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueryId {
    pub(crate) gateway: NodeId,
    pub(crate) serial: Serial,
}

impl fmt::Display for QueryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [high, middle, low] = self.serial;
        write!(f, "{}-{high:02x}{middle:02x}{low:02x}", self.gateway)
    }
}

/// When the current second began, and how many lines it has had.
#[derive(Clone)]
pub(crate) struct Log(Arc<Mutex<(Instant, u32)>>);

impl Log {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new((Instant::now(), 0))))
    }

    /// `part` says what this node does for the query. Only its gateway knows the `sql`.
    pub fn begin(&self, query: QueryId, part: &'static str, sql: Option<&str>) -> Line {
        let sql = sql.map(|sql| sql[..sql.floor_char_boundary(LONGEST_SQL_BYTES)].into());
        Line { log: self.clone(), query, part, sql, began: Instant::now(), outcome: None }
    }

    fn has_capacity(&self) -> bool {
        let (since, lines) = &mut *self.0.lock();
        if since.elapsed() >= Duration::from_secs(1) {
            (*since, *lines) = (Instant::now(), 0);
        }
        *lines += 1;
        *lines <= MOST_LINES_A_SECOND
    }
}

/// Written when it is dropped, so that work which is cancelled is logged too.
pub(crate) struct Line {
    log: Log,
    query: QueryId,
    part: &'static str,
    sql: Option<String>,
    began: Instant,
    outcome: Option<Result<()>>,
}

impl Line {
    /// Records how the work stands, and passes its result on.
    pub fn note<T>(&mut self, result: Result<T>) -> Result<T> {
        self.outcome = Some(result.as_ref().map(drop).map_err(Error::clone));
        result
    }
}

/// The line of a statement, whose outcome may be known only after the gateway has answered: a write has
/// yet to be carried out then. Clones share the line.
#[derive(Clone, Default)]
pub struct StatementLine(Arc<Mutex<Option<Line>>>);

impl StatementLine {
    /// Begins it, unless an earlier try of the statement has.
    pub(crate) fn begin(&self, line: impl FnOnce() -> Line) {
        self.0.lock().get_or_insert_with(line);
    }

    pub(crate) fn note<T>(&self, result: Result<T>) -> Result<T> {
        match &mut *self.0.lock() {
            Some(line) => line.note(result),
            None => result,
        }
    }

    /// Writes it, with the outcome that the client is told.
    pub fn finish(&self, outcome: Result<()>) {
        if let Some(mut line) = self.0.lock().take() {
            line.note(outcome).ok();
        }
    }
}

impl fmt::Debug for StatementLine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("StatementLine")
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        let Self { log, query, part, sql, began, outcome } = self;
        let (elapsed, failure) =
            (began.elapsed(), outcome.as_ref().and_then(|it| it.as_ref().err()));
        let is_our_fault =
            failure.is_some_and(|it| it.code.is_retryable() || it.code == Code::Internal);
        let unfailed = if outcome.is_some() { "ok" } else { "cancelled" };
        let outcome = failure.map_or(unfailed, |error| error.code.name());
        let (elapsed_ms, why) = (elapsed.as_micros() as f64 / 1e3, failure.map(Error::for_log));
        // The fields of a line are worked out only if it is written.
        let sql =
            || sql.as_deref().map(|sql| tallyfold_sql::without_constants(sql, outcome != "ok"));
        if (is_our_fault || elapsed >= SLOW) && log.has_capacity() {
            tracing::info!(%query, elapsed_ms, outcome, why, sql = sql(), "{part}");
        } else {
            tracing::debug!(%query, elapsed_ms, outcome, why, sql = sql(), "{part}");
        }
    }
}
