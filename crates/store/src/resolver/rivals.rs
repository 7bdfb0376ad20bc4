//! Finds the rivals of some rows for others than the resolver. All that is here blocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyfold_codec::Reader;
use tallyfold_model::{Entry, Error, Result, Span};

use super::{
    finds::Version,
    rows::Rows,
    search::{Quest, Search},
    sightings::Sightings,
};
use crate::{
    batch::CopyName,
    batch_copy::decode,
    key::{Key, versions_of},
    shard::LocalShard,
};

/// Visits the rows with some keys that a span had at its end, superseded ones included.
pub fn each_version(
    shard: &Arc<LocalShard>,
    mut keys: Vec<Key>,
    span: Span,
    visit: impl FnMut(Version) -> Result<()>,
) -> Result<()> {
    let folder = &shard.folder;
    let Some(columns) = folder.key_columns()? else { return Ok(()) };
    keys.sort_unstable();
    keys.dedup();
    let rows = Rows { shard, table: folder.table()?, columns, as_of: span.through, range: None };
    let search = Search { rows: &rows, sightings: &Sightings::new(folder), keeps_values: true };
    search.run(&keys, (span, Quest::All), visit)
}

/// The batches that a copy would correct, were it committed. See [`crate::Store::rivals`].
pub fn rivals(shard: &Arc<LocalShard>, name: CopyName, span: Span) -> Result<Vec<Entry>> {
    let folder = &shard.folder;
    let Some(columns) = folder.key_columns()? else { return Ok(Vec::new()) };
    let place = {
        let state = folder.shard_state.lock();
        let is_resolved = folder.resolved(&state).is_some_and(|it| span.through <= it.through);
        state.copies().get(&name).filter(|_| is_resolved).cloned()
    };
    let copy = place.and_then(|place| shard.wal.read_copy(name, &place));
    let copy = copy.ok_or_else(|| Error::unavailable(format!("{} is behind", folder.shard)))?;
    let rows = Rows { shard, table: folder.table()?, columns, as_of: span.through, range: None };
    let sent = decode(&rows.table, Reader::new(&copy.bytes))?;
    let keys = columns.keys(sent.num_rows(), |at| Ok(sent.column(at).clone()))?;
    let numbers = versions_of(columns.version.map(|at| sent.column(at).clone()), keys.len());
    let mut greatest = BTreeMap::new();
    for (key, number) in keys.into_iter().zip(numbers) {
        let known = greatest.entry(key).or_insert(number);
        *known = number.max(*known);
    }

    let (sightings, mut found) = (&Sightings::new(folder), BTreeSet::new());
    let search = Search { rows: &rows, sightings, keeps_values: false };
    search.run(&Vec::from_iter(greatest.keys().copied()), (span, Quest::All), |version| {
        // Between unequal versions, the order of arrival decides nothing.
        let is_tied = greatest.get(&version.key) == Some(&version.number);
        found.extend((is_tied && !version.is_superseded_at(span.through)).then_some(version.batch));
        Ok(())
    })?;
    let Some((first, last)) = found.first().zip(found.last()) else { return Ok(Vec::new()) };
    let mut entries = shard.entries(Span { after: first.0.previous(), through: last.0 })?;
    entries.retain(|entry| found.remove(&(entry.snapshot, entry.attempt)));
    found.is_empty().then_some(entries).ok_or_else(|| folder.overtaken())
}
