//! The calls that one node has made for its shares of a query, and what has come of them.

use std::{mem, pin::pin};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tallyfold_model::{Coverage, Error, PartitionId, Result};

use super::{Gathered, is_out_of_reach};
use crate::{
    messages::{Edge, Folded, Piece},
    partial::{Partial, encode_no_groups},
};

/// Gives the reply for a share, and the share.
pub type Call<'a> = BoxFuture<'a, (Result<Folded>, &'a [Piece])>;

/// The partials that have come and are yet to be merged.
type News = Vec<(Coverage, Bytes)>;

pub struct Replies<'a, Ask> {
    ask: Ask,
    awaited: FuturesUnordered<Call<'a>>,
    news: News,
    notes: Vec<(PartitionId, Vec<Bytes>)>,
    unreached: Vec<(PartitionId, Error)>,
    unregistered: Vec<PartitionId>,
    empty: Vec<PartitionId>,
    rows_scanned: u64,
    edges: Vec<Edge>,
}

impl<'a, Ask: Fn(&'a [Piece]) -> Call<'a>> Replies<'a, Ask> {
    pub fn new(shares: impl Iterator<Item = &'a [Piece]>, ask: Ask) -> Self {
        let awaited = shares.map(&ask).collect();
        let (news, notes, unreached, unregistered, empty, rows_scanned, edges) = Default::default();
        Self { ask, awaited, news, notes, unreached, unregistered, empty, rows_scanned, edges }
    }

    /// Waits for a partial, and gives it with all others that have come. `None` once no more can.
    pub async fn news(&mut self) -> Result<Option<News>> {
        while self.news.is_empty() {
            let Some((reply, share)) = self.awaited.next().await else { return Ok(None) };
            self.note(reply, share)?;
        }
        while let Some((reply, share)) = self.awaited.next().now_or_never().flatten() {
            self.note(reply, share)?;
        }
        Ok(Some(mem::take(&mut self.news)))
    }

    /// Keeps the calls going while `work` runs, or a hedge that has lost would not be cancelled.
    pub async fn during<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = pin!(work);
        loop {
            tokio::select! {
                biased;
                done = &mut work => return done,
                Some((reply, share)) = self.awaited.next() => self.note(reply, share)?,
            }
        }
    }

    /// `partial` is the merge of all the news.
    pub fn finish(self, partial: Partial) -> Gathered {
        let Self { notes, unreached, unregistered, empty, rows_scanned, edges, .. } = self;
        Gathered { partial, notes, unreached, unregistered, empty, rows_scanned, edges }
    }

    fn note(&mut self, reply: Result<Folded>, share: &'a [Piece]) -> Result<()> {
        match (reply, share) {
            (
                Ok(Folded {
                    coverage,
                    states,
                    notes,
                    left_out,
                    unregistered,
                    empty,
                    rows_scanned,
                    below,
                }),
                _,
            ) => {
                if states == encode_no_groups() {
                    self.empty.extend(coverage.tiles().iter().map(|(partition, _)| partition));
                }
                self.empty.extend(empty);
                self.news.push((coverage, states));
                self.notes.extend(notes);
                self.unregistered.extend(unregistered);
                self.rows_scanned = self.rows_scanned.saturating_add(rows_scanned);
                self.edges.extend(below);
                self.ask_singly(share, |partition| left_out.contains(&partition));
            }
            (Err(error), _) if !is_out_of_reach(&error) => return Err(error),
            (Err(error), [piece]) => self.unreached.push((piece.partition, error)),
            (Err(_), _) => self.ask_singly(share, |_| true),
        }
        Ok(())
    }

    /// Goes to the holders of the pieces that a merger has not brought.
    fn ask_singly(&mut self, share: &'a [Piece], is_lacking: impl Fn(PartitionId) -> bool) {
        if share.len() > 1 {
            let lacking = share.chunks(1).filter(|piece| is_lacking(piece[0].partition));
            self.awaited.extend(lacking.map(&self.ask));
        }
    }
}
