//! Checkpoints: how state that can be recomputed is kept on disk, so that a restart need not.
//!
//! A checkpoint is one small *manifest* and the immutable blobs that it names. A blob is named by the
//! hash of its contents, so a manifest can only ever find the very bytes that it was written with.
//! An old manifest beside new blobs, or files from two replicas, therefore look like a checkpoint
//! with some blobs missing, and the reader recomputes those.
//!
//! New blobs are written first, then the manifest, and only then are the unnamed blobs removed. A
//! crash at any step leaves a whole checkpoint.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyfold_host::Host;
use tallyfold_model::Result;
use tallyfold_store::Blobs;
use xxhash_rust::xxh3::xxh3_128;

/// Raise this when a manifest, or the encoding of anything that it names, changes, or when a release may have
/// stored wrong contents. A checkpoint in another format is ignored and recomputed.
const FORMAT: u8 = 7;

/// The hash of a blob's contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlobId([u8; 16]);

impl BlobId {
    fn of(contents: &[u8]) -> Self {
        Self(xxh3_128(contents).to_be_bytes())
    }

    fn name(self) -> String {
        format!("{:032x}", u128::from_be_bytes(self.0))
    }
}

/// The blobs of a checkpoint that is being put together.
#[derive(Default)]
pub struct Draft {
    new: Vec<(BlobId, Vec<u8>)>,
    named: BTreeSet<String>,
}

impl Draft {
    /// Adds a blob that is not on the disk yet.
    pub fn add(&mut self, contents: Vec<u8>) -> BlobId {
        let id = BlobId::of(&contents);
        self.new.push((id, contents));
        self.keep(id)
    }

    /// Keeps a blob of the last checkpoint.
    pub fn keep(&mut self, id: BlobId) -> BlobId {
        self.named.insert(id.name());
        id
    }
}

/// One folder's checkpoint. Many may read it, but only one task may commit. Cheap to clone.
#[derive(Clone)]
pub struct Checkpoint {
    host: Host,
    blobs: Blobs,
}

impl Checkpoint {
    pub fn new(host: Host, blobs: Blobs) -> Self {
        Self { host, blobs }
    }

    pub fn is_removed(&self) -> bool {
        self.blobs.is_removed()
    }

    /// The last manifest that was committed, if it can be read.
    pub async fn manifest<M: DeserializeOwned>(&self) -> Option<M> {
        let file = self.get(Blobs::MANIFEST.into()).await?;
        let (hash, manifest) = file.strip_prefix(&[FORMAT])?.split_first_chunk()?;
        (BlobId::of(manifest) == BlobId(*hash)).then(|| postcard::from_bytes(manifest).ok())?
    }

    /// A blob's contents, or `None` if they have been lost.
    pub async fn blob(&self, id: BlobId) -> Option<Bytes> {
        self.get(id.name()).await.filter(|contents| BlobId::of(contents) == id)
    }

    /// A test of whether a blob has a file now. The file may still turn out to be damaged.
    pub async fn listing(&self) -> impl Fn(BlobId) -> bool + use<> {
        let blobs = self.blobs.clone();
        let names = self.host.io(move || blobs.list()).await;
        let names = BTreeSet::from_iter(names.unwrap_or_default());
        move |id| names.contains(&id.name())
    }

    /// Replaces the checkpoint. After an error either the old or the new one is on the disk, whole.
    pub async fn commit(&self, manifest: &impl Serialize, draft: Draft) -> Result<()> {
        let manifest = postcard::to_stdvec(manifest).expect("plain data can be serialized");
        let manifest = [&[FORMAT][..], &BlobId::of(&manifest).0, &manifest].concat();
        let blobs = self.blobs.clone();
        let commit = move || {
            for (id, contents) in &draft.new {
                blobs.put(&id.name(), contents)?;
            }
            blobs.put(Blobs::MANIFEST, &manifest)?;
            // The new checkpoint stands even if this fails, but an erasure must not count it as done.
            blobs.retain(|name| name == Blobs::MANIFEST || draft.named.contains(name))
        };
        self.host.io(commit).await
    }

    /// Removes all its files.
    pub async fn clear(&self) -> Result<()> {
        let blobs = self.blobs.clone();
        self.host.io(move || blobs.retain(|_| false)).await
    }

    async fn get(&self, name: String) -> Option<Bytes> {
        let blobs = self.blobs.clone();
        self.host.io(move || blobs.get(&name)).await
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_host::MemoryMachine;

    use super::*;

    fn checkpoint() -> Checkpoint {
        let host = Host::new(MemoryMachine::new(0));
        Checkpoint::new(host.clone(), Blobs::new(host, "summaries".into()))
    }

    #[tokio::test]
    async fn a_blob_or_a_manifest_with_a_true_checksum_and_other_contents_is_lost() {
        let (checkpoint, mut draft) = (checkpoint(), Draft::default());
        let id = draft.add(vec![1, 2, 3]);
        checkpoint.commit(&7u8, draft).await.unwrap();
        assert_eq!(checkpoint.manifest().await, Some(7u8));
        assert!(checkpoint.blob(id).await.is_some());

        for name in checkpoint.blobs.list().unwrap() {
            let mut contents = checkpoint.blobs.get(&name).unwrap().to_vec();
            *contents.last_mut().unwrap() ^= 1;
            checkpoint.blobs.put(&name, &contents).unwrap();
        }
        assert_eq!(checkpoint.manifest::<u8>().await, None);
        assert_eq!(checkpoint.blob(id).await, None);
    }

    /// The key dictionaries of format 3 may have given a value two numbers, and the rollups of format 6 may have
    /// counted superseded rows or wrapped a sum.
    #[tokio::test]
    async fn a_checkpoint_of_an_earlier_format_is_ignored() {
        let checkpoint = checkpoint();
        for (format, read) in [(3, None), (6, None), (FORMAT, Some(7u8))] {
            let file = [&[format][..], &BlobId::of(&[7]).0, &[7]].concat();
            checkpoint.blobs.put(Blobs::MANIFEST, &file).unwrap();
            assert_eq!(checkpoint.manifest().await, read);
        }
    }
}
