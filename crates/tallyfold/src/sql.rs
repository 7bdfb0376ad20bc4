//! `tallyfold sql`: one question, answered as an aligned table with what the answer rests on.

use std::{io::Write, time::Duration};

use anyhow::{Result, anyhow};
use comfy_table::{CellAlignment, Row, Table};
use indicatif::DecimalBytes;
use serde_json::Value;
use tallyfold_workload::{
    client::{Answer, Column, Failure, Question},
    credentials::Credentials,
};

pub const USUAL_URL: &str = "http://127.0.0.1:7001";

#[derive(clap::Args)]
pub struct Args {
    /// The statement; without it, standard input is read to its end
    #[arg(short, long, value_name = "SQL")]
    command: Option<String>,
    /// A gateway
    #[arg(long, env = "TALLYFOLD_URL", default_value = USUAL_URL)]
    url: String,
    #[command(flatten)]
    credentials: Credentials,
    /// Look back to an earlier snapshot
    #[arg(long, value_name = "SNAPSHOT")]
    as_of: Option<u64>,
    /// What to do if some data is out of reach
    #[arg(long, default_value = "wait", value_parser = ["wait", "refuse", "partial"])]
    on_unreachable: String,
    /// How long the answer may take
    #[arg(long, default_value_t = 30_000)]
    timeout_ms: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let sql = args.command.map_or_else(|| std::io::read_to_string(std::io::stdin()), Ok)?;
    let question = Question {
        as_of: args.as_of,
        on_unreachable: serde_json::from_value(args.on_unreachable.into())?,
        timeout_ms: Some(args.timeout_ms),
        ..Question::new(sql)
    };
    // A little longer than the gateway's, so that its reason for giving up is heard.
    let patience = Duration::from_millis(args.timeout_ms) + Duration::from_secs(5);
    let answer = args.credentials.client(&args.url).with_timeout(patience).ask(&question).await;
    let answer = answer.map_err(|failure| match failure {
        Failure::Refused(refusal) => anyhow!("{} [{}]", refusal.message, refusal.code),
        failure => anyhow!("{}: {failure}", args.url),
    })?;
    match writeln!(std::io::stdout(), "{}", render(&answer)) {
        Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// An empty table in the style of all the commands.
pub fn table(header: impl Into<Row>) -> Table {
    let mut table = Table::new();
    table.load_preset("     ──            ").set_header(header);
    table
}

pub fn render(answer: &Answer) -> String {
    let mut lines = Vec::new();
    let mut outcome = "done".to_owned();
    if !answer.columns.is_empty() {
        let mut table = table(answer.columns.iter().map(|column| &column.name));
        table.add_rows(answer.rows.iter().map(|row| row.iter().map(cell)));
        for (shown, column) in table.column_iter_mut().zip(&answer.columns) {
            if ["INT", "DECIMAL", "DOUBLE"].iter().any(|name| column.sql_type.contains(name)) {
                shown.set_cell_alignment(CellAlignment::Right);
            }
        }
        lines.push(table.trim_fmt());
        outcome =
            format!("{} row{}", answer.rows.len(), if answer.rows.len() == 1 { "" } else { "s" });
    }
    let (snapshot, elapsed_ms) = (answer.snapshot, answer.stats.elapsed_ms);
    let moved = DecimalBytes(answer.stats.bytes_moved);
    lines.push(format!("{outcome} · snapshot {snapshot} · {elapsed_ms:.1} ms · {moved} moved"));
    lines.extend(answer.columns.iter().filter(|column| !column.exact).map(promise));
    lines.extend(answer.missing.iter().map(|gap| {
        let (partition, after) = (gap.partition, gap.after);
        format!("PARTIAL: lacks the batches of partition {partition} after snapshot {after}")
    }));
    lines.join("\n")
}

fn cell(value: &Value) -> String {
    match value {
        Value::Null => "NULL".into(),
        Value::String(text) => text.clone(),
        other => other.to_string(),
    }
}

fn promise(column: &Column) -> String {
    let name = &column.name;
    let stated = column.bound.as_ref().and_then(|b| Some((&b.kind, b.epsilon?, b.confidence?)));
    let Some((kind, epsilon, confidence)) = stated else {
        return format!("{name} is computed from estimates");
    };
    let of = match kind.as_str() {
        "rank" => " of rank",
        "frequency" => " of the rows",
        _ => "",
    };
    format!("{name} is within {}%{of}, at {}% confidence", epsilon * 100.0, confidence * 100.0)
}
