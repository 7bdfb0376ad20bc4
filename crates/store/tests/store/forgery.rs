//! Records and indexes with changed contents and true checksums. The rows may then be wrong, but
//! the store must not panic, hang or ask for all of the memory.

use crc32c::{crc32c, crc32c_append};
use tallyfold_host::Host;
use tallyfold_model::{ClusterKey, KeySet, Span};
use tallyfold_mutate::{Mutator, for_cases};
use tallyfold_store::{Scan, Store, Wanted};

use crate::world::*;

/// Changes one of the frames of a log, or of the index with which a segment starts.
pub fn forge(path: &str, mut rest: &[u8], change: impl FnOnce(&mut [Vec<u8>])) -> Vec<u8> {
    // A segment's frames do not depend on the generation of their folder.
    let name = if path.ends_with(".log") { path.into() } else { path.replace("-1/", "/") };
    let mut bodies = Vec::new();
    while let Some(&length) = rest.first_chunk()
        && (bodies.len() < 3 || path.ends_with(".log"))
    {
        let body;
        (body, rest) = rest[12..].split_at(u32::from_le_bytes(length) as usize);
        bodies.push(body.to_vec());
    }
    change(&mut bodies);
    let mut file = Vec::new();
    for body in bodies {
        let header = [body.len() as u32, crc32c(&body)].map(u32::to_le_bytes).concat();
        let salt = crc32c_append(crc32c(name.as_bytes()), &(file.len() as u64).to_le_bytes());
        file.extend([&header[..], &crc32c_append(salt, &header).to_le_bytes(), &body].concat());
    }
    [&file, rest].concat()
}

async fn story(setup: Setup, mut mutator: Mutator) {
    let mut world = World::of(setup, 0).await;
    world.save(9).await;
    rest().await;
    world.save(2).await;
    world.send(1).await;

    let mut disk = world.machine.image();
    let has_copies = |path: &str, file: &[u8]| !file.is_empty() && !path.ends_with("/format.log");
    let mut files =
        Vec::from_iter(disk.files.iter_mut().filter(|(path, file)| has_copies(path, file)));
    let (path, file) = files.swap_remove(mutator.below(files.len()));
    assert!(forge(path, file, |_| ()) == *file, "the checksums forged for {path} are not true");
    *file = forge(path, file, |bodies| {
        let victim = mutator.below(bodies.len());
        bodies[victim] = mutator.bytes(&bodies[victim]);
    });
    let host = Host::new(world.machine.restart_from(disk));
    let Ok(store) = Store::open(host, tiny()).await else { return };
    declare(&store, table());
    world.store = store;

    for _ in 0..2 {
        if let Ok(reader) = world.store.local_reader(SHARD) {
            scanned(&reader, everything(Span::through(reader.through()))).ok();
        }
        let wanted = world.committed.iter().map(|copy| Wanted::from(&copy.entry)).collect();
        world.store.read(SHARD, wanted, usize::MAX).await;
        world.scrub().await;
        world.save(3).await;
        for copy in &world.committed {
            copy.put(&world.store).await.ok();
        }
        rest().await;
    }
}

#[test]
fn a_store_opens_scans_and_flushes_a_forged_log_or_index() {
    for setup in [APART, PAGED] {
        for_cases(400, 2 * tallyfold_codec::LARGEST_COLUMN_BYTES, |mutator| {
            runtime().block_on(story(setup, mutator));
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_wrong_key_in_an_index_hides_no_rows_from_a_scan() {
    let mut world = World::of(APART, 0).await;
    world.save(4).await;
    rest().await;
    let (mut disk, path) = (world.machine.image(), world.files(".segment").remove(0));
    let file = disk.files.get_mut(&path).unwrap();
    *file = forge(&path, file, |bodies| {
        let directory = &mut bodies[1];
        let key = directory.windows(2).position(|bytes| bytes == b"d1").unwrap();
        directory[key + 1] = b'7';
    });
    world.begin_incarnation(world.machine.restart_from(disk)).await;
    world.feed();
    let keys = KeySet::Only([ClusterKey::Text("d1".into())].into());
    let scan = Scan { keys, ..everything(Span::through(world.newest)) };
    let reader = world.store.reader(SHARD, world.newest, 4).await;
    let found = reader.and_then(|reader| scanned(&reader, scan));
    assert!(found.is_err() || found == Ok(ids([1])), "rows are missing");
}
