//! `tallyfold restore`: checks every file of a backup, and then saves each batch under its own identity.
//!
//! Tables are filled under temporary names, so nobody can query half of one, and no producer's replay
//! can overtake the batch that it repeats. Those names follow from the manifest, and saving a batch twice
//! does no harm, so an interrupted restore is finished by running it again.
//!
//! A table's columns are changed between its batches, in the order in which that first happened. The
//! cluster then knows by which names each batch was saved, and so can tell its replay from other rows.
//!
//! While tables are given their own names, a view marks them as this restore's by listing their ids. A
//! later run takes a name for its own work only if it finds one of those ids under it.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_backup::{
    BatchRecord, Destination, Location, Manifest, Part, PartFile, PartReader, RestoredDeclaration,
    TableManifest, ViewManifest,
};
use tallyfold_client::{Client, Failure};
use tallyfold_ledger::IdentitySet;
use tallyfold_model::{Code, RESTORING, RetentionWatermark, TableId};
use tokio::task::spawn_blocking;

use super::{
    admin::Admin,
    batch::Batch,
    declarations::{self, identifier},
    progress::Progress,
    states::defer_retentions,
};
use crate::{
    connect,
    http::{RestoredBatch, RestoredTable},
    shell::show::count,
};

pub(super) const TIMEOUT: Duration = Duration::from_secs(60);
/// The batches of one file that are on their way at once. Each waits for a tick of the ledger.
const BATCHES_AT_ONCE: usize = 16;
const OFFSETS_AT_ONCE: usize = 256;
/// A block takes up to 6 KiB of JSON.
const IDENTITY_BLOCKS_AT_ONCE: usize = 512;
const DISTURBED: &str =
    "a table was changed while it was being restored, perhaps by another restore";

#[derive(clap::Args)]
pub struct Args {
    /// The folder or s3://bucket/prefix that `tallyfold backup` wrote
    #[arg(long, value_name = "DEST")]
    from: String,
    /// Only check that the backup is complete and undamaged; this needs no cluster
    #[arg(long)]
    check: bool,
    /// How many files are read at once
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    #[command(flatten)]
    connect: connect::Args,
}

pub async fn run(args: Args) -> Result<()> {
    let began = Instant::now();
    let location = Location::of_argument(&args.from)?;
    location.require_reachable().await?;
    let source = location.open()?;
    let stored = source.read_manifest().await?.with_context(|| {
        format!("{location}/{} is missing: no backup was completed there", Manifest::FILE)
    })?;
    let mut manifest = stored.manifest;
    declarations::write_out_renames(&mut manifest);
    let restore = Restore {
        admin: Admin::new(&args.connect),
        source: source.into(),
        id: manifest.checksum(),
        deferred_retentions: defer_retentions(&mut manifest),
        manifest,
        jobs: args.jobs.into(),
        expired_rows: Cell::new(0),
        trimmed: RefCell::default(),
        expired_through: RefCell::default(),
    };
    let snapshot = restore.manifest.snapshot;
    if args.check {
        restore.check_files().await?;
        println!("the backup of snapshot {snapshot} in {location} is complete and undamaged");
        return Ok(());
    }
    restore.run().await?;
    for TableManifest { spec, parts, .. } in &restore.manifest.tables {
        let rows = count(parts.iter().map(|part| part.file.rows).sum(), "row", "rows");
        println!("{}: {rows}", spec.name);
    }
    if let expired @ 1.. = restore.expired_rows.get() {
        println!("{} of those had passed their retention", count(expired, "row", "rows"));
    }
    println!(
        "snapshot {snapshot} of {location} is restored · {:.1} s",
        began.elapsed().as_secs_f64()
    );
    Ok(())
}

pub(super) struct Restore {
    pub admin: Admin,
    pub source: Arc<Destination>,
    pub manifest: Manifest,
    /// See [`defer_retentions`].
    deferred_retentions: Vec<(String, Duration)>,
    /// It is a part of every temporary name.
    id: String,
    jobs: usize,
    pub expired_rows: Cell<u64>,
    /// For each keyed table, the batches that have lost rows, which no retry may bring back.
    pub trimmed: RefCell<BTreeMap<TableId, IdentitySet>>,
    /// For each table, the newest time in the batches that have passed its retention since the backup.
    expired_through: RefCell<BTreeMap<TableId, i64>>,
}

