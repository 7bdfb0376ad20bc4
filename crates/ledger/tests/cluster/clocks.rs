//! No wall clock hurries an expiry or a purge, and one wrong clock delays none.

use tallyfold_host::Machine;
use tallyfold_ledger::{AlterTable, Outcome, Step};
use tallyfold_model::*;
use tokio::time::sleep;

use crate::{
    harness::*,
    retention::{SECOND, Story, YEAR},
};

impl Story {
    fn jump_clocks(&self, micros: i64) {
        self.cluster.nodes.values().for_each(|node| node.machine.jump_clock(micros));
    }

    async fn take(&self, node: u32, step: Step) -> Result<Snapshot> {
        soon(self.cluster.ledger(node).transact(step.into())).await
    }

    async fn set_retention(&mut self, seconds: u64) {
        let table = self.cluster.ledger(0).catalog().table("r").unwrap().clone();
        let spec = TableSpec { retention: Some(ms(1000 * seconds)), ..table.spec.clone() };
        let alterations = table.history.alterations.len();
        let alter =
            AlterTable { id: table.id, alterations, spec, views: Vec::new(), only_renames: false };
        self.altered = self.take(0, Step::AlterTable(alter)).await.unwrap();
    }

    async fn drop_for_a_minute(&self, through: u32) {
        let (id, name) = (self.shard.table, "r".into());
        self.take(through, Step::SoftDropTable { id, name, grace: ms(60_000) }).await.unwrap();
    }

