//! When an entry of the cache is refreshed through a hub, and by which.
//!
//! No query waits for a hub until that has passed a *trial*: a first request, which goes beside one of the entry's
//! own refreshes. So a hub that has just returned, or is slow, holds up nobody else's dashboards.

use std::{sync::Arc, time::Duration};

use futures::future::OptionFuture;
use tallyfold_host::Work;
use tallyfold_ledger::Beat;
use tallyfold_model::{Member, NodeId, Snapshot};
use tallyfold_sql::sides_of;
use tokio::{
    sync::oneshot::{self, error::TryRecvError},
    time::{Instant, sleep, timeout},
};

use super::{Base, Patched, Ping, RefreshSharing, SharedRefresh, digest_of, patch};
use crate::{
    error::{contained, log_hidden},
    gateway::{
        Shared, Stats,
        cache::{Definition, Sheet, entry::Entry},
        explain::best_view,
    },
    messages::Edge,
    scheduled::Scheduled,
    tree::wire_bytes,
    tuning::{
        cache::{MOST_BEATS_APART_AHEAD, SHORTEST_REFRESH_AHEAD},
        hedge::{OVERDUE, SHORT_SILENCE},
        sharing::{
            BRIEF_VALUES, CALL_BYTES, FEWEST_CALLS, LEDGER_LAG, LONGEST_GAP, LONGEST_REST,
            LONGEST_TRIAL, LONGEST_WAIT, MOST_VALUES, PING_EVERY, REFRESHES_AVERAGED,
            SHORTEST_REST,
        },
    },
};

/// One entry's part in sharing.
#[derive(Default)]
pub struct Subscriber {
    own: Traffic,
    current: Option<Subscription>,
    trial: Option<oneshot::Receiver<Subscription>>,
    /// How many it has had, or asked for.
    subscriptions: u32,
    /// It asks no hub before then.
    rests_until: Option<Instant>,
    rest: Duration,
}

struct Subscription {
    hub: NodeId,
    began: Instant,
    snapshot: Snapshot,
    sheet: Arc<Sheet>,
    traffic: Traffic,
}

/// Moving averages over the last refreshes.
#[derive(Clone, Copy, Default)]
struct Traffic {
    refreshes: u32,
    last: Option<Instant>,
    /// From the end of one to the start of the next, so that slow refreshes are not taken for rare ones.
    gap_seconds: f32,
    seconds: f32,
    calls: f32,
    bytes: f32,
}

impl Traffic {
    /// The first refresh brings all groups, and is left out.
    fn note(&mut self, began: Instant, calls: &[Edge]) {
        let Some(last) = self.last.replace(Instant::now()) else { return };
        self.refreshes = REFRESHES_AVERAGED.min(self.refreshes + 1);
        let sent = calls.iter().filter(|call| call.parent != call.child);
        let bytes: u64 = sent.clone().map(|call| call.bytes + CALL_BYTES).sum();
        let average = |mean: &mut f32, value: f32| *mean += (value - *mean) / self.refreshes as f32;
        average(&mut self.gap_seconds, (began - last).as_secs_f32());
        average(&mut self.seconds, began.elapsed().min(LONGEST_WAIT).as_secs_f32());
        average(&mut self.calls, sent.count() as f32);
        average(&mut self.bytes, bytes as f32);
    }

    fn is_known(&self) -> bool {
        self.refreshes == REFRESHES_AVERAGED
    }
}

impl Subscriber {
    /// Takes note of the calls of a refresh that has asked the workers.
    pub fn note_own_refresh(&mut self, began: Instant, calls: &[Edge]) {
        self.own.note(began, calls);
    }

    /// Whether refreshes come on nearly every beat, and take so long that it pays to begin each ahead of its queries.
    pub fn is_pressed(&self, beat: Beat) -> bool {
        let traffic = self.current.as_ref().map_or(&self.own, |it| &it.traffic);
        traffic.is_known()
            && traffic.seconds >= SHORTEST_REFRESH_AHEAD.as_secs_f32()
            && traffic.gap_seconds <= (beat.period() * MOST_BEATS_APART_AHEAD).as_secs_f32()
    }

