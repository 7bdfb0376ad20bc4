//! `CREATE TABLE`, and what a materialized view may be.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use datafusion::{
    common::{ScalarValue, tree_node::TreeNodeRecursion},
    error::Result,
    logical_expr::{Expr, LogicalPlan},
    sql::sqlparser::ast::{
        self, CreateTableOptions, SqlOption, helpers::stmt_create_table::CreateTableBuilder,
    },
};
use tallyfold_model::{
    Catalog, ColumnType, Expiry, OnCommit, Placement, Reason, TableSpec, TemporarySchema,
};

use crate::{
    Clock, Fragment,
    cut::cut,
    declare::columns::{CONSTRAINTS, Draft},
    error::{bad_sql, bad_sql_for, carry, suggestion, unsupported},
    expand::call_of,
    primary_key, scalar,
    syntax::{name_of, parts_of},
    types,
};

const MOST_COLUMNS: usize = 1600;
/// The longest name of a table, a view, a column or a schema.
pub const LONGEST_NAME_BYTES: usize = 63;
const OPTIONS: [&str; 6] =
    ["time_column", "cluster_by", "retention", "expiry", "placement", "version_column"];

/// The catalog's name for a table or a view that a statement changes, which need not exist.
pub(crate) fn relation_name(name: &ast::ObjectName, catalog: &Catalog) -> Result<String> {
    catalog.resolve_target(&parts_of(name)).map_err(carry)
}

/// The same for one that is to be made.
pub(crate) fn name_to_create(
    name: &ast::ObjectName,
    is_temporary: bool,
    catalog: &Catalog,
) -> Result<String> {
    let name = catalog.name_to_create(&parts_of(name), is_temporary).map_err(carry)?;
    checked_name(catalog.split(&name).1).map(|_| name)
}

/// A name that nobody has given, made as PostgreSQL would.
pub(crate) fn free_name(stem: &str, suffix: &str, is_taken: impl Fn(&str) -> bool) -> String {
    let endings =
        [suffix.to_owned()].into_iter().chain((1..).map(|nth: u64| format!("{suffix}{nth}")));
    let mut names = endings.map(|ending| {
        format!("{}{ending}", &stem[..stem.floor_char_boundary(LONGEST_NAME_BYTES - ending.len())])
    });
    names.find(|name| !is_taken(name)).expect("the numbers do not end")
}

pub(crate) fn checked_name(name: &str) -> Result<String> {
    if name.is_empty() || name.len() > LONGEST_NAME_BYTES || name.contains(char::is_control) {
        let rule = format!("1 to {LONGEST_NAME_BYTES} bytes, and no control characters");
        return Err(bad_sql(format!("the name {name:?} must have {rule}")));
    }
    Ok(name.to_owned())
}

pub(crate) fn table_spec(
    create: &ast::CreateTable,
    catalog: &Catalog,
    clock: Clock,
) -> Result<TableSpec> {
    let understood = CreateTableBuilder::new(create.name.clone())
        .if_not_exists(create.if_not_exists)
        .temporary(create.temporary)
        .global(create.global.filter(|_| create.temporary))
        .on_commit(create.on_commit)
        .columns(create.columns.clone())
        .constraints(create.constraints.clone())
        .table_options(create.table_options.clone());
    if understood.build().to_string() != create.to_string() {
        return Err(unsupported(
            "CREATE TABLE takes columns, constraints, WITH (options) and ON COMMIT, and nothing else",
        ));
    }
    check_width(create.columns.len())?;
    let mut names = BTreeSet::new();
    if let Some(twice) =
        create.columns.iter().map(|it| name_of(&it.name)).find(|name| !names.insert(name.clone()))
    {
        return Err(bad_sql(format!("there are two columns called \"{twice}\"")));
    }
    let name = name_to_create(&create.name, create.temporary, catalog)?;
    if create.on_commit.is_some() && TemporarySchema::of(&name).is_none() {
        return Err(bad_sql("only a temporary table has ON \"COMMIT\""));
    }
    let mut draft = Draft::of(TableSpec::plain(name, Vec::new()), clock);
    create.columns.iter().try_for_each(|column| draft.add_column(column, false))?;
    create.columns.iter().try_for_each(|column| draft.add_checks_of(column))?;
    for constraint in &create.constraints {
        match constraint {
            ast::TableConstraint::Check(check) => draft.add_check(check, true)?,
            ast::TableConstraint::PrimaryKey(_) => {}
            other => {
                return Err(unsupported(format!("a table cannot have {other}: {CONSTRAINTS}")));
            }
        }
    }
    let mut spec = draft.spec;
    Arc::make_mut(&mut spec.declared).on_commit = match create.on_commit {
        Some(ast::OnCommit::DeleteRows) => Some(OnCommit::DeleteRows),
        Some(ast::OnCommit::Drop) => Some(OnCommit::Drop),
        Some(ast::OnCommit::PreserveRows) | None => None,
    };
    primary_key::declare(create, &mut spec)?;
    let options = match &create.table_options {
        CreateTableOptions::None => &[][..],
        CreateTableOptions::With(options) => options,
        _ => return Err(bad_sql("options are written WITH (name = 'value', ...)")),
    };
    let mut given = BTreeSet::new();
    for option in options {
        let (key, value) = key_and_value(option)?;
        set_option(&mut spec, &key, &value)?;
        if !given.insert(key.clone()) {
            return Err(bad_sql(format!("the option \"{key}\" is given twice")));
        }
    }
    check_options(&spec).map(|()| spec)
}

