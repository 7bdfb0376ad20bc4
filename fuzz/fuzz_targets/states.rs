//! Partial states: whatever decodes is finished, merged and written again.
//!
//! The first three bytes choose the statistic, the type of its input and the number of groups.

#![no_main]

use tallyfold_codec::{Reader, Writer};
use tallyfold_fuzz::{LIMIT_BYTES, rows, sow, table};
use tallyfold_summary::{Fraction, States, Statistic};

fn statistics() -> [Statistic; 12] {
    use Statistic::*;
    let half = Fraction::new(0.5).unwrap();
    [
        Count,
        Sum,
        Avg,
        StddevSamp,
        Min,
        Max,
        CountDistinct,
        PercentileDisc(half),
        PercentileCont(half),
        ApproxCountDistinct,
        ApproxQuantile(half),
        ApproxTopK(3),
    ]
}

fn valid_inputs() -> Vec<Vec<u8>> {
    let mut inputs = Vec::new();
    for rows in [9, 9000].map(rows) {
        let groups: Vec<_> = (0..rows.num_rows()).map(|row| usize::from(row % 9 == 2)).collect();
        for (which, statistic) in (0..).zip(statistics()) {
            for (at, column) in (0..).zip(rows.columns()) {
                let Ok(mut states) = States::new(statistic.kind(), column.data_type()) else {
                    continue;
                };
                states.resize(2);
                states.add(&groups, column).unwrap();
                let mut writer = Writer::new();
                writer.raw(&[which, at, 2]);
                states.encode(&[0, 1], &mut writer);
                inputs.push(writer.into_bytes());
            }
        }
    }
    inputs
}

fn decode_and_use(bytes: &[u8]) -> Option<()> {
    let (choices, bytes) = bytes.split_first_chunk()?;
    let [which, column, groups] = choices.map(usize::from);
    let statistic = statistics().into_iter().nth(which)?;
    let input = table().columns.get(column)?.column_type.arrow();
    let mut reader = Reader::with_limit(bytes, LIMIT_BYTES / 4);
    let mut states = States::decode(statistic.kind(), &input, groups, &mut reader).ok()?;
    let groups: Vec<_> = (0..groups).collect();
    let crosswise: Vec<_> = groups.iter().copied().zip(groups.iter().copied().rev()).collect();
    for _ in 0..2 {
        states.finish(&statistic, &groups).ok();
        states.merge(&states.clone(), &crosswise).unwrap();
    }
    states.encode(&groups, &mut Writer::new());
    Some(())
}

libfuzzer_sys::fuzz_target!(init: sow("states", valid_inputs()), |bytes: &[u8]| {
    decode_and_use(bytes);
});
