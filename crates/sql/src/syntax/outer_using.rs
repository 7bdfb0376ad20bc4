//! `USING` in a `RIGHT` or `FULL` join or an `ASOF` one, and `NATURAL` in any outer join, written out with `ON` and `coalesce`.
//!
//! DataFusion takes a shared column's bare name for the left side's, which is NULL where only the right has a row.

use std::ops::ControlFlow;

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        BinaryOperator, Distinct, Expr, GroupByExpr, Ident, Join, JoinConstraint, JoinOperator,
        OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr, TableFactor, TableWithJoins,
        Value, VisitorMut,
    },
};
use tallyfold_model::Reason;

use super::{
    ambiguity::ambiguous,
    call,
    columns::column_name,
    flow, name_of, parts_of,
    scope::{Scope, Tables, output_name},
};
use crate::{
    error::{bad_sql_for, unsupported},
    walk::WalkMut,
    write::visit_outside_subqueries,
};

/// The name and the value of each column of a `*`.
type Columns = Vec<(String, Expr)>;

pub(super) fn write_out(query: &mut Query, tables: Tables) -> Result<()> {
    query.walk_mut(&mut Writer(Scope::new(tables))).break_value().map_or(Ok(()), Err)
}

/// The columns that `*` has for an item of a query's `FROM`, if any of its joins shares columns.
pub(crate) fn joined_columns(
    item: &TableWithJoins,
    mut query: Box<Query>,
    tables: Tables,
) -> Result<Option<Vec<SelectItem>>> {
    if !super::joins::shares_columns(std::slice::from_ref(item))? {
        return Ok(None);
    }
    let mut writer = Writer(Scope::new(tables));
    writer.0.enter(&query);
    query.with.walk_mut(&mut writer).break_value().map_or(Ok(()), Err)?;
    Ok(Some(writer.joined(&mut item.clone())?.into_iter().map(named).collect()))
}

fn named((name, expr): (String, Expr)) -> SelectItem {
    SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', name) }
}

struct Writer<'a>(Scope<'a>);

impl VisitorMut for Writer<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        self.0.enter(query);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        flow(self.body(&mut query.body, query.order_by.as_mut()))?;
        self.0.leave(query);
        ControlFlow::Continue(())
    }
}

