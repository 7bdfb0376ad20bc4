//! Rows that an operator lets count again after their erasure lie at their owners like any others.

use super::*;

#[tokio::test(start_paused = true)]
async fn readmitted_rows_claim_their_keys_and_yield_to_other_owners() {
    for rounds in [1, 40] {
        let mut story = Story::erasing().await;
        for time in 1..=rounds {
            story.save(0, id("a", time as u64), &readings([-1, -2, 3], time)).await.unwrap();
        }
        let wrong_clock = 400 * 86_400;
        story.save(0, id("a", 99), &vec![(-3, wrong_clock), (3, 99)]).await.unwrap();
        seconds(60).await;
        let home = story.owner(3, 0);
        let workers = story.cluster.replicas(home.0);
        let mut disks = Vec::from_iter(workers.iter().map(|&it| story.cluster.machine(it).image()));

        crate::quarantine::delete_negatives(&story.cluster).await;
        story.await_erasures().await;
        story.save(0, id("b", 1), &readings([-2, 10], 1)).await.unwrap();
        assert_ne!(story.owner(-2, 1), home);

        let shard = format!("shards/{}-{}-", story.table().id.0, home.0);
        let log = disks[0].files.keys().find(|it| it.starts_with(&shard) && it.ends_with(".log"));
        let order = format!("{}/readmit", log.unwrap().rsplit_once('/').unwrap().0);
        disks[0].files.insert(order, Vec::new());
        let machines = Vec::from_iter(workers.iter().map(|&it| story.cluster.kill(it)));
        for ((worker, machine), disk) in workers.into_iter().zip(machines).zip(disks) {
            story.cluster.start(worker, machine.restart_from(disk)).await;
        }
        seconds(60).await;

        assert_eq!(story.fetch(&id("a", 1), None).await.unwrap(), [(-1, 1), (3, 1)]);
        assert_eq!(story.rows_at_their_owners().await, 30 + 2 * rounds as usize + 2 + 2);
        let table = story.table();
        let keys = RowKeys::of(&table, &story.arrow(&vec![(-1, 1), (-3, wrong_clock)])).unwrap();
        let owners = story.cluster.ledger(0).owners(table.id, &keys.fingerprints).unwrap();
        let plain = Owners::only(home);
        assert_eq!(owners, [plain.clone(), plain.reserving(Some(keys.times[1]))].map(Some));
    }
}
