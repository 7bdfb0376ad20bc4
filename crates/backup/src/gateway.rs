//! A gateway's share of a backup: it describes a snapshot, and lists each part's batches for a worker.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfold_ingest::{Original, ask_holder};
use tallyfold_ledger::{IdentitySet, Ledger, Step};
use tallyfold_model::{
    Code, Entry, Error, Loss, NodeId, PartitionId, Result, RetentionWatermark, Shard, Snapshot,
    Span, StateSource, Table, TableId, TimeSpan, Version, VersionRange, ViewChange,
};
use tallyfold_net::Net;

use crate::{
    ETags, Location, LostRows, Manifest, Part, PartName, Position, RestoredDeclaration, StoredFile,
    TableManifest, ViewManifest, declarations,
    manifest::column_changes,
    worker::{ListedBatch, WritePart},
};

/// A part ends with the batch that takes it past one of these. Its worker may end it sooner.
const PART_ROWS: u64 = 4 << 20;
const PART_BATCHES: usize = 8192;
/// A file is made in memory.
const PART_BYTES: usize = 32 << 20;
/// A restore of a keyed table holds a part of each shard at once, which may take so much in all.
const MERGED_BYTES: usize = 512 << 20;

/// What there is to back up.
#[derive(Serialize, Deserialize)]
pub struct Inventory {
    /// The manifest of the newest snapshot, as yet without parts.
    pub manifest: Manifest,
    /// The shards that have batches, in the order in which they should be written.
    pub shards: Vec<ShardSize>,
    /// How far each timeline of the ledger's history has come.
    #[serde(default)]
    pub timelines: BTreeMap<u32, Snapshot>,
    /// The version that the cluster uses. A gateway of the release before does not say.
    #[serde(default)]
    pub active_version: Option<Version>,
    /// How many workers there are to read a backup.
    #[serde(default)]
    pub workers: usize,
    /// How often an operator has accepted that the ledger had forgotten entries.
    #[serde(default)]
    accepted_losses: usize,
    /// When batches that counted were last given up. Any earlier backup may have their rows, since an update
    /// or a fold moves rows into later batches.
    #[serde(default)]
    last_give_up: Option<Snapshot>,
}

impl Inventory {
    /// Whether the cluster may have forgotten some of what an earlier backup of it has.
    pub fn may_have_forgotten(&self, earlier: &Manifest) -> bool {
        if let Some((id, end)) = earlier.timeline.filter(|_| !self.timelines.is_empty()) {
            return self.timelines.get(&id) < Some(&end);
        }
        // A manifest without a timeline shows only whether a loss has been accepted since.
        self.has_more_than(earlier, unknown_losses)
    }

    /// Whether an earlier backup may have the last sound copy of batches, which the cluster has since given
    /// up, or readmitted with their removed rows.
    pub fn may_have_lost(&self, earlier: &Manifest) -> bool {
        // Without a timeline, tables that name no loss are either younger than it, or forgotten.
        let named = earlier.tables.iter().map(unknown_losses).max();
        let is_in_doubt =
            earlier.timeline.is_none() && named.is_some_and(|it| it < self.accepted_losses);
        is_in_doubt
            || Some(earlier.snapshot) < self.last_give_up
            || self.has_more_than(earlier, unknown_losses)
            // A gateway of the release before does not say when batches were given up.
            || self.active_version.is_none() && self.has_more_than(earlier, |it| it.losses.len())
    }

    fn has_more_than(&self, earlier: &Manifest, losses: fn(&TableManifest) -> usize) -> bool {
        earlier.tables.iter().any(|before| {
            let now = self.manifest.tables.iter().find(|it| it.id == before.id);
            now.is_some_and(|now| losses(before) < losses(now))
        })
    }
}

fn unknown_losses(table: &TableManifest) -> usize {
    table.losses.iter().filter(|loss| loss.ttl_buckets.is_empty()).count()
}

/// One shard of an [`Inventory`].
#[derive(Serialize, Deserialize)]
pub struct ShardSize {
    /// Which it is.
    pub shard: Shard,
    /// How many rows were saved in it. Some may have been removed since.
    pub rows: u64,
}

