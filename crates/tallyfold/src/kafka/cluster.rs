//! The Tallyfold cluster, as a consumer uses it. Every request is safe to repeat, and is repeated
//! until the cluster gives a verdict.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use tallyfold_client::{Client, Failure, Format, Gateways, Identity, QueryRequest, Table};
use tallyfold_model::{Code, Reason};

use super::persist;
use crate::connect::{self, Connection, KnownTable, is_refusal, is_refusal_for};

pub struct Cluster {
    gateways: Gateways,
}

/// What became of a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Appended {
    /// It counts, but for so many rows that were too old, and its producer's offset has passed its end.
    Saved(u64),
    /// Its producer's offset was not at its start. Another consumer has most likely been faster.
    Overtaken,
}

impl Cluster {
    pub fn new(args: &connect::Args) -> Self {
        Self { gateways: Connection::new(args).gateways() }
    }

    /// The columns that a table has now, if it exists.
    pub async fn table(&self, name: &str) -> Result<Option<KnownTable>> {
        self.described(name).await?.as_ref().map(KnownTable::of).transpose()
    }

    /// Where a table's retention ends now, in microseconds since 1970, if the gateway says so.
    pub async fn retention_limit(&self, name: &str) -> Result<Option<i64>> {
        Ok(self.described(name).await?.and_then(|table| table.retention_limit))
    }

    async fn described(&self, name: &str) -> Result<Option<Table>> {
        let tables = self.request(|client| async move { client.tables().await }).await?;
        Ok(tables.into_iter().find(|table| table.name == name))
    }

    pub async fn execute(&self, sql: &str) -> Result<()> {
        let request = &QueryRequest::new(sql);
        self.request(|client| async move { client.ask(request).await }).await?;
        Ok(())
    }

    /// The offsets of all of a table's producers.
    pub async fn offsets(&self, table: &str) -> Result<BTreeMap<String, u64>> {
        let all = self.request(|client| async move { client.offsets(table, None).await }).await?;
        Ok(all.into_iter().map(|listed| (listed.producer, listed.offset)).collect())
    }

    pub async fn offset(&self, table: &str, producer: &str) -> Result<u64> {
        Ok(self.request(|to| async move { offset_at(&to, table, producer).await }).await?)
    }

    /// All of a table's batches, also those that have been removed.
    pub async fn identities(&self, table: &str) -> Result<Vec<Identity>> {
        let list = |client: Client| async move { client.identities(table).await };
        Ok(self.request(list).await?)
    }

    /// Saves the rows of a range of offsets, given as an Arrow stream.
    pub async fn append(
        &self,
        table: &KnownTable,
        producer: &str,
        offsets: &Range<u64>,
        body: &Bytes,
    ) -> Result<Appended, Failure> {
        let (version, table) = (&condition(table), &table.spec.name);
        let attempt = |client: &Client| {
            let client = client.for_version(version);
            async move {
                client.append(table, producer, offsets.clone(), Format::Arrow, body.clone()).await
            }
        };
        let save = || async { self.gateways.save(table, producer, attempt).await.outcome };
        let saved = persist("saving a batch", save, Failure::is_retryable).await;
        verdict(saved.map(|saved| saved.expired_rows))
    }

    /// The same together with dead letters and their table's name. `rows` may be empty.
    pub async fn append_with_rejects(
        &self,
        table: &KnownTable,
        producer: &str,
        offsets: &Range<u64>,
        rows: &[u8],
        rejects: (&str, &[u8]),
    ) -> Result<Appended, Failure> {
        let (version, table) = (&condition(table), &table.spec.name);
        let append = |client: Client| async move {
            let client = client.for_version(version);
            client.append_with_rejects(table, producer, offsets.clone(), rows, rejects).await
        };
        verdict(self.request(append).await)
    }

    /// Raises a note about a producer's records to a value, unless it is there or beyond. It fails if the table
    /// lacks some of those below `saved`, since the note is then about another table.
    pub async fn raise(
        &self,
        table: &str,
        note: &str,
        to: u64,
        (producer, saved): (&str, u64),
    ) -> Result<()> {
        let found = self.raise_if(table, note, to, (producer, &(saved..=u64::MAX))).await?;
        found.map_err(|offset| gone_back(saved, offset))
    }

