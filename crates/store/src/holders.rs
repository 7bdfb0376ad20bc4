//! Finds out which batches hold certain rows, which an ordinary scan does not tell.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use tallyfold_codec::Condition;
use tallyfold_model::{Code, Entry, Error, Result};

use crate::{
    batch::Position,
    blocks::rows_of,
    masks::UnmaskedTile,
    reader::{Scan, ShardReader},
    resolver::{Stop, each_block, stops_of},
};

impl ShardReader {
    /// The batches with sought rows, each with how often it has the row of each number. `number` is shown the
    /// rows that count and meet the conditions, and numbers the sought ones. The scan must have all the columns.
    /// It blocks, and gives `TooLarge` rather than more than so many counts.
    pub fn batches_holding(
        &self,
        scan: Scan,
        schema: &SchemaRef,
        conditions: Vec<Condition>,
        mut most_counts: usize,
        mut number: impl FnMut(&RecordBatch) -> Result<Vec<Option<u32>>>,
    ) -> Result<Vec<(Entry, BTreeMap<u32, u32>)>> {
        let (mut request, selected) =
            self.select((self.through(), None), scan, schema, conditions)?;
        request.names_batches = true;
        let too_many = || Error::new(Code::TooLarge, "too many batches have these rows");
        let (request, mut holders) = (Arc::new(request), Vec::new());
        for stop in stops_of(&request, selected)? {
            let mut found = BTreeMap::<Position, BTreeMap<u32, u32>>::new();
            each_block(&request, &stop, |block| {
                let batches = block.batches.clone().unwrap_or_default();
                for tile in UnmaskedTile::all_of(&request, block)? {
                    let mut tile = tile.masked()?;
                    while let Some(tile) = tile.as_mut().filter(|it| !it.is_finished()) {
                        let slice = tile.next_slice(usize::MAX)?;
                        let rows = match slice.rows() {
                            0 => RecordBatch::new_empty(schema.clone()),
                            _ => rows_of(&slice, request.columns.iter().copied(), schema)?,
                        };
                        for (number, at) in number(&rows)?.into_iter().zip(slice.batches()?) {
                            if let Some(number) = number {
                                let batch = batches[at as usize].0.position();
                                let count =
                                    found.entry(batch).or_default().entry(number).or_default();
                                let left = most_counts.checked_sub(usize::from(*count == 0));
                                (most_counts, *count) = (left.ok_or_else(too_many)?, *count + 1);
                            }
                        }
                    }
                }
                Ok(())
            })?;
            if found.is_empty() {
                continue;
            }
            // One commit may have thousands of logged batches, each of which is a stop.
            let entries = match &stop {
                Stop::Logged(batch, _) => vec![batch.entry()],
                Stop::Segment(_) => request.shard.entries(stop.span())?,
            };
            for entry in entries {
                let numbers = found.remove(&(entry.snapshot, entry.attempt));
                holders.extend(numbers.map(|numbers| (entry.without_keys(), numbers)));
            }
            if !found.is_empty() {
                return Err(request.shard.folder.overtaken());
            }
        }
        Ok(holders)
    }
}
