//! The gateway that refreshes a partial for the others, and remembers what each of them has.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tallyfold_host::{Budget, Host, Reservation, rest};
use tallyfold_model::{Error, Result, Snapshot};
use tallyfold_net::Net;
use tokio::time::{Instant, timeout};

use super::{Base, Patched, Ping, SharedRefresh, digest_of, patch};
use crate::{
    error::log_hidden,
    gateway::{
        Shared,
        cache::{Definition, Key, Method, Request, Served, Sheet},
        execute::{Attempt, Stop},
    },
    messages::Origin,
    scheduled::serve_scheduled,
    tuning::sharing::{BRIEF_VALUES, COMPANY_WITHIN, LEDGER_LAG, LONGEST_FILL, MOST_VALUES},
};

/// A subscriber, its entry, and one subscription of that.
type SubscriptionId = (Origin, u32, u32);

pub struct Hub {
    memory: Budget,
    subscriptions: Mutex<BTreeMap<SubscriptionId, Subscription>>,
}

struct Subscription {
    definition: Arc<Definition>,
    heard: Instant,
    /// What it was sent last. One that has been declined has nothing, but is company for the next.
    sent: Option<(Snapshot, Arc<Sheet>)>,
    memory: Reservation,
}

/// Has a gateway answer its subscribers.
pub fn serve(net: &Net, gateway: &Arc<Shared>) {
    let hub = gateway.clone();
    // An error would be held against this node as a worker too.
    serve_scheduled(net, &gateway.tree.host, move |request| {
        let hub = hub.clone();
        async move {
            let outcome = refresh(&hub, request).await;
            if let Err(Stop::Failed(error)) = &outcome {
                log_hidden("sharing a refresh", error);
            }
            Ok(outcome.ok())
        }
    });
    net.serve(|_, Ping| std::future::ready(Ok(())));
    let hub = gateway.clone();
    gateway.tree.host.spawn(async move {
        loop {
            rest(COMPANY_WITHIN).await;
            hub.hub.forget_idle();
        }
    });
}

async fn refresh(gateway: &Arc<Shared>, request: SharedRefresh) -> Attempt<Patched> {
    let SharedRefresh { origin, number, subscription, base, snapshot, may_advance } = request;
    let (hub, id) = (&gateway.hub, (origin, number, subscription));
    let reaching = gateway.ledger.reached(snapshot);
    timeout(gateway.ledger.stretched(LEDGER_LAG), reaching).await.map_err(|_| Stop::GaveUp)?;
    gateway.ledger.news_sent().await;
    let (definition, earlier) = match base {
        Base::Sheet(at) => hub.take_sent(id, at).ok_or(Stop::GaveUp)?,
        Base::Nothing { table, table_digest, fragment } => {
            let catalog = gateway.ledger.catalog();
            let table = catalog.tables.get(&table).filter(|it| digest_of(it) == table_digest);
            let fragment = gateway.planner.decode(&fragment, &catalog)?;
            let table = table.filter(|it| it.id == fragment.table).ok_or(Stop::GaveUp)?;
            let key = Key::new(table, &fragment, &Default::default());
            (subscribe(gateway, id, key, snapshot)?, None)
        }
    };

    let served = match read(gateway, &definition, snapshot, may_advance).await {
        Err(Stop::GaveUp) if !may_advance => read(gateway, &definition, snapshot, true).await?,
        served => served?,
    };
    let (sheet, values) = (served.sheet.clone(), served.sheet.values());
    if values > MOST_VALUES {
        return Err(Stop::GaveUp);
    }
    let write = move || patch::write(&definition, earlier.as_deref(), &sheet);
    let patch = gateway.tree.host.compute_unless(values <= BRIEF_VALUES, write).await?;
    hub.note_sent(id, served.snapshot, served.sheet).ok_or(Stop::GaveUp)?;
    Ok(Patched { lead: served.snapshot.0 - snapshot.0, patch })
}

