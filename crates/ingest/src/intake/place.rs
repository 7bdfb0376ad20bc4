//! Which partition a batch goes to. Only ever a hint: no answer rests on it.
//!
//! Each partition draws a lot for the producer, and the highest wins (rendezvous hashing). All
//! gateways agree without a word, a new partition takes only its share of the producers, and the
//! second-highest lot says where to go while the winner is out of reach.

use std::cmp::Reverse;

use tallyfold_model::{BatchId, Layout, Partition, PartitionId, Placement};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The best partition among those with the least `handicap`.
pub fn place<'a, H: Ord>(
    layout: &'a Layout,
    placement: Placement,
    batch: &BatchId,
    handicap: impl Fn(PartitionId, &Partition) -> H,
) -> Option<(PartitionId, &'a Partition)> {
    let seed = match placement {
        Placement::Packed => 0,
        Placement::Scattered => batch.seq,
    };
    let key = xxh3_64_with_seed(batch.producer.as_bytes(), seed);
    let lot = |id: PartitionId| xxh3_64_with_seed(&key.to_le_bytes(), id.0.into());
    let partitions = layout.partitions.iter().map(|(&id, partition)| (id, partition));
    partitions.min_by_key(|&(id, partition)| (handicap(id, partition), Reverse(lot(id))))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn placed(partitions: u32, placement: Placement, producer: u32, seq: u64) -> u32 {
        let partition = Partition { epoch: Default::default(), replicas: vec![], leaving: vec![] };
        let partitions = (0..partitions).map(|id| (PartitionId(id), partition.clone())).collect();
        let layout = Layout { partitions, ..Layout::default() };
        let batch = BatchId { producer: format!("c{producer}"), seq };
        place(&layout, placement, &batch, |_, _| ()).unwrap().0.0
    }

    #[test]
    fn a_producer_sticks_unless_the_table_is_scattered() {
        let reached = |placement| (0..100).map(move |seq| placed(8, placement, 1, seq));
        assert_eq!(reached(Placement::Packed).collect::<BTreeSet<_>>().len(), 1);
        assert_eq!(reached(Placement::Scattered).collect::<BTreeSet<_>>().len(), 8);
    }

    #[test]
    fn a_new_partition_takes_its_share_and_nothing_else_moves() {
        let among = |partitions, producer| placed(partitions, Placement::Packed, producer, 0);
        let moved: Vec<_> = (0..1800).filter(|&it| among(8, it) != among(9, it)).collect();
        assert!((160..240).contains(&moved.len()), "{}", moved.len());
        assert!(moved.iter().all(|&producer| among(9, producer) == 8));
    }
}
