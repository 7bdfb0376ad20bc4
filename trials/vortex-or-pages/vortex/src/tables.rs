//! Vortex with no layout of ours: a column for each of the table's, and its own filters.
//! It is given rows that are already sorted by tariff, meter and time, which suits it best.

use std::collections::HashMap;

use common::meters::{Q5_ABOVE, Q5_TARIFF, Series, WANTED, add, histograms, true_q5};
use common::web_log::{Log, ROWS, START_MICROS, answer, truth};
use common::{Format, scan, show, timed};
use vortex::array::arrays::dict::DictArraySlotsExt;
use vortex::array::arrays::{Dict, PrimitiveArray, StructArray, VarBinViewArray};
use vortex::array::{ArrayRef, IntoArray, VortexSessionExecute};
use vortex::buffer::Buffer;
use vortex::dtype::{NativePType, PType};
use vortex::expr::{and, col, eq, gt, lit};

use crate::Vortex;

const FORM: &str = "vortex, plain table";

fn numbers<T: NativePType>(values: impl Iterator<Item = T>) -> ArrayRef {
    Buffer::from_iter(values).into_array()
}

/// Districts and tariffs are given to it as numbers.
pub fn meters(vortex: &Vortex, data: &[Series]) {
    let mut sorted: Vec<_> = data.iter().collect();
    sorted.sort_by_key(|series| (series.tariff, series.id));
    let cells = || sorted.iter().flat_map(|&it| it.present().map(move |(at, wh)| (it, at, wh)));
    let micros = |series: &Series, at| {
        START_MICROS + (at * 20 + i64::from(series.feeder) * 20 / 250) * 1_000_000
    };
    let table = StructArray::from_fields(&[
        ("meter_id", numbers(cells().map(|it| i64::from(it.0.id)))),
        ("district", numbers(cells().map(|it| it.0.district))),
        ("feeder", numbers(cells().map(|it| i32::from(it.0.feeder)))),
        ("tariff", numbers(cells().map(|it| it.0.tariff))),
        ("ts", numbers(cells().map(|it| micros(it.0, it.1 as i64)))),
        ("wh", numbers(cells().map(|it| i64::from(it.2)))),
    ]);
    let table = table.unwrap().into_array();
    let rows = table.len();
    let ((bytes, length), write_ns) = timed(1, || vortex.write_table(&table));
    show(FORM, "meters: B a row", length as f64 / rows as f64);
    show(FORM, "meters: encoding, ns a row", write_ns / rows as f64);

    let file = vortex.open(&bytes);
    scan(FORM, "Q5", rows, &true_q5(data), || {
        let mut groups = histograms(2);
        let filter = and(eq(col("tariff"), lit(Q5_TARIFF)), gt(col("wh"), lit(Q5_ABOVE as i64)));
        vortex.read(&file, &["district", "wh"], 0..rows as u64, Some(filter), |fields| {
            let [districts, whs] = [0, 1].map(|nth| vortex.decode(&fields[nth]));
            for (&district, &wh) in districts.as_slice::<u16>().iter().zip(whs.as_slice::<i64>()) {
                groups[usize::from(district)][wh as usize] += 1;
            }
        });
        groups
    });
    let mut sums = [[0; 2]; 5];
    data.iter().for_each(|it| add(&mut sums[usize::from(it.tariff)], it.count_and_sum()));
    scan(FORM, "sums by tariff, from cells", rows, &sums, || {
        let mut groups = [[0; 2]; 5];
        vortex.read(&file, &["tariff", "wh"], 0..rows as u64, None, |fields| {
            let [tariffs, whs] = [0, 1].map(|nth| vortex.decode(&fields[nth]));
            for (&tariff, &wh) in tariffs.as_slice::<u16>().iter().zip(whs.as_slice::<i64>()) {
                add(&mut groups[usize::from(tariff)], [1, wh as u64]);
            }
        });
        groups
    });

    let (total, ns) = timed(21, || {
        let mut total = [0; 2];
        let filter = eq(col("meter_id"), lit(i64::from(data[WANTED].id)));
        vortex.read(&vortex.open(&bytes), &["wh"], 0..rows as u64, Some(filter), |fields| {
            let whs = vortex.decode(&fields[0]);
            whs.as_slice::<i64>().iter().for_each(|&wh| add(&mut total, [1, wh as u64]));
        });
        total
    });
    assert_eq!(total, data[WANTED].count_and_sum());
    show(FORM, "one meter: opening and reading, µs", ns / 1e3);
}

pub fn web_log(vortex: &Vortex, log: &Log) {
    let texts = |values: &[&str]| VarBinViewArray::from_iter_str(values).into_array();
    let table = StructArray::from_fields(&[
        ("ts", numbers(log.micros.iter().copied())),
        ("service", texts(&log.service)),
        ("host", texts(&log.host)),
        ("endpoint", texts(&log.endpoint)),
        ("status", numbers(log.status.iter().copied())),
        ("user_id", PrimitiveArray::from_option_iter(log.user.iter().copied()).into_array()),
        ("latency", PrimitiveArray::from_option_iter(log.latency.iter().copied()).into_array()),
        ("size", numbers(log.size.iter().copied())),
    ]);
    let table = table.unwrap().into_array();
    let ((bytes, length), write_ns) = timed(1, || vortex.write_table(&table));
    show(FORM, "log: B a row", length as f64 / ROWS as f64);
    show(FORM, "log: encoding, ns a row", write_ns / ROWS as f64);

    // The scan returns the dictionary that the writer chose, so rows are grouped by its codes.
    let file = vortex.open(&bytes);
    let by_service = truth(|at| (log.service[at], [1, log.size[at] as u64]));
    scan(FORM, "sums by service", ROWS, &by_service, || {
        let mut groups = HashMap::<Vec<u8>, [u64; 2]>::new();
        let mut context = vortex.session.create_execution_ctx();
        vortex.read(&file, &["service", "size"], 0..ROWS as u64, None, |fields| {
            let dictionary = fields[0].as_::<Dict>();
            let codes = vortex.decode(dictionary.codes());
            let sizes = vortex.decode(&fields[1]);
            let mut by_code = vec![[0; 2]; dictionary.values().len()];
            let mut count = |code: usize, size: i32| add(&mut by_code[code], [1, size as u64]);
            let sizes = sizes.as_slice::<i32>().iter();
            match codes.ptype() {
                PType::U8 => {
                    sizes.zip(codes.as_slice::<u8>()).for_each(|(&s, &c)| count(c.into(), s))
                }
                _ => sizes.zip(codes.as_slice::<u16>()).for_each(|(&s, &c)| count(c.into(), s)),
            }
            let names: VarBinViewArray = dictionary.values().clone().execute(&mut context).unwrap();
            for (code, more) in by_code.into_iter().enumerate() {
                add(groups.entry(names.bytes_at(code).to_vec()).or_default(), more);
            }
        });
        answer(groups.into_values())
    });
}
