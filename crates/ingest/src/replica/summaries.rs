//! Ships a shard's summaries ahead of its first segment, so that a new replica need not recompute them.
//!
//! The summaries are a manifest and the blobs that it names. A blob is immutable and named by its
//! contents, so one replica's set serves any other, and a blob that is missing costs only its own
//! recomputation. The manifest is written last, which is what makes the set count.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::{NodeId, Result, Shard};
use tallyfold_net::{Method, Purpose, Request};
use tallyfold_store::Blobs;

use super::{Replica, repair::Sweep};
use crate::copies;

/// A holder that writes a checkpoint during a pass may delete blobs of the last one. Each further pass
/// fetches only what is new, and after so many the set is taken as it is.
const MOST_PASSES: usize = 4;

/// Asks for a shard's manifest, if it has one, and then the names of its blobs.
#[derive(Serialize, Deserialize)]
struct ListSummaries(Shard);

impl Request for ListSummaries {
    type Reply = Option<(Bytes, Vec<String>)>;
    const METHOD: Method = Method { id: 42, purpose: Purpose::Repair, cancellable: true };
}

/// Asks for one blob. The reply is `None` if it is gone or damaged.
#[derive(Serialize, Deserialize)]
struct ReadSummary {
    shard: Shard,
    name: String,
}

impl Request for ReadSummary {
    type Reply = Option<Bytes>;
    const METHOD: Method = Method { id: 43, purpose: Purpose::Repair, cancellable: true };
}

/// Whether a name is a hash. That rules out the manifest, drafts, and paths that leave the folder.
fn is_content_name(name: &str) -> bool {
    !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_hexdigit())
}

impl Replica {
    pub(super) fn serve_summaries(self: &Arc<Self>) {
        let replica = self.clone();
        self.net.serve(move |_, ListSummaries(shard)| {
            let replica = replica.clone();
            let list = |blobs: Blobs| Ok(blobs.get(Blobs::MANIFEST).zip(Some(blobs.list()?)));
            async move {
                let listed = replica.with_summaries(shard, list).await?;
                let is_audited = listed.is_some() && replica.require_audited(shard).await.is_ok();
                Ok(listed.filter(|_| is_audited))
            }
        });
        let replica = self.clone();
        self.net.serve(move |_, ReadSummary { shard, name }| {
            let replica = replica.clone();
            let read =
                move |blobs: Blobs| Ok(is_content_name(&name).then(|| blobs.get(&name)).flatten());
            async move { replica.with_summaries(shard, read).await }
        });
    }

    async fn with_summaries<T: Send + 'static>(
        &self,
        shard: Shard,
        work: impl FnOnce(Blobs) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let blobs = self.store.summaries(shard)?;
        self.host.io(move || work(blobs)).await
    }
}

impl Sweep<'_> {
    /// Does nothing if the shard has a manifest already. The blobs of an interrupted try are kept.
    pub(super) async fn ship_summaries(&self, holder: NodeId) -> Result<()> {
        let Self { replica, shard, timeout, .. } = *self;
        let here = replica.with_summaries(shard, |blobs| blobs.list()).await?;
        let mut here = BTreeSet::from_iter(here);
        if here.contains(Blobs::MANIFEST) || !replica.has_audits() {
            return Ok(());
        }
        for pass in 1..=MOST_PASSES {
            let listed =
                copies::ask_holder(&replica.net, holder, &ListSummaries(shard), timeout).await?;
            let Some((manifest, mut names)) = listed else { break };
            names.retain(|name| is_content_name(name) && here.insert(name.clone()));
            let mut is_whole = true;
            for name in names {
                is_whole &= self.ship_blob(holder, name).await?;
            }
            if is_whole || pass == MOST_PASSES {
                return replica
                    .with_summaries(shard, move |it| it.put(Blobs::MANIFEST, &manifest))
                    .await;
            }
        }
        Ok(())
    }

    /// Says whether the holder still had it.
    async fn ship_blob(&self, holder: NodeId, name: String) -> Result<bool> {
        let Self { replica, shard, timeout, .. } = *self;
        let request = ReadSummary { shard, name };
        let Some(blob) = copies::ask_holder(&replica.net, holder, &request, timeout).await? else {
            return Ok(false);
        };
        replica.throttle.admit(blob.len() as u64).await;
        replica.with_summaries(shard, move |blobs| blobs.put(&request.name, &blob)).await?;
        Ok(true)
    }
}
