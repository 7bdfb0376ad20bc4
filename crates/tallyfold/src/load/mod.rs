//! `tallyfold load`: files into a table, with every row counted once however often it is run.
//!
//! The loader keeps no notes of its own. A batch's identity says which file it came from and at which
//! row it begins ([`identity`]), so the table's list of batches tells what is already there. A run
//!
//! 1. cuts the file into pieces, along the edges of the batches that are saved;
//! 2. checks them in order, so that nothing after a bad row is sent, and the row can be deleted;
//! 3. sends the saved ones again, which makes the cluster compare them with what it has;
//! 4. and only then sends the new ones.

mod create;
mod identity;
mod input;
mod parquet;
mod piece;
mod text;

use std::{
    cell::Cell, mem::replace, ops::Range, path::PathBuf, pin::pin, sync::Arc, time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{Stream, StreamExt, TryStreamExt, future::ready, stream};
use indicatif::{ProgressBar, ProgressDrawTarget};
use tallyfold_model::{Code, TableSpec};
use tallyfold_workload::{
    client::{Failure, Receipt},
    gateways::Gateways,
};
use tokio::{task::spawn_blocking, time::Instant};

use self::{
    identity::{Cutter, Saved, Source},
    input::{Format, Input},
    piece::Batch,
};
use crate::{
    connect::{self, Connection},
    shell::show::count,
};

const MOST_JOBS: usize = 32;
const BATCH_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(clap::Args)]
#[command(after_help = "A file is known by its name and its first row. Loading it again adds \
    only the rows that are not there yet, so an interrupted load can simply be repeated.")]
pub struct Args {
    /// The table to add to
    table: String,
    /// CSV with a header, NDJSON (both may be gzipped) or Parquet; - is standard input
    #[arg(value_name = "FILE", default_value = "-")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    create: create::Args,
    /// The files' format [default: by their first bytes]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// Know the files by another name; a new one adds their rows again
    #[arg(long = "as", value_name = "NAME")]
    alias: Option<String>,
    /// Take a file that has the name of one loaded before, but another first row, as new
    #[arg(long)]
    another: bool,
    /// How many batches are sent at once
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=MOST_JOBS as i64))]
    jobs: u8,
    #[command(flatten)]
    connect: connect::Args,
}

pub async fn run(args: Args) -> Result<()> {
    let connection = Connection::new(&args.connect);
    // A misspelt name should not come to light after an hour.
    for path in args.files.iter().filter(|path| !input::is_stdin(path)) {
        path.metadata().with_context(|| format!("cannot read {}", path.display()))?;
    }
    let mut inputs = args.files.iter().map(|path| Input::open(path, args.format));
    let first = inputs.next().expect("there is a default")?;
    let table = Arc::new(create::table(&connection, &args.table, &args.create, &first).await?);
    let mut saved = Saved::list(&connection, &table.name).await?;
    let loader = Loader {
        table,
        gateways: Gateways::new(connection.clients),
        jobs: args.jobs.into(),
        may_share_names: args.another,
    };
    for input in [Ok(first)].into_iter().chain(inputs) {
        loader.load(input?, args.alias.as_deref(), &mut saved).await?;
    }
    Ok(())
}

struct Loader {
    table: Arc<TableSpec>,
    gateways: Gateways,
    jobs: usize,
    may_share_names: bool,
}

/// One file on its way.
struct Load<'a> {
    loader: &'a Loader,
    source: Source,
    progress: ProgressBar,
    new_rows: Cell<u64>,
    old_rows: Cell<u64>,
    /// Those of batches that lie wholly beyond the table's retention.
    expired_rows: Cell<u64>,
    snapshot: Cell<u64>,
}

impl Loader {
    async fn load(&self, input: Input, alias: Option<&str>, saved: &mut Saved) -> Result<()> {
        let (began, shown) = (Instant::now(), input.shown.clone());
        let name = alias.unwrap_or(&input.name).to_owned();
        let (mut rows, progress) = input.rows().context(shown.clone())?;
        let Some(first_row) = rows.first_row().context(shown.clone())? else {
            println!("{shown}: no rows");
            return Ok(());
        };
        let source = Source::new(&name, &first_row);
        ensure!(
            !saved.meet(&source) || self.may_share_names || name == input::STDIN,
            "{shown}: a file of this name, but with another first row, was loaded before.\n\
             If this is not that file changed, but has other rows, add --another."
        );
        progress.set_draw_target(ProgressDrawTarget::stderr());
        progress.enable_steady_tick(Duration::from_millis(100));
        let (new_rows, old_rows, expired_rows, snapshot) = Default::default();
        let load =
            Load { loader: self, source, progress, new_rows, old_rows, expired_rows, snapshot };
        let cutter = Cutter::new(rows, self.table.columns.len(), saved.spans(&load.source));
        let outcome = load.send_all(cutter, saved).await;
        load.progress.finish_and_clear();
        let summary = load.summary();
        if let Err(error) = outcome {
            bail!("{shown}: {error:#}\n{summary}. Running this again never counts a row twice.");
        }
        let (snapshot, seconds) = (load.snapshot.get(), began.elapsed().as_secs_f64());
        println!("{shown}: {summary} · snapshot {snapshot} · {seconds:.1} s");
        Ok(())
    }

