//! Settles the doubts about a shard's files, which are those that its state has quarantined or
//! damaged.
//!
//! | a file that | is |
//! | --- | --- |
//! | has no batch that is not also in another, which has just been read | deleted |
//! | can be read again, if need be with the help of its parity | put back to use |
//! | can be read in part, or overlaps a segment in use | searched for the lacking batches |
//! | is a log or a folder that does not open | deleted once it can have no batch that is not also in another |
//! | may have rows that have been erased | kept, and used only on an operator's word |
//!
//! Repair from peers goes on meanwhile, and whichever is first wins.

use std::{cell::Cell, io::ErrorKind, sync::Arc, time::Duration};

use tallyfold_model::{Code, Result, Span};
use tokio::time::Instant;

use crate::{
    batch::Wanted,
    folder::{Folder, files_in},
    log::{self, LogCopy, Salvage},
    old_keys::{Admitted, admit},
    parity,
    recovery::{ROOT, derived_folders, is_draft},
    segment::OpenSegment,
    segment_handle::Segment,
    segment_set::SegmentSet,
    shard::LocalShard,
    shard_state::{Readmission, ShardState},
    shipping::Unpacker,
    source::{Source, check_segment},
    wal::Wal,
};

/// An operator makes a file of this name in a shard's folder to have its old files count again,
/// with any rows that a `DELETE` had taken.
const READMIT: &str = "readmit";

const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// The pause after a try is so many times as long as the try.
const IDLE_FACTOR: u32 = 10;

pub struct Quarantine {
    shard: Arc<LocalShard>,
    /// Keeps a disk that is damaged for good from being read all the time.
    next_try: Option<Instant>,
    /// Whether the shard has been without doubts since it last looked for an order to readmit.
    is_settled: bool,
}

impl Quarantine {
    pub fn new(shard: Arc<LocalShard>) -> Self {
        Self { shard, next_try: None, is_settled: false }
    }

    /// Lets go of the files that are no longer needed, and tries the others again if that is due.
    pub async fn review(&mut self) -> Result<()> {
        let LocalShard { folder, segments, .. } = &*self.shard;
        if !segments.lacks_parity() && !folder.shard_state.lock().has_doubts() {
            if !self.is_settled {
                self.is_settled =
                    self.shard.io(|it| withdraw_needless_readmission(&it.folder)).await;
            }
            return Ok(());
        }
        self.is_settled = false;
        folder.may_need_maintenance.notify_one();
        let _claim = segments.span_in_compaction.lock().await;
        let began = Instant::now();
        let is_due = self.next_try.is_none_or(|next| next <= began);
        let review = move |shard: &Arc<LocalShard>| {
            let LocalShard { folder, wal, segments, .. } = &**shard;
            Review { folder, wal, segments, awaits_claims: Cell::new(false) }.run(is_due)
        };
        let reviewed = self.shard.io(review).await;
        if is_due {
            let pause = (began.elapsed() * IDLE_FACTOR).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
            self.next_try = Some(Instant::now() + pause);
        }
        reviewed
    }
}

/// Deletes an operator's order that a whole shard has no use for. It would readmit whatever old files came
/// next. It says whether the shard is whole, and blocks.
pub fn withdraw_needless_readmission(folder: &Folder) -> bool {
    let mut state = folder.shard_state.lock();
    let is_whole = state.is_whole() && !state.has_doubts();
    if is_whole {
        state.quarantine.readmission = Readmission::Unordered;
        drop(state);
        let order = format!("{}/{READMIT}", folder.path);
        if folder.context.host.open(&order).is_ok() && folder.delete(&order).is_ok() {
            tracing::warn!(
                path = order,
                "nothing needed to be readmitted, so the order is deleted"
            );
        }
    }
    is_whole
}

/// One round through the files. It blocks.
struct Review<'a> {
    folder: &'a Arc<Folder>,
    wal: &'a Wal,
    segments: &'a SegmentSet,
    /// Whether it has passed over old copies with [keys](crate::old_keys) that have yet to be claimed.
    awaits_claims: Cell<bool>,
}

