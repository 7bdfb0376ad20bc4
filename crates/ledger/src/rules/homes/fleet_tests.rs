//! Fleets that are too large for homes of their own, and fleets in several regions and sites.

use std::{collections::BTreeMap, time::Instant};

use rand::{SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use tallyfold_model::{NodeId, Regions, Space};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    tests::{districts, set_space},
    *,
};
use crate::{
    rules::{founding_layout, tests::members},
    storage::encode,
};

struct Producer {
    request: HomeRequest,
    first_home: Option<PartitionId>,
    has_moved: bool,
}

struct Fleet {
    layout: Arc<Layout>,
    homes: Homes,
    producers: Vec<Producer>,
    rows: BTreeMap<PartitionId, u64>,
}

/// Node `i` stands in site `i mod sites`, and site `i` in region `i mod regions`.
fn layout(nodes: u32, sites: u32, regions: u32) -> Arc<Layout> {
    let mut of_sites = Regions::default();
    (0..sites).for_each(|site| of_sites.set(&format!("s{site}"), &format!("r{}", site % regions)));
    founding_layout(&members(nodes, sites), of_sites).unwrap().into()
}

impl Fleet {
    /// The producers enter at the first `entries` nodes in turn.
    fn new(layout: Arc<Layout>, streams: Vec<Stream>, entries: u64) -> Self {
        let producer = |Stream { producer, value }| {
            let stream = Stream { producer: xxh3_64(&u64::to_le_bytes(producer)), value };
            let request =
                HomeRequest::of_stream(stream, 0, 150, NodeId((producer % entries) as u32));
            Producer { request, first_home: None, has_moved: false }
        };
        let producers = streams.into_iter().map(producer).collect();
        Self { layout, homes: Homes::default(), producers, rows: BTreeMap::new() }
    }

    fn shuffled(mut self, seed: u64) -> Self {
        self.producers.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
        self
    }

    /// Each producer sends so many batches, with 256 under way at once.
    fn rounds(&mut self, rounds: usize) -> &mut Self {
        for _ in 0..rounds {
            for flight in self.producers.chunks_mut(256) {
                let homes = Vec::from_iter(flight.iter_mut().map(|producer| {
                    producer.request.seq += 1;
                    let home = self.homes.claim(&self.layout, producer.request).unwrap().partition;
                    producer.has_moved |= *producer.first_home.get_or_insert(home) != home;
                    (producer.request, home)
                }));
                for (HomeRequest { stream, rows, .. }, home) in homes {
                    *self.rows.entry(home).or_default() += u64::from(rows);
                    self.homes.count(
                        (&self.layout, &ClusterVersion::at(Version::V12)),
                        (stream, &KeySet::Any),
                        home,
                        rows,
                    );
                }
            }
        }
        self
    }

    fn forget_the_past(&mut self) -> &mut Self {
        self.rows.clear();
        self.producers.iter_mut().for_each(|it| (it.first_home, it.has_moved) = (None, false));
        self
    }

    /// In means.
    fn fullest(&self) -> f64 {
        let most = self.rows.values().max().unwrap() * self.layout.partitions.len() as u64;
        most as f64 / self.rows.values().sum::<u64>() as f64
    }

    fn share(&self, test: impl Fn(&&Producer) -> bool) -> f64 {
        self.producers.iter().filter(test).count() as f64 / self.producers.len() as f64
    }

    fn moved(&self) -> f64 {
        self.share(|it| it.has_moved)
    }

    /// How many groups the partitions send for a query by value.
    fn groups(&self) -> usize {
        BTreeSet::from_iter(
            self.producers.iter().map(|it| (it.request.stream.value, it.first_home)),
        )
        .len()
    }

    /// The share of producers whose home has a replica in the place where they enter.
    fn at_home(&self, place: fn(&Layout, NodeId) -> Option<&str>) -> f64 {
        self.share(|it| {
            let replicas = &self.layout.partitions[&it.first_home.unwrap()].replicas;
            replicas
                .iter()
                .any(|&node| place(&self.layout, node) == place(&self.layout, it.request.entry))
        })
    }

    #[track_caller]
    fn assert_even_and_settled(&self) {
        let (fullest, moved) = (self.fullest(), self.moved());
        assert!(fullest <= 1.5 && moved < 0.01, "{fullest} means, and {moved} have moved");
    }
}

fn with_values(producers: u64, values: u64) -> Vec<Stream> {
    let value = |producer| Some((producer * values / producers) as Value);
    (0..producers).map(|producer| Stream { producer, value: value(producer) }).collect()
}

#[test]
fn a_large_fleet_is_packed_in_state_that_does_not_grow_with_it() {
    let state_bytes = [100_000, 200_000].map(|producers| {
        let mut fleet = Fleet::new(layout(99, 3, 1), districts(producers), 3).shuffled(1);
        fleet.rounds(3).assert_even_and_settled();
        assert!(fleet.groups() <= 300, "{}", fleet.groups());
        encode(&fleet.homes).len()
    });
    assert!(state_bytes[1] < state_bytes[0] * 101 / 100, "{state_bytes:?}");
}

#[test]
fn a_large_fleet_stays_even_in_any_order_and_with_any_number_of_values() {
    let backwards = districts(70_000).into_iter().rev().collect();
    let values = [1, 100, 70_000].map(|values| with_values(70_000, values));
    for streams in [districts(70_000), backwards].into_iter().chain(values) {
        Fleet::new(layout(18, 3, 1), streams.clone(), 3).rounds(3).assert_even_and_settled();
        Fleet::new(layout(18, 3, 1), streams, 3).shuffled(2).rounds(3).assert_even_and_settled();
    }
}