/// The names of all the tables and views of a cluster or a backup.
fn names_in(manifest: &Manifest) -> BTreeSet<String> {
    let views = manifest.materialized_views.iter().chain(&manifest.plain_views);
    let tables = manifest.tables.iter().map(|table| &table.spec.name);
    tables.chain(views.map(|view| &view.name)).cloned().collect()
}

/// What a cluster has of a backup's tables, under some names. Each has had the first of its changes
/// to the columns, and no others.
fn begun_in<'a>(
    present: &'a Manifest,
    tables: &[&TableManifest],
    name: impl Fn(&TableManifest) -> String,
) -> Result<Vec<&'a TableManifest>> {
    let begun = |table: &&TableManifest| {
        let name = name(table);
        let found = present.tables.iter().find(|it| it.spec.name == name);
        found.filter(|it| is_on_the_way_to(it, table))
    };
    tables.iter().map(begun).collect::<Option<_>>().context(DISTURBED)
}

/// Whether the further changes to a table's columns would give it the history of a backup's.
fn is_on_the_way_to(begun: &TableManifest, table: &TableManifest) -> bool {
    declarations::column_history(table).starts_with(&declarations::column_history(begun))
}

/// The ids of a backup's tables in a cluster, where they must have had all their changes.
fn ids_in(
    present: &Manifest,
    tables: &[&TableManifest],
    name: impl Fn(&TableManifest) -> String,
) -> Result<Vec<TableId>> {
    let begun = begun_in(present, tables, name)?;
    let mut pairs = begun.iter().zip(tables);
    ensure!(pairs.all(|(it, table)| it.former_columns == table.former_columns), DISTURBED);
    Ok(begun.iter().map(|it| it.id).collect())
}

impl Restore {
    async fn run(&self) -> Result<()> {
        let present = self.admin.inventory().await?.manifest;
        let taken = &(&names_in(&self.manifest) & &names_in(&present)) - &self.published(&present);
        if let Some(name) = taken.first() {
            bail!("the cluster has a table or view {name:?} already; nothing was restored");
        }
        let mut waiting = Vec::from_iter(&self.manifest.tables);
        waiting.retain(|table| present.tables.iter().all(|it| it.spec.name != table.spec.name));
        self.check_files().await?;
        let finishing = async {
            self.create_tables(&waiting, &present).await?;
            let present = self.admin.inventory().await?.manifest;
            let begun = begun_in(&present, &waiting, |table| self.temporary_name(table))?;
            self.fill_tables(&waiting, &begun).await?;
            self.publish(&waiting, &Vec::from_iter(begun.iter().map(|it| it.id))).await
        };
        match finishing.await {
            Err(error) => {
                bail!("{error:#}\nRun this again to finish. It never counts a row twice.")
            }
            done => done,
        }
    }

    fn marker(&self) -> String {
        format!("{}{}", tallyfold_ledger::Config::RESTORE_MARKER, self.id)
    }

    /// The names that an earlier run has given, and that still stand for what it gave them to.
    fn published(&self, present: &Manifest) -> BTreeSet<String> {
        let marker = present.plain_views.iter().find(|view| view.name == self.marker());
        let Some(marker) = marker else { return BTreeSet::new() };
        let ids = BTreeSet::from_iter(marker.select.split([' ', '\'']));
        let tables = present.tables.iter().filter(|table| ids.contains(&*table.id.to_string()));
        let views = |of: &Manifest| {
            let all = of.materialized_views.iter().chain(&of.plain_views);
            BTreeSet::from_iter(all.map(|view| (view.name.clone(), view.select.clone())))
        };
        let views = (&views(present) & &views(&self.manifest)).into_iter().map(|(name, _)| name);
        tables.map(|table| table.spec.name.clone()).chain(views).collect()
    }

    fn files(&self) -> impl Iterator<Item = (&TableManifest, PartFile)> {
        let tables = self.manifest.tables.iter();
        tables.flat_map(|it| it.parts.iter().flat_map(Part::files).map(move |file| (it, file)))
    }

    fn progress(&self, activity: &'static str) -> Progress {
        Progress::new(activity, self.files().map(|(_, file)| file.name.rows).sum())
    }

