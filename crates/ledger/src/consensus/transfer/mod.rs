//! Brings the whole state to a replica that lags by more than the log.
//!
//! The leader has it fetch the `files` of a near replica. If it cannot, and beside a node of version 11, the
//! leader sends its own records in `pages`. Either way the receiver fills a new index beside its old one and
//! switches at the end, so a crash half way costs only the work.

mod files;
mod pages;

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_model::{NodeId, Result, Version};
use tokio::sync::{Mutex, RwLock};

use super::{
    Incarnation, Vote,
    incarnation_number::Ends,
    machine::{Parcel, parcel},
    unavailable,
};
use crate::{node::Node, rules::Finding, storage::View};

/// For each call of a transfer.
const TIMEOUT: Duration = Duration::from_secs(5);
const TRIES: usize = 3;

#[derive(Default)]
pub(super) struct Transfers {
    /// Read-locked by each transfer that is under way.
    sending: RwLock<()>,
    /// With the number of its transfer.
    incoming: Mutex<Option<(u64, Incoming)>>,
}

impl Transfers {
    pub fn is_sending(&self) -> bool {
        self.sending.try_write().is_err()
    }
}

enum Incoming {
    /// How many have come, and the view that they fill.
    Pages(u64, View),
    Files(files::Fetch),
    Fetched(files::Fetched),
}

/// What each of the leader's messages begins with.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Header {
    ends: Ends,
    vote: Vote,
    transfer: u64,
}

impl Header {
    /// The receiver's vote, if it follows another leader by now.
    fn outvoted(self, incarnation: &Incarnation, leader: NodeId) -> Result<Option<Vote>> {
        if let Some(higher) = incarnation.log.outvotes(self.vote) {
            return Ok(Some(higher));
        }
        incarnation.may_follow()?;
        incarnation.incarnation_numbers.check(leader, self.ends).map(|()| None)
    }

    /// Switches to a view that has come whole, and gives the receiver's vote.
    async fn install(
        self,
        (node, incarnation): (&Node, &Incarnation),
        leader: NodeId,
        view: View,
    ) -> Result<Vote> {
        if let Some((committed, log_position)) = incarnation.last_committed(&node.view()?.head)
            && view.head.applied > Some(committed)
            && view.head.state.timeline_ids.find(log_position) != Finding::Held
        {
            *incarnation.refused.lock() = Some(self.vote.leader_id);
            return Err(node.dissent_from(leader));
        }
        let parcel = parcel(Arc::new(view));
        let installed = incarnation.raft.install_full_snapshot(self.vote, parcel).await;
        incarnation.incarnation_numbers.check(leader, self.ends)?;
        Ok(installed.map_err(unavailable)?.vote)
    }
}

/// Gives the receiver's vote, once it has at least the parcel's state or follows another leader.
pub(super) async fn send(node: &Node, to: NodeId, vote: Vote, parcel: Parcel) -> Result<Vote> {
    let incarnation = node.incarnation()?;
    let ends = incarnation.incarnation_numbers.ends(to);
    let header = || Header { ends, vote, transfer: node.host.random() };
    if let Some(least) = parcel.view.head.applied
        && node.cluster.net.versions().has(Version::V12)
        && let Some(vote) = files::direct((node, &incarnation), to, header(), least).await?
    {
        return Ok(vote);
    }
    pages::send((node, &incarnation), to, header(), parcel).await
}

pub(super) fn serve(node: &Arc<Node>) {
    files::serve(node);
    pages::serve(node);
}

/// Deletes what an earlier transfer has left, once nothing has its files open.
async fn abandon(
    (node, incarnation): (&Node, &Incarnation),
    earlier: Option<(u64, Incoming)>,
) -> Result<()> {
    let (replica, live) = (incarnation.replica.clone(), node.view()?);
    let delete = move || {
        drop(earlier);
        replica.keep_only(&live)
    };
    node.host.io(delete).await
}
