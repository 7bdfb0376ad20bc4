//! Converts the folders of earlier releases, so that the rest of the system knows one format.
//!
//! Nothing is converted in place. A node first moves its old files aside. Frozen readers turn
//! those into today's types, and today's code writes them where they belong. An old file is deleted only
//! once what was made from it is durable, so a node that is killed at any step just starts again.
//!
//! | step | who | module |
//! | --- | --- | --- |
//! | Choose the voter with the best log. | every replica of the ledger | `ledger::choice` |
//! | Convert its checkpoint and index, and replay its log. The others get the result by Raft. | that voter | `ledger::convert` |
//! | Give each epoch today's digest and timeline, from its verified manifest. | that voter | `ledger::epochs` |
//! | Convert the manifests. | every worker | `manifests` |
//! | Compare the trimmed batches among their holders. | every worker | `store::comparison` |
//! | Verify every batch, and write it anew. | every worker | `store::rewrite` |
//!
//! A step that needs an absent member, or cannot establish a fact, waits and says why. Only an operator
//! can have it go on (`progress`).
//!
//! # Changing a format
//!
//! `format2` (release 0.1), `format3` and `format4` have the released layouts. Each converts to the next,
//! and the last to today's types. Postcard stores fields by position, so a frozen type must never change.
//! It names today's types where those are still laid out as they were. Whoever changes such a type first
//! copies it into the newest frozen module, with a `From`; the tests of the golden folders fail otherwise.
//!
//! This crate must not know about HTTP or SQL, and no other library may depend on it.

mod folder;
mod format2;
mod format3;
mod format4;
mod ledger;
mod manifests;
mod peers;
mod progress;
mod store;

use std::{path::PathBuf, sync::Arc};

use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_ledger::Ledger;
use tallyfold_model::{Error, Member, Result};
use tallyfold_net::Net;
use tallyfold_store::{Store, StoreConfig};
use tokio::sync::SetOnce;

use crate::{folder::OldParts, ledger::Standing, peers::Peers, progress::Progress};

/// What a migration needs to be told.
pub struct Config {
    /// This node.
    pub me: Member,
    /// The peer addresses of the ledger's voters.
    pub seeds: Vec<String>,
    /// The folder that the host's paths are relative to.
    pub data_dir: PathBuf,
    /// How its store is laid out.
    pub store: StoreConfig,
    /// The folders that it has quarantined, each as a disk of its own.
    pub quarantine: Vec<Host>,
}

/// Gives the node's store, once it has opened that.
pub type RunningStore = Box<dyn Fn() -> Option<Store> + Send + Sync>;

/// One node's part in the migration of its cluster. A node that has nothing to convert still answers
/// those that have.
pub struct Migration {
    config: Config,
    host: Host,
    peers: Peers,
    old: OldParts,
    progress: Progress,
    /// What this node tells the others of its old ledger, once it has read that.
    standing: Mutex<Option<Standing>>,
    /// The node's running replica, if it keeps one.
    ledger: SetOnce<Option<Ledger>>,
    running_store: SetOnce<RunningStore>,
    ledger_may_open: Arc<SetOnce<()>>,
    store_may_open: Arc<SetOnce<()>>,
}

impl Migration {
    /// What each refusal of a node says while its folder is being converted.
    pub const UNFINISHED: &str = "is migrating its data";

    /// Moves all that an earlier release has written out of the node's way. Blocks.
    pub fn prepare(config: Config, host: Host, net: Net) -> Result<Arc<Self>> {
        let old = folder::move_old_parts(&host, &config.quarantine)?;
        Ok(Arc::new(Self {
            peers: Peers::new(&config, net),
            progress: Progress::new(old.has_any()),
            config,
            host,
            old,
            standing: Mutex::default(),
            ledger: SetOnce::new(),
            running_store: SetOnce::new(),
            ledger_may_open: Arc::default(),
            store_may_open: Arc::default(),
        }))
    }

    /// What the node must wait for before it opens its replica of the ledger, if anything.
    pub fn ledger_may_open(&self) -> Option<Arc<SetOnce<()>>> {
        self.old.ledger.as_ref().map(|_| self.ledger_may_open.clone())
    }

    /// What the node must wait for before it opens its store, if anything.
    pub fn store_may_open(&self) -> Option<Arc<SetOnce<()>>> {
        self.old.has_any().then(|| self.store_may_open.clone())
    }

    /// Whether the node has rows that its store does not show yet.
    pub fn has_rows(&self) -> bool {
        self.old.has_store
    }

    /// Answers the other nodes from now on, and converts this one's folder. Fails only if the disk does,
    /// or has files of a later release.
    pub async fn run(self: Arc<Self>, ledger: Option<Ledger>, store: RunningStore) -> Result<()> {
        let _ = self.running_store.set(store);
        let _ = self.ledger.set(ledger);
        peers::serve(&self);
        manifests::serve(&self);
        store::serve(&self);
        if self.old.has_any() {
            self.convert().await?;
        }
        // The next start tries again.
        if let Err(error) = self.delete_leftovers().await {
            tracing::warn!(%error, "some files of an earlier release cannot be deleted");
        }
        Ok(())
    }

    async fn convert(self: &Arc<Self>) -> Result<()> {
        if let Some(name) = &self.old.ledger {
            self.choose_and_convert_ledger(name).await?;
        }
        let _ = self.ledger_may_open.set(());
        self.await_ledger().await;
        self.on_disk(|it| manifests::convert(&it.host)).await?;
        self.on_disk(|it| folder::remove(&it.host, folder::ROOT)).await?;
        if self.old.has_store {
            self.convert_store(&self.host, true).await?;
        }
        for disk in &self.old.quarantine {
            self.convert_store(disk, false).await?;
        }
        let _ = self.store_may_open.set(());
        self.progress.finish();
        Ok(())
    }

    /// Fails until this node's folder is converted, and says what is being done or waited for.
    pub fn check_finished(&self) -> Result<()> {
        self.progress.activity().map_or(Ok(()), |activity| {
            let me = self.config.me.id;
            Err(Error::unavailable(format!("{me} {}, and {activity}", Self::UNFINISHED)))
        })
    }

    /// An operator's word that every node shall go on without what its migration now waits for. Says
    /// whether any was waiting.
    pub async fn go_on(&self) -> bool {
        self.peers.tell_all_to_go_on(self.members()).await
    }

    fn running_store(&self) -> Option<Store> {
        self.running_store.get()?()
    }

    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let migration = self.clone();
        self.host.io(move || work(&migration)).await
    }
}
