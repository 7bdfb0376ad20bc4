//! Never a wrong answer: clients, their history, and the check of each promise against it.
//!
//! A [`Load`] keeps producers and askers at work and writes down all that they send and get.
//! Someone else breaks the cluster meanwhile: `tallyfold bench --faults` does it to real
//! processes, and the simulation to nodes in memory. [`check`] then judges the [`History`].

mod check;
mod clients;
mod correctors;
mod data;
pub mod differential;
mod encode;
mod history;
mod load;
mod primary_key;
mod query;
mod run;
mod sql;
mod transactions;

pub use check::{Promise, Verdict, check};
pub use history::{Correction, Expect, History, List, Save};
pub use load::{Gateways, Load, Pace};
pub(crate) use run::Relays;
pub use run::{Args, run};
pub use transactions::Connections;
