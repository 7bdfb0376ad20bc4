//! The way of a fragment whose rows are streamed.
//!
//! Each partition is a [`Source`], which pulls pages from a cursor on one replica, one page ahead of
//! its reader. So a slow client slows the workers, and the gateway holds a few pages of each partition.
//!
//! - Rows in no order are passed on as they come.
//! - Rows in an order, and the first rows of each key, are merged from the sorted sources.
//! - Window functions run on each worker for the keys that only its partition has. A second source
//!   sends the rows of its strays, and the gateway merges those and runs the same functions on them.
//!
//! Sources fetch large rows in turns and set them aside, so a query has only one at a time in hand.
//!
//! The terms are fixed before the first row: the snapshot, the partitions that are left out, and the
//! version of each list of strays.

mod long_texts;
mod merge;
mod prefetch;
mod reservation;
mod source;

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use tallyfold_model::{Code, Result};
use tallyfold_sql::{
    Fragment, RankFunction, RowStream, Shape, Top, may_match_several, rows_within,
};

pub use self::{long_texts::LongTexts, reservation::PageReservation};
use self::{
    merge::{merged, ranked_rows},
    prefetch::prefetched,
    source::{Received, Source, Terms},
};
use super::{Shared, joins::windows_of_strays, run::Run, scope::Scope};
use crate::{
    error::OrModelError,
    memory::Grant,
    messages::{Piece, Privacy, RowWatermark, Share, Task},
    plan::Plan,
    sort::Page,
    stream::{Pages, Rows, StreamPlan},
    tree::{Tree, is_out_of_reach},
    tuning::stream::{PAGE_BYTES, RANGES_AT_ONCE, SCARCE_PAGES_BYTES},
};

/// The fragment's rows. It returns once each partition has sent its first page or is left out.
pub async fn open(run: &mut Run<'_>, plan: &Arc<Plan>, stream: &Arc<StreamPlan>) -> Result<Rows> {
    open_for(run, plan, stream, usize::MAX).await
}

/// The rows of a plain `LIMIT` that were too large to be gathered, in their order.
pub async fn open_first_rows(run: &mut Run<'_>, gathered: &Plan) -> Result<Rows> {
    let Fragment { table, filter, shape, .. } = gathered.fragment.clone();
    let Shape::Rows { columns, order, limit } = shape else { unreachable!("it is of plain rows") };
    if may_match_several(&gathered.fragment) {
        drop(Box::pin(run.fragment(&Fragment::count(table, filter.clone()))).await?);
    }
    let without_rank = Vec::from_iter(0..columns.len());
    let top = Top { keys: 0, limit, ranking: RankFunction::RowNumber };
    let top = (!order.is_empty()).then_some(top);
    let stream = RowStream { columns, passes: vec![], partition_columns: vec![], order, top };
    let fragment = Fragment::new(table, filter, Shape::Stream(stream.into()));
    let plan = Arc::new(Plan::compile(&run.gateway.planner, gathered.table.clone(), fragment)?);
    let rows = open_for(run, &plan, plan.stream().expect("it is a stream"), limit).await?;
    Ok(rows_within(rows, 0..limit).map(move |rows| rows?.project(&without_rank).or_model()).boxed())
}

async fn open_for(
    run: &mut Run<'_>,
    plan: &Arc<Plan>,
    stream: &Arc<StreamPlan>,
    most_rows: usize,
) -> Result<Rows> {
    let sources = loop {
        let scope = Scope::of(run, plan)?;
        match open_sources(run, plan, stream, &scope, most_rows).await {
            Ok(Some(sources)) => break sources,
            Err(error) if error.code != Code::Conflict || scope.directories.is_empty() => {
                return Err(error);
            }
            // Some partition's values could not be counted, or a directory has been given up.
            _ => {}
        }
    };
    run.counted.extend(sources.iter().map(Source::partition));
    Ok(combined(run, plan, stream, sources))
}

