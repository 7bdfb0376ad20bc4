//! Stands in for HTTP: hands the clients' requests to a node, and its replies back.

use std::time::Duration;

use futures::TryStreamExt;
use tallyfold_client::{self as client, Answer, Failure, Listed, Receipt, Refusal};
use tallyfold_ingest::Format;
use tallyfold_ledger::Clause;
use tallyfold_model::{BatchId, Code, Error, NodeId, Snapshot};
use tallyfold_node::{Front, Node, json};
use tallyfold_query::{OnUnreachable, QueryRequest};
use tallyfold_workload::faults::{Correction, Gateways, List, Save};
use tokio::time::Instant;

use crate::world::{SITES, World};

impl World {
    /// Makes a request of a gateway.
    pub async fn visit<T>(
        &self,
        gateway: usize,
        request: impl AsyncFnOnce(Front) -> Result<T, Error>,
    ) -> Result<T, Failure> {
        self.visit_node(gateway, async move |node: Node| request(node.front()?.clone()).await).await
    }

    /// The same of any node.
    pub async fn visit_node<T>(
        &self,
        node: usize,
        request: impl AsyncFnOnce(Node) -> Result<T, Error>,
    ) -> Result<T, Failure> {
        let node = self.node(NodeId(node as u32));
        let node = node.ok_or_else(|| Failure::Unanswered("connection refused".into()))?;
        while_alive(&node, Box::pin(request(node.clone()))).await
    }
}

/// A request is a part of its node's process, and dies with it.
pub async fn while_alive<T>(
    node: &Node,
    request: impl Future<Output = Result<T, Error>>,
) -> Result<T, Failure> {
    tokio::select! {
        biased;
        () = node.host().stopped() => Err(Failure::Unanswered("connection reset".into())),
        reply = request => reply.map_err(refusal),
    }
}

/// An answer as a node writes it.
pub async fn json_of(answer: tallyfold_query::Answer) -> Result<Vec<u8>, Error> {
    json::answer(answer, Instant::now(), false).map_ok(Vec::from).try_concat().await
}

/// An answer as a client reads it.
pub fn parsed(json: &[u8]) -> Result<Answer, Failure> {
    serde_json::from_slice(json).map_err(|error| Failure::Malformed(error.to_string()))
}

impl Gateways for World {
    fn count(&self) -> usize {
        SITES as usize
    }

    fn is_member(&self, node: usize) -> bool {
        !self.all(|member| member.id.0 as usize == node).is_empty()
    }

    async fn save(
        &self,
        node: usize,
        seed: u64,
        save: Save,
    ) -> Result<(Receipt, Option<usize>), Failure> {
        let batch = BatchId { producer: save.producer(), seq: save.identity.seq };
        let format = Format::of_content_type(save.format.content_type()).map_err(refusal)?;
        let table = save.identity.table.name();
        let saving = async move |node: Node| {
            let intake = node.intake()?;
            let saved = intake.save(table, batch, format, save.body(seed)).await?;
            Ok((saved, intake.home_url(table, &save.producer()).await))
        };
        let (saved, home_url) = self.visit_node(node, saving).await?;
        let receipt = Receipt {
            snapshot: saved.snapshot.0,
            rows: saved.rows.into(),
            duplicate: saved.duplicate,
        };
        // Here a node's URL is its name.
        let home = home_url.and_then(|url| url.parse::<NodeId>().ok());
        Ok((receipt, home.map(|node| node.0 as usize)))
    }

    async fn correct(
        &self,
        node: usize,
        seed: u64,
        correction: Correction,
    ) -> Result<u64, Failure> {
        let correcting = async move |node: Node| {
            let intake = node.intake()?;
            let (save, replaced) = match correction {
                Correction::Save(save) => (save, None),
                Correction::Replace(save, seq) => {
                    (save, Some(BatchId { producer: save.producer(), seq }))
                }
                Correction::Retract(it) => {
                    let batch = BatchId { producer: it.producer_name(), seq: it.seq };
                    return intake.retract(it.table.name(), &batch).await;
                }
                Correction::Delete(deletion) => {
                    let query = QueryRequest::new(deletion.query().sql);
                    return Ok(node.front()?.gateway.ask(query).await?.snapshot);
                }
            };
            let batch = BatchId { producer: save.producer(), seq: save.identity.seq };
            let format = Format::of_content_type(save.format.content_type())?;
            let clause = replaced.map(Clause::Replaces);
            let table = save.identity.table.name();
            Ok(intake
                .save_with(table, batch, clause.as_ref(), format, save.body(seed))
                .await?
                .snapshot)
        };
        self.visit_node(node, correcting).await.map(|snapshot| snapshot.0)
    }

    async fn ask(&self, gateway: usize, asked: client::QueryRequest) -> Result<Answer, Failure> {
        let mut query = QueryRequest::new(asked.sql);
        query.session = asked.session;
        query.as_of = asked.as_of.map(Snapshot);
        query.timeout = asked.timeout_ms.map_or(query.timeout, Duration::from_millis);
        query.insists_on_waiting = asked.on_unreachable == Some(client::OnUnreachable::Wait);
        query.on_unreachable = match asked.on_unreachable {
            None | Some(client::OnUnreachable::Wait) => OnUnreachable::Wait,
            Some(client::OnUnreachable::Refuse) => OnUnreachable::Refuse,
            Some(client::OnUnreachable::Partial) => OnUnreachable::Partial,
        };
        let querying = async move |front: Front| json_of(front.gateway.ask(query).await?).await;
        parsed(&self.visit(gateway, querying).await?)
    }

    async fn list(&self, gateway: usize, list: List) -> Result<Vec<Listed>, Failure> {
        let (after, snapshot) = (Snapshot(list.after), Some(Snapshot(list.snapshot)));
        let listing = async move |front: Front| {
            front.list(list.table.name(), after, snapshot).await?.1.try_concat().await
        };
        let lines = serde_json::to_value(self.visit(gateway, listing).await?);
        lines
            .and_then(serde_json::from_value)
            .map_err(|error| Failure::Malformed(error.to_string()))
    }
}

/// The checker tells only these statuses apart.
fn refusal(Error { code, message, .. }: Error) -> Failure {
    let status = match code {
        Code::Conflict => 409,
        Code::Overloaded => 429,
        Code::InDoubt => 500,
        _ if code.is_retryable() => 503,
        _ => 400,
    };
    let (code, retryable) = (code.name().into(), code.is_retryable());
    Failure::Refused(Refusal { status, code, reason: None, message, retryable })
}
