//! A large batch of a keyed table waits for its [turn](crate::replica::pacing) between its copies and its commit.
//! A retraction has no copies by which [backpressure](crate::replica::backpressure) could reach it, so it asks too.

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tallyfold_ledger::{Commit, Parts};
use tallyfold_model::{BatchId, Code, Entry, Error, Result, Shard, Table, Version};
use tallyfold_store::Effort;

use super::{Shared, window::Permit};
use crate::{
    copies::ask_holder,
    replica::{
        backpressure::{AdmitRetraction, overloaded},
        pacing::AwaitTurn,
    },
};

impl Shared {
    /// Fails with `Overloaded` if too many such batches are ahead. A replica that does not answer holds up none.
    pub(super) async fn await_turns(&self, parts: &Parts, permit: &mut Permit<'_>) -> Result<()> {
        let is_bulk =
            |part: &&Commit| part.route.is_some() && part.rows >= Effort::FEWEST_BULK_ROWS;
        if !parts.iter().any(|part| is_bulk(&part)) {
            return Ok(());
        }
        let (layout, patience) = (self.ledger.layout(), permit.stand_aside());
        let mut turns = Vec::new();
        for &Commit { shard, rows, .. } in parts.iter().filter(is_bulk) {
            let replicas = layout.partitions.get(&shard.partition).map(|it| &it.replicas);
            let answering = replicas.into_iter().flatten().filter(|&&it| !self.net.is_suspect(it));
            turns.extend(answering.map(|&replica| async move {
                let request = AwaitTurn { shard, rows, patience };
                ask_holder(&self.net, replica, &request, patience + AwaitTurn::GRACE).await
            }));
        }
        let busy = "earlier large batches have yet to be worked in; send this one again";
        match join_all(turns).await.contains(&Ok(false)) {
            true => Err(Error::new(Code::Overloaded, busy)),
            false => Ok(()),
        }
    }

    /// Fails with `Overloaded` if as many replicas refuse a batch's retraction as would bar a copy. The first part
    /// stands for the others. Whatever else fails here is left to the retraction itself.
    pub(super) async fn admit_retraction(&self, table: &Table, batch: &BatchId) -> Result<()> {
        if !table.is_keyed() || !self.net.versions().has(Version::V13) {
            return Ok(());
        }
        let found = self.ledger.find(table.id, batch).await;
        let Ok(Some((partition, Entry { digest, rows, .. }))) = found else { return Ok(()) };
        let (layout, shard) = (self.ledger.layout(), Shard { table: table.id, partition });
        let Some(own) = layout.partitions.get(&partition) else { return Ok(()) };
        let request = &AdmitRetraction { shard, digest, rows };
        let ask = |&replica| ask_holder(&self.net, replica, request, AdmitRetraction::TIMEOUT);
        let (mut replies, mut missing) =
            (FuturesUnordered::from_iter(own.replicas.iter().map(ask)), own.write_quorum());
        while missing > 0 {
            let reply = replies.next().await.filter(|_| missing <= replies.len() + 1);
            missing -= usize::from(reply.ok_or_else(overloaded)? != Ok(false));
        }
        Ok(())
    }
}
