//! Makes one fragment of those that group the same rows in several ways.
//!
//! `expand` turns grouping sets into a union with an aggregate for each set, so that no other part of the
//! planner needs to know of them. Once the plan is cut, the branches of a union whose fragments differ
//! only in their keys become one fragment with [`GroupingSet`]s, which reads the table once.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{Case, Expr, LogicalPlan, Union, lit},
    prelude::ident,
};

use crate::{
    Fragment, GroupingSet, Shape,
    cut::{Stage, inline},
    session::{slot, slot_of, slot_source},
    typing::renamed,
};

/// An input of a union that only computes columns from the groups of a fragment.
struct Branch {
    /// The position of its fragment.
    fragment: usize,
    /// The types of the fragment's columns.
    types: Vec<DataType>,
    /// Its own columns, in terms of the fragment's.
    columns: Vec<Expr>,
}

pub(crate) fn share_scans(plan: LogicalPlan, mut fragments: Vec<Fragment>) -> Result<Stage> {
    let count = fragments.len();
    let shared = plan.transform_up_with_subqueries(|step| {
        let LogicalPlan::Union(union) = &step else { return Ok(Transformed::no(step)) };
        let Some(branches) = branches_alike(union, &fragments)? else {
            return Ok(Transformed::no(step));
        };
        fused(&branches, &union.schema, &mut fragments).map(Transformed::yes)
    });
    let plan = shared.data()?;
    if fragments.len() == count {
        Ok(Stage { plan, fragments, side: None })
    } else {
        renumbered(plan, fragments)
    }
}

/// The union's inputs, if they all group the same rows and take the same measures.
fn branches_alike(union: &Union, fragments: &[Fragment]) -> Result<Option<Vec<Branch>>> {
    let branches = union.inputs.iter().map(|input| branch_of(input));
    let Some(branches) = branches.collect::<Result<Option<Vec<_>>>>()? else { return Ok(None) };
    let without_keys = |branch: &Branch| {
        let mut fragment = fragments[branch.fragment].clone();
        let Shape::Groups { keys, .. } = &mut fragment.shape else { return None };
        keys.clear();
        (fragment.pushdown.is_open() && fragment.grouping_sets.is_empty()).then_some(fragment)
    };
    let first = branches.first().and_then(without_keys);
    let are_alike = first.is_some() && branches.iter().all(|branch| without_keys(branch) == first);
    Ok(are_alike.then_some(branches))
}

#[recursive::recursive]
fn branch_of(step: &LogicalPlan) -> Result<Option<Branch>> {
    if let Some(fragment) = slot_of(step) {
        let fields = step.schema().fields();
        let types = fields.iter().map(|field| field.data_type().clone()).collect();
        let columns = fields.iter().map(|field| ident(field.name())).collect();
        return Ok(Some(Branch { fragment, types, columns }));
    }
    let LogicalPlan::Projection(projection) = step else { return Ok(None) };
    if step.apply_subqueries(|_| Ok(TreeNodeRecursion::Stop))? == TreeNodeRecursion::Stop {
        return Ok(None);
    }
    let Some(below) = branch_of(&projection.input)? else { return Ok(None) };
    let known = |at: usize| Some(below.columns[at].clone());
    let columns = projection.expr.iter().map(|expr| inline(expr, projection.input.schema(), known));
    let columns = columns.collect::<Result<Option<Vec<_>>>>()?;
    Ok(columns.map(|columns| Branch { columns, ..below }))
}

