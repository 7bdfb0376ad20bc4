//! A transfer of the leader's own records, a page at a time.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, NodeId, Result, Version};
use tokio::time::{Instant, timeout};

use super::{Header, Incoming, LONGEST_BUSY, STEP, abandon, order};
use crate::{
    cluster::message,
    consensus::{Incarnation, Vote, machine::Parcel, unavailable},
    node::Node,
    storage::{Head, Pair, Pairs, View, decode, encode},
};

/// One page is on its way at a time, so with 30 ms between sites this makes about 30 MB a second.
const PAGE_BYTES: usize = 1 << 20;

#[derive(Clone, Serialize, Deserialize)]
struct Page {
    header: Header,
    number: u64,
    records: Vec<Pair>,
    /// Comes with the last page. It is empty if the head has come in pieces.
    head: Option<Head>,
    /// From version 13 on, the encoded head follows the records in these, since nothing bounds its size.
    #[serde(default, with = "tallyfold_model::since_v12")]
    piece_of_head: Bytes,
}
// The reply is the receiver's vote, once there is no more to send: it is done, or follows another.
message!(Page => Option<Vote>, 4, Ledger, {
    const IS_BULKY: bool = true;
});

/// What has come of a transfer.
pub(super) struct Filling {
    pages: u64,
    view: View,
    head: Vec<u8>,
}

pub(super) async fn send(
    here @ (node, incarnation): (&Node, &Incarnation),
    to: NodeId,
    header: Header,
    Parcel { view, mut records }: Parcel,
) -> Result<Vote> {
    // The first page is empty, so that little is read for a replica that is down.
    let empty = |number| Page {
        header,
        number,
        records: Vec::new(),
        head: None,
        piece_of_head: Bytes::new(),
    };
    let (mut page, mut advanced, mut under_way) = (empty(0), Instant::now(), None);
    let mut unsent_head = None::<Bytes>;
    loop {
        match order(here, to, page.clone(), under_way.is_some()).await {
            Ok(Some(vote)) => return Ok(vote),
            Ok(None) if page.head.is_none() => {}
            Err(busy) if busy.code == Code::Overloaded && advanced.elapsed() < LONGEST_BUSY => {
                tokio::time::sleep(STEP).await;
                continue;
            }
            other => {
                return Err(other.err().unwrap_or_else(|| unavailable("a transfer broke off")));
            }
        }
        under_way = Some(incarnation.transfers.sending.read().await);
        (page, advanced) = (empty(page.number + 1), Instant::now());
        let next;
        (next, records) = node.host.io(move || (next_page(&mut records), records)).await;
        page.records = node.suspect_index(next)?;
        if !page.records.is_empty() {
            continue;
        }
        if !node.cluster.net.versions().has(Version::V13) {
            page.head = Some(view.head.clone());
            continue;
        }
        let (head, unsent) = (view.head.clone(), unsent_head.take());
        let unsent = unsent_head.insert(match unsent {
            Some(unsent) => unsent,
            None => node.host.io(move || encode(&head).into()).await,
        });
        page.piece_of_head = unsent.split_to(PAGE_BYTES.min(unsent.len()));
        page.head = unsent.is_empty().then(Head::default);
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
    node.serve(|node, leader, Page { header, number, records, head, piece_of_head }| async move {
        let incarnation = node.incarnation()?;
        if let Some(higher) = header.outvoted(&incarnation, leader)? {
            return Ok(Some(higher));
        }
        let slot = timeout(STEP, incarnation.transfers.incoming.lock()).await;
        let mut slot =
            slot.map_err(|_| Error::new(Code::Overloaded, "still at an earlier page"))?;
        if number == 0 && slot.as_ref().is_none_or(|(transfer, _)| *transfer != header.transfer) {
            abandon((&node, &incarnation), slot.take()).await?;
            let replica = incarnation.replica.clone();
            let view = node.host.io(move || replica.empty_view()).await?;
            let filling = Filling { pages: 0, view, head: Vec::new() };
            *slot = Some((header.transfer, Incoming::Pages(filling)));
        }
        let filling = match slot.as_mut().filter(|(transfer, _)| *transfer == header.transfer) {
            Some((_, Incoming::Pages(filling))) if number < filling.pages => return Ok(None),
            Some((_, Incoming::Pages(filling))) if number == filling.pages => filling,
            Some((_, Incoming::Ended(vote))) => return vote.clone().map(Some),
            _ => return Err(unavailable("that transfer was given up")),
        };
        let index = filling.view.index.clone();
        let writes = records.into_iter().map(|(key, value)| (key, Some(value))).collect();
        node.host.io(move || index.write(writes)).await?;
        filling.head.extend_from_slice(&piece_of_head);
        filling.pages += 1;

        let Some(head) = head else { return Ok(None) };
        let (mut view, pieces) = (filling.view.clone(), std::mem::take(&mut filling.head));
        *slot = None;
        view.head =
            if pieces.is_empty() { head } else { node.host.io(move || decode(&pieces)).await? };
        let vote = header.install((&node, &incarnation), leader, view).await;
        *slot = Some((header.transfer, Incoming::Ended(vote.clone())));
        vote.map(Some)
    });
}
