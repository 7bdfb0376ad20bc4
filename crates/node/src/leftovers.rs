//! Clears away what sessions have left in the ledger: temporary tables, and advisory locks.
//!
//! A session does not clean up after itself. So a client that says goodbye, one whose connection breaks and a gateway
//! that is killed are all one case.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyfold_model::{Result, SearchPath, TemporarySchema};
use tallyfold_query::QueryRequest;
use tallyfold_sql::full_name;
use tokio::time::{Instant, sleep};

use crate::{
    Front,
    activity::{Report, Viewer},
};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// An advisory lock is broken once no gateway has told of its session for so long. Its commit then fails.
const LONGEST_ABSENCE: Duration = Duration::from_secs(10);

impl Front {
    pub(crate) async fn keep_clearing_leftovers(self) {
        let mut last_seen = BTreeMap::new();
        loop {
            sleep(LOOK_EVERY).await;
            self.break_abandoned_locks(&mut last_seen).await;
            if let Err(error) = self.drop_abandoned_tables().await {
                tracing::debug!(error = error.for_log(), "a temporary table is not dropped yet");
            }
        }
    }

    /// Only a session's own gateway knows that it has ended, unless that gateway has left the cluster.
    async fn drop_abandoned_tables(&self) -> Result<()> {
        let (catalog, layout) = (self.ledger.catalog(), self.ledger.layout());
        let has_ended = |it: &TemporarySchema| match it.gateway == self.net.me() {
            true => !self.activity.has_session(it.pid),
            false => !layout.members.get(&it.gateway).is_some_and(|member| member.roles.gateway),
        };
        let abandoned = catalog
            .relation_names()
            .filter_map(|name| Some((name, TemporarySchema::of(name).filter(has_ended)?)));
        for (name, schema) in Vec::from_iter(abandoned) {
            let kind = if catalog.table(name).is_ok() { "TABLE" } else { "VIEW" };
            let request = QueryRequest {
                search_path: Some(
                    SearchPath { schemas: Vec::new(), temporary: Some(schema.name()) }.into(),
                ),
                ..QueryRequest::new(format!("DROP {kind} IF EXISTS {} CASCADE", full_name(name)))
            };
            self.run(None, &request, request.deadline()).await?;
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
