//! Runs a chore in one task for each table, so that a table which is slow or stuck delays no other.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_model::TableId;

pub struct TableTasks {
    host: Host,
    running: Arc<Mutex<BTreeSet<TableId>>>,
}

impl TableTasks {
    pub fn on(host: Host) -> Self {
        Self { host, running: Arc::default() }
    }

    pub fn start_unless_running(
        &self,
        table: TableId,
        chore: impl Future<Output = ()> + Send + 'static,
    ) {
        if self.running.lock().insert(table) {
            let running = self.running.clone();
            self.host.spawn(async move {
                chore.await;
                running.lock().remove(&table);
            });
        }
    }
}
