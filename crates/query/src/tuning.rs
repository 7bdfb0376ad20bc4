//! The numbers that tune how a query is planned and run, each with its reason. None of them bears
//! on whether an answer is right. What an operator may set is in [`crate::QueryConfig`], and the
//! numbers that belong to one data structure, scan loop or summary on disk are beside it.

use std::time::Duration;

use crate::grain::Grain;

pub mod gateway {
    use super::*;

    /// A gateway that has not reached most voters by then is cut off, and a client that asked not to
    /// wait is better served by another.
    pub const LONGEST_ELECTION: Duration = Duration::from_secs(4);
    /// How long a statement waits for a place among the running ones before it is refused. Clients
    /// that are refused at once come back at once, and the refusals would crowd out the work.
    pub const LONGEST_QUEUEING: Duration = Duration::from_secs(1);
    /// The pause before a partition that was out of reach is tried again.
    pub const RETRY: Duration = Duration::from_millis(100);
    /// A statement that waits takes little more than its plan's memory, so more may wait than run.
    pub const WAITING_FOR_EACH_RUNNING: usize = 4;
    /// A statement joins the waiting ones before its first try if it needs a partition that was out of reach this
    /// lately. That try may take a whole [silence](super::hedge::SILENCE).
    pub const AWAY_FOR: Duration = Duration::from_secs(2);
    /// So many values are picked or sorted in some tens of microseconds, which no other thread is woken for.
    pub const BRIEF_VALUES: usize = 2048;
    /// The same of so many bytes of states to merge.
    pub const BRIEF_BYTES: usize = 2048;
    /// What a value of text is taken to weigh, in a query's statistics.
    pub const TEXT_BYTES: usize = 8;
}

pub mod results {
    use super::*;

    /// Larger results are streamed to their clients, and not kept.
    pub const LARGEST_RESULT_BYTES: usize = 2 << 20;
    /// A refresh that has had no reply for this long may be waiting for a partition, or for a call that was lost. The
    /// statements behind it then run by themselves, each with its own timeout and `on_unreachable`.
    pub const LONGEST_SHARED: Duration = Duration::from_secs(2);
    /// An entry keeps its rows in so many formats at most.
    pub const MOST_FORMATS: usize = 4;
}

pub mod cache {
    use super::*;

    /// The planner looks at every entry of a table, so their number is bounded as well as their size.
    pub const MOST_ENTRIES: usize = 1024;
    /// A dashboard's fragment has a few hundred bytes. A longer one is not cached.
    pub const LONGEST_FRAGMENT_BYTES: usize = 8 << 10;
    /// The entries in use may borrow so many times a cache's own budget.
    pub const MOST_BORROWED_FACTOR: usize = 3;
    /// Compiled fragments take this part of the cache's budget.
    pub const COMPILED_AT_ONE_IN: usize = 8;
    /// A compiled fragment remembers how it is answered from so many partials, or that it is not.
    pub const MOST_PROJECTIONS: usize = 8;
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
    /// A gateway remembers so many verdicts on whether a footprint has changed, each for a few keys at most.
    pub const MOST_VERDICTS: usize = 1024;
    pub const MOST_KEYS_IN_A_VERDICT: usize = 16;

    /// With more void groups than this, their keys alone would cost about as much as to begin again.
    pub const MOST_VOID_GROUPS: usize = 4096;

    /// A refresh that takes this long may be waiting for a call that was lost, and is cut off.
    pub const SHORTEST_PATIENCE: Duration = Duration::from_secs(2);
    /// The patience doubles with each refresh that is cut off, up to this.
    pub const LONGEST_PATIENCE: Duration = Duration::from_secs(600);

    /// A refresh ahead of its queries serves one tick where another serves two, which costs bytes. One that is
    /// quicker than this gains too little by it.
    pub const SHORTEST_REFRESH_AHEAD: Duration = Duration::from_millis(20);
    /// If refreshes are further apart, most of those ahead would be out of date before a query came.
    pub const MOST_BEATS_APART_AHEAD: u32 = 2;
    /// If an entry's rows stay the same for this long, no refresh follows until a query asks for one.
    pub const LONGEST_WAIT_AHEAD: Duration = Duration::from_millis(250);

    /// Fewer dashboards that differ in one constant are cheap enough as they are.
    pub const FEWEST_CONSTANTS: usize = 8;
    /// They share a partial only if it would have at most so many times the groups that they have.
    pub const MOST_VALUES_A_CONSTANT: usize = 2;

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

pub mod joins {
    use super::*;