/// Declines until there is somebody to share with and the entry is filled, which may take a long scan.
fn subscribe(
    gateway: &Arc<Shared>,
    id: SubscriptionId,
    key: Key,
    snapshot: Snapshot,
) -> Attempt<Arc<Definition>> {
    let mut cached = gateway.cache.partials(&key.table, &key.left_out).into_iter();
    let cached = cached.find(|it| it.definition.key == key);
    let definition = match &cached {
        Some(cached) => cached.definition.clone(),
        None => compile(gateway, key)?,
    };
    let has_other_subscribers = gateway.hub.begin(id, &definition).ok_or(Stop::GaveUp)?;
    let has_company = has_other_subscribers || cached.as_ref().is_some_and(|it| it.is_popular);
    if !has_company || !gateway.cache.is_enabled() {
        return Err(Stop::GaveUp);
    } else if cached.is_some_and(|it| it.sheet.is_some() && it.takes_deltas) {
        return Ok(definition);
    }
    let hub = gateway.clone();
    gateway.tree.host.spawn(async move {
        timeout(LONGEST_FILL, read(&hub, &definition, snapshot, true)).await.ok();
    });
    Err(Stop::GaveUp)
}

fn compile(gateway: &Shared, key: Key) -> Result<Arc<Definition>> {
    let compiled = gateway.cache.fragments.get(&gateway.planner, &key.table, key.fragment())?;
    compiled.plan.groups().ok_or_else(|| Error::corrupt("only groups are shared"))?;
    Ok(Definition::new(key, compiled.plan.clone()))
}

async fn read(
    gateway: &Arc<Shared>,
    definition: &Arc<Definition>,
    snapshot: Snapshot,
    may_advance: bool,
) -> Attempt<Served> {
    let request = Request::unasked(gateway, (snapshot, may_advance), Method::OwnDeltas);
    gateway.cache.entry(definition).read(gateway, request).await
}

impl Hub {
    pub fn new(host: &Host, budget_bytes: usize) -> Self {
        Self { memory: host.memory().child(0, budget_bytes), subscriptions: Mutex::default() }
    }

    /// Says whether another gateway wants the same partial. `None` if there is no memory for it.
    fn begin(&self, id: SubscriptionId, definition: &Arc<Definition>) -> Option<bool> {
        let (now, mut subscriptions) = (Instant::now(), self.subscriptions.lock());
        let of_entry = id..=(id.0, id.1, u32::MAX);
        subscriptions.range(of_entry).next().is_none().then_some(())?;
        subscriptions.retain(|other, it| {
            now - it.heard < COMPANY_WITHIN && (other.0, other.1) != (id.0, id.1)
        });
        let has_company = subscriptions.values().any(|it| it.definition.key == definition.key);
        let memory = self.memory.try_reserve(definition.plan.heap_bytes())?;
        let definition = definition.clone();
        subscriptions.insert(id, Subscription { definition, heard: now, sent: None, memory });
        Some(has_company)
    }

    /// What a subscriber has, if it is of that snapshot. Only one request gets it.
    fn take_sent(
        &self,
        id: SubscriptionId,
        at: Snapshot,
    ) -> Option<(Arc<Definition>, Option<Arc<Sheet>>)> {
        let mut subscriptions = self.subscriptions.lock();
        let subscription = subscriptions.get_mut(&id)?;
        let (_, sheet) = subscription.sent.take_if(|(sent, _)| *sent == at)?;
        subscription.heard = Instant::now();
        Some((subscription.definition.clone(), Some(sheet)))
    }

    fn note_sent(&self, id: SubscriptionId, at: Snapshot, sheet: Arc<Sheet>) -> Option<()> {
        let mut subscriptions = self.subscriptions.lock();
        let Subscription { definition, sent, memory, .. } = subscriptions.get_mut(&id)?;
        let bytes = definition.plan.heap_bytes() + sheet.heap_bytes();
        memory.try_resize(bytes, 0).then(|| *sent = Some((at, sheet)))
    }

    /// Forgets the subscribers that have fallen silent.
    fn forget_idle(&self) {
        self.subscriptions.lock().retain(|_, it| it.heard.elapsed() < COMPANY_WITHIN);
    }
}
