//! A segment: every committed batch of one span of snapshots, in a file that never changes.
//!
//! ```text
//! index | batch | batch | ... | index again | size of an index: u32
//! ```
//!
//! The index lists the entries, with each batch's length and checksum. It is there twice, so that
//! no single damage, at either end or in between, costs more than the batches that it touches. It
//! stays on disk: memory holds sixteen bytes a batch. Only this module knows the format.
//!
//! A file is opened for each use, so a node needs no descriptor for each segment and notices one
//! that has gone. A mended segment has the name and the batches of the one that it replaces.

use std::{io::ErrorKind, ops::Range, sync::Arc};

use bytes::Bytes;
use crc32c::crc32c;
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::{File, Host};
use tallyfold_model::{Error, Extent, Floor, Result, Snapshot, Span};

use crate::{
    batch::{Batch, Listing},
    frame::{Framing, HEADER_BYTES, OVERHEAD_BYTES},
};

pub const SUFFIX: &str = ".segment";
const TRAILER_BYTES: u64 = 4;
/// Neighbouring batches are fetched in one read of about this size.
const READ_BYTES: u64 = 256 << 10;

/// What is known of a segment without reading it.
pub struct Segment {
    pub path: String,
    pub span: Span,
    pub extent: Extent,
    pub size_bytes: u64,
    /// The batches below it are still in the file, and no longer count.
    pub floor: Floor,
    pub batches_written: usize,
    snapshots: Box<[Snapshot]>,
    /// For each of those, the highest floor that it outlasts.
    outlasts: Box<[Floor]>,
}

impl Segment {
    pub fn path(folder: &str, span: Span) -> String {
        format!("{folder}/{}-{}{SUFFIX}", span.after, span.through)
    }

    /// Writes a segment durably. `copies` are the bytes of the listing's batches.
    pub fn write(host: &Host, path: &str, listing: &Listing, copies: &[Bytes]) -> Result<Self> {
        let mut index = Writer::new();
        listing.write(&mut index);
        index.ints(&copies.iter().map(|copy| copy.len() as i64).collect::<Vec<_>>());
        copies.iter().for_each(|copy| index.raw(&crc32c(copy).to_le_bytes()));
        let (index, framing, mut out) = (index.into_bytes(), Framing::of(path), Vec::new());
        framing.append(&mut out, 0, &[&index]);
        copies.iter().for_each(|copy| out.extend_from_slice(copy));
        framing.append(&mut out, 0, &[&index]);
        out.extend(((OVERHEAD_BYTES + index.len()) as u32).to_le_bytes());
        host.replace(path, &out)?;
        Ok(Self::outline(path, listing, out.len() as u64))
    }

    fn outline(path: &str, listing: &Listing, size_bytes: u64) -> Self {
        let mut extent = Extent::default();
        for batch in &listing.batches {
            extent.include(&Extent { times: batch.times, ..Extent::default() });
            extent.keys.include(&batch.keys);
        }
        let snapshots = listing.batches.iter().map(|batch| batch.id.snapshot).collect();
        let outlasts = |batch: &Batch| Floor(batch.times.map_or(i64::MAX, |times| times.last));
        Self {
            path: path.into(),
            span: listing.span,
            extent,
            size_bytes,
            floor: Floor::NONE,
            batches_written: listing.batches.len(),
            snapshots,
            outlasts: listing.batches.iter().map(outlasts).collect(),
        }
    }

    /// The same without the batches below a floor, if it has any.
    pub fn above(&self, floor: Floor) -> Option<Self> {
        if self.extent.times?.first >= floor.0 || self.outlasts.iter().all(|&it| it >= floor) {
            return None;
        }
        let batches = self.snapshots.iter().zip(&self.outlasts);
        let (snapshots, outlasts): (Vec<_>, Vec<_>) = batches.filter(|it| *it.1 >= floor).unzip();
        let (path, extent) = (self.path.clone(), self.extent.clone());
        let (snapshots, outlasts) = (snapshots.into_boxed_slice(), outlasts.into_boxed_slice());
        Some(Self { path, extent, floor, snapshots, outlasts, ..*self })
    }

    /// Whether a file's listing has all of its batches. One written under a higher floor may not.
    pub fn is_in(&self, listing: &Listing) -> bool {
        let batches = listing.batches.iter().filter(|batch| !self.floor.is_above(batch.times));
        batches.map(|batch| &batch.id.snapshot).eq(&self.snapshots)
    }

    /// The snapshot of each of its batches in `span`, in order.
    pub fn snapshots(&self, span: Span) -> &[Snapshot] {
        let through = |end: Snapshot| self.snapshots.partition_point(|&snapshot| snapshot <= end);
        self.snapshots.get(through(span.after)..through(span.through)).unwrap_or_default()
    }
}

/// A segment's file, with its index read.
pub struct OpenSegment {
    path: String,
    file: Arc<dyn File>,
    size_bytes: u64,
    pub listing: Listing,
    slots: Vec<Slot>,
}

