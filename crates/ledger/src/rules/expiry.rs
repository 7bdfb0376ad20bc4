//! What a rising floor takes away.
//!
//! One step may expire millions of batches, and applying the log must not stop to read them. So a
//! shard's batches are tallied as they arrive, in *cohorts* that will expire together, and a step
//! only subtracts tallies. The records stay where they are, unseen, until they are swept.
//!
//! A table without a retention has cohorts too, one for each day, since it may be given one. After
//! its retention has shrunk, a table has cohorts that are wider than the floor's new steps. The floor
//! never cuts a tally in two, so it waits in front of such a cohort until the leader has counted its
//! batches again, and has it [split](Split).

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Alteration, Amount, Code, Entry, Error, Extent, Floor, Result, Shard, Snapshot, Span, Table,
    TableId, TimeSpan,
};

use super::{ShardStatus, State};

/// Some batches of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub batches: u64,
    pub rows: u64,
    /// The snapshots of their first commit and of their last.
    pub first: Snapshot,
    pub last: Snapshot,
    newest_time: i64,
}

/// By the highest floor that all their batches outlast.
pub(crate) type Cohorts = BTreeMap<Floor, Tally>;

/// All the cohorts of some of a table's losses, by their places in its list.
pub(crate) type LossCohorts = BTreeMap<usize, BTreeMap<Floor, Amount>>;

/// A request to tally some batches of a table in narrower cohorts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Split {
    pub table: TableId,
    /// The snapshot at which they were counted.
    pub basis: Snapshot,
    /// For some shards of batches or of tombstones, the cohorts as they were then and as they are to be.
    pub shards: Vec<(Shard, Cohorts, Cohorts)>,
}

impl Tally {
    pub fn of_batch(snapshot: Snapshot, rows: u32, time: i64) -> Self {
        Self { batches: 1, rows: rows.into(), first: snapshot, last: snapshot, newest_time: time }
    }

    pub fn add(&mut self, other: Self) {
        *self = match self.batches {
            0 => other,
            _ => Self {
                batches: self.batches + other.batches,
                rows: self.rows + other.rows,
                first: self.first.min(other.first),
                last: self.last.max(other.last),
                newest_time: self.newest_time.max(other.newest_time),
            },
        };
    }
}

/// When a shard's batches will expire, and which have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ages {
    cohorts: Cohorts,
    pub expired: Tally,
    /// The snapshot at which a batch last expired.
    pub last_expiry: Snapshot,
}

impl ShardStatus {
    /// Adds a batch to the cohort with which it will expire, unless it has no times.
    pub(crate) fn enrol(&mut self, outlasts: Floor, entry: &Entry) {
        let Some(times) = entry.extent.times else { return };
        let one = Tally::of_batch(entry.snapshot, entry.rows, times.last);
        Arc::make_mut(&mut self.ages).cohorts.entry(outlasts).or_default().add(one);
    }

    /// The first cohort that no floor can pass without passing this one, or else this one.
    pub(crate) fn cohort_around(&self, floor: Floor) -> Floor {
        let earliest = Floor(floor.0.saturating_sub(Floor::LONGEST_STEP_MICROS));
        let mut near = self.ages.cohorts.range(earliest..=floor);
        near.find(|(_, cohort)| floor.0 <= cohort.newest_time).map_or(floor, |(&first, _)| first)
    }

    /// The highest floor that some batch of a cohort outlasts, or of one that it is [around](Self::cohort_around).
    pub(crate) fn end_of_cohort(&self, cohort: Floor) -> Option<Floor> {
        let end = Floor(self.ages.cohorts.get(&cohort)?.newest_time).max(cohort);
        self.ages.cohorts.range(cohort..=end).map(|(_, it)| Floor(it.newest_time)).max()
    }

