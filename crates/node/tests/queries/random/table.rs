//! A random table and its batches. The columns' names are fixed, so that queries can be written.

use chrono::DateTime;
use rand::RngExt;

use super::{Chance, pick};

const HEADER: &str = "id,zone,n,flag,amount,x,day,ts,seen";
const ZONES: [&str; 8] = ["a", "b", "B", "\"\"", "\"c, d\"", "é", "a b", "zz"];
const SECOND: i64 = 1_000_000;
const HOUR: i64 = 3600 * SECOND;

pub struct Table {
    /// What stands in `WITH (…)`.
    pub options: String,
    precision: u32,
    scale: u32,
    /// The share of NULLs in each column. With none it is `NOT NULL`.
    nulls: f64,
    /// The share of doubles that are NaN, infinite or −0.
    oddities: f64,
    /// The power that a uniform draw is raised to.
    skew: i32,
    ids: i64,
    /// The midnight at the middle of the table's times.
    middle_micros: i64,
}

pub struct Batch {
    pub producer: String,
    pub csv: String,
}

impl Table {
    pub fn draw(chance: &mut Chance) -> Self {
        let mut options =
            vec![pick(chance, &["placement = 'packed'", "placement = 'scattered'"]).into()];
        let time_column = pick(chance, &["ts", "ts", "ts", "ts", "seen", "day", ""]);
        let cluster_by =
            pick(chance, &["zone", "zone", "n", "id", "flag", "amount", "day", "ts", ""]);
        for (option, column) in [("time_column", time_column), ("cluster_by", cluster_by)] {
            options.extend((!column.is_empty()).then(|| format!("{option} = '{column}'")));
        }
        let (precision, scale) = pick(chance, &[(12, 3), (4, 0), (6, 6), (18, 2), (24, 8)]);
        Self {
            options: options.join(", "),
            precision,
            scale,
            nulls: pick(chance, &[0.0, 0.02, 0.3]),
            oddities: pick(chance, &[0.0, 0.0, 0.001, 0.05]),
            skew: pick(chance, &[1, 2, 6]),
            ids: pick(chance, &[5, 300, 1_000_000]),
            // The start of 1970, a leap day, the turn of a year, the days in 2018 on which Zurich
            // and Havana changed their clocks, and one at which a double holds no microseconds.
            middle_micros: pick(chance, &[0, 19_783, 20_454, 17_615, 17_832, 17_839, 2_900_000])
                * 24
                * HOUR,
        }
    }

    pub fn columns(&self) -> String {
        let decimal = format!("DECIMAL({},{})", self.precision, self.scale);
        let types = ["BIGINT", "TEXT", "INT", "BOOLEAN", &decimal, "DOUBLE PRECISION", "DATE"];
        let types = types.into_iter().chain(["TIMESTAMP"; 2]);
        let rule = if self.nulls == 0.0 { " NOT NULL" } else { "" };
        let columns = HEADER.split(',').zip(types).map(|(name, of)| format!("{name} {of}{rule}"));
        columns.collect::<Vec<_>>().join(", ")
    }

    /// A time within a day and a half of the middle: often at, or a hair from, an edge of a bucket.
    pub fn time(&self, chance: &mut Chance) -> String {
        let hour = chance.random_range(-36..36);
        self.time_in(chance, hour)
    }

    fn time_in(&self, chance: &mut Chance, hour: i64) -> String {
        let within = chance.random_range(0..HOUR);
        let within = pick(chance, &[0, 0, -1, 1, HOUR / 2, within - within % SECOND, within]);
        let time = DateTime::from_timestamp_micros(self.middle_micros + hour * HOUR + within);
        time.unwrap().naive_utc().to_string()
    }

    /// Half of all batches keep to one zone and a few hours, so that they can be pruned.
    pub fn batch(&self, chance: &mut Chance) -> Batch {
        let home = (self.skewed(chance, ZONES.len() as i64), chance.random_range(-36..34));
        let home = chance.random_bool(0.5).then_some(home);
        let mut csv = HEADER.to_owned();
        for _ in 0..pick(chance, &[1, 3, 20, 60, 400]) {
            let mut row = self.row(chance, home);
            row.iter_mut().filter(|_| chance.random_bool(self.nulls)).for_each(String::clear);
            csv += &format!("\n{}", row.join(","));
        }
        Batch { producer: format!("p{}", self.skewed(chance, 40)), csv }
    }

    fn row(&self, chance: &mut Chance, home: Option<(i64, i64)>) -> [String; 9] {
        let anywhere = (self.skewed(chance, ZONES.len() as i64), chance.random_range(-36..34));
        let (zone, hour) = home.unwrap_or(anywhere);
        let hour = hour + chance.random_range(0..3);
        let id = self.skewed(chance, self.ids);
        let id = if chance.random_ratio(1, 50) { pick(chance, &[i64::MIN, i64::MAX]) } else { id };
        [
            id.to_string(),
            ZONES[zone as usize].into(),
            (self.skewed(chance, 12) - 3).to_string(),
            chance.random_bool(0.7).to_string(),
            self.decimal(chance),
            self.double(chance),
            self.time_in(chance, hour)[..10].into(),
            self.time_in(chance, hour),
            self.time(chance),
        ]
    }

    fn skewed(&self, chance: &mut Chance, values: i64) -> i64 {
        (chance.random::<f64>().powi(self.skew) * values as f64) as i64
    }

    fn decimal(&self, chance: &mut Chance) -> String {
        let digits = pick(chance, &[1, self.scale + 1, self.precision]).min(self.precision);
        let units = chance.random_range(0..10_u128.pow(digits));
        let (sign, one, width) =
            (pick(chance, &["", "", "-"]), 10_u128.pow(self.scale), self.scale as usize);
        format!("{sign}{}.{:0width$}", units / one, units % one)
    }

    /// Sizes far apart and values close together, on which a careless sum or variance loses bits.
    fn double(&self, chance: &mut Chance) -> String {
        if chance.random_bool(self.oddities) {
            return pick(chance, &["NaN", "Infinity", "-Infinity", "-0", "-0"]).into();
        }
        let unit = chance.random_range(-1.0..1.0_f64);
        let wide = unit * 2_f64.powi(chance.random_range(-50..50));
        format!("{:?}", pick(chance, &[unit, wide, 1e9 + unit, (unit * 4.0).round() / 2.0]))
    }
}
