//! The merge tree.
//!
//! No tree is planned ahead. A node that is given more pieces than its fan-in cuts them into that
//! many shares, and hands each to a worker that holds one of the share's pieces. That worker does
//! the same. Whatever a share comes back without, the node then fetches for itself, so a merger
//! that dies costs only its own share.

use std::{collections::VecDeque, pin::pin, sync::Arc};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use serde::Serialize;
use tallyfold_host::Host;
use tallyfold_model::{Code, Error, Layout, NodeId, PartitionId, Result, Shard, Snapshot};
use tallyfold_net::Request;

use crate::{
    Memory, QueryConfig,
    hedge::Hedger,
    messages::{Edge, Fold, Folded, Merge, Piece, Probe, Task},
    partial::Partial,
    plan::Plan,
};

/// How many of a share's workers are tried as its merger.
const MERGERS_TRIED: usize = 3;

/// One node's part in the trees of all questions.
#[derive(Clone)]
pub struct Tree {
    pub host: Host,
    pub hedger: Hedger,
    pub config: QueryConfig,
    pub memory: Arc<Memory>,
}

/// As much of a question as could be reached.
pub struct Gathered {
    pub partial: Partial,
    /// Why each piece that is not in the partial is not.
    pub unreached: Vec<(PartitionId, Error)>,
    /// See [`Folded::unregistered`].
    pub unregistered: Vec<PartitionId>,
    pub rows_scanned: u64,
    pub edges: Vec<Edge>,
}

/// Whether an error says that a partition is out of reach, rather than that the question must end.
/// A node that is merely busy is within reach, and is not helped by being asked again.
pub fn is_out_of_reach(error: &Error) -> bool {
    error.code.is_retryable() && error.code != Code::Overloaded
}

impl Tree {
    pub fn empty_partial(&self, plan: &Plan) -> Result<Partial> {
        Partial::empty(plan, self.config.groups_budget_bytes)
    }

    /// Merges those of `pieces` that can be reached.
    pub async fn gather(
        &self,
        plan: &Plan,
        task: &Task,
        layout: &Layout,
        pieces: &[Piece],
    ) -> Result<Gathered> {
        let mut partial = self.empty_partial(plan)?;
        let (mut unreached, mut unregistered, mut edges) = (Vec::new(), Vec::new(), Vec::new());
        let (mut rows_scanned, grant) = (0u64, self.memory.grant());
        let ask = |share| async move { (self.ask(task, layout, share).await, share) }.boxed();
        let shares = pieces.chunks(share_size(pieces.len(), self.config.fan_in));
        let mut asked: FuturesUnordered<_> = shares.map(ask).collect();
        let mut arrived = VecDeque::new();
        while let Some((reply, share)) = match arrived.pop_front() {
            None => asked.next().await,
            waiting => waiting,
        } {
            let left_out = match reply {
                Ok(reply) => {
                    let Folded { coverage, states, .. } = reply;
                    let mut merge =
                        pin!(self.host.compute(move || partial.absorb(&coverage, &states)));
                    // The other calls go on meanwhile, or a hedge that has lost would not be cancelled.
                    partial = loop {
                        tokio::select! {
                            biased;
                            merged = &mut merge => break merged?,
                            Some(next) = asked.next() => arrived.push_back(next),
                        }
                    };
                    grant.resize(partial.heap_bytes())?;
                    rows_scanned = rows_scanned.saturating_add(reply.rows_scanned);
                    unregistered.extend(reply.unregistered);
                    edges.extend(reply.below);
                    reply.left_out
                }
                Err(error) if !is_out_of_reach(&error) => return Err(error),
                Err(error) => {
                    unreached.extend((share.len() == 1).then(|| (share[0].partition, error)));
                    share.iter().map(|piece| piece.partition).collect()
                }
            };
            let alone = share.chunks(1).filter(|piece| left_out.contains(&piece[0].partition));
            asked.extend(alone.filter(|_| share.len() > 1).map(ask));
        }
        Ok(Gathered { partial, unreached, unregistered, rows_scanned, edges })
    }

    async fn ask(&self, task: &Task, layout: &Layout, share: &[Piece]) -> Result<Folded> {
        let (mut reply, edge) = if let [piece] = share {
            let shard = Shard { table: task.table, partition: piece.partition };
            let fold = Fold(task.clone(), piece.clone());
            self.ask_holder(layout, shard, piece.span.through, &fold).await?
        } else {
            let nearest =
                share.iter().filter_map(|it| self.holders(layout, it.partition).first().copied());
            let mut mergers = self.hedger.rank(layout, nearest.filter(|&n| n != self.hedger.me()));
            mergers.truncate(MERGERS_TRIED);
            self.call(&mergers, &Merge(task.clone(), share.to_vec()), Probe(None)).await?
        };
        reply.below.iter_mut().for_each(|edge| edge.level = edge.level.saturating_add(1));
        reply.below.push(edge);
        Ok(reply)
    }

    /// Asks a node that holds all of a shard through some snapshot.
    pub async fn ask_holder<R: Request>(
        &self,
        layout: &Layout,
        shard: Shard,
        through: Snapshot,
        request: &R,
    ) -> Result<(R::Reply, Edge)> {
        self.call(&self.holders(layout, shard.partition), request, Probe(Some((shard, through))))
            .await
    }

    /// A former replica gets no new batches, so it is the last resort.
    fn holders(&self, layout: &Layout, partition: PartitionId) -> Vec<NodeId> {
        let Some(partition) = layout.partitions.get(&partition) else { return Vec::new() };
        let mut holders = self.hedger.rank(layout, partition.replicas.iter().copied());
        holders.extend(&partition.leaving);
        holders
    }

    /// Asks the first of these nodes that answers.
    pub async fn call<R: Request>(
        &self,
        nodes: &[NodeId],
        request: &R,
        probe: Probe,
    ) -> Result<(R::Reply, Edge)> {
        let (parent, (child, reply)) =
            (self.hedger.me(), self.hedger.call(nodes, request, &probe).await?);
        let bytes = if child == parent { 0 } else { wire_bytes(request) + wire_bytes(&reply) };
        Ok((reply, Edge { level: 1, parent, child, bytes }))
    }
}

fn wire_bytes(message: &impl Serialize) -> u64 {
    let size = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(message, size).map_or(0, |bytes: usize| bytes as u64)
}

/// The smallest power of the fan-in that cuts the pieces into no more shares than the fan-in. Full
/// subtrees need the fewest mergers, and each merger carries its bytes once more.
fn share_size(pieces: usize, fan_in: usize) -> usize {
    let mut size = 1;
    while size * fan_in.max(2) < pieces {
        size *= fan_in.max(2);
    }
    size
}

/// How many calls deep the tree over so many pieces is.
pub fn levels(pieces: usize, fan_in: usize) -> u32 {
    share_size(pieces, fan_in).ilog(fan_in.max(2)) + 1
}

#[cfg(test)]
mod tests {
    use super::share_size;

    #[test]
    fn no_node_hears_from_more_than_its_fan_in() {
        for fan_in in [2, 3, 16] {
            for pieces in 2..2000_usize {
                let size = share_size(pieces, fan_in);
                assert!(size < pieces && pieces.div_ceil(size) <= fan_in);
            }
        }
    }
}
