//! A transfer of a checkpoint's files, from a replica in the receiver's site or else from the leader.
//!
//! ```text
//! leader ──"get at least to 812"──▶ receiver ──"lend me your files"──▶ near replica
//!        ◀──"I have those of 815"──
//!        ──"switch to 815"────────▶
//! ```
//!
//! The lender may have a history that the ledger has given up. So the receiver switches only once the leader
//! has found the checkpoint in its own. The receiver works only while the leader asks, a second at a time.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tallyfold_model::{NodeId, Result, Snapshot, Version};
use tokio::time::{Instant, sleep, timeout};

use super::{Header, Incoming, TIMEOUT, TRIES, abandon};
use crate::{
    cluster::message,
    consensus::{Incarnation, LogId, Vote, unavailable},
    node::Node,
    rules::{Finding, LogPosition},
    storage::{Chunk, Download, Loan, View},
};

const CHUNKS_IN_FLIGHT: usize = 4;
const STEP: Duration = Duration::from_secs(1);
/// How long a lender, or the leader, may take to apply an entry that is known to be committed.
const LAG: Duration = Duration::from_millis(500);
/// A receiver that checks its files is busy for a while. One whose disk hangs must not keep the leader's log for ever.
const LONGEST_BUSY: Duration = Duration::from_secs(600);
/// A loan ends if nothing has been read of it for so long.
const LOAN_IDLE: Duration = Duration::from_secs(20);

/// From the leader to the receiver.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct CatchUp {
    header: Header,
    order: Order,
}
message!(CatchUp => Progress, 193, Ledger, {
    const SINCE: Version = Version::V12;
});

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Order {
    /// A checkpoint that is no older than this entry.
    Begin(LogId),
    GoOn,
    Switch,
}

#[derive(Serialize, Deserialize)]
enum Progress {
    /// It is still at work on an earlier order.
    Busy,
    Fetching,
    /// The checkpoint's entry, and the position that its lender had reached once it had listed the files.
    Fetched(LogId, LogPosition),
    /// It has switched, or follows another leader.
    Ended(Vote),
    Failed,
}

/// From the receiver to a lender: a checkpoint that is no older than this entry.
///
/// This and [`Read`] name no version, since a receiver with an empty disk has heard of none. Only a
/// [`CatchUp`] leads to them, and that shows that every member knows them.
#[derive(Serialize, Deserialize)]
struct Borrow(LogId);
message!(Borrow => (Loan, LogPosition), 194, Ledger);

/// A chunk of a loan's files. Without one, the loan is given back.
#[derive(Serialize, Deserialize)]
struct Read(u64, Option<Chunk>);
message!(Read => Bytes, 195, Ledger);

pub(super) struct Fetch {
    lender: NodeId,
    position: LogPosition,
    download: Download,
    began: Instant,
}

pub(super) struct Fetched(View, LogPosition);

