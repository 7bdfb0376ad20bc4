//! Whether a file is one that has been loaded, a copy of one, or new. In doubt it is refused.

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use anyhow::{Result, ensure};
use arrow::{
    array::{RecordBatch, UInt32Array},
    compute::{concat_batches, take_record_batch},
    ipc::reader::StreamReader,
};
use tallyfold_client::Client;
use tallyfold_model::{BatchId, TableSpec};
use tokio::time::sleep;

use super::{
    Loader,
    cutter::{Cutter, MOST_ROWS},
    identity::{Record, Saved, Source, Span, in_doubt, was_saved_with},
    input::{self, FirstRow, Input},
    key_order::distinct_keys,
    piece::Piece,
    ready::Ready,
    stub::may_be_cut_from,
};

/// A load that has claimed a file is taken to have stopped if so many listings lack its first batch.
const MOST_LOOKS: u32 = 12;
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// If a repeated pipe and those after it have more batches, their keys are not compared.
const MOST_COMPARED_BATCHES: usize = 64;

impl Loader {
    fn source_of(&self, name: &str, first_row: &FirstRow, saved: &Saved) -> Source {
        saved.source(name, first_row, self.may_share_names, self.given_up.as_deref())
    }

    /// The first row without the file's folders, if it has been loaded so: from another place, or by
    /// an earlier version, which took no notice of them.
    pub(super) async fn as_first_loaded(
        &self,
        input: &Input,
        name: &str,
        first_row: FirstRow,
        saved: &Saved,
    ) -> Result<FirstRow> {
        let source_by = |row| self.source_of(name, row, saved);
        let bare = first_row.without_folders().filter(|_| !saved.knows(&source_by(&first_row)));
        let Some(bare) = bare else { return Ok(first_row) };
        let source = source_by(&bare);
        if !saved.knows(&source) {
            if self.alias.is_none() {
                self.check_is_no_copy(input, &source, &bare, saved, |_| true).await?;
            }
            return Ok(first_row);
        }
        let mut taken = self.taken_without_folders.borrow_mut();
        let is_only_one = *taken.entry(source).or_insert(first_row.text.clone()) == first_row.text;
        ensure!(
            is_only_one && input.dialect.folder_columns().next().is_none(),
            "a file of this name and first row was loaded without regard to its folders.\n\
             To go on in that way, add --ignore-folders. To load it with them, remove its rows from \
             the table, and give it a new name with --as NAME."
        );
        Ok(bare)
    }

    /// The identity of a file that has rows. It fails if that is in doubt.
    pub(super) async fn identify(
        &self,
        input: &Input,
        name: &str,
        first_row: &FirstRow,
        saved: &mut Saved,
    ) -> Result<Source> {
        let source = self.source_of(name, first_row, saved);
        let or_folder = if input.dialect.folders.is_empty() { "" } else { " or folder" };
        ensure!(
            !saved.meet(name, &source) || self.may_share_names || name == input::STDIN,
            "a file of this name, but with another first row{or_folder}, was loaded before.\n\
             If this is not that file changed, but has other rows, add --another."
        );
        if self.alias.is_none() {
            self.check_is_no_copy(input, &source, first_row, saved, |_| true).await?;
            self.check_is_none_of(input, &saved.nameless(&source)).await?;
        }
        Ok(source)
    }

    /// Fails if a new file may be a copy of one of the saved ones that are `wanted`.
    async fn check_is_no_copy(
        &self,
        input: &Input,
        source: &Source,
        first_row: &FirstRow,
        saved: &Saved,
        wanted: impl Fn(&Source) -> bool,
    ) -> Result<()> {
        let mut namesakes = saved.namesakes(source, &first_row.text);
        namesakes.retain(|(other, _)| wanted(other));
        if let Some(other) = self.first_alike(input, first_row, &namesakes).await? {
            return Err(in_doubt("it begins like", other));
        }
        if first_row.is_open && !self.may_share_names {
            let mut firsts = saved.first_batches(source, first_row.line().len());
            firsts.retain(|(other, _)| wanted(other));
            self.check_is_no_stub(input, &String::from_utf8_lossy(first_row.line()), &firsts)
                .await?;
        }
        Ok(())
    }

    /// Fails if a pipe has the rows of an earlier one, which a later one may have replaced. It may be a
    /// repeat, or set them back.
    pub(super) async fn check_is_no_return(
        &self,
        input: &Input,
        source: &Source,
        saved: &Saved,
    ) -> Result<()> {
        let is_pipe = input.name == input::STDIN && self.alias.is_none();
        let later = saved.later_batches(source);
        if !is_pipe || self.table.key.is_none() || later.is_empty() {
            return Ok(());
        }
        let doubt =
            || in_doubt("a later load may have replaced its rows, and it begins like", source);
        let keys_of = async |span: &Span| -> Result<_> {
            let parts = self.rows_left(&span.batch, None).await?.ok_or_else(doubt)?;
            distinct_keys(&parts, &self.table).ok_or_else(doubt)
        };
        let (own, mut own_keys) = (saved.record(source).spans, HashSet::new());
        ensure!(own.len() + later.len() <= MOST_COMPARED_BATCHES, doubt());
        for span in own.values() {
            let keys = keys_of(span).await?;
            // The rows that a batch has lost may be the replaced ones.
            ensure!(
                !span.may_be_longer() && keys.len() as u64 == span.end - span.batch.seq,
                doubt()
            );
            own_keys.extend(keys);
        }
        for span in later {
            ensure!(keys_of(span).await?.is_disjoint(&own_keys), doubt());
        }
        Ok(())
    }

