//! Holds an answer against the recomputed rows.
//!
//! A row is known by its exact columns. It must be among the recomputed rows that tie for its
//! place, and each of those can be claimed once. An estimate must lie between the least and the
//! greatest value that its bound allows, which two further runs give. A few may miss, but only
//! narrowly, so after any miss the answer is judged again by bounds that no chance exceeds.
//! Where only their estimates tell rows apart, each must have all those of one true row.
//!
//! Where ties or estimates leave a choice, an answer that differs is held against what no choice changes.

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Result, ensure};
use arrow::datatypes::DataType;
use datafusion::logical_expr::LogicalPlan;
use serde_json::Value;
use tallyfold_client::Answer;
use tallyfold_sql::{Query, is_wall_clock};

use crate::{
    cell::Cell,
    fetch::Rows,
    leeway::{Leeway, Picked, Values},
    matching::unmatched,
    naive::{Reach, Side},
    recompute::{opened, run},
    ties::Ties,
    verdict::{MOST_SHOWN, Verdict},
};

/// A top-k list's counts may be off by one in this many rows. Chance takes them no further.
const ROWS_PER_MISCOUNT: i128 = 1000;

type Row = Vec<Cell>;

pub async fn judge(
    answer: &Answer,
    plan: &LogicalPlan,
    rows: &Rows,
    query: &Query,
) -> Result<Verdict> {
    let picked_by_estimate = query.picked_by_estimate;
    let within = |reach| judge_within(reach, answer, plan, rows, picked_by_estimate);
    let mut verdict = within(Reach::Bound).await?;
    if !verdict.missed_bounds.is_empty() {
        let wide = within(Reach::Chance).await?.missed_bounds;
        verdict.mismatches.extend(wide.iter().map(|miss| format!("{miss}, by more than chance")));
    }
    for (at, column) in query.columns.iter().enumerate() {
        if let Some(row) =
            answer.rows.iter().position(|it| has_wrong_kind(&it[at], &column.sql_type))
        {
            let (row, name) = (shown(answer, row), &column.name);
            let fault =
                format!("{row} takes a wall-clock time for an instant in {name}, or the reverse");
            verdict.mismatches.push(fault);
        }
    }
    Ok(verdict)
}

/// Whether a value has an instant without a `Z`, or a wall-clock time with one. Their digits are alike.
fn has_wrong_kind(value: &Value, sql_type: &DataType) -> bool {
    match (value, sql_type) {
        (Value::String(time), DataType::Timestamp(..)) => {
            time.ends_with('Z') == is_wall_clock(sql_type)
        }
        (Value::Array(items), DataType::List(item)) => {
            items.iter().any(|it| has_wrong_kind(it, item.data_type()))
        }
        (_, DataType::Struct(fields)) => {
            fields.iter().any(|it| has_wrong_kind(&value[it.name()], it.data_type()))
        }
        _ => false,
    }
}

/// `picked_by_estimate` says that the true values might keep other rows than the estimates did.
async fn judge_within(
    reach: Reach,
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
    let is_estimated = picked_by_estimate
        || answer.columns.iter().any(|column| !column.exact)
        || plan.display_indent().to_string().contains("approx_");
    let runs = Runs::of(&plan, rows, is_estimated.then_some(reach)).await?;
    let is_order_sure = !picked_by_estimate && runs.agree_on_keys(width);
    let new_check = |compared| Check {
        answer,
        given: &given,
        compared,
        verdict: Verdict { basis: basis(answer, rows), ..Verdict::default() },
    };
    let mut strict = new_check(answer.columns.iter().map(|column| column.exact).collect());
    strict.count(runs.truth.len(), &kept);
    let first_place = is_order_sure.then_some(kept.start);
    strict.exact_columns(&runs.truth, first_place);
    strict.all_estimates(&runs, first_place, |_| true);
    let Verdict { mismatches, missed_bounds, .. } = &strict.verdict;
    let ties = match mismatches.is_empty() && missed_bounds.is_empty() && !picked_by_estimate {
        true => Ties::default(),
        false => Ties::of(&plan, rows).await?,
    };

    let mut verdict = strict.verdict;
    if picked_by_estimate || !ties.is_empty() {
        let leeway = Leeway::of(&plan, &ties)?;
        let is_fixed = |at: usize| answer.columns[at].exact && leeway.columns[at] == Values::Fixed;
        let mut loose = new_check((0..width).map(is_fixed).collect());
        let wider = Runs::of(&leeway.plan, rows, is_estimated.then_some(reach)).await?;
        loose.within(&leeway, &runs, &wider, &kept, is_order_sure);
        let why = match ties.is_empty() {
            true => "but an estimate picks the rows",
            false => {
                "but rows tie in the order of a window, a LIMIT or DISTINCT ON; add a key to that order"
            }
        };
        if loose.verdict.mismatches.is_empty() {
            let excused = verdict.mismatches.iter().map(|mismatch| format!("{mismatch}, {why}"));
            loose.verdict.unchecked.extend(excused);
            if !ties.is_empty() && verdict.missed_bounds.len() > loose.verdict.missed_bounds.len() {
                loose.verdict.unchecked.push(format!("some estimates are out of place, {why}"));
            }
        }
        if verdict.mismatches.is_empty() {
            loose.verdict.exact_values = verdict.exact_values;
        }
        verdict = loose.verdict;
    }
    if !is_order_sure && runs.truth.first().is_some_and(|row| row.len() > width) {
        verdict.unchecked.push("the order of the rows, which rests on an estimate".into());
    }
    Ok(verdict)
}

