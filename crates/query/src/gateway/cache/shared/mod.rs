//! Gateways share the refreshes of a busy partial.
//!
//! Behind a load balancer all gateways cache the same partials, and each would ask every changed partition
//! on every beat. Instead one of them, the `hub`, refreshes its entry as usual. Each other is a
//! `subscriber`, which asks only the hub, and gets a `patch` with the finished groups that have changed.
//!
//! ```text
//! subscriber ──"at snapshot 812 or later; I have 810"────────▶ hub ──▶ workers
//!            ◀──"at 812, these groups differ from 810"────────
//! ```
//!
//! A subscriber learns from the ledger by itself how fresh its answers must be. If the hub declines or falls
//! silent, it asks the workers again. The hub never passes a request on.

mod hub;
mod moments;
mod patch;
mod subscriber;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Snapshot, Table, TableId};
use tallyfold_net::{Method, Purpose, Request};
use xxhash_rust::xxh3::xxh3_128;

pub use self::hub::{Hub, serve};
pub(super) use self::subscriber::Subscriber;
use crate::{messages::Origin, scheduled::Call};

/// Among which gateways refreshes are shared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RefreshSharing {
    /// All, for a partial that a view serves. Any other is shared only within a site, since the workers of
    /// the other sites would have to scan its whole window once the hub's site was lost.
    #[default]
    Cluster,
    /// Those of one site. That spares dashboards a round trip between sites, and takes more bytes. Choose
    /// it where sites are far apart. See `journal/shared-refreshes.md`.
    Site,
    /// None. It is there to be measured against.
    Off,
}

/// From a subscriber to its hub: bring my copy of a partial up to this snapshot.
#[derive(Clone, Serialize, Deserialize)]
struct SharedRefresh {
    origin: Origin,
    /// That of the subscriber's entry.
    number: u32,
    /// Counts the times that the entry has subscribed, so that a late request is taken for no later subscription.
    subscription: u32,
    base: Base,
    snapshot: Snapshot,
    /// Whether a later snapshot is as good. If not, the hub takes one only if it cannot go back.
    may_advance: bool,
}

/// What a subscriber has.
#[derive(Clone, Serialize, Deserialize)]
enum Base {
    Nothing {
        table: TableId,
        table_digest: u128,
        fragment: Bytes,
    },
    /// The groups of the last patch, which was for this snapshot. A patch that was lost ends the subscription.
    Sheet(Snapshot),
}

#[derive(Serialize, Deserialize)]
struct Patched {
    /// By how many snapshots it is later than was asked.
    lead: u64,
    patch: Bytes,
}

impl Call for SharedRefresh {
    /// `None` if the hub declines.
    type Reply = Option<Patched>;
    const ID: u8 = 190;
}

/// Sent while a reply is overdue, to tell a hub that waits for its workers from one that is gone.
#[derive(Serialize, Deserialize)]
struct Ping;

impl Request for Ping {
    type Reply = ();
    const METHOD: Method = Method { id: 191, purpose: Purpose::Query, cancellable: true };
}

/// Equal only for the same columns, retention watermark and losses.
fn digest_of(table: &Table) -> u128 {
    xxh3_128(&tallyfold_model::encoding::encode(table).expect("a table is plain data"))
}
