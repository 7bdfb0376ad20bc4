//! What a client has already been shown.
//!
//! A complete answer is at the newest snapshot, so it can never lack what an earlier one covered.
//! A partial answer can. The session therefore records how far each partition has been covered,
//! and the client carries it, so that it holds at every gateway and no gateway remembers anything.

use std::{collections::BTreeMap, fmt, str::FromStr};

use tallyfold_model::{Code, Error, PartitionId, Result, Snapshot};

/// In a token, [`Session::first`] stands as the entry of this partition, which older releases pass over.
const FIRST: PartitionId = PartitionId(u32::MAX);

/// Every partition has been covered through `snapshot`, except those in `behind`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Session {
    pub snapshot: Snapshot,
    behind: BTreeMap<PartitionId, Snapshot>,
    /// The snapshot of its first answer, while that is not `snapshot` and some partition has never been covered.
    first: Option<Snapshot>,
}

impl Session {
    /// The newest snapshot whose batches in this partition some answer has covered.
    pub fn covered(&self, partition: PartitionId) -> Snapshot {
        self.behind.get(&partition).copied().unwrap_or(self.snapshot)
    }

    /// A snapshot after which rows that it has been shown elsewhere may have moved into a partition unseen.
    pub fn blind_since(&self, partition: PartitionId) -> Snapshot {
        match self.covered(partition) {
            Snapshot::EMPTY => self.first.unwrap_or(self.snapshot),
            covered => covered,
        }
    }

    /// The session after an answer at a snapshot no older than its own, which left some
    /// partitions out.
    pub fn after(&self, snapshot: Snapshot, left_out: impl Iterator<Item = PartitionId>) -> Self {
        let behind = BTreeMap::from_iter(left_out.map(|it| (it, self.covered(it))));
        let never_covered = behind.iter().find(|(_, covered)| **covered == Snapshot::EMPTY);
        let first = never_covered.map(|(&partition, _)| self.blind_since(partition));
        Self { snapshot, behind, first: first.filter(|&it| Snapshot::EMPTY < it && it < snapshot) }
    }
}

impl fmt::Display for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "s{}", self.snapshot)?;
        self.behind
            .iter()
            .chain(self.first.iter().map(|it| (&FIRST, it)))
            .try_for_each(|(partition, covered)| write!(f, ".{partition}-{covered}"))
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
            let mut behind: BTreeMap<_, _> = behind.collect::<Option<_>>()?;
            Some(Self { snapshot, first: behind.remove(&FIRST), behind })
        };
        parse().ok_or_else(|| Error::new(Code::BadRequest, "session: not from an earlier answer"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_that_was_never_covered_is_unseen_since_the_first_answer() {
        let (lost, mut session) = (PartitionId(3), Session::default());
        for snapshot in [10, 20, 30] {
            session =
                session.after(Snapshot(snapshot), [lost].into_iter()).to_string().parse().unwrap();
            assert_eq!(session.blind_since(lost), Snapshot(10));
        }
        assert_eq!(session.after(Snapshot(40), [].into_iter()).to_string(), "s40");
    }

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
