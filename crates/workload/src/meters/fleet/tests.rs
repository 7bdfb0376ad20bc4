use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::*;
use crate::meters::{Scale, Schedule};

const PRESENT_S: i64 = 1_800_000_000;

/// One reading of the whole fleet, with the collector of each.
fn read_all(fleet: &Fleet, first_s: i64) -> Vec<(u32, Reading)> {
    let mut rows = Vec::new();
    for collector in 0..fleet.size.collectors {
        let batch = Batch::first_of(collector, 0, first_s);
        fleet.read(&batch, |reading| rows.push((collector, reading)));
    }
    rows
}

#[test]
fn the_small_fleet_is_as_the_benchmark_defines_it() {
    let fleet = Fleet::new(Scale::Small.size(), Variant::Plain, 1, PRESENT_S);
    let lying_in = |district| (0..2_000).filter(|&c| fleet.district(c) == district).count();
    assert_eq!([0, 1, 10].map(lying_in), [700, 251, 25]);
    assert!((0..DISTRICTS).all(|district| lying_in(district) > 0));

    let rows = read_all(&fleet, PRESENT_S);
    assert!((391_500..392_500).contains(&rows.len()), "2% are missing");
    let zeros = rows.iter().filter(|(_, reading)| reading.wh == 0).count();
    assert!((11_500..12_500).contains(&zeros), "3% are zero");

    let ids: BTreeSet<_> = rows.iter().map(|(_, row)| fleet.meter_id(row.meter)).collect();
    assert_eq!(ids.len(), rows.len());
    assert!((1..1_000).contains(ids.first().unwrap()));
    assert!((39_999_000..=40_000_000).contains(ids.last().unwrap()));

    let places: BTreeSet<_> = rows.iter().map(|(c, reading)| (reading.feeder, c)).collect();
    let feeders: BTreeSet<_> = places.iter().map(|(feeder, _)| feeder).collect();
    assert_eq!((feeders.len(), places.len()), (50_000, 50_000));
}

#[test]
fn rows_depend_on_the_seed_alone() {
    let fleet = |seed| Fleet::new(Scale::Tiny.size(), Variant::Roaming, seed, PRESENT_S);
    assert_eq!(read_all(&fleet(1), PRESENT_S), read_all(&fleet(1), PRESENT_S));
    assert_ne!(read_all(&fleet(1), PRESENT_S), read_all(&fleet(2), PRESENT_S));
}

#[test]
fn a_roaming_meter_is_at_one_collector_at_a_time() {
    let fleet = Fleet::new(Scale::Tiny.size(), Variant::Roaming, 1, PRESENT_S);
    let away = |time_s| {
        let rows = read_all(&fleet, time_s);
        let homes: BTreeMap<_, _> = rows.iter().map(|(c, row)| (row.meter, *c)).collect();
        assert_eq!(homes.len(), rows.len());
        homes.iter().filter(|&(meter, &collector)| meter / 200 != collector).count()
    };
    assert_eq!(away(PRESENT_S - 25 * HOUR_S), 0);
    assert!((188..=200).contains(&away(PRESENT_S)));
    assert!((380..=400).contains(&away(PRESENT_S + HOUR_S)));
}

/// The rows of the next live batches.
fn live(fleet: Fleet, batches: usize) -> Vec<Vec<Reading>> {
    let fleet = Arc::new(fleet);
    let mut schedule = Schedule::new(fleet.clone(), 1, None);
    let next = |_| {
        let mut rows = Vec::new();
        fleet.read(&schedule.live(PRESENT_S).batch, |row| rows.push(row));
        rows
    };
    (0..batches).map(next).collect()
}

