//! Where the positional layout of version 11 packs a fact that has a field of its own in the tagged one.
//! The ledger has a module of the same name. Both can go once no release needs to write version 11.

use crate::{ColumnDefault, ColumnRules};

/// Encodes a type by its fields where those have tags, and otherwise as another type, which converts to it and
/// from a reference to it. The type derives both traits under `#[serde(remote = "Self")]`.
#[macro_export]
macro_rules! packed_in_version_11 {
    ($type:ty as $packed:ty) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                match serializer.is_human_readable() {
                    true => Self::serialize(self, serializer),
                    false => serde::Serialize::serialize(&<$packed>::from(self), serializer),
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                match from.is_human_readable() {
                    true => Self::deserialize(from),
                    false => <$packed as serde::Deserialize>::deserialize(from).map(Self::from),
                }
            }
        }
    };
}

packed_in_version_11!(ColumnRules as PackedRules);

/// A field that [`ColumnRules`] gains is repeated here, as [`since_v12`](crate::since_v12).
#[derive(serde::Serialize, serde::Deserialize)]
struct PackedRules {
    default: Option<ColumnDefault>,
    is_required: bool,
    /// The first bit is `is_time`, and the second `is_double`.
    kind: u8,
    is_dropped: bool,
    place: Option<usize>,
    #[serde(default, with = "crate::since_v12")]
    places_of_sum: Option<u8>,
    #[serde(default, with = "crate::since_v12")]
    is_real: bool,
    #[serde(default, with = "crate::since_v12")]
    is_wall_clock: bool,
}

impl From<&ColumnRules> for PackedRules {
    fn from(rules: &ColumnRules) -> Self {
        let ColumnRules {
            default,
            is_required,
            is_time,
            is_dropped,
            place,
            is_double,
            places_of_sum,
            is_real,
            is_wall_clock,
        } = rules.clone();
        let kind = u8::from(is_time) | u8::from(is_double) << 1;
        Self {
            default,
            is_required,
            kind,
            is_dropped,
            place,
            places_of_sum,
            is_real,
            is_wall_clock,
        }
    }
}

impl From<PackedRules> for ColumnRules {
    fn from(packed: PackedRules) -> Self {
        let PackedRules {
            default,
            is_required,
            kind,
            is_dropped,
            place,
            places_of_sum,
            is_real,
            is_wall_clock,
        } = packed;
        let (is_time, is_double) = (kind & 1 != 0, kind & 2 != 0);
        Self {
            default,
            is_required,
            is_time,
            is_dropped,
            place,
            is_double,
            places_of_sum,
            is_real,
            is_wall_clock,
        }
    }
}
