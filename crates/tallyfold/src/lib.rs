//! The `tallyfold` program: a node with its HTTP interface, and the commands that operators use.
//!
//! This is the outermost crate, and the only one that knows about processes, signals and HTTP. It
//! must not decide anything about data: that belongs to the crates below.

mod backup;
mod cluster;
mod connect;
mod container;
mod demo;
mod http;
mod kafka;
mod load;
mod log;
mod memory;
mod quarantine;
mod sandbox;
mod security;
mod serve;
mod settings;
mod shell;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tallyfold_workload::bench;
use tokio::signal::unix::{SignalKind, signal};

/// Statistics over data that stays where it is stored.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a local cluster with live synthetic meters, until Ctrl-C
    Demo(demo::Args),
    /// Run one node; with no seeds it is a whole system that keeps one copy
    Node(settings::Args),
    /// Start, inspect, change and stop a cluster
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Make the certificates for a secure cluster, or for more of its nodes
    Certs(security::certs::Args),
    /// Create, list and revoke a secure cluster's tokens
    Token(security::tokens::Args),
    /// Ask queries, in a shell or from a script
    Sql(shell::Args),
    /// Add the rows of files to a table
    Load(Box<load::Args>),
    /// Save each record of a Kafka topic in a table, exactly once
    Kafka(Box<kafka::Args>),
    /// Write the newest snapshot to a folder or S3 as Parquet, or bring such a backup up to date
    Backup(backup::save::Args),
    /// Put a backup's tables and views into a cluster
    Restore(backup::restore::Args),
    /// Ask a query, and check the answer by recomputing it here from its rows
    Verify(tallyfold_verify::Args),
    /// Measure a cluster under a fixed load, or check its promises while nodes fail
    Bench(Box<bench::Args>),
    /// Plan and run queries for the node that has started this process
    #[command(hide = true)]
    Sandbox(sandbox::Args),
}

/// Runs the command that the arguments of this process name.
pub fn run() -> ExitCode {
    // A gateway has a connection to every node, and the usual soft limit is 1,024 files.
    if let Ok((_, most)) = getrlimit(Resource::RLIMIT_NOFILE) {
        setrlimit(Resource::RLIMIT_NOFILE, most, most).ok();
    }
    let outcome = match Cli::parse().command {
        Command::Demo(args) => on_all_cores(demo::run(args)),
        Command::Node(args) => serve::run(args),
        Command::Cluster(command) => on_all_cores(command.run()),
        Command::Certs(args) => security::certs::run(args),
        Command::Token(args) => on_all_cores(security::tokens::run(args)),
        Command::Sql(args) => return exit_code(on_all_cores(shell::run(args))),
        Command::Load(args) => on_all_cores(load::run(*args)),
        Command::Kafka(args) => on_all_cores(kafka::run(*args)),
        Command::Backup(args) => on_all_cores(backup::save::run(args)),
        Command::Restore(args) => on_all_cores(backup::restore::run(args)),
        Command::Sandbox(args) => sandbox::run(args),
        Command::Verify(args) => return exit_code(on_all_cores(tallyfold_verify::run(args))),
        Command::Bench(args) => on_all_cores(until_told_to_stop(bench::run(*args))),
    };
    exit_code(outcome.map(|()| ExitCode::SUCCESS))
}

fn exit_code(outcome: Result<ExitCode>) -> ExitCode {
    match outcome {
        Ok(code) => code,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn on_all_cores<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Runtime::new()?.block_on(command)
}

/// Drops the command at Ctrl-C, which lets it clean up as it would not if the process just ended.
async fn until_told_to_stop(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::select! {
        () = told_to_stop()? => anyhow::bail!("interrupted"),
        outcome = command => outcome,
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Catches Ctrl-C and SIGTERM from now on. The future ends at the first of them.
fn told_to_stop() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
