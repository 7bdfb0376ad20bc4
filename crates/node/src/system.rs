//! Queries about the system: the rows of the schema `system`.

use std::{future::ready, sync::Arc};

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::{DataType, Field, Int64Type, Schema, TimeUnit},
    error::ArrowError,
    json::ReaderBuilder,
};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::{Value, json};
use tallyfold_ingest::{ClusterStatus, ErasureStatus};
use tallyfold_model::{Catalog, Code, Error, Result, Right, Table};
use tallyfold_query::{OnUnreachable, QueryRequest};
use tallyfold_sql::{Caveat, PlannedQuery, System, SystemQuery, stored_rows};

use crate::{
    Caller, Front,
    activity::{Report, Viewer},
    signals::outcome_type,
};

const ACTIVITY: &str = "pg_catalog.pg_stat_activity";
const TABLE_STATISTICS: &str = "pg_catalog.pg_stat_user_tables";
/// So many tables are counted at once for `system.tables`.
const COUNTS_AT_ONCE: usize = 4;

/// The rows of the tables that a query names. The others have only their columns.
#[derive(Default)]
struct Known {
    status: Option<ClusterStatus>,
    erasures: Vec<ErasureStatus>,
    activity: Report,
    tables: Vec<Value>,
}

impl Front {
    /// Waits only for what the query names, so that `system.nodes` answers when the ledger cannot.
    pub(crate) async fn plan_system(
        &self,
        request: &QueryRequest,
        caller: Caller<'_>,
        SystemQuery { sql, named, signals }: &SystemQuery,
    ) -> Result<PlannedQuery> {
        let names = |table: &str| named.contains(table);
        if named.iter().any(|name| name.starts_with("system.")) {
            request.rights.require_reading_everything()?;
        }
        let needs_no_ledger = |name: &String| {
            name == ACTIVITY || name.starts_with("system.") && name != "system.tables"
        };
        let catalog = match named.iter().all(needs_no_ledger) {
            true if request.search_path.is_none() => {
                QueryRequest { transaction: None, ..request.clone() }
                    .catalog(self.ledger.catalog())?
            }
            true => request.catalog(self.ledger.catalog())?,
            false => request.catalog(self.catalog().await?)?,
        };
        let mut known = Known::default();
        if names("system.nodes") || names("system.partitions") {
            known.status = Some(self.controller.status().await);
        }
        if names("system.erasures") {
            let erasures = self.ledger.newest().and_then(|_| self.controller.erasures().map(Ok));
            known.erasures = erasures.await?;
        }
        let (with_log, mut has_all_gateways) = (names("system.query_log"), true);
        if with_log || ["system.queries", "system.sessions", ACTIVITY].into_iter().any(names) {
            let viewer = Viewer::of(request);
            (known.activity, has_all_gateways) =
                Report::gather(&self.net, &self.ledger, viewer, with_log).await;
        }
        if names("system.tables") || names(TABLE_STATISTICS) {
            known.tables = self.describe_tables(request).await?;
        }
        let table_bytes = match names(System::SIZES) {
            true => self.controller.table_bytes(&catalog).await?,
            false => Default::default(),
        };
        let system = System {
            tables: self.host.compute(move || known.tables()).await?,
            settings: (caller.settings)(),
            rights: request.rights.clone(),
            table_bytes,
        };
        let clock = request.clock(self.host.wall_clock_micros());
        let mut query = self.sandboxed.plan_system(sql, &catalog, &system, clock).await?;
        query.caveats.extend((!has_all_gateways).then_some(Caveat::WithoutSomeGateways));
        for signal in signals {
            let column = &mut query.columns[signal.column];
            (column.data_type, column.sql_type) = (outcome_type(signal), outcome_type(signal));
        }
        Ok(query)
    }

    /// The committed tables. What is out of reach is NULL, so that the rest can still be seen.
    async fn describe_tables(&self, request: &QueryRequest) -> Result<Vec<Value>> {
        let catalog = request.rights.visible(self.ledger.catalog());
        let bytes = self.controller.table_bytes(&catalog).await.unwrap_or_default();
        let mut described = Vec::new();
        // An operator must see what takes space.
        let sees_all = request.rights.require(Right::Admin).is_ok();
        let session = Catalog { search_path: request.search_path.clone(), ..Catalog::default() };
        for table in catalog
            .tables_in_use()
            .filter(|it| sees_all || !session.is_of_other_session(&it.spec.name))
        {
            described.push(self.describe(table, &catalog, bytes.get(&table.id).copied(), request));
        }
        // A table may have been purged while the workers were asked for its size.
        let is_there =
            |it: &Result<Value>| ready(!it.as_ref().is_err_and(|it| it.code == Code::UnknownTable));
        stream::iter(described).buffered(COUNTS_AT_ONCE).filter(is_there).try_collect().await
    }

