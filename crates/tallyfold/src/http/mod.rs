//! The HTTP interface. Handlers translate, bound and time requests, and decide nothing else.

mod access;
mod backup;
mod batches;
mod body;
mod cluster;
mod console;
mod failure;
mod fetches;
mod forms;
mod home;
mod losses;
mod metrics;
mod offsets;
mod query;
mod repeats;
mod replies;
mod server;
mod table_parameter;

use std::{panic::AssertUnwindSafe, sync::Arc, time::Duration};

use axum::{
    RequestExt, Router,
    body::Body,
    extract::{MatchedPath, RawPathParams, Request, State},
    http::Method,
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
    routing::{get, post, put},
};
use futures::FutureExt;
use hyper::{
    body::Incoming,
    service::{Service, service_fn},
};
use hyper_util::service::TowerToHyperService;
use tallyfold_host::{Budget, limit_of_a_use};
use tallyfold_migrate::Migration;
use tallyfold_model::{Code, Error, Result, Right};
use tallyfold_net::{Net, Visitor};
use tallyfold_node::Node;
use tallyfold_sandbox::Pool;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub use backup::{RestoredBatch, RestoredTable};
pub use cluster::{Founder, Identity};
pub use metrics::exposition;
pub use server::Server;

use self::{
    body::Uploads,
    failure::Failure,
    fetches::Fetches,
    metrics::Metrics,
    repeats::RequestIds,
    replies::{OnlyRead, Replies},
    server::Routes,
};
use crate::{security::Guard, settings::Settings};

/// The time allowed to a request that sets none of its own, once its body has arrived.
const TIMEOUT: Duration = Duration::from_secs(30);
/// Enough for the bodies of all requests other than batches, on any node.
const MOST_QUERIES_BYTES: usize = 64 << 20;

/// What the handlers share.
struct App {
    node: Node,
    guard: Guard,
    migration: Arc<Migration>,
    /// Cancelled once the node has been told to stop.
    draining: CancellationToken,
    is_only_for_this_machine: bool,
    uploads: Uploads,
    /// A batch that came as terse text, or from an `INSERT`, is larger as Arrow than a new one may be.
    restored_uploads: Uploads,
    fetches: Fetches,
    replies: Replies,
    request_ids: RequestIds,
    sandboxes: Arc<Pool>,
    metrics: Metrics,
}

type Shared = State<Arc<App>>;
type Reply<T = Response> = Result<T, Failure>;

pub fn router(
    settings: &Settings,
    node: Node,
    net: Net,
    sandboxes: Arc<Pool>,
    guard: Guard,
    migration: Arc<Migration>,
    draining: CancellationToken,
) -> impl Routes + use<> {
    let memory = &node.host().memory().clone();
    let queries_bytes = (limit_of_a_use(settings.memory_bytes) / 2).min(MOST_QUERIES_BYTES);
    let uploads = Uploads::new(
        memory,
        settings.max_batch_bytes(),
        settings.upload_budget_bytes(),
        queries_bytes,
    );
    let restored_bytes = settings.restored_body_bytes();
    // A confirmed batch must fit whatever the size of the node, and a restore is rare.
    let restored_uploads =
        Uploads::new(&Budget::new(usize::MAX), restored_bytes, restored_bytes, 0);
    let is_only_for_this_machine = settings.is_only_for_this_machine();
    let metrics = Metrics::new(net);
    let fetches = Fetches::within(memory, settings.memory_bytes);
    let app = Arc::new(App {
        node,
        guard,
        migration,
        draining,
        is_only_for_this_machine,
        uploads,
        restored_uploads,
        fetches,
        replies: Replies::within(memory, settings.memory_bytes),
        request_ids: RequestIds::default(),
        sandboxes,
        metrics,
    });
    let routes = Router::new()
        .route("/", get(console::page))
        .route("/console/{*file}", get(console::file))
        .route("/healthz", get(cluster::health))
        .route("/readyz", get(cluster::readiness))
        .route("/metrics", get(metrics::page))
        .route(query::ROUTE, post(query::ask))
        .route("/v1/tables", get(query::tables))
        .route("/v1/tables/{table}/batches", get(batches::list))
        .route(
            "/v1/tables/{table}/batches/{producer}/{seq}",
            put(batches::save).get(batches::fetch).delete(batches::retract),
        )
        .route("/v1/tables/{table}/offsets", get(offsets::list))
        .route(
            "/v1/tables/{table}/offsets/{producer}",
            post(offsets::advance).put(offsets::append_with_rejects),
        )
        .route("/v1/tables/{table}/given-up", get(losses::identities))
        .route("/v1/tables/{table}/lost", get(losses::list))
        .route("/v1/tables/{table}/lost/give-up", post(losses::give_up))
        .route("/v1/backup", get(backup::inventory))
        .route("/v1/backup/touches", post(backup::touches))
        .route("/v1/backup/parts", post(backup::write_part))
        .route("/v1/backup/hold-erasure", post(backup::hold_erasure))
        .route("/v1/restore/batch", put(backup::restore_batch))
        .route("/v1/restore/batches", post(backup::restore_in_order))
        .route("/v1/restore/check", post(backup::check_slices))
        .route("/v1/restore/batches-of-files", post(backup::restore_stretch))
        .route("/v1/restore/declaration", post(backup::restore_declaration))
        .route("/v1/restore/table", post(backup::restore_table))
        .route("/v1/restore/view", post(backup::restore_view))
        .route("/v1/restore/states", post(backup::restore_states))
        .route("/v1/cluster", get(cluster::status))
        .route("/v1/cluster/init", post(cluster::init))
        .route("/v1/cluster/finalize", post(cluster::finalize))
        .route("/v1/cluster/set-time", post(cluster::set_time))
        .route("/v1/cluster/accept-loss", post(cluster::accept_loss))
        .route("/v1/nodes/{id}/retire", post(cluster::retire))
        .route("/v1/tokens", get(access::list).post(access::issue))
        .route("/v1/tokens/{name}/revoke", post(access::revoke))
        .layer(from_fn_with_state(app.clone(), attend))
        .with_state(app.clone());
    // As middleware these two steps would need a second router, which would cost as much as the first.
    let routes = TowerToHyperService::new(routes);
    service_fn(move |mut request: Request<Incoming>| {
        if let Err(why) = home::check(&app.node, request.uri_mut()) {
            let declining = body::decline(request.map(Body::new), why);
            return declining.map(|why| Ok(why.into_response())).boxed().left_future();
        }
        table_parameter::move_into_path(request.uri_mut());
        routes.call(request).right_future()
    })
}

