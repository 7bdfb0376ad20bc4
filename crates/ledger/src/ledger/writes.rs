//! Commits and transactions, and the homes, offsets and writers that they go by.

use tallyfold_model::{
    Attempt, Catalog, Code, Error, NodeId, PartitionId, RESTORING, Result, Snapshot, TableId,
    TableSpec, WriterId,
};

use super::Ledger;
use crate::{
    Advance, Clause, Commit, Offsets, Outcome, Parts, Staged, Step, Transaction,
    rules::{Change, Command, Done, HomeRequest, Placed, Stream, taken, unexpected},
    time,
};

/// A producer's name is part of a key in the index, which takes only so much. The intake holds new
/// batches to less, but a look-up may come with any name.
const LONGEST_PRODUCER_BYTES: usize = 1024;

impl Ledger {
    /// Where a batch should go, if there is any partition. Only a producer's first batch with a
    /// `cluster_by` value may have to ask the leader.
    pub async fn home(&self, table: TableId, request: HomeRequest) -> Result<Option<Placed>> {
        if let Some(home) = self.known_home(table, request) {
            return Ok(Some(home));
        }
        match self.command(Command::Claim(table, request)).await? {
            Done::Home(home) => Ok(home),
            other => Err(unexpected(other)),
        }
    }

    /// The same, if this replica can tell.
    pub fn known_home(&self, table: TableId, request: HomeRequest) -> Option<Placed> {
        self.0.state(|state| state.homes.get(&table)?.find(&state.membership.layout, request))
    }

    /// The request that a batch's sender has most likely made, as far as its commit tells.
    pub fn home_request(&self, parts: &Parts, entry: NodeId) -> HomeRequest {
        let (batch, keys) = (parts.batch(), parts.zone_map().keys);
        let known = self.0.state(|state| {
            Some(state.homes.get(&parts.table())?.stream_of(&batch.producer, &keys))
        });
        let stream = known.unwrap_or_else(|| Stream::of(&batch.producer, &keys));
        HomeRequest::of_stream(stream, batch.seq, parts.rows(), entry)
    }

    /// Whether a batch's home may depend on [its main value](HomeRequest::mostly).
    pub fn may_be_pooled(&self, table: TableId, request: HomeRequest) -> bool {
        self.0.state(|state| state.homes.get(&table).is_some_and(|it| it.may_be_pooled(request)))
    }

    /// The partition that nearly all of a producer's batches go to, if it has one of its own.
    pub fn home_of_producer(&self, table: TableId, producer: &str) -> Option<PartitionId> {
        self.0.state(|state| state.homes.get(&table)?.of_producer(producer))
    }

    /// Asks that a batch count. `Unavailable` if its identity may be sealed in a partition that is out of reach.
    pub async fn commit(&self, commit: Commit) -> Result<Outcome> {
        self.commit_with(commit.into(), None).await
    }

    /// The same for all its parts, and with a clause. `Conflict` if that does not hold, unless the batch counts already.
    pub async fn commit_with(&self, parts: Parts, clause: Option<Clause>) -> Result<Outcome> {
        check_producer(&parts.batch().producer)?;
        if parts.iter().any(|commit| self.is_misrouted(commit)) {
            return Ok(Outcome::Misrouted(self.0.furthest()));
        }
        let committing = async {
            match (parts.beside, clause) {
                (Some(beside), _) => self.0.commit_rest(&parts, beside).await,
                (None, Some(Clause::Replaces(old))) => {
                    // Each future around this one would hold its kilobytes, and copy them.
                    Box::pin(self.removals(parts.table()).replace(parts.clone(), &old)).await
                }
                (None, clause) => self.0.commit(&parts, clause).await,
            }
        };
        let settling = async {
            match committing.await {
                verdict @ (Ok(Outcome::MayRepeatExpired(_))
                | Err(Error { code: Code::Expired, .. }))
                    if self.0.has_losses(parts.table()) =>
                {
                    Box::pin(self.settle_cut(&parts, verdict)).await
                }
                verdict => verdict,
            }
        };
        self.0.unless_resent(settling).await
    }

    /// The offsets of a table's producers.
    pub fn offsets(&self, table: TableId) -> Offsets {
        self.0.state(|state| state.offsets.0.get(&table).cloned().unwrap_or_default())
    }

    /// Moves a producer's offset. `Conflict` if it is at neither end of the move.
    pub async fn advance(&self, advance: Advance) -> Result<Snapshot> {
        check_producer(&advance.producer)?;
        match self.0.unless_resent(self.command(Command::Advance(advance))).await? {
            Done::Changed(snapshot) => Ok(snapshot),
            other => Err(unexpected(other)),
        }
    }

