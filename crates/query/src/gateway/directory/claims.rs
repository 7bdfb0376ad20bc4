//! The ledger's claims as a directory of a keyed table's series key.
//!
//! The ledger lets a key have rows only in the partitions that own it. So a key is private unless it has
//! been handed over, the register lists only those that have been, and no worker is asked.

use datafusion::scalar::ScalarValue;
use futures::future::BoxFuture;
use tallyfold_ledger::{Ledger, ShardStatus};
use tallyfold_model::{KeySet, Result, Snapshot, Table};

use super::{
    Directories, Holders, Subject,
    basis::{Basis, Told, Unchanged},
    register::Register,
};
use crate::{
    error::OrModelError, fingerprint::Fingerprinting, gateway::lookups::NamedKeys,
    tuning::lookups::MOST_ROUTED_KEYS,
};

pub struct Claims;

impl Claims {
    /// Whether a column is a table's whole series key.
    pub fn cover(table: &Table, column: usize) -> bool {
        table.spec.series_key().is_some_and(|key| key == [column])
    }

    /// Every combination of the named values, column by column, if those give a table's whole series key.
    pub fn series_keys(table: &Table, named: &[NamedKeys]) -> Option<Vec<Vec<ScalarValue>>> {
        let values_of = |column| Some(&named.iter().find(|it| it.column == column)?.values);
        let lists =
            table.spec.series_key()?.into_iter().map(values_of).collect::<Option<Vec<_>>>()?;
        let count = lists.iter().try_fold(1_usize, |count, list| count.checked_mul(list.len()))?;
        let has_null = lists.iter().copied().flatten().any(ScalarValue::is_null);
        if lists.is_empty() || has_null || !(1..=MOST_ROUTED_KEYS).contains(&count) {
            return None;
        }
        let mut stride = 1;
        let columns = lists.into_iter().map(|list| {
            let column =
                Vec::from_iter((0..count).map(|row| list[row / stride % list.len()].clone()));
            stride *= list.len();
            column
        });
        Some(columns.collect())
    }
}

impl Basis for Claims {
    fn holders(
        &self,
        directories: &Directories,
        table: &Table,
        named: &[NamedKeys],
        _: &[ShardStatus],
    ) -> Result<Option<Holders>> {
        let Some(keys) = Self::series_keys(table, named) else { return Ok(None) };
        let rows = keys[0].len();
        let columns = keys.into_iter().map(|values| ScalarValue::iter_to_array(values).or_model());
        let fingerprints = table.fingerprints(&columns.collect::<Result<Vec<_>>>()?, rows)?;
        let owners = directories.ledger.owners(table.id, &fingerprints)?;
        Ok(Some(Holders::Owners(owners.into_iter().flatten().collect())))
    }

    fn fingerprinting(&self, _: &Table) -> Option<Fingerprinting> {
        Some(Fingerprinting::Claims)
    }

    fn is_free(&self, _: &Table, _: usize) -> bool {
        true
    }

    fn is_told_by_ledger(&self, _: &Subject, _: &ShardStatus) -> bool {
        true
    }

    fn unchanged(&self, subject: &Subject, ledger: &Ledger) -> Unchanged {
        let last = ledger.last_hand_over(subject.table);
        Box::new(move |register, _| last.is_some_and(|last| last <= register.ledger_read))
    }

    fn read_ledger<'a>(
        &self,
        subject: &'a Subject,
        ledger: &'a Ledger,
        after: Snapshot,
        shards: &'a [ShardStatus],
    ) -> BoxFuture<'a, Result<Told>> {
        Box::pin(async move {
            let (keys, through) = ledger.handed_over(subject.table, after, subject.since).await?;
            Ok(Told { keys, listed: vec![KeySet::default(); shards.len()], through })
        })
    }

    /// The register does not know how many keys are private.
    fn are_many_astray(&self, _: &Register) -> bool {
        true
    }

    fn is_worthwhile(&self, _: &Subject, _: &Register) -> bool {
        true
    }

    fn is_worth_storing(&self) -> bool {
        false
    }

    fn exceptions(&self, register: &Register) -> String {
        match register.counts() {
            (0, _) => "since each key has one owner at a time".into(),
            (_, strays) => format!("but for the {strays} that changed hands"),
        }
    }
}
