//! `tallyfold load`: files into a table, with every row counted once however often it is run.
//!
//! The loader keeps no notes of its own. A batch's identity says which file it came from and at which
//! row it begins ([`identity`]), so the table's list of batches tells what is already there. A run
//!
//! 1. cuts the file into pieces ([`cutter`]), along the edges of the batches that are saved;
//! 2. checks them in order, so that nothing after a bad row is sent, and the row can be deleted;
//! 3. sends the saved ones again, which makes the cluster compare them with what it has;
//! 4. and only then sends the new ones.

mod content;
mod create;
mod cutter;
mod dialect;
mod folders;
mod footer;
mod forgotten;
mod given_up;
mod guess;
mod half_line;
mod identity;
mod input;
mod key_order;
mod meanings;
mod parquet;
mod piece;
mod ready;
mod recognition;
mod repeated_hour;
mod repeated_keys;
mod requests;
mod send;
mod stub;
mod text;
mod totals;

use std::{
    cell::RefCell, collections::BTreeMap, path::PathBuf, pin::pin, sync::Arc, time::Duration,
};

use anyhow::{Context, Result, bail};
use arrow::array::RecordBatch;
use futures::{StreamExt, stream};
use indicatif::ProgressDrawTarget;
use tallyfold_client::Gateways;
use tallyfold_model::BatchId;
use tokio::time::Instant;

pub use self::{
    dialect::{column_named, members},
    identity::was_saved_with,
};
use self::{
    forgotten::Forgotten,
    given_up::GivenUp,
    identity::{Saved, Source},
    input::Input,
    send::Load,
    totals::Totals,
};
use crate::connect::{self, Connection, KnownTable};

const MOST_JOBS: usize = 32;

#[derive(clap::Args)]
#[command(
    after_help = "A file is known by its name, its first row, and folders such as meter=2/. \
    Loading it again adds only the rows that are not there yet, so an interrupted load can simply be repeated."
)]
pub struct Args {
    /// The table to add to
    table: String,
    /// CSV, NDJSON or Parquet, which may be packed with gzip or zstd, or be s3://BUCKET/KEY; - is standard input
    #[arg(value_name = "FILE", default_value = "-")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    create: create::Args,
    /// Know the files by another name; a new one adds their rows again
    #[arg(long = "as", value_name = "NAME")]
    alias: Option<String>,
    /// Take a file as new, though one of its name had another first row
    #[arg(long)]
    another: bool,
    /// Save rows that are old enough to have been loaded by a release before 0.3, and to have expired
    #[arg(long)]
    never_loaded: bool,
    /// Pass over batches that are refused because they may have expired under a shorter retention
    #[arg(long)]
    skip_expired: bool,
    /// How many batches are sent at once, unless they share a primary key or the table has a view that outlives its rows
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..=MOST_JOBS as i64))]
    jobs: u8,
    #[command(flatten)]
    connect: connect::Args,
    #[command(flatten)]
    dialect: dialect::Args,
}

