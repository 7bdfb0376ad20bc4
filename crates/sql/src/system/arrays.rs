//! Writes out the forms in which tools go through an array of the catalog, such as the columns of a key.
//!
//! `WITH ORDINALITY` and `generate_subscripts` in `FROM` become lateral subqueries, and `ARRAY(SELECT …)` over one
//! of those becomes an `array_agg`. Any other form is left as it is, for the planner to refuse.

use std::ops::ControlFlow;

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        Expr, Function, FunctionArguments, Ident, JoinOperator, OrderByKind, Query, Select,
        SelectItem, TableFactor, VisitorMut,
    },
};

use crate::{
    syntax::{self, called, flow, name_of, parts_of, plain_arguments, sql_of},
    walk::{WalkMut, walk_expressions, walk_expressions_mut},
};

/// The tables that have arrays, each with the column that identifies its rows.
const ROW_IDS: [(&str, &str); 2] =
    [("pg_catalog.pg_constraint", "oid"), ("pg_catalog.pg_index", "indexrelid")];

pub(super) fn write_out(query: &mut Query) -> Result<()> {
    query.walk_mut(&mut Writer).break_value().map_or(Ok(()), Err)
}

struct Writer;

impl VisitorMut for Writer {
    type Break = DataFusionError;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        let tables = select.from.iter().flat_map(|from| {
            [&from.relation].into_iter().chain(from.joins.iter().map(|join| &join.relation))
        });
        walk_expressions_mut(&mut select.projection, |expr| match expr {
            Expr::Function(Function { name, args: FunctionArguments::Subquery(items), .. })
                if parts_of(name) == ["array"]
                    && let Some(text) = tables.clone().find_map(|it| aggregated(items, it)) =>
            {
                flow(syntax::parse_expr(&text).map(|array| *expr = array))
            }
            _ => ControlFlow::Continue(()),
        })
    }

    fn post_visit_table_factor(&mut self, from: &mut TableFactor) -> ControlFlow<Self::Break> {
        let Some(text) = Expansion::of(from).and_then(|it| it.numbered()) else {
            return ControlFlow::Continue(());
        };
        flow(syntax::parse_query(&format!("SELECT * FROM {text}")).map(|query| {
            *from = query.body.as_select().expect("it was written so").from[0].relation.clone();
        }))
    }
}

/// A function in `FROM` that gives a row for each item of some columns.
struct Expansion<'a> {
    arrays: Vec<&'a Expr>,
    gives: Gives,
    name: &'a Ident,
    columns: Vec<&'a Ident>,
}

enum Gives {
    Items,
    NumberedItems,
    Subscripts,
}

impl<'a> Expansion<'a> {
    fn of(from: &'a TableFactor) -> Option<Self> {
        let (function, mut arrays, alias, is_numbered) = match from {
            TableFactor::UNNEST {
                array_exprs, alias, with_ordinality, with_offset: false, ..
            } => (vec!["unnest".into()], array_exprs.iter().collect(), alias, with_ordinality),
            TableFactor::Table {
                name,
                args: Some(call),
                alias,
                with_ordinality,
                sample: None,
                ..
            } => (parts_of(name), plain_arguments(&call.args)?, alias, with_ordinality),
            TableFactor::Function { name, args, alias, with_ordinality, .. } => {
                (parts_of(name), plain_arguments(args)?, alias, with_ordinality)
            }
            _ => return None,
        };
        let gives = match (function.join(".").trim_start_matches("pg_catalog."), is_numbered) {
            ("unnest", false) => Gives::Items,
            ("unnest", true) => Gives::NumberedItems,
            ("generate_subscripts", false) if arrays.len() == 2 => {
                arrays.pop().filter(|dimension| dimension.to_string() == "1")?;
                Gives::Subscripts
            }
            _ => return None,
        };
        let alias = alias.as_ref()?;
        let mut columns = Vec::from_iter(alias.columns.iter().map(|it| &it.name));
        if columns.is_empty() {
            columns.push(&alias.name);
        }
        let are_columns = arrays.iter().all(|it| is_column(it));
        are_columns.then_some(Self { arrays, gives, name: &alias.name, columns })
    }

