//! One query at one snapshot: which pieces it needs, and what to do about those out of reach.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use datafusion::{
    execution::SendableRecordBatchStream, physical_plan::stream::RecordBatchStreamAdapter,
};
use tallyfold_model::{
    Catalog, Code, Coverage, Error, PartitionId, Result, Shard, Snapshot, Span, TableId,
};
use tallyfold_sql::{Fragment, Query};

use super::{Gateway, Missing, OnUnreachable, Stats, session::Session};
use crate::{messages::Piece, plan::Plan, tree::Gathered};

/// The pause before a partition that was out of reach is tried again.
const RETRY: Duration = Duration::from_millis(100);

/// What all fragments of a query share.
pub struct Run<'a> {
    pub gateway: &'a Gateway,
    pub catalog: Arc<Catalog>,
    pub snapshot: Snapshot,
    pub on_unreachable: OnUnreachable,
    pub stats: Stats,
    /// The partitions that a partial answer does without, in every fragment alike.
    pub left_out: BTreeSet<PartitionId>,
    /// The partitions that some fragment has counted.
    pub counted: BTreeSet<PartitionId>,
    /// The tables read so far.
    pub tables: BTreeSet<TableId>,
    /// Why the query is waiting, for the error if it times out.
    pub waiting_for: Option<Error>,
}

impl Run<'_> {
    /// Runs a query to its rows. If a partition drops out after one fragment has counted it, the
    /// query begins again, so that no part of the answer knows more than another.
    pub async fn query(&mut self, query: &Query) -> Result<SendableRecordBatchStream> {
        loop {
            self.counted.clear();
            let mut query = query.clone();
            while let Some(first) = query.take_prerequisite() {
                let rows = self.finish(first).await?;
                query.supply(rows).await?;
            }
            let rows = self.finish(query).await?;
            if self.left_out.is_disjoint(&self.counted) {
                return Ok(rows);
            }
        }
    }

    async fn finish(&mut self, query: Query) -> Result<SendableRecordBatchStream> {
        let mut inputs = Vec::new();
        for fragment in &query.fragments {
            inputs.push(self.fragment(fragment).await?);
        }
        query.finish(inputs).await
    }

    async fn fragment(&mut self, fragment: &Fragment) -> Result<SendableRecordBatchStream> {
        let Gateway { ledger, tree, planner, .. } = self.gateway;
        let table = self.catalog.tables[&fragment.table].clone();
        if self.snapshot < table.created {
            let message =
                format!("there was no table {:?} at snapshot {}", table.spec.name, self.snapshot);
            return Err(Error::new(Code::UnknownTable, message));
        }
        self.tables.insert(table.id);
        let plan = Arc::new(Plan::compile(planner, table, fragment.clone())?);
        let mut gathered = Gathered::nothing(&plan)?;
        let expected = loop {
            let shards = ledger.shards(plan.table.id, self.snapshot)?.into_iter();
            let pieces: Vec<Piece> = shards
                .filter(|shard| plan.region.meets(&shard.extent))
                .filter(|shard| !self.left_out.contains(&shard.partition))
                .map(|shard| Piece {
                    partition: shard.partition,
                    through: shard.changed,
                    batches: shard.batches,
                })
                .collect();
            let lacking = pieces.iter().filter(|piece| !piece.is_in(gathered.partial.coverage()));
            let lacking: Vec<Piece> = lacking.copied().collect();
            gathered = tree.gather(&plan, &ledger.layout(), &lacking, gathered).await?;
            if gathered.unreached.is_empty() {
                let whole = |all: Coverage, piece: &Piece| all.join(&piece.coverage());
                break pieces.iter().try_fold(Coverage::default(), whole)?;
            }
            self.react(std::mem::take(&mut gathered.unreached)).await?;
        };
        self.counted.extend(expected.tiles().iter().map(|(partition, _)| *partition));
        self.stats.add_bytes_moved(gathered.bytes_moved);
        let batches = tree.host.compute(move || gathered.partial.finish(&expected)).await?;
        let batches = futures::stream::iter(batches.into_iter().map(Ok));
        Ok(Box::pin(RecordBatchStreamAdapter::new(plan.output.clone(), batches)))
    }

    async fn react(&mut self, unreached: Vec<(PartitionId, Error)>) -> Result<()> {
        let (partition, why) = &unreached[0];
        let error = Error::unavailable(format!("partition {partition} is out of reach ({why})"));
        match self.on_unreachable {
            OnUnreachable::Refuse => return Err(error),
            OnUnreachable::Partial => self.left_out.extend(unreached.iter().map(|(at, _)| *at)),
            OnUnreachable::Wait => {
                self.waiting_for = Some(error);
                tokio::time::sleep(RETRY).await;
            }
        }
        Ok(())
    }

    /// What the answer lacks, unless the session has already been shown some of it.
    pub fn missing(&self, session: &Session) -> Result<Vec<Missing>> {
        let ledger = &self.gateway.ledger;
        let mut missing = Vec::new();
        for table in self.tables.iter().filter(|_| !self.left_out.is_empty()) {
            let shards = ledger.shards(*table, self.snapshot)?.into_iter();
            for shard in shards.filter(|shard| self.left_out.contains(&shard.partition)) {
                let partition = shard.partition;
                let seen = Span::through(session.covered(partition));
                if !ledger.entries(Shard { table: *table, partition }, seen, 1)?.is_empty() {
                    let message = format!(
                        "partition {partition} is out of reach, and this session has seen its \
                         batches; ask without a session to accept an answer that lacks them"
                    );
                    return Err(Error::new(Code::WouldGoBackwards, message));
                }
                missing.push(Missing {
                    table: self.catalog.tables[table].clone(),
                    partition,
                    after: Snapshot::EMPTY,
                    batches: shard.batches,
                    rows: shard.rows,
                    extent: shard.extent,
                });
            }
        }
        Ok(missing)
    }
}
