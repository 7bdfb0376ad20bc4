//! Clears away what sessions have left in the ledger: temporary tables, and advisory locks.
//!
//! A session does not clean up after itself. So a client that says goodbye, one whose connection breaks and a gateway
//! that is killed are all one case.
//!
//! A silent gateway may only be paused. So before others drop its sessions' temporary tables, they leave a
//! [mark](TemporarySchema::end_mark) in the catalog, under which those sessions can run nothing more.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::{join_all, try_join_all};
use tallyfold_ledger::Step;
use tallyfold_model::{Result, SearchPath, TemporarySchema, Version};
use tallyfold_query::QueryRequest;
use tallyfold_sql::full_name;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Front,
    activity::{Report, Viewer},
    ask::before,
    writes::Scope,
};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// An advisory lock is broken once no gateway has told of its session for so long. Its commit then fails.
const LONGEST_ABSENCE: Duration = Duration::from_secs(10);
/// A session with temporary tables is ended once so many searches in a row have found its gateway out of reach.
const SEARCHES_IN_VAIN: u32 = 7;
const SEARCH_EVERY: Duration = Duration::from_secs(5);

type Misses = BTreeMap<TemporarySchema, u32>;

impl Front {
    pub(crate) async fn keep_clearing_leftovers(self) {
        self.host.spawn(self.clone().keep_ending_silent_sessions());
        let mut last_seen = BTreeMap::new();
        loop {
            sleep(LOOK_EVERY).await;
            self.break_abandoned_locks(&mut last_seen).await;
            if let Err(error) = self.drop_abandoned_tables().await {
                tracing::debug!(error = error.for_log(), "a temporary table is not dropped yet");
            }
        }
    }

    async fn keep_ending_silent_sessions(self) {
        let mut misses = BTreeMap::new();
        loop {
            let next = Instant::now() + SEARCH_EVERY;
            let searching = self.end_silent_sessions(std::mem::take(&mut misses));
            misses = before(next + SEARCH_EVERY, searching).await.unwrap_or_default();
            sleep_until(next).await;
        }
    }

    /// Takes and gives, for each session of another gateway, how many searches in a row have not reached that.
    async fn end_silent_sessions(&self, earlier: Misses) -> Result<Misses> {
        let catalog = self.ledger.catalog();
        let mut sought =
            BTreeSet::from_iter(catalog.relation_names().filter_map(TemporarySchema::of));
        sought.retain(|it| {
            it.gateway != self.net.me() && catalog.require_live_session(&it.name()).is_ok()
        });
        // An earlier release would not heed the mark.
        if sought.is_empty() || !self.net.versions().has(Version::V13) {
            return Ok(Misses::new());
        }
        let gateways = BTreeSet::from_iter(sought.iter().map(|it| it.gateway));
        let search = async |it| self.controller.is_out_of_reach(it).await.then_some(it);
        let silent = join_all(Vec::from_iter(gateways.into_iter().map(search))).await;
        sought.retain(|it| silent.contains(&Some(it.gateway)));
        let count = |it| (it, earlier.get(&it).map_or(1, |count| count + 1));
        let misses = Misses::from_iter(sought.into_iter().map(count));
        let ended = misses.iter().filter(|(_, count)| **count >= SEARCHES_IN_VAIN);
        let marking = ended.map(|(schema, _)| {
            let mark = Step::CreatePlainView {
                name: TemporarySchema::end_mark(&schema.name()),
                select: "SELECT 1".into(),
                or_replace: true,
                is_materialized: false,
                security: Default::default(),
            };
            self.ledger.transact(mark.into())
        });
        try_join_all(Vec::from_iter(marking)).await?;
        Ok(misses)
    }

    /// A session's own gateway knows that it has ended. Others do if it is marked, or that gateway has left the cluster.
    async fn drop_abandoned_tables(&self) -> Result<()> {
        let (catalog, layout) = (self.ledger.catalog(), self.ledger.layout());
        let has_ended = |it: &TemporarySchema| match it.gateway == self.net.me() {
            true => !self.activity.has_session(it.pid),
            false => !layout.members.get(&it.gateway).is_some_and(|member| member.roles.gateway),
        };
        let is_abandoned = |(name, it): &(&str, TemporarySchema)| {
            let mark = TemporarySchema::end_mark(&it.name());
            has_ended(it) || *name != mark && catalog.has_name(&mark)
        };
        let temporary =
            catalog.relation_names().filter_map(|it| Some((it, TemporarySchema::of(it)?)));
        let abandoned = temporary.filter(is_abandoned);
        for (name, schema) in Vec::from_iter(abandoned) {
            let kind = if catalog.table(name).is_ok() { "TABLE" } else { "VIEW" };
            let request = QueryRequest {
                search_path: Some(
                    SearchPath { schemas: Vec::new(), temporary: Some(schema.name()) }.into(),
                ),
                outlives_session: true,
                ..QueryRequest::new(format!("DROP {kind} IF EXISTS {} CASCADE", full_name(name)))
            };
            self.run(Scope::Alone(Default::default()), &request, &Default::default()).await?;
        }
        Ok(())
    }

    /// `last_seen` has, for each lock, when its session was last known to be alive.
    async fn break_abandoned_locks(&self, last_seen: &mut BTreeMap<u64, Instant>) {
        let locks = self.advisory_locks.all();
        last_seen.retain(|id, _| locks.contains_key(id));
        let mut alive = BTreeSet::new();
        if last_seen.values().any(|seen| seen.elapsed() > LONGEST_ABSENCE / 2) {
            let report = Report::gather(&self.net, &self.ledger, Viewer::Admin, false).await.0;
            alive.extend(report.sessions.iter().map(|session| session.pid));
        }
        for (id, pid) in locks {
            let seen = last_seen.entry(id).or_insert_with(Instant::now);
            if alive.contains(&pid) {
                *seen = Instant::now();
            }
            // A request that was sent twice may have been granted again after its release.
            let is_stray = self.activity.has_session(pid) && !self.advisory_locks.is_tracked(id);
            if is_stray || seen.elapsed() > LONGEST_ABSENCE {
                self.advisory_locks.break_lock(id).await;
            }
        }
    }
}
