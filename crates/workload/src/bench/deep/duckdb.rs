//! The same rows and scans on DuckDB, by way of `scripts/duckdb`.
//!
//! The script is given the table's name and the queries as arguments, and the rows as an Arrow
//! stream on its standard input. It prints one [`Timings`] as JSON.

use std::io::BufWriter;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use serde::Deserialize;

use super::report::{Figures, Peer, Report, Unit};

/// A query that reads every row, and the name of its figure.
pub struct Scan {
    pub name: &'static str,
    pub sql: String,
}

#[derive(Deserialize)]
struct Timings {
    version: String,
    rows: u64,
    file_bytes: u64,
    /// For each query, the CPU time of each of its runs.
    cpu_seconds: Vec<Vec<f64>>,
}

/// Adds DuckDB's figures to the report, or a note that says why there are none.
pub fn compare(
    report: &mut Report,
    table: &str,
    batches: impl Iterator<Item = Result<RecordBatch, ArrowError>>,
    scans: &[Scan],
) {
    eprintln!("DuckDB");
    let script = &report.options.deep.duckdb;
    match tokio::task::block_in_place(|| run(script, table, batches, scans)) {
        Ok(peer) => report.duckdb = Some(peer),
        Err(error) => report.notes.push(format!("DuckDB was not measured: {error:#}")),
    }
}

fn run(
    script: &Path,
    table: &str,
    batches: impl Iterator<Item = Result<RecordBatch, ArrowError>>,
    scans: &[Scan],
) -> Result<Peer> {
    // DuckDB's own estimate cannot be made to keep 2%, so it counts exactly.
    let queries =
        scans.iter().map(|it| it.sql.replace("approx_count_distinct(", "count(DISTINCT "));
    let mut command = Command::new(script);
    command.arg(table).args(queries).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("running {}", script.display()))?;
    let sent = send(batches, child.stdin.take().context("the script has no input")?);
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "{} failed", script.display());

    let Timings { version, rows, file_bytes, cpu_seconds } =
        serde_json::from_slice(&output.stdout)?;
    ensure!(rows == sent?, "it holds other rows than were sent");
    let mut figures = Figures::default();
    figures.note("rows held", Unit::Millions, rows as f64 / 1e6);
    figures.note("a stored row", Unit::Bytes, file_bytes as f64 / rows as f64);
    for (scan, runs) in scans.iter().zip(cpu_seconds) {
        let samples = runs.iter().map(|cpu_s| cpu_s * 1e9 / rows as f64);
        figures.note_median(scan.name, Unit::NanosecondsARow, samples);
    }
    Ok(Peer { name: format!("DuckDB {version}"), figures })
}

/// Writes the batches as one Arrow stream, and says how many rows they have.
fn send(
    mut batches: impl Iterator<Item = Result<RecordBatch, ArrowError>>,
    output: impl std::io::Write,
) -> Result<u64> {
    let first = batches.next().context("there are no rows")??;
    let mut writer = StreamWriter::try_new(BufWriter::new(output), &first.schema())?;
    let mut rows = 0;
    for batch in std::iter::once(Ok(first)).chain(batches) {
        let batch = batch?;
        rows += batch.num_rows() as u64;
        writer.write(&batch)?;
    }
    writer.finish()?;
    Ok(rows)
}
