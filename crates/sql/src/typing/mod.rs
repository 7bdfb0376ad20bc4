//! Gives every expression of a plan PostgreSQL's type, and folds what is constant.
//!
//! This pass stands in for DataFusion's coercion and simplification. It goes once from the leaves
//! to the root. Afterwards every conversion is explicit, an expression is one of the few kinds
//! that `wire` can encode, and two ways to write a condition have become the same tree.

mod arrays;
mod bucket;
mod calls;
mod compare;
mod conversions;
mod declared;
mod erase;
mod expr;
mod functions;
mod gaps;
mod grouping_sets;
mod interval_aggregates;
mod intervals;
mod listed;
mod numeric;
mod origins;
mod quantifiers;
mod real_columns;
mod reals;
mod recursion;
mod stored_sums;
mod time;
mod tiny;
mod uses;
mod using;
mod window;
mod zone;

use std::{cell::Cell, sync::Arc};

use arrow::datatypes::{DataType, Field};
pub(crate) use conversions::{STORED_CONVERSION, check_conversions};
use datafusion::{
    common::{
        DFSchema, DFSchemaRef, ExprSchema, NullEquality, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Aggregate, Distinct, Expr, Join, JoinConstraint, Limit, LogicalPlan, Projection, Union,
        Values, cast,
        expr_rewriter::NamePreserver,
        lit,
        utils::{grouping_set_to_exprlist, merge_schema},
    },
};
pub(crate) use declared::declared_type;
pub(crate) use erase::relabel;
use expr::is_quoted;
pub(crate) use expr::{PROPERTIES, Typer, compile, fold, guarded_logic, may_fail};
pub(crate) use gaps::{GAP_FUNCTIONS, GAPFILL};
pub(crate) use interval_aggregates::OF_INTERVALS;
pub(crate) use numeric::is_costly;
pub(crate) use reals::{as_real_column, is_real};
pub(crate) use stored_sums::places_to_note;
use tallyfold_model::time::SessionZone;
pub(crate) use time::{are_wall_clock, reads_clock};
pub(crate) use window::by_order as windows_by_order;

use crate::{
    Clock,
    error::{bad_sql, unsupported},
    lists,
    types::{TIMESTAMP, wall_clock},
};

/// The aliases that mark the plan of a plain view and of a materialized one. No query can write them.
pub(crate) const VIEW_MARKS: [&str; 2] = ["\0view", "\0materialized view"];

/// The plan with its expressions typed. Without a time of asking, `now()` is an error.
pub(crate) fn typed(plan: LogicalPlan, clock: Option<Clock>) -> Result<LogicalPlan> {
    typed_with_kinds(plan, clock).map(|(plan, _)| plan)
}

/// The same, with the types of its columns from when wall-clock times and numerics had their own.
pub(crate) fn typed_with_kinds(
    plan: LogicalPlan,
    clock: Option<Clock>,
) -> Result<(LogicalPlan, Vec<DataType>)> {
    let plan = stored_sums::with_wide_products(uses::marked(gaps::marked(plan)?)?)?;
    let plan = real_columns::rounded(plan)?;
    let run = |pass: &Pass| -> Result<_> {
        let plan = typed_within(plan.clone(), &DFSchema::empty(), pass, clock)?;
        let fields = plan.schema().fields().iter();
        let types = fields.map(|field| crate::types::canonical(field.data_type())).collect();
        let plan = crate::fill::with_fills(erase::erase(numeric::shown(plan)?)?)?;
        Ok((crate::joins::without_laterals(crate::barrier::with_opaque_columns(plan)?)?, types))
    };
    let pass = Pass {
        shared_time: TIMESTAMP,
        shares_times: Cell::new(false),
        widens_integers: false,
        shares_integers: Cell::new(false),
    };
    let typed = run(&pass)?;
    if pass.shares_times.get() {
        using::check_alike(&typed.0, &run(&Pass { shared_time: wall_clock(), ..pass.clone() })?.0)?;
    }
    // A query that cannot take a `BIGINT` there means the left side's own column.
    if pass.shares_integers.get()
        && let Ok((wide, _)) = run(&Pass { widens_integers: true, ..pass })
    {
        using::check_widths(&typed.0, &wide)?;
    }
    Ok(typed)
}

