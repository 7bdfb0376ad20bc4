//! Producers whose batches have several values, or keys of several partitions.

use tallyfold_model::{
    Attempt, BatchId, Digest, NodeId, Shard, Snapshot, TableId, WriterId, ZoneMap,
};

use super::*;
use crate::rules::{founding_layout, tests::members};

const ROWS: u32 = 200;

struct Table {
    layout: Arc<Layout>,
    homes: Homes,
}

fn layout(partitions: u32) -> Arc<Layout> {
    founding_layout(&members(3 * partitions, 3), Default::default()).unwrap().into()
}

fn key_set(values: &[i64]) -> KeySet {
    KeySet::Only(values.iter().map(|&it| ClusterKey::Number(it.into())).collect())
}

impl Table {
    fn with(partitions: u32) -> Self {
        Self { layout: layout(partitions), homes: Homes::default() }
    }

    fn place(&mut self, request: HomeRequest) -> PartitionId {
        let known = self.homes.find(&self.layout, request);
        known.or_else(|| self.homes.claim(&self.layout, request)).unwrap().partition
    }

    fn commit(&mut self, batch: &BatchId, keys: &KeySet, parts: &[(PartitionId, u32)]) {
        let mut others = Vec::from_iter(parts.iter().map(|&(partition, rows)| Commit {
            shard: Shard { table: TableId(0), partition },
            epoch: Snapshot::EMPTY,
            batch: batch.clone(),
            attempt: Attempt { writer: WriterId(1), serial: 0 },
            digest: Digest([0; 16]),
            rows,
            zone_map: ZoneMap { keys: keys.clone(), ..ZoneMap::default() },
            route: None,
        }));
        let parts = Parts { first: others.remove(0), others, beside: None };
        self.homes.count_parts((&self.layout, &ClusterVersion::at(Version::V12)), &parts);
    }

    /// Saves a batch in which the first of some values prevails, and says where.
    fn send(&mut self, producer: i64, values: &[i64], rows: u32) -> PartitionId {
        let (batch, keys) = (BatchId { producer: producer.to_string(), seq: 0 }, key_set(values));
        let request = HomeRequest::new(&batch, &keys, rows, NodeId(0));
        let home = self.place(request.mostly(&ClusterKey::Number(values[0].into())));
        self.commit(&batch, &keys, &[(home, rows)]);
        home
    }

    fn homes(&self, producers: i64) -> Vec<Option<PartitionId>> {
        (0..producers).map(|it| self.homes.of_producer(&it.to_string())).collect()
    }
}

#[test]
fn a_collector_lives_beside_its_district_whatever_else_its_batches_have() {
    let mut table = Table::with(4);
    let of_districts = Vec::from_iter((0..4).map(|it| table.send(it, &[it], ROWS)));
    for round in 0..8 {
        for producer in 4..80 {
            let values = [producer % 4, (producer + round + 1) % 4];
            assert_eq!(table.send(producer, &values, ROWS), of_districts[producer as usize % 4]);
        }
    }
    assert_eq!(table.homes.streams.size(), 80);
    assert!(!table.homes(80).contains(&None));
}

#[test]
fn a_small_batch_of_another_district_does_not_cost_a_collector_its_home() {
    let mut table = Table::with(4);
    let homes = [0, 1].map(|it| Some(table.send(it, &[it], ROWS)));
    table.send(0, &[1], 2);
    assert_eq!(table.homes(2), homes);
}

#[test]
fn the_streams_of_a_producer_move_together() {
    let mut table = Table::with(2);
    let rounds = |table: &mut Table, rounds, values: i64| {
        for producer in (0..rounds).flat_map(|_| 0..100) {
            (0..values).for_each(|nth| _ = table.send(producer, &[(producer + nth) % 10], ROWS));
        }
    };
    rounds(&mut table, 3, 1);
    rounds(&mut table, 10, 2);
    table.layout = layout(4);
    rounds(&mut table, 20, 2);
    let homes = table.homes(100);
    for partition in 0..4 {
        let count = homes.iter().filter(|&&home| home == Some(PartitionId(partition))).count();
        assert!((15..=35).contains(&count), "{homes:?}");
    }
    assert!(!homes.contains(&None));
}

#[test]
fn an_editor_whose_rows_go_everywhere_drives_nobody_from_its_home() {
    let mut table = Table::with(20);
    let editor = BatchId { producer: "editor".into(), seq: 0 };
    let parts = Vec::from_iter((0..20).map(|it| (PartitionId(it), ROWS)));
    let mut homes = BTreeSet::new();
    for _ in 0..40 {
        (0..400).for_each(|it| _ = table.send(it, &[it], ROWS));
        table.place(HomeRequest::new(&editor, &KeySet::Any, 20 * ROWS, NodeId(0)));
        table.commit(&editor, &KeySet::Any, &parts);
        homes.insert(table.homes(400));
    }
    assert_eq!(homes.len(), 1);
}
