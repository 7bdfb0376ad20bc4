//! Clients' connections: how many, for how long, and how they end when the node stops.

use std::{sync::Arc, time::Duration};

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::graceful::GracefulShutdown,
    service::TowerToHyperService,
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::JoinHandle,
};
use tokio_util::sync::CancellationToken;

const MAX_CONNECTIONS: usize = 8192;
/// For the next request's headers. Longer than clients keep idle connections, so that they are the
/// ones to close, and never send into a connection that is closing.
const IDLE: Duration = Duration::from_secs(120);

pub struct Server {
    closing: CancellationToken,
    serving: JoinHandle<()>,
}

impl Server {
    pub fn start(listener: TcpListener, router: Router) -> Self {
        let closing = CancellationToken::new();
        let told_to_close = closing.clone();
        let serving = tokio::spawn(async move {
            let connections = GracefulShutdown::new();
            told_to_close.run_until_cancelled(accept(listener, router, &connections)).await;
            connections.shutdown().await;
        });
        Self { closing, serving }
    }

    /// Takes no more requests, and returns once those in hand are answered.
    pub async fn finish(self) {
        self.closing.cancel();
        self.serving.await.ok();
    }
}

async fn accept(listener: TcpListener, router: Router, connections: &GracefulShutdown) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE);
    while let Ok(place) = places.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            // Most likely out of file descriptors.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        prepare(&stream).ok();
        let service = TowerToHyperService::new(router.clone());
        let connection = connections.watch(http.serve_connection(TokioIo::new(stream), service));
        tokio::spawn(async move {
            connection.await.ok();
            drop(place);
        });
    }
}

fn prepare(stream: &TcpStream) -> std::io::Result<()> {
    // A client that stops reading would otherwise keep its query's place and memory for ever.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream).set_tcp_user_timeout(Some(IDLE))?;
    stream.set_nodelay(true)
}
