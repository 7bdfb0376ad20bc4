//! The values that a statement gives to columns: where they come from, and how they take those columns' types.

mod constants;
mod repeated;
mod uncommitted;

use std::collections::BTreeSet;

use arrow::{
    array::{ArrayRef, RecordBatch},
    datatypes::DataType,
};
use bytes::Bytes;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, Expr, SetExpr},
};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Catalog, Column, ColumnDefault, Error, Reason, Table, time::SessionZone};

pub(crate) use self::uncommitted::{is_own_rows, with_slots_for_own_rows, with_uncommitted};
pub use self::{
    repeated::RepeatedInsert,
    uncommitted::{decode_rows, encode_rows},
};
use crate::{
    Clock, OutputColumn, Planner, Query, Select,
    ddl::column_position,
    declare::rules::{default_sql, type_in_casts},
    error::{bad_sql, bad_sql_for, carry},
    error_of,
    sandboxed::{read_batch, write_batch},
    scalar,
    syntax::{self, parts_of},
    type_name,
    types::holds,
    write::named_rows,
};

/// Rows of values for some of a table's columns.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Values {
    /// The columns, in the order of the values. A query may give more values, which stay as they are.
    columns: Vec<Column>,
    /// The query that gives them, unless they are constants. Its rows must go through [`Values::assign`].
    pub select: Option<Select>,
    /// The constants, as Arrow IPC if they are from a sandbox, and otherwise as they are.
    encoded: Bytes,
    #[serde(skip)]
    rows: Option<RecordBatch>,
}

impl Values {
    /// Those of a query whose columns have been checked for their number.
    pub(crate) fn of_query(
        planner: &Planner,
        mut select: String,
        mut query: Query,
        (table, columns): (&Table, Vec<Column>),
        catalog: &Catalog,
        clock: Clock,
    ) -> Result<Self> {
        for (given, column) in query.columns.iter().zip(&columns) {
            check_assignable(&given.data_type, column)?;
        }
        if let Some(converted) =
            with_typed_conversions(&select, &query.columns, table, &columns, clock.zone)
        {
            query = planner.select(syntax::parse_query(&converted)?, catalog, clock)?;
            select = converted;
        }
        Ok(Self::of_select(Select { query: Some(query.into()), ..select.into() }, columns))
    }

    pub(crate) fn of_select(select: Select, columns: Vec<Column>) -> Self {
        Self { columns, select: Some(select), ..Self::default() }
    }

    /// Those that were written in the statement, with the names and types of their columns.
    pub fn constants(&self) -> tallyfold_model::Result<RecordBatch> {
        self.rows.clone().map_or_else(|| read_batch(self.encoded.clone()), Ok)
    }

    /// Gives some rows of its query the names and types of their columns.
    pub fn assign(&self, rows: &RecordBatch) -> tallyfold_model::Result<RecordBatch> {
        named(&self.columns, self.converted(rows)?)
    }

    pub(crate) fn converted(&self, rows: &RecordBatch) -> tallyfold_model::Result<Vec<ArrayRef>> {
        let convert = |(values, column): (&ArrayRef, &Column)| {
            let converted = converted(values, &column.column_type.arrow());
            converted.map_err(|error| error_of(error).at(format_args!("column {:?}", column.name)))
        };
        let arrays = rows.columns().iter().zip(&self.columns).map(convert);
        arrays.chain(rows.columns()[self.columns.len()..].iter().cloned().map(Ok)).collect()
    }
}

/// The positions of the columns that an `INSERT` fills, and its values for them.
pub(crate) fn plan(
    planner: &Planner,
    insert: ast::Insert,
    table: &Table,
    catalog: &Catalog,
    clock: Clock,
) -> Result<(Vec<usize>, Values)> {
    let (columns, query) = parts(insert, table)?;
    let values = plan_values(planner, table, columns, query, catalog, clock)?;
    let positions = values.columns.iter().map(|it| column_position(&table.spec, &it.name));
    Ok((positions.collect::<Result<_>>()?, values))
}

