//! A worker's old manifests: it gives them to the voter that converts the ledger, and then converts them.
//!
//! Both turn the same old entries into today's by the same function, so a converted manifest has the
//! digest that its epoch has been given. One that does not is never read, like any damaged manifest.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_ledger::{Epoch, sealing::manifest, storage::frame};
use tallyfold_model::{Digest, Entry, Result, Shard, Snapshot, Span, TableId};

use crate::{Migration, folder, format4, peers::message};

pub const ROOT: &str = "manifests";
pub const OLD_ROOT: &str = "migrating/manifests";

/// Asks a worker for the old manifest of the epoch that ends at a snapshot.
#[derive(Serialize, Deserialize)]
pub struct ReadOldManifest(pub Shard, pub Snapshot);
message!(ReadOldManifest => Option<Bytes>, 133);

pub fn serve(migration: &Arc<Migration>) {
    migration.peers.net.serve_with(migration.clone(), |migration, _, request| async move {
        let ReadOldManifest(Shard { table, partition }, through) = request;
        let path = format!("{OLD_ROOT}/{table}-{partition}/{through}");
        let file = migration.on_disk(move |it| frame::read(&it.host, &path)).await?;
        Ok(format4::first_value::<(Digest, Bytes)>(&file).map(|(_, manifest)| manifest))
    });
}

/// The path of each manifest within a folder of them, as far as they can be listed.
fn paths<'a>(host: &'a Host, root: &'a str) -> impl Iterator<Item = Result<String>> {
    let (shards, failure) = match host.list(root) {
        Ok(shards) => (shards, None),
        Err(error) => (Vec::new(), Some(Err(error.into()))),
    };
    let of_shard = move |shard: String| match host.list(&format!("{root}/{shard}")) {
        Ok(names) => names.iter().map(|name| Ok(format!("{shard}/{name}"))).collect(),
        Err(error) if error.kind() == std::io::ErrorKind::NotADirectory => Vec::new(),
        Err(error) => vec![Err(error.into())],
    };
    shards.into_iter().flat_map(of_shard).chain(failure)
}

/// Whether some of a node's manifests are of an earlier release, and none is of this one.
pub fn are_old(host: &Host) -> bool {
    let files =
        paths(host, ROOT).filter_map(|path| host.read(&format!("{ROOT}/{}", path.ok()?)).ok());
    folder::are_all_old(files.filter_map(|file| format4::is_old_file(&file)))
}

/// Writes today's form of every old manifest that has its digest. Blocks.
pub fn convert(host: &Host) -> Result<()> {
    for path in paths(host, OLD_ROOT) {
        let path = path?;
        let table = path.split_once('-').and_then(|(table, _)| table.parse().ok());
        // The ledger has taken the tombstones back as records.
        if table.is_none_or(|id| format4::owner_of_tombstones(TableId(id)).is_some()) {
            continue;
        }
        let file = host.read(&format!("{OLD_ROOT}/{path}")).unwrap_or_default();
        let old = format4::first_value::<(Digest, Bytes)>(&file);
        let Some(old) = old.and_then(|(digest, it)| format4::manifest::verify(digest, &it)) else {
            tracing::warn!(path, "an old manifest is damaged, and will be fetched again");
            continue;
        };
        let entries = Vec::from_iter(old.into_iter().map(Entry::from));
        let file = frame::seal(&(manifest::digest(&entries), manifest::write(&entries)));
        host.replace(&format!("{ROOT}/{path}"), &file)?;
    }
    Ok(())
}

/// The entries in today's manifest of an epoch, or none if that is missing or damaged. Blocks.
pub fn read_converted(
    host: &Host,
    Shard { table, partition }: Shard,
    span: Span,
) -> Result<Vec<Entry>> {
    let file = frame::read(host, &format!("{ROOT}/{table}-{partition}/{}", span.through))?;
    let found = frame::first_value::<(Digest, Bytes)>(&file).ok().flatten();
    let verify = |(digest, bytes): (_, Bytes)| {
        manifest::verify(&Epoch { digest, ..Epoch::default() }, &bytes).ok()
    };
    Ok(found.and_then(verify).unwrap_or_default())
}
