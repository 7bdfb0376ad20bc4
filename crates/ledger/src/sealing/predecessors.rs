//! The batches of a keyed table that would count again once their successors were given up.
//!
//! An `ALTER TABLE` that fills a column only supersedes such a table's batches. Without their successors they
//! would win again, with NULL in that column. So they are lost with those, though copies of them are left. No
//! record says how the column was filled, but their values can still be read until they are given up.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tallyfold_model::{BatchId, Entry, NodeId, Result, Shard, Snapshot, Span, Table};

use super::{
    Lost,
    inventory::{Inventories, Inventory},
};
use crate::node::Node;

/// The batches of a loss that still have copies, and are in it only because their successors are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Predecessors {
    /// Each with the snapshot that first held it, at which it can be fetched. The oldest come first.
    pub batches: Vec<(Snapshot, BatchId)>,
    /// The last snapshot before the rewrite that holds no lost batch, so that a query can read it.
    pub as_of: Snapshot,
}

impl Predecessors {
    /// Those that no query can read, since a lost batch was saved before them.
    pub fn later(&self) -> &[(Snapshot, BatchId)] {
        &self.batches[self.batches.partition_point(|(saved, _)| *saved <= self.as_of)..]
    }
}

impl Lost {
    /// Takes the predecessors' `as_of` back before the first loss in any shard of their table.
    pub fn settle_look_back(shards: &mut [Self]) {
        let Some(since) = shards.iter().filter_map(|it| it.since).min() else { return };
        for predecessors in shards.iter_mut().filter_map(|it| it.predecessors.as_mut()) {
            predecessors.as_of = predecessors.as_of.min(since.previous());
        }
    }
}

impl Node {
    /// See [`crate::Ledger::find_lost`].
    pub async fn find_lost<Taking: Future<Output = Result<Inventory>>>(
        &self,
        table: &Table,
        shard: Shard,
        take_inventory: impl Fn(NodeId, Span, bool) -> Taking,
    ) -> Result<Lost> {
        let lost = self.find_unheld(table, shard, &take_inventory).await?;
        let truncated = self.state(|state| state.removals.last_truncation(table.id));
        let costs_rows = lost.loss.counted_amount(table.watermark).batches > 0;
        let rewritten = table.last_rewrite().filter(|&it| truncated < it);
        let Some(rewritten) = rewritten.filter(|_| table.is_keyed() && costs_rows) else {
            return Ok(lost);
        };
        let Some(succeeded) =
            self.succeeded(table, shard, &lost, rewritten, &take_inventory).await?
        else {
            return Ok(lost);
        };
        let met = Mutex::new(BTreeMap::new());
        let is_predecessor = |it: &Entry| {
            let is_one = it.snapshot < rewritten
                && it.rows > 0
                && table.counts(shard.partition, it)
                && !succeeded.contains(&it.batch.first_identity());
            met.lock()
                .extend(is_one.then(|| ((it.snapshot, it.attempt), it.batch.first_identity())));
            is_one
        };
        let take_others = |holder, span: Span, wants_entries| {
            let is_earlier = span.after < rewritten;
            let taking = take_inventory(holder, span, wants_entries || is_earlier);
            async move {
                let inventory = taking.await?;
                Ok(if is_earlier { inventory.without(span, is_predecessor) } else { inventory })
            }
        };
        // A search that ends early has the oldest batches, so it never takes a successor before its predecessor.
        let mut all = self.find_unheld(table, shard, take_others).await?;
        let mut met = met.into_inner();
        met.retain(|&(at, attempt), _| all.loss.has(at, attempt) && !lost.loss.has(at, attempt));
        let batches = Vec::from_iter(met.into_iter().map(|((at, _), batch)| (at, batch)));
        let as_of = rewritten.previous();
        all.predecessors = (!batches.is_empty()).then_some(Predecessors { batches, as_of });
        all.since = lost.since;
        Ok(all)
    }

    /// The identities whose newest successors a shard still has. It is `None` if the loss has spared all that the
    /// rewrite wrote there.
    async fn succeeded<Taking: Future<Output = Result<Inventory>>>(
        &self,
        table: &Table,
        shard: Shard,
        lost: &Lost,
        rewritten: Snapshot,
        take_inventory: impl Fn(NodeId, Span, bool) -> Taking,
    ) -> Result<Option<BTreeSet<BatchId>>> {
        let mut rest = Span { after: rewritten.previous(), through: lost.loss.snapshot };
        if !lost.loss.touches(rest) {
            return Ok(None);
        }
        let mut succeeded = BTreeSet::new();
        while !rest.is_empty() {
            let (view, span, _) =
                self.read_view(rest.through, |it| it.next_stretch(shard, rest))?;
            let holders = self.cluster.holders(&view.head.state.membership.layout, shard);
            let heard = Inventories::of(&holders, |it| take_inventory(it, span, true)).await;
            heard.silence.clone()?;
            let held = heard.entries(|it| rewritten <= it.snapshot && heard.hold(it));
            let successors = held.iter().filter_map(|it| it.batch.succeeded());
            let last_filled = table.spec.declared.last_filled;
            succeeded.extend(successors.filter(|it| Some(it.0) == last_filled).map(|it| it.1));
            // A rewrite has one snapshot. Only a restore saves its batches one by one, after the alteration.
            let is_lost = lost.loss.touches(Span::only(rewritten));
            if held.iter().any(|it| it.snapshot == rewritten) {
                return Ok(is_lost.then_some(succeeded));
            }
            rest.after = span.through;
        }
        Ok(Some(succeeded))
    }
}

impl Inventory {
    /// What a worker would say of a span if it had no copy of some batches. The entries must have been asked for.
    fn without(mut self, span: Span, is_left_out: impl Fn(&Entry) -> bool) -> Self {
        let followed = self.entries.iter().filter(|it| it.snapshot <= self.followed);
        self.attempts.extend(followed.map(|it| it.attempt));
        self.followed = self.followed.min(span.after);
        for entry in
            self.entries.iter().chain(&self.quarantined.entries).filter(|it| is_left_out(it))
        {
            self.attempts.remove(&entry.attempt);
            self.quarantined.attempts.remove(&entry.attempt);
        }
        self
    }
}