pub async fn run(mut args: Args) -> Result<()> {
    let connection = Connection::new(&args.connect);
    // A misspelt name should not come to light after an hour.
    for path in
        args.files.iter().filter(|path| !input::is_stdin(path) && !input::is_in_bucket(path))
    {
        path.metadata().with_context(|| format!("cannot read {}", path.display()))?;
    }
    let (first, others) = args.files.split_first().expect("there is a default");
    let mut first = Input::fetch(first, &args.dialect).await?;
    let table = create::table(&connection, &args.table, &args.create, &args.dialect, &mut first);
    let table = Arc::new(table.await?);
    args.dialect.guessed_numbers =
        create::guessed_numbers(&connection, &table.spec, &args.create).await?;
    args.dialect.declarations = table.declarations().collect();
    let mut saved = Saved::list(&connection, &table.spec.name).await?;
    let loader = Loader {
        forgotten: Forgotten::of(&connection, &table).await?.filter(|_| !args.never_loaded),
        given_up: GivenUp::of(&connection, &table).await?.map(Arc::new),
        table,
        gateways: connection.gateways(),
        jobs: args.jobs.into(),
        alias: args.alias,
        may_share_names: args.another,
        skips_expired: args.skip_expired,
        fetched: RefCell::default(),
        taken_without_folders: RefCell::default(),
    };
    // Each file must be read after the listing, or a rival's rows would look like rows that it has lost.
    let first = first.reopened_if_grown(&args.dialect);
    let others = stream::iter(others).then(|path| Input::fetch(path, &args.dialect));
    let mut inputs = pin!(stream::iter([first]).chain(others));
    while let Some(input) = inputs.next().await {
        let mut input = input?;
        input.find_dialect(&args.dialect, Some(&loader.table.spec))?;
        input.dialect.check_zone_applies(&loader.table.spec)?;
        if input.dialect.has_idle_zone(&loader.table.spec) {
            eprintln!(
                "{}: --zone changes nothing, since it has no TIMESTAMP; --join-time makes one of a date and a time of day",
                input.shown
            );
        }
        input.allow_repeated_hours(&args.dialect, &loader.table)?;
        input.read_first_batch(&loader.table.spec)?;
        let (shown, dialect) = (input.shown.clone(), input.dialect.clone());
        let summary = loader.load(input, &mut saved).await;
        // Only now is it known which words have stood for NULL.
        eprintln!("{shown}: read as {dialect}");
        println!("{shown}: {}", summary.context(shown.clone())?);
    }
    Ok(())
}

struct Loader {
    table: Arc<KnownTable>,
    forgotten: Option<Forgotten>,
    given_up: Option<Arc<GivenUp>>,
    gateways: Gateways,
    jobs: usize,
    alias: Option<String>,
    may_share_names: bool,
    skips_expired: bool,
    /// What [`Self::first_row_of`] has found.
    fetched: RefCell<BTreeMap<BatchId, (Option<RecordBatch>, u64)>>,
    /// For each file that was loaded without its folders, the first row of the one that this run
    /// has taken for it.
    taken_without_folders: RefCell<BTreeMap<Source, Vec<u8>>>,
}

impl Loader {
    /// Gives a summary of what has become of the file's rows.
    async fn load(&self, input: Input, saved: &mut Saved) -> Result<String> {
        let began = Instant::now();
        let Some(first_row) = input.first_row(&self.table.spec)? else {
            return Ok("no rows".into());
        };
        let name = self.alias.as_deref().unwrap_or(&input.name);
        let first_row = self.as_first_loaded(&input, name, first_row, saved).await?;
        let source = self.identify(&input, name, &first_row, saved).await?;
        if saved.knows(&source) {
            self.check_is_no_return(&input, &source, saved).await?;
        } else {
            totals::check_first_row(&input, &self.table.stored.spec)?;
            self.claim(&input, &source, &first_row, saved).await?;
        }
        let given = input.dialect.given_columns(&self.table.stored.spec);
        let totals = input.dialect.may_have_totals.then(Totals::default);
        let (rows, progress) = input.rows()?;
        progress.set_draw_target(ProgressDrawTarget::stderr());
        progress.enable_steady_tick(Duration::from_millis(100));
        let load = Load::new(self, source.clone(), saved.record(&source), given, progress.clone());
        let outcome = load.send_all(rows, totals, saved.record_mut(&source)).await;
        progress.finish_and_clear();
        let summary = load.summary();
        if let Err(error) = outcome {
            bail!("{error:#}\n{summary}. Running this again never counts a row twice.");
        }
        if let Some(place) = load.left_half() {
            bail!(
                "{place} was saved as half a line, and cannot be replaced after an UPDATE, a DELETE or \
                 an ALTER TABLE. If the table still has it, correct it by hand.\n{summary}"
            );
        }
        if let Some(refusals) = load.refusals() {
            bail!("{refusals}\nThe rest of the file is loaded: {summary}");
        }
        let (snapshot, seconds) = (load.snapshot(), began.elapsed().as_secs_f64());
        Ok(format!("{summary} · snapshot {snapshot} · {seconds:.1} s"))
    }
}
