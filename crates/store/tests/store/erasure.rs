//! Erased rows leave the disk and never count again, and no other row goes with them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, Ordering::Relaxed},
    },
    time::Duration,
};

use arrow::{
    array::{AsArray, BooleanArray, Int64Array, RecordBatch},
    datatypes::Int64Type,
};
use tallyfold_codec::{Condition, Expression, Reader, Writer};
use tallyfold_host::{Disk, DiskImage};
use tallyfold_model::*;
use tallyfold_store::{BatchCopy, RemovalNews, TrimmedDigest, Wanted};

use crate::{
    doubts::go_on_alone,
    verification::{add_unseen, places_in_units},
    world::*,
};

/// The batch whose first row is deleted.
pub const VICTIM: u64 = 1;
const DELETED_ID: i64 = (VICTIM * ROWS) as i64;

/// The ledger's record of that deletion.
pub struct Delete {
    pub removals: Removals,
    /// While it is set, the predicate fails as it does when its process dies.
    is_failing: Arc<AtomicBool>,
    /// The predicate is counted down to an evaluation at which it takes these ids instead.
    slip: (Arc<AtomicI64>, fn(i64) -> bool),
}

impl Delete {
    /// Commits the deletion and orders its erasure, without telling the store.
    pub fn order(world: &mut World) -> Self {
        world.newest.0 += 1;
        let at = world.newest;
        let predicate = Predicate::new(Vec::new(), ZoneMap::EVERYTHING);
        let deletions = vec![Arc::new(Deletion {
            snapshot: at,
            through: at.previous(),
            predicate: Some(predicate),
        })];
        let removals = Removals { version: at, deletions, erasing: at, ..Removals::default() };
        Self { removals, is_failing: Arc::default(), slip: (Arc::default(), |_| false) }
    }

    /// Has the store erase the row, and the ledger forget the predicate.
    pub async fn carry_out(world: &mut World) -> Self {
        let mut delete = Self::order(world);
        delete.tell(world);
        go_on_alone(world).await;
        assert!(delete.is_erased(world));
        delete.forget(world);
        delete.tell(world);
        delete
    }

    /// Has the ledger forget the predicate, without telling the store.
    fn forget(&mut self, world: &mut World) {
        world.newest.0 += 1;
        self.removals.version = world.newest;
        self.removals.erased = self.removals.erasing;
        self.removals.deletions.clear();
    }

    pub fn tell(&self, world: &World) -> bool {
        let is_failing = self.is_failing.clone();
        let (countdown, slip) = self.slip.clone();
        let test = Expression::new(vec![0], move |columns, _| {
            if is_failing.load(Relaxed) {
                return Err(Error::new(Code::Internal, "the process has ended"));
            }
            let ids = columns[0].as_primitive::<Int64Type>();
            if countdown.fetch_sub(1, Relaxed) == 1 {
                return Ok(Arc::new(BooleanArray::from_unary(ids, slip)));
            }
            Ok(Arc::new(BooleanArray::from_unary(ids, |id| id == DELETED_ID)))
        });
        let news = RemovalNews {
            removals: Arc::new(self.removals.clone()),
            schema: table().arrow_schema(),
            compile: Arc::new(move |_| Ok(vec![Condition::new(test.clone())])),
        };
        world.store.remove_rows(SHARD, news)
    }

    pub fn is_erased(&self, world: &World) -> bool {
        world.store.local_reader(SHARD).unwrap().note_summaries_erased();
        world.store.erased(SHARD) == self.removals.erasing
    }

    pub async fn restart_from(&self, world: &mut World, image: DiskImage) {
        world.begin_incarnation(world.machine.restart_from(image)).await;
        self.tell(world);
        go_on_alone(world).await;
    }
}

/// What the store answers at the newest snapshot, unless it refuses.
pub fn answer(world: &World) -> Option<Vec<i64>> {
    let reader = world.store.local_reader(SHARD).ok().filter(|it| it.through() == world.newest)?;
    scanned(&reader, everything(Span::through(world.newest))).ok()
}