    /// The snapshot that the hub has reached, as far as is known.
    pub fn furthest(&self) -> Snapshot {
        self.current.as_ref().map_or(Snapshot::EMPTY, |it| it.snapshot)
    }

    /// Keeps away from hubs for a while. The entry must then be gathered anew, so the sooner that
    /// happens again, the longer it keeps away.
    pub fn leave(&mut self) {
        self.trial = None;
        if let Some(ended) = self.current.take() {
            let has_paid = ended.began.elapsed() > LONGEST_REST;
            self.rest = if has_paid { SHORTEST_REST } else { 2 * self.rest };
            self.own = Traffic::default();
        }
        self.rest = self.rest.clamp(SHORTEST_REST, LONGEST_REST);
        self.rests_until = Some(Instant::now() + self.rest);
    }

    /// Subscribes to a hub that has passed its trial since the last refresh.
    pub fn end_trial(&mut self) {
        match self.trial.as_mut().map(oneshot::Receiver::try_recv) {
            Some(Ok(passed)) => (self.current, self.trial) = (Some(passed), None),
            Some(Err(TryRecvError::Closed)) => self.leave(),
            Some(Err(TryRecvError::Empty)) | None => {}
        }
    }

    /// The entry's groups at a snapshot or a later one, if a hub gives them.
    pub(in crate::gateway::cache) async fn refresh(
        &mut self,
        (gateway, entry): (&Arc<Shared>, &Entry),
        (snapshot, may_advance): (Snapshot, bool),
        stats: &Stats,
    ) -> Option<(Snapshot, Arc<Sheet>)> {
        let (origin, number) = (gateway.origin, entry.number);
        let request = |subscription, base| SharedRefresh {
            origin,
            number,
            subscription,
            base,
            snapshot,
            may_advance,
        };
        // The hub's workers may be as slow as they were for this gateway.
        let allowance = 2 * Duration::from_secs_f32(self.own.seconds);
        let Some(current) = &self.current else {
            let (hub, plan) = (self.choose_hub(gateway, entry)?, &entry.definition.plan);
            self.subscriptions += 1;
            let (table, fragment) = (plan.table.id, plan.encoded.clone());
            let base = Base::Nothing { table, table_digest: digest_of(&plan.table), fragment };
            let call = (hub, request(self.subscriptions, base));
            let wait = gateway.ledger.stretched(LONGEST_TRIAL) + allowance;
            self.trial = Some(begin_trial(gateway, entry.definition.clone(), call, wait));
            return None;
        };
        let is_dearer = current.traffic.is_known() && current.traffic.bytes > self.own.bytes;
        let call = (current.hub, request(self.subscriptions, Base::Sheet(current.snapshot)));
        // To leave costs a whole gathering.
        let wait = gateway.ledger.stretched(LONGEST_WAIT) + allowance;
        let asking = ask(gateway, &entry.definition, Some(current), (call, wait), stats);
        let Some(next) = OptionFuture::from((!is_dearer).then_some(asking)).await.flatten() else {
            self.leave();
            return None;
        };
        let next = self.current.insert(next);
        Some((next.snapshot, next.sheet.clone()))
    }

