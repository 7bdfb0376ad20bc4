//! How a node cuts its pieces into shares, each of which it asks one other node for.
//!
//! A gateway first sets apart the pieces that its own site does not have. Those of each other site go to a
//! merger there, whose replicas are all near it. So one call crosses to that site in the place of many, and
//! no reply crosses twice.

use std::collections::BTreeMap;

use tallyfold_model::{Layout, NodeId, PartitionId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Tree, probe_of};
use crate::{
    fold::identifying_column,
    messages::{Health, Piece, Privacy, Task, Wording},
    plan::Plan,
    tuning::tree::{DELTA_FAN_IN_FACTOR, FEWEST_PIECES_OF_A_SITE},
};

impl Tree {
    /// A piece whose nearest holder is in doubt goes to no merger, which would have to find that out anew.
    pub(super) fn shares(
        &self,
        plan: &Plan,
        task: &Task,
        layout: &Layout,
        pieces: &[Piece],
    ) -> Vec<Vec<Piece>> {
        let (me, fan_in) = (self.hedger.me(), self.fan_in(task));
        let is_by_site = task.origin.gateway == me
            && pieces.len() >= FEWEST_PIECES_OF_A_SITE
            && !finishes_where_it_is(plan, task);
        let (mut shares, mut rest) = (Vec::new(), Vec::new());
        let mut by_site = BTreeMap::<_, Vec<_>>::new();
        for piece in pieces.iter().cloned() {
            let needs_a_look = is_by_site || pieces.len() > fan_in;
            let nearest = needs_a_look.then(|| self.nearest_first(layout, piece.partition));
            let Some(&nearest) = nearest.as_ref().and_then(|replicas| replicas.first()) else {
                rest.push(piece);
                continue;
            };
            let is_far = is_by_site && layout.site(nearest) != layout.site(me);
            let is_in_doubt = || self.hedger.health(nearest, probe_of(task, &piece)) < Health::Slow;
            if (is_far || pieces.len() > fan_in) && shares.len() < fan_in && is_in_doubt() {
                shares.push(vec![piece]);
            } else if is_far {
                by_site.entry(layout.site(nearest)).or_default().push(piece);
            } else {
                rest.push(piece);
            }
        }
        for of_site in by_site.into_values() {
            match of_site.len() {
                ..FEWEST_PIECES_OF_A_SITE => rest.extend(of_site),
                _ => shares.push(of_site),
            }
        }
        shares.extend(rest.chunks(share_size(rest.len(), fan_in)).map(<[_]>::to_vec));
        shares
    }

    fn fan_in(&self, task: &Task) -> usize {
        let factor = if let Wording::Numbered(_) = task.fragment { DELTA_FAN_IN_FACTOR } else { 1 };
        self.config.fan_in.saturating_mul(factor)
    }

    /// A partition's replicas: in this site, in this region, and then elsewhere. Each site has an order of
    /// its own among the others, so that it keeps to one site of a region, and all of those are used.
    pub(super) fn nearest_first(&self, layout: &Layout, partition: PartitionId) -> Vec<NodeId> {
        let replicas = layout.partitions.get(&partition).map(|it| it.replicas.clone());
        let (mut replicas, me) = (replicas.unwrap_or_default(), self.hedger.me());
        let site = |node| layout.site(node).unwrap_or_default().as_bytes();
        let (here, region) = (site(me), layout.region(me));
        replicas.sort_by_cached_key(|&node| {
            let is_far = site(node) != here;
            is_far.then(|| {
                (layout.region(node) != region, xxh3_64_with_seed(site(node), xxh3_64(here)))
            })
        });
        replicas
    }
}

/// Whether it groups by something like a meter, so that a merger could only carry the groups once more.
fn finishes_where_it_is(plan: &Plan, task: &Task) -> bool {
    let (Some(groups), Privacy::Proven(proofs)) = (plan.groups(), &task.privacy) else {
        return false;
    };
    let spec = &plan.table.spec;
    let mut columns = groups.grouping.keys.iter().filter_map(|key| identifying_column(key, spec));
    columns.any(|it| Some(it) != spec.cluster_by && proofs.iter().any(|proof| proof.column == it))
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
