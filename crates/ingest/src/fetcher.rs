//! Gives a saved batch's rows back, as some snapshot has them.

use std::sync::Arc;

use arrow::array::RecordBatch;
use tallyfold_host::Host;
use tallyfold_ledger::Ledger;
use tallyfold_model::{
    BatchId, Code, Entry, Error, Removals, Result, Shard, Snapshot, Span, Table,
};
use tallyfold_net::Net;
use tallyfold_store::{BatchCopy, CompilePredicate, Erasure, undeleted};

use crate::{
    Permit, PredicateCompiler, compiler_for,
    copies::{Fetch, verified_rows},
};

/// Fetches batches from their holders, on a gateway. Cheap to clone.
#[derive(Clone)]
pub struct Fetcher {
    host: Host,
    net: Net,
    ledger: Ledger,
    compiler: PredicateCompiler,
}

impl Fetcher {
    /// A fetcher that goes by this replica of the ledger.
    pub fn new(host: Host, net: Net, ledger: Ledger, compiler: PredicateCompiler) -> Self {
        Self { host, net, ledger, compiler }
    }

    /// The rows of a saved batch that a snapshot has, which by default is the newest. They are
    /// verified against their digest.
    pub async fn fetch(
        &self,
        table: &str,
        batch: &BatchId,
        at: Option<Snapshot>,
        permit: &mut Permit<'_>,
    ) -> Result<RecordBatch> {
        let Self { host, net, ledger, compiler } = self;
        ledger.newest().await?;
        let head = ledger.head();
        let (newest, catalog) = (head.snapshot, head.catalog());
        let at = at.unwrap_or(newest);
        if newest < at {
            let message = format!("snapshot: the newest is {newest}, not {at}");
            return Err(Error::new(Code::BadRequest, message));
        }
        let (name, table) = (table, catalog.table(table)?.clone());
        if catalog.names.has_passed_since(name, at) {
            let message =
                format!("the name {name:?} has passed to another table since snapshot {at}");
            return Err(Error::new(Code::UnknownTable, message));
        }
        let found = ledger.find(table.id, batch).await?.filter(|(_, entry)| entry.snapshot <= at);
        let (partition, entry) = found.ok_or_else(|| {
            let message =
                format!("batch {batch} has not been saved, or has expired or been given up");
            Error::new(Code::UnknownBatch, message)
        })?;
        let removals = ledger.removals(table.id);
        if let Some(removed) = removals.removal_of(&entry).await?.filter(|&it| it <= at) {
            let message = format!("batch {batch} was removed at snapshot {removed}");
            return Err(Error::new(Code::Expired, message));
        }
        let state = removals.state().unwrap_or_default();
        if at < state.erasing {
            let message = format!("rows that were removed after snapshot {at} have been erased");
            return Err(Error::new(Code::Expired, message));
        }

        let shard = Shard { table: table.id, partition };
        let decoder = CopyDecoder::new(table.clone(), state, at, compiler);
        let fetch = Fetch { shard, wanted: vec![(&entry).into()], erasure: decoder.erasure() };
        let rows = fetch.rows(host, net, &ledger.layout(), &table, permit).await;
        let rows = rows.ok_or_else(|| {
            Error::unavailable(format!("no good copy of batch {batch} is within reach"))
        })?;
        host.compute(move || decoder.undeleted(&entry, rows)).await
    }
}

/// Turns a table's stored copies into the rows that some snapshot has of them.
pub struct CopyDecoder {
    table: Arc<Table>,
    removals: Arc<Removals>,
    at: Snapshot,
    compile: CompilePredicate,
}

impl CopyDecoder {
    /// `removals` are the ledger's, as of that snapshot or later, and have erased nothing that it has.
    pub fn new(
        table: Arc<Table>,
        removals: Arc<Removals>,
        at: Snapshot,
        compiler: &PredicateCompiler,
    ) -> Self {
        Self { compile: compiler_for(compiler, &table), table, removals, at }
    }

    /// Copies must come from a holder that [suits](tallyfold_store::Store::suits) this.
    pub fn erasure(&self) -> Erasure {
        Erasure { clean: self.removals.erased, erasing: self.removals.erasing }
    }

    /// The rows of a batch that has been neither retracted nor truncated.
    pub fn rows(&self, batch: &Entry, copy: &BatchCopy) -> Result<RecordBatch> {
        let rows = verified_rows(&self.table, &batch.into(), copy, self.erasure())?;
        self.undeleted(batch, rows)
    }

    fn undeleted(&self, batch: &Entry, rows: RecordBatch) -> Result<RecordBatch> {
        let later = Span { after: batch.snapshot, through: self.at };
        let deletions = self.removals.deletions_in(later).filter(|it| batch.snapshot <= it.through);
        undeleted(rows, deletions.cloned(), &self.compile)
    }
}
