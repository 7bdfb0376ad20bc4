//! `tallyfold bench --greedy`: a fuzzer that looks for statements which harm a node.
//!
//! Twelve clients send one statement at once to one gateway, while batches are saved and a dashboard
//! is refreshed at all of them. Whatever the statement, it must end soon after its timeout, no node
//! may pass its memory, and the others' work must go on. The `known` statements come first, and then
//! as many as are asked for from the `generator`.

mod footprint;
mod generator;
pub mod known;
mod trial;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tokio::task::block_in_place;

pub use self::{
    footprint::{Footprint, cpu_time_of_ended_sandboxes, sandboxes_of},
    trial::{MEMORY_BYTES, Outcome, Rig},
};
use crate::cluster::{LocalCluster, Spec};

/// Starts a cluster, and tries the known statements and then so many that the seed decides.
pub async fn run(mut spec: Spec, seed: u64, count: u64) -> Result<Value> {
    spec.options.push(format!("--set=memory_bytes={MEMORY_BYTES}"));
    let cluster = block_in_place(|| LocalCluster::start(spec))?;
    let rig = Rig::load(cluster.nodes()?).await?;
    let drawn =
        (seed..seed + count).map(|seed| (format!("seed {seed}"), generator::statement(seed)));
    let known = known::all().into_iter().map(|(name, sql)| (name.to_owned(), sql));

    println!("{}", Outcome::HEADING);
    let mut report = Vec::new();
    let mut harmful = 0;
    for (name, sql) in known.chain(drawn) {
        let outcome = rig.trial(&sql).await?;
        println!("{outcome}  {name}");
        let harms = outcome.harms();
        if !harms.is_empty() {
            harmful += 1;
            println!("  HARM: {}\n  {sql:.600}", harms.join("; "));
        }
        report.push(json!({"name": name, "outcome": outcome, "harms": harms}));
        // A node that has died or is still busy would be held against the next statement too.
        if !outcome.has_recovered() {
            for node in cluster.nodes()? {
                footprint::kill(node.pid);
            }
            block_in_place(|| cluster.command(&["down"]).and_then(|()| cluster.up()))?;
            rig.use_nodes(cluster.nodes()?);
        }
    }
    ensure!(harmful == 0, "{harmful} of {} statements harmed a node", report.len());
    Ok(report.into())
}
