//! Writes the batches of a span as one segment, wherever they lie now.
//!
//! A flush, a merge of segments, the mending of a damaged one and an erasure are all this act. It goes a unit at
//! a time, so its memory does not depend on the size of the segment.
//!
//! Only the coding has a low priority. A thread that waits long for a core must not be inside the
//! file system, where it would hold up the syncs of every process on the machine.

mod input;
mod member;

pub use self::{
    input::{Input, decode},
    member::{NARROW_BYTES, by_columns, weight_of},
};

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tallyfold_codec::{BatchMetadata, BatchRows, Batches, Block, BlockReader, Reader};
use tallyfold_model::{Error, Result, RetentionWatermark, Span, ZoneMap};

use self::{
    input::copies_of,
    member::{Member, Origin},
};
use crate::{
    batch::{Batch, Listing, Position},
    batch_copy::{BatchCopy, are_right},
    config::StoreConfig,
    erasure::TrimPlan,
    folder::Folder,
    index_verification::{read_back, zone_map_of},
    segment::{self, CodedUnit, Contents, SegmentWriter, UnitHash, UnitReader, encloses},
    segment_handle::Segment,
    selection::Selection,
    shard::{LocalShard, Selected},
    source::{Source, metadata_of},
    wal::Wal,
};

/// A lone batch of at most this weight is coded however small the blocks are.
const LIGHT_WEIGHT: usize = 1 << 18;

/// A unit of an old segment, in memory.
#[derive(Clone)]
enum Loaded {
    Block(Arc<BlockReader>),
    Copies(Arc<[Bytes]>),
}

struct Compaction {
    folder: Arc<Folder>,
    wal: Arc<Wal>,
    sources: Vec<Arc<Source>>,
    contents: Contents,
    /// For each batch of the listing.
    origins: Vec<Origin>,
    /// The batches that lose some of their rows, as they were before.
    trimmed: BTreeMap<Position, Batch>,
    plan: Option<TrimPlan>,
    units: Vec<Vec<u32>>,
    /// The last unit that was read from each source. The next new unit often needs the same.
    loaded: Mutex<BTreeMap<usize, (usize, Loaded)>>,
}

/// Writes all the units of a span's segment, and leaves it to the caller to finish it. Rows
/// are left out only by an agreed `plan`.
pub async fn write_units(
    shard: &Arc<LocalShard>,
    span: Span,
    watermark: RetentionWatermark,
    plan: Option<TrimPlan>,
) -> Result<SegmentWriter> {
    let folder = &shard.folder;
    let host = &folder.context.host;
    let begin = move |shard: &Arc<LocalShard>| {
        let job = Compaction::new(shard, span, watermark, plan)?;
        let path = Segment::path(&shard.folder.path, span);
        let unit_sizes = job.units.iter().map(Vec::len);
        let host = &shard.folder.context.host;
        let writer = SegmentWriter::create(host, &path, &job.contents, unit_sizes)?;
        Result::<_>::Ok((Arc::new(job), writer))
    };
    let (job, mut writer) = shard.io(begin).await?;
    let units = stream::iter(0..job.units.len()).map(|unit| job.clone().make_unit(unit).boxed());
    let mut units = units.buffered(folder.context.config.blocks_at_once).boxed();
    while let Some((unit, hash)) = units.try_next().await? {
        if folder.removed.is_cancelled() {
            return Err(folder.overtaken());
        }
        writer = host.io(move || writer.append(unit, hash).map(|()| writer)).await?;
    }
    Ok(writer)
}

