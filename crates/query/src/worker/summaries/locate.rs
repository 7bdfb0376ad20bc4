//! Finds out at which times a shard has the rows that a `DELETE` has removed.
//!
//! The predicate alone seldom says: `meter_id = 7` may match at any time in any shard. One scan, which
//! the key index makes short, lets all the other shards and times keep their summaries.

use arrow::array::Array;
use tallyfold_codec::Tile;
use tallyfold_model::{Result, Shard, Span, Table, TimeSpan};

use super::Context;
use crate::{
    error::contained,
    worker::scan::{Appetite, Fold},
};

/// A deletion that cannot be located now counts as touching all that its predicate allows.
pub async fn locate_deletions(context: &Context, shard: Shard, table: &Table) {
    if let Err(error) = contained(try_locate(context, shard, table)).await.flatten() {
        tracing::debug!(%shard, error = error.for_log(), "the rows of a deletion were not located");
    }
}

async fn try_locate(context: &Context, shard: Shard, table: &Table) -> Result<()> {
    let reader = context.store.local_reader(shard)?;
    let time_column = table.spec.time_column;
    let schema = table.spec.arrow_schema();
    while let Some((deletion, rows)) =
        reader.unlocated_deletion(&schema, Vec::from_iter(time_column))
    {
        let fold = TimesFold { time_column, times: None };
        let span = Span::through(deletion);
        let (times, _) = context.scanner.fold(span, fold, rows, |fold| Ok(fold.times)).await?;
        reader.note_located(deletion, times);
    }
    Ok(())
}

/// The times of some rows. One row without a time makes them all times.
struct TimesFold {
    time_column: Option<usize>,
    times: Option<TimeSpan>,
}

impl TimesFold {
    fn include(&mut self, times: Option<TimeSpan>) {
        self.times = self.times.into_iter().chain(times).reduce(TimeSpan::hull);
    }
}

impl Fold for TimesFold {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        let slice = tile.next_slice(most_rows)?;
        if slice.rows() > 0 {
            let column = self.time_column.map(|column| slice.column(column, None)).transpose()?;
            let times = column.filter(|it| it.null_count() == 0).and_then(|it| TimeSpan::of(&it));
            self.include(times.or(Some(TimeSpan::ALL)));
        }
        Ok(Appetite::More)
    }

    fn fork(&self, _: usize) -> Result<Option<Self>> {
        Ok(Some(Self { times: None, ..*self }))
    }

    fn absorb(&mut self, fork: Self) -> Result<()> {
        self.include(fork.times);
        Ok(())
    }

    fn heap_bytes(&self) -> usize {
        0
    }
}
