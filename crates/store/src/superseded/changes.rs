//! Which batches have lately had rows superseded or revived, so that a refresh looks at no others.

use std::{collections::BTreeMap, sync::Arc};

use tallyfold_model::{KeySet, Snapshot, Span, TimeSpan, ZoneMap};

use crate::batch::{Position, positions};

/// About so many changes are remembered. A reader that is further behind looks at all marks.
const MOST_CHANGES: usize = 8192;
/// More zone maps than this are reported as one.
const MOST_ZONE_MAPS: usize = 256;

/// A zone map of the rows of one batch that were superseded or revived at one snapshot.
#[derive(Clone)]
pub struct Change {
    pub at: Snapshot,
    pub batch: Position,
    pub times: TimeSpan,
    pub keys: Arc<KeySet>,
}

#[derive(Default)]
pub struct Changes {
    by_snapshot: BTreeMap<Snapshot, Vec<Change>>,
    count: usize,
    /// The last change that is not remembered.
    forgotten: Snapshot,
}

impl Changes {
    /// For a list whose last change was at this snapshot.
    pub fn after(forgotten: Snapshot) -> Self {
        Self { forgotten, ..Self::default() }
    }

    pub fn add(&mut self, change: Change) {
        if change.at <= self.forgotten {
            return;
        }
        let others = self.by_snapshot.entry(change.at).or_default();
        match others.last_mut().filter(|it| it.batch == change.batch && it.keys == change.keys) {
            Some(same) => same.times = same.times.hull(change.times),
            None => {
                others.push(change);
                self.count += 1;
            }
        }
        while self.count > MOST_CHANGES
            && let Some((oldest, changes)) = self.by_snapshot.pop_first()
        {
            self.forgotten = oldest;
            self.count -= changes.len();
        }
    }

    /// A snapshot after which nothing has changed until this one.
    pub fn last_through(&self, through: Snapshot) -> Snapshot {
        let last = self.by_snapshot.range(..=through).next_back();
        last.map_or(self.forgotten.min(through), |(at, _)| *at)
    }

    fn within(&self, span: Span) -> Option<impl Iterator<Item = &Change>> {
        let later = self.by_snapshot.range(span.after..).skip_while(move |it| *it.0 == span.after);
        let within = later.take_while(move |it| *it.0 <= span.through).flat_map(|it| it.1);
        (self.forgotten <= span.after || span.is_empty()).then_some(within)
    }

    pub fn batches(&self, span: Span) -> Changed {
        let mut batches = BTreeMap::new();
        let Some(changes) = self.within(span) else { return Changed(None) };
        for &Change { batch, times, .. } in changes {
            batches
                .entry(batch)
                .and_modify(|it: &mut TimeSpan| *it = it.hull(times))
                .or_insert(times);
        }
        Changed(Some(batches))
    }

    /// Zone maps of all the rows that were superseded or revived in a span.
    pub fn zone_maps(&self, span: Span) -> Vec<ZoneMap> {
        let Some(changes) = self.within(span) else { return vec![ZoneMap::EVERYTHING] };
        let mut all = Vec::<ZoneMap>::new();
        for Change { times, keys, .. } in changes {
            let is_full = all.len() == MOST_ZONE_MAPS;
            match all.last_mut().filter(|_| is_full) {
                Some(rest) => {
                    rest.times = rest.times.map(|it| it.hull(*times));
                    rest.keys.include(keys);
                }
                None => all.push(ZoneMap { times: Some(*times), keys: (**keys).clone() }),
            }
        }
        all
    }
}

/// The batches with rows that were superseded or revived in some span, and the times of those rows.
/// Any batch may be among them if that span is too long ago.
pub struct Changed(Option<BTreeMap<Position, TimeSpan>>);

impl Changed {
    pub const NONE: Self = Self(Some(BTreeMap::new()));

    /// Those of a span with such rows at the wanted times, unless they are not known.
    pub fn within(
        &self,
        span: Span,
        wanted: Option<TimeSpan>,
    ) -> Option<impl Iterator<Item = Position>> {
        let changed = self.0.as_ref()?.range(positions(span));
        let is_wanted = move |times: TimeSpan| wanted.is_none_or(|it| it.overlaps(times));
        Some(changed.filter(move |it| is_wanted(*it.1)).map(|it| *it.0))
    }

    pub fn may_have(&self, batch: Position) -> bool {
        self.0.as_ref().is_none_or(|batches| batches.contains_key(&batch))
    }
}
