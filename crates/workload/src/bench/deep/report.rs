//! The figures of a run, as a table and as JSON.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use super::rig::Cost;
use crate::bench::Args;
use crate::bench::print::table;

/// All that a run has measured so far.
#[derive(Debug, Serialize)]
pub struct Report {
    pub title: String,
    pub options: Args,
    pub checkpoints: Vec<Checkpoint>,
    pub duckdb: Option<Peer>,
    /// What a reader of the figures should know.
    pub notes: Vec<String>,
}

/// The figures at one length of history.
#[derive(Debug, Serialize)]
pub struct Checkpoint {
    pub hours: u32,
    pub figures: Figures,
}

/// Another engine's figures for the same scans.
#[derive(Debug, Serialize)]
pub struct Peer {
    pub name: String,
    pub figures: Figures,
}

/// Figures in the order in which they were taken.
#[derive(Debug, Default, Serialize)]
pub struct Figures(Vec<Figure>);

#[derive(Debug, Serialize)]
struct Figure {
    name: String,
    unit: &'static str,
    value: f64,
    /// Where the value is a median, all that it was taken from, in order.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    samples: Vec<f64>,
}

/// What a figure counts.
#[derive(Clone, Copy, Debug)]
pub enum Unit {
    NanosecondsARow,
    Microseconds,
    Milliseconds,
    Seconds,
    Bytes,
    Megabytes,
    Mebibytes,
    Count,
    Millions,
}

impl Unit {
    fn symbol(self) -> &'static str {
        match self {
            Self::NanosecondsARow => "ns a row",
            Self::Microseconds => "µs",
            Self::Milliseconds => "ms",
            Self::Seconds => "s",
            Self::Bytes => "B",
            Self::Megabytes => "MB",
            Self::Mebibytes => "MiB",
            Self::Count => "",
            Self::Millions => "M",
        }
    }
}

impl Figures {
    pub fn note(&mut self, name: &str, unit: Unit, value: f64) {
        self.push(Figure { name: name.into(), unit: unit.symbol(), value, samples: Vec::new() });
    }

    /// Notes the median of some samples, of which there must be at least one.
    pub fn note_median(&mut self, name: &str, unit: Unit, samples: impl Iterator<Item = f64>) {
        let samples: Vec<_> = samples.collect();
        let mut sorted = samples.clone();
        sorted.sort_by(f64::total_cmp);
        let value = sorted[sorted.len() / 2];
        self.push(Figure { name: name.into(), unit: unit.symbol(), value, samples });
    }

    /// Notes the median CPU time that some scans of `rows` took for each.
    pub fn note_scan(&mut self, name: &str, rows: u64, costs: &[Cost]) {
        let samples = costs.iter().map(|cost| cost.cpu_s * 1e9 / rows as f64);
        self.note_median(name, Unit::NanosecondsARow, samples);
    }

    /// A run may take hours, so each figure is also shown as it comes.
    fn push(&mut self, figure: Figure) {
        eprintln!("  {}: {} {}", figure.name, three_digits(figure.value), figure.unit);
        self.0.push(figure);
    }

    fn cell(&self, name: &str) -> String {
        let figure = self.0.iter().find(|figure| figure.name == name);
        figure.map(|figure| three_digits(figure.value)).unwrap_or_default()
    }
}

impl Report {
    pub fn new(title: String, args: &Args) -> Self {
        let options = args.clone();
        Self { title, options, checkpoints: Vec::new(), duckdb: None, notes: Vec::new() }
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let ours = self.checkpoints.iter().map(|it| (format!("{} h", it.hours), &it.figures));
        let theirs = self.duckdb.iter().map(|peer| (peer.name.clone(), &peer.figures));
        let columns: Vec<_> = ours.chain(theirs).collect();

        let mut heads = vec!["", ""];
        heads.extend(columns.iter().map(|(head, _)| head.as_str()));
        let names = self.checkpoints.last().into_iter().flat_map(|last| &last.figures.0);
        let rows = names.map(|Figure { name, unit, .. }| {
            let cells = columns.iter().map(|(_, figures)| figures.cell(name));
            [name.clone(), (*unit).into()].into_iter().chain(cells).collect()
        });
        writeln!(f, "\n{}, seed {}", self.title, self.options.seed)?;
        table(f, &heads, rows)?;
        writeln!(f)?;
        self.notes.iter().try_for_each(|note| writeln!(f, "{note}"))
    }
}

fn three_digits(value: f64) -> String {
    let decimals = if value.fract() == 0.0 { 0.0 } else { 2.0 - value.log10().floor() };
    format!("{value:.*}", decimals.clamp(0.0, 4.0) as usize)
}
