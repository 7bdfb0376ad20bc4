//! What is read back from files that were torn, spoilt or written by a later version.

use tallyfold_host::{Host, MemoryMachine};
use tallyfold_model::{Code, NodeId};

use super::{Head, Replica, Salvage, frame, salvage::Run};
use crate::{
    Storage,
    consensus::{Ballot, LogEntry, LogId},
};

fn id((term, index): (u64, u64)) -> LogId {
    LogId::new(Ballot { term, node_id: NodeId(0) }, index)
}

fn run(previous: Option<(u64, u64)>, ids: &[(u64, u64)]) -> Vec<u8> {
    let entry = |&at| LogEntry { log_id: id(at), payload: openraft::EntryPayload::Blank };
    frame::seal(&vec![Run { previous: previous.map(id), entries: ids.iter().map(entry).collect() }])
}

/// Where the log ends, and whether a loss was noticed.
fn read(bytes: &[u8], applied: Option<(u64, u64)>) -> (Option<LogId>, bool) {
    let host = Host::new(MemoryMachine::new(0));
    host.replace("l/log/1", bytes).unwrap();
    let salvage = Salvage::read(&host, "l", applied.map(id)).unwrap();
    (salvage.entries.last(), salvage.has_lost_entries)
}

/// The second leader overwrites entry 1, and goes on.
fn frames() -> [Vec<u8>; 3] {
    [run(None, &[(1, 0), (1, 1)]), run(Some((1, 0)), &[(2, 1)]), run(Some((2, 1)), &[(2, 2)])]
}

#[test]
fn a_torn_tail_is_no_loss() {
    let whole = frames().concat();
    assert_eq!(read(&whole, None), (Some(id((2, 2))), false));
    for cut in 1..frames()[2].len() {
        assert_eq!(read(&whole[..whole.len() - cut], None), (Some(id((2, 1))), false));
    }
}

#[test]
fn entries_after_a_spoilt_frame_are_not_joined_to_those_it_overwrote() {
    for bit in 0..frames()[1].len() * 8 {
        let mut spoilt = frames();
        spoilt[1][bit / 8] ^= 1 << (bit % 8);
        assert_eq!(read(&spoilt.concat(), None), (Some(id((1, 1))), true));
        assert_eq!(read(&spoilt.concat(), Some((2, 1))), (Some(id((2, 2))), false));
    }
}

#[test]
fn a_later_format_is_refused_and_not_taken_for_damage() {
    let (length, body) = (1_u32.to_le_bytes(), [5]);
    let sums = [crc32c::crc32c(&length), crc32c::crc32c(&body)].map(u32::to_le_bytes);
    let bytes = [&length[..], &sums.concat(), &body].concat();
    assert_eq!(frame::unseal::<()>(&bytes).unwrap_err().code, Code::Unsupported);
}

#[test]
fn a_sound_checkpoint_that_does_not_decode_is_refused_and_not_taken_for_missing() {
    let host = Host::new(MemoryMachine::new(0));
    let replica = Replica::new(host.clone(), Storage::Plain, "l".into());
    for head in [frame::seal(&7_u8), frame::seal(&(7_u64, Head::default(), "one more field"))] {
        host.replace("l/head", &head).unwrap();
        assert_eq!(replica.load().err().map(|error| error.code), Some(Code::Unsupported));
    }
}
