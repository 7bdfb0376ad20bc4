//! What each use of memory gets of a node's `memory_bytes`.
//!
//! Together they fit into the whole, so no use ever waits for the space of another.
//! `journal/memory.md` says which are kept by a [`Budget`](crate::Budget).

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
    /// Which stored rows are deleted or superseded.
    Masks,
    /// What repeated queries leave behind.
    Cache,
    /// What is remembered of earlier batches, so that the next travel in fewer bytes.
    DeltaContexts,
    /// Tables and views, with their history.
    Catalog,
}

impl Share {
    /// Copies that wait for the disk. They are batches on their way, and count as those too.
    pub const PUTS_BYTES: usize = 64 << 20;
    /// Large messages that are arriving from peers. Any confirmed batch must fit, on any node.
    pub const INBOX_BYTES: usize = 512 << 20;

    /// Its bytes on a node with so much memory.
    pub fn of(self, memory_bytes: usize) -> usize {
        let part = memory_bytes / 64;
        match self {
            Self::DeltaContexts => part / 2,
            Self::Forks | Self::Cache | Self::Masks => part,
            Self::Queries => (2 * part).min(64 << 20),
            Self::LongTexts => (2 * part).min(32 << 20),
            Self::Compaction | Self::Dictionaries | Self::Catalog => 2 * part,
            Self::Rollups => 3 * part,
            // Each of these has space for the largest batch.
            Self::Uploads | Self::Unpacking | Self::Fetches | Self::Tiles => 4 * part,
            Self::Sessions | Self::Replies | Self::JoinSides => 4 * part,
            Self::Groups => 11 * part,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Share::{self, *};

    /// How many eighths of its share a use takes on a node with all roles.
    fn eighths(share: Share) -> usize {
        match share {
            // Bodies, their reserve, last copies, transactions' rows, and a worker's copies.
            Uploads => 8 + 1 + 2 + 2 + 8,
            Queries => 8 + 1,
            // The gateway's and the worker's, which also has delta bases.
            Cache => 8 + 8,
            DeltaContexts => 8 + 8 + 4,
            _ => 8,
        }
    }

    #[test]
    fn the_shares_fit_into_the_whole() {
        let of_batches = [Uploads, Unpacking, Fetches];
        let of_clients = [Queries, LongTexts, Sessions, Replies];
        let of_queries = [Tiles, Groups, Forks, JoinSides];
        let of_maintenance =
            [Compaction, Rollups, Dictionaries, Masks, Cache, DeltaContexts, Catalog];
        let all = [&of_batches[..], &of_clients, &of_queries, &of_maintenance].concat();
        for whole in [256 << 20, 300_000_000, 1 << 30, 4 << 30, 1 << 40] {
            let sum: usize = all.iter().map(|&share| share.of(whole) / 8 * eighths(share)).sum();
            assert!(sum <= whole, "the shares add up to {sum} bytes of {whole}");
        }
    }
}
