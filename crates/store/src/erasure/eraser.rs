//! Takes a shard through a pass, one [`Step`] at a time.
//!
//! A step is planned in the background, so a slow peer keeps the shard from no flush. The plan is carried
//! out by the shard's maintenance task.

use std::{sync::Arc, time::Duration};

use tallyfold_model::{Error, Result, Snapshot, Span};
use tokio::{sync::oneshot, time::timeout};

use super::{
    agreement::{agreed_plan, in_background},
    plan::TrimPlan,
};
use crate::{log::LogCopy, peers::SharedPeers, shard::LocalShard, shard_state::Step};

/// How long maintenance waits for a plan, before it sees to its other work.
const PLAN_WAIT: Duration = Duration::from_secs(1);

/// An agreed plan that a compaction of its span is to carry out.
pub struct Trimming {
    pub span: Span,
    pub plan: TrimPlan,
}

pub struct Eraser {
    shard: Arc<LocalShard>,
    peers: SharedPeers,
    planning: Option<Planning>,
}

struct Planning {
    step: Step,
    /// How [clean](crate::Erasure::clean) the shard was. The plan is void once that has changed.
    clean: Snapshot,
    plan: oneshot::Receiver<Result<TrimPlan>>,
}

impl Eraser {
    pub fn new(shard: Arc<LocalShard>, peers: SharedPeers) -> Self {
        Self { shard, peers, planning: None }
    }

    /// Takes steps until one needs a compaction or is slow, or none is left.
    pub async fn advance(&mut self) -> Result<Option<Trimming>> {
        let folder = &self.shard.folder;
        while let Some(mut planning) = self.planning.take().or_else(|| self.plan_next()) {
            let Ok(plan) = timeout(PLAN_WAIT, &mut planning.plan).await else {
                self.planning = Some(planning);
                break;
            };
            let plan = plan.map_err(|_| folder.overtaken())??;
            let Planning { step, clean, .. } = planning;
            if folder.shard_state.lock().erasure().clean != clean {
                continue;
            }
            match step {
                Step::Search(segment)
                    if plan.remainders.is_empty()
                        && folder.shard_state.lock().counts_all_of(&segment) =>
                {
                    folder.shard_state.lock().note_vetted(&segment);
                }
                Step::Search(_) | Step::Flush(_) => {
                    return Ok(Some(Trimming { span: step.span(), plan }));
                }
                Step::TrimLog(span) => {
                    self.shard.io(move |shard| trim_log(shard, span, &plan, clean)).await?;
                }
            }
        }
        Ok(None)
    }

    fn plan_next(&self) -> Option<Planning> {
        let folder = &self.shard.folder;
        let mut state = folder.shard_state.lock();
        let step = state.next_erasure_step().filter(|_| !folder.removed.is_cancelled())?;
        let plan =
            in_background(folder, agreed_plan(self.shard.clone(), self.peers.clone(), step.span()));
        Some(Planning { step, clean: state.erasure().clean, plan })
    }
}

/// Puts trimmed copies in the place of those that the log has of a span.
fn trim_log(shard: &LocalShard, span: Span, plan: &TrimPlan, clean: Snapshot) -> Result<()> {
    let LocalShard { folder, wal, .. } = shard;
    let state = folder.shard_state.lock();
    if state.erasure().clean != clean {
        return Ok(());
    }
    let held = Vec::from_iter(state.loose(span).filter_map(|(batch, place)| {
        let planned = plan.outcome.0.get(&batch.id.position())?.clone();
        Some((batch.clone(), state.copy_name(&batch.id), place?.clone(), planned))
    }));
    drop(state);
    for (batch, name, place, planned) in held {
        let original = wal.read_committed(&batch, &place)?;
        if original.trimmed != planned {
            let copy = plan.apply(&batch, &original.bytes)?;
            if !folder.is_right(&batch, &copy)? {
                return Err(Error::corrupt("a trimmed batch does not have its agreed digest"));
            }
            wal.append(&[LogCopy { name, copy }])?;
            folder.shard_state.lock().rewrites_ordered += 1;
        }
        folder.shard_state.lock().note_trimmed(&batch);
    }
    Ok(())
}
