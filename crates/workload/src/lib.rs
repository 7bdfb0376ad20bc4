//! Synthetic meters, the benchmark and the promise checker.
//!
//! All of it is an ordinary client. This crate knows Tallyfold's public interface and must not
//! know any crate of the engine, so that a bug in the engine cannot also be in its judge.

pub mod bench;
mod clock;
pub mod cluster;
pub mod faults;
pub mod greedy;
pub mod meters;
pub mod ports;
pub mod postgres;
