//! A session's transaction: its state, its savepoints, and the statements that control it.
//!
//! A session is always in a transaction. Outside `BEGIN` that is an implicit one, which ends with
//! the request: one Query message, or all messages up to a Sync. What a transaction has done is its
//! [`Writes`] and the session's settings, so a savepoint is a copy of both.
//! This module does no I/O: the session does the committing.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use pgwire::messages::response::TransactionStatus;
use tallyfold_model::{Catalog, Snapshot, Table};
use tallyfold_node::Writes;
use tallyfold_query::{QueryRequest, ReadSet};
use tallyfold_sql::words;

use crate::{
    extended::Portals,
    report::{Report, Result},
    session::Cursor,
    settings::Settings,
};

/// Each keeps a copy of the settings.
const MOST_SAVEPOINTS: usize = 256;
/// PostgreSQL cuts a name off here too.
const LONGEST_NAME_BYTES: usize = 63;

pub struct Transaction {
    /// `Idle` in an implicit transaction, as the client is told.
    pub status: TransactionStatus,
    /// What the commit will ask of the ledger.
    pub writes: Writes,
    /// The snapshot of its first statement, if all the others must read the same.
    pub pinned: Option<Snapshot>,
    /// What it has read. A rollback to a savepoint does not forget that.
    pub reads: ReadSet,
    /// What `now()` stands for, once a statement has run.
    pub began_micros: Arc<OnceLock<i64>>,
    /// How many statements the gateway has run in it.
    pub statements_run: usize,
    /// The last of those statements that made a write.
    pub last_write: Option<Write>,
    /// The settings as they were when it began.
    pub settings_before: Settings,
    /// Its open cursors, by name.
    pub cursors: BTreeMap<String, Cursor>,
    pub portals: Portals,
    /// How many portals it has ever had.
    pub portals_bound: usize,
    savepoints: Vec<Savepoint>,
}

/// A statement that has made a write.
pub struct Write {
    /// With the settings under which it ran, in which a later `SET` has no say, and without its transaction.
    pub request: QueryRequest,
    /// How much of its timeout it has used.
    pub elapsed: Duration,
    /// What kind of statement the client is told that it was.
    pub tag: String,
    /// How many rows it has added, changed or removed, if it is of such a kind.
    pub rows_affected: Option<u64>,
    /// Whether it has a `RETURNING`.
    pub has_rows: bool,
    /// Whether no other statement has followed it.
    pub is_last: bool,
}

struct Savepoint {
    name: String,
    writes: Writes,
    settings: Settings,
    statements_run: usize,
    portals_bound: usize,
    bytes: usize,
}

impl Transaction {
    /// Ends what the last transaction set for itself, and begins an implicit one.
    pub fn implicit(settings: &mut Settings) -> Self {
        settings.next_transaction();
        Self {
            status: TransactionStatus::Idle,
            writes: Default::default(),
            pinned: None,
            reads: ReadSet::default(),
            began_micros: Arc::default(),
            statements_run: 0,
            last_write: None,
            settings_before: settings.clone(),
            cursors: BTreeMap::new(),
            portals: Portals::new(),
            portals_bound: 0,
            savepoints: Vec::new(),
        }
    }

    /// About the memory of its steps, texts, savepoints and cursors.
    pub fn bytes(&self) -> usize {
        let saved = self.savepoints.iter().map(|savepoint| savepoint.bytes);
        let texts = self
            .cursors
            .keys()
            .chain(self.last_write.iter().map(|it| &it.request.sql))
            .map(String::len);
        let rows = self.cursors.values().map(Cursor::bytes);
        self.writes.steps().bytes()
            + self.writes.unreserved_bytes()
            + saved.chain(texts).chain(rows).sum::<usize>()
    }

    /// Whether it was opened by `BEGIN`.
    pub fn is_explicit(&self) -> bool {
        self.status != TransactionStatus::Idle
    }

    /// After an error, a transaction takes only a statement that ends it or rolls it back.
    pub fn admit(&self, sql: &str) -> Result<()> {
        let is_way_out = |verb: &String| ["commit", "end", "rollback", "abort"].contains(&&**verb);
        if self.status == TransactionStatus::Error && !words(sql)?.first().is_none_or(is_way_out) {
            let message =
                "current transaction is aborted, commands ignored until end of transaction block";
            return Err(Report::error("25P02", message));
        }
        Ok(())
    }

    /// Whether it is too late to change its isolation level, or to let it write after all.
    pub fn is_under_way(&self) -> bool {
        self.statements_run > 0 || !self.savepoints.is_empty()
    }

