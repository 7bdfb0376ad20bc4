//! The ledger's state, and what each command does to it. Plain functions: no disk, clock or socket.
//!
//! A command may reach the log twice, or long after its sender gave up, and must do no harm. A
//! commit or a retraction is recognised by its batch's identity. Fences, watermarks, seals, offsets
//! and erasures only ever rise, and a home is claimed only once. Every other change carries a
//! nonce, and the state remembers the answers that it gave lately.
//!
//! The [`State`] is made of parts, each of which owns its fields and knows nothing of the whole:
//!
//! | part | keeps |
//! | --- | --- |
//! | [`Definitions`] | tables and views |
//! | [`Membership`] | nodes, partitions and the [`ClusterVersion`] |
//! | [`Tallies`] | how much each shard holds, and when that expires |
//! | [`Sealing`] | which records have moved to the workers |
//! | [`RemovalHistory`] | deletions and their erasure |
//! | [`Ownership`] | when each shard of a keyed table has given up keys |
//! | [`Timekeeper`] | the time that retention goes by |
//! | [`Fences`], [`Homes`], [`ProducerOffsets`] | who may write, where, and from which offset |
//! | [`Tokens`], [`Answers`], [`TimelineHistory`] | access, repeated changes, and the log's lineage |
//! | [`Extension`] | what version 11 has added, such as the times that each expiry took |
//!
//! A rule that changes several parts at once, as a commit or an expiry does, is in `state`.

mod alter;
mod amendment;
mod answers;
mod cascaded_views;
mod catalog;
mod claims;
mod clock;
mod command;
mod commit;
mod compact;
mod declaration;
mod dependencies;
mod epochs;
mod expiries;
mod fences;
mod findings;
mod founding;
mod future_rows;
mod gaps;
mod hidden;
mod histogram;
mod homes;
mod keys;
mod locks;
mod membership;
mod moments;
mod offsets;
mod records;
mod refusals;
mod remade_views;
mod removals;
mod staged;
mod stamps;
mod state;
mod state_tables;
mod step;
mod tallies;
#[cfg(test)]
mod tests;
mod timeline_ids;
mod tokens;
mod transaction;
mod used_identities;
mod version_11;
mod versions;
mod voter_set;

pub use alter::AlterTable;
pub use amendment::{Amendment, Stamps};
pub use answers::{Answer, Answers};
pub use catalog::Definitions;
pub use claims::{Claim, HandOver, KeyChange, KeyGaps, KeySearch, Ownership};
pub(crate) use clock::TOLERANCE_MICROS;
pub use clock::{Anchor, Clock, Timekeeper};
pub(crate) use command::unexpected;
pub use command::{Change, Command, Done, LossTtlBuckets, Retraction, Split};
pub use commit::{Clause, Commit, Outcome, Parts, Premises, Route};
pub use compact::CompactParts;
pub use dependencies::Dependencies;
pub use epochs::{Closing, Epoch, Resealing, Sealing, Seals, TableSeals};
pub use fences::{Fences, Spared};
pub use findings::{Findings, Questions, RowsFound};
pub(crate) use founding::founding_layout;
pub use future_rows::FutureRows;
pub use gaps::{Gap, GapDetail};
pub use homes::{Home, HomeRequest, Homes, Placed, Stream};
pub use keys::{KeySpans, RemainingKeys};
pub use locks::{CheckedWrites, MOST_ADVISORY_LOCKS, WriteSet};
pub use membership::{Membership, MembershipChange, retired};
pub use moments::{Moment, TimeNote};
pub(crate) use offsets::wrong_offset;
pub use offsets::{Advance, OLD_BACKUP_NOTE, Offset, Offsets, ProducerOffsets, UPGRADE_NOTE};
#[cfg(test)]
pub(crate) use records::MemoryDirectory;
pub use records::{Directory, Record, Recorded, Records};
pub use refusals::{conflict, too_old};
pub(crate) use refusals::{dropped, overtaken};
pub use removals::{CROWDED_AT_ONE_IN, ErasureStep, RemovalHistory, Takings, TestedBy};
pub use staged::{Staged, taken};
pub use stamps::{Stamp, StampPage};
pub use state::{Extension, FoldedExpiry, State};
pub use step::{CountedRows, FIRST_PENDING_ID, Step};
pub use tallies::{Ages, ShardStatus, Tallies, Tally, TtlBuckets};
pub(crate) use timeline_ids::forgotten;
pub use timeline_ids::{Appeal, Finding, LogPosition, TimelineHistory, TimelineId};
pub use tokens::{TokenChange, Tokens};
pub use transaction::Transaction;
pub use used_identities::{CUTS, UsedIdentities};
pub use versions::ClusterVersion;
pub(crate) use voter_set::{Health, Precautions, are_settled, choose_voters, workers_to_promote};
