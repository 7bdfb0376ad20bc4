//! What the ledger keeps for each batch, and what that comes to at the national target.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;
use tallyfold_client::Client;

use crate::bench::deep::report::{Figures, Unit};
use crate::meters::{DAY_S, Scale};

/// Settlement reaches back 28 months, and the target keeps every batch for that long.
const NATIONAL_DAYS: f64 = 851.0;
/// The default of the setting `detailed_batches`.
const DETAILED_BATCHES: f64 = 4e9;
const REPLICAS: usize = 3;

#[derive(Deserialize)]
struct Usage {
    bytes: BTreeMap<String, f64>,
    detailed_batches: f64,
    outlined_batches: f64,
}

/// Measures one partition that has so many meters. It notes nothing until there are epochs of both kinds.
pub async fn measure(gateway: &Client, meters: u32, figures: &mut Figures) -> Result<()> {
    let Usage { mut bytes, detailed_batches, outlined_batches } =
        serde_json::from_slice(&gateway.get("/v1/cluster/ledger").await?)?;
    if detailed_batches == 0.0 || outlined_batches == 0.0 {
        return Ok(());
    }
    let mut take = |kind| bytes.remove(kind).unwrap_or(0.0);
    let common = (take("epochs") + take("identities")) / (detailed_batches + outlined_batches);
    let recent = common + take("timelines") / detailed_batches;
    let old = common + take("outlines") / outlined_batches;
    let claim = take("claims") / f64::from(meters);
    let rest: f64 = bytes.values().sum();
    figures.note("ledger: a recent batch", Unit::Bytes, recent);
    figures.note("ledger: an old batch", Unit::Bytes, old);
    figures.note("ledger: a meter's claim", Unit::Bytes, claim);
    figures.note("ledger: all else of a partition", Unit::Megabytes, rest / 1e6);

    let target = Scale::National.size();
    let batch_every_s = f64::from(target.read_every_s) * f64::from(target.rounds_a_batch);
    let batches = f64::from(target.collectors) * NATIONAL_DAYS * DAY_S as f64 / batch_every_s;
    let national = DETAILED_BATCHES * recent
        + (batches - DETAILED_BATCHES) * old
        + f64::from(target.collectors) * f64::from(target.meters_each) * claim
        + (target.nodes / REPLICAS) as f64 * rest;
    figures.note("ledger: all that at the national target", Unit::Megabytes, national / 1e6);
    Ok(())
}
