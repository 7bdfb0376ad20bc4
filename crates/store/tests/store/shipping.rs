//! A store takes another's segment files, and no break, damage or mismatch on the way does harm.

use std::time::Duration;

use bytes::Bytes;
use tallyfold_host::{Disk, Host, MemoryMachine};
use tallyfold_model::{Error, Result, RetentionWatermark, Snapshot, Span};
use tallyfold_store::{Arrival, Flaw, SegmentId, Store, StoreConfig};
use tokio::time::timeout;

use crate::{erasure::scattered, verification::UNSEEN, world::*};

const NONE: [u64; 0] = [];
const ALL: Span = Span { after: Snapshot::EMPTY, through: Snapshot(u64::MAX) };
/// Far longer than any transfer takes on a machine that still runs.
const UNLESS_HALTED: Duration = Duration::from_secs(60);

/// Another replica, whose segments have ten batches where the world's own have four.
struct Holder {
    machine: MemoryMachine,
    store: Store,
}

/// What some transfers have done.
#[derive(Debug, Default, PartialEq)]
struct Shipped {
    bytes: u64,
    installed: u64,
    unpacked_copies: u64,
}

impl Holder {
    async fn of(world: &World) -> Self {
        let machine = MemoryMachine::new(0);
        let config = StoreConfig { segment_batches: 10, ..world.setup.config() };
        let store = open_store(Host::new(machine.clone()), config, table()).await;
        let holder = Self { machine, store };
        holder.catch_up(world).await;
        holder
    }

    async fn catch_up(&self, world: &World) {
        let span = Span { after: self.store.cursor(SHARD), through: world.newest };
        let mut entries = Vec::new();
        for copy in world.committed.iter().filter(|copy| span.contains(copy.entry.snapshot)) {
            copy.put(&self.store).await.unwrap();
            entries.push(copy.entry.clone());
        }
        self.store.expire(SHARD, world.watermark);
        self.store.follow(SHARD, span, &entries).unwrap();
        rest().await;
    }

    fn files(&self) -> Vec<SegmentId> {
        self.store.offers(SHARD, ALL).iter().map(|offer| offer.id).collect()
    }

    async fn ship(&self, id: SegmentId, store: &Store, shipped: &mut Shipped) -> Result<()> {
        let mut incoming = store.receive(SHARD, id, Default::default()).await?;
        for range in incoming.missing_chunks() {
            let chunk = self.store.read_chunk(SHARD, id, range).await;
            let chunk = chunk.ok_or_else(|| Error::unavailable("the file is gone"))?;
            shipped.bytes += chunk.len() as u64;
            incoming = incoming.append(chunk).await?;
        }
        let Arrival::Unfit(mut unpacker, _) = incoming.finish().await? else {
            shipped.installed += 1;
            return Ok(());
        };
        while let Some(copies) = unpacker.next_copies().await? {
            for (batch, copy) in copies {
                store.put_copy(SHARD, batch.attempt, batch.digest, copy).await?;
                shipped.unpacked_copies += 1;
            }
        }
        Ok(())
    }

    /// Ships each file that is worth it, unless the world's machine halts first.
    async fn repair(&self, world: &mut World) -> Shipped {
        world.feed();
        let mut shipped = Shipped::default();
        for offer in self.store.offers(SHARD, ALL) {
            if world.store.is_worth_shipping(SHARD, &offer) {
                let ship = self.ship(offer.id, &world.store, &mut shipped);
                let _ = timeout(UNLESS_HALTED, ship).await;
            }
        }
        // What the store now says that it holds is as good as acknowledged.
        let followed = world.store.followed(SHARD);
        let held = world.committed.iter().filter(|copy| copy.entry.snapshot <= followed);
        world.acknowledged.extend(held.map(|copy| copy.entry.attempt.serial));
        shipped
    }
}

