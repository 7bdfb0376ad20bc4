//! `tallyfold restore`: checks every file of a backup, and then saves each batch under its own identity.
//!
//! Tables are filled under temporary names, so nobody can query half of one, and no producer's replay
//! can overtake the batch that it repeats. Those names follow from the manifest, and saving a batch twice
//! does no harm, so an interrupted restore is finished by running it again.
//!
//! A table's columns are changed between its batches, in the order in which that first happened. The
//! cluster then knows by which names each batch was saved, and so can tell its replay from other rows.
//!
//! The restore leaves a [marker](super::marker) in the cluster and a [hold](tallyfold_backup::Hold) in the
//! backup, so that no later backup takes away the files that it has yet to read.

use std::{
    cell::{Cell, OnceCell, RefCell},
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
use tallyfold_client::{Client, Failure, QueryRequest};
use tallyfold_ledger::IdentitySet;
use tallyfold_model::{Code, RetentionWatermark, TableId};
use tokio::{task::spawn_blocking, time::sleep};

use super::{
    admin::Admin,
    batch::Batch,
    check::{Twins, check_files, rows_in},
    declarations::{self, indexes_in},
    marker::Marker,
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
const HOLD_RENEWAL: Duration = Duration::from_secs(600);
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
    let (source, jobs) = (location.open()?, args.jobs.into());
    let newest = async || {
        let missing =
            || format!("{location}/{} is missing: no backup was completed there", Manifest::FILE);
        anyhow::Ok(source.read_manifest().await?.with_context(missing)?.manifest)
    };
    let mut backup = newest().await?;
    if args.check {
        check_files(&source, &backup, jobs).await?;
        let snapshot = backup.snapshot;
        println!("the backup of snapshot {snapshot} in {location} is complete and undamaged");
        return Ok(());
    }
    let admin = Admin::new(&args.connect);
    let present = admin.inventory().await?.manifest;
    admin.require_upgraded_gateways().await?;
    let cluster = present.cluster;
    match begun_backup(&source, &backup, &present).await? {
        Some(begun) => {
            backup = begun;
            hold(&source, cluster, &backup).await;
        }
        None => loop {
            hold(&source, cluster, &backup).await;
            let held = std::mem::replace(&mut backup, newest().await?);
            if held.checksum() == backup.checksum() {
                break;
            }
        },
    }
    let restore = Restore::new(admin, source, backup.clone(), jobs);
    let renewals = async {
        loop {
            sleep(HOLD_RENEWAL).await;
            hold(&restore.source, cluster, &backup).await;
        }
    };
    let outcome = tokio::select! {
        outcome = restore.run(&present) => outcome,
        never = renewals => never,
    };
    if !restore.is_unfinished.get() {
        // A hold that stays ends by itself.
        restore.source.release(cluster).await.ok();
    }
    outcome?;
    let snapshot = backup.snapshot;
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

/// The backup that an unfinished restore into the cluster holds. A hold that cannot be read is passed over
/// only if that restore needs none, since to replace it would let the next backup delete its files.
async fn begun_backup(
    source: &Destination,
    newest: &Manifest,
    present: &Manifest,
) -> Result<Option<Manifest>> {
    let unfinished = Marker::of_series(present, &newest.series());
    match source.held_for(present.cluster).await {
        Ok(held) => Ok(held.filter(|it| Marker::new(it).found_in(present).is_some())),
        Err(_) if unfinished.iter().all(|marker| marker.id == newest.checksum()) => Ok(None),
        Err(error) => bail!(
            "{error}\nThat file has the snapshot of an unfinished restore. Run this again once it can be \
             read, or delete it to restore the newest snapshot instead."
        ),
    }
}

/// Whoever may only read a backup can still restore it.
async fn hold(source: &Destination, cluster: u32, backup: &Manifest) {
    if let Err(error) = source.hold(cluster, backup).await {
        eprintln!(
            "{error}\nThe restore goes on, but a backup to that place could take its files away."
        );
    }
}

pub(super) struct Restore {
    pub admin: Admin,
    pub source: Arc<Destination>,
    pub manifest: Manifest,
    /// See [`defer_retentions`].
    deferred_retentions: Vec<(String, Duration)>,
    marker: Marker,
    /// Whether the cluster may have the marker.
    is_unfinished: Cell<bool>,
    /// Known once the files have been checked.
    twins: OnceCell<Twins>,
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
    let types =
        |of: &TableManifest| Vec::from_iter(of.spec.columns.iter().map(|it| it.column_type));
    table.column_history().starts_with(&begun.column_history())
        && types(table).starts_with(&types(begun))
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
    fn new(admin: Admin, source: Destination, mut manifest: Manifest, jobs: usize) -> Self {
        let marker = Marker::new(&manifest);
        declarations::write_out_renames(&mut manifest);
        declarations::drop_twin_indexes(&mut manifest);
        manifest.tables.iter_mut().for_each(TableManifest::postpone_changes_beside_batches);
        Self {
            admin,
            source: source.into(),
            marker,
            is_unfinished: Cell::new(false),
            twins: OnceCell::new(),
            deferred_retentions: defer_retentions(&mut manifest),
            manifest,
            jobs,
            expired_rows: Cell::new(0),
            trimmed: RefCell::default(),
            expired_through: RefCell::default(),
        }
    }

    async fn run(&self, present: &Manifest) -> Result<()> {
        let is_resumed = self.marker.found_in(present).is_some();
        let mut superseded = Marker::of_series(present, &self.marker.series);
        superseded.retain(|marker| marker.id != self.marker.id);
        self.is_unfinished.set(is_resumed);
        self.require_free_names(present, &superseded)?;
        if !is_resumed {
            self.is_unfinished.set(true);
            self.execute(&self.marker.statement_to_create()).await?;
        }
        match check_files(&self.source, &self.manifest, self.jobs).await {
            Ok(twins) => _ = self.twins.set(twins),
            Err(flaws) if is_resumed => {
                let abandon = self.marker.statements_to_abandon(present).join("; ");
                bail!("{flaws:#}\nTo abandon the unfinished restore, run: {abandon}")
            }
            Err(flaws) => return self.unmark().await.and(Err(flaws)),
        }
        let mut waiting = Vec::from_iter(&self.manifest.tables);
        waiting.retain(|table| present.tables.iter().all(|it| it.spec.name != table.spec.name));
        let finishing = async {
            for statement in superseded.iter().flat_map(|it| it.statements_to_abandon(present)) {
                self.execute(&statement).await?;
            }
            self.create_tables(&waiting, present).await?;
            let present = self.admin.inventory().await?.manifest;
            let begun = begun_in(&present, &waiting, |table| self.temporary_name(table))?;
            self.fill_tables(&waiting).await?;
            self.publish(&waiting, &Vec::from_iter(begun.iter().map(|it| it.id))).await?;
            self.unmark().await
        };
        match finishing.await {
            Err(error) => {
                bail!("{error:#}\nRun this again to finish. It never counts a row twice.")
            }
            done => done,
        }
    }

    /// `superseded` are unfinished restores of earlier backups to the same place, which are no longer held.
    fn require_free_names(&self, present: &Manifest, superseded: &[Marker]) -> Result<()> {
        let own = self.published(present);
        if let Some(name) = (&(&names_in(&self.manifest) & &names_in(present)) - &own).first() {
            let table = present.tables.iter().find(|it| it.spec.name == *name);
            let is_left =
                table.is_some_and(|it| superseded.iter().any(|by| by.filled.contains(&it.id)));
            let advice = "\nAn unfinished restore of an earlier backup has made it. Drop or rename it, and run this again.";
            let advice = if is_left { advice } else { "" };
            bail!("the cluster has a table or view {name:?} already; nothing was restored{advice}");
        }
        let wanted = indexes_in(&self.manifest, &BTreeSet::new());
        if let Some(name) = (&wanted & &indexes_in(present, &own)).first() {
            bail!("the cluster has an index {name:?} already; nothing was restored");
        }
        Ok(())
    }

    /// No later run could tell that this one has finished, so a lost reply must not pass for a failure.
    async fn unmark(&self) -> Result<()> {
        let request = &QueryRequest::new(self.marker.statement_to_drop());
        if self.execute(&self.marker.statement_to_drop()).await.is_err()
            && self.marker.found_in(&self.admin.inventory().await?.manifest).is_some()
        {
            self.admin.request(|to: Client| async move { to.ask_unparsed(request).await }).await?;
        }
        self.is_unfinished.set(false);
        Ok(())
    }

    /// The names that an earlier run has given, and that still stand for what it gave them to.
    fn published(&self, present: &Manifest) -> BTreeSet<String> {
        let Some(marker) = self.marker.found_in(present) else { return BTreeSet::new() };
        let tables = present.tables.iter().filter(|table| marker.filled.contains(&table.id));
        let views = |of: &Manifest| {
            let all = of.materialized_views.iter().chain(&of.plain_views);
            BTreeSet::from_iter(all.map(|view| (view.name.clone(), view.select.clone())))
        };
        let views = (&views(present) & &views(&self.manifest)).into_iter().map(|(name, _)| name);
        tables.map(|table| table.spec.name.clone()).chain(views).collect()
    }

    pub fn temporary_name(&self, table: &TableManifest) -> String {
        self.marker.temporary_name(table.id)
    }

    /// Creates each table with its first columns, unless an earlier run has.
    async fn create_tables(&self, tables: &[&TableManifest], present: &Manifest) -> Result<()> {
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

    async fn fill_tables(&self, tables: &[&TableManifest]) -> Result<()> {
        for table in tables {
            self.restore_state(table)
                .await
                .with_context(|| format!("table {}", table.spec.name))?;
        }
        self.save_batches(tables).await?;
        for table in tables {
            self.bar_retractions(table).await?;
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
        let saves = batches.enumerate().map(async |(at, mut batch): (_, Batch)| {
            if let Some(own) = self.twins.get().and_then(|it| it.get(&(table.id, file.name, at))) {
                batch.record.batch = own.clone();
            }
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
        let marker = Marker { filled: ids.map(|table| table.id).collect(), ..self.marker.clone() };
        self.execute(&marker.statement_to_create()).await?;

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
            let name = tallyfold_sql::full_name(&table.spec.name);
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
        Ok(())
    }

    async fn declare(&self, declaration: RestoredDeclaration) -> Result<()> {
        self.admin.post("/v1/restore/declaration", &declaration, TIMEOUT).await?;
        Ok(())
    }

    async fn execute(&self, sql: &str) -> Result<()> {
        self.admin.execute(sql).await.with_context(|| sql.to_owned())
    }
}