    pub fn temporary_name(&self, table: &TableManifest) -> String {
        format!("{RESTORING}{}_{}", self.id, table.id)
    }

    async fn check_files(&self) -> Result<()> {
        let progress = self.progress("checking");
        let checks = stream::iter(self.files()).map(async |(table, file)| {
            let read = self.source.read_part(&table.spec.name, file).await;
            progress.advance(file.name.rows);
            read.err().map(|error| error.message)
        });
        let flaws: Vec<_> =
            checks.buffered(self.jobs).filter_map(std::future::ready).collect().await;
        ensure!(flaws.is_empty(), "the backup cannot be restored:\n{}", flaws.join("\n"));
        Ok(())
    }

    /// Creates each table with its first columns, unless an earlier run has.
    async fn create_tables(&self, tables: &[&TableManifest], present: &Manifest) -> Result<()> {
        for table in tables {
            let name = self.temporary_name(table);
            match present.tables.iter().find(|it| it.spec.name == name) {
                Some(begun) if is_on_the_way_to(begun, table) => continue,
                // Two rival runs have both made one change to its columns.
                Some(_) => self.execute(&format!("DROP TABLE {name} PURGE")).await?,
                None => {}
            }
            self.execute(&declarations::table(table, &name)[0]).await?;
        }
        Ok(())
    }