/// The leader's part. It gives the receiver's vote, unless the state must go in another way.
pub(super) async fn direct(
    (node, incarnation): (&Node, &Incarnation),
    to: NodeId,
    header: Header,
    least: LogId,
) -> Result<Option<Vote>> {
    let (mut order, mut failures, mut advanced) = (Order::Begin(least), 0, Instant::now());
    let mut _under_way = None;
    loop {
        let progress = match node.cluster.call(to, CatchUp { header, order }, TIMEOUT).await {
            Err(_) if failures < TRIES && incarnation.hears(to) => {
                failures += 1;
                continue;
            }
            progress => progress?,
        };
        (failures, _under_way) = (0, Some(incarnation.transfers.sending.read().await));
        order = match progress {
            Progress::Busy if advanced.elapsed() < LONGEST_BUSY => continue,
            Progress::Fetching => Order::GoOn,
            Progress::Fetched(last, position) => {
                let _ =
                    timeout(LAG, node.reached(position.snapshot.max(Snapshot(last.index)))).await;
                let head = &node.view()?.head;
                let is_ours = (Some(least)..=head.applied).contains(&Some(last))
                    && (last == least || incarnation.log.recall(last).is_some())
                    && head.state.timeline_ids.find(position) == Finding::Held;
                if !is_ours {
                    return Ok(None);
                }
                Order::Switch
            }
            Progress::Ended(vote) => return Ok(Some(vote)),
            Progress::Busy | Progress::Failed => return Ok(None),
        };
        advanced = Instant::now();
    }
}

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, leader, CatchUp { header, order }| async move {
        let incarnation = node.incarnation()?;
        if let Some(higher) = header.outvoted(&incarnation, leader)? {
            return Ok(Progress::Ended(higher));
        }
        let Ok(mut slot) = timeout(STEP, incarnation.transfers.incoming.lock()).await else {
            return Ok(Progress::Busy);
        };
        let here = (&*node, &*incarnation);
        let incoming = match (slot.take_if(|(transfer, _)| *transfer == header.transfer), order) {
            (Some((_, Incoming::Fetched(Fetched(view, _)))), Order::Switch) => {
                return header.install(here, leader, view).await.map(Progress::Ended);
            }
            (Some((_, Incoming::Files(fetch))), _) => fetch.go_on(&node).await,
            (Some((_, incoming)), _) => Ok(incoming),
            (None, Order::Begin(least)) => {
                abandon(here, slot.take()).await?;
                Fetch::begin(here, leader, least).await.map(Incoming::Files)
            }
            (None, _) => return Err(unavailable("that transfer was given up")),
        };
        let incoming = incoming.inspect_err(|error| {
            tracing::warn!(%error, "the ledger's files cannot be fetched, so its leader sends the records");
        });
        *slot = incoming.ok().map(|it| (header.transfer, it));
        Ok(match &*slot {
            Some((_, Incoming::Files(_))) => Progress::Fetching,
            Some((_, Incoming::Fetched(Fetched(view, position)))) => {
                view.head.applied.map_or(Progress::Failed, |last| Progress::Fetched(last, *position))
            }
            _ => Progress::Failed,
        })
    });
    node.serve(|node, _, Borrow(least)| async move {
        let _ = timeout(LAG, node.reached(Snapshot(least.index))).await;
        node.check_memory()?;
        let incarnation = node.incarnation()?;
        if node.view()?.head.applied < Some(least) || !incarnation.has_sound_disk() {
            return Err(unavailable("this replica has no state to lend"));
        }
        let (replica, lender) = (incarnation.replica.clone(), node.clone());
        let loan = node.host.io(move || replica.lend(|| lender.view())).await;
        let loan = node.suspect_index(loan)?;
        let (replica, id, host) =
            (Arc::downgrade(&incarnation.replica), loan.id, node.host.clone());
        node.host.spawn(async move {
            loop {
                sleep(LOAN_IDLE).await;
                let Some(replica) = replica.upgrade() else { return };
                if host.io(move || replica.end_loan_if_idle(id)).await {
                    return;
                }
            }
        });
        Ok((loan, node.state(|state| state.timeline_ids.newest())))
    });
    node.serve(|node, _, Read(loan, chunk)| async move {
        let replica = node.incarnation()?.replica.clone();
        let read = move || match chunk {
            Some(chunk) => replica.read_lent(loan, chunk),
            None => {
                replica.end_loan(loan);
                Ok(Bytes::new())
            }
        };
        node.host.io(read).await
    });
}

impl Fetch {
    async fn begin(
        (node, incarnation): (&Node, &Incarnation),
        leader: NodeId,
        least: LogId,
    ) -> Result<Self> {
        let (cluster, began) = (&node.cluster, Instant::now());
        let near = cluster.replicas().into_iter().filter(|it| it.site == cluster.me.site);
        let is_fit =
            |id: &NodeId| ![cluster.me.id, leader].contains(id) && !cluster.net.is_suspect(*id);
        let mut failure = unavailable("nobody lends them");
        for lender in Vec::from_iter(near.map(|it| it.id).find(is_fit).into_iter().chain([leader]))
        {
            match cluster.call(lender, Borrow(least), TIMEOUT).await {
                Ok((loan, position)) => {
                    let download = Download::new(incarnation.replica.clone(), loan)?;
                    return Ok(Self { lender, position, download, began });
                }
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    async fn go_on(self, node: &Node) -> Result<Incoming> {
        let Self { lender, position, mut download, began } = self;
        let (loan, step_began) = (download.loan(), Instant::now());
        let due = download.lacking().take_while(move |_| step_began.elapsed() < STEP);
        let reads = stream::iter(due).map(|chunk| read(node, lender, loan, chunk));
        let mut reads = reads.buffered(CHUNKS_IN_FLIGHT).boxed();
        while let Some(bytes) = reads.next().await.transpose()? {
            download = node.host.io(move || download.write(&bytes).map(|()| download)).await?;
        }
        if download.lacking().next().is_some() {
            return Ok(Incoming::Files(Self { lender, position, download, began }));
        }
        let (bytes, _) = (download.bytes(), node.cluster.call(lender, Read(loan, None), LAG).await);
        let view = node.host.io(move || download.open()).await?;
        tracing::info!(%lender, bytes, took = ?began.elapsed(), "the ledger's files have been fetched");
        Ok(Incoming::Fetched(Fetched(view, position)))
    }
}

async fn read(node: &Node, lender: NodeId, loan: u64, chunk: Chunk) -> Result<Bytes> {
    let mut tries = 1;
    loop {
        match node.cluster.call(lender, Read(loan, Some(chunk)), TIMEOUT).await {
            Err(_) if tries < TRIES => tries += 1,
            bytes => return bytes,
        }
    }
}
