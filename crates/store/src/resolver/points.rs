//! Looks for keys in one copy or one segment, by [point reads](tallyfold_codec::BlockGuide). It blocks.

use std::{collections::BTreeMap, sync::Arc};

use tallyfold_codec::{CopyPoints, IntegerSet, PointReader, Value, hash_of_integer};
use tallyfold_model::Result;

use super::{
    finds::Finds,
    guides::GuidedUnit,
    search::{Search, Sought},
};
use crate::{
    batch::{Batch, Position},
    blocks::{Request, StoredSegment},
    key::{Key, SeriesSieve, series_of},
    segment_handle::Segment,
    series_map::WantedSeries,
};

/// More series than this take longer to look up in a key index than the units take to open.
const MOST_INDEXED_SERIES: usize = 64;

/// Some keys in order, as they are looked for in units.
struct Probe {
    keys: Vec<Key>,
    series: WantedSeries,
}

impl Probe {
    fn of(keys: Vec<Key>) -> Self {
        Self { series: keys.iter().map(|key| key.series).collect(), keys }
    }
}

impl Search<'_> {
    /// Offers the rows of a copy that have one of some keys, which are sorted.
    pub(super) fn in_copy(
        &self,
        (batch, copy): (&Batch, &[u8]),
        keys: &[Key],
        finds: &mut Finds,
    ) -> Result<()> {
        let (columns, copy) = (self.rows.columns, CopyPoints::of(copy)?);
        if copy.rows() == 0 || keys.is_empty() {
            return Ok(());
        }
        let sought = IntegerSet::of(keys.iter().map(|key| key.series.low as i64));
        let found = columns.integer.map(|at| copy.rows_among(at, &sought)).transpose()?.flatten();
        let sifted = match found {
            Some(rows) => rows.into_iter().map(|(row, id)| (row, i128::from(id).into())).collect(),
            None => {
                let values = columns.series.iter().map(|&at| copy.column(at));
                let series = series_of(&values.collect::<Result<Vec<_>>>()?, copy.rows());
                SeriesSieve::of(keys.iter().map(|key| key.series)).sift(series.into_iter())
            }
        };
        let micros = columns.micros_a_time;
        for (row, series) in sifted {
            let time = match columns.time.map(|at| copy.value(at, row)).transpose()? {
                Some(Value::Number(time)) => (time as i64).saturating_mul(micros),
                _ => 0,
            };
            if keys.binary_search(&Key { time, series }).is_ok() {
                finds.offer((Key { time, series }, batch), |column| copy.value(column, row))?;
            }
        }
        Ok(())
    }

    /// Offers the rows of a segment that have a sought key.
    pub(super) fn in_segment(
        &self,
        (request, segment): (&Request, &Arc<Segment>),
        sought: &Sought,
        finds: &mut Finds,
    ) -> Result<()> {
        let listed = sought.candidates.within(segment.span(), &finds.finished);
        let is_indexed = sought.covers(segment.span());
        let unlisted = segment.metadata.zone_map.times.filter(|_| self.rows.columns.time.is_some());
        let unlisted =
            if is_indexed { Vec::new() } else { sought.during(unlisted, &finds.finished) };
        if listed.is_empty() && unlisted.is_empty() {
            return Ok(());
        }
        let stored = request.open_segment(segment, true)?;
        let mut by_unit = BTreeMap::<usize, Vec<Position>>::new();
        for batch in listed {
            stored.unit_of(batch)?.inspect(|&at| by_unit.entry(at).or_default().push(batch));
        }
        let units = stored.source.units()?;
        let is_open = |at: &usize| {
            !sought.covers(units[*at].unit.span())
                && request.selection.touches_unit(&units[*at].unit)
        };
        let mut open =
            Vec::from_iter((0..units.len()).filter(|_| !unlisted.is_empty()).filter(is_open));
        for (at, batches) in by_unit.into_iter().filter(|(at, _)| open.binary_search(at).is_err()) {
            let keys = sought.candidates.keys_of(&batches, &finds.finished);
            self.in_unit((request, &stored, at), &mut Probe::of(keys), finds)?;
        }

        // A producer corrects its own meters, so the unit that the index names for one key has most others too.
        let (mut probe, mut asked) = (Probe::of(unlisted), Vec::new());
        for nth in 0..probe.keys.len() {
            let key = probe.keys[nth];
            if open.is_empty() || finds.finished.contains(&key) || asked.contains(&key.series) {
                continue;
            }
            asked.push(key.series);
            let is_worth_asking = open.len() > 1 && asked.len() <= MOST_INDEXED_SERIES;
            let may_have =
                self.rows.columns.integer.filter(|_| is_worth_asking).and_then(|column| {
                    stored
                        .source
                        .may_have(column, &[hash_of_integer(column, key.series.low as i64)])
                });
            for at in open.extract_if(.., |at| may_have.as_ref().is_none_or(|it| it[*at])) {
                self.in_unit((request, &stored, at), &mut probe, finds)?;
            }
        }
        Ok(())
    }

    fn in_unit(
        &self,
        (request, stored, at): (&Request, &Arc<StoredSegment>, usize),
        probe: &mut Probe,
        finds: &mut Finds,
    ) -> Result<()> {
        let (source, takes) = (&stored.source, |it: &Batch| request.selection.takes_stored(it));
        let (folder, unit) = (&source.folder, &source.units()?[at]);
        finds.turn_to_other_batches();
        let batches = || Result::<_>::Ok(&stored.batches()?[unit.places.clone()]);
        if !unit.is_block() {
            if batches()?.iter().any(takes) {
                source.verify_unit(at, takes)?;
                for (batch, copy) in
                    batches()?.iter().zip(source.copies(unit)?).filter(|it| takes(it.0))
                {
                    self.in_copy((batch, &copy), &probe.keys, finds)?;
                }
            }
            return Ok(());
        }
        // A guide is made from all of a unit, so it is not for one that has damage in other batches.
        let is_sound = folder.shard_state.lock().is_sound(&source.segment);
        if !is_sound || !self.by_guide((request, stored, at), probe, finds)? {
            for unit in request.units(stored, vec![at])? {
                self.by_scanning((request, &unit), &probe.keys, finds)?;
            }
        }
        Ok(())
    }

    /// Says whether it could, which takes a block of a kind that allows point reads.
    fn by_guide(
        &self,
        (request, stored, at): (&Request, &Arc<StoredSegment>, usize),
        Probe { keys, series }: &mut Probe,
        finds: &mut Finds,
    ) -> Result<bool> {
        let (source, columns) = (&stored.source, self.rows.columns);
        let (unit, guided) = (&source.units()?[at], GuidedUnit::new(stored, at, columns));
        let Some(places) = guided.places(series)? else { return Ok(false) };
        if places.iter().all(|&(_, nth)| finds.finished.contains(&keys[nth])) {
            return Ok(true);
        }
        let (guide, open) = (guided.guide()?, || guided.block());
        let Some(guide) = &*guide else { return Ok(false) };

        let (body, micros, mut points) = (source.body(unit), columns.micros_a_time, Vec::new());
        let reader = PointReader::new(guide, &body, &open);
        for own in places.chunk_by(|a, b| a.0 == b.0) {
            let (first, last) = (keys[own[0].1], keys[own[own.len() - 1].1]);
            let times = first.time.div_euclid(micros)..=last.time.div_euclid(micros);
            reader.find(own[0].0, columns.time.map(|at| (at, times)), &mut points)?;
            for point in points.drain(..) {
                let key = Key { time: point.time.saturating_mul(micros), ..first };
                if own.binary_search_by_key(&key, |&(_, nth)| keys[nth]).is_ok()
                    && let batch = &stored.batches()?[unit.places.start + point.batch]
                    && request.selection.takes_stored(batch)
                {
                    finds.offer((key, batch), |column| reader.value(&point, column))?;
                }
            }
        }
        Ok(true)
    }
}