fn plan_values(
    planner: &Planner,
    table: &Table,
    mut columns: Targets,
    mut query: Box<ast::Query>,
    catalog: &Catalog,
    clock: Clock,
) -> Result<Values> {
    if let Some(mut rows) = plain_values(&mut query) {
        let width = rows[0].len();
        if rows.iter().any(|row| row.len() != width) {
            return Err(bad_sql("all rows of \"VALUES\" must have the same length"));
        }
        columns.fit(width)?;
        let cells = rows.iter_mut().flat_map(|row| row.iter_mut().zip(&columns.list));
        for (cell, column) in cells.filter(|(cell, _)| is_default(cell)) {
            *cell = default_of(table, &column.name)?;
        }
        // Only the planner tells wall-clock times from instants.
        if !columns.list.iter().any(|column| holds_wall_clock(table, column))
            && let Some(arrays) = constants::evaluate(&rows, &columns.list, clock.zone)?
        {
            let rows =
                named(&columns.list, arrays).and_then(|it| write_batch(&it)).map_err(carry)?;
            return Ok(Values { columns: columns.list, encoded: rows.into(), ..Values::default() });
        }
        cast_cells(rows, table, &columns.list)?;
    }

    let select = syntax::sql_of(&query);
    // Any sandbox must be able to make the plan again from its text, but only the statement can place an error.
    let planned = syntax::parse_query(&select).and_then(|it| planner.select(it, catalog, clock));
    let query = planned.or_else(|error| planner.select(query, catalog, clock).and(Err(error)))?;
    columns.fit(query.columns.len())?;
    Values::of_query(planner, select, query, (table, columns.list), catalog, clock)
}

/// Has the query make the conversions that depend on what only typing knows: whether a double stands for a
/// numeric, and whether a time has an offset. [`Values::assign`] makes the others, and names a bad column.
fn with_typed_conversions(
    select: &str,
    given: &[OutputColumn],
    table: &Table,
    columns: &[Column],
    zone: SessionZone,
) -> Option<String> {
    let names = Vec::from_iter((0..given.len()).map(|at| format!("c{at}")));
    let value = |((name, given), column): ((&String, &OutputColumn), &Column)| match (
        &given.data_type,
        column.column_type.arrow(),
    ) {
        (DataType::Float64, to) if to.is_integer() => format!("round({name})"),
        (DataType::Float64, DataType::Decimal128(_, scale)) => {
            format!("{name}::numeric(38, {scale})")
        }
        (from, DataType::Utf8) if holds(from, DataType::is_temporal) => format!("{name}::text"),
        _ if holds_wall_clock(table, column) => format!("{name}::timestamp"),
        (_, DataType::Timestamp(..)) if zone != SessionZone::UTC => format!("{name}::timestamptz"),
        (_, DataType::Date32) if zone != SessionZone::UTC => format!("{name}::date"),
        _ => name.clone(),
    };
    let values = names.iter().zip(given).zip(columns).map(value);
    let values = Vec::from_iter(values.chain(names[columns.len()..].iter().cloned()));
    let (values, names) = (values.join(", "), names.join(", "));
    (values != names).then(|| format!("SELECT {values} FROM ({select}) AS given ({names})"))
}

fn holds_wall_clock(Table { spec, .. }: &Table, column: &Column) -> bool {
    let mut declared = spec.declared.columns.iter();
    declared.any(|(&at, rules)| rules.is_wall_clock && spec.columns[at].name == column.name)
}

/// The query of an `INSERT`, in which each parameter that is a whole value is cast to its column's type.
pub(crate) fn query_with_typed_parameters(
    insert: ast::Insert,
    table: &Table,
) -> Result<Box<ast::Query>> {
    let (columns, mut query) = parts(insert, table)?;
    let rows = match &mut *query.body {
        SetExpr::Values(values) => {
            values.rows.iter_mut().map(|row| row.iter_mut().map(Some).collect()).collect()
        }
        SetExpr::Select(select) => {
            vec![Vec::from_iter(select.projection.iter_mut().map(|item| match item {
                ast::SelectItem::UnnamedExpr(expr)
                | ast::SelectItem::ExprWithAlias { expr, .. } => Some(expr),
                _ => None,
            }))]
        }
        _ => Vec::new(),
    };
    for row in rows {
        for (cell, column) in row.into_iter().map_while(|cell| cell).zip(&columns.list) {
            type_parameter(cell, table, column)?;
        }
    }
    Ok(query)
}

/// Casts a value to its column's type, if it is a parameter.
pub(crate) fn type_parameter(value: &mut Expr, table: &Table, column: &Column) -> Result<()> {
    if matches!(value, Expr::Value(it) if matches!(it.value, ast::Value::Placeholder(_))) {
        cast(value, &sql_type(table, column)?);
    }
    Ok(())
}

/// The columns that an `INSERT` fills.
pub(crate) struct Targets {
    pub list: Vec<Column>,
    are_listed: bool,
}

impl Targets {
    pub fn of(table: &Table, names: &[String]) -> Result<Self> {
        Ok(Self {
            list: listed_columns(table, names).map_err(carry)?,
            are_listed: !names.is_empty(),
        })
    }

    /// Without a list, the values fill the table's first columns.
    pub fn fit(&mut self, values: usize) -> Result<()> {
        if values > self.list.len() {
            return Err(bad_sql("\"INSERT\" has more values than columns"));
        }
        if values < self.list.len() && self.are_listed {
            return Err(bad_sql("\"INSERT\" has more columns than values"));
        }
        self.list.truncate(values);
        Ok(())
    }
}

