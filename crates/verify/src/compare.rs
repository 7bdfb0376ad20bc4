//! Holds an answer against the recomputed rows.
//!
//! A row is known by its exact columns. It must be among the recomputed rows that tie for its
//! place, and each of those can be claimed once. An estimate must lie between the least and the
//! greatest value that its bound allows, which two further runs give.

use std::{collections::BTreeMap, fmt, ops::Range};

use anyhow::{Result, ensure};
use datafusion::logical_expr::LogicalPlan;
use serde_json::Value;
use tallyfold_workload::client::{Answer, Column};

use crate::{
    cell::Cell,
    fetch::Rows,
    naive::Side,
    recompute::{opened, run},
    ties,
};

/// The chance that one estimate misses its bound.
const MISS_CHANCE: f64 = 0.01;
/// A top-k list's counts may be off by one in this many rows.
const ROWS_PER_MISCOUNT: i128 = 1000;
const MOST_SHOWN: usize = 10;

/// What a check found.
#[derive(Debug, Default)]
pub struct Verdict {
    /// What was recomputed from.
    pub basis: String,
    /// How many exact values have the right bits.
    pub exact_values: usize,
    /// How many estimates were held against their bounds.
    pub estimates: usize,
    /// Those that lie outside. One in a hundred may.
    pub missed_bounds: Vec<String>,
    /// What is wrong.
    pub mismatches: Vec<String>,
    /// What could not be checked, and why.
    pub unchecked: Vec<String>,
}

impl Verdict {
    /// Whether nothing is wrong, and no more estimates miss than chance explains 99 times in 100.
    pub fn holds(&self) -> bool {
        let n = self.estimates as f64;
        // In logarithms, since the chance of no miss among many estimates is too small for a double.
        let (mut log_chance, mut chance_of_fewer) = (n * (-MISS_CHANCE).ln_1p(), 0.0);
        for misses in (0..self.missed_bounds.len()).map(|misses| misses as f64) {
            chance_of_fewer += log_chance.exp();
            log_chance += ((n - misses) / (misses + 1.0) * MISS_CHANCE / (1.0 - MISS_CHANCE)).ln();
        }
        self.mismatches.is_empty() && chance_of_fewer < 0.9899
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "recomputed from {}", self.basis)?;
        let lists = [
            ("wrong", &self.mismatches),
            ("out of bound", &self.missed_bounds),
            ("not checked", &self.unchecked),
        ];
        for (label, lines) in lists {
            lines.iter().take(MOST_SHOWN).try_for_each(|line| writeln!(f, "{label}: {line}"))?;
            if lines.len() > MOST_SHOWN {
                writeln!(f, "{label}: {} more", lines.len() - MOST_SHOWN)?;
            }
        }
        let word = match (self.holds(), self.unchecked.is_empty()) {
            (false, _) => "MISMATCH",
            (true, true) => "VERIFIED",
            (true, false) => "VERIFIED IN PART",
        };
        let (exact, all) = (self.exact_values, self.estimates);
        let kept = all - self.missed_bounds.len();
        writeln!(
            f,
            "{word}: {exact} exact values match, and {kept} of {all} estimates keep their bounds"
        )
    }
}

type Row = Vec<Cell>;

