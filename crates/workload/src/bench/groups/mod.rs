//! `tallyfold bench --groups`: queries with very many groups, which the main load never asks.
//!
//! Each trial starts a cluster, loads a table of made-up integers, and asks at rest. Bytes are the
//! kernel's, less what the idle cluster sends, and a wrong answer ends the run.

mod curve;
mod meters;
mod overlap;
mod rig;
mod rows;

use anyhow::Result;
use clap::ValueEnum;
use comfy_table::{Table, presets};
use serde::Serialize;
use serde_json::{Value, json};

use super::Args;

/// What to try.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Trial {
    /// Bytes from one group to one a row, for each way of choosing between states and rows
    Curve,
    /// GROUP BY over 40 million meters with 512 MiB a node, packed and scattered
    Meters,
    /// 600 workers that all hold the same 50,000 groups
    Overlap,
}

/// Runs a trial, prints its table, and returns the same as JSON.
pub async fn run(trial: Trial, args: &Args) -> Result<Value> {
    let (header, rows) = match trial {
        Trial::Curve => (curve::HEADER, curve::run(args).await?),
        Trial::Meters => (meters::HEADER, meters::run(args).await?),
        Trial::Overlap => (overlap::HEADER, overlap::run(args).await?),
    };
    let text = |cell: &Value| cell.as_str().map_or_else(|| cell.to_string(), String::from);
    let mut table = Table::new();
    table.load_preset(presets::ASCII_MARKDOWN).set_header(header);
    table.add_rows(rows.iter().map(|row| row.iter().map(text)));
    println!("{table}\n\nSeed {}. Every answer was right.", args.seed);
    Ok(json!({ "options": args, "columns": header, "rows": rows }))
}

/// One line of a trial's table.
type Line = Vec<Value>;

fn rounded(figure: f64) -> Value {
    json!((figure * 100.0).round() / 100.0)
}
