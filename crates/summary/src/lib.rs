//! Mergeable states, their error bounds and their wire form.
//!
//! This crate must not know about SQL, disks or the network.

mod statistic;

pub use statistic::{Bound, Fraction, Kind, Statistic};
