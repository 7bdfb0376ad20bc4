//! `CREATE TABLE`, and what a materialized view may be.

use std::{collections::BTreeSet, time::Duration};

use datafusion::{
    common::{ScalarValue, tree_node::TreeNodeRecursion},
    error::Result,
    logical_expr::{Expr, LogicalPlan},
    sql::sqlparser::ast::{
        self, ColumnOption, CreateTableOptions, SqlOption,
        helpers::stmt_create_table::CreateTableBuilder,
    },
};
use tallyfold_model::{Column, ColumnType, Expiry, Placement, TableSpec};

use crate::{
    Fragment,
    cut::cut,
    error::{bad_sql, suggestion, unsupported},
    expand::call_of,
    primary_key, scalar,
    syntax::{name_of, parts_of},
    type_name, types,
};

const MOST_COLUMNS: usize = 1600;
pub(crate) const LONGEST_NAME_BYTES: usize = 63;
const OPTIONS: [&str; 6] =
    ["time_column", "cluster_by", "retention", "expiry", "placement", "version_column"];

/// The name of a table or a view.
pub(crate) fn relation_name(name: &ast::ObjectName) -> Result<String> {
    let elsewhere = || {
        unsupported(format!(
            "{name} is not in \"public\", the only schema of the database \"tallyfold\""
        ))
    };
    checked_name(in_public(&parts_of(name)).ok_or_else(elsewhere)?)
}

/// The last part of a name, if the others are those of the one schema.
pub(crate) fn in_public(parts: &[String]) -> Option<&String> {
    let (name, place) = parts.split_last()?;
    (place.is_empty() || place == ["public"] || place == ["tallyfold", "public"]).then_some(name)
}

pub(crate) fn checked_name(name: &str) -> Result<String> {
    if name.is_empty() || name.len() > LONGEST_NAME_BYTES || name.contains(char::is_control) {
        let rule = format!("1 to {LONGEST_NAME_BYTES} bytes, and no control characters");
        return Err(bad_sql(format!("the name {name:?} must have {rule}")));
    }
    Ok(name.to_owned())
}

pub(crate) fn table_spec(create: &ast::CreateTable) -> Result<TableSpec> {
    let understood = CreateTableBuilder::new(create.name.clone())
        .if_not_exists(create.if_not_exists)
        .columns(create.columns.clone())
        .constraints(create.constraints.clone())
        .table_options(create.table_options.clone());
    if understood.build().to_string() != create.to_string() {
        return Err(unsupported(
            "CREATE TABLE takes columns, a PRIMARY KEY and WITH (options), and nothing else: no \
             temporary tables or files",
        ));
    }
    check_width(create.columns.len())?;
    let columns = create.columns.iter().map(column).collect::<Result<Vec<_>>>()?;
    let mut names = BTreeSet::new();
    if let Some(twice) = columns.iter().find(|column| !names.insert(&column.name)) {
        return Err(bad_sql(format!("there are two columns called \"{}\"", twice.name)));
    }
    let mut spec = TableSpec::plain(relation_name(&create.name)?, columns);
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
    let names = || spec.columns.iter().map(|column| column.name.as_str());
    let unknown = || bad_sql(format!("there is no column \"{name}\"{}", suggestion(name, names())));
    names().position(|known| known == name).ok_or_else(unknown)
}

pub(crate) fn column(definition: &ast::ColumnDef) -> Result<Column> {
    let name = checked_name(&name_of(&definition.name))?;
    // A column holds instants, however its type is written.
    let data_type = types::named(&definition.data_type)?;
    let data_type = types::with_timestamps(&data_type, &types::TIMESTAMP);
    let column_type = ColumnType::from_arrow(&data_type).ok_or_else(|| {
        unsupported(format!("the column \"{name}\" cannot be stored as {}", type_name(&data_type)))
    })?;
    let mut nullable = true;
    for option in &definition.options {
        match &option.option {
            ColumnOption::NotNull => nullable = false,
            ColumnOption::Null => {}
            ColumnOption::PrimaryKey(_) => nullable = false,
            other => {
                let rule = "the only constraints are PRIMARY KEY and NOT NULL";
                return Err(unsupported(format!(
                    "the column \"{name}\" cannot have {other}: {rule}"
                )));
            }
        }
    }
    if !nullable && definition.options.iter().any(|it| it.option == ColumnOption::Null) {
        return Err(bad_sql(format!("the column \"{name}\" cannot be both NULL and NOT NULL")));
    }
    Ok(Column { name, column_type, nullable })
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
            bad_sql(format!("{key}: there is no column \"{value}\"{}", suggestion(value, names())))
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
        "retention" if value.eq_ignore_ascii_case("forever") => spec.retention = None,
        "retention" => {
            let refuse = || {
                bad_sql(format!(
                    "\"{key}\" must be a time like '35 days', or 'forever', not '{value}'"
                ))
            };
            spec.retention = Some(duration(value).ok_or_else(refuse)?);
        }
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

/// A month counts as 31 days and a year as 366, so that nothing is dropped early.
fn duration(text: &str) -> Option<Duration> {
    text.contains(char::is_alphabetic).then_some(())?;
    let interval =
        scalar::convert(&ScalarValue::from(text).to_array().ok()?, &types::INTERVAL).ok()?;
    let ScalarValue::IntervalMonthDayNano(Some(parts)) =
        ScalarValue::try_from_array(&interval, 0).ok()?
    else {
        return None;
    };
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