impl Review<'_> {
    /// A file that fails does not keep the others from being tried.
    fn run(&self, must_retry: bool) -> Result<()> {
        let mut outcome = Ok(());
        let quarantine = self.folder.shard_state.lock().quarantine.segments.clone();
        for (path, _) in quarantine.iter().filter(|(_, it)| self.is_verified_held(it.span)) {
            let mut shard_state = self.folder.shard_state.lock();
            shard_state.quarantine.segments.remove(path);
            shard_state.trash.push(path.clone());
        }
        let folders = self.folder.shard_state.lock().quarantine.folders.clone();
        for path in folders.iter().filter(|_| must_retry) {
            outcome = outcome.and(self.retry_folder(path));
        }
        let logs = Vec::from_iter(self.folder.shard_state.lock().quarantine.logs.keys().cloned());
        for path in logs.iter().filter(|_| must_retry) {
            outcome = outcome.and(self.retry_log(path));
        }
        if must_retry {
            let unmended = self.folder.shard_state.lock().unmended();
            for segment in unmended {
                outcome = outcome.and(self.retry_damaged(&segment));
            }
            outcome =
                outcome.and(self.retry_quarantined()).and(self.segments.write_missing_parity());
        }
        self.folder.advanced.notify_waiters();
        outcome
    }

    /// Whether all the batches of a span are held, in files that have been read just now.
    fn is_verified_held(&self, span: Span) -> bool {
        let shard_state = self.folder.shard_state.lock();
        if !shard_state.holds(span) {
            return false;
        }
        let segments = Vec::from_iter(shard_state.segments(span).cloned());
        let logged = shard_state.logged(span);
        drop(shard_state);
        let is_verified = |segment| {
            let source = Source::open(self.folder, segment)?;
            (0..source.units()?.len()).try_for_each(|at| source.verify_rows(at, |_| true).map(drop))
        };
        segments.iter().all(|segment| {
            check_segment(self.folder, segment).is_ok() && is_verified(segment).is_ok()
        }) && logged.iter().all(|(batch, place)| self.wal.read_verified(batch, place).is_ok())
            && self.folder.shard_state.lock().holds(span)
    }

    fn retry_damaged(&self, segment: &Arc<Segment>) -> Result<()> {
        let mended = parity::mend(&self.folder.context.host, &segment.path);
        if let Some((_, mut damaged)) =
            segment.open(&self.folder.context.host)?.and_then(|open| open.check())
        {
            damaged.extend_from_slice(&segment.corrupt.lock());
            self.folder.shard_state.lock().take_back(segment, &damaged);
        }
        mended.map(|bad_pages| *segment.bad_pages.lock() = bad_pages)
    }

    fn retry_quarantined(&self) -> Result<()> {
        let order = format!("{}/{READMIT}", self.folder.path);
        let is_ordered = self.may_readmit(&order);
        if is_ordered {
            tracing::warn!(
                path = self.folder.path,
                "old files count again, with any rows that were removed"
            );
            // The mark must be up to date before it can vouch for them.
            self.segments.empty_trash()?;
            self.vouch_for_own_segments()?;
            self.readmit_stale_copies()?;
        }
        let quarantine =
            Vec::from_iter(self.folder.shard_state.lock().quarantine.segments.keys().cloned());
        let tries = quarantine.iter().map(|path| self.retry_segment(path, is_ordered));
        Vec::from_iter(tries).into_iter().collect::<Result<()>>()?;
        if is_ordered && !self.awaits_claims.get() {
            self.folder.delete(&order)?;
            *self.folder.old_keys.lock() = Default::default();
            self.folder.shard_state.lock().quarantine.readmission = Readmission::Unordered;
        }
        Ok(())
    }

    /// Whether an operator has left this order, and the ledger has recorded it. Repair sees to that.
    fn may_readmit(&self, order: &str) -> bool {
        let Folder { shard_state, context, .. } = &**self.folder;
        let is_ordered = shard_state.lock().is_fed && context.host.open(order).is_ok();
        let readmission = &mut shard_state.lock().quarantine.readmission;
        *readmission = match is_ordered {
            true => Readmission::Ordered.max(*readmission),
            false => Readmission::Unordered,
        };
        *readmission == Readmission::Recorded
    }

    /// Puts the files of a folder that can be listed at last among those that are tried one by one.
    fn retry_folder(&self, path: &str) -> Result<()> {
        let files = match files_in(&self.folder.context.host, path) {
            // Its mark has not been read, so only the ledger can tell which erasures it must have had.
            Ok(_) if !self.folder.shard_state.lock().is_fed => return Ok(()),
            Ok(files) => files,
            Err(_) if self.needs_nothing_unopened() => {
                self.folder.delete(path).map_err(|error| error.at(path))?;
                self.folder.context.host.sync_folder(ROOT)?;
                Vec::new()
            }
            Err(error) => return Err(error),
        };
        let mut shard_state = self.folder.shard_state.lock();
        shard_state.quarantine.folders.remove(path);
        for file in files {
            if let Some(span) = Segment::span_of(&file) {
                shard_state.quarantine.add(file, span);
            } else if file.ends_with(log::SUFFIX) {
                shard_state.quarantine.logs.entry(file).or_default().is_unopened = true;
            } else if is_draft(&file) || derived_folders(path).any(|derived| derived == file) {
                shard_state.trash.push(file);
            }
        }
        Ok(())
    }

    /// Whether every batch is held that a file of an earlier incarnation may have.
    fn needs_nothing_unopened(&self) -> bool {
        let shard_state = self.folder.shard_state.lock();
        let is_whole = shard_state.is_whole() && self.knows_old_commits(&shard_state);
        let unverified =
            Span { after: shard_state.quarantine.verified, through: shard_state.cursor() };
        drop(shard_state);
        let is_verified = is_whole && self.is_verified_held(unverified);
        if is_verified {
            self.folder.shard_state.lock().quarantine.verified = unverified.through;
        }
        is_verified
    }

    /// Whether no further batch can be committed on the word of an earlier incarnation. Unread bytes
    /// name no attempt whose fence could be awaited instead.
    fn knows_old_commits(&self, shard_state: &ShardState) -> bool {
        let end = self.folder.context.earlier_incarnations_end.get();
        end.is_some_and(|&end| end <= shard_state.cursor())
    }

    fn retry_segment(&self, path: &str, is_ordered: bool) -> Result<()> {
        let host = &self.folder.context.host;
        let is_gone = host.open(path).is_err_and(|error| error.kind() == ErrorKind::NotFound);
        if let Some(quarantine) = self.folder.shard_state.lock().quarantine.segments.get_mut(path) {
            quarantine.is_gone = is_gone;
        }
        let erasure = self.folder.shard_state.lock().erasure();
        let vouchers = self.segments.mark.vouchers(erasure.clean);
        let may_count = |open: &OpenSegment| is_ordered || vouchers.cover(&open.metadata);
        let check = |open: OpenSegment| Some((open.check()?, open.metadata));
        let mut checked = match OpenSegment::open(host, path)? {
            Some(open) if !may_count(&open) => return Ok(()),
            open => open.and_then(check),
        };
        if checked.as_ref().is_none_or(|((is_damaged, _), _)| *is_damaged) {
            // What cannot be mended may still be read in part.
            let _ = parity::mend(&self.folder.context.host, path);
            checked = OpenSegment::open(host, path)?.filter(may_count).and_then(check);
        }
        let Some(((is_damaged, lost), metadata)) = checked else { return Ok(()) };
        let segment = Segment::new(path.into(), metadata);
        let shard_state = self.folder.shard_state.lock();
        let is_unfit = shard_state.is_straddled(segment.span())
            || shard_state.quarantine.segments.get(path).is_some_and(|it| it.has_wrong_index);
        // An old file must not take the place of batches that are here as the erasure has left them.
        let is_wanted_in_part = is_ordered
            && (shard_state.lacks_retracted_in(segment.span())
                || shard_state.segments(segment.span()).next().is_some()
                || shard_state.loose(segment.span()).any(|(_, copy)| copy.is_some()));
        let salted = shard_state.salted_fingerprints(&segment.metadata);
        drop(shard_state);
        let is_outdated = !is_ordered && !salted.iter().all(|it| vouchers.listed.contains(it));
        let mut is_fit = Some(!is_damaged && !is_unfit && !is_wanted_in_part && !is_outdated);
        if is_ordered && is_fit == Some(true) {
            is_fit = self.owns_all_rows(&segment)?;
        }
        let Some(is_fit) = is_fit else {
            self.awaits_claims.set(true);
            return Ok(());
        };
        if is_fit {
            if is_ordered {
                self.segments.mark.vouch_for(&segment.metadata)?;
            }
            // It may be here because the sync of its name has failed.
            self.folder.sync_names()?;
            tracing::info!(path, "a segment that was set aside is in use again");
            self.segments.put_to_use(segment, erasure.clean);
            return Ok(());
        }
        let unpacker = Unpacker::new(self.folder, &Arc::new(segment), &lost)?;
        for unit in 0.. {
            let is_wanted = |batch: &Wanted| {
                let state = self.folder.shard_state.lock();
                let mut salts =
                    state.readmissions.within(Span::only(batch.snapshot), erasure.clean);
                state.is_lacking(batch) && !(is_outdated && salts.next().is_some())
            };
            let Some(copies) = unpacker.copies_in(unit, is_wanted)? else { break };
            let named = copies.into_iter().map(|(it, copy)| {
                let digest = self.folder.shard_state.lock().digest_of(erasure, &it);
                LogCopy { name: (it.attempt, digest.0), copy }
            });
            self.take_back(named, is_ordered)?;
        }
        Ok(())
    }

    /// Whether the shard owns the keys of all the rows of an old segment, unless some have yet to be claimed.
    fn owns_all_rows(&self, segment: &Segment) -> Result<Option<bool>> {
        if self.folder.table()?.spec.key_time_column().is_none() {
            return Ok(Some(true));
        }
        let file = Segment::new(segment.path.clone(), segment.metadata.clone());
        let (unpacker, mut owns_all) =
            (Unpacker::new(self.folder, &Arc::new(file), &[])?, Some(true));
        for unit in 0.. {
            let Some(copies) = unpacker.copies_in(unit, |_| true)? else { break };
            for (batch, copy) in copies {
                owns_all = match admit(self.folder, batch.digest, &copy)? {
                    Admitted::Whole => owns_all,
                    Admitted::Part(_) | Admitted::Nothing => owns_all.map(|_| false),
                    Admitted::NotYet => None,
                };
            }
        }
        Ok(owns_all)
    }

    /// Keeps in use the damaged segments whose lacking batches are being readmitted.
    fn vouch_for_own_segments(&self) -> Result<()> {
        let state = self.folder.shard_state.lock();
        let old = state.segments(Span::through(state.erasure().clean));
        let touched = Vec::from_iter(
            old.filter(|it| !state.salted_fingerprints(&it.metadata).is_empty()).cloned(),
        );
        drop(state);
        touched.iter().try_for_each(|segment| self.segments.mark.vouch_for(&segment.metadata))
    }

    fn readmit_stale_copies(&self) -> Result<()> {
        let stale = Vec::from_iter(
            self.folder.shard_state.lock().stale_copies().map(|it| (it.0, it.1.clone())),
        );
        for ((attempt, digest), place) in stale {
            let awaited = self.folder.shard_state.lock().awaited(attempt);
            // An erasure changes only the first half of the digest that a copy is kept under.
            let name = awaited.filter(|name| name.1[8..] == digest[8..]);
            let renamed = name.zip(place.read()).map(|(name, copy)| LogCopy { name, copy });
            self.take_back(renamed, true)?;
        }
        Ok(())
    }

    /// Logs copies of lacking batches. If they `are_old`, that is without the rows whose retraction has been erased,
    /// and those that another partition owns.
    fn take_back(&self, copies: impl IntoIterator<Item = LogCopy>, are_old: bool) -> Result<()> {
        let mut kept = Vec::new();
        for LogCopy { name, copy } in copies {
            let shard_state = self.folder.shard_state.lock();
            let Some(batch) = shard_state.claimant(name) else { continue };
            let copy = match shard_state.quarantine.retracted.contains(&name.0) {
                true => shard_state.emptied_copy(batch)?,
                false => copy,
            };
            drop(shard_state);
            match are_old.then(|| admit(self.folder, batch.digest, &copy)).transpose()? {
                None | Some(Admitted::Whole) => kept.push(LogCopy { name, copy }),
                Some(Admitted::Part(copy)) => kept.push(LogCopy { name, copy }),
                Some(Admitted::NotYet) => self.awaits_claims.set(true),
                Some(Admitted::Nothing) => {}
            }
        }
        self.wal.append(&kept)
    }

    /// Takes in what can be read of a file of the log now, and lets it go if the rest is not needed.
    fn retry_log(&self, path: &str) -> Result<()> {
        let Some(doubt) = self.folder.shard_state.lock().quarantine.logs.get(path).cloned() else {
            return Ok(());
        };
        if doubt.is_unopened && !self.folder.files()?.iter().any(|file| file == path) {
            self.folder.shard_state.lock().quarantine.logs.remove(path);
            return Ok(());
        }
        let (mut readable, mut failed): (Vec<_>, Vec<_>) =
            doubt.failed.iter().cloned().partition(|(_, place)| place.read().is_some());
        let salvage = if doubt.is_unopened {
            let mut salvage = match self.wal.recover_file(path) {
                Ok(salvage) => salvage,
                Err(error) if error.code != Code::Unsupported && self.needs_nothing_unopened() => {
                    self.folder.delete(path).map_err(|error| error.at(path))?;
                    self.folder.sync_names()?;
                    self.folder.shard_state.lock().quarantine.logs.remove(path);
                    return Ok(());
                }
                Err(error) => return Err(error.at(path)),
            };
            failed.append(&mut salvage.damaged);
            salvage
        } else if doubt.is_partly_unread {
            self.wal.reread_file(path)?
        } else {
            Salvage::default()
        };
        let is_refused = salvage.is_partly_unread || failed.iter().any(|it| it.1.may_be_sound());

        let mut shard_state = self.folder.shard_state.lock();
        let mut late = doubt.late;
        readable.retain(|&(name, _)| !shard_state.is_garbage(path, name));
        // These are tried only once for each failure, so they count however often they were given.
        readable.iter().for_each(|(name, _)| _ = late.remove(name));
        for (name, place) in readable.into_iter().chain(salvage.copies) {
            // A file that stays partly unread gives the same copies at each try, and must still go.
            if !shard_state.copies().contains_key(&name)
                && (late.insert(name) || shard_state.awaited(name.0).is_some())
            {
                shard_state.add_copy(name, place);
            }
        }
        salvage.listings.into_iter().for_each(|listing| shard_state.learn(listing));
        let is_needless = shard_state.is_whole()
            && (!salvage.is_partly_unread || self.knows_old_commits(&shard_state))
            && !late.iter().any(|&name| shard_state.is_unclaimed(name))
            && (!is_refused || doubt.wait.is_over);
        let Some(log) = shard_state.quarantine.logs.get_mut(path) else { return Ok(()) };
        // More of its copies may have failed meanwhile.
        let later = log.failed.split_off(doubt.failed.len());
        if is_needless && later.is_empty() {
            shard_state.quarantine.logs.remove(path);
            shard_state.rewrites_ordered += 1;
        } else {
            log.failed = [failed, later].concat();
            log.late = late;
            log.is_unopened = false;
            log.is_partly_unread = salvage.is_partly_unread;
            if is_refused {
                log.wait.count_refusal();
            }
        }
        Ok(())
    }
}
