//! A connection that knows when it last carried a byte.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use hyper::Uri;
use hyper_util::client::legacy::connect::{Connected, Connection, HttpConnector};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tower_service::Service;

/// The kernel would take megabytes at once, and a slow link would then look silent while it carries them.
const UNSENT_BYTES: u32 = 64 << 10;
/// A firewall forgets a connection that is idle while a node works on its request.
const KEEPALIVE: Duration = Duration::from_secs(15);

/// When a connection last sent or received anything.
#[derive(Clone)]
pub struct LastMoved(Arc<Mutex<Instant>>);

impl LastMoved {
    pub fn get(&self) -> Instant {
        *self.0.lock()
    }

    fn note<T>(&self, outcome: Poll<T>) -> Poll<T> {
        if outcome.is_ready() {
            *self.0.lock() = Instant::now();
        }
        outcome
    }
}

/// Opens [sockets](Socket), whose [`LastMoved`] is among the extras of their connections.
#[derive(Clone)]
pub struct Connector(HttpConnector);

impl Connector {
    pub fn new() -> Self {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_keepalive(Some(KEEPALIVE));
        tcp.set_keepalive_interval(Some(KEEPALIVE));
        tcp.set_keepalive_retries(Some(3));
        Self(tcp)
    }
}

impl Service<Uri> for Connector {
    type Response = TokioIo<Socket>;
    type Error = <HttpConnector as Service<Uri>>::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, task: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(task)
    }

    fn call(&mut self, node: Uri) -> Self::Future {
        let connecting = self.0.call(node);
        Box::pin(async move {
            let stream = connecting.await?.into_inner();
            socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES).ok();
            let moved = LastMoved(Arc::new(Instant::now().into()));
            Ok(TokioIo::new(Socket { stream, moved }))
        })
    }
}

pub struct Socket {
    stream: TcpStream,
    moved: LastMoved,
}

impl Connection for Socket {
    fn connected(&self) -> Connected {
        Connected::new().extra(self.moved.clone())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, moved } = self.get_mut();
        moved.note(Pin::new(stream).poll_read(task, buffer))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        task: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(task, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        task: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { stream, moved } = self.get_mut();
        moved.note(Pin::new(stream).poll_write_vectored(task, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_flush(task)
    }

    fn poll_shutdown(self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_shutdown(task)
    }
}
