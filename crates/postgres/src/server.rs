//! From a new socket to a session: TLS, the password, and the key by which it can be cancelled.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use pgwire::messages::{
    PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend, SslNegotiationMetaMessage,
    response::{GssEncResponse, SslResponse},
    startup::{Authentication, BackendKeyData, NegotiateProtocolVersion, SecretKey, Startup},
};
use tallyfold_model::{Right, Rights};
use tallyfold_net::{Lobby, Visitor};
use tallyfold_node::{Bearer, ListedSession};
use tokio::{
    net::{TcpListener, TcpStream},
    time::timeout,
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    Door,
    allowance::SessionPool,
    connection::Connection,
    link::Link,
    report::{Report, Result},
    rows::Cancel,
    session::Session,
    settings::Settings,
};

const MOST_SESSIONS: usize = 1024;
/// More than the sessions, so that a cancel gets through and one too many is told why it does not.
const MOST_SOCKETS: usize = 4 * MOST_SESSIONS;
/// For so much of the sessions' budget, one client may be logging in.
const BUDGET_FOR_A_STRANGER_BYTES: usize = 64 << 10;
const LOGIN: Duration = Duration::from_secs(10);
/// A session may be idle for ever, so only the kernel can tell that its client is gone.
const KEEPALIVE: Duration = Duration::from_secs(60);

/// What a client calls its process id, and the secret that goes with it.
type Key = (i32, i32);

struct Server {
    door: Arc<Door>,
    closing: CancellationToken,
    memory: SessionPool,
    sessions: Mutex<BTreeMap<Key, Cancel>>,
}

/// Serves clients until `closing` is cancelled, and then until the statements in hand have ended.
pub fn serve(
    listener: TcpListener,
    door: Door,
    closing: CancellationToken,
) -> BoxFuture<'static, ()> {
    // The box has the future compiled in this crate, and not again in each that awaits it.
    Box::pin(accept_clients(listener, door, closing))
}

async fn accept_clients(listener: TcpListener, door: Door, closing: CancellationToken) {
    let most_strangers = door.budget_bytes.div_ceil(BUDGET_FOR_A_STRANGER_BYTES);
    let memory = SessionPool::new(door.front.memory(), door.budget_bytes);
    let server =
        Arc::new(Server { door: Arc::new(door), closing, memory, sessions: Mutex::default() });
    let lobby =
        Lobby::new(listener, MOST_SOCKETS, MOST_SESSIONS).with_most_strangers(most_strangers);
    let connections = TaskTracker::new();
    let accepting = async {
        loop {
            let (stream, visitor) = lobby.accept().await;
            let server = server.clone();
            connections.spawn(async move { server.attend(stream, visitor).await });
        }
    };
    server.closing.run_until_cancelled(accepting).await;
    drop(lobby);
    connections.close();
    connections.wait().await;
}

/// A session's entry among those that can be cancelled.
struct Registration<'a> {
    server: &'a Server,
    key: Key,
    cancel: Cancel,
    listed: ListedSession,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.server.sessions.lock().remove(&self.key);
    }
}

