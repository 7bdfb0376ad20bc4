//! What states cost on the wire and in memory, and what hostile bytes can do to a decoder.

use arrow::{array::Int64Array, datatypes::DataType};
use rand::RngExt;
use rand_distr::LogNormal;
use tallyfold_codec::{Reader, Writer};
use tallyfold_summary::{Kind, States};

use crate::{Random, data, empty, encode, finish, merge, random};

const KINDS_OF_PAIRS: [Kind; 5] =
    [Kind::ArgMin, Kind::ArgMax, Kind::Comoments, Kind::List, Kind::DistinctList];
const KINDS: [Kind; 10] = {
    use Kind::*;
    [Count, Sum, Moments, Min, Max, DistinctValues, DistinctSketch, Histogram, Quantiles, Frequent]
};

fn grouped(kind: Kind, groups: usize, rows_each: usize, value: fn(&mut Random) -> i64) -> States {
    let mut random = random(0);
    let values = Int64Array::from_iter_values((0..groups * rows_each).map(|_| value(&mut random)));
    let mut states = empty(kind, &DataType::Int64, groups);
    let rows: Vec<_> = (0..values.len()).map(|row| row / rows_each).collect();
    states.add(&rows, &values).unwrap();
    states
}

fn watt_hours(random: &mut Random) -> i64 {
    random.sample(LogNormal::new(5.5, 0.9).unwrap()) as i64
}

fn meter_id(random: &mut Random) -> i64 {
    random.random_range(0..40_000_000)
}

#[test]
fn each_group_keeps_its_budget_of_bytes() {
    let [reading, meter] = [watt_hours, meter_id];
    let mut over = Vec::new();
    for (kind, value, rows_each, wire_budget, memory_budget) in [
        (Kind::Count, reading, 1, 0.1, 8),
        (Kind::Sum, reading, 1, 1.5, 40),
        (Kind::Moments, reading, 1, 1.5, 64),
        (Kind::Moments, reading, 2000, 7.0, 64),
        (Kind::DistinctSketch, meter, 1, 3.5, 120),
        (Kind::DistinctSketch, meter, 100, 260.0, 1300),
        (Kind::DistinctSketch, meter, 200, 260.0, 1400),
        (Kind::DistinctSketch, meter, 800, 850.0, 5300),
        (Kind::DistinctSketch, meter, 10_000, 4750.0, 16_500),
        (Kind::DistinctSketch, meter, 100_000, 8400.0, 16_500),
        (Kind::Quantiles, reading, 1, 1.5, 160),
        (Kind::Quantiles, reading, 100, 70.0, 2000),
        (Kind::Quantiles, reading, 10_000, 1100.0, 11_000),
        (Kind::Quantiles, meter, 100_000, 20_000.0, 400_000),
    ] {
        let groups = (200_000 / rows_each).clamp(10, 1000);
        let states = grouped(kind, groups, rows_each, value);
        let wire = encode(&states).len() as f64 / groups as f64;
        let memory = states.heap_bytes() / groups;
        let line =
            format!("{kind:?} of {rows_each}: {wire:.1} B on the wire, {memory} B in memory");
        println!("{line}");
        if wire > wire_budget || memory > memory_budget {
            over.push(line);
        }
    }
    assert!(over.is_empty(), "over budget: {over:#?}");
}

