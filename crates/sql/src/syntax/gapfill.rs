//! TimescaleDB's `time_bucket_gapfill`, `locf` and `interpolate`, written out as an ordinary query.
//!
//! The groups are made by `time_bucket`, on the workers. The gateway numbers the buckets of the range, and sorts only
//! the groups, so that each knows the next one of its key. A group then spreads over the numbers up to that one's, and
//! a key's first group over those before it too. So the filled rows are neither sorted nor kept.

use std::ops::ControlFlow;

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        BinaryOperator, Expr, Function, GroupByExpr, Ident, OrderBy, OrderByKind, Query, Select,
        SelectItem, SetExpr, Value, VisitorMut,
    },
};

use super::{
    calls::arguments_of, columns::name_columns, flow, name_of, parse_expr, parse_query, parts_of,
    sql_of,
};
use crate::{
    cut::position,
    error::{bad_sql, unsupported},
    names,
    walk::{WalkMut, walk_expressions},
};

pub(super) const FUNCTIONS: &str = "time_bucket_gapfill locf interpolate";
const GAPFILL: &str = "time_bucket_gapfill";

pub(super) fn write_out(query: &mut Query) -> Result<()> {
    struct Queries;
    impl VisitorMut for Queries {
        type Break = DataFusionError;

        fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
            flow(fill(query))
        }
    }
    query.walk_mut(&mut Queries).break_value().map_or(Ok(()), Err)
}

fn call_of<'a>(expr: &'a Expr, name: &str) -> Option<&'a Function> {
    match expr {
        Expr::Function(call) if parts_of(&call.name) == [name] => Some(call),
        Expr::Nested(inner) => call_of(inner, name),
        _ => None,
    }
}

/// What a query's `GROUP BY` stands for, without the numbers and the names of its columns.
fn keys_of(select: &Select) -> Vec<Expr> {
    let GroupByExpr::Expressions(keys, _) = &select.group_by else { return Vec::new() };
    let column = |key: &Expr| {
        let is_meant = |(at, item): &(usize, &SelectItem)| match (key, item) {
            (Expr::Value(it), _) => it.value == Value::Number((at + 1).to_string(), false),
            // A column of the input comes before one of the output.
            (Expr::Identifier(name), SelectItem::ExprWithAlias { expr, alias }) => {
                name_of(name) == name_of(alias) && !has_part(expr, |it| is_same(it, key))
            }
            _ => false,
        };
        match select.projection.iter().enumerate().find(is_meant)?.1 {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                Some(expr.clone())
            }
            _ => None,
        }
    };
    keys.iter().map(|key| column(key).unwrap_or_else(|| key.clone())).collect()
}

fn fill(query: &mut Query) -> Result<()> {
    let SetExpr::Select(select) = &mut *query.body else { return Ok(()) };
    let is_bucket = |key: &Expr| call_of(key, GAPFILL).is_some();
    let (buckets, keys): (Vec<_>, Vec<_>) = keys_of(select).into_iter().partition(is_bucket);
    let bucket = match &buckets[..] {
        [] => return Ok(()),
        [only] => only.clone(),
        _ => return Err(unsupported(format!("a query can group by one \"{GAPFILL}\""))),
    };
    if keys.iter().any(|it| matches!(it, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_))) {
        return Err(unsupported(format!("\"{GAPFILL}\" cannot fill grouping sets")));
    }
    let range = Range::of(&bucket, select.selection.as_ref())?;
    name_columns(&mut select.projection, None);
    let mut outputs = Vec::new();
    for item in &mut select.projection {
        if let SelectItem::UnnamedExpr(column) = item
            && let Some(alias) = last_name(column)
        {
            *item = SelectItem::ExprWithAlias { expr: column.clone(), alias: alias.clone() };
        }
        let SelectItem::ExprWithAlias { alias, .. } = item else {
            return Err(bad_sql(format!("a query with \"{GAPFILL}\" must list its columns")));
        };
        outputs.push(name_of(alias));
    }
    let mut columns = Columns {
        bucket,
        keys,
        measures: Vec::new(),
        carried: Vec::new(),
        has_line: false,
        depth: 0,
    };
    select.projection.walk_mut(&mut columns).break_value().map_or(Ok(()), Err)?;
    select.distinct.walk_mut(&mut columns).break_value().map_or(Ok(()), Err)?;
    select.named_window.walk_mut(&mut columns).break_value().map_or(Ok(()), Err)?;
    if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by {
        let is_output =
            |key: &Expr| matches!(key, Expr::Identifier(it) if outputs.contains(&name_of(it)));
        for key in keys.iter_mut().filter(|key| !is_output(&key.expr)) {
            key.walk_mut(&mut columns).break_value().map_or(Ok(()), Err)?;
        }
    }

    let clause = |word, part: Option<Expr>| {
        part.map(|it| format!(" {word} {}", sql_of(&it))).unwrap_or_default()
    };
    let from = Vec::from_iter(select.from.iter().map(sql_of)).join(", ");
    let rows = format!("{from}{}", clause("WHERE", select.selection.take()));
    let filled = columns.filled(&range, (&from, &rows), &clause("HAVING", select.having.take()));
    let SetExpr::Select(written) =
        *parse_query(&format!("SELECT 1 FROM ({filled}) AS filled"))?.body
    else {
        unreachable!("it is a SELECT")
    };
    (select.from, select.group_by) = (written.from, written.group_by);
    Ok(())
}

