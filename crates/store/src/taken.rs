//! Finds out which earlier snapshots a `DELETE` has taken rows from, before they are erased.

use tallyfold_model::{Result, Snapshot, Span, Table, Taken, TimeSpan};

use crate::{reader::ShardReader, removed::Filter};

impl ShardReader {
    /// `None` if the deletion has taken no row. It blocks.
    pub(crate) fn taken_by(&self, filter: &Filter, table: &Table) -> Result<Option<Taken>> {
        let (spec, schema) = (&table.spec, table.spec.arrow_schema());
        // A row that a deleted one had superseded has its time only if that is in the key.
        let time_column = if table.is_keyed() { spec.key_time_column() } else { spec.time_column };
        // The times of a span's deleted rows, or those of the first few.
        let times_in = |span: Span, wants_all: bool| {
            let rows = self.deleted_rows(filter, span, &schema, Vec::from_iter(time_column));
            let mut all = None::<TimeSpan>;
            while (wants_all || all.is_none())
                && let Some(mut tile) = rows.next_tile()?
            {
                let slice = tile.next_slice(usize::MAX)?;
                if slice.rows() > 0 {
                    let column = time_column.map(|at| slice.column(at, None)).transpose()?;
                    let times =
                        column.filter(|it| it.null_count() == 0).and_then(|it| TimeSpan::of(&it));
                    let times = times.unwrap_or(TimeSpan::ALL);
                    all = Some(all.map_or(times, |all| all.hull(times)));
                }
                drop(slice);
                if !tile.is_finished() {
                    rows.put_back(tile);
                }
            }
            Result::<_>::Ok(all)
        };
        let mut rest = Span::through(filter.through());
        let Some(times) = times_in(rest, true)? else { return Ok(None) };
        while rest.after < rest.through.previous() {
            let middle = Snapshot(rest.after.0.midpoint(rest.through.0));
            match times_in(Span { through: middle, ..rest }, false)? {
                Some(_) => rest.through = middle,
                None => rest.after = middle,
            }
        }
        Ok(Some(Taken { first_saved: rest.through, times }))
    }
}
