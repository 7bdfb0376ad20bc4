//! Fetches the small sides that a fragment looks things up in, once for each version.
//!
//! Of a long side, a worker asks only for the keys that its shard holds, which its key dictionary
//! knows, and later for those that have come since. A lookup checks that its key was asked for, so a
//! mistake here would fail a query, and never change an answer.
//!
//! When a stored side has changed, its new share is made from the last one and the rows that differ.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrow::{
    array::{ArrayRef, BooleanArray},
    compute::filter_record_batch,
};
use bytes::Bytes;
use roaring::RoaringBitmap;
use tallyfold_model::{Layout, Result, Shard, Snapshot};
use tallyfold_net::Net;
use tallyfold_sql::{Planner, SideBuilder, SideStore, SideUse, SideVersion, SmallSide, sides_of};
use tallyfold_store::ShardReader;
use tokio::{sync::Mutex, time::timeout};

use super::Worker;
use crate::{
    error::OrModelError,
    fingerprint,
    fold::identifying_column,
    messages::{FetchSide, Origin, Piece, SideChanges, SidePage},
    plan::Plan,
    recent::Recent,
    tree::{
        Tree,
        side_share::{Fetch, Fetcher, covering, decoded, schema_of, with_page},
    },
    tuning::{
        hedge::STUCK,
        joins::{MOST_SIDES, PAGE_TIMEOUT, SLICE_ROWS},
    },
};

/// What a worker has asked for of each side. One fold at a time may fetch more of it.
pub struct SideShares {
    by_version: Recent<SideVersion, Arc<Mutex<Share>>>,
    /// For each family of stored sides, the version that was last fetched, and its pieces.
    latest: Recent<SideVersion, (SideVersion, Arc<[Piece]>)>,
}

#[derive(Clone, Default)]
struct Share {
    /// The edition of the copy that the rest describes.
    edition: Option<u64>,
    /// The fingerprints of the first keys whose rows that copy has.
    keys: RoaringBitmap,
    /// They include all the values that each of these columns had at a snapshot.
    through: BTreeMap<(Shard, usize), Snapshot>,
}

impl Share {
    /// The copy that it describes, or else a whole one.
    fn side_in(&self, store: &SideStore, version: SideVersion) -> Option<Arc<SmallSide>> {
        store.get(version).filter(|it| it.is_whole() || self.edition == Some(it.edition()))
    }
}

impl Default for SideShares {
    fn default() -> Self {
        Self { by_version: Recent::new(MOST_SIDES), latest: Recent::new(MOST_SIDES) }
    }
}

impl SideShares {
    fn note_latest(&self, version: SideVersion, fetch: &Fetch) {
        let side = fetch.side();
        self.latest.put(side.family, (version, side.pieces[..].into()), 1);
    }