pub fn rows_left(world: &World) -> Vec<i64> {
    let all = world.expected(Span::through(world.newest));
    all.into_iter().filter(|&id| id != DELETED_ID).collect()
}

/// Whether some file has a batch with all its rows.
pub fn is_on_disk(world: &World, serial: u64) -> bool {
    let copy = Copy::new(serial).bytes;
    world.machine.image().files.values().any(|file| file.windows(copy.len()).any(|it| it == copy))
}

fn marks(world: &World) -> Vec<String> {
    world.files("").into_iter().filter(|path| path.contains("erased-")).collect()
}

#[tokio::test(start_paused = true)]
async fn a_draft_that_a_failing_disk_has_left_does_not_outlast_an_erasure() {
    let mut world = World::new(0).await;
    world.save(4).await;
    world.machine.fail_syncs(true);
    world.machine.fail_removals(Some(".draft"));
    rest().await;
    assert_eq!(world.files(".segment.draft").len(), 1);

    // The next segment has another span, and so another draft.
    world.machine.fail_syncs(false);
    world.machine.fail_removals(None);
    world.save(1).await;
    Delete::carry_out(&mut world).await;
    assert!(world.files(".segment.draft").is_empty() && !is_on_disk(&world, VICTIM));
}

#[tokio::test(start_paused = true)]
async fn the_summaries_of_a_former_folder_do_not_outlast_an_erasure() {
    let mut world = World::new(0).await;
    world.save(4).await;
    rest().await;
    world.store.summaries(SHARD).unwrap().put("rollup", b"groups").unwrap();
    let mut image = world.machine.image();
    image.files.insert("shards/3-7-2/empty.log".into(), Vec::new());
    let machine = world.machine.restart_from(image);
    machine.fail_removals(Some("summaries"));
    world.begin_incarnation(machine).await;
    assert_eq!(world.files("rollup").len(), 1);

    world.machine.fail_removals(None);
    Delete::carry_out(&mut world).await;
    assert!(world.files("rollup").is_empty());
    world.feed();
    assert_eq!(answer(&world), Some(rows_left(&world)));
}