/// `picked_by_estimate` says that the true values might keep other rows than the estimates did.
pub async fn judge(
    answer: &Answer,
    plan: &LogicalPlan,
    rows: &Rows,
    picked_by_estimate: bool,
) -> Result<Verdict> {
    let fields = plan.schema().fields();
    let width = fields.len();
    let is_whole =
        answer.columns.len() == width && answer.rows.iter().all(|row| row.len() == width);
    ensure!(is_whole, "the answer does not have the query's {width} columns");
    let cells = |row: &Vec<Value>| {
        row.iter()
            .zip(fields)
            .map(|(value, field)| Cell::of_json(value, field.data_type()))
            .collect()
    };
    let given: Vec<Row> = answer.rows.iter().map(cells).collect::<Result<_>>()?;

    let (plan, kept) = opened(plan)?;
    let truth = run(&plan, rows, Side::Truth).await?;
    let mut check = Check {
        answer,
        given,
        verdict: Verdict { basis: basis(answer, rows), ..Verdict::default() },
    };
    let (mut least, mut greatest) = (Vec::new(), Vec::new());
    let is_estimated = picked_by_estimate || answer.columns.iter().any(|column| !column.exact);
    if is_estimated || plan.display_indent().to_string().contains("approx_") {
        (least, greatest) =
            (run(&plan, rows, Side::Least).await?, run(&plan, rows, Side::Greatest).await?);
    }
    let same_keys = |other: &[Row]| {
        other.is_empty()
            || other.iter().map(|row| &row[width..]).eq(truth.iter().map(|row| &row[width..]))
    };
    let is_order_sure = !picked_by_estimate && same_keys(&least) && same_keys(&greatest);
    if !is_order_sure && truth.first().is_some_and(|row| row.len() > width) {
        check.verdict.unchecked.push("the order of the rows, which rests on an estimate".into());
    }
    check.exact_columns(&truth, kept, is_order_sure, picked_by_estimate);
    if !check.verdict.mismatches.is_empty() && ties::decide_the_answer(&plan, rows).await? {
        let why =
            "but rows tie in the order of a window or of DISTINCT ON; add a key to that order";
        let Verdict { mismatches, unchecked, .. } = &mut check.verdict;
        unchecked.extend(mismatches.drain(..).map(|mismatch| format!("{mismatch}, {why}")));
    }
    for (at, column) in answer.columns.iter().enumerate().filter(|(_, column)| !column.exact) {
        match &column.bound {
            Some(bound) if bound.epsilon.is_some() => check.estimates(at, &least, &greatest),
            _ => check
                .verdict
                .unchecked
                .push(format!("{}, which is derived from estimates", column.name)),
        }
    }
    Ok(check.verdict)
}

fn basis(answer: &Answer, rows: &Rows) -> String {
    let batches = rows.values().flatten();
    let (count, total) =
        (batches.clone().count(), batches.map(|batch| batch.num_rows()).sum::<usize>());
    let gaps =
        if answer.missing.is_empty() { "" } else { ", less what the answer lists as missing" };
    format!("{total} rows in {count} batches of snapshot {}{gaps}", answer.snapshot)
}

struct Check<'a> {
    answer: &'a Answer,
    given: Vec<Row>,
    verdict: Verdict,
}

fn exact_part<'a>(columns: &[Column], row: &'a Row) -> Vec<&'a Cell> {
    row.iter().zip(columns).filter(|(_, column)| column.exact).map(|(cell, _)| cell).collect()
}

fn shown(answer: &Answer, row: usize) -> String {
    format!("row {}, {}", row + 1, Value::from(&answer.rows[row][..]))
}

