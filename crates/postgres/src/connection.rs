//! The order of a session's messages, and the simple protocol, in which one message does it all.

use std::{panic::AssertUnwindSafe, pin::pin, time::Duration};

use futures::FutureExt;
use pgwire::messages::{
    PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend,
    response::{EmptyQueryResponse, ReadyForQuery},
    startup::ParameterStatus,
};
use tallyfold_host::aside;
use tallyfold_model::{Error, time::SessionZone};
use tallyfold_sql::{LONG_TEXT_BYTES, mentions};
use tokio_util::sync::CancellationToken;

use crate::{
    allowance::Allowance,
    link::Link,
    report::{Report, Result, Severity},
    rows::Formats,
    session::Session,
    settings::TIME_ZONE,
};

/// A portal or a cursor that is half read keeps its query's place and memory.
const IDLE_WITH_PORTAL: Duration = Duration::from_secs(300);

pub struct Connection {
    pub link: Link,
    pub session: Session,
    /// The zone that the client has last been told of. Drivers show binary instants in it.
    reported_zone: SessionZone,
}

enum Ending {
    Terminated,
    /// Its token was revoked between two messages.
    Revoked(Error),
}

/// Whether a text takes long to read. A `PREPARE` or an `EXECUTE` may stand for one of any length.
pub fn is_heavy(sql: &str) -> bool {
    sql.len() > LONG_TEXT_BYTES || mentions(sql, "execute") || mentions(sql, "prepare")
}

/// Returns when an idle session must end because its gateway stops. A transaction may go on for as long as
/// its statements follow each other closely.
async fn must_close(closing: &CancellationToken, is_in_transaction: bool) {
    const LONGEST_PAUSE: Duration = Duration::from_secs(1);
    closing.cancelled().await;
    if is_in_transaction {
        tokio::time::sleep(LONGEST_PAUSE).await;
    }
}

impl Connection {
    pub fn new(link: Link, session: Session) -> Self {
        Self { link, reported_zone: session.settings.zone(), session }
    }

    pub async fn run(
        mut self,
        closing: &CancellationToken,
        terminate: &CancellationToken,
        unlist: impl FnOnce(),
    ) {
        let terminated =
            || Report::error("57P01", "terminating connection due to administrator command");
        let ending = terminate.run_until_cancelled(self.converse(closing)).await;
        let why = match ending.unwrap_or_else(|| Err(terminated())) {
            Ok(Ending::Terminated) => None,
            Ok(Ending::Revoked(why)) => {
                // It lets go of all that it holds, and tells its client when that next listens.
                let why = self.session.qualify(why.into());
                drop(self.session);
                unlist();
                self.link.allowance = Allowance::default();
                closing.run_until_cancelled(self.link.readable()).await;
                Some(why)
            }
            Err(why) => Some(self.session.qualify(why)),
        };
        self.link.close(why).await;
    }