    /// A query waits this long for another that is reading the same small side, and then reads it too.
    pub const LONGEST_SHARED_READ: Duration = Duration::from_secs(2);
    /// How many small sides a gateway remembers the versions of, and a worker its share of.
    pub const MOST_SIDES: usize = 256;
    /// About the most of a side, unencoded, that one message carries.
    pub const PAGE_BYTES: usize = 8 << 20;
    /// A side is looked through, and copied, so many rows at a time.
    pub const SLICE_ROWS: usize = 8192;
    /// A worker fetches its share of a stored side from so many partitions at a time.
    pub const PARTITIONS_AT_ONCE: usize = 8;
    /// A gateway may have to look through a whole side for one page.
    pub const PAGE_TIMEOUT: Duration = Duration::from_secs(20);
}

pub mod rounds {
    /// About the most that a full merge moves for a row.
    pub const MERGE_BYTES_A_ROW: u64 = 8;
    /// Rounds as cheap as this never give way to a merge, which would hold all groups in the gateway.
    pub const FREE_BYTES: u64 = 32 << 10;
    /// Narrowing pays for groups with more rows than this, so a worker does not keep their rows to send.
    pub const ROWS_WORTH_NARROWING: u32 = 64;
    /// What the lowered watermarks add up to, as a share of the mark. Lower lists more, and higher
    /// fetches more.
    pub const WATERMARKS_PER_MARK: f64 = 0.85;
    /// What all the threshold rounds usually come to, in shortlists.
    pub const SHORTLISTS_IN_ALL: usize = 8;
    /// What a listed score may come to: itself, and as much again in keys and states to be fetched.
    pub const ENTRIES_PER_SCORE: usize = 4;
}

pub mod worker {
    use super::*;

    /// Rows are spelled out in Arrow's form so many at a time, since the first few may be enough.
    pub const ROWS_AT_ONCE: usize = 8192;
    /// A longer list of values would cost more to compile than it spares a scan for some groups.
    pub const MOST_LISTED_VALUES: usize = 1024;
    /// The two halves of a delta of this size are compared in microseconds.
    pub const BRIEF_DELTA_BYTES: usize = 64 << 10;
    /// About what a memo takes besides its cells.
    pub const MEMO_BYTES: usize = 4 << 10;
    /// A memo's compiled fragment takes about so many times the bytes of its wire form.
    pub const PLAN_EXPANSION: usize = 16;
    /// Rows that take more than this fill tiles of their own, and are as cheap to scan as to keep decoded.
    pub const LARGEST_MARGIN_BYTES: usize = 4 << 20;
    /// A margin reaches at least so far beyond what is needed, or it would be loaded at each query.
    pub const SHORTEST_MARGIN_MICROS: i64 = 1_000_000;
    /// A gateway recalls a fragment from memory, so one that takes this long is gone.
    pub const RECALL_TIMEOUT: Duration = Duration::from_secs(5);
    /// A worker keeps no more compiled fragments than this, since each look for space walks them
    /// all.
    pub const MOST_PLANS: usize = 512;
    /// The memory for them, which a few very long fragments could otherwise take without bound.
    pub const PLANS_BYTES: usize = 32 << 20;
    /// While a scan has run for this long, another is better off at a replica that has none.
    pub const BUSY_AFTER: Duration = Duration::from_millis(500);
    /// How often a worker drops what has lain idle. Leases are far longer.
    pub const HOUSEKEEPING: Duration = Duration::from_secs(1);
    /// A trial of rows against states has enough rows for the codec to show what it can do.
    pub const TRIAL_ROWS: u32 = 4096;
    /// A worker's lists of strays take 16 bytes for each of these.
    pub const MOST_FINGERPRINTS: usize = 3 << 20;
    /// What a list of strays weighs when it is empty.
    pub const LIST_WEIGHT: usize = 1024;
    /// A gateway lists strays from memory, so one that takes this long is gone.
    pub const STRAYS_TIMEOUT: Duration = Duration::from_secs(5);
}

pub mod directory {
    use super::*;

