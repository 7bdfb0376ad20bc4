//! A side that stays where it is stored. The gateway only names its rows, and says where they are.

use std::sync::Arc;

use arrow::datatypes::Schema;
use futures::future::join_all;
use tallyfold_model::{Error, NodeId, PartitionId, Reason, Result, Shard, Snapshot, Span};
use tallyfold_sql::{
    Fragment, PlannedQuery, RowStream, Shape, SideMetadata, SideVersion, sides_of,
};

use crate::{
    gateway::{Shared, run::Run, scope::Scope, validity::Footprint},
    messages::{
        Consumer, Edge, FetchedSide, LocateSide, OpenRows, Piece, Privacy, RowWatermark, Share,
        StoredSide, Task, Wording,
    },
    plan::Plan,
    tree::{is_out_of_reach, wire_bytes},
};

/// A side as it was described when its query began, and what it takes to renew its terms.
pub struct PlannedSide {
    side: StoredSide,
    plan: Plan,
    snapshot: Snapshot,
    is_pinned: bool,
}

impl PlannedSide {
    /// Those of its partitions that cannot serve their rows just now. Each is asked for none of them.
    async fn out_of_reach(&self, gateway: &Shared) -> Result<Vec<PartitionId>> {
        let StoredSide { mut task, mut pieces, .. } = self.side.clone();
        gateway.renew_terms(&self.plan, self.snapshot, &mut task, &mut pieces)?;
        let (tree, layout, task) = (&gateway.tree, &gateway.ledger.layout(), &task);
        let probe = |piece: Piece| async move {
            let (partition, through) = (piece.partition, piece.span.through);
            let request = OpenRows {
                ticket: tree.host.random().to_le_bytes(),
                task: task.clone(),
                piece,
                span: Span { after: through, through },
                share: Share::Private,
                offset: 0,
                page_bytes: 0,
                consumer: Consumer::Join(None),
            };
            let shard = Shard { table: task.table, partition };
            let outcome = tree.ask_holder(layout, shard, through, &request).await;
            outcome.is_err_and(|error| is_out_of_reach(&error)).then_some(partition)
        };
        Ok(join_all(pieces.into_iter().map(probe)).await.into_iter().flatten().collect())
    }
}

/// Has a query's stages run again, since its stored sides name partitions that it now does without.
fn sides_are_outdated() -> Error {
    Error::unavailable("a partition with rows of a join's side is out of reach")
        .because(Reason::OutdatedSides)
}

impl Run<'_> {
    /// A worker that cannot fetch its share fails like one that is out of reach. So before a partial answer
    /// does without that worker's partition, it leaves out those of the sides that are to blame, if any are.
    pub(in crate::gateway) async fn rule_out_sides(&mut self) -> Result<()> {
        let mut unreached = Vec::new();
        for side in &self.stored_sides {
            unreached.extend(side.out_of_reach(self.gateway).await?);
        }
        if unreached.is_empty() {
            return Ok(());
        }
        self.rule_out_expiry().await?;
        self.left_out.extend(unreached);
        Err(sides_are_outdated())
    }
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
    let split = stream.as_side(picks, &table.spec.arrow_schema())?;
    let Some((plain, windows)) = split.filter(|_| sides_of(fragment).is_empty()) else {
        return Ok(None);
    };
    let plain = Fragment::new(table.id, fragment.filter.clone(), Shape::Stream(plain.into()));
    let plan = Plan::compile(&gateway.planner, table.clone(), plain)?;
    let given = fragment.output_schema(&table)?;
    let mut fields = picks.iter().zip(schema.fields());
    if !fields.all(|(&at, wanted)| given.field(at).data_type() == wanted.data_type()) {
        return Ok(None);
    }
    let windows = windows.as_ref().map(RowStream::encode_windows).transpose()?;

    run.check_retained(fragment, &table)?;
    let erased = run.check_readable(&plan)?;
    let mut scope = Scope::of(run, &plan)?;
    scope.directories.clear();
    let pieces = scope.pieces(&Default::default());
    // Rows expire or are given up without a change of their shard's snapshot.
    // Pinned ones serve only their own query.
    let is_pinned = run.pins.has(&table);
    let owner = is_pinned.then(|| (gateway.origin, run.stats.query().serial));
    let family = postcard::to_stdvec(&(metadata.keys, &plan.encoded, table.generation(), owner));
    let family = [&family.expect("it is plain data"), windows.as_deref().unwrap_or_default()];
    let family = SideVersion::of_stored(&family.concat(), 0);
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
    let side = StoredSide { family, task, pieces, windows };
    let side = run.stored_sides.push_mut(Arc::new(PlannedSide {
        side,
        plan,
        snapshot: run.snapshot,
        is_pinned,
    }));
    gateway.sides.stored.put(version, side.clone(), 1);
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
    let PlannedSide { side, plan, snapshot, is_pinned } = &*side;
    let mut side = side.clone();
    if !is_pinned && gateway.renew_terms(plan, *snapshot, &mut side.task, &mut side.pieces)? {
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
