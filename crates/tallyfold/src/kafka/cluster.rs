//! The Tallyfold cluster, as a consumer uses it. Every request is safe to repeat, and is repeated
//! until the cluster gives a verdict.

use std::{collections::BTreeMap, ops::Range};

use anyhow::Result;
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
        let list = |client: Client| async move { client.offsets(table, Some(producer)).await };
        Ok(self.request(list).await?.first().map_or(0, |listed| listed.offset))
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

    /// Raises an offset to a value, unless it is there or beyond.
    pub async fn raise(&self, table: &str, producer: &str, to: u64) -> Result<()> {
        self.raise_from(table, producer, self.offset(table, producer).await?..to).await
    }

    /// The same for an offset that is most likely at the start of this range.
    pub async fn raise_from(&self, table: &str, producer: &str, mut by: Range<u64>) -> Result<()> {
        while !by.is_empty() && self.advance(table, producer, &by).await? == Appended::Overtaken {
            by.start = self.offset(table, producer).await?;
        }
        Ok(())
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
