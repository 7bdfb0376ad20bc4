//! What a row costs in CPU and on disk, and how that grows with history.
//!
//! `tallyfold bench --scale deep` loads a dense history of [`meters()`] into three nodes. At each
//! checkpoint it stops, lets the cluster come to rest, and takes every figure. `--web-log` does the
//! same once for a table with no series. Both run the same scans on `duckdb` for comparison, and
//! both check every answer. `--months` takes one partition through years of data time, under a view that outlives its rows.
//!
//! The `rig` reads CPU, memory and disk from the operating system and not from the nodes, so
//! `--binary` can name any version of Tallyfold.

mod duckdb;
mod history;
mod meters;
mod months;
mod recovery;
mod report;
mod rig;
mod web_log;

use std::path::PathBuf;

use clap::{ValueEnum, value_parser};
use serde::Serialize;

pub use self::meters::run as meters;
pub use self::months::run as months;
pub use self::web_log::crowds::run as crowds;
pub use self::web_log::run as web_log;

/// The options of the deep scale.
#[derive(Clone, Debug, clap::Args, Serialize)]
#[group(id = "deep")]
pub struct Args {
    /// Also take the figures after these many hours of history, and not only at its end
    #[arg(long, value_name = "HOURS", value_delimiter = ',')]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub checkpoints: Vec<u32>,
    /// The table's retention
    #[arg(long, value_name = "HOURS", value_parser = value_parser!(u32).range(2..))]
    pub retention_hours: Option<u32>,
    /// With --months, how often a meter is read each day
    #[arg(long, default_value_t = 48, value_parser = value_parser!(u16).range(1..=1440), requires = "months")]
    pub readings_a_day: u16,
    /// What to measure at each checkpoint, besides saving and storage
    #[arg(long, value_delimiter = ',')]
    #[arg(default_value = "scans,dashboards,restart,gateway,refill,duckdb")]
    pub measure: Vec<Part>,
    /// How often each scan is asked; the figure is the median
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..=100))]
    pub repeats: u32,
    /// The cluster is at rest once it has hardly worked for this long
    #[arg(long, default_value_t = 3)]
    pub quiet_seconds: u32,
    /// The script that runs DuckDB
    #[arg(long, value_name = "FILE", default_value = "crates/workload/scripts/duckdb")]
    pub duckdb: PathBuf,
}

/// A part of a checkpoint that may be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Part {
    /// Queries that no view fits, one meter, and all history from the rollup
    Scans,
    /// Repeated dashboard queries
    Dashboards,
    /// Kill all nodes, and start them again
    Restart,
    /// Kill one node, and start it again
    Gateway,
    /// Kill one node, and start it on an empty disk
    Refill,
    /// The scans on DuckDB, on one thread
    Duckdb,
}
