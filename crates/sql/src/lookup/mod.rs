//! A broadcast join as a scalar expression: `lookup(keys…)` is a column of the row that matches.
//!
//! Since a joined column is only an expression of the large table's row, all that works for
//! expressions works for joins. A scan evaluates it once for each series, a rollup serves it from
//! its keys, and a cached partial takes deltas for as long as the small side stays the same.
//!
//! A lookup names its side in three ways, one after the other:
//!
//! 1. by its plan, when `joins` has made it;
//! 2. by the stage of the query that answers that plan, when `cut` has [staged](stages) it;
//! 3. by a hash of its rows, when the gateway has them. Only this form travels, and each node
//!    finds the rows in its [`SideStore`].

mod builder;
mod column;
mod distinct;
mod index;
mod pairs;
mod probe;
mod ranges;
mod side;
pub(crate) mod stages;
mod store;

use std::{
    hash::{Hash, Hasher},
    sync::{Arc, LazyLock},
};

use arrow::{
    datatypes::{DataType, Field, Schema},
    error::ArrowError,
};
use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{
        ColumnarValue, Expr, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
        Volatility,
    },
};
use tallyfold_model::{Code, Error, Reason};

pub(crate) use self::column::MOST_TAKEN_BYTES;
pub use self::{
    builder::SideBuilder,
    pairs::{HashJoins, split_at_pairs},
    side::{SideVersion, SmallSide},
    store::{SidePool, SideStore},
};
pub(crate) use self::{pairs::makes_pairs, probe::Probes};
use crate::{Fragment, Shape, error_of, scalar, types::canonical};

/// The error of a lookup that meets a row with more than one match. For a join, the gateway takes
/// it as the sign to join in another way, so a client hears it only of a subquery.
pub(crate) fn several_matches() -> Error {
    Error::new(Code::BadValue, "a subquery that stands for a value has several rows for some row")
        .because(Reason::SeveralMatches)
}

fn failed(error: ArrowError) -> Error {
    error_of(error.into())
}

/// The function that a joined column is a call of.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Lookup {
    pub(crate) side: Side,
    /// So many of its first arguments must equal the side's first columns. NULL equals nothing.
    pub(crate) keys: usize,
    /// What else a match must meet. It reads [`argument_name`]s and [`column_name`]s.
    pub(crate) residual: Option<Expr>,
    pub(crate) output: Output,
}

/// What a lookup gives for a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub(crate) enum Output {
    /// Whether it has a match.
    Exists,
    /// The same, but NULL where SQL's `IN` is. It is spelled out once the side is known.
    In,
    /// Whether it has a match, as an inner join asks. This and the next two fail on several.
    ExactlyOne,
    /// True, as a left join asks.
    AtMostOne,
    /// This column of its match, or NULL.
    Column(usize),
    /// As a conjunct, it makes a [pair](pairs) of the row with each of its matches. Such joins are numbered.
    Pairs { join: usize, keeps_unmatched: bool },
    /// This column of the match that that join has paired it with.
    Paired { join: usize, column: usize },
}

impl Output {
    /// The side's column that it gives, if any.
    pub(crate) fn column(self) -> Option<usize> {
        match self {
            Self::Column(column) | Self::Paired { column, .. } => Some(column),
            _ => None,
        }
    }

    /// The number of its join, if that makes pairs.
    pub(crate) fn join(self) -> Option<usize> {
        match self {
            Self::Pairs { join, .. } | Self::Paired { join, .. } => Some(join),
            _ => None,
        }
    }
}

/// The small side of a lookup.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Side {
    pub(crate) name: SideName,
    pub(crate) types: Arc<[DataType]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum SideName {
    Planned(PlannedSide),
    /// The position of the stage, counted from 1.
    Staged(usize),
    Known(SideVersion),
}

/// It is told from others by its number alone.
#[derive(Clone, Debug)]
pub(crate) struct PlannedSide {
    number: usize,
    plan: Arc<LogicalPlan>,
    role: SideRole,
}

/// What a stage's rows are for, if they are a side.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct SideRole {
    /// How many of their columns are keys.
    pub(crate) keys: usize,
    /// Whether they are too many to be read by the gateway, if that can be helped.
    pub(crate) stays_on_workers: bool,
}

impl PartialEq for PlannedSide {
    fn eq(&self, other: &Self) -> bool {
        self.number == other.number
    }
}

impl Eq for PlannedSide {}

impl Hash for PlannedSide {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.number.hash(state);
    }
}

impl Side {
    pub(crate) fn planned(number: usize, plan: LogicalPlan, role: SideRole) -> Self {
        let types =
            plan.schema().fields().iter().map(|field| canonical(field.data_type())).collect();
        Self { name: SideName::Planned(PlannedSide { number, plan: Arc::new(plan), role }), types }
    }
}

pub(crate) fn argument_name(at: usize) -> String {
    format!("\0argument {at}")
}

pub(crate) fn column_name(at: usize) -> String {
    format!("\0column {at}")
}

impl Lookup {
    /// The lookup that an expression is, and its arguments.
    pub(crate) fn of(expr: &Expr) -> Option<(&Self, &[Expr])> {
        let Expr::ScalarFunction(call) = expr else { return None };
        Some((call.func.inner().downcast_ref()?, &call.args))
    }

    pub(crate) fn call(self, arguments: Vec<Expr>) -> Expr {
        ScalarUDF::from(self).call(arguments)
    }

