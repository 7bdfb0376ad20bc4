//! The part of a query that runs where the rows are.

use std::{collections::BTreeSet, fmt, sync::Arc};

use arrow::{
    compute::SortOptions,
    datatypes::{DataType, Field, Schema, SchemaRef},
};
use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{Expr, ExprSchemable, lit},
};
use tallyfold_model::{Code, Error, Result, Table, TableId, Version, without_seed};
use tallyfold_summary::Statistic;

use crate::{
    GroupPushdown, RowStream, error_of, listed::Listed, lookup::Lookup, type_name, typing::Typer,
};

/// One pass over one table. Its expressions read the table's columns by their bare names, are
/// fully typed, and depend on nothing else.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fragment {
    /// The table.
    pub table: TableId,
    /// A row counts if all of these are true of it.
    pub filter: Vec<Expr>,
    /// What is made of those rows.
    pub shape: Shape,
    /// Which groups are needed. More may be given. It is open unless there are keys.
    pub pushdown: GroupPushdown,
    /// If there are any, each row counts in one group of each, and the first key is the set's position here.
    pub grouping_sets: Vec<GroupingSet>,
}

/// One of several ways in which a fragment groups its rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct GroupingSet {
    /// The positions of the keys that it does not group by. They are NULL in its groups.
    pub left_out: BTreeSet<usize>,
}

/// What a fragment yields.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Shape {
    /// A row for each group, in any order: its keys, then its finished measures.
    Groups {
        /// What the rows are grouped by. With none there is one group, even of no rows.
        keys: Vec<Expr>,
        /// What is asked of each group. There may be none.
        measures: Vec<Measure>,
    },
    /// Plain rows. More than `limit` may be given, in any order, as long as the first are there.
    /// But if they are streamed, they are in `order`.
    Rows {
        /// What each row holds.
        columns: Vec<Expr>,
        /// Positions in `columns` that decide which rows are the first.
        order: Vec<(usize, SortOptions)>,
        /// How many are needed, counting those that `OFFSET` skips.
        limit: usize,
    },
    /// Any number of rows, which are streamed.
    Stream(Box<RowStream>),
}

/// A statistic of an expression.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Measure {
    /// The statistic.
    pub statistic: Statistic,
    /// Its argument: `true` for `count(*)`, and NULL where a `FILTER` leaves the row out.
    pub argument: Expr,
}

impl Fragment {
    /// A fragment that yields all its groups or rows, and has no grouping sets.
    pub fn new(table: TableId, filter: Vec<Expr>, shape: Shape) -> Self {
        Self { table, filter, shape, pushdown: GroupPushdown::default(), grouping_sets: Vec::new() }
    }

    /// The name of a column of the rows that it yields.
    pub(crate) fn column_name(at: usize) -> String {
        format!("c{at}")
    }

    /// One that counts the rows which pass a filter.
    pub fn count(table: TableId, filter: Vec<Expr>) -> Self {
        let measures = vec![Measure { statistic: Statistic::Count, argument: lit(true) }];
        Self::new(table, filter, Shape::Groups { keys: Vec::new(), measures })
    }

    /// The shape of the rows that it yields.
    pub fn output_schema(&self, table: &Table) -> Result<SchemaRef> {
        let rows = DFSchema::try_from(table.spec.arrow_schema()).map_err(error_of)?;
        let type_of = |expr: &Expr| expr.get_type(&rows).map_err(error_of);
        let types: Result<Vec<DataType>> = match &self.shape {
            Shape::Groups { keys, measures } => {
                let finished = |m: &Measure| m.statistic.result_type(&type_of(&m.argument)?);
                keys.iter().map(type_of).chain(measures.iter().map(finished)).collect()
            }
            Shape::Rows { columns, .. } => columns.iter().map(type_of).collect(),
            Shape::Stream(stream) => stream.output_types(rows.as_arrow()),
        };
        let field = |(at, data_type)| Field::new(Self::column_name(at), data_type, true);
        Ok(Arc::new(Schema::new(types?.into_iter().enumerate().map(field).collect::<Vec<_>>())))
    }

    /// All of its expressions, with those of its pushdown.
    pub(crate) fn expressions(&self) -> impl Iterator<Item = &Expr> {
        let shaped: Vec<_> = match &self.shape {
            Shape::Groups { keys, measures } => {
                keys.iter().chain(measures.iter().map(|measure| &measure.argument)).collect()
            }
            Shape::Rows { columns, .. } => columns.iter().collect(),
            Shape::Stream(stream) => stream.expressions().collect(),
        };
        let order = self.pushdown.order.iter().map(|(value, _)| value);
        self.filter.iter().chain(shaped).chain(&self.pushdown.having).chain(order)
    }

    pub(crate) fn expressions_mut(&mut self) -> Vec<&mut Expr> {
        let shaped: Vec<_> = match &mut self.shape {
            Shape::Groups { keys, measures } => {
                keys.iter_mut().chain(measures.iter_mut().map(|m| &mut m.argument)).collect()
            }
            Shape::Rows { columns, .. } => columns.iter_mut().collect(),
            Shape::Stream(stream) => stream.expressions_mut().collect(),
        };
        self.filter.iter_mut().chain(shaped).collect()
    }

    /// Fails if it computes something that a node of the cluster's version may not know.
    pub(crate) fn require_known_to(&self, version: Version) -> Result<()> {
        if version >= Version::V13 {
            return Ok(());
        }
        let is_new = |node: &Expr| Ok(crate::scalar::is_since_version_13(node));
        match self.expressions().any(|it| it.exists(is_new).unwrap_or(true)) {
            true => Err(Error::new(
                Code::Unsupported,
                "this function of a table's rows needs `tallyfold cluster finalize`",
            )),
            false => Ok(()),
        }
    }