    fn of(&self, version: SideVersion) -> Arc<Mutex<Share>> {
        self.by_version.get(&version).unwrap_or_else(|| {
            let share = Arc::default();
            self.by_version.put(version, Arc::clone(&share), 1);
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
    let mut held = share.side_in(store, used.version);
    if held.is_none() {
        *share = Share::default();
        if used.version.is_stored {
            held = inherited(scan, used, &mut share).await?;
        }
    }
    if let Some(whole) = held.as_ref().filter(|side| side.is_whole()) {
        return Ok(whole.clone());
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
        lacking = Some(worker.tree.host.compute(list).await? - &share.keys);
    }

    let side = match held {
        Some(held) if lacking.as_ref().is_some_and(RoaringBitmap::is_empty) => held,
        held => {
            let asked = lacking.as_ref().map(|keys| fingerprint::encode(keys.iter()));
            let mut side = fetch(scan, used, asked).await?;
            let covered = lacking.as_ref().map(|lacking| lacking | &share.keys);
            let finish = move || match covered {
                Some(covered) => {
                    let mut earlier =
                        held.iter().flat_map(|held| batches_of(held, BTreeSet::new()));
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

/// The share of a stored side that has the keys of the last one, if that is here and little has changed.
async fn inherited(
    &ShardScan { worker, origin, .. }: &ShardScan<'_>,
    used: &SideUse,
    share: &mut Share,
) -> Result<Option<Arc<SmallSide>>> {
    let (store, shares) = (worker.planner.sides(), &worker.side_shares);
    let fetch = Fetch::begin(worker, origin, used.version).await?;
    let Some((version, pieces)) = shares.latest.get(&fetch.side().family) else { return Ok(None) };
    // Two folds must not wait for each other's shares.
    let last = shares.of(version).try_lock().map(|last| last.clone()).unwrap_or_default();
    let Some(old) = last.side_in(store, version) else { return Ok(None) };
    let changes = fetch.changes_since(&pieces).await?;
    fetch.report().await;
    let Some(changes) = changes else { return Ok(None) };
    let own = used.clone();
    let apply = move || changed(&old, &last.keys, &changes, &own).map(|side| (side, last));
    let (side, last) = worker.tree.host.compute(apply).await?;
    let side = store.insert(side, &worker.tree.memory.sides)?;
    *share = Share { edition: Some(side.edition()), ..last };
    shares.note_latest(used.version, &fetch);
    Ok(Some(side))
}

/// A side after some changes. Unless it is whole, it has only the keys with these fingerprints.
fn changed(
    old: &SmallSide,
    keys: &RoaringBitmap,
    changes: &[SideChanges],
    used: &SideUse,
) -> Result<SmallSide> {
    let (schema, mut gone, mut added) = (schema_of(used), BTreeSet::new(), Vec::new());
    for SideChanges { began, ceased } in changes {
        for rows in decoded(ceased, &schema) {
            old.find_equal(rows?.columns(), &mut gone)?;
        }
        for rows in decoded(began, &schema) {
            let rows = rows?;
            let are_own = fingerprint::of_column(rows.column(0));
            let are_own = are_own.map(|key| Some(old.is_whole() || keys.contains(key)));
            added.push(filter_record_batch(&rows, &BooleanArray::from_iter(are_own)).or_model()?);
        }
    }
    if gone.is_empty() && added.iter().all(|rows| rows.num_rows() == 0) {
        return Ok(old.renamed(used.version));
    }
    let mut side = SideBuilder::new(&used.types, used.keys, Some(used.version))?;
    batches_of(old, gone).try_for_each(|columns| side.push(&columns?))?;
    added.iter().try_for_each(|rows| side.push(rows.columns()))?;
    let side = side.finish()?;
    Ok(if old.is_whole() { side } else { covering(side, keys.clone()) })
}

/// The rows with some first keys, or else all.
async fn fetch(scan: &ShardScan<'_>, used: &SideUse, keys: Option<Bytes>) -> Result<SideBuilder> {
    let ShardScan { worker, origin, .. } = *scan;
    if used.version.is_stored {
        let fetch = Fetch::begin(worker, origin, used.version).await?;
        let side = fetch.share(used, keys).await?;
        worker.side_shares.note_latest(used.version, &fetch);
        return Ok(side);
    }
    let schema = schema_of(used);
    let mut side = SideBuilder::new(&used.types, used.keys, Some(used.version))?;
    let mut request = FetchSide { origin, version: used.version, keys, from: None };
    loop {
        let SidePage { rows, next } =
            worker.net.call(origin.gateway, &request, PAGE_TIMEOUT).await?;
        side = with_page(&worker.tree, side, &schema, rows).await?;
        if next.is_none() {
            return Ok(side);
        }
        request.from = next;
    }
}

/// Its rows, but for some.
fn batches_of(
    side: &SmallSide,
    gone: BTreeSet<u32>,
) -> impl Iterator<Item = Result<Vec<ArrayRef>>> {
    let starts = (0..side.rows()).step_by(SLICE_ROWS);
    starts.map(move |start| {
        let rows = start as u32..side.rows().min(start + SLICE_ROWS) as u32;
        side.take(&Vec::from_iter(rows.filter(|row| !gone.contains(row))))
    })
}

impl Fetcher for Worker {
    fn net(&self) -> &Net {
        &self.net
    }

    fn tree(&self) -> &Tree {
        &self.tree
    }

    fn planner(&self) -> &Planner {
        &self.planner
    }

    fn layout(&self) -> Arc<Layout> {
        self.follower.layout()
    }
}
