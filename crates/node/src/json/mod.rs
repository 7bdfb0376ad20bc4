//! An answer as JSON, written piece by piece.
//!
//! The rows come before the closing fields, and those are written only once the rows have ended
//! well. An answer that breaks off is therefore never valid JSON.

pub(crate) mod value;

use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use serde_json::{Value, json};
use tallyfold_ledger::{Epoch, Lost};
use tallyfold_model::{
    Amount, ClusterKey, ColumnType, Entry, Extent, KeySet, Loss, PartitionId, Result, Snapshot,
    Table,
};
use tallyfold_query::{Answer, Edge, Missing, Stats};
use tallyfold_sql::{Accuracy, OutputColumn};
use tallyfold_summary::Bound;
use tokio::time::Instant;

use crate::{in_pieces, written};

/// The pieces of an answer's JSON. `asked` is when its question arrived, and `trace` adds the tree.
pub fn answer(
    answer: Answer,
    asked: Instant,
    trace: bool,
) -> impl Stream<Item = Result<Vec<u8>>> + Send {
    let Answer { columns, rows, snapshot, missing, tables, session, stats, .. } = answer;
    let columns = Value::from_iter(columns.iter().map(column));
    let opening = format!(r#"{{"columns":{columns},"rows":["#);
    let pieces = in_pieces(rows);
    let rows = pieces.enumerate().then(async |(nth, rows): (_, Result<_>)| {
        written(&rows?, |rows| value::rows(rows, nth == 0)).await
    });
    let closing = async move {
        let mut rest = json!({
            "snapshot": snapshot,
            "complete": missing.is_empty(),
            "missing": Value::from_iter(missing.iter().map(gap)),
            "session": session,
            "query_id": stats.query().to_string(),
            "stats": costs(&stats, asked, trace),
        });
        if let given_up @ [_, ..] = &given_up(&tables, snapshot)[..] {
            rest["given_up"] = given_up.into();
        }
        Ok(format!("],{}\n", &rest.to_string()[1..]).into_bytes())
    };
    let all = stream::iter([Ok(opening.into_bytes())]).chain(rows).chain(stream::once(closing));
    all.scan(true, |going_well, piece| {
        let was_going_well = std::mem::replace(going_well, piece.is_ok());
        std::future::ready(was_going_well.then_some(piece))
    })
}

/// What an answer has cost since it was `asked`.
pub fn costs(stats: &Stats, asked: Instant, trace: bool) -> Value {
    let mut costs = json!({
        "bytes_moved": stats.bytes_moved(),
        "elapsed_ms": asked.elapsed().as_micros() as f64 / 1000.0,
        "rows_scanned": stats.rows_scanned(),
        "rows_covered": stats.rows_covered(),
        "row_bytes": stats.row_bytes(),
    });
    let edge = |Edge { level, parent, child, bytes }| json!({"level": level, "parent": parent.to_string(), "child": child.to_string(), "bytes": bytes});
    if trace {
        costs["tree"] = stats.tree().into_iter().map(edge).collect();
    }
    costs
}

pub(crate) fn column(column: &OutputColumn) -> Value {
    let mut described = json!({"name": column.name, "type": column.type_name(), "exact": false});
    match column.bound {
        Accuracy::Exact => described["exact"] = true.into(),
        Accuracy::Derived => described["bound"] = json!({"kind": "derived"}),
        Accuracy::Within(bound) => {
            let (kind, epsilon, confidence) = match bound {
                Bound::Relative { epsilon, confidence } => ("relative", epsilon, confidence),
                Bound::Rank { epsilon, confidence } => ("rank", epsilon, confidence),
                Bound::Frequency { epsilon, confidence } => ("frequency", epsilon, confidence),
            };
            described["bound"] =
                json!({"kind": kind, "epsilon": epsilon, "confidence": confidence});
        }
    }
    described
}

pub(crate) fn gap(missing: &Missing) -> Value {
    let amount = Amount { batches: missing.batches, rows: missing.rows };
    let mut gap = outline(&missing.table, missing.partition, amount, &missing.extent);
    gap["after"] = json!(missing.after);
    gap
}

/// What a snapshot does without of some tables, and would otherwise still hold.
pub(crate) fn given_up(tables: &[Arc<Table>], snapshot: Snapshot) -> Vec<Value> {
    let losses = tables.iter().flat_map(|table| table.losses.iter().map(move |loss| (table, loss)));
    let felt =
        losses.filter(|(table, it)| it.snapshot <= snapshot && it.amount(table.floor).batches > 0);
    let describe = |(table, loss): (&Arc<Table>, &Arc<Loss>)| {
        let mut described = outline(table, loss.partition, loss.amount(table.floor), &loss.extent);
        described["snapshot"] = json!(loss.snapshot);
        described
    };
    felt.map(describe).collect()
}

/// The batches of a partition that could be given up.
pub fn lost(table: &Table, Lost { loss, entries, unlisted }: &Lost) -> Value {
    let batch = |Entry { batch, rows, snapshot, .. }: &Entry| json!({"producer": batch.producer, "seq": batch.seq, "rows": rows, "snapshot": snapshot});
    let epoch = |Epoch { span, batches, .. }: &Epoch| json!({"after": span.after, "through": span.through, "batches": batches});
    let mut described = outline(table, loss.partition, loss.amount(table.floor), &loss.extent);
    described["listed"] = entries.iter().map(batch).collect();
    described["unlisted"] = unlisted.iter().map(epoch).collect();
    described
}

/// `cluster_by` is null if the values are too many to list, and `times` if there are none.
fn outline(table: &Table, partition: PartitionId, amount: Amount, extent: &Extent) -> Value {
    let spec = &table.spec;
    let keys = match (&extent.keys, spec.cluster_by) {
        (KeySet::Only(keys), Some(at)) => {
            keys.iter().map(|key| value::key(key, spec.columns[at].column_type)).collect()
        }
        _ => Value::Null,
    };
    let time = |micros: i64| value::key(&ClusterKey::Number(micros.into()), ColumnType::Timestamp);
    let times = extent.times.map(|it| json!({"first": time(it.first), "last": time(it.last)}));
    json!({
        "table": spec.name,
        "partition": partition,
        "batches": amount.batches,
        "rows": amount.rows,
        "cluster_by": keys,
        "times": times,
    })
}
