//! How migrating nodes find and ask each other, while there may be no ledger to say where anybody is.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_ledger::Ledger;
use tallyfold_model::{Error, Member, NodeId, Result};
use tallyfold_net::{Net, Request};
use tokio::time::{sleep, timeout};

use crate::{
    Config, Migration,
    ledger::Standing,
    progress::{Obstacle, PAUSE},
};

/// For a reply from memory.
const BRIEF_TIMEOUT: Duration = Duration::from_secs(2);
/// For a reply that takes files to be read, or the ledger to be asked.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Declares a message between migrating nodes.
macro_rules! message {
    ($name:ty => $reply:ty, $id:literal) => {
        impl tallyfold_net::Request for $name {
            type Reply = $reply;
            const METHOD: tallyfold_net::Method = tallyfold_net::Method {
                id: $id,
                purpose: tallyfold_net::Purpose::Repair,
                cancellable: true,
            };
            const SPANS_LOSSES: bool = true;
        }
    };
}
pub(crate) use message;

/// Says where the sender is, and asks how the receiver stands.
#[derive(Serialize, Deserialize)]
struct Survey(Member);
message!(Survey => Report, 130);

#[derive(Serialize, Deserialize)]
pub struct Report {
    speaker: Member,
    pub standing: Standing,
    obstacle: Option<Obstacle>,
    /// The replicas of the ledger that it knows of.
    replicas: Vec<Member>,
}

/// Tells a node that an operator has accepted these obstacles.
#[derive(Serialize, Deserialize)]
struct GoOn(Vec<Obstacle>);
message!(GoOn => (), 131);

/// Asks a replica for the members. It is answered only once the converted ledger is in service.
#[derive(Serialize, Deserialize)]
struct ListMembers;
message!(ListMembers => Vec<Member>, 132);

pub struct Peers {
    pub net: Net,
    me: Member,
    seeds: Vec<String>,
    known: Mutex<BTreeMap<NodeId, Member>>,
    /// The nodes that have called. A worker tells the ledger of a new address only after its migration.
    callers: Mutex<BTreeMap<NodeId, Member>>,
}

pub fn serve(migration: &Arc<Migration>) {
    let net = &migration.peers.net;
    net.serve_with(migration.clone(), |migration, _, Survey(sender)| async move {
        migration.peers.callers.lock().insert(sender.id, sender.clone());
        migration.peers.learn(vec![sender]);
        let mut replicas = migration.members();
        replicas.retain(|member| member.roles.keeps_ledger());
        Ok(Report {
            speaker: migration.config.me.clone(),
            standing: migration.standing()?,
            obstacle: migration.progress.obstacle(),
            replicas,
        })
    });
    net.serve_with(migration.clone(), |migration, _, GoOn(obstacles)| async move {
        obstacles.into_iter().for_each(|obstacle| migration.progress.accept(obstacle));
        Ok(())
    });
    net.serve_with(migration.clone(), |migration, _, ListMembers| async move {
        let ledger = migration.ledger_in_service().await?;
        Ok(ledger.layout().members.values().cloned().collect())
    });
}

impl Peers {
    pub fn new(config: &Config, net: Net) -> Self {
        let known = Mutex::new([(config.me.id, config.me.clone())].into());
        Self {
            net,
            me: config.me.clone(),
            seeds: config.seeds.clone(),
            known,
            callers: Mutex::default(),
        }
    }

    /// Notes members that were unknown. Only a node's own word changes an address that is known.
    pub fn hear_of(&self, members: impl IntoIterator<Item = Member>) {
        let mut known = self.known.lock();
        for member in members {
            known.entry(member.id).or_insert(member);
        }
    }

    /// Notes where some members are, by the word of a replica of the ledger.
    pub fn learn(&self, members: Vec<Member>) {
        self.known.lock().extend(members.into_iter().map(|member| (member.id, member)));
    }

    /// The reports of the seeds and the known replicas that answer.
    pub async fn survey_replicas(&self) -> BTreeMap<NodeId, Report> {
        self.survey(|member| member.roles.keeps_ledger()).await
    }

