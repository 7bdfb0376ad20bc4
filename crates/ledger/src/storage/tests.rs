//! What is read back from files that were torn, spoilt or written by a later version.

use std::{fs, path::Path};

use bytes::Bytes;
use tallyfold_host::{Host, MemoryMachine};
use tallyfold_model::*;

use super::{
    Head, Index, Replica, Salvage,
    frame::{self, Salt},
    lsm_index::LsmIndex,
    salvage::Run,
};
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
    (salvage.entries.last(), salvage.missing().is_some())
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
fn another_format_is_refused_and_not_taken_for_damage() {
    for format in [4, u8::MAX] {
        let (length, body) = (1_u32.to_le_bytes(), [format]);
        let sums = [crc32c::crc32c(&length), crc32c::crc32c(&body)].map(u32::to_le_bytes);
        let bytes = [&length[..], &sums.concat(), &body].concat();
        assert_eq!(
            frame::unseal::<()>(&bytes, Salt::default()).unwrap_err().code,
            Code::Unsupported
        );
    }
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

#[test]
fn a_checkpoint_from_before_the_last_sweep_is_not_replayed() {
    let host = Host::new(MemoryMachine::new(0));
    let replica = || Replica::new(host.clone(), Storage::Plain, "l".into());
    let mut view = replica().empty_view().unwrap();
    view.head.applied = Some(id((1, 5)));
    replica().checkpoint(&view).unwrap();
    let old_head = host.read("l/head").unwrap();
    let loads_with_old_head = || {
        host.replace("l/head", &old_head).unwrap();
        replica().load().unwrap().is_some()
    };

    view.head.applied = Some(id((1, 9)));
    replica().checkpoint(&view).unwrap();
    assert!(loads_with_old_head(), "a crash within a checkpoint leaves just this");
    view.head.state.last_discard = Snapshot(8);
    replica().sweep(&view, u64::MAX).unwrap();
    assert!(replica().load().unwrap().is_some());
    assert!(!loads_with_old_head());
}

fn add_key(index: &LsmIndex, key: &'static str) -> tallyfold_model::Result<()> {
    index.write([(key.into(), Some(Bytes::new()))].into())?;
    index.sync()
}

/// The file that lists a tree's tables, or the one so many versions later.
fn list_of_tables(folder: &Path, later: u64) -> std::path::PathBuf {
    let current = fs::read(folder.join("current")).unwrap();
    folder.join(format!("v{}", u64::from_le_bytes(*current.first_chunk().unwrap()) + later))
}

#[test]
fn no_flipped_bit_in_a_tree_goes_unnoticed_or_costs_a_table() {
    let root = tempfile::tempdir().unwrap();
    let folder = root.path().join("index");
    add_key(&LsmIndex::open(&folder).unwrap(), "a").unwrap();
    let list = list_of_tables(&folder, 0);
    let whole = fs::read(&list).unwrap();
    for at in 0..whole.len() {
        let mut spoilt = whole.clone();
        spoilt[at] ^= 1;
        fs::write(&list, spoilt).unwrap();
        assert_eq!(LsmIndex::open(&folder).err().map(|error| error.code), Some(Code::Corrupt));
    }
    fs::write(&list, whole).unwrap();
    let index = LsmIndex::open(&folder).unwrap();
    assert!(index.get(b"a").unwrap().is_some() && index.check().is_ok());

    let table = fs::read_dir(folder.join("tables")).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&table).unwrap();
    bytes[40] ^= 1;
    fs::write(&table, &bytes).unwrap();
    index.check().unwrap();
    assert_eq!(fs::read(&table).unwrap()[40], bytes[40] ^ 1, "it is mended from its second copy");

    fs::remove_dir_all(root.path().join("index-spare")).unwrap();
    fs::write(table, bytes).unwrap();
    assert_eq!(index.check().unwrap_err().code, Code::Corrupt);
}

#[test]
fn a_tree_whose_flush_has_failed_writes_nothing_until_it_is_opened_again() {
    let root = tempfile::tempdir().unwrap();
    let folder = root.path().join("index");
    let index = LsmIndex::open(&folder).unwrap();
    add_key(&index, "a").unwrap();
    let obstacle = list_of_tables(&folder, 1);
    fs::create_dir(&obstacle).unwrap();
    assert_eq!(add_key(&index, "b").unwrap_err().code, Code::Disk);
    fs::remove_dir(&obstacle).unwrap();
    assert!(index.sync().is_err() && !obstacle.exists());

    drop(index);
    let index = LsmIndex::open(&folder).unwrap();
    add_key(&index, "b").unwrap();
    assert!(index.get(b"a").unwrap().is_some());
}

#[test]
fn either_copy_of_a_checkpoint_is_enough() {
    let machine = MemoryMachine::new(0);
    let host = Host::new(machine.clone());
    let replica = || Replica::new(host.clone(), Storage::Plain, "l".into());
    let mut view = replica().empty_view().unwrap();
    view.head.applied = Some(id((1, 5)));
    view.head.state.membership.version.active = Some(tallyfold_model::Version::V11);
    replica().checkpoint(&view).unwrap();
    let loaded = || replica().load().unwrap().and_then(|view| view.head.applied);
    for path in ["l/head", "l/spare-head", "l/head"] {
        machine.fail_reads(Some(path));
        assert_eq!(loaded(), view.head.applied);
        machine.fail_reads(None);
        machine.flip_bit(path).unwrap();
        assert_eq!(loaded(), view.head.applied);
        replica().scrub(&view).unwrap();
    }
}

#[test]
fn a_copy_that_was_never_made_is_written_without_a_warning() {
    let host = Host::new(MemoryMachine::new(0));
    let replica = Replica::new(host.clone(), Storage::Plain, "l".into());
    let mut view = replica.empty_view().unwrap();
    replica.checkpoint(&view).unwrap();
    view.head.state.membership.version.active = Some(tallyfold_model::Version::V11);
    let log = tracing_subscriber::fmt().with_writer(|| -> std::io::Sink { panic!("it warns") });
    tracing::subscriber::with_default(log.finish(), || replica.scrub(&view)).unwrap();
    host.read("l/spare-head").unwrap();
}