    /// Each directory adds a listing to every call, and may need a directory refresh.
    pub const MOST_DIRECTORIES_PER_QUERY: usize = 4;
    /// Enough to hide the round trips of a directory refresh, while few replies are in memory at
    /// once.
    pub const DIRECTORY_REFRESHES_AT_ONCE: usize = 32;
    /// Before a first directory refresh, a sample from so many partitions shows whether values are
    /// everywhere.
    pub const MOST_TRIED: usize = 16;
    /// A directory refresh of fewer costs little more than such a trial.
    pub const TRIAL_FROM_ROWS: u64 = 4096;
    /// A partition lists no more values than this in one reply.
    pub const VALUES_A_REPLY: usize = 1 << 17;
    /// About what such a reply takes, with its copy in the network's buffers.
    pub const REPLY_BYTES: usize = 8 * VALUES_A_REPLY;
    /// So many keys are merged in some tens of microseconds, which no other thread is woken for.
    pub const BRIEF_KEYS: u64 = 2048;
    /// A directory that could not be written is tried again after this long.
    pub const DISK_PAUSE: Duration = Duration::from_secs(300);
    /// A directory is made for a query only if that spans this share of some partition's rows,
    /// since a directory refresh reads them all.
    pub const LEAST_SHARE_OF_ROWS: f64 = 0.2;
    /// So few strays cost nothing to list, whatever share of the values they are.
    pub const FEW_STRAYS: u64 = 1000;
    /// More new strays than this outweigh the call that fetches them.
    pub const MOST_STRAYS_IN_A_PIECE: usize = 64;
    /// With more than one stray in so many values, a directory of only the recent rows is tried.
    /// Meters that merely roam stay below that.
    pub const MANY_STRAYS_ONE_IN: u64 = 32;
    /// Each try may cost a directory refresh, and begins a cached partial again.
    pub const RECENT_TRIES_IN_A_PAUSE: u32 = 4;
    /// A sliding window that reaches back past a move is tried again after this long.
    pub const RECENT_PAUSE: Duration = Duration::from_secs(900);
    /// A register is stale once the partitions no longer hold one in this many of its values.
    pub const STALE_AT_ONE_IN: u64 = 8;
    /// The pause between directory refreshes while they find new values.
    pub const BUSY_PAUSE: Duration = Duration::from_secs(1);
    /// The same pause while they find none. A query that meets new values takes its own directory
    /// refresh.
    pub const QUIET_PAUSE: Duration = Duration::from_secs(30);
    /// A restart loses so long of a directory's news, and asks for them again.
    pub const SAVE_PAUSE: Duration = Duration::from_secs(10);
    /// Queries wait for a directory refresh, and one of its calls may have been lost. The
    /// partitions that have answered by then stay registered.
    pub const DIRECTORY_REFRESH_TIMEOUT: Duration = Duration::from_secs(3);
    /// After a start, the first directory refreshes are waited for this long.
    pub const WARM_UP_TIMEOUT: Duration = Duration::from_secs(20);
}

pub mod lookups {
    use super::*;

    /// The traffic on so many columns is followed at once.
    pub const MOST_COLUMNS: usize = 32;
    /// Dashboards for more keys than this would not all fit the cache of partials anyway.
    pub const KEYS_REMEMBERED: usize = 2048;
    /// With the next, the first 300 or so new keys are taken for dashboards that are being opened.
    pub const QUERIES_AVERAGED: f32 = 1024.0;
    /// Queries are lookups while this share of them names new keys.
    pub const LEAST_NOVELTY: f32 = 0.25;
    /// A directory reads a whole column, so it is not made for a question that is asked only a few times.
    pub const NEW_KEYS_BEFORE_DIRECTORY: u64 = 16;
    /// A longer list of keys has some in nearly every partition.
    pub const MOST_ROUTED_KEYS: usize = 1024;
    /// A lookup does not wait longer for the partitions that have changed to register.
    pub const LONGEST_REFRESH: Duration = Duration::from_millis(250);
    /// So many plans are kept for texts that differ only in their constants.
    pub const PLANS_AN_OUTLINE: usize = 8;
}

pub mod shuffle {
    use super::*;