    /// Takes note of a statement that has ended well, and has read at this snapshot if it has read the present.
    pub fn note_done(&mut self, reads: ReadSet, snapshot: Option<Snapshot>, isolation: Isolation) {
        self.statements_run += 1;
        self.note_reads(reads, snapshot, isolation);
    }

    /// A rollback to a savepoint lets it go on with what an error has told it of the rows.
    pub fn note_failed(&mut self, mut reads: ReadSet, isolation: Isolation) {
        reads.note_unwritten(|_| true);
        let oldest = reads.tables().map(|(_, at)| at).min();
        self.note_reads(reads, oldest, isolation);
    }

    fn note_reads(&mut self, reads: ReadSet, snapshot: Option<Snapshot>, isolation: Isolation) {
        self.pinned = self.pinned.or(snapshot).filter(|_| isolation != Isolation::ReadCommitted);
        self.reads.merge(reads);
    }

    /// Takes its writes, with the conditions under which they may commit.
    pub fn take_writes(&mut self, isolation: Isolation, committed: &Catalog) -> Result<Writes> {
        let mut writes = std::mem::take(&mut self.writes);
        let steps = writes.steps().clone();
        let is_displaced =
            |table: &Table| committed.tables.get(&table.id).is_some_and(|it| steps.displaces(it));
        if isolation == Isolation::Serializable {
            self.reads.note_unwritten(is_displaced);
        }
        for (table, since) in self.reads.tables() {
            // What it has read may be all that it keeps of a table, which must lack no later batch.
            if is_displaced(table) || isolation == Isolation::Serializable {
                writes.require_unchanged(table, since)?;
            }
        }
        let names = self.reads.names();
        if let Some(pinned) = self.pinned
            && isolation == Isolation::Serializable
            && !names.is_empty()
        {
            writes.require_same_names(names, pinned)?;
        }
        Ok(writes)
    }

    pub fn require_explicit(&self, statement: &str) -> Result<()> {
        let message = || format!("{statement} can only be used in transaction blocks");
        self.is_explicit().then_some(()).ok_or_else(|| Report::error("25P01", message()))
    }

    pub fn save(&mut self, name: &str, settings: &Settings) -> Result<()> {
        self.require_explicit("SAVEPOINT")?;
        if self.savepoints.len() >= MOST_SAVEPOINTS {
            let message = format!("a transaction may have {MOST_SAVEPOINTS} savepoints at once");
            return Err(Report::error("54000", message));
        }
        self.savepoints.push(Savepoint {
            name: shortened(name).into(),
            writes: self.writes.clone(),
            settings: settings.clone(),
            statements_run: self.statements_run,
            portals_bound: self.portals_bound,
            bytes: settings.bytes() + self.writes.steps().bytes() + self.writes.unreserved_bytes(),
        });
        Ok(())
    }

    /// Forgets a savepoint and all later ones, and keeps what was done since, but for a `READ ONLY`.
    pub fn release(&mut self, name: &str, settings: &mut Settings) -> Result<()> {
        self.require_explicit("RELEASE SAVEPOINT")?;
        let position = self.position_of(name)?;
        settings.keep_modes_of(&self.savepoints[position].settings);
        self.savepoints.truncate(position);
        Ok(())
    }

    /// Undoes what was done since a savepoint, an error too. That savepoint stays.
    pub fn roll_back_to(&mut self, name: &str, settings: &mut Settings) -> Result<()> {
        self.require_explicit("ROLLBACK TO SAVEPOINT")?;
        let position = self.position_of(name)?;
        self.savepoints.truncate(position + 1);
        // A later cursor or portal may have rows that are now taken back.
        self.cursors.retain(|_, cursor| {
            cursor.statements_before < self.savepoints[position].statements_run
        });
        self.portals.retain(|_, it| it.portals_before < self.savepoints[position].portals_bound);
        self.undo_writes();
        *settings = self.savepoints[position].settings.clone();
        self.status = TransactionStatus::Transaction;
        Ok(())
    }

    /// Takes note of an error. Nothing since the last savepoint can commit any more, so as in PostgreSQL
    /// its locks and rows are let go at once.
    pub fn abort(&mut self) {
        self.status = TransactionStatus::Error;
        self.undo_writes();
    }

    /// Takes back what it has written and locked since its last savepoint.
    fn undo_writes(&mut self) {
        let kept = self.savepoints.last().map(|it| it.writes.clone()).unwrap_or_default();
        let undone = std::mem::replace(&mut self.writes, kept);
        self.reads.note_unwritten(|table| undone.has_more_keys_than(&self.writes, table.id));
    }

