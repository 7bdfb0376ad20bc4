//! How the lookups in a query's fragments come to know their sides.

use std::collections::BTreeSet;

use arrow::array::ArrayRef;
use datafusion::{
    common::{
        ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Expr, LogicalPlan, Projection, ident, lit, utils::split_conjunction_owned, when,
    },
};

use super::{
    Lookup, Output, PlannedSide, Side, SideName, SideRole, SideVersion, column_name, lookups_in,
    several_matches,
};
use crate::{Fragment, error::carry, pruning::pruned, typing::fold};

/// A side whose plan has yet to become a stage, with only the columns that some fragments read.
pub(crate) struct Unstaged {
    side: PlannedSide,
    kept: Vec<usize>,
}

impl Unstaged {
    pub(crate) fn first_in(fragments: &[Fragment]) -> Option<Self> {
        let calls = lookups_in(fragments.iter().flat_map(Fragment::expressions));
        let lookups = || calls.iter().filter_map(|call| Lookup::of(call)).map(|(lookup, _)| lookup);
        let (first, side) = lookups().find_map(|lookup| match &lookup.side.name {
            SideName::Planned(side) => Some((lookup, side)),
            _ => None,
        })?;
        let mut kept = BTreeSet::from_iter(0..first.keys.max(1));
        for lookup in lookups().filter(|it| it.side == first.side) {
            kept.extend(lookup.output.column());
            let read = Vec::from_iter(lookup.residual.iter().flat_map(Expr::column_refs));
            let is_read = |at: &usize| read.iter().any(|column| column.name == column_name(*at));
            kept.extend((0..first.side.types.len()).filter(is_read));
        }
        Some(Self { side: side.clone(), kept: kept.into_iter().collect() })
    }

    pub(crate) fn role(&self) -> SideRole {
        self.side.role
    }

    pub(crate) fn plan(&self) -> Result<LogicalPlan> {
        let plan = self.side.plan.clone();
        let column =
            |(new, &old)| Expr::from(plan.schema().qualified_field(old)).alias(format!("c{new}"));
        let columns = self.kept.iter().enumerate().map(column).collect();
        pruned(LogicalPlan::Projection(Projection::try_new(columns, plan)?))
    }

    /// Has its lookups wait for a stage, counted from 1.
    pub(crate) fn stage(self, fragments: &mut [Fragment], stage: usize) -> Result<()> {
        let name = SideName::Planned(self.side.clone());
        let renumbered = |node: Expr| {
            let at = self.kept.iter().position(|&old| node == ident(column_name(old)));
            Ok(at.map_or(Transformed::no(node), |at| Transformed::yes(ident(column_name(at)))))
        };
        for expr in fragments.iter_mut().flat_map(Fragment::expressions_mut) {
            replace_lookups(expr, &name, |mut lookup, arguments| {
                let types = self.kept.iter().map(|&at| lookup.side.types[at].clone()).collect();
                lookup.side = Side { name: SideName::Staged(stage), types };
                lookup.residual =
                    lookup.residual.map(|it| it.transform_up(renumbered).data()).transpose()?;
                if let Output::Column(at) | Output::Paired { column: at, .. } = &mut lookup.output {
                    *at = self.kept.partition_point(|kept| kept < at);
                }
                Ok(lookup.call(arguments))
            })?;
        }
        Ok(())
    }
}

fn replace_lookups(
    expr: &mut Expr,
    side: &SideName,
    replace: impl Fn(Lookup, Vec<Expr>) -> Result<Expr>,
) -> Result<()> {
    let replaced = std::mem::take(expr).transform_up(|node| match Lookup::of(&node) {
        Some((lookup, arguments)) if lookup.side.name == *side => {
            replace(lookup.clone(), arguments.to_vec()).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(node)),
    });
    *expr = replaced.data()?;
    Ok(())
}