    /// Each merger is called by the gateway and calls every worker. A hundred get 1% of the bytes each.
    pub const MOST_MERGERS: usize = 100;
    /// The first slice shows where the others are best merged, and must be a small part of the whole.
    pub const FEWEST_SLICES: usize = 16;
    /// How many slices are under way at once, if mergers have them.
    pub const AHEAD_SPREAD: usize = 32;
    /// The same if the gateway merges them. It holds them all in memory, so a small node takes fewer.
    pub const AHEAD_HERE: usize = 8;
    /// Each slice that the client has read earns it so many of those, so one that wants few rows costs few.
    pub const AHEAD_FOR_EACH_READ: usize = 7;
    /// A slice is handed on in batches of the size that DataFusion works in.
    pub const ROWS_PER_BATCH: usize = 8192;
    /// With more groups than this, sets are not counted by value but left to a plain shuffle.
    pub const MOST_GROUPS: usize = 1 << 16;
    /// About what a value takes in a set.
    pub const VALUE_BYTES: usize = 16;
    /// Work on less memory than this is brief, and would spend far longer waiting at a low priority.
    pub const BRIEF_BYTES: usize = 1 << 20;
    /// A merger pulls a slice from so many sources at a time.
    pub const PULLS_AT_ONCE: usize = 64;
    /// A pull that has no reply after this long may have been lost, though its holder answers probes.
    pub const PULL_AGAIN_AFTER: Duration = Duration::from_secs(4);
    /// A table becomes a run at so many times `slice_bytes`. Larger runs are fewer, and each slice must
    /// look into all of them.
    pub const SLICES_PER_RUN: usize = 3;
    /// The rows of groups that take more than this on average are folded, however few they are.
    pub const LARGEST_SORTED_GROUP_BYTES: usize = 1024;
    /// A gateway asks for a shuffle within a round trip of a refusal. A large scan that was cancelled for
    /// any other reason goes on for this long in vain.
    pub const LONGEST_UNCLAIMED: Duration = Duration::from_secs(1);
    /// With this many keys sampled from each run, slices differ in size by about a tenth.
    pub const KEYS_PER_SAMPLE: usize = 64;
    /// Any bytes will do as a cut, so a long key is sampled by so many bytes after those that its neighbours share.
    pub const CUT_BYTES: usize = 1024;
    /// The shared bytes in one query's samples and pages may take the memory of so many slices, on each node.
    pub const SLICES_FOR_LONG_CUTS: usize = 3;
}

pub mod sort {
    /// A sort's buffer is spilled at so many times `slice_bytes`. Sorting it is one step of a scan.
    pub const SLICES_PER_RUN: usize = 2;
    /// A merge has one page of each run in memory.
    pub const RUN_PAGE_BYTES: usize = 32 << 10;
    /// Rows up to this size are sorted as columns.
    pub const NARROW_ROW_BYTES: usize = 1 << 10;
    /// A page of such rows, which is large enough for its columns' set-up not to count.
    pub const COLUMN_PAGE_BYTES: usize = 128 << 10;
    /// A merge of such pages sorts so many together, or more if more runs overlap.
    pub const FEWEST_PAGES_AT_ONCE: usize = 8;
    /// A core merges about so many at one stroke, which fit its cache.
    pub const PAGES_A_RANGE: usize = 12;
    /// A larger row waits on disk, so that a merge can have any number of them in hand.
    pub const LARGE_ROW_BYTES: usize = 1 << 20;
    /// More runs than this are first merged into longer ones, so an idle cursor on disk takes 1 MiB.
    pub const MERGE_FAN_IN: usize = 32;
    /// The same for runs of columns that overlap.
    pub const COLUMN_FAN_IN: usize = 64;
    /// A window pass takes about so many rows at a time, which stay in the cache through all its steps.
    pub const WINDOW_ROWS: usize = 8192;
    /// For more rows of each key than this, cutoffs cost more than the sorting that they spare.
    pub const MOST_CUTOFF_RANKS: usize = 64;
}

pub mod stream {
    use super::*;

    /// The largest page. It is large enough that round trips take a small part of the time.
    pub const PAGE_BYTES: usize = 512 << 10;
    /// To fill a page, a cursor looks through at most so many pages' worth of sorted rows.
    pub const MOST_PAGES_READ: usize = 16;
    /// What the pages of one stream may take on a gateway whose memory is scarce.
    pub const SCARCE_PAGES_BYTES: usize = 512 << 10;
    /// What a row is taken to weigh before any has been seen. It is high, so that the first come soon.
    pub const FIRST_RANGE_ROW_BYTES: usize = 128;
    /// A stream in no order has so many ranges sorted at once, if its partitions are fewer.
    pub const RANGES_AT_ONCE: usize = 4;
    /// It looks ahead only once a range has given so many bytes, and so may be followed by many.
    pub const LOOK_AHEAD_FROM_BYTES: usize = 4 << 20;
    /// After a range that gave few rows, the next covers at most so many times more of the table.
    pub const MOST_RANGE_GROWTH: f64 = 16.0;
    /// A page that takes this long lies on a disk that has hung, or its request was lost.
    pub const LONGEST_FETCH: Duration = Duration::from_secs(10);
    /// Even the smallest node decodes a page of this size, since it may have confirmed a row of 64 MiB.
    pub const LARGEST_STORED_BYTES: usize = 80 << 20;
    /// A row may take so many times its size while it is written for a client.
    pub const ROW_COPIES: usize = 4;
    /// The same for a row with lists or records, whose items are spelled out one by one.
    pub const NESTED_ROW_COPIES: usize = 13;
}

pub mod tree {
    /// How many of a share's workers are tried as its merger.
    pub const MERGERS_TRIED: usize = 3;
    /// The deltas of a cached partial are small and seldom of the same groups. A merger would cost
    /// them a hop and spare them little, so their fan-in is so many times wider.
    pub const DELTA_FAN_IN_FACTOR: usize = 4;
    /// Fewer pieces than this in another site are asked for one by one.
    pub const FEWEST_PIECES_OF_A_SITE: usize = 3;
}

pub mod sharing {
    use super::*;