    async fn converse(&mut self, closing: &CancellationToken) -> Result<Ending> {
        let bearer = self.session.cancel.bearer.clone();
        let mut revoked = pin!(bearer.revoked());
        self.ready().await?;
        let (mut is_between_requests, mut skips_to_sync) = (true, false);
        loop {
            self.link.allowance.keep(self.portals_bytes() + self.session.bytes())?;
            let has_unread_rows = self.session.has_unread_rows();
            let is_in_transaction = self.session.is_in_transaction();
            let idle_timeout = self.session.settings.idle_timeout();
            tokio::select! {
                biased;
                why = &mut revoked => return Ok(Ending::Revoked(why)),
                readable = self.link.readable() => readable?,
                () = must_close(closing, is_in_transaction), if is_between_requests && !has_unread_rows => {
                    return Err(Report::error("57P01", "this gateway is stopping"));
                }
                () = tokio::time::sleep(IDLE_WITH_PORTAL), if has_unread_rows => {
                    return Err(Report::error("25P03", "a result was left unread for too long"));
                }
                () = tokio::time::sleep(idle_timeout), if is_in_transaction => {
                    let message = "terminating connection due to idle-in-transaction timeout";
                    return Err(Report::error("25P03", message));
                }
            }
            if is_between_requests {
                self.session.cancel.forget();
            }
            let (message, checked) = self.link.receive().await?;
            self.session.last_arrival = tokio::time::Instant::now();
            if !matches!(message, Frontend::Sync(_) | Frontend::Flush(_)) {
                self.session.commit_sent.clear();
            }
            is_between_requests = matches!(message, Frontend::Query(_) | Frontend::Sync(_));
            let outcome = match message {
                Frontend::Terminate(_) => return Ok(Ending::Terminated),
                // The client sent these before it heard of the error.
                _ if skips_to_sync && !matches!(message, Frontend::Sync(_)) => continue,
                _ if checked.is_err() => checked,
                // A library may panic on a client's SQL. That must cost one statement, and not the session.
                request => (AssertUnwindSafe(self.serve_aside(request)).catch_unwind().await)
                    .unwrap_or_else(|_| Err(Error::met_a_bug().into())),
            };
            skips_to_sync = outcome.is_err() && !is_between_requests;
            match outcome {
                Err(report) if report.severity == Severity::Fatal => return Err(report),
                Err(report) => {
                    self.session.note_error().await;
                    self.link.send(self.session.qualify(report).into()).await?;
                    self.link.flush().await?;
                }
                Ok(()) => {}
            }
            if is_between_requests {
                self.ready().await?;
            }
        }
    }

    /// A statement is cut into tokens here, several times, before a sandbox is given it.
    async fn serve_aside(&mut self, request: Frontend) -> Result<()> {
        let is_heavy = match &request {
            Frontend::Query(query) => is_heavy(&query.query),
            Frontend::Parse(parse) => is_heavy(&parse.query),
            Frontend::Bind(bind) => self.is_heavy_once_bound(bind),
            Frontend::Describe(describe) => self.is_heavy(&describe.name),
            Frontend::Execute(execute) => self.is_heavy(&execute.name),
            _ => false,
        };
        // Boxed, since each future around it would hold copies of it on the stack.
        aside(is_heavy, Box::pin(self.serve(request))).await?;
        // A client may have sent many more and gone, which only a write would show.
        if is_heavy { self.link.flush().await } else { Ok(()) }
    }

    async fn serve(&mut self, request: Frontend) -> Result<()> {
        match request {
            Frontend::Query(query) => self.simple(&query.query).await,
            Frontend::Parse(parse) => self.parse(parse).await,
            Frontend::Bind(bind) => self.bind(bind).await,
            Frontend::Describe(describe) => self.describe(describe).await,
            Frontend::Execute(execute) => self.execute(execute).await,
            Frontend::Close(close) => self.close(close).await,
            Frontend::Sync(_) => self.session.end_request(&mut self.link).await,
            Frontend::Flush(_) => self.link.flush().await,
            _ => Err(Report::violation("that message has no place here")),
        }
    }

    async fn ready(&mut self) -> Result<()> {
        let zone = self.session.settings.zone();
        if std::mem::replace(&mut self.reported_zone, zone) != zone {
            let status = ParameterStatus::new(TIME_ZONE.into(), zone.to_string());
            self.link.send(Backend::ParameterStatus(status)).await?;
        }
        let status = self.session.status();
        self.link.send(Backend::ReadyForQuery(ReadyForQuery::new(status))).await?;
        // Drivers show the outcome of a request only now, and a later error in its place until then.
        self.session.commit_sent.clear();
        self.link.flush().await
    }

