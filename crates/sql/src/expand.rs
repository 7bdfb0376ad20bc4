//! Rewrites the aggregates that one pass over groups cannot answer into several that it can.
//!
//! Grouping sets become a union, with one aggregate for each set, which `shared_scans` folds in one pass. `sum(DISTINCT x)` groups by `x`
//! as well and sums those groups, and is joined to the query's other aggregates by their keys.

use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::{
    common::{
        DFSchema, NullEquality, ScalarValue,
        tree_node::{Transformed, TransformedResult},
    },
    error::Result,
    logical_expr::{
        Aggregate, Expr, GroupingSet, JoinType, LogicalPlan, LogicalPlanBuilder, Union,
        expr::AggregateFunction, lit, utils::grouping_set_to_exprlist,
    },
    prelude::{Column, ident},
};
use tallyfold_model::Reason;

use crate::{error::bad_sql_for, statistic_of, typing::renamed};

pub(crate) fn expand(plan: LogicalPlan) -> Result<LogicalPlan> {
    let expanded = plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        let is_special = |measure: &Expr| {
            call_of(measure).is_some_and(|call| is_grouping(call) || each_once(call))
        };
        let sets = match &aggregate.group_expr[..] {
            [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => sets.clone(),
            keys if aggregate.aggr_expr.iter().any(is_special) => vec![keys.to_vec()],
            _ => return Ok(Transformed::no(node)),
        };
        // A union forgets which table each column is of, so it is given names that need none.
        let fields = aggregate.schema.fields().iter().enumerate();
        let fields =
            fields.map(|(at, it)| Field::new(format!("set {at}"), it.data_type().clone(), true));
        let schema =
            Arc::new(DFSchema::from_unqualified_fields(fields.collect(), Default::default())?);
        let branches = sets.iter().map(|set| one_set(aggregate, set, &schema).map(Arc::new));
        let mut inputs = branches.collect::<Result<Vec<_>>>()?;
        let columns = schema.columns().into_iter().map(Expr::Column).collect();
        let all = match inputs.len() {
            1 => inputs.remove(0),
            _ => Arc::new(LogicalPlan::Union(Union { inputs, schema })),
        };
        renamed(columns, all, &aggregate.schema).map(Transformed::yes)
    });
    expanded.data()
}

/// The call under an aggregate's name.
pub(crate) fn call_of(measure: &Expr) -> Option<&AggregateFunction> {
    match measure {
        Expr::Alias(alias) => call_of(&alias.expr),
        Expr::AggregateFunction(call) => Some(call),
        _ => None,
    }
}

pub(crate) fn is_grouping(call: &AggregateFunction) -> bool {
    call.func.name() == "grouping"
}

fn each_once(call: &AggregateFunction) -> bool {
    call.params.distinct && statistic_of(&call.func).is_some()
}

/// The rows that one set of keys adds, with all the columns of the whole aggregate.
fn one_set(aggregate: &Aggregate, set: &[Expr], names: &DFSchema) -> Result<LogicalPlan> {
    let all_keys = grouping_set_to_exprlist(&aggregate.group_expr)?;
    let keys: Vec<_> = set.iter().map(|key| key.clone().unalias()).collect();
    let position = |key: &Expr| keys.iter().position(|ours| *ours == key.clone().unalias());
    let mut columns = Vec::new();
    for (key, field) in all_keys.iter().zip(aggregate.schema.fields()) {
        columns.push(match position(key) {
            Some(at) => ident(format!("key 0.{at}")),
            None => lit(ScalarValue::try_from(field.data_type())?),
        });
    }
    // DataFusion numbers the sets in a hidden column, which nothing above reads.
    if aggregate.group_expr_len()? > columns.len() {
        columns
            .push(lit(ScalarValue::new_zero(aggregate.schema.field(columns.len()).data_type())?));
    }
    // The measures, parted by the argument whose values must count once.
    let mut passes: Vec<(Option<&Expr>, Vec<Expr>)> = Vec::new();
    for (at, call) in aggregate.aggr_expr.iter().filter_map(call_of).enumerate() {
        if is_grouping(call) {
            let mut left_out = 0;
            for key in &call.params.args {
                if !all_keys.iter().any(|&known| known.clone().unalias() == *key) {
                    return Err(bad_sql_for(
                        Reason::Grouping,
                        "the arguments of \"grouping\" must be in GROUP BY",
                    ));
                }
                left_out = left_out << 1 | i32::from(position(key).is_none());
            }
            columns.push(lit(left_out));
            continue;
        }
        let (name, mut measure) = (format!("measure {at}"), call.clone());
        let once = each_once(call).then(|| &call.params.args[0]);
        if once.is_some() {
            (measure.params.args, measure.params.distinct) = (vec![ident("value")], false);
        }
        let measure = Expr::AggregateFunction(measure).alias(&name);
        match passes.iter_mut().find(|(other, _)| *other == once) {
            Some((_, measures)) => measures.push(measure),
            None => passes.push((once, vec![measure])),
        }
        columns.push(ident(name));
    }
    if passes.is_empty() {
        passes.push((None, Vec::new()));
    }
    renamed(columns, Arc::new(joined(&aggregate.input, &keys, passes)?), names)
}

fn joined(
    input: &Arc<LogicalPlan>,
    keys: &[Expr],
    passes: Vec<(Option<&Expr>, Vec<Expr>)>,
) -> Result<LogicalPlan> {
    let names =
        |pass: usize| (0..keys.len()).map(move |at| Column::from_name(format!("key {pass}.{at}")));
    let grouped = |input, keys: Vec<Expr>, measures: Vec<Expr>| match keys.len() + measures.len() {
        0 => LogicalPlanBuilder::empty(true).build(),
        _ => Aggregate::try_new(input, keys, measures).map(LogicalPlan::Aggregate),
    };
    let mut all: Option<LogicalPlanBuilder> = None;
    for (pass, (once, measures)) in passes.into_iter().enumerate() {
        let named = keys.iter().zip(names(pass)).map(|(key, name)| key.clone().alias(name.name));
        let plan = match once {
            None => grouped(input.clone(), named.collect(), measures)?,
            Some(value) => {
                let finer = named.chain([value.clone().alias("value")]).collect();
                let values = Arc::new(grouped(input.clone(), finer, Vec::new())?);
                grouped(values, names(pass).map(Expr::Column).collect(), measures)?
            }
        };
        let on = (names(0).collect::<Vec<_>>(), names(pass).collect::<Vec<_>>());
        all = Some(match all {
            None => plan.into(),
            Some(all) if keys.is_empty() => all.cross_join(plan)?,
            Some(all) => {
                all.join_detailed(plan, JoinType::Inner, on, None, NullEquality::NullEqualsNull)?
            }
        });
    }
    all.expect("there is at least one pass").build()
}
