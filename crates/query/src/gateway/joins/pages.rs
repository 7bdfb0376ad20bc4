//! Serves a small side to the workers, whole or only the rows for some keys.

use std::sync::Arc;

use arrow::{
    array::{RecordBatch, UInt32Array},
    compute::take_record_batch,
};
use roaring::RoaringBitmap;
use tallyfold_codec::Writer;
use tallyfold_model::{Error, NodeId, Result};
use tallyfold_sql::{SmallSide, batch_bytes};

use crate::{
    error::OrModelError,
    fingerprint,
    gateway::Shared,
    messages::{Edge, FetchSide, SidePage},
    tree::wire_bytes,
    tuning::joins::PAGE_BYTES,
};

/// A side is looked through so many rows at a time.
const SLICE_ROWS: usize = 4096;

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
    let side_bytes = batch_bytes(side.rows());
    let make = move || {
        let keys =
            keys.map(|keys| fingerprint::decode(&keys)).transpose()?.map(RoaringBitmap::from_iter);
        page(&side, keys.as_ref(), from.map_or(0, |(_, row)| row as usize))
    };
    let page = gateway.tree.host.bulk_of(side_bytes, make).await?;
    let bytes = request_bytes + wire_bytes(&page);
    gateway.sides.note_fetch(
        version,
        Edge { level: 1, parent: gateway.origin.gateway, child: worker, bytes },
    );
    Ok(page)
}

fn page(side: &SmallSide, keys: Option<&RoaringBitmap>, mut next: usize) -> Result<SidePage> {
    let all = side.rows();
    let most_rows = PAGE_BYTES / (batch_bytes(all) / all.num_rows().max(1)).max(1);
    let mut chosen = Vec::new();
    while next < all.num_rows() && chosen.len() <= most_rows {
        let count = SLICE_ROWS.min(most_rows + 1).min(all.num_rows() - next);
        let rows = next as u32..(next + count) as u32;
        match keys {
            Some(keys) => {
                let slice = all.column(0).slice(next, count);
                let wanted =
                    rows.zip(fingerprint::of_column(&slice)).filter(|(_, it)| keys.contains(*it));
                chosen.extend(wanted.map(|(row, _)| row));
            }
            None => chosen.extend(rows),
        }
        next += count;
    }
    let rows: RecordBatch = take_record_batch(all, &UInt32Array::from(chosen)).or_model()?;
    let mut out = Writer::new();
    out.rows(&rows)?;
    let next = (next < all.num_rows()).then_some((side.edition(), next as u64));
    Ok(SidePage { rows: out.into_bytes().into(), next })
}
