//! How the clients behave: as awkwardly as the interface allows.

use std::{sync::Arc, time::Duration};

use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus,
    seq::{IndexedRandom, IteratorRandom},
};
use tallyfold_client::{Failure, OnUnreachable};

use super::{
    data::{Content, Identity, Table},
    encode::FORMATS,
    history::{Ask, List, Save},
    load::{Errand, Gateways, Recorder},
};

pub(super) struct Client<G> {
    pub recorder: Arc<Recorder<G>>,
    pub rng: Xoshiro256PlusPlus,
    /// Every other client gives up early, so that a gateway which hangs does not gather them all.
    is_hasty: bool,
    /// The gateway that last failed this client.
    pub shunned: Option<usize>,
}

impl<G: Gateways> Client<G> {
    pub fn new(recorder: Arc<Recorder<G>>, number: u32, seed: u64) -> Self {
        let rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { recorder, rng, is_hasty: number % 2 == 1, shunned: None }
    }

    /// Returns whether there is more work after the rest.
    pub async fn rest(&mut self) -> bool {
        let time = self.recorder.pace.rest.mul_f64(self.rng.random_range(0.0..2.0));
        self.recorder.stop.run_until_cancelled(tokio::time::sleep(time)).await.is_some()
    }

    pub fn errand(&mut self) -> Errand {
        let haste = match self.rng.random_bool(0.04) {
            true => Some(Duration::from_millis(self.rng.random_range(1..40))),
            false => self.is_hasty.then_some(self.recorder.pace.timeout / 10),
        };
        let gateways = self.recorder.gateways.count();
        let mut gateway = self.rng.random_range(0..gateways);
        if self.shunned == Some(gateway) && self.rng.random_bool(0.8) {
            gateway = (gateway + 1) % gateways;
        } else {
            self.shunned.take_if(|shunned| *shunned == gateway);
        }
        Errand { gateway, haste }
    }

    fn save(&mut self, identity: Identity, content: Content) -> (Errand, Save) {
        let format = FORMATS[self.rng.random_range(0..FORMATS.len())];
        let mut errand = self.errand();
        if identity.producer >= self.recorder.pace.producers {
            errand.gateway = self.hinted_node(identity).unwrap_or(errand.gateway);
        }
        (errand, Save { identity, content, format })
    }

    /// Mostly the producer's home, and at times any node that was ever anybody's. The other batches
    /// go to a gateway, so that one which is sent twice at once often goes both ways.
    fn hinted_node(&mut self, identity: Identity) -> Option<usize> {
        let homes = self.recorder.homes.lock();
        let node = match self.rng.random_range(0..10) {
            0..5 => homes.current.get(&(identity.table, identity.producer)),
            5..8 => homes.ever.iter().choose(&mut self.rng),
            _ => None,
        };
        node.copied().filter(|&node| self.recorder.gateways.is_member(node))
    }

    /// Sends a batch until it is acknowledged, or else leaves its fate open.
    async fn deliver(&mut self, identity: Identity, content: Content) {
        loop {
            let (errand, save) = self.save(identity, content);
            match self.recorder.save(errand, save).await {
                Err(failure) if failure.is_retryable() => self.shunned = Some(errand.gateway),
                _ => return,
            }
            if self.rng.random_bool(0.2) || !self.rest().await {
                return;
            }
        }
    }

    /// Sends under one identity twice at once.
    async fn race(&mut self, identity: Identity, one: Content, other: Content) {
        let [one, other] = [one, other].map(|content| self.save(identity, content));
        let saves = [one, other].map(|(errand, save)| self.recorder.save(errand, save));
        futures::future::join_all(saves).await;
    }

    /// A query right after an acknowledgement is the likeliest to meet a stale snapshot.
    async fn look_at(&mut self, table: Table) {
        let first = self.recorder.history().queries.iter().position(|asked| asked.table == table);
        let ask = self.recorder.plain(first.unwrap_or_default());
        let (errand, ask) =
            (self.errand(), Ask { on_unreachable: Some(OnUnreachable::Partial), ..ask });
        self.recorder.ask(errand, ask, None).await.ok();
    }
}

