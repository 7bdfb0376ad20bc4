//! Makes a backup's tables under temporary names, and saves their batches.

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_backup::{
    Batch, BatchRecord, Manifest, Part, PartFile, PartReader, RestoredDeclaration, TableManifest,
};
use tallyfold_client::{Client, Failure};
use tallyfold_ledger::IdentitySet;
use tallyfold_model::{Code, RetentionWatermark, Tombstone};
use tokio::task::spawn_blocking;

use super::{Restore, is_on_the_way_to};
use crate::{
    backup::{check::rows_in, declarations, progress::Progress},
    http::{RestoredBatch, RestoredTable},
};

/// The batches of one file that are on their way at once. Each waits for a tick of the ledger.
const BATCHES_AT_ONCE: usize = 16;
const OFFSETS_AT_ONCE: usize = 256;
/// A block takes up to 6 KiB of JSON.
const IDENTITY_BLOCKS_AT_ONCE: usize = 512;

impl Restore {
    /// Creates each table with its first columns, unless an earlier run has.
    pub(super) async fn create_tables(
        &self,
        tables: &[&TableManifest],
        present: &Manifest,
    ) -> Result<()> {
        for table in tables {
            let name = self.temporary_name(table);
            match present.tables.iter().find(|it| it.spec.name == name) {
                Some(begun) if is_on_the_way_to(begun, table) => continue,
                // Someone else has made or changed it.
                Some(_) => self.execute(&format!("DROP TABLE {name} PURGE")).await?,
                None => {}
            }
            self.declare(RestoredDeclaration::Table(declarations::first_spec(table, name))).await?;
        }
        Ok(())
    }

    /// Saves all batches, and between them makes the changes to the columns.
    async fn save_batches(&self, tables: &[&TableManifest]) -> Result<()> {
        let progress = Progress::new("restoring", rows_in(&self.manifest));
        for changes in 0..=tables.iter().map(|it| it.former_columns.len()).max().unwrap_or(0) {
            let mut parts = Vec::new();
            for table in tables.iter().filter(|it| changes <= it.former_columns.len()) {
                if changes > 0 {
                    let (name, columns) =
                        (self.temporary_name(table), table.columns_after(changes));
                    self.declare(RestoredDeclaration::Columns(name, changes, columns)).await?;
                }
                let due =
                    table.parts.iter().filter(|it| table.column_changes_before(it) == changes);
                if table.spec.primary_key.is_none() {
                    parts.extend(due.flat_map(Part::files).map(|file| (*table, file)));
                    continue;
                }
                let saved = match self.workers.get() {
                    0 => self.save_in_order(table, due.cloned().collect(), &progress).await,
                    _ => {
                        self.save_by_workers(table, &Vec::from_iter(due.cloned()), &progress).await
                    }
                };
                saved.with_context(|| format!("table {}", table.spec.name))?;
            }
            let saves = stream::iter(parts).map(async |(table, part)| {
                let saved = self.save_part(table, part, &progress).await;
                saved.with_context(|| format!("table {}, file {}", table.spec.name, part.name))
            });
            saves.buffer_unordered(self.jobs).try_collect::<()>().await?;
        }
        Ok(())
    }

    pub(super) async fn fill_tables(&self, tables: &[&TableManifest]) -> Result<()> {
        for table in tables {
            self.restore_state(table)
                .await
                .with_context(|| format!("table {}", table.spec.name))?;
        }
        self.save_batches(tables).await?;
        for table in tables {
            self.bar_retractions(table).await?;
            if let Some(floor) = table.former_floor {
                self.declare(RestoredDeclaration::Floor(self.temporary_name(table), floor)).await?;
            }
            // These go last, since some batches that count may be among them.
            let sets =
                self.kept_taken.borrow()[&table.id].identities.split(IDENTITY_BLOCKS_AT_ONCE);
            for kept_taken in sets {
                let state = RestoredTable {
                    table: self.temporary_name(table),
                    watermark: RetentionWatermark::NONE,
                    losses: Vec::new(),
                    kept_taken,
                    offsets: Vec::new(),
                };
                self.admin.post("/v1/restore/table", &state).await?;
            }
            // The batches that were left out must stay out, also if the retention grows later.
            let last = self.expired_through.borrow().get(&table.id).copied();
            if let Some((last, retention)) = last.zip(table.spec.retention) {
                let state = RestoredTable {
                    table: self.temporary_name(table),
                    watermark: RetentionWatermark::over(last, retention),
                    losses: Vec::new(),
                    kept_taken: IdentitySet::default(),
                    offsets: Vec::new(),
                };
                self.admin.post("/v1/restore/table", &state).await?;
            }
            // These go after the watermarks, each of which leaves every earlier identity in doubt.
            if let Some(used) =
                table.used_identities.clone().filter(|_| self.takes_identities.get())
            {
                self.declare(RestoredDeclaration::Identities(self.temporary_name(table), used))
                    .await?;
            }
        }
        Ok(())
    }

