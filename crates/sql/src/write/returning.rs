//! `RETURNING`: a query of the rows as they were written.
//!
//! It may also read the other tables of an `UPDATE … FROM`, a `DELETE … USING` or a `MERGE`. Those
//! columns are *carried*: the queries that find the rows give them too.

use arrow::{array::new_empty_array, datatypes::DataType};
use bytes::Bytes;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        Expr, Ident, SelectItem, SelectItemQualifiedWildcardKind, TableWithJoins,
    },
};
use serde::{Deserialize, Serialize};

use super::{
    Given, Select,
    given::{extra_name, unnamed_rows, without_rows},
    target::{Target, require_one_for_each_row, visit_outside_subqueries},
};
use crate::{
    Accuracy, Clock, OutputColumn, Planner,
    error::{carry, unsupported},
    names::Names,
    quoted_name,
    sandboxed::{read_batch, write_batch},
    syntax::{self, called, name_columns, name_of, parts_of, shown_name, sql_of},
};

/// What a client is given for each row that its statement has written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Returning {
    /// A query of [`Given::Returned`].
    pub select: Select,
    /// If it only picks columns of the table, their positions. It need not be run then.
    pub picks: Option<Vec<usize>>,
    /// The names of its columns, and their types and then their SQL types as those of an Arrow stream.
    names: Vec<String>,
    types: Bytes,
}

impl Returning {
    /// The columns of the answer.
    pub fn columns(&self) -> tallyfold_model::Result<Vec<OutputColumn>> {
        let types = read_batch(self.types.clone())?;
        let type_at = |at: usize| types.column(at).data_type().clone();
        let column = |(at, name): (usize, &String)| OutputColumn {
            name: name.clone(),
            data_type: type_at(at),
            sql_type: type_at(self.names.len() + at),
            bound: Accuracy::Exact,
        };
        Ok(self.names.iter().enumerate().map(column).collect())
    }
}

pub(super) struct ReturningDraft {
    /// What the statement's queries must carry.
    pub carried: Vec<String>,
    select: String,
    /// A query of the same items that needs nothing carried.
    pub as_written: String,
    picks: Option<Vec<usize>>,
}

/// The items of a statement's `FROM`. `None` is the table that it writes to.
pub(super) type Relations<'a> = [Option<&'a TableWithJoins>];

impl ReturningDraft {
    /// `from` is where the statement's query finds the `relations`.
    pub fn of(
        items: Vec<SelectItem>,
        target: &Target,
        relations: &Relations,
        from: &str,
    ) -> Result<Self> {
        let mut listed = Vec::new();
        for item in items {
            match item {
                SelectItem::Wildcard(_) => {
                    for relation in relations {
                        listed.extend(match relation {
                            Some(item) => columns_of_item(item, target, from)?,
                            None => columns_of(&target.alias, target, from)?,
                        });
                    }
                }
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    _,
                ) => {
                    listed.extend(columns_of(
                        &parts_of(&name).pop().unwrap_or_default(),
                        target,
                        from,
                    )?);
                }
                other => listed.push(other),
            }
        }
        let items = Vec::from_iter(listed.iter().map(sql_of)).join(", ");
        let (mut carried, mut texts, mut picks) = (Vec::new(), Vec::new(), Some(Vec::new()));
        for item in listed {
            let (mut value, name) = with_name(item)?;
            require_one_for_each_row(&mut value)?;
            picks = picks
                .zip(own_column(&value, target))
                .map(|(earlier, at)| [earlier, vec![at]].concat());
            visit_outside_subqueries(&mut value, |expr| {
                let is_column = matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
                if is_column && relations.len() > 1 && own_column(expr, target).is_none() {
                    let extra = Expr::Identifier(Ident::with_quote('"', extra_name(carried.len())));
                    carried.push(sql_of(&std::mem::replace(expr, extra)));
                }
            });
            texts.push(format!("{} AS {}", sql_of(&value), quoted_name(&name)));
        }
        let (rows, alias) = (Given::Returned.in_sql(), quoted_name(&target.alias));
        let select = format!("{} SELECT {} FROM {rows} AS {alias}", target.with, texts.join(", "));
        let picks = picks.filter(|_| crate::layout::is_as_stored(&target.table.spec));
        let as_written = match carried.is_empty() {
            true => select.clone(),
            false => format!("{} SELECT {items} {from}", target.with),
        };
        Ok(Self { carried, select, as_written, picks })
    }

    pub fn plan(
        self,
        planner: &Planner,
        target: &Target,
        carried: &[DataType],
        clock: Clock,
    ) -> Result<Returning> {
        let catalog = without_rows(target.catalog, target.table, carried)?;
        let columns = planner.select(syntax::parse_query(&self.select)?, &catalog, clock)?.columns;
        let types =
            columns.iter().map(|it| &it.data_type).chain(columns.iter().map(|it| &it.sql_type));
        let types =
            unnamed_rows(types.map(new_empty_array).collect()).and_then(|it| write_batch(&it));
        let names = columns.into_iter().map(|it| it.name).collect();
        Ok(Returning {
            select: self.select.into(),
            picks: self.picks,
            names,
            types: types.map_err(carry)?.into(),
        })
    }
}

