//! Holds the planner to `plans.txt`, without a cluster. `UPDATE=1 cargo test` rewrites that file.
//!
//! A case is some lines of statistics, a query, `----` and the plan. The statistics are:
//!
//! | line | means |
//! | --- | --- |
//! | `cached: SQL` | The cache has the partials that this query would read. |
//! | `popular: SQL` | The same, and they are read again and again. |
//! | `popular for each N: SQL` | The same for eight values of `$N`. |
//! | `lacking: N N` | These partitions did not answer their last refresh. |
//! | `gap ends: TIME` | The probe has found no row from the window's start until then. |
//! | `rows: N` | Each shard has so many rows. |
//! | `no cache` | The query may not use the cache. |

use std::{fs, sync::Arc};

use arrow::{array::RecordBatch, compute::kernels::cast_utils::string_to_timestamp_nanos};
use tallyfold_ledger::ShardStatus;
use tallyfold_model::{
    Catalog, ClusterKey, KeySet, PartitionId, Snapshot, Table, TableId, TimeSpan, ZoneMap,
};
use tallyfold_sql::{Fragment, Planner, Statement};

use super::{FragmentPlan, Statistics, Step, Unread, count_probe, gap_probe, plan};
use crate::{
    RoundsConfig,
    fold::Keys,
    gateway::cache::{CachedPartial, Definition, Sheet},
    partial::Changes,
};

const CASES: &str = "src/gateway/planner/plans.txt";
const TABLE: &str = "CREATE TABLE t (district INT, meter INT, ts TIMESTAMP, wh INT) \
                     WITH (time_column = 'ts', cluster_by = 'district')";
const NOW: &str = "2027-01-01 12:30:07.25";

fn micros(time: &str) -> i64 {
    string_to_timestamp_nanos(time).unwrap() / 1000
}

struct Case {
    planner: Planner,
    catalog: Catalog,
    statistics: Statistics,
}

impl Case {
    /// Partition N holds a day of district N, up to a quarter of a second ago.
    fn new() -> Self {
        let planner = Planner::default();
        let Ok(Statement::CreateTable { spec, .. }) = planner.plan(TABLE, &Catalog::default(), 0)
        else {
            panic!("the table is not made")
        };
        let id = TableId(1);
        let table = Arc::new(Table::new(id, Snapshot(1), spec));
        let shard = |number: u32| {
            let last = micros("2027-01-01 12:30:07");
            let times = Some(TimeSpan { first: last - TimeSpan::MICROS_PER_DAY, last });
            let key = ClusterKey::at(&arrow::array::Int32Array::from(vec![number as i32]), 0);
            let mut shard = ShardStatus::default();
            shard.partition = PartitionId(number);
            shard.rows = 1_000_000;
            shard.zone_map =
                Arc::new(ZoneMap { times, keys: KeySet::Only(key.into_iter().collect()) });
            shard
        };
        let statistics = Statistics {
            table: table.clone(),
            shards: (0..4).map(shard).collect(),
            holders: Default::default(),
            left_out: Default::default(),
            may_cache: true,
            cached: Vec::new(),
            gap_end: None,
            fragments: None,
            rounds: RoundsConfig::default(),
        };
        let catalog = Catalog { tables: [(id, table)].into(), ..Catalog::default() };
        Self { planner, catalog, statistics }
    }

    fn fragment(&self, sql: &str) -> Fragment {
        match self.planner.plan(sql, &self.catalog, micros(NOW)).unwrap() {
            Statement::Query(query) => query.fragments[0].clone(),
            _ => panic!("{sql} is no query"),
        }
    }

    fn plan(&self, sql: &str) -> FragmentPlan {
        plan(&self.planner, &self.fragment(sql), &self.statistics).unwrap()
    }

