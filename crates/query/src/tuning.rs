//! The numbers that tune how a query is planned and run, each with its reason. None of them bears
//! on whether an answer is right. What an operator may set is in [`crate::QueryConfig`], and the
//! sizes that belong to one data structure or scan loop are beside it.

pub mod gateway {
    use std::time::Duration;

    /// A gateway that has not reached most voters by then is cut off, and a client that asked not to
    /// wait is better served by another.
    pub const LONGEST_ELECTION: Duration = Duration::from_secs(4);
    /// The pause before a partition that was out of reach is tried again.
    pub const RETRY: Duration = Duration::from_millis(100);
    /// What a value of text is taken to weigh, in a query's statistics.
    pub const TEXT_BYTES: usize = 8;
}

pub mod cache {
    use std::time::Duration;

    use crate::grain::Grain;

    /// The planner looks at every entry of a table, so their number is bounded as well as their size.
    pub const MOST_ENTRIES: usize = 1024;
    /// A dashboard's fragment has a few hundred bytes. A longer one is not cached.
    pub const LONGEST_FRAGMENT_BYTES: usize = 8 << 10;
    /// An entry is evicted after so long unread. That is longer than dashboards pause between refreshes.
    pub const IDLE: Duration = Duration::from_secs(600);
    /// Most queries that are asked once are never asked again, so their entries go sooner.
    pub const IDLE_IF_READ_ONCE: Duration = Duration::from_secs(90);
    /// A window that slides leaves old buckets behind in its entry, which are shed by starting afresh.
    pub const OLDEST: Duration = Duration::from_secs(3600);
    /// How often the entries are checked against those three ages.
    pub const SWEEP_EVERY: Duration = Duration::from_secs(1);
    /// An entry serves narrower fragments for so long after one of its own last read it.
    pub const POPULAR_FOR: Duration = Duration::from_secs(10);
    /// With more new batches than this, a partition is taken to have changed without a look at each.
    pub const MOST_BATCHES_LOOKED_AT: usize = 64;

    /// A refresh that takes this long may be waiting for a call that was lost, and is cut off.
    pub const SHORTEST_PATIENCE: Duration = Duration::from_secs(2);
    /// The patience doubles with each refresh that is cut off, up to this.
    pub const LONGEST_PATIENCE: Duration = Duration::from_secs(600);

    /// A memo costs a worker as much as the first fold did, so a short-lived partial does without.
    pub const FOLDS_BEFORE_MEMO: u32 = 8;

    /// What a sliding window is aligned to, by its length in microseconds. A finer grain makes new
    /// partials more often, and a coarser one gives each query more rows to add. The sum is least
    /// where the grain grows as the square root of the length.
    pub const ALIGNMENTS: [(i64, Grain); 4] = [
        (4 * 3_600_000_000, Grain::MINUTE),
        (1_800_000_000, Grain::seconds(15)),
        (120_000_000, Grain::seconds(5)),
        (0, Grain::SECOND),
    ];
    /// One refresh carries no more extensions than this, which bounds its reply and its time.
    pub const MOST_EXTENSIONS_AT_ONCE: usize = 32;
    /// An entry remembers so many of its last extensions.
    pub const EXTENSIONS_REMEMBERED: usize = 64;
    /// A window that is so many of those is not sliding fast, and is cheaper as a partial of its own.
    pub const EXTENSIONS_BEFORE_OWN_PARTIAL: usize = 32;
}

pub mod rounds {
    /// About the most that a full merge moves for a row.
    pub const MERGE_BYTES_A_ROW: u64 = 8;
    /// Rounds as cheap as this never give way to a merge, which would hold all groups in the gateway.
    pub const FREE_BYTES: u64 = 32 << 10;
}

pub mod worker {
    /// Rows are spelled out in Arrow's form so many at a time, since the first few may be enough.
    pub const ROWS_AT_ONCE: usize = 8192;
    /// About what a memo takes besides its cells.
    pub const MEMO_BYTES: usize = 4 << 10;
    /// A memo's compiled fragment takes about so many times the bytes of its wire form.
    pub const PLAN_SWELLING: usize = 16;
    /// More rows than this fill tiles of their own, and are as cheap to scan as to keep decoded.
    pub const LARGEST_MARGIN_BYTES: usize = 4 << 20;
    /// A margin reaches at least so far beyond what is needed, or it would be loaded at each query.
    pub const SHORTEST_MARGIN_MICROS: i64 = 1_000_000;
}
