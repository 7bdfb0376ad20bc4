//! What each use of memory gets of a node's `memory_bytes`.
//!
//! These are ceilings, and not a partition: together they are more than the whole. `journal/memory.md`
//! says why, and which are kept by a [`Budget`](crate::Budget).

/// A use of memory.
#[derive(Clone, Copy, Debug)]
pub enum Share {
    /// Bodies of batches on their way.
    Uploads,
    /// The rows of the new batches that are being unpacked. One may take half.
    Unpacking,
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
    /// The small sides of joins.
    JoinSides,
    /// The rows that a compaction codes.
    Compaction,
    /// The pages of materialized views.
    Rollups,
    /// Key dictionaries.
    Dictionaries,
    /// What repeated queries leave behind.
    Cache,
    /// What is remembered of earlier batches, so that the next travel in fewer bytes.
    DeltaContexts,
}

impl Share {
    /// Bodies of requests other than batches. This and the next three are the same on any node.
    pub const QUESTIONS_BYTES: usize = 64 << 20;
    /// The texts of long statements that are in hand. Each is copied a few times.
    pub const LONG_TEXTS_BYTES: usize = 32 << 20;
    /// Copies that wait for the disk.
    pub const PUTS_BYTES: usize = 64 << 20;
    /// Large messages that are arriving from peers.
    pub const INBOX_BYTES: usize = 512 << 20;

    /// Its bytes on a node with so much memory.
    pub fn of(self, memory_bytes: usize) -> usize {
        let sixteenth = memory_bytes / 16;
        match self {
            Self::Uploads | Self::Forks | Self::Cache => sixteenth,
            Self::DeltaContexts => memory_bytes / 12,
            Self::Unpacking | Self::Sessions | Self::Replies | Self::Fetches => 2 * sixteenth,
            Self::Tiles | Self::Compaction | Self::Dictionaries => 2 * sixteenth,
            Self::JoinSides | Self::Rollups => 3 * sixteenth,
            Self::Groups => 6 * sixteenth,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Share::*;

    /// The known issue `safety/budgets-add-up-to-more`.
    #[test]
    #[should_panic(expected = "the shares add up to")]
    fn the_shares_fit_into_the_whole() {
        let of_clients = [Uploads, Unpacking, Sessions, Replies, Fetches];
        let of_queries = [Tiles, Groups, Forks, JoinSides];
        let of_upkeep = [Compaction, Rollups, Dictionaries, Cache, DeltaContexts];
        let all = [&of_clients[..], &of_queries, &of_upkeep].concat();
        let mib: usize = all.iter().map(|share| share.of(4 << 30) >> 20).sum();
        assert!(mib <= 4096, "the shares add up to {mib} MiB of 4,096");
    }
}
