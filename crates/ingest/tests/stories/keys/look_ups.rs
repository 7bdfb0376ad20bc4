//! A worker that looks owners up waits for no feed, and acts on nothing that the ledger has forgotten.

use parking_lot::Mutex;
use tallyfold_ledger::{Claim, HandOver, KeyChange};
use tallyfold_net::Weather;
use tokio::time::{Instant, sleep};

use super::*;

const PLAIN_COMMIT: u8 = 170;
const PROBE: u8 = 55;
const LOOK_UP: u8 = 175;
const PROVISIONAL_COMMIT: u8 = 177;
const LIST_EXCEPTIONS: u8 = 187;
const MOST_TRIES: usize = 8;

impl Story {
    /// Each message takes a millisecond, so a call's request and reply are seen before the next call.
    pub(super) fn calm(self) -> Self {
        let delay = Duration::from_millis(1);
        self.cluster.wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
        self
    }

    /// The calls that a batch takes of each of those kinds, and how long it takes.
    pub(super) async fn cost(
        &self,
        worker: u32,
        batch: BatchId,
        rows: &Rows,
    ) -> ([usize; 4], Duration) {
        let seen = Arc::new(Mutex::new(Vec::new()));
        let noted = seen.clone();
        self.cluster.wires.set_meddler(move |method, body| {
            noted.lock().push(method.id);
            body
        });
        let began = Instant::now();
        self.save(worker, batch, rows).await.unwrap();
        let calls = |id| seen.lock().iter().filter(|&&it| it == id).count() / 2;
        ([LOOK_UP, PROBE, PROVISIONAL_COMMIT, PLAIN_COMMIT].map(calls), began.elapsed())
    }

    pub(super) async fn hand_over(&self, meter: i64, to: PartitionId, lead_micros: i64) {
        let keys = RowKeys::of(&self.table(), &self.arrow(&readings([meter], 0))).unwrap();
        let keys = HandOver { keys: keys.fingerprints, to, within: i64::MAX };
        self.cluster
            .ledger(0)
            .hand_over(self.table().id, keys, lead_micros)
            .await
            .unwrap()
            .unwrap();
    }

    /// A worker that holds none of the partitions of the producers `a` and `b`.
    fn stranger(&self) -> u32 {
        self.cluster.replicas(self.owner(20, 0).0)[0]
    }

    /// Has a worker freeze when it is about to get the nth reply of a kind.
    fn freeze_at_reply(&self, worker: u32, id: u8, nth: usize) -> Arc<tokio::sync::Notify> {
        let (wires, frozen) = (self.cluster.wires.clone(), Arc::new(tokio::sync::Notify::new()));
        let (told, mut seen) = (frozen.clone(), 0);
        self.cluster.wires.set_meddler(move |method, body| {
            seen += usize::from(method.id == id);
            if method.id == id && seen == 2 * nth {
                let (wires, told) = (wires.clone(), told.clone());
                tokio::spawn(async move {
                    wires.pause(NodeId(worker));
                    told.notify_one();
                });
            }
            body
        });
        frozen
    }

    /// Saves a batch at a worker that freezes at a reply. Meanwhile the voters go back to older disks, and
    /// nobody has seen enough to tell. The story then goes on in another way, for longer. It gives `None` if the
    /// election took so long that the worker rightly turned its producer away, and so never used the stale reply.
    async fn save_across_a_loss(
        mut self,
        (worker, id, nth): (u32, u8, usize),
        (batch, rows): (BatchId, Rows),
        forgotten: impl AsyncFnOnce(&Self),
        instead: impl AsyncFnOnce(&Self),
    ) -> Option<Self> {
        // The workers' polls are held for two seconds, and this leaves them time.
        self.cluster
            .ledger(0)
            .transact(Step::CreateTable(TableSpec { name: "u".into(), ..table_of("v") }).into())
            .await
            .unwrap();
        sleep(Duration::from_millis(500)).await;
        let disks = [0, 1, 2].map(|voter| self.cluster.machine(voter).image());
        forgotten(&self).await;
        let frozen = self.freeze_at_reply(worker, id, nth);
        let (intake, body) = (self.cluster.intake(worker).clone(), stream_of(&self.arrow(&rows)));
        let saving =
            tokio::spawn(async move { intake.save("t", batch, Format::Arrow, body).await });
        frozen.notified().await;
        let frozen_at = Instant::now();
        sleep(Duration::from_millis(5)).await;
        let told = self.cluster.ledger(0).newest().await.unwrap();
        let machines = [0, 1, 2].map(|voter| self.cluster.kill(voter));
        for ((voter, machine), disk) in (0..).zip(machines).zip(disks) {
            self.cluster.start(voter, machine.restart_from(disk)).await;
        }
        self.cluster.ledger(0).newest().await.unwrap();
        instead(&self).await;
        while self.cluster.ledger(0).newest().await.unwrap() <= told {
            self.cluster.ledger(0).fence_writer(WriterId(0)).await.unwrap();
        }
        self.cluster.wires.resume(NodeId(worker));
        let was_cut_off = frozen_at.elapsed() > Duration::from_secs(4);
        let Err(error) = saving.await.unwrap() else { return Some(self) };
        assert!(was_cut_off && error.message.contains("can reach no gateway"), "{error}");
        None
    }
}

