//! All that is checked of one answer: its snapshot, its gaps, its rows, and its uncached twin.

use std::{collections::BTreeSet, fmt, sync::Arc, time::Duration};

use serde_json::Value;
use tallyfold_client::{self as client, Answer, Client, OnUnreachable};
use tokio::{task::block_in_place, time::sleep};

use super::{
    World, code, is_passing,
    judge::{Flight, Upheld, judge},
    parts::parts_of,
    querier::Protocol,
    tables::{Identity, Incarnation, Listing},
};
use crate::faults::{
    Promise,
    check::{Batch, Complaint, check_columns, check_coverage, check_gaps},
    query::Query,
};

/// How many of a table's listings are kept for `as_of` to choose from.
const LISTINGS_KEPT: usize = 200;
/// A twin that is to explain a difference is asked so often, to outlast a fault.
const TWIN_TRIES: usize = 20;
const TWIN_PAUSE: Duration = Duration::from_millis(500);

/// The batches that a session's answers have covered, each with the partition of a part.
pub type Session = BTreeSet<(Identity, u64)>;

/// A request, and what was known when it left.
pub struct Asked {
    pub query: Query,
    pub request: client::QueryRequest,
    pub protocol: Protocol,
    pub gateway: usize,
    pub table: Arc<Incarnation>,
    /// The newest snapshot that any client had been shown.
    pub acknowledged: u64,
    pub flight: Flight,
}

impl Asked {
    /// The verdict on an answer under each watermark that it may have had.
    fn verdicts(
        &self,
        query: &Query,
        answer: &Answer,
        batches: &[Batch],
    ) -> impl Iterator<Item = Result<Option<Upheld>, Complaint>> {
        let possible = self.table.unexpired(batches, *self.flight.start());
        possible.map(move |batches| judge(query, &self.flight, answer, &batches))
    }

    /// Judges an answer under each of those watermarks, until one bears it out.
    fn judge(
        &self,
        query: &Query,
        answer: &Answer,
        batches: &[Batch],
    ) -> Result<Option<Upheld>, Complaint> {
        let verdicts = self.verdicts(query, answer, batches);
        let misses = |it: &Result<Option<Upheld>, _>| match it {
            Ok(upheld) => upheld.as_ref().map_or(0, Upheld::misses),
            Err(_) => usize::MAX,
        };
        let mut best = None;
        block_in_place(|| {
            for verdict in verdicts {
                best.take_if(|best| misses(&verdict) < misses(best));
                if misses(best.get_or_insert(verdict)) == 0 {
                    break;
                }
            }
        });
        best.expect("there is always a watermark to try")
    }
}

impl fmt::Display for Asked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { request, protocol, gateway, flight, .. } = self;
        writeln!(f, "  query:   {}", request.sql)?;
        writeln!(f, "  asked:   by {protocol:?} at gateway {gateway}, during {flight:?} µs")?;
        writeln!(f, "  options: {:?}, as_of {:?}", request.on_unreachable, request.as_of)?;
        write!(f, "  table:   {}", self.table.definition)
    }
}

impl World {
    /// Checks an answer, and notes the outcome. A wrong one is always asked again without the cache,
    /// which tells whether a cache is at fault.
    pub(super) async fn check(
        &self,
        asked: &Asked,
        answer: &Answer,
        session: &mut Session,
        wants_twin: bool,
    ) {
        if answer.complete && asked.request.as_of.is_none() {
            self.acknowledge(answer.snapshot);
        }
        let outcome = self.check_in_turn(asked, answer, session, wants_twin).await;
        if let Err((promise, fault)) = outcome {
            let views = self.catalog.lock().views.clone().into_iter().flatten();
            let views: String =
                views.map(|it| format!("\n  view:    {}", it.query.sql())).collect();
            let Answer { snapshot, missing, .. } = answer;
            let place = format!("  answer:  at snapshot {snapshot}, less {missing:?}");
            self.broken((promise, format!("{fault}\n{asked}\n{place}{views}")));
        }
    }

