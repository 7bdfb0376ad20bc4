//! Reads a small side once for each version of it.

use std::{collections::BTreeSet, sync::Arc};

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tallyfold_model::{Code, Error, PartitionId, Result, Snapshot};
use tallyfold_sql::{Fragment, PlannedQuery, SideBuilder, SideMetadata, SideVersion, SmallSide};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    gateway::{run::Run, validity::Footprint},
    messages::Edge,
    recent::Recent,
    stream::Rows,
    tuning::{
        joins::{LONGEST_SHARED_READ, MOST_SIDES},
        worker::HOUSEKEEPING,
    },
};

/// The steps and the fragments of a stage, and the partitions that it does without.
type StageKey = (u128, u128, BTreeSet<PartitionId>);

/// What each stage's rows last were.
pub struct SideVersions {
    by_stage: Recent<StageKey, Arc<tokio::sync::Mutex<Option<Reading>>>>,
    /// The calls by which workers have fetched each side, until a query takes them for its own.
    unbilled: Recent<SideVersion, Vec<Edge>>,
    /// Where the sides are that stay on the workers.
    pub(super) stored: Recent<SideVersion, Arc<super::stored::PlannedSide>>,
}

#[derive(Clone)]
struct Reading {
    snapshot: Snapshot,
    footprints: Vec<Footprint>,
    version: SideVersion,
}

impl Default for SideVersions {
    fn default() -> Self {
        Self {
            by_stage: Recent::new(MOST_SIDES),
            unbilled: Recent::new(MOST_SIDES),
            stored: Recent::new(MOST_SIDES),
        }
    }
}

impl SideVersions {
    pub(super) fn note_fetch(&self, version: SideVersion, fetch: Edge) {
        let mut edges = self.unbilled.take(&version).unwrap_or_default();
        match edges.iter_mut().find(|edge| (edge.parent, edge.child) == (fetch.parent, fetch.child))
        {
            Some(edge) => edge.bytes += fetch.bytes,
            None => edges.push(fetch),
        }
        self.unbilled.put(version, edges, 1);
    }

    fn entry(&self, key: StageKey) -> Arc<tokio::sync::Mutex<Option<Reading>>> {
        self.by_stage.get(&key).unwrap_or_else(|| {
            let entry = Arc::default();
            self.by_stage.put(key, Arc::clone(&entry), 1);
            entry
        })
    }
}

/// A query's rows, which keep its sides in the gateway's store for as long as workers may fetch them.
/// The query is charged with those fetches.
pub fn holding(
    run: &Run,
    sides: Vec<Arc<SmallSide>>,
    stored: Vec<SideVersion>,
    rows: Rows,
) -> Rows {
    if sides.is_empty() && stored.is_empty() {
        return rows;
    }
    let gateway = run.gateway.clone();
    let stats = run.stats.clone();
    let charge = move || {
        let versions = sides.iter().map(|side| side.version()).chain(stored.iter().copied());
        let fetches = versions.filter_map(|version| gateway.sides.unbilled.take(&version));
        stats.costs().edges.extend(fetches.flatten());
    };
    charge();
    rows.inspect(move |_| charge()).boxed()
}

