//! Carries out one step of the plan: chooses its victims, harms them, undoes the harm, and waits
//! for the cluster to be whole again. So no more than one disk is ever lost at a time.

use std::{fs, time::Duration};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use rand::{rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use tokio::{task::block_in_place, time::sleep};

use super::{
    disk,
    doors::Doors,
    overload::{Overload, overload},
    plan::{Harm, Step, Victim},
    relay::Cuts,
    stage::{Stage, eventually},
    starve::starve,
};
use crate::{
    clock::{false_clock, libfaketime},
    cluster::Node,
    faults::{Expect, Load},
};

/// The clients under whose load the faults strike.
pub trait Witness {
    /// Notes that a fault is about to strike.
    fn fault_begins(&self, _name: String, _victims: Vec<usize>, _expect: Expect) {}

    /// Notes that it cuts these nodes off from most voters.
    fn fault_cuts_off(&self, _nodes: &[usize]) {}

    /// Returns when the fault may be undone, which is after `time` at the earliest.
    async fn fault_lasts(&self, time: Duration) {
        sleep(time).await;
    }

    /// Notes how many elections the ledger held during the fault.
    fn note_elections(&self, _count: u64) {}

    /// Notes that the cluster has recovered from the fault.
    fn fault_healed(&self) {}
}

impl Witness for Load<Doors> {
    fn fault_begins(&self, name: String, victims: Vec<usize>, expect: Expect) {
        Load::fault_begins(self, name, victims, expect);
    }

    fn fault_cuts_off(&self, nodes: &[usize]) {
        Load::fault_cuts_off(self, nodes);
    }

    async fn fault_lasts(&self, time: Duration) {
        Load::fault_lasts(self, time).await;
    }

    fn note_elections(&self, count: u64) {
        Load::note_elections(self, count);
    }

    fn fault_healed(&self) {
        Load::fault_healed(self);
    }
}

/// The maker of trouble.
pub struct Nemesis<'a, W> {
    pub stage: &'a Stage,
    pub load: &'a W,
    pub rng: Xoshiro256PlusPlus,
    /// How long a fault lasts, at the least.
    pub lasts: Duration,
    /// What came of the overload, if there has been one.
    pub overload: Option<Overload>,
}

