//! A worker's share of a run: it puts its batches together from their pieces, and copies them to their replicas.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_ingest::{Intake, Standing, Ticket, ask_holder, read_copy};
use tallyfold_model::{Error, NodeId, Result, Snapshot, Table, TableId, Version, encoding::Tagged};
use tallyfold_net::{Method, Net, Purpose, Request};

use super::{
    Slice, Source,
    reader::{EncodedPiece, FetchPieces, ReadSlice, Reader},
};
use crate::{
    Batch, BatchRecord,
    merge::{Piece, assemble},
};

const BATCHES_AT_ONCE: usize = 64;

/// Asks a worker to copy some batches of a run. It must not be repeated with the same tickets.
#[derive(Serialize, Deserialize)]
pub struct StageBatches {
    pub source: Source,
    pub table: TableId,
    /// Given if the worker may not have heard of all that the ledger had by this snapshot, and must.
    pub since: Option<Snapshot>,
    pub tickets: Vec<Ticket>,
    pub slices: Vec<WantedSlice>,
    pub wants_all_records: bool,
}

/// A slice that has some of their pieces.
#[derive(Serialize, Deserialize)]
pub struct WantedSlice {
    pub slice: Slice,
    pub reader: NodeId,
    /// For each piece, its place in the slice and that of its batch among the tickets.
    pub pieces: Vec<(usize, usize)>,
}

/// What has become of one batch.
#[derive(Serialize, Deserialize)]
pub struct StagedBatch {
    pub standing: Standing,
    pub rows: usize,
    /// See [`Batch::last_time`].
    pub last_time: Option<i64>,
    /// Given if it has lost rows, or all are wanted.
    pub record: Option<Tagged<BatchRecord>>,
}

impl Request for StageBatches {
    type Reply = Vec<StagedBatch>;
    const METHOD: Method = Method { id: 101, purpose: Purpose::Repair, cancellable: true };
    const SINCE: Version = Version::V12;
}

/// Reads slices and copies batches for the gateways.
pub struct RestoreWorker {
    host: Host,
    net: Net,
    intake: Intake,
    reader: Arc<Reader>,
}

impl RestoreWorker {
    /// Serves until the host stops.
    pub fn start(host: Host, net: &Net, intake: Intake) {
        let reader = Reader::new(host.clone());
        net.serve_with(
            reader.clone(),
            |it, _, slice: ReadSlice| async move { it.read(slice).await },
        );
        net.serve_with(reader.clone(), |it, _, wanted: FetchPieces| async move {
            it.fetch(&wanted).await
        });
        let worker = Arc::new(Self { host, net: net.clone(), intake, reader });
        net.serve_with(
            worker,
            |it, _, task: StageBatches| async move { it.stage(task.into()).await },
        );
    }

    async fn stage(&self, task: Arc<StageBatches>) -> Result<Vec<StagedBatch>> {
        let fetches = Vec::from_iter(task.slices.iter().map(|it| self.fetch(&task.source, it)));
        let table = self.intake.restored_table(task.table, task.since);
        let (table, fetched) = futures::try_join!(table, try_join_all(fetches))?;
        let mut batches = vec![Vec::new(); task.tickets.len()];
        for (wanted, pieces) in task.slices.iter().zip(fetched) {
            for (&(_, batch), piece) in wanted.pieces.iter().zip(pieces) {
                batches.get_mut(batch).ok_or_else(Error::met_a_bug)?.push(piece);
            }
        }
        let stage = |(pieces, ticket)| self.stage_batch(&task, &table, pieces, ticket);
        let staging = Vec::from_iter(batches.into_iter().zip(&task.tickets).map(stage));
        stream::iter(staging).buffered(BATCHES_AT_ONCE).try_collect().await
    }

    async fn fetch(&self, source: &Source, wanted: &WantedSlice) -> Result<Vec<EncodedPiece>> {
        let places = wanted.pieces.iter().map(|&(place, _)| place).collect();
        let request = FetchPieces { source: source.clone(), slice: wanted.slice.clone(), places };
        let pieces =
            ask_holder(&self.net, wanted.reader, &request, source.location.part_timeout()).await;
        let pieces = match pieces {
            // The reader may be cut off from this node alone.
            Err(error) if error.code.is_retryable() => {
                self.reader.fetch(&request).await.or(Err(error))?
            }
            pieces => pieces?,
        };
        Some(pieces).filter(|it| it.len() == wanted.pieces.len()).ok_or_else(Error::met_a_bug)
    }

    async fn stage_batch(
        &self,
        task: &Arc<StageBatches>,
        table: &Arc<Table>,
        pieces: Vec<EncodedPiece>,
        ticket: &Ticket,
    ) -> Result<StagedBatch> {
        let own = task.clone();
        let assembling = move || {
            let Source { table, first_width, .. } = &own.source;
            let decode = |(Tagged(record), rows): EncodedPiece| {
                Piece::new(record, read_copy(table, tallyfold_codec::Reader::new(&rows))?)
            };
            let (record, rows) =
                assemble(table, &pieces.into_iter().map(decode).collect::<Result<Vec<_>>>()?)?;
            Batch::new(record, rows, table, *first_width)
        };
        let batch = self.host.bulk(assembling).await?;
        let standing = self.intake.stage_restored(table, &batch.keyed(), ticket).await?;
        let Batch { record, last_time, .. } = batch;
        let is_wanted = task.wants_all_records || record.original.is_some();
        Ok(StagedBatch {
            standing,
            rows: record.rows,
            last_time,
            record: is_wanted.then_some(Tagged(record)),
        })
    }
}