/// Leaves the world with a segment inside the holder's first, none of the second, and one that
/// straddles the end of the third.
async fn fall_behind(world: &mut World) -> Holder {
    world.save(4).await;
    world.miss(24);
    world.save(4).await;
    rest().await;
    Holder::of(world).await
}

#[test]
fn an_empty_store_takes_just_the_bytes_of_the_files() {
    for_seeds_and_setups(4, async |mut world| {
        world.miss(30);
        let holder = Holder::of(&world).await;
        let offer = holder.store.offers(SHARD, ALL)[0];
        assert!(!world.store.is_worth_shipping(SHARD, &offer), "its entries are not known yet");
        world.feed();
        assert!(world.store.is_unfilled(SHARD));

        let bytes = holder.files().iter().map(|id| id.size_bytes).sum();
        assert_eq!(
            holder.repair(&mut world).await,
            Shipped { bytes, installed: 3, unpacked_copies: 0 }
        );
        assert_eq!(world.store.followed(SHARD), world.newest);
        assert!(!world.store.is_unfilled(SHARD));
        assert_eq!(world.lost().await, NONE);
        world.check_recovers().await;
    });
}

#[test]
fn a_file_with_a_wrong_value_under_good_checksums_is_not_installed() {
    APART.for_seeds(1, async |mut world| {
        let copy = scattered();
        world.pending.push(copy.clone());
        world.miss(30);
        let holder = Holder::of(&world).await;
        for (path, mut file) in holder.machine.image().files {
            if let Some(start) = file.windows(copy.bytes.len()).position(|it| it == copy.bytes) {
                let value = &mut file[start + copy.bytes.len() / 3..];
                value.iter_mut().zip(UNSEEN).for_each(|(byte, flip)| *byte ^= flip);
                holder.machine.replace(&path, &file).unwrap();
            }
        }
        world.feed();
        let id = holder.files()[0];
        let mut incoming = world.store.receive(SHARD, id, Default::default()).await.unwrap();
        for range in incoming.missing_chunks() {
            let chunk = holder.store.read_chunk(SHARD, id, range).await.unwrap();
            incoming = incoming.append(chunk).await.unwrap();
        }
        let arrival = incoming.finish().await.unwrap();
        assert!(matches!(arrival, Arrival::Unfit(_, Flaw::WrongRows)));
    });
}

#[test]
fn files_are_installed_while_a_compaction_of_another_span_is_starved() {
    for_seeds_and_setups(4, async |mut world| {
        world.machine.slow_cores(10 * UNLESS_HALTED);
        world.save(10).await;
        world.miss(20);
        let holder = Holder::of(&world).await;
        assert_eq!(holder.repair(&mut world).await.installed, 2);
        assert_eq!(world.store.followed(SHARD), world.newest);

        world.machine.slow_cores(Duration::ZERO);
        tokio::time::sleep(10 * UNLESS_HALTED).await;
        assert_eq!(world.lost().await, NONE);
        world.check_recovers().await;
    });
}

#[test]
fn a_file_replaces_the_segments_inside_it_and_is_unpacked_if_it_cuts_one() {
    for_seeds_and_setups(4, async |mut world| {
        let holder = fall_behind(&mut world).await;
        let mut shipped = Shipped::default();
        for id in holder.files() {
            holder.ship(id, &world.store, &mut shipped).await.unwrap();
        }
        assert_eq!((shipped.installed, shipped.unpacked_copies), (2, 8));
        assert_eq!(world.store.followed(SHARD), world.newest);
        assert_eq!(world.files(".incoming"), [""; 0]);
        world.check_recovers().await;
    });
}

#[test]
fn a_small_gap_is_not_worth_a_file() {
    for_seeds_and_setups(4, async |mut world| {
        world.save(5).await;
        world.miss(1);
        world.save(4).await;
        assert_eq!(Holder::of(&world).await.repair(&mut world).await, Shipped::default());
    });
}

