//! A gateway describes the snapshot that is to be backed up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Code, Error, Regions, Result, RetentionWatermark, Shard, Snapshot, Version, VersionRange,
};

use crate::{
    Backups, LostRows, Manifest, PackedIdentities, TableManifest, ViewManifest, declarations,
    manifest::column_changes,
};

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

impl Backups {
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
            let used = head
                .used_identities(table.id)
                .filter(|_| Some(Version::V13) <= self.ledger.version().active);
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
                used_identities: used.and_then(PackedIdentities::of),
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
        let layout = self.ledger.layout();
        let regions = layout.partitions.iter().map(|(&id, it)| (id, layout.region_of(it).into()));
        let has_regions =
            layout.partitions.values().any(|it| layout.region_of(it) != Regions::DEFAULT);
        let manifest = Manifest {
            regions: regions
                .filter(|_| has_regions && Some(Version::V13) <= active_version)
                .collect(),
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
        let workers = crate::restore::workers(&layout).len();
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