pub(crate) fn check_width(columns: usize) -> Result<()> {
    if !(1..=MOST_COLUMNS).contains(&columns) {
        return Err(bad_sql(format!("a table has 1 to {MOST_COLUMNS} columns")));
    }
    Ok(())
}

pub(crate) fn check_options(spec: &TableSpec) -> Result<()> {
    if spec.retention.is_some() && spec.time_column.is_none() {
        return Err(bad_sql("\"retention\" needs a time_column to go by"));
    }
    if spec.expiry == Expiry::Row && spec.time_column.is_none() {
        return Err(bad_sql("\"expiry\" needs a time_column to go by"));
    }
    primary_key::check_options(spec)
}

pub(crate) fn column_position(spec: &TableSpec, name: &str) -> Result<usize> {
    let found = spec.columns.iter().position(|column| column.name == name);
    let unknown = || unknown_column(name, spec.shown().iter().map(|(_, it)| it.name.as_str()));
    found.filter(|&at| !spec.rules(at).is_dropped).ok_or_else(unknown)
}

pub(crate) fn unknown_column<'a>(
    name: &str,
    known: impl Iterator<Item = &'a str>,
) -> datafusion::error::DataFusionError {
    bad_sql_for(
        Reason::UnknownColumn,
        format!("there is no column \"{name}\"{}", suggestion(name, known)),
    )
}

pub(crate) fn key_and_value(option: &SqlOption) -> Result<(String, String)> {
    let pair = match option {
        SqlOption::KeyValue { key, value: ast::Expr::Identifier(word) } => {
            Some((key, name_of(word)))
        }
        SqlOption::KeyValue { key, value: ast::Expr::Value(text) } => {
            Some(key).zip(text.clone().into_string())
        }
        _ => None,
    };
    let (key, value) =
        pair.ok_or_else(|| bad_sql(format!("an option is written name = 'value', not {option}")))?;
    Ok((name_of(key), value))
}

