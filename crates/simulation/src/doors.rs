//! Stands in for HTTP: hands the clients' requests to a gateway, and its replies back.

use std::time::Duration;

use futures::TryStreamExt;
use tallyfold_ingest::Format;
use tallyfold_model::{BatchId, Code, Error, NodeId, Snapshot};
use tallyfold_node::{Front, json};
use tallyfold_query::{OnUnreachable, Question};
use tallyfold_workload::{
    client::{self, Answer, Failure, Listed, Receipt, Refusal},
    faults::{Gateways, List, Save},
};
use tokio::time::Instant;

use crate::world::{SITES, World};

impl World {
    /// A request is a part of its gateway's process, and dies with it.
    pub async fn visit<T>(
        &self,
        gateway: usize,
        request: impl AsyncFnOnce(Front) -> Result<T, Error>,
    ) -> Result<T, Failure> {
        let unanswered = |why: &str| Failure::Unanswered(why.into());
        let node =
            self.node(NodeId(gateway as u32)).ok_or_else(|| unanswered("connection refused"))?;
        let front = node.front().map_err(refusal)?.clone();
        tokio::select! {
            biased;
            () = node.host().stopped() => Err(unanswered("connection reset")),
            reply = request(front) => reply.map_err(refusal),
        }
    }
}

impl Gateways for World {
    fn count(&self) -> usize {
        SITES as usize
    }

    async fn save(&self, gateway: usize, seed: u64, save: Save) -> Result<Receipt, Failure> {
        let batch = BatchId { producer: save.producer(), seq: save.identity.seq };
        let format = Format::of_content_type(save.format.content_type()).map_err(refusal)?;
        let (table, body) = (save.identity.table.name(), save.body(seed));
        let saving = async move |front: Front| front.intake.save(table, batch, format, body).await;
        let saved = self.visit(gateway, saving).await?;
        Ok(Receipt {
            snapshot: saved.snapshot.0,
            rows: saved.rows.into(),
            duplicate: saved.duplicate,
        })
    }

    async fn ask(&self, gateway: usize, asked: client::Question) -> Result<Answer, Failure> {
        let mut question = Question::new(asked.sql);
        question.session = asked.session;
        question.as_of = asked.as_of.map(Snapshot);
        question.timeout = asked.timeout_ms.map_or(question.timeout, Duration::from_millis);
        question.on_unreachable = match asked.on_unreachable {
            None | Some(client::OnUnreachable::Wait) => OnUnreachable::Wait,
            Some(client::OnUnreachable::Refuse) => OnUnreachable::Refuse,
            Some(client::OnUnreachable::Partial) => OnUnreachable::Partial,
        };
        let asking = async move |front: Front| {
            let now = Instant::now();
            json::answer(front.gateway.ask(question).await?, now, false)
                .map_ok(Vec::from)
                .try_concat()
                .await
        };
        let text = self.visit(gateway, asking).await?;
        serde_json::from_slice(&text).map_err(|error| Failure::Malformed(error.to_string()))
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
fn refusal(Error { code, message }: Error) -> Failure {
    let status = match code {
        Code::Conflict => 409,
        Code::Overloaded => 429,
        _ if code.is_retryable() => 503,
        _ => 400,
    };
    let (code, retryable) = (code.name().into(), code.is_retryable());
    Failure::Refused(Refusal { status, code, message, retryable })
}
