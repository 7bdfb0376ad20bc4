//! A ledger's files with changed contents and true checksums.

use crc32c::crc32c;
use tallyfold_mutate::{Mutator, excusing, for_cases};

use crate::{
    MOST_BYTES,
    cluster::{Cluster, runtime},
    is_in_raft,
};

/// Changes one of a file's frames. Each is a length, its checksum, the body's checksum and the body.
fn forge(mut file: &[u8], mutator: &mut Mutator) -> Vec<u8> {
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
        [&length[..], &crc32c(&length).to_le_bytes(), &crc32c(body).to_le_bytes(), body].concat()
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
        disks[0].files.insert(path.clone(), forge(file, &mut mutator));
        let life = async { Cluster::on(disks).await?.work().await };
        excusing(is_in_raft, || runtime().block_on(life)).ok();
    });
}
