//! `tallyfold backup`: has the workers write each shard part by part, and then writes the manifest.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::HumanBytes;
use tallyfold_backup::{
    Completed, Destination, ETags, Hold, Inventory, Location, Manifest, Part, PartName, PartReply,
    PartRequest, Position, StoredFile, StoredManifest, TableManifest, Touches,
};
use tallyfold_client::Failure;
use tallyfold_model::{Code, PartitionId, Shard, Snapshot, TableId, Version};
use tokio::time::sleep;

use super::{admin::Admin, marker::Marker, progress::Progress};
use crate::{connect, shell::show::count};

/// An erasure, a loss, a correction or an expiry ends a snapshot's backup. The next try keeps all that it did not change.
const MOST_SNAPSHOTS: usize = 10;
/// A pass is repeated if a file has been damaged during it, or the cluster has forgotten its snapshot.
const MOST_PASSES: usize = 3;
const HOLD_TIMEOUT: Duration = Duration::from_secs(3);
const HOLD_RENEWAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// A folder that this machine and all workers have at the same path, or s3://bucket/prefix
    #[arg(long, value_name = "DEST")]
    to: String,
    /// How many parts are written at once, in all of the cluster
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// Download and check each file that is kept [default]
    #[arg(long, overrides_with = "trust_etags")]
    read_all: bool,
    /// Keep a file unread if its ETag, or in a folder its size and time, is unchanged, though it may have decayed
    // This spares the download of the whole backup. It is off since a damaged file would then be kept. Turn it on
    // for frequent backups, or for a store that scrubs itself. See journal/buckets.md.
    #[arg(long)]
    trust_etags: bool,
    /// Give a keyed table's current rows files of their own, which other programs can read
    // It is off since each correction then rewrites a file. Turn it on for an export. See journal/incremental-backups.md.
    #[arg(long)]
    current_rows: bool,
    /// For how long a backup stays once a later one has replaced it; DEST remembers this [default: 7]
    #[arg(long, value_name = "DAYS")]
    keep_days: Option<u16>,
    #[command(flatten)]
    connect: connect::Args,
}

pub async fn run(args: Args) -> Result<()> {
    let began = Instant::now();
    let admin = Admin::new(&args.connect);
    // A wrong address or token should leave no folder behind.
    admin.inventory().await?;
    if !args.to.contains("://") {
        std::fs::create_dir_all(&args.to).context(args.to.clone())?;
    }
    let location = Location::of_argument(&args.to)?;
    location.require_reachable().await?;
    let destination = location.open()?;
    let previous = destination.read_manifest().await.map_err(|error| match error.code {
        Code::Corrupt => anyhow!(
            "{error}\nNothing tells whose backup that is, or how recent, so it is left as it is. \
             Name another place, or move that one away."
        ),
        _ => error.into(),
    })?;
    let parts = previous.iter().flat_map(|it| &it.manifest.tables).flat_map(|table| &table.parts);
    let backup = Backup {
        previous_parts: parts.map(|part| (part.file, part.clone())).collect(),
        etags: previous.as_ref().map(|it| it.manifest.etags.clone()).unwrap_or_default().into(),
        admin,
        location,
        destination,
        previous,
        reads_all: !args.trust_etags,
        sets_current_rows_apart: args.current_rows,
        keep_days: args.keep_days,
        written_files: Cell::new(0),
        written_bytes: Cell::new(0),
    };
    let (manifest, completed) = backup.run(args.jobs.into()).await?;
    backup.report(&manifest, completed, began.elapsed());
    Ok(())
}

fn is_overtaken(error: &anyhow::Error) -> bool {
    let codes = [Code::Expired.name(), Code::UnknownTable.name()];
    matches!(error.downcast_ref(), Some(Failure::Refused(it)) if codes.contains(&it.code.as_str()))
}

/// Parts that are still right, each under its partition and the position that it follows.
type Untouched = BTreeMap<(PartitionId, Position), PartName>;

struct Backup {
    admin: Admin,
    location: Location,
    destination: Destination,
    /// The manifest that the destination had at the start.
    previous: Option<StoredManifest>,
    /// Its parts, by their first files. Such a name has a checksum of all that the part holds.
    previous_parts: BTreeMap<PartName, Part>,
    reads_all: bool,
    sets_current_rows_apart: bool,
    keep_days: Option<u16>,
    /// Those of the previous manifest, and of the files that workers have written or verified since.
    etags: RefCell<ETags>,
    written_files: Cell<u64>,
    written_bytes: Cell<u64>,
}

