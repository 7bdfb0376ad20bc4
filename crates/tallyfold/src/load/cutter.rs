//! Where a file's batches are cut.
//!
//! Batches end at *regular* places, which depend only on the rows before them, and also where a saved
//! batch begins or ends, as one does where the file once ended. Two runs that overlap in time therefore
//! send the same batches, or collide on a `seq` and are refused. They never save a row twice, provided
//! that a batch which begins at no regular place is sent only once the one before it is saved.
//! In a wide table the regular places also depend on the number of columns, so no batch is saved once
//! that has grown. Earlier releases marked no regular place, so a file that was begun before then is also
//! cut at the [former](Cutter::minding_former_widths) ones.
//!
//! A last line without its line break may be half of one. It is a batch of its own, so that it alone
//! can be replaced once the line has grown.

use std::{
    collections::BTreeSet,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use anyhow::{Result, bail};
use tallyfold_model::Table;

use super::{
    given_up::GivenUp,
    identity::{Record, Source, Span, changed},
    piece::{Piece, Rows},
};
use crate::connect::KnownTable;

pub const MOST_ROWS: usize = 1 << 16;
/// With [`MOST_BYTES`], keeps the batch of a wide table well below the 64 MiB that a gateway takes.
const MOST_VALUES: usize = 1 << 20;
const MOST_BYTES: usize = 8 << 20;

/// The most columns with which a table has the regular places that it has with so many.
pub fn widest_alike(columns: usize) -> usize {
    columns.max(MOST_VALUES / MOST_ROWS)
}

/// The widths with other regular places than now that a table has had since a file was begun. Every run that
/// may still save a batch finds the same. A keyed table's rows cannot return with younger ones.
fn former_widths(table: &KnownTable, file: &Record) -> BTreeSet<usize> {
    let Table { spec, history, .. } = &table.stored;
    let is_begun = file.claimed.is_some() || !file.ends.is_empty();
    let may_return = is_begun && table.has_times() && table.key.is_none();
    let since = history.alterations.iter().filter(|it| file.claimed < Some(it.snapshot.0));
    let widths = since.filter(|_| may_return).map(|alteration| {
        let names = table.stored.column_names_at(alteration.snapshot.previous());
        let was_dropped =
            |at: usize| spec.rules(at).is_dropped && names[at] == spec.columns[at].name;
        widest_alike((0..names.len()).filter(|&at| !was_dropped(at)).count())
    });
    widths.filter(|&it| it != widest_alike(table.spec.columns.len())).collect()
}

/// The rows and bytes since the last regular place.
pub struct Filling {
    most_rows: usize,
    rows: usize,
    bytes: usize,
}

impl Filling {
    pub fn new(columns: usize) -> Self {
        Self { most_rows: MOST_ROWS.min(MOST_VALUES / columns.max(1)), rows: 0, bytes: 0 }
    }

    /// Counts a row of so many bytes, and says whether a regular place follows it.
    pub fn is_filled_by(&mut self, bytes: usize) -> bool {
        (self.rows, self.bytes) = (self.rows + 1, self.bytes + bytes);
        let is_full = self.rows >= self.most_rows || self.bytes >= MOST_BYTES;
        if is_full {
            (self.rows, self.bytes) = (0, 0);
        }
        is_full
    }
}

/// A file's pieces, in order, up to the first error. Each comes with whether its end is regular.
pub struct Cutter {
    rows: Box<dyn Rows>,
    saved: Record,
    /// What the table has lost, and which of its files this is.
    pub given_up: Option<(Arc<GivenUp>, Source)>,
    /// Counts towards the regular places of each width that the table has had since the file was begun.
    /// A batch that ended at one may have expired without a trace, and must not return with younger rows.
    former: Vec<Filling>,
    /// Whether the last piece ends at such a place.
    pub is_at_former_place: bool,
    position: u64,
    filling: Filling,
    has_ended: bool,
}

impl Cutter {
    pub fn new(rows: Box<dyn Rows>, columns: usize, saved: Record) -> Self {
        Self {
            rows,
            saved,
            given_up: None,
            former: Vec::new(),
            is_at_former_place: false,
            position: 0,
            filling: Filling::new(columns),
            has_ended: false,
        }
    }

    /// The same, which also cuts where the file's table once had its regular places.
    pub fn minding_former_widths(self, table: &KnownTable) -> Self {
        let former = former_widths(table, &self.saved).into_iter().map(Filling::new).collect();
        Self { former, ..self }
    }

    fn cut(&mut self) -> Result<Option<(Piece, bool)>> {
        let start = self.position;
        let span = self.saved.spans.get(&start);
        let least_end = span.map_or(start, |span| span.end).max(start + 1);
        let next_span = self.saved.spans.range(least_end..).next().map(|(&next, _)| next);
        let next_cut = self.saved.cuts.range(least_end..).next().copied();
        // A restored batch that has lost all its rows does not say how many those were, but half a line is one.
        let is_lost_half = |span: &Span| span.end == start && !self.saved.halves(start).is_empty();
        let end = match span {
            Some(span) if !span.may_be_longer() || is_lost_half(span) => Some(least_end),
            _ => next_span.into_iter().chain(next_cut).min(),
        };
        let is_new = span.is_none();
        // A batch that is known to have been saved keeps its end, or its second half would have a new identity.
        let may_be_unmarked = is_new
            && !self.given_up.as_ref().is_some_and(|(lost, file)| lost.has(&file.batch(start)));
        while let Some(bytes) = self.rows.advance()? {
            self.position += 1;
            let is_full = self.filling.is_filled_by(bytes);
            let was_full =
                self.former.iter_mut().fold(false, |any, it| it.is_filled_by(bytes) | any);
            let was_cut = self.given_up.as_ref().is_some_and(|(lost, file)| {
                let line = self.position - 1;
                lost.has_edge(file, self.position)
                    || lost.has_open_line(file, line, bytes)
                    || lost.has_edge(file, line) && !self.saved.halves(line).is_empty()
            });
            self.is_at_former_place = was_full && may_be_unmarked && !is_full;
            if Some(self.position) == end
                || self.is_at_former_place
                || ((is_full || was_cut) && self.position >= least_end)
                || (is_new && self.rows.is_at_open_line()?)
            {
                return Ok(Some((self.rows.take(start..self.position)?, is_full)));
            }
        }
        self.has_ended = true;
        match self.saved.spans.last_key_value() {
            Some((&last, span)) if span.end.max(last + 1) > self.position => {
                let end = span.end.max(last + 1);
                Err(changed(&format!("it has shrunk from {end} rows to {}", self.position)))
            }
            _ if self.position == start => Ok(None),
            _ => Ok(Some((self.rows.take(start..self.position)?, false))),
        }
    }
}

impl Iterator for Cutter {
    type Item = Result<(Piece, bool)>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.has_ended {
            return None;
        }
        // A reader's thread that merely died would look like the end of the file.
        let piece = catch_unwind(AssertUnwindSafe(|| self.cut()));
        let piece = piece.unwrap_or_else(|_| bail!("it cannot be read past row {}", self.position));
        self.has_ended |= piece.is_err();
        piece.transpose()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufReader, Read};

    use super::*;
    use crate::load::{input::Input, text::Text};

    #[test]
    fn a_reader_that_panics_has_not_come_to_the_end() {
        struct Panicking;
        impl Read for Panicking {
            fn read(&mut self, _: &mut [u8]) -> std::io::Result<usize> {
                panic!("malformed")
            }
        }
        let dialect = Input::of_bytes(b"n\n").unwrap().dialect;
        let text = Text::new(BufReader::new(b"n\n1\n".chain(Panicking)), dialect).unwrap();
        let pieces = Vec::from_iter(Cutter::new(Box::new(text), 1, Record::default()));
        assert!(matches!(pieces[..], [Err(_)]));
    }
}