/// `None` if it must be tried again on other terms.
async fn open_sources(
    run: &mut Run<'_>,
    plan: &Arc<Plan>,
    stream: &Arc<StreamPlan>,
    scope: &Scope,
    most_rows: usize,
) -> Result<Option<Vec<Source>>> {
    let gateway = run.gateway;
    let unreached = scope.refresh_directory(gateway, |_, _| true, &run.stats).await?;
    if !unreached.is_empty() {
        return run.react(unreached).await.map(|()| None);
    }
    let privacy = scope.privacy();
    let pieces = scope.pieces(&BTreeMap::new());
    let shares = Vec::from_iter(pieces.iter().flat_map(|piece| {
        shares_of(piece, &privacy, stream).iter().map(move |&share| (piece, share))
    }));
    let (page_bytes, grant) = page_budget(&gateway.tree, shares.len());
    let terms = Arc::new(Terms {
        gateway: gateway.clone(),
        plan: plan.clone(),
        stream: stream.clone(),
        task: Task {
            origin: gateway.origin,
            serial: run.stats.query().serial,
            may_cache: run.may_cache,
            table: plan.table.id,
            watermark: RowWatermark::of(&plan.table),
            erased: run.check_readable(plan)?,
            fragment: run.overlay.wording(plan.encoded.clone()),
            privacy,
            extensions: Vec::new(),
        },
        snapshot: run.snapshot,
        saved_after: run.overlay.saved_after,
        most_rows,
        page_bytes,
        _grant: grant,
        _directories: gateway.directories.pin(&scope.directories),
        on_unreachable: run.on_unreachable,
        deadline: run.deadline,
        stats: run.stats.clone(),
    });
    run.check_readable(plan)?;
    let sources = shares.into_iter().map(|(piece, share)| Source::new(&terms, piece, share));
    let mut sources = sources.collect::<Result<Vec<_>>>()?;
    loop {
        let outcomes = join_all(sources.iter_mut().map(Source::fetch_first_page)).await;
        let mut unreached = Vec::new();
        for (source, outcome) in sources.iter().zip(outcomes) {
            match outcome.inspect_err(|error| scope.heed(gateway, plan, error)) {
                Err(error) if is_out_of_reach(&error) => {
                    unreached.push((source.partition(), error))
                }
                outcome => outcome?,
            }
        }
        if unreached.is_empty() {
            return Ok(Some(sources));
        }
        run.react(unreached).await?;
        sources.retain(|source| !run.left_out.contains(&source.partition()));
    }
}

/// The size of each source's pages, and the memory for two of each: one in hand, and one ahead.
fn page_budget(tree: &Tree, sources: usize) -> (usize, Grant) {
    let grant = tree.memory.grant();
    let mut all_bytes = tree.config.slice_bytes.min(sources * PAGE_BYTES);
    if !grant.resize_modestly(2 * all_bytes) {
        all_bytes = SCARCE_PAGES_BYTES;
        grant.resize_modestly(2 * all_bytes);
    }
    (all_bytes / sources.max(1), grant)
}

/// The shares of a partition that may have rows.
fn shares_of(piece: &Piece, privacy: &Privacy, stream: &StreamPlan) -> &'static [Share] {
    if !stream.has_windows() || *privacy == Privacy::Alone {
        &[Share::Private]
    } else if piece.listings.is_empty() {
        &[Share::Strays]
    } else if piece.listings.iter().any(|listing| listing.strays == 0) {
        &[Share::Private]
    } else {
        &[Share::Private, Share::Strays]
    }
}

fn combined(run: &Run, plan: &Arc<Plan>, stream: &Arc<StreamPlan>, sources: Vec<Source>) -> Rows {
    let tree = &run.gateway.tree;
    let deadline = run.deadline;
    let host = &tree.host;
    let (strays, private): (Vec<_>, Vec<_>) =
        sources.into_iter().partition(|source| source.share() == Share::Strays);
    let of_strays = (!strays.is_empty()).then(|| {
        let strays = strays.into_iter().map(Source::into_pages).collect();
        prefetched(host, deadline, windows_of(run.gateway.clone(), plan.clone(), stream, strays))
    });
    let format = stream.output().clone();
    // The rows of a single source need no merge.
    if stream.is_ordered && (private.len() != 1 || of_strays.is_some()) {
        let sorted = private.into_iter().map(Source::into_pages).chain(of_strays).collect();
        let pages = prefetched(host, deadline, merged(host, sorted));
        let pages = run.page_reservation.admit(pages, &plan.output, Page::size_bytes);
        return ranked_rows(
            host,
            pages.map_ok(Received::SetAside).boxed(),
            format,
            plan.output.clone(),
        );
    }
    let of_strays = of_strays.map(|pages| pages.map_ok(Received::SetAside).boxed());
    let ranges_at_once = RANGES_AT_ONCE.div_ceil(private.len().max(1));
    let arrivals = private.into_iter().map(|source| source.into_arrivals(ranges_at_once));
    let pages = stream::select_all(arrivals.chain(of_strays));
    let pages = run.page_reservation.admit(pages.boxed(), &plan.output, Received::size_bytes);
    ranked_rows(host, pages, format, plan.output.clone())
}

/// The output of the window passes for the strays of all partitions.
fn windows_of(
    gateway: Arc<Shared>,
    plan: Arc<Plan>,
    stream: &StreamPlan,
    strays: Vec<Pages>,
) -> Pages {
    let input = stream.input().clone();
    let output = async move {
        let host = &gateway.tree.host;
        let pages = merged(host, strays).map_ok(Received::SetAside).boxed();
        let sorted = ranked_rows(host, pages, input.clone(), input.schema.clone());
        windows_of_strays(&gateway, &plan, sorted).await.map(|rows| rows.into_pages(host))
    };
    stream::once(output).try_flatten().boxed()
}
