//! Parity, in a file beside each segment, from which a replica mends small flaws by itself.
//!
//! A flaw costs a segment all the batches of a tile. So flaws at different places on different
//! replicas could leave some batch with no good copy, although each of its bytes has two.
//!
//! ```text
//! file:    record | record | ...          (one for each stripe of the segment, and perhaps a wide one)
//! record:  fingerprint: u64 | size of the segment: u64 | checksum of each page: u32 | sum | sum | ... | checksum: u32
//! ```
//!
//! The pages of a stripe are dealt out to its groups in turn, and a *sum* is the XOR of one group. So
//! one bad page in each group can be mended, and thus any run of as many pages as there are groups.
//! It all takes 0.3% of a large segment. It has its segment's values, and is deleted with it.
//!
//! Larger damage is mended from a peer's [equal file](crate::alignment). A segment whose peers have other files
//! gets a *wide* stripe instead, which covers all of it and has far more sums.

use std::{io::ErrorKind, ops::Range};

use bytes::Bytes;
use crc32c::crc32c;
use tallyfold_host::{File, Host};
use tallyfold_model::{Error, Result};

use crate::segment::{self, OpenSegment, SegmentMetadata};

pub const SUFFIX: &str = ".parity";
const STRIPE_BYTES: u64 = 4 << 20;
/// The sums of a stripe take this much, which is enough for a sector of 4 KiB wherever it begins.
const SUMS_BYTES: usize = 8 << 10;
/// A shorter stripe has smaller pages, and so more groups.
const MOST_PAGES: usize = 1 << 10;
/// The sums of a wide stripe take half of its segment, since one of two holes in different rows is smaller
/// than that. But they take at most this, which is more than a usual block.
const MOST_WIDE_SUMS_BYTES: u64 = 4 << 20;
/// A wide stripe is written only if the disk has so many times the space for it.
const WIDE_SLACK: u64 = 64;
const SMALLEST_PAGE_BYTES: usize = 256;
const HEADER_BYTES: usize = 2 * size_of::<u64>();
const CHECKSUM_BYTES: usize = size_of::<u32>();

/// Where the parity of a segment lies, unless the path is not that of a segment.
pub fn path_of(segment: &str) -> Option<String> {
    segment.strip_suffix(segment::SUFFIX).map(|stem| format!("{stem}{SUFFIX}"))
}

/// A page of a segment, and the checksum that it must have.
#[derive(Clone)]
pub struct Page {
    pub range: Range<u64>,
    checksum: [u8; CHECKSUM_BYTES],
}

impl Page {
    pub fn is(&self, bytes: &[u8]) -> bool {
        bytes.len() as u64 == self.range.end - self.range.start
            && crc32c(bytes).to_le_bytes() == self.checksum
    }
}

/// A stretch of a segment, and the place of its record.
struct Stripe {
    range: Range<u64>,
    sums_bytes: usize,
    record_offset: u64,
}

/// Some bad pages, each with its right bytes.
type Patches = Vec<(Page, Vec<u8>)>;

impl Stripe {
    /// The usual stripes of a segment.
    fn all_of(size_bytes: u64) -> impl DoubleEndedIterator<Item = Self> {
        let full = Self { range: 0..STRIPE_BYTES, sums_bytes: SUMS_BYTES, record_offset: 0 };
        (0..size_bytes.div_ceil(STRIPE_BYTES)).map(move |nth| Self {
            range: nth * STRIPE_BYTES..size_bytes.min((nth + 1).saturating_mul(STRIPE_BYTES)),
            sums_bytes: SUMS_BYTES,
            record_offset: nth * full.record_end(),
        })
    }

    fn wide(size_bytes: u64) -> Self {
        Self {
            range: 0..size_bytes,
            sums_bytes: SUMS_BYTES + MOST_WIDE_SUMS_BYTES.min(size_bytes / 2) as usize,
            record_offset: Self::all_of(size_bytes).next_back().map_or(0, |it| it.record_end()),
        }
    }

    /// The wide stripe of a segment, if its parity has any part of that record.
    fn wide_in(parity: &dyn File, size_bytes: u64) -> Option<Self> {
        Some(Self::wide(size_bytes))
            .filter(|it| parity.size().is_ok_and(|end| it.record_offset < end))
    }

    fn record_end(&self) -> u64 {
        self.record_offset + self.record_bytes() as u64
    }

