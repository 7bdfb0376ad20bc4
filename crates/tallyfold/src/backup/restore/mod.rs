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

mod choice;
mod fill;
mod hold;
mod publish;

use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use tallyfold_backup::{
    Destination, HoldNote, Inventory, Location, Manifest, RestoredDeclaration, TableManifest,
};
use tallyfold_client::{Client, Failure, QueryRequest};
use tallyfold_model::{Code, PartitionId, Snapshot, TableId, Version};

use super::{
    admin::Admin,
    check::{Twins, check_files},
    declarations,
    kept_taken::KeptTaken,
    marker::Marker,
    save::rows_of,
    states::defer_retentions,
};
use crate::{connect, shell::show::count};

/// So many statements of one run may go unanswered.
const LOST_REPLIES: u32 = 8;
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
    /// Take the backup of this snapshot, and not the newest
    #[arg(long)]
    snapshot: Option<u64>,
    /// Only list the snapshots that can be restored; this needs no cluster
    #[arg(long, conflicts_with_all = ["check", "snapshot"])]
    list: bool,
    /// How many files this machine reads at once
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
    if args.list {
        return choice::list(&location, &source).await;
    }
    let wanted = args.snapshot.map(Snapshot);
    let chosen = async || choice::manifest(&location, &source, wanted).await;
    let backup = chosen().await?;
    if args.check {
        check_files(&source, &backup, &BTreeSet::new(), jobs).await?;
        let snapshot = backup.snapshot;
        println!("the backup of snapshot {snapshot} in {location} is complete and undamaged");
        return Ok(());
    }
    let admin = Admin::new(&args.connect);
    let Inventory { manifest: present, workers, active_version, .. } = admin.inventory().await?;
    admin.require_upgraded_gateways(backup.since()).await?;
    let cluster = present.cluster;
    let backup = hold::take(&source, &present, backup, wanted, chosen).await?;
    let restore = Restore::new(admin, location.clone(), source, backup.clone(), &present, jobs);
    restore.workers.set(if Some(Version::V12) <= active_version { workers } else { 0 });
    restore.takes_identities.set(Some(Version::V13) <= active_version);
    let outcome = tokio::select! {
        outcome = restore.run(present) => outcome,
        never = hold::keep_renewing(&restore.source, cluster, &backup) => never,
    };
    if !restore.is_unfinished.get() {
        // A hold that stays ends by itself.
        restore.source.release(cluster).await.ok();
    }
    outcome?;
    let snapshot = backup.snapshot;
    for TableManifest { spec, parts, .. } in &restore.manifest.tables {
        println!("{}: {}", spec.name, rows_of(parts));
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
    pub location: Location,
    pub source: Arc<Destination>,
    /// How many workers read the files of keyed tables. Without any, this process does.
    pub workers: Cell<usize>,
    /// Whether the cluster takes the identities that a table has used, as it does from version 13 on.
    pub takes_identities: Cell<bool>,
    pub manifest: Manifest,
    /// See [`Manifest::regions_in`].
    pub regions: BTreeMap<PartitionId, String>,
    /// See [`defer_retentions`].
    deferred_retentions: Vec<(String, Duration)>,
    marker: Marker,
    /// Whether the cluster may have the marker.
    is_unfinished: Cell<bool>,
    /// Whether the last statement has failed for want of a gateway's verdict.
    has_lost_reply: Cell<bool>,
    /// Known once the files have been checked.
    twins: OnceCell<Twins>,
    jobs: usize,
    pub expired_rows: Cell<u64>,
    pub kept_taken: RefCell<BTreeMap<TableId, KeptTaken>>,
    /// For each table, the newest time in the batches that have passed its retention since the backup.
    expired_through: RefCell<BTreeMap<TableId, i64>>,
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

impl Restore {
    fn new(
        admin: Admin,
        location: Location,
        source: Destination,
        mut manifest: Manifest,
        present: &Manifest,
        jobs: usize,
    ) -> Self {
        let marker = Marker::new(&manifest);
        declarations::add_missing_schemas(&mut manifest);
        declarations::write_out_renames(&mut manifest);
        declarations::drop_twin_indexes(&mut manifest);
        manifest.tables.iter_mut().for_each(TableManifest::postpone_changes_beside_batches);
        Self {
            admin,
            location,
            source: source.into(),
            workers: Cell::new(0),
            takes_identities: Cell::new(false),
            regions: manifest.regions_in(present),
            marker,
            is_unfinished: Cell::new(false),
            has_lost_reply: Cell::new(false),
            twins: OnceCell::new(),
            deferred_retentions: defer_retentions(&mut manifest),
            kept_taken: RefCell::new(
                manifest.tables.iter().map(|it| (it.id, KeptTaken::of(it))).collect(),
            ),
            manifest,
            jobs,
            expired_rows: Cell::new(0),
            expired_through: RefCell::default(),
        }
    }

    async fn run(&self, mut present: Manifest) -> Result<()> {
        let is_resumed = self.marker.found_in(&present).is_some();
        let mut superseded = Marker::of_series(&present, &self.marker.series);
        superseded.retain(|marker| marker.id != self.marker.id);
        self.is_unfinished.set(is_resumed);
        self.require_free_names(&present, &superseded)?;
        if !is_resumed {
            self.is_unfinished.set(true);
            present = self.mark().await?;
            // A rival run may have finished since the names were found free.
            if let Err(taken) = self.require_free_names(&present, &superseded) {
                return self.unmark().await.and(Err(taken));
            }
        }
        let present = &present;
        // Whoever may only read the backup has no hold.
        self.source.set_note(present.cluster, HoldNote::Pending, false).await.ok();
        let (sound, failure) = self.check_by_workers().await;
        if let Some(failure) = failure.as_ref().filter(|it| it.is_retryable()) {
            bail!("{failure}\nRun this again to finish.");
        }
        match check_files(&self.source, &self.manifest, &sound, self.jobs).await {
            Ok(twins) => {
                _ = self.twins.set(twins);
                if let Some(failure) = failure {
                    eprintln!(
                        "the workers cannot read the backup, so all rows pass through this machine: {failure}"
                    );
                    self.workers.set(0);
                }
            }
            Err(flaws) if is_resumed => {
                let abandon = self.marker.statements_to_abandon(present).join("; ");
                bail!("{flaws:#}\nTo abandon the unfinished restore, run: {abandon}")
            }
            Err(flaws) => return self.unmark().await.and(Err(flaws)),
        }
        let Err(error) = self.finish(present, &superseded).await else { return Ok(()) };
        if self.give_way_to_rival(&error).await.unwrap_or(false) {
            bail!(
                "{error:#}\nAnother run has finished this restore meanwhile, or it was abandoned."
            );
        }
        bail!("{error:#}\nRun this again to finish. It never counts a row twice.")
    }

    /// A statement whose reply is lost may or may not have run. So it then reads the catalog, and goes on from
    /// there as a second run would, but without filling the tables again.
    async fn finish(&self, present: &Manifest, superseded: &[Marker]) -> Result<()> {
        let (mut present, mut filled) = (present.clone(), Vec::new());
        let mut retries = 0..LOST_REPLIES;
        while let Err(error) = self.complete(&present, superseded, &mut filled).await {
            if !self.has_lost_reply.take() || retries.next().is_none() {
                return Err(error);
            }
            present = self.marked_inventory().await.or(Err(error))?;
        }
        self.unmark().await
    }

    /// Fills the tables that do not have their names yet, unless they are among the `filled`, and publishes them.
    async fn complete(
        &self,
        present: &Manifest,
        superseded: &[Marker],
        filled: &mut Vec<TableId>,
    ) -> Result<()> {
        let mut waiting = Vec::from_iter(&self.manifest.tables);
        self.require_free_names(present, superseded)?;
        waiting.retain(|table| present.tables.iter().all(|it| it.spec.name != table.spec.name));
        for marker in superseded.iter().filter(|it| it.found_in(present).is_some()) {
            for statement in marker.statements_to_abandon(present) {
                self.execute(&statement).await?;
            }
        }
        self.create_tables(&waiting, present).await?;
        let present = self.marked_inventory().await?;
        let begun = begun_in(&present, &waiting, |table| self.temporary_name(table))?;
        let ids = Vec::from_iter(begun.iter().map(|it| it.id));
        if !ids.iter().all(|id| filled.contains(id)) {
            self.fill_tables(&waiting).await?;
            filled.clone_from(&ids);
        }
        self.publish(&waiting, &ids).await
    }

    /// Leaves the marker, unless a rival run has, and gives what the cluster then holds.
    async fn mark(&self) -> Result<Manifest> {
        let mut retries = 0..LOST_REPLIES;
        loop {
            match self.execute(&self.marker.statement_to_create()).await {
                Err(_) if self.has_lost_reply.take() && retries.next().is_some() => {}
                Err(error) if !is_name_taken(&error) => return Err(error),
                _ => return Ok(self.admin.inventory().await?.manifest),
            }
        }
    }

    /// What the cluster holds, unless the marker is gone, as when a rival run has finished.
    async fn marked_inventory(&self) -> Result<Manifest> {
        let present = self.admin.inventory().await?.manifest;
        self.marker.found_in(&present).context(DISTURBED).map(|_| present)
    }

    /// Whether this run has failed because a rival was faster. If so, it clears away what it has made since.
    async fn give_way_to_rival(&self, failure: &anyhow::Error) -> Result<bool> {
        if !is_refusal(failure) {
            return Ok(false);
        }
        let present = self.admin.inventory().await?.manifest;
        if self.marker.found_in(&present).is_some() {
            let published = self.published(&present);
            if !self.manifest.tables.iter().all(|table| published.contains(&table.spec.name)) {
                return Ok(false);
            }
            // The rival may have been interrupted before it made the views.
            self.publish(&[], &[]).await?;
        }
        for statement in self.marker.statements_to_abandon(&present) {
            self.execute(&statement).await?;
        }
        self.is_unfinished.set(false);
        Ok(true)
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

    pub fn temporary_name(&self, table: &TableManifest) -> String {
        self.marker.temporary_name(table.id)
    }

    async fn declare(&self, declaration: RestoredDeclaration) -> Result<()> {
        self.admin.post("/v1/restore/declaration", &declaration).await?;
        Ok(())
    }

    async fn execute(&self, sql: &str) -> Result<()> {
        let outcome = self.admin.execute(sql).await;
        self.has_lost_reply.set(outcome.as_ref().is_err_and(|error| !is_refusal(error)));
        outcome.with_context(|| sql.to_owned())
    }
}

/// Whether the cluster was reached, and is not as this run expected.
fn is_refusal(error: &anyhow::Error) -> bool {
    error.downcast_ref::<&str>() == Some(&DISTURBED)
        || error.downcast_ref::<Failure>().is_some_and(|failure| !failure.is_retryable())
}

fn is_name_taken(error: &anyhow::Error) -> bool {
    let codes = [Code::AlreadyExists, Code::Conflict].map(Code::name);
    matches!(error.downcast_ref(), Some(Failure::Refused(it)) if codes.contains(&&*it.code))
}
