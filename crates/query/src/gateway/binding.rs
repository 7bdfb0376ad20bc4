//! What a gateway leaves for its caller to do, and how that caller reads.
//!
//! A gateway does not know how batches are saved, so it turns a write into an [`Order`]. All that is run for the
//! order stays under its [`Binding`]: no name can change its meaning between two parts of one statement.

use std::sync::Arc;

use tallyfold_ledger::{Dependencies, Step};
use tallyfold_model::{Catalog, Result, Snapshot, Table};
use tallyfold_sql::{Select, Write};

use super::{Answer, Gateway, Overlay, QueryRequest};

/// The snapshot that a query reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadAt {
    /// The newest at which its names have the meaning that they were bound to.
    Newest,
    /// That of its transaction or statement. It is held to the session.
    Pinned(Snapshot),
    /// An earlier one that its client has named.
    LookBack(Snapshot),
}

impl ReadAt {
    /// The present, for one who may be pinned to a snapshot.
    pub fn present(pinned: Option<Snapshot>) -> Self {
        pinned.map_or(Self::Newest, Self::Pinned)
    }

    /// The snapshot, if that is settled before the query runs.
    pub(super) fn fixed(self) -> Option<Snapshot> {
        if let Self::Pinned(at) | Self::LookBack(at) = self { Some(at) } else { None }
    }

    /// The snapshot, if it is a look back.
    pub fn look_back(self) -> Option<Snapshot> {
        if let Self::LookBack(at) = self { Some(at) } else { None }
    }
}

/// A statement's answer as far as the gateway knows it, and what has yet to be done before that holds.
pub type Outcome = (Answer, Option<Order>);

/// A change that the caller must add to a transaction.
pub struct Order {
    /// What its statement was bound under.
    pub binding: Binding,
    /// The change.
    pub change: Change,
}

/// The kinds of [`Order`].
pub enum Change {
    /// A step, what must still hold when it is committed, and the statements that must follow it.
    Step(Box<Step>, Dependencies, Vec<String>),
    /// A statement that adds, changes or removes rows of a table.
    Write(Arc<Table>, Box<Write>),
    /// The statements that one stands for. Each is bound once the earlier ones have changed the transaction.
    Several(Vec<String>),
}

/// The catalog under which a statement was bound, and the snapshots that it may read.
#[derive(Clone)]
pub struct Binding {
    pub(super) gateway: Gateway,
    /// The catalog, without the changes of the statement's transaction.
    pub committed: Arc<Catalog>,
    /// A snapshot with that catalog. Only a pinned query or a look back reads an earlier one.
    pub required: Snapshot,
    /// What the statement reads.
    pub at: ReadAt,
    pub(super) overlay: Overlay,
}

impl Gateway {
    /// A binding to the catalog that this gateway has now, which need not be the cluster's newest.
    pub fn binding(&self, at: ReadAt) -> Binding {
        let (head, overlay) = (self.0.ledger.head(), Overlay::default());
        let (committed, required) = (head.catalog().clone(), head.snapshot);
        Binding { gateway: self.clone(), committed, required, at, overlay }
    }
}

impl Binding {
    /// Has its queries read the snapshot which the first of them has read, unless they are held to another.
    pub fn pin(&mut self, snapshot: Snapshot) {
        if self.at == ReadAt::Newest {
            (self.at, self.required) = (ReadAt::Pinned(snapshot), self.required.max(snapshot));
        }
    }

    /// Runs one of the statement's queries.
    pub async fn read(
        &self,
        request: &QueryRequest,
        select: &Select,
        overlay: Overlay,
    ) -> Result<Answer> {
        let (binding, request) = (&Self { overlay, ..self.clone() }, &request.part(&select.sql));
        Ok(Box::pin(self.gateway.answer(request, Some(binding), select.plan.as_deref())).await?.0)
    }

    /// Runs a [part](QueryRequest::part) of the statement that may change something.
    pub async fn run(&self, request: &QueryRequest, overlay: Overlay) -> Result<Outcome> {
        Box::pin(self.gateway.answer(request, Some(&Self { overlay, ..self.clone() }), None)).await
    }
}