    fn bytes(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    fn page_bytes(&self) -> usize {
        self.bytes()
            .min(STRIPE_BYTES as usize)
            .div_ceil(MOST_PAGES)
            .next_power_of_two()
            .max(SMALLEST_PAGE_BYTES)
    }

    fn pages(&self) -> usize {
        self.bytes().div_ceil(self.page_bytes())
    }

    fn groups(&self) -> usize {
        (self.sums_bytes / self.page_bytes()).min(self.pages())
    }

    fn record_bytes(&self) -> usize {
        HEADER_BYTES + (self.pages() + 1) * CHECKSUM_BYTES + self.groups() * self.page_bytes()
    }

    fn record(&self, header: &[u8], segment: &dyn File) -> Result<Vec<u8>> {
        let mut record = header.to_vec();
        let mut sums = vec![vec![0; self.page_bytes()]; self.groups()];
        let mut groups = (0..sums.len()).cycle();
        for start in self.range.clone().step_by(STRIPE_BYTES as usize) {
            let bytes =
                segment.read_at(start, STRIPE_BYTES.min(self.range.end - start) as usize)?;
            for (page, group) in bytes.chunks(self.page_bytes()).zip(&mut groups) {
                record.extend(crc32c(page).to_le_bytes());
                add(&mut sums[group], page);
            }
        }
        record.extend(sums.concat());
        record.extend(crc32c(&record).to_le_bytes());
        Ok(record)
    }

    /// The checksums and the sums, if the record is sound and of this very segment.
    fn read_record(&self, header: &[u8], parity: &dyn File) -> Option<Bytes> {
        let record = parity.read_at(self.record_offset, self.record_bytes()).ok()?;
        let (body, checksum) = record.split_last_chunk()?;
        let body = Some(body).filter(|body| crc32c(body).to_le_bytes() == *checksum)?;
        Some(record.slice_ref(body.strip_prefix(header)?))
    }

    /// The patches for the bad pages that are alone in their groups, and the other bad pages.
    fn patches(&self, record: &[u8], segment: &dyn File) -> (Patches, Vec<Page>) {
        let (checksums, sums) = record.split_at(self.pages() * CHECKSUM_BYTES);
        let page_bytes = self.page_bytes();
        let mut sums = Vec::from_iter(sums.chunks(page_bytes).map(Vec::from));
        let mut bad = Vec::new();
        for (nth, &checksum) in checksums.as_chunks().0.iter().enumerate() {
            let start = self.range.start + (nth * page_bytes) as u64;
            let length = page_bytes.min(self.bytes() - nth * page_bytes);
            let page = Page { range: start..start + length as u64, checksum };
            let group = nth % self.groups();
            match segment.read_at(start, length) {
                Ok(bytes) if page.is(&bytes) => add(&mut sums[group], &bytes),
                _ => bad.push((page, group, length)),
            }
        }
        let mended = bad.extract_if(.., |(page, group, length)| page.is(&sums[*group][..*length]));
        let patches = mended.map(|(page, group, length)| (page, sums[group][..length].to_vec()));
        (patches.collect(), bad.into_iter().map(|(page, ..)| page).collect())
    }
}

fn add(sum: &mut [u8], page: &[u8]) {
    sum.iter_mut().zip(page).for_each(|(sum, byte)| *sum ^= byte);
}

fn header_of(metadata: &SegmentMetadata) -> Vec<u8> {
    [metadata.fingerprint(), metadata.size_bytes].map(u64::to_le_bytes).concat()
}

/// Mends what it can of a segment that no store has open. If the segment's fingerprint is known, the parity
/// must have been made for that one. Blocks.
pub fn mend_unopened(
    host: &tallyfold_host::Host,
    path: &str,
    fingerprint: Option<u64>,
) -> Option<()> {
    let (segment, parity) = (host.open(path).ok()?, host.open(&path_of(path)?).ok()?);
    let header = parity.read_at(0, HEADER_BYTES).ok()?;
    let [made_for, size_bytes] = [0, 1].map(|nth| u64::from_le_bytes(header.as_chunks().0[nth]));
    fingerprint.is_none_or(|own| own == made_for).then_some(())?;
    let parity_bytes = parity.size().ok()?;
    for stripe in Stripe::all_of(size_bytes).take_while(|it| it.record_offset < parity_bytes) {
        let Some(record) = stripe.read_record(&header, &*parity) else { continue };
        let (patches, _) = stripe.patches(&record, &*segment);
        write_pages(&*segment, &patches).ok()?;
    }
    Some(())
}

/// Writes the parity for the segment at `path`, from a file that has or will get that name.
pub fn write(host: &Host, path: &str, metadata: &SegmentMetadata, file: &dyn File) -> Result<()> {
    let Some(path) = path_of(path) else { return Ok(()) };
    let parity = host.create(&path)?;
    for stripe in Stripe::all_of(metadata.size_bytes) {
        parity.write_at(stripe.record_offset, &stripe.record(&header_of(metadata), file)?)?;
    }
    Ok(parity.sync()?)
}

/// Adds a wide stripe to a segment's parity, unless it has one.
pub fn widen(host: &Host, path: &str, metadata: &SegmentMetadata) -> Result<()> {
    let Some(parity) = path_of(path) else { return Ok(()) };
    let (parity, stripe) = (host.open(&parity)?, Stripe::wide(metadata.size_bytes));
    if parity.size()? >= stripe.record_end() {
        return Ok(());
    } else if host.free_bytes()? / WIDE_SLACK < stripe.record_bytes() as u64 {
        return Err(std::io::Error::from(ErrorKind::StorageFull).into());
    }
    // The sums must not take in a flaw that has come since the segment was written.
    if !mend(host, path)?.is_empty() {
        return Err(Error::corrupt(format!("{path} is damaged")));
    }
    let record = stripe.record(&header_of(metadata), &*host.open(path)?)?;
    parity.write_at(stripe.record_offset, &record)?;
    Ok(parity.sync()?)
}

/// Whether a segment has all of its parity.
pub fn is_sound(host: &Host, path: &str, metadata: &SegmentMetadata) -> bool {
    let header = header_of(metadata);
    path_of(path).and_then(|path| host.open(&path).ok()).is_some_and(|parity| {
        let wide = Stripe::wide_in(&*parity, metadata.size_bytes);
        Stripe::all_of(metadata.size_bytes)
            .chain(wide)
            .all(|it| it.read_record(&header, &*parity).is_some())
    })
}

/// Writes over those bad pages of a segment whose right bytes its parity verifies, and gives
/// the others.
pub fn mend(host: &Host, path: &str) -> Result<Vec<Page>> {
    let Some(parity) = path_of(path).and_then(|path| host.open(&path).ok()) else {
        return Ok(Vec::new());
    };
    let file = host.open(path)?;
    let header = parity.read_at(0, HEADER_BYTES)?;
    let size_bytes = u64::from_le_bytes(header.as_chunks().0[1]);
    let is_its_parity = match OpenSegment::open(host, path)? {
        Some(open) => header == header_of(&open.metadata),
        None => size_bytes == file.size()?,
    };
    let mend_stripe = |stripe: Stripe| -> Result<Vec<Page>> {
        let Some(record) = stripe.read_record(&header, &*parity) else { return Ok(Vec::new()) };
        let (patches, unmended) = stripe.patches(&record, &*file);
        if let Some((page, _)) = patches.first() {
            tracing::warn!(path, page.range.start, "mending a page of a segment from its parity");
            write_pages(&*file, &patches)?;
            file.sync()?;
        }
        Ok(unmended)
    };
    let mend_usual = || {
        let stripes = Stripe::all_of(size_bytes).take_while(|_| is_its_parity);
        stripes.map(mend_stripe).collect::<Result<Vec<_>>>().map(|unmended| unmended.concat())
    };
    // Each kind of stripe may mend pages that share a group of the other kind with further bad ones.
    let unmended = mend_usual()?;
    match unmended.first().and_then(|_| Stripe::wide_in(&*parity, size_bytes)) {
        Some(wide) => mend_stripe(wide).and_then(|_| mend_usual()),
        None => Ok(unmended),
    }
}

/// Writes neighbouring pages in one call. To write a part of a sector, the kernel must read the rest, and
/// a bad sector refuses that.
pub fn write_pages(segment: &dyn File, pages: &[(Page, Vec<u8>)]) -> Result<()> {
    for run in pages.chunk_by(|(page, _), (next, _)| page.range.end == next.range.start) {
        let bytes = Vec::from_iter(run.iter().flat_map(|(_, bytes)| bytes).copied());
        segment.write_at(run[0].0.range.start, &bytes)?;
    }
    Ok(())
}