impl Check<'_> {
    fn exact_columns(
        &mut self,
        truth: &[Row],
        kept: Range<usize>,
        is_order_sure: bool,
        is_picked: bool,
    ) {
        let columns = &self.answer.columns;
        let expected = kept.end.min(truth.len()).saturating_sub(kept.start);
        if self.given.len() != expected {
            let list =
                if is_picked { &mut self.verdict.unchecked } else { &mut self.verdict.mismatches };
            list.push(format!(
                "the answer has {} rows, and the true values give {expected}",
                self.given.len()
            ));
        }
        let ties =
            |row: usize| truth.get(row).filter(|_| is_order_sure).map(|row| &row[columns.len()..]);
        let mut unclaimed = BTreeMap::new();
        for (at, row) in truth.iter().enumerate() {
            *unclaimed.entry((ties(at), exact_part(columns, row))).or_insert(0usize) += 1;
        }
        for (at, row) in self.given.iter().enumerate() {
            let key = (ties(kept.start + at), exact_part(columns, row));
            match unclaimed.get_mut(&key) {
                Some(left @ 1..) => {
                    *left -= 1;
                    self.verdict.exact_values += key.1.len();
                }
                _ if is_picked => {
                    self.verdict.unchecked.push(format!(
                        "{}, which the true values do not pick",
                        shown(self.answer, at)
                    ));
                }
                _ => {
                    let differing = |other: &Row| {
                        let pairs = columns.iter().zip(row.iter().zip(other));
                        pairs
                            .filter(|(column, (ours, theirs))| column.exact && ours != theirs)
                            .map(|(column, _)| column.name.as_str())
                            .collect::<Vec<_>>()
                    };
                    let nearest = (self.verdict.mismatches.len() < MOST_SHOWN)
                        .then(|| truth.iter().map(differing).min_by_key(Vec::len));
                    let fault = match nearest.flatten() {
                        Some(names) if names.is_empty() => "is out of place or repeated".into(),
                        Some(names) => {
                            format!("differs from the nearest true row in {}", names.join(", "))
                        }
                        None => "is not a true row".into(),
                    };
                    self.verdict.mismatches.push(format!("{} {fault}", shown(self.answer, at)));
                }
            }
        }
    }

    /// Among rows that have the same exact columns, the nth smallest estimate must lie between the
    /// nth smallest of the least and of the greatest values.
    fn estimates(&mut self, column: usize, least: &[Row], greatest: &[Row]) {
        let columns = &self.answer.columns;
        let mut alike: BTreeMap<_, [Vec<(&Cell, usize)>; 3]> = BTreeMap::new();
        for (side, rows) in [&self.given[..], least, greatest].into_iter().enumerate() {
            for (at, row) in rows.iter().enumerate() {
                alike.entry(exact_part(columns, row)).or_default()[side].push((&row[column], at));
            }
        }
        for mut sides in alike.into_values() {
            sides.iter_mut().for_each(|side| side.sort());
            let [given, least, greatest] = &sides;
            let is_paired = given.len() == least.len() && given.len() == greatest.len();
            for (nth, &(estimate, row)) in given.iter().enumerate() {
                let place = format!("{} in {}", columns[column].name, shown(self.answer, row));
                let ends = if is_paired {
                    least.get(nth).zip(greatest.get(nth))
                } else {
                    least.first().zip(greatest.last())
                };
                let Some((low, high)) = ends else {
                    self.verdict.unchecked.push(place);
                    continue;
                };
                let keeps_bound = match estimate {
                    Cell::Many(top) => least
                        .iter()
                        .zip(greatest)
                        .any(|(all, true_top)| is_fair_top(top, all.0, true_top.0)),
                    _ => (low.0..=high.0).contains(&estimate),
                };
                self.verdict.estimates += 1;
                self.verdict.missed_bounds.extend((!keeps_bound).then_some(place));
            }
        }
    }
}

/// Whether each count is close to the truth, and no value is left out that must have been listed.
fn is_fair_top(listed: &[Cell], all: &Cell, true_top: &Cell) -> bool {
    fn counts(records: &[Cell]) -> BTreeMap<&Cell, i128> {
        let pairs = records.iter().filter_map(|record| match record {
            Cell::Many(fields) => match &fields[..] {
                [value, Cell::Whole(count)] => Some((value, *count)),
                _ => None,
            },
            _ => None,
        });
        pairs.collect()
    }
    let (Cell::Many(all), Cell::Many(true_top)) = (all, true_top) else { return false };
    let (given, truth) = (counts(listed), counts(all));
    let slack = truth.values().sum::<i128>() / ROWS_PER_MISCOUNT;
    let is_full = given.len() >= true_top.len();
    let bar = given.values().min().filter(|_| is_full).unwrap_or(&0) + slack;
    given.len() == listed.len()
        && given.iter().all(|(value, count)| {
            truth.get(value).is_some_and(|real| (real - count).abs() <= slack)
        })
        && truth.iter().all(|(value, &real)| real <= bar || given.contains_key(value))
}
