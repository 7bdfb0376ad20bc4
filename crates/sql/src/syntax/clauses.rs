//! Refuses the clauses that the parser reads and that DataFusion would ignore or get wrong.
//!
//! The parser knows many dialects. Whatever would change a result is either carried out or refused.

use std::ops::ControlFlow;

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        Expr, Function, FunctionArguments, JoinConstraint, NullTreatment, OrderByKind, Query,
        Select, SetExpr, SetOperator, SetQuantifier, TableFactor, UtilityOption, Value, Visitor,
    },
};

use super::{flow, joins::constraint, parts_of};
use crate::{
    error::{bad_sql, unsupported},
    names::FUNCTIONS,
    walk::Walk,
};

pub(super) fn check(query: &Query) -> Result<()> {
    query.walk(&mut Clauses).break_value().map_or(Ok(()), Err)
}

/// Whether the options of an `EXPLAIN` have its query run. Those that only add detail are passed over.
pub(crate) fn analyzes(options: &[UtilityOption]) -> Result<bool> {
    let mut analyzes = false;
    for option in options {
        let name = option.name.value.to_lowercase();
        let value = option.arg.as_ref().map_or("on".into(), |it| it.to_string().to_lowercase());
        match (name.as_str(), value.trim_matches('\'')) {
            ("analyze" | "analyse", "on" | "true" | "1") => analyzes = true,
            ("analyze" | "analyse", "off" | "false" | "0") => analyzes = false,
            ("verbose" | "costs" | "settings" | "buffers" | "wal" | "timing" | "summary", _) => {}
            ("format", "text") => {}
            _ => return Err(unsupported(format!("EXPLAIN does not take \"{name}\" {value}"))),
        }
    }
    Ok(analyzes)
}

struct Clauses;

impl Visitor for Clauses {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Self::Break> {
        flow(check_query(query))
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Self::Break> {
        flow(check_select(select))
    }

    fn pre_visit_table_factor(&mut self, from: &TableFactor) -> ControlFlow<Self::Break> {
        flow(check_table(from))
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Self::Break> {
        flow(match expr {
            Expr::Cast { format: Some(_), .. } => Err(refused("FORMAT")),
            Expr::Cast { array: true, .. } => {
                Err(unsupported("a type of \"ARRAY\" is written as in int[]"))
            }
            Expr::Function(call) => check_call(call),
            _ => Ok(()),
        })
    }
}

fn refused(word: &str) -> DataFusionError {
    unsupported(format!("\"{word}\" is not supported"))
}

fn check_query(query: &Query) -> Result<()> {
    if !query.locks.is_empty() {
        let advice = "use BEGIN ISOLATION LEVEL SERIALIZABLE, and try again after 40001";
        return Err(unsupported(format!("\"FOR\" cannot lock rows here; {advice}")));
    }
    if query.for_clause.is_some() {
        return Err(refused("FOR"));
    }
    if let Some(OrderByKind::Expressions(keys)) = query.order_by.as_ref().map(|order| &order.kind)
        && keys.iter().any(|key| matches!(&key.expr, Expr::Value(it) if matches!(it.value, Value::SingleQuotedString(_))))
    {
        return Err(bad_sql("a text in single quotes sorts nothing; a name stands in double quotes"));
    }
    let mut bodies = vec![&*query.body];
    while let Some(body) = bodies.pop() {
        match body {
            SetExpr::Select(_) | SetExpr::Query(_) | SetExpr::Values(_) => {}
            SetExpr::SetOperation { op, set_quantifier: SetQuantifier::All, .. }
                if *op != SetOperator::Union =>
            {
                return Err(unsupported(format!("\"{op}\" ALL is not supported")));
            }
            SetExpr::SetOperation { left, right, .. } => bodies.extend([&**left, &**right]),
            _ => return Err(unsupported("a query may hold only SELECT and VALUES")),
        }
    }
    Ok(())
}

fn check_select(select: &Select) -> Result<()> {
    let mut joins = select.from.iter().flat_map(|item| &item.joins);
    if select.into.is_some() {
        Err(unsupported("SELECT \"INTO\" is not supported; write CREATE TABLE name AS SELECT"))
    } else if !select.connect_by.is_empty() {
        Err(refused("CONNECT"))
    } else if joins.any(|join| constraint(join) == Some(&JoinConstraint::None)) {
        Err(bad_sql("a \"JOIN\" needs ON or USING; for every pair of rows, write CROSS JOIN"))
    } else {
        Ok(())
    }
}

fn check_table(from: &TableFactor) -> Result<()> {
    use TableFactor::{Derived, Function, NestedJoin, Table, UNNEST};
    match from {
        Table { sample: Some(_), .. } | Derived { sample: Some(_), .. } => {
            Err(refused("TABLESAMPLE"))
        }
        Table { with_ordinality: true, .. } | Function { with_ordinality: true, .. } => {
            Err(unsupported("WITH \"ORDINALITY\" is not supported"))
        }
        Table { alias: Some(alias), .. }
        | Derived { alias: Some(alias), .. }
        | Function { alias: Some(alias), .. }
        | NestedJoin { alias: Some(alias), .. }
        | UNNEST { alias: Some(alias), .. }
            if alias.columns.iter().any(|column| column.data_type.is_some()) =>
        {
            Err(unsupported(format!(
                "the columns of \"{}\" take names, and no types",
                alias.name.value
            )))
        }
        _ => Ok(()),
    }
}

fn check_call(call: &Function) -> Result<()> {
    let name = parts_of(&call.name).pop().unwrap_or_default();
    let has_inner_clause = matches!(&call.args, FunctionArguments::List(list) if list.duplicate_treatment.is_some() || !list.clauses.is_empty());
    let has_outer_clause =
        call.filter.is_some() || call.over.is_some() || !call.within_group.is_empty();
    if FUNCTIONS.scalars.contains_key(&name) && (has_inner_clause || has_outer_clause) {
        return Err(bad_sql(format!("\"{name}\" is not an aggregate or a window function")));
    }
    if call.null_treatment == Some(NullTreatment::IgnoreNulls)
        && !FUNCTIONS.windows.contains_key(&name)
    {
        return Err(unsupported(format!("\"{name}\" takes no IGNORE NULLS; use FILTER")));
    }
    Ok(())
}
