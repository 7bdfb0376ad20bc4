//! How a plan depends on the time at which it was made.
//!
//! Typing folds `now()` into constants, so a plan belongs to one moment. But most statements round
//! the time first, as in `date_trunc('hour', now()) - INTERVAL '23 hours'`. Each such expression is
//! a *reading* of the clock, and a plan holds at any time at which all its readings have the same
//! values. Evaluating them takes microseconds, and assumes nothing about calendars or time zones.

use std::{
    ops::ControlFlow,
    sync::{Arc, LazyLock},
};

use arrow::{
    array::{ArrayRef, RecordBatch, TimestampMicrosecondArray},
    datatypes::{DataType, Field, Schema, SchemaRef},
};
use bytes::Bytes;
use datafusion::{
    common::{
        DFSchema, DFSchemaRef,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{EmptyRelation, Expr, ExprSchemable, LogicalPlan, Projection, ident},
    sql::sqlparser::ast,
};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Result, Version, VersionRange, time::SessionZone};

use crate::{
    Weight,
    cost::Cost,
    program::Compiled,
    scalar,
    size::is_fixed,
    syntax::{LABEL, parse_expr, parts_of},
    text::STATEMENT_TIME,
    types::{TIMESTAMP, wall_clock},
    typing, walk_expressions_mut, wire,
};

/// A reading may be made of these. Each has the same value and type for a column as for a constant.
const ARITHMETIC: &str = "+ - * / cast current_date date date_bin date_part date_trunc extract \
    floor localtimestamp now time_bucket timezone to_timestamp";
/// A node evaluates the readings for each query, outside any sandbox.
const MOST_WORK_BYTES: usize = 4 << 10;

/// A reading is an expression over one row with this one column.
static SCHEMA: LazyLock<SchemaRef> =
    LazyLock::new(|| Arc::new(Schema::new(vec![Field::new("now", TIMESTAMP, true)])));
static COLUMNS: LazyLock<DFSchemaRef> =
    LazyLock::new(|| Arc::new(DFSchema::try_from(SCHEMA.clone()).expect("it has one column")));

/// When a statement is asked, in which zone, and under which version of its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Clock {
    /// What `now()` stands for.
    pub(crate) now_micros: i64,
    /// How much later than that `statement_timestamp()` is.
    pub(crate) delay_micros: i64,
    pub(crate) zone: SessionZone,
    /// The zone of a constant instant that has no offset. It is UTC within a view, which must mean
    /// the same instant to all its readers.
    pub(crate) zone_of_constants: SessionZone,
    /// Its fragments may call only the functions that this version has.
    pub(crate) version: Version,
}

impl Clock {
    /// So many microseconds after the start of 1970, in a session with this zone.
    pub fn new(now_micros: i64, zone: SessionZone) -> Self {
        let version = VersionRange::SUPPORTED.newest;
        Self { now_micros, delay_micros: 0, zone, zone_of_constants: zone, version }
    }

    /// The same for a statement that comes so long after its transaction began.
    pub fn delayed(self, delay_micros: i64) -> Self {
        Self { delay_micros, ..self }
    }

    /// Gives each `statement_timestamp()` its value as an argument.
    pub(crate) fn date_statement(self, query: &mut impl crate::WalkMut) {
        let call =
            format!("{STATEMENT_TIME}(now() + INTERVAL '{} microseconds')", self.delay_micros);
        let _ = walk_expressions_mut(query, |expr| {
            if matches!(expr, ast::Expr::Function(it) if parts_of(&it.name).ends_with(&[STATEMENT_TIME.into()]))
            {
                *expr = parse_expr(&call).expect("it is valid");
            }
            ControlFlow::<()>::Continue(())
        });
    }

    /// The same in a cluster whose active version may be an earlier one than this binary's.
    pub fn under(self, version: Version) -> Self {
        Self { version, ..self }
    }

    /// The same in a session with another zone.
    pub(crate) fn in_zone(self, zone: SessionZone) -> Self {
        Self { zone, zone_of_constants: zone, ..self }
    }

    /// The clock by which the query of a view is read. A materialized view is the same in every session.
    pub(crate) fn within_view(self, is_materialized: bool) -> Self {
        let zone = if is_materialized { SessionZone::UTC } else { self.zone };
        Self { zone, zone_of_constants: SessionZone::UTC, ..self }
    }
}

impl From<i64> for Clock {
    fn from(now_micros: i64) -> Self {
        Self::new(now_micros, SessionZone::UTC)
    }
}

/// All the ways in which a statement reads the clock.
#[derive(Clone, Debug, Default)]
pub(crate) struct Readings(Vec<Expr>);

/// Says at which other times a plan holds.
pub(crate) struct Validity {
    planned_micros: i64,
    readings: Compiled,
    /// `None` if they could not be evaluated.
    values: Option<Vec<ArrayRef>>,
}