    /// The cutter's pieces, read and checked on other threads, in their order.
    fn batches(&self, cutter: Cutter) -> impl Stream<Item = Result<Batch>> + use<> {
        let (sender, mut receiver) = tokio::sync::mpsc::channel(self.jobs);
        let table = self.table.clone();
        let runtime = tokio::runtime::Handle::current();
        // Not one of the runtime's threads, which would be awaited even if standard input never ends.
        std::thread::spawn(move || {
            let _entered = runtime.enter();
            for piece in cutter {
                let table = table.clone();
                if sender.blocking_send(spawn_blocking(move || piece?.check(&table))).is_err() {
                    break;
                }
            }
        });
        stream::poll_fn(move |cx| receiver.poll_recv(cx)).then(async |checking| checking.await?)
    }
}

impl Load<'_> {
    async fn send_all(&self, cutter: Cutter, saved: &mut Saved) -> Result<()> {
        let known = saved.spans(&self.source);
        let known_end = known.last_key_value().map_or(0, |(_, &end)| end);
        let mut batches = pin!(self.loader.batches(cutter).fuse());

        // An interrupted run leaves gaps, fewer than its jobs. They are filled only once the rows
        // after them have proved to be where they were.
        let mut gaps = Vec::new();
        let is_last = |batch: &Batch| batch.rows.end >= known_end;
        let earlier = stream::try_unfold((&mut batches, known.is_empty()), async |(all, ended)| {
            let next = if ended { None } else { all.try_next().await? };
            Ok(next.map(|batch| (is_last(&batch), batch)).map(|(last, it)| (it, (all, last))))
        });
        let earlier = earlier.try_filter_map(|batch| {
            if known.contains_key(&batch.rows.start) || gaps.len() == MOST_JOBS {
                return ready(Ok(Some(batch)));
            }
            gaps.push(batch);
            ready(Ok(None))
        });
        self.send(earlier, saved).await?;
        self.send(stream::iter(gaps).map(Ok).chain(batches), saved).await
    }

    /// Stops at the first failure, once the batches before it are saved.
    async fn send(
        &self,
        batches: impl Stream<Item = Result<Batch>>,
        saved: &mut Saved,
    ) -> Result<()> {
        let mut failed = false;
        let sound = batches.take_while(|batch| ready(!replace(&mut failed, batch.is_err())));
        let sending = sound.map(async |batch| self.save(batch?).await);
        let mut receipts = pin!(sending.buffered(self.loader.jobs));
        while let Some(rows) = receipts.try_next().await? {
            saved.add(&self.source, rows);
        }
        Ok(())
    }

    async fn save(&self, Batch { rows, place, arrow }: Batch) -> Result<Range<u64>> {
        let Loader { table, gateways, .. } = self.loader;
        let (producer, seq) = self.source.batch(rows.start);
        let tried = gateways.put(&table.name, &producer, seq, &arrow, BATCH_TIMEOUT).await;
        let tally = match tried.outcome {
            Ok(Receipt { snapshot, duplicate, .. }) => {
                self.snapshot.update(|newest| newest.max(snapshot));
                // After a retry, a duplicate may be this run's own first attempt.
                if duplicate && tried.retries == 0 { &self.old_rows } else { &self.new_rows }
            }
            Err(Failure::Refused(refusal)) if refusal.code == Code::Expired.name() => {
                &self.expired_rows
            }
            Err(Failure::Refused(refusal)) if refusal.code == Code::Conflict.name() => {
                return Err(identity::changed(&format!("something in {place} has changed")));
            }
            Err(failure) => bail!("{place} may not be saved: {failure}"),
        };
        tally.update(|before| before + rows.end - rows.start);
        self.progress.set_message(self.summary());
        Ok(rows)
    }

    fn summary(&self) -> String {
        let added = count(self.new_rows.get(), "row", "rows");
        let mut summary = format!("{added} added to {}", self.loader.table.name);
        for (rows, fate) in [(&self.old_rows, "there already"), (&self.expired_rows, "too old")] {
            if rows.get() > 0 {
                summary += &format!(", {} {fate}", count(rows.get(), "was", "were"));
            }
        }
        summary
    }
}
