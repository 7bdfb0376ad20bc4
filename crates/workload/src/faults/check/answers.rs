//! Recomputes every answer over the batches that it says it covers.

use std::collections::BTreeMap;

use chrono::DateTime;
use serde_json::Value;
use tallyfold_client::{Answer, OnUnreachable};

use super::{
    Promise, Verdict,
    truth::{Tally, Truth},
    writes::{Batch, Saved},
};
use crate::faults::{
    data::Kind,
    history::{History, replies},
    query::{Cut, Query, Statistic},
};

/// How often an estimate may miss its bound.
const MISS_RATE: f64 = 0.01;
/// At 99% a bound is 2.6 standard deviations, so this many bounds are never reached by chance.
const BEYOND_CHANCE: f64 = 2.5;

/// A promise that an answer breaks, and how.
pub type Complaint = (Promise, String);

/// Each estimate's error, in bounds. One that is repeated is not another draw, so it counts once.
pub type Errors = BTreeMap<String, f64>;

/// Checks the values of all answers, and what they say about their gaps.
pub fn check(history: &History, saved: &Saved, verdict: &mut Verdict) {
    // Answers to one query with the same gaps differ only in how far they reach, so a single
    // pass over the batches serves them all.
    let mut series: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (call, answer) in replies(&history.asks) {
        let gaps: Vec<_> = answer.missing.iter().map(|gap| (gap.partition, gap.after)).collect();
        series.entry((call.sent.query, gaps)).or_default().push((call, answer));
    }
    let mut errors = Errors::new();
    for ((query, _), mut answers) in series {
        let query = &history.queries[query];
        let batches = &saved[&query.table];
        let (mut truth, mut rest) = (Truth::new(query), batches.iter().peekable());
        answers.sort_by_key(|(_, answer)| answer.snapshot);
        for (call, answer) in answers {
            while let Some(batch) = rest.next_if(|batch| batch.snapshot <= answer.snapshot) {
                if !batch.is_in(&answer.missing) {
                    truth.add(&batch.rows);
                }
            }
            let outcome = check_coverage(call.sent.as_of, call.sent.mode(), answer)
                .and_then(|()| check_gaps(answer, batches, false, |_| false))
                .and_then(|()| check_columns(query, answer))
                .and_then(|()| check_rows(query, answer, &truth, &mut errors));
            if let Err((promise, fault)) = outcome {
                let (visit, snapshot, sql) = (call.visit, answer.snapshot, query.sql());
                verdict.broken(promise, format!("{fault} {visit}, snapshot {snapshot}: {sql}"));
            }
        }
    }
    check_misses(&errors, verdict);
}

/// Checks that no more estimates missed their bounds than chance explains.
pub fn check_misses(errors: &Errors, verdict: &mut Verdict) {
    verdict.estimates = errors.len();
    let (misses, due) = (errors.values().filter(|&&error| error > 1.0).count(), errors.len());
    let allowed = due as f64 * MISS_RATE;
    if misses as f64 > allowed + 4.0 * allowed.sqrt() + 1.0 {
        verdict
            .broken(Promise::Bounded, format!("{misses} of {due} estimates missed their bounds"));
    }
}

/// Checks which snapshot an answer names, and that it is partial only by request.
pub fn check_coverage(
    as_of: Option<u64>,
    on_unreachable: OnUnreachable,
    answer: &Answer,
) -> Result<(), Complaint> {
    let complain = |fault: String| Err((Promise::Coverage, fault));
    if as_of.is_some_and(|snapshot| snapshot != answer.snapshot) {
        return complain(format!("asked as of {as_of:?}, but answered"));
    }
    if answer.complete != answer.missing.is_empty() {
        return complain("`complete` and `missing` disagree".into());
    }
    if !answer.complete && on_unreachable != OnUnreachable::Partial {
        return complain("partial without leave".into());
    }
    Ok(())
}

/// Checks how many batches and rows an answer says it lacks. It need not count a batch that
/// `may_have_expired` since its snapshot.
pub fn check_gaps(
    answer: &Answer,
    batches: &[Batch],
    may_have_deleted: bool,
    may_have_expired: impl Fn(&Batch) -> bool,
) -> Result<(), Complaint> {
    for gap in answer.missing.chunks(1) {
        let lacking = batches.iter().filter(|it| it.snapshot <= answer.snapshot && it.is_in(gap));
        let most: Vec<u64> = lacking.clone().map(|batch| batch.rows.len() as u64).collect();
        let kept = lacking.filter(|batch| !may_have_expired(batch));
        let least: Vec<u64> = kept.map(|batch| batch.rows.len() as u64).collect();
        // The ledger counts the rows as they were saved, which after a `DELETE` is only a bound.
        let is_bound = may_have_deleted && !gap[0].details.contains_key("rows");
        let rows_name = if is_bound { "rows_at_most" } else { "rows" };
        let counts = [
            ("batches", least.len() as u64..=most.len() as u64),
            (rows_name, least.iter().sum()..=most.iter().sum()),
        ];
        for (name, count) in counts {
            if !gap[0]
                .details
                .get(name)
                .and_then(Value::as_u64)
                .is_some_and(|it| count.contains(&it))
            {
                let fault = format!("{count:?} {name} are missing, not as in {:?}", gap[0]);
                return Err((Promise::Coverage, fault));
            }
        }
    }
    Ok(())
}

