//! What a statement has done so far, which its caller must know even if the statement fails or is dropped.
//!
//! A write runs many queries. They are all given clones of its request, and so they share these records.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use tallyfold_model::{Code, Error, Result, Snapshot, Table, TableId};

use super::{Answer, session::Session};

/// Some tables, each with the oldest snapshot at which it may have been read.
type Tables = BTreeMap<TableId, (Arc<Table>, Snapshot)>;

/// What a statement or a transaction has read of the present. A look back is not part of it.
#[derive(Clone, Debug, Default)]
pub struct ReadSet {
    tables: Tables,
    /// The tables in which it has looked up only keys that it then wrote. Its commit checks those keys.
    lookups: Tables,
    names: BTreeSet<String>,
    /// The newest snapshot of which it has been given rows.
    covered: Option<Snapshot>,
}

impl ReadSet {
    /// Notes that the rows of a table are read.
    pub fn note_table(&mut self, table: &Arc<Table>, at: Snapshot) {
        keep_oldest(&mut self.tables, (table.clone(), at));
    }

    /// Notes that some keys are looked up in order to write them.
    pub fn note_lookup(&mut self, table: &Arc<Table>, at: Snapshot) {
        keep_oldest(&mut self.lookups, (table.clone(), at));
    }

    /// Notes that rows of a snapshot have been given to the statement.
    pub fn note_covered(&mut self, at: Snapshot) {
        self.covered = self.covered.max(Some(at));
    }

    pub(super) fn note_query<'a>(
        &mut self,
        tables: impl IntoIterator<Item = &'a Arc<Table>>,
        names: &BTreeSet<String>,
        at: Snapshot,
    ) {
        tables.into_iter().for_each(|table| self.note_table(table, at));
        self.names.extend(names.iter().cloned());
    }

    /// Counts the lookups in some tables as reads of those tables, since their keys are no longer written.
    pub fn note_unwritten(&mut self, is_unwritten: impl Fn(&Table) -> bool) {
        for (_, read) in self.lookups.extract_if(.., |_, (table, _)| is_unwritten(table)) {
            keep_oldest(&mut self.tables, read);
        }
    }

    /// Adds what one more statement has read.
    pub fn merge(&mut self, other: Self) {
        other.tables.into_values().for_each(|read| keep_oldest(&mut self.tables, read));
        other.lookups.into_values().for_each(|read| keep_oldest(&mut self.lookups, read));
        self.names.extend(other.names);
        self.covered = self.covered.max(other.covered);
    }

    /// Each table that has been read, with the oldest snapshot that may have been seen of it.
    pub fn tables(&self) -> impl Iterator<Item = (&Arc<Table>, Snapshot)> {
        self.tables.values().map(|(table, at)| (table, *at))
    }

    /// The names of those tables, and of the views through which they were reached.
    pub fn names(&self) -> BTreeSet<String> {
        let tables = self.tables().map(|(table, _)| &table.spec.name);
        tables.chain(&self.names).cloned().collect()
    }

    /// Has the answer to a write say what its queries have read, none of which was partial.
    pub fn describe(&self, answer: &mut Answer) {
        answer.tables = self.tables().map(|(table, _)| table.clone()).collect();
        if let Some(covered) = self.covered {
            answer.session = Session::default().after(covered, std::iter::empty()).to_string();
        }
    }
}

fn keep_oldest(tables: &mut Tables, (table, at): (Arc<Table>, Snapshot)) {
    let (_, oldest) = tables.entry(table.id).or_insert((table, at));
    *oldest = at.min(*oldest);
}

/// Whether a commit has been sent to the ledger, and has not been refused. While that is so, any error
/// but `InDoubt` would wrongly tell the client that nothing has taken effect. Clones share the flag.
#[derive(Clone, Debug, Default)]
pub struct CommitSent(Arc<AtomicBool>);

impl CommitSent {
    /// Runs the call that sends a commit. The flag stays set if that call is dropped.
    pub async fn during<T>(&self, sending: impl Future<Output = Result<T>>) -> Result<T> {
        self.0.store(true, Ordering::SeqCst);
        let outcome = sending.await.map_err(Error::at_commit);
        if outcome.as_ref().is_err_and(|error| error.code != Code::InDoubt) {
            self.clear();
        }
        outcome
    }

    /// Whether the commit has taken effect, or may yet.
    pub fn is_set(&self) -> bool {
        self.0.load(Ordering::SeqCst)
    }

    /// Says that the client has been told the outcome.
    pub fn clear(&self) {
        self.0.store(false, Ordering::SeqCst);
    }

    /// What the client must be told in the place of an error.
    pub fn qualify(&self, error: Error) -> Error {
        if self.is_set() && error.code != Code::InDoubt { Error::in_doubt(error) } else { error }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn an_error_is_in_doubt_from_the_sending_of_a_commit_until_its_refusal() {
        let (sent, cancelled) = (CommitSent::default(), Error::new(Code::Cancelled, "stopped"));
        let told = || sent.qualify(cancelled.clone()).code;
        assert_eq!(told(), Code::Cancelled);
        sent.during(std::future::pending::<Result<()>>()).now_or_never();
        assert_eq!(told(), Code::InDoubt);
        for (outcome, code) in [
            (Err(Error::new(Code::SerializationFailure, "")), Code::Cancelled),
            (Err(Error::new(Code::Timeout, "")), Code::InDoubt),
            (Ok(()), Code::InDoubt),
        ] {
            sent.during(async { outcome }).now_or_never();
            assert_eq!(told(), code);
        }
    }
}