    /// A file's first row, without the columns that it leaves to the defaults of their day.
    fn given_first_row(&self, input: &Input) -> Result<RecordBatch> {
        let (spec, mut rows) = (&self.table.spec, input.opening_rows()?);
        rows.advance()?;
        let row = rows.take(0..1)?.read(spec)?;
        Ok(input
            .dialect
            .given_columns(spec)
            .map_or(Ok(row.clone()), |given| row.project(&given))?)
    }

    /// Claims a new file, and compares it with those that others have begun since `before`.
    pub(super) async fn claim(
        &self,
        input: &Input,
        source: &Source,
        first_row: &FirstRow,
        before: &Saved,
    ) -> Result<()> {
        let spec = &self.table.spec;
        let mut pieces = Cutter::new(input.opening_rows()?, spec.columns.len(), Record::default());
        // A first batch that cannot be saved must leave no claim in the way of a mended one.
        let Some(first) = pieces.next() else { return Ok(()) };
        let (first, has_regular_end) = first?;
        Ready::all_of(&first, has_regular_end, None, &[], &self.table)?;
        self.mark(&source.claim()).await?;
        let is_lost = self.given_up.as_ref().is_some_and(|it| it.has(&source.claim()));

        let may_be_stub = first_row.is_open && !self.may_share_names;
        let mut looks = BTreeMap::new();
        loop {
            let now = self.list().await?;
            // If a given-up claim stays taken, the file was compared with the others when that was made.
            if now.knows(source) || is_lost && !now.has_claim(source) {
                return Ok(());
            }
            if !self.may_share_names {
                before.check_own_name(&now, source, first_row)?;
            }
            if self.alias.is_some() {
                return Ok(());
            }
            let Some(other) = before.awaited(&now, source, &first_row.text, may_be_stub)? else {
                let is_new = |it: &Source| it.label != source.label && !before.knows(it);
                return self.check_is_no_copy(input, source, first_row, &now, is_new).await;
            };
            let looks = looks.entry(other.clone()).or_insert(0);
            *looks += 1;
            let why = "another load is at work, or was stopped; run this again once it has ended.\n\
                       This may be a copy of";
            ensure!(*looks < MOST_LOOKS, in_doubt(why, other));
            sleep(LOOK_EVERY).await;
        }
    }

    /// The first row that is left of a saved batch, and how many are.
    pub(super) async fn first_row_of(&self, batch: &BatchId) -> Result<(Option<RecordBatch>, u64)> {
        if let Some(known) = self.fetched.borrow().get(batch) {
            return Ok(known.clone());
        }
        let fetch = |to: &Client| {
            let to = to.clone();
            async move { to.fetch(&self.table.spec.name, &batch.producer, batch.seq).await }
        };
        let parts = parts_of(&self.gateways.request(fetch).await.outcome?)?;
        let rows = parts.iter().map(|part| part.num_rows() as u64).sum();
        let first = parts.iter().find(|part| part.num_rows() > 0);
        // A slice would keep all the rows in memory.
        let first = first.map(|it| take_record_batch(it, &UInt32Array::from(vec![0])));
        let found = (first.transpose()?, rows);
        self.fetched.borrow_mut().insert(batch.clone(), found.clone());
        Ok(found)
    }

    /// Fails if a file's only row may be the first of another, cut short. No hash can tell that.
    async fn check_is_no_stub(
        &self,
        input: &Input,
        line: &str,
        firsts: &[(&Source, Option<&Span>)],
    ) -> Result<()> {
        let row = self.given_first_row(input)?;
        for (other, span) in firsts {
            let lacks_rows = || {
                let why = "its line has no end, and it may have been cut from an expired or deleted row of";
                in_doubt(why, other)
            };
            let span = span.filter(|it| !it.is_removed && !it.may_be_longer());
            let span = span.ok_or_else(lacks_rows)?;
            let (first, rows) = self.first_row_of(&span.batch).await?;
            ensure!(rows >= span.end, lacks_rows());
            if first.is_some_and(|first| {
                may_be_cut_from(line, input.dialect.layout.delimiter, &row, &first)
            }) {
                return Err(in_doubt("it may have been cut from the first row of", other));
            }
        }
        Ok(())
    }

