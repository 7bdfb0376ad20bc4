//! Has the workers check and restore the files of keyed tables, so that each further worker makes that faster.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::{StreamExt, stream};
use tallyfold_backup::{
    Check, Part, PartFile, Position, Slice, Source, Stretch, StretchReply, TableManifest,
};
use tallyfold_client::Failure;
use tallyfold_model::TableId;

use super::{progress::Progress, restore::Restore};

impl Restore {
    /// The files that they find sound, and the failure at which they have stopped, if there is one.
    pub async fn check_by_workers(&self) -> (BTreeSet<(TableId, PartFile)>, Option<Failure>) {
        let (workers, mut files) = (self.workers.get(), Vec::new());
        for table in
            self.manifest.tables.iter().filter(|it| workers > 0 && it.spec.primary_key.is_some())
        {
            let slices = Slice::all_of(&table.parts, workers);
            files.extend(slices.chunk_by(|a, b| a.file == b.file).map(|it| (table, it.to_vec())));
        }
        let progress =
            Progress::new("checking", files.iter().map(|(_, it)| it[0].file.name.rows).sum());
        let checks = stream::iter(files).map(async |(table, slices)| {
            let (file, check) = (slices[0].file, Check { source: self.source_of(table), slices });
            self.admin.post_job("/v1/restore/check", &check).await.map(|_| (table.id, file))
        });
        let (mut checks, mut sound) =
            (checks.buffer_unordered(2 * workers.max(1)), BTreeSet::new());
        while let Some(outcome) = checks.next().await {
            let Ok((table, file)) = outcome else { return (sound, outcome.err()) };
            progress.advance(file.name.rows);
            sound.insert((table, file));
        }
        (sound, None)
    }

    /// Saves the batches of some parts, which are all those between two changes to the columns.
    pub async fn save_by_workers(
        &self,
        table: &TableManifest,
        parts: &[Part],
        progress: &Progress,
    ) -> Result<()> {
        let (all, mut after) = (Slice::all_of(parts, self.workers.get()), Position::default());
        let mut bar = table.retractions_barred;
        while let Some((slices, through)) = Slice::of_stretch(&all, after, self.workers.get()) {
            if bar.take_if(|&mut bar| Position::end_of(bar) <= after).is_some() {
                self.bar_retractions(table).await?;
            }
            let stretch = Stretch {
                source: self.source_of(table),
                into: self.temporary_name(table),
                after,
                through: bar.map_or(through, |bar| bar.min(through)),
                slices,
                regions: self.regions.clone(),
                wants_all_records: !table.kept_taken.is_empty(),
            };
            let reply = self.admin.post_job("/v1/restore/batches-of-files", &stretch).await?;
            let StretchReply { reached, rows, expired_rows, expired_through, records } =
                serde_json::from_slice(&reply)?;
            self.note_expired(table, expired_rows, expired_through);
            let note = |kept: &mut super::kept_taken::KeptTaken| {
                records.iter().for_each(|it| kept.note(it))
            };
            self.kept_taken.borrow_mut().entry(table.id).and_modify(note);
            progress.advance(rows);
            after = reached;
        }
        Ok(())
    }

    fn source_of(&self, table: &TableManifest) -> Source {
        Source {
            location: self.location.clone(),
            table: table.spec.clone(),
            first_width: table.first_width(),
        }
    }
}