/// A plan's rows with the true values, and with each end of the bounds if it has estimates.
struct Runs {
    truth: Vec<Row>,
    least: Vec<Row>,
    greatest: Vec<Row>,
}

impl Runs {
    async fn of(plan: &LogicalPlan, rows: &Rows, reach: Option<Reach>) -> Result<Self> {
        let end = async |side: fn(Reach) -> Side| match reach {
            Some(reach) => run(plan, rows, side(reach)).await,
            None => Ok(Vec::new()),
        };
        let truth = run(plan, rows, Side::Truth).await?;
        Ok(Self { truth, least: end(Side::Least).await?, greatest: end(Side::Greatest).await? })
    }

    /// The sort keys follow so many columns.
    fn agree_on_keys(&self, width: usize) -> bool {
        let keys = || self.truth.iter().map(|row| &row[width..]);
        let agrees =
            |other: &[Row]| other.is_empty() || other.iter().map(|row| &row[width..]).eq(keys());
        agrees(&self.least) && agrees(&self.greatest)
    }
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
    given: &'a [Row],
    /// For each column, whether its values must be the recomputed ones.
    compared: Vec<bool>,
    verdict: Verdict,
}

fn exact_part<'a>(compared: &[bool], row: &'a Row) -> Vec<&'a Cell> {
    row.iter()
        .zip(compared)
        .filter(|(_, is_compared)| **is_compared)
        .map(|(cell, _)| cell)
        .collect()
}

/// What the row in some place was sorted by, which follows its so many columns.
fn sort_keys(rows: &[Row], place: Option<usize>, width: usize) -> Option<&[Cell]> {
    Some(&rows.get(place?)?[width..])
}

/// How many of so many rows a `LIMIT` keeps.
fn kept_of(rows: usize, kept: &Range<usize>) -> usize {
    kept.end.min(rows).saturating_sub(kept.start)
}

fn shown(answer: &Answer, row: usize) -> String {
    format!("row {}, {}", row + 1, Value::from(&answer.rows[row][..]))
}

impl<'a> Check<'a> {
    /// Checks all that no open choice changes. `runs` are of the plan as written, and `wider` of the leeway's.
    fn within(
        &mut self,
        leeway: &Leeway,
        runs: &Runs,
        wider: &Runs,
        kept: &Range<usize>,
        is_order_sure: bool,
    ) {
        let width = self.compared.len();
        if leeway.is_count_fixed {
            self.count(runs.truth.len(), kept);
        } else if self.given.len() > kept.len() {
            self.verdict.mismatches.push("the answer has more rows than its LIMIT allows".into());
        }
        let are_keys_fixed = leeway.columns[width..].iter().all(|&it| it == Values::Fixed);
        let is_order_sure = is_order_sure && are_keys_fixed && leeway.picked == Picked::All;
        let first_place = is_order_sure.then_some(kept.start);
        if leeway.picked != Picked::Unknown {
            self.exact_columns(&wider.truth, first_place);
        }
        if leeway.picked == Picked::ByThreshold {
            self.threshold(runs, kept);
        }
        for at in (0..width).filter(|&at| leeway.columns[at] == Values::Shuffled) {
            let mut left = BTreeMap::<_, isize>::new();
            wider.truth.iter().for_each(|row| *left.entry(&row[at]).or_default() += 1);
            self.given.iter().for_each(|row| *left.entry(&row[at]).or_default() -= 1);
            if left.values().any(|&left| left < 0) {
                let name = &self.answer.columns[at].name;
                self.verdict.mismatches.push(format!("{name} has numbers that no order gives"));
            }
        }
        self.all_estimates(wider, first_place, |at| {
            leeway.picked != Picked::Unknown && leeway.columns[at] == Values::Estimated
        });
    }

