//! Carries out the [`Signal`]s of a query about the system: it stops statements, and takes advisory locks.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, StringArray},
    compute::concat_batches,
    datatypes::{DataType, Int64Type},
};
use futures::{TryStreamExt, future::join, stream::BoxStream};
use tallyfold_model::{Code, Error, Result, Right};
use tallyfold_query::QueryRequest;
use tallyfold_sql::{Action, Signal, batch_bytes, unnamed_rows};
use tokio::time::{sleep, timeout};

use crate::{Front, Writes, activity::Viewer, system::bug};

/// The rows of a query with signals are all held at once.
const MOST_BYTES: usize = 4 << 20;
/// A client waits no longer for the release of its locks, so that it can roll back during an outage.
const LONGEST_RELEASE: Duration = Duration::from_secs(10);
/// A statement that was cancelled or has timed out still waits so long, which is enough while all is well.
const SHORTEST_RELEASE: Duration = Duration::from_secs(1);

/// The process id of a session, and its open transaction.
pub(crate) type Holder<'a> = Option<(i32, &'a mut Writes)>;

/// The type of a signal's outcomes. An empty text stands for PostgreSQL's `void`.
pub(crate) fn outcome_type(signal: &Signal) -> DataType {
    match signal.action {
        _ if signal.is_counted => DataType::Int64,
        Action::Lock => DataType::Utf8,
        Action::Cancel | Action::Terminate | Action::TryLock => DataType::Boolean,
    }
}

/// All the rows of a query that has signals.
pub(crate) async fn read_targets(
    mut rows: BoxStream<'static, Result<RecordBatch>>,
) -> Result<Vec<RecordBatch>> {
    let (mut batches, mut bytes) = (Vec::new(), 0);
    while let Some(batch) = rows.try_next().await? {
        bytes += batch_bytes(&batch);
        if bytes > MOST_BYTES {
            return Err(Error::new(
                Code::TooLarge,
                "too many rows for a query that stops statements or takes locks",
            ));
        }
        batches.push(batch);
    }
    Ok(batches)
}

impl Front {
    /// Waits until others can take the advisory locks that a session has just let go, or its statement has `ended`.
    /// If the ledger is out of reach, they are released once it is back.
    pub async fn await_unlocks(&self, pid: i32, ended: impl Future) {
        if !self.advisory_locks.has_new_releases(pid) {
            return;
        }
        tokio::select! {
            biased;
            _ = timeout(LONGEST_RELEASE, self.advisory_locks.released(pid)) => {}
            _ = join(ended, sleep(SHORTEST_RELEASE)) => {}
            _ = self.ledger.isolated() => {}
        }
    }

    /// Acts on the numbers in each signal's column, and puts the outcomes in their place.
    pub(crate) async fn send_signals(
        &self,
        request: &QueryRequest,
        mut holder: Holder<'_>,
        signals: &[Signal],
        batches: Vec<RecordBatch>,
    ) -> Result<Option<RecordBatch>> {
        let count =
            |outcomes: usize| unnamed_rows(vec![Arc::new(Int64Array::from(vec![outcomes as i64]))]);
        let is_counted = signals.iter().any(|signal| signal.is_counted);
        let Some(schema) = batches.first().map(RecordBatch::schema) else {
            return is_counted.then(|| count(0)).transpose();
        };
        let mut columns = concat_batches(&schema, &batches).map_err(bug)?.columns().to_vec();
        for &Signal { column, action, .. } in signals {
            let numbers =
                columns[column].as_primitive_opt::<Int64Type>().ok_or_else(Error::met_a_bug)?;
            columns[column] = match action {
                Action::Cancel | Action::Terminate => {
                    self.stop(request, numbers, action == Action::Terminate).await
                }
                Action::Lock | Action::TryLock => {
                    self.lock(request, &mut holder, numbers, action == Action::Lock).await?
                }
            };
        }
        if is_counted {
            return count(columns[0].len() - columns[0].null_count()).map(Some);
        }
        let named =
            schema.fields().iter().zip(columns).map(|(field, values)| (field.name(), values, true));
        RecordBatch::try_from_iter_with_nullable(named).map(Some).map_err(bug)
    }

    /// Gives whether each process id was found.
    async fn stop(&self, request: &QueryRequest, pids: &Int64Array, terminates: bool) -> ArrayRef {
        let wanted = BTreeSet::from_iter(pids.iter().flatten().map(|pid| pid as i32));
        let found = Viewer::of(request).signal(&self.net, &self.ledger, wanted, terminates).await;
        Arc::new(BooleanArray::from_unary(pids, |pid| found.contains(&(pid as i32))))
    }

    async fn lock(
        &self,
        request: &QueryRequest,
        holder: &mut Holder<'_>,
        keys: &Int64Array,
        waits: bool,
    ) -> Result<ArrayRef> {
        request.rights.require_somewhere(Right::Write)?;
        let alone = || {
            Error::new(
                Code::Unsupported,
                "an advisory lock needs a connection to the PostgreSQL port",
            )
        };
        let (pid, writes) = holder.as_mut().ok_or_else(alone)?;
        // A lock that has just been let go must not look taken.
        self.advisory_locks.released(*pid).await;
        self.ledger.newest().await?;
        for key in Vec::from_iter(keys.iter().flatten()) {
            if !writes.holds_lock(key)
                && let Some(lock) = self.advisory_locks.take(*pid, key, waits).await?
            {
                writes.hold_lock(key, lock)?;
            }
        }
        Ok(match waits {
            true => Arc::new(StringArray::from_iter(keys.iter().map(|key| key.map(|_| "")))),
            false => Arc::new(BooleanArray::from_unary(keys, |key| writes.holds_lock(key))),
        })
    }
}
