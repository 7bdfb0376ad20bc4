//! How a store reaches the other holders of its shards, without knowing of the network.

use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use tallyfold_model::{NodeId, Result, Shard, Span};

use crate::{SegmentSpans, TrimCheck, TrimVerdict};

/// The other holders of a store's shards.
pub trait Peers: Send + Sync {
    /// Those of one shard, best first.
    fn of(&self, shard: Shard) -> Vec<NodeId>;
    /// Has one of them call [`crate::Store::check_trim`].
    fn ask(&self, peer: NodeId, check: TrimCheck) -> BoxFuture<'_, Result<TrimVerdict>>;
    /// Has one of them call [`crate::Store::exchange_spans`].
    fn exchange_spans(&self, peer: NodeId, own: SegmentSpans) -> BoxFuture<'_, Result<Vec<Span>>>;
}

/// A store learns its peers after it has opened its shards.
pub type SharedPeers = Arc<OnceLock<Box<dyn Peers>>>;