/// Adds the fragment that stands for all the branches, and gives the step that takes the union's place.
fn fused(
    branches: &[Branch],
    names: &DFSchema,
    fragments: &mut Vec<Fragment>,
) -> Result<LogicalPlan> {
    let keys_of = |branch: &Branch| match &fragments[branch.fragment].shape {
        Shape::Groups { keys, .. } => keys.clone(),
        _ => unreachable!("only groups are alike"),
    };
    let own_keys = Vec::from_iter(branches.iter().map(keys_of));
    // The first key is the number of the set. It is not searched, since a query may have the key 0 too.
    let mut keys = vec![lit(0i32)];
    let mut types = vec![DataType::Int32];
    let mut places = Vec::new();
    for (branch, own_keys) in branches.iter().zip(&own_keys) {
        let place_of = |(key, data_type): (&Expr, &DataType)| {
            (1..keys.len()).find(|&at| keys[at] == *key).unwrap_or_else(|| {
                keys.push(key.clone());
                types.push(data_type.clone());
                keys.len() - 1
            })
        };
        places.push(Vec::from_iter(own_keys.iter().zip(&branch.types).map(place_of)));
    }
    types.extend_from_slice(&branches[0].types[own_keys[0].len()..]);

    let mut rows_by_set = Vec::new();
    for (branch, places) in branches.iter().zip(&places) {
        let own = DFSchema::try_from(schema_of(&branch.types))?;
        let moved = |at: usize| {
            let place = places.get(at).copied().unwrap_or_else(|| at - places.len() + keys.len());
            Some(ident(Fragment::column_name(place)))
        };
        let columns = branch.columns.iter().map(|column| inline(column, &own, moved));
        let columns = columns.collect::<Result<Option<Vec<_>>>>()?;
        rows_by_set.push(columns.expect("every column is known"));
    }
    let columns =
        (0..names.fields().len()).map(|at| by_set(rows_by_set.iter().map(|row| &row[at])));
    let columns = columns.collect();

    let left_out = |places: &Vec<usize>| GroupingSet {
        left_out: (1..keys.len()).filter(|at| !places.contains(at)).collect(),
    };
    let mut fragment = fragments[branches[0].fragment].clone();
    fragment.grouping_sets = places.iter().map(left_out).collect();
    if let Shape::Groups { keys: own, .. } = &mut fragment.shape {
        *own = keys;
    }
    let groups = slot(fragments.len(), Arc::new(schema_of(&types)))?;
    fragments.push(fragment);
    renamed(columns, Arc::new(groups), names)
}

/// The i-th of some values, in the rows of the i-th set.
fn by_set<'a>(values: impl Iterator<Item = &'a Expr>) -> Expr {
    let mut sets_by_value: Vec<(&Expr, Vec<Expr>)> = Vec::new();
    for (set, value) in (0i32..).map(lit).zip(values) {
        match sets_by_value.iter_mut().find(|(known, _)| *known == value) {
            Some((_, sets)) => sets.push(set),
            None => sets_by_value.push((value, vec![set])),
        }
    }
    let (last, _) = sets_by_value.pop().expect("a union has inputs");
    if sets_by_value.is_empty() {
        return last.clone();
    }
    let branch = |(value, sets): (&Expr, Vec<Expr>)| {
        (ident(Fragment::column_name(0)).in_list(sets, false).into(), value.clone().into())
    };
    let branches = sets_by_value.into_iter().map(branch).collect();
    Expr::Case(Case::new(None, branches, Some(last.clone().into())))
}

fn schema_of(types: &[DataType]) -> Schema {
    let field =
        |(at, it): (usize, &DataType)| Field::new(Fragment::column_name(at), it.clone(), true);
    Schema::new(Vec::from_iter(types.iter().enumerate().map(field)))
}

/// The stage without the fragments that no slot stands for any more.
fn renumbered(plan: LogicalPlan, all: Vec<Fragment>) -> Result<Stage> {
    let mut fragments = Vec::new();
    let renumbered = plan.transform_up_with_subqueries(|mut step| {
        if let (Some(fragment), LogicalPlan::TableScan(scan)) = (slot_of(&step), &mut step) {
            scan.source = slot_source(fragments.len(), scan.source.schema());
            fragments.push(all[fragment].clone());
        }
        Ok(Transformed::yes(step))
    });
    Ok(Stage { plan: renumbered.data()?, fragments, side: None })
}
