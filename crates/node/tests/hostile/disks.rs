//! The files of the ledger and of summaries, with changed contents and true checksums.

use std::time::Duration;

use crc32c::{crc32c, crc32c_append};
use tallyfold_mutate::{Mutator, excusing, for_cases};
use tokio::time::sleep;

use crate::{
    MOST_BYTES,
    cluster::{Cluster, runtime},
    is_in_raft,
};

/// Changes one of a file's frames. Each is a length, its checksum, the body's checksum and the body.
/// The checksums of the log are mixed with the salt that ends its name.
fn forge(path: &str, mut file: &[u8], mutator: &mut Mutator) -> Vec<u8> {
    let salt = path.split_once("/log/").and_then(|(_, name)| name.split_once('-'));
    let salt = salt.map_or(0, |(_, salt)| u64::from_str_radix(salt, 16).unwrap());
    let mut bodies = Vec::new();
    while let Some(&length) = file.first_chunk() {
        let body;
        (body, file) = file[12..].split_at(u32::from_le_bytes(length) as usize);
        bodies.push(body.to_vec());
    }
    let victim = mutator.below(bodies.len());
    bodies[victim] = mutator.bytes(&bodies[victim]);
    let seal = |body: &Vec<u8>| {
        let length = (body.len() as u32).to_le_bytes();
        let sums = (u64::from(crc32c(body)) << 32 | u64::from(crc32c(&length))) ^ salt;
        [&length[..], &sums.to_le_bytes(), body].concat()
    };
    bodies.iter().flat_map(seal).collect()
}

#[test]
fn a_node_starts_from_a_forged_log_ballot_checkpoint_index_or_card() {
    let sound = runtime().block_on(async { Cluster::filled().await.disks() });
    runtime().block_on(async { Cluster::on(sound.clone()).await?.work().await }).unwrap();
    let files = sound[0].files.iter();
    let files = files.filter(|(path, file)| path.starts_with("ledger") && !file.is_empty());
    let files: Vec<_> = files.collect();
    for_cases(24, MOST_BYTES, |mut mutator| {
        let (mut disks, &(path, file)) = (sound.clone(), mutator.pick(&files));
        disks[0].files.insert(path.clone(), forge(path, file, &mut mutator));
        let incarnation = async { Cluster::on(disks).await?.work().await };
        excusing(is_in_raft, || runtime().block_on(incarnation)).ok();
    });
}

#[test]
fn a_node_starts_from_a_forged_manifest_page_dictionary_or_directory() {
    const COUNTS: &str =
        "SELECT date_trunc('day', ts), count(DISTINCT id), avg(x) FROM t GROUP BY 1";
    let sound = runtime().block_on(async {
        let cluster = Cluster::filled_for_rounds().await;
        cluster.ask(&format!("CREATE MATERIALIZED VIEW counts AS {COUNTS}"), None).await.unwrap();
        sleep(Duration::from_secs(40)).await;
        cluster.disks()
    });
    let is_summary = |path: &str| path.contains("/summaries/") || path.starts_with("directories/");
    let files = Vec::from_iter(sound[0].files.iter().filter(|(path, _)| is_summary(path)));
    for_cases(24, MOST_BYTES, |mut mutator| {
        let &(path, file) = mutator.pick(&files);
        let name = path.rsplit('/').next().unwrap();
        let mut forged = mutator.bytes(&file[..file.len() - 4]);
        forged.extend(crc32c_append(crc32c(name.as_bytes()), &forged).to_le_bytes());
        let mut disks = sound.clone();
        disks[0].files.insert(path.clone(), forged);
        let incarnation = async {
            let cluster = Cluster::on(disks).await?;
            cluster.work().await?;
            sleep(Duration::from_secs(4)).await;
            cluster.ask(COUNTS, None).await
        };
        runtime().block_on(incarnation).ok();
    });
}
