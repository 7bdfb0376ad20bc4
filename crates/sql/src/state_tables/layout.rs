//! The columns of a state table: its view's keys, and then the [stored columns](Statistic::stored_columns)
//! of its aggregates.
//!
//! The catalog has only the view's text, from which each node derives the layout again. Stored rows rest
//! on it, so it must stay the same for the same text. Each column's name says what it holds, and a layout
//! that does not match those names is refused. That of a distinct count also has the view's [seed](TableSpec::sketch_seed).

use std::{sync::Arc, time::Duration};

use arrow::datatypes::DataType;
use datafusion::{
    common::{DFSchema, ScalarValue},
    error::Result,
    logical_expr::{Expr, ExprSchemable, LogicalPlan, ident, lit},
};
use tallyfold_model::{
    Catalog, Column, ColumnType, Error, Expiry, SEEDED, StateSource, Table, TableSpec,
};
use tallyfold_summary::Kind;

use super::{groups::Groups, parse_view};
use crate::{
    Fragment, Measure, Shape, Statistic,
    cut::{inline, position},
    ddl,
    error::{carry, unsupported},
    names::Names,
    scalar,
    syntax::shown_name,
    type_name, typing,
};

const DAY: Duration = Duration::from_secs(86_400);

pub(crate) struct Layout {
    /// The view's table. The expressions read its columns by their present names.
    table: Arc<Table>,
    filter: Vec<Expr>,
    pub(super) keys: Vec<Expr>,
    pub(super) states: Vec<Measure>,
    /// The view's own name for each key that it shows as it is stored.
    key_names: Vec<Option<String>>,
    time_column: usize,
    /// How much later than that column's value the rows of a group may be.
    pub(super) bucket: Duration,
    /// A view from before version 11 has none.
    pub(super) seed: Option<i64>,
}

impl Layout {
    /// That of an existing state table.
    pub(crate) fn of(states: &Table, table: &Table) -> Result<Self> {
        let source = states.state_source().ok_or_else(|| carry(Error::met_a_bug()))?;
        let layout = Self::derive(source, table, states.spec.sketch_seed())?;
        match layout.spec(String::new())?.columns == states.spec.columns {
            true => Ok(layout),
            false => Err(misfit(states)),
        }
    }

    pub(super) fn derive(source: &StateSource, table: &Table, seed: Option<i64>) -> Result<Self> {
        let former = former_table(source, table);
        let catalog =
            Catalog { tables: [(table.id, Arc::new(former.clone()))].into(), ..Catalog::default() };
        let plan =
            Names::new(&catalog, None, None).plan(parse_view(&source.select, Some(source))?)?;
        let (plan, sql_types) = typing::typed_with_kinds(plan, None)?;
        let mut fragment = ddl::view_fragment(plan.clone())?;
        let Shape::Groups { keys, .. } = &fragment.shape else { unreachable!("a view has groups") };
        let key_names = key_names(&plan, &sql_types, keys, &former)?;
        let [before, now] = [&former, table].map(|it| DFSchema::try_from(it.spec.arrow_schema()));
        let (before, now) = (before?, now?);
        for expr in fragment.expressions_mut() {
            *expr = inline(expr, &before, |at| Some(ident(now.field(at).name())))?
                .expect("every column is known");
        }
        let Shape::Groups { keys, measures } = fragment.shape else {
            unreachable!("a view has groups")
        };
        let mut states = Vec::new();
        for Measure { statistic, argument } in &measures {
            for column in stored_columns(statistic, argument, &now, seed)? {
                position(&mut states, column);
            }
        }
        let time = table.spec.time_column_name().ok_or_else(|| {
            unsupported("a view's \"retention\" needs a table with a time_column")
        })?;
        let is_time = |key: &Expr| {
            matches!(key.get_type(&now), Ok(DataType::Timestamp(..) | DataType::Date32))
        };
        let buckets = keys.iter().enumerate().filter(|(_, key)| is_time(key));
        let finest = buckets.filter_map(|(at, key)| Some((bucket_width(key, time)?, at))).min();
        // Without a bucket of time, the states of each step expire by their newest row.
        let (bucket, time_column) = finest.unwrap_or_else(|| {
            let newest = Measure { statistic: Statistic::Max, argument: ident(time) };
            (Duration::ZERO, keys.len() + position(&mut states, newest))
        });
        Ok(Self {
            table: table.clone().into(),
            filter: fragment.filter,
            keys,
            states,
            key_names,
            time_column,
            bucket,
            seed,
        })
    }

    /// The fragment that makes a state table's rows.
    pub(crate) fn fragment(&self) -> Fragment {
        let shape = Shape::Groups { keys: self.keys.clone(), measures: self.states.clone() };
        Fragment::new(self.table.id, self.filter.clone(), shape)
    }

