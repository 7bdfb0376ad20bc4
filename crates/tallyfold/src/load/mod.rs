//! `tallyfold load`: files into a table, with every row counted once however often it is run.
//!
//! The loader keeps no notes of its own. A batch's identity says which file it came from and at which
//! row it begins ([`identity`]), so the table's list of batches tells what is already there. A run
//!
//! 1. cuts the file into pieces ([`cutter`]), along the edges of the batches that are saved;
//! 2. checks them in order, so that nothing after a bad row is sent, and the row can be deleted;
//! 3. sends the saved ones again, which makes the cluster compare them with what it has;
//! 4. and only then sends the new ones.

mod create;
mod cutter;
mod identity;
mod input;
mod parquet;
mod piece;
mod send;
mod text;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use arrow::compute::concat_batches;
use indicatif::ProgressDrawTarget;
use tallyfold_workload::gateways::Gateways;
use tokio::time::Instant;

use self::{
    cutter::{Cutter, MOST_ROWS},
    identity::{Record, Saved, Source, Span},
    input::{Format, Input},
    send::Load,
};
use crate::connect::{self, Connection, KnownTable};

const MOST_JOBS: usize = 32;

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
    let mut saved = Saved::list(&connection, &table.spec.name).await?;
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
    table: Arc<KnownTable>,
    gateways: Gateways,
    jobs: usize,
    may_share_names: bool,
}

impl Loader {
    async fn load(&self, input: Input, alias: Option<&str>, saved: &mut Saved) -> Result<()> {
        let (began, shown) = (Instant::now(), input.shown.clone());
        let Some(source) = self.identify(&input, alias, saved).context(shown.clone())? else {
            println!("{shown}: no rows");
            return Ok(());
        };
        let (rows, progress) = input.rows().context(shown.clone())?;
        progress.set_draw_target(ProgressDrawTarget::stderr());
        progress.enable_steady_tick(Duration::from_millis(100));
        let load = Load::new(self, source.clone(), saved.record(&source), progress.clone());
        let outcome = load.send_all(rows, saved.record_mut(&source)).await;
        progress.finish_and_clear();
        let summary = load.summary();
        if let Err(error) = outcome {
            bail!("{shown}: {error:#}\n{summary}. Running this again never counts a row twice.");
        }
        let (snapshot, seconds) = (load.snapshot(), began.elapsed().as_secs_f64());
        println!("{shown}: {summary} · snapshot {snapshot} · {seconds:.1} s");
        Ok(())
    }

    /// The identity of a file that has rows. It fails if that is in doubt.
    fn identify(
        &self,
        input: &Input,
        alias: Option<&str>,
        saved: &mut Saved,
    ) -> Result<Option<Source>> {
        let Some(first_row) = input.first_row(&self.table.spec)? else { return Ok(None) };
        let name = alias.unwrap_or(&input.name);
        let source = saved.source(name, &first_row, self.may_share_names);
        ensure!(
            !saved.meet(name, &source) || self.may_share_names || name == input::STDIN,
            "a file of this name, but with another first row, was loaded before.\n\
             If this is not that file changed, but has other rows, add --another."
        );
        let namesakes =
            if alias.is_none() { saved.namesakes(&source, &first_row.text) } else { Vec::new() };
        if let Some(Source { label, .. }) = self.first_alike(input, &namesakes)? {
            bail!(
                "it begins like a file that was loaded as {label}.\n\
                 If it is that file, say --as {label}. If not, give it a name of its own with --as NAME."
            );
        }
        Ok(Some(source))
    }

    /// One of some files whose first batch this one begins with, or may, as that batch is not
    /// there to compare, or has more rows than this file.
    fn first_alike<'a>(
        &self,
        input: &Input,
        files: &[(&'a Source, Option<&Span>)],
    ) -> Result<Option<&'a Source>> {
        if files.is_empty() {
            return Ok(None);
        }
        let spec = &self.table.spec;
        // A bad row then hides only the batches that would have had it.
        let cuts = files.iter().filter_map(|(_, first)| Some((*first)?.end)).collect();
        let record = Record { cuts, ..Record::default() };
        let pieces = Cutter::new(input.opening_rows()?, spec.columns.len(), record);
        let pieces = pieces.map_while(Result::ok).map(|(piece, _)| piece);
        let pieces = pieces.take_while(|piece| piece.rows.start < MOST_ROWS as u64);
        let pieces = pieces.take_while(|piece| !piece.ends_in_open_line());
        let checked = Vec::from_iter(pieces.map_while(|piece| piece.read(spec).ok()));
        let rows = concat_batches(&spec.arrow_schema(), &checked)?;
        let is_alike =
            |it: &Span| (rows.num_rows() as u64) < it.end || it.length_in(&rows).is_some();
        Ok(files.iter().find(|(_, first)| first.is_none_or(is_alike)).map(|(source, _)| *source))
    }
}
