//! The logical types of Avro, and those of Kafka Connect and Debezium, which JSON's envelope and Avro's schemas name alike.

use arrow::datatypes::{Decimal256Type, DecimalType, i256};
use tallyfold_model::time::clock_text;

use super::mapping::{EPOCH, EpochUnit};

#[derive(Clone, Copy, PartialEq)]
pub enum Logical {
    Timestamp(EpochUnit),
    /// A date and a time without a zone.
    WallClock(EpochUnit),
    Time(EpochUnit),
    /// Days since 1970.
    Date,
    /// Digits, whose scale is in the schema.
    Decimal,
    /// A struct of a `scale` and a `value` with the digits.
    VariableScaleDecimal,
}

impl Logical {
    pub fn named(name: &str) -> Option<Self> {
        use EpochUnit::{Ms, Ns, Us};
        const PACKAGES: [&str; 3] =
            ["org.apache.kafka.connect.data.", "io.debezium.time.", "io.debezium.data."];
        Some(match PACKAGES.iter().find_map(|package| name.strip_prefix(package))? {
            "Timestamp" => Self::Timestamp(Ms),
            "MicroTimestamp" => Self::Timestamp(Us),
            "NanoTimestamp" => Self::Timestamp(Ns),
            "Time" => Self::Time(Ms),
            "MicroTime" => Self::Time(Us),
            "NanoTime" => Self::Time(Ns),
            "Date" => Self::Date,
            "Decimal" => Self::Decimal,
            "VariableScaleDecimal" => Self::VariableScaleDecimal,
            _ => return None,
        })
    }

    pub fn of_avro(name: &str) -> Option<Self> {
        use EpochUnit::{Ms, Ns, Us};
        let units = [("-millis", Ms), ("-micros", Us), ("-nanos", Ns)];
        match units.into_iter().find_map(|(end, unit)| Some((name.strip_suffix(end)?, unit))) {
            Some(("timestamp", unit)) => Some(Self::Timestamp(unit)),
            Some(("local-timestamp", unit)) => Some(Self::WallClock(unit)),
            Some(("time", unit)) => Some(Self::Time(unit)),
            _ if name == "date" => Some(Self::Date),
            _ => (name == "decimal").then_some(Self::Decimal),
        }
    }

    /// What a number stands for, as a batch spells it.
    pub fn spell(self, number: &str) -> Option<String> {
        Some(match self {
            Self::Timestamp(unit) => format!("{}Z", unit.instant(number)?),
            Self::WallClock(unit) => unit.instant(number)?.to_string(),
            Self::Time(unit) => {
                clock_text(unit.instant(number)?.duration_since(EPOCH).as_micros() as i64)
            }
            Self::Date => {
                let seconds = i64::from(number.parse::<i32>().ok()?) * 86_400;
                chrono::DateTime::from_timestamp(seconds, 0)?.date_naive().to_string()
            }
            Self::Decimal | Self::VariableScaleDecimal => number.into(),
        })
    }
}

/// The number whose digits are an integer in two's complement, with its highest byte first.
pub fn decimal(digits: &[u8], scale: i32) -> Option<String> {
    let mut bytes = [(*digits.first()? as i8 >> 7) as u8; size_of::<i256>()];
    bytes[size_of::<i256>().checked_sub(digits.len())?..].copy_from_slice(digits);
    let units = i256::from_be_bytes(bytes);
    Some(match scale.try_into() {
        Ok(scale) => Decimal256Type::format_decimal(units, u8::MAX, scale),
        Err(_) => format!("{units}e{}", -i64::from(scale)),
    })
}
