//! Runs the windows of strays, and the joins that follow them.
//!
//! The gateway has the sides that it broadcasts. Of one that stays on the workers it fetches the strays' keys, as
//! a worker does its own. That share is the query's alone, since a worker on this node may hold another.

use std::sync::Arc;

use futures::TryStreamExt;
use roaring::RoaringBitmap;
use tallyfold_model::{Error, Layout, Result};
use tallyfold_net::Net;
use tallyfold_sql::{Planner, Shape, SideUse, sides_of};

use crate::{
    fingerprint,
    fold::identifying_column,
    gateway::Shared,
    plan::Plan,
    sort::{SortedRows, Sorter},
    stream::Rows,
    tree::{
        Tree,
        side_share::{Fetch, Fetcher, covering},
    },
    windows::Windows,
};

/// The output of a stream's windows. `sorted` has the rows of its strays, in the order of the input.
pub async fn windows_of_strays(
    gateway: &Shared,
    plan: &Plan,
    mut sorted: Rows,
) -> Result<SortedRows> {
    let (Shape::Stream(stream), Some(compiled)) = (&plan.fragment.shape, plan.stream()) else {
        return Err(Error::met_a_bug());
    };
    let tree = &gateway.tree;
    let mut sides = sides_of(&plan.fragment);
    sides.retain(|used| used.follows_window);
    if !sides.iter().any(|used| used.version.is_stored) {
        return compiled.windows.stream(tree, sorted).await;
    }

    // For each use of a side, the column that has its keys and their fingerprints, unless it may want any.
    let key_column = |used: &SideUse| {
        let key = used.first_argument.as_ref()?;
        identifying_column(key, &plan.table.spec)?;
        Some((stream.columns.iter().position(|column| column == key)?, RoaringBitmap::new()))
    };
    let mut wanted = Vec::from_iter(sides.iter().map(key_column));
    let mut sorter = Sorter::new(tree, compiled.input().clone())?;
    while let Some(rows) = sorted.try_next().await? {
        let note = move || {
            for (column, keys) in wanted.iter_mut().flatten() {
                keys.extend(fingerprint::of_column(rows.column(*column)));
            }
            sorter.add(&rows).map(|()| (sorter, wanted))
        };
        (sorter, wanted) = tree.host.compute(note).await?;
    }

    let (planner, mut held) = (gateway.planner.with_own_sides(), Vec::new());
    for used in &sides {
        if planner.sides().get(used.version).is_some() {
            continue;
        }
        let side = if used.version.is_stored {
            let alike =
                sides.iter().zip(&wanted).filter(|(other, _)| other.version == used.version);
            let keys = alike.map(|(_, wanted)| wanted.as_ref().map(|(_, keys)| keys));
            let keys = keys
                .collect::<Option<Vec<_>>>()
                .map(|all| all.into_iter().flatten().collect::<RoaringBitmap>());
            let fetch = Fetch::begin(gateway, gateway.origin, used.version).await?;
            let share = fetch
                .share(used, keys.as_ref().map(|keys| fingerprint::encode(keys.iter())))
                .await?;
            let share = tree.host.compute(move || share.finish()).await?;
            match keys {
                Some(keys) => covering(share, keys),
                None => share,
            }
        } else {
            let side = gateway.planner.sides().get(used.version);
            side.as_deref().cloned().ok_or_else(|| {
                Error::unavailable("the gateway no longer has that side of a join")
            })?
        };
        let grant = tree.memory.grant();
        grant.resize(side.heap_bytes())?;
        held.push((planner.sides().insert(side, &tree.memory.sides)?, grant));
    }
    let windows = Windows::compile(&planner, &plan.table.spec.arrow_schema(), stream)?;
    windows.run(tree, sorter.finish(|| ()).await?, Arc::new(|| ())).await
}

impl Fetcher for Shared {
    fn net(&self) -> &Net {
        &self.net
    }

    fn tree(&self) -> &Tree {
        &self.tree
    }

    fn planner(&self) -> &Planner {
        &self.planner
    }

    fn layout(&self) -> Arc<Layout> {
        self.ledger.layout()
    }
}