    /// The same, provided that a producer's offset is as expected. Otherwise it gives that offset.
    ///
    /// During an outage the table's name may pass to a restored table. So each try looks anew, and the move is
    /// never repeated by itself.
    pub async fn raise_if(
        &self,
        table: &str,
        note: &str,
        to: u64,
        (producer, expected): (&str, &RangeInclusive<u64>),
    ) -> Result<Result<(), u64>> {
        let attempt = |client: Client| async move {
            loop {
                let from = offset_at(&client, table, note).await?;
                let offset = offset_at(&client, table, producer).await?;
                if !expected.contains(&offset) {
                    return Ok(Err(offset));
                } else if to <= from {
                    return Ok(Ok(()));
                }
                match client.advance(table, note, from..to).await {
                    Err(failure) if is_refusal(&failure, Code::Conflict) => {}
                    outcome => return outcome.map(Ok),
                }
            }
        };
        Ok(self.request(attempt).await?)
    }

    /// Passes over a range of offsets that has no rows to save.
    pub async fn advance(
        &self,
        table: &str,
        producer: &str,
        offsets: &Range<u64>,
    ) -> Result<Appended, Failure> {
        let advance =
            |client: Client| async move { client.advance(table, producer, offsets.clone()).await };
        verdict(self.request(advance).await.map(|()| 0))
    }

    async fn request<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        attempt: impl Fn(Client) -> Attempt,
    ) -> Result<T, Failure> {
        let attempt = |client: &Client| attempt(client.clone());
        let request = || async { self.gateways.request(attempt).await.outcome };
        persist("asking the gateways of --url", request, Failure::is_retryable).await
    }
}

async fn offset_at(client: &Client, table: &str, producer: &str) -> Result<u64, Failure> {
    Ok(client.offsets(table, Some(producer)).await?.first().map_or(0, |listed| listed.offset))
}

pub fn gone_back(from: u64, to: u64) -> anyhow::Error {
    anyhow!(
        "the table's offset has gone back from {from} to {to}, so it is another table. \
         Start the consumer again to fill in the rest"
    )
}

/// Rows are refused once the table has another column or default, since their records then mean others.
fn condition(table: &KnownTable) -> String {
    table.condition(table.spec.columns.len(), true)
}

fn verdict(expired_rows: Result<u64, Failure>) -> Result<Appended, Failure> {
    match expired_rows {
        Ok(expired_rows) => Ok(Appended::Saved(expired_rows)),
        Err(failure) if is_refusal_for(&failure, Reason::MayRepeatExpired) => Err(failure),
        Err(failure) if is_refusal(&failure, Code::Conflict) => Ok(Appended::Overtaken),
        Err(failure) => Err(failure),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use axum::{
        Json, Router,
        extract::Query,
        http::StatusCode,
        routing::{get, post},
    };
    use parking_lot::Mutex;
    use serde_json::{Value, json};
    use tokio::net::TcpListener;

    use super::*;

    /// Raises a note from 5 to 9, while the table is lost with an offset of 20, and comes back with another.
    /// Gives the outcome, and the moves that the second table was asked for.
    async fn raise_across_a_restore(restored: u64) -> (Result<()>, Vec<Value>) {
        let moves = Arc::new(Mutex::new(Vec::new()));
        let (seen, noted) = (moves.clone(), moves.clone());
        let list = move |Query(asked): Query<BTreeMap<String, String>>| async move {
            let records = if seen.lock().is_empty() { 20 } else { restored };
            let offset = if asked["producer"] == "p" { records } else { 5 };
            Json(json!({"offsets": [{"producer": asked["producer"], "offset": offset}]}))
        };
        let advance = move |body: Bytes| async move {
            let mut all = noted.lock();
            all.push(serde_json::from_slice::<Value>(&body).unwrap());
            let error = json!({"code": "unavailable", "message": "lost", "retryable": true});
            match all.len() {
                1 => (StatusCode::SERVICE_UNAVAILABLE, Json(json!({"error": error}))),
                _ => (StatusCode::OK, Json(json!({}))),
            }
        };
        let gateway = Router::new()
            .route("/v1/tables/t/offsets", get(list))
            .route("/v1/tables/t/offsets/note", post(advance));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(&listener.local_addr().unwrap().to_string());
        let service = hyper_util::service::TowerToHyperService::new(gateway);
        let _server = crate::http::Server::start(listener, None, service, 1 << 30);
        let cluster = Cluster { gateways: Gateways::new([client]) };
        let outcome = cluster.raise("t", "note", 9, ("p", 20)).await;
        (outcome, moves.lock().split_off(1))
    }

    #[tokio::test]
    async fn a_note_that_outlasts_an_outage_is_kept_from_a_table_that_lacks_its_records() {
        let (outcome, moves) = raise_across_a_restore(10).await;
        assert!(outcome.unwrap_err().to_string().contains("gone back from 20 to 10"));
        assert_eq!(moves, Vec::<Value>::new());

        let (outcome, moves) = raise_across_a_restore(20).await;
        outcome.unwrap();
        assert_eq!(moves, [json!({"from": 5, "to": 9})]);
    }
}
