//! Verifies stored rows against the ledger's digests, before anything is answered or made from
//! them.
//!
//! A checksum shows only that bytes are as they were written, and a value may have gone wrong
//! before. So a copy in the log is decoded and hashed before its first use. A segment's unit is
//! when it is coded, and the segment then keeps a hash of the unit's bytes: each incarnation need
//! only check that. A unit without such a hash, as format 3 wrote them, is decoded in each
//! incarnation.
//!
//! A batch that fails is *corrupt*: it is lacking, like a damaged one, and its file is kept. A
//! batch that an erasure has trimmed has no digest. It is trimmed from rows that have just been
//! verified, and from then on a hash of its bytes speaks for it: its [own](crate::CopyHash) in the
//! log, and its unit's in a segment.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_codec::Reader;
use tallyfold_model::{Code, Digest, Error, Result, Table, TableId};

use crate::{
    Store,
    batch::Batch,
    folder::Folder,
    log::Place,
    segment::{Segment, UnitReader},
    source::Source,
};

/// Batches that take more memory than this are decoded one at a time, since no scan has space for
/// them.
const SMALL_BYTES: usize = 8 << 20;

/// The newest declaration of a table, if the ledger has been heard and the table exists.
pub type Tables = Box<dyn Fn(TableId) -> Option<Arc<Table>> + Send + Sync>;

/// What its digest says of a batch's copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Right,
    /// An erasure has taken some of its rows, and this is the hash of the others.
    Trimmed(Digest),
    Wrong,
}

impl Store {
    /// Has rows verified from now on. That takes their tables, since a copy does not say its types.
    pub fn verify_by(&self, tables: Tables) {
        self.around.tables.get_or_init(|| tables);
    }
}

impl Folder {
    pub fn verifies_rows(&self) -> bool {
        self.around.tables.get().is_some()
    }

    /// It fails if there is no telling yet.
    pub fn judge(&self, batch: &Batch, copy: &[u8]) -> Result<Verdict> {
        let Some(tables) = self.around.tables.get() else { return Ok(Verdict::Right) };
        let unheard = || Error::unavailable("the ledger has yet to be heard");
        let table = tables(self.shard.table).ok_or_else(unheard)?;
        let small = Reader::with_limit(copy, SMALL_BYTES / table.spec.columns.len().max(1));
        let hashed = rows_and_hash(&table, small).or_else(|_| {
            let _permit = self.around.verifying.lock();
            rows_and_hash(&table, Reader::new(copy))
        });
        let (rows, hash) = match hashed {
            Err(error) if error.code == Code::Corrupt => return Ok(Verdict::Wrong),
            hashed => hashed?,
        };
        if batch.id.digest.is_verified_by(hash) {
            return Ok(Verdict::Right);
        }
        let shard_state = self.shard_state.lock();
        let is_trimmed = shard_state.erasure().may_have_trimmed(batch.id.snapshot)
            && batch.rows_when_saved().is_none_or(|saved| rows < saved as usize);
        match is_trimmed {
            _ if !shard_state.is_fed => Err(unheard()),
            true if rows == 0 => Ok(Verdict::Right),
            true => Ok(Verdict::Trimmed(hash)),
            false => Ok(Verdict::Wrong),
        }
    }

    /// A committed batch's copy in the log, unless it is damaged or wrong.
    pub fn read_verified(&self, batch: &Batch, place: &Place) -> Result<Bytes> {
        match place.is_right() {
            Some(true) => self.read_committed(batch, place),
            _ => self.verify_anew(batch, place),
        }
    }

    /// The same whatever an earlier read has shown, for a copy that may be about to lose its digest.
    pub fn verify_anew(&self, batch: &Batch, place: &Place) -> Result<Bytes> {
        let copy = self.read_committed(batch, place)?;
        if !self.verifies_rows() {
            return Ok(copy);
        }
        let is_right = self.judge(batch, &copy)? != Verdict::Wrong;
        place.note_right(is_right);
        // A corrupt copy fails this read, which quarantines it.
        if is_right { Ok(copy) } else { self.read_committed(batch, place) }
    }

    /// Makes some batches of a segment lacking, although their checksums hold.
    pub fn mark_corrupt(&self, segment: &Arc<Segment>, mut wrong: Vec<Batch>) -> Result<()> {
        let mut corrupt = segment.corrupt.lock();
        wrong.retain(|batch| !corrupt.contains(batch));
        corrupt.extend_from_slice(&wrong);
        drop(corrupt);
        if wrong.is_empty() {
            return Ok(());
        }
        self.report(&segment.path, |shard_state| shard_state.mark_damaged(segment, wrong));
        // A summary may have taken them in since their verification, or before a peer contradicted
        // them.
        self.discard_summaries()
    }