#[test]
fn a_brief_sample_is_the_same_state_in_fewer_bytes() {
    let tied: fn(&mut Random) -> i64 = |random| random.random_range(0..2000i64).pow(3) / 8_000_000;
    let outlying: fn(&mut Random) -> i64 =
        |random| watt_hours(random) - (i64::from(random.random_bool(0.01)) << 44);
    let stepped: fn(&mut Random) -> i64 = |random| watt_hours(random) * 1_000_000;
    let wide: fn(&mut Random) -> i64 = |random| random.random();
    let shapes =
        [(watt_hours as _, 0.7), (tied, 0.8), (outlying, 0.8), (stepped, 1.0), (wide, 1.0)];
    for (value, most) in shapes {
        for (groups, rows_each) in [(1, 100_000), (5, 5_000), (3, 20)] {
            let all = Vec::from_iter(0..groups);
            let sent = grouped(Kind::Quantiles, groups, rows_each, value).lightened(&all, None, 7);
            let (plain, mut brief) = (encode(&sent), Writer::new());
            sent.encode_briefly(&all, &mut brief);
            let brief = brief.into_bytes();
            let decode = |bytes: &[u8]| {
                States::decode(Kind::Quantiles, &DataType::Int64, groups, &mut Reader::new(bytes))
            };
            assert_eq!(encode(&decode(&brief).unwrap()), plain);
            println!("{groups} of {rows_each}: {} B for {}", brief.len(), plain.len());
            let most = if groups == 1 { most } else { 1.0 };
            assert!(brief.len() as f64 <= most * plain.len() as f64);
            for bit in 0..brief.len().min(200) * 8 {
                let mut damaged = brief.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                decode(&damaged).iter().for_each(|it| drop(encode(&it.lightened(&all, None, 7))));
            }
        }
    }
}

#[test]
fn dropped_groups_give_their_memory_back() {
    for kind in KINDS {
        let mut states = grouped(kind, 3, 5000, meter_id);
        states.resize(0);
        assert_eq!(states.heap_bytes(), empty(kind, &DataType::Int64, 3).heap_bytes(), "{kind:?}");
    }
}

#[test]
fn a_few_bytes_cannot_claim_many_large_states() {
    let decodes = |kind, groups, bytes: &[u8]| {
        let mut reader = Reader::with_limit(bytes, 1 << 20);
        States::decode(kind, &DataType::Int64, groups, &mut reader).is_ok()
    };
    let written = |states: States, times| {
        let mut writer = Writer::new();
        states.encode(&vec![0; times], &mut writer);
        writer.into_bytes()
    };
    for (kind, rows, few, many) in
        [(Kind::DistinctSketch, 50_000, 60, 70), (Kind::Moments, 0, 1000, 100_000)]
    {
        let states = grouped(kind, 1, rows, |random| random.random());
        assert!(decodes(kind, few, &written(states.clone(), few)), "{kind:?}");
        assert!(!decodes(kind, many, &written(states, many)), "{kind:?}");
    }
}

/// Whatever decodes is then put to every use.
fn decode_and_use(honest: &States, input: &DataType, bytes: &[u8]) {
    let mut reader = Reader::with_limit(bytes, 1 << 20);
    let Ok(mut states) = States::decode(honest.kind(), input, honest.len(), &mut reader) else {
        return;
    };
    for other in [honest, &states.clone(), &states.clone()] {
        for statistic in data::statistics(states.kind()) {
            finish(&states, &statistic).ok();
        }
        merge(&mut states, other);
    }
    encode(&states);
}

#[test]
fn damaged_bytes_never_cause_a_panic() {
    tallyfold_mutate::for_cases(1500, 128 << 20, |mut mutator| {
        let kind = *mutator.pick(&[&KINDS[..], &KINDS_OF_PAIRS].concat());
        let input = mutator.pick(&data::types(kind).collect::<Vec<_>>()).clone();
        let rows = *mutator.pick(&[1, 2, 3, 9, 9, 40, 40, 600, 9000]);
        let values = data::column(&input, rows, &mut random(mutator.below(1 << 30) as u64));
        let mut honest = empty(kind, &input, 2);
        let groups: Vec<_> = (0..rows).map(|row| usize::from(row % 9 == 1)).collect();
        honest.add(&groups, &values).unwrap();
        let bytes = encode(&honest);
        for _ in 0..if rows > 600 { 2 } else { 12 } {
            decode_and_use(&honest, &input, &mutator.bytes(&bytes));
        }
    });
}
