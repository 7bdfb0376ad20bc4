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
use futures::{StreamExt, stream, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, NodeId, Result, Snapshot, Version};
use tokio::{
    sync::oneshot,
    time::{Instant, MissedTickBehavior, interval, sleep, timeout},
};

use super::{Header, Incoming, LONGEST_BUSY, LONGEST_IDLE, STEP, TIMEOUT, abandon};
use crate::{
    cluster::message,
    consensus::{Incarnation, LogId, Vote, unavailable},
    node::Node,
    rules::{Finding, LogPosition},
    storage::{Chunk, Download, Loan, View},
};

const CHUNKS_IN_FLIGHT: usize = 4;
/// How long a lender, or the leader, may take to apply an entry that is known to be committed.
const LAG: Duration = Duration::from_millis(500);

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
    /// It has finished the last step, and is ready for the next or has begun that.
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
message!(Borrow => (Loan, LogPosition), 194, Ledger, {
    const IS_BULKY: bool = true;
});

/// A chunk of a loan's files. Without one, the loan is given back.
#[derive(Serialize, Deserialize)]
struct Read(u64, Option<Chunk>);
message!(Read => Bytes, 195, Ledger, {
    const IS_BULKY: bool = true;
});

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
    let (mut order, mut advanced, mut under_way) = (Order::Begin(least), Instant::now(), None);
    loop {
        let (here, message) = ((node, incarnation), CatchUp { header, order });
        let progress = super::order(here, to, message, under_way.is_some()).await?;
        under_way = Some(incarnation.transfers.sending.read().await);
        order = match progress {
            Progress::Busy if advanced.elapsed() < LONGEST_BUSY => continue,
            Progress::Fetching => Order::GoOn,
            Progress::Fetched(last, position) => {
                let _ =
                    timeout(LAG, node.reached(position.snapshot.max(Snapshot(last.index)))).await;
                let head = &node.view()?.head;
                if last != least && Some(last) <= incarnation.log.purged() {
                    return Err(unavailable("the log has passed the files that were fetched"));
                }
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
        let lock = incarnation.transfers.incoming.clone().lock_owned();
        let Ok(mut slot) = timeout(STEP, lock).await else { return Ok(Progress::Busy) };
        let (report, progress) = oneshot::channel();
        node.host.clone().spawn(async move {
            let here = (&*node, &*incarnation);
            drop(report.send(carry_out(here, leader, CatchUp { header, order }, &mut slot).await));
        });
        match timeout(2 * STEP, progress).await {
            Ok(progress) => progress.map_err(unavailable)?,
            Err(_) => Ok(Progress::Fetching),
        }
    });
    node.serve(|node, _, Borrow(least)| async move {
        let _ = timeout(LAG, node.reached(Snapshot(least.index))).await;
        node.check_memory()?;
        let incarnation = node.incarnation()?;
        if node.view()?.head.applied < Some(least) || !incarnation.has_sound_disk() {
            return Err(unavailable("this replica has no state to lend"));
        }
        let at_work = |_| Error::new(Code::Overloaded, "a checkpoint is being made for a loan");
        let _lending = incarnation.transfers.lending.try_lock().map_err(at_work)?;
        let (replica, lender) = (incarnation.replica.clone(), node.clone());
        let loan = node.host.io(move || replica.lend(|| lender.view())).await;
        let loan = node.suspect_index(loan)?;
        let (replica, id, host) =
            (Arc::downgrade(&incarnation.replica), loan.id, node.host.clone());
        node.host.spawn(async move {
            loop {
                sleep(LONGEST_IDLE).await;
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

/// The receiver's part.
async fn carry_out(
    here: (&Node, &Incarnation),
    leader: NodeId,
    CatchUp { header, order }: CatchUp,
    slot: &mut Option<(u64, Incoming)>,
) -> Result<Progress> {
    let incoming = match (slot.take_if(|(transfer, _)| *transfer == header.transfer), order) {
        (Some((_, Incoming::Fetched(Fetched(view, _)))), Order::Switch) => {
            Ok(Incoming::Ended(header.install(here, leader, view).await))
        }
        (Some((_, Incoming::Files(fetch))), _) => fetch.go_on(here.0).await,
        (Some((_, incoming)), _) => Ok(incoming),
        (None, Order::Begin(least)) => {
            abandon(here, slot.take()).await?;
            Fetch::begin(here, leader, least).await.map(Incoming::Files)
        }
        (None, _) => return Err(unavailable("that transfer was given up")),
    };
    let incoming = incoming.unwrap_or_else(|error| {
        tracing::warn!(%error, "the ledger's files cannot be fetched, so its leader sends the records");
        Incoming::Unfetched
    });
    match &slot.insert((header.transfer, incoming)).1 {
        Incoming::Files(_) => Ok(Progress::Fetching),
        Incoming::Fetched(Fetched(view, position)) => Ok(view
            .head
            .applied
            .map_or(Progress::Failed, |last| Progress::Fetched(last, *position))),
        Incoming::Ended(vote) => vote.clone().map(Progress::Ended),
        Incoming::Pages(_) | Incoming::Unfetched => Ok(Progress::Failed),
    }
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
            match borrow(node, lender, least).await {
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

/// A lender first makes a checkpoint, which takes as long as its state is large. So it is asked again while the
/// earlier calls stay open, and is awaited for as long as it says that it is at work.
async fn borrow(node: &Node, lender: NodeId, least: LogId) -> Result<(Loan, LogPosition)> {
    let (mut calls, mut asking) = (FuturesUnordered::new(), interval(TIMEOUT / 3));
    let (began, mut heard) = (Instant::now(), Instant::now());
    asking.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some(loan) = calls.next() => match loan {
                Err(Error { code: Code::Overloaded, .. }) => heard = Instant::now(),
                loan => return loan,
            },
            _ = asking.tick() => {
                if heard.elapsed() > TIMEOUT - STEP || began.elapsed() > LONGEST_BUSY / 4 {
                    return Err(unavailable(format!("{lender} does not answer")));
                }
                calls.push(node.cluster.call(lender, Borrow(least), LONGEST_BUSY));
            }
        }
    }
}

async fn read(node: &Node, lender: NodeId, loan: u64, chunk: Chunk) -> Result<Bytes> {
    node.cluster.net.insist(lender, &node.cluster.stamp(Read(loan, Some(chunk)))?, TIMEOUT).await
}
