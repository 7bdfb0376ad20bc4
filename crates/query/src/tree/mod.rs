//! The merge tree.
//!
//! No tree is planned ahead. A node that is given more pieces than its fan-in cuts them into that
//! many `shares`, and hands each to a worker that holds one of the share's pieces. That worker does
//! the same. Whatever a share comes back without, the node then fetches for itself, so a merger
//! that dies costs only its own share.

mod replies;
mod shares;
pub mod side_share;

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use serde::Serialize;
use tallyfold_host::Host;
use tallyfold_model::{Code, Error, Layout, NodeId, PartitionId, Reason, Result, Shard, Snapshot};
use tallyfold_net::Net;
use tokio_util::sync::CancellationToken;

use self::replies::Replies;
pub use self::shares::levels;
use crate::{
    Memory, QueryConfig,
    hedge::{Hedger, Ranking},
    memory::too_many_groups,
    messages::{Edge, Fold, FoldWithStrays, Folded, Merge, Piece, Probe, Task, Wording},
    partial::Partial,
    plan::Plan,
    scheduled::Call,
    tuning::{gateway::BRIEF_BYTES, tree::MERGERS_TRIED},
};

/// One node's part in the trees of all queries.
#[derive(Clone)]
pub struct Tree {
    pub host: Host,
    pub hedger: Hedger,
    pub config: QueryConfig,
    pub memory: Arc<Memory>,
}

/// As much of a query as could be reached.
pub struct Gathered {
    pub partial: Partial,
    /// See [`Folded::notes`].
    pub notes: Vec<(PartitionId, Vec<Bytes>)>,
    /// Why each piece that is not in the partial is not.
    pub unreached: Vec<(PartitionId, Error)>,
    /// See [`Folded::unregistered`].
    pub unregistered: Vec<PartitionId>,
    /// Pieces that are known to have had no row.
    pub empty: Vec<PartitionId>,
    pub rows_scanned: u64,
    pub edges: Vec<Edge>,
}

/// Whether an error says that a partition is out of reach, rather than that the query must end.
/// A node that is merely busy is within reach, and is not helped by being asked again.
pub fn is_out_of_reach(error: &Error) -> bool {
    error.code.is_retryable() && error.code != Code::Overloaded
}

impl Tree {
    pub fn new(host: Host, net: Net, config: QueryConfig, memory: Arc<Memory>) -> Self {
        Self { hedger: Hedger::new(host.clone(), net), host, config, memory }
    }

    pub fn empty_partial(&self, plan: &Plan) -> Result<Partial> {
        Partial::empty(plan, self.config.groups_budget_bytes)
    }

    /// Merges those of `pieces` that can be reached before `cutoff` is cancelled.
    pub async fn gather(
        &self,
        plan: &Plan,
        task: &Task,
        layout: &Layout,
        pieces: &[Piece],
        cutoff: &CancellationToken,
    ) -> Result<Gathered> {
        let mut partial = self.empty_partial(plan)?;
        let shares = self.shares(plan, task, layout, pieces);
        let paced = &Self { hedger: self.hedger.paced(pieces.len()), ..self.clone() };
        let ask = |share| {
            let reply = cutoff.run_until_cancelled(paced.ask(task, layout, share));
            reply.map(move |reply| (reply.unwrap_or_else(|| Err(cut_off())), share)).boxed()
        };
        let shares = shares.iter().map(Vec::as_slice);
        let (mut replies, grant) = (Replies::new(shares, ask), Arc::new(self.memory.grant()));
        // All that have come are merged in one job. A refresh has many small replies, and on a busy
        // machine going to another thread and back for each would take far longer than merging them.
        while let Some(news) = replies.news().await? {
            let grant = grant.clone();
            // A delta has no rows in the place of states, whose expressions might cost anything.
            let is_brief = matches!(task.fragment, Wording::Numbered(_))
                && pieces.iter().all(|piece| piece.span.after > Snapshot::EMPTY)
                && news.iter().map(|(_, states)| states.len()).sum::<usize>() <= BRIEF_BYTES;
            let merge = move || {
                news.into_iter().try_fold(partial, |partial, (coverage, states)| {
                    let partial = partial.absorb(&coverage, &states)?;
                    partial.charge(&grant).map(|()| partial)
                })
            };
            let merged = replies.during(self.host.compute_unless(is_brief, merge)).await;
            // Texts that compress well may pass a worker's allowance, and still be too much to decode.
            partial = merged
                .map_err(|it| if it.is(Reason::OverLimit) { too_many_groups() } else { it })?;
        }
        Ok(replies.finish(partial))
    }

