//! The summaries, seen only through `States`.

mod bounds;
mod data;
mod exact;
mod laws;
mod numeric;
mod pairs;
mod stored;
mod wire;

use arrow::{
    array::{Array, ArrayRef},
    datatypes::DataType,
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;
use tallyfold_summary::{Fraction, Kind, States, Statistic};

type Random = Xoshiro256PlusPlus;

fn random(seed: u64) -> Random {
    Random::seed_from_u64(seed)
}

fn share(share: f64) -> Fraction {
    Fraction::new(share).unwrap()
}

fn empty(kind: Kind, input: &DataType, groups: usize) -> States {
    let mut states = States::new(kind, input).unwrap();
    states.resize(groups);
    states
}

/// One group that has seen these values.
fn fold(kind: Kind, values: &dyn Array) -> States {
    let mut states = empty(kind, values.data_type(), 1);
    states.add(&vec![0; values.len()], values).unwrap();
    states
}

fn all_groups(states: &States) -> Vec<usize> {
    (0..states.len()).collect()
}

fn finish(states: &States, statistic: &Statistic) -> Result<ArrayRef> {
    states.finish(statistic, &all_groups(states))
}

/// Merges each group into the one with the same number.
fn merge(ours: &mut States, theirs: &States) {
    let pairs: Vec<_> = (0..theirs.len()).map(|group| (group, group)).collect();
    ours.merge(theirs, &pairs).unwrap();
}

/// Merges pairs drawn at random until one is left.
fn merge_in_any_tree(mut parts: Vec<States>, random: &mut Random) -> States {
    while parts.len() > 1 {
        let theirs = parts.swap_remove(random.random_range(0..parts.len()));
        let ours = random.random_range(0..parts.len());
        merge(&mut parts[ours], &theirs);
    }
    parts.remove(0)
}

fn encode(states: &States) -> Vec<u8> {
    let mut writer = Writer::new();
    states.encode(&all_groups(states), &mut writer);
    writer.into_bytes()
}

fn round_trip(states: &States, input: &DataType) -> States {
    let bytes = encode(states);
    let mut reader = Reader::new(&bytes);
    let decoded = States::decode(states.kind(), input, states.len(), &mut reader).unwrap();
    reader.finish().unwrap();
    decoded
}