/// Begins a story again until it has run to its end.
async fn until_told<T>(story: impl AsyncFn() -> Option<T>) -> T {
    for _ in 0..MOST_TRIES {
        if let Some(outcome) = story().await {
            return outcome;
        }
    }
    panic!("the worker was cut off in each of {MOST_TRIES} tries");
}

#[tokio::test(start_paused = true)]
async fn known_keys_take_one_call_and_no_wait_and_only_new_ones_take_a_probe() {
    let story = Story::new().await.settled().await.calm();
    let worker = story.stranger();
    story.save(worker, id("c", 1), &readings(20..30, 1)).await.unwrap();
    seconds(1).await;
    // The worker's feed has no reason to bring this snapshot.
    story.save(0, id("a", 1), &readings(0..10, 1)).await.unwrap();
    let (calls, looking_up) = story.cost(worker, id("c", 2), &readings([1, 11, 20], 2)).await;
    assert_eq!(calls, [1, 0, 1, 0]);

    seconds(3).await;
    story.save(0, id("a", 2), &readings(0..10, 2)).await.unwrap();
    let (calls, at_home) = story.cost(worker, id("c", 3), &readings([20, 21, 22], 3)).await;
    assert_eq!(calls, [0, 0, 0, 1]);
    assert!(looking_up < at_home + Duration::from_millis(50), "{looking_up:?}, {at_home:?}");

    let ([look_ups, probes, ..], _) = story.cost(worker, id("c", 4), &readings([2, 99], 4)).await;
    assert!(look_ups == 2 && probes > 0, "{look_ups} look-ups, {probes} probes");
    assert_eq!(story.cost(worker, id("c", 5), &readings(20..30, 5)).await.0, [0, 0, 0, 1]);
    assert_eq!(story.rows_at_their_owners().await, 78);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_new_keys_enters_the_log_a_few_commands_at_a_time() {
    let story = Story::new().await;
    let claim = |nth: u64| {
        let keys = (0..8192).map(|key| KeyFingerprint(nth << 32 | key)).collect();
        let claim = Claim { keys, reservations: BTreeMap::new(), homes: vec![PartitionId(0)] };
        let change = KeyChange::ClaimNew(claim, Snapshot::EMPTY);
        story.cluster.ledger(0).change_keys(story.table().id, change)
    };
    let snapshots = Vec::from_iter(join_all((0..8).map(claim)).await.into_iter().flatten());
    assert!(snapshots.len() == 8 && snapshots.chunk_by(Snapshot::eq).all(|it| it.len() <= 4));
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_claim_is_refused_although_the_log_is_as_long_again() {
    let (story, worker) = until_told(async || {
        let story = Story::new().await.settled().await.calm();
        let worker = story.stranger();
        let rival =
            async |story: &Story| _ = story.save(0, id("a", 1), &readings([99], 1)).await.unwrap();
        let batch = (id("c", 1), readings([99], 1));
        let story =
            story.save_across_a_loss((worker, LOOK_UP, 2), batch, async |_| {}, rival).await?;
        Some((story, worker))
    })
    .await;
    seconds(3).await;
    story.save(worker, id("c", 2), &readings([99], 2)).await.unwrap();
    assert_eq!(story.owner(99, 2), story.owner(0, 0));
    assert_eq!(story.rows_at_their_owners().await, 33);
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_listing_hides_no_cession_that_has_taken_its_place() {
    let (story, worker, to) = until_told(async || {
        let mut story = Story::new().await.settled().await.calm();
        story.restart_workers().await;
        let (worker, to) = (story.stranger(), story.owner(10, 0));
        let late = async |story: &Story| {
            for _ in 0..10 {
                story.cluster.ledger(0).fence_writer(WriterId(0)).await.unwrap();
            }
            story.hand_over(21, to, 0).await;
        };
        let batch = (id("editor", 1), readings([21, 22], 9));
        let early = async |story: &Story| story.hand_over(22, to, 0).await;
        let story =
            story.save_across_a_loss((worker, LIST_EXCEPTIONS, 1), batch, late, early).await?;
        Some((story, worker, to))
    })
    .await;
    seconds(3).await;
    story.save(worker, id("editor", 2), &readings([21, 22], 10)).await.unwrap();
    assert_eq!([story.owner(21, 9), story.owner(22, 9)], [story.owner(20, 0), to]);
    assert_eq!(story.rows_at_their_owners().await, 34);
}
