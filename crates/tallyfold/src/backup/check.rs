//! Reads and decodes every file of a backup, as a restore does before it makes any table.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use tallyfold_backup::{
    Destination, Manifest, Part, PartFile, PartName, PartReader, TableManifest,
};
use tallyfold_model::{BatchId, TableId};
use tokio::task::spawn_blocking;

use super::progress::Progress;

/// The identities under which some batches of states are restored instead of their own, by each one's
/// table, file and place in that. Two folds may have had the same, and both count.
pub type Twins = BTreeMap<(TableId, PartName, usize), BatchId>;

fn files(manifest: &Manifest) -> impl Iterator<Item = (&TableManifest, PartFile)> {
    let tables = manifest.tables.iter();
    tables.flat_map(|it| it.parts.iter().flat_map(Part::files).map(move |file| (it, file)))
}

pub fn rows_in(manifest: &Manifest) -> u64 {
    files(manifest).map(|(_, file)| file.name.rows).sum()
}

/// Fails with the name of every file that cannot be restored. Some may be known to be `sound`.
pub async fn check_files(
    source: &Destination,
    manifest: &Manifest,
    sound: &BTreeSet<(TableId, PartFile)>,
    jobs: usize,
) -> Result<Twins> {
    let doubtful = files(manifest).filter(|(table, file)| !sound.contains(&(table.id, *file)));
    let doubtful = Vec::from_iter(doubtful);
    let progress = Progress::new("checking", doubtful.iter().map(|(_, file)| file.name.rows).sum());
    let checks = stream::iter(doubtful).map(async |(table, file)| {
        let folds = check_file(source, table, file).await;
        progress.advance(file.name.rows);
        (table.id, file.name, folds)
    });
    let (mut checks, mut flaws, mut folds) = (checks.buffered(jobs), Vec::new(), Vec::new());
    while let Some((table, file, checked)) = checks.next().await {
        match checked {
            Ok(own) => folds.extend((0..).zip(own).map(|(at, it)| ((table, file, at), it))),
            Err(flaw) => flaws.push(format!("{flaw:#}")),
        }
    }
    ensure!(flaws.is_empty(), "the backup cannot be restored:\n{}", flaws.join("\n"));
    Ok(twins_among(folds))
}

/// Gives the identities of its batches, if they are a view's states.
async fn check_file(
    source: &Destination,
    table: &TableManifest,
    file: PartFile,
) -> Result<Vec<BatchId>> {
    let contents = source.read_part(&table.spec.name, file).await?;
    let (spec, has_states) = (table.spec.clone(), table.states_of.is_some());
    let decoding = spawn_blocking(move || {
        let (reader, mut folds) = (PartReader::new(contents)?, Vec::new());
        reader.require_columns_of(&spec)?;
        for batch in reader {
            folds.extend(has_states.then_some(batch?.0.batch));
        }
        anyhow::Ok(folds)
    });
    decoding.await?.with_context(|| format!("table {}, file {}", table.spec.name, file.name))
}

/// The outcome depends only on the backup, so every run of a restore gives a batch the same identity.
fn twins_among(folds: Vec<((TableId, PartName, usize), BatchId)>) -> Twins {
    let mut taken = BTreeSet::new();
    let mut twins = Twins::from_iter(
        folds.into_iter().filter(|((table, ..), batch)| !taken.insert((*table, batch.clone()))),
    );
    for ((table, ..), batch) in &mut twins {
        let producer = batch.producer.clone();
        let others = (1..).map(|n| BatchId { producer: format!("{producer}~{n}"), seq: batch.seq });
        let free = { others }.find(|other| taken.insert((*table, other.clone())));
        *batch = free.expect("there is no end of names");
    }
    twins
}