    pub(crate) fn result_type(&self) -> DataType {
        self.output.column().map_or(DataType::Boolean, |at| self.side.types[at].clone())
    }

    /// All that its residual may read: the arguments, and then the side's columns.
    pub(crate) fn pair_schema(&self, arguments: &[DataType]) -> Schema {
        let fields = |name: fn(usize) -> String, types: &[DataType]| {
            Vec::from_iter(
                types.iter().enumerate().map(|(at, it)| Field::new(name(at), it.clone(), true)),
            )
        };
        Schema::new(
            [fields(argument_name, arguments), fields(column_name, &self.side.types)].concat(),
        )
    }

    /// How `EXPLAIN` writes a call.
    pub(crate) fn written(&self, arguments: &[Expr]) -> String {
        let arguments = Vec::from_iter(arguments.iter().map(Expr::to_string)).join(", ");
        match self.output {
            Output::Column(at) => format!("lookup({arguments}).c{at}"),
            Output::Pairs { .. } => format!("each_match({arguments})"),
            Output::Paired { column, .. } => format!("each_match({arguments}).c{column}"),
            _ => format!("matches({arguments})"),
        }
    }
}

impl ScalarUDFImpl for Lookup {
    fn name(&self) -> &str {
        "lookup"
    }

    fn signature(&self) -> &Signature {
        // What is read of a pair does not follow from the row, so no rollup of the rows can give it.
        static OF_PAIRS: LazyLock<Signature> = LazyLock::new(|| Signature {
            volatility: Volatility::Volatile,
            ..scalar::ANY_ARGUMENTS.clone()
        });
        if self.output.join().is_some() { &OF_PAIRS } else { &scalar::ANY_ARGUMENTS }
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.result_type())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        // Only a program has the small side. A lookup that reads no column may end up at the gateway.
        Err(crate::error::unsupported(
            "this subquery within a subquery's test is not supported; use a join",
        ))
    }
}

/// One place in a fragment that reads a small side.
#[derive(Clone, Debug)]
pub struct SideUse {
    /// The side.
    pub version: SideVersion,
    /// The types of its columns.
    pub types: Arc<[DataType]>,
    /// How many of those are keys.
    pub keys: usize,
    /// What the first key is matched with, if that is known of a row of the table.
    pub first_argument: Option<Expr>,
    /// Whether it is read wherever the fragment's windows run, which for strays is the gateway.
    pub follows_window: bool,
}

/// Each call of a lookup in some expressions.
pub(crate) fn lookups_in<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<&'a Expr> {
    let mut found = Vec::new();
    for expr in exprs {
        let _ = expr.apply(|node| {
            found.extend(Lookup::of(node).map(|_| node));
            Ok(TreeNodeRecursion::Continue)
        });
    }
    found
}

/// Tells the most that some expressions look up for one row, by the sides that are there when it is asked.
pub fn looked_up_bytes(exprs: &[Expr], sides: Arc<SideStore>) -> impl Fn() -> usize + use<> {
    let lookups = lookups_in(exprs).into_iter().filter_map(Lookup::of);
    let columns = Vec::from_iter(lookups.filter_map(|(lookup, _)| {
        match (&lookup.side.name, &lookup.output) {
            (&SideName::Known(version), &Output::Column(column)) => Some((version, column)),
            _ => None,
        }
    }));
    move || {
        let widest = columns.iter().filter_map(|&(version, column)| {
            Some(sides.get(version)?.columns.get(column)?.widest_bytes)
        });
        widest.sum()
    }
}

/// The small sides that a fragment reads.
pub fn sides_of(fragment: &Fragment) -> Vec<SideUse> {
    let uses = |exprs: Vec<&Expr>| {
        let calls = lookups_in(exprs).into_iter().filter_map(Lookup::of);
        Vec::from_iter(calls.filter_map(|(lookup, arguments)| {
            let SideName::Known(version) = lookup.side.name else { return None };
            Some(SideUse {
                version,
                types: lookup.side.types.clone(),
                keys: lookup.keys,
                first_argument: arguments[..lookup.keys].first().cloned(),
                follows_window: false,
            })
        }))
    };
    let Shape::Stream(stream) = &fragment.shape else {
        return uses(fragment.expressions().collect());
    };
    let mut all = uses(fragment.filter.iter().chain(&stream.columns).collect());
    for (at, pass) in stream.passes.iter().enumerate() {
        all.extend(uses(pass.later_expressions().collect()).into_iter().map(|used| {
            let source = used.first_argument.as_ref().and_then(|key| stream.source_of(at, key));
            let first_argument = source.map(|at| stream.columns[at].clone());
            SideUse { first_argument, follows_window: true, ..used }
        }));
    }
    all
}

/// Whether a join in the fragment may yet meet a row with several matches.
pub fn may_match_several(fragment: &Fragment) -> bool {
    let mut calls = lookups_in(&fragment.filter).into_iter().filter_map(Lookup::of);
    calls.any(|(lookup, _)| matches!(lookup.output, Output::ExactlyOne | Output::AtMostOne))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn several_matches_are_known_in_the_layout_of_version_11() {
        let sent = postcard::to_stdvec(&several_matches()).unwrap();
        assert_eq!(postcard::from_bytes::<Error>(&sent).unwrap(), several_matches());
    }
}