/// The buckets that are to have a row. Each part is SQL.
struct Range {
    width: String,
    time: String,
    /// With a comma before it, if there is one.
    zone: String,
    first: String,
    last: String,
}

impl Range {
    fn of(bucket: &Expr, condition: Option<&Expr>) -> Result<Self> {
        let arguments = call_of(bucket, GAPFILL).map(arguments_of).unwrap_or_default();
        let (width, time, zone, ends) = match arguments[..] {
            [width, time] => (width, time, None, None),
            [width, time, zone] => (width, time, Some(zone), None),
            [width, time, start, finish] => (width, time, None, Some([start, finish])),
            [width, time, zone, start, finish] => (width, time, Some(zone), Some([start, finish])),
            _ => {
                return Err(bad_sql(format!(
                    "write \"{GAPFILL}\"(width, time [, zone] [, start, finish])"
                )));
            }
        };
        if matches!(width, Expr::Value(it) if matches!(it.value, Value::Number(..))) {
            return Err(unsupported(format!("\"{GAPFILL}\" takes an interval and a timestamp")));
        }
        let mut bounds = Bounds::default();
        let given = |at: usize| ends.map(|it| it[at]).filter(|it| sql_of(*it) != "NULL");
        condition.inspect(|it| bounds.note(it, time));
        let first = given(0).map_or(bounds.firsts, |it| vec![instant(it, "")]);
        let last = given(1).map_or(bounds.lasts, |it| vec![instant(it, BEFORE)]);
        if first.is_empty() || last.is_empty() {
            return Err(bad_sql(format!(
                "\"{GAPFILL}\" needs a start and a finish: give them as its last arguments, or compare its time with constants in WHERE"
            )));
        }
        Ok(Self {
            width: format!("({})::INTERVAL", sql_of(width)),
            time: sql_of(time),
            zone: zone.map(|it| format!(", {}", sql_of(it))).unwrap_or_default(),
            first: format!("greatest({})", first.join(", ")),
            last: format!("least({})", last.join(", ")),
        })
    }

    fn bucket_of(&self, time: &str) -> String {
        format!("time_bucket({}, {time}{})", self.width, self.zone)
    }

    /// A query for each `bucket` of the tables in a `FROM`. Steps of half the width pass over none, however the
    /// clocks change.
    fn buckets(&self, from: &str) -> String {
        let Self { width, time, zone, first, last } = self;
        let instants = format!(
            "(SELECT at FROM generate_series({first}, {last}, {width} / 2) AS at \
             UNION ALL SELECT {last} WHERE {first} <= {last}) AS instants"
        );
        let of_instant = self.bucket_of("at");
        if !zone.is_empty() {
            return format!("SELECT DISTINCT {of_instant} AS bucket FROM {instants}");
        }
        // A date or a wall-clock time has buckets by the session's clock. No type is known here yet, but a text
        // that becomes one of those loses its offset.
        let kind = format!(
            "(SELECT coalesce(min({time}), '2000-01-01 00:00+00') = coalesce(min({time}), '2000-01-01 00:00+01') \
             AS is_local FROM {from} WHERE false) AS kind"
        );
        format!(
            "SELECT DISTINCT CASE WHEN is_local THEN {}::TIMESTAMPTZ ELSE {of_instant} END AS bucket FROM {instants}, {kind}",
            self.bucket_of("at::TIMESTAMP")
        )
    }
}

