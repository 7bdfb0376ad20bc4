//! What a client has already been shown.
//!
//! A complete answer is at the newest snapshot, so it can never lack what an earlier one covered.
//! A partial answer can. The session therefore records how far each partition has been covered,
//! and the client carries it, so that it holds at every gateway and no gateway remembers anything.

use std::{collections::BTreeMap, fmt, str::FromStr};

use tallyfold_model::{Code, Error, PartitionId, Result, Snapshot};

/// Every partition has been covered through `snapshot`, except those in `behind`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Session {
    pub snapshot: Snapshot,
    behind: BTreeMap<PartitionId, Snapshot>,
}

impl Session {
    /// The newest snapshot whose batches in this partition some answer has covered.
    pub fn covered(&self, partition: PartitionId) -> Snapshot {
        self.behind.get(&partition).copied().unwrap_or(self.snapshot)
    }

    /// The session after an answer at a snapshot no older than its own, which left some
    /// partitions out.
    pub fn after(&self, snapshot: Snapshot, left_out: impl Iterator<Item = PartitionId>) -> Self {
        Self {
            snapshot,
            behind: left_out.map(|partition| (partition, self.covered(partition))).collect(),
        }
    }
}

impl fmt::Display for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "s{}", self.snapshot)?;
        self.behind.iter().try_for_each(|(partition, covered)| write!(f, ".{partition}-{covered}"))
    }
}

impl FromStr for Session {
    type Err = Error;

    fn from_str(token: &str) -> Result<Self> {
        let parse = || {
            let mut parts = token.strip_prefix('s')?.split('.');
            let snapshot = Snapshot(parts.next()?.parse().ok()?);
            let behind = parts.map(|part| {
                let (partition, covered) = part.split_once('-')?;
                Some((PartitionId(partition.parse().ok()?), Snapshot(covered.parse().ok()?)))
            });
            Some(Self { snapshot, behind: behind.collect::<Option<_>>()? })
        };
        parse().ok_or_else(|| Error::new(Code::BadRequest, "session: not from an earlier answer"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_that_was_left_out_stays_where_it_was_last_seen() {
        let (lost, other) = (PartitionId(3), PartitionId(4));
        let session = Session::default().after(Snapshot(10), [].into_iter());
        let session = session.after(Snapshot(20), [lost].into_iter());
        let session: Session =
            session.after(Snapshot(30), [lost].into_iter()).to_string().parse().unwrap();
        assert_eq!((session.covered(lost), session.covered(other)), (Snapshot(10), Snapshot(30)));
    }
}
