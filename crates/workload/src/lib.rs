//! Synthetic meters, the benchmark and the promise checker.
//!
//! All of it is an ordinary client. This crate knows Tallyfold's public interface and must not
//! know any other crate of the project, so that a bug in the engine cannot also be in its judge.

pub mod bench;
pub mod client;
mod clock;
pub mod cluster;
pub mod credentials;
pub mod faults;
pub mod gateways;
pub mod greedy;
pub mod meters;
pub mod metrics;
pub mod postgres;