fn parts(insert: ast::Insert, table: &Table) -> Result<(Targets, Box<ast::Query>)> {
    let names = Vec::from_iter(insert.columns.iter().map(|name| parts_of(name).join(".")));
    let query = insert.source.map_or_else(|| syntax::parse_query("VALUES (DEFAULT)"), Ok)?;
    Ok((Targets::of(table, &names)?, query))
}

/// The columns that an `INSERT` or a `COPY` lists, or all of them if it lists none.
pub fn listed_columns(table: &Table, names: &[String]) -> tallyfold_model::Result<Vec<Column>> {
    if names.is_empty() {
        return Ok(table.spec.shown().into_iter().map(|(_, column)| column.clone()).collect());
    }
    let mut seen = BTreeSet::new();
    let find = |name: &String| match column_position(&table.spec, name)? {
        at if seen.insert(at) => Ok(table.spec.columns[at].clone()),
        _ => Err(bad_sql(format!("the column \"{name}\" is given twice"))),
    };
    names.iter().map(find).collect::<Result<_>>().map_err(error_of)
}

/// The rows of a query that is `VALUES` and nothing else.
fn plain_values(query: &mut ast::Query) -> Option<Vec<&mut Vec<Expr>>> {
    let is_plain =
        query.order_by.is_none() && query.limit_clause.is_none() && query.fetch.is_none();
    match &mut *query.body {
        SetExpr::Values(values) if is_plain && !values.rows.is_empty() => {
            Some(values.rows.iter_mut().map(|row| &mut **row).collect())
        }
        _ => None,
    }
}

/// What `DEFAULT` stands for in the column with this name.
pub(crate) fn default_of(table: &Table, name: &str) -> Result<Expr> {
    let at = column_position(&table.spec, name)?;
    match table.spec.rules(at).default {
        // The gateway numbers the rows that have NULL in a serial column.
        None | Some(ColumnDefault::Serial) => Ok(Expr::value(ast::Value::Null)),
        Some(_) => syntax::parse_expr(&default_sql(&table.spec, at)),
    }
}

pub(crate) fn is_default(cell: &Expr) -> bool {
    matches!(cell, Expr::Identifier(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default"))
}

/// In `INSERT` each value takes the type of its column, and not one that all the rows have in common.
fn cast_cells(rows: Vec<&mut Vec<Expr>>, table: &Table, columns: &[Column]) -> Result<()> {
    let types = columns.iter().map(|it| sql_type(table, it)).collect::<Result<Vec<_>>>()?;
    for row in rows {
        row.iter_mut().zip(&types).for_each(|(cell, to)| cast(cell, to));
    }
    Ok(())
}

fn cast(cell: &mut Expr, to: &ast::DataType) {
    let expr = Box::new(std::mem::replace(cell, Expr::value(ast::Value::Null)));
    let kind = ast::CastKind::Cast;
    *cell = Expr::Cast { kind, expr, data_type: to.clone(), array: false, format: None };
}

fn sql_type(table: &Table, column: &Column) -> Result<ast::DataType> {
    let name = type_in_casts(&table.spec, column_position(&table.spec, &column.name)?);
    match syntax::parse_expr(&format!("NULL::{name}"))? {
        Expr::Cast { data_type, .. } => Ok(data_type),
        _ => Err(carry(Error::met_a_bug())),
    }
}

/// PostgreSQL's assignment casts, and text to any type, since a quoted constant has become text by now.
pub(crate) fn check_assignable(from: &DataType, column: &Column) -> Result<()> {
    let to = column.column_type.arrow();
    let is_time = |of: &DataType| matches!(of, DataType::Date32 | DataType::Timestamp(..));
    let is_assignable = matches!(from, DataType::Null | DataType::Utf8)
        || *from == to
        || to == DataType::Utf8
        || from.is_numeric() && to.is_numeric()
        || is_time(from) && is_time(&to);
    is_assignable.then_some(()).ok_or_else(|| {
        let Column { name, column_type, .. } = column;
        bad_sql_for(
            Reason::TypeMismatch,
            format!("\"{name}\" has the type {column_type}, but its value is {}", type_name(from)),
        )
    })
}

/// Unlike a cast, this keeps the sign of a zero.
fn converted(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    Ok(if values.data_type() == to { values.clone() } else { scalar::convert(values, to)? })
}

fn named(columns: &[Column], arrays: Vec<ArrayRef>) -> tallyfold_model::Result<RecordBatch> {
    named_rows(columns.iter().map(|it| it.name.clone()), arrays)
}
