//! What a directory's proof rests on: a [census](super::census) of the workers, or the ledger's
//! [claims](super::claims). Queries ask only for the holders of some keys and for a partition's strays, and
//! cannot tell the two apart.

use futures::{future::BoxFuture, stream::BoxStream};
use tallyfold_codec::PlacedKey;
use tallyfold_ledger::{Ledger, ShardStatus};
use tallyfold_model::{KeySet, Result, Snapshot, Table};

use super::{Directories, Holders, Subject, census::Census, claims::Claims, register::Register};
use crate::{fingerprint::Fingerprinting, gateway::lookups::NamedKeys};

/// One way to know which partitions hold the values of a column.
pub trait Basis: Sync {
    /// The partitions that may have the keys which a filter names, if this knows any of them.
    fn holders(
        &self,
        directories: &Directories,
        table: &Table,
        named: &[NamedKeys],
        shards: &[ShardStatus],
    ) -> Result<Option<Holders>>;

    /// What a new directory goes by, unless the table's placement leaves it nothing to prove.
    fn fingerprinting(&self, table: &Table) -> Option<Fingerprinting>;

    /// Whether a directory of a column is made without a worker's help, as a rule.
    fn is_free(&self, table: &Table, column: usize) -> bool;

    /// Whether a shard can register without a message.
    fn is_told_by_ledger(&self, subject: &Subject, shard: &ShardStatus) -> bool;

    /// Says of such shards whether the ledger shows at a glance that they have nothing new.
    fn unchanged(&self, subject: &Subject, ledger: &Ledger) -> Unchanged;

    /// What the ledger tells of such shards. The directory has read it through the snapshot `after`.
    fn read_ledger<'a>(
        &self,
        subject: &'a Subject,
        ledger: &'a Ledger,
        after: Snapshot,
        shards: &'a [ShardStatus],
    ) -> BoxFuture<'a, Result<Told>>;

    /// Whether the strays are a large share of the values, for all that is known.
    fn are_many_astray(&self, register: &Register) -> bool;

    /// Whether the directory proves enough for what it costs.
    fn is_worthwhile(&self, subject: &Subject, register: &Register) -> bool;

    /// Whether a copy on the disk would spare a restart any messages.
    fn is_worth_storing(&self) -> bool;

    /// What `EXPLAIN` says that the directory does not prove.
    fn exceptions(&self, register: &Register) -> String;
}

/// A test of one shard against a directory's register.
pub type Unchanged = Box<dyn Fn(&Register, &ShardStatus) -> bool>;

/// What a directory has read in the ledger.
pub struct Told {
    /// They come in pieces, since there may be any number.
    pub keys: BoxStream<'static, Result<Vec<PlacedKey>>>,
    /// For each shard, the values of its zone map, if those are among the keys.
    pub listed: Vec<KeySet>,
    /// See [`Register::ledger_read`].
    pub through: Snapshot,
}

/// Both, the more exact one first.
pub const BASES: [&dyn Basis; 2] = [&Claims, &Census];

/// The basis of a column's directory.
pub fn basis_of(table: &Table, column: usize) -> &'static dyn Basis {
    if Claims::cover(table, column) { &Claims } else { &Census }
}