/// What a planner needs to know of a side's rows.
pub(crate) struct SideFacts {
    pub(crate) version: SideVersion,
    /// Whether two rows have the same keys, if that is known.
    pub(crate) has_duplicates: Option<bool>,
    /// Whether some row's first key is NULL.
    pub(crate) has_null_key: bool,
    /// The values of the first key, if they are few.
    pub(crate) few_keys: Option<ArrayRef>,
}

/// Gives the lookups that wait for a stage their side. Few keys become a list of constants, by
/// which partitions and segments can be skipped.
pub(crate) fn supply(fragment: &mut Fragment, stage: usize, facts: &SideFacts) -> Result<()> {
    let name = SideName::Staged(stage);
    let listed = facts.few_keys.as_ref().map(sorted_constants).transpose()?;
    let is_unique = facts.has_duplicates == Some(false);
    let is_listed = |key: &Expr| {
        let listed = listed.clone()?;
        Some(if listed.is_empty() { lit(false) } else { key.clone().in_list(listed, false) })
    };

    let mut filter = Vec::new();
    for conjunct in std::mem::take(&mut fragment.filter) {
        let Some((lookup, arguments)) =
            Lookup::of(&conjunct).filter(|(it, _)| it.side.name == name)
        else {
            filter.push(conjunct);
            continue;
        };
        let drops_unmatched = matches!(
            lookup.output,
            Output::Exists
                | Output::ExactlyOne
                | Output::In
                | Output::Pairs { keeps_unmatched: false, .. }
        );
        let list = arguments[..lookup.keys].first().filter(|_| drops_unmatched).and_then(is_listed);
        let is_certain = is_unique || matches!(lookup.output, Output::Exists | Output::In);
        let list_decides =
            list.is_some() && lookup.keys == 1 && lookup.residual.is_none() && is_certain;
        filter.extend(list);
        if !list_decides {
            filter.push(conjunct);
        }
    }
    fragment.filter = filter;

    for expr in fragment.expressions_mut() {
        replace_lookups(expr, &name, |mut lookup, arguments| {
            lookup.side.name = SideName::Known(facts.version);
            let unknown = || lit(ScalarValue::Boolean(None));
            Ok(match lookup.output {
                Output::ExactlyOne | Output::AtMostOne
                    if facts.has_duplicates == Some(true) && lookup.residual.is_none() =>
                {
                    return Err(carry(several_matches()));
                }
                Output::AtMostOne | Output::Pairs { keeps_unmatched: true, .. } if is_unique => {
                    lit(true)
                }
                Output::Paired { column, .. } if is_unique => {
                    Lookup { output: Output::Column(column), ..lookup }.call(arguments)
                }
                Output::ExactlyOne | Output::Pairs { .. } if is_unique => {
                    Lookup { output: Output::Exists, ..lookup }.call(arguments)
                }
                Output::In if facts.version.rows == 0 => lit(false),
                Output::In => {
                    let is_null = arguments[0].clone().is_null();
                    let is_found = Lookup { output: Output::Exists, ..lookup }.call(arguments);
                    let is_unknown = if facts.has_null_key { lit(true) } else { fold(is_null) };
                    when(is_found, lit(true)).when(is_unknown, unknown()).otherwise(lit(false))?
                }
                _ => lookup.call(arguments),
            })
        })?;
    }
    let conjuncts =
        std::mem::take(&mut fragment.filter).into_iter().flat_map(split_conjunction_owned);
    fragment.filter = conjuncts.filter(|it| *it != lit(true)).collect();
    Ok(())
}

/// The same values must give the same fragment, in whatever order they came.
fn sorted_constants(values: &ArrayRef) -> Result<Vec<Expr>> {
    let sorted = arrow::compute::sort(values, None)?;
    let constants = (0..sorted.len()).map(|row| ScalarValue::try_from_array(&sorted, row));
    let mut constants = constants.collect::<Result<Vec<_>>>()?;
    constants.retain(|value| !value.is_null());
    constants.dedup();
    Ok(constants.into_iter().map(lit).collect())
}
