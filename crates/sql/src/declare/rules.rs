//! The SQL within a table's declaration: what a `DEFAULT` and a `CHECK` may be, and how rows are held to a `CHECK`.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::ControlFlow,
    sync::Arc,
};

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::DataType,
};
use datafusion::{
    error::Result,
    logical_expr::{lit, utils::conjunction},
    sql::sqlparser::ast::{Expr, Ident},
};
use parking_lot::Mutex;
use tallyfold_model::{
    Catalog, Code, ColumnDefault, ColumnType, Declared, Error, Reason, Snapshot, Table, TableId,
    TableSpec, Version, time::SessionZone,
};

use crate::{
    Clock, Planner, Program,
    ddl::view_fragment,
    error::{bad_sql, carry, unsupported},
    insert::check_assignable,
    layout::type_in_queries,
    names::Names,
    planner::{guarded, typed},
    program::Compiled,
    quoted, quoted_name,
    syntax::{self, name_of, sql_of},
    type_name,
    types::is_wall_clock,
    typing::{check_conversions, typed_with_kinds},
    view_zone::means_the_same,
    walk::{walk_expressions, walk_expressions_mut},
    write::{find_subquery, require_one_for_each_row, unnamed_rows},
};

/// Each node plans a table's conditions for itself, outside any sandbox.
const LONGEST_CONDITIONS_BYTES: usize = 16 << 10;
/// The programs of so many tables are kept ready to run.
const MOST_COMPILED: usize = 64;

/// The `DEFAULT` that some SQL is for a column. NULL is the same as none.
pub(super) fn default_of(
    value: &str,
    table: &TableSpec,
    at: usize,
    clock: Clock,
) -> Result<Option<ColumnDefault>> {
    let mut parsed = syntax::parse_expr(value)?;
    require_plain(&mut parsed)?;
    syntax::require_readable(&parsed, clock.version)?;
    let select = |value: &str| syntax::parse_query(&format!("SELECT {value}"));
    let catalog = Catalog::default();
    let plan = Names::of_view(&catalog, Some(clock)).plan(select(value)?)?;
    let (plan, own_types) = typed_with_kinds(plan, Some(clock))?;
    check_assignable(plan.schema().field(0).data_type(), &table.columns[at])?;
    let cast = format!("CAST({value} AS {})", type_in_casts(table, at));
    typed(select(&cast)?, &catalog, Some(clock))?;
    if typed(select(&cast)?, &catalog, None).is_err() {
        return Ok(Some(ColumnDefault::Timed(value.into())));
    }
    let Some(in_column) = constant_text(&cast, clock)? else { return Ok(None) };
    let is_decimal = matches!(table.columns[at].column_type, ColumnType::Decimal { .. });
    let original = match &own_types[0] {
        // A quoted constant has the column's type from the start, but not its digits.
        DataType::Utf8 if is_decimal => constant_text(value, clock)?
            .filter(|text| text.trim().parse::<f64>().is_ok_and(f64::is_finite))
            .map(|text| text.trim().into()),
        DataType::Utf8 | DataType::Boolean => None,
        own if own.is_numeric() && !own.is_floating() => constant_text(value, clock)?,
        own if *own == type_in_queries(table, at) => None,
        own => {
            let of_type = match own {
                _ if is_wall_clock(own) => "timestamp".into(),
                DataType::Timestamp(..) => "timestamptz".into(),
                _ => type_name(own).to_lowercase(),
            };
            constant_text(value, clock)?.map(|text| format!("{}::{of_type}", quoted(&text)))
        }
    };
    Ok(Some(match original.filter(|it| *it != constant_sql(&in_column, table, at)) {
        Some(original) => ColumnDefault::Cast { value: in_column, original },
        None => ColumnDefault::Constant(in_column),
    }))
}

/// The value of an expression of constants as a text, unless it is NULL.
fn constant_text(value: &str, clock: Clock) -> Result<Option<String>> {
    let select = syntax::parse_query(&format!("SELECT ({value})::text"))?;
    let planned = typed(select, &Catalog::default(), Some(clock))?;
    let one_row = unnamed_rows(vec![Arc::new(arrow::array::NullArray::new(1))]).map_err(carry)?;
    let program = Compiled::new(&planned.expressions(), &datafusion::common::DFSchema::empty());
    let values = program.and_then(|it| it.evaluate(&one_row)).map_err(carry)?.remove(0);
    Ok(values.is_valid(0).then(|| values.as_string::<i32>().value(0).into()))
}

/// The SQL for a value of a column.
fn constant_sql(text: &str, table: &TableSpec, at: usize) -> String {
    use ColumnType::{BigInt, Boolean, Decimal, Int};
    match table.columns[at].column_type {
        Boolean | Int | BigInt | Decimal { .. } => text.into(),
        _ => format!("{}::{}", quoted(text), type_in_casts(table, at).to_lowercase()),
    }
}

