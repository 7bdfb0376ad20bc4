//! The streams of deltas that rest on one dictionary.
//!
//! A shard has one for each node that has sent it a delta, and those may be hundreds. So their memory and
//! their turns are kept up to date stream by stream, and a delta costs no look at the others.

use std::{collections::BTreeMap, ops::Deref};

use tallyfold_codec::DeltaStream;
use tallyfold_model::NodeId;
use tokio::time::Instant;

use super::StreamId;

pub struct Stream {
    pub state: DeltaStream,
    /// How many deltas it has had.
    pub seq: u64,
    /// It is none for this node's own.
    pub(super) sender: Option<NodeId>,
    /// Whether all replicas are taken to have it.
    pub is_shared: bool,
    pub(super) used: Instant,
}

#[derive(Default)]
pub struct Streams {
    by_id: BTreeMap<StreamId, Stream>,
    heap_bytes: usize,
    changed: Vec<StreamId>,
}

impl Deref for Streams {
    type Target = BTreeMap<StreamId, Stream>;

    fn deref(&self) -> &Self::Target {
        &self.by_id
    }
}

impl Streams {
    pub(super) fn heap_bytes(&self) -> usize {
        self.heap_bytes
    }

    pub(super) fn insert(&mut self, id: StreamId, stream: Stream) {
        self.remove(id);
        self.heap_bytes += stream.state.heap_bytes();
        self.changed.push(id);
        self.by_id.insert(id, stream);
    }

    pub fn remove(&mut self, id: StreamId) -> Option<Stream> {
        let stream = self.by_id.remove(&id)?;
        self.heap_bytes -= stream.state.heap_bytes();
        self.changed.push(id);
        Some(stream)
    }

    pub(super) fn remove_if(&mut self, is_removed: impl Fn(&Stream) -> bool) {
        let removed = self.by_id.iter().filter(|(_, stream)| is_removed(stream));
        for id in Vec::from_iter(removed.map(|(&id, _)| id)) {
            self.remove(id);
        }
    }

    /// Takes none of them to be shared any longer.
    pub fn doubt_all(&mut self) {
        self.by_id.values_mut().for_each(|stream| stream.is_shared = false);
    }

    /// Those that have changed since the last call, each with its number of deltas unless it is gone.
    pub(super) fn take_changes(&mut self) -> impl Iterator<Item = (StreamId, Option<u64>)> {
        self.changed.dedup();
        self.changed.drain(..).map(|id| (id, self.by_id.get(&id).map(|stream| stream.seq)))
    }
}
