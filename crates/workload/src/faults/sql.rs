//! Writes a [`Query`] as SQL. Its output columns are `c0`, `c1`, and so on.

use serde_json::Value;

use super::{
    data::{Column, HOUR, Kind, MINUTE, SECOND, Table},
    query::{Ago, Cut, Filter, Key, Query, Statistic},
};

impl Query {
    /// The text, with its constants written out.
    pub fn sql(&self) -> String {
        self.sql_with(&mut literal)
    }

    /// The text with `$1`, `$2`, … for the constants of its filters, and those constants.
    pub fn sql_with_parameters(&self) -> (String, Vec<String>) {
        let mut parameters = Vec::new();
        let sql = self.sql_with(&mut |kind, value| {
            parameters.push(text(kind, value));
            format!("${}", parameters.len())
        });
        (sql, parameters)
    }

    fn sql_with(&self, constant: &mut dyn FnMut(Kind, i64) -> String) -> String {
        let keys: Vec<_> = self.keys.iter().map(|&it| key(it)).collect();
        let measures: Vec<_> = self.measures.iter().map(|&(it, of)| measure(it, of)).collect();
        let outputs = keys.iter().chain(&measures).enumerate();
        let outputs: Vec<_> = outputs.map(|(at, output)| format!("{output} AS c{at}")).collect();
        let mut sql = format!("SELECT {} FROM {}", outputs.join(", "), self.table.name());
        if !self.filters.is_empty() {
            let filters: Vec<_> = self.filters.iter().map(|&it| filter(it, constant)).collect();
            sql += &format!(" WHERE {}", filters.join(" AND "));
        }
        if !keys.is_empty() && !measures.is_empty() {
            sql += &format!(" GROUP BY {}", keys.join(", "));
        }
        let by_keys =
            |order| Vec::from_iter((0..keys.len()).map(|at| format!("c{at} {order}"))).join(", ");
        sql + &match self.cut {
            Cut::All => String::new(),
            Cut::Having(rows) => format!(" HAVING count(*) >= {rows}"),
            Cut::HavingAbove(bound) => format!(" HAVING {} > {bound}", measures[0]),
            Cut::Ranked { descending, skip, limit } => {
                let first = keys.len();
                let order = if descending { "DESC" } else { "ASC" };
                let ties = by_keys("NULLS FIRST");
                let offset = if skip > 0 { format!(" OFFSET {skip}") } else { String::new() };
                format!(" ORDER BY c{first} {order} NULLS LAST, {ties} LIMIT {limit}{offset}")
            }
            Cut::LastKeys(limit) | Cut::PlainRows(limit) => {
                format!(" ORDER BY {} LIMIT {limit}", by_keys("DESC NULLS LAST"))
            }
        }
    }
}

/// The statement that removes the rows which pass all of some filters.
pub fn delete(table: Table, filters: &[Filter]) -> String {
    let filters = Vec::from_iter(filters.iter().map(|&it| filter(it, &mut literal)));
    format!("DELETE FROM {} WHERE {}", table.name(), filters.join(" AND "))
}

fn text(kind: Kind, value: i64) -> String {
    match kind.json(Some(value)) {
        Value::String(text) => text,
        other => other.to_string(),
    }
}

fn literal(kind: Kind, value: i64) -> String {
    match kind {
        Kind::Text(_) | Kind::Time => format!("'{}'", text(kind, value).replace('\'', "''")),
        _ => text(kind, value),
    }
}

fn filter(filter: Filter, constant: &mut dyn FnMut(Kind, i64) -> String) -> String {
    let mut constant = |value| constant(filter.column().kind(), value);
    let test = match filter {
        Filter::Is(_, value) => format!("= {}", constant(value)),
        Filter::IsNot(_, value) => format!("<> {}", constant(value)),
        Filter::Either(_, one, other) => format!("IN ({}, {})", constant(one), constant(other)),
        Filter::From(_, bound) => format!(">= {}", constant(bound)),
        Filter::Above(_, bound) => format!("> {}", constant(bound)),
        Filter::Below(_, bound) => format!("< {}", constant(bound)),
        Filter::Through(_, bound) => format!("<= {}", constant(bound)),
        Filter::IsNull(_) => "IS NULL".into(),
        Filter::Since(time) => format!(">= {}", ago(time)),
        Filter::Before(time) => format!("< {}", ago(time)),
    };
    format!("{} {test}", filter.column().name())
}

fn ago(Ago { step, seconds }: Ago) -> String {
    format!("{} - interval '{seconds} seconds'", bucket(step, "now()"))
}

fn bucket(width: i64, time: &str) -> String {
    match width {
        1 => time.into(),
        SECOND => format!("date_trunc('second', {time})"),
        MINUTE => format!("date_trunc('minute', {time})"),
        HOUR => format!("date_trunc('hour', {time})"),
        _ if width == 24 * HOUR => format!("date_trunc('day', {time})"),
        _ => format!("date_bin('{} seconds', {time}, TIMESTAMP '1970-01-01')", width / SECOND),
    }
}

fn key(key: Key) -> String {
    match key {
        Key::Plain(column) => column.name(),
        Key::Remainder(column, divisor) => format!("{} % {divisor}", column.name()),
        Key::Bucket(width) => bucket(width, "ts"),
    }
}

fn measure(statistic: Statistic, column: Column) -> String {
    let x = column.name();
    let fraction = |percent| f64::from(percent) / 100.0;
    match statistic {
        Statistic::Rows => "count(*)".into(),
        Statistic::Count => format!("count({x})"),
        Statistic::Sum => format!("sum({x})"),
        Statistic::SumTimes(factor) => format!("sum({x} * {factor})"),
        Statistic::SumAbove(bound) => {
            format!("sum({x}) FILTER (WHERE {x} > {})", literal(column.kind(), bound.into()))
        }
        Statistic::Avg => format!("avg({x})"),
        Statistic::Variance => format!("var_samp({x})"),
        Statistic::Min => format!("min({x})"),
        Statistic::Max => format!("max({x})"),
        Statistic::Distinct => format!("count(DISTINCT {x})"),
        Statistic::Percentile(percent) => {
            format!("percentile_disc({}) WITHIN GROUP (ORDER BY {x})", fraction(percent))
        }
        Statistic::ApproxDistinct => format!("approx_count_distinct({x})"),
        Statistic::ApproxQuantile(percent) => {
            format!("approx_quantile({x}, {})", fraction(percent))
        }
        Statistic::ApproxTop(k) => format!("approx_top_k({x}, {k})"),
    }
}
