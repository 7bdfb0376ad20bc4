//! Clients' connections: how many, for how long, and how they end when the node stops.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::response::Response;
use futures::TryFutureExt;
use hyper::{
    Request,
    body::{Body, Incoming},
    header::{CONNECTION, HeaderValue},
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::graceful::GracefulShutdown,
};
use parking_lot::Mutex;
use tallyfold_net::Lobby;
use tallyfold_node::Cadence;
use tokio::{
    io::{AsyncWriteExt, copy, sink},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::JoinHandle,
    time::{Instant, sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::{either::Either, sync::CancellationToken};

const MAX_CONNECTIONS: usize = 8192;
/// Besides those, for connections that have yet to show their token.
const ARRIVING_CONNECTIONS: usize = 1024;
/// A connection may hold about a sixth of this, with headers that never end. A node has one place for
/// so much of its memory, and one more for a connection that has yet to show its token.
const MEMORY_FOR_A_PERMIT_BYTES: usize = 512 << 10;
/// For the next request's headers. Longer than clients keep idle connections, so that they are the
/// ones to close, and never send into a connection that is closing.
const IDLE: Duration = Duration::from_secs(120);

/// A connection that has carried a larger body keeps about 128 KiB of buffers for as long as it is open.
const SMALL_BODY_BYTES: u64 = 16 << 10;
/// So many of those may stay open. Any other is closed after its response.
const MOST_LARGE_CONNECTIONS: usize = 512;

/// A request that is sent just as its connection closes is lost. So when the node stops, idle connections
/// stay open this long, and those that are in use end with a response that says so.
const LINGER: Duration = Duration::from_secs(1);

const HANDSHAKE: Duration = Duration::from_secs(10);
/// What a connection may buffer, and so the most that a request's headers may take.
const BUFFER_BYTES: usize = 64 << 10;

/// Each request has its connection's among its extensions.
pub type SharedCadence = Arc<Mutex<Cadence>>;

/// Whatever answers a server's requests.
pub trait Routes:
    Service<Request<Incoming>, Response = Response, Error = Infallible, Future: Send>
    + Clone
    + Send
    + 'static
{
}

impl<S> Routes for S where
    S: Service<Request<Incoming>, Response = Response, Error = Infallible, Future: Send>
        + Clone
        + Send
        + 'static
{
}

pub struct Server {
    closing: CancellationToken,
    serving: JoinHandle<()>,
}

impl Server {
    pub fn start(
        listener: TcpListener,
        tls: Option<TlsAcceptor>,
        routes: impl Routes,
        memory_bytes: usize,
    ) -> Self {
        let permits = memory_bytes / MEMORY_FOR_A_PERMIT_BYTES;
        let most = (2 * permits).min(MAX_CONNECTIONS + ARRIVING_CONNECTIONS);
        let lobby = Lobby::new(listener, most, permits.min(MAX_CONNECTIONS));
        let closing = CancellationToken::new();
        let told_to_close = closing.clone();
        let serving = tokio::spawn(async move {
            let connections = GracefulShutdown::new();
            accept(lobby, tls, routes, &connections, told_to_close).await;
            let closed = Instant::now();
            while connections.count() > 0 && closed.elapsed() < LINGER {
                sleep(LINGER / 100).await;
            }
            connections.shutdown().await;
        });
        Self { closing, serving }
    }

    /// Takes no more connections, and returns once the requests on those that it has are answered.
    pub async fn finish(self) {
        self.closing.cancel();
        self.serving.await.ok();
    }
}

async fn accept(
    lobby: Lobby,
    tls: Option<TlsAcceptor>,
    routes: impl Routes,
    connections: &GracefulShutdown,
    closing: CancellationToken,
) {
    let large_permits = Arc::new(Semaphore::new(MOST_LARGE_CONNECTIONS));
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE).max_buf_size(BUFFER_BYTES);
    loop {
        // Closing the port would reset the connections that the kernel has accepted, so they come first.
        let (stream, visitor) = tokio::select! {
            biased;
            arrival = lobby.accept() => arrival,
            () = closing.cancelled() => return,
        };
        prepare(&stream).ok();
        let routes = routes.clone();
        let cadence = SharedCadence::default();
        let (sender, closing) = (visitor.clone(), closing.clone());
        let (large_permits, large_permit) = (large_permits.clone(), Mutex::new(None));
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(sender.clone());
            request.extensions_mut().insert(cadence.clone());
            let is_large =
                request.body().size_hint().upper().is_none_or(|it| it > SMALL_BODY_BYTES);
            let must_close = is_large && {
                let mut permit = large_permit.lock();
                *permit = permit.take().or_else(|| large_permits.clone().try_acquire_owned().ok());
                permit.is_none()
            };
            let closing = closing.clone();
            routes.call(request).map_ok(move |mut response| {
                if must_close || closing.is_cancelled() {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                response
            })
        });
        let (http, tls, watcher) = (http.clone(), tls.clone(), connections.watcher());
        let serving = async move {
            let stream = match tls {
                Some(tls) => Either::Right(timeout(HANDSHAKE, handshake(tls, stream)).await.ok()??),
                None => Either::Left(stream),
            };
            watcher.watch(http.serve_connection(TokioIo::new(stream), service)).await.ok()
        };
        tokio::spawn(async move { visitor.stay(serving).await });
    }
}

/// A client that begins in plain HTTP is told so in plain HTTP.
async fn handshake(tls: TlsAcceptor, mut stream: TcpStream) -> Option<Box<TlsStream<TcpStream>>> {
    const REFUSAL: &str = "HTTP/1.1 400 Bad Request\r\ncontent-type: application/json\r\n\
        connection: close\r\n\r\n{\"error\": {\"code\": \"bad_request\", \"retryable\": false, \
        \"message\": \"this node is secure: use https://, with the cluster's ca.pem\"}}\n";
    let mut first = [0];
    stream.peek(&mut first).await.ok()?;
    if !first[0].is_ascii_uppercase() {
        return tls.accept(stream).await.ok().map(Box::new);
    }
    stream.write_all(REFUSAL.as_bytes()).await.ok()?;
    stream.shutdown().await.ok()?;
    // Closing with bytes unread would reset the connection, and might lose the reply.
    copy(&mut stream, &mut sink()).await.ok();
    None
}

fn prepare(stream: &TcpStream) -> std::io::Result<()> {
    // A client that stops reading would otherwise keep its query's place and memory for ever.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream).set_tcp_user_timeout(Some(IDLE))?;
    stream.set_nodelay(true)
}
