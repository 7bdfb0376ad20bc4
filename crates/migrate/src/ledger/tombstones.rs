//! Turns the tombstones that format 3 has sealed back into records.
//!
//! A removal must outlast every worker's disk, so today's ledger keeps all tombstones itself. Those of a
//! sealed epoch are in its manifest, which the workers have, and format 4 also kept in the ledger.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use tallyfold_ledger::{
    Epoch, IdentitySet,
    rules::Resealing,
    storage::{Pair, View, decode},
};
use tallyfold_model::{Result, Shard, Snapshot, Span, TableId};

use super::convert::write;
use crate::{
    Migration,
    format4::{
        self, Command,
        index::{self, Record},
        owner_of_tombstones,
    },
    progress::Obstacle,
};

/// Its shards have the ids under which the old ledger kept tombstones.
#[derive(Default)]
pub struct SealedTombstones {
    /// The end of each shard's last sealed epoch.
    sealed: BTreeMap<Shard, Snapshot>,
    /// The epochs that were given up together with all their batches.
    given_up: Vec<(Shard, Span)>,
    /// The pairs of the filters of their identities.
    filters: Vec<Pair>,
    /// The sealed epochs by their ends, each with its manifest if the ledger has that.
    epochs: BTreeMap<(Shard, Snapshot), (Epoch, Option<Bytes>)>,
}

impl SealedTombstones {
    pub fn of(state: &format4::State) -> Self {
        let mut found = Self::default();
        for (&id, seals) in &state.seals {
            let owner = owner_of_tombstones(id).and_then(|it| state.catalog.tables.get(&it));
            let Some(owner) = owner else { continue };
            let shard = |partition| Shard { table: id, partition };
            found.sealed.extend(seals.shards.iter().map(|(&at, seals)| (shard(at), seals.sealed)));
            for loss in &owner.losses {
                let spans = loss.tombstone_spans.iter();
                found.given_up.extend(spans.map(|&span| (shard(loss.partition), span)));
            }
        }
        found
    }

    /// Takes in a pair of the old index if it is about sealed tombstones, and says whether it was.
    pub fn takes(&mut self, (key, value): &Pair) -> Result<bool> {
        let (kind, shard) = index::parse_key(key)?;
        if index::FILTER.contains(&kind) && self.given_up.iter().any(|it| it.0.table == shard.table)
        {
            self.filters.push((key.clone(), value.clone()));
            return Ok(true);
        }
        let Some(&sealed) = self.sealed.get(&shard) else { return Ok(false) };
        let (epoch, manifest) = match kind {
            // Some of an epoch's records may have been swept, so all are taken from its manifest.
            index::RECORD => return Ok(decode::<Record>(value)?.entry.snapshot <= sealed),
            index::EPOCH => (decode::<Epoch>(value)?, None),
            index::RESEALING => decode(value).map(|it: Resealing| (it.epoch, Some(it.manifest)))?,
            _ => return Ok(false),
        };
        if epoch.span.through <= sealed && !self.given_up.contains(&(shard, epoch.span)) {
            self.epochs.insert((shard, epoch.span.through), (epoch, manifest));
        }
        Ok(true)
    }

    /// Whether a command of the old log must have no effect today: it seals tombstones, or it was
    /// refused because its sender had not looked at those that had just been sealed.
    pub fn ends(&mut self, command: &Command) -> bool {
        let is_of_tombstones = |shard: &Shard| owner_of_tombstones(shard.table).is_some();
        match command {
            Command::Close(closing) => is_of_tombstones(&closing.shard),
            Command::Reseal(resealing) => is_of_tombstones(&resealing.shard),
            Command::Seal(shard, through) if is_of_tombstones(shard) => {
                let sealed = self.sealed.entry(*shard).or_default();
                *sealed = (*through).max(*sealed);
                true
            }
            Command::Retract(retraction) | Command::Replace { retraction, .. } => {
                retraction.checked < self.horizon(retraction.shard.table)
            }
            _ => false,
        }
    }

    /// Only the filter still has the identities of the tombstones that were given up. They must stay taken,
    /// or a late retry would bring a retracted batch back.
    fn keep_given_up_taken(&self, view: &mut View) -> Result<()> {
        write(view, self.filters.clone())?;
        for &(shard, span) in &self.given_up {
            let mut taken = IdentitySet::default();
            view.identities(shard.table).copy_to(&mut taken, |it| it.span.overlaps(span))?;
            if let Some(table) = owner_of_tombstones(shard.table) {
                view.head.state.keep_taken(table, &taken);
            }
        }
        view.index.write(self.filters.iter().map(|(key, _)| (key.clone(), None)).collect())
    }

    fn horizon(&self, table: TableId) -> Snapshot {
        let own = self.sealed.iter().filter(|(it, _)| owner_of_tombstones(it.table) == Some(table));
        own.map(|(_, &sealed)| sealed).max().unwrap_or_default()
    }
}

impl Migration {
    pub(super) async fn unseal_tombstones(
        self: &Arc<Self>,
        view: &mut View,
        tombstones: &mut SealedTombstones,
    ) -> Result<()> {
        tombstones.keep_given_up_taken(view)?;
        let mut has_lost_some = false;
        for ((shard, _), (epoch, kept)) in std::mem::take(&mut tombstones.epochs) {
            let state = &view.head.state;
            let table = owner_of_tombstones(shard.table).and_then(|it| state.definitions.table(it));
            let Some(table) = table.filter(|it| !epoch.is_below(it.watermark)) else { continue };
            let lost = Obstacle::Doubt(format!(
                "no node has the list of some retractions from {:?}, so those batches would count again",
                table.spec.name
            ));
            let mut entries = kept.and_then(|it| format4::manifest::verify(epoch.digest, &it));
            while entries.is_none() {
                entries = self.fetch_manifest(&state.membership.layout, shard, &epoch).await;
                if entries.is_none() && self.progress.may_pass(lost.clone()).await {
                    has_lost_some = true;
                    break;
                }
            }
            let (mut batches, mut rows) = (epoch.total_batches, epoch.total_rows);
            let mut pairs = Vec::new();
            for entry in entries.into_iter().flatten().rev() {
                let earlier = (batches - 1, rows - u64::from(entry.rows));
                pairs.extend(index::pairs_of(shard, Record { entry, batches, rows }));
                (batches, rows) = earlier;
            }
            let writer = view.clone();
            self.host.io(move || write(&writer, pairs)).await?;
        }
        if has_lost_some {
            let at = view.head.snapshot();
            view.head.state.give_up_forgotten(at);
        }
        Ok(())
    }
}