/// Asks for the next part of one shard. It is safe to repeat.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PartRequest {
    /// Where the backup goes.
    pub location: Location,
    /// The snapshot of the [`Inventory`].
    pub snapshot: Snapshot,
    /// The table's name in that inventory.
    pub table_name: String,
    /// The shard.
    pub shard: Shard,
    /// Where the shard's last part has ended.
    pub after: Position,
    /// Files that may be this part already. They end at one position, which the part will not pass.
    pub existing: Vec<StoredFile>,
    /// That of the manifest which this backup will write.
    #[serde(default)]
    pub generation: u64,
    /// See [`PartName::has_all_versions`]. It needs version 12.
    #[serde(
        default,
        with = "tallyfold_model::since_v12",
        skip_serializing_if = "std::ops::Not::not"
    )]
    pub has_all_versions: bool,
}

/// What came of a [`PartRequest`].
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartReply {
    /// A worker has written it.
    Written(Part),
    /// One of the existing files is still right.
    Kept(Part),
    /// No batch is left before the end of the existing files, or of the snapshot if there are none.
    NoBatches,
    /// The part that the last manifest lists with this file is still right, and has not been read.
    Unchanged(PartName),
    /// A part that was written or kept, with what a bucket has called the very bytes that were moved.
    Tagged(Box<PartReply>, ETags),
}

impl PartReply {
    /// Gives its part the times of those of some batches that it has.
    fn note_times(&mut self, batches: &[ListedBatch]) {
        match self {
            Self::Written(part) | Self::Kept(part) => {
                let entries = batches.iter().map(|batch| &batch.entry);
                let own = entries.take_while(|entry| Position::of(entry) <= part.file.through);
                part.times = own.filter_map(|entry| entry.zone_map.times).reduce(TimeSpan::hull);
            }
            Self::Tagged(reply, _) => reply.note_times(batches),
            Self::NoBatches | Self::Unchanged(_) => {}
        }
    }
}

/// A materialized view whose states a restore has put into a table.
#[derive(Serialize, Deserialize)]
pub struct RestoredStates {
    /// The view.
    pub view: ViewManifest,
    /// That table.
    pub states: TableId,
    /// The view's definition, with the id that its table has in the new cluster.
    pub source: StateSource,
}

/// Serves `tallyfold backup`, on a gateway. Cheap to clone.
#[derive(Clone)]
pub struct Backups {
    net: Net,
    pub(crate) ledger: Ledger,
}

impl Backups {
    /// A service that goes by this replica of the ledger.
    pub fn new(net: Net, ledger: Ledger) -> Self {
        Self { net, ledger }
    }

    /// Describes a snapshot that holds all that was acknowledged before the call.
    pub async fn inventory(&self) -> Result<Inventory> {
        let mut newest = self.ledger.newest().await?;
        loop {
            match self.inventory_of_head().await {
                // A table has been purged meanwhile, say, so a later snapshot must do.
                Err(error) if matches!(error.code, Code::UnknownTable | Code::Expired) => {
                    let before = std::mem::replace(&mut newest, self.ledger.newest().await?);
                    if newest == before {
                        return Err(error);
                    }
                }
                outcome => return outcome,
            }
        }
    }

    /// Fails if a backup needs a later version than a command knows, which would leave that out of its manifest.
    pub async fn require_known_to(&self, command: Version) -> Result<()> {
        if command < VersionRange::SUPPORTED.newest
            && command < self.inventory().await?.manifest.since()
        {
            let message = "this `tallyfold backup` is of an earlier release, and would leave out some of \
                what the cluster holds: upgrade it";
            return Err(Error::new(Code::Unsupported, message));
        }
        Ok(())
    }

