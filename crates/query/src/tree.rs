//! The merge tree.
//!
//! No tree is planned ahead. A node that is given more pieces than its fan-in cuts them into that
//! many shares, and hands each to a worker that holds one of the share's pieces. That worker does
//! the same. Whatever a share comes back without, the node then fetches for itself, so a merger
//! that dies costs only its own share.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use serde::Serialize;
use tallyfold_host::Host;
use tallyfold_model::{Code, Error, Layout, NodeId, PartitionId, Result, Shard};
use tallyfold_net::Request;

use crate::{
    QueryConfig,
    hedge::Hedger,
    messages::{Fold, Folded, Merge, Piece, Probe},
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
}

/// As much of a question as could be reached.
pub struct Gathered {
    pub partial: Partial,
    /// Why each piece that is not in the partial is not.
    pub unreached: Vec<(PartitionId, Error)>,
    pub bytes_moved: u64,
}

impl Gathered {
    pub fn nothing(plan: &Arc<Plan>) -> Result<Self> {
        Ok(Self { partial: Partial::empty(plan)?, unreached: Vec::new(), bytes_moved: 0 })
    }
}

impl Tree {
    /// Merges those of `pieces` that can be reached into what has been gathered so far.
    pub async fn gather(
        &self,
        plan: &Arc<Plan>,
        layout: &Layout,
        pieces: &[Piece],
        so_far: Gathered,
    ) -> Result<Gathered> {
        let Gathered { mut partial, mut unreached, mut bytes_moved } = so_far;
        let ask = |share: Vec<Piece>| {
            async move { (self.ask(plan, layout, &share).await, share) }.boxed()
        };
        let shares = pieces.chunks(share_size(pieces.len(), self.config.fan_in));
        let mut asked: FuturesUnordered<_> = shares.map(<[Piece]>::to_vec).map(ask).collect();
        while let Some((reply, share)) = asked.next().await {
            match reply {
                Ok(Folded { coverage, states, bytes_below }) => {
                    bytes_moved = bytes_moved.saturating_add(bytes_below);
                    let plan = plan.clone();
                    let merge = move || partial.merge(Partial::decode(&plan, coverage, &states)?);
                    partial = self.host.compute(merge).await?;
                    self.config.check_groups(partial.heap_bytes())?;
                }
                Err(error) if !error.code.is_retryable() || error.code == Code::Overloaded => {
                    return Err(error);
                }
                Err(error) if share.len() == 1 => unreached.push((share[0].partition, error)),
                Err(_) => {}
            }
            if share.len() > 1 {
                let left_out = share.iter().filter(|piece| !piece.is_in(partial.coverage()));
                asked.extend(left_out.map(|piece| ask(vec![*piece])));
            }
        }
        Ok(Gathered { partial, unreached, bytes_moved })
    }

    async fn ask(&self, plan: &Plan, layout: &Layout, share: &[Piece]) -> Result<Folded> {
        let fragment = plan.encoded.clone();
        let holders = |piece: &Piece| {
            let partition = layout.partitions.get(&piece.partition);
            self.hedger.rank(layout, partition.into_iter().flat_map(|p| p.holders()))
        };
        if let [piece] = *share {
            let shard = Shard { table: plan.table.id, partition: piece.partition };
            let probe = Probe(Some((shard, piece.through)));
            return self.call(&holders(&piece), &Fold { shard, piece, fragment }, &probe).await;
        }
        let nearest = share.iter().filter_map(|piece| holders(piece).first().copied());
        let mut mergers = self.hedger.rank(layout, nearest.filter(|&n| n != self.hedger.me()));
        mergers.truncate(MERGERS_TRIED);
        self.call(&mergers, &Merge { pieces: share.to_vec(), fragment }, &Probe(None)).await
    }

    /// Makes a hedged call, and adds its own bytes to those that were moved below it.
    async fn call<R>(&self, nodes: &[NodeId], request: &R, probe: &Probe) -> Result<Folded>
    where
        R: Request<Reply = Folded>,
    {
        let (node, mut reply) = self.hedger.call(nodes, request, probe).await?;
        if node != self.hedger.me() {
            reply.bytes_below =
                reply.bytes_below.saturating_add(wire_bytes(request) + wire_bytes(&reply));
        }
        Ok(reply)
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
