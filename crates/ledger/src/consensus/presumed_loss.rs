//! A loss that nobody can show, since the voters that may have confirmed it have lost their disks.
//!
//! A voter without a log and without a [high-water mark](crate::high_water_mark) is no witness. It holds back
//! while the voters that have no log or are silent are a quorum, so no leader is elected unless a witness in
//! that quorum agrees. If an operator ends the wait, the voter first notes durably that it may have seen
//! anything. It then testifies to that, across any restarts, until the ledger has accepted the loss.

use std::{collections::BTreeMap, time::Duration};

use tallyfold_host::Host;
use tallyfold_model::{NodeId, Result};
use tokio::time::sleep;

use super::returning::Report;
use crate::{
    cluster::HIGH_WATER_MARK_FOLDER,
    high_water_mark::read_slots,
    node::Node,
    rules::{Finding, LogPosition, TimelineHistory, TimelineId},
    storage::frame,
};

const PAUSE: Duration = Duration::from_millis(100);

/// The voters that have lost their logs, if this one must hold back for that. `best` is the report with the
/// best log, which leads to `history`.
pub(super) async fn emptied_quorum(
    node: &Node,
    reports: &BTreeMap<NodeId, Report>,
    best: &Report,
    history: &TimelineHistory,
) -> Result<Vec<NodeId>> {
    // After a founding or a migration, all voters but one begin with nothing.
    let is_beginning = node.config.may_open.is_some() || history.is_in(TimelineId::default());
    let emptied = reports.iter().filter(|(id, it)| it.last.is_none() && best.names(**id));
    let emptied = Vec::from_iter(emptied.map(|(&id, _)| id));
    let must_wait = !is_beginning
        && emptied.contains(&node.config.me.id)
        && best.is_quorum(|it| emptied.contains(&it) || !reports.contains_key(&it))
        && !is_witness(&node.host).await?;
    Ok(if must_wait { emptied } else { Vec::new() })
}

/// Whether this node has kept a high-water mark. The [lineage](crate::lineage) of its rows is none, since
/// that is only as new as the last table.
async fn is_witness(host: &Host) -> Result<bool> {
    let slots = [read_slots(host, "replica").await?, read_slots(host, "worker").await?];
    Ok(slots.as_flattened().iter().any(|&mark| Some(LogPosition::default()) < mark))
}

fn path() -> String {
    format!("{HIGH_WATER_MARK_FOLDER}/presumed-loss")
}

/// What this voter has noted that it may have seen.
pub(super) async fn read(host: &Host) -> Result<Option<LogPosition>> {
    let disk = host.clone();
    host.io(move || frame::load(&disk, &path()).map_err(|error| error.at(path()))).await
}

/// Notes that, durably.
pub(super) async fn note(host: &Host, presumed: LogPosition) -> Result<()> {
    let disk = host.clone();
    Ok(host.io(move || disk.replace(&path(), &frame::seal(&presumed))).await?)
}

/// Keeps the ledger stopped for a loss that this voter has noted, and deletes the note once that is accepted.
pub(super) async fn testify_until_accepted(node: &Node) {
    let presumed = loop {
        match read(&node.host).await {
            Ok(None) => return,
            Ok(Some(presumed)) => break presumed,
            Err(_) => sleep(PAUSE).await,
        }
    };
    while node.state(|state| state.timeline_ids.find(presumed)) == Finding::Lacking {
        if node.state(|state| state.timeline_ids.check().is_ok()) {
            // If it fails, the next look finds the ledger still running.
            let _ = node.testify(node.config.me.id, presumed).await;
        }
        sleep(PAUSE).await;
    }
    // A note that stays is of an accepted loss, and stops nothing.
    let disk = node.host.clone();
    let _ = node.host.io(move || disk.remove(&path())).await;
}