    /// Saves all batches, and between them makes the changes to the columns that `begun` lacks.
    async fn save_batches(
        &self,
        tables: &[&TableManifest],
        begun: &[&TableManifest],
    ) -> Result<()> {
        let progress = self.progress("restoring");
        let statements = tables.iter().map(|it| declarations::table(it, &self.temporary_name(it)));
        let statements = Vec::from_iter(statements);
        for changes in 0..statements.iter().map(Vec::len).max().unwrap_or(0) {
            let mut parts = Vec::new();
            for ((table, begun), statements) in tables.iter().zip(begun).zip(&statements) {
                if changes > begun.former_columns.len()
                    && let Some(change) = statements.get(changes)
                {
                    self.execute(change).await?;
                }
                let due =
                    table.parts.iter().filter(|it| table.column_changes_before(it) == changes);
                if table.spec.primary_key.is_none() {
                    parts.extend(due.flat_map(Part::files).map(|file| (*table, file)));
                    continue;
                }
                let saved = self.save_in_order(table, due.cloned().collect(), &progress).await;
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

    async fn fill_tables(&self, tables: &[&TableManifest], begun: &[&TableManifest]) -> Result<()> {
        for table in tables {
            self.restore_state(table)
                .await
                .with_context(|| format!("table {}", table.spec.name))?;
        }
        self.save_batches(tables, begun).await?;
        for table in tables {
            // These go last, since some batches that count may be among them.
            let trimmed = self.trimmed.borrow_mut().remove(&table.id).unwrap_or_default();
            let sets = [&table.kept_taken, &trimmed].map(|set| set.split(IDENTITY_BLOCKS_AT_ONCE));
            for kept_taken in sets.concat() {
                let state = RestoredTable {
                    table: self.temporary_name(table),
                    watermark: RetentionWatermark::NONE,
                    losses: Vec::new(),
                    kept_taken,
                    offsets: Vec::new(),
                };
                self.admin.post("/v1/restore/table", &state, TIMEOUT).await?;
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
                self.admin.post("/v1/restore/table", &state, TIMEOUT).await?;
            }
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
            self.admin.post("/v1/restore/table", &state, TIMEOUT).await?;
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
        let first_width = table.former_columns.first().map_or(usize::MAX, Vec::len);
        let spec = table.spec.clone();
        let decoding = spawn_blocking(move || -> Result<()> {
            for batch in PartReader::new(contents)? {
                let (record, rows) = batch?;
                let batch = Batch::new(record, rows, &spec, first_width)?;
                if sender.blocking_send(batch).is_err() {
                    break;
                }
            }
            Ok(())
        });
        let batches = stream::poll_fn(move |task| receiver.poll_recv(task));
        let saves = batches.map(async |batch: Batch| {
            let saved = self.save_batch(table, &batch).await;
            saved.with_context(|| format!("batch {}", batch.record.batch))?;
            progress.advance(batch.record.rows as u64);
            anyhow::Ok(())
        });
        saves.buffer_unordered(BATCHES_AT_ONCE).try_collect::<()>().await?;
        decoding.await?
    }

    async fn save_batch(&self, table: &TableManifest, batch: &Batch) -> Result<()> {
        let Batch { ref record, columns, ref body, .. } = *batch;
        let BatchRecord { batch: id, original, .. } = record.clone();
        let described =
            RestoredBatch { table: self.temporary_name(table), batch: id, columns, original };
        let described = &serde_json::to_string(&described)?;
        let restore = |to: Client| async move {
            to.with_timeout(TIMEOUT).restore(described, body.clone()).await
        };
        match self.admin.request(restore).await {
            Err(Failure::Refused(refusal)) if refusal.code == Code::Expired.name() => {
                self.note_expired(table, batch);
                Ok(())
            }
            outcome => Ok(outcome.map(drop)?),
        }
    }

    /// Notes a batch that was left out, since all of it has passed its retention.
    pub fn note_expired(&self, table: &TableManifest, batch: &Batch) {
        self.expired_rows.update(|rows| rows + batch.record.rows as u64);
        let mut through = self.expired_through.borrow_mut();
        let newest = through.get(&table.id).copied().max(batch.last_time);
        through.extend(newest.map(|time| (table.id, time)));
    }

    /// Gives the tables their own names, and creates the views. Batches and statements go by name, and
    /// a rival run may have made a table anew, so each must still have the id that it was `filled` under.
    async fn publish(&self, tables: &[&TableManifest], filled: &[TableId]) -> Result<()> {
        let present = self.admin.inventory().await?.manifest;
        ensure!(ids_in(&present, tables, |it| self.temporary_name(it))? == filled, DISTURBED);
        let mut own = self.published(&present);
        own.extend(tables.iter().map(|table| self.temporary_name(table)));
        let ids = present.tables.iter().filter(|table| own.contains(&table.spec.name));
        let ids = String::from_iter(ids.map(|table| format!(" {}", table.id)));
        let marker = self.marker();
        self.execute(&format!("CREATE OR REPLACE VIEW {marker} AS SELECT '{ids}' AS ids")).await?;

        for schema in &self.manifest.schemas {
            self.declare(RestoredDeclaration::Schema(schema.clone())).await?;
        }
        for table in tables.iter().filter(|table| table.states_of.is_none()) {
            let temporary = self.temporary_name(table);
            self.declare(RestoredDeclaration::Rules(
                temporary.clone(),
                table.spec.declared.clone(),
            ))
            .await?;
            let name = identifier(&table.spec.name);
            self.execute(&format!("ALTER TABLE {temporary} RENAME TO {name}")).await?;
        }
        for (table, &id) in tables.iter().zip(filled) {
            if let Some(source) = &table.states_of {
                self.attach(table, source, id).await?;
                own.insert(table.spec.name.clone());
            }
        }
        let renamed = self.admin.inventory().await?.manifest;
        ensure!(ids_in(&renamed, tables, |it| it.spec.name.clone())? == filled, DISTURBED);
        let is_missing = |view: &&ViewManifest| !own.contains(&view.name);
        for view in self.manifest.materialized_views.iter().filter(is_missing) {
            self.execute(&declarations::materialized_view(view)).await?;
        }
        for view in self.manifest.plain_views.iter().filter(is_missing) {
            let made = self.admin.post("/v1/restore/view", view, TIMEOUT).await;
            made.with_context(|| format!("view {}", view.name))?;
        }
        for (name, notes) in &self.manifest.notes {
            for note in notes.each() {
                self.declare(RestoredDeclaration::Note(name.clone(), note)).await?;
            }
        }
        for (table, retention) in &self.deferred_retentions {
            self.execute(&declarations::retention(table, *retention)).await?;
        }
        self.execute(&format!("DROP VIEW {marker}")).await
    }

    async fn declare(&self, declaration: RestoredDeclaration) -> Result<()> {
        self.admin.post("/v1/restore/declaration", &declaration, TIMEOUT).await?;
        Ok(())
    }

    async fn execute(&self, sql: &str) -> Result<()> {
        self.admin.execute(sql).await.with_context(|| sql.to_owned())
    }
}
