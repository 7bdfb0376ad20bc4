//! A file that is in doubt stops serving, but stays on the disk until its batches are held again.

use std::time::Duration;

use tallyfold_host::{Disk, DiskImage};
use tallyfold_model::{Attempt, Digest, Snapshot, Span, WriterId};

use crate::world::*;

const NONE: [u64; 0] = [];

/// Lets the store hear the ledger and do its chores, with no peer to fetch from.
pub async fn go_on_alone(world: &World) {
    world.store.end_earlier_incarnations(world.newest);
    for _ in 0..2 {
        world.feed();
        world.store.collect(world.newest, |_| true);
        rest().await;
    }
}

async fn assert_whole(world: &World) {
    assert_eq!(world.lost().await, NONE);
    assert_eq!(world.store.followed(SHARD), world.newest);
    world.check_claims().await.unwrap();
}

#[test]
fn reads_that_fail_for_a_while_cost_no_batch() {
    for part in ["shards", ".segment", ".log"] {
        for restarts in [false, true] {
            for_seeds_and_setups(4, async |mut world| {
                world.save(11).await;
                rest().await;
                world.machine.fail_reads(Some(part));
                if restarts {
                    world.begin_incarnation(world.machine.restart()).await;
                }
                let _ = world.check_claims().await;
                world.scrub().await;
                go_on_alone(&world).await;
                world.machine.fail_reads(None);
                go_on_alone(&world).await;
                assert_whole(&world).await;
                world.check_recovers().await;
            });
        }
    }
}

#[test]
fn a_segment_that_cannot_be_opened_is_lacking_until_it_can() {
    for_seeds(4, async |mut world| {
        world.save(16).await;
        rest().await;
        world.machine.fail_opens(Some(".segment"));
        world.scrub().await;
        go_on_alone(&world).await;
        assert!(!world.store.lacking(SHARD, None, usize::MAX).is_empty());
        world.machine.fail_opens(None);
        go_on_alone(&world).await;
        assert_whole(&world).await;
    });
}

#[test]
fn a_segment_that_cannot_be_opened_keeps_no_store_from_starting() {
    for_seeds(4, async |mut world| {
        world.save(16).await;
        rest().await;
        world.machine.fail_opens(Some(".segment"));
        world.begin_incarnation(world.machine.restart()).await;
        go_on_alone(&world).await;
        assert!(!world.store.lacking(SHARD, None, usize::MAX).is_empty());
        world.machine.fail_opens(None);
        go_on_alone(&world).await;
        assert_whole(&world).await;
    });
}

#[test]
fn a_log_file_that_cannot_be_opened_keeps_no_store_from_starting() {
    for_seeds(4, async |mut world| {
        world.save(2).await;
        world.send(1).await;
        let path = world.files(".log").remove(0);
        world.machine.fail_opens(Some(&path));
        world.begin_incarnation(world.machine.restart()).await;
        world.commit();
        world.save(9).await;
        go_on_alone(&world).await;
        assert_eq!(world.lost().await, [0, 1, 2]);
        assert_eq!(world.store.files_quarantined(SHARD), 1);
        let refusal = world.store.attempts(SHARD, Span::through(world.newest)).await.unwrap_err();
        assert!(refusal.message.contains(&path), "{refusal}");

        world.machine.fail_opens(None);
        go_on_alone(&world).await;
        world.save(1).await;
        assert_whole(&world).await;
        assert_eq!(world.store.files_quarantined(SHARD), 0);
        world.check_recovers().await;
    });
}

#[tokio::test(start_paused = true)]
async fn a_log_file_that_never_opens_stays_for_as_long_as_it_may_have_a_last_copy() {
    let mut world = World::new(0).await;
    world.save(2).await;
    world.send(1).await;
    let path = world.files(".log").remove(0);
    world.machine.fail_opens(Some(&path));
    world.begin_incarnation(world.machine.restart()).await;
    world.repair().await;
    tokio::time::sleep(Duration::from_secs(3600)).await;
    assert_eq!(world.store.followed(SHARD), world.newest);
    assert_eq!(world.store.unopened(SHARD).as_ref(), Some(&path), "a commit may yet come");

    world.commit();
    world.save(9).await;
    go_on_alone(&world).await;
    tokio::time::sleep(Duration::from_secs(3600)).await;
    assert!(world.files(".log").contains(&path), "it has the only copy of that batch");

    world.repair().await;
    go_on_alone(&world).await;
    assert!(!world.files(".log").contains(&path));
    assert_eq!(world.store.files_quarantined(SHARD), 0);
    assert_whole(&world).await;
    world.check_recovers().await;
}