    /// A row that both ends of an estimate's bound pick must be there, and one that neither picks must not.
    fn threshold(&mut self, runs: &Runs, kept: &Range<usize>) {
        let mut counts = BTreeMap::<_, [usize; 3]>::new();
        for (side, rows) in [self.given, &runs.least, &runs.greatest].into_iter().enumerate() {
            rows.iter().for_each(|row| {
                counts.entry(exact_part(&self.compared, row)).or_default()[side] += 1
            });
        }
        let total = |of: fn(&[usize; 3]) -> usize| counts.values().map(of).sum::<usize>();
        let lacking = match *kept == (0..usize::MAX) {
            true => total(|&[given, low, high]| low.min(high).saturating_sub(given)),
            false => kept_of(total(|&[_, low, high]| low.min(high)), kept)
                .saturating_sub(self.given.len()),
        };
        let surplus = total(|&[given, low, high]| given.saturating_sub(low.max(high)));
        let missed = &mut self.verdict.missed_bounds;
        missed.extend(vec![
            "a row is missing that any estimate within its bound picks".into();
            lacking
        ]);
        missed
            .extend(vec!["a row is there that no estimate within its bound picks".into(); surplus]);
        self.verdict.estimates += total(|&[given, low, high]| given.max(low).max(high));
    }

    fn all_estimates(
        &mut self,
        runs: &Runs,
        first_place: Option<usize>,
        is_bounded: impl Fn(usize) -> bool,
    ) {
        let mut bounded = Vec::new();
        for (at, column) in
            self.answer.columns.iter().enumerate().filter(|(_, column)| !column.exact)
        {
            match &column.bound {
                Some(bound) if bound.epsilon.is_some() && is_bounded(at) => bounded.push(at),
                Some(bound) if bound.epsilon.is_some() => {
                    self.verdict
                        .unchecked
                        .push(format!("{}, whose rows are left open", column.name));
                }
                _ => self
                    .verdict
                    .unchecked
                    .push(format!("{}, which is derived from estimates", column.name)),
            }
        }
        if bounded.is_empty() {
            return;
        }
        let is_order_kept = runs.agree_on_keys(self.compared.len());
        for alike in self.alike(runs, first_place) {
            let misses_before = self.verdict.missed_bounds.len();
            bounded.iter().for_each(|&column| self.estimates(column, &alike));
            let misses = self.verdict.missed_bounds.len() - misses_before;
            if alike.given.is_empty() || alike.least.len() < 2 {
                continue;
            }
            let is_aligned = is_order_kept && alike.is_aligned(&bounded);
            match is_aligned.then(|| alike.unmatched(&bounded)).flatten() {
                // Each miss that has been counted may have left one row over.
                Some(rows) => self.verdict.missed_bounds.extend(
                    rows[misses.min(rows.len())..].iter().map(|&row| {
                        format!(
                            "{}, whose estimates are not those of one true row",
                            shown(self.answer, row)
                        )
                    }),
                ),
                None => self.verdict.unchecked.push(
                    "which estimates belong to one row; select what tells the rows apart".into(),
                ),
            }
        }
    }

    fn count(&mut self, true_rows: usize, kept: &Range<usize>) {
        let given = self.given.len();
        let expected = kept_of(true_rows, kept);
        if given != expected {
            let mismatch =
                format!("the answer has {given} rows, and the true values give {expected}");
            self.verdict.mismatches.push(mismatch);
        }
    }

