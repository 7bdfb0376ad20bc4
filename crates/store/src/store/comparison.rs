//! Lets a shard's holders compare their segments, since only equal files can fill each other's holes.

use std::{sync::Arc, time::Duration};

use tallyfold_model::{Result, Shard, Snapshot, Span};

use super::Store;
use crate::{parity, segment_handle::Segment, shard_state::ShardState};

fn name_of(segment: &Arc<Segment>) -> (Span, u64) {
    (segment.span(), segment.metadata.fingerprint())
}

impl Store {
    /// The span and the fingerprint of each segment that overlaps a span.
    pub fn fingerprints(&self, shard: Shard, span: Span) -> Vec<(Span, u64)> {
        self.inspect(shard, |it| it.segments(span).map(name_of).collect()).unwrap_or_default()
    }

    /// The same for the sound ones that have been in use for some time, and have yet to be [compared](Self::note_compared).
    pub fn uncompared(&self, shard: Shard, age: Duration) -> Vec<(Span, u64)> {
        let list = |shard_state: &ShardState| {
            let all = shard_state.segments(Span::through(Snapshot(u64::MAX)));
            let due =
                all.filter(|it| it.uncompared_since.lock().is_some_and(|it| it.elapsed() >= age));
            due.filter(|it| shard_state.is_sound(it)).map(name_of).collect()
        };
        self.inspect(shard, list).filter(|_| self.context.config.keeps_parity).unwrap_or_default()
    }

    /// Says whether other holders have other files for a segment's batches. They could not fill its holes
    /// then, so it gets more parity.
    pub async fn note_compared(
        &self,
        shard: Shard,
        name: (Span, u64),
        differs: bool,
    ) -> Result<()> {
        let local = self.local(shard)?;
        let _claim = local.segments.span_in_compaction.lock().await;
        let segment = local.folder.shard_state.lock().segment_at(name.0.through).cloned();
        let Some(segment) = segment.filter(|it| name_of(it) == name) else { return Ok(()) };
        if differs {
            let segment = segment.clone();
            local
                .io(move |it| {
                    parity::widen(&it.folder.context.host, &segment.path, &segment.metadata)
                })
                .await?;
        }
        *segment.uncompared_since.lock() = None;
        Ok(())
    }
}
