//! Mergeable states, their error bounds and their wire form.
//!
//! A [`Statistic`] is what a user asks of a group. It is finished from a state of some [`Kind`],
//! which can be built from any share of the rows and merged with the states of the other shares.
//! [`States`] holds one such state for each group, and is all that other crates see.
//!
//! Inside, each kind is one small file that implements the `Summary` trait:
//!
//! | kind | holds | any order and tree gives |
//! | --- | --- | --- |
//! | count, sum, moments | n, Σx and Σx², never rounded | the same bits |
//! | comoments | the same of two columns, and Σxy | the same bits |
//! | min, max | one value | the same bits |
//! | arg min, arg max | one value with its rank | the same bits |
//! | list, distinct list | every value with its sort key | the same bits |
//! | distinct values, histogram | every value, every value with its count | the same bits |
//! | distinct sketch | ids, then coupons, then UltraLogLog registers | the same bits |
//! | quantiles | a histogram, thinned once it is large | the same bound |
//! | frequent | Misra-Gries counters | the same bound |
//! | stored | any of those, read from a table's text | what that kind gives |
//!
//! This crate must not know about SQL, disks or the network.

mod arg_extreme;
mod bits;
mod comoments;
mod count;
mod distinct;
mod even_sample;
mod exact;
mod extreme;
mod frames;
mod frequent;
mod histogram;
mod list;
mod mode;
mod moments;
mod narrowing;
mod numeric;
mod pair;
mod percentile;
mod quantiles;
mod seed;
mod states;
mod statistic;
mod stored;
mod stored_columns;
mod subtraction;
mod sum;
mod summary;
mod value;
mod wire;

pub use distinct::SampleRate;
pub use narrowing::Thinning;
pub use numeric::{Moment, Numeric, Rounding};
pub use seed::{draw_seed, hash_seed, set_hash_seed};
pub use states::States;
pub use statistic::{Bound, Fraction, Kind, Regression, Statistic};
pub use subtraction::Remainder;
