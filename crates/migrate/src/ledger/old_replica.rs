//! Reads a replica that an earlier release has left: its checkpoint, its index and its log.

use std::{path::Path, sync::Arc};

use openraft::{EntryPayload, LogIdOptionExt};
use tallyfold_host::Host;
use tallyfold_ledger::{
    Storage,
    storage::{
        LogEntry, LogId, Membership, Pair, Run, Salvage, decode,
        frame::{self, Salt},
        open_index, parse_name,
    },
};
use tallyfold_model::{Error, Result, Snapshot};

use crate::{format2, format3, format4};

/// The pairs of an old index, in order.
pub type OldPairs = Box<dyn Iterator<Item = Result<Pair>>>;

/// A checkpoint, whose state has the layout `S`.
#[derive(Default, serde::Deserialize)]
pub struct Checkpoint<S = format4::State> {
    /// Names its index.
    generation: u64,
    pub applied: Option<LogId>,
    pub membership: Arc<Membership>,
    pub state: S,
}

impl<S: serde::de::DeserializeOwned> Checkpoint<S> {
    fn read(body: &[u8], convert: fn(S) -> format4::State) -> Result<Checkpoint> {
        let Self { generation, applied, membership, state } = frame::value(body)?;
        Ok(Checkpoint { generation, applied, membership, state: convert(state) })
    }
}

pub struct OldReplica {
    folder: String,
    /// That of its checkpoint, unless it has none that can be read.
    pub format: Option<u8>,
    pub checkpoint: Checkpoint,
    /// The entries that follow the checkpoint without a gap, committed or not.
    pub tail: Vec<LogEntry>,
    /// Where its log would end if none of its files were damaged.
    pub true_end: Option<LogId>,
}

/// Deletes the files from before its migration that have been put back into a replica which has run since.
/// It then counts as damaged, and gets what it lacks from the others. To convert those files instead
/// would lose the newer entries.
pub fn remove_superseded_files(host: &Host, folder: &str) -> Result<()> {
    let log = host.list(&format!("{folder}/log")).unwrap_or_default();
    let log = log.iter().filter_map(|it| Some((format!("{folder}/log/{it}"), parse_name(it)?.1)));
    let log = Vec::from_iter(log);
    let read = |path: &str| host.read(path).unwrap_or_default();
    let singles = ["head", "vote"].map(|name| (format!("{folder}/{name}"), Salt::default()));
    let old = Vec::from_iter(singles.iter().chain(&log).filter(|(path, salt)| {
        frame::first_frame(&read(path), *salt).is_some_and(|it| format4::FORMATS.contains(&it.0))
    }));
    let has_newer_entries = |(path, salt): &(String, Salt)| {
        let frames = frame::unseal::<Vec<Run>>(&read(path), *salt).unwrap_or_default();
        frames.iter().flatten().any(|run| run.last().is_some())
    };
    if old.is_empty() || !log.iter().any(has_newer_entries) {
        return Ok(());
    }
    tracing::warn!(folder, "files from before the migration are deleted from the ledger");
    old.iter().try_for_each(|(path, _)| crate::folder::remove(host, path))
}

/// Whether an earlier release has written the replica in a folder. What cannot be read says nothing.
pub fn is_old(host: &Host, folder: &str) -> bool {
    let of_head = format4::is_old_file(&host.read(&format!("{folder}/head")).unwrap_or_default());
    let of_log = || {
        host.list(&format!("{folder}/log")).ok()?.iter().find_map(|name| {
            let file = host.read(&format!("{folder}/log/{name}")).ok()?;
            let (format, _) = frame::first_frame(&file, parse_name(name)?.1)?;
            Some(format4::FORMATS.contains(&format))
        })
    };
    of_head.or_else(of_log).unwrap_or(false)
}

impl OldReplica {
    /// Without its checkpoint a replica is still whole if its log has never been purged. Blocks.
    pub fn read(host: &Host, folder: String, trusts_checkpoint: bool) -> Result<Self> {
        let head = frame::read(host, &format!("{folder}/head"))?;
        let found = frame::first_frame(&head, Salt::default());
        let mut checkpoint = match found {
            Some((2, body)) => {
                Checkpoint::read(body, |state: format2::State| format3::State::from(state).into())?
            }
            Some((3, body)) => Checkpoint::read(body, format3::State::into)?,
            Some((_, body)) => frame::value(body)?,
            None => Checkpoint::default(),
        };
        let applied = checkpoint.applied;
        if !trusts_checkpoint {
            checkpoint = Checkpoint::default();
        }
        let mut runs = Vec::new();
        for name in host.list(&format!("{folder}/log"))? {
            if let Some((_, salt)) = parse_name(&name) {
                let file = host.read(&format!("{folder}/log/{name}"))?;
                if frame::first_frame(&file, salt).is_some_and(|it| it.0 == frame::FORMAT) {
                    // The old files were put into the folder of an empty replica.
                    continue;
                }
                let frames = frame::unseal_formats::<Vec<Run>>(&file, salt, format4::FORMATS)?;
                runs.extend(frames.into_iter().flatten());
            }
        }
        let log = Salvage::of(runs, None, checkpoint.applied);
        let mut tail = log.kept();
        tail.retain(|entry| checkpoint.applied.next_index() <= entry.log_id.index);
        let format = found.map(|(format, _)| format).filter(|_| trusts_checkpoint);
        Ok(Self { folder, format, checkpoint, tail, true_end: log.true_end().max(applied) })
    }

    /// The last entry that it can replay.
    pub fn last(&self) -> Option<LogId> {
        self.tail.last().map(|entry| entry.log_id).or(self.checkpoint.applied)
    }

    /// The replicas and the voters, as of that entry.
    pub fn membership(&self) -> Membership {
        let logged = self.tail.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(it) => Some(Membership::new(Some(entry.log_id), it.clone())),
            _ => None,
        });
        logged.unwrap_or_else(|| Membership::clone(&self.checkpoint.membership))
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot(self.checkpoint.applied.map_or(0, |id| id.index))
    }

    /// All that its index has of any table. It is `Corrupt` unless a replay from the checkpoint finds
    /// every record that it needs. Blocks.
    pub fn pairs(&self, host: &Host, data_dir: &Path) -> Result<OldPairs> {
        let path = format!("{}/index-{:016x}", self.folder, self.checkpoint.generation);
        let (note, pairs): (_, OldPairs) = match self.format {
            None => return Ok(Box::new(std::iter::empty())),
            Some(2) => format2::open_index(&data_dir.join(path))?,
            Some(_) => {
                let index = open_index(&Storage::Lsm(data_dir.into()), host, path)?;
                (index.get(format4::index::SYNCED)?, Box::new(index.all()))
            }
        };
        let note = note.unwrap_or_default();
        let (synced, swept) =
            decode(&note).or_else(|_| decode(&note).map(|synced| (synced, Snapshot::EMPTY)))?;
        match (swept..=synced).contains(&self.snapshot()) {
            true => Ok(pairs),
            false => Err(Error::corrupt("the ledger's index is not that of its checkpoint")),
        }
    }
}
