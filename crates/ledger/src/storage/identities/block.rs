//! A block of the identity filter, and the page that packs many of them.

use smallvec::{SmallVec, smallvec};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{BatchId, Error, PartitionId, Result, Snapshot, Span};
use xxhash_rust::xxh3::xxh3_64;

/// A block has the seqs of one producer that differ only in so many low bits.
const OFFSET_BITS: u32 = 10;
pub const OFFSETS: u32 = 1 << OFFSET_BITS;
/// Among three billion counted batches, about four pairs of blocks share a fingerprint.
const FINGERPRINT_BITS: u32 = 40;
pub const LAST_FINGERPRINT: u64 = (1 << FINGERPRINT_BITS) - 1;
/// A page rounds its spans outwards, until they take about so many bits.
const SPAN_BITS: u32 = 7;

/// The fingerprint of an identity's block, and the identity's offset in it.
pub fn place_of(batch: &BatchId) -> (u64, u32) {
    let mut block = [0; 16];
    block[..8].copy_from_slice(&xxh3_64(batch.producer.as_bytes()).to_le_bytes());
    block[8..].copy_from_slice(&(batch.seq >> OFFSET_BITS).to_le_bytes());
    let fingerprint = xxh3_64(&block);
    (fingerprint & LAST_FINGERPRINT, (batch.seq % u64::from(OFFSETS)) as u32)
}

/// Where some sealed batches lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Whereabouts {
    /// `None` if they are in several.
    pub partition: Option<PartitionId>,
    /// A span that has them all.
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub fingerprint: u64,
    pub whereabouts: Whereabouts,
    /// The first offset of each run of seqs, and the one after its last. Runs are sorted and apart.
    pub runs: SmallVec<[(u32, u32); 2]>,
}

impl Block {
    /// The block of a single batch.
    pub fn of(batch: &BatchId, partition: PartitionId, snapshot: Snapshot) -> Self {
        let (fingerprint, offset) = place_of(batch);
        let span = Span { after: Snapshot(snapshot.0.saturating_sub(1)), through: snapshot };
        let whereabouts = Whereabouts { partition: Some(partition), span };
        Self { fingerprint, whereabouts, runs: smallvec![(offset, offset + 1)] }
    }

    pub fn has(&self, offset: u32) -> bool {
        self.runs.iter().any(|&(start, end)| (start..end).contains(&offset))
    }

    /// Takes in a block with the same fingerprint.
    pub fn include(&mut self, other: &Self) {
        let Whereabouts { partition, span } = &mut self.whereabouts;
        *partition = partition.filter(|&ours| other.whereabouts.partition == Some(ours));
        span.after = span.after.min(other.whereabouts.span.after);
        span.through = span.through.max(other.whereabouts.span.through);
        self.runs.extend_from_slice(&other.runs);
        self.runs.sort();
        self.runs.dedup_by(joins);
    }
}

/// Extends a run over the next if they touch, and says whether they did.
pub fn joins(next: &mut (u32, u32), run: &mut (u32, u32)) -> bool {
    let touches = next.0 <= run.1;
    if touches {
        run.1 = run.1.max(next.1);
    }
    touches
}

/// Sorts blocks by their fingerprints, and makes one of those that share theirs.
pub fn combine(blocks: &mut Vec<Block>) {
    blocks.sort_by_key(|block| block.fingerprint);
    blocks.dedup_by(|next, block| {
        let is_same = next.fingerprint == block.fingerprint;
        if is_same {
            block.include(next);
        }
        is_same
    });
}

/// Packs blocks, which are sorted by fingerprint, column by column.
pub fn encode_page(blocks: &[Block]) -> Vec<u8> {
    let spans = || blocks.iter().map(|block| block.whereabouts.span);
    let earliest = spans().map(|span| span.after.0).min().unwrap_or(0);
    let latest = spans().map(|span| span.through.0).max().unwrap_or(0);
    // A lone block is written again and again as it grows, and its span must not widen each time.
    let range = if blocks.len() > 1 { latest - earliest } else { 0 };
    let shift = (u64::BITS - range.leading_zeros()).saturating_sub(SPAN_BITS);

    let mut columns = [(); 7].map(|()| Vec::<i64>::with_capacity(blocks.len()));
    let [steps, partitions, starts, lengths, run_counts, gaps, run_lengths] = &mut columns;
    let first_fingerprint = blocks.first().map_or(0, |block| block.fingerprint);
    let mut previous = first_fingerprint;
    for Block { fingerprint, whereabouts: Whereabouts { partition, span }, runs } in blocks {
        steps.push((fingerprint - previous) as i64);
        previous = *fingerprint;
        partitions.push(partition.map_or(-1, |partition| partition.0.into()));
        starts.push((span.after.0 >> shift) as i64);
        lengths.push((span.through.0.div_ceil(1 << shift) - (span.after.0 >> shift)) as i64);
        run_counts.push(runs.len() as i64);
        let mut end_before = 0;
        for &(start, end) in runs {
            gaps.push((start - end_before).into());
            run_lengths.push((end - start).into());
            end_before = end;
        }
    }
    let mut out = Writer::new();
    for number in [blocks.len() as u64, gaps.len() as u64, first_fingerprint, shift.into()] {
        out.varint(number);
    }
    columns.iter().for_each(|column| out.quick_ints(column));
    out.into_bytes()
}

/// The blocks of a page whose fingerprints are wanted.
pub fn decode_page(bytes: &[u8], is_wanted: impl Fn(u64) -> bool) -> Result<Vec<Block>> {
    let mut input = Reader::new(bytes);
    let count = input.count()?;
    let all_runs = input.count()?;
    let mut fingerprint = input.varint()?;
    let shift = input.varint()? as u32;
    let mut fingerprints = input.ints(count)?;
    for step in &mut fingerprints {
        fingerprint = fingerprint.wrapping_add(*step as u64);
        *step = fingerprint as i64;
    }
    if !fingerprints.iter().any(|&fingerprint| is_wanted(fingerprint as u64)) {
        return Ok(Vec::new());
    }
    let partitions = input.ints(count)?;
    let starts = input.ints(count)?;
    let lengths = input.ints(count)?;
    let run_counts = input.counts(count, OFFSETS as usize)?;
    let gaps = input.counts(all_runs, OFFSETS as usize)?;
    let run_lengths = input.counts(all_runs, OFFSETS as usize)?;
    if run_counts.iter().map(|&runs| runs as usize).sum::<usize>() != all_runs {
        return Err(Error::corrupt("a page of sealed identities is malformed"));
    }

    let mut blocks = Vec::new();
    let mut runs_end = 0;
    for at in 0..count {
        let own_runs = runs_end..runs_end + run_counts[at] as usize;
        runs_end = own_runs.end;
        let fingerprint = fingerprints[at] as u64;
        if !is_wanted(fingerprint) {
            continue;
        }
        let mut end = 0;
        let runs = own_runs.map(|run| {
            end += gaps[run] + run_lengths[run];
            (end - run_lengths[run], end)
        });
        let snapshot = |rounded: i64| Snapshot((rounded as u64).wrapping_shl(shift));
        let through = snapshot(starts[at].wrapping_add(lengths[at]));
        let whereabouts = Whereabouts {
            partition: u32::try_from(partitions[at]).ok().map(PartitionId),
            span: Span { after: snapshot(starts[at]), through },
        };
        blocks.push(Block { fingerprint, whereabouts, runs: runs.collect() });
    }
    Ok(blocks)
}
