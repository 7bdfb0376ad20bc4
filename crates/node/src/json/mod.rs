//! An answer as JSON, written piece by piece.
//!
//! The rows come before the closing fields, and those are written only once the rows have ended
//! well. An answer that breaks off is therefore never valid JSON.

pub(crate) mod kinds;
mod sliced;
pub(crate) mod value;

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use serde::Serialize;
use serde_json::{Value, json};
use tallyfold_host::aside;
use tallyfold_ledger::{Epoch, Lost};
use tallyfold_model::{
    Amount, ClusterKey, ColumnType, Entry, Loss, PartitionId, Result, Snapshot, Table, ZoneMap,
};
use tallyfold_query::{Answer, CachedRows, Edge, Missing, Stats};
use tallyfold_sql::{Accuracy, Caveat, OutputColumn, batch_bytes};
use tallyfold_summary::Bound;
use tokio::{task::yield_now, time::Instant};

use self::{kinds::Kinds, sliced::SlicedRows};
use crate::{
    ask::{QUICK_PIECE_BYTES, in_pieces},
    encoded,
};

/// The pieces of an answer's JSON. `asked` is when its query arrived, and `trace` adds the tree.
pub fn answer(
    answer: Answer,
    asked: Instant,
    trace: bool,
) -> impl Stream<Item = Result<Bytes>> + Send {
    let Answer {
        columns,
        caveats,
        rows,
        cached,
        snapshot,
        missing,
        tables,
        session,
        stats,
        rows_affected,
        counted_through,
        ..
    } = answer;
    let opening = format!(r#"{{"columns":{},"rows":["#, self::columns(&columns));
    let mut is_first = true;
    let rows = written(rows, cached, Kinds::of(columns)).map_ok(move |bytes| {
        let has_spare_comma = !bytes.is_empty() && std::mem::take(&mut is_first);
        bytes.slice(usize::from(has_spare_comma)..)
    });
    let closing = async move {
        let closing = Closing {
            rows_affected,
            counted_through,
            snapshot,
            complete: missing.is_empty(),
            missing: missing.iter().map(gap).collect(),
            given_up: given_up(&tables, snapshot, &stats),
            caveats,
            session,
            query_id: stats.query().to_string(),
            stats: Costs::of(&stats, asked, trace),
        };
        Ok(format!("],{}\n", &text(&closing)[1..]).into())
    };
    let all = stream::iter([Ok(opening.into())]).chain(rows).chain(stream::once(closing));
    all.scan(true, |going_well, piece| {
        let was_going_well = std::mem::replace(going_well, piece.is_ok());
        std::future::ready(was_going_well.then_some(piece))
    })
}

/// Each row as a comma and an array.
fn written(
    rows: BoxStream<'static, Result<RecordBatch>>,
    cached: Option<CachedRows>,
    kinds: Kinds,
) -> BoxStream<'static, Result<Bytes>> {
    if cached.is_some() {
        let format = kinds.format("json");
        let write = move |rows: &RecordBatch| value::rows(rows, &kinds);
        return encoded(rows, cached, format, write).map_ok(|it| it.all()).boxed();
    }
    let write = move |piece: RecordBatch| {
        let kinds = kinds.clone();
        async move {
            if batch_bytes(&piece) <= QUICK_PIECE_BYTES {
                return Ok(stream::iter([Ok(value::rows(&piece, &kinds)?.all())]).left_stream());
            }
            let slices = aside(true, async { SlicedRows::of(&piece, &kinds) }).await?;
            Ok(stream::iter(slices).then(|slice| yield_now().map(|()| Ok(slice))).right_stream())
        }
    };
    in_pieces(rows).and_then(write).try_flatten().boxed()
}

/// The fields that follow the rows.
#[derive(Serialize)]
struct Closing {
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_affected: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    counted_through: Option<Snapshot>,
    snapshot: Snapshot,
    complete: bool,
    missing: Vec<Value>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    given_up: Vec<Value>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    caveats: Vec<Caveat>,
    session: String,
    query_id: String,
    stats: Costs,
}

#[derive(Serialize)]
struct Costs {
    bytes_moved: u64,
    elapsed_ms: f64,
    rows_scanned: u64,
    rows_covered: u64,
    row_bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    tree: Option<Vec<Value>>,
}

impl Costs {
    fn of(stats: &Stats, asked: Instant, trace: bool) -> Self {
        let edge = |Edge { level, parent, child, bytes }| json!({"level": level, "parent": parent.to_string(), "child": child.to_string(), "bytes": bytes});
        let untold = Stats::default();
        let stats = if stats.concealed().is_some() { &untold } else { stats };
        Self {
            bytes_moved: stats.bytes_moved(),
            elapsed_ms: asked.elapsed().as_micros() as f64 / 1000.0,
            rows_scanned: stats.rows_scanned(),
            rows_covered: stats.rows_covered(),
            row_bytes: stats.row_bytes(),
            tree: trace.then(|| stats.tree().into_iter().map(edge).collect()),
        }
    }
}

/// What an answer has cost since it was `asked`.
pub fn costs(stats: &Stats, asked: Instant) -> String {
    text(&Costs::of(stats, asked, false))
}

#[derive(Serialize)]
struct Column<'a> {
    name: &'a str,
    r#type: String,
    exact: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    bound: Option<Promise>,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
enum Promise {
    Derived,
    Relative { epsilon: f64, confidence: f64 },
    Rank { epsilon: f64, confidence: f64 },
    Frequency { epsilon: f64, confidence: f64 },
}