pub(crate) fn set_option(spec: &mut TableSpec, key: &str, value: &str) -> Result<()> {
    let names = || spec.columns.iter().map(|column| column.name.as_str());
    let find = || {
        let at = names()
            .position(|name| name == value)
            .or_else(|| names().position(|name| name == value.to_lowercase()));
        let at = at.ok_or_else(|| {
            bad_sql_for(
                Reason::UnknownColumn,
                format!("{key}: there is no column \"{value}\"{}", suggestion(value, names())),
            )
        })?;
        Ok::<_, datafusion::error::DataFusionError>((at, spec.columns[at].column_type))
    };
    match key {
        "time_column" => match find()? {
            (at, ColumnType::Timestamp | ColumnType::Date) => spec.time_column = Some(at),
            (_, other) => {
                return Err(bad_sql(format!(
                    "\"{key}\" must be a TIMESTAMP or a DATE, not {other}"
                )));
            }
        },
        "cluster_by" => match find()? {
            (_, ColumnType::Double) => {
                return Err(bad_sql(format!("\"{key}\" cannot be a DOUBLE PRECISION")));
            }
            (at, _) => spec.cluster_by = Some(at),
        },
        "version_column" => {
            let (at, _) = find()?;
            primary_key::set_version_column(spec, at)?;
        }
        "retention" => spec.retention = retention(value)?,
        "expiry" => {
            spec.expiry = match value.to_lowercase().as_str() {
                "batch" if spec.primary_key.is_some() => {
                    return Err(bad_sql("a table with a primary key expires by row"));
                }
                "batch" => Expiry::Batch,
                "row" => Expiry::Row,
                _ => return Err(bad_sql(format!("\"{key}\" is 'batch' or 'row', not '{value}'"))),
            }
        }
        "placement" => {
            spec.placement = match value.to_lowercase().as_str() {
                "packed" => Placement::Packed,
                "scattered" => Placement::Scattered,
                _ => {
                    return Err(bad_sql(format!(
                        "\"{key}\" is 'packed' or 'scattered', not '{value}'"
                    )));
                }
            }
        }
        _ => {
            return Err(bad_sql(format!(
                "there is no option \"{key}\"{}",
                suggestion(key, OPTIONS)
            )));
        }
    }
    Ok(())
}

/// The value of the option `retention`. It is `None` for ever.
pub(crate) fn retention(value: &str) -> Result<Option<Duration>> {
    let refusal = || {
        bad_sql(format!("\"retention\" must be a time like '35 days', or 'forever', not '{value}'"))
    };
    (!value.eq_ignore_ascii_case("forever"))
        .then(|| duration(value).ok_or_else(refusal))
        .transpose()
}

pub(crate) fn duration(text: &str) -> Option<Duration> {
    text.contains(char::is_alphabetic).then_some(())?;
    let interval =
        scalar::convert(&ScalarValue::from(text).to_array().ok()?, &types::INTERVAL).ok()?;
    let ScalarValue::IntervalMonthDayNano(Some(parts)) =
        ScalarValue::try_from_array(&interval, 0).ok()?
    else {
        return None;
    };
    longest(parts)
}

/// A month counts as 31 days and a year as 366, so that nothing is dropped early.
pub(crate) fn longest(parts: arrow::datatypes::IntervalMonthDayNano) -> Option<Duration> {
    let (months, days) = (u64::try_from(parts.months).ok()?, u64::try_from(parts.days).ok()?);
    let days = months / 12 * 366 + months % 12 * 31 + days;
    let time = Duration::from_nanos(parts.nanoseconds.try_into().ok()?);
    Some(Duration::from_secs(days * 86_400) + time).filter(|duration| !duration.is_zero())
}

/// The one fragment that a view's typed plan comes to.
pub(crate) fn view_fragment(plan: LogicalPlan) -> Result<Fragment> {
    let refuse = |what: &str| {
        let rule = "a materialized view is SELECT keys, aggregates FROM one table [WHERE ...] GROUP BY keys";
        unsupported(format!("{rule}; it cannot have {what}"))
    };
    let mut aggregates = 0;
    plan.apply_with_subqueries(|step| {
        match step {
            LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {}
            LogicalPlan::Filter(_) | LogicalPlan::TableScan(_) if aggregates > 0 => {}
            LogicalPlan::Aggregate(aggregate) if aggregates == 0 => {
                if aggregate.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_))) {
                    return Err(refuse("grouping sets"));
                }
                if let Some(call) =
                    aggregate.aggr_expr.iter().filter_map(call_of).find(|call| call.params.distinct)
                {
                    return Err(refuse(&format!("\"{}\"(DISTINCT ...)", call.func.name())));
                }
                aggregates += 1;
            }
            LogicalPlan::Filter(_) => return Err(refuse("\"HAVING\", or plain rows")),
            LogicalPlan::TableScan(_) => return Err(refuse("plain rows")),
            LogicalPlan::Sort(_) | LogicalPlan::Limit(_) => {
                return Err(refuse("ORDER BY or LIMIT"));
            }
            _ => return Err(refuse("subqueries, joins, unions, windows or DISTINCT")),
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    cut(plan)?.1.fragments.pop().ok_or_else(|| refuse("no table"))
}