    /// A name for this node's attempts from now on. Fences its earlier ones.
    pub async fn open_writer(&self) -> Result<WriterId> {
        self.newest().await?;
        let node = self.0.config.me.id;
        loop {
            let seen = self.fences().writer_of(node);
            match self.once(Change::ReplaceWriter { node, seen }).await? {
                Done::Writer(writer) => return Ok(writer),
                Done::CheckAgain => continue,
                other => return Err(unexpected(other)),
            }
        }
    }

    /// Fences a writer's attempts below this one, but for some.
    pub async fn fence_around(&self, attempt: Attempt, spared: crate::Spared) -> Result<()> {
        self.command(Command::FenceAround(attempt, spared)).await.map(drop)
    }

    /// Fences all of a writer's attempts.
    pub async fn fence_writer(&self, writer: WriterId) -> Result<()> {
        self.command(Command::FenceWriter(writer)).await.map(drop)
    }

    /// Commits a transaction that has no rows: all of its steps take effect in one snapshot.
    /// `SerializationFailure`, and none does, if another transaction has made one of them invalid.
    pub async fn transact(&self, transaction: Transaction) -> Result<Snapshot> {
        self.transact_with(transaction, Staged::default()).await
    }

    /// The same with rows, which count from that same snapshot. After `InDoubt` it may yet take effect,
    /// and after any other error it never will.
    pub async fn transact_with(
        &self,
        transaction: Transaction,
        staged: Staged,
    ) -> Result<Snapshot> {
        let guards = transaction.steps().iter().filter_map(Step::guard);
        let mut steps = Vec::from_iter(guards.chain(transaction.steps().iter().cloned()));
        if steps.iter().any(Step::declares) {
            steps.extend(self.catalog_bytes().map(Step::CatalogWithin));
        }
        if self.is_held_for_backup() && steps.iter().any(Step::may_purge) {
            steps.push(Step::KeepPurged);
        }
        for step in &steps {
            if let Step::Advance { advance, .. } = step {
                check_producer(&advance.producer)?;
            }
        }
        let now_micros = match steps.iter().any(Step::needs_clock) {
            true => Some(time::anchor(&self.0).await.retention_micros),
            false => None,
        };
        // The change needs a recent basis, and a replica that is in touch has one.
        if !self.is_caught_up() {
            self.newest().await?;
        }
        loop {
            let basis = self.applied();
            for Commit { shard, batch, .. } in &staged.commits {
                if self.find(shard.table, batch).await != Ok(None) {
                    return Err(taken(batch));
                }
            }
            let change =
                Change::Transact { steps: steps.clone(), staged: staged.clone(), now_micros };
            return match self.verdict_on(change, basis).await {
                Ok(Ok(Done::Changed(snapshot))) => Ok(snapshot),
                Ok(Ok(Done::CheckAgain)) => {
                    // It may be waiting for a lock.
                    tokio::time::sleep(self.0.config.tick / 16).await;
                    continue;
                }
                Ok(Ok(other)) => Err(Error::in_doubt(unexpected(other))),
                // The rules say that only of a change that is too old for them to know.
                Ok(Err(refusal)) if refusal.code != Code::Unavailable => Err(refusal),
                Ok(Err(error)) | Err(error) => Err(Error::in_doubt(error.message)),
            };
        }
    }

    /// A restore needs more space than its tables had, for a view and for renaming each.
    fn catalog_bytes(&self) -> Option<u64> {
        let (bytes, catalog) = (self.0.config.catalog_bytes?, self.catalog());
        let is_restoring = catalog.tables.values().any(|it| it.spec.name.starts_with(RESTORING))
            || catalog.plain_views.keys().any(|name| name.starts_with(Catalog::RESTORE_MARKER));
        Some(if is_restoring { bytes + bytes / 8 } else { bytes })
    }

    /// Makes a hidden table, to which an open transaction can send the rows of one that it creates.
    pub async fn reserve_table(&self, spec: TableSpec) -> Result<TableId> {
        let now_micros = time::anchor(&self.0).await.steady_micros;
        let catalog_bytes = self.0.config.catalog_bytes.unwrap_or(u64::MAX);
        match self.once(Change::ReserveTableWithin { spec, now_micros, catalog_bytes }).await? {
            Done::Reserved(id) => Ok(id),
            other => Err(unexpected(other)),
        }
    }

    /// Has a reserved table purged in the background. Its transaction must be sure never to commit. If
    /// this fails, the table goes when its time is up.
    pub fn release_table(&self, reserved: &tallyfold_model::Table) {
        let Some(hidden) = &reserved.history.hidden else { return };
        let (node, purge) = (self.0.clone(), Command::Purge(reserved.id, hidden.purge_at_micros));
        self.0.host.spawn(async move { drop(node.submit(vec![purge]).await) });
    }
}

pub(crate) fn check_producer(producer: &str) -> Result<()> {
    if producer.len() <= LONGEST_PRODUCER_BYTES {
        return Ok(());
    }
    let message = format!("a producer's name has at most {LONGEST_PRODUCER_BYTES} bytes");
    Err(Error::new(Code::BadRequest, message))
}
