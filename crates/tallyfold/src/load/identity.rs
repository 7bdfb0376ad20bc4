//! What a file's batches are called, and what the table remembers of them.
//!
//! A file is known by its name, without its folder, and its first row. So it may be moved and may
//! grow, while `2023/sales.csv` and `2024/sales.csv` are two files. A batch's `seq` is the number of
//! rows before it.
//!
//! A removed batch keeps its identity, but an expired one leaves no trace. Its rows would come back in
//! one batch with newer ones. So wherever a batch that can expire ends at no regular place, a batch
//! without rows, which never expires, marks the *cut*. Any batch can be given up, so the end of a file is
//! marked in every table. Another such batch marks a line that is saved without its line break, since no
//! other row may ever be replaced.
//!
//! Two runs that see a file under different names, or its first row at different lengths, give it two
//! identities, whose batches never collide. So a new file is first *claimed* by a batch without rows, and
//! the later claim gives way.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, ensure};
use arrow::array::RecordBatch;
use tallyfold_client::{Identity, Listed};
use tallyfold_ledger::CUTS;
use tallyfold_model::{BatchId, Digest, RowOrigin};

use super::{
    given_up::GivenUp,
    input::{FirstRow, STDIN},
};
use crate::connect::Connection;

/// A producer may stick to one partition, so a large file is sent under several.
const ROWS_A_PRODUCER: u64 = 1 << 18;
const LONGEST_LABEL: usize = 64;
/// Every beginning of a first row may have to be tried, in a time that grows with the square of this.
const LONGEST_HALF_LINE: usize = 64 << 10;
const OPEN: &str = "open";

/// One file's identity.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Source {
    /// The file's name if that is fit for a URL, and otherwise a text that stands for that name alone.
    pub label: String,
    /// Of the label and the first row.
    hash: String,
}

/// As much of a name as is fit for a URL and a person.
fn plain(name: &str) -> String {
    let plain = |c: char| if c.is_ascii_alphanumeric() || ".-".contains(c) { c } else { '_' };
    name.chars().map(plain).take(LONGEST_LABEL).collect()
}

impl Source {
    fn new(name: &str, first_row: &[u8]) -> Self {
        let label = match plain(name) {
            // A label is its own, so that `--as` can name a file by it.
            label if label == name => label,
            label => {
                let hash = &blake3::hash(name.as_bytes()).to_hex()[..16];
                format!("{}-{hash}", &label[..label.len().min(LONGEST_LABEL - hash.len() - 1)])
            }
        };
        Self::hashing(&label, first_row)
    }

    /// No whole row ends in a line break, since that is trimmed off.
    fn of_open_line(name: &str, line: &[u8]) -> Self {
        Self::new(name, &[line, b"\n"].concat())
    }

    /// Earlier versions hashed every name as it was, so a file may have been loaded under that.
    fn hashing(name: &str, first_row: &[u8]) -> Self {
        let hash = blake3::keyed_hash(blake3::hash(name.as_bytes()).as_bytes(), first_row);
        Self { label: plain(name), hash: hash.to_hex()[..16].into() }
    }

    pub fn has_first_row(&self, first_row: &[u8]) -> bool {
        Self::hashing(&self.label, first_row) == *self
    }

    /// Whether it has this first row, or began as half of it.
    fn begins_like(&self, first_row: &[u8]) -> bool {
        let mut halves = (1..=first_row.len()).take(LONGEST_HALF_LINE);
        self.has_first_row(first_row)
            || halves.any(|end| Self::of_open_line(&self.label, &first_row[..end]) == *self)
    }

    /// The batch that begins after so many rows.
    pub fn batch(&self, rows_before: u64) -> BatchId {
        self.named(rows_before / ROWS_A_PRODUCER, rows_before)
    }

    /// The batch that replaces half a line, once the line has grown to so many bytes.
    pub fn grown_line(&self, rows_before: u64, bytes: usize) -> BatchId {
        self.named(format_args!("line{bytes}"), rows_before)
    }

