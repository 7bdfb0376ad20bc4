//! What a reading costs in a copy and in a block, for the batches of real metering systems.
//!
//!     cargo run --release --workspace --example shapes -- [PART OF A NAME] [FILE]
//!
//! FILE has real readings, as lines of `meter_id,kwh` in which each meter's follow each other.

#[path = "../tests/series/shapes.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod shapes;

use std::{sync::Arc, time::Instant};

use arrow::array::RecordBatch;
use tallyfold_codec::{BatchRows, Block, BlockReader, digest};

use self::shapes::{End, Extra, Order, Place, Shape, TIME, copy_of, in_turn, labels_in, space_for};

const BLOCK_ROWS: usize = 1 << 20;

fn main() {
    let wanted = std::env::args().nth(1).unwrap_or_default();
    let homes = std::env::args().nth(2).map(|path| read_homes(&path)).unwrap_or_default();
    let plain = Shape { rounds: 192, homes: &homes, ..Shape::PLAIN };
    let topic = Shape { producers: 1, meters: 100_000, rounds: 15, ..plain };
    let shapes = [
        ("plain", plain),
        ("200 meters", Shape { producers: 30, meters: 200, ..plain }),
        ("50 meters", Shape { producers: 120, meters: 50, ..plain }),
        (
            "50 meters by 16",
            Shape { producers: 120, meters: 50, order: Order::Concentrated(16), ..plain },
        ),
        (
            "50 meters by 96",
            Shape {
                producers: 50,
                meters: 50,
                rounds: 576,
                order: Order::Concentrated(96),
                ..plain
            },
        ),
        ("shuffled", Shape { order: Order::Shuffled, ..plain }),
        ("jittered", Shape { clock_micros: 1_000_000, ..plain }),
        ("six decimals", Shape { scale: 1000, ..plain }),
        ("oddities", Shape { oddities: 0.002, ..plain }),
        ("wide", Shape { is_wide: true, ..plain }),
        ("status", Shape { extra: Some(Extra::Status), ..plain }),
        ("flag", Shape { extra: Some(Extra::Flag), ..plain }),
        ("export", Shape { extra: Some(Extra::Export), ..plain }),
        ("float", Shape { extra: Some(Extra::Float), ..plain }),
        ("2% last", Shape { corrections: (0.02, Place::Last), ..plain }),
        ("2% first", Shape { corrections: (0.02, Place::First), ..plain }),
        ("2% beside", Shape { corrections: (0.02, Place::Beside), ..plain }),
        ("10% last", Shape { corrections: (0.1, Place::Last), ..plain }),
        ("wide, 2%", Shape { is_wide: true, corrections: (0.02, Place::Last), ..plain }),
        (
            "topic, 2%",
            Shape {
                order: Order::Random,
                clock_micros: 1000,
                corrections: (0.02, Place::Last),
                ..topic
            },
        ),
        ("topic", Shape { order: Order::Phased, clock_micros: 1000, ..topic }),
        ("topic, aligned", Shape { order: Order::Phased, ..topic }),
        ("topic, random", Shape { order: Order::Random, clock_micros: 1000, ..topic }),
    ];
    println!(
        "{:16} labels  B: whole delta early  block  memory  ns: encode decode  block  proof",
        ""
    );
    for (name, shape) in shapes.iter().filter(|(name, _)| name.contains(&wanted)) {
        let producers = shape.batches();
        print!("{name:16}");
        measure(&in_turn(&producers), &producers.concat());
    }
}

fn read_homes(path: &str) -> Vec<Vec<i64>> {
    let text = std::fs::read_to_string(path).expect("the file can be read");
    let lines = Vec::from_iter(text.lines().filter_map(|line| {
        let (meter, kwh) = line.split_once(',')?;
        Some((meter, (kwh.parse::<f64>().ok()? * 1e3).round() as i64))
    }));
    lines.chunk_by(|a, b| a.0 == b.0).map(|own| own.iter().map(|it| it.1).collect()).collect()
}

/// Deltas are counted after the first third of the batches. `early` is the first third.
fn measure(batches: &[RecordBatch], by_producer: &[RecordBatch]) {
    let rows_in =
        |batches: &[RecordBatch]| batches.iter().map(RecordBatch::num_rows).sum::<usize>() as f64;
    let (rows, third) = (rows_in(batches), batches.len() / 3);
    let labels = labels_in(&batches[..third], Some(TIME)).expect("there are series");
    let [mut sender, mut receiver] = [(); 2].map(|()| End::new(labels, batches[0].schema_ref()));
    let copies = Vec::from_iter(batches.iter().map(copy_of));
    let began = Instant::now();
    let messages = Vec::from_iter(copies.iter().map(|copy| sender.send(copy)));
    let encoded = began.elapsed();
    messages.iter().for_each(|message| drop(receiver.receive(message).expect("it decodes")));
    let decoded = began.elapsed() - encoded;
    let bytes_in =
        |messages: &[shapes::Message]| messages.iter().map(|it| it.bytes()).sum::<usize>() as f64;
    let memory = receiver.dictionary.heap_bytes() + receiver.stream.heap_bytes();

    let mut filled = 0;
    let fits = |rows: &&RecordBatch| (filled += rows.num_rows(), filled <= BLOCK_ROWS).1;
    let stored = &by_producer[..by_producer.iter().take_while(fits).count()];
    let stored_copies = Vec::from_iter(stored.iter().map(copy_of));
    let mut all = space_for(stored);
    let began = Instant::now();
    (0..)
        .zip(&stored_copies)
        .for_each(|(at, copy)| all.fill_from_copy(at, copy).expect("it is sound"));
    let block = Block::write(&all, BLOCK_ROWS / 2).expect("it can be written");
    let written = began.elapsed();
    let reader =
        BlockReader::untyped(&block.head, Arc::new(block.body.clone())).expect("it is sound");
    let mut back = space_for(stored);
    assert_eq!(reader.read_back(&mut back), Ok(true));
    let digest_at =
        |at| BatchRows::Among(&back, at).digest(stored[0].schema_ref(), usize::MAX).ok();
    let digests = Vec::from_iter((0..stored.len()).map(digest_at));
    let proven = began.elapsed() - written;
    assert!(digests.into_iter().eq(stored.iter().map(|rows| Some(digest(rows)))));
    println!(
        " {:6b} {:9.2} {:5.3} {:5.2} {:6.2} {:7.0} {:11.1} {:6.1} {:6.1} {:6.1}",
        labels.0,
        copies.iter().map(Vec::len).sum::<usize>() as f64 / rows,
        bytes_in(&messages[third..]) / rows_in(&batches[third..]),
        bytes_in(&messages[..third]) / rows_in(&batches[..third]),
        (2 * block.head.len() + block.body.len()) as f64 / rows_in(stored),
        memory as f64 / receiver.dictionary.series() as f64,
        encoded.as_nanos() as f64 / rows,
        decoded.as_nanos() as f64 / rows,
        written.as_nanos() as f64 / rows_in(stored),
        proven.as_nanos() as f64 / rows_in(stored),
    );
}
