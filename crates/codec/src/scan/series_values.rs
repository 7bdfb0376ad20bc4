//! What a scan has computed from the series of one block, for all its tiles.
//!
//! A join looks up each meter's plan or supplier. That takes longer than a tile's rows of the meter do, and the
//! block's other tiles have the same meters.

use std::sync::Mutex;

use tallyfold_model::Result;

use super::{Codes, Evaluated, Expression};
use crate::{block::TileReader, lazy::Rows, unpacked::Unpacked};

/// A tile that wants fewer than one in so many of the series computes its own, unless all are known.
const WANTED_ONE_IN: usize = 8;
/// So does one whose expression may read or give more text than this for all of them.
const MOST_TEXT_BYTES: usize = 32 << 20;
/// The values of one expression are kept only if they take no more than this, and those of only so many.
const MOST_KEPT_BYTES: usize = 4 << 20;
const MOST_EXPRESSIONS: usize = 8;

/// Each expression's value for every series, or `None` if it has failed on one, which may have no wanted row.
#[derive(Default)]
pub(super) struct SeriesValues(Mutex<Vec<(Expression, Option<Evaluated>)>>);

impl SeriesValues {
    /// The values of so many series, if they are worth keeping. `of_all` computes those of all.
    pub fn get(
        &self,
        tile: &TileReader,
        expression: &Expression,
        (places, count): (Rows, usize),
        of_all: impl FnOnce() -> Result<Evaluated>,
    ) -> Option<Evaluated> {
        let series = tile.block.head.series;
        if expression.as_column().is_some() {
            return None;
        }
        let lock = || self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        let pick = |all: &Evaluated| places.map_or_else(|| all.clone(), |places| all.pick(places));
        match &*lock() {
            known if let Some((_, all)) = known.iter().find(|it| it.0.is(expression)) => {
                return all.as_ref().map(pick);
            }
            known if known.len() >= MOST_EXPRESSIONS || count * WANTED_ONE_IN < series => {
                return None;
            }
            _ => {}
        }
        let texts = expression.columns().iter().map(|&column| tile.block.longest_text(column));
        let text_bytes = texts.fold(expression.shared_bytes(), usize::saturating_add);
        let is_short = text_bytes.saturating_mul(series) <= MOST_TEXT_BYTES;
        let all = is_short.then(of_all).and_then(Result::ok).map(with_fewer_codes);
        let all = all.filter(|it| it.values.get_buffer_memory_size() <= MOST_KEPT_BYTES);
        let picked = all.as_ref().map(pick);
        lock().push((expression.clone(), all));
        picked
    }
}

/// Many meters have one transformer, and keys are combined by their codes.
fn with_fewer_codes(all: Evaluated) -> Evaluated {
    let is_plain = matches!(all.codes, Codes::Own) && all.values.data_type().is_integer();
    let found =
        is_plain.then(|| Unpacked::of_array(&all.values).found_dictionary(None).ok().flatten());
    match found.flatten() {
        Some((values, codes)) => Evaluated { values, codes: Codes::Each(codes), ..all },
        None => all,
    }
}