    fn position_of(&self, name: &str) -> Result<usize> {
        let name = shortened(name);
        let found = self.savepoints.iter().rposition(|savepoint| savepoint.name == name);
        found.ok_or_else(|| Report::error("3B001", format!("savepoint \"{name}\" does not exist")))
    }
}

fn shortened(name: &str) -> &str {
    &name[..name.floor_char_boundary(LONGEST_NAME_BYTES)]
}

/// A statement that controls the transaction.
pub enum Control<'a> {
    Begin(Modes),
    /// `SET TRANSACTION`.
    Set(Modes),
    /// `SET SESSION CHARACTERISTICS AS TRANSACTION`.
    SetDefaults(Modes),
    /// `COMMIT` or `ROLLBACK`. With `AND CHAIN`, another like it begins at once.
    End {
        commits: bool,
        chains: bool,
    },
    Savepoint(&'a str),
    Release(&'a str),
    RollbackTo(&'a str),
}

/// What may follow `BEGIN`.
#[derive(Default)]
pub struct Modes {
    pub is_read_only: Option<bool>,
    /// The name of an isolation level.
    pub isolation: Option<String>,
}

/// What a transaction is promised about the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Isolation {
    /// Each statement reads the newest snapshot.
    ReadCommitted,
    /// All statements read the snapshot of the first.
    RepeatableRead,
    /// The same, and its writes commit only if no table that it has read has changed since.
    Serializable,
}

impl Isolation {
    pub fn named(name: &str) -> Result<Self> {
        match name.to_lowercase().as_str() {
            "read uncommitted" | "read committed" => Ok(Self::ReadCommitted),
            "repeatable read" => Ok(Self::RepeatableRead),
            "serializable" => Ok(Self::Serializable),
            _ => Err(Report::error("22023", format!("there is no isolation level \"{name}\""))),
        }
    }
}

impl<'a> Control<'a> {
    /// `None` for any other statement. No word is passed over: it might be one that changes the meaning.
    pub fn parse(words: &[&'a str]) -> Result<Option<Self>> {
        Ok(Some(match *words {
            ["begin", "work" | "transaction", ref modes @ ..]
            | ["begin", ref modes @ ..]
            | ["start", "transaction", ref modes @ ..] => Self::Begin(Modes::parse(modes)?),
            ["set", "transaction", ref modes @ ..]
            | ["set", "local" | "session", "transaction", ref modes @ ..] => {
                Self::Set(Modes::parse(modes)?)
            }
            ["set", "session", "characteristics", "as", "transaction", ref modes @ ..] => {
                Self::SetDefaults(Modes::parse(modes)?)
            }
            ["prepare", "transaction", ..] | ["commit" | "rollback", "prepared", ..] => {
                return Err(Report::error("0A000", "two-phase commit is not supported"));
            }
            [verb @ ("commit" | "end" | "rollback" | "abort"), ref rest @ ..] => {
                let commits = matches!(verb, "commit" | "end");
                let (["work" | "transaction", rest @ ..] | rest) = rest;
                match *rest {
                    [] | ["and", "no", "chain"] => Self::End { commits, chains: false },
                    ["and", "chain"] => Self::End { commits, chains: true },
                    ["to", name] | ["to", "savepoint", name] if verb == "rollback" => {
                        Self::RollbackTo(name)
                    }
                    [word, ..] => return Err(syntax_error(word)),
                }
            }
            ["savepoint", name] => Self::Savepoint(name),
            ["release", name] | ["release", "savepoint", name] => Self::Release(name),
            _ => return Ok(None),
        }))
    }
}

impl Modes {
    fn parse(mut words: &[&str]) -> Result<Self> {
        let mut modes = Self::default();
        loop {
            words = match words {
                [] => return Ok(modes),
                ["read", access @ ("only" | "write"), rest @ ..] => {
                    modes.is_read_only = Some(*access == "only");
                    rest
                }
                ["isolation", "level", "serializable", rest @ ..] => {
                    modes.isolation = Some("serializable".into());
                    rest
                }
                ["isolation", "level", first @ ("read" | "repeatable"), second, rest @ ..] => {
                    modes.isolation = Some(format!("{first} {second}"));
                    rest
                }
                ["not", "deferrable", rest @ ..] | ["deferrable" | ",", rest @ ..] => rest,
                [word, ..] => return Err(syntax_error(word)),
            };
        }
    }
}

fn syntax_error(word: &str) -> Report {
    Report::error("42601", format!("syntax error at or near \"{word}\""))
}
