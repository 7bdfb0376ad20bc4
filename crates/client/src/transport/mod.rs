//! Carries a request and its reply, and decides when the node has been silent for too long.
//!
//! No time is right for a whole request, since neither its size nor the link's rate has a bound. So a
//! request is timed from the last byte that its connection has carried in either direction.

mod socket;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::http::{Extensions, request::Builder};
use hyper::{Request, Response};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::{self, connect::capture_connection};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use percent_encoding::percent_decode_str;
use reqwest::Url;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::rustls::ClientConfig;
use tower_http::follow_redirect::FollowRedirect;
use tower_http::follow_redirect::policy::{
    Action, Attempt, FilterCredentials, Limited, Policy, PolicyExt, clone_body_fn, redirect_fn,
};
use tower_service::Service;

use self::socket::{Connector, LastMoved};
use crate::Failure;

/// A watched node is asked for its health after so long a silence, and has so long to answer.
const PROBE_AFTER: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: u32 = 4;

/// When a request is given up.
#[derive(Clone, Copy, Debug)]
pub enum Limit {
    /// So long after it began.
    Total(Duration),
    /// After so long a silence.
    Silence(Duration),
}

/// Connections to the nodes of one cluster.
#[derive(Debug)]
pub struct Transport {
    pool: legacy::Client<HttpsConnector<Connector>, Full<Bytes>>,
    token: Option<HeaderValue>,
    /// A tunnel may take a body at once and pass it on slowly. A probe may wait behind that body. So the times that
    /// are allowed double whenever they run out at a node that may be up, and halve with each quick reply.
    doublings: AtomicU32,
}

impl Transport {
    pub fn new(tls: ClientConfig, token: Option<HeaderValue>) -> Self {
        let mut pool = legacy::Client::builder(TokioExecutor::new());
        let pool = pool.pool_timer(TokioTimer::new()).build((Connector::new(), tls).into());
        Self { pool, token, doublings: 0.into() }
    }

    /// Gives the whole reply. A node that `is_watched` is also left once it does not answer a probe either.
    pub async fn exchange(
        &self,
        (node, path): (&str, &str),
        (head, body): (Builder, Bytes),
        limit: Limit,
        is_watched: bool,
    ) -> Result<Response<Bytes>, Failure> {
        let mut request = self.request(&format!("{node}{path}"), head, body)?;
        let usual = match limit {
            Limit::Total(time) => return self.carry_within(time, request).await,
            Limit::Silence(time) => time,
        };
        let (began, connection) = (Instant::now(), capture_connection(&mut request));
        let last_moved = || {
            let mut extras = Extensions::new();
            connection.connection_metadata().iter().for_each(|it| it.get_extras(&mut extras));
            extras.get::<LastMoved>().map_or(began, |it| it.get().max(began))
        };
        let doublings = self.doublings.load(Relaxed);
        let silence = async {
            let mut may_be_up = false;
            let [patience, for_probe] =
                [usual, PROBE_TIMEOUT].map(|it| it.saturating_mul(1 << doublings));
            let failure = tokio::select! {
                () = silence(patience, &last_moved) => timed_out(),
                failure = self.watch(node, &last_moved, for_probe, &mut may_be_up), if is_watched => failure,
            };
            if may_be_up {
                self.doublings.fetch_max(MOST_DOUBLINGS.min(doublings + 1), Relaxed);
            }
            failure
        };
        let is_upload = hyper::body::Body::size_hint(request.body()).lower() > 0;
        let reply = tokio::select! {
            biased;
            reply = self.carry(request) => reply?,
            failure = silence => return Err(failure),
        };
        if doublings > 0 && is_upload && began.elapsed() < usual.min(PROBE_TIMEOUT) {
            self.doublings.store(doublings - 1, Relaxed);
        }
        Ok(reply)
    }

    /// Returns once neither a request nor a probe of its node has moved.
    async fn watch(
        &self,
        node: &str,
        last_moved: &impl Fn() -> Instant,
        patience: Duration,
        may_be_up: &mut bool,
    ) -> Failure {
        loop {
            let answered = Instant::now();
            silence(PROBE_AFTER, &|| last_moved().max(answered)).await;
            let (asked, url) = (Instant::now(), format!("{node}/healthz"));
            let probe = async {
                let request = self.request(&url, Builder::new(), Bytes::new())?;
                self.carry_within(patience, request).await
            };
            let outcome = probe.await;
            *may_be_up = outcome.is_ok() || asked.elapsed() >= patience;
            if let Err(failure) = outcome
                && last_moved() < asked
            {
                return failure;
            }
        }
    }

    /// A name and a password in the URL are for a proxy that asks for them.
    fn request(
        &self,
        url: &str,
        head: Builder,
        body: Bytes,
    ) -> Result<Request<Full<Bytes>>, Failure> {
        let mut url = Url::parse(url).map_err(unanswered)?;
        let login = (!url.username().is_empty() || url.password().is_some()).then(|| {
            let login = format!("{}:{}", url.username(), url.password().unwrap_or_default());
            format!("Basic {}", BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(&login))))
        });
        url.set_username("").and(url.set_password(None)).ok();
        let head = match (login, &self.token) {
            (Some(login), _) => head.header(AUTHORIZATION, login),
            (None, Some(token)) => head.header(AUTHORIZATION, token),
            (None, None) => head,
        };
        head.uri(url.as_str()).body(body.into()).map_err(unanswered)
    }

    async fn carry(&self, request: Request<Full<Bytes>>) -> Result<Response<Bytes>, Failure> {
        let reply = FollowRedirect::with_policy(self.pool.clone(), redirects()).call(request);
        let (head, body) = reply.await.map_err(unanswered)?.into_parts();
        Ok(Response::from_parts(head, body.collect().await.map_err(unanswered)?.to_bytes()))
    }

    async fn carry_within(
        &self,
        time: Duration,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Bytes>, Failure> {
        timeout(time, self.carry(request)).await.map_err(|_| timed_out())?
    }
}

/// A token or a login goes only to the same origin. A write is never turned into a read, whose reply might pass for
/// the write's.
fn redirects() -> impl Policy<Full<Bytes>, legacy::Error> + Clone {
    let same_method = redirect_fn(|it: &Attempt| {
        Ok(if it.method() == it.previous_method() { Action::Follow } else { Action::Stop })
    });
    // An extension tells the timer which connection carries the request.
    let credentials = FilterCredentials::new().keep_all_extensions();
    let body = clone_body_fn(|it: &Full<Bytes>| Some(it.clone()));
    Limited::default()
        .and::<_, Full<Bytes>, legacy::Error>(same_method)
        .and::<_, Full<Bytes>, legacy::Error>(credentials)
        .and::<_, Full<Bytes>, legacy::Error>(body)
}

/// Returns once nothing has moved for so long.
async fn silence(length: Duration, last_moved: &impl Fn() -> Instant) {
    while let Some(left) = length.checked_sub(last_moved().elapsed()).filter(|it| !it.is_zero()) {
        sleep(left).await;
    }
}

fn timed_out() -> Failure {
    Failure::Unanswered("operation timed out".into())
}

fn unanswered(error: impl Into<anyhow::Error>) -> Failure {
    Failure::Unanswered(format!("{:#}", error.into()))
}
