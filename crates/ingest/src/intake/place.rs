//! Which partition a try at a batch goes to. Only ever a hint: no answer rests on it.
//!
//! It goes to the home that the ledger gave its producer. While that is out of reach or full, each other
//! partition of its region draws a lot for the producer and the highest wins, so the stray batches of one producer
//! stay together and those of many are spread. A batch of a scattered table has no home, and lots
//! are drawn for it alone.

use std::cmp::Reverse;

use tallyfold_model::{BatchId, Layout, NodeId, Partition, PartitionId, Space, TableId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The best partition among those with the least `handicap`. It lies in the region of the home, or else
/// in that of the node `entry`, if there is one and that has any. No handicap is less than the default.
pub fn place<'a, H: Ord + Default>(
    layout: &'a Layout,
    entry: Option<NodeId>,
    home: Option<PartitionId>,
    batch: &BatchId,
    handicap: impl Fn(PartitionId, &Partition) -> H,
) -> Option<(PartitionId, &'a Partition)> {
    let at_home = home.and_then(|home| Some((home, layout.partitions.get(&home)?)));
    if at_home.is_some_and(|(id, it)| handicap(id, it) == H::default() && it.space != Space::Full) {
        return at_home;
    }
    let key = xxh3_64_with_seed(batch.producer.as_bytes(), home.map_or(batch.seq, |_| 0));
    let lot =
        |id: PartitionId| (Some(id) == home, xxh3_64_with_seed(&key.to_le_bytes(), id.0.into()));
    let rank = |&(id, partition): &(_, &Partition)| {
        (handicap(id, partition), partition.space == Space::Full, Reverse(lot(id)))
    };
    let of_home = at_home.map(|(_, partition)| layout.region_of(partition));
    let region = of_home.or(entry.and_then(|it| layout.region(it)));
    let all = layout.partitions.iter().map(|(&id, partition)| (id, partition));
    region.and_then(|it| layout.partitions_in(it).min_by_key(rank)).or_else(|| all.min_by_key(rank))
}

/// All the partitions with the least `handicap`, in an order that each table draws for itself.
pub fn spread<H: Ord>(
    layout: &Layout,
    table: TableId,
    handicap: impl Fn(&Partition) -> H,
) -> Vec<PartitionId> {
    let handicap = |it: &Partition| (handicap(it), it.space == Space::Full);
    let least = layout.partitions.values().map(handicap).min();
    let best = layout.partitions.iter().filter(|(_, it)| Some(handicap(it)) <= least);
    let mut best = Vec::from_iter(best.map(|(&id, _)| id));
    best.sort_by_key(|id| xxh3_64_with_seed(&table.0.to_le_bytes(), id.0.into()));
    best
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The partitions, of eight, that 100 batches of each producer reach while partition 0 is down.
    fn reached(home: Option<u32>, producers: u32) -> BTreeSet<u32> {
        let partition = Partition::default();
        let partitions = (0..8).map(|id| (PartitionId(id), partition.clone())).collect();
        let layout = Layout { partitions, ..Layout::default() };
        let placed = |turn: u32| {
            let batch = BatchId { producer: format!("c{}", turn / 100), seq: turn.into() };
            place(&layout, None, home.map(PartitionId), &batch, |id, _| id.0 == 0).unwrap().0.0
        };
        (0..100 * producers).map(placed).collect()
    }

    #[test]
    fn a_batch_goes_home_or_if_it_has_none_anywhere() {
        assert_eq!(reached(Some(3), 50), [3].into());
        assert_eq!(reached(None, 1), (1..8).collect());
    }

    #[test]
    fn a_home_that_is_down_sends_each_producer_to_one_other_partition() {
        assert_eq!(reached(Some(0), 1).len(), 1);
        assert_eq!(reached(Some(0), 50), (1..8).collect());
    }
}