#[derive(Clone)]
struct Slot {
    range: Range<u64>,
    checksum: u32,
}

impl OpenSegment {
    /// `None` if the file is gone, or both of its indexes are. An error says nothing of the file:
    /// the process may be out of descriptors.
    pub fn open(host: &Host, path: &str) -> Result<Option<Self>> {
        let file = match host.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let (size_bytes, path) = (file.size()?, path.to_owned());
        let listing = Listing { span: Span::through(Snapshot::EMPTY), batches: Vec::new() };
        let mut segment = Self { path, file, size_bytes, listing, slots: Vec::new() };
        let index = match segment.index_at(0)? {
            None => segment.second_index()?,
            first => first,
        };
        Ok(index.and_then(|index| segment.take_in(&index).ok()).map(|()| segment))
    }

    pub fn outline(&self) -> Segment {
        Segment::outline(&self.path, &self.listing, self.size_bytes)
    }

    /// Whether the file is as long as its index says.
    pub fn has_its_length(&self) -> bool {
        let ends = self.slots.first().zip(self.slots.last());
        ends.is_some_and(|(a, z)| a.range.start + z.range.end + TRAILER_BYTES == self.size_bytes)
    }

    pub fn has_both_indexes(&self) -> bool {
        [self.index_at(0), self.second_index()].iter().all(|index| matches!(index, Ok(Some(_))))
    }

    /// The batches that are `wanted`, in order, each with its bytes unless they are damaged.
    pub fn read(
        self,
        wanted: &dyn Fn(&Batch) -> bool,
    ) -> impl Iterator<Item = (Batch, Option<Bytes>)> + Send + use<> {
        let mut reads: Vec<Vec<(Batch, Slot)>> = Vec::new();
        let batches = self.listing.batches.into_iter().zip(self.slots);
        for (batch, slot) in batches.filter(|(batch, _)| wanted(batch)) {
            match reads.last_mut() {
                Some(read)
                    if hull(read).end == slot.range.start
                        && slot.range.end - hull(read).start <= READ_BYTES =>
                {
                    read.push((batch, slot));
                }
                _ => reads.push(vec![(batch, slot)]),
            }
        }
        reads.into_iter().flat_map(move |read| {
            let (file, size) = (self.file.clone(), self.size_bytes);
            let start = hull(&read).start;
            let together = read_range(&*file, size, hull(&read));
            read.into_iter().map(move |(batch, Slot { range, checksum })| {
                let bytes = match &together {
                    Some(all) => Some(
                        all.slice((range.start - start) as usize..(range.end - start) as usize),
                    ),
                    None => read_range(&*file, size, range),
                };
                (batch, bytes.filter(|bytes| crc32c(bytes) == checksum))
            })
        })
    }

    fn second_index(&self) -> Result<Option<Bytes>> {
        let start = self.size_bytes.checked_sub(TRAILER_BYTES).and_then(|end| {
            let trailer = read_range(&*self.file, self.size_bytes, end..self.size_bytes)?;
            end.checked_sub(u32::from_le_bytes(*trailer.first_chunk()?).into())
        });
        start.map_or(Ok(None), |start| self.index_at(start))
    }

    fn index_at(&self, at: u64) -> Result<Option<Bytes>> {
        let framing = Framing::of(&self.path);
        let read = |length: usize| read_range(&*self.file, self.size_bytes, at..at + length as u64);
        let size = read(HEADER_BYTES).and_then(|header| framing.size(&header, at));
        let Some(frame) = size.and_then(read) else { return Ok(None) };
        let payload = framing.payload(&frame, at).map_err(|error| error.at(&self.path))?;
        Ok(payload.map(|payload| frame.slice_ref(payload)))
    }

    fn take_in(&mut self, index: &[u8]) -> Result<()> {
        let mut input = Reader::new(index);
        self.listing = Listing::read(&mut input)?;
        let lengths = input.ints(self.listing.batches.len())?;
        let checksums = input.raw(lengths.len() * size_of::<u32>())?.as_chunks().0;
        let mut end = (OVERHEAD_BYTES + index.len()) as u64;
        for (&length, &checksum) in lengths.iter().zip(checksums) {
            let start = end;
            end += u64::from(u32::try_from(length).map_err(|_| Error::corrupt("a bad length"))?);
            self.slots.push(Slot { range: start..end, checksum: u32::from_le_bytes(checksum) });
        }
        input.finish()
    }
}

fn hull(read: &[(Batch, Slot)]) -> Range<u64> {
    read[0].1.range.start..read[read.len() - 1].1.range.end
}

/// Bytes that cannot be read are as good as damaged.
fn read_range(file: &dyn File, size_bytes: u64, range: Range<u64>) -> Option<Bytes> {
    let length = (range.end <= size_bytes).then_some(range.end - range.start)?;
    file.read_at(range.start, length as usize).ok()
}