    async fn inventory_of_head(&self) -> Result<Inventory> {
        let head = self.ledger.head();
        self.ledger.reached(head.snapshot).await;
        let catalog = declarations::without_temporaries(head.catalog());
        let mut tables = Vec::new();
        let mut shards = Vec::new();
        // The youngest tables are the likeliest to be purged soon, so they go first.
        for table in Vec::from_iter(catalog.tables_in_use()).into_iter().rev() {
            let lost = |loss| LostRows::from(head.inherited(table.id, loss));
            let offsets = head.offsets(table.id);
            let kept_taken = self.ledger.identities_kept_taken(table.id).await?;
            let statuses = self.ledger.shards(table.id, head.snapshot)?;
            // A shard whose batches have all expired just now is not listed, and no part would tell.
            self.table_at(table.id, head.snapshot)?;
            let (columns_changed_at, former_columns) = column_changes(table).unzip();
            tables.push(TableManifest {
                id: table.id,
                spec: table.spec.clone(),
                former_columns,
                columns_changed_at,
                watermark: table.watermark,
                former_floor: head.floor(table.id),
                losses: table.real_losses().map(lost).collect(),
                kept_taken,
                retractions_barred: head.retractions_barred(table.id),
                offsets: offsets.iter().map(|(name, offset)| (name.clone(), offset.next)).collect(),
                states_of: table.state_source().cloned(),
                parts: Vec::new(),
            });
            for status in statuses {
                let shard = Shard { table: table.id, partition: status.partition };
                shards.push(ShardSize { shard, rows: status.rows });
            }
        }
        // An earlier release's command can be refused only when it asks for a part, so it is always given a shard.
        let any = tables.first().zip(self.ledger.layout().partitions.keys().next().copied());
        if let Some((table, partition)) = any.filter(|_| shards.is_empty()) {
            shards.push(ShardSize { shard: Shard { table: table.id, partition }, rows: 0 });
        }
        tables.reverse();
        let view = |name: &str, select: &str| ViewManifest {
            name: name.into(),
            select: select.into(),
            renamed: Default::default(),
            is_materialized: false,
            security: Default::default(),
        };
        let mut plain_views = Vec::from_iter(&catalog.plain_views);
        plain_views.sort_by_key(|(_, plain)| plain.id);
        let (timelines, active_version) = (head.timelines(), self.ledger.version().active);
        let manifest = Manifest {
            cluster: self.ledger.cluster_id().await,
            snapshot: head.snapshot,
            generation: 0,
            series: None,
            has_blanked_keyed_rows: false,
            predates_updates: false,
            has_all_bars: Some(Version::V12) <= active_version,
            timeline: timelines.clone().into_iter().max_by_key(|&(_, end)| end),
            etags: Default::default(),
            tables,
            materialized_views: catalog
                .views
                .values()
                .map(|it| view(&it.name, &it.select))
                .collect(),
            plain_views: plain_views
                .iter()
                .map(|(name, it)| ViewManifest {
                    renamed: it.renamed.clone(),
                    is_materialized: it.is_materialized,
                    security: it.security,
                    ..view(name, &it.select)
                })
                .collect(),
            schemas: catalog.schemas.keys().cloned().collect(),
            notes: declarations::notes_by_name(&catalog),
        };
        let lost = catalog.tables.values().flat_map(|table| table.lost_batches());
        let counted = lost.filter(|it| it.counted_amount(RetentionWatermark::NONE).batches > 0);
        let last_give_up = counted.map(|lost| lost.snapshot).max();
        let accepted_losses = head.accepted_losses() as usize;
        let workers = crate::restore::workers(&self.ledger.layout()).len();
        Ok(Inventory {
            manifest,
            shards,
            timelines,
            active_version,
            workers,
            accepted_losses,
            last_give_up,
        })
    }

    /// Keeps the batches that had expired out of a table that is being restored. It is safe to repeat.
    pub async fn restore_watermark(&self, name: &str, watermark: RetentionWatermark) -> Result<()> {
        self.ledger.newest().await?;
        let table = self.ledger.catalog().table(name)?.clone();
        if watermark != RetentionWatermark::NONE {
            let step = Step::InheritWatermark { id: table.id, name: name.into(), watermark };
            self.ledger.transact(step.into()).await?;
        }
        Ok(())
    }

    /// Has the answers over a table that is being restored name its losses. It is safe to repeat.
    pub async fn restore_losses(&self, table: &str, losses: Vec<LostRows>) -> Result<()> {
        self.ledger.newest().await?;
        let table = self.ledger.catalog().table(table)?.clone();
        if losses.is_empty() || table.losses.iter().any(|it| matches!(it, Loss::Inherited { .. })) {
            return Ok(());
        }
        let snapshot = self.ledger.applied();
        let loss = |lost: LostRows| Loss::Inherited { snapshot, rows: lost.into_inherited() };
        self.ledger.give_up(&table, losses.into_iter().map(loss).collect()).await.map(drop)
    }

    /// Keeps given-up batches out of a table that is being restored. It is safe to repeat.
    pub async fn restore_kept_taken(&self, table: &str, identities: IdentitySet) -> Result<()> {
        if identities.is_empty() {
            return Ok(());
        }
        self.ledger.newest().await?;
        self.ledger.keep_taken(self.ledger.catalog().table(table)?.id, identities).await
    }

    /// Gives the cluster a schema, a table's rules, a comment or an index.
    pub async fn restore_declaration(&self, restored: RestoredDeclaration) -> Result<()> {
        declarations::restore(&self.ledger, restored).await
    }