impl<W: Witness> Nemesis<'_, W> {
    /// Returns why not, if the step cannot be taken on this cluster or this machine.
    pub async fn take(&mut self, step: Step) -> Result<Option<&'static str>> {
        let victims = self.choose(step.1).await?;
        if victims.is_empty() {
            return Ok(Some("no node is only a worker; that takes seven nodes"));
        }
        if step.0 == Harm::Timeshift && libfaketime().is_none() {
            return Ok(Some("libfaketime is not installed"));
        }
        let (voters, left) = (self.voters(&[])?.len(), self.voters(&victims)?.len());
        let has_quorum = 2 * left > voters || matches!(step.0, Harm::Overload | Harm::Starve);
        let expect = if has_quorum { step.expect() } else { Expect::Outage };
        let names: Vec<_> = victims.iter().map(|number| format!("n{number}")).collect();
        let name = match step.1 {
            Victim::Cluster => step.to_string(),
            _ => format!("{step} {}", names.join(",")),
        };
        let elections_before = self.stage.elections().await?;
        self.load.fault_begins(name, victims.clone(), expect);
        if !has_quorum {
            self.load.fault_cuts_off(&Vec::from_iter(self.stage.members()?.into_keys()));
        }
        self.harm(step.0, &victims).await?;
        self.stage.healthy().await?;
        self.load.fault_healed();
        self.load.note_elections(self.stage.elections().await?.saturating_sub(elections_before));
        Ok(None)
    }

    async fn choose(&mut self, victim: Victim) -> Result<Vec<usize>> {
        let status = self.stage.status().await?;
        let mut members = Vec::from_iter(self.stage.members()?);
        members.shuffle(&mut self.rng);
        let all = |test: &dyn Fn(&Node) -> bool| -> Vec<usize> {
            members.iter().filter(|(_, node)| test(node)).map(|(number, _)| *number).collect()
        };
        let one = |test: &dyn Fn(&Node) -> bool| all(test).into_iter().take(1).collect();
        let leads = |node: &Node| status.ledger_leader.as_ref() == Some(&node.id);
        let in_use = || status.partitions.iter().filter(|partition| partition.rows > 0);
        let has_rows =
            |node: &Node| in_use().any(|partition| partition.replicas.contains(&node.id));
        Ok(match victim {
            Victim::Worker => one(&|node| node.roles == ["worker"] && has_rows(node)),
            Victim::Voter => one(&|node| node.is("ledger") && !leads(node)),
            Victim::Gateway => one(&|node| node.is("gateway")),
            Victim::Leader => one(&leads),
            Victim::Site => all(&|node| node.site == members[0].1.site),
            Victim::Cluster => all(&|_| true),
            Victim::Partition => {
                let holders = in_use().map(|it| all(&|node| it.replicas.contains(&node.id)));
                let voters_left = |nodes: &Vec<_>| self.voters(nodes).unwrap_or_default().len();
                holders.max_by_key(voters_left).context("no partition has rows")?
            }
        })
    }

    /// The voters that are not among `victims`.
    fn voters(&self, victims: &[usize]) -> Result<Vec<usize>> {
        let voters = self.stage.members()?.into_iter().filter(|(_, node)| node.is("ledger"));
        Ok(voters.map(|(number, _)| number).filter(|number| !victims.contains(number)).collect())
    }

    async fn harm(&mut self, harm: Harm, victims: &[usize]) -> Result<()> {
        let (stage, first) = (self.stage, self.stage.node(victims[0])?);
        let a_while = self.load.fault_lasts(self.lasts);
        match harm {
            Harm::Kill | Harm::Wipe | Harm::Tear | Harm::Rot => {
                stage.kill(victims).await?;
                match harm {
                    Harm::Wipe => disk::wipe(&first.data_dir)?,
                    Harm::Tear => disk::tear(&first.data_dir, &mut self.rng)?,
                    Harm::Rot => disk::rot(&first.data_dir, &mut self.rng)?,
                    _ => {}
                }
                a_while.await;
                stage.restart(victims, &[])?;
            }
            Harm::Pause => {
                stage.signal(victims, SIGSTOP)?;
                a_while.await;
                stage.signal(victims, SIGCONT)?;
            }
            Harm::Cut | Harm::Deafen | Harm::Mute => {
                self.load.fault_cuts_off(victims);
                stage.relays.cut(self.cuts(harm, victims)?);
                a_while.await;
                stage.relays.cut(Cuts::new());
            }
            Harm::Rewind => {
                let old = stage.cluster.dir().join("old-disk");
                stage.signal(victims, SIGSTOP)?;
                sleep(Duration::from_millis(50)).await;
                disk::copy(&first.data_dir, &old)?;
                stage.signal(victims, SIGCONT)?;
                sleep(self.lasts).await;
                stage.kill(victims).await?;
                disk::wipe(&first.data_dir)?;
                fs::rename(old, &first.data_dir)?;
                // At once, while messages for its former self are still on their way.
                stage.restart(victims, &[])?;
                a_while.await;
            }
            Harm::Ambush => {
                // Of the others, the laggards miss the last commits and the rest alone hold them.
                // Nearly all of those go down, so that the laggards and the victim make a majority.
                let others = self.voters(victims)?;
                let (laggards, rest) = others.split_at(others.len() / 2);
                let down = &rest[..rest.len().min(2)];
                self.load.fault_cuts_off(laggards);
                stage.relays.cut(self.cuts(Harm::Cut, laggards)?);
                sleep(self.lasts).await;
                stage.kill(&[victims, down].concat()).await?;
                disk::wipe(&first.data_dir)?;
                stage.relays.cut(Cuts::new());
                stage.restart(victims, &[])?;
                a_while.await;
                stage.restart(down, &[])?;
            }
            Harm::Timeshift => {
                let offset = stage.cluster.dir().join("clock-offset");
                fs::write(&offset, "+0")?;
                stage.kill(victims).await?;
                stage.restart(victims, &false_clock(offset.clone()))?;
                stage.healthy().await?;
                for days in ["+400d", "-400d"] {
                    fs::write(&offset, days)?;
                    sleep(self.lasts).await;
                }
                a_while.await;
                fs::write(&offset, "+0")?;
            }
            Harm::Abandon => {
                stage.kill(victims).await?;
                let is_replaced = async || {
                    for partition in stage.status().await?.partitions {
                        let is_whole = !partition.under_replicated && partition.replicas.len() == 3;
                        ensure!(
                            is_whole && !partition.replicas.contains(&first.id),
                            "{partition:?}"
                        );
                    }
                    Ok(())
                };
                eventually(is_replaced).await.context("a dead worker was not replaced")?;
                a_while.await;
                stage.restart(victims, &[])?;
            }
            Harm::Swap => {
                let nodes = (stage.members()?.into_keys().max().unwrap_or(0) + 2).to_string();
                block_in_place(|| {
                    stage.cluster.command(&["up", "--nodes", &nodes])?;
                    stage.cluster.command(&["retire", "--node", &first.id])
                })?;
                a_while.await;
            }
            Harm::Starve => starve(stage.cluster.dir(), a_while).await?,
            Harm::Overload => {
                self.overload = Some(overload(stage, self.lasts).await?);
                self.load.fault_lasts(Duration::ZERO).await;
            }
        }
        Ok(())
    }

    fn cuts(&self, harm: Harm, victims: &[usize]) -> Result<Cuts> {
        let mut cuts = Cuts::new();
        for other in self.stage.members()?.into_keys().filter(|it| !victims.contains(it)) {
            for &victim in victims {
                cuts.extend((harm != Harm::Deafen).then_some((victim, other)));
                cuts.extend((harm != Harm::Mute).then_some((other, victim)));
            }
        }
        Ok(cuts)
    }
}
