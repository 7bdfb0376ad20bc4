//! Refuses the forms of `WITH RECURSIVE` that DataFusion would read as something else.

use std::ops::ControlFlow;

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{Cte, Query, SetExpr, SetOperator, With},
};

use super::{name_of, parts_of};
use crate::{
    error::{bad_sql, unsupported},
    walk::{Walk, walk_relations},
};

/// Checks the `WITH` of a query, and makes it a plain one if none of its queries reads itself.
pub(super) fn check(query: &mut Query) -> Result<()> {
    let Some(With { recursive: is_recursive @ true, cte_tables, .. }) = &mut query.with else {
        return Ok(());
    };
    *is_recursive = cte_tables.iter().any(|named| mentions(&named.query, named) > 0);
    for (at, named) in cte_tables.iter().enumerate() {
        let name = name_of(&named.alias.name);
        if let Some(later) = cte_tables[at + 1..].iter().find(|it| mentions(&named.query, it) > 0) {
            let later = name_of(&later.alias.name);
            return Err(unsupported(format!(
                "\"{later}\" must stand before \"{name}\", which reads it"
            )));
        }
        let Query { with, body, order_by, limit_clause, fetch, .. } = &*named.query;
        let in_last_term = match &**body {
            SetExpr::SetOperation { op: SetOperator::Union, right, .. } => {
                let has_more = with.is_some()
                    || order_by.is_some()
                    || limit_clause.is_some()
                    || fetch.is_some();
                if *is_recursive && has_more {
                    return Err(unsupported(format!(
                        "under RECURSIVE, the UNION of \"{name}\" takes no WITH, ORDER BY or LIMIT"
                    )));
                }
                mentions(right, named)
            }
            _ => 0,
        };
        if mentions(&named.query, named) > in_last_term.min(1) {
            return Err(bad_sql(format!(
                "\"{name}\" may read itself only once, after its last UNION"
            )));
        }
    }
    Ok(())
}

/// How often some part of a statement names a query of a `WITH`.
fn mentions(part: &impl Walk, named: &Cte) -> usize {
    let (name, mut count) = ([name_of(&named.alias.name)], 0);
    let _ = walk_relations(part, |relation| {
        count += usize::from(parts_of(relation) == name);
        ControlFlow::<()>::Continue(())
    });
    count
}
