//! A client that asks the families' queries in every way that the interface offers, and has each
//! answer judged before it asks again.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use rand::{RngExt, seq::IteratorRandom};
use tallyfold_client::{self as client, Answer, Failure, OnUnreachable};
use tokio::time::{Instant, timeout};

use super::{
    Chance, PATIENCE, World,
    check::{Asked, Session},
    code, is_passing, now, pick,
    tables::View,
};
use crate::{
    faults::{Promise, query::Query},
    postgres::Connection,
};

/// A gateway gives up after this long, which is longer than it takes to call a partition unreachable.
const TIMEOUT_MS: u64 = 4000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Protocol {
    Http,
    /// PostgreSQL's wire, with the constants in the text.
    Simple,
    /// PostgreSQL's wire, with the constants as parameters of a prepared statement.
    Prepared,
}

pub struct Querier {
    world: Arc<World>,
    chance: Chance,
    protocol: Protocol,
    modes: &'static [OnUnreachable],
    gateway: usize,
    connection: Option<Connection>,
    /// The token of an HTTP session. A connection is a session by itself.
    token: Option<String>,
    session: Session,
}

impl Querier {
    pub fn new(world: Arc<World>, number: usize, chance: Chance) -> Self {
        use OnUnreachable::{Partial, Refuse, Wait};
        use Protocol::{Http, Prepared, Simple};
        // An asker that may wait is soon stuck behind a dark partition, so some never do.
        let modes =
            [&[Partial][..], &[Wait, Wait, Refuse, Partial], &[Refuse, Partial]][number % 3];
        let protocol = [Http, Prepared, Http, Simple][number % 4];
        let session = BTreeSet::new();
        Self { world, chance, protocol, modes, gateway: 0, connection: None, token: None, session }
    }

    /// Asks until the run ends.
    pub async fn work(mut self) {
        while self.world.rest(Duration::from_millis(self.chance.random_range(0..20))).await {
            if self.chance.random_ratio(1, 40) {
                self.begin_session();
            }
            let view = pick(&mut self.chance, &self.world.catalog.lock().views);
            let view = view.filter(|_| self.chance.random_ratio(1, 12));
            let query = view.as_ref().map_or_else(|| self.query(), |view| view.query.clone());
            let on_unreachable = pick(&mut self.chance, self.modes);
            let looks_back = view.is_none() && self.chance.random_ratio(1, 10);
            self.ask(query, view, on_unreachable, looks_back).await;
        }
    }

    /// Every member of every family must be answered by the cluster once it is whole and at rest.
    pub async fn audit(mut self) {
        let families = self.world.families.lock().clone();
        for query in families.into_iter().flat_map(|family| family.members) {
            let give_up = Instant::now() + PATIENCE;
            while self.world.findings.lock().verdict.violations.is_empty()
                && !self.ask(query.clone(), None, OnUnreachable::Wait, false).await
            {
                if Instant::now() > give_up {
                    self.world
                        .broken((Promise::Available, format!("no answer to {}", query.sql())));
                }
            }
        }
    }

    fn query(&mut self) -> Query {
        let families = self.world.families.lock();
        let strays = self.chance.random_ratio(1, 4);
        let at =
            if strays { self.chance.random_range(0..families.len()) } else { self.world.turn() };
        families[at % families.len()].query(&mut self.chance)
    }

    /// Most askers meet at the first gateway, where they share one cache.
    fn begin_session(&mut self) {
        self.gateway = pick(&mut self.chance, &[0, 0, 0, 1, 2]) % self.world.gateways.len();
        self.connection = None;
        self.token = None;
        self.session.clear();
    }

