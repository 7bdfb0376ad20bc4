//! Reads runs of batches in the log as one block, once scans come back to them. All that is here blocks.
//!
//! The log may hold thousands of batches, and each must be read, opened, filtered row by row and searched for its
//! losers. A block has those cached, and its rows sorted by their labels. It is only cached, so the log stays what it
//! is for all other readers. A run ends where a batch's hash says so, which gives scans with other windows mostly the
//! same runs.

use std::{hash::Hash, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use tallyfold_codec::{BatchMetadata, BatchRows, Batches, Block, BlockReader, Layout, Reader};
use tallyfold_model::{Result, Span, TimeSpan};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

use crate::{
    batch::Batch,
    batch_copy::{BatchCopy, are_right},
    blocks::{OpenBlock, Request},
    cache::{BlockId, Subject},
    compaction::{Input, by_columns, decode},
    context::StoreContext,
    index_verification::read_back,
    log::Place,
};

const SMALL_TEXT_BYTES: usize = 64 << 10;
/// A block is checked against its batches' digests, which hash a text for each row that repeats it. So a batch's
/// texts may take only so much a row, as if it had at least [`LIGHTEST_BATCH`] rows.
const SPELLED_BYTES_A_ROW: usize = 256;
/// A batch weighs its [rows and columns](by_columns), and at least one for each so many bytes, and at least so much.
const BYTES_A_ROW: u32 = 8;
const LIGHTEST_BATCH: u32 = 1024;
/// The newest run is unfinished, and is read batch by batch. So runs usually weigh only this much.
const USUAL_WEIGHT: u64 = 48 << 10;
/// A scan waits while a block is made, and all of its columns are then in memory. So a run ends once it has this
/// share of what a segment's block may weigh, and a batch with over a quarter of that is read by itself.
const SHARE_OF_A_BLOCK: usize = 8;
const LEAST_FULL_WEIGHT: usize = 32 << 10;
const FEWEST_BATCHES: usize = 4;
/// Making a block costs about as much as one scan of its batches for each so many rows that they have,
const ROWS_WORTH_A_SCAN: usize = 256;
/// within these bounds.
const SCANS_WORTH_A_BLOCK: RangeInclusive<usize> = 2..=8;

/// Some batches of the log, in the ledger's order.
pub type Run = Vec<(Batch, Place)>;

/// Takes the finished runs out of the batches that a scan reads from the log.
pub fn take_runs(request: &Request, logged: &mut Run) -> Vec<Run> {
    let block_rows = request.shard.folder.context.config.block_rows;
    let full = (block_rows / SHARE_OF_A_BLOCK).max(LEAST_FULL_WEIGHT) as u64;
    let weight_of = |batch: &Batch, place: &Place| {
        let weight = by_columns(batch.rows, request.schema.fields().len());
        u64::from(weight.max(place.length / BYTES_A_ROW).max(LIGHTEST_BATCH))
    };
    let is_small = |(batch, place): &mut (Batch, Place)| {
        batch.rows > 0 && weight_of(batch, place) <= full / FEWEST_BATCHES as u64
    };
    let (mut runs, mut run, mut weight) = (Vec::new(), Run::new(), 0);
    for (batch, place) in logged.extract_if(.., is_small) {
        let lot = xxh3_64_with_seed(&batch.id.snapshot.0.to_le_bytes(), batch.id.attempt.serial);
        let own = weight_of(&batch, &place);
        weight += own;
        run.push((batch, place));
        if run.len() >= FEWEST_BATCHES && lot % USUAL_WEIGHT < own || weight >= full {
            runs.push(std::mem::take(&mut run));
            weight = 0;
        }
    }
    logged.append(&mut run);
    runs
}

impl Request {
    /// A run as one block, unless its batches are to be read one by one.
    pub fn open_run(&self, run: &Run) -> Result<Option<OpenBlock>> {
        // An erasure or a repair puts a batch in another place, so the places name the rows.
        let mut hasher = Xxh3Default::new();
        run.iter().for_each(|(batch, place)| (batch.id.position(), place.name()).hash(&mut hasher));
        let (folder, id) = (&self.shard.folder, hasher.digest128());
        let (StoreContext { cache, runs, making_run, .. }, shard) =
            (&*folder.context, folder.shard);
        let batches = || run.iter().map(|(batch, _)| batch);
        let rows = batches().map(|batch| batch.rows as usize).sum::<usize>() / run.len();
        let (fewest, most) = SCANS_WORTH_A_BLOCK.into_inner();
        let scans = rows.div_ceil(ROWS_WORTH_A_SCAN).clamp(fewest, most) as u32;
        let _permit = match runs.has(&(shard, Subject::Run(id))) {
            true => None,
            false => match making_run.try_lock() {
                Some(permit) if cache.is_worth_making((shard, Subject::Scans(id)), scans)? => {
                    Some(permit)
                }
                _ => return Ok(None),
            },
        };
        let block = runs.get_or_make((shard, Subject::Run(id)), || {
            let block = self.block_of(run)?;
            let bytes = block.as_ref().map_or(0, |(head, body)| head.len() + body.len());
            Ok((block, bytes))
        })?;
        let Some((head, body)) = &*block else { return Ok(None) };

        let filters =
            self.selection.filters().filter(|it| batches().any(|own| it.touches_batch(own)));
        let filters = Vec::from_iter(filters.cloned());
        let span = Span { after: run[0].0.span().after, ..run[run.len() - 1].0.span() };
        let roles = || batches().map(|it| (it.id, self.selection.role_of(it))).collect();
        let columns = self.columns_with(&filters)?;
        Ok(Some(OpenBlock {
            reader: BlockReader::new(head, Arc::new(body.clone()), &self.schema, &columns)?,
            id: BlockId::Run(id),
            batches: (!self.reads_every_row(span, &filters)).then(roles),
            filters,
            times: batches().filter_map(|batch| batch.times).reduce(TimeSpan::hull),
        }))
    }

    /// The head and the body, unless the batches cannot share a block, or do not come back from it.
    fn block_of(&self, run: &Run) -> Result<Option<(Vec<u8>, Bytes)>> {
        let (mut metadata, mut inputs, mut digests) = (Vec::new(), Vec::new(), Vec::new());
        for (batch, place) in run {
            let BatchCopy { bytes: copy, trimmed } = self.shard.wal.read_verified(batch, place)?;
            let rows = Reader::new(&copy).row_count()?;
            let most_spelled_bytes = SPELLED_BYTES_A_ROW * rows.max(LIGHTEST_BATCH as usize);
            if rows == 0
                || Reader::new(&copy).text_bytes()? > SMALL_TEXT_BYTES
                || Reader::new(&copy).spelled_text_bytes()? > most_spelled_bytes
            {
                return Ok(None);
            }
            metadata.push(BatchMetadata { rows, times: batch.times });
            inputs.push(Input::Copy(copy));
            digests.push((batch.id.digest, trimmed));
        }
        let (folder, table) = (&self.shard.folder, self.shard.folder.table()?);
        let write_and_verify = || -> Result<_> {
            let layout = Layout { sorts_by_labels: true, ..folder.layout()? };
            let block = Block::laid_out(&decode(&metadata, &inputs)?, &layout)?;
            let mut restored = Batches::new(metadata)?;
            if !read_back(&block, &mut restored)? {
                return Ok(None);
            }
            for (nth, (digest, trimmed)) in digests.iter().enumerate() {
                if !are_right(&table, *digest, trimmed.as_ref(), &BatchRows::Among(&restored, nth))?
                {
                    return Ok(None);
                }
            }
            Ok(Some((block.head, Bytes::copy_from_slice(&block.body))))
        };
        Ok(write_and_verify().unwrap_or(None))
    }
}
