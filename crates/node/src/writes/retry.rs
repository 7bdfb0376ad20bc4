//! A statement's way from the gateway's answer to its commit, as often as it takes.
//!
//! Outside a transaction, a write that has lost to a rival reads its rows again. A quick one does so under
//! the lock that its commit needs, so it cannot lose twice to those who want the same rows. A large one is
//! [redone](super::redo) key by key where it can be.

use std::time::Duration;

use tallyfold_ledger::{Lock, WriteSet};
use tallyfold_model::{Code, Error, Reason, Result};
use tallyfold_query::{Answer, QueryRequest};
use tallyfold_sql::{Verb, Write};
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
            let answer = self.gateway.ask(request.clone()).await?;
            return match has_changes(&answer) {
                true => Box::pin(self.run_alone(answer, request.clone(), deadline)).await,
                false => Ok(answer),
            };
        };
        let mut answer = match self.answer_by_kept_plan(writes, request).await? {
            Some(answer) => answer,
            None => self
                .gateway
                .ask(request.clone())
                .await
                .inspect(|it| writes.keep_plan(it, request))?,
        };
        while has_changes(&answer) {
            let (before, is_compound) = (writes.clone(), is_compound(&answer));
            match Box::pin(self.carry_out(&mut answer, writes, request, deadline)).await {
                Err(ref error @ Error { code: Code::SerializationFailure, .. })
                    if request.pinned.is_none()
                        && Instant::now() < deadline
                        && (is_outdated(error)
                            || is_compound
                                && writes.steps.applied_to(self.ledger.catalog()).is_err()) =>
                {
                    *writes = before
                }
                outcome => return outcome.map(|()| answer),
            }
            self.pause().await;
            answer = self.gateway.ask(request.clone()).await?;
        }
        Ok(answer)
    }

    async fn run_alone(
        &self,
        mut answer: Answer,
        mut request: QueryRequest,
        deadline: Instant,
    ) -> Result<Answer> {
        request.is_looping = true;
        let mut lock = None;
        while has_changes(&answer) {
            let is_keyed = answer.tables.iter().any(|it| it.is_keyed());
            let reads_again =
                |it: &Write| is_keyed || it.verb != Verb::Insert || it.returning.is_some();
            let may_repeat =
                is_compound(&answer) || answer.write.as_deref().is_some_and(reads_again);
            let (began, mut writes) = (Instant::now(), Writes::default());
            let mut outcome = self.carry_out(&mut answer, &mut writes, &request, deadline).await;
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
            answer = self.gateway.ask(request.clone()).await?;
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

/// Whether a statement stands for several. If a rival changes the catalog between those, it begins again.
fn is_compound(answer: &Answer) -> bool {
    answer.uncommitted.is_none() && !answer.parts.is_empty()
}

/// Whether the gateway has left anything for its caller to do.
fn has_changes(answer: &Answer) -> bool {
    answer.write.is_some() || answer.uncommitted.is_some() || !answer.parts.is_empty()
}

/// Whether a statement has failed only because the catalog or its rows changed while it was read.
fn is_outdated(error: &Error) -> bool {
    error.is(Reason::Redefined) || error.is(Reason::OvertakenWrite)
}
