//! Serves a small side to the workers, whole or only the rows for some keys.

use std::sync::Arc;

use roaring::RoaringBitmap;
use tallyfold_codec::Writer;
use tallyfold_model::{Error, NodeId, Result};
use tallyfold_sql::SmallSide;

use crate::{
    fingerprint,
    gateway::Shared,
    messages::{Edge, FetchSide, SidePage},
    tree::wire_bytes,
    tuning::joins::{PAGE_BYTES, SLICE_ROWS},
};

pub async fn serve_page(
    gateway: Arc<Shared>,
    worker: NodeId,
    request: FetchSide,
) -> Result<SidePage> {
    gateway.check(request.origin)?;
    let request_bytes = wire_bytes(&request);
    let FetchSide { version, keys, from, .. } = request;
    let is_the_same = |side: &Arc<SmallSide>| {
        side.is_whole() && from.is_none_or(|(edition, _)| edition == side.edition())
    };
    let side = gateway.planner.sides().get(version).filter(is_the_same);
    let side =
        side.ok_or_else(|| Error::unavailable("the gateway no longer has that side of a join"))?;
    let make = move || {
        let keys =
            keys.map(|keys| fingerprint::decode(&keys)).transpose()?.map(RoaringBitmap::from_iter);
        page(&side, keys.as_ref(), from.map_or(0, |(_, row)| row as usize))
    };
    let page = gateway.tree.host.compute(make).await?;
    let bytes = request_bytes + wire_bytes(&page);
    gateway.sides.note_fetch(
        version,
        Edge { level: 1, parent: gateway.origin.gateway, child: worker, bytes },
    );
    Ok(page)
}

fn page(side: &SmallSide, keys: Option<&RoaringBitmap>, mut next: usize) -> Result<SidePage> {
    let mut page = Writer::new();
    let mut page_bytes = 0;
    let mut chosen = Vec::new();
    while next < side.rows() && page_bytes < PAGE_BYTES {
        let count = SLICE_ROWS.min(side.rows() - next);
        let rows = next as u32..(next + count) as u32;
        match keys.zip(side.keys().first()) {
            Some((wanted, key)) => {
                let key = key.slice(next, count);
                let fingerprints = rows.zip(fingerprint::of_column(&key));
                chosen.extend(
                    fingerprints.filter(|(_, it)| wanted.contains(*it)).map(|(row, _)| row),
                );
            }
            None => chosen.extend(rows),
        }
        next += count;
        if chosen.len() >= SLICE_ROWS || next == side.rows() && !chosen.is_empty() {
            let columns = side.take(&chosen)?;
            page_bytes +=
                columns.iter().map(|column| column.get_buffer_memory_size()).sum::<usize>();
            page.columns(chosen.len(), &columns)?;
            chosen.clear();
        }
    }
    let next = (next < side.rows()).then_some((side.edition(), next as u64));
    Ok(SidePage { rows: page.into_bytes().into(), next })
}
