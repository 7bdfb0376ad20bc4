//! `tallyfold sql`: a shell for people, and a runner of statements for scripts.
//!
//! Both feed text to one [`Shell`], which keeps the session, so that its answers never go backwards.

mod commands;
mod prompt;
pub mod show;
mod statements;

use std::{
    io::{self, IsTerminal, Write},
    process::ExitCode,
};

use anyhow::{Context, Result};
use tallyfold_client::{Answer, Client, QueryRequest};

use self::statements::Statement;
use crate::connect::{self, Connection};

/// Not 2, which is for a mistake on the command line.
const EXIT_PARTIAL: u8 = 3;

#[derive(clap::Args)]
#[command(after_help = "Exits with 0 if all went well, 1 at the first statement that fails, \
    and 3 if an answer was partial.")]
pub struct Args {
    /// Run these statements and exit; without it they are read from standard input
    #[arg(short, long, value_name = "SQL", allow_hyphen_values = true)]
    command: Vec<String>,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    connect: connect::Args,
}

fn snapshot_or_time(text: &str) -> Result<String> {
    let is_one = text.parse::<u64>().is_ok() || chrono::DateTime::parse_from_rfc3339(text).is_ok();
    anyhow::ensure!(is_one, "that is neither a snapshot nor a time like 2027-01-31T23:00:00Z");
    Ok(text.to_owned())
}

#[derive(clap::Args)]
struct Options {
    /// How answers are written
    #[arg(long, value_enum, default_value_t = Format::Table)]
    format: Format,
    /// Look back to an earlier snapshot, or to an RFC 3339 time
    #[arg(long, value_name = "SNAPSHOT", value_parser = snapshot_or_time)]
    as_of: Option<String>,
    /// What to do if some data is out of reach
    #[arg(long, default_value = "wait", value_parser = ["wait", "refuse", "partial"])]
    on_unreachable: String,
    /// How long an answer may take
    #[arg(long, default_value_t = 30_000)]
    timeout_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Format {
    /// Aligned, with a footer
    Table,
    /// With a header; NULL is an empty field, and the footer goes to standard error
    Csv,
    /// The whole answer as HTTP gives it, on one line
    Json,
}

struct Shell {
    connection: Connection,
    options: Options,
    session: Option<String>,
    saw_partial: bool,
    /// A table longer than this is shown without its middle.
    shown_rows: usize,
}

pub async fn run(Args { mut command, options, connect }: Args) -> Result<ExitCode> {
    let connection = Connection::new(&connect);
    let mut shell =
        Shell { connection, options, session: None, saw_partial: false, shown_rows: usize::MAX };
    if command.is_empty() {
        if io::stdin().is_terminal() {
            return prompt::converse(shell).await.map(|()| ExitCode::SUCCESS);
        }
        command.push(io::read_to_string(io::stdin()).context("reading standard input")?);
    }
    let mut script = command.iter().flat_map(|script| statements::split(script)).peekable();
    while let Some(statement) = script.next() {
        match shell.perform(&statement).await {
            Ok(Next::Continue) => {}
            Ok(Next::Quit) => break,
            Err(error) if is_closed_pipe(&error) => {
                let Some(next) = script.peek() else { break };
                // Standard error may be the same pipe.
                let complaint =
                    "error: the output was closed, so the script has stopped before line";
                writeln!(io::stderr(), "{complaint} {}", next.line).ok();
                return Ok(ExitCode::FAILURE);
            }
            Err(error) => {
                eprintln!("{}", show::error(&error, &statement));
                return Ok(ExitCode::FAILURE);
            }
        }
    }
    Ok(if shell.saw_partial { EXIT_PARTIAL.into() } else { ExitCode::SUCCESS })
}

enum Next {
    Continue,
    Quit,
}

impl Shell {
    async fn perform(&mut self, statement: &Statement<'_>) -> Result<Next> {
        match statement.text.strip_prefix('\\') {
            Some(command) => self.obey(command).await,
            None => self.ask(statement.text).await.map(|()| Next::Continue),
        }
    }

    /// Dropping this future hangs up, which stops the query on every node.
    async fn ask(&mut self, sql: &str) -> Result<()> {
        let request = QueryRequest {
            session: self.session.clone(),
            on_unreachable: serde_json::from_value(self.options.on_unreachable.as_str().into())?,
            timeout_ms: Some(self.options.timeout_ms),
            ..QueryRequest::new(sql).looking_back(self.options.as_of.as_deref())
        };
        let send = async |to: &Client| to.ask_unparsed(&request).await;
        let json = match statements::only_reads(sql) {
            true => self.connection.request(send).await?,
            false => self.connection.request_once(send).await?,
        };
        let answer: Answer = serde_json::from_slice(&json).context("reading the answer")?;
        self.session = Some(answer.session.clone());
        self.saw_partial |= !answer.complete;

        let mut out = io::stdout().lock();
        match self.options.format {
            Format::Table => writeln!(out, "{}", show::answer(&answer, self.shown_rows))?,
            Format::Csv => out.write_all(show::csv(&answer).as_bytes())?,
            Format::Json => out.write_all(&json)?,
        }
        // Whoever sends the rows to a file must still see what they lack.
        if self.options.format == Format::Csv {
            eprintln!("{}", show::footer(&answer));
        } else if !answer.complete && (self.options.format == Format::Json || !out.is_terminal()) {
            eprintln!("{}", show::shortfall(&answer));
        }
        Ok(())
    }
}

/// As when the output goes to `head`.
fn is_closed_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::BrokenPipe)
}