    async fn describe(
        &self,
        table: &Table,
        catalog: &Catalog,
        bytes: Option<u64>,
        request: &QueryRequest,
    ) -> Result<Value> {
        let (spec, shards) = (&table.spec, self.ledger.shards(table.id, self.ledger.applied())?);
        // The ledger knows how many rows were saved, but not how many were deleted or superseded since.
        let rows = match spec.expires_by_row() || self.ledger.removals(table.id).state().is_some() {
            true => self.count(&spec.name, request).await,
            false => Some(shards.iter().map(|shard| shard.rows as i64).sum()),
        };
        let name_at = |position: Option<usize>| position.map(|at| &spec.columns[at].name);
        Ok(json!({
            "name": spec.name,
            "rows": rows,
            "bytes": bytes,
            "partitions": shards.iter().filter(|shard| shard.batches > 0).count(),
            "time_column": name_at(spec.time_column),
            "cluster_by": name_at(spec.cluster_by),
            "retention_s": table.state_source().map_or(spec.retention, |it| it.retention).map(|it| it.as_secs()),
            "views": Vec::from_iter(catalog.views_of(table.id).map(|view| &view.name)),
        }))
    }

    async fn count(&self, table: &str, request: &QueryRequest) -> Option<i64> {
        let counting = QueryRequest {
            on_unreachable: OnUnreachable::Refuse,
            timeout: request.timeout / 2,
            rights: request.rights.clone(),
            token: request.token,
            runs: request.runs.clone(),
            ..QueryRequest::new(format!("SELECT count(*) FROM {}", stored_rows(table)))
        };
        let rows = self.gateway.ask(counting).boxed().await.ok()?.rows.try_next().await.ok()??;
        rows.column(0).as_primitive_opt::<Int64Type>()?.values().first().copied()
    }
}

impl Known {
    fn tables(self) -> Result<Vec<(String, RecordBatch)>> {
        use DataType::{Boolean, Float64, Int32, Int64, Utf8};
        const TIME: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
        let texts = || DataType::new_list(Utf8, true);
        let Self { status, erasures, activity, tables } = self;
        let leader = status.as_ref().and_then(|status| status.ledger_leader.as_ref());
        let nodes = status.iter().flat_map(|status| &status.nodes).map(|node| {
            let mut row = json!(node);
            row["leader"] = (Some(&node.id) == leader).into();
            row
        });
        let partitions = status.iter().flat_map(|status| &status.partitions);
        let flags = "leader voter alive caught_up disk_failing retiring";
        [
            table(
                "erasures",
                erasures,
                [
                    ("table_name", Utf8),
                    ("last_removal erasing_through erased_through", Int64),
                    ("done", Boolean),
                    ("waiting_for", texts()),
                ],
            ),
            table(
                "nodes",
                nodes,
                [
                    ("id site peer", Utf8),
                    ("roles", texts()),
                    (flags, Boolean),
                    ("region", Utf8),
                    ("disk_free_bytes disk_full_in_s", Int64),
                ],
            ),
            table(
                "partitions",
                partitions,
                [
                    ("id", Int64),
                    ("replicas leaving", texts()),
                    ("rows", Int64),
                    ("under_replicated", Boolean),
                    ("region space", Utf8),
                ],
            ),
            table(
                "queries",
                activity.queries,
                [
                    ("id", Int64),
                    ("protocol", Utf8),
                    ("started", TIME),
                    ("elapsed_ms", Float64),
                    ("sql", Utf8),
                    ("pid", Int32),
                    ("gateway token query_id state", Utf8),
                    ("cpu_ms", Float64),
                    ("bytes_moved", Int64),
                ],
            ),
            table(
                "query_log",
                activity.log,
                [
                    ("started", TIME),
                    ("gateway token protocol query_id outcome", Utf8),
                    ("calls", Int64),
                    ("elapsed_ms longest_ms cpu_ms", Float64),
                    ("bytes_moved rows_scanned", Int64),
                    ("sql", Utf8),
                ],
            ),
            table(
                "sessions",
                activity.sessions,
                [
                    ("pid", Int32),
                    ("gateway token protocol user_name application_name", Utf8),
                    ("started", TIME),
                ],
            ),
            table(
                "tables",
                tables,
                [
                    ("name", Utf8),
                    ("rows bytes partitions", Int64),
                    ("time_column cluster_by", Utf8),
                    ("retention_s", Int64),
                    ("views", texts()),
                ],
            ),
        ]
        .into_iter()
        .collect()
    }
}

/// Each of the `columns` is some names of one type.
fn table<const N: usize>(
    name: &str,
    rows: impl IntoIterator<Item = impl Serialize>,
    columns: [(&str, DataType); N],
) -> Result<(String, RecordBatch)> {
    let fields = columns.iter().flat_map(|(names, data_type)| {
        names.split(' ').map(|name| Field::new(name, data_type.clone(), true))
    });
    let (schema, rows) = (Arc::new(Schema::new(Vec::from_iter(fields))), Vec::from_iter(rows));
    let builder = ReaderBuilder::new(schema.clone()).with_batch_size(rows.len().max(1));
    let decoded = builder.build_decoder().and_then(|mut decoder| {
        decoder.serialize(&rows)?;
        decoder.flush()
    });
    Ok((name.into(), decoded.map_err(bug)?.unwrap_or_else(|| RecordBatch::new_empty(schema))))
}

pub(crate) fn bug(error: ArrowError) -> Error {
    Error::new(Code::Internal, error.to_string())
}
