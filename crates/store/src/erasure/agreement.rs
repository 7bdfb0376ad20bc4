//! Two replicas agree on what an erasure leaves of each batch, before either deletes a row.
//!
//! Once the earlier rows are gone, nothing could show that a fault had taken too many, too few, or had
//! changed one. So a peer makes the same [plan](super::plan) from its own disk, at the same time:
//!
//! ```text
//! replica ── Begin(span, erasing) ──▶ peer      both read their rows
//! replica ── Compare(hash) ─────────▶ peer      Working | Same | Other(its whole outcome)
//! ```
//!
//! Usually that one hash is all that travels. It differs if one side lacks a batch, or has expired it
//! sooner, and the batches are then compared one by one. A batch of which a peer makes something else is
//! not trimmed unless another peer agrees. One that no peer within reach holds is planned a second time
//! on this node, as is everything on a sole replica. If there are peers and none answers, the erasure waits.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Error, NodeId, Result, Shard, Snapshot, Span};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use super::plan::{Outcome, OutcomeHash, TrimPlan, TrimPlanner};
use crate::{
    batch::Position,
    folder::Folder,
    peers::{Peers, SharedPeers},
    shard::LocalShard,
};

/// How long a peer holds a request while its own plan is unfinished.
const HOLD: Duration = Duration::from_secs(1);
/// A peer that has not finished by then may have a disk that hangs, and another is asked.
const PATIENCE: Duration = Duration::from_secs(600);

/// Asks a peer what the removals through a snapshot leave of the batches of a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrimCheck {
    subject: Subject,
    step: Step,
}