    async fn ask(&self, task: &Task, layout: &Layout, share: &[Piece]) -> Result<Folded> {
        let folded = match share {
            [piece] => self.fold(task, layout, piece).await,
            _ => self.merge(task, layout, share).await,
        };
        folded.inspect(|_| self.hedger.note_done(share.len()))
    }

    /// Hands a share to a worker that would be asked for one of its pieces anyway.
    async fn merge(&self, task: &Task, layout: &Layout, share: &[Piece]) -> Result<Folded> {
        let best = |piece: &Piece| {
            let replicas = &self.nearest_first(layout, piece.partition);
            self.hedger.rank(layout, replicas, probe_of(task, piece)).nodes.first().copied()
        };
        let others = share.iter().filter_map(best).filter(|&node| node != self.hedger.me());
        let mut mergers = self.hedger.rank(layout, &Vec::from_iter(others), Probe(None)).nodes;
        let mut listed = BTreeSet::new();
        mergers.retain(|&node| listed.len() < MERGERS_TRIED && listed.insert(node));
        let (mut merged, edge) =
            self.call(&mergers, &Merge(task.clone(), share.to_vec()), Probe(None)).await?;
        // A merger that has had its own piece folded elsewhere has found itself slow.
        if merged.below.iter().all(|below| below.child != edge.child) {
            self.hedger.note_slow(edge.child);
        }
        merged.below.iter_mut().for_each(|edge| edge.level = edge.level.saturating_add(1));
        merged.below.push(edge);
        Ok(merged)
    }

    /// A query's first fold of a piece may be a long scan, and goes to the nearest fit replica that
    /// is not busy with one; or else to the last. A later one had better stay where its memo is.
    /// The call that was answered is listed first, and then any that were declined.
    async fn fold(&self, task: &Task, layout: &Layout, piece: &Piece) -> Result<Folded> {
        let probe = probe_of(task, piece);
        let Ranking { nodes: mut holders, fit_count } =
            self.holders(layout, piece.partition, probe);
        let is_first = matches!(task.fragment, Wording::Spelled(_));
        let choices = if is_first { fit_count.max(1) } else { 1 };
        let mut declined = Vec::new();
        for left in (0..choices).rev() {
            let fold = Fold { task: task.clone(), piece: piece.clone(), may_decline: left > 0 };
            let (folded, edge) = match piece.new_strays.clone() {
                new if new.is_empty() => self.call(&holders, &fold, probe).await?,
                new => self.call(&holders, &FoldWithStrays(fold, new), probe).await?,
            };
            if let Some(folded) = folded {
                return Ok(Folded { below: [vec![edge], declined].concat(), ..folded });
            }
            declined.push(edge);
            // It goes behind the other choices.
            holders[..choices].sort_by_key(|&node| node == edge.child);
        }
        Err(Error::corrupt("a worker declined a fold that it may not"))
    }

    /// Asks a node that holds all of a shard through some snapshot.
    pub async fn ask_holder<R: Call>(
        &self,
        layout: &Layout,
        shard: Shard,
        through: Snapshot,
        request: &R,
    ) -> Result<(R::Reply, Edge)> {
        let probe = Probe(Some((shard, through)));
        self.call(&self.holders(layout, shard.partition, probe).nodes, request, probe).await
    }

    /// In the order to ask them. A former replica gets no new batches, so it is the last resort.
    fn holders(&self, layout: &Layout, partition: PartitionId, probe: Probe) -> Ranking {
        let mut holders = self.hedger.rank(layout, &self.nearest_first(layout, partition), probe);
        holders.nodes.extend(layout.partitions.get(&partition).iter().flat_map(|it| &it.leaving));
        holders
    }

    /// Asks the first of these nodes that answers.
    pub async fn call<R: Call>(
        &self,
        nodes: &[NodeId],
        request: &R,
        probe: Probe,
    ) -> Result<(R::Reply, Edge)> {
        let (parent, (child, reply)) =
            (self.hedger.me(), self.hedger.call(nodes, request, probe).await?);
        let bytes = if child == parent { 0 } else { wire_bytes(request) + wire_bytes(&reply) };
        Ok((reply, Edge { level: 1, parent, child, bytes }))
    }
}

pub fn cut_off() -> Error {
    Error::new(Code::Timeout, "it was not waited for").because(Reason::NotAwaited)
}

fn probe_of(task: &Task, piece: &Piece) -> Probe {
    Probe(Some((Shard { table: task.table, partition: piece.partition }, piece.span.through)))
}

pub fn wire_bytes(message: &impl Serialize) -> u64 {
    let size = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(message, size).map_or(0, |bytes: usize| bytes as u64)
}