impl Backup {
    async fn run(&self, jobs: usize) -> Result<(Manifest, Completed)> {
        let mut passes = 1..MOST_PASSES;
        loop {
            let written = match self.write_parts(jobs).await {
                Err(error) if is_overtaken(&error) => self.catch_up(error, jobs).await,
                outcome => outcome,
            };
            let manifest = written.map_err(|error| match error.is::<Failure>() {
                true => anyhow!("{error:#}\nRun this again to resume: finished files are kept."),
                false => error,
            })?;
            // A restore may have begun meanwhile.
            let present = self.admin.inventory().await?;
            self.require_no_restore(&present.manifest)?;
            // Its snapshot's number has then been given out again, so the parts may be of two histories.
            if present.may_have_forgotten(&manifest) {
                let flaw = format!("the cluster has forgotten snapshot {}", manifest.snapshot);
                ensure!(passes.next().is_some(), "{flaw}; run this again");
                eprintln!("{flaw}; going on with its present one");
                continue;
            }
            if let Some(StoredManifest { manifest: previous, .. }) = &self.previous
                && present.may_have_lost(previous)
            {
                self.destination.keep(previous).await?;
            }
            match self.destination.prepare(self.previous.as_ref(), &manifest).await {
                Err(flaw) if flaw.code == Code::Corrupt && passes.next().is_some() => {
                    eprintln!("{flaw}; writing it again");
                }
                prepared => {
                    return Ok((
                        manifest,
                        self.destination.complete(prepared?, self.keep_days).await?,
                    ));
                }
            }
        }
    }

    /// Goes on with a newer snapshot. Erasure and expiry wait meanwhile, since they could overtake
    /// that one too.
    async fn catch_up(&self, mut overtaken: anyhow::Error, jobs: usize) -> Result<Manifest> {
        // Without the hold, the backup is only more likely to be overtaken again.
        let post = |to: tallyfold_client::Client| async move {
            to.with_timeout(HOLD_TIMEOUT).post("/v1/backup/hold-erasure", &()).await
        };
        let hold = async || _ = self.admin.request(post).await;
        let renewals = async {
            loop {
                sleep(HOLD_RENEWAL).await;
                hold().await;
            }
        };
        let tries = async {
            for _ in 1..MOST_SNAPSHOTS {
                eprintln!("{overtaken:#}; going on with a newer snapshot");
                match self.write_parts(jobs).await {
                    Err(error) if is_overtaken(&error) => overtaken = error,
                    outcome => return outcome,
                }
            }
            Err(overtaken)
        };
        hold().await;
        tokio::select! {
            outcome = tries => outcome,
            never = renewals => never,
        }
    }

    /// Backs up the newest snapshot, and gives its manifest.
    async fn write_parts(&self, jobs: usize) -> Result<Manifest> {
        let inventory = self.admin.inventory().await?;
        let generation = self.generation_after_previous(&inventory)?;
        let is_upgraded = Some(Version::V12) <= inventory.active_version;
        let touches = if is_upgraded { self.touches().await? } else { BTreeMap::new() };
        let (mut manifest, mut shards) =
            (Manifest { generation, ..inventory.manifest }, inventory.shards);
        let series = self.previous.as_ref().map(|it| it.manifest.series());
        manifest.series = series.or_else(|| Some(format!("{:016x}", rand::random::<u64>())));
        self.require_no_restore(&manifest)?;
        Marker::leave_out_work(&mut manifest);
        shards.retain(|size| manifest.tables.iter().any(|it| it.id == size.shard.table));
        let mut tables = BTreeMap::new();
        for table in &manifest.tables {
            let has_all_versions =
                is_upgraded && !self.sets_current_rows_apart && table.spec.primary_key.is_some();
            let mut existing = self.existing(table, manifest.snapshot).await?;
            existing.retain(|file| file.name.has_all_versions == has_all_versions);
            let untouched =
                touches.get(&table.id).map(|it| self.untouched(table, it)).unwrap_or_default();
            tables.insert(table.id, (table, has_all_versions, existing, untouched));
        }
        let progress = Progress::new("backing up", shards.iter().map(|it| it.rows).sum());
        let writing = stream::iter(&shards).map(async |size| {
            let (table, has_all_versions, existing, untouched) = &tables[&size.shard.table];
            let request = PartRequest {
                location: self.location.clone(),
                snapshot: manifest.snapshot,
                table_name: table.spec.name.clone(),
                shard: size.shard,
                after: Position::default(),
                existing: Vec::new(),
                generation: manifest.generation,
                has_all_versions: *has_all_versions,
            };
            let written = self.write_shard(request, existing, untouched, &progress).await;
            let parts = written.with_context(|| format!("table {}", table.spec.name))?;
            // Removed rows are in the shard's size, and in no part.
            progress.advance(size.rows.saturating_sub(parts.iter().map(|it| it.file.rows).sum()));
            anyhow::Ok((size.shard, parts))
        });
        let written: BTreeMap<_, _> = writing.buffer_unordered(jobs).try_collect().await?;
        for table in &mut manifest.tables {
            for (_, parts) in written.iter().filter(|(shard, _)| shard.table == table.id) {
                table.parts.extend(parts.clone());
            }
        }
        Ok(Manifest { etags: self.etags.borrow().clone(), ..manifest })
    }