    /// Makes a plain view without planning it, since what it reads need not exist.
    pub async fn restore_view(
        &self,
        ViewManifest { name, select, is_materialized, security, .. }: ViewManifest,
    ) -> Result<()> {
        self.ledger.newest().await?;
        if self.ledger.catalog().plain_views.get(&name).is_some_and(|it| it.select == select) {
            return Ok(());
        }
        let step =
            Step::CreatePlainView { name, select, or_replace: false, is_materialized, security };
        self.ledger.transact(step.into()).await.map(drop)
    }

    /// Makes a restored table the state table of a view. It is safe to repeat.
    pub async fn restore_states(
        &self,
        RestoredStates { view, states, source }: RestoredStates,
    ) -> Result<()> {
        self.ledger.newest().await?;
        let catalog = self.ledger.catalog();
        if catalog.states_named(&view.name).is_some_and(|it| it.id == states) {
            return Ok(());
        }
        let table =
            catalog.tables.get(&source.table).filter(|it| it.is_visible() && it.id != states);
        let table = table
            .ok_or_else(|| Error::new(Code::UnknownTable, "the view's table has been dropped"))?;
        let (ViewManifest { name, select, .. }, alterations) =
            (view, table.history.alterations.len());
        let step =
            Step::ChangeView(ViewChange::Attach { states, name, select, source, alterations });
        self.ledger.transact(step.into()).await.map(drop)
    }

    /// Has a worker write a part. `Expired` if the snapshot can no longer be backed up.
    pub async fn write_part(&self, mut request: PartRequest) -> Result<PartReply> {
        let PartRequest { snapshot, shard, .. } = request;
        if self.ledger.applied() < snapshot && self.ledger.newest().await? < snapshot {
            return Err(Error::new(Code::BadRequest, format!("there is no snapshot {snapshot}")));
        }
        let mut entries = self.entries_of(&request).await?;
        // So many batches may have come during the backup that its snapshot's epochs are outlined.
        self.ledger.recall(shard.table, snapshot).await?;
        let statuses = self.ledger.shards(shard.table, snapshot)?;
        // Neither listing has what has expired, so this check must come after both.
        let table = self.table_at(shard.table, snapshot)?;
        end_at_column_change(&table, &mut entries, &mut request.existing);
        let status = statuses.into_iter().find(|status| status.partition == shard.partition);
        let (Some(first), Some(status)) = (entries.first(), status) else {
            return Ok(PartReply::NoBatches);
        };
        let removals = self.ledger.removals(shard.table);
        let since_first = Span { after: Snapshot(first.snapshot.0 - 1), through: snapshot };
        let removed = removals.batches(shard.partition, since_first).await?;
        let state = removals.state().unwrap_or_default();
        // Tombstones expire with their batches, and an erasure forgets deletions.
        self.table_at(shard.table, snapshot)?;
        let listed = |entry: Entry| ListedBatch {
            original: Original::of(&entry, removed.replacement_of(&entry)),
            entry,
        };
        let batches = entries.into_iter().map(listed).collect();
        let open_at_once = if table.is_keyed() { self.ledger.layout().partitions.len() } else { 1 };
        let most_bytes = (MERGED_BYTES / open_at_once.max(1)).min(PART_BYTES);
        let task = WritePart { request, table, status, removals: state, batches, most_bytes };

        let mut failure = Error::unavailable("it has no holder");
        for holder in self.holders(shard.partition) {
            match ask_holder(&self.net, holder, &task, task.request.location.part_timeout()).await {
                Ok(mut reply) => {
                    if self.net.versions().has(Version::V12) {
                        reply.note_times(&task.batches);
                    }
                    return Ok(reply);
                }
                Err(error) if error.code == Code::BadRequest => return Err(error.at(holder)),
                Err(error) => failure = Error::unavailable(format!("{holder}: {}", error.message)),
            }
        }
        Err(failure.at(format_args!("partition {}", shard.partition)))
    }

