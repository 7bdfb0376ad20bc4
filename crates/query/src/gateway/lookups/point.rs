//! A gateway's side of a [point query](crate::point).

use std::{collections::VecDeque, sync::Arc};

use arrow::array::RecordBatch;
use datafusion::logical_expr::Expr;
use parking_lot::Mutex;
use tallyfold_host::Class;
use tallyfold_ledger::Transaction;
use tallyfold_model::{Result, Shard, Table};
use tallyfold_sql::{Fragment, Planner, Weight};

use crate::{
    gateway::run::Run,
    messages::RowWatermark,
    plan::Plan,
    point::{KeyTest, MOST_TEMPLATES, PointPlan, PointQuery, PointResult},
    region::{Region, times_passing},
    tree::is_out_of_reach,
    tuning::gateway::BRIEF_BYTES,
};

/// A fragment that would take more memory when compiled gets no template.
const LARGEST_TEMPLATE_BYTES: usize = 256 << 10;
/// After so many declines in a row, the next so many queries of a template are planned at once.
const DECLINES_BEFORE_PAUSE: u32 = 4;
const QUERIES_A_PAUSE: u32 = 64;

/// The templates that this gateway has lately met, the newest first.
#[derive(Default)]
pub struct Templates(Mutex<VecDeque<Arc<Template>>>);

struct Template {
    table: Arc<Table>,
    fragment: Fragment,
    /// `None` if it makes no point query.
    point: Option<Arc<PointPlan>>,
    backoff: Mutex<Backoff>,
}

/// Spares the workers a template whose keys nearly all have too many rows.
#[derive(Default)]
struct Backoff {
    declines_in_a_row: u32,
    queries_to_skip: u32,
}

impl Backoff {
    fn skips(&mut self) -> bool {
        let skips = self.queries_to_skip > 0;
        self.queries_to_skip -= u32::from(skips);
        skips
    }

    fn note(&mut self, is_declined: bool) {
        self.declines_in_a_row = self.declines_in_a_row.saturating_add(1) * u32::from(is_declined);
        if self.declines_in_a_row >= DECLINES_BEFORE_PAUSE {
            self.queries_to_skip = QUERIES_A_PAUSE;
        }
    }
}

impl Templates {
    /// That of a fragment with only some of its conjuncts.
    fn get(
        &self,
        planner: &Planner,
        table: &Arc<Table>,
        whole: &Fragment,
        filter: &[&Expr],
    ) -> Result<Option<Arc<Template>>> {
        let is_it = |it: &&Arc<Template>| {
            let Fragment { table: _, filter: own, shape, pushdown, grouping_sets } = &it.fragment;
            (shape, pushdown, grouping_sets)
                == (&whole.shape, &whole.pushdown, &whole.grouping_sets)
                && own.iter().eq(filter.iter().copied())
                && it.table == *table
        };
        if let Some(known) = self.0.lock().iter().find(is_it) {
            return Ok(Some(known.clone()));
        } else if Weight::of([whole]).compiled_bytes() > LARGEST_TEMPLATE_BYTES {
            return Ok(None);
        }
        let fragment =
            Fragment { filter: filter.iter().copied().cloned().collect(), ..whole.clone() };
        let point = PointPlan::of(Plan::compile(planner, table.clone(), fragment.clone())?);
        let (table, point, backoff) = (table.clone(), point.map(Arc::new), Mutex::default());
        let template = Arc::new(Template { table, fragment, point, backoff });
        let mut all = self.0.lock();
        all.truncate(MOST_TEMPLATES - 1);
        all.push_front(template.clone());
        Ok(Some(template))
    }
}

/// A filter's tests of keys, and its conjuncts that are neither those nor part of its window.
fn split<'a>(filter: &'a [Expr], table: &Table) -> (Vec<KeyTest>, Vec<&'a Expr>) {
    let (mut tests, mut others, time) = (Vec::new(), Vec::new(), table.spec.time_column_name());
    for conjunct in
        filter.iter().filter(|it| time.and_then(|time| times_passing(it, time)).is_none())
    {
        match KeyTest::of(conjunct, &table.spec) {
            Some(test) => tests.push(test),
            None => others.push(conjunct),
        }
    }
    (tests, others)
}

