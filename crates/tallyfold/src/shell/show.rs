//! Answers and errors as text.

use comfy_table::{CellAlignment, Row, Table};
use console::{measure_text_width, style};
use indicatif::{DecimalBytes, HumanCount};
use serde_json::Value;
use tallyfold_client::{Answer, Column, Failure, Missing};

use super::statements::{Statement, token};

const SHOWN_GAPS: usize = 8;
const SHOWN_KEYS: usize = 6;

/// An empty table in the style of all the commands.
pub fn table(header: impl Into<Row>) -> Table {
    let mut table = Table::new();
    table.load_preset("     ──            ").set_header(header);
    table
}

/// Such as `1 row` and `1,024 rows`.
pub fn count(number: u64, one: &str, many: &str) -> String {
    format!("{} {}", HumanCount(number), if number == 1 { one } else { many })
}

/// Data must not be able to move the cursor, or paint over a warning.
pub fn printable(text: &str) -> String {
    text.chars().fold(String::new(), |mut shown, c| {
        if c.is_control() {
            shown.extend(c.escape_default())
        } else {
            shown.push(c)
        }
        shown
    })
}

/// An aligned table with its footer. A partial answer says so at both ends.
pub fn answer(answer: &Answer, shown_rows: usize) -> String {
    let mut lines = Vec::new();
    if !answer.complete {
        lines.push(alarm("PARTIAL ANSWER"));
    }
    if !answer.columns.is_empty() {
        let mut table = table(answer.columns.iter().map(|column| printable(&column.name)));
        let hidden = answer.rows.len().saturating_sub(shown_rows);
        let (head, rest) = answer.rows.split_at((answer.rows.len() - hidden).div_ceil(2));
        table.add_rows(head.iter().map(|row| row.iter().map(cell)));
        if hidden > 0 {
            table.add_row(answer.columns.iter().map(|_| "⋮"));
        }
        table.add_rows(rest[hidden..].iter().map(|row| row.iter().map(cell)));
        for (shown, column) in table.column_iter_mut().zip(&answer.columns) {
            let kinds = ["INT", "BIGINT", "DECIMAL", "DOUBLE"];
            if kinds.contains(&token(&column.sql_type)) {
                shown.set_cell_alignment(CellAlignment::Right);
            }
        }
        lines.push(table.trim_fmt());
        if hidden > 0 {
            let hidden = count(hidden as u64, "row is", "rows are");
            lines.push(format!("{hidden} not shown; \\set rows all shows them"));
        }
    }
    lines.push(footer(answer));
    lines.join("\n")
}

fn cell(value: &Value) -> String {
    match value {
        Value::Null => "NULL".into(),
        Value::String(text) => printable(text),
        other => printable(&other.to_string()),
    }
}

/// As a gateway writes it.
pub fn csv(answer: &Answer) -> String {
    let names: Vec<Value> =
        answer.columns.iter().map(|column| column.name.clone().into()).collect();
    let lines = [&names].into_iter().chain(&answer.rows).filter(|values| !values.is_empty());
    lines.map(|values| tallyfold_node::tabular::line(values.iter())).collect()
}

/// What an answer rests on, what it cost, what it promises and what it lacks.
pub fn footer(answer: &Answer) -> String {
    let (snapshot, stats) = (answer.snapshot, &answer.stats);
    let mut cost = format!("snapshot {snapshot} · {:.1} ms", stats.elapsed_ms);
    if answer.columns.is_empty() && answer.rows.is_empty() {
        return format!("done · {cost}");
    }
    cost += &format!(" · {} moved", DecimalBytes(stats.bytes_moved));
    if stats.row_bytes > 0 {
        cost += &format!(" for {} of rows", DecimalBytes(stats.row_bytes));
    }
    let mut lines = vec![format!("{} · {cost}", count(answer.rows.len() as u64, "row", "rows"))];
    lines.extend(answer.columns.iter().filter(|column| !column.exact).map(promise));
    lines.extend(
        answer.caveats.iter().map(|it| format!("the rows are {}", printable(it).replace('_', " "))),
    );
    lines.extend((!answer.complete).then(|| shortfall(answer)));
    if let rows @ 1.. = answer.given_up.iter().filter_map(|loss| loss["rows"].as_u64()).sum() {
        lines.push(format!("without {} that were lost and given up", count(rows, "row", "rows")));
    }
    if answer.given_up.iter().any(|loss| loss["rows"].is_null()) {
        lines.push("without an unknown number of writes that were lost and given up".into());
    }
    lines.join("\n")
}

