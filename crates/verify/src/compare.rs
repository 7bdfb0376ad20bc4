//! Holds an answer against the recomputed rows.
//!
//! A row is known by its exact columns. It must be among the recomputed rows that tie for its
//! place, and each of those can be claimed once. An estimate must lie between the least and the
//! greatest value that its bound allows, which two further runs give. A few may miss, but only
//! narrowly, so after any miss the answer is judged again by bounds that no chance exceeds.
//! Where only their estimates tell rows apart, each must have all those of one true row.
//!
//! Where ties or estimates leave a choice, an answer that differs is held against what no choice changes.

mod bounds;
mod check;

use anyhow::{Result, ensure};
use arrow::datatypes::DataType;
use datafusion::logical_expr::LogicalPlan;
use serde_json::Value;
use tallyfold_client::Answer;
use tallyfold_sql::{Query, is_wall_clock};

use self::check::{Check, shown};
use crate::{
    cell::Cell,
    fetch::Rows,
    leeway::{Leeway, Values},
    naive::{Reach, Side},
    recompute::{opened, run},
    ties::Ties,
    verdict::Verdict,
};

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