/// One way through a plan.
#[derive(Clone)]
struct Pass {
    /// The kind of a wall-clock time that `USING` shares with an instant, and whether one was met.
    shared_time: DataType,
    shares_times: Cell<bool>,
    /// Whether an `INT` that is shared with a `BIGINT` becomes one, and whether one was met.
    widens_integers: bool,
    shares_integers: Cell<bool>,
}

/// `outer` is the rows of the queries around this one, which are typed before it since it may read them.
#[recursive::recursive]
fn typed_within(
    plan: LogicalPlan,
    outer: &DFSchema,
    pass: &Pass,
    mut clock: Option<Clock>,
) -> Result<LogicalPlan> {
    if let LogicalPlan::SubqueryAlias(named) = &plan
        && let Some(kind) = VIEW_MARKS.iter().position(|mark| *mark == named.alias.table())
    {
        clock = clock.map(|clock| clock.within_view(kind == 1));
    }
    if let LogicalPlan::RecursiveQuery(query) = plan {
        return recursion::typed_recursion(query, clock, |term| {
            typed_within(term, outer, pass, clock)
        });
    }
    let within = |rows: &DFSchema| {
        let mut visible = rows.clone();
        visible.merge(outer);
        visible
    };
    let filled_keys = gaps::Keys::of(&plan);
    // The right side of a lateral join reads the left.
    let (is_join, mut left) = (matches!(plan, LogicalPlan::Join(_)), None);
    let plan = plan.map_children(|input| {
        let input = typed_within(input, left.as_ref().unwrap_or(outer), pass, clock)?;
        left = is_join.then(|| within(input.schema()));
        Ok(Transformed::yes(input))
    });
    let plan = plan.data()?;
    let rows: Vec<_> = plan.inputs().into_iter().map(|input| input.schema().clone()).collect();
    let plan = plan.map_subqueries(|subquery| {
        let mut visible = DFSchema::empty();
        rows.iter().for_each(|rows| visible.merge(rows));
        typed_within(subquery, &within(&visible), pass, clock).map(Transformed::yes)
    });
    let mut plan = plan.data()?;
    if plan.contains_outer_reference() {
        let retyped = |node| match node {
            Expr::OuterReferenceColumn(field, column) => {
                let field = outer.field_from_column(&column).map_or(field, Arc::clone);
                Ok(Transformed::yes(Expr::OuterReferenceColumn(field, column)))
            }
            other => Ok(Transformed::no(other)),
        };
        plan = plan.map_expressions(|expr| expr.transform_up(retyped)).data()?;
    }
    if let LogicalPlan::Join(join) = &mut plan
        && using::shares_columns(join)
    {
        let times = using::shared_with(join, &wall_clock(), &TIMESTAMP)?;
        if !times.is_empty() {
            if clock.is_some_and(|it| it.zone != SessionZone::UTC) {
                return Err(using::kinds_differ());
            }
            using::share_as(join, &times, &pass.shared_time)?;
            pass.shares_times.set(true);
        }
        let integers = using::shared_with(join, &DataType::Int32, &DataType::Int64)?;
        if !integers.is_empty() {
            if pass.widens_integers {
                using::share_as(join, &integers, &DataType::Int64)?;
            }
            pass.shares_integers.set(true);
        }
    }
    let typed_step = |step| {
        interval_aggregates::taken_apart(&step, clock)?.map_or_else(|| typed_node(step, clock), Ok)
    };
    match (filled_keys, plan) {
        (Some(keys), LogicalPlan::Aggregate(mut groups)) => {
            let range = keys.take_range(&mut groups, clock)?;
            keys.with_range(typed_step(LogicalPlan::Aggregate(groups))?, range)
        }
        (Some(keys), LogicalPlan::Projection(all)) => keys.filled(all, clock),
        (_, step) => typed_step(step),
    }
}

