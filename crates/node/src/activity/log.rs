//! The statements that have ended at one gateway, for `system.query_log`.
//!
//! A dear statement has a row of its own. Cheap ones are summed by minute, token, text and outcome, or a
//! minute of dashboards would push out yesterday. No text keeps its constants, since one may be the key of
//! rows that are later erased.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::{Host, note};
use tallyfold_model::NodeId;
use tallyfold_query::{Stats, shape_of};
use tallyfold_sql::without_constants;
use tokio::time::sleep;

use super::{Activity, Statement, Viewer, beginning, milliseconds};

/// Of each of the two kinds.
const MOST_ROWS: usize = 8192;
const MOST_TEXT_BYTES: usize = 512;
const DEAR_CPU: Duration = Duration::from_millis(20);
const DEAR_TIME: Duration = Duration::from_secs(1);
const MINUTE_MICROS: i64 = 60_000_000;
const FILE: &str = "query-log";
/// A gateway that is killed loses so much of its log.
const SAVE_EVERY: Duration = Duration::from_secs(60);

/// A row of `system.query_log`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Logged {
    started: i64,
    gateway: String,
    token: Option<Arc<str>>,
    /// That of its token, unless an earlier release has logged it. It is neither sent nor shown.
    #[serde(skip)]
    digest: Option<u64>,
    protocol: String,
    query_id: Option<String>,
    outcome: String,
    calls: u64,
    elapsed_ms: f64,
    longest_ms: f64,
    cpu_ms: f64,
    bytes_moved: u64,
    rows_scanned: u64,
    sql: Arc<str>,
}

#[derive(Default)]
pub struct QueryLog(Mutex<Rows>);

#[derive(Default)]
struct Rows {
    dear: VecDeque<Logged>,
    summed: VecDeque<Logged>,
    /// How many summed rows have been pushed out, and so the number of the first.
    first: usize,
    minute: i64,
    /// The numbers of this minute's summed rows.
    open: BTreeMap<Key, usize>,
    is_unsaved: bool,
}

/// A text's shape, the token's digest, the protocol and the outcome.
type Key = (u64, Option<u64>, &'static str, &'static str);

/// Both kinds of rows, and then the digests of all. An earlier release neither writes nor reads those.
type Saved = ([VecDeque<Logged>; 2], Vec<Option<u64>>);

fn load(host: &Host) -> Option<Saved> {
    note::load(host, FILE).or_else(|| Some((note::load(host, FILE)?, Vec::new())))
}

impl QueryLog {
    pub(super) fn add(&self, gateway: NodeId, statement: &Statement, outcome: &'static str) {
        let (elapsed, cpu_time) = (statement.began.elapsed(), statement.work.cpu_time());
        let sql = beginning(&statement.sql, MOST_TEXT_BYTES);
        let key = (shape_of(sql), statement.digest, statement.protocol, outcome);
        let new_row = || Logged {
            started: statement.started_micros,
            gateway: gateway.to_string(),
            token: statement.token.clone(),
            digest: statement.digest,
            protocol: statement.protocol.into(),
            query_id: statement.query_id(),
            outcome: outcome.into(),
            calls: 0,
            elapsed_ms: 0.0,
            longest_ms: 0.0,
            cpu_ms: 0.0,
            bytes_moved: 0,
            rows_scanned: 0,
            sql: without_constants(sql, outcome != "ok").into(),
        };
        let [bytes_moved, rows_scanned] =
            [Stats::bytes_moved, Stats::rows_scanned].map(|cost| statement.total(cost));
        let mut rows = self.0.lock();
        rows.is_unsaved = true;
        let row = match elapsed >= DEAR_TIME || cpu_time >= DEAR_CPU {
            true => rows.dear_row(new_row()),
            false => {
                let ended_micros = statement.started_micros + elapsed.as_micros() as i64;
                rows.summed_row(ended_micros / MINUTE_MICROS, key, new_row)
            }
        };
        row.calls += 1;
        row.elapsed_ms += milliseconds(elapsed);
        row.longest_ms = row.longest_ms.max(milliseconds(elapsed));
        row.cpu_ms += milliseconds(cpu_time);
        row.bytes_moved = row.bytes_moved.saturating_add(bytes_moved);
        row.rows_scanned = row.rows_scanned.saturating_add(rows_scanned);
    }

    /// At most so many of those that a viewer may see, half of each kind.
    pub fn newest(&self, viewer: &Viewer, most: usize) -> Vec<Logged> {
        let rows = self.0.lock();
        let of_kinds = [&rows.dear, &rows.summed].map(|rows| {
            rows.iter()
                .rev()
                .filter(|row| viewer.sees(&row.token, row.digest))
                .take(most / 2)
                .cloned()
        });
        of_kinds.into_iter().flatten().collect()
    }
}

impl Rows {
    fn dear_row(&mut self, row: Logged) -> &mut Logged {
        if self.dear.len() >= MOST_ROWS {
            self.dear.pop_front();
        }
        self.dear.push_back_mut(row)
    }

    fn summed_row(&mut self, minute: i64, key: Key, new_row: impl Fn() -> Logged) -> &mut Logged {
        if std::mem::replace(&mut self.minute, minute) != minute || self.open.len() >= MOST_ROWS {
            self.open.clear();
        }
        if let Some(at) = self.open.get(&key).and_then(|number| number.checked_sub(self.first)) {
            return &mut self.summed[at];
        }
        if self.summed.len() >= MOST_ROWS {
            self.summed.pop_front();
            self.first += 1;
        }
        self.open.insert(key, self.first + self.summed.len());
        self.summed.push_back_mut(new_row())
    }
}

impl Activity {
    /// Reads the log that the last process has left, before any statement runs, and saves it from now on.
    /// One that cannot be read is done without.
    pub async fn keep_log_on_disk(&self) {
        let (host, activity) = (self.0.host.clone(), self.clone());
        if let Some(([mut dear, mut summed], digests)) = self.0.host.io(move || load(&host)).await {
            dear.iter_mut().chain(&mut summed).zip(digests).for_each(|(row, it)| row.digest = it);
            *self.0.log.0.lock() = Rows { dear, summed, ..Rows::default() };
        }
        self.0.host.spawn(async move {
            loop {
                sleep(SAVE_EVERY).await;
                activity.save_log().await;
            }
        });
    }

    /// Writes the log to the disk, if it has changed. A failure costs only its newest rows.
    pub async fn save_log(&self) {
        let saved: Saved = {
            let mut rows = self.0.log.0.lock();
            if !std::mem::take(&mut rows.is_unsaved) {
                return;
            }
            let digests = rows.dear.iter().chain(&rows.summed).map(|row| row.digest);
            ([rows.dear.clone(), rows.summed.clone()], digests.collect())
        };
        let host = self.0.host.clone();
        if let Err(error) = self.0.host.io(move || note::save(&host, FILE, &saved)).await {
            tracing::warn!(%error, "the log of queries cannot be saved");
        }
    }
}
