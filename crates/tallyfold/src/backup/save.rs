//! `tallyfold backup`: has the workers write each shard part by part, and then writes the manifest.

use std::{
    cell::Cell,
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::HumanBytes;
use tallyfold_backup::{
    Destination, Location, Manifest, Outline, Part, PartReply, PartRequest, Position, StoredFile,
    TableManifest,
};
use tallyfold_model::{Code, Floor, Shard, Snapshot};
use tallyfold_workload::{
    client::{Client, Failure},
    gateways::Gateways,
};
use tokio::time::sleep;

use super::{outline, progress::Progress};
use crate::{
    connect::{self, Connection},
    shell::show::count,
};

/// A gateway may try three holders in turn.
const PART_TIMEOUT: Duration = Duration::from_secs(960);
/// An erasure or an `ALTER TABLE` ends a snapshot's backup. The next try keeps all that it did not change.
const MOST_SNAPSHOTS: usize = 10;
const HOLD_RENEWAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// A folder that this machine and all workers have at the same path, or s3://bucket/prefix
    #[arg(long, value_name = "DEST")]
    to: String,
    /// How many parts are written at once, in all of the cluster
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    #[command(flatten)]
    connect: connect::Args,
}

pub async fn run(args: Args) -> Result<()> {
    let began = Instant::now();
    let connection = Connection::new(&args.connect);
    let first = outline(&connection).await?;
    if !args.to.contains("://") {
        std::fs::create_dir_all(&args.to).context(args.to.clone())?;
    }
    let location = Location::of_argument(&args.to)?;
    let destination = location.open()?;
    let previous = destination.read_manifest().await?;
    ensure!(
        previous.as_ref().is_none_or(|it| it.cluster == first.manifest.cluster),
        "{location} holds a backup of another cluster, which this one would replace; name another place"
    );
    let backup = Backup {
        gateways: Gateways::new(connection.clients.clone()),
        location,
        destination,
        previous,
        written_files: Cell::new(0),
        written_bytes: Cell::new(0),
    };
    let jobs = args.jobs.into();
    let written = match backup.write_parts(first, jobs).await {
        Err(error) if is_overtaken(&error) => backup.catch_up(&connection, error, jobs).await,
        outcome => outcome,
    };
    let manifest = written.map_err(|error| {
        anyhow!("{error:#}\nRun this again to resume: finished files are kept.")
    })?;
    let deleted = backup.complete(&manifest).await?;
    backup.report(&manifest, deleted, began.elapsed());
    Ok(())
}

fn is_overtaken(error: &anyhow::Error) -> bool {
    let codes = [Code::Expired.name(), Code::UnknownTable.name()];
    matches!(error.downcast_ref(), Some(Failure::Refused(it)) if codes.contains(&it.code.as_str()))
}

struct Backup {
    gateways: Gateways,
    location: Location,
    destination: Destination,
    /// The manifest that the destination had at the start.
    previous: Option<Manifest>,
    written_files: Cell<u64>,
    written_bytes: Cell<u64>,
}

/// What the destination has of one table.
struct Existing {
    /// In the order of their names.
    files: Vec<StoredFile>,
    /// The parts of the previous backup that nothing can have changed, by their partition and start.
    unchanged: BTreeMap<(Shard, Position), Part>,
}

