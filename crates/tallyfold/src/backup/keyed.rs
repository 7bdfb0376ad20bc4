//! Restores a keyed table through this process, if the workers [cannot read it](super::spread). The order of its
//! batches decides which rows count, so they are sent in runs, one after another.

use anyhow::{Result, ensure};
use bytes::Bytes;
use tallyfold_backup::{Batch, MergedBatches, Part, TableManifest};
use tallyfold_client::Client;
use tallyfold_ingest::Restored;
use tallyfold_model::PartitionId;
use tokio::{runtime::Handle, sync::mpsc, task::spawn_blocking};

use super::{progress::Progress, restore::Restore};

/// A run has at most so many batches, and only its first may take it past so many bytes of rows.
const RUN_BATCHES: usize = 256;
const RUN_BYTES: usize = 8 << 20;

impl Restore {
    /// Saves the batches of some parts, which are all those between two changes to the columns.
    pub async fn save_in_order(
        &self,
        table: &TableManifest,
        parts: Vec<Part>,
        progress: &Progress,
    ) -> Result<()> {
        let (sender, mut runs) = mpsc::channel(1);
        let first_width = table.first_width();
        let (spec, source, runtime) = (table.spec.clone(), self.source.clone(), Handle::current());
        let barred = table.retractions_barred;
        let merging = spawn_blocking(move || -> Result<()> {
            let read = |file| runtime.block_on(source.read_part(&spec.name, file));
            let (mut run, mut bytes) = (Vec::new(), 0);
            let mut batches = MergedBatches::new(spec.clone(), parts.iter(), read)?;
            let mut follows_bar = false;
            while let Some(((snapshot, partition), batch)) =
                batches.next_place().zip(batches.next())
            {
                let (record, rows) = batch?;
                let batch = Batch::new(record, rows, &spec, first_width)?;
                bytes += batch.rows_bytes;
                let passes_bar = !follows_bar && barred.is_some_and(|at| at < snapshot);
                if run.len() == RUN_BATCHES || (RUN_BYTES < bytes || passes_bar) && !run.is_empty()
                {
                    sender.blocking_send((std::mem::take(&mut run), follows_bar))?;
                    bytes = batch.rows_bytes;
                }
                follows_bar |= passes_bar;
                run.push((batch, partition));
            }
            Ok(sender.blocking_send((run, follows_bar))?)
        });
        while let Some((run, follows_bar)) = runs.recv().await {
            if follows_bar {
                self.bar_retractions(table).await?;
            }
            self.save_run(table, &run).await?;
            progress.advance(run.iter().map(|(batch, _)| batch.record.rows as u64).sum());
        }
        merging.await?
    }

    async fn save_run(&self, table: &TableManifest, run: &[(Batch, PartitionId)]) -> Result<()> {
        let batches = Vec::from_iter(run.iter().map(|(batch, _)| batch.keyed()));
        let regions = Vec::from_iter(run.iter().map(|(_, partition)| self.regions.get(partition)));
        let body =
            &Bytes::from(postcard::to_stdvec(&(self.temporary_name(table), batches, regions))?);
        let restore = |to: Client| async move { to.restore_in_order(body.clone()).await };
        let restored: Vec<Restored> = serde_json::from_slice(&self.admin.request(restore).await?)?;
        ensure!(restored.len() == run.len(), "the gateway has not answered for every batch");
        for ((batch, _), restored) in run.iter().zip(restored) {
            match restored {
                Restored::Expired => {
                    self.note_expired(table, batch.record.rows as u64, batch.last_time)
                }
                Restored::Saved(expired) => self.expired_rows.update(|it| it + u64::from(expired)),
            }
            self.kept_taken.borrow_mut().entry(table.id).and_modify(|it| it.note(&batch.record));
        }
        Ok(())
    }
}