/// Sends batches to both tables, among them twins, replays and rivals.
pub(super) async fn produce<G: Gateways>(recorder: Arc<Recorder<G>>, producer: u32, seed: u64) {
    let mut client = Client::new(recorder, producer, seed);
    let mut sent: Vec<(Identity, Content)> = Vec::new();
    while client.rest().await {
        let table = Table::ALL[sent.len() % 2];
        // Out of order, with gaps, and the same in both tables.
        let identity = Identity { table, producer, seq: ((sent.len() as u64 / 2) ^ 1) * 3 };
        let rows = client.rng.random_range(2..=client.recorder.pace.batch_rows);
        let mut content = Content { serial: sent.len() as u64, rows, reversed: false };
        let earlier = sent.choose(&mut client.rng).copied();
        match (client.rng.random_range(0..100), earlier) {
            (0..10, Some((identity, content))) => {
                client.deliver(identity, content).await;
                continue;
            }
            (10..14, Some((identity, content))) => {
                client.deliver(identity, Content { reversed: true, ..content }).await;
                continue;
            }
            (14..19, Some((_, twin))) => {
                content = twin;
                client.deliver(identity, content).await;
            }
            (19..27, _) => client.race(identity, content, content).await,
            (27..30, _) => {
                client.race(identity, content, Content { rows: rows + 1, ..content }).await
            }
            _ => client.deliver(identity, content).await,
        }
        sent.push((identity, content));
        if client.rng.random_bool(0.15) {
            client.look_at(table).await;
        }
    }
}

/// What each querier chooses from. One that may wait is soon stuck behind a dark partition, so some never do.
pub(super) const MODES: [&[Option<OnUnreachable>]; 3] = {
    use OnUnreachable::{Partial, Refuse, Wait};
    [&[Some(Partial)], &[Some(Wait), Some(Refuse), Some(Partial)], &[Some(Refuse), Some(Partial)]]
};

/// Asks at any gateway, mostly in a session and mostly its few favourite queries.
pub(super) async fn inquire<G: Gateways>(
    recorder: Arc<Recorder<G>>,
    querier: u32,
    modes: &[Option<OnUnreachable>],
    seed: u64,
) {
    let mut client = Client::new(recorder.clone(), querier, seed);
    let queries = recorder.history().queries.len();
    let favourites: [usize; 4] = std::array::from_fn(|_| client.rng.random_range(0..queries));
    let (mut session, mut token) = (u64::from(querier) << 32, None);
    let mut seen: Vec<u64> = Vec::new();
    while client.rest().await {
        let errand = client.errand();
        let rng = &mut client.rng;
        if rng.random_bool(0.03) && seen.len() > 8 {
            let (one, other) = (seen[seen.len() - 8], seen[seen.len() - 2]);
            let (table, after, snapshot) =
                (Table::ALL[seen.len() % 2], one.min(other), one.max(other));
            recorder.list(errand, List { table, after, snapshot, closing: false }).await.ok();
            continue;
        }
        let query = match rng.random_bool(0.6) {
            true => favourites[rng.random_range(0..favourites.len())],
            false => rng.random_range(0..queries),
        };
        let mut ask = Ask {
            session: rng.random_bool(0.7).then_some(session),
            as_of: seen.choose(rng).copied().filter(|_| rng.random_bool(0.1)),
            on_unreachable: modes[rng.random_range(0..modes.len())],
            ..recorder.plain(query)
        };
        if let Some(haste) = errand.haste {
            // Either side may be the first to give up.
            ask.timeout_ms = haste.mul_f64(rng.random_range(0.5..1.5)).as_millis() as u64 + 1;
        }
        match recorder.ask(errand, ask, ask.session.and(token.clone())).await {
            Ok(answer) => {
                seen.extend(ask.as_of.is_none().then_some(answer.snapshot));
                token = ask.session.map(|_| answer.session).or(token);
            }
            Err(Failure::Refused(refusal)) if refusal.code == "would_go_backwards" => {
                if rng.random_bool(0.5) {
                    (session, token) = (session + 1, None);
                }
            }
            Err(_) => client.shunned = Some(errand.gateway),
        }
    }
}
