//! Rows of a tile, taken a series or a tick at a time.

use std::sync::Arc;

use tallyfold_model::Result;

use super::{Evaluated, Expression, mask::Mask, stretch::Stretch};
use crate::{
    block::{Axis, Level, TileReader, Total, Totals},
    lazy::Rows,
};

/// Some series or some ticks. Each entry stands for at least one row.
pub struct Entries {
    pub(super) tile: Arc<TileReader>,
    /// All their rows lie in it.
    pub(super) stretch: Arc<Stretch>,
    pub(super) axis: Axis,
    /// Each entry's series or tick.
    pub(super) places: Vec<u32>,
    pub(super) counts: Vec<u32>,
    /// Whether each entry has all the rows that its series or tick has in the tile.
    pub(super) are_whole: bool,
    /// The rows that whole entries lack all the same.
    pub(super) mask: Option<Arc<Mask>>,
}

impl Entries {
    /// How many rows each entry stands for.
    pub fn counts(&self) -> &[u32] {
        &self.counts
    }

    /// Whether an expression has one value for all the rows of an entry.
    pub fn can_evaluate(&self, expression: &Expression) -> bool {
        matches!(
            (self.stretch.level(&self.tile, expression), self.axis),
            (Level::Constant, _) | (Level::Series, Axis::Series) | (Level::Tick, Axis::Tick)
        )
    }

    /// An expression's value for each entry. It must be one that they [can evaluate](Self::can_evaluate).
    pub fn evaluate(&self, expression: &Expression) -> Result<Evaluated> {
        assert!(self.can_evaluate(expression), "{expression:?} varies within an entry");
        self.stretch.evaluate(&self.tile, expression, self.picks(), self.places.len())
    }

    /// Whether a column may have stored totals for them.
    pub fn may_have_totals(&self, column: usize, wanted: Total) -> bool {
        self.are_whole && self.tile.has_totals(column, self.axis, wanted)
    }

    /// The stored totals of a column for each entry, if there are such.
    pub fn stored_totals(&self, column: usize, wanted: Total) -> Option<Arc<Totals>> {
        self.are_whole.then_some(())?;
        let all = match &self.mask {
            Some(mask) => mask.totals(&self.tile, (column, self.axis, wanted))?,
            None => self.tile.totals(column, self.axis, wanted)?,
        };
        Some(self.picks().map(|places| all.pick(places).into()).unwrap_or(all))
    }

    /// The totals of an expression for each entry, if they follow from stored ones.
    pub fn totals_of(&self, expression: &Expression, wanted: Total) -> Result<Option<Arc<Totals>>> {
        self.totals_from(expression, wanted, |column| Ok(self.stored_totals(column, wanted)))
    }

    /// The entries' places, unless they are all that the tile has.
    fn picks(&self) -> Rows<'_> {
        let all = match self.axis {
            Axis::Series => self.tile.block.head.series,
            Axis::Tick => self.tile.head().batches.len(),
        };
        (!self.are_whole || self.places.len() < all).then_some(&self.places)
    }
}
