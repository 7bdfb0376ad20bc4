//! A large batch of a keyed table waits for its [turn](crate::replica::pacing) between its copies and its commit.

use futures::future::join_all;
use tallyfold_ledger::{Commit, Parts};
use tallyfold_model::{Code, Error, Result, Version};
use tallyfold_store::Effort;

use super::{Shared, window::Permit};
use crate::{copies::ask_holder, replica::pacing::AwaitTurn};

impl Shared {
    /// Fails with `Overloaded` if too many such batches are ahead. A replica that does not answer holds up none.
    pub(super) async fn await_turns(&self, parts: &Parts, permit: &mut Permit<'_>) -> Result<()> {
        let is_bulk =
            |part: &&Commit| part.route.is_some() && part.rows >= Effort::FEWEST_BULK_ROWS;
        if !parts.iter().any(|part| is_bulk(&part)) || !self.net.versions().has(Version::V12) {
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
}
