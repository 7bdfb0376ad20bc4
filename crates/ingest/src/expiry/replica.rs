//! A replica's share of an expiry: it makes the states of its own rows durable, and says what they are.

use std::{ops::Range, sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use futures::{TryStreamExt, stream::BoxStream};
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_ledger::{ExpiringRows, FoldedPart, Follower};
use tallyfold_model::{
    Attempt, Code, Digest, Error, Result, Shard, Snapshot, Span, Table, TableId, WriterId, ZoneMap,
};
use tallyfold_net::{Method, Net, Purpose, Request};
use tokio::{sync::Notify, time::timeout};

use crate::{
    copies::{self, Form, Keep},
    long_calls::{Jobs, LONGEST_STANDSTILL},
};

const NEWS_TIMEOUT: Duration = Duration::from_secs(3);
const KEEP_TIMEOUT: Duration = Duration::from_secs(60);

/// Asks a replica to fold some rows into batches of a state table, and to keep those.
#[derive(Serialize, Deserialize)]
pub(super) struct Fold {
    pub rows: ExpiringRows,
    pub state_table: TableId,
    /// See [`Keep::since`].
    pub since: Snapshot,
    /// The batches' attempts are this writer's, and take these serials in order.
    pub writer: WriterId,
    pub serials: Range<u64>,
}

/// What a commit must know of a batch of states.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Folded {
    pub digest: Digest,
    pub rows: u32,
    pub zone_map: ZoneMap,
}

impl Request for Fold {
    type Reply = Vec<Folded>;
    const METHOD: Method = Method { id: 181, purpose: Purpose::Maintenance, cancellable: true };
}

/// A [`Fold`] of only some of the rows.
#[derive(Serialize, Deserialize)]
pub(super) struct FoldPart(pub Fold, pub FoldedPart);

impl Request for FoldPart {
    type Reply = Vec<Folded>;
    const METHOD: Method = Method { id: 183, purpose: Purpose::Maintenance, cancellable: true };
}

struct Server<F> {
    host: Host,
    net: Net,
    follower: Follower,
    fold: F,
    /// By the first attempt of each, which no other fold is given.
    jobs: Jobs<Attempt, Vec<Folded>>,
}

type States = BoxStream<'static, Result<RecordBatch>>;

/// Has a worker take part in expiries. `fold` gives a state table's batches for some rows, which takes
/// knowing SQL, and must give the same on every replica. It notifies its last argument of any progress.
pub fn serve_folds<F>(host: Host, net: &Net, follower: Follower, fold: F)
where
    F: Fn(ExpiringRows, FoldedPart, Arc<Table>, Arc<Notify>) -> States + Send + Sync + 'static,
{
    let jobs = Jobs::new(host.clone(), Duration::ZERO);
    let server = Arc::new(Server { host, net: net.clone(), follower, fold, jobs });
    net.serve_with(server.clone(), |server, _, request: Fold| {
        server.join(FoldedPart::whole(Span::through(request.rows.through)), request)
    });
    net.serve_with(server, |server, _, FoldPart(request, part)| server.join(part, request));
}

impl<F> Server<F>
where
    F: Fn(ExpiringRows, FoldedPart, Arc<Table>, Arc<Notify>) -> States + Send + Sync + 'static,
{
    async fn join(self: Arc<Self>, part: FoldedPart, request: Fold) -> Result<Vec<Folded>> {
        let first = Attempt { writer: request.writer, serial: request.serials.start };
        let (this, progress) = (self.clone(), Arc::new(Notify::new()));
        let work = async move {
            let standstill =
                async { while timeout(LONGEST_STANDSTILL, progress.notified()).await.is_ok() {} };
            tokio::select! {
                biased;
                folded = this.fold(part, request, &progress) => folded,
                () = standstill => Err(Error::unavailable("a replica makes no progress")),
            }
        };
        self.jobs.join(first, work).await
    }

    async fn fold(
        &self,
        part: FoldedPart,
        request: Fold,
        progress: &Arc<Notify>,
    ) -> Result<Vec<Folded>> {
        let Fold { rows, state_table, since, writer, mut serials } = request;
        let table = timeout(NEWS_TIMEOUT, self.table(state_table, since)).await;
        let table = table.map_err(|_| Error::unavailable("it is behind the ledger"))?;
        let shard = Shard { table: state_table, ..rows.shard };
        let (mut batches, mut kept) =
            ((self.fold)(rows, part, table.clone(), progress.clone()), Vec::new());
        while let Some(states) = batches.try_next().await? {
            let too_many =
                || Error::new(Code::TooLarge, "one step of the retention makes too many states");
            let attempt = Attempt { writer, serial: serials.next().ok_or_else(too_many)? };
            let table = table.clone();
            let (folded, form) = self.host.bulk(move || pack(&table, &states)).await?;
            let keep = Keep { shard, attempt, since, form, is_spare: false, leaves: None };
            self.net.call(self.net.me(), &keep, KEEP_TIMEOUT).await?;
            kept.push(folded);
            progress.notify_one();
        }
        Ok(kept)
    }

    async fn table(&self, id: TableId, since: Snapshot) -> Arc<Table> {
        self.follower.expect(since);
        loop {
            let changed = self.follower.changed();
            if let Some(table) = self.follower.catalog().tables.get(&id) {
                return table.clone();
            }
            changed.await;
        }
    }
}

fn pack(table: &Table, states: &RecordBatch) -> Result<(Folded, Form)> {
    let (digest, copy) = (tallyfold_codec::digest(states), copies::encode(states)?);
    // No other node will decode this copy before the rows are gone.
    copies::verify(table, &copy, digest)?;
    let folded = Folded {
        digest,
        rows: states.num_rows() as u32,
        zone_map: ZoneMap::of(&table.spec, states),
    };
    Ok((folded, Form::Whole { digest, copy }))
}