    /// The batch that marks a line of so many bytes as lacking its line break.
    pub fn open_line(&self, rows_before: u64, bytes: usize) -> BatchId {
        self.named(format_args!("{OPEN}{bytes}"), rows_before)
    }

    /// The batch that marks a cut.
    pub fn cut(&self, rows_before: u64) -> BatchId {
        self.named(CUTS, rows_before)
    }

    /// The batch that claims a new file. It is a cut where no batch can end.
    pub fn claim(&self) -> BatchId {
        self.cut(0)
    }

    fn named(&self, part: impl std::fmt::Display, seq: u64) -> BatchId {
        let producer = format!("{}{}~{}~{part}", BatchId::FILE_PREFIX, self.label, self.hash);
        BatchId { producer, seq }
    }
}

/// The rows of a file that one batch was saved with.
#[derive(Clone)]
pub struct Span {
    pub batch: BatchId,
    pub end: u64,
    pub digest: Digest,
    pub snapshot: u64,
    pub is_removed: bool,
}

impl Span {
    /// A batch that was restored is listed with the rows that had not been removed.
    pub fn may_be_longer(&self) -> bool {
        self.digest.is_of_remains()
    }

    /// How many rows it was saved with, if they were the first of these.
    pub fn length_in(&self, rows: &RecordBatch) -> Option<usize> {
        let least = (self.end - self.batch.seq) as usize;
        let most = if self.may_be_longer() { rows.num_rows() } else { least };
        let lengths = [most].into_iter().chain(least..most);
        let mut lengths = lengths.filter(|length| (1..=rows.num_rows()).contains(length));
        lengths.find(|&length| was_saved_with(self.digest, &rows.slice(0, length)))
    }
}

/// Whether a batch was saved with these very rows, which have the table's stored columns. Those that
/// were added since are all NULL.
pub fn was_saved_with(digest: Digest, rows: &RecordBatch) -> bool {
    let narrower = |rows: &RecordBatch| {
        let last = rows.num_columns().checked_sub(1).filter(|&last| last > 0)?;
        let is_unused = rows.column(last).null_count() == rows.num_rows();
        is_unused.then(|| rows.project(&Vec::from_iter(0..last)).ok())?
    };
    std::iter::successors(Some(rows.clone()), narrower)
        .any(|rows| digest.is_replayed_by(tallyfold_codec::digest(&rows)))
}

/// What a table remembers of one file.
#[derive(Clone, Default)]
pub struct Record {
    /// By the number of rows before them.
    pub spans: BTreeMap<u64, Span>,
    pub cuts: BTreeSet<u64>,
    /// The lengths that lines have had without their line break, by the number of rows before them.
    pub open_lines: BTreeMap<u64, Vec<usize>>,
    /// The last snapshot at which SQL has written rows to the table.
    pub last_statement: u64,
    /// The snapshot at which the file was claimed, if the table lists that.
    pub claimed: Option<u64>,
    /// For each batch and each mark of a cut, its snapshot and the number of rows before its end.
    pub ends: Vec<(u64, u64)>,
    /// The identities that a batch without rows has taken, since their own rows were too old.
    pub passed_over: BTreeSet<u64>,
    /// The batches to which statements have moved rows of each of its own.
    pub rewrites: BTreeMap<BatchId, Vec<BatchId>>,
}

impl Record {
    /// The lengths at which a saved row may be half of its line.
    pub fn halves(&self, rows_before: u64) -> &[usize] {
        self.open_lines.get(&rows_before).map_or(&[], Vec::as_slice)
    }

    /// Whether the row after a line is saved, so that a load has seen the line's end.
    pub fn has_passed(&self, rows_before: u64) -> bool {
        self.spans.contains_key(&(rows_before + 1))
    }

    /// How many of the file's rows some load had come to by a snapshot.
    pub fn rows_reached_by(&self, snapshot: u64) -> u64 {
        self.ends.iter().filter(|(at, _)| *at <= snapshot).map(|&(_, end)| end).max().unwrap_or(0)
    }

