//! Narrows down which units of a segment have rows that a deletion has removed.

use std::sync::Arc;

use tallyfold_codec::{BlockReader, Condition, Tile};
use tallyfold_model::{Result, ZoneMap};

use crate::{
    batch::Batch,
    cache::Subject,
    removed::{Filter, Removed, row_by_row},
    segment::UnitReader,
    source::Source,
};

/// For each of some units of a segment, which is given with its fingerprint, the filters that its zone
/// maps and key index leave.
pub fn filters_by_unit<'a>(
    filters: impl Iterator<Item = &'a Arc<Filter>>,
    (source, fingerprint): (&Source, u64),
    wanted: &[usize],
) -> Result<Vec<Vec<Arc<Filter>>>> {
    let (folder, metadata) = (&source.folder, &source.segment.metadata);
    let (first, ZoneMap { times, keys }) = (metadata.span.after, &metadata.zone_map);
    let mut by_unit = vec![Vec::new(); wanted.len()];
    for filter in filters.filter(|it| !wanted.is_empty() && it.touches(first, *times, keys)) {
        let subject = (folder.shard, Subject::DeletedUnits(filter.id(), fingerprint));
        let units = folder.context.cache.get_or_make(subject, || {
            let units = units_of(filter, source)?;
            let bytes = size_of_val(&units[..]);
            Ok((units, bytes))
        })?;
        let places = units.iter().filter_map(|unit| wanted.binary_search(unit).ok());
        places.for_each(|nth| by_unit[nth].push(filter.clone()));
    }
    Ok(by_unit)
}

/// The same for all its units, and for an erasure, which relies on nothing that was found before.
pub fn uncached_filters_by_unit(
    removed: &Removed,
    source: &Source,
) -> Result<Vec<Vec<Arc<Filter>>>> {
    let mut by_unit = vec![Vec::new(); source.units()?.len()];
    for filter in &removed.filters {
        units_of(filter, source)?.into_iter().for_each(|unit| by_unit[unit].push(filter.clone()));
    }
    Ok(by_unit)
}

fn units_of(filter: &Filter, source: &Source) -> Result<Vec<usize>> {
    let units = source.units()?;
    let mut touched = Vec::from_iter(0..units.len());
    touched.retain(|&at| {
        let unit = &units[at].unit;
        filter.touches(unit.snapshots.0, unit.zone_map.times, &unit.zone_map.keys)
    });
    for Condition { test, key_hashes, .. } in filter.conjuncts()?.iter() {
        if let (Some(hashes), &[column], [_, ..]) = (key_hashes, test.columns(), &touched[..])
            && let Some(may_have) = source.may_have(column, hashes)
        {
            touched.retain(|&at| may_have[at]);
        }
    }
    Ok(touched)
}

/// A scan of the predicates' columns costs a small part of what restoring the batches does.
pub fn may_match(
    removed: &Removed,
    source: &Arc<Source>,
    unit: &UnitReader,
    batches: &[(usize, &Batch)],
    filters: &[Arc<Filter>],
) -> Result<bool> {
    if batches.is_empty() || filters.is_empty() || !unit.is_block() {
        return Ok(!batches.is_empty() && !filters.is_empty());
    }
    for filter in filters {
        let mut is_wanted = vec![false; unit.places.len()];
        for (place, batch) in batches {
            is_wanted[*place] = batch.id.snapshot <= filter.through();
        }
        let mut matches = filter.matches()?;
        if filter.through() < unit.unit.snapshots.1 {
            matches = row_by_row(matches);
        }
        let (head, body) = source.block(unit)?;
        let block = BlockReader::new(&head, body, removed.schema()?, matches.test.columns())?;
        for mut tile in Tile::all_of(&block, Some(&is_wanted), &[matches])? {
            while !tile.is_finished() {
                if tile.next_slice(usize::MAX)?.rows() > 0 {
                    return Ok(true);
                }
            }
        }
    }
    Ok(false)
}