const BEFORE: &str = " - INTERVAL '1 microsecond'";
const AFTER: &str = " + INTERVAL '1 microsecond'";

fn instant(value: &Expr, shift: &str) -> String {
    format!("({})::TIMESTAMPTZ{shift}", sql_of(value))
}

/// The first and the last instants that the parts of a condition allow.
#[derive(Default)]
struct Bounds {
    firsts: Vec<String>,
    lasts: Vec<String>,
}

impl Bounds {
    #[recursive::recursive]
    fn note(&mut self, condition: &Expr, time: &Expr) {
        use BinaryOperator::{And, Gt, GtEq, Lt, LtEq};
        match condition {
            Expr::Nested(inner) => self.note(inner, time),
            Expr::BinaryOp { left, op: And, right } => {
                [left, right].iter().for_each(|it| self.note(it, time))
            }
            Expr::Between { expr, negated: false, low, high } if is_same(expr, time) => {
                self.firsts.extend(is_constant(low).then(|| instant(low, "")));
                self.lasts.extend(is_constant(high).then(|| instant(high, "")));
            }
            Expr::BinaryOp { left, op: op @ (Gt | GtEq | Lt | LtEq), right } => {
                for (own, other, is_flipped) in [(left, right, false), (right, left, true)] {
                    let is_first = matches!(op, Gt | GtEq) != is_flipped;
                    let (list, shift) = if is_first {
                        (&mut self.firsts, AFTER)
                    } else {
                        (&mut self.lasts, BEFORE)
                    };
                    let shift = if matches!(op, Gt | Lt) { shift } else { "" };
                    list.extend(
                        (is_same(own, time) && is_constant(other)).then(|| instant(other, shift)),
                    );
                }
            }
            _ => {}
        }
    }
}

fn is_constant(value: &Expr) -> bool {
    let varies = |it: &Expr| {
        matches!(it, Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Subquery(_))
    };
    !has_part(value, varies)
}

fn has_part(value: &Expr, is_sought: impl Fn(&Expr) -> bool) -> bool {
    walk_expressions(value, |it| {
        if is_sought(it) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })
    .is_break()
}

/// The name of a column, without its table.
fn last_name(column: &Expr) -> Option<&Ident> {
    match column {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(parts) => parts.last(),
        _ => None,
    }
}

/// Whether two expressions are written alike, or are one column with and without its table.
fn is_same(one: &Expr, other: &Expr) -> bool {
    match (one, other) {
        (Expr::Identifier(_), _) | (_, Expr::Identifier(_)) => {
            last_name(one).map(name_of) == last_name(other).map(name_of)
        }
        _ => one == other,
    }
}

/// Rewrites the query's columns in terms of those of the filled groups, and lists what these need.
struct Columns {
    bucket: Expr,
    keys: Vec<Expr>,
    measures: Vec<String>,
    /// The values that `locf` or `interpolate` fill in, over the columns of a group.
    carried: Vec<String>,
    /// Whether `interpolate` is among those, which also needs the next group.
    has_line: bool,
    /// How many subqueries lie around the visited expression.
    depth: usize,
}

impl VisitorMut for Columns {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Self::Break> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Self::Break> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        let is_aggregate = |call: &Function| {
            call.over.is_none()
                && names::FUNCTIONS.aggregates.contains_key(&parts_of(&call.name).concat())
        };
        let name = match &*expr {
            _ if self.depth > 0 => return ControlFlow::Continue(()),
            own if *own == self.bucket => "gap bucket".into(),
            own if let Some(at) = self.keys.iter().position(|it| is_same(it, own)) => {
                format!("gap key {at}")
            }
            Expr::Function(call) if is_aggregate(call) => {
                format!("gap measure {}", position(&mut self.measures, sql_of(call)))
            }
            _ => return ControlFlow::Continue(()),
        };
        *expr = Expr::Identifier(Ident::with_quote('"', name));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        let is_line = call_of(expr, "interpolate").is_some();
        let call = call_of(expr, if is_line { "interpolate" } else { "locf" });
        let Some(call) = call.filter(|_| self.depth == 0) else { return ControlFlow::Continue(()) };
        let [value] = arguments_of(call)[..] else {
            return flow(Err(unsupported(format!(
                "\"{}\" takes only a value of the groups",
                call.name
            ))));
        };
        self.has_line |= is_line;
        let at = position(&mut self.carried, sql_of(value));
        let (last, next) = (format!("\"gap last {at}\""), format!("\"gap next {at}\""));
        let since = |time| {
            format!(
                "extract(epoch FROM \"gap {time}\"::TIMESTAMPTZ - \"gap since\"::TIMESTAMPTZ)::DOUBLE PRECISION"
            )
        };
        let line = format!(
            "CASE WHEN \"gap is group\" THEN {last} ELSE {last} + ({next} - {last})::DOUBLE PRECISION * {} / {} END",
            since("bucket"),
            since("until"),
        );
        flow(parse_expr(if is_line { &line } else { &last }).map(|it| *expr = it))
    }
}

