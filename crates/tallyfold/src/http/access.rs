//! Which requests are let in, and the routes that manage tokens.
//!
//! An open node trusts whatever can reach loopback, and a browser can. A page from elsewhere might
//! post to it, which the browser reveals in `Origin` or `Sec-Fetch-Site`; or point its own name at
//! 127.0.0.1, which shows in `Host`. Other clients send none of these wrongly, and notice nothing.

use std::net::IpAddr;

use axum::{
    Extension, Json,
    body::{Body, HttpBody},
    extract::{Path, Request, State},
    http::{HeaderMap, Method, header, uri::Authority},
    middleware::Next,
};
use futures::stream;
use http_body_util::{BodyExt, StreamBody};
use serde_json::{Value, json};
use tallyfold_ingest::with_token;
use tallyfold_model::{Code, Error, Result, Right, Rights};
use tallyfold_net::Visitor;
use tallyfold_node::Bearer;

use super::{App, Reply, Shared, TIMEOUT, within};
use crate::security::tokens::{DescribedToken, Issued, Listing};

const ACCEPT_LOSS: &str = "/v1/cluster/accept-loss";
const NO_LEDGER: &str = "the ledger is out of reach; the change may or may not be made";

/// The rights of a request's sender, if they suffice for its route and for the table in its path.
/// Outside `/v1` are only the node's health, its counters and the console's files, which hold no data.
pub async fn admit(
    app: &App,
    method: &Method,
    route: &str,
    table: Option<&str>,
    headers: &HeaderMap,
) -> Result<Rights> {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let host = text(header::HOST.as_str());
    if let Some(name) = host.filter(|host| app.is_only_for_this_machine && !is_fixed(host)) {
        let why = format!("a node with neither --certs nor --insecure does not answer as {name:?}");
        return Err(Error::new(Code::Forbidden, why));
    }
    if !route.starts_with("/v1/") {
        return Ok(Rights::none());
    }
    let is_foreign = match (text("sec-fetch-site"), text("origin")) {
        (Some(site), _) => !matches!(site, "same-origin" | "none"),
        (None, Some(origin)) => origin.split_once("://").is_none_or(|(_, at)| Some(at) != host),
        (None, None) => false,
    };
    if is_foreign {
        return Err(Error::new(Code::Forbidden, "a page of another origin may not call this node"));
    }
    let rights = match route {
        ACCEPT_LOSS => app.guard.rights_without_leader(token(headers)).await?,
        _ => app.guard.rights(token(headers)).await?,
    };
    let table = table.unwrap_or_default();
    if route.contains("{table}") {
        rights.require_without_session(table)?;
    }
    authorize(&rights, method, route, table)?;
    if !matches!(route, "/v1/cluster" | ACCEPT_LOSS) {
        app.migration.check_finished()?;
    }
    Ok(rights)
}

pub fn token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

/// Runs a request that has been let in, and streams its response, while its token is honoured.
pub async fn run(app: &App, route: &str, mut request: Request, next: Next) -> Reply {
    if !route.starts_with("/v1/") {
        return Ok(next.run(request).await);
    }
    let bearer = app.guard.bearer(token(request.headers()));
    request.extensions().get::<Visitor>().inspect(|visitor| visitor.note_known(bearer.digest()));
    request.extensions_mut().insert(bearer.clone());
    let response = match route {
        // Only its handler knows whether a statement that is cut short may have changed anything.
        "/v1/query" => next.run(request).await,
        // Its handler must be able to outlast a token that revokes itself.
        "/v1/tokens/{name}/revoke" | ACCEPT_LOSS => next.run(request).await,
        _ => {
            let token = app.guard.revocable(token(request.headers()));
            bearer.while_honoured(with_token(token, next.run(request))).await?
        }
    };
    if bearer.digest().is_none() || response.body().size_hint().exact().is_some() {
        return Ok(response);
    }
    let next_frame = |(mut body, bearer): (Body, Bearer)| async move {
        let frame = bearer.while_honoured(body.frame()).await.map_err(axum::Error::new)?;
        Ok::<_, axum::Error>(frame.transpose()?.map(|frame| (frame, (body, bearer))))
    };
    Ok(response
        .map(|body| Body::new(StreamBody::new(stream::try_unfold((body, bearer), next_frame)))))
}

/// A route that nobody has listed here is closed to all but admins.
fn authorize(rights: &Rights, method: &Method, route: &str, table: &str) -> Result<()> {
    const BATCH: &str = "/v1/tables/{table}/batches/{producer}/{seq}";
    match (method.as_str(), route) {
        // Writers too need to know a table's columns, and which of their batches are saved.
        ("GET", "/v1/tables" | "/v1/tables/{table}/batches" | "/v1/tables/{table}/offsets") => {
            Ok(())
        }
        ("PUT", BATCH)
        | ("GET", "/v1/tables/{table}/given-up")
        | ("POST" | "PUT", "/v1/tables/{table}/offsets/{producer}") => {
            rights.require_on(Right::Write, table)
        }
        ("DELETE", BATCH) => rights.require_on(Right::Remove, table),
        ("GET", BATCH) => rights.require_on(Right::Read, table),
        ("GET", "/v1/cluster") => rights.require_reading_everything(),
        // The gateway decides, once it has planned the statement.
        ("POST", "/v1/query") => Ok(()),
        _ => rights.require(Right::Admin),
    }
}

/// Whether no DNS server has a say in where this host is.
fn is_fixed(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok()
    })
}

pub async fn issue(State(app): Shared, request: Request) -> Reply<Json<Issued>> {
    let described: DescribedToken = app.uploads.json(request).await?;
    let token = described.try_into()?;
    Ok(Json(Issued { token: within(TIMEOUT, NO_LEDGER, app.guard.issue(token)).await? }))
}

pub async fn list(State(app): Shared) -> Reply<Json<Listing>> {
    let ledger = app.node.ledger()?;
    within(TIMEOUT, Error::NO_LEDGER, ledger.newest()).await?;
    let mut tokens: Vec<_> = ledger.tokens().values().map(DescribedToken::from).collect();
    tokens.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(Json(Listing { tokens }))
}

pub async fn revoke(
    State(app): Shared,
    Extension(bearer): Extension<Bearer>,
    Path(name): Path<String>,
) -> Reply<Json<Value>> {
    within(TIMEOUT, NO_LEDGER, app.guard.revoke(name.clone(), &bearer)).await?;
    Ok(Json(json!({"name": name, "revoked": true})))
}