    async fn check_in_turn(
        &self,
        asked: &Asked,
        answer: &Answer,
        session: &mut Session,
        wants_twin: bool,
    ) -> Result<(), Complaint> {
        let client::QueryRequest { as_of, on_unreachable, .. } = asked.request;
        if as_of.is_none() && answer.snapshot < asked.acknowledged {
            let fault = format!("snapshot {} had been shown before", asked.acknowledged);
            return Err((Promise::Fresh, fault));
        }
        if asked.protocol == Protocol::Http {
            check_columns(&asked.query, answer)?;
        }
        let Some(listing) = self.listing(&asked.table, asked.gateway, answer.snapshot).await?
        else {
            self.count("not judged: its snapshot could no longer be listed");
            return Ok(());
        };
        let batches: Vec<Batch> = listing.iter().map(|(_, batch)| batch.clone()).collect();
        check_coverage(as_of, on_unreachable.unwrap_or(OnUnreachable::Wait), answer)?;
        let parts = Vec::from_iter(listing.iter().filter(|_| !answer.complete).flat_map(parts_of));
        check_gaps(answer, &parts, true, |it| {
            as_of.is_some() && asked.table.has_expired(&it.rows)
        })?;
        let Some(batches) = self.undeleted(&asked.table, batches, answer.snapshot).await else {
            self.count("not judged: a DELETE had an unknown outcome");
            return Ok(());
        };
        if as_of.is_none() {
            check_session(session, answer, &listing)?;
        }
        let covered = self.covered((&asked.table, asked.gateway), &listing, batches, answer);
        let Some(batches) = covered.await? else {
            self.count("not judged: a part could no longer be fetched");
            return Ok(());
        };

        match asked.judge(&asked.query, answer, &batches) {
            Ok(Some(Upheld { query, errors })) => {
                self.findings.lock().errors.extend(errors);
                self.count_answer(asked, answer);
                if wants_twin && answer.complete {
                    self.check_twin(asked, &query, answer, &batches).await?;
                }
                Ok(())
            }
            Ok(None) => {
                self.count("not judged: now() could have been too many instants");
                Ok(())
            }
            Err((promise, fault)) => {
                let query = asked.query.at(*asked.flight.start());
                let hint = match self.twin(asked, &query, answer, &batches).await {
                    Ok(Some(_)) => "without the cache it is right".into(),
                    Ok(None) => "without the cache there is no answer".into(),
                    Err((_, fault)) => fault,
                };
                Err((promise, format!("{fault} and {hint}")))
            }
        }
    }

    fn count_answer(&self, asked: &Asked, answer: &Answer) {
        let reads_clock = asked.query.filters.iter().any(|filter| filter.ago().is_some());
        let marks = [
            (asked.protocol != Protocol::Http, "right, by PostgreSQL's wire"),
            (asked.request.as_of.is_some(), "right, as of an earlier snapshot"),
            (asked.request.sql.starts_with("SELECT *"), "right, from a view by its name"),
            (asked.table.retention.is_some(), "right, under retention"),
            (asked.table.has_removals_by(answer.snapshot), "right, after removals"),
            (asked.table.key.is_some(), "right, over a keyed table"),
            (asked.table.key.is_some() && !answer.complete, "right, over a part of a keyed table"),
            (reads_clock, "right, with now()"),
            (answer.rows.is_empty(), "right, and empty"),
        ];
        marks.into_iter().filter(|(holds, _)| *holds).for_each(|(_, what)| self.count(what));
        let verdict = &mut self.findings.lock().verdict;
        verdict.answers += 1;
        verdict.partial_answers += usize::from(!answer.complete);
    }

    /// Asks the same at the same snapshot without the cache, and judges that answer too.
    async fn twin(
        &self,
        asked: &Asked,
        query: &Query,
        answer: &Answer,
        batches: &[Batch],
    ) -> Result<Option<Answer>, Complaint> {
        let request = client::QueryRequest {
            as_of: Some(answer.snapshot),
            cache: Some(false),
            on_unreachable: Some(OnUnreachable::Refuse),
            timeout_ms: Some(4000),
            ..client::QueryRequest::new(query.sql())
        };
        let outcome = self.clients[asked.gateway].ask(&request).await;
        match outcome {
            _ if !self.is_current(&asked.table) => Ok(None),
            Err(failure) if is_passing(&failure) || code(&failure) == "expired" => Ok(None),
            Err(failure) => Err((Promise::Available, format!("without the cache: {failure}"))),
            Ok(twin) => match asked.judge(query, &twin, batches) {
                Ok(_) => Ok(Some(twin)),
                Err((promise, fault)) => Err((promise, format!("without the cache {fault}"))),
            },
        }
    }