impl Writer<'_> {
    #[recursive::recursive]
    fn body(&self, body: &mut SetExpr, order: Option<&mut OrderBy>) -> Result<()> {
        match body {
            SetExpr::Select(select) if select.from.iter().any(needs_writing_out) => {
                self.select(select, order)
            }
            SetExpr::SetOperation { left, right, .. } => {
                [left, right].into_iter().try_for_each(|it| self.body(it, None))
            }
            _ => Ok(()),
        }
    }

    fn select(&self, select: &mut Select, order: Option<&mut OrderBy>) -> Result<()> {
        let columns = select
            .from
            .iter_mut()
            .map(|item| self.joined(item))
            .collect::<Result<Vec<_>>>()?
            .concat();
        for item in std::mem::take(&mut select.projection) {
            match item {
                SelectItem::Wildcard(_) => {
                    select.projection.extend(columns.iter().cloned().map(named))
                }
                SelectItem::UnnamedExpr(value) => {
                    select.projection.push(named((column_name(&value, &self.0), value)))
                }
                other => select.projection.push(other),
            }
        }
        let outputs = Vec::from_iter(select.projection.iter().filter_map(output_name));
        let mut keys = Vec::new();
        if let Some(OrderBy { kind: OrderByKind::Expressions(listed), .. }) = order {
            keys.extend(listed.iter_mut().map(|key| &mut key.expr));
        }
        if let Some(Distinct::On(listed)) = &mut select.distinct {
            keys.extend(listed);
        }
        // As a sort key, a bare name means an output column if there is one.
        keys.retain(|key| !bare_name(key).is_some_and(|name| outputs.contains(&name)));
        if let GroupByExpr::Expressions(listed, _) = &mut select.group_by {
            keys.extend(listed);
        }
        keys.into_iter()
            .chain(&mut select.selection)
            .chain(&mut select.having)
            .for_each(|it| substitute(it, &columns));
        substitute(&mut select.projection, &columns);
        substitute(&mut select.named_window, &columns);
        Ok(())
    }

    /// Gives each join of an item of `FROM` a plain condition.
    #[recursive::recursive]
    fn joined(&self, from: &mut TableWithJoins) -> Result<Columns> {
        let mut left = self.table(&mut from.relation)?;
        for Join { relation, join_operator, .. } in &mut from.joins {
            use JoinOperator::{AsOf, FullOuter, Inner, Left, LeftOuter, Right, RightOuter};
            let mut right = self.table(relation)?;
            let is_asof = matches!(join_operator, AsOf { .. });
            if let AsOf { match_condition, .. } = join_operator {
                substitute(match_condition, &[&left[..], &right].concat());
            }
            let mut merged = Columns::new();
            if let JoinOperator::Join(by)
            | Inner(by)
            | Left(by)
            | LeftOuter(by)
            | Right(by)
            | RightOuter(by)
            | AsOf { constraint: by, .. }
            | FullOuter(by) = join_operator
            {
                let shared: Vec<_> = match by {
                    JoinConstraint::Using(names) => names.iter().flat_map(parts_of).collect(),
                    JoinConstraint::Natural => left
                        .iter()
                        .map(|it| it.0.clone())
                        .filter(|name| right.iter().any(|it| it.0 == *name))
                        .collect(),
                    other => {
                        left.append(&mut right);
                        substitute(other, &left);
                        continue;
                    }
                };
                let mut equalities = Vec::new();
                for name in shared {
                    let (one, other) = (take(&mut left, &name)?, take(&mut right, &name)?);
                    equalities.push(binary(one.clone(), BinaryOperator::Eq, other.clone()));
                    // Workers fetch only their own keys of a later join's side if they are a plain column.
                    let value = if is_asof {
                        Expr::Nested(one.into())
                    } else {
                        call("coalesce", vec![one, other])
                    };
                    merged.push((name, value));
                }
                let all = equalities
                    .into_iter()
                    .reduce(|one, other| binary(one, BinaryOperator::And, other));
                *by = JoinConstraint::On(all.unwrap_or(Expr::value(Value::Boolean(true))));
            }
            left = [merged, left, right].concat();
        }
        Ok(left)
    }

    fn table(&self, table: &mut TableFactor) -> Result<Columns> {
        if let TableFactor::NestedJoin { table_with_joins, alias: None } = table {
            return self.joined(table_with_joins);
        }
        let columns = self.0.of_table(table).filter(|all| all.iter().all(|it| it.table.is_some()));
        let unknown = || {
            unsupported(
                "the columns of an outer join by USING or NATURAL are not known: check the tables' names, and give each subquery an alias",
            )
        };
        Ok(columns
            .ok_or_else(unknown)?
            .iter()
            .map(|it| (it.name.clone(), it.reference()))
            .collect())
    }
}

#[recursive::recursive]
fn needs_writing_out(from: &TableWithJoins) -> bool {
    let is_within = |table: &TableFactor| matches!(table, TableFactor::NestedJoin { table_with_joins, alias: None } if needs_writing_out(table_with_joins));
    is_within(&from.relation)
        || from.joins.iter().any(|join| is_within(&join.relation) || is_misread(join))
}

/// Whether DataFusion would give a wrong value for a column that the join shares.
pub(super) fn is_misread(join: &Join) -> bool {
    use JoinConstraint::{Natural, Using};
    use JoinOperator::{AsOf, FullOuter, Left, LeftOuter, Right, RightOuter};
    match &join.join_operator {
        AsOf { constraint: by, .. } | Right(by) | RightOuter(by) | FullOuter(by) => {
            matches!(by, Using(_) | Natural)
        }
        other => matches!(other, Left(Natural) | LeftOuter(Natural)),
    }
}

/// Puts its value in the place of each shared column's bare name.
fn substitute(part: &mut impl WalkMut, columns: &Columns) {
    visit_outside_subqueries(part, |expr| {
        if let Expr::Identifier(name) = expr
            && let [(_, shared @ (Expr::Function(_) | Expr::Nested(_)))] =
                Vec::from_iter(columns.iter().filter(|it| it.0 == name_of(name)))[..]
        {
            *expr = shared.clone();
        }
    });
}

fn take(side: &mut Columns, name: &str) -> Result<Expr> {
    match &Vec::from_iter(side.extract_if(.., |it| it.0 == name))[..] {
        [(_, value)] => Ok(value.clone()),
        [] => Err(bad_sql_for(
            Reason::UnknownColumn,
            format!("there is no column \"{name}\" on both sides of the join"),
        )),
        _ => Err(ambiguous(name)),
    }
}

fn bare_name(key: &Expr) -> Option<String> {
    match key {
        Expr::Nested(inner) => bare_name(inner),
        Expr::Identifier(name) => Some(name_of(name)),
        _ => None,
    }
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: left.into(), op, right: right.into() }
}