impl<'a> Column<'a> {
    fn of(column: &'a OutputColumn) -> Self {
        let bound = match column.bound {
            Accuracy::Exact => None,
            Accuracy::Derived => Some(Promise::Derived),
            Accuracy::Within(bound) => Some(match bound {
                Bound::Relative { epsilon, confidence } => {
                    Promise::Relative { epsilon, confidence }
                }
                Bound::Rank { epsilon, confidence } => Promise::Rank { epsilon, confidence },
                Bound::Frequency { epsilon, confidence } => {
                    Promise::Frequency { epsilon, confidence }
                }
            }),
        };
        Self { name: &column.name, r#type: column.shown_type_name(), exact: bound.is_none(), bound }
    }
}

/// Each column's name, type and accuracy.
pub(crate) fn columns(columns: &[OutputColumn]) -> String {
    text(&Vec::from_iter(columns.iter().map(Column::of)))
}

fn text(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("it is plain data")
}

pub(crate) fn gap(missing: &Missing) -> Value {
    let amount = Amount { batches: missing.batches, rows: missing.rows };
    let mut gap = describe_gap(&missing.table, missing.partition, amount, &missing.zone_map);
    gap["after"] = json!(missing.after);
    if let Some(fields) = gap.as_object_mut().filter(|_| missing.may_have_fewer_rows) {
        fields.remove("rows");
        fields.insert("rows_at_most".into(), missing.rows.into());
    }
    gap
}

/// What a snapshot does without of some tables, and would otherwise still hold.
pub(crate) fn given_up(tables: &[Arc<Table>], snapshot: Snapshot, stats: &Stats) -> Vec<Value> {
    let losses = tables.iter().flat_map(|table| table.losses.iter().map(move |loss| (table, loss)));
    let described =
        losses.filter_map(|(table, loss)| Some((table.id, describe_loss(table, loss, snapshot)?)));
    // Behind a security barrier there is one entry for all, which says only that there is a loss.
    let concealed = stats.concealed();
    let (untold, told): (Vec<_>, Vec<_>) =
        described.partition(|(id, _)| concealed.as_ref().is_some_and(|it| it.tables.contains(id)));
    let some_loss = untold.first().map(|_| json!({"table": null, "batches": null, "rows": null}));
    told.into_iter().map(|(_, loss)| loss).chain(some_loss).collect()
}

/// `None` if a snapshot lacks nothing for the loss.
fn describe_loss(table: &Table, loss: &Loss, snapshot: Snapshot) -> Option<Value> {
    let known = match loss {
        Loss::Batches(lost) => Some((lost.counted_amount(table.watermark), &lost.zone_map)),
        Loss::Inherited { rows, .. } => {
            rows.as_ref().map(|lost| (lost.amount(table.watermark), &lost.zone_map))
        }
        Loss::Forgotten { .. } => None,
        Loss::Correction { .. } | Loss::Floor(_) => return None,
    };
    // A loss of unknown size is named at earlier snapshots too, since the ledger may have served for
    // a while before it learnt that it had forgotten something.
    if known.is_some_and(|(amount, _)| amount.batches == 0 || snapshot < loss.snapshot()) {
        return None;
    }
    let nothing = ZoneMap::default();
    let (amount, zone_map) = known.unwrap_or((Amount::default(), &nothing));
    let mut described = describe_gap(table, loss.partition(), amount, zone_map);
    described["since"] = json!(loss.snapshot());
    if known.is_none() {
        for field in ["batches", "rows", "cluster_by"] {
            described[field] = Value::Null;
        }
    }
    Some(described)
}

/// The batches of a partition that could be given up.
pub fn lost(table: &Table, lost: &Lost) -> Value {
    let Lost { loss, entries, unlisted, files_quarantined, may_be_more, predecessors, .. } = lost;
    let batch = |Entry { batch, rows, snapshot, .. }: &Entry| {
        let batch = batch.first_identity();
        json!({"producer": batch.producer, "seq": batch.seq, "rows": rows, "snapshot": snapshot})
    };
    let epoch = |Epoch { span, batches, .. }: &Epoch| json!({"after": span.after, "through": span.through, "batches": batches});
    let mut described =
        describe_gap(table, loss.partition, loss.counted_amount(table.watermark), &loss.zone_map);
    described["listed"] = entries.iter().map(batch).collect();
    described["unlisted"] = unlisted.iter().map(epoch).collect();
    described["files_set_aside"] = json!(files_quarantined);
    described["may_be_more"] = json!(may_be_more);
    if let Some(it) = predecessors {
        let later = Value::from_iter(it.later().iter().map(|(snapshot, batch)| {
            json!({"producer": batch.producer, "seq": batch.seq, "snapshot": snapshot})
        }));
        described["predecessors"] =
            json!({"batches": it.batches.len(), "as_of": it.as_of, "later": later});
    }
    described
}

/// `cluster_by` is null if the values are too many to list  or were forgotten, and `times` if there are none.
fn describe_gap(
    table: &Table,
    partition: impl Into<Option<PartitionId>>,
    amount: Amount,
    zone_map: &ZoneMap,
) -> Value {
    let spec = &table.spec;
    let keys = match (zone_map.keys.values(), spec.cluster_by) {
        (Some(keys), Some(at)) => {
            keys.iter().map(|key| value::key(key, spec.columns[at].column_type)).collect()
        }
        _ => Value::Null,
    };
    let time = |micros: i64| value::key(&ClusterKey::Number(micros.into()), ColumnType::Timestamp);
    let times = zone_map.times.map(|it| json!({"first": time(it.first), "last": time(it.last)}));
    json!({
        "table": spec.name,
        "partition": partition.into(),
        "batches": amount.batches,
        "rows": amount.rows,
        "cluster_by": keys,
        "times": times,
    })
}
