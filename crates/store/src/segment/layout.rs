//! Which batches of a segment share a unit.
//!
//! A producer reports on the same series each time, so its batches go into one block, late ones too.
//! Small producers share a block, with those that have the same cluster key if there are enough.

use tallyfold_model::KeySet;

use crate::batch::Batch;

/// A block takes in no further producer once it has this share of the most rows that it may have,
const ENOUGH_SHARE: usize = 8;
/// and no further cluster key once it has this share.
const ENOUGH_SHARE_FOR_A_KEY: usize = 64;
/// To find one series is to decode something of each in its block, and each row says which of all the
/// producers' ticks it has. So a block takes no more producers than this, once it has the share below.
const MOST_PRODUCERS: usize = 64;
const ENOUGH_SHARE_FOR_MANY: usize = 256;

/// The units, each as the positions of its batches, by producer and then by time.
pub fn units(batches: &[Batch], weights: &[u32], block_rows: usize) -> Vec<Vec<u32>> {
    let key = |&at: &u32| match &*batches[at as usize].keys {
        KeySet::Only(keys) if keys.len() == 1 => keys.first(),
        _ => None,
    };
    let source = |at: &u32| (key(at), &batches[*at as usize].producer);
    let weight = |&at: &u32| weights[at as usize] as usize;
    // An empty batch does not say what its columns are, and cannot be coded with others.
    let (empty, mut order): (Vec<_>, Vec<_>) =
        (0..batches.len() as u32).partition(|&at| batches[at as usize].rows == 0);
    order.sort_by_key(|at| (source(at), batches[*at as usize].times.map(|times| times.first)));

    let mut units: Vec<Vec<u32>> = Vec::new();
    let (mut filled, mut producers) = (0, 0);
    for own in order.chunk_by(|a, b| source(a) == source(b)) {
        let own_weight: usize = own.iter().map(weight).sum();
        let is_same_key = units.last().is_some_and(|unit| key(&unit[0]) == key(&own[0]));
        let enough = block_rows
            / match is_same_key {
                _ if producers >= MOST_PRODUCERS => ENOUGH_SHARE_FOR_MANY,
                true => ENOUGH_SHARE,
                false => ENOUGH_SHARE_FOR_A_KEY,
            };
        let mut is_closed =
            units.is_empty() || filled >= enough || filled + own_weight > block_rows;
        // A producer that needs several blocks gets blocks of about one size.
        let even_weight = own_weight.div_ceil(own_weight.div_ceil(block_rows).max(1));
        for at in own {
            if is_closed || filled + weight(at) > block_rows {
                units.push(Vec::new());
                (filled, producers) = (0, 0);
            }
            units.last_mut().expect("a unit has been begun").push(*at);
            filled += weight(at);
            is_closed = own_weight > block_rows && filled >= even_weight;
        }
        producers += 1;
    }
    units.extend((!empty.is_empty()).then_some(empty));
    units
}
