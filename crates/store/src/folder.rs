//! One shard's folder: the reads and writes that keep its files and its [`Holdings`] in step.
//!
//! All that is here blocks. Whoever reads damaged bytes, for whatever purpose, reports it here and
//! so sets off the repair.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_model::{Error, Extent, Floor, KeySet, Result, Shard, Span, TimeSpan};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::{
    StoreConfig, Wanted,
    batch::{Batch, CopyName},
    holdings::Holdings,
    log::{Log, Place},
    piece::{self, Piece, Pieces},
    segment::{OpenSegment, Segment},
};

/// The log is long only while settling is behind, as in a bulk load.
const COPIES_A_MORSEL: usize = 64;

/// What all shards of a store share.
pub struct Surroundings {
    pub host: Host,
    pub config: StoreConfig,
    pub damage_found: Notify,
    /// One shard settles at a time, which bounds the memory and the cores that it takes.
    pub settling: tokio::sync::Mutex<()>,
}

pub struct Folder {
    pub around: Arc<Surroundings>,
    pub shard: Shard,
    pub path: String,
    /// Held through an fsync, so only blocking jobs may take it, and before `holdings`.
    pub log: Mutex<Log>,
    /// Never held through I/O.
    pub holdings: Mutex<Holdings>,
    /// Wakes the readers that wait for entries or copies.
    pub advanced: Notify,
    pub may_need_upkeep: Notify,
    pub removed: CancellationToken,
}

/// Which batches a read is about.
#[derive(Clone)]
pub struct Selection {
    pub span: Span,
    pub times: Option<TimeSpan>,
    pub keys: KeySet,
    /// The account's floor when the read was planned. If that has risen since, the read fails.
    pub floor: Floor,
}

impl Selection {
    fn touches(&self, times: Option<TimeSpan>, keys: &KeySet) -> bool {
        let in_time = |wanted: TimeSpan| times.is_some_and(|times| times.overlaps(wanted));
        self.times.is_none_or(in_time) && self.keys.overlaps(keys)
    }

    fn takes(&self, batch: &Batch) -> bool {
        self.span.contains(batch.id.snapshot)
            && !self.floor.is_above(batch.times)
            && self.touches(batch.times, &batch.keys)
    }
}

impl Folder {
    pub fn new(around: Arc<Surroundings>, shard: Shard, path: String) -> Self {
        Self {
            around,
            shard,
            log: Mutex::new(Log::new(&path)),
            path,
            holdings: Mutex::default(),
            advanced: Notify::new(),
            may_need_upkeep: Notify::new(),
            removed: CancellationToken::new(),
        }
    }

    /// Makes copies durable, and takes along the entries that are not yet written.
    pub fn append(&self, copies: &[(CopyName, Bytes)]) -> Result<()> {
        let mut log = self.log.lock();
        let (recorded, news) = {
            let mut holdings = self.holdings.lock();
            (holdings.recorded, holdings.take_news())
        };
        if news.is_empty() && copies.is_empty() {
            return Ok(());
        }
        let files = log.files.len();
        let appended = log.append(&self.around.host, news, copies);
        let mut holdings = self.holdings.lock();
        if log.files.len() > files && files > 0 {
            holdings.dead_bytes += self.around.config.clutter_bytes();
        }
        if appended.is_err() {
            // The entries were not written after all, and must go along with the next append.
            holdings.recorded = holdings.recorded.min(recorded);
        }
        let places =
            appended.map_err(|error| error.at(format!("cannot write to {}", self.path)))?;
        for ((name, _), place) in copies.iter().zip(places) {
            holdings.add_copy(*name, place);
        }
        self.advanced.notify_waiters();
        Ok(())
    }