    /// If the order is sure, the answer's first row has `first_place` among the true ones.
    fn exact_columns(&mut self, truth: &[Row], first_place: Option<usize>) {
        let columns = &self.answer.columns;
        let compared = &self.compared;
        let keys = |place| sort_keys(truth, place, columns.len());
        let mut unclaimed = BTreeMap::new();
        for (at, row) in truth.iter().enumerate() {
            *unclaimed
                .entry((keys(first_place.and(Some(at))), exact_part(compared, row)))
                .or_insert(0usize) += 1;
        }
        for (at, row) in self.given.iter().enumerate() {
            let key = (keys(first_place.map(|first| first + at)), exact_part(compared, row));
            match unclaimed.get_mut(&key) {
                Some(left @ 1..) => {
                    *left -= 1;
                    self.verdict.exact_values += key.1.len();
                }
                _ => {
                    let differing = |other: &Row| {
                        let pairs = columns.iter().zip(compared).zip(row.iter().zip(other));
                        pairs
                            .filter(|((_, is_compared), (ours, theirs))| {
                                **is_compared && ours != theirs
                            })
                            .map(|((column, _), _)| column.name.as_str())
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

    fn alike<'r>(&self, runs: &'r Runs, first_place: Option<usize>) -> Vec<Alike<'r>>
    where
        'a: 'r,
    {
        let mut alike: BTreeMap<_, [Vec<(usize, &Row)>; 4]> = BTreeMap::new();
        let from_the_top = first_place.and(Some(0));
        let sides = [
            (self.given, first_place),
            (&runs.least, from_the_top),
            (&runs.truth, from_the_top),
            (&runs.greatest, from_the_top),
        ];
        for (side, (rows, first_place)) in sides.into_iter().enumerate() {
            for (at, row) in rows.iter().enumerate() {
                let keys =
                    sort_keys(&runs.truth, first_place.map(|it| it + at), self.compared.len());
                let sides = alike.entry((keys, exact_part(&self.compared, row))).or_default();
                sides[side].push((at, row));
            }
        }
        let alike = alike.into_values().map(|[given, runs @ ..]| {
            let [least, truth, greatest] = runs.map(|run| run.iter().map(|it| it.1).collect());
            Alike { given, least, truth, greatest }
        });
        alike.collect()
    }

    /// Each estimate, from the smallest up, claims the lowest of the ranges that it lies in.
    fn estimates(&mut self, column: usize, alike: &Alike) {
        let mut given = Vec::from_iter(alike.given.iter().map(|&(at, row)| (&row[column], at)));
        given.sort();
        let [least, greatest] = [&alike.least, &alike.greatest].map(|rows| {
            let mut ends = Vec::from_iter(rows.iter().map(|row| &row[column]));
            ends.sort();
            ends
        });
        let ranges = || least.iter().copied().zip(greatest.iter().copied());
        let mut unclaimed = ranges().peekable();
        for (estimate, row) in given {
            let name = &self.answer.columns[column].name;
            let place = format!("{name} in {}", shown(self.answer, row));
            if ranges().len() == 0 {
                self.verdict.unchecked.push(place);
                continue;
            }
            self.verdict.estimates += 1;
            let keeps_bound = match estimate {
                Cell::Many(_) => ranges().any(|(low, high)| is_within(estimate, low, high)),
                _ => {
                    while unclaimed.next_if(|&(_, high)| high < estimate).is_some() {}
                    unclaimed.next_if(|&(low, _)| low <= estimate).is_some()
                }
            };
            self.verdict.missed_bounds.extend((!keeps_bound).then_some(place));
        }
    }
}

/// Rows that have the same exact columns and tie for their place, in the answer and in each run.
struct Alike<'a> {
    /// With their places in the answer.
    given: Vec<(usize, &'a Row)>,
    least: Vec<&'a Row>,
    truth: Vec<&'a Row>,
    greatest: Vec<&'a Row>,
}

impl Alike<'_> {
    /// Whether the runs seem to give their rows in one order, as they do unless an estimate moves rows.
    fn is_aligned(&self, columns: &[usize]) -> bool {
        let count = self.truth.len();
        self.least.len() == count
            && self.greatest.len() == count
            && (0..count).all(|at| self.fits(self.truth[at], at, columns))
    }

    fn fits(&self, row: &Row, at: usize, columns: &[usize]) -> bool {
        let (low, high) = (self.least[at], self.greatest[at]);
        columns.iter().all(|&column| is_within(&row[column], &low[column], &high[column]))
    }

    /// The places of the given rows that no true one is left for. See [`unmatched`].
    fn unmatched(&self, columns: &[usize]) -> Option<Vec<usize>> {
        let mut given = self.given.clone();
        given.sort_by_key(|&(_, row)| row);
        let mut places = Vec::from_iter(0..self.truth.len());
        places.sort_by_key(|&at| self.greatest[at]);
        let fits = |row: usize, at: usize| self.fits(given[row].1, places[at], columns);
        Some(unmatched(given.len(), places.len(), fits)?.iter().map(|&row| given[row].0).collect())
    }
}

fn is_within(estimate: &Cell, low: &Cell, high: &Cell) -> bool {
    match estimate {
        Cell::Many(top) => is_fair_top(top, low, high),
        _ => (low..=high).contains(&estimate),
    }
}

/// Whether the counts fall and are close to the truth, and no value is left out that must have been listed.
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
        && given.len() <= true_top.len()
        && listed.chunks(1).flat_map(|it| counts(it).into_values()).is_sorted_by(|a, b| a >= b)
        && given.iter().all(|(value, count)| {
            truth.get(value).is_some_and(|real| (real - count).abs() <= slack)
        })
        && truth.iter().all(|(value, &real)| real <= bar || given.contains_key(value))
}
