//! Gives every expression of a plan PostgreSQL's type, and folds what is constant.
//!
//! This pass stands in for DataFusion's coercion and simplification. It goes once from the leaves
//! to the root. Afterwards every conversion is explicit, an expression is one of the few kinds
//! that `wire` can encode, and two ways to write a condition have become the same tree.

mod compare;
mod expr;

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::{
    common::{
        DFSchema, DFSchemaRef,
        tree_node::{Transformed, TransformedResult},
    },
    error::Result,
    logical_expr::{
        Expr, GroupingSet, Limit, LogicalPlan, Projection, Union, Values,
        expr_rewriter::NamePreserver,
        utils::{grouping_set_to_exprlist, merge_schema},
    },
};
pub(crate) use expr::{Typer, check_repeats, check_size, compile, fold};

use crate::error::{bad_sql, unsupported};

/// Each grouping set reads the table once.
const MOST_SETS: usize = 32;

/// The plan with its expressions typed. Without a time of asking, `now()` is an error.
pub(crate) fn typed(plan: LogicalPlan, now_micros: Option<i64>) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| typed_node(node, now_micros).map(Transformed::yes))
        .data()
}

fn typed_node(mut node: LogicalPlan, now_micros: Option<i64>) -> Result<LogicalPlan> {
    match &mut node {
        LogicalPlan::Aggregate(aggregate) => {
            aggregate.group_expr = listed_keys(&aggregate.group_expr)?;
        }
        // These casts are DataFusion's idea of the columns' types. The query's own are calls.
        LogicalPlan::Values(values) => {
            for value in values.values.iter_mut().flatten() {
                if let Expr::Cast(cast) = value {
                    *value = (*cast.expr).clone();
                }
            }
        }
        _ => {}
    }
    let schema = match node.inputs()[..] {
        [input] => input.schema().clone(),
        ref inputs => Arc::new(merge_schema(inputs)),
    };
    let typer = Typer { schema: &schema, now_micros };
    let names = NamePreserver::new(&node);
    let keeps_names = !matches!(node, LogicalPlan::Sort(_) | LogicalPlan::Values(_));
    let node = node.map_expressions(|expr| {
        let name = keeps_names.then(|| names.save(&expr));
        let typed = match expr {
            Expr::GroupingSet(_) => typer.grouping_sets(expr)?,
            _ => typer.typed(expr)?,
        };
        Ok(Transformed::yes(match name {
            Some(name) if !matches!(typed, Expr::GroupingSet(_)) => name.restore(typed),
            _ => typed,
        }))
    });
    match node?.data {
        LogicalPlan::Filter(mut filter) => {
            filter.predicate = typer.condition(filter.predicate)?;
            Ok(LogicalPlan::Filter(filter))
        }
        LogicalPlan::Join(mut join) => {
            for (left, right) in &mut join.on {
                let both = typer.unified(vec![left.clone(), right.clone()])?;
                (*left, *right) = (both[0].clone(), both[1].clone());
            }
            join.filter = join.filter.map(|filter| typer.condition(filter)).transpose()?;
            LogicalPlan::Join(join).recompute_schema()
        }
        LogicalPlan::Limit(Limit { skip, fetch, input }) => {
            let count = |rows: Box<Expr>| typer.convert(*rows, &DataType::Int64).map(Box::new);
            let (skip, fetch) = (skip.map(count).transpose()?, fetch.map(count).transpose()?);
            Ok(LogicalPlan::Limit(Limit { skip, fetch, input }))
        }
        LogicalPlan::Sort(mut sort) => {
            for key in &mut sort.expr {
                key.expr = typer.comparable(key.expr.clone())?;
            }
            Ok(LogicalPlan::Sort(sort))
        }
        LogicalPlan::Union(union) => typed_union(union),
        LogicalPlan::Values(values) => typed_values(values, &typer),
        other => other.recompute_schema(),
    }
}

