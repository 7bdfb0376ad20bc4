//! A worker decodes a slice once, and keeps its pieces until the workers that save their batches have fetched them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::{Budget, Host, Reservation};
use tallyfold_ingest::encode_copy;
use tallyfold_model::{BatchId, Error, Result, Version, encoding::Tagged};
use tallyfold_net::{Method, Purpose, Request};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::{Instant, sleep},
};

use super::{Slice, Source};
use crate::{BatchRecord, PartReader, Position, batch::bytes_of, merge::place_of};

const SLICES_AT_ONCE: usize = 2;
/// The pieces take at most this share of a node's memory.
const SHARE_OF_MEMORY: usize = 8;
/// A slice that nobody asks for is forgotten after so long.
const IDLE: Duration = Duration::from_secs(60);
/// About what a piece takes besides its rows.
const PIECE_BYTES: usize = 256;

/// Asks for the heads of a slice's pieces, in their order.
#[derive(Serialize, Deserialize)]
pub struct ReadSlice {
    pub source: Source,
    pub slice: Slice,
    /// Whether it is only decoded, and nothing is kept or listed.
    pub only_checks: bool,
}

/// What a gateway must know of a piece.
#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    pub position: Position,
    pub batch: BatchId,
    /// What its rows take when decoded.
    pub rows_bytes: usize,
}

impl Request for ReadSlice {
    type Reply = Vec<Head>;
    const METHOD: Method = Method { id: 99, purpose: Purpose::Repair, cancellable: true };
    const SINCE: Version = Version::V12;
}

/// Asks for some pieces of a slice, by their places in it.
#[derive(Serialize, Deserialize)]
pub struct FetchPieces {
    pub source: Source,
    pub slice: Slice,
    pub places: Vec<usize>,
}

/// A piece, with its rows encoded as those of a copy are.
pub type EncodedPiece = (Tagged<BatchRecord>, Bytes);

impl Request for FetchPieces {
    type Reply = Vec<EncodedPiece>;
    const METHOD: Method = Method { id: 100, purpose: Purpose::Repair, cancellable: true };
    const SINCE: Version = Version::V12;
}

pub struct Reader {
    host: Host,
    budget: Budget,
    permits: Semaphore,
    slices: Mutex<BTreeMap<Slice, Kept>>,
}

struct Kept {
    decoded: Arc<OnceCell<Decoded>>,
    used: Instant,
    /// How many pieces have been fetched.
    fetched: usize,
}

struct Decoded {
    pieces: Vec<(Head, EncodedPiece)>,
    _memory: Reservation,
}

impl Reader {
    pub fn new(host: Host) -> Arc<Self> {
        let budget = host.memory().child(0, host.memory().total_bytes() / SHARE_OF_MEMORY);
        Arc::new(Self {
            host,
            budget,
            permits: Semaphore::new(SLICES_AT_ONCE),
            slices: Mutex::default(),
        })
    }

    pub async fn read(self: &Arc<Self>, request: ReadSlice) -> Result<Vec<Head>> {
        let ReadSlice { source, slice, only_checks } = &request;
        if *only_checks {
            return self.decode(source, slice, false).await.map(|_| Vec::new());
        }
        let cell = self.cell(slice);
        let decoded = cell.get_or_try_init(|| self.decode(source, slice, true)).await?;
        Ok(decoded.pieces.iter().map(|(head, _)| head.clone()).collect())
    }

    pub async fn fetch(self: &Arc<Self>, request: &FetchPieces) -> Result<Vec<EncodedPiece>> {
        let FetchPieces { source, slice, places } = request;
        let cell = self.cell(slice);
        let pieces = &cell.get_or_try_init(|| self.decode(source, slice, true)).await?.pieces;
        let mut slices = self.slices.lock();
        if let Some(kept) = slices.get_mut(slice) {
            kept.fetched += places.len();
        }
        let piece = |&place: &usize| Some(pieces.get(place)?.1.clone());
        places.iter().map(piece).collect::<Option<_>>().ok_or_else(Error::met_a_bug)
    }

    fn cell(self: &Arc<Self>, slice: &Slice) -> Arc<OnceCell<Decoded>> {
        let mut slices = self.slices.lock();
        let kept = slices.entry(slice.clone()).or_insert_with(|| {
            self.host.spawn(self.clone().forget_once_idle(slice.clone()));
            Kept { decoded: Arc::default(), used: Instant::now(), fetched: 0 }
        });
        kept.used = Instant::now();
        kept.decoded.clone()
    }

    async fn forget_once_idle(self: Arc<Self>, slice: Slice) {
        loop {
            sleep(IDLE / 4).await;
            let mut slices = self.slices.lock();
            if slices.get(&slice).is_none_or(|it| IDLE <= it.used.elapsed()) {
                slices.remove(&slice);
                return;
            }
        }
    }

    /// Those whose pieces have all been fetched go first. They are needed again only if a run has to be repeated.
    fn make_room(&self) {
        let mut slices = self.slices.lock();
        while self.budget.is_overdrawn() {
            let ranked = slices.iter().filter_map(|(slice, kept)| {
                Some((kept.fetched < kept.decoded.get()?.pieces.len(), kept.used, slice))
            });
            let Some(least) = ranked.min().map(|(.., slice)| slice.clone()) else { return };
            slices.remove(&least);
        }
    }

    async fn decode(&self, source: &Source, slice: &Slice, keeps: bool) -> Result<Decoded> {
        let _permit = self.permits.acquire().await;
        let (location, table) = (source.location.clone(), source.table.clone());
        let destination = self.host.io(move || location.open()).await?;
        let contents = destination.read_part(&table.name, slice.file).await?;
        let rows = slice.rows.0..slice.rows.1;
        let decoding = move || -> Result<_> {
            let (file, mut pieces) = (PartReader::new(contents)?.within(&rows)?, Vec::new());
            file.require_columns_of(&table)?;
            for piece in file {
                let (record, rows) = piece?;
                let (position, batch) = (place_of(&record)?.0, record.batch.clone());
                if keeps {
                    let head = Head { position, batch, rows_bytes: bytes_of(&rows) };
                    pieces.push((head, (Tagged(record), encode_copy(&rows)?)));
                }
            }
            Ok(pieces)
        };
        let pieces = self.host.chore(decoding).await.map_err(|it| it.at(slice.file.name))?;
        let mut memory = self.budget.empty_reservation();
        memory.set(pieces.iter().map(|(_, (_, rows))| rows.len() + PIECE_BYTES).sum());
        self.make_room();
        Ok(Decoded { pieces, _memory: memory })
    }
}
