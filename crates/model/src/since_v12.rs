//! `#[serde(default, with = "tallyfold_model::since_v12")]` marks a field that the positional layout lacks.
//!
//! While the field has its default value it takes no bytes there. Any other value makes the whole message or
//! record [tagged](crate::encoding), which version 11 cannot read. So fill it only once version 12 is active.

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::Error};

use crate::encoding::to_tagged;

/// Writes the field, or fails if that would lose it.
pub fn serialize<T: Serialize + Default, S: Serializer>(
    field: &T,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if !serializer.is_human_readable() && to_tagged(field).ok() != to_tagged(&T::default()).ok() {
        return Err(Error::custom("the positional layout has no place for this field"));
    }
    or_skipped::serialize(field, serializer)
}

/// Reads the field, if the layout has it.
pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    match deserializer.is_human_readable() {
        true => T::deserialize(deserializer),
        false => <()>::deserialize(deserializer).map(|()| T::default()),
    }
}

/// The same for a field that version 11 stores somewhere else, so that the positional layout may skip it.
pub mod or_skipped {
    use serde::{Serialize, Serializer};

    pub use super::deserialize;

    /// Writes the field, if the layout has it.
    pub fn serialize<S: Serializer>(
        field: &impl Serialize,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => field.serialize(serializer),
            false => serializer.serialize_unit(),
        }
    }
}
