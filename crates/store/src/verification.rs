//! Verifies stored rows against their digests, before anything is answered or made from them.
//!
//! A checksum shows only that bytes are as they were written, and a value may have gone wrong
//! before. So a copy in the log is decoded and hashed before its first use. A segment's unit is
//! when it is coded, and the segment then keeps a hash of the unit's bytes: each incarnation need
//! only check that. If the hash fails, the unit's batches are decoded and verified one by one.
//!
//! A batch that fails is *corrupt*: it is lacking, like a damaged one, and its file is kept.

use std::sync::Arc;

use arrow::array::RecordBatch;
use tallyfold_codec::Reader;
use tallyfold_model::{Code, Error, Result, Table, TableId};

use crate::{
    BatchCopy, Store,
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

impl Store {
    /// Tells the store where to find its tables, since a copy does not say its types. Until then it
    /// can verify no row, so it takes and gives copies but neither scans nor compacts them.
    pub fn verify_by(&self, tables: Tables) {
        self.around.tables.get_or_init(|| tables);
    }
}

impl Folder {
    pub fn table(&self) -> Result<Arc<Table>> {
        self.around.tables.get().and_then(|tables| tables(self.shard.table)).ok_or_else(unheard)
    }

    /// Whether a copy of a batch matches its digest. It fails if there is no telling yet.
    pub fn is_right(&self, batch: &Batch, copy: &BatchCopy) -> Result<bool> {
        let table = self.table()?;
        let verify = |reader| {
            decode(&table, reader).map(|rows| copy.is_verified_by(&table, batch.id.digest, &rows))
        };
        let small = Reader::with_limit(&copy.bytes, SMALL_BYTES / table.spec.columns.len().max(1));
        let verified = verify(small).or_else(|_| {
            let _permit = self.around.verifying.lock();
            verify(Reader::new(&copy.bytes))
        });
        match verified {
            Err(error) if error.code == Code::Corrupt => Ok(false),
            // The table may have columns of which this incarnation has yet to hear.
            Ok(false) if !self.shard_state.lock().is_fed => Err(unheard()),
            verified => verified,
        }
    }

    /// A committed batch's copy in the log, unless it is damaged or wrong.
    pub fn read_verified(&self, batch: &Batch, place: &Place) -> Result<BatchCopy> {
        match place.is_right() {
            Some(true) => self.read_committed(batch, place),
            _ => self.verify_anew(batch, place),
        }
    }

    /// The same whatever an earlier read has shown, for a copy that may be about to be trimmed.
    pub fn verify_anew(&self, batch: &Batch, place: &Place) -> Result<BatchCopy> {
        let copy = self.read_committed(batch, place)?;
        let is_right = self.is_right(batch, &copy)?;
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
        // A summary may have taken them in since their verification.
        self.discard_summaries()
    }

    /// Checks a segment's units against their hashes again, which finds what a checksum misses.
    pub fn check_hashes(self: &Arc<Self>, segment: &Arc<Segment>) -> Result<()> {
        if !self.shard_state.lock().is_sound(segment) {
            return Ok(());
        }
        let source = Source::open(self, segment)?;
        for (at, unit) in source.units()?.iter().enumerate() {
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
        if segment.verified_units.lock().contains(&at) {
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

    /// If a unit that `is_altered` cannot be decoded, all its batches are wrong.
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
        for (&(_, batch), copy) in members.iter().zip(copies) {
            if !self.folder.is_right(batch, &copy)? {
                wrong.push(batch.clone());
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

/// The rows of a copy, in as many of the table's columns as it has.
pub fn decode(table: &Table, mut copy: Reader) -> Result<RecordBatch> {
    let width = copy.clone().column_count()?.min(table.spec.columns.len());
    let stored = table.spec.arrow_schema().project(&Vec::from_iter(0..width));
    let rows = copy.rows(&stored.expect("the columns are the table's").into(), None)?;
    copy.finish().map(|()| rows)
}

pub fn unheard() -> Error {
    Error::unavailable("the ledger has yet to be heard")
}
