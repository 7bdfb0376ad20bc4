//! A value that goes wrong on one replica under a good checksum goes no further, whether its batch
//! is whole or an erasure has trimmed it.

use std::{sync::Arc, time::Duration};

use arrow::{
    array::{AsArray, Int64Array},
    datatypes::Int64Type,
};
use tallyfold_codec::Writer;
use tallyfold_host::{Disk, Host, MemoryMachine};
use tallyfold_ingest::CopyDecoder;
use tallyfold_ledger::{ErasureStep, Step};
use tallyfold_model::{KeySet, NodeId, Placement, Predicate, Shard, Span, TableSpec, ZoneMap};
use tallyfold_net::Purpose;
use tallyfold_store::{BatchCopy, Scan, Store, Wanted};

use crate::cluster::*;

const WORKERS: [u32; 3] = [3, 4, 5];
/// CRC-32C's own polynomial, so adding it to any five bytes changes no checksum.
const UNSEEN: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];

/// A cluster in which an erasure has taken the negative values out of some batches of one shard.
struct Erased {
    cluster: Cluster,
    shard: Shard,
    /// The first batch, and its copy after the erasure.
    batch: Wanted,
    right: BatchCopy,
}

impl Erased {
    async fn of(batches: &[Vec<i64>]) -> Self {
        let cluster = Cluster::of(3).await;
        let ledger = cluster.ledger(0);
        replace_table(ledger, TableSpec { placement: Placement::Packed, ..table_of("v") }).await;
        for (seq, values) in (0..).zip(batches) {
            let rows = String::from_iter(values.iter().map(|value| format!("\n{value}")));
            cluster.save_csv(0, seq, &format!("v{rows}")).await.unwrap();
        }
        let id = ledger.catalog().table("t").unwrap().id;
        let (partition, entry) = ledger.find(id, &batch(0)).await.unwrap().unwrap();
        let (shard, batch) = (Shard { table: id, partition }, Wanted::from(&entry));

        let predicate = Some(Predicate::new(Vec::new(), ZoneMap::EVERYTHING));
        ledger.transact(Step::Delete { id, name: "t".into(), predicate }.into()).await.unwrap();
        let removals = ledger.removals(id);
        let through = removals.last();
        removals.erase(ErasureStep::Schedule(0)).await.unwrap();
        removals.erase(ErasureStep::Begin(through)).await.unwrap();
        seconds(5).await;
        assert!(WORKERS.iter().all(|&it| cluster.store(it).erasure(shard).clean == through));
        // The ledger forgets the predicate, so no worker can erase by it again.
        let layout = ledger.layout().version;
        removals.erase(ErasureStep::Finish { through, layout }).await.unwrap();
        let right = cluster.store(5).read(shard, vec![batch], 0).await.remove(0).unwrap();
        Self { cluster, shard, batch, right }
    }

    async fn held(&self, worker: u32) -> Option<BatchCopy> {
        self.cluster.store(worker).read(self.shard, vec![self.batch], 0).await.remove(0)
    }

    /// The values with which a worker answers, unless it refuses to.
    async fn answered(&self, worker: u32) -> Option<Vec<i64>> {
        let through = self.cluster.ledger(0).removals(self.shard.table).erasing();
        let reader = self.cluster.store(worker).reader(self.shard, through, 1);
        let reader = tokio::time::timeout(Duration::from_secs(5), reader).await.ok()?.ok()?;
        let scan =
            Scan { span: Span::through(through), times: None, keys: KeySet::Any, columns: vec![0] };
        let mut values = Vec::new();
        for rows in reader.scan(scan, &table_of("v").arrow_schema()) {
            values.extend_from_slice(rows.ok()?.column(0).as_primitive::<Int64Type>().values());
        }
        Some(values)
    }

    async fn fetched(&self) -> Option<Vec<i64>> {
        let rows = self.cluster.fetch(0, 0).await.ok()?;
        Some(rows.column(0).as_primitive::<Int64Type>().values().to_vec())
    }

    fn cut_off(&self, worker: u32) {
        for peer in WORKERS.into_iter().filter(|&peer| peer != worker) {
            self.cluster.wires.cut(NodeId(worker), NodeId(peer));
        }
    }