impl TrimCheck {
    pub(crate) fn shard(&self) -> Shard {
        self.subject.shard
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Subject {
    shard: Shard,
    span: Span,
    erasing: Snapshot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Step {
    Begin,
    Compare(OutcomeHash),
}

/// The reply to a [`TrimCheck`].
#[derive(Debug, Serialize, Deserialize)]
pub enum TrimVerdict {
    /// The peer is still reading its rows.
    Working,
    /// It has the same batches, and makes the same of each.
    Same,
    /// It has this outcome instead.
    Other(Outcome),
}

/// The plans that a shard is making for its peers, at most one for each.
#[derive(Default)]
pub struct PlansForPeers(Mutex<BTreeMap<NodeId, (Subject, PendingOutcome)>>);

type PendingOutcome = oneshot::Receiver<Result<Outcome>>;

impl PlansForPeers {
    /// Takes one step in the check of another holder's erasure.
    pub async fn check(
        &self,
        shard: &Arc<LocalShard>,
        peer: NodeId,
        check: TrimCheck,
    ) -> Result<TrimVerdict> {
        let TrimCheck { subject, step } = check;
        let Self(plans) = self;
        let Step::Compare(theirs) = step else {
            let planner = TrimPlanner::new(shard, subject.span, subject.erasing)?;
            let plan = async move { Ok(planner.plan().await?.outcome.undated()) };
            plans.lock().insert(peer, (subject, in_background(&shard.folder, plan)));
            return Ok(TrimVerdict::Working);
        };
        let not_begun = || Error::unavailable("that check of an erasure has not begun here");
        let begun = plans.lock().remove(&peer).filter(|(begun, _)| *begun == subject);
        let (_, mut pending) = begun.ok_or_else(not_begun)?;
        let Ok(ours) = timeout(HOLD, &mut pending).await else {
            plans.lock().entry(peer).or_insert((subject, pending));
            return Ok(TrimVerdict::Working);
        };
        let ours = ours.map_err(|_| not_begun())??;
        Ok(if ours.hash() == theirs { TrimVerdict::Same } else { TrimVerdict::Other(ours) })
    }
}

/// Plans the trimming of a span, and fails unless a second plan bears out every batch.
pub async fn agreed_plan(
    local: Arc<LocalShard>,
    peers: SharedPeers,
    span: Span,
) -> Result<TrimPlan> {
    let (shard, erasing) = (local.folder.shard, local.folder.shard_state.lock().erasure().erasing);
    let subject = Subject { shard, span, erasing };
    let planner = TrimPlanner::new(&local, span, erasing)?;
    let peers = peers.get().into_iter();
    let peers =
        peers.flat_map(|all| all.of(shard).into_iter().map(|id| Peer { all: &**all, id, subject }));
    let peers = Vec::from_iter(peers);

    let mut tally = None;
    for peer in &peers {
        // No row is read here until somebody has agreed to check the result.
        if peer.ask(Step::Begin).await.is_err() {
            continue;
        }
        let tally = match &mut tally {
            Some(tally) => tally,
            None => tally.insert(Tally::of(planner.plan().await?)),
        };
        match peer.compare(tally.plan.outcome.undated().hash()).await {
            Ok(TrimVerdict::Same) => tally.unconfirmed.0.clear(),
            Ok(TrimVerdict::Other(theirs)) => tally.compare(&theirs),
            Ok(TrimVerdict::Working) | Err(_) => continue,
        }
        tally.has_reply = true;
        if tally.unconfirmed.0.is_empty() {
            break;
        }
    }
    let mut tally = match tally.filter(|tally| tally.has_reply) {
        Some(tally) => tally,
        None if peers.is_empty() => Tally::of(planner.plan().await?),
        None => return Err(Error::unavailable("no other holder can check an erasure for now")),
    };
    if !tally.unconfirmed.0.is_empty() && !tally.is_contradicted() {
        tally.compare(&planner.plan().await?.outcome.undated());
    }
    match tally.unconfirmed.0.first_key_value() {
        None => Ok(tally.plan),
        Some(((snapshot, _), _)) => Err(Error::corrupt(format!(
            "two plans differ about what an erasure leaves of a batch of snapshot {snapshot}"
        ))),
    }
}

/// One other holder, which is asked about one subject.
struct Peer<'a> {
    all: &'a dyn Peers,
    id: NodeId,
    subject: Subject,
}

impl Peer<'_> {
    async fn ask(&self, step: Step) -> Result<TrimVerdict> {
        self.all.ask(self.id, TrimCheck { subject: self.subject, step }).await
    }

    async fn compare(&self, ours: OutcomeHash) -> Result<TrimVerdict> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.ask(Step::Compare(ours)).await? {
                TrimVerdict::Working if Instant::now() < deadline => {}
                verdict => return Ok(verdict),
            }
        }
    }
}

/// What other plans have said of this replica's.
struct Tally {
    plan: TrimPlan,
    /// The batches that no other plan has borne out yet.
    unconfirmed: Outcome,
    /// The batches of which some plan has made something else.
    contradicted: Vec<Position>,
    has_reply: bool,
}

impl Tally {
    fn of(plan: TrimPlan) -> Self {
        Self {
            unconfirmed: plan.outcome.undated(),
            plan,
            contradicted: Vec::new(),
            has_reply: false,
        }
    }

    fn compare(&mut self, other: &Outcome) {
        self.unconfirmed.0.retain(|position, ours| {
            let theirs = other.0.get(position);
            self.contradicted.extend(theirs.filter(|&theirs| theirs != ours).and(Some(*position)));
            theirs != Some(ours)
        });
    }

    fn is_contradicted(&self) -> bool {
        self.contradicted.iter().any(|position| self.unconfirmed.0.contains_key(position))
    }
}

/// Runs some work on a task of its own, for as long as the receiver of its result is kept.
pub fn in_background<T: Send + 'static>(
    folder: &Folder,
    work: impl Future<Output = T> + Send + 'static,
) -> oneshot::Receiver<T> {
    let (mut sender, receiver) = oneshot::channel();
    folder.context.host.spawn(async move {
        tokio::select! {
            biased;
            () = sender.closed() => {}
            result = work => drop(sender.send(result)),
        }
    });
    receiver
}