    /// Only refreshes that come on nearly every beat can coincide with those of other gateways.
    fn choose_hub(&mut self, gateway: &Shared, entry: &Entry) -> Option<NodeId> {
        let is_busy = self.own.is_known()
            && self.own.gap_seconds <= LONGEST_GAP.as_secs_f32()
            && self.own.calls >= FEWEST_CALLS;
        if !is_busy || self.trial.is_some() || self.rests_until > Some(Instant::now()) {
            return None;
        }
        self.rests_until = Some(Instant::now() + SHORTEST_REST);

        let (plan, sharing) = (&entry.definition.plan, gateway.tree.config.refresh_sharing);
        let values = entry.state.lock().partial.sheet.as_ref()?.values();
        // Workers fetch the sides of joins from the gateway that asks them.
        let can_be_shared = sharing != RefreshSharing::Off
            && values <= MOST_VALUES
            && entry.definition.key.left_out.is_empty()
            && sides_of(&plan.fragment).is_empty();
        can_be_shared.then_some(())?;
        let may_be_far = sharing == RefreshSharing::Cluster
            && best_view(gateway, &gateway.ledger.catalog(), plan).is_some();
        let (layout, me) = (gateway.ledger.layout(), gateway.origin.gateway);
        let is_fit = |it: &&Member| {
            it.roles.gateway
                && !it.retiring
                && (may_be_far || layout.site(me) == Some(&it.site))
                && !gateway.net.is_suspect(it.id)
        };
        layout.members.values().find(is_fit).map(|hub| hub.id).filter(|&hub| hub != me)
    }
}

fn begin_trial(
    gateway: &Arc<Shared>,
    definition: Arc<Definition>,
    call: (NodeId, SharedRefresh),
    wait: Duration,
) -> oneshot::Receiver<Subscription> {
    let ((pass, passed), subscriber) = (oneshot::channel(), gateway.clone());
    let stats = Stats::of(Default::default(), Work::current().unwrap_or_default());
    gateway.tree.host.spawn(async move {
        let asking = ask(&subscriber, &definition, None, (call, wait), &stats);
        if let Ok(Some(subscription)) = contained(stats.work().run(asking)).await {
            pass.send(subscription).ok();
        }
    });
    passed
}

/// The subscription after one more request, if the hub answers that in time.
async fn ask(
    gateway: &Shared,
    definition: &Arc<Definition>,
    current: Option<&Subscription>,
    ((hub, request), wait): ((NodeId, SharedRefresh), Duration),
    stats: &Stats,
) -> Option<Subscription> {
    let Shared { net, ledger, tree, .. } = gateway;
    let (asked, request) = (request.snapshot, Scheduled::new(request, &tree.host));
    let silence = async {
        sleep(PING_EVERY).await;
        while net.call(hub, &Ping, ledger.stretched(SHORT_SILENCE)).await.is_ok() {
            sleep(PING_EVERY).await;
        }
        net.suspect(hub);
    };
    // The ledger may find out sooner, if the hub was its leader.
    let suspicion = async {
        while !net.is_suspect(hub) {
            sleep(OVERDUE).await;
        }
    };
    let sent = Instant::now();
    let reply = tokio::select! {
        biased;
        reply = net.call(hub, &request, wait) => reply.ok()?.pay(),
        () = silence => return None,
        () = suspicion => return None,
    };
    let bytes = wire_bytes(&request) + wire_bytes(&reply);
    let call = Edge { level: 1, parent: net.me(), child: hub, bytes };
    stats.costs().note_round(vec![call], 0, 0);

    let Patched { lead, patch } = reply?;
    let snapshot = Snapshot(asked.0.checked_add(lead)?);
    timeout(ledger.stretched(LEDGER_LAG), ledger.reached(snapshot)).await.ok()?;
    gateway.check_generation(&definition.plan.table).ok()?;
    let earlier = current.map(|it| it.sheet.clone());
    let is_brief = earlier.as_ref().is_some_and(|it| it.values() <= BRIEF_VALUES);
    let definition = definition.clone();
    let apply = move || patch::apply(&definition, earlier.as_deref(), &patch);
    let sheet = tree.host.compute_unless(is_brief, apply).await;
    let sheet = Arc::new(sheet.inspect_err(|it| log_hidden("applying a patch", it)).ok()?);

    let (began, mut traffic) = match current {
        Some(current) => (current.began, current.traffic),
        None => (Instant::now(), Traffic::default()),
    };
    traffic.note(sent, &[call]);
    Some(Subscription { hub, began, snapshot, sheet, traffic })
}
