//! A copy is a batch's rows, encoded once by the node that takes it. These are the ways in which one travels.

use std::{sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tallyfold_codec::{BatchRows, Reader, Writer};
use tallyfold_host::Host;
use tallyfold_ledger::TakeInventory;
use tallyfold_model::{
    Attempt, Digest, Error, Layout, NodeId, Partition, Result, Shard, Snapshot, Span, Table,
    TableSpec,
};
use tallyfold_net::{Linger, Method, Net, Purpose, Request};
use tallyfold_store::{BatchCopy, Erasure, Wanted};
use tokio::time::Instant;

use crate::{
    controller::survey::Probe,
    dictionaries::{DictionaryGeneration, Expiry, ProducerHash, StreamId},
    permits::Permit,
    positions::Placed,
};

/// The copy of some rows.
pub fn encode(rows: &RecordBatch) -> Result<Bytes> {
    encode_with(Writer::new(), rows)
}

/// The same by an empty writer, which says how hard to try.
pub fn encode_with(mut writer: Writer, rows: &RecordBatch) -> Result<Bytes> {
    writer.rows(rows)?;
    Ok(writer.into_bytes().into())
}

/// The rows of a copy, with NULL in the columns that it lacks: see [`Table::stored_form`].
pub fn read(table: &TableSpec, mut copy: Reader) -> Result<RecordBatch> {
    let schema = table.arrow_schema();
    let width = copy.clone().column_count()?;
    let stored = schema.project(&Vec::from_iter(0..width.min(table.columns.len())));
    let stored = copy.rows(&stored.expect("the columns are the table's").into(), None)?;
    copy.finish()?;
    table.padded(&stored)
}

/// Fails unless a copy has the rows that `digest` names.
pub fn verify(table: &Table, copy: &[u8], digest: Digest) -> Result<()> {
    let is_right = digest.is_verified_by(digest_of(table, copy)?);
    is_right
        .then_some(())
        .ok_or_else(|| Error::corrupt("a copy does not hold the rows that its digest names"))
}

/// The digest of a copy's rows in their [stored form](Table::stored_form).
pub fn digest_of(table: &Table, copy: &[u8]) -> Result<Digest> {
    BatchRows::of(copy).digest(&table.spec.arrow_schema(), table.original_width())
}

/// Panics for a table named `cursed`, since no input is known that makes the coding of deltas panic.
#[cfg(test)]
pub fn plant_bug(table: &Table) {
    assert_ne!(table.spec.name, "cursed", "a planted bug");
}

/// A table of one column, for tests.
#[cfg(test)]
pub fn table_of_integers(name: &str) -> Arc<Table> {
    use tallyfold_model::{Column, ColumnType, TableId};
    let column = Column { name: "v".into(), column_type: ColumnType::BigInt, nullable: false };
    Table::new(TableId(0), Snapshot::EMPTY, TableSpec::plain(name, vec![column])).into()
}

/// Half of a digest, which is ample to catch a delta that was decoded in the wrong state. The
/// replica stores the copy under the digest that it has worked out itself, and counts it only if all
/// of that is the ledger's.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DigestPrefix([u8; 8]);

impl DigestPrefix {
    pub fn of(digest: Digest) -> Self {
        Self(std::array::from_fn(|at| digest.0[at]))
    }
}

/// Asks a replica to keep a new copy.
#[derive(Clone, Serialize, Deserialize)]
pub struct Keep {
    pub shard: Shard,
    pub attempt: Attempt,
    /// A snapshot in which the table exists and the receiver is a replica.
    pub since: Snapshot,
    pub form: Form,
    /// Whether the other replicas make a quorum, so that word of success can wait for a lift.
    pub is_spare: bool,
    /// Until when it may wait at its sender, for others to share its packet and its sync.
    #[serde(skip)]
    pub leaves: Option<Instant>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Form {
    /// The bytes to store.
    Whole { digest: Digest, copy: Bytes },
    /// A delta in a coding that this release lacks. The replica asks for the copy whole.
    DeltaOfVersion11(DeltaMessage),
    /// The bytes to store, from a transaction that has changed the table and not yet committed.
    Uncommitted { table: Arc<Table>, digest: Digest, copy: Bytes },
    /// The replica stores it whole, so that every stored copy stands alone. It needs version 12.
    Delta {
        message: DeltaMessage,
        /// Whether the receiver has yet to answer the stream's first delta, which this one may overtake.
        may_overtake_opening: bool,
    },
}

/// One delta of a [stream](crate::dictionaries).
#[derive(Clone, Serialize, Deserialize)]
pub struct DeltaMessage {
    pub stream: StreamId,
    /// How many deltas the stream has had before.
    pub seq: u64,
    pub extras: Option<Arc<DeltaExtras>>,
    pub check: DigestPrefix,
    pub coded: Bytes,
}

/// What few deltas need.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct DeltaExtras {
    /// For a stream's first delta: its dictionary, by its generation and its labels.
    pub opening: Option<(DictionaryGeneration, u64)>,
    /// Whether it is the only delta of its stream, for a replica that has dropped out of the usual one.
    pub is_alone: bool,
    /// The stream whose predictions it takes over, with how many deltas that must have had.
    pub donor: Option<(StreamId, u64)>,
    pub page: Option<NewPage>,
}

/// The series that a batch is the first to bring.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct NewPage {
    pub producer: ProducerHash,
    pub expiry: Expiry,
    pub series: Bytes,
}

