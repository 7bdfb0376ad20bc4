//! Finds out, by trials on the batches that pass, which of each table's columns name its series.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_codec::Labels;
use tallyfold_host::Host;
use tallyfold_model::{Catalog, Error, Table, TableId};
use tokio::time::Instant;

use super::delta::unpack;

/// A table's labels are tried out at first, and again at pauses that double up to the longest.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(120);
/// How long a trial waits for the next batch of the producer that it has picked.
const SAMPLE_WAIT: Duration = Duration::from_secs(900);

pub struct Studies {
    host: Host,
    of_table: Arc<Mutex<BTreeMap<TableId, Study>>>,
}

/// What is known of a table's columns.
struct Study {
    /// None if its batches do not resemble each other.
    labels: Option<Labels>,
    /// What the last trial found.
    found: Option<Option<Labels>>,
    /// A producer and its last copy, for the next trial.
    sample: Option<(String, Bytes)>,
    /// When to pick a new sample.
    due: Instant,
    pause: Duration,
}

impl Study {
    /// One odd producer must not cost all the others their contexts, so only the first guess gives
    /// way to a single trial.
    fn conclude(&mut self, found: Option<Labels>) {
        if self.found.replace(found).is_none_or(|before| before == found) {
            self.labels = found;
        }
    }
}

impl Studies {
    pub fn new(host: Host) -> Self {
        Self { host, of_table: Arc::default() }
    }

    pub fn forget_dropped_tables(&self, catalog: &Catalog) {
        self.of_table.lock().retain(|table, _| catalog.tables.contains_key(table));
    }

    /// The table's labels as they are known now. Two batches of one producer start a trial, which
    /// runs in the background. Until the first, they are those that were `used_before`, or a guess.
    pub fn labels(
        &self,
        table: &Arc<Table>,
        producer: &str,
        copy: &Bytes,
        used_before: Option<Labels>,
    ) -> Option<Labels> {
        let mut studies = self.of_table.lock();
        let now = Instant::now();
        let study = studies.entry(table.id).or_insert_with(|| {
            let labels = used_before.unwrap_or_else(|| Labels::guess(&table.spec.arrow_schema()));
            Study { labels: Some(labels), found: None, sample: None, due: now, pause: FIRST_PAUSE }
        });
        if let Some((_, earlier)) = study.sample.take_if(|(sampled, _)| sampled == producer) {
            study.due = now + study.pause;
            study.pause = LONGEST_PAUSE.min(2 * study.pause);
            self.start_trial(table.clone(), study.labels, [earlier, copy.clone()]);
        } else if now >= study.due {
            study.sample = Some((producer.into(), copy.clone()));
            study.due = now + SAMPLE_WAIT;
        }
        study.labels
    }

    fn start_trial(&self, table: Arc<Table>, in_use: Option<Labels>, [earlier, later]: [Bytes; 2]) {
        let id = table.id;
        let trial =
            move || Labels::find(in_use, &unpack(&table, &earlier)?, &unpack(&table, &later)?).ok();
        let host = self.host.clone();
        let studies = self.of_table.clone();
        self.host.spawn(async move {
            if let Ok(Some(found)) =
                host.bulk(move || Error::instead_of_panic(|| Ok(trial()))).await
            {
                studies.lock().entry(id).and_modify(|study| study.conclude(found));
            }
        });
    }
}
