//! Writes the items of `FROM` that make rows out of the row before them in the one form that can be
//! planned: a lateral `SELECT` that unnests arrays.

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        Expr, Join, JoinConstraint, JoinOperator, Query, SetExpr, TableAlias, TableAliasColumnDef,
        TableFactor, Value,
    },
};

use super::{
    calls::{array, spell_out_unnest, varies},
    dialect::alias_of,
    parse_query, parts_of, sql_of,
};

/// The one column of a function is called what the function is.
fn name_function(from: &mut TableFactor) {
    spell_out_unnest(from);
    let alias = match from {
        TableFactor::Table { name, args: Some(_), alias, .. }
        | TableFactor::Function { name, alias, .. } => {
            Some(alias.get_or_insert(alias_of(parts_of(name).pop().unwrap_or_default())))
        }
        TableFactor::UNNEST { alias, array_exprs, .. } if array_exprs.len() == 1 => {
            Some(alias.get_or_insert(alias_of("unnest".into())))
        }
        _ => None,
    };
    if let Some(alias) = alias.filter(|alias| alias.columns.is_empty()) {
        alias.columns.push(TableAliasColumnDef { name: alias.name.clone(), data_type: None });
    }
}

/// Respells a `generate_series` or a `VALUES` that is not made of constants alone.
pub(super) fn spell_out(from: &mut TableFactor) -> Result<()> {
    name_function(from);
    if let TableFactor::Derived { lateral: true, subquery, .. } = from {
        if let Some(columns) = unnested_values(subquery) {
            subquery.body = parse_query(&format!("SELECT {columns}"))?.body;
        }
    } else if let Some((items, alias)) = series(from) {
        *from = unnested(&items, alias)?;
    }
    Ok(())
}

/// Makes `LEFT JOIN … ON true` of such an item an inner join, by giving an empty array one NULL.
pub(super) fn pad(join: &mut Join) -> Result<()> {
    let (JoinOperator::Left(on) | JoinOperator::LeftOuter(on)) = &join.join_operator else {
        return Ok(());
    };
    if !matches!(on, JoinConstraint::On(Expr::Value(it)) if it.value == Value::Boolean(true)) {
        return Ok(());
    }
    let inner = JoinOperator::Inner(on.clone());
    name_function(&mut join.relation);
    let function = match &join.relation {
        TableFactor::Derived { lateral: true, subquery, .. }
            if unnested_values(subquery).is_some() =>
        {
            join.join_operator = inner;
            return Ok(());
        }
        TableFactor::UNNEST { array_exprs, alias, with_ordinality: false, .. }
            if let [items] = &array_exprs[..] =>
        {
            varies(items).then(|| (sql_of(items), alias.clone()))
        }
        other => series(other),
    };
    if let Some((items, alias)) = function {
        let padded =
            format!("CASE WHEN cardinality({items}) > 0 THEN {items} ELSE ARRAY[({items})[1]] END");
        (join.relation, join.join_operator) = (unnested(&padded, alias)?, inner);
    }
    Ok(())
}

fn unnested(items: &str, alias: Option<TableAlias>) -> Result<TableFactor> {
    let subquery = parse_query(&format!("SELECT unnest({items})"))?;
    Ok(TableFactor::Derived { lateral: true, subquery, alias, sample: None })
}

/// The array of a `generate_series` that varies, and its alias.
fn series(from: &TableFactor) -> Option<(String, Option<TableAlias>)> {
    let (name, arguments, alias) = match from {
        TableFactor::Table { name, args: Some(args), alias, .. } => (name, &args.args, alias),
        TableFactor::Function { name, args, alias, .. } => (name, args, alias),
        _ => return None,
    };
    (parts_of(name).last()? == "generate_series" && varies(arguments)).then(|| {
        let arguments = Vec::from_iter(arguments.iter().map(sql_of)).join(", ");
        (format!("series_array({arguments})"), alias.clone())
    })
}

/// An `unnest` for each column of a `VALUES` that varies, and that gives all its rows.
fn unnested_values(query: &Query) -> Option<String> {
    let SetExpr::Values(values) = &*query.body else { return None };
    let (rows, width) = (&values.rows, values.rows.first()?.len());
    let applies = query.limit_clause.is_none()
        && query.fetch.is_none()
        && rows.iter().all(|row| row.len() == width)
        && rows.iter().flat_map(|row| row.iter()).any(varies);
    let column = |at: usize| {
        let items = array(rows.iter().map(|row| row[at].clone()).collect());
        format!("unnest({}) AS column{}", sql_of(&items), at + 1)
    };
    applies.then(|| Vec::from_iter((0..width).map(column)).join(", "))
}
