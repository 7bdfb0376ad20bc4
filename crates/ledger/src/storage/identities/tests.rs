//! The filter never misses an identity, whenever it is folded, and keeps to its budget of bytes.

use std::sync::Arc;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tallyfold_host::{Host, MemoryMachine};
use tallyfold_model::*;

use super::{FOLDED_FOR_EACH_NEW, Identities};
use crate::{
    Storage,
    rules::Record,
    storage::{Index, Writes, index},
};

const TABLE: TableId = TableId(3);

struct Filter {
    index: Arc<dyn Index>,
    added: Vec<(PartitionId, Record)>,
}

impl Filter {
    fn new() -> Self {
        let host = Host::new(MemoryMachine::new(0));
        Self {
            index: index::open(&Storage::Plain, &host, "index".into()).unwrap(),
            added: Vec::new(),
        }
    }

    fn identities(&self) -> Identities<'_> {
        Identities { index: &*self.index, table: TABLE }
    }

    /// Enters an epoch of batches, each with a snapshot of its own, and folds as a sweep would.
    fn seal(&mut self, partition: u32, batches: impl Iterator<Item = (u32, u64)>) {
        let first = self.added.len();
        let partition = PartitionId(partition);
        for (producer, seq) in batches {
            let entry = Entry {
                batch: BatchId { producer: format!("p{producer}"), seq },
                snapshot: Snapshot(self.added.len() as u64 + 1),
                attempt: Attempt { writer: WriterId(1), serial: 0 },
                digest: Digest::default(),
                rows: 1,
                zone_map: ZoneMap::default(),
                part: None,
            };
            self.added.push((partition, Record { entry, batches: 0, rows: 0 }));
        }
        let mut writes = Writes::new();
        let records = self.added[first..].iter().map(|(_, record)| record);
        let blocks = self.identities().add(Shard { table: TABLE, partition }, records, &mut writes);
        self.index.write(writes).unwrap();
        self.identities().fold(blocks.unwrap() * FOLDED_FOR_EACH_NEW, |_| true).unwrap();
    }

    fn names(&self, (partition, Record { entry, .. }): &(PartitionId, Record)) -> bool {
        let found = self.identities().look_up(&entry.batch).unwrap();
        found.iter().any(|it| {
            it.span.contains(entry.snapshot) && it.partition.is_none_or(|it| it == *partition)
        })
    }

    fn bytes_each(&self) -> f64 {
        let sizes =
            self.index.all().map(Result::unwrap).map(|(key, value)| key.len() + value.len());
        sizes.sum::<usize>() as f64 / self.added.len() as f64
    }
}

#[test]
fn counted_seqs_take_a_tenth_of_a_byte_and_their_gaps_stay_free() {
    let mut filter = Filter::new();
    let is_sent = |&(producer, seq): &(u32, u64)| (u64::from(producer) + seq) % 97 != 0;
    for epoch in 0..30 {
        let seqs = 100 * epoch..100 * (epoch + 1);
        let batches = seqs.flat_map(|seq| (0..20).map(move |producer| (producer, seq)));
        filter.seal(epoch as u32 / 20, batches.filter(is_sent));
    }
    assert!(filter.added.iter().step_by(7).all(|added| filter.names(added)));
    for seq in [0, 97, 970, 2910, 3000, u64::MAX] {
        let gap = BatchId { producer: "p0".into(), seq };
        assert_eq!(filter.identities().look_up(&gap).unwrap(), []);
    }
    assert!(filter.bytes_each() < 0.1, "{}", filter.bytes_each());
}

#[test]
fn arbitrary_seqs_take_under_eight_bytes_and_expired_ones_none() {
    let mut filter = Filter::new();
    let mut chance = SmallRng::seed_from_u64(0);
    for epoch in 0..150 {
        filter.seal(epoch % 4, (0..400).map(|producer| (producer, chance.random())));
        let any = &filter.added[chance.random_range(0..filter.added.len())];
        assert!(filter.names(any) && filter.names(filter.added.last().unwrap()));
    }
    assert!(filter.added.iter().step_by(13).all(|added| filter.names(added)));
    assert!(filter.bytes_each() < 8.0, "{}", filter.bytes_each());

    let kept_after = 54_000;
    filter.identities().fold(usize::MAX, |it| it.span.through.0 > kept_after).unwrap();
    assert!(filter.added[kept_after as usize..].iter().all(|added| filter.names(added)));
    assert!(filter.bytes_each() < 1.0, "{}", filter.bytes_each());
}
