//! Finds the types of a recursive query's columns.
//!
//! The recursive term reads the query's own rows, so its types depend on the result's. It is typed over
//! those of the first term, and again over wider ones for as long as it gives wider ones. A decimal
//! that gains places in each round, as at compound interest, becomes a [numeric](super::numeric).

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::DFSchemaRef,
    error::Result,
    logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, RecursiveQuery},
};

use super::{Typer, intervals::holds_interval, is_quoted, renamed, retyped, sample};
use crate::{
    Clock,
    error::{bad_sql, unsupported},
    joins::{columns_of, is_correlated},
    recursion::{WorkTable, at_gateway, with_work_table},
    types::{MOST_DIGITS, NUMERIC, canonical, common, decimal, digits, type_name},
};

/// `typed` types one term.
pub(super) fn typed_recursion(
    query: RecursiveQuery,
    clock: Option<Clock>,
    typed: impl Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let RecursiveQuery { name, static_term, recursive_term, is_distinct, .. } = query;
    if is_correlated(&static_term) || is_correlated(&recursive_term) {
        return Err(unsupported("a \"RECURSIVE\" query cannot read the row of another query"));
    }
    for (term, may_read_itself) in [(&static_term, false), (&recursive_term, true)] {
        with_work_table(LogicalPlan::clone(term), |scan| match &scan {
            LogicalPlan::TableScan(own)
                if may_read_itself && own.table_name.table().eq_ignore_ascii_case(&name) =>
            {
                Ok(scan)
            }
            _ => Err(unsupported(format!("\"{name}\" cannot read the recursive query around it"))),
        })?;
    }
    let first = typed(Arc::unwrap_or_clone(static_term))?;
    let term = without_coercions(Arc::unwrap_or_clone(recursive_term));
    let own_types = first.schema().fields().iter().map(|field| roomy(canonical(field.data_type())));
    let mut types = Vec::from_iter(own_types);
    let mut times_widened = vec![0; types.len()];
    let (schema, next) = loop {
        let schema = retyped(&first.schema().as_ref().clone().strip_qualifiers(), &types)?;
        let next = typed(with_work_table(term.clone(), |scan| work_table(&scan, &schema))?.data)?;
        let mut is_settled = true;
        for (at, known) in types.iter_mut().enumerate() {
            let own = canonical(next.schema().field(at).data_type());
            let own = if is_quoted(&sample(&next, at)?) && !known.is_null() {
                known.clone()
            } else {
                own
            };
            let shared = common(known, &own).map(roomy).ok_or_else(|| {
                let (one, other) = (type_name(known), type_name(&own));
                bad_sql(format!("\"{name}\" cannot put {one} and {other} in one column"))
            })?;
            if shared != *known {
                times_widened[at] += 1;
                let keeps_growing =
                    times_widened[at] > 2 && matches!(shared, DataType::Decimal128(..));
                (*known, is_settled) = (if keeps_growing { NUMERIC } else { shared }, false);
            }
        }
        if is_settled {
            break (schema, next);
        }
    };
    if is_distinct && types.iter().any(holds_interval) {
        return Err(unsupported("a recursive \"UNION\" takes no intervals; use UNION ALL"));
    }
    let converted = |rows: LogicalPlan| {
        let typer = Typer { schema: rows.schema(), clock };
        let columns = columns_of(rows.schema()).into_iter().zip(&types).map(|(column, to)| {
            let value = typer.convert(column, to)?;
            if is_distinct { typer.comparable(value) } else { Ok(value) }
        });
        renamed(columns.collect::<Result<_>>()?, Arc::new(rows), &schema)
    };
    let (static_term, recursive_term) =
        (converted(first)?.into(), at_gateway(converted(next)?)?.into());
    Ok(LogicalPlan::RecursiveQuery(RecursiveQuery {
        name,
        static_term,
        recursive_term,
        is_distinct,
        schema,
    }))
}

/// The scan of a work table, with these columns.
pub(super) fn work_table(scan: &LogicalPlan, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    let LogicalPlan::TableScan(scan) = scan else { unreachable!("it is a scan") };
    let source = Arc::new(WorkTable(schema.inner().clone()));
    LogicalPlanBuilder::scan(scan.table_name.clone(), source, None)?.build()
}

/// A decimal with all the digits that it can have, since a sum over the rounds may need any number.
fn roomy(data_type: DataType) -> DataType {
    match (&data_type, digits(&data_type)) {
        (DataType::Decimal128(..), Some((_, after))) => decimal(MOST_DIGITS.into(), after),
        _ => data_type,
    }
}

/// Takes off the casts by which DataFusion has given the term its own idea of the types.
fn without_coercions(mut term: LogicalPlan) -> LogicalPlan {
    if let LogicalPlan::Projection(projection) = &mut term {
        for column in &mut projection.expr {
            let value = if let Expr::Alias(alias) = column { &mut *alias.expr } else { column };
            if let Expr::Cast(cast) = value {
                *value = Expr::clone(&cast.expr);
            }
        }
    }
    term
}
