//! A statement's way from the gateway's answer to its commit, as often as it takes.
//!
//! Outside a transaction, a write that has lost to a rival reads its rows again. A quick one does so under
//! the lock that its commit needs, so it cannot lose twice to those who want the same rows. A large one is
//! [redone](super::redo) key by key where it can be.

use std::time::Duration;

use tallyfold_ledger::{Lock, WriteSet};
use tallyfold_model::{Code, Error, Reason, Result};
use tallyfold_query::{Answer, Change, Outcome, QueryRequest};
use tallyfold_sql::Verb;
use tokio::time::{Instant, sleep};

use super::Writes;
use crate::{Front, ask::before};

/// A slower statement would keep batches waiting for too long.
pub(super) const LONGEST_UNDER_LOCK: Duration = Duration::from_millis(500);
/// After a refusal, the next try comes within this time.
const LONGEST_PAUSE: Duration = Duration::from_millis(20);

impl Front {
    /// Runs a statement about data, within a transaction or as one of its own.
    pub(crate) async fn run(
        &self,
        open: Option<&mut Writes>,
        request: &QueryRequest,
        deadline: Instant,
    ) -> Result<Answer> {
        let request = &QueryRequest {
            began_micros: Some(request.began_micros.clone().unwrap_or_default()),
            ..request.clone()
        };
        let Some(writes) = open else {
            return match self.gateway.run(request).await? {
                (answer, None) => Ok(answer),
                first => Box::pin(self.run_alone(first, request.clone(), deadline)).await,
            };
        };
        loop {
            let (mut answer, order) = self.gateway.run(request).await?;
            let Some(order) = order else { return Ok(answer) };
            let before = writes.clone();
            match Box::pin(self.carry_out(order, &mut answer, writes, request, deadline)).await {
                Err(ref error @ Error { code: Code::SerializationFailure, .. })
                    if request.pinned.is_none()
                        && Instant::now() < deadline
                        && is_outdated(error) =>
                {
                    *writes = before
                }
                outcome => return outcome.map(|()| answer),
            }
            self.pause().await;
        }
    }

    async fn run_alone(
        &self,
        (mut answer, mut next): Outcome,
        mut request: QueryRequest,
        deadline: Instant,
    ) -> Result<Answer> {
        request.is_looping = true;
        let mut lock = None;
        while let Some(order) = next {
            let is_keyed = answer.tables.iter().any(|it| it.is_keyed());
            let may_repeat = match &order.change {
                Change::Write(_, it) => {
                    is_keyed || it.verb != Verb::Insert || it.returning.is_some()
                }
                // If a rival changes the catalog under several statements, they begin again.
                other => matches!(other, Change::Several(_)),
            };
            let (began, mut writes) = (Instant::now(), Writes::default());
            let mut outcome =
                self.carry_out(order, &mut answer, &mut writes, &request, deadline).await;
            let (sets, is_quick) = (writes.write_sets(), began.elapsed() < LONGEST_UNDER_LOCK);
            if outcome.is_ok() && !writes.is_empty() {
                let committing =
                    self.commit_redoing(lock.take(), writes, &request, None, &mut answer);
                outcome = committing.await.map(drop);
            }
            match outcome {
                Err(ref error @ Error { code: Code::SerializationFailure, .. })
                    if (may_repeat || is_outdated(error))
                        && request.pinned.is_none()
                        && Instant::now() < deadline => {}
                outcome => return outcome.map(|()| answer),
            }
            drop(lock);
            self.pause().await;
            // Without a key, a row that has been updated is in another bucket, and may have another time.
            let widened =
                |it: WriteSet| if is_keyed { it } else { WriteSet::during(it.table, None) };
            let sets = Vec::from_iter(sets.into_iter().map(widened).filter(|_| is_quick));
            lock = before(deadline, self.wait_for_lock(sets)).await?;
            // Each try is a transaction of its own, with its own `now()`.
            (request.began_micros, request.reads) = (Some(Default::default()), Default::default());
            (answer, next) = self.gateway.run(&request).await?;
        }
        Ok(answer)
    }

    async fn wait_for_lock(&self, sets: Vec<WriteSet>) -> Result<Option<Lock>> {
        let mut request = self.locker.request();
        while !sets.is_empty() {
            match request.try_take(sets.clone()).await? {
                None => self.pause().await,
                lock => return Ok(lock),
            }
        }
        Ok(None)
    }

    /// Waits for a random time, so that rivals do not meet again.
    pub(crate) async fn pause(&self) {
        sleep(Duration::from_micros(self.host.random() % LONGEST_PAUSE.as_micros() as u64)).await;
    }
}

/// Whether a statement has failed only because the catalog or its rows changed while it was read.
fn is_outdated(error: &Error) -> bool {
    error.is(Reason::Redefined) || error.is(Reason::OvertakenWrite)
}
