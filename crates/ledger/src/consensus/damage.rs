//! Damage to a replica's files: how it is found, mended, and only then given up.
//!
//! A running replica reads its files from time to time, and writes a rotten one again from memory. One
//! that starts on a log with holes fills them from the others, which may have holes of their own
//! elsewhere. If that fails, it forgets what lies beyond the hole only once the voters are known to have
//! all of it that can have been committed. Until then, or until an operator accepts the loss, it changes
//! nothing on its disk and takes no part.

use std::{sync::Arc, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tallyfold_host::is_out_of_descriptors;
use tallyfold_model::{Code, Error, Result};
use tokio::time::{Instant, sleep};

use super::{Ballot, Incarnation, LogId, returning::may_forget, standing};
use crate::{
    cluster::message,
    node::Node,
    storage::{Replica, Run, Salvage, View},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Requests wait this long for other replicas that may be starting too, and are then told of the damage.
const PATIENCE: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(200);
const SCRUB_REST: Duration = Duration::from_secs(20);
/// A large index is checked less often, so that this much is read on average.
const SCRUB_BYTES_PER_SECOND: u64 = 1 << 20;

/// Asks for entries of the log that end in this one.
#[derive(Serialize, Deserialize)]
struct Recall(LogId);
message!(Recall => Option<Run>, 26, Repair, cancellable: true);

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, Recall(last)| async move {
        let damaged = node.damaged_log.lock().clone();
        Ok(match damaged {
            Some(salvage) => salvage.recall(last),
            None => node.incarnation()?.log.recall(last),
        })
    });
}

/// Reads what an incarnation can begin from, and changes nothing.
pub(super) async fn read_disk(
    node: &Node,
    folder: &str,
    replica: Arc<Replica>,
) -> Result<(Option<View>, Salvage)> {
    // If nobody has a better index, the next try makes do with this one.
    let is_index_damaged = node.take_index_damage();
    let read = || {
        let (host, path, replica) = (node.host.clone(), folder.to_owned(), replica.clone());
        node.host.io(move || -> Result<_> {
            let view = match if is_index_damaged { Ok(None) } else { replica.load() } {
                Ok(None) | Err(Error { code: Code::Disk, .. })
                    if replica.mend_index() == Ok(true) =>
                {
                    replica.load()?
                }
                view => view?,
            };
            let applied = view.as_ref().and_then(|view| view.head.applied);
            Ok((view, Salvage::read(&host, &path, applied)?))
        })
    };
    let (view, mut salvage) = match read().await {
        Err(error) if error.code == Code::Disk => {
            node.fail(error);
            sleep(PATIENCE).await;
            match read().await {
                Err(error)
                    if error.code == Code::Disk
                        && !is_out_of_descriptors(&error)
                        && others_have_all(node).await =>
                {
                    tracing::warn!(%error, "the ledger on disk cannot be read, and will be fetched again");
                    replica.forget_checkpoint();
                    Default::default()
                }
                outcome => outcome?,
            }
        }
        outcome => outcome?,
    };
    if salvage.missing().is_some() {
        *node.damaged_log.lock() = Some(Arc::new(salvage.clone()));
        view.iter().for_each(|view| node.cluster.learn(&view.head.state.membership.layout));
    }
    let deadline = Instant::now() + PATIENCE;
    while let Some(missing) = salvage.missing() {
        node.cluster.ask_seeds().await;
        if let Some(run) = recall(node, missing).await {
            tracing::warn!(%missing, "damaged entries of the ledger's log have been fetched again");
            salvage = salvage.filled(run);
        } else if may_forget(
            salvage.true_end(),
            node.config.me.id,
            &standing::reports_of_others(node).await,
        ) {
            tracing::warn!("part of the ledger on disk is damaged, and will be fetched again");
            break;
        } else if node.is_damage_accepted.load(Relaxed) {
            tracing::warn!(%missing, "going on without the end of the ledger's log");
            break;
        } else if Instant::now() < deadline {
            sleep(PAUSE).await;
        } else {
            let message = format!("{folder} is damaged, and no other replica has what it lacks");
            return Err(Error::corrupt(message));
        }
    }
    Ok((view, salvage))
}

/// Whether the other voters have all that was committed, whatever this replica's log may have.
async fn others_have_all(node: &Node) -> bool {
    node.cluster.ask_seeds().await;
    let me = node.config.me.id;
    let beyond_any = LogId::new(Ballot { term: u64::MAX, node_id: me }, 0);
    may_forget(Some(beyond_any), me, &standing::reports_of_others(node).await)
}

async fn recall(node: &Node, last: LogId) -> Option<Run> {
    let others = node.cluster.other_replicas().into_iter();
    let answers: FuturesUnordered<_> =
        others.map(|other| node.cluster.call(other, Recall(last), CALL_TIMEOUT)).collect();
    let ends_right = |run: &Run| run.entries.last().is_some_and(|entry| entry.log_id == last);
    answers.filter_map(|answer| ready(answer.ok().flatten().filter(ends_right))).next().await
}

/// Checks a running replica's files. Returns only if the disk fails.
pub(super) async fn scrub(node: &Node, incarnation: &Incarnation) -> Result<()> {
    loop {
        let index_bytes = node.view()?.index.size_bytes();
        sleep(SCRUB_REST + Duration::from_secs(index_bytes / SCRUB_BYTES_PER_SECOND)).await;
        incarnation.log.scrub().await?;

        let (replica, view) = (incarnation.replica.clone(), node.view()?);
        let index = view.index.clone();
        let outcome = node.host.io(move || replica.scrub(&view)).await;
        // The leader may have sent another index meanwhile, and this one been deleted.
        if !Arc::ptr_eq(&index, &node.view()?.index) {
            continue;
        }
        incarnation.is_rotten.store(outcome.is_err(), Relaxed);
        match outcome {
            Err(error) if error.code == Code::Corrupt => {
                tracing::error!(%error, "the ledger's index has rotted on this node");
                if others_are_sound(node, incarnation).await {
                    return node.suspect_index(Err(error));
                }
            }
            outcome => outcome?,
        }
    }
}

/// Whether the ledger can go on without this replica, and so give it another index.
async fn others_are_sound(node: &Node, incarnation: &Incarnation) -> bool {
    let voters =
        incarnation.raft.metrics().borrow_watched().membership_config.voter_ids().collect();
    standing::reaches_quorum(node, voters, CALL_TIMEOUT).await
}
