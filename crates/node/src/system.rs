//! The tables of the schema `system`, and the list of running queries behind one of them.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::RecordBatch,
    datatypes::{DataType, Field, Schema, TimeUnit},
    json::ReaderBuilder,
};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::json;
use tallyfold_ingest::{ClusterStatus, ErasureStatus};
use tallyfold_model::{Code, Error, Result};

/// Of a running query's text.
const MOST_TEXT_BYTES: usize = 1024;

/// The statements that this gateway is running.
#[derive(Clone, Default)]
pub struct Running(Arc<Mutex<(u64, BTreeMap<u64, Query>)>>);

#[derive(Clone)]
pub struct Query {
    id: u64,
    protocol: &'static str,
    started_micros: i64,
    sql: Arc<str>,
}

/// Takes its query off the list when it is dropped.
pub struct Listing(Running, u64);

impl Running {
    pub fn list(&self, sql: &str, protocol: &'static str, started_micros: i64) -> Listing {
        let sql = sql[..sql.floor_char_boundary(MOST_TEXT_BYTES)].into();
        let (last_id, queries) = &mut *self.0.lock();
        *last_id += 1;
        queries.insert(*last_id, Query { id: *last_id, protocol, started_micros, sql });
        Listing(self.clone(), *last_id)
    }

    pub fn all(&self) -> Vec<Query> {
        self.0.lock().1.values().cloned().collect()
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.0.0.lock().1.remove(&self.1);
    }
}

/// Without a status, the nodes and partitions have columns but no rows.
pub fn tables(
    status: Option<&ClusterStatus>,
    erasures: &[ErasureStatus],
    running: &[Query],
    now_micros: i64,
) -> Result<Vec<(String, RecordBatch)>> {
    use DataType::{Boolean, Float64, Int64, Timestamp, Utf8};
    let texts = || DataType::new_list(Utf8, true);
    let leader = status.and_then(|status| status.ledger_leader.as_ref());
    let nodes = status.iter().flat_map(|status| &status.nodes).map(|node| {
        let mut row = json!(node);
        row["leader"] = (Some(&node.id) == leader).into();
        row
    });
    let nodes = table(
        nodes,
        [
            ("id", Utf8),
            ("site", Utf8),
            ("peer", Utf8),
            ("roles", texts()),
            ("leader", Boolean),
            ("voter", Boolean),
            ("alive", Boolean),
            ("caught_up", Boolean),
            ("disk_failing", Boolean),
            ("retiring", Boolean),
        ],
    );
    let partitions = table(
        status.iter().flat_map(|status| &status.partitions),
        [
            ("id", Int64),
            ("replicas", texts()),
            ("leaving", texts()),
            ("rows", Int64),
            ("under_replicated", Boolean),
        ],
    );
    let erasures = table(
        erasures.iter(),
        [
            ("table_name", Utf8),
            ("last_removal", Int64),
            ("erasing_through", Int64),
            ("erased_through", Int64),
            ("done", Boolean),
            ("waiting_for", texts()),
        ],
    );
    let queries = running.iter().map(|Query { id, protocol, started_micros, sql }| {
        let elapsed_ms = (now_micros - started_micros) as f64 / 1000.0;
        json!({"id": id, "protocol": protocol, "started": started_micros, "elapsed_ms": elapsed_ms, "sql": sql})
    });
    let started = Timestamp(TimeUnit::Microsecond, None);
    let queries = table(
        queries,
        [
            ("id", Int64),
            ("protocol", Utf8),
            ("started", started),
            ("elapsed_ms", Float64),
            ("sql", Utf8),
        ],
    );
    Ok(vec![
        ("erasures".into(), erasures?),
        ("nodes".into(), nodes?),
        ("partitions".into(), partitions?),
        ("queries".into(), queries?),
    ])
}

fn table<const N: usize>(
    rows: impl Iterator<Item = impl Serialize>,
    columns: [(&str, DataType); N],
) -> Result<RecordBatch> {
    let fields = columns.map(|(name, data_type)| Field::new(name, data_type, true));
    let schema = Arc::new(Schema::new(fields.to_vec()));
    let decoded = ReaderBuilder::new(schema.clone()).build_decoder().and_then(|mut decoder| {
        decoder.serialize(&rows.collect::<Vec<_>>())?;
        decoder.flush()
    });
    let decoded = decoded.map_err(|error| Error::new(Code::Internal, error.to_string()))?;
    Ok(decoded.unwrap_or_else(|| RecordBatch::new_empty(schema)))
}
