//! The pages of [stamps](crate::rules::Stamp) in the index.
//!
//! A replica keeps those of the newest snapshots. No rule reads them, so each decides for itself.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Result, Snapshot, Span};

use super::{Pair, View, Writes, keys};
use crate::rules::{Stamp, StampPage};

/// Stands for a time that is not known.
const UNKNOWN: i64 = 0;
/// One sweep deletes no more, and the next goes on.
const MOST_PAGES_DELETED: usize = 8192;

impl StampPage {
    /// Its key and its page, unless it is empty.
    pub(super) fn pair(&self) -> Option<Pair> {
        let mut out = Writer::new();
        out.varint(self.after.0);
        out.varint(self.all.len() as u64);
        out.ints(&Vec::from_iter(self.all.iter().map(|it| it.snapshot.0 as i64)));
        out.ints(&Vec::from_iter(self.all.iter().map(|it| it.wall_micros.unwrap_or(UNKNOWN))));
        Some((keys::stamps(self.all.last()?.snapshot), out.into_bytes().into()))
    }

    fn decode(page: &[u8]) -> Result<Self> {
        let mut input = Reader::new(page);
        let (after, count) = (Snapshot(input.varint()?), input.count()?);
        let stamp = |(snapshot, micros): (i64, i64)| Stamp {
            snapshot: Snapshot(snapshot as u64),
            wall_micros: (micros != UNKNOWN).then_some(micros),
        };
        let all = input.ints(count)?.into_iter().zip(input.ints(count)?).map(stamp);
        Ok(Self { after, all: Arc::new(all.collect()) })
    }
}

/// The keys of the pages that end in a span.
fn ending_in(span: Span) -> std::ops::Range<Bytes> {
    let key = |it: Snapshot| keys::stamps(Snapshot(it.0 + 1));
    key(span.after)..key(span.through.max(span.after))
}

impl View {
    /// Given a snapshot that held before a time, the last that is known to have, and the last that may have.
    /// `None` if the changes about then have no stamps.
    pub(super) fn stamped_by(&self, micros: i64, mut held: Snapshot) -> Result<Option<Span>> {
        let newest = self.head.state.newest_stamps();
        let older = Span { after: held, through: newest.after };
        let pages = (!older.is_empty()).then(|| self.index.range(ending_in(older)));
        let pages = pages.into_iter().flatten().map(|pair| StampPage::decode(&pair?.1));
        let (mut last, mut has_gap) = (held, false);
        'pages: for page in pages.chain([Ok(newest)]) {
            let page = page?;
            has_gap |= last < page.after;
            for &Stamp { snapshot, wall_micros } in page.all.iter() {
                match wall_micros {
                    _ if snapshot <= last => {}
                    Some(time) if micros < time => break 'pages,
                    Some(_) => (held, last, has_gap) = (snapshot, snapshot, false),
                    None => last = snapshot,
                }
            }
        }
        Ok((!has_gap).then_some(Span { after: held, through: last }))
    }

    /// Deletes some of the pages from before the newest `kept` snapshots.
    pub(crate) fn thin_stamps(&self, kept: u64) -> Result<()> {
        let old = Span::through(Snapshot(self.head.snapshot().0.saturating_sub(kept)));
        if old.is_empty() {
            return Ok(());
        }
        let pages = self.index.range(ending_in(old)).take(MOST_PAGES_DELETED);
        let writes: Writes = pages.map(|pair| Ok((pair?.0, None))).collect::<Result<_>>()?;
        if writes.is_empty() { Ok(()) } else { self.index.write(writes) }
    }
}
