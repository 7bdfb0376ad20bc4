//! Queries, and the tables that they can be about.

use std::{sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use axum::{
    Extension,
    extract::{Query, Request, State},
};
use chrono::DateTime;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use serde::Deserialize;
use serde_json::{Value, json};
use tallyfold_model::{Catalog, Code, Column, Error, Rights, Snapshot, Table};
use tallyfold_node::{Bearer, Caller};
use tallyfold_query::{OnUnreachable, QueryRequest};
use tallyfold_sql::batch_bytes;
use tokio::time::{Instant, timeout};

use super::{
    App, Reply, Shared, TIMEOUT, access, body, forms::Form, replies::OnlyRead,
    server::SharedCadence, within,
};

pub const ROUTE: &str = "/v1/query";
/// A client that may have lost its rights holds memory for no longer than this.
const UNADMITTED_UPLOAD: Duration = Duration::from_secs(2);

/// Why the token of a query could not be checked. It has no rights until that has been done.
#[derive(Clone)]
pub struct Unadmitted(pub Error);

/// An unknown field is refused: a misspelt `as_of` would otherwise answer another query.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Asked {
    sql: String,
    session: Option<String>,
    as_of: Option<Value>,
    on_unreachable: Option<OnUnreachable>,
    timeout_ms: Option<u64>,
    /// `false` forbids using what earlier queries left behind.
    cache: Option<bool>,
    /// Whether to list the calls of the merge tree among the stats.
    #[serde(default)]
    trace: bool,
    /// A gateway runs only the first of the statements that have this.
    request_id: Option<String>,
}

/// If the client hangs up, this future or its stream is dropped, which stops the query everywhere.
pub async fn ask(
    State(app): Shared,
    Extension(rights): Extension<Rights>,
    Extension(bearer): Extension<Bearer>,
    Extension(cadence): Extension<SharedCadence>,
    request: Request,
) -> Reply {
    let form = Form::wanted_by(&request);
    let unadmitted = request
        .extensions()
        .get()
        .map(|Unadmitted(why)| (why.clone(), request.method().clone(), request.headers().clone()));
    let reading = app.uploads.json::<Asked>(request);
    let asked = match &unadmitted {
        None => bearer.while_honoured(reading).await??,
        Some((why, ..)) => match timeout(UNADMITTED_UPLOAD, reading).await {
            Ok(Ok(asked)) if asked.on_unreachable == Some(OnUnreachable::Wait) => asked,
            _ => return Err(why.clone().into()),
        },
    };
    let arrived = Instant::now();
    if let Some(id) = &asked.request_id {
        app.request_ids.require_new(bearer.digest(), id)?;
    }
    let as_of = asked.as_of.as_ref().and_then(Value::as_u64).map(Snapshot);
    let time = asked.as_of.as_ref().and_then(Value::as_str);
    let as_of_micros =
        time.and_then(|it| Some(DateTime::parse_from_rfc3339(it).ok()?.timestamp_micros()));
    if asked.as_of.is_some() && as_of.is_none() && as_of_micros.is_none() {
        let rule = "as_of is the number of a snapshot, or a time like \"2027-01-31T23:00:00Z\"";
        return Err(Error::new(Code::BadRequest, rule).into());
    }
    let mut request = QueryRequest {
        started: Some(arrived),
        session: asked.session.filter(|session| !session.is_empty()),
        as_of,
        as_of_micros,
        on_unreachable: asked.on_unreachable.unwrap_or_default(),
        insists_on_waiting: asked.on_unreachable == Some(OnUnreachable::Wait),
        timeout: asked.timeout_ms.map_or(TIMEOUT, Duration::from_millis),
        cache: asked.cache.unwrap_or(true),
        is_looping: cadence.lock().note_query(),
        rights,
        token: bearer.digest(),
        ..QueryRequest::new(asked.sql)
    };
    bearer.wait_as(&request);
    if let Some((_, method, headers)) = unadmitted {
        request.rights =
            bearer.while_honoured(access::admit(&app, &method, ROUTE, None, &headers)).await??;
    }
    let token = request.rationed_token();
    let commit_sent = request.commit_sent.clone();
    let answering = async {
        let (mut answer, _) = app.node.front()?.ask(request, Caller::plain("http")).await?;
        let is_read = answer.is_read;
        if is_read {
            answer.rows = within_budget(answer.rows, app.clone(), token);
        }
        let mut response = form.respond(answer, arrived, asked.trace).await?;
        if is_read {
            response.extensions_mut().insert(OnlyRead);
        }
        Ok::<_, Error>(response)
    };
    let outcome = bearer.while_honoured(Box::pin(answering)).await.flatten();
    let response = outcome.map_err(|error| commit_sent.qualify(error))?;
    cadence.lock().note_answer();
    Ok(response)
}