#[test]
fn a_topic_carries_the_same_meters_as_often_in_a_new_order_each_round() {
    let fleet = |variant| Fleet::new(Scale::Small.size(), variant, 1, PRESENT_S);
    let topic = fleet(Variant::Kafka);
    assert_eq!((topic.producers(), topic.size().batches_per_s), (4, 10.0));
    let batches = live(topic, 201);

    let labels = |row: &Reading| (row.meter, (row.feeder, row.tariff));
    let round: BTreeMap<_, _> = batches[..200].iter().flatten().map(labels).collect();
    assert_eq!(round.len(), batches[..200].concat().len());
    assert!((391_500..392_500).contains(&round.len()));
    let plain = read_all(&fleet(Variant::Plain), PRESENT_S);
    let mut plain = plain.iter().map(|(_, row)| labels(row));
    assert!(plain.all(|(meter, labels)| round.get(&meter).is_none_or(|&same| same == labels)));

    let (first, again) = (&batches[0], &batches[200]);
    assert!(BTreeSet::from_iter(first.iter().map(|row| row.district)).len() > 90);
    assert!(first.is_sorted_by_key(|row| row.time_ms));
    assert!((380..=400).contains(&BTreeSet::from_iter(first.iter().map(|row| row.time_ms)).len()));
    let both = BTreeSet::from_iter(first.iter().chain(again).map(|row| row.meter));
    assert!(both.len() > 3_800, "two rounds begin with other meters");
}

#[test]
fn the_regional_fleet_is_as_the_benchmark_defines_it() {
    let fleet = Fleet::new(Scale::Regional.size(), Variant::Plain, 1, PRESENT_S);
    assert_eq!(
        (fleet.size.meters(), (fleet.size.batches_per_s * fleet.size.readings_a_batch()) as u32),
        (25_000_000, 83_333)
    );
    let ids = BTreeSet::from_iter((0..10_000).map(|meter| fleet.meter_id(meter).to_string()));
    assert!(ids.len() == 10_000 && ids.iter().all(|id| id.len() == 14));
    for rows in live(fleet, 100) {
        assert!(rows.iter().all(|row| row.time_ms % 300_000 == 0));
        let marks = BTreeSet::from_iter(rows.iter().map(|row| row.time_ms / 300_000));
        assert_eq!((marks.len(), marks.last().unwrap() - marks.first().unwrap()), (3, 2));
        assert!((135..=150).contains(&rows.len()));
    }
}

#[test]
fn each_meter_replays_one_recorded_series_in_order() {
    let lines = (0..2_000).map(|n| format!("{},{}\n", n % 2, n % 2 * 1_000 + n / 2));
    let text = format!("meter_id,kwh\n{}", String::from_iter(lines));
    for (variant, batches_a_round) in [(Variant::Plain, 100), (Variant::Kafka, 10)] {
        let fleet = Fleet::new(Scale::Tiny.size(), variant, 1, PRESENT_S);
        let fleet = fleet.replaying(Some(Recording::parse(&text).unwrap()));
        assert_eq!(fleet.entropy_bytes(PRESENT_S), None);
        let batches = live(fleet, 2 * batches_a_round);
        let (first, second) = batches.split_at(batches_a_round);
        let first =
            BTreeMap::from_iter(first.iter().flatten().map(|row| (row.meter, row.wh / 1_000)));
        assert!(BTreeSet::from_iter(first.values()).len() > 1_900, "they begin anywhere");
        for row in second.iter().flatten() {
            let next = first.get(&row.meter).map(|kwh| kwh / 1_000 * 1_000 + (kwh + 1) % 1_000);
            assert!(next.is_none_or(|kwh| row.wh == kwh * 1_000), "{row:?}");
        }
    }
}

#[test]
fn the_floor_is_the_entropy_that_counting_finds() {
    let size = Size { meters_each: 100, ..Scale::Tiny.size() };
    for hour in [3, 19] {
        let time_s = PRESENT_S / 86_400 * 86_400 + hour * HOUR_S;
        let fleet = Fleet::new(size, Variant::Plain, 1, time_s);
        let (collectors, rounds) = (8, 10_000);
        let mut counts = vec![BTreeMap::<i32, f64>::new(); 800];
        for (collector, seq) in (0..collectors * rounds).map(|n| (n / rounds, n % rounds)) {
            fleet.read(&Batch { seq, ..Batch::first_of(collector, 0, time_s) }, |row| {
                *counts[row.meter as usize].entry(row.wh).or_default() += 1.0;
            });
        }
        let (mut bits, mut rows, rounds) = (0.0, 0.0, f64::from(rounds));
        for counts in counts {
            let arrived: f64 = counts.values().sum();
            let outcomes = counts.into_values().chain([rounds - arrived]);
            bits += outcomes.map(|count| count * (rounds / count).log2()).sum::<f64>();
            rows += arrived;
        }
        let ratio = bits / rows / 8.0 / fleet.entropy_bytes(time_s).unwrap();
        assert!((0.98..1.01).contains(&ratio), "{ratio} at {hour} o'clock");
    }
}