#[test]
fn homes_lie_in_the_region_and_site_where_producers_enter() {
    for (sites, regions, producers) in [(9, 3, 100_000), (9, 1, 2000), (6, 1, 100_000)] {
        let mut fleet =
            Fleet::new(layout(36, sites, regions), districts(producers), sites.into()).shuffled(3);
        fleet.rounds(3).assert_even_and_settled();
        assert_eq!(fleet.at_home(Layout::region), 1.0);
        assert!(fleet.at_home(Layout::site) > 0.98, "{sites}: {}", fleet.at_home(Layout::site));
    }
}

#[test]
fn a_busy_site_spills_into_its_region_and_a_busy_region_into_no_other() {
    for producers in [2000, 100_000] {
        let one_site =
            |regions| Fleet::new(layout(36, 6, regions), districts(producers), 1).shuffled(4);
        one_site(1).rounds(3).assert_even_and_settled();
        assert_eq!(one_site(2).rounds(5).rows.len(), 6);
    }
}

#[test]
fn a_producer_with_a_home_keeps_its_region_wherever_it_enters_later() {
    let mut fleet = Fleet::new(layout(18, 6, 2), districts(500), 1);
    for Producer { request, .. } in &mut fleet.rounds(1).producers {
        (request.entry, request.stream.value) = (NodeId(1), None);
    }
    assert_eq!(fleet.rounds(5).rows.len(), 3);
}

#[test]
fn pools_follow_growth_and_a_value_that_turns_hot() {
    let mut fleet = Fleet::new(layout(24, 3, 1), districts(100_000), 3).shuffled(5);
    fleet.rounds(1).layout = layout(48, 3, 1);
    assert!(fleet.rounds(3).moved() <= 0.5, "{}", fleet.moved());
    fleet.forget_the_past().rounds(3).assert_even_and_settled();

    let hot = fleet.producers.iter_mut().filter(|it| it.request.stream.value == Some(5));
    hot.for_each(|it| it.request.rows *= 20);
    fleet.rounds(9).forget_the_past().rounds(3).assert_even_and_settled();
}

#[test]
fn pools_leave_full_partitions_at_once() {
    let mut fleet = Fleet::new(layout(12, 3, 1), districts(60_000), 3).shuffled(6);
    fleet.rounds(1).layout = layout(24, 3, 1);
    set_space(&mut fleet.homes, &mut fleet.layout, 0..4, Space::Full);
    assert_eq!(fleet.forget_the_past().rounds(5).rows.keys().next(), Some(&PartitionId(4)));
    // Half of the partitions take all the rows.
    assert!(fleet.forget_the_past().rounds(2).fullest() <= 2.0 * 1.5, "{:?}", fleet.rows);
}

#[test]
fn a_giant_that_comes_late_is_spread_by_itself() {
    let mut fleet = Fleet::new(layout(24, 3, 1), with_values(60_000, 1), 3);
    let last = fleet.rounds(1).producers.last_mut().unwrap();
    last.request.rows *= 30_000;
    let giant = last.request.stream;
    assert!(fleet.rounds(5).homes.streams[&giant].lanes.len() > 1);
    assert!(fleet.moved() < 0.05, "{}", fleet.moved());
}

#[test]
fn an_erasure_forgets_only_the_pools_of_erased_values() {
    let keys = [1, 2].map(ClusterKey::Number);
    let stream =
        |producer| Stream { producer, value: Some(value_of(&keys[producer as usize % 2])) };
    let mut fleet = Fleet::new(layout(12, 3, 1), (0..40_000).map(stream).collect(), 3);
    fleet.rounds(1).homes.keep_only_values(keys[..1].iter(), false);
    let [kept, erased] = [39_998, 39_999].map(|it| &fleet.producers[it]);
    let home = |request| fleet.homes.find(&fleet.layout, request).map(|it| it.partition);
    assert_eq!([home(kept.request), home(erased.request)], [kept.first_home, None]);

    let mixed =
        HomeRequest::of_stream(Stream { value: None, ..kept.request.stream }, 2, 150, NodeId(0));
    assert_eq!(home(mixed.mostly(&keys[0])), kept.first_home);
}

#[test]
#[ignore = "prints the figures of journal/pools.md, in some minutes"]
fn five_million_producers() {
    let national = |regions, streams| Fleet::new(layout(999, 3 * regions, regions), streams, 9);
    let all = || districts(5_000_000);
    let fleets: [(&str, &dyn Fn() -> Fleet); 9] = [
        ("three regions", &|| national(3, all()).shuffled(11)),
        ("three regions", &|| national(3, all()).shuffled(12)),
        ("three regions", &|| national(3, all()).shuffled(13)),
        ("one region", &|| national(1, all()).shuffled(14)),
        ("largest district first", &|| national(3, all())),
        ("smallest district first", &|| national(3, all().into_iter().rev().collect())),
        ("1,000 equal values", &|| national(3, with_values(5_000_000, 1000)).shuffled(15)),
        ("1,000 equal values in order", &|| national(3, with_values(5_000_000, 1000))),
        ("a value each", &|| national(3, with_values(5_000_000, 5_000_000)).shuffled(16)),
    ];
    for (name, fleet) in fleets {
        let (mut fleet, began) = (fleet(), Instant::now());
        fleet.rounds(3);
        let (each, state_bytes) = (began.elapsed() / 15_000_000, encode(&fleet.homes).len());
        let (moved, fullest, groups) = (100.0 * fleet.moved(), fleet.fullest(), fleet.groups());
        println!(
            "{name}: {moved:.2}% moved, fullest {fullest:.2}, {groups} groups, {state_bytes} B, {each:?} a batch"
        );
        assert_eq!(fleet.at_home(Layout::site), 1.0);
    }
}