    /// Whether sharing pays is judged by so many refreshes.
    pub const REFRESHES_AVERAGED: u32 = 16;
    /// Refreshes that are further apart than this seldom fall on the same beat as another gateway's.
    pub const LONGEST_GAP: Duration = Duration::from_millis(500);
    /// A refresh that calls fewer workers is as cheap as one that calls a hub.
    pub const FEWEST_CALLS: f32 = 2.5;
    /// The headers of a request, its reply and the acknowledgement of that.
    pub const CALL_BYTES: u64 = 3 * 52;
    /// A hub compares a whole sheet for each request, which for this many values takes a millisecond.
    pub const MOST_VALUES: usize = 1 << 19;
    /// No other thread is woken to compare or to copy so many.
    pub const BRIEF_VALUES: usize = 1 << 15;
    /// No column of a patch takes more memory than this.
    pub const LARGEST_COLUMN_BYTES: usize = 64 << 20;
    /// Of two gateways that are in touch, the second has a snapshot this soon after the first.
    pub const LEDGER_LAG: Duration = Duration::from_millis(250);
    /// A hub is pinged this often while its reply is awaited.
    pub const PING_EVERY: Duration = Duration::from_millis(150);
    /// A hub that takes longer may be waiting for workers that this gateway can do without.
    pub const LONGEST_WAIT: Duration = Duration::from_secs(1);
    /// A hub whose first reply takes longer would slow the dashboards.
    pub const LONGEST_TRIAL: Duration = Duration::from_millis(250);
    /// An entry that was declined, or has left its hub, asks again after a time between these two.
    pub const SHORTEST_REST: Duration = Duration::from_secs(2);
    pub const LONGEST_REST: Duration = Duration::from_secs(120);
    /// A hub forgets a gateway that has not asked for this long.
    pub const COMPANY_WITHIN: Duration = Duration::from_secs(10);
    /// How long a hub tries to fill an entry that only others want.
    pub const LONGEST_FILL: Duration = Duration::from_secs(60);
}

pub mod hedge {
    use super::*;

    /// A reply is overdue after this long, and so is the reply to a probe.
    pub const OVERDUE: Duration = Duration::from_millis(60);
    /// A piece of a scan is late after so many times as long as two thirds of the pieces have taken, and
    /// [`OVERDUE`] more. Workers that share cores end one after another, the last half as late again.
    pub const LATE_TIMES: u32 = 2;
    /// A node that was slow is passed over for a time between these two.
    pub const SHORTEST_RESPITE: Duration = Duration::from_secs(2);
    pub const LONGEST_RESPITE: Duration = Duration::from_secs(64);
    /// The next such time shrinks by this part of the time that the node keeps up. So it grows for a node
    /// that is slow more often than every quarter of a minute.
    pub const FORGIVEN_AT_ONE_IN: u32 = 8;
    /// The gap between probes doubles up to this.
    pub const LONGEST_GAP: Duration = Duration::from_millis(480);
    /// A node that leaves a probe unanswered for this long is out of reach.
    pub const SILENCE: Duration = Duration::from_millis(1500);
    /// The same, for one that has just been silent, or for a caller who loses little by a mistake.
    pub const SHORT_SILENCE: Duration = Duration::from_millis(300);
    /// The probes decide when to give up, and the query's own timeout cancels everything.
    pub const NO_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
    /// No progress for this long is a stall. Encoding a large partial is one step, and takes a while.
    pub const STUCK: Duration = Duration::from_millis(1200);
    /// Between two probes of a node in doubt. Longer than one can take.
    pub const PROBE_GAP: Duration = Duration::from_secs(2);
    /// A doubt that has mattered to no call for this long is of a node or a shard that has gone.
    pub const FORGOTTEN: Duration = Duration::from_secs(600);
    /// One query may meet the same dead node at a directory refresh, a refresh, a merger and a
    /// fold, and should wait out its silence only once.
    pub const SILENCE_REMEMBERED: Duration = Duration::from_secs(5);
}
