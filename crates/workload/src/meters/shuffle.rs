//! Chance without state: hashes and permutations, so that any row can be made by itself.

/// SplitMix64's finisher: each bit of the input flips half the bits of the output.
pub fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

/// Where `value` goes in the permutation of `0..count` that `key` picks.
///
/// This is a Feistel network over the next power of four, run until it lands below `count`.
pub fn shuffled(mut value: u64, count: u64, key: u64) -> u64 {
    assert!(value < count, "{value} is not among {count} values");
    let half_bits = count.next_power_of_two().ilog2().div_ceil(2);
    let half = (1 << half_bits) - 1;
    loop {
        for round in 0..4 {
            let (left, right) = (value >> half_bits, value & half);
            let noise = mix(key ^ (round << 32 | right)) & half;
            value = right << half_bits | (left ^ noise);
        }
        if value < count {
            return value;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shuffle_has_each_value_once() {
        for count in [1, 2, 3, 16, 17, 1_000] {
            let mut values = Vec::from_iter((0..count).map(|value| shuffled(value, count, 7)));
            values.sort();
            assert_eq!(values, Vec::from_iter(0..count));
        }
    }
}