#[test]
fn a_power_loss_a_kill_or_an_error_at_any_step_loses_nothing_and_the_transfer_resumes() {
    for (setup, last_step) in [(APART, 140), (PAGED, 140), (PAGED.with_parity(), 170)] {
        for steps in 0..=last_step {
            setup.for_seeds(6, async |mut world| {
                let holder = fall_behind(&mut world).await;
                let files = holder.files();
                let fault = world.draw(3);
                match fault {
                    0 => world.machine.fail_once_after(steps),
                    _ => world.machine.halt_after(steps),
                }
                let mut shipped = Shipped::default();
                let all = async {
                    for &id in &files {
                        holder.ship(id, &world.store, &mut shipped).await?;
                    }
                    Result::<()>::Ok(())
                };
                let _ = timeout(UNLESS_HALTED, all).await;
                let followed = world.store.followed(SHARD);
                rest().await;
                assert!(
                    steps < last_step || !world.machine.has_halted(),
                    "some steps are never tried"
                );
                world.machine.fail_once_after(u64::MAX);
                let machine = &world.machine;
                let next = if fault == 1 { machine.restart() } else { machine.power_loss() };
                world.begin_incarnation(next).await;
                assert_eq!(world.lost().await, NONE);
                world.check_claims().await.unwrap();
                world.feed();
                assert!(world.store.followed(SHARD) >= followed);

                // A break costs the chunk in hand and the last on the disk, and a disk's error the file.
                let moved_bytes = shipped.bytes + holder.repair(&mut world).await.bytes;
                let files_bytes: u64 = files.iter().map(|id| id.size_bytes).sum();
                assert!(fault == 0 || moved_bytes <= files_bytes + 2 * tiny().shipping_chunk_bytes);
                world.begin_incarnation(world.machine.power_loss()).await;
                assert_eq!(world.lost().await, NONE);
                world.check_recovers().await;
                assert_eq!(world.files(".incoming"), [""; 0]);
            });
        }
    }
}

#[test]
fn a_file_with_any_flipped_byte_is_not_installed_and_gives_only_right_copies() {
    for setup in [APART, PAGED] {
        setup.for_seeds(1, async |mut world| {
            world.miss(10);
            world.feed();
            let empty = world.machine.image();
            let holder = Holder::of(&world).await;
            let id = holder.files()[0];
            let mut paths = holder.machine.image().files.into_keys();
            let path = paths.find(|path| path.ends_with(".segment")).unwrap();
            let sound = holder.machine.read(&path).unwrap();
            world.acknowledged.extend(0..10);
            for at in 0..sound.len() {
                let mut bytes = sound.to_vec();
                bytes[at] ^= 1 << (at % 8);
                holder.machine.replace(&path, &bytes).unwrap();
                world.begin_incarnation(world.machine.restart_from(empty.clone())).await;
                let shipped = holder.repair(&mut world).await;
                assert_eq!((shipped.bytes, shipped.installed), (id.size_bytes, 0), "byte {at}");
                assert_eq!(world.lost().await.len() as u64, 10 - shipped.unpacked_copies);
                assert!(shipped.unpacked_copies >= 5, "byte {at}");
            }
        });
    }
}

#[test]
fn a_file_whose_batches_are_not_the_ledgers_is_not_installed() {
    let changes: [fn(&mut Vec<Copy>); 4] = [
        |committed| committed[3].entry.digest.0[0] ^= 1,
        |committed| committed[3].entry.attempt.serial += 100,
        |committed| drop(committed.remove(3)),
        |committed| {
            let entry = &committed[3].entry;
            let mut extra = Copy::new(100);
            extra.entry.snapshot = entry.snapshot;
            committed.insert(4, extra);
        },
    ];
    for change in changes {
        for_seeds(1, async |mut world| {
            world.miss(10);
            let holder = Holder::of(&world).await;
            change(&mut world.committed);
            world.feed();
            let mut shipped = Shipped::default();
            holder.ship(holder.files()[0], &world.store, &mut shipped).await.unwrap();
            assert_eq!(shipped.installed, 0);
            assert_eq!(
                shipped.unpacked_copies + world.status().lacking,
                world.committed.len() as u64
            );
            assert!(shipped.unpacked_copies >= 9 && world.status().uncommitted == 0);
        });
    }
}

