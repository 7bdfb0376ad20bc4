//! Reading a segment's file. Only bytes that pass their checksum leave here.

use std::{collections::BTreeMap, io::ErrorKind, ops::Range, sync::Arc};

use bytes::Bytes;
use crc32c::crc32c;
use tallyfold_codec::Reader;
use tallyfold_host::{File, Host};
use tallyfold_model::{Error, Result, Snapshot, Span};

use super::{COPY, HEAD, PAGE, Segment};
use crate::{
    batch::{Batch, Listing},
    frame::{Framing, HEADER_BYTES, OVERHEAD_BYTES},
    piece::Piece,
};

const TRAILER_BYTES: u64 = 4;

/// A segment's file, with its index read.
pub struct OpenSegment {
    path: String,
    file: Arc<dyn File>,
    size_bytes: u64,
    copies_bytes: u64,
    pub listing: Listing,
    parts: Vec<Part>,
    /// For each batch, the part that holds it.
    homes: Vec<usize>,
}

struct Part {
    range: Range<u64>,
    checksum: u32,
    /// For a page, the part that is its block's head.
    head: Option<usize>,
}

impl OpenSegment {
    /// `None` if the file is gone, or both of its indexes are. An error says nothing of the file:
    /// the process may be out of descriptors.
    pub fn open(host: &Host, path: &str) -> Result<Option<Self>> {
        match host.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            file => Self::of(file?, path),
        }
    }

    pub(super) fn of(file: Arc<dyn File>, path: &str) -> Result<Option<Self>> {
        let (size_bytes, path) = (file.size()?, path.to_owned());
        let listing = Listing { span: Span::through(Snapshot::EMPTY), batches: Vec::new() };
        let (copies_bytes, parts, homes) = Default::default();
        let mut segment = Self { path, file, size_bytes, copies_bytes, listing, parts, homes };
        let index = match segment.index_at(0)? {
            None => segment.second_index()?,
            first => first,
        };
        Ok(index.and_then(|index| segment.take_in(&index).ok()).map(|()| segment))
    }

    pub fn outline(&self) -> Segment {
        Segment::outline(&self.path, &self.listing, self.size_bytes, self.copies_bytes)
    }

    /// Whether the file is as long as its index says.
    pub fn has_its_length(&self) -> bool {
        let ends = self.parts.first().zip(self.parts.last());
        ends.is_some_and(|(a, z)| a.range.start + z.range.end + TRAILER_BYTES == self.size_bytes)
    }

    pub fn has_both_indexes(&self) -> bool {
        [self.index_at(0), self.second_index()].iter().all(|index| matches!(index, Ok(Some(_))))
    }

    /// The batches that are `wanted`, a part at a time. Those of a damaged part come as the error.
    pub fn read(
        mut self,
        wanted: &dyn Fn(&Batch) -> bool,
    ) -> impl Iterator<Item = Result<Piece, Vec<Batch>>> + Send + use<> {
        let (mut chosen, mut ends) = (BTreeMap::<_, Vec<_>>::new(), vec![0; self.parts.len()]);
        for (batch, &home) in self.listing.batches.drain(..).zip(&self.homes) {
            let start = ends[home];
            ends[home] += batch.rows as usize;
            if wanted(&batch) {
                chosen.entry(home).or_default().push((batch, start..ends[home]));
            }
        }
        let mut last_head = None;
        chosen.into_iter().map(move |(home, mut batches)| {
            let head = self.parts[home].head.map(|head| {
                last_head.take_if(|(last, _)| *last != head);
                last_head.get_or_insert_with(|| (head, self.read_part(head))).1.clone()
            });
            match (head, self.read_part(home)) {
                (Some(Some(head)), Some(page)) => Ok(Piece::Page { head, page, batches }),
                (None, Some(copy)) if batches.len() == 1 => {
                    Ok(Piece::Copy(batches.remove(0).0, copy))
                }
                _ => Err(batches.into_iter().map(|(batch, _)| batch).collect()),
            }
        })
    }

    fn read_part(&self, at: usize) -> Option<Bytes> {
        let Part { range, checksum, .. } = &self.parts[at];
        self.read_range(range.clone()).filter(|bytes| crc32c(bytes) == *checksum)
    }

    /// Bytes that cannot be read are as good as damaged.
    fn read_range(&self, range: Range<u64>) -> Option<Bytes> {
        let length = (range.end <= self.size_bytes).then_some(range.end - range.start)?;
        self.file.read_at(range.start, length as usize).ok()
    }

    fn second_index(&self) -> Result<Option<Bytes>> {
        let start = self.size_bytes.checked_sub(TRAILER_BYTES).and_then(|end| {
            let trailer = self.read_range(end..self.size_bytes)?;
            end.checked_sub(u32::from_le_bytes(*trailer.first_chunk()?).into())
        });
        start.map_or(Ok(None), |start| self.index_at(start))
    }

    fn index_at(&self, at: u64) -> Result<Option<Bytes>> {
        let framing = Framing::of(&self.path);
        let read = |length: usize| self.read_range(at..at + length as u64);
        let size = read(HEADER_BYTES).and_then(|header| framing.size(&header, at));
        let Some(frame) = size.and_then(read) else { return Ok(None) };
        let payload = framing.payload(&frame, at).map_err(|error| error.at(&self.path))?;
        Ok(payload.map(|payload| frame.slice_ref(payload)))
    }

    fn take_in(&mut self, index: &[u8]) -> Result<()> {
        let malformed = || Error::corrupt("a segment's index is malformed");
        let mut input = Reader::new(index);
        self.listing = Listing::read(&mut input)?;
        self.copies_bytes = input.varint()?.min(u32::MAX.into());
        let (homes, count) = (input.ints(self.listing.batches.len())?, input.count()?);
        let checksums = input.raw(count * size_of::<u32>())?.as_chunks().0;
        let (kinds, lengths) = (input.ints(count)?, input.ints(count)?);
        let (mut end, mut last_head) = ((OVERHEAD_BYTES + index.len()) as u64, None);
        for (at, &checksum) in checksums.iter().enumerate() {
            let start = end;
            end += u64::from(u32::try_from(lengths[at]).map_err(|_| malformed())?);
            let head = match kinds[at] {
                COPY => None,
                HEAD => {
                    last_head = Some(at);
                    None
                }
                PAGE => Some(last_head.ok_or_else(malformed)?),
                _ => return Err(malformed()),
            };
            self.parts.push(Part {
                range: start..end,
                checksum: u32::from_le_bytes(checksum),
                head,
            });
        }
        self.homes = homes.into_iter().map(|home| home as usize).collect();
        if self.homes.iter().any(|&home| home >= count) {
            return Err(malformed());
        }
        input.finish()
    }
}
