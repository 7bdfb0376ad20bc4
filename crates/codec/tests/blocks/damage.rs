//! Damage is found, costs no more than it must, and never makes a reader panic.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use arrow::{
    array::{Int64Array, RecordBatch, TimestampMicrosecondArray},
    compute::{cast, kernels::numeric::mul},
    datatypes::DataType,
};
use bytes::Bytes;
use crc32c::crc32c;
use tallyfold_codec::{BlockReader, LARGEST_COLUMN_BYTES, Storage, Tile, Total};
use tallyfold_model::Error;
use tallyfold_mutate::for_cases;

use crate::{
    extremes,
    readings::*,
    scans::{is_short, is_within, read},
};

#[test]
fn a_flaw_costs_the_batches_of_its_tile_or_block_and_in_totals_nothing() {
    let batches = Shape { meters_each: 12, batches_each: 80, ..Shape::STEADY }.batches(0);
    let block = write(&batches, 500).unwrap();
    let sums = |block: &Arc<BlockReader>| {
        let tiles = Tile::all_of(block, None, &[]).unwrap().into_iter();
        let slices = tiles.map(|mut tile| tile.next_slice(usize::MAX).unwrap());
        Vec::from_iter(slices.map(|slice| slice.totals(WH, Total::Squares).unwrap()))
    };
    let sound_sums = sums(&open(&block, &batches[0]));
    let mut costs = Vec::new();
    for at in (0..block.body.len()).step_by(5) {
        let mut body = block.body.to_vec();
        body[at] ^= 1;
        let reader = BlockReader::new(
            &block.head,
            Arc::new(Bytes::from(body)),
            batches[0].schema_ref(),
            &[],
        );
        let reader = reader.unwrap();
        let damage = reader.check();
        assert!(damage.is_any);
        let is_left = Vec::from_iter((0..80).map(|batch| !damage.lost_batches.contains(&batch)));
        read(Tile::all_of(&reader, Some(&is_left), &[]).unwrap(), usize::MAX).unwrap();
        assert!(!damage.lost_batches.is_empty() || sums(&reader) == sound_sums);
        costs.push(damage.lost_batches.len().div_ceil(10) * 10);
    }
    costs.sort_unstable();
    costs.dedup();
    assert!(matches!(costs[..], [0, 40, 80] | [0, 40, 50, 80]), "{costs:?}");
}

/// A body that notes which parts are read, and gives other bytes for one of them.
struct Forged {
    body: Bytes,
    parts: Mutex<Vec<Range<usize>>>,
    forgery: Option<(Range<usize>, Bytes)>,
}

impl Storage for Forged {
    fn read(&self, range: Range<usize>) -> Option<Bytes> {
        self.parts.lock().unwrap().push(range.clone());
        let forgery = self.forgery.as_ref().filter(|(part, _)| *part == range);
        forgery.map(|(_, bytes)| bytes.clone()).or_else(|| self.body.read(range))
    }

    fn report_damage(&self, _: bool) -> Error {
        Error::corrupt("damaged")
    }
}

/// Appends the four bytes that give some bytes this checksum.
fn with_checksum(mut bytes: Vec<u8>, checksum: u32) -> Bytes {
    const POLYNOMIAL: u32 = 0x82f6_3b78;
    let undo_bit =
        |state: u32, _| if state >> 31 == 1 { (state ^ POLYNOMIAL) << 1 | 1 } else { state << 1 };
    bytes.extend(((0..32).fold(!checksum, undo_bit) ^ !crc32c(&bytes)).to_le_bytes());
    assert_eq!(crc32c(&bytes), checksum);
    bytes.into()
}

/// Batches whose rows follow their own times, but for a wrong clock, and whose energy counts in steps
/// and has a burst.
fn topic(shape: Shape) -> Vec<RecordBatch> {
    let retime = |(turn, rows): (i64, RecordBatch)| {
        let times = (0..rows.num_rows() as i64)
            .map(|row| if row == 9 { 0 } else { turn * HOUR / 50 + row / 2 });
        let times = TimestampMicrosecondArray::from_iter_values(times);
        let mut columns = rows.columns().to_vec();
        columns[TIME] = cast(&times, columns[TIME].data_type()).unwrap();
        let steps = cast(&columns[WH], &DataType::Int64).unwrap();
        columns[WH] = cast(
            &mul(&steps, &Int64Array::new_scalar(if turn == 3 { 160 } else { 10 })).unwrap(),
            columns[WH].data_type(),
        )
        .unwrap();
        RecordBatch::try_new(rows.schema(), columns).unwrap()
    };
    (1..)
        .zip(Shape { order: Order::Shuffled, meters_each: 40, ..shape }.batches(0))
        .map(retime)
        .collect()
}

#[test]
fn no_change_to_a_head_or_to_a_part_with_a_true_checksum_makes_a_reader_panic() {
    let small = Shape { meters_each: 12, batches_each: 40, null_share: 0.1, ..Shape::STEADY };
    let shapes = [
        small,
        Shape { order: Order::Shuffled, missing_share: 0.6, ..small },
        Shape { order: Order::Drawn, meters_each: 450, batches_each: 10, ..small },
    ];
    let long = Shape { meters_each: 900, batches_each: 6, ..Shape::STEADY };
    let skewed = [long, Shape { null_share: 0.05, ..long }].map(|it| extremes::batches(it, 0));
    let all = shapes.map(|shape| shape.batches(0)).into_iter().chain(skewed).chain([topic(small)]);
    let blocks = Vec::from_iter(all.map(|batches| {
        let block = write(&batches, 1 << 19).unwrap();
        let noting =
            Arc::new(Forged { body: block.body.clone(), parts: Mutex::default(), forgery: None });
        BlockReader::untyped(&block.head, noting.clone()).unwrap().check();
        let parts = noting.parts.lock().unwrap().clone();
        (batches, block, parts)
    }));
    for_cases(7000, 2 * LARGEST_COLUMN_BYTES, |mut mutator| {
        let (batches, block, parts) = mutator.pick(&blocks);
        let mut head = block.head.clone();
        let mut forgery = None;
        if mutator.below(4) == 0 {
            head = mutator.bytes(&head);
        } else {
            let part = mutator.pick(parts).clone();
            let sound = &block.body[part.clone()];
            let mut changed = mutator.bytes(sound);
            changed.truncate(changed.len().saturating_sub(4));
            forgery = Some((part, with_checksum(changed, crc32c(sound))));
        }
        let body = Arc::new(Forged { body: block.body.clone(), parts: Mutex::default(), forgery });
        let conditions = [is_short(TARIFF, None), is_within(WH, 0..=999), is_within(12, 2..=30)];
        if let Ok(typed) = BlockReader::new(&head, body.clone(), batches[0].schema_ref(), &[STATE])
        {
            let tiles = Tile::all_of(&typed, None, &conditions[mutator.below(4)..]);
            tiles.and_then(|tiles| read(tiles, 999)).ok();
        }
        if let Ok(untyped) = BlockReader::untyped(&head, body) {
            let mut space = capacity_for(&batches[2..4]);
            untyped.check();
            untyped.restore(&[(2, 0), (3, 1)], &mut space).and_then(|()| space.copy(1)).ok();
        }
    });
}
