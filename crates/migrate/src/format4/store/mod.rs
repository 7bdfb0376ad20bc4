//! A shard's folders in a store of format 2, 3 or 4.
//!
//! | file | has |
//! | --- | --- |
//! | `A-B.segment`, `A-B.parity` | the batches of a span of snapshots |
//! | `*.log` | copies of batches, and lists of those that were committed |
//! | `erased-N`, `twin-erased-N` | the fingerprints of the segments that have no row removed through N |
//! | `erasing-N` | nothing; rows that were removed through N may be gone |
//! | `era-ID-N` | how far each of the ledger's timelines had come by that removal |
//! | `hearsay` | nothing; its trimmed batches may merely repeat another holder's |

mod listing;
mod log;
mod segment;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tallyfold_codec::Reader;
use tallyfold_host::Host;
use tallyfold_model::{PartitionId, Result, Shard, Snapshot, Span, TableId};
use tallyfold_store::{
    Erasure,
    import::{Framing, HEADER_BYTES},
};

pub use self::{
    listing::{Batch, Listing},
    log::Log,
    segment::{OpenSegment, Segment},
};

/// Where these files lay when they were written. Their checksums take in that path.
pub const FORMER_ROOT: &str = "shards";
/// The folder of a shard that cannot exist, whose log kept release 0.1 from starting.
pub const MARKER_FOLDER: &str = "shards/4294967295-0-0";

/// The names of each shard's folders under a root. A shard that was removed and came back may have several.
pub fn folders(host: &Host, root: &str) -> Result<BTreeMap<Shard, Vec<String>>> {
    let parse = |name: &str| match *Vec::from_iter(name.split('-').map(str::parse::<u64>)) {
        [Ok(table), Ok(partition), Ok(1..)] => Some(Shard {
            table: TableId(table.try_into().ok()?),
            partition: PartitionId(partition.try_into().ok()?),
        }),
        _ => None,
    };
    let mut found = BTreeMap::<_, Vec<_>>::new();
    for (shard, name) in host.list(root)?.into_iter().filter_map(|it| Some((parse(&it)?, it))) {
        found.entry(shard).or_default().push(name);
    }
    Ok(found)
}

/// Whether an earlier release has written a log or a segment, unless its first frame is damaged.
pub fn is_old_file(host: &Host, name: &str) -> std::io::Result<Option<bool>> {
    let file = host.open(&format!("{FORMER_ROOT}/{name}"))?;
    let size = file.size()?;
    let first = |bytes: usize| (bytes as u64 <= size).then(|| file.read_at(0, bytes)).transpose();
    let Some(header) = first(HEADER_BYTES)? else { return Ok(None) };
    for framing in [log::framing(name), segment::framing(name)] {
        if let Some(bytes) = framing.size(&header, 0)
            && let Some(frame) = first(bytes)?
            && let Some(payload) = framing.payload(&frame, 0).transpose()
        {
            return Ok(Some(payload.is_ok()));
        }
    }
    Ok(None)
}

/// All that a shard's files say, short of its segments' lists and rows.
#[derive(Default)]
pub struct OldShard {
    pub erasure: Erasure,
    pub timeline_ids: BTreeMap<u32, Snapshot>,
    /// Whether its trimmed batches may merely repeat another holder's.
    pub is_second_hand: bool,
    /// The segments that count, in order.
    pub segments: Vec<Segment>,
    pub log: Log,
    /// The paths of the files that are damaged, overlap another or have missed an erasure.
    pub unusable: Vec<String>,
}

