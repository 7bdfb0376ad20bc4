//! What the clients of a gateway are doing and have done, so that an operator can see it and stop it.
//!
//! Each gateway knows only its own sessions and statements, and sends nothing until another asks. As in
//! PostgreSQL, a session is named by a process id. A statement over HTTP is a session by itself.

mod gather;
mod log;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::channel::oneshot;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::{Class, Host, Place, Queue, Work};
use tallyfold_model::{Code, Error, NodeId, Result, Right, Rights};
use tallyfold_query::{QueryRequest, StatementLine, Stats};
use tokio::{
    sync::SetOnce,
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

use self::log::QueryLog;
pub use self::{gather::Report, log::Logged};
use crate::Caller;

/// Of a running statement's text.
const MOST_TEXT_BYTES: usize = 1024;
/// Lower process ids are those of statements.
const FIRST_SESSION_PID: u32 = 1 << 30;
/// So many bits of a session's process id count up.
const SESSION_BITS: u32 = 19;
/// A page that asks a few more statements at once than its token may run is slowed, and not refused.
const LONGEST_WAIT_FOR_OWN: Duration = Duration::from_secs(1);

/// One gateway's sessions, statements and log. Cheap to clone.
#[derive(Clone)]
pub struct Activity(Arc<Shared>);

struct Shared {
    gateway: NodeId,
    host: Host,
    /// It begins at random, so that the ids of different gateways are unlikely to meet.
    last_pid: AtomicU32,
    last_session: AtomicU32,
    sessions: Mutex<BTreeMap<i32, Session>>,
    statements: Mutex<BTreeMap<i32, Arc<Statement>>>,
    /// Has no bound but each token's own.
    of_tokens: Queue,
    log: QueryLog,
}

/// Whose sessions and statements a client may see and stop.
#[derive(Clone, Serialize, Deserialize)]
pub enum Viewer {
    Admin,
    /// A client that has only a name.
    Token(Option<Arc<str>>),
    /// Its name, and the [digest](crate::Bearer::digest) that tells it from revoked tokens of that name.
    TokenWithDigest(Option<Arc<str>>, u64),
}

struct Session {
    row: SessionRow,
    digest: Option<u64>,
    cancel: Box<dyn Fn() + Send + Sync>,
    terminate: CancellationToken,
}

struct Statement {
    number: i32,
    /// That of its session, if it has one.
    pid: Option<i32>,
    token: Option<Arc<str>>,
    digest: Option<u64>,
    protocol: &'static str,
    sql: Box<str>,
    started_micros: i64,
    began: Instant,
    work: Work,
    runs: Arc<Mutex<Vec<Stats>>>,
    stop: Stop,
}

/// Ends a statement from outside. Clones end the same one.
#[derive(Clone, Default)]
pub struct Stop {
    why: Arc<SetOnce<Error>>,
    /// Ends just the try of a write that can read its rows again.
    of_try: Arc<Mutex<Option<oneshot::Sender<()>>>>,
}

impl Stop {
    /// Has the statement fail with this error.
    pub fn stop(&self, why: Error) {
        self.why.set(why).ok();
    }

    /// The same, unless it is a write that can let go of its rows and begin again.
    pub(crate) fn overtake(&self, why: Error) {
        if self.of_try.lock().take().is_none_or(|it| it.send(()).is_err()) {
            self.stop(why);
        }
    }

    /// Waits until it is [overtaken](Self::overtake). For so long that does not stop it.
    pub(crate) async fn overtaken(&self) {
        let (sender, receiver) = oneshot::channel();
        *self.of_try.lock() = Some(sender);
        receiver.await.ok();
    }

    /// Waits until it is stopped, and gives the reason.
    pub async fn stopped(self) -> Error {
        self.why.wait().await.clone()
    }
}

/// A row of `system.sessions`.
#[derive(Clone, Serialize, Deserialize)]
pub struct SessionRow {
    pub(crate) pid: i32,
    gateway: String,
    token: Option<Arc<str>>,
    protocol: String,
    user_name: Option<String>,
    application_name: Option<String>,
    started: i64,
}

/// A row of `system.queries`.
#[derive(Serialize, Deserialize)]
pub struct QueryRow {
    id: i64,
    protocol: String,
    started: i64,
    elapsed_ms: f64,
    sql: String,
    pid: i32,
    gateway: String,
    token: Option<Arc<str>>,
    query_id: Option<String>,
    state: String,
    cpu_ms: f64,
    bytes_moved: u64,
}

/// A session of PostgreSQL's protocol, which is listed until this is dropped.
pub struct ListedSession {
    activity: Activity,
    /// Its process id.
    pub pid: i32,
    /// Cancelled when the session is to end.
    pub terminate: CancellationToken,
}

/// A statement that is listed until this is dropped, and is then logged.
pub struct Listing {
    activity: Activity,
    statement: Arc<Statement>,
    deadline: Instant,
    outcome: Option<Result<()>>,
    line: StatementLine,
    of_token: Option<Place>,
}

impl Viewer {
    pub fn of(request: &QueryRequest) -> Self {
        match request.token {
            _ if request.rights.require(Right::Admin).is_ok() => Self::Admin,
            Some(digest) => Self::TokenWithDigest(request.rights.holder(), digest),
            None => Self::Token(request.rights.holder()),
        }
    }

    fn sees(&self, token: &Option<Arc<str>>, digest: Option<u64>) -> bool {
        match self {
            Self::Admin => true,
            Self::Token(name) => name == token,
            Self::TokenWithDigest(name, own) => name == token && digest.is_none_or(|it| it == *own),
        }
    }
}

impl Activity {
    pub(crate) fn new(gateway: NodeId, host: Host) -> Self {
        let random = host.random() as u32;
        Self(Arc::new(Shared {
            gateway,
            last_pid: AtomicU32::new(random),
            last_session: AtomicU32::new(random),
            host,
            sessions: Mutex::default(),
            statements: Mutex::default(),
            of_tokens: Queue::new(usize::MAX),
            log: QueryLog::default(),
        }))
    }

    /// Lists a session. `cancel` stops whatever it is running at that moment.
    pub fn open_session(
        &self,
        (rights, digest): (&Rights, Option<u64>),
        [user_name, application_name]: [Option<&String>; 2],
        cancel: impl Fn() + Send + Sync + 'static,
    ) -> ListedSession {
        let (pid, terminate) = (self.next_session_pid(), CancellationToken::new());
        let row = SessionRow {
            pid,
            gateway: self.0.gateway.to_string(),
            token: rights.token_name(digest.is_some()),
            protocol: "postgres".into(),
            user_name: user_name.map(|name| beginning(name, 64).into()),
            application_name: application_name.map(|name| beginning(name, 64).into()),
            started: self.0.host.wall_clock_micros(),
        };
        let session =
            Session { row, digest, cancel: Box::new(cancel), terminate: terminate.clone() };
        self.0.sessions.lock().insert(pid, session);
        ListedSession { activity: self.clone(), pid, terminate }
    }

    pub(crate) fn has_session(&self, pid: i32) -> bool {
        self.0.sessions.lock().contains_key(&pid)
    }

    /// Lists a statement, and has its request note there what it runs.
    pub(crate) fn list(&self, request: &mut QueryRequest, caller: &Caller) -> Listing {
        let statement = Arc::new(Statement {
            number: self.next_pid(),
            pid: caller.pid,
            token: request.rights.token_name(request.token.is_some()),
            digest: request.token,
            protocol: caller.protocol,
            sql: beginning(&request.sql, MOST_TEXT_BYTES).into(),
            started_micros: self.0.host.wall_clock_micros(),
            began: Instant::now(),
            work: Work::new(Class::Lookup),
            runs: request.runs.insert(Arc::default()).clone(),
            stop: Stop::default(),
        });
        self.0.statements.lock().insert(statement.number, statement.clone());
        let deadline = request.deadline();
        let line = request.line.insert(StatementLine::default()).clone();
        Listing { activity: self.clone(), statement, deadline, outcome: None, line, of_token: None }
    }

    /// Waits until a token that may run only so many statements at once has fewer.
    pub(crate) async fn place_of_token(&self, request: &QueryRequest) -> Result<Option<Place>> {
        let most = request.rights.limits().max_concurrent.filter(|_| !request.has_place);
        let Some(most) = most else { return Ok(None) };
        let portion = self.0.of_tokens.portion(request.token, most.get() as usize);
        let message = || format!("this token may run {most} statements at once at a gateway");
        let place = timeout(LONGEST_WAIT_FOR_OWN.min(request.timeout), portion.enter()).await;
        place.map(Some).map_err(|_| Error::new(Code::Overloaded, message()))
    }

    /// Cancels what a session runs, or ends the session. Says whether it is here, and is the viewer's.
    fn signal(&self, viewer: &Viewer, pid: i32, terminates: bool) -> bool {
        if let Some(session) =
            self.0.sessions.lock().get(&pid).filter(|it| viewer.sees(&it.row.token, it.digest))
        {
            if terminates {
                session.terminate.cancel()
            } else {
                (session.cancel)()
            }
            return true;
        }
        let statements = self.0.statements.lock();
        let alone =
            statements.get(&pid).filter(|it| it.pid.is_none() && viewer.sees(&it.token, it.digest));
        let message = "the statement was stopped by pg_cancel_backend or pg_terminate_backend";
        alone.inspect(|it| it.stop.stop(Error::new(Code::Cancelled, message))).is_some()
    }

    /// The means to stop each statement that has run such a query.
    pub(crate) fn statements_with(&self, is_such: impl Fn(&Stats) -> bool) -> Vec<Stop> {
        let all = Vec::from_iter(self.0.statements.lock().values().cloned());
        let found = all.into_iter().filter(|it| it.runs.lock().iter().any(&is_such));
        found.map(|statement| statement.stop.clone()).collect()
    }

    fn rows(&self, viewer: &Viewer) -> (Vec<SessionRow>, Vec<QueryRow>) {
        let gateway = self.0.gateway;
        let seen = |it: &Session| viewer.sees(&it.row.token, it.digest).then(|| it.row.clone());
        let mut sessions = Vec::from_iter(self.0.sessions.lock().values().filter_map(seen));
        let mut statements = Vec::from_iter(self.0.statements.lock().values().cloned());
        statements.retain(|statement| viewer.sees(&statement.token, statement.digest));
        let alone = statements.iter().filter(|statement| statement.pid.is_none());
        sessions.extend(alone.map(|statement| statement.as_session(gateway)));
        (sessions, statements.iter().map(|statement| statement.row(gateway)).collect())
    }

    fn next_pid(&self) -> i32 {
        (self.0.last_pid.fetch_add(1, Relaxed) % (FIRST_SESSION_PID - 1) + 1) as i32
    }

    /// Locks and signals go by it, so it has the gateway's id in it, and no living session has it.
    fn next_session_pid(&self) -> i32 {
        let first = self.0.gateway.0 << SESSION_BITS;
        loop {
            let nth = self.0.last_session.fetch_add(1, Relaxed) % (1 << SESSION_BITS);
            let pid = (FIRST_SESSION_PID + (first + nth) % FIRST_SESSION_PID) as i32;
            if !self.has_session(pid) {
                return pid;
            }
        }
    }
}

impl Statement {
    fn row(&self, gateway: NodeId) -> QueryRow {
        let is_queued = self.runs.lock().iter().any(Stats::is_queued);
        QueryRow {
            id: i64::from(gateway.0) << 32 | i64::from(self.number),
            protocol: self.protocol.into(),
            started: self.started_micros,
            elapsed_ms: milliseconds(self.began.elapsed()),
            sql: self.sql.to_string(),
            pid: self.pid.unwrap_or(self.number),
            gateway: gateway.to_string(),
            token: self.token.clone(),
            query_id: self.query_id(),
            state: if is_queued { "queued" } else { "running" }.into(),
            cpu_ms: milliseconds(self.work.cpu_time()),
            bytes_moved: self.total(Stats::bytes_moved),
        }
    }

    fn as_session(&self, gateway: NodeId) -> SessionRow {
        SessionRow {
            pid: self.number,
            gateway: gateway.to_string(),
            token: self.token.clone(),
            protocol: self.protocol.into(),
            user_name: None,
            application_name: None,
            started: self.started_micros,
        }
    }

    fn query_id(&self) -> Option<String> {
        self.runs.lock().first().map(|stats| stats.query().to_string())
    }

    fn total(&self, cost: fn(&Stats) -> u64) -> u64 {
        self.runs.lock().iter().map(cost).fold(0, u64::saturating_add)
    }
}

impl Listing {
    pub fn work(&self) -> &Work {
        &self.statement.work
    }

    /// Tells when an operator or an erasure stops the statement.
    pub fn stop(&self) -> &Stop {
        &self.statement.stop
    }

    /// Keeps its token's place until it ends.
    pub fn hold(&mut self, of_token: Option<Place>) {
        self.of_token = of_token;
    }

    /// Says how it has ended, and frees its token's place.
    pub fn end(&mut self, error: Option<&Error>) {
        self.of_token = None;
        self.outcome.get_or_insert_with(|| error.cloned().map_or(Ok(()), Err));
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        let Shared { gateway, statements, log, .. } = &*self.activity.0;
        statements.lock().remove(&self.statement.number);
        let cut_short =
            if Instant::now() < self.deadline { Code::Cancelled } else { Code::Timeout };
        let outcome = self.outcome.take().unwrap_or_else(|| {
            let stopped = self.statement.stop.why.get().cloned();
            Err(stopped.unwrap_or_else(|| Error::new(cut_short, "the statement was cut short")))
        });
        log.add(
            *gateway,
            &self.statement,
            outcome.as_ref().map_or_else(|it| it.code.name(), |()| "ok"),
        );
        self.line.finish(outcome);
    }
}

impl Drop for ListedSession {
    fn drop(&mut self) {
        self.activity.0.sessions.lock().remove(&self.pid);
    }
}

fn beginning(text: &str, most_bytes: usize) -> &str {
    &text[..text.floor_char_boundary(most_bytes)]
}

fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}

#[cfg(test)]
mod tests {
    use tallyfold_host::MemoryMachine;

    use super::*;

    #[tokio::test]
    async fn no_gateway_gives_out_the_process_id_of_a_living_session() {
        let gateways = [0, 1].map(|id| Activity::new(NodeId(id), Host::new(MemoryMachine::new(0))));
        let open = |at: &Activity| at.open_session((&Rights::ALL, None), [None, None], || ());
        let living = open(&gateways[0]);
        for gateway in &gateways {
            assert!((0..=1 << SESSION_BITS).all(|_| open(gateway).pid != living.pid));
        }
    }
}