    fn counts(&self) -> bool {
        self.spans.values().any(|span| !span.is_removed)
    }
}

/// All that has been loaded into one table.
#[derive(Default)]
pub struct Saved {
    files: BTreeMap<Source, Record>,
    /// Those that this run has come across.
    met: BTreeSet<Source>,
    /// The snapshot of each claim. A claim alone does not make a file known, since it may have lost.
    claims: BTreeMap<Source, u64>,
    /// See [`Record::last_statement`].
    last_statement: u64,
    /// The batches that statements have written rows anew to, each with its snapshot, by where those came from.
    rewritten: BTreeMap<RowOrigin, BTreeSet<(u64, BatchId)>>,
}

impl Saved {
    pub async fn list(connection: &Connection, table: &str) -> Result<Self> {
        let listing = connection.request(async |to| to.identities(table).await);
        Self::of(listing.await.context("listing the batches")?)
    }

    pub fn of(mut listed: Vec<Identity>) -> Result<Self> {
        // Where half a line has been replaced, the batch that counts comes last and stays.
        listed.sort_by_key(|it| (!it.removed, it.listed.snapshot));
        let mut saved = Self::default();
        for identity in listed {
            let rows = identity.rows();
            let Identity { listed, digest, removed, .. } = identity;
            let Listed { producer, seq, snapshot, .. } = listed;
            let batch = BatchId { producer, seq };
            if batch.is_of_statement() {
                saved.last_statement = saved.last_statement.max(snapshot);
                if let Some(origin) = batch.origin() {
                    saved.rewritten.entry(origin).or_default().insert((snapshot, batch));
                }
                continue;
            }
            let ["load", label, hash, part] = batch.producer.split('~').collect::<Vec<_>>()[..]
            else {
                continue;
            };
            let source = Source { label: label.into(), hash: hash.into() };
            if part == CUTS && seq == 0 {
                saved.claims.insert(source, snapshot);
                continue;
            }
            let record = saved.record_mut(&source);
            if part == CUTS {
                record.cuts.insert(seq);
                record.ends.push((snapshot, seq));
                continue;
            }
            if let Some(bytes) = part.strip_prefix(OPEN) {
                record.open_lines.entry(seq).or_default().extend(bytes.parse::<usize>());
                continue;
            }
            let digest = Digest(hex::FromHex::from_hex(digest)?);
            let end = seq.saturating_add(rows);
            if rows == 0 && !digest.is_of_remains() {
                record.passed_over.insert(seq);
                continue;
            }
            record.ends.push((snapshot, end));
            record.spans.insert(seq, Span { batch, end, digest, snapshot, is_removed: removed });
        }
        Ok(saved)
    }

    /// The identity of a file, which is the one that it was loaded under if it has been.
    ///
    /// A first row without its line break may be half of one. Such a file gets an identity that says so,
    /// which it keeps once the row has grown, unless it is said to be `another` before then.
    pub fn source(
        &self,
        name: &str,
        first_row: &FirstRow,
        is_another: bool,
        given_up: Option<&GivenUp>,
    ) -> Source {
        let FirstRow { text, is_open, .. } = first_row;
        let whole = Source::new(name, text);
        let is_known = |source: &Source| self.files.contains_key(source);
        if let Some(known) = [Source::hashing(name, text), whole.clone()].into_iter().find(is_known)
        {
            return known;
        }
        let may_grow = !is_another && name != STDIN;
        let halves = (1..=text.len().min(LONGEST_HALF_LINE)).rev();
        let has_grown_from = |&length: &usize| {
            let source = Source::of_open_line(name, &text[..length]);
            let first = self.files.get(&source).and_then(|record| record.spans.get(&0));
            // Its first batch may have expired, and all of them may have been given up.
            (self.knows(&source) || given_up.is_some_and(|it| it.has(&source.batch(0))))
                && (length == text.len()
                    || first.is_some_and(|first| first.batch != source.batch(0))
                    || (may_grow && !self.met.contains(&source)))
        };
        let has_namesake = self.files.keys().any(|other| other.label == whole.label);
        match halves.take_while(|_| has_namesake || given_up.is_some()).find(has_grown_from) {
            Some(length) => Source::of_open_line(name, &text[..length]),
            None if *is_open => Source::of_open_line(name, text),
            None => whole,
        }
    }