impl Backup {
    /// Goes on with a newer snapshot. Erasure waits meanwhile, since it could overtake that one too.
    async fn catch_up(
        &self,
        connection: &Connection,
        mut overtaken: anyhow::Error,
        jobs: usize,
    ) -> Result<Manifest> {
        let hold = async || {
            let post = async |client: &Client| client.post("/v1/backup/hold-erasure", &()).await;
            // Without the hold, the backup is only more likely to be overtaken again.
            connection.request(post).await.ok();
        };
        let renewals = async {
            loop {
                sleep(HOLD_RENEWAL).await;
                hold().await;
            }
        };
        let tries = async {
            for _ in 1..MOST_SNAPSHOTS {
                eprintln!("{overtaken:#}; going on with a newer snapshot");
                match self.write_parts(outline(connection).await?, jobs).await {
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

    async fn write_parts(&self, outline: Outline, jobs: usize) -> Result<Manifest> {
        let Outline { mut manifest, shards } = outline;
        let mut tables = BTreeMap::new();
        for table in &manifest.tables {
            tables.insert(table.id, (table, self.existing(table, manifest.snapshot).await?));
        }
        let progress = Progress::new("backing up", shards.iter().map(|it| it.rows).sum());
        let writing = stream::iter(&shards).map(async |size| {
            let (table, existing) = &tables[&size.shard.table];
            let request = PartRequest {
                location: self.location.clone(),
                snapshot: manifest.snapshot,
                table_name: table.spec.name.clone(),
                shard: size.shard,
                after: Position::default(),
                existing: Vec::new(),
            };
            let parts = self.write_shard(request, existing, &progress).await;
            let parts = parts.with_context(|| format!("table {}", table.spec.name))?;
            // Removed rows are in the shard's size, and in no part.
            progress.advance(size.rows.saturating_sub(parts.iter().map(|it| it.file.rows).sum()));
            anyhow::Ok((size.shard, parts))
        });
        let parts: BTreeMap<_, _> = writing.buffer_unordered(jobs).try_collect().await?;
        for table in &mut manifest.tables {
            let own = parts.iter().filter(|(shard, _)| shard.table == table.id);
            table.parts = own.flat_map(|(_, parts)| parts.clone()).collect();
        }
        Ok(manifest)
    }

    async fn existing(&self, table: &TableManifest, snapshot: Snapshot) -> Result<Existing> {
        let before = self.previous.iter().flat_map(|it| &it.tables).find(|it| it.id == table.id);
        let listed = before.iter().flat_map(|before| &before.parts);
        let listed = BTreeMap::from_iter(listed.map(|part| (part.file, part)));
        let mut files = self.destination.list_parts(&table.spec.name).await?;
        // A file whose size has changed is damaged, and is written again.
        files.retain(|file| {
            file.name.through.snapshot <= snapshot
                && listed.get(&file.name).is_none_or(|part| part.bytes == file.bytes)
        });
        let is_unchanged = |part: &&&Part| {
            before.is_some_and(|before| before.revised == table.revised)
                && part.first_end.is_none_or(|end| table.floor <= Floor(end))
        };
        let unchanged = files.iter().filter_map(|file| listed.get(&file.name)).filter(is_unchanged);
        let place =
            |part: &Part| (Shard { table: table.id, partition: part.file.partition }, part.after);
        let unchanged = unchanged.map(|&part| (place(part), part.clone())).collect();
        Ok(Existing { files, unchanged })
    }

    async fn write_shard(
        &self,
        mut request: PartRequest,
        existing: &Existing,
        progress: &Progress,
    ) -> Result<Vec<Part>> {
        let mut parts = Vec::new();
        loop {
            request.existing = existing.next_files(request.shard, request.after).to_vec();
            let reply = match existing.unchanged.get(&(request.shard, request.after)) {
                Some(part) => PartReply::Kept(part.clone()),
                None => self.ask(&request).await?,
            };
            if let PartReply::Written(part) = &reply {
                self.written_files.update(|files| files + 1);
                self.written_bytes.update(|bytes| bytes + part.bytes);
            }
            request.after = match (reply, request.existing.first()) {
                (PartReply::NoBatches, None) => return Ok(parts),
                (PartReply::NoBatches, Some(expired)) => expired.name.through,
                (PartReply::Written(part) | PartReply::Kept(part), _) => {
                    progress.advance(part.file.rows);
                    parts.push_mut(part).file.through
                }
            };
        }
    }

    async fn ask(&self, request: &PartRequest) -> Result<PartReply> {
        let tried = self.gateways.request(|client| {
            let client = client.with_timeout(PART_TIMEOUT);
            async move { client.post("/v1/backup/parts", request).await }
        });
        Ok(serde_json::from_slice(&tried.await.outcome?)?)
    }

    /// Puts the new manifest in the place of the old, and says how many files that made needless.
    async fn complete(&self, manifest: &Manifest) -> Result<usize> {
        let checksum = |manifest: &Option<Manifest>| manifest.as_ref().map(Manifest::checksum);
        ensure!(
            checksum(&self.destination.read_manifest().await?) == checksum(&self.previous),
            "another backup to {} has finished meanwhile; run this one again",
            self.location
        );
        let unshared =
            "a file that a worker has written is not here; do they all share this place?";
        self.destination.check_sizes(manifest).await.context(unshared)?;
        self.destination.write_manifest(manifest).await?;
        Ok(self.destination.delete_unlisted(manifest).await?)
    }

    fn report(&self, manifest: &Manifest, deleted: usize, elapsed: Duration) {
        for TableManifest { spec, parts, .. } in &manifest.tables {
            let rows = count(parts.iter().map(|part| part.file.rows).sum(), "row", "rows");
            let files = count(parts.len() as u64, "file", "files");
            let bytes = HumanBytes(parts.iter().map(|part| part.bytes).sum());
            println!("{}: {rows} in {files}, {bytes}", spec.name);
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

impl Existing {
    /// The shard's files that end soonest after a position.
    fn next_files(&self, shard: Shard, after: Position) -> &[StoredFile] {
        let end = |file: &StoredFile| (file.name.partition, file.name.through);
        let later =
            &self.files[self.files.partition_point(|it| end(it) <= (shard.partition, after))..];
        let first = later.chunk_by(|one, next| end(one) == end(next)).next();
        first.filter(|files| files[0].name.partition == shard.partition).unwrap_or_default()
    }
}
