//! Brings the whole state to a replica that lags by more than the log.
//!
//! The leader has it fetch the `files` of a near replica. If it cannot, the leader sends its own records in
//! `pages`. Either way the receiver fills a new index beside its old one and switches at the end, so a crash half
//! way costs only the work.
//!
//! No call carries more than a chunk, and none is timed by the work that it sets off. The receiver says that it is
//! busy meanwhile, and keeps the outcome for an order that is repeated.

mod files;
mod pages;

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_model::{NodeId, Result};
use tokio::{
    sync::{Mutex, Notify, RwLock},
    time::timeout,
};

use super::{
    Incarnation, Vote,
    incarnation_number::Ends,
    machine::{Parcel, parcel},
    unavailable,
};
use crate::{cluster::Message, node::Node, rules::Finding, storage::View};

/// The silence after which a call of a transfer is repeated.
const TIMEOUT: Duration = Duration::from_secs(5);
/// How long an order waits for the work of an earlier one.
const STEP: Duration = Duration::from_secs(1);
/// A replica that checks or syncs its files is busy for a while, but one whose disk hangs is given up.
const LONGEST_BUSY: Duration = Duration::from_secs(600);
/// What a transfer has left, at its lender or its receiver, is dropped if nobody has asked for it for so long.
const LONGEST_IDLE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Transfers {
    /// Read-locked by each transfer that is under way.
    sending: RwLock<()>,
    /// With the number of its transfer.
    incoming: Arc<Mutex<Option<(u64, Incoming)>>>,
    /// Held while a loan is made.
    lending: Mutex<()>,
    /// Rung by each order that this replica gets.
    ordered: Notify,
}

impl Transfers {
    pub fn is_sending(&self) -> bool {
        self.sending.try_write().is_err()
    }
}

enum Incoming {
    Pages(pages::Filling),
    Files(files::Fetch),
    Fetched(files::Fetched),
    /// The files could not be fetched.
    Unfetched,
    /// The receiver's vote after the switch, or why that failed.
    Ended(Result<Vote>),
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
        incarnation.transfers.ordered.notify_one();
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
        && let Some(vote) = files::direct((node, &incarnation), to, header(), least).await?
    {
        return Ok(vote);
    }
    pages::send((node, &incarnation), to, header(), parcel).await
}

/// A leader's call to the receiver. One that may be down is asked only once, so that the next try has a newer state.
async fn order<M: Message + Sync>(
    (node, incarnation): (&Node, &Incarnation),
    to: NodeId,
    message: M,
    has_answered: bool,
) -> Result<M::Reply> {
    let (net, request) = (&node.cluster.net, node.cluster.stamp(message)?);
    match has_answered || incarnation.hears(to) {
        true => net.insist(to, &request, TIMEOUT).await,
        false => net.call(to, &request, TIMEOUT).await,
    }
}

/// Deletes the files of a transfer that its leader has given up, or that Raft has not installed. They take as much
/// space as the ledger, and would keep what is erased later.
pub(super) async fn tidy_up<Never>(node: &Node, incarnation: &Incarnation) -> Never {
    let Transfers { incoming, ordered, .. } = &incarnation.transfers;
    loop {
        ordered.notified().await;
        while timeout(LONGEST_IDLE, ordered.notified()).await.is_ok() {}
        let mut slot = incoming.lock().await;
        if abandon((node, incarnation), slot.take()).await.is_err() {
            ordered.notify_one();
        }
    }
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
