//! How the zone map of one batch is serialized, for `#[serde(with)]`.
//!
//! It is in every commit and every entry, and so crosses the network about ten times. Its last time is much
//! the same in all batches of a moment, which header compression sees. The first may be any, if the batch
//! has corrections, so that goes as a distance: three bytes, if it is whole seconds.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{KeySet, TimeSpan, ZoneMap};

const MICROS_PER_SECOND: i64 = 1_000_000;

#[derive(Serialize, Deserialize)]
enum Times {
    None,
    Only(i64),
    WholeSeconds { last: i64, seconds: u32 },
    Any { last: i64, micros: i64 },
}

/// Writes one.
pub fn serialize<S: Serializer>(zone_map: &ZoneMap, serializer: S) -> Result<S::Ok, S::Error> {
    let times = zone_map.times.map_or(Times::None, |TimeSpan { first, last }| {
        let micros = last.wrapping_sub(first);
        match u32::try_from(micros / MICROS_PER_SECOND) {
            _ if micros == 0 => Times::Only(last),
            Ok(seconds) if micros % MICROS_PER_SECOND == 0 => Times::WholeSeconds { last, seconds },
            _ => Times::Any { last, micros },
        }
    });
    (times, &zone_map.keys).serialize(serializer)
}

/// The inverse of [`serialize`].
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ZoneMap, D::Error> {
    let (times, keys) = <(Times, KeySet)>::deserialize(deserializer)?;
    let ending = |last: i64, micros| Some(TimeSpan { first: last.wrapping_sub(micros), last });
    let times = match times {
        Times::None => None,
        Times::Only(last) => ending(last, 0),
        Times::WholeSeconds { last, seconds } => {
            ending(last, i64::from(seconds) * MICROS_PER_SECOND)
        }
        Times::Any { last, micros } => ending(last, micros),
    };
    Ok(ZoneMap { times, keys })
}
