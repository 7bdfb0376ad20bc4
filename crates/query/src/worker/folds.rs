//! What a query's scan makes of its rows: groups, or the first few rows in some order.
//!
//! Only the fold that the scan began with draws on the node's pool. So forks never make a
//! query too large, be it this one or another.

use std::sync::Arc;

use tallyfold_codec::Tile;
use tallyfold_model::Result;
use tallyfold_sql::widest_bytes;

use super::{
    export::Export,
    scan::{Appetite, Fold},
};
use crate::{
    fold::{Cells, FirstRows, Selected},
    memory::{Grant, Memory},
    plan::Plan,
    tuning::worker::ROWS_AT_ONCE,
};

/// Adds rows to groups that must stay in one table, as those of a delta or a memo do.
pub struct GroupsFold {
    pub export: Arc<Export>,
    pub cells: Cells,
    /// A fork has none.
    pub grant: Option<Arc<Grant>>,
}

impl GroupsFold {
    fn fit(&mut self) -> Result<()> {
        self.export.review(&mut self.cells)?;
        self.grant.as_ref().map_or(Ok(()), |grant| grant.resize(self.cells.heap_bytes()))
    }
}

impl Fold for GroupsFold {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        if self.export.folder.plan.selection.makes_pairs() {
            self.export.folder.plan.selection.clone().for_each_pair(tile, most_rows, |pairs| {
                self.export.folder.add_pairs(&mut self.cells, pairs).and_then(|()| self.fit())
            })?;
        } else {
            self.export.folder.add(&mut self.cells, tile, most_rows)?;
        }
        self.fit().map(|()| Appetite::More)
    }

    fn fork(&self, _: usize) -> Result<Option<Self>> {
        let cells = self.export.folder.empty_like(&self.cells)?;
        Ok(Some(Self { export: self.export.clone(), cells, grant: None }))
    }

    fn absorb(&mut self, fork: Self) -> Result<()> {
        self.cells.absorb(fork.cells)?;
        self.fit()
    }

    fn heap_bytes(&self) -> usize {
        self.cells.heap_bytes()
    }
}

pub struct RowsFold {
    pub plan: Arc<Plan>,
    pub first: FirstRows,
    /// A fork has none.
    pub grant: Option<Grant>,
    pub memory: Arc<Memory>,
}

impl RowsFold {
    /// If it fails with `TooLarge`, the gateway has the rows streamed instead.
    fn keep(&mut self, Selected { columns, rows }: Selected) -> Result<()> {
        self.memory.check_gathered(columns.iter().map(|column| widest_bytes(column)).sum())?;
        self.first.add(columns, rows)?;
        self.grant.as_ref().map_or(Ok(()), |grant| grant.resize_for_rows(&self.first))
    }
}

impl Fold for RowsFold {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        if self.plan.selection.makes_pairs() {
            self.plan.selection.clone().for_each_pair(tile, most_rows, |pairs| self.keep(pairs))?;
        } else if let slice = self.first.candidates(tile, most_rows.min(ROWS_AT_ONCE))?
            && slice.rows() > 0
        {
            self.keep(self.plan.selection.of_slice(&slice)?)?;
        }
        Ok(if self.first.is_full() { Appetite::Enough } else { Appetite::More })
    }

    fn fork(&self, _: usize) -> Result<Option<Self>> {
        Ok(self.first.fork().map(|first| Self {
            plan: self.plan.clone(),
            first,
            grant: None,
            memory: self.memory.clone(),
        }))
    }

    fn absorb(&mut self, fork: Self) -> Result<()> {
        let best = fork.first.best()?;
        self.keep(Selected { columns: best.columns().to_vec(), rows: best.num_rows() })
    }

    fn heap_bytes(&self) -> usize {
        self.first.heap_bytes()
    }
}
