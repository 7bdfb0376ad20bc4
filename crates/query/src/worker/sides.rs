//! Fetches the small sides that a fragment looks things up in, once for each version.
//!
//! Of a long side, a worker asks only for the keys that its shard holds, which its key dictionary
//! knows, and later for those that have come since. A lookup checks that its key was asked for, so a
//! mistake here would fail a query, and never change an answer.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::ArrayRef,
    datatypes::{Field, Schema, SchemaRef},
};
use bytes::Bytes;
use futures::TryStreamExt;
use roaring::RoaringBitmap;
use tallyfold_codec::Reader;
use tallyfold_model::{Code, Error, Result, Shard, Snapshot};
use tallyfold_sql::{SideBuilder, SideUse, SideVersion, SmallSide, sides_of};
use tallyfold_store::ShardReader;
use tokio::{sync::Mutex, time::timeout};

use super::{Worker, stored_sides::Fetch};
use crate::{
    fingerprint,
    fold::identifying_column,
    messages::{FetchSide, Origin, SidePage},
    plan::Plan,
    recent::Recent,
    tuning::{
        hedge::STUCK,
        joins::{MOST_SIDES, PAGE_TIMEOUT, SLICE_ROWS},
    },
};

/// What a worker has asked for of each side. One fold at a time may fetch more of it.
pub struct SideShares(Recent<SideVersion, Arc<Mutex<Share>>>);

#[derive(Clone, Default)]
struct Share {
    /// The edition of the copy that the rest describes.
    edition: Option<u64>,
    /// The fingerprints of the first keys whose rows that copy has.
    keys: RoaringBitmap,
    /// They include all the values that each of these columns had at a snapshot.
    through: BTreeMap<(Shard, usize), Snapshot>,
}

impl Default for SideShares {
    fn default() -> Self {
        Self(Recent::new(MOST_SIDES))
    }
}

impl SideShares {
    fn of(&self, version: SideVersion) -> Arc<Mutex<Share>> {
        self.0.get(&version).unwrap_or_else(|| {
            let share = Arc::default();
            self.0.put(version, Arc::clone(&share), 1);
            share
        })
    }
}

/// A scan that is about to begin.
pub struct ShardScan<'a> {
    pub worker: &'a Worker,
    /// The gateway that has the sides.
    pub origin: Origin,
    pub plan: &'a Plan,
    pub shard: Shard,
    pub reader: &'a ShardReader,
    pub through: Snapshot,
}

/// The sides of a scan's fragment, with all that its rows can look up. They stay while they are held.
pub async fn sides_for(scan: &ShardScan<'_>) -> Result<Vec<Arc<SmallSide>>> {
    let mut sides = Vec::new();
    for used in sides_of(&scan.plan.fragment) {
        let mut fetching = std::pin::pin!(side_for(scan, &used));
        sides.push(loop {
            match timeout(STUCK / 4, &mut fetching).await {
                Ok(side) => break side?,
                // Another replica would have to wait for the same gateway.
                Err(_) => scan.worker.scanner.note_progress(),
            }
        });
    }
    Ok(sides)
}