    /// Over HTTP, the two answers must have the same columns, and the same text in the exact ones.
    ///
    /// A later `now()` and a later watermark leave out the same rows, so the instant in `query` may not be
    /// the one that the gateway read. The twin may have any instant at which the answer is right.
    async fn check_twin(
        &self,
        asked: &Asked,
        query: &Query,
        answer: &Answer,
        batches: &[Batch],
    ) -> Result<(), Complaint> {
        let Some(twin) = self.twin(asked, query, answer, batches).await? else { return Ok(()) };
        let is_same = |twin: &Answer| {
            asked.protocol != Protocol::Http
                || answer.columns == twin.columns && exact(answer) == exact(twin)
        };
        if is_same(&twin) {
            self.count("right, and the same without the cache");
            return Ok(());
        }
        let upheld = asked.verdicts(&asked.query, answer, batches).flatten().flatten();
        let mut others = block_in_place(|| Vec::from_iter(upheld.map(|it| it.query)));
        others.dedup();
        for other in others.iter().filter(|&other| other != query) {
            let mut other_twin = None;
            for _ in 0..TWIN_TRIES {
                other_twin = self.twin(asked, other, answer, batches).await?;
                if other_twin.is_some() {
                    break;
                }
                sleep(TWIN_PAUSE).await;
            }
            // A difference stands unless some twin has explained it.
            if other_twin.is_some_and(|it| is_same(&it)) {
                self.count("right, and the same without the cache at another instant");
                return Ok(());
            }
        }
        Err((Promise::Exact, format!("{answer:?}, but without the cache {twin:?}")))
    }

    /// The batches of a snapshot, unless some have expired since or the table is gone.
    pub(super) async fn listing(
        &self,
        table: &Arc<Incarnation>,
        gateway: usize,
        snapshot: u64,
    ) -> Result<Option<Listing>, Complaint> {
        if let Some(listing) = table.listings.lock().get(&snapshot) {
            return Ok(Some(listing.clone()));
        }
        let list = async |client: Client| {
            let client = client.with_timeout(Duration::from_secs(3));
            client.batches(table.table.name(), 0, snapshot).await
        };
        let listed = match self.insist(gateway, list).await {
            _ if !self.is_current(table) => return Ok(None),
            Err(failure) if code(&failure) == "expired" && self.may_forget(table) => {
                return Ok(None);
            }
            Err(failure) => return Err((Promise::Available, format!("listing: {failure}"))),
            Ok(listed) => listed,
        };
        let mut listing = Vec::new();
        let mut identities = BTreeSet::new();
        for listed @ client::Listed { seq, snapshot, partition, .. } in listed {
            let identity = (listed.producer.clone(), seq);
            let rows = self.catalog.lock().sent.get(&identity).cloned();
            let rows = rows.ok_or((Promise::Durable, "a batch that was never sent".into()))?;
            listing.push((listed, Batch { snapshot, partition, rows }));
            identities.insert(identity);
        }
        // The listing is the cluster's own word, so it is held against the receipts.
        for saved in table.saved.lock().iter().filter(|saved| saved.snapshot <= snapshot) {
            let identity = &saved.identity;
            match (identities.contains(identity), table.is_removed(saved, snapshot)) {
                (false, Some(false)) if !table.has_expired(&saved.rows) => {
                    return Err((Promise::Durable, format!("{identity:?} is not listed")));
                }
                (true, Some(true)) => {
                    return Err((Promise::Removed, format!("{identity:?} is still listed")));
                }
                _ => {}
            }
        }
        let listing = Listing::from(listing);
        let mut listings = table.listings.lock();
        listings.insert(snapshot, listing.clone());
        if listings.len() > LISTINGS_KEPT {
            listings.pop_first();
        }
        Ok(Some(listing))
    }
}

fn check_session(
    session: &mut Session,
    answer: &Answer,
    listing: &Listing,
) -> Result<(), Complaint> {
    for (listed, batch) in listing.iter() {
        for partition in listed.parts.iter().map(|part| part.partition).chain([batch.partition]) {
            let part = ((listed.producer.clone(), listed.seq), partition);
            if !(Batch { partition, ..batch.clone() }).is_in(&answer.missing) {
                session.insert(part);
            } else if session.contains(&part) {
                return Err((Promise::Monotonic, format!("the session has seen {part:?} before")));
            }
        }
    }
    Ok(())
}

/// The exact values of each row, as text, in an order that does not depend on the answer's.
fn exact(answer: &Answer) -> Vec<String> {
    let of_row = |row: &Vec<Value>| {
        let values = row.iter().zip(&answer.columns).filter(|(_, column)| column.exact);
        Value::from_iter(values.map(|(value, _)| value.clone())).to_string()
    };
    let mut rows: Vec<_> = answer.rows.iter().map(of_row).collect();
    rows.sort();
    rows
}