    /// Checks a segment's units against their hashes again, which finds what a checksum misses.
    pub fn check_hashes(self: &Arc<Self>, segment: &Arc<Segment>) -> Result<()> {
        if !self.shard_state.lock().is_sound(segment) {
            return Ok(());
        }
        let source = Source::open(self, segment)?;
        for (at, unit) in source.units()?.iter().enumerate().filter(|it| it.1.unit.hash.is_some()) {
            if unit.has_its_hash() {
                segment.verified_units.lock().insert(at);
            } else {
                segment.verified_units.lock().remove(&at);
                source.verify_rows(at, |_| true)?;
            }
        }
        Ok(())
    }
}

impl Source {
    /// Fails unless a scan may read the batches of a unit that it takes, and the totals of their tiles.
    pub fn verify_unit(self: &Arc<Self>, at: usize, takes: impl Fn(&Batch) -> bool) -> Result<()> {
        match self.verify_rows(at, takes)? {
            Bytewise::Altered => Err(self.folder.damaged()),
            Bytewise::Unsuspected => Ok(()),
        }
    }

    /// Fails unless the batches of a unit that a reader takes have the rows that were saved.
    pub fn verify_rows(
        self: &Arc<Self>,
        at: usize,
        takes: impl Fn(&Batch) -> bool,
    ) -> Result<Bytewise> {
        let Self { folder, segment, .. } = &**self;
        let unit = &self.units()?[at];
        if !folder.verifies_rows() || segment.verified_units.lock().contains(&at) {
            return Ok(Bytewise::Unsuspected);
        }
        if unit.has_its_hash() {
            segment.verified_units.lock().insert(at);
            return Ok(Bytewise::Unsuspected);
        }
        let (is_damaged, _) = unit.check();
        // A read may have failed just once, so the hash is tried again. An altered head makes sound
        // parts of its body look damaged.
        let is_altered = !is_damaged && unit.has_another_hash() || unit.has_unequal_heads();
        if is_damaged {
            self.report_damage(false);
        }

        let batches = self.contents()?.stored(unit.places.clone()).map(|(batch, _)| batch);
        let mut members = Vec::from_iter(batches.enumerate());
        // The batches of a damaged tile are verified once they can be read again.
        members.retain(|(_, batch)| !is_damaged || takes(batch));
        let wrong = self.wrong_among(unit, &members, is_altered)?;
        let is_wrong_taken = wrong.iter().any(takes);
        if wrong.is_empty() && !is_damaged && !is_altered {
            segment.verified_units.lock().insert(at);
        }
        folder.mark_corrupt(segment, wrong)?;
        if is_altered && folder.shard_state.lock().is_sound(segment) {
            folder.report(&segment.path, |shard_state| shard_state.mark_damaged(segment, []));
            folder.discard_summaries()?;
        }
        match is_altered {
            _ if is_wrong_taken => Err(folder.damaged()),
            true => Ok(Bytewise::Altered),
            false => Ok(Bytewise::Unsuspected),
        }
    }

    /// In a unit that `is_altered`, nothing speaks for a batch but its digest.
    fn wrong_among(
        self: &Arc<Self>,
        unit: &UnitReader,
        members: &[(usize, &Batch)],
        is_altered: bool,
    ) -> Result<Vec<Batch>> {
        let copies = match members {
            [] => Vec::new(),
            _ => match self.restore(unit, members) {
                Err(_) if is_altered => return Ok(members.iter().map(|it| it.1.clone()).collect()),
                copies => copies?,
            },
        };
        let mut wrong = Vec::new();
        for (&(_, batch), (_, copy)) in members.iter().zip(copies) {
            match self.folder.judge(batch, &copy)? {
                Verdict::Right => {}
                Verdict::Trimmed(_) if !is_altered => {
                    self.segment.trimmed.lock().insert(batch.id.position());
                }
                Verdict::Trimmed(_) | Verdict::Wrong => wrong.push(batch.clone()),
            }
        }
        Ok(wrong)
    }
}

/// What is known of a unit's bytes, beyond its rows.
pub enum Bytewise {
    Unsuspected,
    /// They pass their checksums and are not those that were verified, so its totals may be wrong.
    Altered,
}

fn rows_and_hash(table: &Table, mut copy: Reader) -> Result<(usize, Digest)> {
    let width = copy.clone().column_count()?.min(table.spec.columns.len());
    let stored = table.spec.arrow_schema().project(&Vec::from_iter(0..width));
    let rows = copy.rows(&stored.expect("the columns are the table's").into(), None)?;
    copy.finish()?;
    Ok((rows.num_rows(), tallyfold_codec::digest(&table.stored_form(rows))))
}
