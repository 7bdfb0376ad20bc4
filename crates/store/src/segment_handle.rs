//! What a node keeps in memory of one of its [segments](crate::segment).

use std::{
    collections::BTreeSet,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32},
    },
};

use tallyfold_host::{File, Host, lock::Mutex};
use tallyfold_model::{Result, Snapshot, Span, Watermarks};
use tokio::time::Instant;

use crate::{
    allowance::Allowance,
    batch::Batch,
    parity::Page,
    segment::{Contents, OpenSegment, SUFFIX, SegmentMetadata},
};

/// What is known of a segment without reading it.
pub struct Segment {
    pub path: String,
    pub metadata: SegmentMetadata,
    /// That of its metadata.
    pub fingerprint: u64,
    /// The last count of its batches for which its list had to be read.
    counted: Mutex<Option<(Snapshot, Watermarks, u64)>>,
    /// Its file, once it is about to be replaced, for the scans that began before.
    kept_open: OnceLock<Arc<dyn File>>,
    pub open_for_lookups: Mutex<Option<KeptOpen>>,
    /// The units that have been [verified](crate::source) in this incarnation.
    pub verified_units: Mutex<BTreeSet<usize>>,
    /// Whether its key index has been compared with its seal in this incarnation.
    pub is_key_index_hashed: AtomicBool,
    /// How many scans have read most of it in this incarnation.
    pub scans: AtomicU32,
    /// The batches that were found to be wrong, although their checksums hold.
    pub corrupt: Mutex<Vec<Batch>>,
    /// The pages that its parity could not mend at the last try, until they are sought elsewhere.
    pub bad_pages: Mutex<Vec<Page>>,
    /// Since when it has awaited a [comparison](crate::Store::uncompared) with the other holders' files.
    pub uncompared_since: Mutex<Option<Instant>>,
}

/// See [`crate::source::Source::open_for_lookup`].
pub struct KeptOpen {
    pub open: Arc<OpenSegment>,
    pub uses: u32,
    pub _allowance: Allowance,
    pub _descriptor: tokio::sync::OwnedSemaphorePermit,
}

impl Segment {
    pub fn new(path: String, metadata: SegmentMetadata) -> Self {
        Self {
            path,
            fingerprint: metadata.fingerprint(),
            metadata,
            counted: Default::default(),
            kept_open: Default::default(),
            open_for_lookups: Default::default(),
            verified_units: Default::default(),
            is_key_index_hashed: Default::default(),
            scans: Default::default(),
            corrupt: Default::default(),
            bad_pages: Default::default(),
            uncompared_since: Some(Instant::now()).into(),
        }
    }

    pub fn path(folder: &str, span: Span) -> String {
        format!("{folder}/{}-{}{SUFFIX}", span.after, span.through)
    }

    /// The span that the name of a file says.
    pub fn span_of(path: &str) -> Option<Span> {
        let (after, through) = path.rsplit_once('/')?.1.strip_suffix(SUFFIX)?.split_once('-')?;
        Some(Span {
            after: Snapshot(after.parse().ok()?),
            through: Snapshot(through.parse().ok()?),
        })
    }

    pub fn span(&self) -> Span {
        self.metadata.span
    }

    /// How many of its batches are committed by a snapshot and have not expired, if that is known
    /// without reading its list.
    pub fn known_count(&self, through: Snapshot, watermarks: &Watermarks) -> Option<u64> {
        let SegmentMetadata { span, last_snapshot, first_expiry, batches, .. } = self.metadata;
        let first = Snapshot(span.after.0.saturating_add(1));
        if last_snapshot <= through && watermarks.of(first) <= first_expiry {
            return Some(batches);
        }
        let counted = self.counted.lock();
        let (counted_through, counted_under, count) = counted.as_ref()?;
        (*counted_through == through.min(last_snapshot) && counted_under == watermarks)
            .then_some(*count)
    }

    /// Whether none of its batches has expired, as far as is known without reading its list.
    pub fn is_unexpired(&self, watermarks: &Watermarks) -> bool {
        self.known_count(Snapshot(u64::MAX), watermarks) == Some(self.metadata.batches)
    }

    /// Counts those batches in its list, and remembers the result.
    pub fn count(&self, contents: &Contents, through: Snapshot, watermarks: &Watermarks) -> u64 {
        let batches = contents.listing.batches.iter();
        let counted = batches.filter(|it| it.id.snapshot <= through && !it.has_expired(watermarks));
        let count = counted.count() as u64;
        *self.counted.lock() =
            Some((through.min(self.metadata.last_snapshot), watermarks.clone(), count));
        count
    }

    /// Lets those who hold this read it even after its file has been removed or replaced.
    pub fn keep_open(&self, host: &Host) {
        if let Ok(Some(open)) = self.open(host) {
            self.kept_open.get_or_init(|| open.file().clone());
        }
    }

    /// Its file, unless that is gone, has lost both metadata, or is another than it was.
    pub fn open(&self, host: &Host) -> Result<Option<OpenSegment>> {
        let is_ours = |open: &OpenSegment| open.metadata.fingerprint() == self.fingerprint;
        match (OpenSegment::open(host, &self.path)?.filter(is_ours), self.kept_open.get()) {
            (None, Some(file)) => OpenSegment::of(file.clone(), &self.path),
            (open, _) => Ok(open),
        }
    }
}