    /// The cohorts that a limit would cut, with all that overlap those. They have just the batches
    /// that outlast one of the floors which come with them.
    pub(crate) fn cut_by(&self, limit: Floor) -> Option<(RangeInclusive<Floor>, Cohorts)> {
        let mut cohorts = self.ages.cohorts.iter().peekable();
        while let Some((&first, cohort)) = cohorts.next_if(|(first, _)| **first < limit) {
            let mut last = Floor(cohort.newest_time);
            while let Some((_, next)) = cohorts.next_if(|(next, _)| **next <= last) {
                last = last.max(Floor(next.newest_time));
            }
            if limit <= last {
                let cut = self.ages.cohorts.range(first..=last).map(|(&floor, &it)| (floor, it));
                return Some((first..=last, cut.collect()));
            }
        }
        None
    }

    /// Its running total of batches, which counts the expired too.
    pub(crate) fn batches_ever(&self) -> u64 {
        self.batches.saturating_add(self.ages.expired.batches)
    }

    /// An outline of the batches of a span that counted at its end and have expired since, unless
    /// there are certainly none.
    pub(crate) fn lost(&self, span: Span) -> Option<Extent> {
        let Ages { expired, last_expiry, .. } = *self.ages;
        let times = Some(TimeSpan { first: i64::MIN, last: expired.newest_time });
        let were_there = (expired.first..last_expiry).contains(&span.through);
        (were_there && span.after < expired.last.min(span.through))
            .then(|| Extent { times, keys: self.extent.keys.clone() })
    }

    /// Says whether any batch has expired.
    fn expire(&mut self, at: Snapshot, floor: Floor) -> bool {
        let is_due = self.ages.cohorts.range(..floor).next().is_some();
        if is_due {
            let ages = Arc::make_mut(&mut self.ages);
            for (_, cohort) in ages.cohorts.extract_if(..floor, |_, _| true) {
                self.batches -= cohort.batches;
                self.rows -= cohort.rows;
                ages.expired.add(cohort);
            }
            ages.last_expiry = at;
            Arc::make_mut(&mut self.histogram).keep_newest(self.rows);
        }
        is_due
    }
}

impl State {
    /// Where a table's limit belongs at the time `now`, if that is above where it is.
    pub fn raised_limit(&self, table: &Table, now: i64) -> Option<Floor> {
        let mut limit = Floor::at(now, table.spec.retention?);
        while limit > table.limit {
            // Format 3 did not wait for cohorts of tombstones.
            let tombstones =
                self.statuses(table.id.tombstones()).ok()?.filter(|_| self.is_upgraded);
            let statuses = self.statuses(table.id).ok()?.chain(tombstones);
            let below = statuses.flat_map(|status| status.ages.cohorts.range(..limit));
            let cut = below.filter(|(_, cohort)| limit.0 <= cohort.newest_time);
            match cut.map(|(&outlasts, _)| outlasts).min() {
                Some(outlasts) => limit = outlasts,
                None => return Some(limit),
            }
        }
        None
    }

    /// Raises a table's limit to where it belongs at the time `now`, and its floor past the batches
    /// below that.
    pub(super) fn expire(&mut self, at: Snapshot, id: TableId, now: i64) {
        // The batches of an alteration's own snapshot are tallied by the steps from before it.
        let table = self.catalog.tables.get(&id).filter(|it| it.history.last_altered() < at);
        let Some(table) = table else { return };
        let Some(limit) = self.raised_limit(table, now) else { return };
        let floor = if self.is_upgraded { self.floor_past_batches(table, limit) } else { limit };
        let table = Arc::new(Table { floor, limit, ..Table::clone(table) });
        self.catalog_mut(at).tables.insert(id, table);
        let statuses = self.shards.iter_mut().filter(|(table, _)| table.owner() == id);
        for status in statuses.flat_map(|(_, statuses)| Arc::make_mut(statuses).values_mut()) {
            if status.expire(at, floor) {
                self.last_discard = at;
            }
        }
    }

