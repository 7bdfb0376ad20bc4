//! How a piece of a file stands to what is saved of it: it is new, a replay, or a line that has grown.
//!
//! A saved batch has the values that its rows gave under the table's declaration at that time. So it is
//! compared with the piece as each declaration reads it, and is sent again as the matching one does.

use anyhow::Result;
use tallyfold_model::Digest;

use super::{
    guess,
    identity::{Span, was_saved_with},
    key_order::Keys,
    piece::{Batch, Piece},
};
use crate::connect::KnownTable;

/// A batch that is ready to be sent.
pub struct Ready {
    pub batch: Batch,
    pub has_regular_end: bool,
    /// See [`Cutter::is_at_former_place`](super::cutter::Cutter::is_at_former_place).
    pub ends_at_former_place: bool,
    pub standing: Standing,
    pub keys: Keys,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// No saved batch is known to have its rows.
    New,
    /// It has the very values that are saved under this digest.
    Replay(Digest),
    /// It is a line of so many bytes, of which only the beginning was saved.
    Grown(usize),
}

impl Ready {
    fn new(batch: Batch, has_regular_end: bool, standing: Standing) -> Self {
        Self {
            batch,
            has_regular_end,
            ends_at_former_place: false,
            standing,
            keys: Keys::default(),
        }
    }

    /// The batches of a piece that begins where `span` does, whose line may have been saved at the
    /// lengths of `halves`. It is cut if it goes on beyond that span, and again before an open line.
    pub fn all_of(
        piece: &Piece,
        has_regular_end: bool,
        span: Option<&Span>,
        halves: &[usize],
        table: &KnownTable,
    ) -> Result<Vec<Self>> {
        let spec = &table.stored.spec;
        let checked = |batch: Batch, has_regular_end, standing| {
            batch.require_checks(spec).map(|()| Self::new(batch, has_regular_end, standing))
        };
        let Some(span) = span else {
            piece.require_only_rows()?;
            guess::require_numbers(piece)?;
            return Ok(vec![checked(piece.check(spec)?, has_regular_end, Standing::New)?]);
        };
        let Some(saved) = as_saved(piece, span, table) else {
            let is_half = |half: Piece| as_saved(&half, span, table).is_some();
            let batch = piece.check(spec)?;
            let has_grown = halves.iter().filter_map(|&bytes| piece.half_line(bytes)).any(is_half);
            if has_grown {
                guess::require_numbers(piece)?;
            }
            return Ok(vec![match has_grown {
                true => checked(batch, has_regular_end, Standing::Grown(piece.body.len()))?,
                false => Self::new(batch, has_regular_end, Standing::New),
            }]);
        };
        let (length, is_all) = (saved.values.num_rows(), saved.rows == piece.rows);
        let standing = Standing::Replay(span.digest);
        let mut all = vec![Self::new(saved, has_regular_end && is_all, standing)];
        if !is_all && let (_, Some(rest)) = piece.check(spec)?.split(length) {
            let whole_rows = rest.values.num_rows() - usize::from(rest.open_bytes.is_some());
            let (rest, line) = rest.split(whole_rows.max(1));
            all.push(checked(rest, has_regular_end && line.is_none(), Standing::New)?);
            all.extend(line.map(|it| checked(it, has_regular_end, Standing::New)).transpose()?);
        }
        Ok(all)
    }

    /// Its two halves, unless it has a single row or is saved already.
    pub fn halved(&self) -> Option<[Self; 2]> {
        let rows = self.batch.values.num_rows();
        let (first, second) = self.batch.clone().split(rows.div_ceil(2));
        let half = |batch, has_regular_end| Self::new(batch, has_regular_end, Standing::New);
        let second = second.filter(|_| self.standing == Standing::New)?;
        Some([half(first, false), half(second, self.has_regular_end)])
    }
}

/// The first rows of a piece with the values that a batch was saved with, if they are that batch.
fn as_saved(piece: &Piece, span: &Span, table: &KnownTable) -> Option<Batch> {
    let readings = || table.declarations().filter_map(|spec| piece.check(&spec).ok());
    // The search for a length is slow, and seldom needed.
    readings().find(|batch| was_saved_with(span.digest, &batch.values)).or_else(|| {
        let mut readings = readings().take_while(|_| span.may_be_longer());
        readings.find_map(|batch| span.length_in(&batch.values).map(|rows| batch.split(rows).0))
    })
}
