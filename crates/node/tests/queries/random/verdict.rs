//! Whether an answer is the same as another, and whether it is true.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::cluster::{Reply, text};

/// The exact columns must be the same, to the last bit and in the same order of rows.
pub fn same_bits(reply: &Reply, other: &Reply) -> Result<()> {
    ensure!(reply.columns == other.columns, "{:?} is not {:?}", reply.columns, other.columns);
    let (ours, theirs) = (reply.rows.len(), other.rows.len());
    ensure!(ours == theirs, "{ours} rows, and elsewhere {theirs}");
    for (ours, theirs) in reply.rows.iter().zip(&other.rows) {
        let exact = |row: &[Value]| {
            let values = row.iter().zip(&reply.columns).filter(|(_, column)| column.exact);
            values.map(|(value, _)| text(value)).collect::<Vec<_>>()
        };
        ensure!(
            exact(ours) == exact(theirs),
            "{:?}, and elsewhere {:?}",
            exact(ours),
            exact(theirs)
        );
    }
    Ok(())
}

/// Exact columns must equal PostgreSQL's, and estimates must keep the bounds that they state.
pub fn is_true(reply: &Reply, truth: &[Vec<String>], is_ordered: bool) -> Result<()> {
    let (columns, count) = (&reply.columns, reply.rows.len());
    ensure!(count == truth.len(), "{count} rows, and PostgreSQL has {}", truth.len());
    let exact = |row: Vec<String>| {
        let values = columns.iter().zip(row).filter(|(column, _)| column.exact);
        values.map(|(column, value)| canonical(&column.type_name, &value)).collect::<Vec<_>>()
    };
    let ours = reply.rows.iter().map(|row| (exact(row.iter().map(text).collect()), row));
    let theirs = truth.iter().map(|row| (exact(row.clone()), row));
    let (mut ours, mut theirs): (Vec<_>, Vec<_>) = ours.zip(theirs).unzip();
    if !is_ordered {
        ours.sort_by(|a, b| a.0.cmp(&b.0));
        theirs.sort();
    }
    for ((exact, row), (true_exact, true_row)) in ours.into_iter().zip(theirs) {
        ensure!(exact == true_exact, "{exact:?}, and PostgreSQL has {true_exact:?}");
        for ((column, value), facts) in columns.iter().zip(row).zip(true_row) {
            let place = || format!("{} is {value} in the row {exact:?}", column.name);
            (column.exact || keeps_bound(&column.bound, value, facts)?)
                .then_some(())
                .with_context(place)?;
        }
    }
    Ok(())
}

/// One spelling for a value, whichever engine wrote it.
fn canonical(type_name: &str, value: &str) -> String {
    let trim_zeros = |value: &str| match value.contains('.') {
        true => value.trim_end_matches('0').trim_end_matches('.').to_owned(),
        false => value.to_owned(),
    };
    match (type_name, value) {
        (_, "NULL") => value.into(),
        ("TEXT", "") => text(&"".into()),
        ("TEXT", _) => value.into(),
        ("BOOLEAN", _) => value[..1].into(),
        ("DOUBLE PRECISION", _) => format!("{:?}", number(value)),
        ("TIMESTAMP WITHOUT TIME ZONE", _) => {
            trim_zeros(value.replace('T', " ").trim_end_matches("+00"))
        }
        ("TIMESTAMP", _) => {
            trim_zeros(value.replace('T', " ").trim_end_matches('Z').trim_end_matches("+00"))
        }
        _ => trim_zeros(value),
    }
}

/// As SQL has it, −0 is 0.
fn number(text: &str) -> f64 {
    text.parse::<f64>().unwrap_or_else(|_| panic!("{text} is not a number")) + 0.0
}

/// `facts` is what `truth.sql` gives for the aggregate. A bound need only hold 99 times in 100, but
/// the summaries leave so much slack at these sizes that a miss is a bug.
fn keeps_bound(bound: &Value, estimate: &Value, facts: &str) -> Result<bool> {
    if estimate.is_null() || facts == "NULL" {
        return Ok(text(estimate) == facts);
    }
    let epsilon = bound["epsilon"].as_f64().context("an estimate states no bound")?;
    let (first, values) = facts.split_once(' ').unwrap_or((facts, ""));
    let (first, values) = (number(first), values.split(' '));
    let rows = values.clone().count() as f64;
    Ok(match bound["kind"].as_str() {
        Some("relative") => (number(&text(estimate)) - first).abs() <= epsilon * first,
        Some("rank") => {
            let estimate = number(&text(estimate));
            let ranks: Vec<_> = values.map(|it| number(it).total_cmp(&estimate)).collect();
            let below = ranks.iter().filter(|it| it.is_lt()).count() as f64 / rows;
            let through = ranks.iter().filter(|it| it.is_le()).count() as f64 / rows;
            (below - epsilon..=through + epsilon).contains(&first)
        }
        _ => {
            let key = |value: &str| match value.contains(['e', 'N', 'I']) {
                true => number(value).to_string(),
                false if number(value) == 0.0 => "0".into(),
                false => canonical("DECIMAL", value),
            };
            let mut counts = BTreeMap::<String, f64>::new();
            values.for_each(|value| *counts.entry(key(value)).or_default() += 1.0);
            let (listed, slack) = (estimate.as_array().context("not a list")?, epsilon * rows);
            let mut least = if listed.len() < first as usize { 0.0 } else { rows };
            for item in listed {
                let count = counts.remove(&key(&text(&item["value"]))).unwrap_or_default();
                let claimed = number(&text(&item["count"]));
                ensure!((claimed - count).abs() <= slack, "{item} has the true count {count}");
                least = least.min(claimed);
            }
            listed.len() <= first as usize && counts.values().all(|&it| it <= least + slack)
        }
    })
}