    /// Returns whether there was an answer.
    async fn ask(
        &mut self,
        query: Query,
        view: Option<Arc<View>>,
        on_unreachable: OnUnreachable,
        looks_back: bool,
    ) -> bool {
        let world = self.world.clone();
        let Some(table) = world.catalog.lock().table(query.table) else { return false };
        let as_of = table.listings.lock().keys().copied().choose(&mut self.chance);
        let sql =
            view.as_ref().map_or_else(|| query.sql(), |it| format!("SELECT * FROM {}", it.name));
        let request = client::QueryRequest {
            session: self.token.clone(),
            as_of: as_of.filter(|_| looks_back),
            on_unreachable: Some(on_unreachable),
            // A client that hangs up early leaves work behind that others were waiting for.
            timeout_ms: Some(match self.chance.random_ratio(1, 30) {
                true => self.chance.random_range(1..30),
                false => TIMEOUT_MS,
            }),
            ..client::QueryRequest::new(sql)
        };
        let acknowledged = world.acknowledged.load(Ordering::SeqCst);
        let sent = now();
        let outcome = self.send(&request, Some(&query).filter(|_| view.is_none())).await;
        let flight = sent..=now();
        if !world.is_current(&table) || view.as_ref().is_some_and(|it| !world.has_view(it)) {
            world.count("not judged: the table or view was replaced meanwhile");
            return false;
        }
        let asked = Asked {
            query,
            request,
            protocol: self.protocol,
            gateway: self.gateway,
            table,
            acknowledged,
            flight,
        };
        match outcome {
            Ok(answer) => {
                self.token = Some(answer.session.clone());
                let wants_twin = self.chance.random_ratio(1, 4);
                world.check(&asked, &answer, &mut self.session, wants_twin).await;
                true
            }
            Err(failure) => {
                self.failed(&asked, &failure);
                false
            }
        }
    }

    fn failed(&mut self, asked: &Asked, failure: &Failure) {
        let is_allowed = match code(failure) {
            "expired" => asked.request.as_of.is_some() && self.world.may_forget(&asked.table),
            "would_go_backwards" => asked.request.on_unreachable == Some(OnUnreachable::Partial),
            _ => is_passing(failure),
        };
        if !is_allowed {
            self.world.broken((Promise::Available, format!("{failure}\n{asked}")));
        }
        self.world.count(format!("failed: {}", code(failure)));
        if ["would_go_backwards", "no reply"].contains(&code(failure)) {
            self.begin_session();
        }
    }

    /// `query` is what the request's text was written from, unless that names a view.
    async fn send(
        &mut self,
        request: &client::QueryRequest,
        query: Option<&Query>,
    ) -> Result<Answer, Failure> {
        if self.protocol == Protocol::Http {
            return self.world.clients[self.gateway].ask(request).await;
        }
        let allowed = Duration::from_millis(2 * TIMEOUT_MS);
        let outcome = timeout(allowed, self.send_by_wire(request, query)).await;
        let outcome = outcome.unwrap_or_else(|_| Err(Failure::Unanswered("timed out".into())));
        if matches!(outcome, Err(Failure::Unanswered(_))) {
            self.begin_session();
        }
        outcome
    }

    async fn send_by_wire(
        &mut self,
        request: &client::QueryRequest,
        query: Option<&Query>,
    ) -> Result<Answer, Failure> {
        let connection = match &mut self.connection {
            Some(connection) => connection,
            none => none.insert(Connection::open(self.world.gateways[self.gateway].pg).await?),
        };
        let as_of = request.as_of.map_or("newest".into(), |snapshot| snapshot.to_string());
        let mode = format!("{:?}", request.on_unreachable.unwrap_or(OnUnreachable::Wait));
        let settings = format!(
            "SET as_of = '{as_of}'; SET on_unreachable = '{}'; SET statement_timeout = {}",
            mode.to_lowercase(),
            request.timeout_ms.unwrap_or(TIMEOUT_MS),
        );
        connection.ask(&settings).await?;
        match (self.protocol, query.map(Query::sql_with_parameters)) {
            (Protocol::Prepared, Some((sql, values))) => connection.execute(&sql, &values).await,
            (Protocol::Prepared, None) => connection.execute(&request.sql, &[]).await,
            _ => connection.ask(&request.sql).await,
        }
    }
}
