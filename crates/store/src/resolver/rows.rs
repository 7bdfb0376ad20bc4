//! A resolver's reads: the blocks of a span one by one, superseded rows included. All that is here blocks.

use std::sync::Arc;

use tallyfold_codec::{Condition, Tile};
use tallyfold_model::{Result, Snapshot, Span, Table, TimeSpan};

use crate::{
    batch::{Batch, BatchRange, Wanted},
    blocks::{OpenBlock, Request},
    key::KeyColumns,
    log::Place,
    segment_handle::Segment,
    selection::{Role, Selection},
    shard::{LocalShard, Selected},
};

/// A keyed shard as it is once the removals through some snapshot are applied.
pub struct Rows<'a> {
    pub shard: &'a Arc<LocalShard>,
    pub table: Arc<Table>,
    pub columns: &'a KeyColumns,
    pub as_of: Snapshot,
    /// If given, the other batches are left out.
    pub range: Option<BatchRange>,
}

/// A file or a copy that a read takes.
pub enum Stop {
    Segment(Arc<Segment>),
    Logged(Batch, Place),
}

impl Stop {
    pub fn span(&self) -> Span {
        match self {
            Self::Segment(segment) => segment.span(),
            Self::Logged(batch, _) => batch.span(),
        }
    }
}

impl Rows<'_> {
    pub fn request(&self, span: Span, times: Option<TimeSpan>) -> Request {
        let watermark = self.shard.folder.shard_state.lock().watermark();
        let times = times.filter(|_| self.columns.time.is_some());
        let selection = Selection {
            as_of: Some(self.as_of),
            times,
            range: self.range,
            ..Selection::everything(span, watermark)
        };
        let schema = self.table.spec.arrow_schema();
        let window = self.columns.time.zip(times);
        let window =
            window.map(|(at, times)| Condition::during(schema.field(at).data_type(), at, times));
        let columns =
            self.columns.all().chain(self.columns.version).chain(self.table.spec.cluster_by);
        Request {
            shard: self.shard.clone(),
            selection,
            columns: columns.collect(),
            conditions: window.into_iter().collect(),
            schema,
            names_batches: true,
        }
    }

    /// Where the batches of a request lie, oldest first.
    pub fn stops(&self, request: &mut Request) -> Result<Vec<Stop>> {
        let selected = self.shard.select(&mut request.selection)?;
        stops_of(request, selected)
    }

    /// Visits the tiles of a span that may have rows of some times, deleted ones among them.
    /// Each comes with the batches of its block.
    pub fn visit(
        &self,
        span: Span,
        times: Option<TimeSpan>,
        mut visit: impl FnMut(Tile, &[(Wanted, Role)]) -> Result<()>,
    ) -> Result<()> {
        let mut request = self.request(span, times);
        for stop in self.stops(&mut request)? {
            each_block(&request, &stop, |block| {
                let batches = block.batches.as_deref().unwrap_or_default();
                tiles_of(&block, &request.conditions)?
                    .into_iter()
                    .try_for_each(|tile| visit(tile, batches))
            })?;
        }
        Ok(())
    }
}

/// Where the batches lie that were selected for a request, oldest first.
pub fn stops_of(request: &Request, selected: Selected) -> Result<Vec<Stop>> {
    let Selected { segments, mut logged, passed_over } = selected;
    for (batch, place) in passed_over {
        logged.extend(request.narrowed(&batch, &place)?.map(|batch| (batch, place)));
    }
    let logged = logged.into_iter().map(|(batch, place)| Stop::Logged(batch, place));
    let mut stops = Vec::from_iter(segments.into_iter().map(Stop::Segment).chain(logged));
    stops.sort_by_key(|stop| stop.span().through);
    Ok(stops)
}

pub fn each_block(
    request: &Request,
    stop: &Stop,
    mut visit: impl FnMut(OpenBlock) -> Result<()>,
) -> Result<()> {
    match stop {
        Stop::Logged(batch, place) => {
            request.open_logged(batch, place)?.into_iter().try_for_each(visit)
        }
        Stop::Segment(segment) => request
            .units_of(segment)?
            .iter()
            .try_for_each(|unit| request.open_unit(unit)?.into_iter().try_for_each(&mut visit)),
    }
}

pub fn tiles_of(block: &OpenBlock, conditions: &[Condition]) -> Result<Vec<Tile>> {
    let is_wanted = Vec::from_iter(block.batches.iter().flatten().map(|it| it.1 != Role::None));
    Tile::all_of(&block.reader, Some(&is_wanted), conditions)
}
