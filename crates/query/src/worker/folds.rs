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
    spilled::GroupMemory,
};
use crate::{
    fold::{Cells, FirstRows, Selected, Tail},
    memory::{Grant, Memory},
    plan::Plan,
    tuning::worker::ROWS_AT_ONCE,
};

pub struct GroupsFold {
    pub export: Arc<Export>,
    pub cells: Cells,
    /// A fork has none, unless it spills.
    pub group_memory: Option<Arc<GroupMemory>>,
    /// If so, it gives up as soon as its groups are too many to be sent.
    pub sends_every_group: bool,
}

impl GroupsFold {
    fn fit(&mut self) -> Result<()> {
        if self.group_memory.is_some() && self.sends_every_group {
            self.export.check_groups(self.cells.keys().len())?;
        }
        self.export.review(&mut self.cells)?;
        self.group_memory
            .as_ref()
            .map_or(Ok(()), |group_memory| group_memory.fit(&mut self.cells, &self.export.folder))
    }
}

impl Fold for GroupsFold {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        self.export.folder.add(&mut self.cells, tile, most_rows)?;
        self.fit().map(|()| Appetite::More)
    }

    fn fork(&self, full_bytes: usize) -> Result<Option<Self>> {
        let group_memory = match self.group_memory.as_deref() {
            Some(GroupMemory::InMemory { .. }) => None,
            Some(on_disk) if let Some(own) = on_disk.for_fork(full_bytes) => Some(Arc::new(own)),
            _ => return Ok(None),
        };
        let mut cells = self.export.folder.empty()?;
        cells.limit_tail(self.cells.tail().map_or(0, Tail::most_rows))?;
        Ok(Some(Self { export: self.export.clone(), cells, group_memory, ..*self }))
    }

    fn spills(&self) -> bool {
        self.group_memory.as_ref().is_some_and(|it| it.has_spilled())
    }

    fn close(&mut self) -> Result<()> {
        match &self.group_memory {
            Some(group_memory) if group_memory.has_spilled() => {
                group_memory.spill(&mut self.cells, &self.export.folder)
            }
            _ => Ok(()),
        }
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
        let slice = self.first.candidates(tile, most_rows.min(ROWS_AT_ONCE))?;
        if slice.rows() > 0 {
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