    /// Does nothing unless all that has happened to the cohorts since they were counted is that
    /// batches have joined them. Losses go by cohorts too, so a new one counts as a change.
    pub(super) fn split(&mut self, at: Snapshot, split: Split, losses: LossCohorts) {
        let Split { table, basis, shards } = split;
        let is_unchanged = |(shard, wide, _): &(Shard, Cohorts, _)| {
            let Some(ShardStatus { ages, .. }) = self.status(*shard) else { return false };
            let is_there = |(floor, then): (_, &Tally)| {
                let now = ages.cohorts.get(floor).copied().unwrap_or_default();
                then.batches <= now.batches && then.rows <= now.rows
            };
            ages.last_expiry <= basis && wide.iter().all(is_there)
        };
        if basis < self.last_split.max(self.last_loss(table)) || !shards.iter().all(is_unchanged) {
            return;
        }
        self.last_split = at;
        for (nth, cohorts) in losses {
            let table = self.catalog_mut(at).tables.get_mut(&table).map(Arc::make_mut);
            if let Some(loss) = table.and_then(|table| table.losses.get_mut(nth)) {
                Arc::make_mut(loss).cohorts = cohorts;
            }
        }
        for (shard, wide, narrow) in shards {
            let statuses = Arc::make_mut(self.shards.entry(shard.table).or_default());
            let status = statuses.entry(shard.partition).or_default();
            let cohorts = &mut Arc::make_mut(&mut status.ages).cohorts;
            for (floor, counted) in wide {
                let rest = cohorts.entry(floor).or_default();
                rest.batches -= counted.batches;
                rest.rows -= counted.rows;
            }
            cohorts.retain(|_, rest| rest.batches > 0);
            for (floor, counted) in narrow {
                cohorts.entry(floor).or_default().add(counted);
            }
        }
    }

    /// The lowest floor under which the same batches have expired as under `limit`.
    fn floor_past_batches(&self, table: &Table, limit: Floor) -> Floor {
        let statuses = self.statuses(table.id).into_iter().flatten();
        let due = statuses.flat_map(|status| status.ages.cohorts.range(..limit));
        let newest = due.map(|(_, cohort)| cohort.newest_time).max().zip(table.spec.retention);
        let past = newest.map(|(time, retention)| Floor::over(time, retention).min(limit));
        table.floor.max(past.unwrap_or(Floor::NONE))
    }

    /// Raises a floor without any batch expiring, or fails.
    pub(super) fn inherit_floor(
        &mut self,
        at: Snapshot,
        mut table: Table,
        floor: Floor,
    ) -> Result<()> {
        if floor <= table.floor {
            return Ok(());
        }
        let is_at_step =
            table.spec.retention.is_some_and(|kept| Floor::under(floor.0, kept) == floor);
        let is_in_the_way = |status: &ShardStatus| match is_at_step {
            true => status.ages.cohorts.range(..floor).next().is_some(),
            false => status.batches > 0,
        };
        if self.statuses(table.id)?.any(is_in_the_way) {
            let message = format!("{:?} has batches that this floor could cut", table.spec.name);
            return Err(Error::new(Code::Conflict, message));
        }
        if !is_at_step {
            // Only another retention leaves a floor between two steps, so it is recorded as left by one.
            let unchanged = Alteration::between(&table.spec, &table.spec, at, floor);
            let alteration = Alteration { former_retention: Some(Duration::ZERO), ..unchanged };
            table.history.alterations.push(Arc::new(alteration));
        }
        table.floor = floor;
        table.limit = table.limit.max(floor);
        self.catalog_mut(at).tables.insert(table.id, Arc::new(table));
        Ok(())
    }

    /// The floor of a new table. In format 3 a table's floor was also its limit.
    pub(super) fn first_floor(&self, limit: Floor) -> Floor {
        if self.is_upgraded { Floor::NONE } else { limit }
    }

    /// The floor of a table; none if it has been dropped.
    pub fn floor(&self, table: TableId) -> Floor {
        self.table(table).map_or(Floor::NONE, |table| table.floor)
    }
}

/// The refusal of a batch that the limit has already passed.
pub fn too_old(table: &Table) -> Error {
    let limit = chrono::DateTime::from_timestamp_micros(table.limit.0).unwrap_or_default();
    let message = format!(
        "every row of this batch is from before {limit}, where the retention of {:?} ends",
        table.spec.name
    );
    Error::new(Code::Expired, message)
}
