//! What surrounds the rows of an `INSERT`: `WITH`, `ON CONFLICT` and `RETURNING`.

use std::collections::BTreeSet;

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, ConflictTarget, OnConflictAction, OnInsert, TableObject},
};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Catalog, Reason};

use super::{
    Draft, Given, Part, Verb,
    given::{extra_name, without_rows},
    returning::ReturningDraft,
    target::{PartDraft, Target},
};
use crate::{
    Clock, Planner,
    ddl::column_position,
    error::{bad_sql, bad_sql_for, unsupported},
    primary_key::listed_names,
    quoted_name,
    syntax::{self, name_of, parts_of, sql_of},
};

/// What an `INSERT` does with a row whose key is taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OnConflict<P = Part> {
    /// It fails.
    Fail,
    /// It leaves the row out.
    DoNothing,
    /// It updates the row that has the key. The query reads [`Given::Proposed`] and
    /// [`Given::Conflicting`], and carries the numbers of the rows that it takes.
    DoUpdate(P),
}

impl<P> OnConflict<P> {
    /// That of `DO UPDATE`.
    pub fn part(&self) -> Option<&P> {
        if let Self::DoUpdate(part) = self { Some(part) } else { None }
    }
}

impl OnConflict<PartDraft> {
    pub(super) fn plan(
        self,
        planner: &Planner,
        target: &Target,
        clock: Clock,
    ) -> Result<OnConflict> {
        Ok(match self {
            Self::Fail => OnConflict::Fail,
            Self::DoNothing => OnConflict::DoNothing,
            Self::DoUpdate(part) => {
                let catalog = without_rows(target.catalog, target.table, &[])?;
                let number = format!("excluded.{}", quoted_name(&extra_name(0)));
                OnConflict::DoUpdate(part.plan(planner, target, &[number], &catalog, clock)?.0)
            }
        })
    }
}

pub(super) fn draft_insert(
    mut insert: ast::Insert,
    with: Option<ast::With>,
    catalog: &Catalog,
) -> Result<Draft<'_>> {
    let (on, returning, alias) =
        (insert.on.take(), insert.returning.take(), insert.table_alias.take());
    let (source, columns) = (insert.source.take(), std::mem::take(&mut insert.columns));
    let target = match &insert.table {
        TableObject::TableName(name)
            if insert.to_string() == format!("INSERT INTO {name} DEFAULT VALUES") =>
        {
            Target::named(name, alias.as_ref().map(|it| &it.alias), with.as_ref(), catalog)?
        }
        _ => {
            return Err(unsupported("write INSERT INTO table [(columns)], then VALUES or a query"));
        }
    };
    let source = match (source, with) {
        (Some(query), with @ Some(_)) if query.with.is_none() => {
            Some(ast::Query { with, ..*query }.into())
        }
        (Some(query), Some(_)) => Some(syntax::parse_query(&format!(
            "{} SELECT * FROM ({}) AS given",
            target.with,
            sql_of(&query)
        ))?),
        (source, _) => source,
    };
    let on_conflict = match on {
        None => OnConflict::Fail,
        Some(OnInsert::OnConflict(clause)) => on_conflict(clause, &target)?,
        Some(_) => return Err(unsupported("write ON CONFLICT in place of ON \"DUPLICATE\" KEY")),
    };
    let returning =
        returning.map(|items| ReturningDraft::of(items, &target, &[None], "")).transpose()?;
    let source = Some(ast::Insert { source, columns, ..insert });
    Ok(Draft { source, on_conflict, returning, ..Draft::new(Verb::Insert, target) })
}

fn on_conflict(clause: ast::OnConflict, target: &Target) -> Result<OnConflict<PartDraft>> {
    if let Some(named) = &clause.conflict_target
        && !is_primary_key(named, target)?
    {
        let name = &target.table.spec.name;
        return Err(bad_sql_for(
            Reason::NotTheKey,
            format!("ON \"CONFLICT\" does not name the PRIMARY KEY of {name:?}"),
        ));
    }
    let OnConflictAction::DoUpdate(update) = clause.action else {
        return Ok(OnConflict::DoNothing);
    };
    if clause.conflict_target.is_none() {
        return Err(bad_sql(
            "ON \"CONFLICT\" DO UPDATE needs the key's columns, or ON CONSTRAINT and its name",
        ));
    }
    let (alias, number) = (quoted_name(&target.alias), quoted_name(&extra_name(0)));
    let mut from = format!(
        "FROM {} AS {alias} JOIN {} AS excluded ON {alias}.{number} = excluded.{number}",
        Given::Conflicting.in_sql(),
        Given::Proposed.in_sql()
    );
    update.selection.iter().for_each(|it| from += &format!(" WHERE {}", sql_of(it)));
    let assignments = target.assignments(&update.assignments)?;
    Ok(OnConflict::DoUpdate(PartDraft { verb: Verb::Update, assignments, from }))
}

fn is_primary_key(named: &ConflictTarget, target: &Target) -> Result<bool> {
    let table = &target.table.spec;
    let key = table.primary_key.as_ref();
    Ok(match named {
        ConflictTarget::OnConstraint(name) => {
            let listed = || listed_names(target.catalog).remove(&target.table.id);
            key.is_some_and(|key| parts_of(name) == [&*key.name])
                || listed().is_some_and(|it| parts_of(name) == [it])
        }
        ConflictTarget::Columns(names) => {
            let columns = names.iter().map(|name| column_position(table, &name_of(name)));
            let columns = columns.collect::<Result<BTreeSet<_>>>()?;
            key.is_some_and(|key| columns == key.columns.iter().copied().collect())
        }
    })
}