#[test]
fn a_folder_that_cannot_be_listed_gives_its_batches_later_or_goes_once_they_are_fetched() {
    for is_fetched in [false, true] {
        for_seeds(4, async |mut world| {
            world.save(11).await;
            rest().await;
            let folder = world.files(".segment")[0].rsplit_once('/').unwrap().0.to_owned();
            world.machine.fail_listings(Some(&folder));
            world.begin_incarnation(world.machine.restart()).await;
            world.save(6).await;
            go_on_alone(&world).await;
            let refusal = world.store.attempts(SHARD, Span::through(world.newest)).await;
            assert!(refusal.unwrap_err().message.contains(&folder));

            match is_fetched {
                true => world.repair().await,
                false => world.machine.fail_listings(None),
            }
            go_on_alone(&world).await;
            go_on_alone(&world).await;
            assert_whole(&world).await;
            assert_eq!(world.store.files_quarantined(SHARD), 0);
            assert!(!is_fetched || world.files("").iter().all(|it| !it.starts_with(&folder)));
            world.check_recovers().await;
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_file_with_a_bad_sector_goes_in_the_end_though_its_other_copies_can_be_read() {
    const BAD_SECTOR: u64 = 64 << 10;
    let mut world = World::new(0).await;
    world.save(2).await;
    let path = world.files(".log").remove(0);
    for (serial, bytes) in [(0, BAD_SECTOR as usize - 1000), (1, 1000)] {
        let failed = Attempt { writer: WriterId(2), serial };
        world.store.put(SHARD, failed, Digest([0; 16]), vec![1; bytes].into()).await.unwrap();
    }
    world.machine.fail_reads_from(Some(&path), BAD_SECTOR);
    world.begin_incarnation(world.machine.restart()).await;
    world.save(9).await;
    go_on_alone(&world).await;
    assert_eq!(world.store.files_quarantined(SHARD), 1);

    for _ in 0..120 {
        go_on_alone(&world).await;
    }
    assert!(!world.files(".log").contains(&path));
    assert_whole(&world).await;
}

#[test]
fn a_copy_that_awaits_its_commit_outlasts_failed_reads() {
    for_seeds(4, async |mut world| {
        world.save(1).await;
        world.send(8).await;
        world.machine.fail_reads(Some(".log"));
        world.scrub().await;
        world.repair().await;
        rest().await;
        world.machine.fail_reads(None);
        world.commit();
        go_on_alone(&world).await;
        assert_whole(&world).await;
    });
}

#[test]
fn a_copy_that_awaits_its_commit_outlasts_reads_that_fail_again_and_again() {
    for_seeds(4, async |mut world| {
        world.save(1).await;
        world.send(8).await;
        // So that they stay in one file.
        world.machine.set_capacity(Some(0));
        for _ in 0..3 {
            world.machine.fail_reads(Some(".log"));
            world.scrub().await;
            world.machine.fail_reads(None);
            world.feed();
            tokio::time::sleep(Duration::from_secs(130)).await;
        }
        world.machine.set_capacity(None);
        world.commit();
        go_on_alone(&world).await;
        assert_whole(&world).await;
    });
}

#[test]
fn a_copy_that_awaits_its_commit_outlasts_reads_that_fail_at_random() {
    for_seeds(16, async |mut world| {
        world.save(1).await;
        world.send(4).await;
        world.machine.fail_reads_at_random(".log");
        for _ in 0..4 {
            world.scrub().await;
            rest().await;
        }
        world.machine.fail_reads(None);
        world.commit();
        go_on_alone(&world).await;
        assert_whole(&world).await;
    });
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_awaits_its_commit_does_not_pay_for_the_earlier_failures_of_its_file() {
    let mut world = World::new(0).await;
    world.save(1).await;
    rest().await;
    let path = world.files(".log").remove(0);
    let bad_sector = world.machine.open(&path).unwrap().size().unwrap();
    let failed = Attempt { writer: WriterId(2), serial: 0 };
    world.store.put(SHARD, failed, Digest([0; 16]), vec![1; 10].into()).await.unwrap();
    world.machine.fail_reads_from(Some(&path), bad_sector);
    world.scrub().await;
    // A lacking batch keeps the file in doubt, and it is still the one that takes new copies.
    world.miss(1);
    world.feed();
    tokio::time::sleep(Duration::from_secs(1200)).await;

    world.send(1).await;
    world.scrub().await;
    world.repair().await;
    rest().await;
    world.machine.fail_reads(None);
    world.commit();
    go_on_alone(&world).await;
    assert_whole(&world).await;
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_copy_stays_until_the_store_has_caught_up_with_the_ledger() {
    let mut world = World::new(0).await;
    world.save(1).await;
    world.send(1).await;
    rest().await;
    world.machine.fail_reads(Some(".log"));
    world.scrub().await;
    world.repair().await;
    let heard = world.newest;
    world.commit();
    for _ in 0..20 {
        tokio::time::sleep(Duration::from_secs(60)).await;
        // A worker also collects by the last that it has heard.
        world.store.collect(heard, |_| false);
    }

    // The first page ends before the commit.
    let after = world.store.cursor(SHARD);
    world.store.follow(SHARD, Span { after, through: Snapshot(after.0 + 1) }, &[]).unwrap();
    world.store.collect(world.newest, |_| false);
    rest().await;
    go_on_alone(&world).await;
    world.machine.fail_reads(None);
    go_on_alone(&world).await;
    assert_whole(&world).await;
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_file_goes_once_an_idle_ledger_is_heard_again() {
    let mut world = World::new(0).await;
    world.save(1).await;
    rest().await;
    let path = world.files(".log").remove(0);
    let bad_sector = world.machine.open(&path).unwrap().size().unwrap();
    let failed = Attempt { writer: WriterId(2), serial: 0 };
    world.store.put(SHARD, failed, Digest([0; 16]), vec![1; 10].into()).await.unwrap();
    world.machine.fail_reads_from(Some(&path), bad_sector);
    world.scrub().await;
    tokio::time::sleep(Duration::from_secs(1200)).await;
    assert_eq!(world.store.files_quarantined(SHARD), 1);

    go_on_alone(&world).await;
    assert_eq!(world.store.files_quarantined(SHARD), 0);
    assert!(!world.files(".log").contains(&path));
    assert_whole(&world).await;
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_lands_in_the_bad_part_of_a_file_begins_its_wait_anew() {
    for restarts in [false, true] {
        const BAD_SECTOR: u64 = 64 << 10;
        let mut world = World::new(0).await;
        world.save(1).await;
        let path = world.files(".log").remove(0);
        let (other, bytes) = (Attempt { writer: WriterId(2), serial: 0 }, BAD_SECTOR as usize);
        world.store.put(SHARD, other, Digest([0; 16]), vec![1; bytes].into()).await.unwrap();
        world.send(1).await;
        world.machine.fail_reads_from(Some(&path), BAD_SECTOR);
        if restarts {
            world.begin_incarnation(world.machine.restart()).await;
        }
        world.scrub().await;
        world.feed();
        tokio::time::sleep(Duration::from_secs(780)).await;

        world.commit();
        let mut waited_s = 0;
        while world.files(".log").contains(&path) {
            world.repair().await;
            world.scrub().await;
            go_on_alone(&world).await;
            waited_s += 10;
            assert!(waited_s < 700);
        }
        // A new incarnation appends to a new file.
        assert_eq!(waited_s < 600, restarts, "{waited_s}");
        assert_whole(&world).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_copy_stays_for_as_long_as_it_may_be_committed() {
    let mut world = World::new(0).await;
    world.save(1).await;
    world.send(1).await;
    rest().await;
    world.machine.fail_reads(Some(".log"));
    world.scrub().await;
    world.repair().await;
    for _ in 0..20 {
        tokio::time::sleep(Duration::from_secs(60)).await;
        world.feed();
        world.store.collect(world.newest, |attempt| attempt.serial == 0);
    }
    world.machine.fail_reads(None);
    world.commit();
    go_on_alone(&world).await;
    assert_whole(&world).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_unread_since_the_start_stays_for_as_long_as_it_may_be_committed() {
    const BAD_SECTOR: u64 = 64 << 10;
    let mut world = World::new(0).await;
    world.save(1).await;
    let path = world.files(".log").remove(0);
    let (failed, bytes) = (Attempt { writer: WriterId(2), serial: 0 }, BAD_SECTOR as usize);
    world.store.put(SHARD, failed, Digest([0; 16]), vec![1; bytes].into()).await.unwrap();
    world.send(1).await;
    world.machine.fail_reads_from(Some(&path), BAD_SECTOR);
    world.begin_incarnation(world.machine.restart()).await;
    world.repair().await;
    assert!(world.store.files_quarantined(SHARD) == 1);
    for _ in 0..20 {
        tokio::time::sleep(Duration::from_secs(60)).await;
        world.feed();
        world.store.collect(world.newest, |attempt| attempt.serial == 0);
    }
    world.machine.fail_reads(None);
    world.commit();
    go_on_alone(&world).await;
    assert_whole(&world).await;
}

#[test]
fn a_segment_that_returns_after_some_of_its_batches_were_fetched_gives_the_others() {
    for_seeds_and_setups(4, async |mut world| {
        world.save(16).await;
        rest().await;
        world.save(2).await;
        world.machine.fail_reads(Some(".segment"));
        world.scrub().await;
        world.feed();
        // These make a segment that begins inside the unreadable one, and ends after it.
        for copy in &world.committed[14..16] {
            copy.put(&world.store).await.unwrap();
        }
        rest().await;
        world.machine.fail_reads(None);
        go_on_alone(&world).await;
        assert_whole(&world).await;
        world.check_recovers().await;
    });
}

#[test]
fn an_error_at_any_step_of_a_rewrite_after_an_expiry_loses_nothing() {
    for steps in 0..12 {
        for_seeds(4, async |mut world| {
            world.save(4).await;
            rest().await;
            world.machine.fail_once_after(steps);
            world.expire(3);
            go_on_alone(&world).await;
            assert_whole(&world).await;
        });
    }
}

#[test]
fn a_folder_that_was_away_during_a_start_is_taken_in_again() {
    for_seeds_and_setups(4, async |mut world| {
        world.save(11).await;
        rest().await;
        let away = world.machine.image();
        // The folder of another shard makes the next generation a higher one.
        let other = DiskImage { files: [("shards/9-9-5/empty.log".into(), Vec::new())].into() };
        world.begin_incarnation(world.machine.restart_from(other)).await;
        world.save(6).await;
        rest().await;

        let mut both = world.machine.image();
        both.files.extend(away.files);
        world.begin_incarnation(world.machine.restart_from(both)).await;
        go_on_alone(&world).await;
        assert_whole(&world).await;
        world.check_recovers().await;

        world.store.remove(SHARD);
        rest().await;
        assert!(world.files("").iter().all(|path| !path.starts_with("shards/3-7-")));
    });
}

#[test]
fn the_sources_of_a_merge_outlast_a_start_at_which_its_result_is_rotten() {
    for_seeds(4, async |mut world| {
        world.save(12).await;
        rest().await;
        let sources = world.machine.image().files;
        world.save(4).await;
        rest().await;
        world.spoil(&world.committed[5], ".segment");
        for (path, bytes) in sources.iter().filter(|(path, _)| path.ends_with(".segment")) {
            world.machine.replace(path, bytes).unwrap();
        }
        world.begin_incarnation(world.machine.restart()).await;
        go_on_alone(&world).await;
        assert_whole(&world).await;
        assert_eq!(world.files(".segment").len(), 1);
    });
}
