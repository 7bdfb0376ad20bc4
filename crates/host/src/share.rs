//! The most that each use of memory may take of a node's `memory_bytes`.
//!
//! Caches and upkeep count their memory for themselves. The rest is the node's pool, from which each kind
//! of request has a [budget](crate::Budget::for_use). Half of that is guaranteed, so no use ever waits for
//! the space of another, and half is borrowed. Groups spill when they cannot borrow.

/// A use of memory.
#[derive(Clone, Copy, Debug)]
pub enum Share {
    /// Bodies of batches on their way.
    Uploads,
    /// The rows of the batches that are being unpacked. One may take all of it.
    Unpacking,
    /// Bodies of requests other than batches.
    Queries,
    /// The texts of long statements that are in hand.
    LongTexts,
    /// What PostgreSQL's sessions hold.
    Sessions,
    /// Responses that their clients have yet to read.
    Replies,
    /// Batches that are being sent to clients.
    Fetches,
    /// The tiles that scans have in hand.
    Tiles,
    /// The groups and sorted rows of all queries.
    Groups,
    /// What long scans fold on further cores.
    Forks,
    /// The small sides of joins. They may borrow twice as much again from [`Self::Groups`].
    JoinSides,
    /// The rows that a compaction codes.
    Compaction,
    /// The pages of materialized views.
    Rollups,
    /// Key dictionaries.
    Dictionaries,
    /// What key directories do not have on disk: their strays, and their newest keys.
    Directories,
    /// Which stored rows are deleted or superseded.
    Masks,
    /// What repeated queries leave behind.
    Cache,
    /// The dictionaries of series and their predictions, by which batches travel in fewer bytes.
    DeltaContexts,
    /// Tables and views, with their history.
    Catalog,
}

impl Share {
    /// Copies that wait for the disk. They are batches on their way, and count as those too.
    pub const PUTS_BYTES: usize = 64 << 20;
    /// Large messages that are arriving from peers. Any confirmed batch must fit, on any node.
    pub const INBOX_BYTES: usize = 512 << 20;

    /// What is left for requests on a node with so much memory. A gateway and a worker have a cache each,
    /// and a shuffle's steps have half of [`Self::Groups`] to themselves.
    pub fn pool_bytes(memory_bytes: usize) -> usize {
        use Share::*;
        let own =
            [Forks, JoinSides, Compaction, Rollups, Dictionaries, Masks, Cache, Cache, Catalog];
        let own_bytes: usize = own.iter().map(|share| share.of(memory_bytes)).sum();
        memory_bytes - own_bytes - DeltaContexts.of(memory_bytes) - Groups.of(memory_bytes) / 2
    }

    /// Its bytes on a node with so much memory.
    pub fn of(self, memory_bytes: usize) -> usize {
        let part = memory_bytes / 64;
        match self {
            Self::DeltaContexts => part + part / 4,
            Self::Forks | Self::Cache | Self::Masks => part,
            Self::Queries => (2 * part).min(64 << 20),
            Self::LongTexts => (2 * part).min(32 << 20),
            Self::Compaction | Self::Dictionaries | Self::Catalog => 2 * part,
            Self::Rollups => 3 * part,
            // Each of these has space for the largest batch.
            Self::Uploads | Self::Unpacking | Self::Fetches | Self::Tiles => 4 * part,
            Self::Sessions | Self::Replies | Self::JoinSides | Self::Directories => 4 * part,
            Self::Groups => 12 * part,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Share::{self, *};

    #[test]
    fn the_pool_has_all_that_is_guaranteed_and_lends_groups_their_whole_budget() {
        for whole in [256 << 20, 300_000_000, 1 << 30, 4 << 30, 1 << 40] {
            // Bodies, their reserve, last copies, transactions' rows, and a worker's copies.
            let of_uploads = Uploads.of(whole) / 8 * (8 + 1 + 2 + 2 + 8);
            let others = [Unpacking, Fetches, LongTexts, Sessions, Replies, Tiles];
            let of_others: usize = others.iter().map(|share| share.of(whole)).sum();
            let guaranteed = (of_uploads + Queries.of(whole) / 8 * 9 + of_others) / 2;
            assert!(guaranteed + Groups.of(whole) <= Share::pool_bytes(whole), "of {whole} bytes");
        }
    }
}
