//! Runs a chore in one task for each table, so that a table which is slow or stuck delays no other.

use std::{collections::BTreeMap, sync::Arc};

use tallyfold_host::{Host, Watchdog};
use tallyfold_model::TableId;
use tokio::sync::Mutex;

pub struct TableTasks {
    host: Host,
    /// See [`tallyfold_host::Stall::effect`].
    effect: &'static str,
    /// Each table's watchdog, which its task keeps locked.
    watchdogs: BTreeMap<TableId, Arc<Mutex<Watchdog>>>,
}

impl TableTasks {
    pub fn on(host: Host, effect: &'static str) -> Self {
        Self { host, effect, watchdogs: BTreeMap::new() }
    }

    /// Starts the chore for each table that is due, unless it is running. The tries share one watchdog for
    /// as long as their table stays due.
    pub fn start<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        due: impl IntoIterator<Item = TableId>,
        chore: impl Fn(TableId, Watchdog) -> F,
    ) {
        let mut former = std::mem::take(&mut self.watchdogs);
        for table in due {
            let new = || Arc::new(Mutex::new(self.host.watchdog(self.effect, Some(table.0))));
            let known = || former.remove(&table).unwrap_or_else(new);
            if let Ok(running) =
                self.watchdogs.entry(table).or_insert_with(known).clone().try_lock_owned()
            {
                let chore = chore(table, running.clone());
                self.host.spawn(async move {
                    chore.await;
                    drop(running);
                });
            }
        }
        self.watchdogs.extend(former.into_iter().filter(|(_, it)| it.try_lock().is_err()));
    }
}
