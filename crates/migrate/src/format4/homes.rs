//! The homes of a table's streams, from before there were pools.

use std::{collections::BTreeMap, sync::Arc};

use serde::Deserialize;
use tallyfold_ledger::rules::{self, Stream};
use tallyfold_model::{Layout, PartitionId};

#[derive(Deserialize)]
pub struct Homes {
    streams: BTreeMap<Stream, Home>,
    _values: BTreeMap<u32, Vec<PartitionId>>,
    _loads: BTreeMap<PartitionId, f64>,
    period: Period,
}

#[derive(Deserialize)]
struct Home {
    lanes: Vec<PartitionId>,
    weight: f64,
    _new_rows: u64,
    batches: u8,
}

#[derive(Deserialize)]
struct Period {
    batches: u64,
    _streams: u64,
    earlier_batches: u64,
}

impl Homes {
    /// Every stream keeps its partitions. The period that was under way begins again.
    pub fn convert(self, layout: &Arc<Layout>) -> rules::Homes {
        let convert = |(stream, Home { lanes, weight, batches, .. })| {
            (stream, rules::Home { lanes, weight, batches, ..Default::default() })
        };
        let batches = self.period.earlier_batches + self.period.batches;
        rules::Homes::of_streams(layout, self.streams.into_iter().map(convert), batches)
    }
}