impl OldShard {
    /// Blocks.
    pub fn read(host: &Host, root: &str, folders: &[String]) -> Result<Self> {
        let mut names = Vec::new();
        for folder in folders {
            let files = host.list(&format!("{root}/{folder}"))?;
            names.extend(files.iter().map(|file| format!("{folder}/{file}")));
        }
        let number = |name: &str, prefix| Some(Snapshot(name.rsplit_once(prefix)?.1.parse().ok()?));
        let highest =
            |prefix| names.iter().filter_map(|it| number(it, prefix)).max().unwrap_or_default();
        let clean = highest("erased-");
        let erasure = Erasure { clean, erasing: clean.max(highest("erasing-")) };
        let mut shard = Self { erasure, ..Self::default() };
        let (mut vouched, mut segments) = (BTreeSet::new(), Vec::new());
        for name in &names {
            let path = format!("{root}/{name}");
            if name.ends_with(".log") {
                let is_whole = shard.log.include(host, &path, name)?;
                shard.unusable.extend((!is_whole).then_some(path));
            } else if name.ends_with(".segment") {
                match Segment::find(host, &path, name)? {
                    Some(segment) => segments.push(segment),
                    None => shard.unusable.push(path),
                }
            } else if number(name, "erased-") == Some(clean) {
                let list = host.read(&path).unwrap_or_default();
                vouched.extend(list.as_chunks().0.iter().copied().map(u64::from_le_bytes));
            } else if name.contains("/era-") {
                shard.include_timeline_ids(name, &host.read(&path).unwrap_or_default());
            }
            shard.is_second_hand |= name.ends_with("/hearsay");
        }
        segments.sort_by_key(|it| (it.span.after, Reverse(it.span.through)));
        for segment in segments {
            // A removal takes rows only from earlier batches.
            let is_clean = clean.0.saturating_sub(1) <= segment.span.after.0
                || segment.fingerprint().is_some_and(|it| vouched.contains(&it));
            let overlaps =
                shard.segments.last().is_some_and(|last| last.span.overlaps(segment.span));
            match is_clean && !overlaps {
                true => shard.segments.push(segment),
                false => shard.unusable.push(segment.path),
            }
        }
        // Every history has had timeline zero, so to have been erased in it shows nothing.
        shard.timeline_ids.remove(&0);
        Ok(shard)
    }

    /// A list that cannot be read only makes the shard vouch for less.
    fn include_timeline_ids(&mut self, name: &str, file: &[u8]) -> Option<()> {
        let mut raise = |id: u32, reached: u64| {
            let known = self.timeline_ids.entry(id).or_default();
            *known = Snapshot(reached).max(*known);
        };
        let (id, reached) = name.rsplit_once("era-")?.1.split_once('-')?;
        raise(id.parse().ok()?, reached.parse().ok()?);
        let framing = Framing::new(&format!("{FORMER_ROOT}/{name}"), 1);
        let mut list = Reader::new(framing.payload(file, 0).ok()??);
        while list.remaining() > 0 {
            raise(list.varint().ok()?.try_into().ok()?, list.varint().ok()?);
        }
        Some(())
    }

    /// What the log lists of the snapshots that lie in none of some spans, as lists that do not overlap.
    pub fn listings_outside(&self, spans: &[Span]) -> Vec<Listing> {
        let (mut taken, mut listings) = (spans.to_vec(), Vec::<Listing>::new());
        let mut logged = Vec::from_iter(&self.log.listings);
        logged.sort_by_key(|listing| listing.span);
        taken.sort();
        let mut after = Snapshot::EMPTY;
        for Listing { span: whole, batches } in logged {
            after = after.max(whole.after);
            let end = Span { after: whole.through, ..*whole };
            for next in taken.iter().filter(|it| it.overlaps(*whole)).chain([&end]) {
                let span = Span { after, through: next.after };
                let within = batches.iter().filter(|it| span.contains(it.entry.snapshot)).cloned();
                match listings.last_mut() {
                    _ if span.is_empty() => {}
                    Some(last) if last.span.through == after => {
                        last.span.through = span.through;
                        last.batches.extend(within);
                    }
                    _ => listings.push(Listing { span, batches: within.collect() }),
                }
                after = after.max(next.through);
            }
        }
        listings
    }
}