    /// Fails if the cluster still lacks tables that it is being given from the previous backup.
    fn require_no_restore(&self, present: &Manifest) -> Result<()> {
        let Some(StoredManifest { manifest: previous, .. }) = &self.previous else { return Ok(()) };
        if let Some(marker) = Marker::of_series(present, &previous.series()).first() {
            let location = &self.location;
            bail!(
                "a restore from {location} into this cluster is unfinished, so that backup is left as it is.\n\
                 Let it end, or run it again. To abandon it, run: {}",
                marker.statements_to_abandon(present).join("; ")
            );
        }
        Ok(())
    }

    /// Fails if the previous backup may have rows that this cluster has never had, or has lost.
    fn generation_after_previous(&self, present: &Inventory) -> Result<u64> {
        let manifest = &present.manifest;
        let Some(StoredManifest { manifest: previous, .. }) = &self.previous else { return Ok(1) };
        let location = &self.location;
        ensure!(
            previous.cluster == manifest.cluster,
            "{location} holds a backup of another cluster, which this one would replace; name another place"
        );
        ensure!(
            previous.snapshot <= manifest.snapshot,
            "{location} holds snapshot {}, and the cluster has gone back to {}; name another place",
            previous.snapshot,
            manifest.snapshot
        );
        ensure!(
            !present.may_have_forgotten(previous),
            "the cluster has gone back since its backup in {location}, which may have the only copy of what it has forgotten; name another place"
        );
        Ok(previous.generation + 1)
    }

    /// What has happened to each table since the previous backup, if that was taken at version 12.
    async fn touches(&self) -> Result<BTreeMap<TableId, Touches>> {
        let previous = self.previous.as_ref().map(|it| &it.manifest);
        let Some(previous) = previous.filter(|it| it.has_all_bars && it.timeline.is_some()) else {
            return Ok(BTreeMap::new());
        };
        let reply = self.admin.post("/v1/backup/touches", &previous.snapshot).await?;
        Ok(serde_json::from_slice(&reply)?)
    }

    /// Those of a table's previous parts whose batches are as they were.
    fn untouched(&self, table: &TableManifest, touches: &Touches) -> Untouched {
        let tables = self.previous.iter().flat_map(|it| &it.manifest.tables);
        let same = tables.filter(|it| it.id == table.id && it.spec == table.spec);
        let shards =
            same.flat_map(|it| it.parts.chunk_by(|a, b| a.file.partition == b.file.partition));
        let placed = shards.flat_map(|parts| {
            let ends = parts.iter().map(|part| part.file.through);
            [Position::default()].into_iter().chain(ends).zip(parts)
        });
        // A correction touches no batch, and yet changes a part that has superseded rows apart.
        let is_lasting =
            |part: &Part| part.file.has_all_versions || table.spec.primary_key.is_none();
        let kept = placed.filter(|(_, part)| is_lasting(part) && !touches.meet(part));
        kept.map(|(after, part)| ((part.file.partition, after), part.file)).collect()
    }

    /// What the destination has of one table, in the order of the names.
    async fn existing(&self, table: &TableManifest, snapshot: Snapshot) -> Result<Vec<StoredFile>> {
        let previous = self.previous.as_ref().map(|it| &it.manifest);
        let mut files = self.destination.list_parts(&table.spec, previous).await?;
        files.retain(|file| file.name.through.snapshot <= snapshot);
        files.iter_mut().for_each(|file| file.is_unchanged &= !self.reads_all);
        Ok(files)
    }