impl Run<'_> {
    /// A fragment's result, unless it must be planned like any other.
    pub async fn point_query(&mut self, fragment: &Fragment) -> Result<Option<RecordBatch>> {
        let (gateway, table) = (self.gateway, &self.table_of(fragment)?);
        let (tests, others) = split(&fragment.filter, table);
        let is_plain = !tests.is_empty()
            && self.at.look_back().is_none()
            && self.stats.costs().profile.is_none()
            && !Transaction::is_pending(table.id);
        let template =
            is_plain.then(|| gateway.templates.get(&gateway.planner, table, fragment, &others));
        let template = template.transpose()?.flatten();
        let Some(Template { point: Some(point), backoff, .. }) = template.as_deref() else {
            return Ok(None);
        };
        let region = Region::of(&fragment.filter, &table.spec);
        let statistics = self.statistics(fragment)?;
        let shards = Vec::from_iter(statistics.shards_in(&region).take(2));
        let partitions = || shards.iter().map(|shard| shard.partition);
        // These checks follow the reading of the directory, which lacks the keys that have gone.
        if shards.len() > 1
            || gateway.check_unerased(table, self.snapshot).is_err()
            || gateway.check_generation(table).is_err()
            || gateway.places.is_any_away(partitions)
            || backoff.lock().skips()
        {
            return Ok(None);
        }
        self.check_retained(fragment, table)?;
        self.tables.insert(table.id);
        let rows = match shards.first() {
            None => point.plan.present(&[])?,
            Some(status) => {
                let query = PointQuery {
                    gateway: gateway.origin.gateway,
                    template: point.plan.encoded.clone(),
                    shard: Shard { table: table.id, partition: status.partition },
                    watermark: RowWatermark::of(table),
                    cluster_keys: region.keys.clone(),
                    times: region.times,
                    through: status.changed,
                    batches: status.batches,
                    serial: self.stats.query().serial,
                    tests,
                };
                let Some(rows) = self.ask_holder(point, &query, backoff).await? else {
                    return Ok(None);
                };
                rows
            }
        };
        self.counted.extend(partitions());
        self.stats.costs().partitions_with_rows = Some(partitions().collect());
        self.note_covered(&point.plan, &region, &statistics);
        Ok(Some(rows))
    }

    /// `None` if the worker declines, or if the partition is out of reach and the client has not asked to fail.
    async fn ask_holder(
        &mut self,
        point: &Arc<PointPlan>,
        query: &PointQuery,
        backoff: &Mutex<Backoff>,
    ) -> Result<Option<RecordBatch>> {
        self.stats.work().set_turn(Class::Lookup);
        let (tree, layout) = (&self.gateway.tree, self.gateway.ledger.layout());
        let (result, edge) = match tree.ask_holder(&layout, query.shard, query.through, query).await
        {
            Err(why) if is_out_of_reach(&why) => {
                return Box::pin(self.react(vec![(query.shard.partition, why)]))
                    .await
                    .map(|()| None);
            }
            reply => reply?,
        };
        backoff.lock().note(result.is_none());
        self.stats.costs().note_round(
            vec![edge],
            result.as_ref().map_or(0, |it| it.rows_scanned),
            0,
        );
        let Some(PointResult { encoded, .. }) = result else { return Ok(None) };
        // A pushdown's expressions may have to be evaluated in a sandbox.
        let is_brief = encoded.len() <= BRIEF_BYTES && point.plan.fragment.pushdown.is_open();
        let (point, limit_bytes) = (point.clone(), tree.config.groups_budget_bytes);
        tree.host
            .compute_unless(is_brief, move || point.decode(&encoded, limit_bytes).map(Some))
            .await
    }
}