#[tokio::test(start_paused = true)]
async fn a_summary_that_comes_after_its_shard_is_deleted_is_not_written() {
    let mut world = World::new(0).await;
    world.save(4).await;
    let summaries = world.store.summaries(SHARD).unwrap();
    world.store.remove(SHARD);
    rest().await;
    assert!(world.store.undeleted_shards().is_empty());

    world.machine.fail_removals(Some("summaries"));
    assert!(summaries.put("rollup", b"groups").is_err());
    assert!(world.files("rollup").is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_mark_that_is_rotten_gone_or_unreadable_costs_no_batch() {
    let mut world = World::new(0).await;
    world.save(11).await;
    let delete = Delete::carry_out(&mut world).await;
    let (sound, marks) = (world.machine.image(), marks(&world));
    for at in 0..sound.files[&marks[0]].len() {
        let mut image = sound.clone();
        marks.iter().for_each(|mark| image.files.get_mut(mark).unwrap()[at] ^= 4);
        delete.restart_from(&mut world, image).await;
        assert_eq!(answer(&world), Some(rows_left(&world)), "byte {at}");
    }
    for mark in &marks {
        let mut image = sound.clone();
        image.files.remove(mark);
        delete.restart_from(&mut world, image).await;
        assert_eq!(answer(&world), Some(rows_left(&world)), "without {mark}");
        assert!(world.machine.open(mark).is_ok(), "{mark} is not written again");
    }
    world.machine.fail_reads(Some("erased-"));
    delete.restart_from(&mut world, sound).await;
    world.machine.fail_reads(None);
    go_on_alone(&world).await;
    assert_eq!(answer(&world), Some(rows_left(&world)));
}

#[tokio::test(start_paused = true)]
async fn an_old_folder_neither_answers_nor_deletes_until_a_peer_has_refilled_it() {
    for batches in [3, 11] {
        let mut world = World::new(0).await;
        world.save(batches).await;
        rest().await;
        let old = world.machine.image();
        let delete = Delete::carry_out(&mut world).await;
        let wanted = Vec::from_iter(world.committed.iter().map(|it| Wanted::from(&it.entry)));
        let clean = world.store.read(SHARD, wanted.clone(), usize::MAX).await;

        delete.restart_from(&mut world, old).await;
        for _incarnation in 0..2 {
            assert_eq!(answer(&world), None);
            assert!((0..batches).all(|serial| is_on_disk(&world, serial)));
            assert!(!delete.is_erased(&world) && world.store.files_quarantined(SHARD) > 0);
            let image = world.machine.image();
            delete.restart_from(&mut world, image).await;
        }

        for (batch, copy) in wanted.iter().zip(clean) {
            let digest = world.store.erasure(SHARD).digest_of(batch);
            world.store.put_copy(SHARD, batch.attempt, digest, copy.unwrap()).await.unwrap();
        }
        go_on_alone(&world).await;
        assert_eq!(answer(&world), Some(rows_left(&world)));
        assert!(delete.is_erased(&world) && !is_on_disk(&world, VICTIM));
    }
}

#[tokio::test(start_paused = true)]
async fn an_order_to_readmit_that_was_not_needed_does_not_wait_for_the_next_old_files() {
    let mut world = World::new(0).await;
    world.save(11).await;
    let delete = Delete::carry_out(&mut world).await;
    world.machine.replace("shards/3-7-1/readmit", &[]).unwrap();
    let image = world.machine.image();
    world.scrub().await;
    assert_eq!(world.files("readmit"), [""; 0]);
    delete.restart_from(&mut world, image).await;
    assert_eq!(world.files("readmit"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_mends_an_erased_segment_outlasts_a_restart() {
    let mut world = World::new(0).await;
    world.save(11).await;
    rest().await;
    let delete = Delete::carry_out(&mut world).await;
    let Copy { entry, bytes } = world.committed[0].clone();
    let wanted = Wanted::from(&entry);
    let name = world.store.erasure(SHARD).digest_of(&wanted);
    world.store.put(SHARD, entry.attempt, name, bytes).await.unwrap();
    let sound = world.machine.image();
    let path = world.files(".segment").into_iter().find(|path| path.contains("/0-")).unwrap();
    for at in (0..sound.files[&path].len()).step_by(7) {
        let mut image = sound.clone();
        image.files.get_mut(&path).unwrap()[at] ^= 1;
        delete.restart_from(&mut world, image).await;
        assert!(world.store.read(SHARD, vec![wanted], usize::MAX).await[0].is_some(), "byte {at}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_operator_may_readmit_an_old_folder_with_its_removed_rows() {
    let mut world = World::new(0).await;
    world.save(11).await;
    rest().await;
    let old = world.machine.image();
    let delete = Delete::carry_out(&mut world).await;
    delete.restart_from(&mut world, old).await;
    world.machine.replace("shards/3-7-1/readmit", &[]).unwrap();
    go_on_alone(&world).await;
    assert_eq!((answer(&world), world.store.awaits_readmission(SHARD)), (None, true));
    world.store.readmit(SHARD, Default::default());
    for _incarnation in 0..2 {
        go_on_alone(&world).await;
        assert_eq!(answer(&world), Some(ids(0..11)));
        assert_eq!(world.files("readmit"), [""; 0]);
        let image = world.machine.image();
        delete.restart_from(&mut world, image).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_flush_that_an_old_folder_began_before_it_heard_of_the_erasure_does_not_count() {
    let mut world = World::new(0).await;
    world.machine.slow_cores(Duration::from_secs(2));
    world.save(4).await;
    world.send(1).await;
    world.fence();
    let old = world.machine.image();
    world.machine.slow_cores(Duration::ZERO);
    let delete = Delete::carry_out(&mut world).await;

    world.machine.slow_cores(Duration::from_secs(3));
    world.begin_incarnation(world.machine.restart_from(old)).await;
    world.feed();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(world.files(".draft").len(), 1);
    delete.tell(&world);
    go_on_alone(&world).await;
    assert_eq!(answer(&world), None);
    let image = world.machine.image();
    delete.restart_from(&mut world, image).await;
    assert_eq!(answer(&world), None);
}

#[tokio::test(start_paused = true)]
async fn a_predicate_that_fails_through_no_fault_of_a_row_spares_no_row() {
    let mut world = World::new(0).await;
    world.save(6).await;
    let delete = Delete::order(&mut world);
    delete.is_failing.store(true, Relaxed);
    delete.tell(&world);
    go_on_alone(&world).await;
    assert_eq!(answer(&world), None);
    assert!(!delete.is_erased(&world));

    delete.is_failing.store(false, Relaxed);
    go_on_alone(&world).await;
    assert_eq!(answer(&world), Some(rows_left(&world)));
    assert!(delete.is_erased(&world));
}

#[tokio::test(start_paused = true)]
async fn rows_leave_the_disk_although_a_batch_of_their_very_snapshot_is_lacking() {
    let mut world = World::new(0).await;
    world.send(2).await;
    world.pending.push(Copy::new(99));
    world.commit();
    let delete = Delete::order(&mut world);
    delete.tell(&world);
    go_on_alone(&world).await;
    assert!(!is_on_disk(&world, VICTIM));
    assert!(!delete.is_erased(&world), "the lacking batch may yet come with removed rows");

    world.repair().await;
    go_on_alone(&world).await;
    assert_eq!(answer(&world), Some(rows_left(&world)));
    assert!(delete.is_erased(&world));
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_erased_rows_leaves_the_disk_once_it_is_fenced() {
    let mut world = World::new(0).await;
    world.save(3).await;
    let delete = Delete::carry_out(&mut world).await;
    let mut retry = Copy::new(VICTIM);
    retry.entry.attempt.serial = 99;
    retry.put(&world.store).await.unwrap();
    go_on_alone(&world).await;
    assert!(delete.is_erased(&world) && !is_on_disk(&world, VICTIM));
}

#[tokio::test(start_paused = true)]
async fn no_erasure_is_done_until_an_unopened_log_file_has_been_read_and_its_copies_are_gone() {
    let mut world = World::new(0).await;
    world.save(3).await;
    world.machine.fail_removals(Some(&world.files(".log")[0]));
    world.machine.fail_opens(Some(&world.files(".log")[0]));
    world.begin_incarnation(world.machine.restart()).await;
    world.repair().await;
    let delete = Delete::order(&mut world);
    delete.tell(&world);
    go_on_alone(&world).await;
    assert_eq!(answer(&world), Some(rows_left(&world)));
    assert!(!delete.is_erased(&world) && is_on_disk(&world, VICTIM));

    world.machine.fail_opens(None);
    world.machine.fail_removals(None);
    rest().await;
    assert_eq!(answer(&world), Some(rows_left(&world)));
    assert!(!delete.is_erased(&world), "no fence has passed its copies");
    go_on_alone(&world).await;
    assert!(delete.is_erased(&world) && !is_on_disk(&world, VICTIM));
}

#[tokio::test(start_paused = true)]
async fn no_erasure_is_done_while_an_unopened_log_file_may_have_a_last_copy() {
    let mut world = World::new(0).await;
    world.save(3).await;
    world.machine.fail_opens(Some(&world.files(".log")[0]));
    world.begin_incarnation(world.machine.restart()).await;
    world.repair().await;
    let delete = Delete::order(&mut world);
    delete.tell(&world);
    // A copy of the earlier incarnation may yet be committed, since nobody has said otherwise.
    for _ in 0..2 {
        world.feed();
        world.store.collect(world.newest, |_| true);
        rest().await;
    }
    assert!(!delete.is_erased(&world) && is_on_disk(&world, VICTIM));
    go_on_alone(&world).await;
    assert!(delete.is_erased(&world) && !is_on_disk(&world, VICTIM));
}

#[tokio::test(start_paused = true)]
async fn each_incarnation_hears_of_an_erasure_even_if_the_last_has_marked_the_folder() {
    let mut world = World::new(0).await;
    world.save(3).await;
    let delete = Delete::carry_out(&mut world).await;
    world.begin_incarnation(world.machine.restart()).await;
    assert!(delete.tell(&world), "the last life may have left bases of deltas");
    assert!(!delete.tell(&world));
}

#[tokio::test(start_paused = true)]
async fn an_old_segment_that_is_copied_into_a_running_store_does_not_count() {
    let mut world = World::new(0).await;
    world.save(4).await;
    rest().await;
    let path = world.files(".segment").pop().unwrap();
    let old = world.machine.read(&path).unwrap();
    Delete::carry_out(&mut world).await;
    world.machine.replace(&path, &old).unwrap();
    for _ in 0..2 {
        assert_eq!(answer(&world), None);
        go_on_alone(&world).await;
    }
}

/// A batch's copy without its first row.
fn trimmed(copy: &Copy) -> BatchCopy {
    let rows = Reader::new(&copy.bytes).rows(&table().arrow_schema(), None).unwrap();
    let (rows, mut out) = (rows.slice(1, ROWS as usize - 1), Writer::new());
    out.rows(&rows).unwrap();
    let digest = TrimmedDigest::of(copy.entry.digest, &rows);
    BatchCopy { bytes: out.into_bytes().into(), trimmed: Some(digest) }
}

fn victim(world: &World) -> Wanted {
    Wanted::from(&world.committed[VICTIM as usize].entry)
}

fn assert_no_wrong_answer(world: &World) {
    assert!(answer(world).is_none_or(|it| it == rows_left(world)), "a wrong row is answered");
}

/// Takes the trimmed batch as a peer does.
async fn assert_no_wrong_copy_is_accepted(world: &World) {
    let (batch, table) = (victim(world), Table::new(SHARD.table, Snapshot::EMPTY, table()));
    let rows_of =
        |copy: &BatchCopy| Reader::new(&copy.bytes).rows(&table.spec.arrow_schema(), None).ok();
    let given = world.store.read(SHARD, vec![batch], 0).await.remove(0);
    let accepted = given.and_then(|copy| {
        rows_of(&copy).filter(|rows| copy.is_verified_by(&table, batch.digest, rows))
    });
    assert!(
        accepted.is_none() || accepted == rows_of(&trimmed(&Copy::new(VICTIM))),
        "a wrong copy is accepted"
    );
}

/// The places in the files of one kind at which five bytes of a copy can be changed.
fn places_of(world: &World, copy: &[u8], suffix: &str) -> Vec<(String, u64)> {
    let mut places = Vec::new();
    for path in world.files(suffix) {
        let file = world.machine.read(&path).unwrap();
        if let Some(start) = file.windows(copy.len()).position(|it| it == copy) {
            places.extend((start..=start + copy.len() - 5).map(|at| (path.clone(), at as u64)));
        }
    }
    assert!(!places.is_empty(), "the copy is in no {suffix}");
    places
}

/// A store that has been refilled, with a wrong copy of the trimmed batch.
async fn refilled_wrongly(agreed: Option<TrimmedDigest>) -> World {
    let mut world = World::of(APART, 0).await;
    world.save(2).await;
    let delete = Delete::carry_out(&mut world).await;
    delete.restart_from(&mut world, DiskImage::default()).await;

    let batch = victim(&world);
    let digest = world.store.erasure(SHARD).digest_of(&batch);
    let wrong = BatchCopy { trimmed: agreed, ..trimmed(&Copy::new(999)) };
    world.store.put_copy(SHARD, batch.attempt, digest, wrong).await.unwrap();
    refill(&world).await;
    world
}

#[tokio::test(start_paused = true)]
async fn a_wrong_value_in_a_trimmed_copy_in_the_log_is_in_no_scan() {
    // It comes with the right batch's digest, with one that fits its own rows, or with none.
    let [right, own] = [VICTIM, 999].map(|serial| trimmed(&Copy::new(serial)).trimmed);
    for digest in [right, own, None] {
        let world = refilled_wrongly(digest).await;
        assert_no_wrong_answer(&world);
        assert_eq!(world.store.lacking(SHARD, None, 9), [victim(&world)]);
        refill(&world).await;
        assert_eq!(answer(&world), Some(rows_left(&world)));
    }
}

#[tokio::test(start_paused = true)]
async fn no_change_to_a_copy_that_was_trimmed_in_the_log_is_accepted_by_a_peer() {
    let mut world = World::of(APART, 0).await;
    world.send(2).await;
    world.pending.push(Copy::new(99));
    world.commit();
    let delete = Delete::order(&mut world);
    delete.tell(&world);
    go_on_alone(&world).await;
    // The log has been rewritten since the trimming, or it would still have the whole copy.
    assert!(!is_on_disk(&world, VICTIM));
    let sound = world.machine.image();
    for (path, offset) in places_of(&world, &trimmed(&Copy::new(VICTIM)).bytes, ".log") {
        world.begin_incarnation(world.machine.restart_from(sound.clone())).await;
        add_unseen(&world, &path, offset);
        delete.tell(&world);
        world.feed();
        world.committed.last().unwrap().put(&world.store).await.unwrap();
        assert_no_wrong_copy_is_accepted(&world).await;
        assert_no_wrong_answer(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_batch_of_an_altered_unit_is_accepted_by_no_peer() {
    for is_altered_after_verification in [false, true] {
        let mut world = World::of(APART, 0).await;
        world.save(2).await;
        let delete = Delete::carry_out(&mut world).await;
        let (sound, path) = (world.machine.image(), world.files(".segment").remove(0));
        for offset in places_in_units(&world, &path) {
            delete.restart_from(&mut world, sound.clone()).await;
            if is_altered_after_verification {
                assert_eq!(answer(&world), Some(rows_left(&world)));
            }
            add_unseen(&world, &path, offset);
            assert_no_wrong_copy_is_accepted(&world).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_wrong_value_in_a_trimmed_batch_is_found_beside_other_damage_to_its_unit() {
    let mut world = World::of(PAGED, 0).await;
    world.save(3).await;
    scattered().put(&world.store).await.unwrap();
    world.pending.push(scattered());
    world.commit();
    let delete = Delete::carry_out(&mut world).await;
    world.feed();
    let right = answer(&world).unwrap();
    let (sound, path) = (world.machine.image(), world.files(".segment").remove(0));
    let places = places_in_units(&world, &path);
    for offset in places.clone() {
        // The unit's spare head stands in for this one, so no batch fails a checksum.
        let mut image = sound.clone();
        image.files.get_mut(&path).unwrap()[places.start as usize] ^= 4;
        world.begin_incarnation(world.machine.restart_from(image)).await;
        add_unseen(&world, &path, offset);
        delete.tell(&world);
        for _before_and_after_its_rewrite in 0..2 {
            go_on_alone(&world).await;
            assert!(
                answer(&world).is_none_or(|it| it == right),
                "a change at {offset} is answered"
            );
        }
    }
}

/// A batch with the deleted id and others that do not compress, so that a changed copy still decodes.
pub fn scattered() -> Copy {
    let Copy { mut entry, bytes } = Copy::new(99);
    let rows = Reader::new(&bytes).rows(&table().arrow_schema(), None).unwrap();
    let ids =
        (0..ROWS as i64).map(|row| DELETED_ID ^ (row * row).wrapping_mul(0x1e37_79b9_7f4a_7c15));
    let mut columns = rows.columns().to_vec();
    columns[0] = Arc::new(Int64Array::from_iter_values(ids));
    let (rows, mut copy) = (RecordBatch::try_new(rows.schema(), columns).unwrap(), Writer::new());
    copy.rows(&rows).unwrap();
    entry.digest = tallyfold_codec::digest(&rows);
    Copy { entry, bytes: copy.into_bytes().into() }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_does_not_vouch_for_a_change_since_the_last_verification() {
    for (others, suffix) in [(1, ".log"), (3, ".segment")] {
        for nth in 0.. {
            let mut world = World::of(APART, 0).await;
            world.save(others).await;
            scattered().put(&world.store).await.unwrap();
            world.pending.push(scattered());
            world.commit();
            world.feed();
            rest().await;
            let saved = answer(&world).unwrap();
            let places = places_of(&world, &scattered().bytes, suffix);
            let Some((path, offset)) = places.get(nth) else { break };
            add_unseen(&world, path, *offset);
            let delete = Delete::order(&mut world);
            delete.tell(&world);
            go_on_alone(&world).await;
            let image = world.machine.image();
            delete.restart_from(&mut world, image).await;
            let is_right = |ids: Vec<i64>| ids.iter().all(|id| saved.contains(id));
            assert!(answer(&world).is_none_or(is_right), "a wrong row is answered");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_passing_fault_while_a_batch_is_trimmed_takes_other_rows() {
    let slips: [fn(i64) -> bool; 2] = [|id| id == DELETED_ID + 1, |_| true];
    for slip in slips {
        // In the log, in a segment, and in the log while a lacking batch holds up the flush.
        for (saved, is_held_up) in [(2, false), (4, false), (2, true)] {
            for nth in 1.. {
                let mut world = World::of(APART, 0).await;
                world.send(saved).await;
                world.pending.extend(is_held_up.then(|| Copy::new(99)));
                world.commit();
                world.feed();
                rest().await;
                let mut delete = Delete::order(&mut world);
                delete.slip = (Arc::new(nth.into()), slip);
                delete.tell(&world);
                go_on_alone(&world).await;
                world.committed.last().unwrap().put(&world.store).await.unwrap();
                go_on_alone(&world).await;
                if delete.slip.0.swap(0, Relaxed) > 0 {
                    break;
                }
                assert!(delete.is_erased(&world));
                assert_eq!(answer(&world), Some(rows_left(&world)), "at evaluation {nth}");
            }
        }
    }
}

/// Gives the store what it lacks, as a peer that has erased the row would.
async fn refill(world: &World) {
    for batch in world.store.lacking(SHARD, None, usize::MAX) {
        let mut copies = world.committed.iter().filter(|it| it.entry.attempt == batch.attempt);
        let saved = copies.next().unwrap();
        let copy = match batch.attempt.serial {
            VICTIM => trimmed(saved),
            _ => BatchCopy::whole(saved.bytes.clone()),
        };
        let digest = world.store.erasure(SHARD).digest_of(&batch);
        let _ = world.store.put_copy(SHARD, batch.attempt, digest, copy).await;
    }
}

/// Without old disks nothing is destroyed, so the store must also become whole without a peer.
async fn erase_under_faults(mut world: World, has_old_disks: bool) {
    world.save(2 + world.draw(12)).await;
    let mut old = world.machine.image();
    let mut delete = Delete::order(&mut world);
    for _ in 0..60 {
        delete.tell(&world);
        world.feed();
        match world.draw(24) {
            0 => world
                .machine
                .fail_reads(Some(["shards", ".segment", ".log"][world.draw(3) as usize])),
            1..4 => world.machine.fail_reads(None),
            4 => world.machine.fail_once_after(world.draw(20)),
            5 => world.begin_incarnation(world.machine.power_loss()).await,
            6 => world.begin_incarnation(world.machine.restart()).await,
            7 => world.scrub().await,
            8..11 if world.send(1).await[0].is_ok() => world.commit(),
            8..11 => world.fence(),
            11 => world.store.collect(world.newest, |_| true),
            12 if has_old_disks => old = world.machine.image(),
            13 if has_old_disks => {
                let mut image =
                    [DiskImage::default(), world.machine.image()][world.draw(2) as usize].clone();
                image.files.extend(old.files.clone());
                world.begin_incarnation(world.machine.restart_from(image)).await;
                tokio::time::sleep(Duration::from_millis(world.draw(1100))).await;
            }
            14 if has_old_disks => refill(&world).await,
            15..18 if !delete.removals.deletions.is_empty() && delete.is_erased(&world) => {
                delete.forget(&mut world);
            }
            18..20 => assert!(answer(&world).is_none_or(|rows| rows == rows_left(&world))),
            _ => tokio::time::sleep(Duration::from_millis(990 + world.draw(40))).await,
        }
    }
    world.machine.fail_reads(None);
    world.machine.fail_once_after(u64::MAX);
    delete.tell(&world);
    world.scrub().await;
    go_on_alone(&world).await;
    if has_old_disks {
        refill(&world).await;
        go_on_alone(&world).await;
    }
    assert_eq!(answer(&world), Some(rows_left(&world)));
    assert!(delete.is_erased(&world) && !is_on_disk(&world, VICTIM));
}

#[test]
fn no_mix_of_failed_reads_errors_and_crashes_makes_an_erasure_lose_or_keep_a_row() {
    for_seeds_and_setups(400, async |world| erase_under_faults(world, false).await);
}

#[test]
fn no_mix_of_those_and_old_disks_brings_an_erased_row_back() {
    for_seeds_and_setups(1000, async |world| erase_under_faults(world, true).await);
}

#[test]
fn no_fault_during_an_erasure_leaves_a_trimmed_batch_without_a_notice() {
    let trimmed_after_a_halt = std::cell::Cell::new(0);
    for (steps, fault) in (0..60).flat_map(|steps| (0..4).map(move |fault| (steps, fault))) {
        for_seeds(4, async |mut world| {
            // A lacking batch has the others trimmed in the log.
            world.miss(steps % 2);
            world.save([3, 11][world.draw(2) as usize]).await;
            rest().await;
            let delete = Delete::order(&mut world);
            delete.tell(&world);
            match fault {
                0 | 1 => world.machine.halt_after(steps),
                2 => world.machine.fail_once_after(steps),
                _ => world.machine.set_capacity(Some(world.machine.used_bytes() + 20 * steps)),
            }
            world.send(world.draw(2)).await;
            go_on_alone(&world).await;
            let has_halted = world.machine.has_halted();
            if fault == 1 {
                world.begin_incarnation(world.machine.restart()).await;
                delete.tell(&world);
                world.machine.halt_after(world.draw(30));
                go_on_alone(&world).await;
            }
            // A failure that has not come yet would fall on the repair.
            world.machine.fail_once_after(u64::MAX);
            world.machine.set_capacity(None);
            world.begin_incarnation(world.machine.power_loss()).await;
            let copy = world.store.read(SHARD, vec![victim(&world)], 0).await.remove(0);
            if copy
                .is_some_and(|copy| Reader::new(&copy.bytes).row_count().unwrap() < ROWS as usize)
            {
                assert_eq!(world.store.trimmed_through(SHARD), delete.removals.erasing);
                trimmed_after_a_halt.set(trimmed_after_a_halt.get() + u32::from(has_halted));
            }
            delete.tell(&world);
            world.repair().await;
            world.fence();
            go_on_alone(&world).await;
            assert_eq!(answer(&world), Some(rows_left(&world)), "fault {fault} at {steps}");
            assert!(delete.is_erased(&world), "fault {fault} at {steps}");
        });
    }
    assert!(trimmed_after_a_halt.get() > 0);
}

#[tokio::test(start_paused = true)]
async fn an_unopened_log_file_whose_batches_are_held_again_holds_up_no_erasure() {
    let mut world = World::new(0).await;
    world.save(3).await;
    world.machine.fail_opens(Some(&world.files(".log")[0]));
    world.begin_incarnation(world.machine.restart()).await;
    world.repair().await;
    let delete = Delete::order(&mut world);
    delete.tell(&world);
    go_on_alone(&world).await;
    assert!(delete.is_erased(&world) && !is_on_disk(&world, VICTIM));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_does_not_know_of_a_retraction_rules_out_no_value() {
    let mut world = World::new(0).await;
    world.save(4).await;
    let removal =
        tallyfold_model::RemovalId { at: world.newest, retracted: Some(world.newest.previous()) };
    let taken = world.store.taken(SHARD, [removal].into()).await.unwrap().unwrap();
    assert_eq!(taken[&removal].as_ref().unwrap().keys, tallyfold_model::KeySet::Any);
}