    fn assume(&mut self, line: &str) {
        match line.split_once(": ").unwrap_or((line, "")) {
            (kind @ ("cached" | "popular"), sql) => {
                for definition in partials_read_by(&self.plan(sql).root) {
                    self.statistics.cached.push(filled(definition, kind == "popular"));
                }
            }
            ("popular for each N", sql) => {
                (0..8).for_each(|n| {
                    self.assume(&format!("popular: {}", sql.replace("$N", &n.to_string())))
                });
            }
            ("lacking", numbers) => {
                let lacking =
                    Vec::from_iter(numbers.split(' ').map(|it| PartitionId(it.parse().unwrap())));
                self.statistics.cached.iter_mut().for_each(|it| it.lacking.clone_from(&lacking));
            }
            ("gap ends", time) => self.statistics.gap_end = Some(micros(time)),
            ("rows", rows) => {
                let shards = Arc::make_mut(&mut self.statistics.shards);
                shards.iter_mut().for_each(|it| it.rows = rows.parse().unwrap());
            }
            ("no cache", _) => self.statistics.may_cache = false,
            _ => assert!(line.starts_with('#'), "{line} is no statistic"),
        }
    }

    fn describe(&self, sql: &str) -> String {
        let fragment = self.fragment(sql);
        let count = count_probe(&self.planner, &fragment, &self.statistics).unwrap();
        let gap = gap_probe(&self.planner, &fragment, &self.statistics).unwrap();
        let mut lines = Vec::from_iter(count.map(|_| "(after a count of values)".to_owned()));
        lines.extend(gap.map(|_| "(after a probe for a gap)".to_owned()));
        lines.extend(self.plan(sql).describe(&|_| String::new()));
        lines.join("\n")
    }
}

/// The partials that a plan reads once any rounds have given up.
fn partials_read_by(step: &Step) -> Vec<Arc<Definition>> {
    match step {
        Step::ReadPartial(definition)
        | Step::ExtendPartial(definition, _)
        | Step::ProjectPartial { definition, .. } => vec![definition.clone()],
        Step::Union(parts) => parts.iter().flat_map(partials_read_by).collect(),
        Step::Fallback(first, others) => {
            let steps = [&**first].into_iter().chain(others.iter().map(|(_, step)| step));
            steps.flat_map(partials_read_by).collect()
        }
        _ => Vec::new(),
    }
}

/// It has no groups, so every projection of it is one to one.
fn filled(definition: Arc<Definition>, is_popular: bool) -> CachedPartial {
    let mut keys = Keys::new(&definition.groups.types.keys).unwrap();
    let rows = RecordBatch::new_empty(definition.groups.finished.clone());
    let sheet = Some(Arc::new(
        Sheet::patched(None, &mut keys, &definition, &Changes::all(vec![rows])).unwrap(),
    ));
    CachedPartial { sheet, takes_deltas: true, is_popular, ..CachedPartial::empty(definition) }
}

#[test]
fn a_partial_that_has_lain_unread_lacks_the_rows_that_have_come_since() {
    const SQL: &str = "SELECT district, sum(wh) FROM t WHERE wh > 7 GROUP BY 1";
    let unread = |assumed: &str, table_rows| {
        let mut case = Case::new();
        case.assume(&format!("{assumed}: {SQL}"));
        case.statistics.cached[0].table_rows = table_rows;
        case.statistics.unread(&Step::ReadPartial(case.statistics.cached[0].definition.clone()))
    };
    assert_eq!(unread("cached", 3_000_000), Unread::Share(0.25));
    assert_eq!(unread("cached", 4_000_000), Unread::Few);
    assert_eq!(unread("popular", 3_000_000), Unread::Few);
}

#[test]
fn each_query_gets_its_plan() {
    let expected = fs::read_to_string(CASES).unwrap();
    let replanned = expected.trim_end().split("\n\n").map(|text| {
        let given = text.split("\n----").next().unwrap();
        let (statistics, sql) = given.rsplit_once('\n').expect("a case begins with a comment");
        let mut case = Case::new();
        statistics.lines().for_each(|line| case.assume(line));
        format!("{given}\n----\n{}\n", case.describe(sql))
    });
    let actual = Vec::from_iter(replanned).join("\n");
    if std::env::var_os("UPDATE").is_some() {
        return fs::write(CASES, actual).unwrap();
    }
    for (actual, expected) in actual.split("\n\n").zip(expected.split("\n\n")) {
        assert!(actual == expected, "the plan is\n{actual}\n\nand not\n{expected}");
    }
}