    fn is_purged(&self) -> bool {
        !self.cluster.ledger(0).catalog().tables.contains_key(&self.shard.table)
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_from_the_future_does_not_vouch_for_clocks_that_are_ahead() {
    let story = Story::new().await;
    story.save(0, 0).await;
    story.save(1, 2 * YEAR / SECOND).await;
    story.jump_clocks(YEAR);
    sleep(ms(8000)).await;
    assert_eq!(story.listed(0, None).await, [0, 1]);
    sleep(ms(4000)).await;
    assert_eq!(story.listed(0, None).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn a_change_of_retention_does_not_vouch_for_clocks_that_are_ahead() {
    for jumps_first in [true, false] {
        let mut story = Story::new().await;
        story.save(0, 0).await;
        story.jump_clocks(if jumps_first { YEAR } else { 0 });
        story.set_retention(60).await;
        story.jump_clocks(YEAR);
        sleep(ms(55_000)).await;
        assert_eq!(story.listed(0, None).await, [0]);
        sleep(ms(8000)).await;
        assert!(story.listed(0, None).await.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_grace_period_is_whole_whichever_clocks_are_wrong() {
    for (one_before, all_before, all_after) in [(-YEAR, 0, 0), (0, -YEAR, YEAR), (0, 0, YEAR)] {
        let story = Story::new().await;
        sleep(ms(40_000)).await;
        story.cluster.nodes[&1].machine.jump_clock(one_before);
        story.jump_clocks(all_before);
        story.drop_for_a_minute(1).await;
        story.jump_clocks(all_after);
        sleep(ms(59_000)).await;
        assert!(!story.is_purged());
        sleep(ms(3000)).await;
        assert!(story.is_purged());
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_leader_delays_no_expiry() {
    let story = Story::new().await;
    story.cluster.nodes[&story.cluster.leader(0).await].machine.jump_clock(-YEAR);
    story.save(0, 0).await;
    sleep(ms(12_000)).await;
    assert!(story.listed(0, None).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn one_slow_clock_puts_no_time_back_while_another_voter_is_away() {
    let story = Story::new().await;
    let leader = story.cluster.leader(0).await;
    story.cluster.kill(if leader == 1 { 2 } else { 1 });
    story.cluster.nodes[&leader].machine.jump_clock(-YEAR);
    sleep(ms(3000)).await;
    assert_eq!(story.commit(0, -100).await.map_err(|error| error.code), Err(Code::Expired));
}

#[tokio::test(start_paused = true)]
async fn one_wrong_clock_misdates_no_snapshot_while_another_voter_is_away() {
    for (wrong, is_leaders) in [(-45, false), (-45, true), (45, false), (45, true), (-600, true)] {
        let story = Story::keeping(3600).await;
        sleep(ms(2000)).await;
        let leader = story.cluster.leader(0).await;
        let (away, follower) = ((leader + 1) % 3, (leader + 2) % 3);
        let (odd, right) = if is_leaders { (leader, follower) } else { (follower, leader) };
        story.cluster.kill(away);
        story.cluster.nodes[&odd].machine.jump_clock(wrong * SECOND);
        let now = || story.cluster.nodes[&right].machine.wall_clock_micros();
        let mut saved = Vec::new();
        for seq in 0..100 {
            let outcome = soon(story.commit(seq, 0)).await;
            let Ok(Outcome::Saved(snapshot)) = outcome else { panic!("{outcome:?}") };
            sleep(ms(50)).await;
            saved.push((snapshot, now()));
            sleep(ms(950)).await;
        }
        let ledger = story.cluster.ledger(odd);
        for (&(snapshot, time), &(next, _)) in saved.iter().zip(&saved[1..]) {
            assert_eq!(ledger.micros_until(time).await.unwrap(), 0);
            let span = ledger.snapshots_at(time).await.unwrap();
            assert!(span.is_empty() && (snapshot..next).contains(&span.after), "{wrong}: {span:?}");
        }
        assert!(ledger.micros_until(now() + 20 * SECOND).await.unwrap() > 19_000_000);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_stays_slow_notices_that_the_other_clocks_have_returned() {
    let story = Story::new().await;
    story.save(0, 0).await;
    story.jump_clocks(-YEAR);
    sleep(ms(3000)).await;
    story.jump_clocks(YEAR);
    story.cluster.nodes[&story.cluster.leader(0).await].machine.jump_clock(-YEAR);
    sleep(ms(10_000)).await;
    assert!(story.listed(0, None).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn restarts_in_turn_delay_no_expiry() {
    let mut story = Story::keeping(1440).await;
    story.save(0, -1400).await;
    let start = story.cluster.nodes[&0].machine.wall_clock_micros();
    for node in (0..3).cycle() {
        story.cluster.restart(node).await;
        story.cluster.settle().await;
        sleep(ms(3000)).await;
        if story.cluster.nodes[&0].machine.wall_clock_micros() > start + 110 * SECOND {
            break;
        }
    }
    assert!(story.listed(0, None).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_table_that_is_made_under_fast_clocks_takes_the_rows_of_today() {
    let mut story = Story::new().await;
    story.jump_clocks(YEAR);
    let spec = TableSpec { retention: Some(ms(10_000)), ..table("later") };
    story.take(0, Step::CreateTable(spec)).await.unwrap();
    story.jump_clocks(-YEAR);
    story.shard.table = story.cluster.ledger(0).catalog().table("later").unwrap().id;
    story.save(0, 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_longer_retention_takes_late_rows_but_none_as_old_as_a_batch_that_has_expired() {
    let mut story = Story::new().await;
    story.set_retention(1000).await;
    story.save(0, -500).await;
    story.set_retention(10).await;
    sleep(ms(2000)).await;
    assert_eq!(story.commit(1, -100).await.unwrap_err().code, Code::Expired);
    story.set_retention(1000).await;
    assert!(matches!(story.commit(1, -100).await, Ok(Outcome::Saved(_))));
    assert_eq!(story.commit(0, -500).await.unwrap_err().code, Code::Expired);
    assert_eq!(story.listed(0, None).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn the_outage_of_every_machine_delays_expiry_until_the_time_is_set() {
    let mut story = Story::new().await;
    story.save(0, 0).await;
    (0..3).for_each(|node| story.cluster.kill(node));
    sleep(ms(600_000)).await;
    for node in 0..3 {
        story.cluster.restart(node).await;
    }
    sleep(ms(5000)).await;
    assert_eq!(story.listed(0, None).await, [0]);
    let ledger = story.cluster.ledger(1);
    assert!((600 * SECOND..610 * SECOND).contains(&ledger.clock_gap_micros()));

    soon(ledger.set_time(story.cluster.nodes[&0].machine.wall_clock_micros())).await.unwrap();
    sleep(ms(1000)).await;
    assert!(story.listed(0, None).await.is_empty());
    assert!(ledger.clock_gap_micros().abs() < SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_time_that_is_set_too_late_ends_no_grace_period_and_waits_for_the_clocks() {
    let story = Story::new().await;
    story.save(0, 0).await;
    story.drop_for_a_minute(0).await;
    let wrong = story.cluster.nodes[&0].machine.wall_clock_micros() + YEAR;
    soon(story.cluster.ledger(0).set_time(wrong)).await.unwrap();
    sleep(ms(5000)).await;
    story.take(0, Step::UndropTable { id: story.shard.table, name: "r".into() }).await.unwrap();
    assert_eq!(story.listed(0, None).await, [0]);
}

#[tokio::test(start_paused = true)]
async fn the_time_that_erasures_wait_for_follows_no_wall_clock() {
    let story = Story::new().await;
    let ledger = story.cluster.ledger(story.cluster.leader(0).await);
    let due = soon(ledger.steady_micros()).await + 30 * SECOND;
    for jump in [-YEAR, 2 * YEAR, -2 * YEAR] {
        story.jump_clocks(jump);
        assert!(!ledger.has_time_come(due).await);
    }
    sleep(ms(30_000)).await;
    assert!(ledger.has_time_come(due).await);
}

#[tokio::test(start_paused = true)]
async fn a_time_that_began_under_fast_clocks_is_put_back_with_them() {
    begin_under_fast_clocks(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_row_from_those_fast_clocks_does_not_keep_the_time_ahead() {
    begin_under_fast_clocks(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_table_with_a_row_from_those_fast_clocks_takes_the_rows_of_today() {
    let story = founded_under_wrong_clocks(YEAR).await;
    story.save(9, 0).await;
    story.jump_clocks(-YEAR);
    sleep(ms(2000)).await;
    assert!(matches!(story.commit(0, -YEAR / SECOND).await, Ok(Outcome::Saved(_))));
    sleep(ms(25_000)).await;
    assert_eq!(story.listed(0, None).await, [9]);
}

async fn founded_under_wrong_clocks(lead_micros: i64) -> Story {
    let members = Vec::from_iter((0..3).map(|node| member(node, 3)));
    let cluster = Cluster::unfounded(1, members.clone(), |_| ()).await;
    cluster.nodes.values().for_each(|node| node.machine.jump_clock(lead_micros));
    soon(cluster.ledger(0).init(members)).await.unwrap();
    soon(cluster.ledger(0).transact(Step::CreateTable(table("t")).into())).await.unwrap();
    Story::on(cluster, 20).await
}

async fn begin_under_fast_clocks(has_future_row: bool) {
    let mut story = founded_under_wrong_clocks(YEAR).await;
    if has_future_row {
        story.save(9, 0).await;
    }
    story.jump_clocks(-YEAR);
    sleep(ms(2000)).await;
    if has_future_row {
        let spec = TableSpec { retention: Some(ms(20_000)), ..table("later") };
        story.take(0, Step::CreateTable(spec)).await.unwrap();
        story.shard.table = story.cluster.ledger(0).catalog().table("later").unwrap().id;
    }
    story.save(0, -YEAR / SECOND).await;
    story.jump_clocks(YEAR / 2);
    sleep(ms(16_000)).await;
    assert_eq!(story.listed(0, None).await, [0]);
    sleep(ms(5000)).await;
    assert!(story.listed(0, None).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn clocks_that_were_slow_for_a_while_delay_no_later_expiry() {
    let story = Story::new().await;
    story.save(0, 0).await;
    story.jump_clocks(-YEAR);
    sleep(ms(5000)).await;
    story.jump_clocks(YEAR);
    sleep(ms(7000)).await;
    assert!(story.listed(0, None).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_time_that_slow_clocks_have_put_back_goes_on_once_a_row_bears_it_out() {
    let story = Story::new().await;
    story.jump_clocks(-YEAR);
    sleep(ms(2000)).await;
    story.jump_clocks(YEAR);
    story.save(0, 0).await;
    sleep(ms(10_000)).await;
    assert!(story.listed(0, None).await.is_empty());
}