impl Compaction {
    fn new(
        shard: &LocalShard,
        span: Span,
        watermark: RetentionWatermark,
        plan: Option<TrimPlan>,
    ) -> Result<Self> {
        let folder = &shard.folder;
        // Removed batches stay in the list, so they are selected like any others.
        let mut selection = Selection::everything(span, watermark);
        let Selected { segments, logged, .. } = shard.select(&mut selection)?;
        let sources = segments.iter().map(|segment| Source::open(folder, segment));
        let sources = sources.collect::<Result<Vec<_>>>()?;
        let is_taken = |batch: &Batch| selection.takes_stored(batch);
        let mut members = Vec::new();
        let mut widest = 0;
        for (source, open) in sources.iter().enumerate() {
            let contents = open.contents()?;
            for (unit, reader) in open.units()?.iter().enumerate() {
                let batches = contents.stored(reader.places.clone()).enumerate();
                let taken = batches.filter(|(_, (batch, _))| is_taken(batch));
                let before = members.len();
                members.extend(taken.map(|(place, (batch, weight))| Member {
                    batch: batch.clone(),
                    weight,
                    input_weight: weight,
                    trimmed: contents.trimmed_digest(batch),
                    origin: Origin::Segment { source, unit, place },
                }));
                // A unit that gives no batch may be damaged.
                if members.len() > before {
                    open.verify_rows(unit, is_taken)?;
                    widest = widest.max(columns_of(open, reader)?);
                }
            }
        }
        for (batch, place) in logged {
            let (member, columns) = Member::in_log(shard, batch, place)?;
            widest = widest.max(columns);
            members.push(member);
        }
        members.sort_unstable_by_key(|member| member.batch.id.position());
        let mut trimmed = BTreeMap::new();
        if let Some(plan) = &plan {
            for member in &mut members {
                trimmed.extend(member.follow(plan)?.map(|before| (before.id.position(), before)));
            }
        }

        let partial = members.iter().filter(|member| member.batch.is_partial());
        let digests =
            partial.filter_map(|it| Some((it.batch.id.position(), it.trimmed.clone()?))).collect();
        let input_weights = Vec::from_iter(members.iter().map(|it| it.input_weight));
        let (batches, weights, origins): (Vec<_>, Vec<_>, Vec<_>) =
            members.into_iter().map(|it| (it.batch, it.weight, it.origin)).collect();
        // In a block, every row has the columns of the widest batch.
        let padded =
            batches.iter().zip(input_weights).map(|(it, own)| by_columns(it.rows, widest).max(own));
        let units =
            segment::units(&batches, &Vec::from_iter(padded), folder.context.config.block_rows);
        let listing = Listing { span, batches };
        let contents =
            Contents { listing, weights, stored_order: units.concat(), trimmed: digests };
        let (folder, wal, loaded) = (folder.clone(), shard.wal.clone(), Mutex::default());
        Ok(Self { folder, wal, sources, contents, origins, trimmed, plan, units, loaded })
    }

    async fn make_unit(self: Arc<Self>, unit: usize) -> Result<(CodedUnit, UnitHash)> {
        let host = self.folder.context.host.clone();
        let loader = self.clone();
        let inputs = host.io(move || loader.load(unit)).await?;
        let coder = self.clone();
        let code = move || coder.code_and_verify(unit, &coder.trim(unit, inputs)?);
        let coded = host.chore(|| Error::instead_of_panic(code)).await;
        // Blocks are decoded from memory, where damage is reported to nobody.
        if coded.is_err() {
            host.io(move || self.blame(unit)).await;
        }
        coded
    }

    /// Reports those of a unit's inputs that are damaged or wrong.
    fn blame(&self, unit: usize) {
        self.sources.iter().for_each(|source| drop(source.report_damage(true)));
        for &at in &self.units[unit] {
            match self.origins[at as usize] {
                Origin::Log(ref place) => {
                    place.forget_verdict();
                    drop(self.wal.read_verified(self.batch(at), place));
                }
                // The next try verifies it again.
                Origin::Segment { source, unit, .. } => {
                    self.sources[source].segment.verified_units.lock().remove(&unit);
                }
                Origin::Emptied(_) => {}
            }
        }
    }

    fn batch(&self, at: u32) -> &Batch {
        &self.contents.listing.batches[at as usize]
    }