    async fn wipe(&mut self, worker: u32) {
        self.cluster.kill(worker);
        self.cluster.start(worker, MemoryMachine::new(u64::from(worker) * 11)).await;
        seconds(10).await;
    }

    /// Gives a worker an empty disk, cuts it off from the others, and puts this copy into its log.
    async fn refill(&mut self, worker: u32, copy: BatchCopy) {
        self.cut_off(worker);
        self.wipe(worker).await;
        let store = self.cluster.store(worker);
        let digest = store.erasure(self.shard).digest_of(&self.batch);
        store.put_copy(self.shard, self.batch.attempt, digest, copy).await.unwrap();
    }

    /// Changes a value in the middle of a running worker's largest file of one kind.
    async fn spoil(&self, worker: u32, suffix: &str) {
        let machine = self.cluster.machine(worker);
        let files = machine.image().files.into_iter().filter(|(path, _)| path.ends_with(suffix));
        let (path, file) = files.max_by_key(|(_, file)| file.len()).unwrap();
        let at = file.len() / 2;
        let changed = Vec::from_iter(file[at..].iter().zip(UNSEEN).map(|(byte, flip)| byte ^ flip));
        let file = machine.open(&path).unwrap();
        file.write_at(at as u64, &changed).and_then(|()| file.sync()).unwrap();
        assert!(self.held(worker).await.is_some_and(|copy| copy != self.right));
    }

    /// Checks that every worker gets the right copy once they all reach each other.
    async fn assert_heals(&self) {
        self.cluster.wires.heal();
        seconds(70).await;
        self.cluster.heal().await;
        for worker in WORKERS {
            assert!(self.held(worker).await.as_ref() == Some(&self.right), "on worker {worker}");
        }
    }

    fn corrections(&self) -> usize {
        self.cluster
            .ledger(0)
            .catalog()
            .table("t")
            .unwrap()
            .losses
            .iter()
            .filter(|it| it.is_correction())
            .count()
    }
}

/// Values that do not compress, so that a changed copy still decodes.
fn noise() -> Vec<i64> {
    (0..1000u64).map(|it| (it.pow(5).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1) as i64).collect()
}

/// A batch that the erasure leaves whole, and one that it trims to the same rows.
fn whole_and_trimmed() -> [Vec<i64>; 2] {
    [noise(), [noise(), vec![-1]].concat()]
}

