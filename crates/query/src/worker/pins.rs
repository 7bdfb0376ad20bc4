//! The rows that a worker keeps for the queries which outlast a step of their retention.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tallyfold_model::{Code, Error, Result, RetentionWatermark, Shard, Snapshot};
use tallyfold_store::ShardReader;
use tokio::time::Instant;

use super::Worker;
use crate::{
    log::Serial,
    messages::{Keep, LEASE, Origin, Piece, PinShard, Task, Ticket},
};

/// Each keeps all the files of a shard open.
const MOST_PINS: usize = 64;

/// A query, and the terms by which its calls name a shard's rows: the snapshot, the batches and the watermark.
type Key = ((Origin, Serial), Shard, Snapshot, u64, RetentionWatermark);

struct Leased {
    reader: ShardReader,
    ticket: Ticket,
    renewed: Instant,
}

#[derive(Default)]
pub struct PinnedReaders(Mutex<BTreeMap<Key, Leased>>);

impl PinnedReaders {
    /// Also lets go of the files whose rows are being erased.
    pub fn forget_idle(&self) {
        self.0
            .lock()
            .retain(|_, it| it.renewed.elapsed() < LEASE && it.reader.check_unerased().is_ok());
    }

    pub fn keep(&self, Keep { ticket, is_wanted }: Keep) {
        let mut readers = self.0.lock();
        readers.retain(|_, it| is_wanted || it.ticket != ticket);
        readers
            .values_mut()
            .filter(|it| it.ticket == ticket)
            .for_each(|it| it.renewed = Instant::now());
    }
}

impl Worker {
    pub(super) async fn pin_shard(&self, request: PinShard) -> Result<()> {
        let PinShard { ticket, query, shard, through, batches, watermark } = request;
        if self.pins.0.lock().len() >= MOST_PINS {
            let message = format!("{} keeps the expiring rows of too many queries", self.net.me());
            return Err(Error::new(Code::Overloaded, message));
        }
        let reader = self.reader((watermark, Snapshot::EMPTY), shard, through, batches).await?;
        let reader = self.tree.host.io(move || reader.pinned()).await?;
        let leased = Leased { reader, ticket, renewed: Instant::now() };
        self.pins.0.lock().insert((query, shard, through, batches, watermark.get()), leased);
        Ok(())
    }

    /// The reader of a piece's rows, which its query may have pinned.
    pub(super) async fn reader_of(&self, task: &Task, piece: &Piece) -> Result<ShardReader> {
        let shard = Shard { table: task.table, partition: piece.partition };
        let (through, batches) = (piece.span.through, piece.batches);
        let key = ((task.origin, task.serial), shard, through, batches, task.watermark.get());
        let pinned = self.pins.0.lock().get(&key).map(|it| it.reader.clone());
        // An asker that knows of an erasure may be looking for survivors, and a pin still has the erased rows.
        match pinned.filter(|it| task.erased == Snapshot::EMPTY && it.check_unerased().is_ok()) {
            Some(reader) => Ok(reader),
            None => self.reader((task.watermark, task.erased), shard, through, batches).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tallyfold_host::{Host, MemoryMachine};
    use tallyfold_ledger::{Config, Follower};
    use tallyfold_model::{Member, NodeId, PartitionId, Roles, Span, Table, TableId, TableSpec};
    use tallyfold_net::MemoryNetwork;
    use tallyfold_store::{Store, StoreConfig};

    use super::*;
    use crate::{
        Memory, QueryConfig,
        messages::{Privacy, RowWatermark, Wording},
    };

    async fn worker_of(shard: Shard, span: Span) -> Arc<Worker> {
        let roles = Roles { ledger: false, gateway: false, worker: true };
        let me =
            Member { id: NodeId(0), site: "s".into(), peer: "n:1".into(), roles, retiring: false };
        let host = Host::new(MemoryMachine::new(0));
        let net = MemoryNetwork::new(0).attach(&me, host.clone());
        let follower =
            Follower::start(Config::new(me, Vec::new()), host.clone(), net.clone()).await.unwrap();
        let store = Store::open(host.clone(), StoreConfig::default()).await.unwrap();
        let table = Table::new(shard.table, Snapshot::EMPTY, TableSpec::plain("t", Vec::new()));
        store.verify_by(Box::new(move |_| Some(table.clone().into())));
        store.follow(shard, span, &[]).unwrap();
        let config = QueryConfig::default();
        let memory = Memory::new(&config);
        Worker::start(host, net, store, follower, Arc::default(), config, memory)
    }

    #[tokio::test(start_paused = true)]
    async fn no_pin_serves_a_call_that_knows_of_an_erasure_before_the_worker_does() {
        let (table, partition, through) = (TableId(1), PartitionId(0), Snapshot(1));
        let (shard, span) = (Shard { table, partition }, Span::through(through));
        let worker = worker_of(shard, span).await;
        let task = Task {
            origin: Origin { gateway: NodeId(0), incarnation: [0; 8] },
            serial: [0; 3],
            may_cache: false,
            table,
            watermark: RowWatermark::default(),
            erased: Snapshot::EMPTY,
            fragment: Wording::Spelled(Default::default()),
            privacy: Privacy::Alone,
            extensions: Vec::new(),
        };
        let (query, watermark) = ((task.origin, task.serial), task.watermark);
        let pin = PinShard { ticket: [0; 8], query, shard, through, batches: 0, watermark };
        worker.pin_shard(pin).await.unwrap();
        let piece = Piece {
            partition,
            span,
            batches: 0,
            listings: Vec::new(),
            wants_memo: false,
            new_strays: Vec::new(),
        };
        assert!(worker.reader_of(&task, &piece).await.unwrap().is_pinned());
        let task = Task { erased: Snapshot(2), ..task };
        assert!(!worker.reader_of(&task, &piece).await.is_ok_and(|it| it.is_pinned()));
    }
}