    pub fn knows(&self, source: &Source) -> bool {
        self.files.contains_key(source)
    }

    pub fn has_claim(&self, source: &Source) -> bool {
        self.claims.contains_key(source)
    }

    /// The files that had been claimed before this one, in that order.
    fn claimed_before(&self, source: &Source) -> Result<Vec<&Source>> {
        let claimed = self.claims.get(source).context("the table does not list what was saved")?;
        let mut earlier = Vec::from_iter(self.claims.iter().map(|(other, at)| (at, other)));
        earlier.retain(|&it| it < (claimed, source));
        earlier.sort();
        Ok(earlier.into_iter().map(|(_, other)| other).collect())
    }

    /// A file of another name that a new one may be a copy of, and that has been begun but has no first
    /// batch to compare with, `now` that the new one is claimed. A stub may be cut from any first row.
    pub fn awaited<'a>(
        &self,
        now: &'a Self,
        source: &Source,
        first_row: &[u8],
        may_be_stub: bool,
    ) -> Result<Option<&'a Source>> {
        let has_first = |it: &Source| now.files.get(it).is_some_and(|it| it.spans.contains_key(&0));
        let begun = now.claimed_before(source)?.into_iter().chain(now.files.keys());
        let mut unseen =
            begun.filter(|it| it.label != source.label && !self.knows(it) && !has_first(it));
        Ok(unseen.find(|other| may_be_stub || other.begins_like(first_row)))
    }

    /// Fails if, going by what is saved `now` that a new file has been claimed, another run may have
    /// begun it under this name with another first row.
    pub fn check_own_name(&self, now: &Self, source: &Source, first_row: &FirstRow) -> Result<()> {
        // Those that had rows at the start have been compared with it already.
        let is_rival = |other: &Source| {
            other.label == source.label
                && !self.met.contains(other)
                && self.files.get(other).is_none_or(|record| record.spans.is_empty())
        };
        // A hash does not tell whether its row begins with this one.
        let may_be_same = |other: &Source| first_row.is_open || other.begins_like(&first_row.text);
        // All pipes share one name, so for them another first row alone means nothing.
        let is_in_the_way = |(other, record): (&Source, &Record)| {
            is_rival(other) && record.counts() && (source.label != STDIN || may_be_same(other))
        };
        ensure!(
            !now.files.iter().any(is_in_the_way),
            "another load has just saved a file of this name, which may be this one. Run this again."
        );
        ensure!(
            !now.claimed_before(source)?
                .into_iter()
                .any(|other| is_rival(other) && may_be_same(other)),
            "another load has begun a file of this name, and may yet save this first row at another length.\n\
             Run this again once that load has ended. If you then get this message again, add --another."
        );
        Ok(())
    }

    pub fn record(&self, source: &Source) -> Record {
        let record = self.files.get(source).cloned().unwrap_or_default();
        let claimed = self.claims.get(source).copied();
        let rewrites = record.spans.values().map(|Span { batch, .. }| {
            (batch.clone(), self.rewrites_of(batch).into_iter().map(|(_, it)| it).collect())
        });
        Record {
            last_statement: self.last_statement,
            claimed,
            rewrites: rewrites.collect(),
            ..record
        }
    }

    /// The batches that other files and pipes have saved since this one's first, and that count.
    pub fn later_batches(&self, source: &Source) -> Vec<&Span> {
        let own =
            self.files.get(source).and_then(|it| it.spans.values().map(|it| it.snapshot).min());
        let others = self.files.iter().filter(|(it, _)| *it != source);
        let spans = others.flat_map(|(_, record)| record.spans.values());
        spans.filter(|it| !it.is_removed && own.is_some_and(|own| it.snapshot > own)).collect()
    }

    /// Those to which a batch's rows have been moved, oldest first.
    pub fn rewrites_of(&self, batch: &BatchId) -> Vec<(u64, BatchId)> {
        self.rewritten.get(&batch.origin_of_its_rows()).into_iter().flatten().cloned().collect()
    }

    pub fn record_mut(&mut self, source: &Source) -> &mut Record {
        self.files.entry(source.clone()).or_default()
    }

    /// Notes a file of this run, and says whether it may be a saved one whose first row has changed:
    /// an export with the newest rows on top, say. It cannot be one that this run has met as well.
    pub fn meet(&mut self, name: &str, source: &Source) -> bool {
        self.met.insert(source.clone());
        let labels = [&source.label, &plain(name)];
        let is_suspect = |(other, record): (&Source, &Record)| {
            labels.contains(&&other.label) && !self.met.contains(other) && record.counts()
        };
        !self.files.contains_key(source) && self.files.iter().any(is_suspect)
    }

    /// The files that a new one may be under another name, since they have its first row, or began as
    /// half of it. Each comes with its first batch, unless that has expired or is still the half.
    pub fn namesakes(&self, source: &Source, first_row: &[u8]) -> Vec<(&Source, Option<&Span>)> {
        if self.files.contains_key(source) {
            return Vec::new();
        }
        let namesakes = self.files.iter().filter_map(|(other, record)| {
            let first = record.spans.get(&0);
            let namings = [Source::hashing, Source::of_open_line];
            if namings.iter().any(|named| named(&other.label, first_row) == *other) {
                return Some((other, first));
            }
            // Half a line is a batch of its own, so few files need to be tried.
            let has_lone_row = record.open_lines.contains_key(&0)
                || first.map_or(record.cuts.contains(&1), |it| it.end <= 1);
            let grown = first.filter(|it| it.batch != other.batch(0));
            (has_lone_row && other.begins_like(first_row)).then_some((other, grown))
        });
        namesakes.collect()
    }

    /// The first batches of the files that a new one cannot be compared with by its first row, since
    /// an earlier version, which made no claims, may have hashed that with a name that is lost.
    pub fn nameless(&self, source: &Source) -> Vec<(&Source, &Span)> {
        let others = self.files.iter().filter(|(other, _)| {
            let may_be_altered = other.label.contains('_') || other.label.len() == LONGEST_LABEL;
            may_be_altered && !self.claims.contains_key(other) && !self.met.contains(other)
        });
        let firsts = others.filter_map(|(other, record)| Some((other, record.spans.get(&0)?)));
        if self.knows(source) { Vec::new() } else { firsts.collect() }
    }

    /// The files that a new one, of a single row without its line break, may have been cut from. One
    /// that began in the same way must have been longer than its so many bytes. Each comes with its
    /// first batch, unless that has expired or is yet to be saved.
    pub fn first_batches(&self, source: &Source, bytes: usize) -> Vec<(&Source, Option<&Span>)> {
        let others = self.files.iter().filter(|_| !self.knows(source));
        let longer = others.filter(|(_, record)| {
            record.open_lines.get(&0).into_iter().flatten().all(|&length| length > bytes)
        });
        longer.map(|(other, record)| (other, record.spans.get(&0))).collect()
    }
}

/// The refusal of a file that may be a loaded one, or may not.
pub fn in_doubt(why: &str, Source { label, .. }: &Source) -> anyhow::Error {
    anyhow!(
        "{why} a file that was loaded as {label}.\n\
         If it is that file, say --as {label}. If not, give it a name of its own with --as NAME."
    )
}

/// The refusal of a file that is not what it was.
pub fn changed(how: &str) -> anyhow::Error {
    anyhow!(
        "{how} since it was loaded, and saved rows cannot be changed.\n\
         If it is another file with the same name and first row, give it its own with --as NAME."
    )
}
