//! Sends the whole state to a replica that lags by more than the log, a page at a time.
//!
//! The receiver fills a new index beside its old one and switches when the head arrives, so a crash
//! half way costs only the work.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Error, NodeId, Result};
use tokio::sync::{Mutex, RwLock};

use super::{
    Vote,
    incarnation_number::Ends,
    machine::{Parcel, parcel},
    unavailable,
};
use crate::{
    cluster::message,
    node::Node,
    rules::Finding,
    storage::{Head, Pair, Pairs, View},
};

/// One page is on its way at a time, so with 30 ms between sites this makes about 30 MB a second.
const PAGE_BYTES: usize = 1 << 20;
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
const PAGE_TRIES: usize = 3;

#[derive(Default)]
pub(super) struct Transfers {
    /// Read-locked by each transfer that is under way.
    sending: RwLock<()>,
    incoming: Mutex<Option<Incoming>>,
}

impl Transfers {
    pub fn is_sending(&self) -> bool {
        self.sending.try_write().is_err()
    }
}

struct Incoming {
    transfer: u64,
    pages: u64,
    view: View,
}

#[derive(Clone, Serialize, Deserialize)]
struct Page {
    ends: Ends,
    vote: Vote,
    transfer: u64,
    number: u64,
    records: Vec<Pair>,
    /// Comes with the last page.
    head: Option<Head>,
}
// The reply is the receiver's vote, once there is no more to send: it is done, or follows another.
message!(Page => Option<Vote>, 4, Ledger);

pub(super) async fn send(node: &Node, to: NodeId, vote: Vote, parcel: Parcel) -> Result<Vote> {
    let (incarnation, transfer) = (node.incarnation()?, node.host.random());
    let (Parcel { view, mut records }, mut _under_way) = (parcel, None);
    // The first page is empty, so that little is read for a replica that is down.
    let ends = incarnation.incarnation_numbers.ends(to);
    let mut page = Page { ends, vote, transfer, number: 0, records: Vec::new(), head: None };
    let mut tries = 1;
    loop {
        match node.cluster.call(to, page.clone(), PAGE_TIMEOUT).await {
            Ok(Some(vote)) => return Ok(vote),
            Ok(None) if page.head.is_none() => {}
            _ if page.number > 0 && tries < PAGE_TRIES => {
                tries += 1;
                continue;
            }
            other => {
                return Err(other.err().unwrap_or_else(|| unavailable("a transfer broke off")));
            }
        }
        _under_way = Some(incarnation.transfers.sending.read().await);
        let next;
        (next, records) = node.host.io(move || (next_page(&mut records), records)).await;
        let next = node.suspect_index(next)?;
        let head = next.is_empty().then(|| view.head.clone());
        (page, tries) = (Page { number: page.number + 1, records: next, head, ..page }, 1);
    }
}

fn next_page(records: &mut Pairs) -> Result<Vec<Pair>> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    while bytes < PAGE_BYTES
        && let Some((key, value)) = records.next().transpose()?
    {
        bytes += key.len() + value.len();
        page.push((key, value));
    }
    Ok(page)
}

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, leader, Page { ends, vote, transfer, number, records, head }| async move {
        let incarnation = node.incarnation()?;
        if let Some(higher) = incarnation.log.outvotes(vote) {
            return Ok(Some(higher));
        }
        incarnation.may_follow()?;
        incarnation.incarnation_numbers.check(leader, ends)?;
        let mut slot = incarnation.transfers.incoming.lock().await;
        if number == 0 && slot.as_ref().is_none_or(|incoming| incoming.transfer != transfer) {
            let (replica, live, abandoned) =
                (incarnation.replica.clone(), node.view()?, slot.take());
            let make = move || {
                drop(abandoned);
                replica.keep_only(&live).and_then(|()| replica.empty_view())
            };
            *slot = Some(Incoming { transfer, pages: 0, view: node.host.io(make).await? });
        }
        let incoming = slot.as_mut().filter(|at| at.transfer == transfer && number <= at.pages);
        let incoming = incoming.ok_or_else(|| Error::unavailable("that transfer was given up"))?;
        let index = incoming.view.index.clone();
        let writes = records.into_iter().map(|(key, value)| (key, Some(value))).collect();
        node.host.io(move || index.write(writes)).await?;
        incoming.pages = incoming.pages.max(number + 1);

        let Some(head) = head else { return Ok(None) };
        if let Some((committed, log_position)) = incarnation.last_committed(&node.view()?.head)
            && head.applied > Some(committed)
            && head.state.timeline_ids.find(log_position) != Finding::Held
        {
            *incarnation.refused.lock() = Some(vote.leader_id);
            return Err(node.dissent_from(leader));
        }
        let mut view = incoming.view.clone();
        (view.head, *slot) = (head, None);
        let installed = incarnation.raft.install_full_snapshot(vote, parcel(Arc::new(view))).await;
        incarnation.incarnation_numbers.check(leader, ends)?;
        Ok(Some(installed.map_err(unavailable)?.vote))
    });
}
