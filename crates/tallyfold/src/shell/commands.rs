//! The backslash commands.

use std::io::{self, Write};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;
use tallyfold_client::Table;

use super::{Format, Next, Shell, show};

const HELP: &str = r"End a statement with a semicolon. Tab completes names, and Ctrl-C cancels.

  \d                    list the tables
  \d TABLE              show its columns and views
  \set                  show the settings
  \set format           table | csv | json
  \set as_of            a snapshot or a time to look back to | now
  \set on_unreachable   wait | refuse | partial
  \set timeout_ms       how long an answer may take
  \set rows             the most that a table shows | all
  \new                  begin a new session, which may see less than this one has
  \q                    quit";

impl Shell {
    pub(super) async fn obey(&mut self, command: &str) -> Result<Next> {
        let words: Vec<_> = command.trim_end_matches(';').split_whitespace().collect();
        let reply = match words[..] {
            ["q" | "quit"] => return Ok(Next::Quit),
            ["?" | "h" | "help"] => HELP.into(),
            ["d" | "dt"] => list(&self.connection.tables().await?),
            ["d" | "dt", name] => describe(&self.connection.tables().await?, name)?,
            ["set"] => self.settings(),
            ["set", name, value] => {
                self.set(name, value).with_context(|| format!("cannot set {name} to {value}"))?;
                return Ok(Next::Continue);
            }
            ["new"] => {
                self.session = None;
                return Ok(Next::Continue);
            }
            _ => bail!("there is no command \\{command}; \\? lists them"),
        };
        writeln!(io::stdout(), "{reply}")?;
        Ok(Next::Continue)
    }

    fn set(&mut self, name: &str, value: &str) -> Result<()> {
        let options = &mut self.options;
        match (name, value) {
            ("format", _) => {
                let choices = |_| anyhow!("it is table, csv or json");
                options.format = Format::from_str(value, true).map_err(choices)?;
            }
            ("as_of", "now") => options.as_of = None,
            ("as_of", _) => options.as_of = Some(super::snapshot_or_time(value)?),
            ("on_unreachable", _) => {
                let is_known = ["wait", "refuse", "partial"].contains(&value);
                ensure!(is_known, "it is wait, refuse or partial");
                options.on_unreachable = value.into();
            }
            ("timeout_ms", _) => options.timeout_ms = value.parse()?,
            ("rows", "all") => self.shown_rows = usize::MAX,
            ("rows", _) => self.shown_rows = value.parse()?,
            _ => bail!("there is no such setting; \\set lists them"),
        }
        Ok(())
    }

    fn settings(&self) -> String {
        let (options, rows) = (&self.options, self.shown_rows);
        let mut table = show::table(["setting", "value"]);
        table.add_rows([
            ["format".into(), format!("{:?}", options.format).to_lowercase()],
            ["as_of".into(), options.as_of.clone().unwrap_or("now".into())],
            ["on_unreachable".into(), options.on_unreachable.clone()],
            ["timeout_ms".into(), options.timeout_ms.to_string()],
            ["rows".into(), if rows == usize::MAX { "all".into() } else { rows.to_string() }],
        ]);
        table.trim_fmt()
    }
}

fn list(tables: &[Table]) -> String {
    if tables.is_empty() {
        return "There are no tables yet. `tallyfold load --create TABLE FILE` makes one.".into();
    }
    let mut listing = show::table(["table", "columns", "time_column", "cluster_by", "views"]);
    listing.add_rows(tables.iter().map(|table| {
        let views: Vec<_> = table.views.iter().map(|view| view.name.as_str()).collect();
        let [time, key] = [&table.time_column, &table.cluster_by].map(|it| it.as_deref());
        let (time, key) = (time.unwrap_or_default(), key.unwrap_or_default());
        [&table.name, &table.columns.len().to_string(), time, key, &views.join(", ")]
            .map(show::printable)
    }));
    listing.trim_fmt()
}

fn describe(tables: &[Table], name: &str) -> Result<String> {
    let named = |name: &str| tables.iter().find(|table| table.name == name);
    let table = named(name.trim_matches('"')).or_else(|| named(&name.to_lowercase()));
    let table = table.with_context(|| format!("there is no table \"{name}\"; \\d lists them"))?;
    let mut columns = show::table(["column", "type", ""]);
    columns.add_rows(table.columns.iter().map(|column| {
        let notes = [
            (!column.nullable).then_some("NOT NULL"),
            (table.time_column.as_ref() == Some(&column.name)).then_some("time_column"),
            (table.cluster_by.as_ref() == Some(&column.name)).then_some("cluster_by"),
        ];
        let notes: Vec<_> = notes.into_iter().flatten().collect();
        [&column.name, &column.sql_type, &notes.join(", ")].map(|text| show::printable(text))
    }));
    let views = table.views.iter().map(|view| format!("view {}: {}", view.name, view.select));
    Ok(views.fold(columns.trim_fmt(), |text, view| text + "\n" + &show::printable(&view)))
}
