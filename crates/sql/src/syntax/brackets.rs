//! The clauses that follow a whole query. Brackets around it make no subquery of it: in
//! `(SELECT … LIMIT 2) ORDER BY id`, the rows are sorted first.

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{Expr, LimitClause, Offset, Query, SetExpr},
};

use super::number;
use crate::error::{bad_sql, unsupported};

/// Makes one query of those that only brackets part, with each `FETCH` as a `LIMIT`.
pub(super) fn merge(query: &mut Query) -> Result<()> {
    let (mut limit, mut offset) = take_limit(query)?;
    while let SetExpr::Query(inner) = &mut *query.body
        && (query.order_by.is_some() || limit.is_some() || offset.is_some())
    {
        let (inner_limit, inner_offset) = take_limit(inner)?;
        limit = only_one(limit, inner_limit, "LIMIT")?;
        offset = only_one(offset, inner_offset, "OFFSET")?;
        query.order_by = only_one(query.order_by.take(), inner.order_by.take(), "ORDER BY")?;
        query.with = only_one(query.with.take(), inner.with.take(), "WITH")?;
        query.body = inner.body.clone();
    }
    if limit.is_some() || offset.is_some() {
        query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() });
    }
    Ok(())
}

fn only_one<T>(outer: Option<T>, inner: Option<T>, clause: &str) -> Result<Option<T>> {
    if outer.is_some() && inner.is_some() {
        return Err(bad_sql(format!(
            "{clause} is given twice for one query; write SELECT * FROM (...) AS name"
        )));
    }
    Ok(outer.or(inner))
}

fn take_limit(query: &mut Query) -> Result<(Option<Expr>, Option<Offset>)> {
    let (limit, offset) = match query.limit_clause.take() {
        None => (None, None),
        Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
            (limit, offset)
        }
        Some(_) => return Err(unsupported("\"LIMIT\" takes one number")),
    };
    match query.fetch.take() {
        None => Ok((limit, offset)),
        Some(fetch) if fetch.with_ties || fetch.percent => {
            Err(unsupported("\"FETCH\" takes a number of rows ONLY"))
        }
        Some(_) if limit.is_some() => Err(bad_sql("\"FETCH\" and LIMIT cannot both be given")),
        Some(fetch) => Ok((Some(fetch.quantity.unwrap_or_else(|| number("1"))), offset)),
    }
}
