//! Where the energy of a reading comes from: a generator, or a recording of real meters.

use std::collections::BTreeMap;
use std::f64::consts::{E, TAU};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::AsArray;
use arrow::csv::{ReaderBuilder, reader::Format};
use arrow::datatypes::{DataType, Field, Schema};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand_distr::LogNormal;

use super::{DAY_S, HOUR_S};

/// How many of a hundred readings never arrive.
pub const MISSING_PERCENT: u64 = 2;
/// How many of a hundred the generator makes zero.
pub const ZERO_PERCENT: u64 = 3;

const MEDIAN_WH: f32 = 250.0;
const NOISE_SIGMA: f32 = 0.5;

/// Draws that stand for a distribution. Picking one is far cheaper than making a new one.
const DRAWS: usize = 1 << 14;

/// Lognormal readings, with a level for each meter and a daily curve.
#[derive(Debug)]
pub struct Generator {
    levels_wh: Vec<f32>,
    noise: Vec<f32>,
}

impl Generator {
    pub fn new(random: &mut Xoshiro256PlusPlus) -> Self {
        let mut lognormal = |median: f32, sigma| {
            let distribution = LogNormal::new(median.ln(), sigma).expect("sigma is finite");
            (0..DRAWS).map(|_| random.sample(distribution)).collect()
        };
        Self { levels_wh: lognormal(MEDIAN_WH, 0.6), noise: lognormal(1.0, NOISE_SIGMA) }
    }

    /// A reading that is not zero, at a point of the [`daily_curve`].
    pub fn wh(&self, meter_hash: u64, reading_hash: u64, curve: f32) -> i32 {
        let level_wh = self.levels_wh[meter_hash as usize % DRAWS];
        (level_wh * self.noise[reading_hash as usize % DRAWS] * curve + 0.5) as i32
    }

    /// The entropy of a reading that arrives, given its meter's level. Telling which are missing is included.
    pub fn entropy_bits(time_s: i64) -> f64 {
        let choice_bits = |p: f64| -p * p.log2() - (1.0 - p) * (1.0 - p).log2();
        let arriving = 1.0 - MISSING_PERCENT as f64 / 100.0;
        let zero = ZERO_PERCENT as f64 / 100.0 / arriving;
        // A lognormal's entropy is linear in the logarithm of its median, so the median meter stands for all.
        let width_wh = f64::from(MEDIAN_WH * daily_curve(time_s) * NOISE_SIGMA);
        let lognormal_bits = (width_wh * (TAU * E).sqrt()).log2();
        choice_bits(arriving) / arriving + choice_bits(zero) + (1.0 - zero) * lognormal_bits
    }
}

/// Demand through the day: a peak at breakfast, and a larger one in the evening.
pub fn daily_curve(time_s: i64) -> f32 {
    let hour = time_s.rem_euclid(DAY_S) as f32 / HOUR_S as f32;
    let peak = |at: f32, width: f32| (-((hour - at) / width).powi(2)).exp();
    0.6 + 0.5 * peak(7.5, 1.5) + peak(19.0, 2.5)
}

/// The readings of some real meters. Each meter of a fleet replays one of them, from a random point on.
#[derive(Debug, PartialEq)]
pub struct Recording {
    /// None of them is empty.
    series_wh: Vec<Vec<i32>>,
}

impl Recording {
    /// The largest reading, which keeps the checker's sums of squares within 128 bits.
    const MOST_KWH: f64 = 100_000.0;

    /// Reads a CSV file with the columns `meter_id` and `kwh`, in which each meter's rows are in the
    /// order of time. Other columns and empty readings are left out, and the rest rounded to whole Wh.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || Self::parse(&std::fs::read_to_string(path)?);
        read().with_context(|| format!("reading {} as CSV", path.display()))
    }

    pub(crate) fn parse(text: &str) -> Result<Self> {
        let format = Format::default().with_header(true);
        let (header, _) = format.infer_schema(text.as_bytes(), Some(0))?;
        let names = Vec::from_iter(header.fields().iter().map(|field| field.name()));
        let position = |wanted: &str| {
            let found = names.iter().position(|name| name.trim().eq_ignore_ascii_case(wanted));
            found.with_context(|| format!("it has no column `{wanted}`, only {names:?}"))
        };
        let columns = vec![position("meter_id")?, position("kwh")?];
        let texts = names.iter().map(|name| Field::new(*name, DataType::Utf8, true));
        let reader = ReaderBuilder::new(Arc::new(Schema::new(Vec::from_iter(texts))));
        let reader = reader.with_format(format).with_projection(columns).build(text.as_bytes())?;

        let mut series_wh = BTreeMap::<String, Vec<i32>>::new();
        for rows in reader {
            let rows = rows?;
            let [meters, readings] = [0, 1].map(|column| rows.column(column).as_string::<i32>());
            for (meter, kwh) in meters.iter().zip(readings) {
                let (meter, Some(kwh)) = (meter.unwrap_or_default(), kwh) else { continue };
                let wh = Self::parse_wh(kwh).with_context(|| format!("meter {meter:?}"))?;
                series_wh.entry(meter.into()).or_default().push(wh);
            }
        }
        ensure!(!series_wh.is_empty(), "it has no readings");
        Ok(Self { series_wh: series_wh.into_values().collect() })
    }

    fn parse_wh(kwh: &str) -> Result<i32> {
        let number = kwh.trim().parse::<f64>().ok().filter(|kwh| kwh.abs() <= Self::MOST_KWH);
        let wh = number.map(|kwh| (kwh * 1e3).round() as i32);
        wh.with_context(|| format!("{kwh:?} is not a number within ±{}", Self::MOST_KWH))
    }

    /// A meter's reading in its `round`th round. A series that has ended begins again.
    pub(super) fn wh(&self, meter_hash: u64, round: u32) -> i32 {
        let series = &self.series_wh[meter_hash as u32 as usize % self.series_wh.len()];
        series[((meter_hash >> 32) as usize + round as usize) % series.len()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recording_is_read_as_a_spreadsheet_saves_it() {
        let clean = Recording::parse("meter_id,kwh\n1,0.5\n2,-70\n1,0.0104\n").unwrap();
        assert_eq!(clean.series_wh, [vec![500, 10], vec![-70_000]]);
        let saved =
            "\u{feff}kWh,ts,Meter_ID\r\n\"0.5\",a,1\r\n,b,1\r\n-7e1,c,2\r\n 0.01,d,1\r\n\r\n";
        assert_eq!(Recording::parse(saved).unwrap(), clean);
    }

    #[test]
    fn a_bad_recording_is_refused_with_its_cause() {
        for (text, cause) in [
            ("", "no column `meter_id`"),
            ("meter_id;kwh\n1;2\n", "only [\"meter_id;kwh\"]"),
            ("meter_id,kwh\n", "no readings"),
            ("meter_id,kwh\n7,NaN\n", "meter \"7\": \"NaN\" is not a number"),
            ("meter_id,kwh\n7,1e9\n", "within ±100000"),
        ] {
            let error = format!("{:#}", Recording::parse(text).unwrap_err());
            assert!(error.contains(cause), "{error}");
        }
    }
}
