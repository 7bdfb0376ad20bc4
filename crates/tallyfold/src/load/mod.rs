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
mod stub;
mod text;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use arrow::{array::RecordBatch, compute::concat_batches, ipc::reader::StreamReader};
use indicatif::ProgressDrawTarget;
use tallyfold_model::BatchId;
use tallyfold_workload::{client::Client, gateways::Gateways};
use tokio::time::Instant;

use self::{
    cutter::{Cutter, MOST_ROWS},
    identity::{Record, Saved, Source, Span, in_doubt},
    input::{FirstRow, Format, Input},
    send::Load,
    stub::may_be_cut_from,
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
        alias: args.alias,
        may_share_names: args.another,
    };
    for input in [Ok(first)].into_iter().chain(inputs) {
        loader.load(input?, &mut saved).await?;
    }
    Ok(())
}

struct Loader {
    table: Arc<KnownTable>,
    gateways: Gateways,
    jobs: usize,
    alias: Option<String>,
    may_share_names: bool,
}

impl Loader {
    async fn load(&self, input: Input, saved: &mut Saved) -> Result<()> {
        let (began, shown) = (Instant::now(), input.shown.clone());
        let Some(first_row) = input.first_row(&self.table.spec).context(shown.clone())? else {
            println!("{shown}: no rows");
            return Ok(());
        };
        let name = self.alias.as_deref().unwrap_or(&input.name);
        let source = self.identify(&input, name, &first_row, saved).await.context(shown.clone())?;
        let must_claim = !saved.knows(&source);
        let (rows, progress) = input.rows().context(shown.clone())?;
        progress.set_draw_target(ProgressDrawTarget::stderr());
        progress.enable_steady_tick(Duration::from_millis(100));
        let load = Load::new(self, source.clone(), saved.record(&source), progress.clone());
        let outcome = load.send_all(rows, must_claim.then_some(&first_row), saved).await;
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
    async fn identify(
        &self,
        input: &Input,
        name: &str,
        first_row: &FirstRow,
        saved: &mut Saved,
    ) -> Result<Source> {
        let source = saved.source(name, first_row, self.may_share_names);
        ensure!(
            !saved.meet(name, &source) || self.may_share_names || name == input::STDIN,
            "a file of this name, but with another first row, was loaded before.\n\
             If this is not that file changed, but has other rows, add --another."
        );
        if self.alias.is_some() {
            return Ok(source);
        }
        if let Some(other) = self.first_alike(input, &saved.namesakes(&source, &first_row.text))? {
            return Err(in_doubt("it begins like", other));
        }
        self.check_is_none_of(input, &saved.nameless(&source))?;
        if first_row.is_open && !self.may_share_names {
            let firsts = saved.first_batches(&source, first_row.text.len());
            self.check_is_no_stub(input, &String::from_utf8_lossy(&first_row.text), &firsts)
                .await?;
        }
        Ok(source)
    }

    /// Fails unless a new file may be begun, going by what is saved `now` that it has been claimed.
    fn check_claim(
        &self,
        before: &Saved,
        now: &Saved,
        source: &Source,
        first_row: &FirstRow,
    ) -> Result<()> {
        if now.knows(source) {
            return Ok(());
        }
        if !self.may_share_names {
            before.check_own_name(now, source, first_row)?;
        }
        if self.alias.is_none() {
            let may_be_stub = first_row.is_open && !self.may_share_names;
            before.check_other_names(now, source, &first_row.text, may_be_stub)?;
        }
        Ok(())
    }

    /// Fails if a file's only row may be the first of another, cut short. No hash can tell that.
    async fn check_is_no_stub(
        &self,
        input: &Input,
        line: &str,
        firsts: &[(&Source, Option<&Span>)],
    ) -> Result<()> {
        let spec = &self.table.spec;
        let mut rows = input.opening_rows()?;
        rows.advance()?;
        let row = rows.take(0..1)?.read(spec)?;
        for (other, span) in firsts {
            let lacks_rows = || {
                let why = "its line has no end, and it may have been cut from an expired or deleted row of";
                in_doubt(why, other)
            };
            let span = span.filter(|it| !it.is_removed && !it.may_be_longer());
            let span = span.ok_or_else(lacks_rows)?;
            let BatchId { producer, seq } = &span.batch;
            let fetch = |to: &Client| {
                let to = to.clone();
                async move { to.fetch(&spec.name, producer, *seq).await }
            };
            let body = self.gateways.request(fetch).await.outcome?;
            let parts: Vec<_> =
                StreamReader::try_new(&body[..], None)?.collect::<Result<_, _>>()?;
            let rows: usize = parts.iter().map(|part| part.num_rows()).sum();
            ensure!(rows as u64 >= span.end, lacks_rows());
            let first = parts.iter().find(|part| part.num_rows() > 0);
            if first.is_some_and(|first| may_be_cut_from(line, &row, first)) {
                return Err(in_doubt("it may have been cut from the first row of", other));
            }
        }
        Ok(())
    }

    /// One of some files whose first batch this one begins with, or may, as that batch is not
    /// there to compare, or may have more rows than this file.
    fn first_alike<'a>(
        &self,
        input: &Input,
        files: &[(&'a Source, Option<&Span>)],
    ) -> Result<Option<&'a Source>> {
        if files.is_empty() {
            return Ok(None);
        }
        let rows = self.first_rows(input, files.iter().filter_map(|(_, first)| *first))?;
        let is_alike = |it: &Span| {
            it.may_be_longer() || (rows.num_rows() as u64) < it.end || it.length_in(&rows).is_some()
        };
        Ok(files.iter().find(|(_, first)| first.is_none_or(is_alike)).map(|(source, _)| *source))
    }

    /// Fails if a file begins with the very rows of one of some first batches.
    fn check_is_none_of(&self, input: &Input, firsts: &[(&Source, &Span)]) -> Result<()> {
        if firsts.is_empty() {
            return Ok(());
        }
        let rows = self.first_rows(input, firsts.iter().map(|(_, first)| *first))?;
        for (Source { label, .. }, first) in firsts {
            let length = if first.may_be_longer() { usize::MAX } else { first.end as usize };
            ensure!(
                !first.was_saved_with(&rows.slice(0, length.min(rows.num_rows()))),
                "it begins like a file that was loaded under a name such as {label}.\n\
                 If it is that file, give its former name with --as. If not, give it a new one."
            );
        }
        Ok(())
    }

    /// As many of a file's whole and sound rows as a first batch could have.
    fn first_rows<'a>(
        &self,
        input: &Input,
        firsts: impl Iterator<Item = &'a Span>,
    ) -> Result<RecordBatch> {
        let spec = &self.table.spec;
        // A bad row then hides only the batches that would have had it.
        let record = Record { cuts: firsts.map(|it| it.end).collect(), ..Record::default() };
        let pieces = Cutter::new(input.opening_rows()?, spec.columns.len(), record);
        let pieces = pieces.map_while(Result::ok).map(|(piece, _)| piece);
        let pieces = pieces.take_while(|piece| piece.rows.start < MOST_ROWS as u64);
        let pieces = pieces.take_while(|piece| !piece.ends_in_open_line());
        let checked = Vec::from_iter(pieces.map_while(|piece| piece.read(spec).ok()));
        Ok(concat_batches(&spec.arrow_schema(), &checked)?)
    }
}