fn promise(column: &Column) -> String {
    let name = printable(&column.name);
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

/// What a partial answer lacks.
pub fn shortfall(answer: &Answer) -> String {
    let lacking = rows_in(&answer.missing);
    let mut lines = vec![alarm(&format!("PARTIAL ANSWER: it lacks {lacking}, out of reach"))];
    lines.extend(answer.missing.iter().take(SHOWN_GAPS).map(gap));
    if let more @ 1.. = answer.missing.len().saturating_sub(SHOWN_GAPS) {
        lines.push(format!("  and {more} more, which --format json lists"));
    }
    lines.join("\n")
}

fn gap(gap: &Missing) -> String {
    let (partition, after) = (gap.partition, gap.after);
    let rows = rows_in(std::slice::from_ref(gap));
    let mut line = format!("  partition {partition}: {rows} after snapshot {after}");
    if let Some(times @ Value::Object(_)) = gap.details.get("times") {
        line += &format!(", from {} to {}", cell(&times["first"]), cell(&times["last"]));
    }
    if let Some(Value::Array(keys)) = gap.details.get("cluster_by") {
        let shown: Vec<_> = keys.iter().take(SHOWN_KEYS).map(cell).collect();
        let more = if keys.len() > SHOWN_KEYS { ", …" } else { "" };
        line += &format!(", of {}{more}", shown.join(", "));
    }
    line
}

fn rows_in(gaps: &[Missing]) -> String {
    let total = |name| gaps.iter().filter_map(|gap| gap.details.get(name)?.as_u64()).sum::<u64>();
    match total("rows_at_most") {
        0 => count(total("rows"), "row", "rows"),
        bound => format!("up to {}", count(total("rows") + bound, "row", "rows")),
    }
}

fn alarm(text: &str) -> String {
    style(format!("!! {text} !!")).red().bold().reverse().to_string()
}

/// An error, with a caret under the word that the gateway blames.
pub fn error(error: &anyhow::Error, statement: &Statement) -> String {
    let label = style("error:").red().bold().for_stderr();
    let Some(Failure::Refused(refusal)) = error.downcast_ref() else {
        return format!("{label} {error:#}");
    };
    let (message, excerpt) =
        point(&refusal.message, statement).unwrap_or((&refusal.message, String::new()));
    let advice = match refusal.code.as_str() {
        "would_go_backwards" => "\n\\new begins a session that may see less than this one has.",
        _ => "",
    };
    format!("{label} {} [{}]{excerpt}{advice}", printable(message), refusal.code)
}

/// Takes the place off the front of a message, and draws it.
fn point<'a>(message: &'a str, statement: &Statement) -> Option<(&'a str, String)> {
    let (place, message) = message.strip_prefix("line ")?.split_once(": ")?;
    let (line, column) = place.split_once(", column ")?;
    let from_zero = |number: &str| number.parse::<usize>().ok()?.checked_sub(1);
    let (line, column) = (from_zero(line)?, from_zero(column)?);
    let text = statement.text.lines().nth(line)?.replace('\t', " ");
    let (before, rest) = text.split_at(text.char_indices().nth(column)?.0);
    let width = |text: &str| measure_text_width(&printable(text));
    let margin = format!("  {} | ", statement.line + line);
    let indent = " ".repeat(margin.len() + width(before));
    let carets = style("^".repeat(width(token(rest)))).red().bold().for_stderr();
    Some((message, format!("\n{margin}{}\n{indent}{carets}", printable(&text))))
}
