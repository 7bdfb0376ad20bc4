//! The buckets over which a group spreads when gaps are filled.

use std::sync::Arc;

use arrow::{array::ListArray, buffer::OffsetBuffer, datatypes::Field};

use super::*;

/// Its operands are the range (a width, the first and last times, and a zone), the buckets of the key's previous
/// group, of this one and of its next, and a value that is NULL if the row stands for no group.
pub(in crate::scalar) const GAP_BUCKETS: &Builtin = &Builtin {
    name: "gap_buckets",
    types: |given, _| Some((given.to_vec(), DataType::new_list(TIMESTAMP, true))),
    kernel: gap_buckets,
};

fn gap_buckets(call: &Call) -> Evaluated {
    if call.operands[..4].iter().any(|it| it.null_count() > 0) {
        return Err(bad_value(
            "\"time_bucket_gapfill\" needs a width, a zone, a start and a finish that are not NULL",
        ));
    }
    let (mut all, mut lengths, mut zone) = (Vec::new(), Vec::new(), None);
    for row in 0..call.rows {
        let time = |at| (!call.is_null(at, row)).then(|| call.number::<Timestamp>(at, row));
        let [first, last] = [1, 2].map(|at| call.number::<Timestamp>(at, row));
        let zone = match &mut zone {
            Some(zone) => zone,
            unknown => unknown.insert(zone_of(call, 3, row)?),
        };
        let buckets = buckets(call.number::<Interval>(0, row), DEFAULT_ORIGIN)?;
        let grid = Grid { buckets, offset: IntervalMonthDayNano::ZERO, zone };
        if last.saturating_sub(first) / grid.usual_width() >= i32::MAX.into() {
            return Err(bad_value(
                "\"time_bucket_gapfill\" has too many buckets; widen them, or shorten the range",
            ));
        }
        let earlier = all.len();
        if time(4).is_none() {
            grid.fill(first..=last, None, time(5), &mut all)?;
        }
        all.extend((!call.is_null(7, row)).then(|| time(5)));
        if time(5).is_some() {
            grid.fill(first..=last, time(5), time(6), &mut all)?;
        }
        lengths.push(all.len() - earlier);
    }
    let (item, all) =
        (Field::new_list_field(TIMESTAMP, true), TimestampMicrosecondArray::from(all));
    Ok(Arc::new(ListArray::try_new(
        item.into(),
        OffsetBuffer::from_lengths(lengths),
        Arc::new(all),
        None,
    )?))
}

impl Grid<'_> {
    /// Adds the buckets of some times that lie between two others.
    fn fill(
        &self,
        times: std::ops::RangeInclusive<i64>,
        after: Option<i64>,
        until: Option<i64>,
        all: &mut Vec<Option<i64>>,
    ) -> Evaluated<()> {
        let lowest = self.start(*times.start())?;
        let mut bucket = match after {
            _ if times.is_empty() => None,
            Some(after) if after >= lowest => self.next(after, *times.end())?,
            _ => Some(lowest),
        };
        while let Some(start) = bucket.filter(|&it| until.is_none_or(|until| it < until)) {
            all.push(bucket);
            bucket = self.next(start, *times.end())?;
        }
        Ok(())
    }

    /// The bucket that follows one, if any time up to the `last` lies in it.
    fn next(&self, start: i64, last: i64) -> Evaluated<Option<i64>> {
        let (mut time, mut next) = (start, start);
        while next <= start {
            if time >= last {
                return Ok(None);
            }
            time = time.saturating_add(self.usual_width()).min(last);
            next = self.start(time)?;
        }
        // The step may have passed over a bucket that a change of the clocks has cut short.
        while let earlier = self.start(next - 1)?
            && start < earlier
            && earlier < next
        {
            next = earlier;
        }
        Ok(Some(next))
    }

    fn usual_width(&self) -> i64 {
        match self.buckets {
            Buckets::Fixed { width, .. } => width,
            Buckets::Months { count, .. } => i64::from(count).saturating_mul(31 * DAY),
        }
    }
}