impl Server {
    async fn attend(&self, stream: TcpStream, visitor: Visitor) {
        stream.set_nodelay(true).ok();
        let keepalive =
            socket2::TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE / 10);
        socket2::SockRef::from(&stream).set_tcp_keepalive(&keepalive).ok();
        let opening = timeout(LOGIN, Box::pin(self.open(Link::new(stream), &visitor)));
        let Some(Ok(Some((link, session, registration)))) = visitor.stay(opening).await else {
            return;
        };
        let (terminate, unlist) = (registration.listed.terminate.clone(), || drop(registration));
        visitor.stay(Connection::new(link, session).run(&self.closing, &terminate, unlist)).await;
    }

    async fn open(
        &self,
        mut link: Link,
        visitor: &Visitor,
    ) -> Option<(Link, Session, Registration<'_>)> {
        let mut wanted_tls = self.door.tls.as_ref();
        let refusal = loop {
            let reply = match link.greeting().await {
                Ok(Frontend::SslNegotiation(SslNegotiationMetaMessage::PostgresGss(_))) => {
                    Backend::GssEncResponse(GssEncResponse::Refuse)
                }
                Ok(Frontend::SslNegotiation(_)) => Backend::SslResponse(match wanted_tls {
                    Some(_) => SslResponse::Accept,
                    None => SslResponse::Refuse,
                }),
                // Most clients send this one in the clear, whatever their session uses.
                Ok(Frontend::CancelRequest(request)) => {
                    if let SecretKey::I32(secret) = request.secret_key
                        && let Some(cancel) = self.sessions.lock().get(&(request.pid, secret))
                    {
                        cancel.request();
                    }
                    break None;
                }
                Ok(Frontend::Startup(startup)) if wanted_tls.is_none() => {
                    match self.log_in(&mut link, startup, visitor).await {
                        Ok((session, registration)) => return Some((link, session, registration)),
                        Err(refusal) => break Some(refusal),
                    }
                }
                Ok(_) => break Some(Report::error("28000", "this cluster wants TLS: set sslmode")),
                Err(refusal) => break Some(refusal),
            };
            let begins_tls = matches!(reply, Backend::SslResponse(SslResponse::Accept));
            link.send(reply).await.ok()?;
            link.flush().await.ok()?;
            if let Some(tls) = wanted_tls.take_if(|_| begins_tls) {
                link = link.secure(tls).await.ok()?;
            }
        };
        link.close(refusal).await;
        None
    }

    async fn log_in(
        &self,
        link: &mut Link,
        startup: Startup,
        visitor: &Visitor,
    ) -> Result<(Session, Registration<'_>)> {
        let (extensions, parameters): (BTreeMap<_, _>, _) =
            startup.parameters.into_iter().partition(|(name, _)| name.starts_with("_pq_."));
        if startup.protocol_number_minor > 0 || !extensions.is_empty() {
            let ours = NegotiateProtocolVersion::new(3 << 16, extensions.into_keys().collect());
            link.send(Backend::NegotiateProtocolVersion(ours)).await?;
        }
        let mut token = None;
        if self.door.tls.is_some() {
            link.send(Backend::Authentication(Authentication::CleartextPassword)).await?;
            link.flush().await?;
            token = Some(link.password().await?);
        }
        let rights = (self.door.rights)(token.clone()).await?;
        let is_admin = rights.require(Right::Admin).is_ok();
        let names = ["user", "application_name"].map(|name| parameters.get(name));
        let bearer = token.as_ref().map_or_else(Bearer::default, |secret| {
            let (door, token) = (self.door.clone(), token.clone());
            Bearer::new(secret, move || (door.rights)(token.clone()))
        });
        let registration = self.registration((&rights, bearer.digest()), names);
        let (pid, secret) = registration.key;
        let settings = Settings::new(parameters, pid)?;
        let mut cancel = registration.cancel.clone();
        cancel.bearer = bearer;
        if !visitor.try_note_known(cancel.bearer.digest()) {
            let message = format!("this gateway has {MOST_SESSIONS} clients");
            return Err(Report::error("53300", message));
        }
        link.send(Backend::Authentication(Authentication::Ok)).await?;
        for status in settings.reported() {
            link.send(Backend::ParameterStatus(status)).await?;
        }
        link.send(Backend::BackendKeyData(BackendKeyData::new(pid, SecretKey::I32(secret))))
            .await?;
        link.allowance = self.memory.allowance(cancel.bearer.digest().filter(|_| !is_admin));
        Ok((Session::new(self.door.clone(), pid, token, settings, cancel), registration))
    }

    fn registration(
        &self,
        token: (&Rights, Option<u64>),
        names: [Option<&String>; 2],
    ) -> Registration<'_> {
        let cancel = Cancel::default();
        let canceller = cancel.clone();
        let listed =
            self.door.front.activity.open_session(token, names, move || canceller.request());
        let key = (listed.pid, rand::random());
        self.sessions.lock().insert(key, cancel.clone());
        Registration { server: self, key, cancel, listed }
    }
}