/// Whether a command has sent them that names its release, as 0.5 did, and not a version of the protocol.
fn is_of_dropped_release(headers: &axum::http::HeaderMap) -> bool {
    let named = headers.get(tallyfold_client::Client::RELEASE_HEADER);
    named.is_some_and(|it| it.as_bytes().contains(&b'.'))
}

/// Surrounds every request: lets it in or not, gives each error the one form, and counts the outcome.
async fn attend(State(app): Shared, mut request: Request, next: Next) -> Response {
    let (began, method, uri) = (Instant::now(), request.method().clone(), request.uri().clone());
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map_or("other", MatchedPath::as_str);
    let handling = async {
        let parameters = request.extract_parts::<RawPathParams>().await.ok();
        let table = parameters.iter().flatten().find(|&(name, _)| name == "table");
        let table = table.map(|(_, table)| table);
        let rights = match access::admit(&app, &method, route, table, request.headers()).await {
            Ok(_) if is_of_dropped_release(request.headers()) => {
                let advice = "this `tallyfold` command is of release 0.5, which cannot be used with these nodes: upgrade it";
                let why = Failure::new(Code::Unsupported, advice);
                return body::decline(request, why).await.into_response();
            }
            Ok(_) if has_unknown_parameters(&method, route, uri.query()) => {
                let why =
                    Failure::new(Code::BadRequest, format!("{method} {route} takes no parameters"));
                return body::decline(request, why).await.into_response();
            }
            Ok(_) if !uri.query().is_none_or(is_utf8_once_decoded) => {
                let why = Failure::new(Code::BadRequest, "the URL's parameters are not UTF-8");
                return body::decline(request, why).await.into_response();
            }
            Ok(rights) => rights,
            // Only its body says whether a query will wait until its token can be checked.
            Err(why)
                if why.code == Code::Unavailable
                    && route == query::ROUTE
                    && app.guard.remembers(access::token(request.headers())) =>
            {
                request.extensions_mut().insert(query::Unadmitted(why));
                tallyfold_model::Rights::none()
            }
            Err(why) => return Failure::from(body::decline(request, why).await).into_response(),
        };
        let is_admin = rights.require(Right::Admin).is_ok();
        request.extensions_mut().insert(rights);
        let visitor = request.extensions().get::<Visitor>().cloned();
        let response = access::run(&app, route, request, next).await.into_response();
        let is_read = method == Method::GET || response.extensions().get::<OnlyRead>().is_some();
        // An error may quote a long value.
        let changed_nothing = is_read || response.status().is_client_error();
        // Strangers must not use up the space.
        match visitor.filter(|_| changed_nothing && route.starts_with("/v1/")) {
            Some(visitor) => {
                let token = visitor.client().filter(|_| !is_admin);
                app.replies.hold(response, visitor, token).map_err(Failure::from).into_response()
            }
            None => response,
        }
    };
    // A library may panic on a client's SQL. That must cost one request, and not the gateway.
    let response = match AssertUnwindSafe(handling).catch_unwind().await {
        Ok(response) => failure::in_our_form(response, &method, uri.path()).await,
        Err(_) => {
            Failure::new(Code::Internal, "this request met a bug; see the log").into_response()
        }
    };
    app.metrics.observe(route, response.status(), began.elapsed());
    response
}

/// A parameter that is ignored would make a request do what was not asked. The handlers that take
/// some are listed here, and refuse all others by themselves.
fn has_unknown_parameters(method: &Method, route: &str, query: Option<&str>) -> bool {
    let takes_some = matches!(
        (method.as_str(), route),
        ("GET", "/v1/tables" | "/v1/tables/{table}/batches" | "/v1/tables/{table}/offsets")
            | ("GET" | "PUT", "/v1/tables/{table}/batches/{producer}/{seq}")
            | ("PUT", "/v1/restore/batch" | "/v1/tables/{table}/offsets/{producer}")
    );
    route.starts_with("/v1/") && !takes_some && query.is_some_and(|query| !query.is_empty())
}

/// The parser of parameters puts U+FFFD in the place of other bytes, which would make two names one.
fn is_utf8_once_decoded(query: &str) -> bool {
    let mut parts = query.as_bytes().split(|&byte| byte == b'%');
    let mut decoded = parts.next().unwrap_or_default().to_vec();
    for part in parts {
        match part.get(..2).and_then(|digits| hex::decode(digits).ok()) {
            Some(byte) => decoded.extend(byte.iter().chain(&part[2..])),
            None => decoded.extend(b"%".iter().chain(part)),
        }
    }
    std::str::from_utf8(&decoded).is_ok()
}

/// `otherwise` says what it means if the time runs out.
async fn within<T>(
    timeout: Duration,
    otherwise: &str,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let late = |_| Error::new(Code::Timeout, format!("{otherwise} (waited {timeout:?})"));
    tokio::time::timeout(timeout, work).await.map_err(late)?
}