    /// One of some files whose first batch this one begins with, or may, as that batch is not
    /// there to compare, or may have more rows than this file.
    async fn first_alike<'a>(
        &self,
        input: &Input,
        first_row: &FirstRow,
        files: &[(&'a Source, Option<&Span>)],
    ) -> Result<Option<&'a Source>> {
        if files.is_empty() {
            return Ok(None);
        }
        let pieces = self.first_pieces(input, files.iter().filter_map(|(_, first)| *first))?;
        let rows = sound_rows(&pieces, &self.table.spec)?.num_rows() as u64;
        for &(source, first) in files {
            let Some(first) = first else { return Ok(Some(source)) };
            if first.may_be_longer()
                || rows < first.end
                || self.begins_with(&pieces, first)
                || source.has_first_row(&first_row.text)
                    && self.is_read_otherwise(&pieces, source, first).await?
            {
                return Ok(Some(source));
            }
        }
        Ok(None)
    }

    /// Whether some pieces, which begin with the same text as a saved batch, do not give its first row. It was
    /// then read with other flags or by another release, and its digest proves nothing.
    async fn is_read_otherwise(
        &self,
        pieces: &[Piece],
        source: &Source,
        first: &Span,
    ) -> Result<bool> {
        if first.is_removed {
            return Ok(false);
        }
        let (Some(saved), left) = self.first_row_of(&first.batch).await? else {
            // An `UPDATE` may have moved its rows, which then still count.
            return Ok(first.snapshot < self.list().await?.record(source).last_statement);
        };
        let mut readings = self.table.declarations().filter_map(|it| sound_rows(pieces, &it).ok());
        Ok(!readings
            .any(|rows| is_among_first(&saved, &rows, first.end.saturating_sub(left) as usize)))
    }

    /// Fails if a file begins with the very rows of one of some first batches, or is too short for
    /// that and has its first row.
    async fn check_is_none_of(&self, input: &Input, firsts: &[(&Source, &Span)]) -> Result<()> {
        if firsts.is_empty() {
            return Ok(());
        }
        let pieces = self.first_pieces(input, firsts.iter().map(|(_, first)| *first))?;
        let rows = sound_rows(&pieces, &self.table.spec)?;
        for (Source { label, .. }, first) in firsts {
            let length = if first.may_be_longer() { usize::MAX } else { first.end as usize };
            let mut is_alike = self.begins_with(&pieces, first);
            let is_shorter = (1..length).contains(&rows.num_rows());
            // Of a removed batch no row is left that could tell a shorter copy from another file.
            is_alike |= is_shorter && first.is_removed;
            if !is_alike
                && is_shorter
                && let (Some(saved), left) = self.first_row_of(&first.batch).await?
            {
                is_alike = is_among_first(&saved, &rows, length.saturating_sub(left as usize));
            }
            ensure!(
                !is_alike,
                "it begins like, or cannot be told from, a file that was loaded under a name such as {label}.\n\
                 If it is that file, give its former name with --as. If not, give it a new one."
            );
        }
        Ok(())
    }

    /// Whether a first batch has the rows that some pieces begin with, under any declaration that the
    /// table has had.
    fn begins_with(&self, pieces: &[Piece], first: &Span) -> bool {
        let length = if first.may_be_longer() { usize::MAX } else { first.end as usize };
        let mut readings = self.table.declarations().filter_map(|it| sound_rows(pieces, &it).ok());
        readings.any(|it| was_saved_with(first.digest, &it.slice(0, length.min(it.num_rows()))))
    }

    /// As many of a file's whole rows as a first batch could have.
    fn first_pieces<'a>(
        &self,
        input: &Input,
        firsts: impl Iterator<Item = &'a Span>,
    ) -> Result<Vec<Piece>> {
        // A bad row then hides only the batches that would have had it.
        let record = Record { cuts: firsts.map(|it| it.end).collect(), ..Record::default() };
        let pieces = Cutter::new(input.opening_rows()?, self.table.spec.columns.len(), record);
        let pieces = pieces.map_while(Result::ok).map(|(piece, _)| piece);
        let pieces = pieces.take_while(|piece| piece.rows.start < MOST_ROWS as u64);
        Ok(pieces.take_while(|piece| !piece.ends_in_open_line()).collect())
    }
}

/// Whether a saved row is the first of some, after at most so many that have been removed since.
fn is_among_first(saved: &RecordBatch, rows: &RecordBatch, removed: usize) -> bool {
    let named = saved.schema_ref().fields().iter().zip(saved.columns());
    let pairs =
        named.filter_map(|(field, saved)| Some((saved, rows.column_by_name(field.name())?)));
    let mut places = 0..rows.num_rows().min(removed.saturating_add(1));
    places.any(|at| pairs.clone().all(|(saved, column)| saved == &column.slice(at, 1)))
}

pub fn parts_of(stream: &[u8]) -> Result<Vec<RecordBatch>> {
    Ok(StreamReader::try_new(stream, None)?.collect::<Result<_, _>>()?)
}

/// The rows of some pieces, up to the first piece that does not fit a declaration.
fn sound_rows(pieces: &[Piece], spec: &TableSpec) -> Result<RecordBatch> {
    let checked = Vec::from_iter(pieces.iter().map_while(|piece| piece.read(spec).ok()));
    Ok(concat_batches(&spec.arrow_schema(), &checked)?)
}
