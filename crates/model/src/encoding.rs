//! How values become bytes in messages and in the ledger's files.
//!
//! There are two layouts, for one set of types. The *positional* one is postcard: it is small, all that
//! version 11 reads, and frozen. The *tagged* one is MessagePack with the name of every field and variant,
//! so a reader skips a field that it does not know, and defaults one that is missing.
//!
//! A value is written by position if that layout can hold it, and otherwise with tags, after a mark. It cannot
//! hold a [`since_v12`](crate::since_v12) field that is filled, nor the state of a ledger at version 12. So
//! commits, feeds and partials keep their bytes, and no field is ever dropped on the way.
//!
//! MessagePack cannot tell `Some(None)` or `Some(())` from `None`, so no such type may be encoded.

use postcard::{Error as Failure, ser_flavors::Size};
use rmp_serde::config::BytesMode;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Code, Error, Result};

/// Comes before a tagged value. It is too long for a number, with which nearly every positional value begins.
const MARK: [u8; 16] = *b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xfftagged";

/// Encodes a value, by position if it can.
pub fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
    match postcard::to_stdvec(value) {
        Ok(bytes) if !bytes.starts_with(&MARK) => Ok(bytes),
        _ => postcard::to_extend(&Tagged(value), MARK.to_vec())
            .map_err(|error| Error::new(Code::Internal, format!("cannot encode a value: {error}"))),
    }
}

/// The length of what [`encode`] gives.
pub fn encoded_bytes(value: &impl Serialize) -> Result<usize> {
    positional_bytes(value).map_or_else(|| Ok(encode(value)?.len()), Ok)
}

/// The length of a value in the positional layout, if that can hold it.
pub fn positional_bytes(value: &impl Serialize) -> Option<usize> {
    postcard::serialize_with_flavor(value, Size::default()).ok()
}

/// Decodes the value at the start of some bytes, in either layout, and gives the rest.
pub fn take<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8])> {
    let corrupt = |error: Failure| Error::corrupt(error.to_string());
    let Some(tagged) = bytes.strip_prefix(&MARK) else {
        return postcard::take_from_bytes(bytes).map_err(corrupt);
    };
    let (body, rest) = postcard::take_from_bytes(tagged).map_err(corrupt)?;
    Ok((from_tagged(body).map_err(|error| Error::corrupt(error.to_string()))?, rest))
}

/// A value that has tags, even within a positional one. There it lies as a string of bytes.
#[derive(Clone, Debug)]
pub struct Tagged<T>(pub T);

impl<T: Serialize> Serialize for Tagged<T> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return self.0.serialize(serializer);
        }
        serializer.serialize_bytes(&to_tagged(&self.0).map_err(serde::ser::Error::custom)?)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Tagged<T> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return T::deserialize(deserializer).map(Self);
        }
        from_tagged(<&[u8]>::deserialize(deserializer)?).map(Self).map_err(serde::de::Error::custom)
    }
}

/// A type tells the layouts apart by `is_human_readable`, so it gives this one the same names as JSON.
pub(crate) fn to_tagged(value: &impl Serialize) -> Result<Vec<u8>, rmp_serde::encode::Error> {
    let mut serializer = rmp_serde::Serializer::new(Vec::new())
        .with_struct_map()
        .with_human_readable()
        .with_bytes(BytesMode::ForceIterables);
    value.serialize(&mut serializer)?;
    Ok(serializer.into_inner())
}

fn from_tagged<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, rmp_serde::decode::Error> {
    T::deserialize(&mut rmp_serde::Deserializer::from_read_ref(bytes).with_human_readable())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Earlier {
        first: u8,
        last: String,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Later {
        first: u8,
        #[serde(default, with = "crate::since_v12")]
        added: Option<u32>,
        last: String,
    }

    fn earlier() -> Earlier {
        Earlier { first: 1, last: "z".into() }
    }

    fn later(added: Option<u32>) -> Later {
        Later { first: 1, added, last: "z".into() }
    }

    #[test]
    fn a_new_field_takes_no_bytes_while_it_is_empty() {
        assert_eq!(encode(&later(None)).unwrap(), b"\x01\x01z");
        assert_eq!(take(b"\x01\x01zrest"), Ok((later(None), &b"rest"[..])));
    }

    #[test]
    fn a_new_field_that_is_filled_travels_with_tags_wherever_it_lies() {
        let value = (7, vec![later(None), later(Some(0))]);
        let bytes = encode(&value).unwrap();
        assert_eq!((positional_bytes(&value), encoded_bytes(&value)), (None, Ok(bytes.len())));
        assert_eq!(take(&[&bytes[..], b"rest"].concat()), Ok((value, &b"rest"[..])));
        for cut in 0..bytes.len() {
            assert!(take::<(u8, Vec<Later>)>(&bytes[..cut]).is_err());
        }
    }

    #[test]
    fn a_tagged_value_is_read_with_a_field_more_or_less() {
        let Tagged(read): Tagged<Later> = take(&encode(&Tagged(earlier())).unwrap()).unwrap().0;
        assert_eq!(read, later(None));
        assert_eq!(take::<Earlier>(&encode(&later(Some(5))).unwrap()).unwrap().0, earlier());
    }

    /// The limits on what the ledger's state holds count the bytes of predicates.
    #[test]
    fn a_list_of_bytes_does_not_grow_with_tags() {
        let value = (vec![200u8; 1000], Vec::<u8>::new(), Vec::<String>::new(), vec![7u32]);
        let bytes = encode(&Tagged(&value)).unwrap();
        assert!(bytes.len() < 1020, "{}", bytes.len());
        assert_eq!(take::<Tagged<_>>(&bytes).map(|it| it.0.0), Ok(value));
    }

    #[test]
    fn a_value_that_begins_like_the_mark_is_not_mistaken() {
        assert_eq!(take(&encode(&MARK).unwrap()), Ok((MARK, &[][..])));
    }
}
