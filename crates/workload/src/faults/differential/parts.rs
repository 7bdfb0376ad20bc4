//! Which rows a partial answer covers, of a batch that lies in several partitions.
//!
//! A listing says only how many rows each part has. So the covered parts are fetched for their keys, and
//! the rows themselves are still those that were sent.

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use arrow::{
    array::{AsArray, RecordBatch},
    compute::cast,
    datatypes::{DataType, Int64Type},
    ipc::reader::StreamReader,
};
use tallyfold_client::{Answer, Client, Listed, ListedPart};

use super::{World, code, tables::Incarnation};
use crate::faults::{
    Promise,
    check::{Batch, Complaint},
    data::{Column, Row},
    primary_key::{PrimaryKey, RowKey},
};

/// The keys of one part's rows.
pub type PartKeys = Arc<HashSet<RowKey>>;

/// A stand-in for each part of a batch, with as many rows. They are its oldest, since those may expire first.
pub fn parts_of((listed, batch): &(Listed, Batch)) -> Vec<Batch> {
    if listed.parts.is_empty() {
        return vec![batch.clone()];
    }
    let mut rows = batch.rows.to_vec();
    rows.sort_by_key(|row| row[Column::Ts as usize]);
    let stand_in = |&ListedPart { partition, rows: count }| Batch {
        partition,
        rows: rows.iter().take(count as usize).copied().collect(),
        ..*batch
    };
    listed.parts.iter().map(stand_in).collect()
}

impl World {
    /// Cuts the rows that count of each listed batch down to those that an answer covers. Gives `None` if
    /// a part can no longer be fetched.
    pub(super) async fn covered(
        &self,
        (table, gateway): (&Arc<Incarnation>, usize),
        listing: &[(Listed, Batch)],
        mut counting: Vec<Batch>,
        answer: &Answer,
    ) -> Result<Option<Vec<Batch>>, Complaint> {
        let Some(key) = table.key.filter(|_| !answer.complete) else { return Ok(Some(counting)) };
        for (entry, batch) in listing.iter().zip(&mut counting) {
            let (lacking, covered): (Vec<_>, Vec<_>) =
                parts_of(entry).into_iter().partition(|part| part.is_in(&answer.missing));
            let Some(first) = covered.first().filter(|_| !lacking.is_empty()) else { continue };
            let mut keys = Vec::new();
            for part in &covered {
                let fetch = self.part_keys((table, gateway), entry, part, answer.snapshot);
                let Some(own) = fetch.await? else { return Ok(None) };
                keys.push(own);
            }
            let is_covered = |row: &&Row| keys.iter().any(|own| own.contains(&key.of(row)));
            *batch =
                Batch { rows: batch.rows.iter().filter(is_covered).copied().collect(), ..*first };
        }
        Ok(Some(counting))
    }

    async fn part_keys(
        &self,
        (table, gateway): (&Arc<Incarnation>, usize),
        (listed, sent): &(Listed, Batch),
        part: &Batch,
        snapshot: u64,
    ) -> Result<Option<PartKeys>, Complaint> {
        let name = ((listed.producer.clone(), listed.seq), part.partition);
        // A fetch leaves out the rows that its snapshot has deleted, so it serves no earlier one.
        if let Some((_, keys)) = table.parts.lock().get(&name).filter(|(at, _)| *at <= snapshot) {
            return Ok(Some(keys.clone()));
        }
        let fetch = async |client: Client| {
            let client = client.with_timeout(Duration::from_secs(3));
            client.fetch_at(table.table.name(), listed, Some(part.partition), snapshot).await
        };
        let may_be_gone =
            |code| matches!(code, "expired" | "unknown_batch") && self.may_forget(table);
        let body = match &self.insist(gateway, fetch).await {
            _ if !self.is_current(table) => return Ok(None),
            Err(failure) if may_be_gone(code(failure)) => return Ok(None),
            Err(failure) => return Err((Promise::Available, format!("{name:?}: {failure}"))),
            Ok(body) => body.clone(),
        };
        let key = table.key.expect("only a keyed table's batches have parts");
        let keys = keys_in(&body, key, &sent.rows, part.rows.len())
            .map_err(|error| (Promise::Durable, format!("the part {name:?}: {error:#}")))?;
        table.parts.lock().insert(name, (snapshot, keys.clone()));
        Ok(Some(keys))
    }
}

/// The keys of a fetched part, which must be among those that were sent, and no more than are listed.
fn keys_in(body: &[u8], key: PrimaryKey, sent: &[Row], listed_rows: usize) -> Result<PartKeys> {
    let integers = |rows: &RecordBatch, column: Column| -> Result<Vec<Option<i64>>> {
        let values = rows.column_by_name(&column.name()).context("it lacks a column")?;
        Ok(cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().iter().collect())
    };
    let mut keys = Vec::new();
    for rows in StreamReader::try_new(body, None)? {
        let rows = rows?;
        let times = integers(&rows, Column::Ts)?.into_iter().map(|it| it.filter(|_| key.has_time));
        keys.extend(integers(&rows, Column::Meter)?.into_iter().zip(times));
    }
    ensure!(keys.len() <= listed_rows, "it has {} rows, and {listed_rows} are listed", keys.len());
    let keys = HashSet::from_iter(keys);
    let sent = sent.iter().map(|row| key.of(row)).collect();
    ensure!(keys.is_subset(&sent), "it has a key that was never sent");
    Ok(keys.into())
}
