//! `MERGE`: a query for each `WHEN`, of the rows that no earlier one has taken.
//!
//! The table may be large and the source small, so the table never has to leave its partitions. The
//! source's unmatched rows are found against just those of the table's rows that some source row matches.

use std::collections::BTreeSet;

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        self, BinaryOperator, Expr, MergeAction, MergeClauseKind, MergeInsertKind, OutputClause,
        TableWithJoins,
    },
};
use tallyfold_model::Catalog;

use super::{
    Draft, Verb,
    returning::{ReturningDraft, own_column},
    target::{PartDraft, Target},
};
use crate::{
    error::{bad_sql, unsupported},
    insert::Targets,
    quoted_name,
    syntax::{NOTHING, parts_of, sql_of},
    ties,
};

pub(super) fn draft(
    merge: ast::Merge,
    with: Option<ast::With>,
    catalog: &Catalog,
) -> Result<Draft<'_>> {
    let mut target = Target::of(&merge.table, with.as_ref(), catalog)?;
    if with.is_none() {
        // Each `WHEN` reads the source again, and must find the same rows.
        target.with = sql_of(&ties::repeatable_with()?);
    }
    let (table, source, on) = (&target.relation, sql_of(&merge.source), sql_of(&*merge.on));
    let joined = format!("FROM {table}, {source} WHERE ({on})");
    let unmatched = format!(
        "FROM {source} WHERE NOT EXISTS (SELECT 1 FROM (SELECT * FROM {table} WHERE EXISTS \
         (SELECT 1 FROM {source} WHERE {on})) AS {} WHERE {on})",
        quoted_name(&target.alias)
    );
    // The rows of each kind that are left, unless a clause without a condition has taken them all.
    let mut left = [Some(joined.clone()), Some(unmatched)];
    let mut parts = Vec::new();
    for clause in &merge.clauses {
        let left = match clause.clause_kind {
            MergeClauseKind::Matched => &mut left[0],
            MergeClauseKind::NotMatched | MergeClauseKind::NotMatchedByTarget => &mut left[1],
            MergeClauseKind::NotMatchedBySource => {
                return Err(unsupported(
                    "NOT MATCHED BY \"SOURCE\" is not supported; use NOT EXISTS in a DELETE or an UPDATE",
                ));
            }
        };
        let mut from = left
            .take()
            .ok_or_else(|| bad_sql("a WHEN cannot follow one of its kind that has no condition"))?;
        if let Some(condition) = clause.predicate.as_ref().map(sql_of) {
            *left = Some(format!("{from} AND ({condition}) IS NOT TRUE"));
            from += &format!(" AND ({condition})");
        }
        let action = action(&clause.action, &target)?;
        parts.extend(action.map(|(verb, assignments)| PartDraft { verb, assignments, from }));
    }
    let mut inserts = parts.iter().filter(|it| it.verb == Verb::Insert);
    let inserts_sought_keys = inserts.all(|it| seeks_key(&merge.on, &it.assignments, &target));
    let conditions = merge.clauses.iter().filter_map(|it| it.predicate.clone()).chain([*merge.on]);
    let texts = String::from_iter(parts.iter().map(|it| it.from.as_str()));
    let tested_columns = target.columns_in(&Vec::from_iter(conditions), &merge.source, &texts);
    let returning = match merge.output {
        Some(OutputClause::Returning { select_items, .. }) => {
            let source = TableWithJoins { relation: merge.source, joins: Vec::new() };
            Some(ReturningDraft::of(select_items, &target, &[Some(&source), None], &joined)?)
        }
        Some(OutputClause::Output { .. }) => {
            return Err(unsupported("write RETURNING in place of \"OUTPUT\""));
        }
        None => None,
    };
    Ok(Draft {
        parts,
        is_joined: true,
        tested_columns,
        inserts_sought_keys,
        returning,
        ..Draft::new(Verb::Merge, target)
    })
}

type Assignments = Vec<(usize, Expr)>;

/// Whether an `ON` says just that the table's key equals the key of an inserted row.
fn seeks_key(on: &Expr, inserted: &Assignments, target: &Target) -> bool {
    let equated = |column: &Expr, value: &Expr| {
        own_column(column, target).filter(|&at| inserted.contains(&(at, value.clone())))
    };
    let (mut open, mut columns) = (vec![on], BTreeSet::new());
    while let Some(test) = open.pop() {
        match test {
            Expr::Nested(inner) => open.push(inner),
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                open.extend([&**left, right])
            }
            Expr::BinaryOp { left, op: BinaryOperator::Eq, right }
                if let Some(at) = equated(left, right).or_else(|| equated(right, left)) =>
            {
                columns.insert(at);
            }
            _ => return false,
        }
    }
    target.table.spec.primary_key.iter().any(|key| columns == key.columns.iter().copied().collect())
}

/// `None` for `DO NOTHING`.
fn action(action: &MergeAction, target: &Target) -> Result<Option<(Verb, Assignments)>> {
    let form =
        || unsupported("a WHEN takes UPDATE SET …, DELETE, INSERT … VALUES (…) or DO NOTHING");
    Ok(match action {
        MergeAction::Delete { .. } => Some((Verb::Delete, Vec::new())),
        MergeAction::Update(ast::MergeUpdateExpr {
            assignments,
            update_predicate: None,
            delete_predicate: None,
            ..
        }) => match &assignments[..] {
            [only] if only.target.to_string() == NOTHING => None,
            _ => Some((Verb::Update, target.assignments(assignments)?)),
        },
        MergeAction::Insert(ast::MergeInsertExpr {
            columns, kind, insert_predicate: None, ..
        }) => {
            let MergeInsertKind::Values(values) = kind else { return Err(form()) };
            let [row] = &values.rows[..] else { return Err(form()) };
            if columns.first().is_some_and(|it| it.to_string() == NOTHING) {
                return Ok(None);
            }
            let names = Vec::from_iter(columns.iter().map(|name| parts_of(name).join(".")));
            let mut columns = Targets::of(target.table, &names)?;
            columns.fit(row.len())?;
            let spec = &target.table.spec;
            let with_defaults =
                spec.shown().into_iter().filter(|(at, _)| spec.rules(*at).default.is_some());
            let omitted =
                with_defaults.map(|(_, column)| column).filter(|it| !columns.list.contains(it));
            let names = columns.list.iter().chain(omitted).map(|it| it.name.clone());
            let default = ast::Expr::Identifier("DEFAULT".into());
            Some((
                Verb::Insert,
                target
                    .values_for(names.zip(row.iter().cloned().chain(std::iter::repeat(default))))?,
            ))
        }
        _ => return Err(form()),
    })
}
