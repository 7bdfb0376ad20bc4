//! Has a listing show each rewritten batch once: where its newest successor lies, under its first identity.
//!
//! A sealed batch is looked up at its workers, which is too slow for each of thousands of lines. The batches
//! of one rewrite lie side by side, so after each lookup that finds one, its neighbours are read too.

use std::{collections::BTreeMap, sync::Arc};

use tallyfold_ledger::Ledger;
use tallyfold_model::{BatchId, Entry, PartitionId, Result, Shard, Span, Table};

use crate::listing::Listed;

const NEIGHBOURS: usize = 2048;
/// It forgets what it has read once that has more identities than this.
const MOST_KNOWN: usize = 1 << 15;

pub(crate) struct FirstIdentities {
    ledger: Ledger,
    table: Arc<Table>,
    /// The snapshots that are listed.
    span: Span,
    /// By their first identity, some parts of a batch and of its successors.
    known: BTreeMap<BatchId, Vec<Entry>>,
}

impl FirstIdentities {
    pub fn new(ledger: Ledger, table: Arc<Table>, span: Span) -> Self {
        Self { ledger, table, span, known: BTreeMap::new() }
    }

    /// Leaves out the batches that have successors, and gives each successor the identity that it stands for.
    pub async fn of_page(&mut self, page: Vec<Listed>) -> Result<Vec<Listed>> {
        if self.table.spec.declared.last_filled.is_none() {
            return Ok(page);
        }
        let mut lines = Vec::with_capacity(page.len());
        for mut line in page {
            let batch = BatchId { producer: line.producer.clone(), seq: line.seq };
            if self.has_successor(&batch, Span { after: line.snapshot, ..self.span }).await? {
                continue;
            }
            if let Some((_, first)) = batch.succeeded()
                && let parts = self.parts_of(&first).await?
                && let Some(saved) = parts.first().filter(|it| it.snapshot < line.snapshot)
            {
                line = Listed {
                    // A restore saves only the rows that a batch has left.
                    rows: line.rows.max(parts.iter().map(|it| it.rows).sum()),
                    parts: line.parts,
                    ..Listed::of(saved.clone(), line.partition, line.is_removed)
                };
            }
            lines.extend(self.span.contains(line.snapshot).then_some(line));
        }
        Ok(lines)
    }

    async fn has_successor(&mut self, batch: &BatchId, later: Span) -> Result<bool> {
        let is_one = |it: &Entry| it.batch.succeeded().is_some() && later.contains(it.snapshot);
        if self.known.get(&batch.first_identity()).is_some_and(|it| it.iter().any(is_one)) {
            return Ok(true);
        }
        let successors = self.ledger.successors(&self.table, batch, later).await?;
        let Some(newest) = successors.iter().rfind(|it| is_one(&it[0].1)) else { return Ok(false) };
        self.read_neighbours(newest).await.map(|()| true)
    }

    async fn parts_of(&mut self, batch: &BatchId) -> Result<Vec<Entry>> {
        let known = self.known.get(batch).into_iter().flatten();
        let known = Vec::from_iter(known.filter(|it| it.batch == *batch).cloned());
        if known.iter().any(|it| it.part.is_none()) || Entry::are_whole(known.iter()) {
            return Ok(known);
        }
        let parts = self.ledger.find_parts(self.table.id, batch).await?;
        self.read_neighbours(&parts).await?;
        Ok(parts.into_iter().map(|(_, part)| part).collect())
    }

    async fn read_neighbours(&mut self, parts: &[(PartitionId, Entry)]) -> Result<()> {
        if self.known.len() > MOST_KNOWN {
            self.known.clear();
        }
        for &(partition, ref part) in parts {
            let known = self.known.get(&part.batch.first_identity());
            if known.is_some_and(|it| it.iter().any(|it| it.attempt == part.attempt))
                || self.span.through < part.snapshot
            {
                continue;
            }
            let shard = Shard { table: self.table.id, partition };
            let onward = Span { after: part.snapshot.previous(), ..self.span };
            for entry in self.ledger.entries(shard, onward, NEIGHBOURS).await? {
                let alike = self.known.entry(entry.batch.first_identity()).or_default();
                alike.retain(|it| it.attempt != entry.attempt);
                alike.push(entry);
            }
        }
        Ok(())
    }
}
