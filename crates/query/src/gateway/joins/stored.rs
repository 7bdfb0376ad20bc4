//! A side that stays where it is stored. The gateway only names its rows, and says where they are.

use std::sync::Arc;

use arrow::datatypes::Schema;
use tallyfold_model::{Error, NodeId, Result, Snapshot};
use tallyfold_sql::{
    Fragment, PlannedQuery, RowStream, Shape, SideMetadata, SideVersion, sides_of,
};

use crate::{
    gateway::{Shared, run::Run, scope::Scope, validity::Footprint},
    messages::{Edge, FetchedSide, LocateSide, Privacy, RowWatermark, StoredSide, Task, Wording},
    plan::Plan,
    tree::wire_bytes,
};

/// A side as it was described when its query began, and what it takes to renew its terms.
pub struct PlannedSide {
    side: StoredSide,
    plan: Plan,
    snapshot: Snapshot,
}

/// The version of a query's current stage, if that is a side which workers are to fetch from each other.
pub fn stored_side(
    run: &mut Run<'_>,
    query: &PlannedQuery,
    metadata: &SideMetadata,
    schema: &Schema,
) -> Result<Option<SideVersion>> {
    let fragments = run.overlay.fragments(&query.fragments);
    let (Some(picks), [fragment]) = (&metadata.stored_columns, &fragments[..]) else {
        return Ok(None);
    };
    let (gateway, table) = (run.gateway, run.table_of(fragment)?);
    let Shape::Stream(stream) = &fragment.shape else { return Ok(None) };
    let is_plain = stream.passes.is_empty() && stream.top.is_none();
    if !is_plain || !sides_of(fragment).is_empty() {
        return Ok(None);
    }
    let columns = picks.iter().map(|&at| stream.columns[at].clone()).collect();
    let picked = RowStream { columns, order: Vec::new(), ..(**stream).clone() };
    let picked = Fragment::new(table.id, fragment.filter.clone(), Shape::Stream(picked.into()));
    let plan = Plan::compile(&gateway.planner, table.clone(), picked)?;
    let mut fields = plan.output.fields().iter().zip(schema.fields());
    if !fields.all(|(stored, wanted)| stored.data_type() == wanted.data_type()) {
        return Ok(None);
    }

    run.check_retained(fragment, &table)?;
    let erased = run.check_readable(&plan)?;
    let mut scope = Scope::of(gateway, &plan, run.snapshot, &run.left_out)?;
    scope.directories.clear();
    let pieces = scope.pieces(&Default::default());
    // Rows expire or are given up without a change of their shard's snapshot.
    let family = postcard::to_stdvec(&(metadata.keys, &plan.encoded, table.generation()));
    let family = SideVersion::of_stored(&family.expect("it is plain data"), 0);
    let description = postcard::to_stdvec(&(family, &pieces));
    let rows = scope.asked.iter().map(|shard| shard.rows).sum();
    let version = SideVersion::of_stored(&description.expect("it is plain data"), rows);
    let task = Task {
        origin: gateway.origin,
        serial: run.stats.query().serial,
        may_cache: run.may_cache,
        table: table.id,
        watermark: RowWatermark::of(&plan.table),
        erased,
        fragment: Wording::Spelled(plan.encoded.clone()),
        privacy: Privacy::Alone,
        extensions: Vec::new(),
    };
    let side = StoredSide { family, task, pieces };
    gateway.sides.stored.put(
        version,
        Arc::new(PlannedSide { side, plan, snapshot: run.snapshot }),
        1,
    );
    run.note_reused(fragment)?;
    run.assumed_unchanged.push(Footprint::of(&table, fragment));
    Ok(Some(version))
}

pub async fn locate(
    gateway: Arc<Shared>,
    worker: NodeId,
    request: LocateSide,
) -> Result<StoredSide> {
    let LocateSide(origin, version) = request;
    gateway.check(origin)?;
    let side = gateway.sides.stored.get(&version);
    let side =
        side.ok_or_else(|| Error::unavailable("the gateway no longer knows that side of a join"))?;
    let PlannedSide { side, plan, snapshot } = &*side;
    let mut side = side.clone();
    if gateway.renew_terms(plan, *snapshot, &mut side.task, &mut side.pieces)? {
        // The rows by which it differs from an earlier version may be gone, so no share is made from one.
        side.family = version;
    }
    let bytes = if worker == origin.gateway { 0 } else { wire_bytes(&request) + wire_bytes(&side) };
    gateway
        .sides
        .note_fetch(version, Edge { level: 1, parent: origin.gateway, child: worker, bytes });
    Ok(side)
}

/// Hears of the calls by which a worker has fetched its share, for the statistics of the query.
pub async fn note_fetched(
    gateway: Arc<Shared>,
    FetchedSide(version, edges): FetchedSide,
) -> Result<()> {
    edges.into_iter().for_each(|edge| gateway.sides.note_fetch(version, Edge { level: 2, ..edge }));
    Ok(())
}