    /// The table, unless it no longer has every batch of the snapshot.
    fn table_at(&self, id: TableId, snapshot: Snapshot) -> Result<Table> {
        let catalog = self.ledger.catalog();
        let dropped = || Error::new(Code::Expired, "a table has been dropped since the snapshot");
        let table = catalog.tables.get(&id).ok_or_else(dropped)?;
        if table.real_losses().any(|loss| snapshot < loss.snapshot()) {
            return Err(overtaken(table, "a loss"));
        }
        if table.losses.iter().any(|other| snapshot < other.snapshot()) {
            return Err(overtaken(table, "the correction of a replica, or a longer retention"));
        }
        if snapshot < self.ledger.removals(id).erasing()
            || !self.ledger.lost(id, Span::through(snapshot))?.is_empty()
        {
            return Err(overtaken(table, "an expiry or an erasure"));
        }
        Ok(Table::clone(table))
    }

    /// The batches that the part may have, in the order of their positions.
    async fn entries_of(&self, request: &PartRequest) -> Result<Vec<Entry>> {
        let PartRequest { snapshot, shard, after, .. } = *request;
        let ends = request.existing.iter().map(|file| file.name.through);
        let end = ends.fold(Position::end_of(snapshot), Position::min);
        let mut span =
            Span { after: Snapshot(after.snapshot.0.saturating_sub(1)), through: end.snapshot };
        let mut entries = Vec::new();
        let mut rows = 0;
        while !span.is_empty() {
            let mut page = self.ledger.entries(shard, span, PART_BATCHES).await?;
            page.sort_unstable_by_key(Position::of);
            let Some(last) = page.last() else { break };
            span.after = last.snapshot;
            page.retain(|entry| after < Position::of(entry) && Position::of(entry) <= end);
            for entry in page {
                rows += u64::from(entry.rows);
                entries.push(entry);
                if rows >= PART_ROWS || entries.len() == PART_BATCHES {
                    return Ok(entries);
                }
            }
        }
        Ok(entries)
    }

    /// Those that answer come first. Each partition begins with another, which spreads the work.
    fn holders(&self, partition: PartitionId) -> Vec<NodeId> {
        let layout = self.ledger.layout();
        let holders = layout.partitions.get(&partition).into_iter().flat_map(|it| it.holders());
        let mut holders = Vec::from_iter(holders);
        let first = partition.0 as usize % holders.len().max(1);
        holders.rotate_left(first);
        holders.sort_by_cached_key(|&holder| self.net.is_suspect(holder));
        holders
    }
}

/// Leaves a part only the batches that were saved under the same columns as its first, and only
/// those existing files that end among them. The snapshot of a change may have batches from both
/// sides of it, and so has parts of its own.
fn end_at_column_change(table: &Table, entries: &mut Vec<Entry>, existing: &mut Vec<StoredFile>) {
    let Some(first) = entries.first().map(|entry| entry.snapshot) else { return };
    let mut ends = column_changes(table).flat_map(|(at, _)| [at, Snapshot(at.0 + 1)]);
    if let Some(end) = ends.find(|&end| first < end) {
        entries.retain(|entry| entry.snapshot < end);
        existing.retain(|file| file.name.through.snapshot < end);
    }
}

fn overtaken(table: &Table, cause: &str) -> Error {
    let name = &table.spec.name;
    Error::new(Code::Expired, format!("{cause} has changed the table {name:?} since the snapshot"))
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tallyfold_model::{Amount, TableSpec};

    use super::*;

    #[test]
    fn a_backup_without_a_timeline_is_kept_and_replaced_if_it_names_too_few_losses() {
        let table = json!({
            "id": 1, "spec": TableSpec::plain("t", Vec::new()), "former_columns": [],
            "floor": RetentionWatermark::NONE, "offsets": {}, "parts": [],
        });
        let manifest = json!({"cluster": 1, "snapshot": 9, "tables": [table], "materialized_views": [], "plain_views": []});
        for losses in [0, 1] {
            let inventory = json!({"manifest": manifest, "shards": [], "accepted_losses": losses});
            let inventory: Inventory = serde_json::from_value(inventory).unwrap();
            assert!(!inventory.may_have_forgotten(&inventory.manifest));
            assert_eq!(inventory.may_have_lost(&inventory.manifest), losses == 1);
        }

        // This is all that a gateway of the release before says after a give-up.
        let mut inventory: Inventory =
            serde_json::from_value(json!({"manifest": manifest, "shards": []})).unwrap();
        let (earlier, lost) =
            (inventory.manifest.clone(), (RetentionWatermark::NONE, Amount::of_batch(1)));
        inventory.manifest.tables[0]
            .losses
            .push(LostRows { ttl_buckets: [lost].into(), ..None.into() });
        assert!(inventory.may_have_lost(&earlier));
    }
}
