//! Each skew that a table may have, played through the rules.

use std::{collections::BTreeMap, ops::Range};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use tallyfold_model::{Member, NodeId, Partition, Roles, Space};

use super::*;

/// A table, and where its rows went.
#[derive(Default)]
struct Table {
    layout: Arc<Layout>,
    homes: Homes,
    seq: u64,
    rows: BTreeMap<PartitionId, u64>,
    of_value: BTreeMap<Option<Value>, BTreeSet<PartitionId>>,
    of_producer: BTreeMap<u64, BTreeSet<PartitionId>>,
}

impl Table {
    fn with(partitions: u32) -> Self {
        let mut table = Self::default();
        table.grow_to(partitions);
        table
    }

    fn grow_to(&mut self, partitions: u32) {
        let partition = Partition::default();
        Arc::make_mut(&mut self.layout).partitions =
            (0..partitions).map(|id| (PartitionId(id), partition.clone())).collect();
    }

    /// A batch from each of these streams, with 256 under way at once.
    fn send(&mut self, streams: &[Stream], rows: impl Fn(Stream) -> u32) {
        for flight in streams.chunks(256) {
            for &stream in flight {
                self.seq += 1;
                let request = HomeRequest::of_stream(stream, self.seq, rows(stream), NodeId(0));
                let partition = self.homes.claim(&self.layout, request).unwrap().partition;
                *self.rows.entry(partition).or_default() += u64::from(rows(stream));
                self.of_value.entry(stream.value).or_default().insert(partition);
                self.of_producer.entry(stream.producer).or_default().insert(partition);
            }
            flight.iter().for_each(|&it| {
                self.homes.count(
                    (&self.layout, &ClusterVersion::at(Version::V12)),
                    (it, &KeySet::Any),
                    PartitionId(0),
                    rows(it),
                )
            });
        }
    }

    fn rounds(&mut self, rounds: usize, streams: &[Stream]) {
        (0..rounds).for_each(|_| self.send(streams, |_| 200));
    }

    /// The rows of the emptiest and the fullest partition since this was last asked, in means.
    fn spread(&mut self) -> (f64, f64) {
        let rows = std::mem::take(&mut self.rows);
        let mean = rows.values().sum::<u64>() as f64 / self.layout.partitions.len() as f64;
        let shares = self.layout.partitions.keys().map(|id| *rows.get(id).unwrap_or(&0) as f64);
        shares.fold((1.0, 1.0), |(least, most), it| (least.min(it / mean), most.max(it / mean)))
    }

    #[track_caller]
    fn assert_even(&mut self) {
        let (_, most) = self.spread();
        assert!(most <= 1.5, "the fullest partition has {most} means");
    }

    fn split_values(&self) -> usize {
        self.of_value.values().filter(|places| places.len() > 1).count()
    }

    fn moved_producers(&self) -> usize {
        self.of_producer.values().filter(|places| places.len() > 1).count()
    }
}

fn fleet(producers: u64, value: impl Fn(u64) -> Option<Value>) -> Vec<Stream> {
    (0..producers).map(|producer| Stream { producer, value: value(producer) }).collect()
}

/// 35% in district 0, and the rest in district k as 1/k, in the order of the districts.
pub fn districts(producers: u64) -> Vec<Stream> {
    let through = |district| (1..=district).map(|k| 1.0 / f64::from(k)).sum::<f64>();
    let ends: Vec<_> = (0..100).map(|it| 0.35 + 0.65 * through(it) / through(99)).collect();
    fleet(producers, |it| {
        Some(ends.partition_point(|&end| end * producers as f64 <= it as f64) as _)
    })
}

fn shuffled(mut streams: Vec<Stream>, seed: u64) -> Vec<Stream> {
    streams.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
    streams
}

