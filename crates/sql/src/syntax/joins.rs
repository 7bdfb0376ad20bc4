//! Outer joins by `USING`, whose shared column SQL takes from whichever side has a row.
//!
//! DataFusion keeps both sides' columns. A bare name means the left one, and `*` shows that of the
//! table whose name comes first in the alphabet. Where that side has no row, the key would be NULL.

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        Expr, Ident, Join, JoinConstraint, JoinOperator, ReplaceSelectElement, ReplaceSelectItem,
        Select, SelectItem, TableFactor, TableWithJoins,
    },
};

use super::parts_of;
use crate::error::unsupported;

/// Has `*` show the left side's keys of a left join, and refuses the joins for which that is wrong.
pub(super) fn mend(select: &mut Select) -> Result<()> {
    let mut keys = Vec::new();
    select.from.iter().try_for_each(|from| list_keys(from, &mut keys))?;
    for item in &mut select.projection {
        let SelectItem::Wildcard(star) = item else { continue };
        for (at, key) in keys.iter().enumerate() {
            if keys[..at].contains(key) {
                return Err(unsupported(format!(
                    "with {key} in two USINGs, list the columns of *"
                )));
            }
            let (expr, column_name) = (Expr::Identifier(key.clone()), key.clone());
            let replaced = star.opt_replace.get_or_insert(ReplaceSelectItem { items: Vec::new() });
            replaced
                .items
                .push(ReplaceSelectElement { expr, column_name, as_keyword: true }.into());
        }
    }
    Ok(())
}

fn list_keys(from: &TableWithJoins, keys: &mut Vec<Ident>) -> Result<()> {
    use JoinConstraint::{Natural, Using};
    use JoinOperator::{FullOuter, Inner, Join as Plain, Left, LeftOuter, Right, RightOuter};
    for table in from.joins.iter().map(|join| &join.relation).chain([&from.relation]) {
        if let TableFactor::NestedJoin { table_with_joins, alias } = table {
            let shares = |join: &Join| {
                let (Plain(by) | Inner(by) | Left(by) | LeftOuter(by)) = &join.join_operator else {
                    return false;
                };
                matches!(by, Using(_) | Natural)
            };
            // Under one name, both sides' keys would show.
            if alias.is_some() && table_with_joins.joins.iter().any(shares) {
                return Err(unsupported(
                    "a join by USING or NATURAL cannot be given a name; use a subquery",
                ));
            }
            list_keys(table_with_joins, keys)?;
        }
    }
    for join in &from.joins {
        match &join.join_operator {
            Left(Using(names)) | LeftOuter(Using(names)) => {
                keys.extend(names.iter().flat_map(parts_of).map(|it| Ident::with_quote('"', it)));
            }
            Right(Using(_)) | RightOuter(Using(_)) | FullOuter(Using(_)) => {
                let advice = "write ON a.key = b.key, and select coalesce(a.key, b.key)";
                return Err(unsupported(format!(
                    "a RIGHT or FULL join has no \"USING\": {advice}"
                )));
            }
            Left(Natural) | LeftOuter(Natural) | Right(Natural) | RightOuter(Natural)
            | FullOuter(Natural) => {
                return Err(unsupported("an outer join cannot be \"NATURAL\": write ON"));
            }
            _ => {}
        }
    }
    Ok(())
}