fn typed_node(mut node: LogicalPlan, clock: Option<Clock>) -> Result<LogicalPlan> {
    match &mut node {
        LogicalPlan::Aggregate(aggregate) => {
            aggregate.group_expr = listed_keys(&aggregate.group_expr)?;
        }
        // These casts and NULLs have DataFusion's idea of the columns' types. The query's own are calls.
        LogicalPlan::Values(values) => {
            for value in values.values.iter_mut().flatten() {
                if let Expr::Cast(cast) = value {
                    *value = (*cast.expr).clone();
                }
                if value.as_literal().is_some_and(ScalarValue::is_null) {
                    *value = lit(ScalarValue::Null);
                }
            }
        }
        _ => {}
    }
    let schema = match node.inputs()[..] {
        [input] => input.schema().clone(),
        ref inputs => Arc::new(merge_schema(inputs)),
    };
    let typer = Typer { schema: &schema, clock };
    let names = NamePreserver::new(&node);
    let keeps_names = !matches!(node, LogicalPlan::Sort(_) | LogicalPlan::Values(_));
    let keys = match &node {
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.clone(),
        _ => Vec::new(),
    };
    let node = node.map_expressions(|expr| {
        let name = keeps_names.then(|| names.save(&expr));
        let typed = match expr {
            Expr::GroupingSet(_) => typer.grouping_sets(expr)?,
            _ if keys.contains(&expr) => typer.groupable(typer.typed(expr)?)?,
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
            if join.null_equality == NullEquality::NullEqualsNull {
                widen_first_side(&mut join, &typer)?;
            }
            let schema = merge_schema(&[&join.left, &join.right]);
            let typer = Typer { schema: &schema, clock };
            let shares_columns = using::shares_columns(&join);
            // DataFusion demands that the keys of a `USING` are bare columns.
            join.join_constraint = JoinConstraint::On;
            for (left, right) in &mut join.on {
                let both = typer.unified(vec![left.clone(), right.clone()])?;
                if shares_columns {
                    using::check_shared_column(left, &typer.type_of(&both[0])?, &typer)?;
                }
                *left = typer.hashable(both[0].clone())?;
                *right = typer.hashable(both[1].clone())?;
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
            sort.expr.iter_mut().try_for_each(|key| typer.sort_key(key))?;
            Ok(LogicalPlan::Sort(sort))
        }
        LogicalPlan::Distinct(Distinct::On(mut distinct)) => {
            let ordered = distinct.sort_expr.iter_mut().flatten().map(|key| &mut key.expr);
            for key in distinct.on_expr.iter_mut().chain(ordered) {
                *key = typer.comparable(key.clone().unalias())?;
            }
            LogicalPlan::Distinct(Distinct::On(distinct)).recompute_schema()
        }
        LogicalPlan::Distinct(Distinct::All(rows)) => typed_distinct(rows),
        LogicalPlan::Aggregate(aggregate) => {
            typer.grouped_by_length(lists::with_total_orders(aggregate, &typer)?)
        }
        LogicalPlan::Window(window) => window::by_order(window),
        LogicalPlan::Union(union) => typed_union(union, clock),
        LogicalPlan::Values(values) => typed_values(values, &typer),
        other => other.recompute_schema(),
    }
}

fn typed_distinct(mut rows: Arc<LogicalPlan>) -> Result<LogicalPlan> {
    let schema = rows.schema().clone();
    let typer = Typer::of(&schema);
    let columns = || schema.columns().into_iter().map(Expr::Column);
    let types = || schema.fields().iter().map(|field| field.data_type());
    if types().any(DataType::is_nested) {
        let keys = columns().map(|column| typer.groupable(column)).collect::<Result<_>>()?;
        rows = Arc::new(renamed(keys, rows, &schema)?);
    }
    match types().any(intervals::holds_interval) {
        true => typer.grouped_by_length(Aggregate::try_new(rows, columns().collect(), Vec::new())?),
        false => Ok(LogicalPlan::Distinct(Distinct::All(rows))),
    }
}

/// `INTERSECT` and `EXCEPT` are joins that give their first side's rows, in the types of both sides.
fn widen_first_side(join: &mut Join, typer: &Typer) -> Result<()> {
    let both = join.on.iter().map(|(left, right)| {
        typer.unified(vec![real_columns::unrounded(left).clone(), right.clone()])
    });
    let columns = both.map(|both| Ok(both?.swap_remove(0))).collect::<Result<_>>()?;
    join.left = Arc::new(renamed(columns, join.left.clone(), join.left.schema())?);
    Ok(())
}

/// Each key once, as in the aggregate's schema, or else the grouping sets.
fn listed_keys(keys: &[Expr]) -> Result<Vec<Expr>> {
    match keys {
        [Expr::GroupingSet(_)] => Ok(keys.to_vec()),
        _ => Ok(grouping_set_to_exprlist(keys)?.into_iter().cloned().collect()),
    }
}

/// The same names with other types.
fn retyped(schema: &DFSchema, types: &[DataType]) -> Result<DFSchemaRef> {
    let fields = schema.iter().zip(types).map(|((table, field), data_type)| {
        (table.cloned(), Arc::new(Field::new(field.name(), data_type.clone(), true)))
    });
    Ok(Arc::new(DFSchema::new_with_metadata(fields.collect(), Default::default())?))
}

fn typed_union(union: Union, clock: Option<Clock>) -> Result<LogicalPlan> {
    let mut columns = vec![Vec::new(); union.inputs.len()];
    let mut types = Vec::new();
    for at in 0..union.schema.fields().len() {
        let mut samples: Vec<_> =
            union.inputs.iter().map(|input| sample(input, at)).collect::<Result<_>>()?;
        let are_quoted: Vec<_> = samples.iter().map(is_quoted).collect();
        let constants = Typer::of(&union.schema);
        constants.read_decimals(&mut samples);
        let mut shared = DataType::Null;
        for sample in samples.iter().filter(|sample| !is_quoted(sample)) {
            let own = constants.type_of(sample)?;
            shared = crate::types::common(&shared, &own).ok_or_else(|| {
                let (one, other) = (crate::type_name(&shared), crate::type_name(&own));
                bad_sql(format!("\"UNION\" cannot put {one} and {other} in one column"))
            })?;
        }
        if shared.is_null() && are_quoted.contains(&true) {
            shared = DataType::Utf8;
        }
        for (branch, sample) in samples.into_iter().enumerate() {
            let schema = union.inputs[branch].schema();
            let is_read_anew = are_quoted[branch] && shared != DataType::Utf8;
            let value = if is_read_anew { sample } else { schema.qualified_field(at).into() };
            columns[branch].push(Typer { schema, clock }.convert(value, &shared)?);
        }
        types.push(shared);
    }
    let schema = retyped(&union.schema, &types)?;
    let inputs = union.inputs.into_iter().zip(columns);
    let inputs = inputs.map(|(input, columns)| renamed(columns, input, &schema).map(Arc::new));
    Ok(LogicalPlan::Union(Union { inputs: inputs.collect::<Result<_>>()?, schema }))
}

/// The quoted constant that a branch of a union selects there, or else a NULL of that column's type.
fn sample(branch: &LogicalPlan, at: usize) -> Result<Expr> {
    if let LogicalPlan::Projection(selected) = branch
        && let value = selected.expr[at].clone().unalias()
        && is_quoted(&value)
    {
        return Ok(value);
    }
    let own = crate::types::canonical(branch.schema().field(at).data_type());
    Ok(cast(lit(ScalarValue::Null), own))
}

fn typed_values(values: Values, typer: &Typer) -> Result<LogicalPlan> {
    let mut rows = vec![Vec::new(); values.values.len()];
    let mut types = Vec::new();
    for at in 0..values.schema.fields().len() {
        let column = typer.unified(values.values.iter().map(|row| row[at].clone()).collect())?;
        for value in column.iter().filter(|it| it.as_literal().is_none()) {
            if value.exists(|node| Ok(matches!(node, Expr::ScalarSubquery(_))))? {
                return Err(unsupported("\"VALUES\" cannot hold a subquery; use SELECT"));
            }
        }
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
    Ok(LogicalPlan::Projection(Projection::try_new(named_as(columns, names), input)?))
}

fn named_as(columns: Vec<Expr>, names: &DFSchema) -> Vec<Expr> {
    let named = columns.into_iter().zip(names.iter());
    named.map(|(expr, (table, field))| expr.alias_qualified(table.cloned(), field.name())).collect()
}