impl Form {
    pub fn bytes(&self) -> &Bytes {
        let (Self::Whole { copy: bytes, .. }
        | Self::DeltaOfVersion11(DeltaMessage { coded: bytes, .. })
        | Self::Delta { message: DeltaMessage { coded: bytes, .. }, .. }
        | Self::Uncommitted { copy: bytes, .. }) = self;
        bytes
    }
}

#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub enum Kept {
    Durable,
    /// It is durable, and the replica has no memory for more series.
    Crowded,
    /// Nothing was stored, as the delta has series that the replica lacks. It wants these pages.
    Lacking(Vec<u64>),
    /// Nothing was stored, and the replica can decode no later delta of this stream either.
    OutOfStream(DictionaryGeneration),
}

impl Keep {
    /// A replica that takes batches itself will most likely send something within this time.
    pub const SPARE_LINGER: Duration = Duration::from_secs(1);
}

impl Request for Keep {
    type Reply = Kept;
    const METHOD: Method = Method { id: 32, purpose: Purpose::Copy, cancellable: false };

    fn linger(&self) -> Linger {
        let reply = if self.is_spare { Self::SPARE_LINGER } else { Duration::ZERO };
        Linger { reply, ..Linger::until(self.leaves) }
    }

    fn is_pressing(kept: &Kept) -> bool {
        *kept != Kept::Durable
    }
}

/// Gives a replica the pages that it has asked for.
#[derive(Serialize, Deserialize)]
pub struct TakePages {
    pub shard: Shard,
    /// Their dictionary, by its generation and its labels.
    pub dictionary: (DictionaryGeneration, u64),
    pub expiry: Expiry,
    pub pages: Vec<Bytes>,
}

impl Request for TakePages {
    type Reply = ();
    const METHOD: Method = Method { id: 200, purpose: Purpose::Copy, cancellable: false };
}

/// Asks for stored copies.
#[derive(Serialize, Deserialize)]
pub struct Fetch {
    pub shard: Shard,
    pub wanted: Vec<Wanted>,
    /// The asker's. A holder gives only the batches [for which](Erasure::for_batch) it suits it.
    pub erasure: Erasure,
}

/// An item for each of the first so many batches, at least one and as many as fit a page: its copy,
/// or `None` if the holder has no good one.
pub type Fetched = Vec<Option<BatchCopy>>;

/// The rows of a committed batch, if a copy from a holder that suits an erasure matches its digest.
pub fn verified_rows(
    table: &Table,
    batch: &Wanted,
    copy: &BatchCopy,
    erasure: Erasure,
) -> Result<Placed> {
    let rows = read(&table.spec, Reader::new(&copy.bytes))?;
    let is_expected = copy.trimmed.is_none() || erasure.may_have_trimmed(batch.snapshot);
    match is_expected && copy.is_verified_by(table, batch.digest, &rows) {
        true => Ok(Placed { positions: copy.positions(rows.num_rows())?, rows }),
        false => Err(Error::corrupt("a copy does not hold the rows that its digest names")),
    }
}