impl Columns {
    /// A query for the filled groups of some `rows`, which are a `FROM` and a `WHERE`.
    fn filled(&self, range: &Range, (from, rows): (&str, &str), having: &str) -> String {
        let listed = |count: usize, item: &dyn Fn(usize) -> String| {
            String::from_iter((0..count).map(|at| item(at) + ", "))
        };
        let (key_count, carried) = (self.keys.len(), &self.carried);
        let keys = listed(key_count, &|at| format!("\"gap key {at}\""));
        let own_keys =
            listed(key_count, &|at| format!("{} AS \"gap key {at}\"", sql_of(&self.keys[at])));
        let measures = listed(self.measures.len(), &|at| {
            format!("{} AS \"gap measure {at}\"", self.measures[at])
        });
        let numbers = listed(key_count, &|at| (at + 1).to_string());
        let groups = format!(
            "SELECT {own_keys}{} AS \"gap bucket\", {measures}true AS is_group FROM {rows} GROUP BY {numbers}{}{having}",
            range.bucket_of(&range.time),
            key_count + 1,
        );
        let (buckets, first) = (range.buckets(from), &range.first);
        let numbered = format!(
            "(SELECT bucket, row_number() OVER (ORDER BY bucket) AS number FROM ({buckets}) AS buckets) AS numbered"
        );
        // A group outside the range has the place just before it or after it. Without keys, a row of NULLs stands in for no group.
        let kind = if key_count == 0 { "LEFT" } else { "INNER" };
        let placed = format!(
            "SELECT groups.*, beyond, coalesce(number, CASE WHEN \"gap bucket\" < {first} THEN 0 ELSE beyond END) AS place \
             FROM {numbered} RIGHT JOIN ((SELECT count(*) + 1 AS beyond FROM ({buckets}) AS buckets) AS extent \
             {kind} JOIN ({groups}) AS groups ON true) ON bucket = \"gap bucket\""
        );
        let of_key = format!("OVER (PARTITION BY {keys}true ORDER BY \"gap bucket\")");
        let lines = usize::from(self.has_line);
        let values = listed(carried.len(), &|at| format!("{} AS \"gap value {at}\"", carried[at]));
        let nexts = listed(lines * carried.len(), &|at| {
            format!("lead({}) {of_key} AS \"gap next {at}\"", carried[at])
        });
        let until = listed(lines, &|_| format!("lead(\"gap bucket\") {of_key} AS \"gap until\""));
        let runs = format!(
            "SELECT *, {values}{nexts}{until}lag(place) {of_key} AS previous, lead(place) {of_key} AS next FROM ({placed}) AS placed"
        );
        let steps = format!(
            "SELECT *, unnest(series_array(CASE WHEN previous IS NULL THEN least(place, 1) ELSE place END::BIGINT, \
             greatest(place, coalesce(next, beyond) - 1)::BIGINT)) AS step FROM ({runs}) AS runs"
        );
        let measures = listed(self.measures.len(), &|at| {
            format!("CASE WHEN step = place THEN \"gap measure {at}\" END AS \"gap measure {at}\"")
        });
        let values = listed(carried.len(), &|at| {
            format!("CASE WHEN step >= place THEN \"gap value {at}\" END AS \"gap last {at}\"")
        });
        let nexts = listed(lines * carried.len(), &|at| format!("\"gap next {at}\""));
        let ends = listed(lines, &|_| "\"gap bucket\" AS \"gap since\", \"gap until\"".into());
        format!(
            "SELECT {keys}{measures}{values}{nexts}{ends}coalesce(bucket, \"gap bucket\") AS \"gap bucket\", step = place AS \"gap is group\" \
             FROM {numbered} RIGHT JOIN ({steps}) AS steps ON number = step WHERE is_group OR step < place"
        )
    }
}