    /// All the batches of a selection, or an error. Which they are is settled at once; they are read
    /// as they are asked for, in [morsels](crate::morsels).
    pub fn select(self: &Arc<Self>, selection: Selection) -> Result<Vec<Pieces>> {
        let (holdings, span) = (self.holdings.lock(), selection.span);
        if holdings.cursor() < span.through {
            return Err(self.damaged());
        }
        if holdings.floor() != selection.floor {
            return Err(self.overtaken());
        }
        let loose = holdings.loose(span).filter(|(batch, _)| selection.takes(batch));
        let loose = loose.map(|(batch, place)| Some((batch.clone(), place?.clone())));
        let loose = loose.collect::<Option<Vec<_>>>().ok_or_else(|| self.damaged())?;
        let segments = holdings.segments(span).filter(|segment| {
            let Extent { times, keys } = &segment.extent;
            !segment.snapshots(span).is_empty() && selection.touches(*times, keys)
        });
        let segments: Vec<_> = segments.cloned().collect();
        let ids = loose.iter().map(|(batch, _)| batch.id);
        let repaired = ids.filter(|id| holdings.segment_at(id.snapshot).is_some());
        let repaired: BTreeSet<_> = repaired.map(|id| id.position()).collect();
        drop(holdings);

        let wanted =
            Arc::new(move |b: &Batch| selection.takes(b) && !repaired.contains(&b.id.position()));
        let settled = segments.into_iter().map(|segment| -> Pieces {
            let (folder, wanted) = (self.clone(), wanted.clone());
            let open = move || {
                let pieces = folder.read_segment(segment, &*wanted);
                pieces.unwrap_or_else(|error| Box::new([Err(error)].into_iter()))
            };
            Box::new(iter::once_with(open).flatten())
        });
        let mut loose = loose.into_iter().peekable();
        let logged = iter::from_fn(|| -> Option<Pieces> {
            loose.peek()?;
            let (folder, copies) =
                (self.clone(), Vec::from_iter(loose.by_ref().take(COPIES_A_MORSEL)));
            Some(Box::new(copies.into_iter().map(move |(batch, place)| {
                let bytes = folder.read_copy(batch.id.copy_name(), &place);
                Ok(Piece::Copy(batch, bytes.ok_or_else(|| folder.damaged())?))
            })))
        });
        Ok(settled.chain(logged).collect())
    }

    /// Each batch if there is a good copy, until `budget_bytes` have been found.
    pub fn fetch(
        self: &Arc<Self>,
        mut wanted: &[Wanted],
        budget_bytes: usize,
    ) -> Vec<Option<Bytes>> {
        let (mut found, mut found_bytes) = (Vec::new(), 0);
        while let [first, ..] = wanted
            && (found.is_empty() || found_bytes < budget_bytes)
        {
            let holdings = self.holdings.lock();
            let place = holdings.copies().get(&first.copy_name()).cloned();
            let segment = holdings.segment_at(first.snapshot).cloned();
            // Neighbours in one segment share the reading of its index.
            let is_beside = |next: &&Wanted| {
                segment.as_ref().is_some_and(|segment| segment.span.contains(next.snapshot))
                    && !holdings.copies().contains_key(&next.copy_name())
            };
            // Decoding is dear, so no more is read than is likely to fit.
            let each_bytes = segment
                .as_ref()
                .map_or(0, |it| it.copies_bytes as usize / it.batches_written.max(1));
            let most = (budget_bytes / each_bytes.max(1)).saturating_add(1);
            let run = wanted.iter().take_while(is_beside).take(most).count();
            drop(holdings);
            let copies = match segment.filter(|_| run > 0) {
                Some(segment) => self.fetch_settled(segment, &wanted[..run]),
                None => vec![place.and_then(|place| self.read_copy(first.copy_name(), &place))],
            };
            wanted = &wanted[copies.len()..];
            for copy in copies {
                if found.is_empty() || found_bytes < budget_bytes {
                    found_bytes += copy.as_ref().map_or(0, Bytes::len);
                    found.push(copy);
                }
            }
        }
        found
    }