    /// The reports of the seeds, and of some of the known members, as far as they answer.
    pub async fn survey(&self, is_asked: fn(&Member) -> bool) -> BTreeMap<NodeId, Report> {
        let mut addresses = BTreeSet::from_iter(self.seeds.iter().cloned());
        addresses
            .extend(self.known.lock().values().filter(|it| is_asked(it)).map(|it| it.peer.clone()));
        let survey = Survey(self.me.clone());
        let ask = |address: &String| self.net.call_address(address, &survey, BRIEF_TIMEOUT);
        let mut reports = BTreeMap::new();
        for report in join_all(addresses.iter().map(ask)).await.into_iter().flatten() {
            self.known.lock().insert(report.speaker.id, report.speaker.clone());
            self.hear_of(report.replicas.iter().cloned());
            reports.insert(report.speaker.id, report);
        }
        reports
    }

    pub async fn call<R: Request>(&self, to: NodeId, request: &R) -> Result<R::Reply> {
        self.known.lock().get(&to).inspect(|member| self.net.learn(member));
        self.net.call(to, request, TIMEOUT).await
    }

    /// Asks each known replica of the ledger in turn, this node's own first, until one answers.
    pub async fn ask_ledger<R: Request>(&self, request: &R) -> Result<R::Reply> {
        let mut replicas = Vec::from_iter(self.known.lock().values().cloned());
        replicas.retain(|member| member.roles.keeps_ledger());
        replicas.sort_by_key(|it| (it.id != self.me.id, it.site != self.me.site));
        let mut outcome = Err(Error::unavailable("no replica of the ledger is known"));
        for replica in replicas {
            outcome = self.call(replica.id, request).await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    /// Has every member pass all that any of them now waits at, and says whether there was anything.
    pub async fn tell_all_to_go_on(&self, members: Vec<Member>) -> bool {
        self.hear_of(members);
        let reports = self.survey(|_| true).await;
        let order = GoOn(reports.values().filter_map(|report| report.obstacle.clone()).collect());
        let tell = |it: &Report| self.net.call_address(&it.speaker.peer, &order, BRIEF_TIMEOUT);
        join_all(reports.values().filter(|_| !order.0.is_empty()).map(tell)).await;
        !order.0.is_empty()
    }
}

impl Migration {
    /// The members that the ledger on this node lists, and all others that it has heard of.
    pub(crate) fn members(&self) -> Vec<Member> {
        let mut members = self.peers.known.lock().clone();
        if let Some(Some(ledger)) = self.ledger.get() {
            members.extend(ledger.layout().members.clone());
        }
        members.extend(self.peers.callers.lock().clone());
        members.into_values().collect()
    }

    /// This node's replica, if it has just been found to have all that the ledger has confirmed.
    pub(crate) async fn ledger_in_service(&self) -> Result<&Ledger> {
        let ledger = self.ledger.get().and_then(Option::as_ref);
        let ledger = ledger.ok_or_else(|| Error::unavailable("this node keeps no ledger"))?;
        let late = |_| Error::unavailable("the ledger is not in service yet");
        timeout(ledger.stretched(BRIEF_TIMEOUT), ledger.newest()).await.map_err(late)??;
        Ok(ledger)
    }

    /// Returns once the converted ledger is in service, and this node's replica has all of it.
    pub(crate) async fn await_ledger(&self) {
        loop {
            let reports = self.peers.survey_replicas().await;
            if reports.values().any(|report| report.standing == Standing::Current) {
                let members = match self.config.me.roles.keeps_ledger() {
                    true => self.peers.call(self.config.me.id, &ListMembers).await,
                    false => self.peers.ask_ledger(&ListMembers).await,
                };
                match members {
                    Ok(members) => return self.peers.hear_of(members),
                    Err(why) => self.progress.begin(format!("needs the ledger: {}", why.message)),
                }
            } else {
                self.note_wait_for_ledger(&reports);
            }
            sleep(PAUSE).await;
        }
    }

    /// Notes that another node is to convert the ledger, and what holds that one up.
    pub(crate) fn note_wait_for_ledger(&self, reports: &BTreeMap<NodeId, Report>) {
        let mut others = reports.iter().filter(|(node, _)| **node != self.config.me.id);
        self.progress.begin(
            match others.find_map(|(node, it)| Some((node, it.obstacle.as_ref()?))) {
                Some((node, obstacle)) => format!("needs the ledger from {node}, which {obstacle}"),
                None => "waits for a voter to convert the ledger".into(),
            },
        );
    }
}