/// The rows of a query's current stage, which is a small side.
pub async fn small_side(
    run: &mut Run<'_>,
    query: &PlannedQuery,
    (metadata, schema): &(SideMetadata, SchemaRef),
) -> Result<Arc<SmallSide>> {
    let gateway = run.gateway;
    let table_of = |fragment: &Fragment| &run.catalog.tables[&fragment.table];
    let footprints =
        Vec::from_iter(query.fragments.iter().map(|it| Footprint::of(table_of(it), it)));
    let left_out = run.left_out.clone();
    let entry = match metadata.digest_of_steps.filter(|_| run.may_cache) {
        Some(steps) => {
            let encoded = query.fragments.iter().map(|it| it.encode(table_of(it)));
            let encoded = encoded.collect::<Result<Vec<Bytes>>>()?;
            let fragments =
                postcard::to_stdvec(&(metadata.keys, encoded)).expect("it is plain data");
            gateway.sides.entry((steps, xxh3_128(&fragments), left_out.clone()))
        }
        // No other query finds this one.
        None => Arc::default(),
    };

    // The query that is reading it may be willing to wait for a partition, and this one may not.
    let patience =
        LONGEST_SHARED_READ.min(run.deadline.saturating_duration_since(Instant::now()) / 2);
    let mut last = timeout(patience, entry.lock()).await.ok();
    let known = last.as_deref().and_then(Option::as_ref).filter(|it| it.footprints == footprints);
    let was_fixed = run.is_snapshot_fixed;
    let side = match known.and_then(|known| unchanged(run, known)) {
        Some(side) => {
            drop(last);
            query.fragments.iter().try_for_each(|fragment| run.note_reused(fragment))?;
            side
        }
        None => {
            let side = read(run, query, metadata, schema.clone()).await?;
            let is_newer =
                |last: &Option<Reading>| last.as_ref().is_none_or(|it| it.snapshot <= run.snapshot);
            if let Some(last) =
                last.as_mut().filter(|last| run.left_out == left_out && is_newer(last))
            {
                **last = Some(Reading {
                    snapshot: run.snapshot,
                    footprints: footprints.clone(),
                    version: side.version(),
                });
            }
            side
        }
    };
    // The large side may be read at any later snapshot at which this one is the same.
    run.is_snapshot_fixed = was_fixed;
    run.assumed_unchanged.extend(footprints);
    Ok(side)
}

fn unchanged(run: &Run, known: &Reading) -> Option<Arc<SmallSide>> {
    let is_unchanged =
        |it| run.gateway.is_unchanged(it, known.snapshot, run.snapshot).unwrap_or(false);
    known.footprints.iter().all(is_unchanged).then_some(())?;
    run.gateway.planner.sides().get(known.version).filter(|side| side.is_whole())
}

async fn read(
    run: &mut Run<'_>,
    query: &PlannedQuery,
    metadata: &SideMetadata,
    schema: SchemaRef,
) -> Result<Arc<SmallSide>> {
    let gateway = run.gateway;
    let budget_bytes = gateway.tree.config.joins.budget_bytes as usize;
    let mut rows = run.finish(query).await?;
    let types = Vec::from_iter(schema.fields().iter().map(|field| field.data_type().clone()));
    let mut side = SideBuilder::new(&types, metadata.keys, None)?;
    let mut reservations = Vec::new();
    let mut reserved_bytes = 0;
    while let Some(batch) = rows.try_next().await? {
        let push = move || side.push(batch.columns()).map(|()| (side.heap_bytes(), side));
        let bytes;
        (bytes, side) = gateway.tree.host.compute(push).await?;
        if bytes > budget_bytes {
            return Err(too_large(run, query, budget_bytes));
        } else if bytes > reserved_bytes {
            // Finishing the side copies its rows once more.
            reservations
                .push(gateway.planner.sandboxed().reserve_bytes(bytes - reserved_bytes).await?);
            reserved_bytes = bytes;
        }
    }
    let side = gateway.tree.host.compute(move || side.finish()).await?;
    let store = gateway.planner.sides().clone();
    let side = store.insert(side, &gateway.tree.memory.sides)?;
    let version = side.version();
    if store.is_lent(version) {
        // On a node that is no worker, nothing else would have the memory given back.
        gateway.tree.host.spawn(async move {
            while store.is_lent(version) {
                sleep(HOUSEKEEPING).await;
                store.forget_idle();
            }
        });
    }
    Ok(side)
}

fn too_large(run: &Run, query: &PlannedQuery, budget_bytes: usize) -> Error {
    let names =
        query.fragments.iter().map(|it| format!("{:?}", run.catalog.tables[&it.table].spec.name));
    let names = Vec::from_iter(BTreeSet::from_iter(names)).join(", ");
    let message = format!(
        "the side of a join or subquery that reads {names} takes over {} MiB, which is too much to move; \
         filter it, or match by fewer columns",
        budget_bytes >> 20
    );
    Error::new(Code::TooLarge, message)
}