/// What `DEFAULT` stands for in a column.
pub(crate) fn default_sql(table: &TableSpec, at: usize) -> String {
    match &table.rules(at).default {
        None | Some(ColumnDefault::Identity) => "NULL".into(),
        Some(ColumnDefault::Timed(value) | ColumnDefault::Cast { original: value, .. }) => {
            value.clone()
        }
        // Tools know a serial column by this text.
        Some(ColumnDefault::Serial) => format!(
            "nextval({}::regclass)",
            quoted(&format!("{}_{}_seq", table.name, table.columns[at].name))
        ),
        Some(ColumnDefault::Constant(text)) => constant_sql(text, table, at),
    }
}

/// A query for the present values of those defaults that read the clock or the session's zone, each under its column's name, if there are any.
pub fn timed_defaults(table: &TableSpec) -> Option<String> {
    let timed = table.declared.columns.iter().filter_map(|(&at, rules)| {
        let is_time = rules.is_time
            || matches!(table.columns[at].column_type, ColumnType::Timestamp | ColumnType::Date);
        let value = match rules.default.as_ref()? {
            ColumnDefault::Timed(value) => value,
            ColumnDefault::Cast { original, .. } if is_time => original,
            _ => return None,
        };
        let as_stored = if rules.is_time { "::text" } else { "" };
        Some(format!(
            "CAST({value} AS {}){as_stored} AS {}",
            type_in_casts(table, at),
            quoted_name(&table.columns[at].name)
        ))
    });
    let timed = Vec::from_iter(timed);
    (!timed.is_empty()).then(|| format!("SELECT {}", timed.join(", ")))
}

/// Where a column holds instants, an offset in a value counts.
pub(crate) fn type_in_casts(table: &TableSpec, at: usize) -> String {
    match table.columns[at].column_type {
        ColumnType::Timestamp if !table.rules(at).is_wall_clock => "TIMESTAMPTZ".into(),
        _ => table.type_name(at),
    }
}

/// The text to keep of a `CHECK`, in which each column has its bare name. It is read in UTC, unless it names a zone.
pub(super) fn condition(condition: &Expr, table: &TableSpec, clock: Clock) -> Result<String> {
    let (zone, condition) = named_zone(condition).unwrap_or((clock.zone, condition));
    let (clock, mut condition) = (clock.in_zone(zone), condition.clone());
    require_plain(&mut condition)?;
    syntax::require_read_alike(&condition, clock.version)?;
    let own_name = |name: String| table.name == name || table.name.ends_with(&format!(".{name}"));
    let _ = walk_expressions_mut(&mut condition, |expr| {
        if let Expr::CompoundIdentifier(parts) = expr
            && let [.., relation, column] = &parts[..]
            && own_name(name_of(relation))
        {
            *expr = Expr::Identifier(column.clone());
        }
        ControlFlow::<()>::Continue(())
    });
    let text = sql_of(&condition);
    if table.declared.checks.values().chain([&text]).map(String::len).sum::<usize>()
        > LONGEST_CONDITIONS_BYTES
    {
        return Err(bad_sql(format!(
            "the CHECKs of a table may take {LONGEST_CONDITIONS_BYTES} bytes"
        )));
    }
    let (select, catalog) = query_of_breaches(&text, table);
    check_conversions(&Names::of_view(&catalog, None).plan(syntax::parse_query(&select)?)?)?;
    let fragment = view_fragment(typed(syntax::parse_query(&select)?, &catalog, None)?)?;
    fragment.require_known_to(clock.version).map_err(carry)?;
    if means_the_same(&select, &catalog, clock, true)? {
        return Ok(text);
    } else if clock.version < Version::V13 {
        return Err(unsupported(
            "a CHECK that depends on the session's time zone needs `tallyfold cluster finalize`",
        ));
    }
    let text = in_zone(zone, &text);
    let (select, catalog) = query_of_breaches(&text, table);
    view_fragment(typed(syntax::parse_query(&select)?, &catalog, None)?).map(|_| text)
}

/// The condition as it is read in a zone, whatever the session's.
pub(super) fn in_zone(zone: SessionZone, condition: &str) -> String {
    format!("{}({}, {condition})", Declared::IN_TIME_ZONE, quoted(&zone.to_string()))
}

/// The inverse of [`in_zone`].
fn named_zone(condition: &Expr) -> Option<(SessionZone, &Expr)> {
    let Expr::Function(call) = condition else { return None };
    let [Expr::Value(zone), inner] = syntax::arguments_of(call)[..] else { return None };
    let zone = SessionZone::parse(&zone.clone().into_string()?)?;
    (syntax::parts_of(&call.name) == [Declared::IN_TIME_ZONE]).then_some((zone, inner))
}