impl Readings {
    /// Those of a plan that is not yet typed, and of other expressions that went into making it.
    pub(crate) fn of(
        plan: &LogicalPlan,
        others: &[Expr],
        clock: Option<Clock>,
    ) -> datafusion::error::Result<Self> {
        let mut readings = Self::default();
        plan.apply_with_subqueries(|step| {
            step.apply_expressions(|expr| readings.search(expr, clock))
        })?;
        for expr in others {
            readings.search(expr, clock)?;
        }
        Ok(readings)
    }

    pub(crate) fn include(&mut self, others: Self) {
        others.0.into_iter().for_each(|reading| self.add(reading));
    }

    fn add(&mut self, reading: Expr) {
        if !self.0.contains(&reading) {
            self.0.push(reading);
        }
    }

    /// Adds the largest readings within an expression. A bare call of the clock is always one.
    fn search(
        &mut self,
        expr: &Expr,
        clock: Option<Clock>,
    ) -> datafusion::error::Result<TreeNodeRecursion> {
        expr.apply(|node| {
            if !node.exists(|inner| Ok(is_clock(inner)))? {
                return Ok(TreeNodeRecursion::Jump);
            }
            match as_reading(node, clock) {
                Some(reading) => self.add(reading),
                None if is_clock(node) => self.add(ident("now")),
                None => return Ok(TreeNodeRecursion::Continue),
            }
            Ok(TreeNodeRecursion::Jump)
        })?;
        Ok(TreeNodeRecursion::Continue)
    }

    /// For [`Self::decode`]. Readings that would cost too much are replaced by the time itself.
    pub(crate) fn encode(&self) -> Result<Bytes> {
        let is_cheap = !Weight::of_expressions(&self.0).is_heavy()
            && Cost::of(&self.0, &SCHEMA)
                .is_some_and(|it| it.work.of_batch(1, 0) <= MOST_WORK_BYTES);
        match wire::encode_expressions(&self.0, &SCHEMA) {
            Ok(bytes) if is_cheap => Ok(bytes),
            _ => wire::encode_expressions(&[ident("now")], &SCHEMA),
        }
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        wire::decode_expressions(bytes, SCHEMA.clone()).map(Self)
    }

    /// The validity of a plan that has these readings, and was made at this time.
    pub(crate) fn validity(&self, planned_micros: i64) -> Result<Validity> {
        let readings = Compiled::new(&self.0, &COLUMNS)?;
        let values = values_at(&readings, planned_micros);
        Ok(Validity { planned_micros, readings, values })
    }
}

impl Validity {
    /// Whether planning the statement at this time would give the same plan.
    pub(crate) fn includes(&self, now_micros: i64) -> bool {
        now_micros == self.planned_micros
            || self.values.is_some() && self.values == values_at(&self.readings, now_micros)
    }
}

fn values_at(readings: &Compiled, now_micros: i64) -> Option<Vec<ArrayRef>> {
    let now = Arc::new(TimestampMicrosecondArray::from(vec![now_micros]));
    readings.evaluate(&RecordBatch::try_new(SCHEMA.clone(), vec![now]).ok()?).ok()
}

fn is_clock(node: &Expr) -> bool {
    matches!(node, Expr::ScalarFunction(call) if typing::reads_clock(call.name()))
}

/// The expression typed over the column `now`, if it is nothing but arithmetic on the time.
fn as_reading(expr: &Expr, clock: Option<Clock>) -> Option<Expr> {
    let is_arithmetic = |node: &Expr| match node {
        Expr::ScalarFunction(call) => {
            ARITHMETIC.split(' ').chain([LABEL]).any(|name| name == call.name())
        }
        other => {
            matches!(other, Expr::Literal(..) | Expr::Alias(_) | Expr::Cast(_) | Expr::Negative(_))
        }
    };
    if expr.exists(|node| Ok(!is_arithmetic(node))).ok()? {
        return None;
    }
    let over_column = expr.clone().transform_up(|node| {
        let Expr::ScalarFunction(call) = &node else { return Ok(Transformed::no(node)) };
        Ok(Transformed::yes(match call.name() {
            "now" => ident("now"),
            "localtimestamp" => scalar::cast(ident("now"), &wall_clock())?,
            "current_date" => scalar::cast(ident("now"), &DataType::Date32)?,
            _ => node,
        }))
    });
    let row = EmptyRelation { produce_one_row: true, schema: COLUMNS.clone() };
    let row = Arc::new(LogicalPlan::EmptyRelation(row));
    let select = Projection::try_new(vec![over_column.data().ok()?.alias("reading")], row).ok()?;
    let typed = typing::typed(LogicalPlan::Projection(select), clock).ok()?;
    let reading = typed.expressions().pop()?.unalias();
    // A constant text takes the type of whatever it meets, and a computed one does not.
    let is_computed_text =
        |node: &Expr| Ok(node.as_literal().is_none() && !is_fixed(&node.get_type(&**COLUMNS)?));
    (!reading.exists(is_computed_text).ok()?).then_some(reading)
}
