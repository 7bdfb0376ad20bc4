//! A segment: every committed batch of one span of snapshots, in a file that never changes.
//!
//! ```text
//! index | head | page | page | head | page | copy | ... | index again | size of an index: u32
//! ```
//!
//! Batches are coded together in [blocks](tallyfold_codec::Block), each a head and some pages; one
//! that gains nothing by that stays the copy that it was. The index lists the entries, the part that
//! holds each, and each part's length and checksum. It is there twice, so that no single damage
//! costs more than the part that it touches: a copy, the batches of a page, or for a head those of
//! its block. It stays on disk: memory holds sixteen bytes a batch. Only this module knows the
//! format.
//!
//! A file is opened for each use, so a node needs no descriptor for each segment and notices one
//! that has gone. A mended segment has the name and the batches of the one that it replaces.

mod layout;
mod open;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use crc32c::crc32c;
use tallyfold_codec::{Block, Writer};
use tallyfold_host::{File, Host};
use tallyfold_model::{Extent, Floor, Result, Snapshot, Span};

pub use open::OpenSegment;

use crate::{
    batch::{Batch, Listing},
    frame::{Framing, OVERHEAD_BYTES},
};

pub const SUFFIX: &str = ".segment";

/// The kinds of part. A page belongs to the last head before it.
const COPY: i64 = 0;
const HEAD: i64 = 1;
const PAGE: i64 = 2;

/// What is known of a segment without reading it.
pub struct Segment {
    pub path: String,
    pub span: Span,
    pub extent: Extent,
    pub size_bytes: u64,
    /// What its batches take as copies, and so in memory while it is written anew.
    pub copies_bytes: u64,
    /// The batches below it are still in the file, and no longer count.
    pub floor: Floor,
    pub batches_written: usize,
    snapshots: Box<[Snapshot]>,
    /// For each of those, the highest floor that it outlasts.
    outlasts: Box<[Floor]>,
    /// Its file, once it is about to be replaced, for the scans that began before.
    kept_open: Arc<OnceLock<Arc<dyn File>>>,
}

/// A segment that is coded, and not yet written.
pub struct Draft {
    listing: Listing,
    copies_bytes: u64,
    parts: Vec<(i64, Bytes)>,
    /// For each batch, the part that holds it.
    homes: Vec<i64>,
}

impl Draft {
    /// `copies` are the bytes of the listing's batches.
    pub fn new(listing: Listing, copies: Vec<Bytes>, block_rows: usize) -> Self {
        let (mut parts, mut homes) = (Vec::new(), vec![0; copies.len()]);
        let mut add = |kind, bytes: Bytes, batches: &[usize]| {
            batches.iter().for_each(|&at| homes[at] = parts.len() as i64);
            parts.push((kind, bytes));
        };
        for pages in layout::blocks(&listing.batches, &copies, block_rows) {
            let copy = |&at: &usize| (&copies[at][..], listing.batches[at].rows as usize);
            let contents: Vec<_> = pages.iter().map(|p| p.iter().map(copy).collect()).collect();
            let apart_bytes: usize = pages.iter().flatten().map(|&at| copies[at].len()).sum();
            match Block::pack(&contents) {
                Ok(Block { head, pages: coded })
                    if head.len() + coded.iter().map(Vec::len).sum::<usize>() < apart_bytes =>
                {
                    add(HEAD, head.into(), &[]);
                    coded.into_iter().zip(&pages).for_each(|(page, of)| add(PAGE, page.into(), of));
                }
                _ => pages.iter().flatten().for_each(|&at| add(COPY, copies[at].clone(), &[at])),
            }
        }
        let copies_bytes = copies.iter().map(|copy| copy.len() as u64).sum();
        Self { listing, copies_bytes, parts, homes }
    }

    /// Writes it durably.
    pub fn write(self, host: &Host, path: &str) -> Result<Segment> {
        let (mut index, parts) = (Writer::new(), &self.parts);
        self.listing.write(&mut index);
        index.varint(self.copies_bytes);
        index.ints(&self.homes);
        index.varint(parts.len() as u64);
        parts.iter().for_each(|(_, bytes)| index.raw(&crc32c(bytes).to_le_bytes()));
        index.ints(&Vec::from_iter(parts.iter().map(|(kind, _)| *kind)));
        index.ints(&Vec::from_iter(parts.iter().map(|(_, bytes)| bytes.len() as i64)));

        let (index, framing, mut out) = (index.into_bytes(), Framing::of(path), Vec::new());
        framing.append(&mut out, 0, &[&index]);
        self.parts.into_iter().for_each(|(_, bytes)| out.extend_from_slice(&bytes));
        framing.append(&mut out, 0, &[&index]);
        out.extend(((OVERHEAD_BYTES + index.len()) as u32).to_le_bytes());
        host.replace(path, &out)?;
        Ok(Segment::outline(path, &self.listing, out.len() as u64, self.copies_bytes))
    }
}

impl Segment {
    pub fn path(folder: &str, span: Span) -> String {
        format!("{folder}/{}-{}{SUFFIX}", span.after, span.through)
    }

    fn outline(path: &str, listing: &Listing, size_bytes: u64, copies_bytes: u64) -> Self {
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
            copies_bytes,
            floor: Floor::NONE,
            batches_written: listing.batches.len(),
            snapshots,
            outlasts: listing.batches.iter().map(outlasts).collect(),
            kept_open: Arc::default(),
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
        let kept_open = self.kept_open.clone();
        Some(Self { path, extent, floor, snapshots, outlasts, kept_open, ..*self })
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

    /// Lets those who hold this read it even after its file has been removed.
    pub fn keep_open(&self, host: &Host) {
        if let Ok(file) = host.open(&self.path) {
            self.kept_open.get_or_init(|| file);
        }
    }

    /// As [`OpenSegment::open`].
    pub fn open(&self, host: &Host) -> Result<Option<OpenSegment>> {
        match (OpenSegment::open(host, &self.path)?, self.kept_open.get()) {
            (None, Some(file)) => OpenSegment::of(file.clone(), &self.path),
            (open, _) => Ok(open),
        }
    }
}