/// A stored check as a session must declare it anew to keep its meaning.
pub(crate) fn restated(condition: &str, table: &TableSpec, clock: Clock) -> String {
    let (select, catalog) = query_of_breaches(condition, table);
    match means_the_same(&select, &catalog, clock, true) {
        Ok(true) => condition.into(),
        _ => in_zone(SessionZone::UTC, condition),
    }
}

pub(crate) fn require_plain(value: &mut Expr) -> Result<()> {
    if walk_expressions(value, find_subquery).is_break() {
        return Err(unsupported(
            "a DEFAULT, a CHECK, a USING or a transform cannot have a subquery",
        ));
    }
    require_one_for_each_row(value)
}

fn query_of_breaches(condition: &str, table: &TableSpec) -> (String, Catalog) {
    let mut spec = TableSpec { name: "t".into(), ..table.clone() };
    // The rows that are held to a condition have all their values.
    Arc::make_mut(&mut spec.declared).fills = None;
    (format!("SELECT count(*) FROM t WHERE NOT ({condition})"), catalog_of(spec))
}

/// A catalog with one table.
pub(crate) fn catalog_of(spec: TableSpec) -> Catalog {
    let tables = [(TableId(0), Arc::new(Table::new(TableId(0), Snapshot::EMPTY, spec)))].into();
    Catalog { tables, ..Catalog::default() }
}

/// The names of the columns that a condition reads.
pub(crate) fn columns_in(condition: &str) -> Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    visit_columns(&mut syntax::parse_expr(condition)?, |column| names.extend([name_of(column)]));
    Ok(names)
}

pub(super) fn with_column_renamed(value: &str, former: &str, name: &str) -> Result<String> {
    let mut value = syntax::parse_expr(value)?;
    visit_columns(&mut value, |column| {
        if name_of(column) == former {
            *column = Ident::with_quote('"', name);
        }
    });
    Ok(sql_of(&value))
}

/// Calls `visit` for the name of each column that an expression without subqueries reads.
pub(crate) fn visit_columns(value: &mut Expr, mut visit: impl FnMut(&mut Ident)) {
    let _ = walk_expressions_mut(value, |expr| {
        match expr {
            Expr::Identifier(column) => visit(column),
            Expr::CompoundIdentifier(parts) => parts.last_mut().into_iter().for_each(&mut visit),
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
}

/// The programs of the tables that have lately needed them, the most recent first.
#[derive(Default)]
pub(crate) struct RecentPrograms(Mutex<VecDeque<(TableSpec, Arc<[Program]>)>>);

impl RecentPrograms {
    pub fn of(
        &self,
        table: &TableSpec,
        compile: impl FnOnce() -> tallyfold_model::Result<Arc<[Program]>>,
    ) -> tallyfold_model::Result<Arc<[Program]>> {
        if let Some((_, programs)) = self.0.lock().iter().find(|(known, _)| known == table) {
            return Ok(programs.clone());
        }
        let programs = compile()?;
        let mut compiled = self.0.lock();
        compiled.truncate(MOST_COMPILED - 1);
        compiled.push_front((table.clone(), programs.clone()));
        Ok(programs)
    }
}

impl Planner {
    /// Fails if a row breaks one of its table's `CHECK`s. It may wait for a sandbox, so it is no job for a socket's thread.
    pub fn check_rows(&self, table: &TableSpec, rows: &RecordBatch) -> tallyfold_model::Result<()> {
        if table.declared.checks.is_empty() {
            return Ok(());
        }
        for (name, program) in table.declared.checks.keys().zip(self.programs_of(table)?.iter()) {
            let breaches = program.evaluate(rows).map_err(|error| match error.code {
                Code::BadValue | Code::Overflow => {
                    Error::new(Code::BadRow, format!("in the CHECK {name:?}: {error}"))
                }
                _ => error,
            })?;
            if let Some(row) = breaches[0].as_boolean().iter().position(|it| it == Some(true)) {
                let message = format!("row {} breaks the CHECK {name:?}", row + 1);
                return Err(Error::new(Code::BadRow, message).because(Reason::BrokenCheck));
            }
        }
        Ok(())
    }

    /// For each check, what is true of the rows that break it.
    fn programs_of(&self, table: &TableSpec) -> tallyfold_model::Result<Arc<[Program]>> {
        let compile = |condition: &String| {
            let (select, catalog) = query_of_breaches(condition, table);
            let fragment = guarded(&select, || {
                view_fragment(typed(syntax::parse_query(&select)?, &catalog, None)?)
            })?;
            self.compile(
                &[conjunction(fragment.filter).unwrap_or(lit(true))],
                &table.arrow_schema(),
            )
        };
        self.checks.of(table, || table.declared.checks.values().map(compile).collect())
    }
}