    /// Gives it the calls that a node of the cluster's version derives from the same text.
    pub fn keep_to(&mut self, version: Version) {
        if version >= Version::V13 {
            return;
        }
        self.expressions_mut().into_iter().for_each(keep_calls_to_version_12);
        let GroupPushdown { having, order, .. } = &mut self.pushdown;
        let order = order.iter_mut().map(|(value, _)| value);
        order.chain(having).for_each(keep_calls_to_version_12);
    }
}

fn keep_calls_to_version_12(value: &mut Expr) {
    let replace = |node: Expr| {
        if let Expr::ScalarFunction(call) = &node
            && call.name() == "exact product"
        {
            return Ok(Transformed::yes(crate::scalar::call("product_as", call.args.clone())));
        }
        let Some((lookup @ Lookup { residual: Some(_), .. }, arguments)) = Lookup::of(&node) else {
            return Ok(Transformed::no(node));
        };
        let mut lookup = lookup.clone();
        lookup.residual.iter_mut().for_each(keep_calls_to_version_12);
        Ok(Transformed::yes(lookup.call(arguments.into())))
    };
    *value = std::mem::take(value).transform_up(replace).expect("no replacement fails").data;
}

/// An expression over a table's rows as a key, under which values that SQL calls equal are equal.
pub fn as_key(value: &Expr, table: &Table) -> Result<Expr> {
    let rows = DFSchema::try_from(table.spec.arrow_schema()).map_err(error_of)?;
    Typer::of(&rows).comparable(value.clone()).map_err(error_of)
}

/// Reads much like the SQL that it came from, for `EXPLAIN`.
impl fmt::Display for Fragment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list =
            |exprs: &[Expr], between| exprs.iter().map(written).collect::<Vec<_>>().join(between);
        match &self.shape {
            Shape::Groups { keys, measures } => {
                let measure =
                    |m: &Measure| format!("{:?} of {}", m.statistic, written(&m.argument));
                write!(f, "[{}]", measures.iter().map(measure).collect::<Vec<_>>().join(", "))?;
                let set = |set: &GroupingSet| {
                    let kept = (1..keys.len()).filter(|at| !set.left_out.contains(at));
                    format!("({})", list(&Vec::from_iter(kept.map(|at| keys[at].clone())), ", "))
                };
                if !self.grouping_sets.is_empty() {
                    let sets = Vec::from_iter(self.grouping_sets.iter().map(set));
                    write!(f, " by the sets {}", sets.join(", "))?;
                } else if !keys.is_empty() {
                    write!(f, " by {}", list(keys, ", "))?;
                }
            }
            Shape::Rows { columns, order, limit } => {
                write!(f, "{limit} rows of [{}]", list(columns, ", "))?;
                for (rank, &(at, options)) in order.iter().enumerate() {
                    let lead = if rank == 0 { " first by" } else { "," };
                    write!(f, "{lead} {} {options}", written(&columns[at]))?;
                }
            }
            Shape::Stream(stream) => write!(f, "{stream}")?,
        }
        if !self.filter.is_empty() {
            write!(f, " where {}", list(&self.filter, " AND "))?;
        }
        if let Some(having) = &self.pushdown.having {
            write!(f, " having {}", written(having))?;
        }
        if let Some(limit) = self.pushdown.limit {
            write!(f, ", the first {limit}")?;
        }
        for (rank, (value, options)) in self.pushdown.order.iter().enumerate() {
            write!(f, "{} {} {options}", if rank == 0 { " by" } else { "," }, written(value))?;
        }
        Ok(())
    }
}

/// Replaces constants and operators by columns named as SQL would write them, and prints that.
pub(crate) fn written(expr: &Expr) -> String {
    let named = expr.clone().transform_up(|node| {
        let text = match &node {
            Expr::Literal(value, _) if value.is_null() => type_name(&value.data_type()),
            Expr::Literal(value, _) => {
                let texts = value
                    .to_array()
                    .and_then(|one| Ok(crate::scalar::convert(&one, &DataType::Utf8)?))?;
                let text = arrow::util::display::array_value_to_string(&texts, 0)?;
                let is_bare =
                    value.data_type().is_numeric() || value.data_type() == DataType::Boolean;
                if is_bare { text } else { format!("'{text}'") }
            }
            Expr::Column(it) if without_seed(&it.name) != it.name => without_seed(&it.name).into(),
            _ if let Some((listed, values)) = Listed::of(&node) => listed.written(values),
            _ if let Some((lookup, arguments)) = Lookup::of(&node) => lookup.written(arguments),
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                ("cast", [value, to]) => format!("{value}::{to}"),
                // Whoever knows the seed can choose values that spoil the estimate.
                (crate::scalar::SEEDED_HASH, [value, _]) => value.to_string(),
                ("extract", [value, unit]) => format!("extract({unit} FROM {value})"),
                (op @ ("+" | "-" | "*" | "/" | "%" | "||"), [left, right]) => {
                    format!("({left} {op} {right})")
                }
                _ => return Ok(Transformed::no(node)),
            },
            _ => return Ok(Transformed::no(node)),
        };
        Ok(Transformed::yes(datafusion::prelude::ident(text)))
    });
    named.map_or_else(|_| expr.to_string(), |named| named.data.to_string())
}
