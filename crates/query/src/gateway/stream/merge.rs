//! Merges sorted streams at the gateway, and turns the result back into columns.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_host::Host;
use tallyfold_model::Result;

use super::source::{Arrivals, Received};
use crate::{
    fold::batch_of,
    sort::{Merger, Page, Ranker, RowFormat},
    stream::{Pages, Rows},
    tuning::stream::PAGE_BYTES,
};

/// All the rows of some sorted streams, in order.
pub fn merged(host: &Host, sources: Vec<Pages>) -> Pages {
    let start = (host.clone(), Merger::new(sources.len()), sources);
    let pages = stream::try_unfold(start, async |(host, mut merger, mut sources)| {
        while let Some(source) = merger.wanted() {
            merger.feed(sources[source].try_next().await?);
        }
        if merger.is_finished() {
            return Ok(None);
        }
        let drain = move || {
            let mut page = Page::default();
            merger.drain(&mut page, PAGE_BYTES).map(|()| (page, merger))
        };
        let (page, merger) = host.compute(drain).await?;
        Ok(Some((page, (host, merger, sources))))
    });
    pages.boxed()
}

/// Rows as columns. If only the first of each key are wanted, their rank is the last column.
pub fn ranked_rows(
    host: &Host,
    pages: Arrivals,
    format: Arc<RowFormat>,
    output: SchemaRef,
) -> Rows {
    let host = host.clone();
    let start = (pages, Ranker::new(&format));
    let rows = stream::try_unfold(start, move |(mut pages, mut ranker)| {
        let host = host.clone();
        let format = format.clone();
        let output = output.clone();
        async move {
            if ranker.as_ref().is_some_and(Ranker::is_finished) {
                return Ok(None);
            }
            let Some(page) = pages.try_next().await? else { return Ok(None) };
            let is_brief = ranker.is_none() && matches!(page, Received::Rows(_));
            let decode = move || -> Result<_> {
                let rows = match page {
                    Received::Rows(rows) => rows,
                    Received::SetAside(page) => format.decode(&page)?,
                };
                let Some(active) = &mut ranker else { return Ok((rows, ranker)) };
                let (rows, ranks) = active.keep_first(&rows)?;
                let columns = [rows.columns(), &[Arc::new(ranks)]].concat();
                Ok((batch_of(&output, columns, rows.num_rows())?, ranker))
            };
            let (rows, ranker) = host.compute_unless(is_brief, decode).await?;
            Ok(Some((rows, (pages, ranker))))
        }
    });
    rows.try_filter(|rows| std::future::ready(rows.num_rows() > 0)).boxed()
}
