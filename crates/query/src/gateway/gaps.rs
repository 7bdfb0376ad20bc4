//! Moves the start of a sliding window over times at which there is no row.
//!
//! `ts >= now() - interval '1 hour'` is a new question every microsecond, but times mostly come in
//! whole seconds or coarser. All the starts in one gap between rows give the same answer, so each is
//! moved to the gap's end, and then they are one question, which can stand. The gaps are read from a
//! *probe*: a standing question for the last time in each second of the minute that holds the start.
//!
//! Under one floor rows are only added. So a gap that is there at some snapshot was there at all
//! before it, and a probe proves it for an answer at any snapshot up to its own.

use std::sync::Arc;

use arrow::{array::AsArray, datatypes::TimestampMicrosecondType};
use bytes::Bytes;
use datafusion::logical_expr::ident;
use tallyfold_model::{ColumnType, Snapshot, TableId, TimeSpan};
use tallyfold_sql::{Fragment, Measure, Shape, Sieve};
use tallyfold_summary::Statistic;

use super::run::Run;
use crate::{
    grain::Grain,
    plan::Plan,
    recent::Recent,
    region::{times_passing, window, within},
};

/// Of the probes that would have been asked lately. Only a question that comes again is worth one.
const REMEMBERED_BYTES: usize = 256 << 10;
const BYTES_EACH: usize = 128;

pub struct Probes(Recent<(TableId, Bytes), ()>);

impl Default for Probes {
    fn default() -> Self {
        Self(Recent::new(REMEMBERED_BYTES))
    }
}

impl Probes {
    fn comes_again(&self, probe: &Plan) -> bool {
        let key = (probe.table.id, probe.encoded.clone());
        let is_known = self.0.get(&key).is_some();
        if !is_known {
            self.0.put(key, (), BYTES_EACH + probe.encoded.len());
        }
        is_known
    }
}

/// Times at the start of a window at which no row passes the rest of its filter.
pub struct Gap {
    /// The fragment whose window starts after them.
    pub narrowed: Fragment,
    probe: Arc<Plan>,
    times: TimeSpan,
    seen_at: Snapshot,
}

impl Run<'_> {
    /// The gap that a fragment's window starts in at the run's snapshot, if one is known.
    pub async fn gap(&self, fragment: &Fragment) -> Option<Gap> {
        let table = &self.catalog.tables[&fragment.table];
        let time = &table.spec.columns[table.spec.time_column?];
        let is_groups = matches!(fragment.shape, Shape::Groups { .. });
        if !self.may_share() || !is_groups || time.column_type != ColumnType::Timestamp {
            return None;
        }
        let (column, (times, mut filter)) = (&time.name, window(&fragment.filter, &time.name));
        let TimeSpan { first: start, last: end } = times?;
        let (first, beyond) = (Grain::MINUTE.round_down(start)?, Grain::MINUTE.round_up(start)?);
        if first == start || end < beyond {
            return None;
        }
        filter.extend(within(column, TimeSpan { first, last: beyond - 1 }));
        let shape = Shape::Groups {
            keys: vec![Grain::SECOND.start_of(column)],
            measures: vec![Measure { statistic: Statistic::Max, argument: ident(column) }],
        };
        let probe = Fragment { table: table.id, filter, shape, sieve: Sieve::default() };
        let probe = Arc::new(Plan::compile(&self.gateway.planner, table.clone(), probe).ok()?);
        if !self.gateway.probes.comes_again(&probe) {
            return None;
        }
        let (seen_at, next) = self.next_second_with_rows(&probe, start).await?;
        let times = TimeSpan { first: start, last: next - 1 };
        let open_from = |first| TimeSpan { first, last: i64::MAX };
        let mut narrowed = fragment.clone();
        let is_start = |test: &&mut _| times_passing(test, column) == Some(open_from(start));
        *narrowed.filter.iter_mut().find(is_start)? = within(column, open_from(next)).remove(0);
        (start < next).then_some(Gap { narrowed, probe, times, seen_at })
    }

    /// Whether a gap is still there at the run's snapshot, which may have moved on.
    pub async fn is_still_there(&self, gap: &Gap) -> bool {
        self.snapshot <= gap.seen_at
            || (self.next_second_with_rows(&gap.probe, gap.times.first).await)
                .is_some_and(|(_, next)| gap.times.last < next)
    }

    /// The start of the first second that has a row at or after `start`, or else the probe's end, at
    /// the run's snapshot or a later one.
    async fn next_second_with_rows(
        &self,
        probe: &Arc<Plan>,
        start: i64,
    ) -> Option<(Snapshot, i64)> {
        let served = self.gateway.aside(probe, self.snapshot, &self.stats).await?;
        let lasts = served.rows.column(1).as_primitive_opt::<TimestampMicrosecondType>()?;
        let next = lasts.iter().flatten().filter(|&last| start <= last).min();
        let next = Grain::SECOND.round_down(next.unwrap_or(probe.region.times?.last + 1))?;
        served.edges.is_empty().then_some((served.snapshot, next))
    }
}