#[tokio::test(start_paused = true)]
async fn a_wrong_value_is_neither_fetched_nor_shipped_although_no_other_holder_is_within_reach() {
    for saved in whole_and_trimmed() {
        let mut erased = Erased::of(&[saved]).await;
        erased.spoil(3, ".segment").await;
        assert_eq!(erased.fetched().await, Some(noise()));

        erased.cluster.wires.isolate(NodeId(5));
        erased.wipe(4).await;
        assert!(erased.held(4).await.is_none());
        assert_eq!(erased.fetched().await, None);
        erased.assert_heals().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_replica_that_has_a_wrong_value_finds_it_alone_and_takes_the_right_one() {
    for saved in whole_and_trimmed() {
        let erased = Erased::of(&[saved]).await;
        erased.cut_off(3);
        erased.spoil(3, ".segment").await;
        seconds(35).await;
        assert_eq!(erased.cluster.store(3).lacking(erased.shard, None, 9), [erased.batch]);
        erased.assert_heals().await;
        assert!(erased.corrections() > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn one_right_copy_prevails_over_two_that_are_wrong_alike() {
    for saved in whole_and_trimmed() {
        let erased = Erased::of(&[saved]).await;
        erased.spoil(3, ".segment").await;
        erased.spoil(4, ".segment").await;
        assert!(erased.held(3).await == erased.held(4).await);
        assert_eq!(erased.fetched().await, Some(noise()));
        erased.assert_heals().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_copy_is_fetched_again_if_it_changes_in_the_log() {
    let [_, saved] = whole_and_trimmed();
    let mut erased = Erased::of(&[saved]).await;
    erased.refill(3, erased.right.clone()).await;
    erased.spoil(3, ".log").await;
    assert_eq!(erased.answered(3).await, None);
    erased.assert_heals().await;
}

/// What a fault might make of the rows 0 and 1 that remain of 0, 1, -1 and -2.
const WRONG_REMAINS: [&[i64]; 4] = [&[7, 1], &[0, 1, -1], &[0], &[]];

/// Those rows, with the agreed digest and without any.
fn wrong_copies(right: &BatchCopy) -> Vec<BatchCopy> {
    let copies = WRONG_REMAINS.into_iter().flat_map(|values| {
        let mut out = Writer::new();
        out.columns(values.len(), &[Arc::new(Int64Array::from(values.to_vec()))]).unwrap();
        let bytes = out.into_bytes();
        [right.trimmed.clone(), None]
            .map(|trimmed| BatchCopy { bytes: bytes.clone().into(), trimmed })
    });
    copies.collect()
}

#[tokio::test(start_paused = true)]
async fn a_copy_with_other_rows_or_more_or_fewer_is_not_answered_while_the_other_holders_are_away()
{
    let mut erased = Erased::of(&[vec![0, 1, -1, -2]]).await;
    // It stays in the log, or is due for a flush at once.
    for segment_batches in [8, 1] {
        erased.cluster.store_config.segment_batches = segment_batches;
        for wrong in wrong_copies(&erased.right) {
            erased.refill(3, wrong).await;
            seconds(3).await;
            assert_eq!(erased.answered(3).await, None);
            assert_eq!(erased.answered(4).await, Some(vec![0, 1]));
            erased.assert_heals().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn such_a_copy_is_not_taken_back_from_a_quarantined_store() {
    let mut erased = Erased::of(&[vec![0, 1, -1, -2]]).await;
    for wrong in wrong_copies(&erased.right) {
        erased.refill(3, wrong).await;
        let cluster = &mut erased.cluster;
        let former = Store::open(Host::new(cluster.kill(3)), cluster.store_config.clone()).await;
        cluster.former_stores.push(former.unwrap());
        cluster.start(3, MemoryMachine::new(333)).await;
        seconds(20).await;
        assert_eq!(erased.held(3).await, None);
        erased.assert_heals().await;
    }
    assert_eq!(erased.corrections(), 0);
}

#[tokio::test(start_paused = true)]
async fn one_holder_of_a_trimmed_batch_answers_alone_and_fills_the_others() {
    let mut erased = Erased::of(&[vec![0, -1]]).await;
    erased.refill(3, erased.right.clone()).await;
    assert_eq!(erased.answered(3).await, Some(vec![0]));
    erased.cut_off(4);
    erased.wipe(4).await;
    erased.wipe(5).await;
    erased.assert_heals().await;
    assert_eq!((erased.answered(4).await, erased.corrections()), (Some(vec![0]), 0));
}

#[tokio::test(start_paused = true)]
async fn replicas_agree_on_many_trimmed_batches_in_fewer_bytes_than_their_digests_take() {
    let Erased { cluster, .. } = Erased::of(&vec![vec![0, -1]; 1000]).await;
    let agreed_bytes = cluster.sent_bytes(Purpose::Repair);
    assert!((1..4000).contains(&agreed_bytes), "{agreed_bytes} bytes");
    seconds(140).await;
    assert_eq!(cluster.sent_bytes(Purpose::Repair), agreed_bytes);
}

/// A backup reads one holder's own disk through this decoder, and turns to the next holder if it fails.
#[tokio::test(start_paused = true)]
async fn a_backup_takes_a_trimmed_copy_only_if_it_has_the_agreed_digest() {
    let Erased { cluster, shard, right, .. } = Erased::of(&[vec![0, 1, -1, -2]]).await;
    let ledger = cluster.ledger(0);
    let (_, entry) = ledger.find(shard.table, &batch(0)).await.unwrap().unwrap();
    let table = ledger.catalog().table("t").unwrap().clone();
    let removals = ledger.removals(shard.table).state().unwrap();
    let decoder = CopyDecoder::new(table, removals, ledger.applied(), &negatives());
    assert_eq!(decoder.rows(&entry, &right).unwrap().rows.num_rows(), 2);
    assert!(wrong_copies(&right).iter().all(|wrong| decoder.rows(&entry, wrong).is_err()));
}