    fn fetch_settled(
        self: &Arc<Self>,
        segment: Arc<Segment>,
        run: &[Wanted],
    ) -> Vec<Option<Bytes>> {
        let names: BTreeSet<_> = run.iter().map(Wanted::copy_name).collect();
        let read = self.read_segment(segment, |batch| names.contains(&batch.id.copy_name()));
        let good = read.into_iter().flat_map(piece::copies).flatten().flatten();
        let good = good.map(|(batch, bytes)| (batch.id.copy_name(), bytes));
        let good: BTreeMap<_, _> = good.collect();
        run.iter().map(|wanted| good.get(&wanted.copy_name()).cloned()).collect()
    }

    pub fn read_copy(&self, name: CopyName, place: &Place) -> Option<Bytes> {
        let bytes = place.read();
        if bytes.is_none() {
            self.report(&place.file.path, |holdings| {
                if holdings.copies().get(&name) == Some(place) {
                    holdings.drop_copy(name);
                }
            });
        }
        bytes
    }

    fn read_segment(
        self: &Arc<Self>,
        segment: Arc<Segment>,
        wanted: impl Fn(&Batch) -> bool,
    ) -> Result<Pieces> {
        let (folder, read) = (self.clone(), self.open(&segment)?.read(&wanted));
        Ok(Box::new(read.map(move |piece| {
            piece.map_err(|damaged| {
                // Damage seldom comes alone, and finding it all spares a failed query for each.
                if folder.holdings.lock().is_sound(&segment) {
                    folder.check_segment(&segment);
                }
                folder.report(&segment.path, |holdings| holdings.wear(&segment, damaged));
                folder.damaged()
            })
        })))
    }

    fn open(&self, segment: &Arc<Segment>) -> Result<OpenSegment> {
        match segment.open(&self.around.host)? {
            Some(open) if segment.is_in(&open.listing) => Ok(open),
            _ if !self.holdings.lock().is_current(segment) => Err(self.overtaken()),
            _ => {
                self.report(&segment.path, |holdings| holdings.lose(segment));
                Err(self.damaged())
            }
        }
    }

    /// Reads all of a segment, and reports what is damaged.
    pub fn check_segment(&self, segment: &Arc<Segment>) {
        let Ok(open) = self.open(segment) else { return };
        let is_framed = open.has_its_length() && open.has_both_indexes();
        let damaged: Vec<_> = open.read(&|_| true).filter_map(Result::err).flatten().collect();
        if !is_framed || !damaged.is_empty() {
            self.report(&segment.path, |holdings| holdings.wear(segment, damaged));
        }
    }

    /// Reads every copy in the log, reports what is damaged, and says how many bytes that was.
    pub fn check_log(&self) -> u64 {
        let copies = self.holdings.lock().copies().clone();
        for (name, place) in &copies {
            self.read_copy(*name, place);
        }
        // A file that was deleted under us can still be read, and so be saved by a rewrite.
        let log = self.log.lock();
        if let Some(gone) = log.files.iter().find(|file| self.around.host.open(&file.path).is_err())
        {
            let slack_bytes = self.around.config.log_slack_bytes;
            self.report(&gone.path, |held| held.dead_bytes += held.live_bytes() + slack_bytes);
        }
        copies.values().map(|place| u64::from(place.length)).sum()
    }

    fn report(&self, path: &str, note: impl FnOnce(&mut Holdings)) {
        if !self.removed.is_cancelled() {
            tracing::warn!(path, "a file is damaged or gone");
            note(&mut self.holdings.lock());
            self.around.damage_found.notify_one();
            self.may_need_upkeep.notify_one();
        }
    }

    pub fn overtaken(&self) -> Error {
        Error::unavailable(format!("{} has changed under this read", self.shard))
    }

    fn damaged(&self) -> Error {
        Error::corrupt(format!("this node's copy of {} is damaged and awaits repair", self.shard))
    }
}
