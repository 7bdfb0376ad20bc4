//! Tells an update which of a shard's batches hold the rows that it rewrites.

use std::sync::Arc;

use hashbrown::HashMap;
use tallyfold_model::{Code, Error, Result, Span, TimeSpan, ZoneMap};
use tallyfold_sql::row_hashes;
use tallyfold_store::Scan;
use tokio_util::sync::CancellationToken;

use super::Worker;
use crate::{
    compile_predicate,
    messages::{FindHolders, Holders},
};

/// A reply names a sought row once for each batch that has it, so this bounds its size.
const MOST_FOUND_ROWS: usize = 1 << 20;

impl Worker {
    pub(super) async fn find_holders(self: Arc<Self>, request: FindHolders) -> Result<Holders> {
        let _running = self.admit()?;
        let FindHolders { shard, through, batches, terms, predicate, hashes, most_batches } =
            request;
        let reader = self.reader(terms, shard, through, batches).await?;
        let table = self.table_in(&self.follower.catalog(), shard.table)?;
        let (worker, given_up) = (self.clone(), CancellationToken::new());
        let _ends_scan = given_up.clone().drop_guard();
        let too_many = || Error::new(Code::TooLarge, "too many batches have these rows");
        let search = move || {
            let ZoneMap { times, keys } = predicate.zone_map.clone();
            let scan = Scan {
                span: Span::through(through),
                times: times.filter(|&it| it != TimeSpan::ALL),
                keys,
                columns: Vec::from_iter(0..table.spec.columns.len()),
            };
            let conditions = compile_predicate(&worker.planner, &table, &predicate)?;
            let numbers = HashMap::<u128, u32>::from_iter(hashes.iter().copied().zip(0..));
            reader.batches_holding(
                scan,
                &table.spec.arrow_schema(),
                conditions,
                MOST_FOUND_ROWS,
                |rows| {
                    if given_up.is_cancelled() {
                        return Err(Error::unavailable("the asker has left"));
                    }
                    worker.scanner.note_progress();
                    let hashes = row_hashes(rows.columns())?;
                    Ok(hashes.iter().map(|it| numbers.get(it).copied()).collect())
                },
            )
        };
        let holders = self.tree.host.io(|| Error::instead_of_panic(search)).await?;
        (holders.len() <= most_batches).then_some(holders).ok_or_else(too_many)
    }
}