    /// Reads all that a new unit is made of.
    fn load(&self, unit: usize) -> Result<Vec<Input>> {
        let mut needed: BTreeMap<(usize, usize), Loaded> = BTreeMap::new();
        let inputs = self.units[unit].iter().map(|&at| match self.origins[at as usize] {
            Origin::Emptied(ref copy) => Ok(Input::Copy(copy.clone())),
            Origin::Log(ref place) => {
                self.wal.read_committed(self.batch(at), place).map(|copy| Input::Copy(copy.bytes))
            }
            Origin::Segment { source, unit, place } => {
                let loaded = match needed.entry((source, unit)) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(gap) => gap.insert(self.load_unit(source, unit)?),
                };
                Ok(match loaded {
                    Loaded::Block(block) => Input::InBlock(block.clone(), place),
                    Loaded::Copies(copies) => Input::Copy(copies[place].clone()),
                })
            }
        });
        inputs.collect()
    }

    fn load_unit(&self, source: usize, unit: usize) -> Result<Loaded> {
        if let Some((_, loaded)) = self.loaded.lock().get(&source).filter(|it| it.0 == unit) {
            return Ok(loaded.clone());
        }
        let open = &self.sources[source];
        let reader = &open.units()?[unit];
        let loaded = if reader.is_block() {
            // Of a file that has been cut short, the parts that are left are read one by one.
            let (head, on_disk) = open.block(reader)?;
            let body = reader.body().map_or(on_disk, |body| Arc::new(body));
            Loaded::Block(BlockReader::untyped(&head, body)?)
        } else {
            Loaded::Copies(open.copies(reader)?.into())
        };
        self.loaded.lock().insert(source, (unit, loaded.clone()));
        Ok(loaded)
    }

    /// A batch as it was, if it loses some of its rows.
    fn before_trimming(&self, at: u32) -> Option<&Batch> {
        self.trimmed.get(&self.batch(at).id.position())
    }

    fn untrimmed_copies(&self, unit: usize, inputs: &[Input]) -> Result<Vec<Bytes>> {
        let metadata = |&at: &u32| metadata_of(self.before_trimming(at).unwrap_or(self.batch(at)));
        copies_of(&Vec::from_iter(self.units[unit].iter().map(metadata)), inputs)
    }

    /// Takes the rows that are to be erased out of a unit's batches.
    fn trim(&self, unit: usize, inputs: Vec<Input>) -> Result<Vec<Input>> {
        let places = &self.units[unit];
        let loses_rows = places.iter().any(|&at| self.before_trimming(at).is_some());
        let Some(plan) = self.plan.as_ref().filter(|_| loses_rows) else { return Ok(inputs) };
        let trim = |(&at, copy): (&u32, Bytes)| match self.before_trimming(at) {
            Some(batch) => {
                let trimmed = plan.apply(batch, &copy)?.bytes;
                let is_as_planned =
                    Reader::new(&trimmed).row_count()? == self.batch(at).rows as usize;
                is_as_planned.then_some(Input::Copy(trimmed)).ok_or_else(wrong_rows)
            }
            None => Ok(Input::Copy(copy)),
        };
        places.iter().zip(self.untrimmed_copies(unit, &inputs)?).map(trim).collect()
    }

    /// Codes a unit, and decodes it again to see what the digests say of its batches. They stay copies
    /// if they cannot be made a block, or if that does not come back right.
    fn code_and_verify(&self, unit: usize, inputs: &[Input]) -> Result<(CodedUnit, UnitHash)> {
        let places = &self.units[unit];
        let batch_metadata = Vec::from_iter(places.iter().map(|&at| metadata_of(self.batch(at))));
        if let Some(block) = self.block_of(unit, &batch_metadata, inputs) {
            let coded = CodedUnit::Block(block);
            // The hash comes first, so that it cannot vouch for a change after the verification.
            let hash = coded.hash();
            if matches!(&coded, CodedUnit::Block(it) if self.is_block_right(places, &batch_metadata, it) == Ok(true))
            {
                return Ok((coded, hash));
            }
        }
        let copies = copies_of(&batch_metadata, inputs)?;
        let coded = CodedUnit::Copies(copies.clone());
        let hash = coded.hash();
        places.iter().zip(copies).try_for_each(|(&at, copy)| self.verify(at, copy))?;
        Ok((coded, hash))
    }

    /// Whether a block has the rows that were saved, and tells the truth about them. They are hashed
    /// from their codes, so no text is spelled out in Arrow's form.
    fn is_block_right(
        &self,
        places: &[u32],
        metadata: &[BatchMetadata],
        block: &Block,
    ) -> Result<bool> {
        let (table, mut restored) = (self.folder.table()?, Batches::new(metadata.to_vec())?);
        if !read_back(block, &mut restored)? {
            return Ok(false);
        }
        for (nth, &at) in places.iter().enumerate() {
            let (batch, rows) = (self.batch(at), BatchRows::Among(&restored, nth));
            let trimmed = self.contents.trimmed_digest(batch);
            if !are_right(&table, batch.id.digest, trimmed.as_ref(), &rows)?
                || !self.is_listed_rightly(at, &rows)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether a batch's rows lie within the zone map that the new segment lists.
    fn is_listed_rightly(&self, at: u32, rows: &BatchRows) -> Result<bool> {
        let listed = ZoneMap { times: self.batch(at).times, keys: (*self.batch(at).keys).clone() };
        Ok(encloses(&listed, &zone_map_of(&self.folder.table()?.spec, rows)?))
    }

    /// Fails unless a batch's rows match the digest and the zone map that the new segment lists.
    fn verify(&self, at: u32, bytes: Bytes) -> Result<()> {
        let batch = self.batch(at);
        let copy = BatchCopy { bytes, trimmed: self.contents.trimmed_digest(batch) };
        if !self.folder.is_right(batch, &copy)? {
            return Err(wrong_rows());
        }
        if self.is_listed_rightly(at, &BatchRows::of(&copy.bytes))? {
            return Ok(());
        }
        if let Origin::Segment { source, .. } = self.origins[at as usize] {
            let segment = &self.sources[source].segment;
            self.folder.report(&segment.path, |state| state.quarantine_for_good(segment));
        }
        Err(Error::corrupt("a batch has times or keys that are not listed for it"))
    }

    /// A block of a unit's batches, if they can be made one. A lone batch is not if it would gain
    /// nothing, or if its coding would take too much memory.
    fn block_of(&self, unit: usize, metadata: &[BatchMetadata], inputs: &[Input]) -> Option<Block> {
        let StoreConfig { block_rows, blocks_at_once, .. } = self.folder.context.config;
        let most_weight = block_rows.saturating_mul(blocks_at_once).max(LIGHT_WEIGHT);
        let weight = self.contents.weights[self.units[unit][0] as usize] as usize;
        if matches!(inputs, [Input::Copy(_)]) && weight > most_weight {
            return None;
        }
        let layout = self.folder.layout().ok()?;
        let block = decode(metadata, inputs).and_then(|all| Block::laid_out(&all, &layout)).ok()?;
        let is_smaller =
            |copies: Vec<Bytes>| 2 * block.head.len() + block.body.len() < copies[0].len();
        (inputs.len() > 1 || copies_of(metadata, inputs).is_ok_and(is_smaller)).then_some(block)
    }
}

fn wrong_rows() -> Error {
    Error::corrupt("a new unit does not have the rows that were saved")
}

/// How many columns the widest batch of a stored unit has.
fn columns_of(source: &Arc<Source>, unit: &UnitReader) -> Result<usize> {
    if unit.is_block() {
        let (head, body) = source.block(unit)?;
        return Ok(BlockReader::untyped(&head, body)?.columns());
    }
    let copies = source.copies(unit)?;
    Ok(copies.iter().filter_map(|copy| Reader::new(copy).column_count().ok()).max().unwrap_or(0))
}
