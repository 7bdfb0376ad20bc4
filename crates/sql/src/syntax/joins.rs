//! Joins by `USING`, whose shared columns SQL shows first, and takes from whichever side has a row.
//!
//! DataFusion keeps both sides' columns. A bare name means the left one, and `*` shows that of the
//! table whose name comes first in the alphabet, in that table's place.

use std::{collections::BTreeSet, ops::ControlFlow};

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        Join, JoinConstraint, JoinOperator, Select, SelectItem, TableFactor, TableWithJoins,
        Visitor,
    },
};

use super::scope::Scope;
use crate::{error::unsupported, walk::Walk};

/// Writes `*` out if any join shares columns.
pub(super) fn mend(select: &mut Select, scope: &Scope) -> Result<()> {
    let shares = shares_columns(&select.from)?;
    let star = select.projection.iter().position(|item| matches!(item, SelectItem::Wildcard(_)));
    let Some(star) = star.filter(|_| shares || has_sharing_subquery(select)) else { return Ok(()) };
    let columns = scope.of_from(&select.from).ok_or_else(|| {
        unsupported(
            "the columns of * are not known here: check the tables' names, or list the columns",
        )
    })?;
    let mut seen = BTreeSet::new();
    if let Some(twin) = columns.iter().find(|it| !seen.insert((&it.table, &it.name))) {
        return Err(super::ambiguity::ambiguous(&twin.name));
    }
    let columns = columns.iter().map(|column| SelectItem::UnnamedExpr(column.reference()));
    select.projection.splice(star..=star, columns);
    Ok(())
}

/// DataFusion's `*` also leaves out the columns of joined tables that are called like those which a
/// subquery of its `WHERE` or `ON` shares.
fn has_sharing_subquery(select: &Select) -> bool {
    struct Search;
    impl Visitor for Search {
        type Break = ();

        fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
            match shares_columns(&select.from) {
                Ok(false) => ControlFlow::Continue(()),
                _ => ControlFlow::Break(()),
            }
        }
    }
    let joins = || select.from.iter().flat_map(|item| &item.joins);
    let is_joined = select.from.len() + joins().count() > 1;
    is_joined
        && (select.selection.walk(&mut Search).is_break()
            || joins().any(|join| join.join_operator.walk(&mut Search).is_break()))
}

/// How an inner or a left join matches rows.
pub(crate) fn constraint(join: &Join) -> Option<&JoinConstraint> {
    use JoinOperator::{Inner, Join as Plain, Left, LeftOuter};
    match &join.join_operator {
        Plain(by) | Inner(by) | Left(by) | LeftOuter(by) => Some(by),
        _ => None,
    }
}

/// Whether any join is by `USING` or `NATURAL`.
pub(super) fn shares_columns(from: &[TableWithJoins]) -> Result<bool> {
    use JoinConstraint::{Natural, Using};
    let mut shares = false;
    let joins = || from.iter().flat_map(|item| &item.joins);
    for table in from.iter().map(|item| &item.relation).chain(joins().map(|join| &join.relation)) {
        if let TableFactor::NestedJoin { table_with_joins, alias } = table
            && shares_columns(std::slice::from_ref(table_with_joins))?
        {
            // Under one name, both sides' keys would show.
            if alias.is_some() {
                return Err(unsupported(
                    "a join by USING or NATURAL cannot be given a name; use a subquery",
                ));
            }
            shares = true;
        }
    }
    for join in joins() {
        shares |= super::outer_using::is_misread(join)
            || matches!(constraint(join), Some(Using(_) | Natural));
    }
    Ok(shares)
}
