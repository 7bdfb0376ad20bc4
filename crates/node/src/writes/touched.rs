//! Which of a transaction's keys others may have changed during a span, found from the changes themselves.
//!
//! That costs as much as has changed at the transaction's times, however many keys it has written.

use std::{collections::BTreeSet, sync::Arc};

use arrow::array::RecordBatch;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tallyfold_host::aside;
use tallyfold_ledger::conflict;
use tallyfold_model::{Predicate, Result, Snapshot, Span, Table, TimeSpan};
use tallyfold_query::{Overlay, QueryRequest};
use tallyfold_sql::batch_bytes;

use super::{
    held::rows_where, key_states::KeyStates, keyed::key_hashes, reads::Reads,
    statement::QUICK_BYTES, validation::is_untried,
};
use crate::Front;

const QUERIES_AT_ONCE: usize = 4;

type Rows<'a> = BoxStream<'a, Result<RecordBatch>>;

/// The rows that others have added or taken away, and whose keys a transaction has written.
pub(super) struct Touched<'a> {
    /// Those that were saved during the span, and count at its end.
    pub saved: Rows<'a>,
    /// At least those that counted at its start, and that a deletion or a retraction has taken. A key may
    /// come several times.
    pub removed: Rows<'a>,
}

impl Front {
    /// It leaves out expiry and losses, which a commit checks by themselves.
    pub(super) fn touched<'a>(
        &'a self,
        request: &'a QueryRequest,
        table: &'a Arc<Table>,
        reads: &Reads,
        span: Span,
    ) -> Result<Touched<'a>> {
        let times = reads.written.as_ref().map_or(TimeSpan::ALL, |(set, _)| set.times);
        let (mut saved, mut removed) = (Vec::new(), Vec::new());
        if !self.gateway.has_same_rows(table, times, span) {
            saved.push((Overlay::default().saved_after(span.after), span.through));
            removed = self.removals_during(table, times, span)?;
        }
        let rows_of = |queries: Vec<(Overlay, Snapshot)>| {
            let ask = move |(overlay, at): (Overlay, _)| {
                self.gateway.rows(request, table, overlay.during(table, times), at)
            };
            let rows = stream::iter(queries).map(ask).buffered(QUERIES_AT_ONCE).try_flatten();
            with_keys_among(reads.own_keys.clone(), table, rows.boxed())
        };
        let removed = rows_of(removed).map_err(|error| match is_untried(&error) {
            true => conflict(format!("deleted rows from {:?}", table.spec.name)),
            false => error,
        });
        Ok(Touched { saved: rows_of(saved), removed: removed.boxed() })
    }

    /// For each removal of a span, a query that finds its rows and the snapshot at which it does.
    fn removals_during(
        &self,
        table: &Table,
        times: TimeSpan,
        span: Span,
    ) -> Result<Vec<(Overlay, Snapshot)>> {
        let retracted = self.ledger.retractions(table.id, times, span)?;
        let saved_at = BTreeSet::from_iter(retracted.iter().map(|it| it.saved_at));
        let of_batch =
            |&at: &Snapshot| (Overlay::default().with_superseded().saved_after(at.previous()), at);
        let mut queries = Vec::from_iter(saved_at.range(..=span.after).map(of_batch));
        for predicate in self.deletions_during(table, times, span)? {
            if predicate.zone_map.times.is_none_or(|it| it.overlaps(times)) {
                let matching = Overlay::default().matching(&self.gateway, table, &predicate)?;
                queries.push((matching, span.after));
            }
        }
        Ok(queries)
    }

    /// The predicates of a span's deletions. It fails if one has none, or if one that took rows at some times
    /// may be forgotten.
    pub(super) fn deletions_during(
        &self,
        table: &Table,
        times: TimeSpan,
        span: Span,
    ) -> Result<Vec<Predicate>> {
        let taken =
            || conflict(format!("deleted or updated the same rows of {:?}", table.spec.name));
        let removals = self.ledger.removals(table.id);
        let Some(state) = removals.state() else { return Ok(Vec::new()) };
        if span.after < state.erased && removals.is_erasing_since(span.after, times) {
            return Err(taken());
        }
        let predicates = state.deletions_in(span).map(|it| it.predicate.clone().ok_or_else(taken));
        // A trim is no rival's work: it takes rows that have expired, and so count no more.
        predicates.filter(|it| !it.as_ref().is_ok_and(|it| it.is_expiry)).collect()
    }
}

fn with_keys_among<'a>(keys: KeyStates, table: &'a Table, rows: Rows<'a>) -> Rows<'a> {
    let own = move |rows: RecordBatch| {
        let keys = keys.clone();
        aside(batch_bytes(&rows) > QUICK_BYTES, async move {
            let key = table.spec.primary_key.as_ref().expect("only a keyed table has keys");
            let hashes = key_hashes(key, &rows)?;
            let own = rows_where(&rows, |row| keys.get(hashes[row]) == Some(true))?;
            Ok((own.num_rows() > 0).then_some(own))
        })
    };
    rows.try_filter_map(own).boxed()
}
