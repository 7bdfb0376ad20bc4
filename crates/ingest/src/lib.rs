//! The way of a batch: check, place, copy, commit. And the upkeep of its copies ever after.
//!
//! This crate must not know about HTTP or SQL, nor how a disk is laid out.

mod check;

pub use check::{Format, check};
