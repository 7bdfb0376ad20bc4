//! A transfer of the leader's own records, a page at a time.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfold_model::{NodeId, Result};

use super::{Header, Incoming, TIMEOUT, TRIES, abandon};
use crate::{
    cluster::message,
    consensus::{Incarnation, Vote, machine::Parcel, unavailable},
    node::Node,
    storage::{Head, Pair, Pairs},
};

/// One page is on its way at a time, so with 30 ms between sites this makes about 30 MB a second.
const PAGE_BYTES: usize = 1 << 20;

#[derive(Clone, Serialize, Deserialize)]
struct Page {
    header: Header,
    number: u64,
    records: Vec<Pair>,
    /// Comes with the last page.
    head: Option<Head>,
}
// The reply is the receiver's vote, once there is no more to send: it is done, or follows another.
message!(Page => Option<Vote>, 4, Ledger);

pub(super) async fn send(
    (node, incarnation): (&Node, &Incarnation),
    to: NodeId,
    header: Header,
    Parcel { view, mut records }: Parcel,
) -> Result<Vote> {
    // The first page is empty, so that little is read for a replica that is down.
    let mut page = Page { header, number: 0, records: Vec::new(), head: None };
    let (mut tries, mut _under_way) = (1, None);
    loop {
        match node.cluster.call(to, page.clone(), TIMEOUT).await {
            Ok(Some(vote)) => return Ok(vote),
            Ok(None) if page.head.is_none() => {}
            _ if page.number > 0 && tries < TRIES => {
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
    node.serve(|node, leader, Page { header, number, records, head }| async move {
        let incarnation = node.incarnation()?;
        if let Some(higher) = header.outvoted(&incarnation, leader)? {
            return Ok(Some(higher));
        }
        let mut slot = incarnation.transfers.incoming.lock().await;
        if number == 0 && slot.as_ref().is_none_or(|(transfer, _)| *transfer != header.transfer) {
            abandon((&node, &incarnation), slot.take()).await?;
            let replica = incarnation.replica.clone();
            let view = node.host.io(move || replica.empty_view()).await?;
            *slot = Some((header.transfer, Incoming::Pages(0, view)));
        }
        let (pages, view) = match &mut *slot {
            Some((transfer, Incoming::Pages(pages, view)))
                if *transfer == header.transfer && number <= *pages =>
            {
                (pages, view)
            }
            _ => return Err(unavailable("that transfer was given up")),
        };
        let index = view.index.clone();
        let writes = records.into_iter().map(|(key, value)| (key, Some(value))).collect();
        node.host.io(move || index.write(writes)).await?;
        *pages = (*pages).max(number + 1);

        let Some(head) = head else { return Ok(None) };
        let mut view = view.clone();
        (view.head, *slot) = (head, None);
        header.install((&node, &incarnation), leader, view).await.map(Some)
    });
}
