//! A client of Tallyfold's HTTP interface, for the commands, the verifier and the benchmark.
//!
//! A [`Client`] sends one request to one node. [`Gateways`] spreads requests over a cluster, and
//! tries again where that is safe. [`Credentials`] makes clients of a secure cluster.
//!
//! This crate knows only the public interface. It must not know any other crate of the project, so
//! that a bug in the engine cannot also be in the checks that use it.

mod client;
mod credentials;
mod failure;
mod gateways;
mod messages;
mod metrics;
mod transport;

pub use client::{Client, escaped, table_path};
pub use credentials::{Credentials, builder};
pub use failure::{Failure, Refusal};
pub use gateways::{Gateways, Tried};
pub use messages::*;
pub use metrics::Metrics;
