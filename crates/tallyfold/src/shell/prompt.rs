//! The shell at a terminal: editing, history, completion and Ctrl-C.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::Result;
use rustyline::{
    CompletionType, Config, Context, Editor, Helper, completion::Completer, error::ReadlineError,
    highlight::Highlighter, hint::Hinter, history::FileHistory, validate::Validator,
};
use tallyfold_client::Table;
use tokio::task::block_in_place;

use super::{Next, Shell, show, statements};
use crate::connect::IN_DOUBT;

const SHOWN_ROWS: usize = 100;
const WORDS: &str = "SELECT FROM WHERE GROUP ORDER HAVING LIMIT DISTINCT FILTER WITHIN BETWEEN \
    CREATE TABLE MATERIALIZED VIEW EXPLAIN ANALYZE INTERVAL approx_count_distinct approx_quantile \
    approx_top_k count date_trunc percentile_disc stddev_samp var_samp";

type Terminal = Editor<Names, FileHistory>;

pub async fn converse(mut shell: Shell) -> Result<()> {
    shell.shown_rows = SHOWN_ROWS;
    let config = Config::builder().completion_type(CompletionType::List).max_history_size(1000)?;
    let mut terminal = Terminal::with_config(config.build())?;
    terminal.set_helper(Some(Names::of(&shell.connection.tables().await?)));
    // A shell is of use without its history, so a home that is missing or read-only is no error.
    let history = history_path();
    terminal.load_history(&history).ok();
    println!("Tallyfold {}. \\d lists the tables, and \\? helps.", env!("CARGO_PKG_VERSION"));

    loop {
        let Some(script) = block_in_place(|| read(&mut terminal, &prompt(&shell)))? else {
            return Ok(());
        };
        terminal.add_history_entry(script.trim())?;
        terminal.append_history(&history).ok();
        let next = tokio::select! {
            next = perform_all(&mut shell, &mut terminal, &script) => next,
            _ = tokio::signal::ctrl_c() => {
                match statements::split(&script).iter().all(|it| statements::only_reads(it.text)) {
                    true => eprintln!(" cancelled"),
                    false => eprintln!(" interrupted. {IN_DOUBT}"),
                }
                Next::Continue
            }
        };
        if let Next::Quit = next {
            return Ok(());
        }
    }
}

async fn perform_all(shell: &mut Shell, terminal: &mut Terminal, script: &str) -> Next {
    for statement in statements::split(script) {
        match shell.perform(&statement).await {
            Ok(Next::Continue) => {}
            Ok(Next::Quit) => return Next::Quit,
            Err(error) => {
                eprintln!("{}", show::error(&error, &statement));
                break;
            }
        }
        let verb = statements::token(statement.text).to_lowercase();
        if ["create", "drop", "\\"].contains(&verb.as_str())
            && let Ok(tables) = shell.connection.tables().await
        {
            terminal.set_helper(Some(Names::of(&tables)));
        }
    }
    Next::Continue
}

/// Lines up to the end of a statement, or `None` if the user leaves. Ctrl-C forgets them.
fn read(terminal: &mut Terminal, prompt: &str) -> Result<Option<String>> {
    let (mut script, further) = (String::new(), format!("{:>1$}", "...> ", prompt.len()));
    loop {
        match terminal.readline(if script.is_empty() { prompt } else { &further }) {
            Ok(line) => match line.trim().trim_end_matches(';') {
                "quit" | "exit" if script.is_empty() => return Ok(None),
                "help" if script.is_empty() => return Ok(Some("\\?".into())),
                _ => script = script + &line + "\n",
            },
            Err(ReadlineError::Interrupted) => script.clear(),
            Err(ReadlineError::Eof) => return Ok(None),
            Err(error) => return Err(error.into()),
        }
        match statements::split(&script).last() {
            Some(last) if last.is_ended => return Ok(Some(script)),
            Some(_) => {}
            None => script.clear(),
        }
    }
}

/// Looking back is easy to forget, so the prompt says it.
fn prompt(shell: &Shell) -> String {
    shell
        .options
        .as_of
        .as_ref()
        .map_or("tallyfold> ".into(), |snapshot| format!("tallyfold@{snapshot}> "))
}

fn history_path() -> PathBuf {
    let usual = || std::env::home_dir().map(|home| home.join(".tallyfold_history"));
    std::env::var_os("TALLYFOLD_HISTORY").map(PathBuf::from).or_else(usual).unwrap_or_default()
}

/// What Tab can complete.
struct Names(BTreeSet<String>);

impl Names {
    fn of(tables: &[Table]) -> Self {
        let names = tables.iter().flat_map(|table| {
            let columns = table.columns.iter().map(|column| &column.name);
            columns.chain(table.views.iter().map(|view| &view.name)).chain([&table.name])
        });
        Self(names.map(String::as_str).chain(WORDS.split(' ')).map(show::printable).collect())
    }
}

impl Completer for Names {
    type Candidate = String;

    fn complete(
        &self,
        line: &str,
        cursor: usize,
        _: &Context,
    ) -> rustyline::Result<(usize, Vec<String>)> {
        let start =
            line[..cursor].trim_end_matches(|c: char| c.is_alphanumeric() || c == '_').len();
        let begun = line[start..cursor].to_lowercase();
        let fitting = self.0.iter().filter(|name| name.to_lowercase().starts_with(&begun));
        Ok((start, fitting.cloned().collect()))
    }
}

impl Hinter for Names {
    type Hint = String;
}

impl Highlighter for Names {}
impl Validator for Names {}
impl Helper for Names {}