#[test]
fn a_heavy_producer_that_follows_its_hints_is_always_at_a_replica_and_fills_its_lanes_evenly() {
    let (mut table, streams) = (Table::with(4), fleet(1, |_| None));
    (0..2000).for_each(|_| table.send(&streams, |_| 2000));
    let layout = Arc::make_mut(&mut table.layout);
    for (id, partition) in &mut layout.partitions {
        let (id, roles) = (NodeId(id.0), Roles { ledger: false, gateway: false, worker: true });
        layout.members.insert(
            id,
            Member { id, site: "a".into(), peer: String::new(), roles, retiring: false },
        );
        partition.replicas.push(id);
    }
    for stride in [1, 1937] {
        let (mut at, mut batches) = (0, [0; 4]);
        for seq in (0..400).map(|nth| nth * stride) {
            let request = HomeRequest::of_stream(streams[0], seq, 2000, NodeId(at));
            let placed = table.homes.find(&table.layout, request).unwrap();
            assert_eq!(placed.partition.0, at);
            batches[at as usize] += 1;
            at = placed.next.unwrap().0;
        }
        assert!(batches.iter().all(|count| (70..=130).contains(count)), "{batches:?}");
    }
}

#[test]
fn districts_stay_whole_and_nobody_moves() {
    let mut split = 0;
    for seed in 0..20 {
        let mut table = Table::with(8);
        table.rounds(6, &shuffled(districts(2000), seed));
        table.assert_even();
        assert_eq!(table.moved_producers(), 0);
        split += table.split_values();
    }
    assert!(split <= 20 + 6, "district 0 must be split, and seldom another: {split}");
}

#[test]
fn two_hundred_partitions_split_few_of_the_districts_that_fit_in_one() {
    let mut table = Table::with(200);
    table.rounds(5, &shuffled(districts(20_000), 1));
    table.assert_even();
    assert_eq!(table.moved_producers(), 0);
    assert!(table.split_values() <= 26, "as many have more than the mean");
}

#[test]
fn any_number_of_values_in_any_order_is_spread_evenly() {
    let fleets = [
        districts(2000),
        shuffled(districts(100), 1),
        fleet(2000, |_| None),
        fleet(2000, |_| Some(1)),
        fleet(2000, |it| Some(it as Value % 3)),
        fleet(2000, |it| Some(it as Value % 9)),
        fleet(2000, |it| Some(it as Value)),
    ];
    for streams in fleets {
        let mut table = Table::with(8);
        table.rounds(12, &streams);
        table.assert_even();
        assert!(table.moved_producers() <= streams.len() / 20);
    }
}

#[test]
fn producers_of_uneven_size_and_pace_are_spread_evenly_and_seldom_move() {
    let (mut table, streams) = (Table::with(8), districts(2000));
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let drawn: Vec<_> = (0..50_000).map(|_| streams[random.random_range(0..2000)]).collect();
    table.send(&drawn, |it| 10 << (it.producer % 7));
    table.assert_even();
    assert!(table.moved_producers() <= 40, "{}", table.moved_producers());
}

#[test]
fn a_hot_spot_that_moves_to_another_value_moves_no_producer() {
    let (mut table, mut streams) = (Table::with(8), shuffled(districts(2000), 1));
    table.rounds(4, &streams);
    for (was, hot) in [(0, 37), (37, 74), (74, 11)] {
        for value in streams.iter_mut().flat_map(|stream| &mut stream.value) {
            *value = if *value == was {
                hot
            } else if *value == hot {
                was
            } else {
                *value
            };
        }
        table.rounds(3, &streams);
        table.assert_even();
    }
    assert_eq!(table.moved_producers(), 0);
}

#[test]
fn a_value_that_turns_hot_is_spread_and_comes_to_rest() {
    let (mut table, streams) = (Table::with(8), shuffled(districts(2000), 1));
    table.rounds(4, &streams);
    let rows = |it: Stream| if it.value == Some(5) { 4000 } else { 200 };
    (0..8).for_each(|_| table.send(&streams, rows));
    assert!(table.moved_producers() <= 100, "{}", table.moved_producers());
    table.rows.clear();
    table.of_producer.clear();
    (0..8).for_each(|_| table.send(&streams, rows));
    table.assert_even();
    assert!(table.moved_producers() <= 10, "{}", table.moved_producers());
}

