//! The hidden table that takes the rows and numbers of one which a transaction has yet to commit.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use futures::channel::oneshot;
use tallyfold_ledger::Ledger;
use tallyfold_model::{Error, Result, Table, TableSpec};

use crate::Front;

/// It is purged when this is dropped, unless its transaction may have committed.
pub(super) struct ReservedTable {
    pub table: Arc<Table>,
    ledger: Ledger,
    may_be_committed: AtomicBool,
}

impl ReservedTable {
    pub async fn new(front: &Front, spec: TableSpec) -> Result<Self> {
        let (ledger, (done, outcome)) = (front.ledger.clone(), oneshot::channel());
        let reserving = async move {
            let id = ledger.reserve_table(spec).await?;
            let table = ledger.catalog().tables.get(&id).cloned().ok_or_else(Error::met_a_bug)?;
            Ok(Self { table, ledger, may_be_committed: false.into() })
        };
        // In a task of its own, so that a statement which is cancelled leaves no table behind.
        front.host.spawn(async move { drop(done.send(reserving.await)) });
        outcome.await.map_err(|_| Error::unavailable("this node is stopping"))?
    }

    /// Says that its commit is about to be sent, or else that the ledger has refused it.
    pub fn set_may_be_committed(&self, may_be_committed: bool) {
        self.may_be_committed.store(may_be_committed, Relaxed);
    }
}

impl Drop for ReservedTable {
    fn drop(&mut self) {
        if !self.may_be_committed.load(Relaxed) {
            self.ledger.release_table(&self.table);
        }
    }
}