#[test]
fn lists_are_compared_under_the_receivers_watermark() {
    for_seeds(1, async |mut world| {
        world.miss(10);
        let holder = Holder::of(&world).await;
        world.expire(2);
        world.feed();
        let mut shipped = Shipped::default();
        holder.ship(holder.files()[0], &world.store, &mut shipped).await.unwrap();
        assert_eq!(shipped.installed, 1, "a file may have batches that have expired");
        world.check_recovers().await;
    });
    for_seeds(1, async |mut world| {
        world.miss(10);
        world.feed();
        let holder = Holder::of(&world).await;
        holder.store.expire(SHARD, RetentionWatermark(6));
        rest().await;
        let mut shipped = Shipped::default();
        holder.ship(holder.files()[0], &world.store, &mut shipped).await.unwrap();
        assert_eq!((shipped.installed, shipped.unpacked_copies, world.status().lacking), (0, 4, 6));
        world.check_recovers().await;
    });
}

#[test]
fn a_damaged_segment_is_replaced_by_a_file_that_covers_it() {
    APART.for_seeds(1, async |mut world| {
        world.save(8).await;
        rest().await;
        world.miss(2);
        (0..8).for_each(|at| world.spoil(&world.committed[at], ".segment"));
        world.scrub().await;
        assert_eq!(world.store.offers(SHARD, ALL).len(), 0, "damaged segments are not offered");
        assert_eq!(Holder::of(&world).await.repair(&mut world).await.installed, 1);
        assert_eq!(world.lost().await, NONE);
        world.check_recovers().await;
    });
}

#[test]
fn a_file_that_is_compacted_away_in_a_transfer_leaves_nothing_behind() {
    for_seeds(1, async |mut world| {
        world.miss(30);
        world.feed();
        let holder = Holder::of(&world).await;
        let id = holder.files()[0];
        let incoming = world.store.receive(SHARD, id, Default::default()).await.unwrap();
        let mut chunks = incoming.missing_chunks();
        let chunk = holder.store.read_chunk(SHARD, id, chunks.next().unwrap()).await.unwrap();
        let incoming = incoming.append(chunk).await.unwrap();
        assert!(incoming.append(Bytes::from_static(b"short")).await.is_err());

        world.miss(10);
        holder.catch_up(&world).await;
        assert_eq!(holder.store.read_chunk(SHARD, id, chunks.next().unwrap()).await, None);
        assert_eq!(holder.repair(&mut world).await.installed, 1);
        assert_eq!(world.files(".incoming"), [""; 0]);
        world.check_recovers().await;
    });
}

#[test]
fn no_mix_of_shipping_expiry_compaction_and_crashes_loses_a_copy() {
    for_seeds_and_setups(200, async |mut world| {
        let holder = Holder::of(&world).await;
        for _incarnation in 0..5 {
            world.machine.halt_after(world.draw(200));
            for _ in 0..20 {
                match world.draw(16) {
                    _ if world.machine.has_halted() => break,
                    0..3 => world.miss(world.draw(12)),
                    3..6 => {
                        holder.catch_up(&world).await;
                        holder.repair(&mut world).await;
                    }
                    6 => world.machine.fail_once_after(world.draw(20)),
                    7 => world.expire(world.draw(world.committed.len() as u64 + 1) as i64),
                    8..12 => world.save(world.draw(6)).await,
                    _ => world.step().await,
                }
            }
            world.machine.fail_once_after(u64::MAX);
            let machine = &world.machine;
            let next = if world.draw(2) == 0 { machine.restart() } else { machine.power_loss() };
            world.begin_incarnation(next).await;
            assert_eq!(world.lost().await, NONE);
            world.feed();
            world.check_claims().await.unwrap();
        }
        world.check_recovers().await;
    });
}
