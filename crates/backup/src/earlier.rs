//! The backups that later ones have replaced, which stay for some days.
//!
//! Successive backups share most files. One that the newest no longer lists moves to `earlier/tables`, so a pattern
//! over a table's own folder still finds just one snapshot. Each backup ends by deleting all the files there that no
//! manifest which stays lists, so it also clears up after one that was killed.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use tallyfold_model::{Code, Result, Snapshot};

use crate::{
    Destination, Manifest, StoredManifest,
    completion::delete_from_disk,
    destination::{COPIED_AT_ONCE, TABLES_FOLDER},
    location::refused,
};

const EARLIER_FOLDER: &str = "earlier";
const MANIFESTS_FOLDER: &str = "earlier/manifests";
/// It keeps a pattern for all Parquet files from finding these.
const SUFFIX: &str = ".earlier";
/// It has the number that was last given, so that a backup by hand does not undo the schedule's choice.
const KEEP_DAYS_FILE: &str = "keep-days";
const USUAL_KEEP_DAYS: u16 = 7;
const DAY: Duration = Duration::from_secs(24 * 3600);

/// A backup that another has replaced.
pub struct Earlier {
    /// Its snapshot.
    pub snapshot: Snapshot,
    /// When it was completed.
    pub written: SystemTime,
    /// When it was replaced, if that can be told.
    replaced: Option<SystemTime>,
    series: String,
    generation: u64,
    path: Path,
}

impl Destination {
    /// The earlier backups, in their order within each [series](Manifest::series).
    pub async fn earlier(&self) -> Result<Vec<Earlier>> {
        let parse = |(name, replaced): (String, _)| {
            let mut fields = name.strip_suffix(".json")?.split('-');
            let series = fields.next()?.into();
            let mut next = || fields.next()?.parse().ok();
            let (generation, snapshot, seconds) = (next()?, Snapshot(next()?), next()?);
            let written = UNIX_EPOCH.checked_add(Duration::from_secs(seconds))?;
            let path = self.path(MANIFESTS_FOLDER).join(name.as_str());
            Some(Earlier { snapshot, written, replaced, series, generation, path })
        };
        let files = self.dated_files(MANIFESTS_FOLDER).await?;
        let mut all = Vec::from_iter(files.into_iter().filter_map(parse));
        all.sort_by(|a, b| (&a.series, a.generation).cmp(&(&b.series, b.generation)));
        Ok(all)
    }

    /// The manifest of one, unless it has been deleted meanwhile.
    pub async fn read_earlier(&self, earlier: &Earlier) -> Result<Option<Manifest>> {
        Ok(self.read_manifest_at(&earlier.path).await?.map(|stored| stored.manifest))
    }

    /// For how many days earlier backups stay. The destination remembers a number that is given.
    pub(crate) async fn settle_keep_days(&self, given: Option<u16>) -> Result<u16> {
        let path = self.path(KEEP_DAYS_FILE);
        if let Some(days) = given {
            return self.write(&path, format!("{days}\n").into()).await.map(|_| days);
        }
        let Some((text, _)) = self.read(&path).await? else { return Ok(USUAL_KEEP_DAYS) };
        let damaged = |_| refused(format!("{} is damaged; give --keep-days", self.shown(&path)));
        String::from_utf8_lossy(&text).trim().parse().map_err(damaged)
    }

