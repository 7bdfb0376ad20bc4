//! The predicate of a `DELETE`, on its way into the ledger and out of it.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use datafusion::{
    common::{
        ScalarValue,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Case, Expr, Operator, binary_expr, ident, lit},
};
use tallyfold_codec::Condition;
use tallyfold_model::{
    Catalog, Column, Criterion, Error, Predicate, Result, Snapshot, Table, TableSpec, TimeSpan,
    Version, ZoneMap,
};
use tallyfold_sql::{Fragment, Planner, RowSet, among, filled_column};

use crate::{
    fold::condition,
    region::{Region, values_allowed, window},
};

/// A fragment's filter as a predicate.
pub fn predicate_of(fragment: &Fragment, table: &Table) -> Result<Predicate> {
    let Region { times, keys } = Region::of(&fragment.filter, &table.spec);
    let zone_map = ZoneMap { times: times.or(Some(TimeSpan::ALL)), keys };
    Ok(Predicate::new(fragment.encode(table)?.into(), zone_map))
}

/// The columns that a filter tests within its range of times, unless it tells single times apart.
pub fn criterion_of(filter: &[Expr], table: &TableSpec, version: Version) -> Option<Criterion> {
    let (times, others) =
        table.time_column_name().map_or_else(|| (None, filter.into()), |time| window(filter, time));
    let is_shown_as_stored =
        |&at: &usize| table.fill(at).is_none() && table.stamp_column() != Some(at);
    let mut tested = BTreeSet::new();
    let mut note = |node: &Expr| {
        if let Some(at) = filled_column(node, table).filter(|_| version >= Version::V13) {
            tested.insert(Some(at));
            return Ok(TreeNodeRecursion::Jump);
        } else if let Expr::Column(column) = node {
            let at = table.columns.iter().position(|it| it.name == column.name);
            tested.insert(at.filter(is_shown_as_stored));
        }
        Ok(TreeNodeRecursion::Continue)
    };
    others.iter().try_for_each(|test| test.apply(&mut note).map(drop)).ok()?;
    let columns = tested.into_iter().collect::<Option<Vec<_>>>()?;
    let is_usable = !columns.is_empty()
        && table.time_column.is_none_or(|time| !columns.contains(&time))
        && times.is_none_or(|it| it.first <= it.last);
    is_usable.then_some(Criterion { columns, times })
}

/// A criterion for the rows of a snapshot. In a column that has been filled since, they go by the fill's sources.
pub fn criterion_at(criterion: &Criterion, table: &Table, at: Snapshot) -> Option<Criterion> {
    let width = table.column_names_at(at).len();
    let mut columns = BTreeSet::from_iter(criterion.columns.iter().copied());
    for (later, _) in table.spec.fills().rev().take_while(|&(it, _)| width <= it) {
        if columns.remove(&later) {
            columns.extend(table.spec.sources(later));
        }
    }
    let columns = Vec::from_iter(columns);
    (!columns.is_empty()).then_some(Criterion { columns, times: criterion.times })
}

/// The expression for what a row shows in a column, and each list of values to which a filter holds that.
pub fn values_named(
    filter: &[Expr],
    table: &TableSpec,
    at: usize,
) -> Option<(Expr, Vec<Vec<ScalarValue>>)> {
    let column = table.columns.get(at)?;
    if table.fill(at).is_none() {
        let lists = filter.iter().filter_map(|test| values_allowed(test, column));
        return Some((ident(&column.name), lists.collect()));
    }
    // Under the column's own name, the shown value could not be told from the stored one.
    let (stand_in, mut value) = (Column { name: "\u{2}shown".into(), ..column.clone() }, None);
    let mut lists = Vec::new();
    for test in filter {
        let test = test.clone().transform_down(|node| {
            if filled_column(&node, table) != Some(at) {
                return Ok(Transformed::no(node));
            }
            value = Some(node);
            Ok(Transformed::yes(ident(&stand_in.name)))
        });
        lists.extend(values_allowed(&test.ok()?.data, &stand_in));
    }
    Some((value?, lists))
}

/// The predicate that some columns of a row are a row of the set. With no columns, all rows match.
pub fn predicate_among(
    table: &Table,
    columns: &[usize],
    rows: Option<Arc<RowSet>>,
) -> Result<Predicate> {
    let filter = rows.map(|rows| among(&table.spec, columns, rows)).transpose()?;
    predicate_of(&Fragment::count(table.id, filter.unwrap_or_default()), table)
}

/// The predicate that each of some columns has a value of its own list.
pub fn predicate_among_each(table: &Table, lists: Vec<(usize, RowSet)>) -> Result<Predicate> {
    let mut filter = Vec::new();
    for (column, values) in lists {
        filter.extend(among(&table.spec, &[column], values.into())?);
    }
    predicate_of(&Fragment::count(table.id, filter), table)
}

/// The predicate that a row of a shared batch records an origin within a range.
pub fn predicate_of_origins(table: &Table, origins: RangeInclusive<String>) -> Result<Predicate> {
    let at = table.spec.declared.origin_column.ok_or_else(Error::met_a_bug)?;
    let (origin, (least, greatest)) = (ident(&table.spec.columns[at].name), origins.into_inner());
    let filter = vec![origin.clone().gt_eq(lit(least)), origin.lt_eq(lit(greatest))];
    predicate_of(&Fragment::count(table.id, filter), table)
}

/// The conditions that a row must all meet to match a predicate.
pub fn compile_predicate(
    planner: &Planner,
    table: &Table,
    predicate: &Predicate,
) -> Result<Vec<Condition>> {
    let schema = table.spec.arrow_schema();
    if predicate.is_expiry {
        let both = table.spec.time_column.zip(predicate.zone_map.times);
        let (column, times) = both.ok_or_else(Error::met_a_bug)?;
        return Ok(vec![Condition::during(schema.field(column).data_type(), column, times)]);
    }
    let conjuncts = conjuncts_of(planner, table, predicate)?;
    conjuncts.iter().map(|conjunct| condition(planner, &schema, conjunct)).collect()
}

/// The test that a row does not match a predicate, which must have a condition. It is never NULL.
///
/// As in a scan, each conjunct is tried only on the rows that have met those before it. They are the
/// branches of one `CASE`, since each level of nested ones doubles the cost of compiling them.
pub fn mismatch(planner: &Planner, table: &Table, predicate: &Predicate) -> Result<Expr> {
    let branch = |conjunct| {
        let fails = binary_expr(conjunct, Operator::IsDistinctFrom, lit(true));
        (Box::new(fails), Box::new(lit(true)))
    };
    let branches = conjuncts_of(planner, table, predicate)?.into_iter().map(branch).collect();
    Ok(Expr::Case(Case::new(None, branches, Some(Box::new(lit(false))))))
}

pub fn conjuncts_of(planner: &Planner, table: &Table, predicate: &Predicate) -> Result<Vec<Expr>> {
    let tables = [(table.id, Arc::new(table.clone()))].into();
    Ok(planner.decode(&predicate.fragment, &Catalog { tables, ..Catalog::default() })?.filter)
}
