//! `tallyfold restore`: checks every file of a backup, and then saves each batch under its own identity.
//!
//! Tables are filled under temporary names, so nobody can query half of one, and no producer's replay
//! can overtake the batch that it repeats. Those names follow from the manifest, and saving a batch twice
//! does no harm, so an interrupted restore is finished by running it again.

use std::{
    cell::Cell,
    collections::BTreeSet,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use arrow::{
    array::RecordBatch,
    ipc::{
        CompressionType,
        writer::{IpcWriteOptions, StreamWriter},
    },
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_backup::{
    BatchRecord, Destination, Location, Manifest, Part, PartReader, TableManifest,
};
use tallyfold_ingest::Original;
use tallyfold_model::Code;
use tallyfold_workload::{
    client::{Client, Failure, Question},
    gateways::Gateways,
};
use tokio::task::spawn_blocking;

use super::{
    declarations::{self, identifier},
    outline,
    progress::Progress,
};
use crate::{
    connect::{self, Connection},
    shell::show::count,
};

const BATCH_TIMEOUT: Duration = Duration::from_secs(60);
/// The batches of one file that are on their way at once. Each waits for a tick of the ledger.
const BATCHES_AT_ONCE: usize = 16;
/// A batch may have been sent compressed, and be too large for a request without.
const COMPRESS_FROM_BYTES: usize = 4 << 20;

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
    let source = location.open()?;
    let manifest = source.read_manifest().await?.with_context(|| {
        format!("{location}/{} is missing: no backup was completed there", Manifest::FILE)
    })?;
    let connection = Connection::new(&args.connect);
    let restore = Restore {
        gateways: Gateways::new(connection.clients.clone()),
        connection,
        source,
        id: manifest.checksum(),
        manifest,
        jobs: args.jobs.into(),
        expired_rows: Cell::new(0),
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

struct Restore {
    connection: Connection,
    gateways: Gateways,
    source: Destination,
    manifest: Manifest,
    /// It is a part of every temporary name.
    id: String,
    jobs: usize,
    expired_rows: Cell<u64>,
}

/// The names of all the tables and views of a cluster or a backup.
fn names_in(manifest: &Manifest) -> BTreeSet<String> {
    let views = manifest.materialized_views.iter().chain(&manifest.plain_views);
    let tables = manifest.tables.iter().map(|table| &table.spec.name);
    tables.chain(views.map(|view| &view.name)).cloned().collect()
}

impl Restore {
    async fn run(&self) -> Result<()> {
        let present = outline(&self.connection).await?.manifest;
        // This view exists from when all rows are saved until all names are given.
        let marker = format!("restored_{}", self.id);
        let is_filled = names_in(&present).contains(&marker);
        if !is_filled {
            if let Some(name) = names_in(&self.manifest).intersection(&names_in(&present)).next() {
                bail!("the cluster has a table or view {name:?} already; nothing was restored");
            }
            self.check_files().await?;
        }
        let finishing = async {
            if !is_filled {
                self.fill_tables(&present).await?;
                self.execute(&format!("CREATE VIEW {marker} AS SELECT true")).await?;
            }
            self.publish().await?;
            self.execute(&format!("DROP VIEW {marker}")).await
        };
        match finishing.await {
            Err(error) => {
                bail!("{error:#}\nRun this again to finish. It never counts a row twice.")
            }
            done => done,
        }
    }

    fn parts(&self) -> impl Iterator<Item = (&TableManifest, &Part)> {
        let tables = self.manifest.tables.iter();
        tables.flat_map(|table| table.parts.iter().map(move |part| (table, part)))
    }

    fn progress(&self, activity: &'static str) -> Progress {
        Progress::new(activity, self.parts().map(|(_, part)| part.file.rows).sum())
    }

    fn temporary_name(&self, table: &TableManifest) -> String {
        format!("restoring_{}_{}", self.id, table.id)
    }

    async fn check_files(&self) -> Result<()> {
        let progress = self.progress("checking");
        let checks = stream::iter(self.parts()).map(async |(table, part)| {
            let read = self.source.read_part(&table.spec.name, part).await;
            progress.advance(part.file.rows);
            read.err().map(|error| error.message)
        });
        let flaws: Vec<_> =
            checks.buffered(self.jobs).filter_map(std::future::ready).collect().await;
        ensure!(flaws.is_empty(), "the backup cannot be restored:\n{}", flaws.join("\n"));
        Ok(())
    }

    async fn fill_tables(&self, present: &Manifest) -> Result<()> {
        for table in &self.manifest.tables {
            let name = self.temporary_name(table);
            // An earlier run may have stopped between the statements that declare it, before any row.
            match present.tables.iter().find(|it| it.spec.name == name) {
                Some(begun) if begun.former_columns == table.former_columns => continue,
                Some(_) => self.execute(&format!("DROP TABLE {name} PURGE")).await?,
                None => {}
            }
            for statement in declarations::table(table, &name) {
                self.execute(&statement).await?;
            }
        }
        let progress = self.progress("restoring");
        let parts = stream::iter(self.parts()).map(async |(table, part)| {
            let saved = self.save_part(table, part, &progress).await;
            saved.with_context(|| format!("table {}, file {}", table.spec.name, part.file))
        });
        parts.buffer_unordered(self.jobs).try_collect::<()>().await?;
        for table in &self.manifest.tables {
            let name = &self.temporary_name(table);
            let offsets = stream::iter(&table.offsets).map(async |(producer, &offset)| {
                let advance = |client: &Client| {
                    let client = client.clone();
                    async move { client.advance(name, producer, 0..offset).await }
                };
                self.gateways.request(advance).await.outcome
            });
            offsets.buffer_unordered(BATCHES_AT_ONCE).try_collect::<()>().await?;
        }
        Ok(())
    }

    async fn save_part(
        &self,
        table: &TableManifest,
        part: &Part,
        progress: &Progress,
    ) -> Result<()> {
        let contents = self.source.read_part(&table.spec.name, part).await?;
        let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
        let decoding = spawn_blocking(move || -> Result<()> {
            for batch in PartReader::new(contents)? {
                let (record, rows) = batch?;
                if sender.blocking_send((record, body_of(&rows)?)).is_err() {
                    break;
                }
            }
            Ok(())
        });
        let name = &self.temporary_name(table);
        let batches = stream::poll_fn(move |task| receiver.poll_recv(task));
        let saves = batches.map(async |(record, body): (BatchRecord, Bytes)| {
            let saved = self.save_batch(name, &record, &body).await;
            saved.with_context(|| format!("batch {}", record.batch))?;
            progress.advance(record.rows as u64);
            anyhow::Ok(())
        });
        saves.buffer_unordered(BATCHES_AT_ONCE).try_collect::<()>().await?;
        decoding.await?
    }

    async fn save_batch(&self, table: &str, record: &BatchRecord, body: &Bytes) -> Result<()> {
        let BatchRecord { batch, original, .. } = record;
        let tried = match original {
            None => self.gateways.put(table, &batch.producer, batch.seq, body, BATCH_TIMEOUT).await,
            Some(original) => {
                let original = &as_query(original);
                let restore = |client: &Client| {
                    let client = client.with_timeout(BATCH_TIMEOUT);
                    async move {
                        client
                            .restore(table, &batch.producer, batch.seq, original, body.clone())
                            .await
                    }
                };
                self.gateways.request(restore).await
            }
        };
        match tried.outcome {
            Err(Failure::Refused(refusal)) if refusal.code == Code::Expired.name() => {
                self.expired_rows.update(|rows| rows + record.rows as u64);
                Ok(())
            }
            outcome => Ok(outcome.map(drop)?),
        }
    }

    /// Gives the tables their own names, and creates the views.
    async fn publish(&self) -> Result<()> {
        let present = names_in(&outline(&self.connection).await?.manifest);
        for table in &self.manifest.tables {
            let temporary = self.temporary_name(table);
            if present.contains(&temporary) {
                let name = identifier(&table.spec.name);
                self.execute(&format!("ALTER TABLE {temporary} RENAME TO {name}")).await?;
            }
        }
        for view in self.manifest.materialized_views.iter().filter(|it| !present.contains(&it.name))
        {
            self.execute(&declarations::view("MATERIALIZED VIEW", view)).await?;
        }
        // A plain view may read one that was made after it, or a table that has been dropped since.
        let mut waiting = Vec::from_iter(&self.manifest.plain_views);
        waiting.retain(|view| !present.contains(&view.name));
        loop {
            let mut refused = Vec::new();
            for &view in &waiting {
                match self.execute(&declarations::view("VIEW", view)).await {
                    Err(error) if is_refusal(&error) => refused.push((view, error)),
                    outcome => outcome?,
                }
            }
            if refused.len() == waiting.len() {
                refused
                    .iter()
                    .for_each(|(_, error)| eprintln!("warning: a view is left out: {error:#}"));
                return Ok(());
            }
            waiting = refused.into_iter().map(|(view, _)| view).collect();
        }
    }

    async fn execute(&self, sql: &str) -> Result<()> {
        let question = Question::new(sql);
        let asked = self.connection.request(async |client| client.ask_unparsed(&question).await);
        asked.await.map(drop).with_context(|| sql.to_owned())
    }
}

fn as_query(original: &Original) -> String {
    let mut query = format!("digest_prefix={}", original.digest_prefix);
    query.extend(original.last_time.map(|time| format!("&last_time={time}")));
    query.extend(original.replacement.map(|hash| format!("&replacement={hash}")));
    query
}

fn is_refusal(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(failure @ Failure::Refused(_)) if !failure.is_retryable())
}

/// The rows as an Arrow stream.
fn body_of(rows: &RecordBatch) -> Result<Bytes> {
    let is_large = tallyfold_sql::batch_bytes(rows) >= COMPRESS_FROM_BYTES;
    let compression = is_large.then_some(CompressionType::ZSTD);
    let options = IpcWriteOptions::default().try_with_compression(compression)?;
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), rows.schema_ref(), options)?;
    writer.write(rows)?;
    Ok(writer.into_inner()?.into())
}