/// Checks what an answer says of its columns.
pub fn check_columns(query: &Query, answer: &Answer) -> Result<(), Complaint> {
    let width = query.width();
    if answer.columns.len() != width {
        return Err((Promise::Exact, format!("not {width} columns")));
    }
    let measures = answer.columns[query.keys.len()..].iter().zip(&query.measures);
    for (column, (statistic, _)) in measures {
        let stated = column.bound.as_ref().and_then(|bound| bound.epsilon);
        if column.exact != statistic.is_exact() || stated != epsilon(*statistic) {
            return Err((Promise::Bounded, format!("{statistic:?} is described as {column:?}")));
        }
    }
    Ok(())
}

/// Checks an answer's rows, and notes how far off each estimate is.
pub fn check_rows(
    query: &Query,
    answer: &Answer,
    truth: &Truth,
    errors: &mut Errors,
) -> Result<(), Complaint> {
    if answer.rows.iter().any(|row| row.len() != query.width()) {
        return Err((Promise::Exact, format!("not {} columns", query.width())));
    }
    let keys_of = |row: &[Value]| {
        let cells = query.keys.iter().zip(row);
        Value::from_iter(cells.map(|(key, cell)| plain(key.column().kind(), cell))).to_string()
    };
    let mut got: Vec<_> = answer.rows.iter().map(|row| (keys_of(row), row)).collect();
    let mut due: Vec<_> = truth.rows().into_iter().map(|(key, it)| (keys_of(&key), it)).collect();
    if matches!(query.cut, Cut::All | Cut::Having(_) | Cut::HavingAbove(_)) {
        got.sort_by(|one, other| one.0.cmp(&other.0));
        due.sort_by(|one, other| one.0.cmp(&other.0));
    }
    for at in 0..got.len().max(due.len()) {
        let (key, due_key) = (got.get(at).map(|row| &row.0), due.get(at).map(|row| &row.0));
        if key != due_key {
            return Err((Promise::Exact, format!("row {at} has the key {key:?}, not {due_key:?}")));
        }
        let ((key, row), (_, group)) = (&got[at], &due[at]);
        let cells = row[query.keys.len()..].iter().zip(&group.tallies);
        for ((cell, tally), &(statistic, column)) in cells.zip(&query.measures) {
            let due = || tally.value(statistic, column.kind());
            let (promise, is_right) = if statistic.is_exact() {
                (Promise::Exact, is_same(&plain(column.kind(), cell), &due()))
            } else {
                let error = error_in_bounds(statistic, cell, tally).unwrap_or(f64::INFINITY);
                errors.insert(format!("{statistic:?} {key} {cell} {error}"), error);
                (Promise::Bounded, error < BEYOND_CHANCE)
            };
            if !is_right {
                let fault =
                    format!("{statistic:?} of {column:?} for {key} is {cell}, not {},", due());
                return Err((promise, fault));
            }
        }
    }
    Ok(())
}

/// A time may be spelt in many ways; this is the spelling of [`Kind::json`].
fn plain(kind: Kind, cell: &Value) -> Value {
    let time = cell.as_str().filter(|_| kind == Kind::Time).map(DateTime::parse_from_rfc3339);
    match time {
        Some(Ok(time)) if time.timestamp_subsec_nanos() % 1000 == 0 => {
            kind.json(Some(time.timestamp_micros()))
        }
        _ => cell.clone(),
    }
}

/// A whole double may be written without its point.
fn is_same(got: &Value, due: &Value) -> bool {
    if due.is_f64() { got.as_f64() == due.as_f64() } else { got == due }
}

/// The bound that the interface promises.
pub fn epsilon(statistic: Statistic) -> Option<f64> {
    match statistic {
        Statistic::ApproxDistinct => Some(0.02),
        Statistic::ApproxQuantile(_) => Some(0.01),
        Statistic::ApproxTop(_) => Some(0.001),
        _ => None,
    }
}

/// An estimate's error as a multiple of its bound, or `None` if it is not even of the right form.
fn error_in_bounds(statistic: Statistic, cell: &Value, tally: &Tally) -> Option<f64> {
    let count = tally.count as f64;
    let error = match statistic {
        _ if tally.count == 0 => {
            let is_empty =
                cell.is_null() || *cell == 0 || cell.as_array().is_some_and(Vec::is_empty);
            is_empty.then_some(0.0)?
        }
        Statistic::ApproxQuantile(percent) => {
            // Quantiles are only asked of a decimal column.
            let value: i64 = cell.as_str()?.replace('.', "").parse().ok()?;
            let below: u64 = tally.values.range(..value).map(|(_, times)| times).sum();
            let through = below + tally.values.get(&value).unwrap_or(&0);
            let rank = f64::from(percent) / 100.0;
            (below as f64 / count - rank).max(rank - through as f64 / count).max(0.0)
        }
        Statistic::ApproxTop(k) => top_error(cell.as_array()?, k.into(), tally)? / count,
        _ => (cell.as_f64()? / tally.values.len() as f64 - 1.0).abs(),
    };
    // Leaves space for the rounding of the lines above.
    Some(error / epsilon(statistic)? - 1e-9)
}

/// The most by which a count is off, or by half of which a value left out beats one that is listed.
fn top_error(pairs: &[Value], k: usize, tally: &Tally) -> Option<f64> {
    let mut left_out = tally.values.clone();
    let (mut worst, mut least) = (0, u64::MAX);
    for pair in pairs {
        let truly = left_out.remove(&pair.get("value")?.as_i64()?)?;
        worst = worst.max(truly.abs_diff(pair.get("count")?.as_u64()?));
        least = least.min(truly);
    }
    let least = if pairs.len() < k { 0 } else { least };
    let overlooked = left_out.into_values().max().unwrap_or(0).saturating_sub(least);
    (pairs.len() <= k).then_some((worst as f64).max(overlooked as f64 / 2.0))
}