/// What `*` stands for in one item of a `FROM`.
fn columns_of_item(item: &TableWithJoins, target: &Target, from: &str) -> Result<Vec<SelectItem>> {
    let star = syntax::parse_query(&format!("{} SELECT * {from}", target.with))?;
    let names = Names::new(target.catalog, None, None);
    if let Some(columns) = syntax::joined_columns(item, star, &|table| names.columns_of(table))? {
        return Ok(columns);
    }
    let mut columns = Vec::new();
    for table in [&item.relation].into_iter().chain(item.joins.iter().map(|join| &join.relation)) {
        let name =
            called(table).ok_or_else(|| unsupported("list the columns after \"RETURNING\""))?;
        columns.extend(columns_of(&name_of(name), target, from)?);
    }
    Ok(columns)
}

/// What `relation.*` stands for.
fn columns_of(relation: &str, target: &Target, from: &str) -> Result<Vec<SelectItem>> {
    let names = if relation == target.alias {
        target.table.spec.shown().iter().map(|(_, it)| it.name.clone()).collect()
    } else {
        let star = format!("{} SELECT {}.* {from}", target.with, quoted_name(relation));
        let plan = Names::new(target.catalog, None, None).plan(syntax::parse_query(&star)?)?;
        Vec::from_iter(plan.schema().fields().iter().map(|it| shown_name(it.name()).to_owned()))
    };
    let column = |name: &String| {
        Expr::CompoundIdentifier([relation, name].map(|it| Ident::with_quote('"', it)).into())
    };
    Ok(names.iter().map(column).map(SelectItem::UnnamedExpr).collect())
}

/// An item's value, and the name that it must keep when that is rewritten.
fn with_name(item: SelectItem) -> Result<(Expr, String)> {
    let mut items = [item];
    name_columns(&mut items, None);
    match &items {
        [SelectItem::ExprWithAlias { expr, alias }] => Ok((expr.clone(), name_of(alias))),
        [SelectItem::UnnamedExpr(column)] if let Some([.., name]) = name_parts(column) => {
            Ok((column.clone(), name_of(name)))
        }
        _ => Err(unsupported("\"RETURNING\" takes expressions and stars")),
    }
}

fn name_parts(column: &Expr) -> Option<&[Ident]> {
    match column {
        Expr::Identifier(name) => Some(std::slice::from_ref(name)),
        Expr::CompoundIdentifier(parts) => Some(parts),
        _ => None,
    }
}

/// The position of the column that an expression is, if that is one of the table's.
pub(super) fn own_column(expr: &Expr, target: &Target) -> Option<usize> {
    let (name, relation) = name_parts(expr)?.split_last()?;
    let is_own = relation.last().is_none_or(|it| name_of(it) == target.alias);
    target.table.spec.columns.iter().position(|it| is_own && it.name == name_of(name))
}
