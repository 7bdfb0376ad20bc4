//! The term in which voters go on when some replica that they have not heard may have another history.

/// The bits of a term that count elections. Those above them are zero until a [`leap`].
pub(crate) const ELECTION_BITS: u32 = 24;

/// A term beyond any that a replica which was left out is likely to hold. If its log is another one,
/// it then wins no election when it returns, leads nobody, and has no entry with the id of a new one.
///
/// The voters may have forgotten earlier leaps. It passes those by the number of losses, which the observers
/// know and the one in hand raises. The wall clock only orders leaps between which no loss was accepted.
pub(super) fn leap(term: u64, losses: u32, wall_micros: i64) -> u64 {
    let seconds = (wall_micros / 1_000_000).clamp(0, u32::MAX.into()) as u64;
    let rank = u64::from(losses.min(127)) << u32::BITS | seconds;
    let elections = term % (1 << ELECTION_BITS);
    (rank.max((term >> ELECTION_BITS) + 1) << ELECTION_BITS) + elections
}