/// Each key once, as in the aggregate's schema, or else all the grouping sets written out.
fn listed_keys(keys: &[Expr]) -> Result<Vec<Expr>> {
    let too_many = || unsupported(format!("there may be {MOST_SETS} grouping sets at most"));
    let sets = match keys {
        [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => sets.clone(),
        [Expr::GroupingSet(GroupingSet::Rollup(keys))] => {
            (0..=keys.len()).rev().map(|kept| keys[..kept].to_vec()).collect()
        }
        [Expr::GroupingSet(GroupingSet::Cube(keys))] if keys.len() > MOST_SETS.ilog2() as usize => {
            return Err(too_many());
        }
        [Expr::GroupingSet(GroupingSet::Cube(keys))] => {
            let set = |left_out: usize| {
                let kept = (0..keys.len()).filter(|at| left_out >> at & 1 == 0);
                kept.map(|at| keys[at].clone()).collect()
            };
            (0..1 << keys.len()).map(set).collect()
        }
        _ => return Ok(grouping_set_to_exprlist(keys)?.into_iter().cloned().collect()),
    };
    if sets.len() > MOST_SETS {
        return Err(too_many());
    }
    Ok(vec![Expr::GroupingSet(GroupingSet::GroupingSets(sets))])
}

/// The same names with other types.
fn retyped(schema: &DFSchema, types: &[DataType]) -> Result<DFSchemaRef> {
    let fields = schema.iter().zip(types).map(|((table, field), data_type)| {
        (table.cloned(), Arc::new(Field::new(field.name(), data_type.clone(), true)))
    });
    Ok(Arc::new(DFSchema::new_with_metadata(fields.collect(), Default::default())?))
}

fn typed_union(union: Union) -> Result<LogicalPlan> {
    let mut types = vec![DataType::Null; union.schema.fields().len()];
    for input in &union.inputs {
        for (shared, field) in types.iter_mut().zip(input.schema().fields()) {
            let own = crate::types::canonical(field.data_type());
            *shared = crate::types::common(shared, &own).ok_or_else(|| {
                let (one, other) = (crate::type_name(shared), crate::type_name(&own));
                bad_sql(format!("\"UNION\" cannot put {one} and {other} in one column"))
            })?;
        }
    }
    let schema = retyped(&union.schema, &types)?;
    let convert = |input: Arc<LogicalPlan>| {
        let typer = Typer::of(input.schema());
        let columns = input.schema().columns().into_iter().map(Expr::Column).zip(&types);
        let columns = columns.map(|(column, to)| typer.convert(column, to));
        Ok(Arc::new(renamed(columns.collect::<Result<_>>()?, input.clone(), &schema)?))
    };
    let inputs = union.inputs.into_iter().map(convert).collect::<Result<_>>()?;
    Ok(LogicalPlan::Union(Union { inputs, schema }))
}

fn typed_values(values: Values, typer: &Typer) -> Result<LogicalPlan> {
    let mut rows = vec![Vec::new(); values.values.len()];
    let mut types = Vec::new();
    for at in 0..values.schema.fields().len() {
        let column = typer.unified(values.values.iter().map(|row| row[at].clone()).collect())?;
        types.push(column.first().map_or(Ok(DataType::Null), |first| typer.type_of(first))?);
        rows.iter_mut().zip(column).for_each(|(row, value)| row.push(value));
    }
    Ok(LogicalPlan::Values(Values { schema: retyped(&values.schema, &types)?, values: rows }))
}

/// A projection of `input` whose columns are named as in `names`, so that it can take the place
/// of the plan that has them.
pub(crate) fn renamed(
    columns: Vec<Expr>,
    input: Arc<LogicalPlan>,
    names: &DFSchema,
) -> Result<LogicalPlan> {
    let named = columns.into_iter().zip(names.iter());
    let named =
        named.map(|(expr, (table, field))| expr.alias_qualified(table.cloned(), field.name()));
    Ok(LogicalPlan::Projection(Projection::try_new(named.collect(), input)?))
}