    /// Lets the `old` backup, and all earlier ones, outlast the new one's deletion of the files that it leaves
    /// `unlisted`. It is safe to repeat.
    pub(crate) async fn keep_as_earlier(
        &self,
        old: Option<&StoredManifest>,
        new: &Manifest,
        unlisted: &BTreeSet<Path>,
    ) -> Result<()> {
        let mut dropped = BTreeSet::new();
        if let Some(old) = old {
            let Manifest { generation, snapshot, .. } = old.manifest;
            dropped = &self.paths_of(&old.manifest) - &self.paths_of(new);
            // It comes first, so that no file lies among the earlier ones which nothing lists.
            if !dropped.is_empty() || snapshot != new.snapshot {
                let seconds =
                    old.written().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
                let name =
                    format!("{}-{generation}-{snapshot}-{seconds}.json", old.manifest.series());
                self.write(&self.path(MANIFESTS_FOLDER).join(name), old.manifest.encode().into())
                    .await?;
            }
        }
        // Earlier backups may have shared these with one whose manifest has been moved away.
        if !unlisted.is_subset(&dropped) {
            let (needed, are_sound) =
                self.files_of(&Vec::from_iter(&self.earlier().await?)).await?;
            let there = self.earlier_files().await?;
            let is_lacking =
                |it: Path| (needed.contains(&it) || !are_sound) && !there.contains(&it);
            dropped.extend(unlisted.iter().filter(|it| is_lacking(self.earlier_path(it))).cloned());
        }
        let copies = stream::iter(dropped)
            .map(async |file| self.copy(&file, &self.earlier_path(&file)).await);
        copies.buffer_unordered(COPIED_AT_ONCE).try_collect().await.map_err(|error| {
            refused(format!(
                "{}; an earlier backup needs that file, so run this one again, or give up the \
                 earlier backups with --keep-days 0",
                error.message
            ))
        })
    }

    /// Deletes those that were replaced too long ago, unless a restore holds them. `newest` was written `now`.
    pub(crate) async fn delete_earlier(
        &self,
        newest: &Manifest,
        now: SystemTime,
        keep_days: u16,
        held_generations: &BTreeSet<u64>,
    ) -> Result<()> {
        let is_due = |it: &Earlier| {
            let is_old = |at| keep_days == 0 || at + DAY * keep_days.into() <= now;
            it.replaced.is_some_and(is_old) && !held_generations.contains(&it.generation)
        };
        // The files are listed first, since the next backup writes an earlier manifest before it copies any.
        let mut unneeded = self.earlier_files().await?;
        let mut leftovers =
            self.parts_on_disk(&format!("{EARLIER_FOLDER}/{TABLES_FOLDER}"), SUFFIX)?;
        let all = self.earlier().await?;
        let (due, staying): (Vec<_>, Vec<_>) = all.iter().partition(|it| is_due(it));
        let (mut needed, are_sound) = self.files_of(&staying).await?;
        // The next backup may be copying these just now.
        needed.extend(self.paths_in(newest).map(|(it, _)| self.earlier_path(&it)));
        unneeded = &unneeded - &needed;
        let names = BTreeSet::from_iter(needed.iter().filter_map(Path::filename));
        leftovers.retain(|(name, _)| !names.contains(name.split('#').next().unwrap_or(name)));
        // A manifest that stays and is damaged may list any file, and may yet be put back.
        if !are_sound {
            unneeded = &unneeded & &self.files_of(&due).await?.0;
            leftovers.clear();
        }
        self.delete(&Vec::from_iter(unneeded)).await?;
        delete_from_disk(leftovers)?;
        self.delete(&Vec::from_iter(due.iter().map(|it| it.path.clone()))).await
    }

    async fn earlier_files(&self) -> Result<BTreeSet<Path>> {
        let objects = self.objects_in(&self.path(EARLIER_FOLDER).join(TABLES_FOLDER)).await?;
        Ok(objects
            .into_iter()
            .map(|it| it.location)
            .filter(|it| it.as_ref().ends_with(SUFFIX))
            .collect())
    }

    /// Where a file lies once the newest backup no longer lists it.
    pub(crate) fn earlier_path(&self, file: &Path) -> Path {
        let path = self.mirrored(&self.path(EARLIER_FOLDER), file);
        Path::parse(format!("{path}{SUFFIX}")).expect("the suffix has no special sign")
    }

    fn paths_of(&self, manifest: &Manifest) -> BTreeSet<Path> {
        self.paths_in(manifest).map(|(path, _)| path).collect()
    }

    /// Where the files of some backups would lie as earlier ones, and whether all their manifests are sound.
    async fn files_of(&self, backups: &[&Earlier]) -> Result<(BTreeSet<Path>, bool)> {
        let (mut files, mut are_sound) = (BTreeSet::new(), true);
        for earlier in backups {
            match self.read_earlier(earlier).await {
                Ok(Some(it)) => {
                    files.extend(self.paths_in(&it).map(|(it, _)| self.earlier_path(&it)))
                }
                Err(error) if error.code != Code::Corrupt => return Err(error),
                Ok(None) => {}
                Err(_) => are_sound = false,
            }
        }
        Ok((files, are_sound))
    }
}