    async fn write_shard(
        &self,
        mut request: PartRequest,
        existing: &[StoredFile],
        untouched: &Untouched,
        progress: &Progress,
    ) -> Result<Vec<Part>> {
        let mut parts = Vec::new();
        loop {
            let known = untouched.get(&(request.shard.partition, request.after));
            let known =
                known.and_then(|name| existing.binary_search_by_key(name, |it| it.name).ok());
            request.existing = match known {
                Some(at) => vec![StoredFile { is_untouched: true, ..existing[at] }],
                None => next_files(existing, request.shard, request.after).to_vec(),
            };
            let mut reply = match request.existing[..] {
                [file] if file.is_untouched && file.is_unchanged => PartReply::Unchanged(file.name),
                _ => serde_json::from_slice(
                    &self.admin.post_job("/v1/backup/parts", &request).await?,
                )?,
            };
            if let PartReply::Tagged(part, etags) = reply {
                self.etags.borrow_mut().extend(etags);
                reply = *part;
            }
            if let PartReply::Written(part) = &reply {
                self.written_files.update(|files| files + 1);
                self.written_bytes.update(|bytes| bytes + part.bytes);
            }
            let part = match (reply, request.existing.first()) {
                (PartReply::NoBatches, None) => return Ok(parts),
                (PartReply::NoBatches, Some(expired)) => {
                    request.after = expired.name.through;
                    continue;
                }
                (PartReply::Written(part) | PartReply::Kept(part), _) => part,
                (PartReply::Tagged(..), _) => bail!("a worker has tagged a part twice"),
                (PartReply::Unchanged(name), _) => self
                    .previous_parts
                    .get(&name)
                    .context("a worker has kept an unlisted file")?
                    .clone(),
            };
            progress.advance(part.file.rows);
            request.after = parts.push_mut(part).file.through;
        }
    }

    fn report(&self, manifest: &Manifest, completed: Completed, elapsed: Duration) {
        let Completed { deleted, holds, kept, keep_days, is_versioned } = completed;
        for TableManifest { spec, parts, .. } in &manifest.tables {
            let rows = rows_of(parts);
            let files = count(parts.len() as u64, "file", "files");
            let bytes = HumanBytes(parts.iter().map(|part| part.bytes).sum());
            println!("{}: {rows} in {files}, {bytes}", spec.name);
        }
        for place in kept {
            println!(
                "an earlier backup is kept in {place}, since it may have batches that the cluster has lost; delete it once they are recovered"
            );
        }
        for Hold { file } in holds {
            println!("earlier files are kept for a restore; if it was abandoned, delete {file}");
        }
        if keep_days > 0 && self.previous.is_some() {
            let days = count(keep_days.into(), "day", "days");
            println!("earlier backups stay for {days}, with any rows that have been erased since");
        }
        if is_versioned {
            eprintln!(
                "warning: the bucket of {} keeps former versions of its objects, so erased rows stay in it until a lifecycle rule expires those",
                self.location
            );
        }
        println!(
            "snapshot {} is in {} · {} written, {} · {deleted} deleted · {:.1} s",
            manifest.snapshot,
            self.location,
            count(self.written_files.get(), "file", "files"),
            HumanBytes(self.written_bytes.get()),
            elapsed.as_secs_f64()
        );
    }
}

/// How many rows some parts have, in words.
pub(super) fn rows_of(parts: &[Part]) -> String {
    let rows = count(parts.iter().map(|part| part.file.rows).sum(), "row", "rows");
    let has_all_versions = parts.iter().any(|part| part.file.has_all_versions);
    if has_all_versions { format!("{rows} (superseded ones included)") } else { rows }
}

/// The shard's files that end soonest after a position.
fn next_files(files: &[StoredFile], shard: Shard, after: Position) -> &[StoredFile] {
    let end = |file: &StoredFile| (file.name.partition, file.name.through);
    let later = &files[files.partition_point(|it| end(it) <= (shard.partition, after))..];
    let first = later.chunk_by(|one, next| end(one) == end(next)).next();
    first.filter(|files| files[0].name.partition == shard.partition).unwrap_or_default()
}
