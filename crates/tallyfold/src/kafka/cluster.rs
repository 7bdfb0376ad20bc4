//! The Tallyfold cluster, as a consumer uses it. Every request is safe to repeat, and is repeated
//! until the cluster gives a verdict.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use tallyfold_client::{Client, Failure, Format, Gateways, Identity, QueryRequest};

use super::persist;
use crate::{
    connect::{self, Connection, KnownTable},
    load::LISTING_TIMEOUT,
};

/// All partitions wait while a request to a frozen node does, so this is shorter than a client's usual.
const TIMEOUT: Duration = Duration::from_secs(15);

pub struct Cluster {
    gateways: Gateways,
}

/// What became of a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Appended {
    /// It counts, and its producer's offset has passed its end.
    Saved,
    /// Its producer's offset was not at its start. Another consumer has most likely been faster.
    Overtaken,
}

impl Cluster {
    pub fn new(args: &connect::Args) -> Self {
        Self { gateways: Gateways::new(Connection::new(args).clients) }
    }

    /// The columns that a table has now, if it exists.
    pub async fn table(&self, name: &str) -> Result<Option<KnownTable>> {
        let tables = self.request(|client| async move { client.tables().await }).await?;
        tables.iter().find(|table| table.name == name).map(KnownTable::of).transpose()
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
        let list = |client: Client| async move {
            client.with_timeout(LISTING_TIMEOUT).identities(table).await
        };
        Ok(self.request(list).await?)
    }

    /// Saves the rows of a range of offsets, given as an Arrow stream.
    pub async fn append(
        &self,
        KnownTable { spec, version, .. }: &KnownTable,
        producer: &str,
        offsets: &Range<u64>,
        body: &Bytes,
    ) -> Result<Appended, Failure> {
        let table = &spec.name;
        let attempt = |client: &Client| {
            let client = client.with_timeout(TIMEOUT).for_version(version);
            async move {
                client.append(table, producer, offsets.clone(), Format::Arrow, body.clone()).await
            }
        };
        let save = || async { self.gateways.save(table, producer, attempt).await.outcome };
        verdict(persist("saving a batch", save, Failure::is_retryable).await)
    }

    /// The same together with dead letters and their table's name. `rows` may be empty.
    pub async fn append_with_rejects(
        &self,
        KnownTable { spec, version, .. }: &KnownTable,
        producer: &str,
        offsets: &Range<u64>,
        rows: &[u8],
        rejects: (&str, &[u8]),
    ) -> Result<Appended, Failure> {
        let append = |client: Client| async move {
            let client = client.for_version(version);
            client.append_with_rejects(&spec.name, producer, offsets.clone(), rows, rejects).await
        };
        verdict(self.request(append).await)
    }

    /// Raises an offset to a value, unless it is there or beyond.
    pub async fn raise(&self, table: &str, producer: &str, to: u64) -> Result<()> {
        loop {
            let from = self.offset(table, producer).await?;
            if from >= to || self.advance(table, producer, &(from..to)).await? == Appended::Saved {
                return Ok(());
            }
        }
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
        verdict(self.request(advance).await)
    }

    async fn request<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        attempt: impl Fn(Client) -> Attempt,
    ) -> Result<T, Failure> {
        let attempt = |client: &Client| attempt(client.with_timeout(TIMEOUT));
        let request = || async { self.gateways.request(attempt).await.outcome };
        persist("asking the gateways of --url", request, Failure::is_retryable).await
    }
}

fn verdict<T>(outcome: Result<T, Failure>) -> Result<Appended, Failure> {
    match outcome {
        Ok(_) => Ok(Appended::Saved),
        Err(failure) if is_refusal(&failure, "conflict") => Ok(Appended::Overtaken),
        Err(failure) => Err(failure),
    }
}

pub fn is_refusal(failure: &Failure, code: &str) -> bool {
    matches!(failure, Failure::Refused(refusal) if refusal.code == code)
}