impl Fetch {
    /// A reply ends with the copy that takes it past this size.
    pub const PAGE_BYTES: usize = 4 << 20;
    /// A lost call should cost little, and the largest batch on a slow link must get through. So
    /// the first timeout is short, and each one that passes makes the next longer.
    pub const TIMEOUTS: [Duration; 3] =
        [Duration::from_secs(2), Duration::from_secs(8), Duration::from_secs(60)];

    pub async fn ask(&self, net: &Net, holder: NodeId, timeout: Duration) -> Result<Fetched> {
        match ask_holder(net, holder, self, timeout).await? {
            page if page.is_empty() => Err(Error::corrupt(format!("{holder} sent no page"))),
            page => Ok(page),
        }
    }

    /// The rows of the first batch, from the first holder whose copy matches its digest.
    pub async fn rows(
        &self,
        host: &Host,
        net: &Net,
        layout: &Layout,
        table: &Arc<Table>,
        permit: &mut Permit<'_>,
    ) -> Option<Placed> {
        let batch = *self.wanted.first()?;
        let erasure = self.erasure;
        for timeout in Self::TIMEOUTS {
            for holder in holders(net, layout, self.shard) {
                permit.give_back();
                let share = tokio::select! {
                    biased;
                    share = permit.take(holder) => share,
                    () = until(|| net.is_suspect(holder)) => continue,
                    () = tokio::time::sleep(timeout) => continue,
                };
                let reply = self.ask(net, holder, timeout).await;
                drop(share);
                let Some(copy) = reply.ok().and_then(|mut copies| copies.pop()?) else { continue };
                let table = table.clone();
                if let Ok(rows) =
                    host.compute(move || verified_rows(&table, &batch, &copy, erasure)).await
                {
                    return Some(rows);
                }
            }
        }
        None
    }
}

impl Request for Fetch {
    type Reply = Fetched;
    const METHOD: Method = Method { id: 33, purpose: Purpose::Repair, cancellable: true };
}

/// Those of some uncommitted copies that too few of the `asked` replicas are seen to have for a write quorum.
pub async fn short_of_a_quorum(
    net: &Net,
    shard: Shard,
    partition: &Partition,
    asked: &[NodeId],
    mut attempts: Vec<Attempt>,
) -> Vec<Attempt> {
    /// A replica that takes longer to say which copies it has is taken to have none.
    const TIMEOUT: Duration = Duration::from_secs(2);
    let request = TakeInventory(shard, Span::through(Snapshot::EMPTY), false);
    let ask = |&replica| net.call(replica, &request, TIMEOUT);
    let mut replies = FuturesUnordered::from_iter(asked.iter().map(ask));
    let mut inventories = Vec::new();
    while !attempts.is_empty()
        && let Some(reply) = replies.next().await
    {
        inventories.extend(reply.map(|inventory| inventory.attempts));
        attempts.retain(|attempt| {
            inventories.iter().filter(|it| it.contains(attempt)).count() < partition.write_quorum()
        });
    }
    attempts
}

/// Calls a holder, and gives up early if it has fallen silent.
pub async fn ask_holder<R: Request + Sync>(
    net: &Net,
    holder: NodeId,
    request: &R,
    timeout: Duration,
) -> Result<R::Reply> {
    // The last timeout has made even a holder that is only slow suspect. Any answer clears it.
    let clear_its_name = async {
        if net.is_suspect(holder) {
            let _ = net.call(holder, &Probe(Vec::new()), timeout).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        reply = net.call(holder, request, timeout) => reply,
        () = until(|| net.is_suspect(holder)) => {
            Err(Error::unavailable(format!("{holder} does not answer")))
        }
        never = clear_its_name => never,
    }
}

/// Returns once a suspicion holds, but leaves a node that was suspect before the time to answer.
pub async fn until(suspicion: impl Fn() -> bool) {
    tokio::time::sleep(Duration::from_millis(400)).await;
    while !suspicion() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Who may have a shard's copies, best first: those who answer, and of them those in our site.
pub fn holders(net: &Net, layout: &Layout, shard: Shard) -> Vec<NodeId> {
    let partition = layout.partitions.get(&shard.partition);
    let mut holders: Vec<_> = partition.into_iter().flat_map(|it| it.holders()).collect();
    let is_far = |node| layout.site(node) != layout.site(net.me());
    holders.sort_by_cached_key(|&node| (net.is_suspect(node), is_far(node)));
    holders
}
