//! Rules that move the ends of a time window without changing which rows it holds.

use std::sync::Arc;

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::TimestampMicrosecondType,
};
use datafusion::logical_expr::{Expr, ident};
use tallyfold_model::{Result, TimeSpan};
use tallyfold_sql::{Fragment, Measure, Planner as Compiler, Shape, Statistic};

use super::Statistics;
use crate::{
    gateway::cache::Definition,
    grain::Grain,
    region::{times_passing, window},
};

/// Drops the end of the window if no row lies beyond it. `BETWEEN … AND now()` then does not cut
/// the newest bucket, and asks for the same partial from one moment to the next.
pub fn drop_idle_end(fragment: &Fragment, statistics: &Statistics) -> Option<(Fragment, TimeSpan)> {
    let column = statistics.table.spec.time_column_name()?;
    let times = window(&fragment.filter, column).0?;
    // Without a start, nothing would be left in the filter to keep NULL times out.
    if times.first == i64::MIN || Some(times.last) < statistics.latest_row_time() {
        return None;
    }
    let beyond = TimeSpan { first: times.last.checked_add(1)?, last: i64::MAX };
    let is_end = |test: &Expr| times_passing(test, column).is_some_and(|it| it.first == i64::MIN);
    let mut opened = fragment.clone();
    opened.filter.retain(|test| !is_end(test));
    (opened != *fragment).then_some((opened, beyond))
}

/// Moves the start of the window to the end of the gap between rows that it lies in. Where times
/// are whole seconds or coarser, all of a second's `now() - interval '1 hour'` are then one partial.
pub fn skip_gap(fragment: &Fragment, statistics: &Statistics) -> Option<(Fragment, TimeSpan)> {
    let gap_end = statistics.gap_end?;
    let key = statistics.key_of(fragment);
    let times = key.window.filter(|times| times.first < gap_end)?;
    let narrowed = key.during(TimeSpan { first: gap_end, ..times });
    Some((narrowed.fragment(), TimeSpan { last: gap_end - 1, ..times }))
}

/// The partial from which [`gap_end`] is read, if the window is sliding: the last time in each
/// second of the minute that holds the window's start.
pub fn gap_probe(
    compiler: &Compiler,
    fragment: &Fragment,
    statistics: &Statistics,
) -> Result<Option<Arc<Definition>>> {
    let probe = || {
        let column = statistics.table.spec.time_column_name()?;
        let times = window(&fragment.filter, column).0?;
        let minute = Grain::MINUTE.bucket_of(times.first)?;
        if minute.first == times.first || times.last <= minute.last {
            return None;
        }
        let opened = drop_idle_end(fragment, statistics).map(|(opened, _)| opened);
        let key = statistics.key_of(opened.as_ref().unwrap_or(fragment));
        let shape = Shape::Groups {
            keys: vec![Grain::SECOND.start_of(column)],
            measures: vec![Measure { statistic: Statistic::Max, argument: ident(column) }],
        };
        let probe = Fragment::new(fragment.table, fragment.filter.clone(), shape);
        statistics.is_sliding(&key).then(|| statistics.key_of(&probe).during(minute))
    };
    probe().map(|key| statistics.definition(compiler, &key)).transpose()
}

/// The start of the first second that has a row in the fragment's window, or else the end of the
/// probe's minute. `rows` are the probe's.
pub fn gap_end(fragment: &Fragment, probe: &Definition, rows: &RecordBatch) -> Option<i64> {
    let start = window(&fragment.filter, probe.key.table.spec.time_column_name()?).0?.first;
    let lasts = rows.column(1).as_primitive_opt::<TimestampMicrosecondType>()?;
    let next = lasts.iter().flatten().filter(|&last| start <= last).min();
    Grain::SECOND.round_down(next.unwrap_or(probe.key.window?.last + 1))
}