    /// Bars the retraction of the batches so far, if the backup has such a bar. Only the first call counts.
    pub async fn bar_retractions(&self, table: &TableManifest) -> Result<()> {
        if table.retractions_barred.is_some() {
            self.declare(RestoredDeclaration::NoRetractions(self.temporary_name(table))).await?;
        }
        Ok(())
    }

    /// Gives a table what neither its declaration nor its batches say.
    async fn restore_state(&self, table: &TableManifest) -> Result<()> {
        let TableManifest { watermark, losses, offsets, .. } = table;
        let offsets = Vec::from_iter(offsets.clone());
        // Many offsets take several requests.
        let mut offsets = offsets.chunks(OFFSETS_AT_ONCE);
        let mut state = RestoredTable {
            table: self.temporary_name(table),
            watermark: *watermark,
            losses: losses.clone(),
            kept_taken: IdentitySet::default(),
            offsets: offsets.next().unwrap_or_default().to_vec(),
        };
        loop {
            self.admin.post("/v1/restore/table", &state).await?;
            let Some(more) = offsets.next() else { return Ok(()) };
            state.offsets = more.to_vec();
        }
    }

    async fn save_part(
        &self,
        table: &TableManifest,
        file: PartFile,
        progress: &Progress,
    ) -> Result<()> {
        let contents = self.source.read_part(&table.spec.name, file).await?;
        let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
        let first_width = table.first_width();
        let (spec, predates_updates) = (table.spec.clone(), self.manifest.predates_updates);
        let decoding = spawn_blocking(move || -> Result<()> {
            for batch in PartReader::new(contents)? {
                let (mut record, rows) = batch?;
                if let Some(original) = record.original.as_mut().filter(|_| predates_updates)
                    && original.replacement == Some(0)
                {
                    original.replacement = Some(Tombstone::NO_REPLACEMENT.get());
                }
                let batch = Batch::new(record, rows, &spec, first_width)?;
                if sender.blocking_send(batch).is_err() {
                    break;
                }
            }
            Ok(())
        });
        let batches = stream::poll_fn(move |task| receiver.poll_recv(task));
        let saves = batches.enumerate().map(async |(at, mut batch): (_, Batch)| {
            if let Some(own) = self.twins.get().and_then(|it| it.get(&(table.id, file.name, at))) {
                batch.record.batch = own.clone();
            }
            let saved = self.save_batch(table, &batch, file).await;
            saved.with_context(|| format!("batch {}", batch.record.batch))?;
            progress.advance(batch.record.rows as u64);
            anyhow::Ok(())
        });
        saves.buffer_unordered(BATCHES_AT_ONCE).try_collect::<()>().await?;
        decoding.await?
    }

    async fn save_batch(&self, table: &TableManifest, batch: &Batch, file: PartFile) -> Result<()> {
        let Batch { ref record, columns, ref body, .. } = *batch;
        let BatchRecord { batch: id, original, has_all_rows, .. } = record.clone();
        let described = RestoredBatch {
            table: self.temporary_name(table),
            batch: id,
            columns,
            original,
            has_all_rows,
            region: self.regions.get(&file.name.partition).cloned(),
        };
        let described = &serde_json::to_string(&described)?;
        let restore = |to: Client| async move { to.restore(described, body.clone()).await };
        match self.admin.request(restore).await {
            Err(Failure::Refused(refusal)) if refusal.code == Code::Expired.name() => {
                self.note_expired(table, record.rows as u64, batch.last_time);
                Ok(())
            }
            outcome => Ok(outcome.map(drop)?),
        }
    }

    /// Notes rows that have passed their retention, and the newest time of the batches that were left out for that.
    pub fn note_expired(&self, table: &TableManifest, rows: u64, last_time: Option<i64>) {
        self.expired_rows.update(|all| all + rows);
        let mut through = self.expired_through.borrow_mut();
        let newest = through.get(&table.id).copied().max(last_time);
        through.extend(newest.map(|time| (table.id, time)));
    }
}