    /// The text of a lateral subquery with the same rows, if they have numbers.
    fn numbered(&self) -> Option<String> {
        let each = |function: &str| {
            let calls = self.arrays.iter().map(|it| format!("{function}({})", sql_of(*it)));
            Vec::from_iter(calls)
        };
        let values = match self.gives {
            Gives::Items => return None,
            Gives::NumberedItems => {
                let lengths = each("cardinality").join(", ");
                let numbers = format!("generate_series(1, greatest({lengths})::BIGINT)");
                [each("unnest"), vec![numbers]].concat()
            }
            Gives::Subscripts => {
                vec![format!("generate_subscripts({}, 1)", sql_of(self.arrays[0]))]
            }
        };
        (values.len() == self.columns.len()).then_some(())?;
        let values = values.iter().enumerate().map(|(at, it)| format!(r#"{it} AS "value {at}""#));
        let columns = Vec::from_iter(self.columns.iter().map(ToString::to_string)).join(", ");
        Some(format!(
            "LATERAL (SELECT {}) AS {} ({columns})",
            Vec::from_iter(values).join(", "),
            self.name
        ))
    }
}

fn is_column(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

/// The text for `ARRAY(items)`, if that query goes through an array of this outer table.
///
/// A subquery may read the outer row only in an equality of its `WHERE`. So it is run over a copy of the whole table,
/// under the same name, and the outer row then picks its items by its id.
fn aggregated(items: &Query, outer: &TableFactor) -> Option<String> {
    let TableFactor::Table { name, args: None, .. } = outer else { return None };
    let (table, row) = (super::qualified(&parts_of(name))?, called(outer)?);
    let (_, id) = ROW_IDS.iter().find(|(listed, _)| *listed == table)?;

    let select = items.body.as_select()?;
    let OrderByKind::Expressions(order) = &items.order_by.as_ref()?.kind else { return None };
    let ([SelectItem::ExprWithAlias { expr: value, alias }], [from], [order]) =
        (&select.projection[..], &select.from[..], &order[..])
    else {
        return None;
    };
    let is_of_row = |array: &&Expr| matches!(array, Expr::CompoundIdentifier(parts) if name_of(&parts[0]) == name_of(row));
    // A window or a right join would mix the items of different rows.
    let find_window = |it: &Expr| match it {
        Expr::Function(call) if call.over.is_some() => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    let keeps_rows_apart = Expansion::of(&from.relation)?.arrays.iter().all(is_of_row)
        && walk_expressions(value, find_window).is_continue()
        && from.joins.iter().all(|join| {
            use JoinOperator::{Inner, Join, Left, LeftOuter};
            matches!(join.join_operator, Join(_) | Inner(_) | Left(_) | LeftOuter(_))
        });

    let (value, from, key) = (sql_of(value), sql_of(from), sql_of(&order.expr));
    let filter = select.selection.as_ref().map(|it| format!(" WHERE {}", sql_of(it)));
    let filter = filter.unwrap_or_default();
    let has_no_other_clause =
        sql_of(items) == format!("SELECT {value} AS {alias} FROM {from}{filter} ORDER BY {key}");
    let key = match &order.expr {
        Expr::Identifier(name) if name_of(name) == name_of(alias) => &value,
        other => is_column(other).then_some(&key)?,
    };
    (keeps_rows_apart && has_no_other_clause).then(|| {
        format!(
            r#"coalesce((SELECT array_agg("the item" ORDER BY "its place")
            FROM (SELECT {value} AS "the item", {key} AS "its place", {row}.{id} AS "its row"
                FROM {table} AS {row} CROSS JOIN {from}{filter}) AS "all items"
            WHERE "its row" = {row}.{id}), '{{}}')"#
        )
    })
}
