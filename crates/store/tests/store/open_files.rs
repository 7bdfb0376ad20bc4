//! A store may have more shards than its process may have open files.

use tallyfold_host::{Host, MemoryMachine};
use tallyfold_model::{Shard, TableId};

use crate::world::*;

#[tokio::test(start_paused = true)]
async fn more_shards_than_descriptors_are_written_and_read_after_a_power_loss() {
    let mut machine = MemoryMachine::new(0);
    machine.limit_open_files(32);
    let shards = || (0..100).map(|id| Shard { table: TableId(id), ..SHARD });
    for round in 0..2 {
        let host = Host::new(machine.clone());
        let store = open_store(host.clone(), tiny(), table()).await;
        for Copy { entry, bytes } in [2 * round, 2 * round + 1].map(Copy::new) {
            for shard in shards() {
                store.put(shard, entry.attempt, entry.digest, bytes.clone()).await.unwrap();
            }
        }
        for Copy { entry, bytes } in (0..2 * round + 2).map(Copy::new) {
            for shard in shards() {
                let read = store.read(shard, vec![(&entry).into()], usize::MAX).await;
                assert_eq!(read[0].as_ref().unwrap().bytes, bytes);
            }
        }
        host.stop();
        machine = machine.power_loss();
    }
}

#[tokio::test(start_paused = true)]
async fn a_lack_of_descriptors_is_not_taken_for_damage() {
    let mut world = World::new(0).await;
    world.save(17).await;
    rest().await;
    world.machine.limit_open_files(0);
    let relief = async {
        rest().await;
        assert_eq!(
            (world.store.files_quarantined(SHARD), world.status().followed),
            (0, world.newest)
        );
        world.machine.limit_open_files(1000);
    };
    tokio::join!(biased; world.scrub(), relief);
    world.check_claims().await.unwrap();
}
