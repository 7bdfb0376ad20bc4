//! Finds out which earlier snapshots a `DELETE` has taken rows from, and which `cluster_by` values a
//! retraction has, before the rows are erased.

use arrow::{
    array::{Array, AsArray},
    datatypes::{Date32Type, TimestampMicrosecondType},
};
use tallyfold_codec::Slice;
use tallyfold_model::{
    Error, KeySet, Result, Snapshot, Span, Table, TableSpec, Taken, TimeSpan, TimeSpans,
};

use crate::{reader::ShardReader, removed::Filter, shard::LocalShard, source::Source};

impl ShardReader {
    /// `None` if the deletion has taken no row that counted. It blocks.
    pub(crate) fn taken_by(&self, filter: &Filter, table: &Table) -> Result<Option<Taken>> {
        if filter.predicate().is_expiry {
            return Ok(None);
        }
        let (spec, schema) = (&table.spec, table.spec.arrow_schema());
        // A span's deleted rows, or the first few.
        let rows_in = |span: Span, wants_all: bool| {
            let columns = spec.time_column.into_iter().chain(spec.cluster_by).collect();
            let rows = self.deleted_rows(filter, span, &schema, columns);
            let mut all = None::<Taken>;
            while (wants_all || all.is_none())
                && let Some(mut tile) = rows.next_tile()?
            {
                let slice = tile.next_slice(usize::MAX)?;
                if slice.rows() > 0 {
                    all = all.into_iter().chain([outline(&slice, spec)?]).reduce(Taken::hull);
                }
                if !tile.is_finished() {
                    rows.put_back(tile);
                }
            }
            Result::<_>::Ok(all)
        };
        let mut rest = Span::through(filter.through());
        let Some(rows) = rows_in(rest, true)? else { return Ok(None) };
        while rest.after < rest.through.previous() {
            let middle = Snapshot(rest.after.0.midpoint(rest.through.0));
            match rows_in(Span { through: middle, ..rest }, false)? {
                Some(_) => rest.through = middle,
                None => rest.after = middle,
            }
        }
        Ok(Some(Taken { first_saved: rest.through, ..rows }))
    }
}

impl LocalShard {
    /// The `cluster_by` values of the batches that one snapshot has saved and another has retracted. It blocks.
    pub fn retracted_keys(&self, saved: Snapshot, removed: Snapshot) -> Result<KeySet> {
        let state = self.folder.shard_state.lock();
        if !state.is_fed || state.removals.complete_through() < removed {
            return Err(Error::unavailable(format!("{} has not caught up", self.folder.shard)));
        }
        let retracted = state.removals.retracted_at(saved, removed);
        if retracted.is_empty() {
            return Ok(KeySet::Any);
        }
        let (logged, segment) = (state.logged(Span::only(saved)), state.segment_at(saved).cloned());
        drop(state);
        let mut keys = KeySet::default();
        for position in retracted {
            if let Some((batch, place)) = logged.iter().find(|it| it.0.id.position() == position) {
                keys.include(&self.wal.zone_map(batch, place)?.keys);
            } else if let Some(segment) = &segment
                && let source = Source::open(&self.folder, segment)?
                && let Some(batch) = source
                    .contents()?
                    .listing
                    .batches
                    .iter()
                    .find(|it| it.id.position() == position)
            {
                keys.include(&batch.keys);
            } else {
                return Ok(KeySet::Any);
            }
        }
        Ok(keys)
    }
}

fn outline(slice: &Slice, spec: &TableSpec) -> Result<Taken> {
    let column = |at: Option<usize>| at.map(|at| slice.column(at, None)).transpose();
    let (mut times, instant) = (TimeSpans::default(), |time| TimeSpan { first: time, last: time });
    match &column(spec.time_column)?.filter(|it| it.null_count() == 0) {
        None => times.extend([TimeSpan::ALL]),
        Some(all) if let Some(days) = all.as_primitive_opt::<Date32Type>() => {
            times.extend(days.values().iter().map(|&day| instant(TimeSpan::midnight(day))));
        }
        Some(all) => {
            let micros = all.as_primitive::<TimestampMicrosecondType>().values();
            times.extend(micros.iter().copied().map(instant));
        }
    }
    let keys = column(spec.cluster_by)?.map_or(KeySet::Any, |it| KeySet::of(&it));
    Ok(Taken { first_saved: Snapshot::EMPTY, times, keys })
}
