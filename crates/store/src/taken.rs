//! Finds out which snapshots, times and `cluster_by` values a removal takes rows from, before they are erased.

use std::{collections::BTreeSet, sync::Arc};

use arrow::array::{Array, ArrayRef};
use tallyfold_codec::Slice;
use tallyfold_model::{
    KeySet, RemovalId, Result, Snapshot, Span, TableSpec, Taken, TimeSpan, TimeSpans, ZoneMap,
};

use crate::{
    context::unheard,
    key::{KeyColumns, times_of},
    morsels::Morsels,
    reader::ShardReader,
    removed::Filter,
    resolver::each_version,
    shard::LocalShard,
};

impl LocalShard {
    /// What some removals take from this shard, if anything. It blocks, and fails once their erasure has begun.
    pub(crate) fn taken_by(
        self: &Arc<Self>,
        reader: &ShardReader,
        removal: RemovalId,
    ) -> Result<Option<Taken>> {
        let table = self.folder.table()?;
        let survey = Survey { shard: self, reader, spec: &table.spec, removed: removal.at };
        let taken = match removal.retracted {
            Some(saved) => survey.of_retraction(saved)?,
            None => {
                let filters = self.folder.shard_state.lock().removals.filters_at(removal.at);
                if filters.is_empty() {
                    return Err(unheard());
                }
                let each = filters.iter().map(|filter| survey.of_deletion(filter));
                each.collect::<Result<Vec<_>>>()?.into_iter().flatten().reduce(Taken::hull)
            }
        };
        self.has_rows_of(removal).then_some(taken).ok_or_else(|| self.folder.overtaken())
    }

    /// Whether the shard knows of some removals, and no erasure can have taken their rows from its files.
    pub(crate) fn has_rows_of(&self, removal: RemovalId) -> bool {
        let trimmed = self.notice.erasing();
        let state = self.folder.shard_state.lock();
        state.is_fed
            && trimmed.max(state.removals.erasing()) < removal.at
            && removal.at <= state.removals.complete_through()
    }
}

/// Looks into the removals of one snapshot.
struct Survey<'a> {
    shard: &'a Arc<LocalShard>,
    reader: &'a ShardReader,
    spec: &'a TableSpec,
    removed: Snapshot,
}

impl Survey<'_> {
    fn of_deletion(&self, filter: &Filter) -> Result<Option<Taken>> {
        if filter.predicate().is_expiry {
            return Ok(None);
        }
        let schema = self.spec.arrow_schema();
        let rows_in = |span, columns| self.reader.deleted_rows(filter, span, &schema, columns);
        let mut rest = Span::through(filter.through());
        // It takes all the versions that it has read, and spares those that came while it ran.
        let spared = Span { after: filter.through(), through: self.removed.previous() };
        let Some(rows) = self.outline_of(|columns| rows_in(rest, columns), spared)? else {
            return Ok(None);
        };
        while rest.after < rest.through.previous() {
            let (middle, mut has_rows) = (Snapshot(rest.after.0.midpoint(rest.through.0)), false);
            visit(&rows_in(Span { through: middle, ..rest }, self.outlined().collect()), |_| {
                has_rows = true;
                Ok(false)
            })?;
            *(if has_rows { &mut rest.through } else { &mut rest.after }) = middle;
        }
        Ok(Some(Taken { first_saved: rest.through, ..rows }))
    }

    fn of_retraction(&self, saved: Snapshot) -> Result<Option<Taken>> {
        let (schema, removed) = (self.spec.arrow_schema(), self.removed);
        let scan = |columns| self.reader.retracted_rows(saved, removed, &schema, columns);
        let rows = self.outline_of(scan, Span::through(removed.previous()))?;
        // A scan passes over the batches that have expired or been given up.
        Ok(match self.shard.folder.shard_state.lock().counts_retracted(saved, removed) {
            true => rows.map(|rows| Taken { first_saved: saved, ..rows }),
            false => Some(Taken::within(saved, ZoneMap::EVERYTHING)),
        })
    }

    fn outlined(&self) -> impl Iterator<Item = usize> {
        self.spec.time_column.into_iter().chain(self.spec.cluster_by)
    }

    /// The outline of a scan's rows, and of the other versions that a span has of them. Those agree with them only
    /// in the key, and may count once they are gone.
    fn outline_of(
        &self,
        scan: impl FnOnce(Vec<usize>) -> Morsels,
        others: Span,
    ) -> Result<Option<Taken>> {
        let may_differ = |key: &&Arc<KeyColumns>| {
            !others.is_empty() && self.outlined().any(|column| key.all().all(|it| it != column))
        };
        let key = self.shard.folder.key_columns()?.filter(may_differ);
        let columns =
            BTreeSet::from_iter(self.outlined().chain(key.iter().flat_map(|it| it.all())));
        let (mut all, mut last) = (None, None);
        visit(&scan(Vec::from_iter(columns)), |slice| {
            let column = |at| slice.column(at, None);
            widen(&mut all, outline(self.spec, column)?);
            let Some(key) = key else { return Ok(true) };
            each_version(self.shard, key.keys(slice.rows(), column)?, others, |version| {
                match version.values {
                    // The versions that were read together share their values.
                    Some((values, _))
                        if last.as_ref().is_some_and(|it| Arc::ptr_eq(it, &values)) => {}
                    Some((values, _)) => {
                        widen(&mut all, outline(self.spec, |at| Ok(values.column(at).clone()))?);
                        last = Some(values);
                    }
                    None => {
                        let time = TimeSpan { first: version.key.time, last: version.key.time };
                        let times = Some(key.times_of_rows(time));
                        let keys = KeySet::clone(&version.cluster_keys);
                        widen(&mut all, Taken::within(Snapshot::EMPTY, ZoneMap { times, keys }));
                    }
                }
                Ok(())
            })?;
            Ok(true)
        })?;
        Ok(all)
    }
}

/// Shows the slices of a scan that have rows, for as long as `wants_more` says so.
fn visit(rows: &Morsels, mut wants_more: impl FnMut(&Slice) -> Result<bool>) -> Result<()> {
    while let Some(mut tile) = rows.next_tile()? {
        let slice = tile.next_slice(usize::MAX)?;
        if slice.rows() > 0 && !wants_more(&slice)? {
            break;
        }
        if !tile.is_finished() {
            rows.put_back(tile);
        }
    }
    Ok(())
}

fn widen(all: &mut Option<Taken>, more: Taken) {
    *all = all.take().into_iter().chain([more]).reduce(Taken::hull);
}

/// The times and the `cluster_by` values of some rows.
fn outline(spec: &TableSpec, column: impl Fn(usize) -> Result<ArrayRef>) -> Result<Taken> {
    let column = |at: Option<usize>| at.map(&column).transpose();
    let (mut times, instant) = (TimeSpans::default(), |time| TimeSpan { first: time, last: time });
    match column(spec.time_column)?.filter(|it| it.null_count() == 0) {
        None => times.extend([TimeSpan::ALL]),
        all => times.extend(times_of(all, 0).into_iter().map(instant)),
    }
    let keys = column(spec.cluster_by)?;
    let keys = keys.map_or(KeySet::Any, |it| KeySet::of_at_most(&it, KeySet::MOST_IN_A_UNION));
    Ok(Taken { first_saved: Snapshot::EMPTY, times, keys })
}
