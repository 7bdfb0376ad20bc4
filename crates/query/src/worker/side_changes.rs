//! Lists how a stored side has changed between two snapshots, so that no worker fetches its share again.
//!
//! Every asker gets all the changed rows. To name its keys would take far more bytes than those do.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use tallyfold_codec::{Tile, Writer};
use tallyfold_model::{Code, Error, Result, Shard, Snapshot, Span};
use tallyfold_sql::batch_bytes;
use tallyfold_store::Sign;

use super::{
    Worker,
    folder::scan_of,
    revision::effect_since,
    scan::{Appetite, Fold},
};
use crate::{
    fold::batch_of,
    messages::{ListSideChanges, SideChanges},
    plan::Plan,
    tuning::worker::ROWS_AT_ONCE,
};

/// After more changes than this, a share is fetched anew.
const MOST_CHANGED_BYTES: usize = 256 << 10;

impl Worker {
    /// `None` if the changes are many, or cannot be read any more.
    pub(super) async fn side_changes(
        self: Arc<Self>,
        ListSideChanges(task, piece): ListSideChanges,
    ) -> Result<Option<SideChanges>> {
        let _running = self.admit()?;
        let (shard, span) = (Shard { table: task.table, partition: piece.partition }, piece.span);
        let terms = (task.watermark, task.erased);
        let reader = self.reader(terms, shard, span.through, piece.batches).await?;
        let plan = self.plan(&task).await?;
        let stream =
            plan.stream().ok_or_else(|| Error::corrupt("only rows can be a stored side"))?;
        let (since, schema) = (span.after, plan.table.spec.arrow_schema());
        let (scan, conditions) = scan_of(&plan, span, plan.region.times);
        let (mut began, mut ceased) =
            (vec![reader.scan_where(scan, &schema, conditions)], Vec::new());
        if since > Snapshot::EMPTY {
            let effect = effect_since(&reader, since, &plan, &plan.region);
            if !effect.stale.is_empty() {
                return Ok(None);
            }
            for (sign, all) in [(Sign::Began, &mut began), (Sign::Ceased, &mut ceased)] {
                let (scan, conditions) = scan_of(&plan, Span::through(since), plan.region.times);
                let since = since.max(reader.erasing());
                let rows = || reader.scan_delta(since, sign, scan, &schema, conditions);
                all.extend(effect.has_stale_rows().then(rows));
            }
        }
        let mut encoded = [Bytes::new(), Bytes::new()];
        for (scans, encoded) in [began, ceased].into_iter().zip(&mut encoded) {
            let (plan, schema) = (plan.clone(), stream.input().schema.clone());
            let mut list = RowList { plan, schema, out: Writer::new(), bytes: 0 };
            for rows in scans {
                list = match self.scanner.fold(span, list, rows, Ok).await {
                    Err(Error { code: Code::TooLarge, .. }) => return Ok(None),
                    folded => folded?.0,
                };
            }
            *encoded = list.out.into_bytes().into();
        }
        let [began, ceased] = encoded;
        Ok(Some(SideChanges { began, ceased }))
    }
}

/// Encodes the rows that it is given, and fails once they are too many.
struct RowList {
    plan: Arc<Plan>,
    schema: SchemaRef,
    out: Writer,
    bytes: usize,
}

impl Fold for RowList {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        tile.cut_by(&[], &[]);
        let selected =
            self.plan.selection.of_slice(&tile.next_slice(most_rows.min(ROWS_AT_ONCE))?)?;
        let rows = batch_of(&self.schema, selected.columns, selected.rows)?;
        if rows.num_rows() > 0 {
            self.bytes += batch_bytes(&rows);
            if self.bytes > MOST_CHANGED_BYTES {
                return Err(Error::new(Code::TooLarge, "too many rows have changed"));
            }
            self.out.rows(&rows)?;
        }
        Ok(Appetite::More)
    }

    fn fork(&self, _: usize) -> Result<Option<Self>> {
        Ok(None)
    }

    fn absorb(&mut self, _: Self) -> Result<()> {
        Err(Error::met_a_bug())
    }

    fn heap_bytes(&self) -> usize {
        self.bytes
    }
}