#[test]
fn producers_too_heavy_for_a_partition_are_spread() {
    for (partitions, producers) in [(8, 1), (8, 3), (8, 9), (200, 1), (200, 30)] {
        let (mut table, streams) = (Table::with(partitions), fleet(producers, |_| None));
        table.rounds(partitions as usize * 100 / streams.len(), &streams);
        table.assert_even();
    }
}

#[test]
fn a_giant_among_small_producers_is_spread_while_it_is_one() {
    let (mut table, streams) = (Table::with(8), fleet(200, |it| Some(it as Value)));
    (0..40).for_each(|_| table.send(&streams, |it| if it.producer == 7 { 20_000 } else { 200 }));
    table.assert_even();
    table.rounds(40, &streams);
    table.of_producer.clear();
    table.rounds(10, &streams);
    assert_eq!(table.moved_producers(), 0);
}

#[test]
fn one_producer_with_a_value_for_each_batch_is_packed_by_value() {
    let streams: Vec<_> = (0..100).map(|it| Stream { producer: 1, value: Some(it) }).collect();
    let mut table = Table::with(8);
    table.rounds(20, &streams);
    table.assert_even();
    assert_eq!(table.split_values(), 0);
}

#[test]
fn endless_values_take_bounded_memory() {
    let values = 0..MOST_STREAMS as Value + 1000;
    let streams: Vec<_> = values.map(|it| Stream { producer: 1, value: Some(it) }).collect();
    let mut table = Table::with(8);
    table.rounds(1, &streams);
    table.assert_even();
    assert!(table.homes.streams.size().max(table.homes.values.size()) <= MOST_STREAMS);
}

#[test]
fn new_partitions_get_their_share_and_little_else_moves() {
    for (partitions, most_moved) in [(9, 230), (16, 1000)] {
        let (mut table, streams) = (Table::with(8), shuffled(districts(2000), 1));
        table.rounds(4, &streams);
        table.grow_to(partitions);
        table.rounds(4, &streams);
        table.rows.clear();
        table.rounds(4, &streams);
        let (least, most) = table.spread();
        assert!(least >= 0.6 && most <= 1.5, "{least} to {most}");
        assert!(table.moved_producers() <= most_moved, "{}", table.moved_producers());
    }
}

/// Gives some partitions a space, as the ledger does.
pub fn set_space(homes: &mut Homes, layout: &mut Arc<Layout>, ids: Range<u32>, space: Space) {
    for id in ids.map(PartitionId) {
        Arc::make_mut(layout).partitions.get_mut(&id).unwrap().space = space;
        homes.relieve((layout, &ClusterVersion::at(Version::V12)), id);
    }
}

#[test]
fn partitions_give_producers_up_at_once_as_they_fill_and_get_some_back_with_their_space() {
    let (mut table, streams) = (Table::with(4), shuffled(districts(2000), 1));
    table.rounds(4, &streams);
    table.grow_to(8);
    for (space, old_share) in [(Space::Short, 0.1..0.22), (Space::Full, 0.0..1e-9)] {
        set_space(&mut table.homes, &mut table.layout, 0..4, space);
        for rounds in [1, 8] {
            table.rows.clear();
            table.of_producer.clear();
            table.rounds(rounds, &streams);
            let old: u64 = table.rows.range(..PartitionId(4)).map(|(_, rows)| rows).sum();
            let all: u64 = table.rows.values().sum();
            assert!(old_share.contains(&(old as f64 / all as f64)), "{:?}", table.rows);
            assert!(table.rows.values().all(|&rows| rows < all * 3 / 8), "{:?}", table.rows);
            assert_eq!(table.moved_producers(), 0);
        }
    }
    table.rounds(1, &fleet(2200, |_| Some(7))[2000..]);
    assert_eq!(table.rows.len(), 4, "new producers keep away too");

    set_space(&mut table.homes, &mut table.layout, 0..4, Space::Ample);
    table.rounds(8, &streams);
    table.rows.clear();
    table.rounds(4, &streams);
    table.assert_even();
}