async fn side_for(scan: &ShardScan<'_>, used: &SideUse) -> Result<Arc<SmallSide>> {
    let ShardScan { worker, plan, shard, reader, through, .. } = scan;
    let store = worker.planner.sides();
    let limits = worker.tree.config.joins;
    if let Some(whole) = store.get(used.version).filter(|side| side.is_whole()) {
        return Ok(whole);
    }
    let column =
        used.first_argument.as_ref().and_then(|it| identifying_column(it, &plan.table.spec));
    let column = column.filter(|_| used.version.rows >= limits.own_keys_from_rows);
    let own_keys = match column {
        Some(column) => worker
            .summaries(*shard, reader)
            .await?
            .dictionaries
            .keys(&plan.table, column, reader)
            .await?
            .zip(Some(column)),
        None => None,
    };

    let share = worker.side_shares.of(used.version);
    let mut share = share.lock().await;
    let held =
        store.get(used.version).filter(|it| it.is_whole() || share.edition == Some(it.edition()));
    if let Some(whole) = held.as_ref().filter(|side| side.is_whole()) {
        return Ok(whole.clone());
    } else if held.is_none() {
        *share = Share::default();
    }
    let mut lacking = None;
    if let Some((keys, column)) = own_keys {
        let known = share.through.get(&(*shard, column)).copied();
        if let Some(held) =
            held.as_ref().filter(|_| known.is_some_and(|known| !keys.grew_after(known)))
        {
            return Ok(held.clone());
        }
        let list = move || keys.narrow_fingerprints(known.unwrap_or(Snapshot::EMPTY));
        lacking = worker.tree.host.compute(list).await?.map(|new| new - &share.keys);
    }

    let side = match held {
        Some(held) if lacking.as_ref().is_some_and(RoaringBitmap::is_empty) => held,
        held => {
            let asked = lacking.as_ref().map(|keys| fingerprint::encode(keys.iter()));
            let mut side = fetch(scan, used, asked).await?;
            let covered = lacking.as_ref().map(|lacking| lacking | &share.keys);
            let finish = move || match covered {
                Some(covered) => {
                    let mut earlier = held.iter().flat_map(|held| batches_of(held));
                    earlier.try_for_each(|columns| side.push(&columns?))?;
                    Ok(covering(side.finish()?, covered))
                }
                None => side.finish(),
            };
            let side = worker.tree.host.compute(finish).await?;
            store.insert(side, &worker.tree.memory.sides)?
        }
    };
    share.edition = Some(side.edition());
    if let Some((lacking, column)) = lacking.zip(column) {
        share.keys |= lacking;
        share.through.insert((*shard, column), *through);
    }
    Ok(side)
}

/// The rows with some first keys, or else all.
async fn fetch(scan: &ShardScan<'_>, used: &SideUse, keys: Option<Bytes>) -> Result<SideBuilder> {
    let ShardScan { worker, origin, .. } = *scan;
    let fields = used.types.iter().map(|data_type| Field::new("", data_type.clone(), true));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let mut side = SideBuilder::new(&used.types, used.keys, Some(used.version))?;
    if used.version.is_stored {
        let fetch = Fetch::begin(worker, origin, used.version).await?;
        let mut pages = fetch.pages(keys);
        while let Some(rows) = pages.try_next().await? {
            side = extended(worker, side, &schema, rows).await?;
        }
        fetch.report().await;
        return Ok(side);
    }
    let mut request = FetchSide { origin, version: used.version, keys, from: None };
    loop {
        let SidePage { rows, next } =
            worker.net.call(origin.gateway, &request, PAGE_TIMEOUT).await?;
        side = extended(worker, side, &schema, rows).await?;
        if next.is_none() {
            return Ok(side);
        }
        request.from = next;
    }
}

/// The side with some more batches of rows.
async fn extended(
    worker: &Worker,
    mut side: SideBuilder,
    schema: &SchemaRef,
    rows: Bytes,
) -> Result<SideBuilder> {
    let schema = schema.clone();
    let decode = move || -> Result<_> {
        let mut page = Reader::new(&rows);
        while page.remaining() > 0 {
            side.push(page.rows(&schema, None)?.columns())?;
        }
        Ok(side)
    };
    let side = worker.tree.host.compute(decode).await?;
    if side.heap_bytes() as u64 > worker.tree.config.joins.budget_bytes {
        let message =
            "the rows of a join's side that one partition needs do not fit a worker's memory";
        return Err(Error::new(Code::TooLarge, message));
    }
    Ok(side)
}

fn batches_of(side: &SmallSide) -> impl Iterator<Item = Result<Vec<ArrayRef>>> {
    let starts = (0..side.rows()).step_by(SLICE_ROWS);
    starts.map(|start| {
        side.take(&Vec::from_iter(start as u32..side.rows().min(start + SLICE_ROWS) as u32))
    })
}

/// A side that has the rows for the keys with these fingerprints.
fn covering(side: SmallSide, covered: RoaringBitmap) -> SmallSide {
    side.covering(move |keys| {
        let mut known =
            (0..).zip(fingerprint::of_column(keys)).filter(|(row, _)| keys.is_valid(*row));
        known.all(|(_, fingerprint)| covered.contains(fingerprint))
    })
}