    /// Runs statements until one fails. Outside `BEGIN`, they are one transaction.
    /// None runs unless all can be parsed.
    async fn simple(&mut self, text: &str) -> Result<()> {
        let statements = tallyfold_sql::statements(text);
        let statements = statements.map_err(|error| Report::located(error, text, text))?;
        if statements.is_empty() {
            self.link.send(Backend::EmptyQueryResponse(EmptyQueryResponse::new())).await?;
        }
        // The first is parsed as it runs, which is soon enough.
        for bytes in statements.iter().skip(1) {
            self.session.cancel.or(&mut self.link, tokio::task::yield_now()).await?;
            let sql = &text[bytes.clone()];
            let checking = Box::pin(self.session.check_syntax(&mut self.link, sql, sql));
            checking.await.map_err(|report| report.after(&text[..bytes.start]))?;
        }
        for bytes in &statements {
            // Some statements never wait for anything, and so would notice no cancel and no hang-up.
            if Some(bytes) != statements.first() {
                self.session.commit_sent.clear();
                self.session.cancel.or(&mut self.link, tokio::task::yield_now()).await?;
            }
            let sql = &text[bytes.clone()];
            let in_text = |report: Report| report.after(&text[..bytes.start]);
            let mut rows = self.session.run(&mut self.link, sql, sql).await.map_err(in_text)?;
            // A client must not hear that its last statement is complete if the commit then fails.
            if (!rows.is_table() || self.session.has_just_written())
                && Some(bytes) == statements.last()
            {
                rows = self.session.end_request_before(&mut self.link, rows).await?;
            }
            if rows.is_table() {
                self.link.send(Formats::TEXT.describe(&rows.columns)?).await?;
            }
            rows.send(&mut self.link, &self.session.cancel, &Formats::TEXT, usize::MAX).await?;
        }
        self.session.end_request(&mut self.link).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use tallyfold_host::{Host, MemoryMachine};
    use tallyfold_ledger::Storage;
    use tallyfold_model::{Member, NodeId, Rights, Roles};
    use tallyfold_net::MemoryNetwork;
    use tallyfold_node::{Config, Node};
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
    };

    use super::*;
    use crate::Door;

    /// Sends some bytes, and gives the kinds of the messages that come until the server is ready.
    async fn exchange(socket: &mut TcpStream, bytes: &[u8]) -> String {
        socket.write_all(bytes).await.unwrap();
        let mut kinds = String::new();
        while !kinds.ends_with('Z') {
            kinds.push(socket.read_u8().await.expect("the connection is closed").into());
            let mut body = vec![0; socket.read_u32().await.unwrap() as usize - 4];
            socket.read_exact(&mut body).await.unwrap();
        }
        kinds
    }

    #[tokio::test]
    async fn a_panic_ends_the_statement_and_not_the_session() {
        let roles = Roles { ledger: true, gateway: true, worker: true };
        let (site, peer) = ("s".into(), "n:1".to_owned());
        let me = Member { id: NodeId(0), site, peer: peer.clone(), roles, retiring: false };
        let host = Host::new(MemoryMachine::new(0));
        let net = MemoryNetwork::new(0).attach(&me, host.clone());
        let node = Node::start(Config::new(me, vec![peer], Storage::Plain), host, net);
        let (node, asked) = (node.await.unwrap(), AtomicU32::new(0));
        // Asked at the login, and then for each statement.
        let rights = Box::new(move |_| {
            assert_eq!(asked.fetch_add(1, Ordering::Relaxed), 0, "a bug");
            async { Ok(Rights::ALL) }.boxed()
        });
        let door =
            Door { front: node.front().unwrap().clone(), budget_bytes: 1 << 20, tls: None, rights };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = &mut TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::spawn(crate::serve(listener, door, CancellationToken::new()));

        exchange(socket, b"\0\0\0\x10\0\x03\0\0user\0a\0\0").await;
        assert_eq!(exchange(socket, b"Q\0\0\0\x0dSELECT 1\0").await, "EZ");
        assert_eq!(exchange(socket, b"Q\0\0\0\x0dSHOW ALL\0").await.chars().next(), Some('T'));
    }
}