/// Counts the largest row so far against the budget of responses, until the rows end.
fn within_budget(
    rows: BoxStream<'static, Result<RecordBatch, Error>>,
    app: Arc<App>,
    token: Option<u64>,
) -> BoxStream<'static, Result<RecordBatch, Error>> {
    let charged =
        stream::try_unfold((rows, app, None), move |(mut rows, app, last_charge)| async move {
            let Some(batch) = rows.try_next().await? else { return Ok(None) };
            let charge = app.replies.claim_rows(last_charge, batch_bytes(&batch), token)?;
            Ok(Some((batch, (rows, app, charge))))
        });
    charged.boxed()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    #[serde(default)]
    versions: bool,
}

pub async fn tables(
    State(app): Shared,
    Query(wanted): Query<Wanted>,
    Extension(rights): Extension<Rights>,
) -> Reply {
    let front = app.node.front()?.clone();
    let catalog = rights.visible(within(TIMEOUT, Error::NO_LEDGER, front.catalog()).await?);
    let _permit = app.replies.permit_to_list().await?;
    let tables = Vec::from_iter(
        catalog.visible_tables().filter(|it| !catalog.is_of_other_session(&it.spec.name)).cloned(),
    );
    let tables = tables.into_iter().map(move |table| {
        let mut described = describe(&table, &catalog, &front);
        if wanted.versions {
            described["version"] = table.version().into();
            described["defaults_version"] = table.defaults_version().into();
            if table.spec.retention.is_some() {
                described["retention_limit"] = json!(table.limit);
            }
            if !table.history.alterations.is_empty() {
                described["alterations"] = json!(table.history.alterations);
            }
            if table.spec.declared != Default::default() {
                described["declaration"] = json!(table.spec);
            }
            if let Some(newest) = front.newest_time_if_old(&table) {
                described["old_times"] =
                    json!({"floor": table.highest_watermark(), "limit": table.limit, "newest": newest});
            }
        }
        described
    });
    Ok(body::respond_with_list(app.node.host(), "tables", tables).await?)
}

fn describe(table: &Table, catalog: &Catalog, front: &tallyfold_node::Front) -> Value {
    let spec = &table.spec;
    let column = |(at, Column { name, .. }): (usize, &Column)| json!({"name": name, "type": spec.type_name(at), "nullable": spec.takes_null(at)});
    let name_at = |position: Option<usize>| position.map(|at| &spec.columns[at].name);
    let views = catalog.views_of(table.id).map(|view| {
        let mut described = json!({"name": view.name, "select": view.select});
        if let Some(source) = catalog.states_of(view).and_then(|it| it.state_source()) {
            described["select"] = tallyfold_sql::meant_text(&view.select, source).into();
            described["outlives_rows"] = true.into();
            described["has_history"] =
                catalog.states_of(view).is_some_and(|it| front.may_have_batches(it)).into();
            described["retention_s"] = source.retention.map(|it| it.as_secs()).into();
        }
        described
    });
    let mut described = json!({
        "name": spec.name,
        "columns": Value::from_iter(spec.shown().into_iter().map(column)),
        "time_column": name_at(spec.time_column),
        "cluster_by": name_at(spec.cluster_by),
        "views": Value::from_iter(views),
    });
    if let Some(key) = &spec.primary_key {
        described["primary_key"] = key.columns.iter().map(|&at| json!(name_at(Some(at)))).collect();
        described["version_column"] = json!(name_at(key.version_column));
    }
    described
}