    /// The declaration of a state table, as yet without a retention.
    pub(super) fn spec(&self, name: String) -> Result<TableSpec> {
        let keys = self.key_names.iter().map(|name| name.clone().ok_or(String::from("key")));
        let state = |it: &Measure| match (self.seed, word_for(&it.statistic)) {
            (Some(seed), word) if it.statistic.kind() == Kind::PortableSketch => {
                format!("{word}{SEEDED}{seed}")
            }
            (_, word) => word.into(),
        };
        let names = keys.chain(self.states.iter().map(state).map(Err));
        let schema = self.fragment().output_schema(&self.table).map_err(carry)?;
        let mut columns = Vec::new();
        for ((nth, name), field) in (1..).zip(names).zip(schema.fields()) {
            let column_type = ColumnType::from_arrow(field.data_type()).ok_or_else(|| {
                unsupported(format!(
                    "a view with a \"retention\" cannot keep values of type {}",
                    type_name(field.data_type())
                ))
            })?;
            let name = name.unwrap_or_else(|word| format!("#{nth} {word}"));
            columns.push(Column { name, column_type, nullable: true });
        }
        ddl::check_width(columns.len())?;
        let spec = &self.table.spec;
        let cluster_by = spec
            .cluster_by
            .and_then(|at| self.keys.iter().position(|key| *key == ident(&spec.columns[at].name)));
        Ok(TableSpec {
            time_column: Some(self.time_column),
            cluster_by,
            expiry: Expiry::Row,
            ..TableSpec::plain(name, columns)
        })
    }
}

pub(super) fn misfit(states: &Table) -> datafusion::error::DataFusionError {
    carry(Error::corrupt(format!(
        "the states of the view {:?} do not fit its query",
        states.spec.name
    )))
}

/// A view's table under the names that its first text uses.
pub(super) fn former_table(source: &StateSource, table: &Table) -> Table {
    let former = Table::new(table.id, table.created, TableSpec::clone(&source.first_spec));
    // A loss may change how fills are computed, and a query of the view must find its own expressions here.
    Table { losses: table.losses.clone(), ..former }
}

/// The measures that make the stored columns of a statistic.
pub(super) fn stored_columns(
    statistic: &Statistic,
    argument: &Expr,
    rows: &DFSchema,
    seed: Option<i64>,
) -> Result<Vec<Measure>> {
    let input = argument.get_type(rows)?;
    // Of a bare column's distinct values, partitions would send only how many are theirs alone.
    let argument = match statistic.kind() {
        Kind::DistinctValues => scalar::cast(argument.clone(), &input)?,
        Kind::DistinctSketch if let Some(seed) = seed => {
            let value = typing::Typer::of(rows).comparable(argument.clone())?;
            scalar::call(scalar::SEEDED_HASH, vec![value, lit(seed)])
        }
        _ => argument.clone(),
    };
    let argument = typing::fold(argument);
    let columns = statistic.stored_columns(&input).into_iter();
    Ok(columns.map(|statistic| Measure { statistic, argument: argument.clone() }).collect())
}

fn word_for(column: &Statistic) -> &'static str {
    match column {
        Statistic::Count => "count",
        Statistic::Sum => "sum",
        Statistic::SumOfSquares => "squares",
        Statistic::Min => "min",
        Statistic::Max => "max",
        _ => "state",
    }
}

/// A `DELETE` from the view goes by these names. A wall-clock time or a `NUMERIC` gets none, since a table's
/// column would compare otherwise.
fn key_names(
    view: &LogicalPlan,
    sql_types: &[DataType],
    keys: &[Expr],
    table: &Table,
) -> Result<Vec<Option<String>>> {
    let groups = Groups::of(view, &Catalog::default())?.ok_or_else(|| carry(Error::met_a_bug()))?;
    let mut names = vec![None; keys.len()];
    for (at, (field, sql_type)) in view.schema().fields().iter().zip(sql_types).enumerate() {
        let name = Some(shown_name(field.name()).to_owned());
        if let Some(key) = groups.key_shown_at(at, table)?
            && let Some(key) = keys.iter().position(|it| *it == key)
            && sql_type == field.data_type()
            && !names.contains(&name)
            && !field.name().starts_with('#')
        {
            names[key] = names[key].take().or(name);
        }
    }
    Ok(names)
}

/// If a key rounds the time column down: by how much at most.
fn bucket_width(key: &Expr, time: &str) -> Option<Duration> {
    let call = match key {
        Expr::Column(column) => return (column.name == time).then_some(Duration::ZERO),
        Expr::ScalarFunction(call) => call,
        _ => return None,
    };
    let (rounded, width) = match (call.name(), &call.args[..]) {
        ("cast", [value, _]) | ("timezone" | "instant_in_zone", [_, value]) => (value, DAY),
        ("date_trunc", [unit, value, zone @ ..]) => {
            (value, unit_width(unit)? + DAY * zone.len() as u32)
        }
        ("date_bin", [width, value, ..]) => (value, interval_width(width)?),
        ("calendar_bucket" | "zoned_bucket", [width, value, ..]) => {
            (value, interval_width(width)? + DAY)
        }
        _ => return None,
    };
    Some(bucket_width(rounded, time)? + width)
}

fn unit_width(unit: &Expr) -> Option<Duration> {
    let unit = unit.as_literal()?.try_as_str()??.to_lowercase();
    ddl::duration(&if unit == "quarter" { "3 months".into() } else { format!("1 {unit}") })
}

fn interval_width(width: &Expr) -> Option<Duration> {
    let ScalarValue::IntervalMonthDayNano(Some(width)) = width.as_literal()? else { return None };
    ddl::longest(*width)
}
