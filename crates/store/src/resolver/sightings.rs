//! What is remembered of the rows that a resolver has seen, so that few new ones must be searched for.
//! None of it is kept on disk. All that is here blocks.

use std::sync::Arc;

use tallyfold_codec::{Expression, Slice, Tile};
use tallyfold_host::lock::RwLock;
use tallyfold_model::{Result, Snapshot, Span, TimeSpan};

use super::{
    recent_keys::{Candidates, RecentKeys},
    rows::Rows,
    seen_keys::{self, SeenKeys},
};
use crate::{
    batch::{Position, Wanted},
    folder::Folder,
    key::{Fingerprint, Key, KeyColumns, series_of, versions_of},
    segment::SegmentMetadata,
    selection::Role,
    series_table::{Cohort, Cursor, SeriesTable, Standing},
};

/// So many keys are computed at a time.
const SLICE_ROWS: usize = 1 << 14;
/// The floor is lowered once so many rows have come from below it, if those are most.
const ROWS_WORTH_A_LOWER_FLOOR: usize = 1 << 14;

/// The keys of so many blocks may be read to lower the floor, and of so many rows for each that came from
/// below it. Readers wait meanwhile, so one batch of last year's readings must not have the year read.
const AFFORDABLE_BLOCKS: u64 = 128;
const AFFORDABLE_ROWS_PER_SUSPECT: u64 = 64;

/// A new row that may have a rival.
#[derive(Clone, Copy)]
pub struct Suspect {
    pub key: Key,
    pub batch: Position,
    pub standing: Standing,
    pub version: i128,
    cohort: Option<Cohort>,
}

pub struct Sightings {
    table: Arc<RwLock<SeriesTable>>,
    /// Every stored row from this time on has been shown. It is `None` until some have.
    floor: Option<i64>,
    recent: RecentKeys,
    pub seen: SeenKeys,
    /// How many rows have come lately, and how many of those from below the floor.
    rows: usize,
    rows_below_floor: usize,
    all_rows_below_floor: u64,
}

impl Sightings {
    pub fn new(folder: &Folder) -> Self {
        Self {
            table: folder.series.clone(),
            floor: None,
            recent: RecentKeys::new(folder.context.recent_keys.clone()),
            seen: SeenKeys::default(),
            rows: 0,
            rows_below_floor: 0,
            all_rows_below_floor: 0,
        }
    }

    /// Takes in the next rows of a tile of a step, and adds their suspects.
    pub fn show(
        &mut self,
        (rows, step, are_unerased): (&Rows, Span, bool),
        (tile, batches): (&mut Tile, &[(Wanted, Role)]),
        (suspects, is_first): (&mut Vec<Suspect>, bool),
    ) -> Result<()> {
        let mut slices = Runs::next_of(tile, rows, rows.columns.version)?;
        if let Some(first) = slices.first().filter(|_| is_first) {
            self.cover(rows, step, &first.times)?;
        }
        let filter = self.seen.filter(&rows.shard.folder);
        if let Some(mut filter) = filter.as_ref().map(|filter| filter.lock()) {
            for runs in &mut slices {
                runs.are_new = runs.keys().map(|key| seen_keys::enter(&mut filter, key)).collect();
            }
        }
        let cleared =
            self.show_runs(&slices, batches, (true, are_unerased), |it| suspects.push(it));
        if filter.is_some() {
            let keys = slices.iter().map(|runs| runs.times.len()).sum();
            self.seen.note_entered(&rows.shard.folder, keys, cleared);
        }
        self.fit(step.through);
        Ok(())
    }

    /// Reads the keys of the batches through a snapshot into a [filter](seen_keys), if that is worth it. No later row
    /// may have been shown, unless it will be again.
    pub fn consider_filter(&mut self, rows: &Rows, through: Snapshot) -> Result<()> {
        let (folder, span, mut keys) = (&rows.shard.folder, Span::through(through), 0);
        let weight = || folder.shard_state.lock().weight_in(span);
        let Some(mut filter) = self.seen.begin(folder, weight) else { return Ok(()) };
        rows.visit(span, None, |mut tile, _| {
            while !tile.is_finished() {
                for key in Runs::next_of(&mut tile, rows, None)?.iter().flat_map(Runs::keys) {
                    keys += u64::from(seen_keys::enter(&mut filter, key));
                }
            }
            Ok(())
        })?;
        self.seen.finish(folder, filter, keys);
        Ok(())
    }

    /// Takes in that the rows of a tile are committed and unerased. They need not be `resolved`.
    pub fn prove(&mut self, mut tile: Tile, rows: &Rows, resolved: Snapshot) -> Result<()> {
        while !tile.is_finished() {
            let mut cursor = Cursor::default();
            for runs in Runs::next_of(&mut tile, rows, None)? {
                let (mut table, mut end) = (self.table.write(), 0);
                for (series, times) in runs.each() {
                    end += times.len();
                    cursor.turn_to(runs.batch_before(end));
                    times.iter().max().inspect(|&&it| table.prove(&mut cursor, series, it));
                }
            }
            self.fit(resolved);
        }
        Ok(())
    }

    /// Says how many rows only the filter has cleared.
    fn show_runs(
        &mut self,
        slices: &[Runs],
        batches: &[(Wanted, Role)],
        (is_indexed, are_unerased): (bool, bool),
        mut suspect: impl FnMut(Suspect),
    ) -> usize {
        let mut cleared = 0;
        let (recent, floor) = (&mut self.recent, self.floor.unwrap_or(i64::MAX));
        let (mut sources, mut cursor) = (vec![None; batches.len()], Cursor::default());
        for runs @ Runs { batches: of_row, .. } in slices {
            for &batch in of_row.iter().filter(|_| is_indexed) {
                sources[batch as usize]
                    .get_or_insert_with(|| recent.list(batches[batch as usize].0.position()));
            }
            let (mut run, mut row, mut table) = (0, 0, self.table.write());
            table.prefetch(runs.unexpected_series());
            while let Some(&series) = runs.series.get(run) {
                let times = &runs.times[row..][..runs.length(run)];
                let mut may_pass = runs.lengths.is_none() && of_row.len() == 1;
                cursor.turn_to(runs.batch_before(row + times.len()));
                let terms = (&mut cursor, floor, are_unerased);
                table.show(terms, (series, times), |time, standing, cohort| {
                    let (key, is_late) = (Key { time, series }, standing != Standing::First);
                    let is_suspect = is_late && runs.are_new.get(row) != Some(&true);
                    cleared += usize::from(is_late && !is_suspect);
                    let batch = of_row[row.min(of_row.len() - 1)] as usize;
                    if let Some(Some(source)) = sources[batch] {
                        may_pass &= recent.show(source.of_suspects(is_suspect), key, cohort);
                    }
                    if is_suspect {
                        let batch = batches[batch].0.position();
                        let version = runs.versions.get(row).copied().unwrap_or(i128::MIN);
                        suspect(Suspect { key, batch, standing, version, cohort });
                    }
                    (may_pass, row) = (may_pass && !is_late, row + 1);
                });
                run += 1;
                // The rows that follow in a batch are mostly just like this one, and the index has them already.
                if may_pass {
                    let later = (&runs.series[run..], &runs.times[row..]);
                    let passed = table.pass((&mut cursor, are_unerased), times[0], later);
                    (run, row) = (run + passed, row + passed);
                }
            }
        }
        recent.enter();
        cleared
    }

    /// No row after the snapshot `shown` has been shown.
    fn fit(&mut self, shown: Snapshot) {
        let mut table = self.table.write();
        // The index cannot be asked about a series whose cohort is forgotten.
        if table.fit() && self.recent.after < shown {
            self.recent.begin_after(shown);
        }
        self.floor = self.floor.map(|floor| floor.max(table.lowest_floor));
        self.recent.fit();
    }

    /// Sees to it that the newest times are known from about these on, unless few rows are that old.
    fn cover(&mut self, rows: &Rows, step: Span, times: &[i64]) -> Result<()> {
        let old_floor = self.floor;
        self.rows += times.len();
        let below_floor =
            old_floor.map_or(0, |floor| times.iter().filter(|&&it| it < floor).count());
        self.rows_below_floor += below_floor;
        self.all_rows_below_floor += below_floor as u64;
        let is_too_high = self.rows_below_floor >= ROWS_WORTH_A_LOWER_FLOOR.max(self.rows / 2);
        if self.rows > 4 * ROWS_WORTH_A_LOWER_FLOOR || is_too_high {
            (self.rows, self.rows_below_floor) = (0, 0);
        }
        if times.is_empty() || old_floor.is_some() && !is_too_high {
            return Ok(());
        }
        let median = *times.to_vec().select_nth_unstable(times.len() / 2).1;
        let (floor, flushed) = self.floor_for(rows, step, median);
        self.floor = Some(floor.min(old_floor.unwrap_or(floor)));
        let read = match old_floor {
            Some(old) if old <= floor => Ok(()),
            // This step may have passed over rows below the old floor already.
            Some(old) => self.read(
                rows,
                step,
                Span::through(step.through),
                Some(TimeSpan { first: floor, last: old - 1 }),
            ),
            None => {
                // A key without a time would have a single cell for each cohort.
                self.recent.begin_after(rows.columns.time.map_or(Snapshot(u64::MAX), |_| flushed));
                let newer = Some(TimeSpan { first: floor, ..TimeSpan::ALL });
                (self.read(rows, step, Span::through(flushed), newer)).and_then(|()| {
                    self.read(rows, step, Span { after: flushed, through: step.after }, None)
                })
            }
        };
        if read.is_err() {
            self.recent.begin_after(
                old_floor.map_or(Snapshot(u64::MAX), |_| step.through.max(self.recent.after)),
            );
            self.floor = old_floor.map(|old| old.max(self.table.read().lowest_floor));
        }
        read
    }

    /// A floor that is as low as wanted unless too much must be read for that, and where the segments end.
    fn floor_for(&self, rows: &Rows, step: Span, wanted: i64) -> (i64, Snapshot) {
        let (folder, lowest_floor) = (&rows.shard.folder, self.table.read().lowest_floor);
        let state = folder.shard_state.lock();
        let segments =
            Vec::from_iter(state.segments(Span::through(step.after)).map(|it| &it.metadata));
        let newest_time =
            |segment: &SegmentMetadata| segment.zone_map.times.map(|times| times.last);
        let later = segments.iter().filter(|it| newest_time(it) >= Some(wanted));
        let affordable = AFFORDABLE_BLOCKS * folder.context.config.block_rows as u64
            + AFFORDABLE_ROWS_PER_SUSPECT * self.all_rows_below_floor;
        let floor = match segments.last().and_then(|last| newest_time(last)) {
            // An empty shard has nothing to be read, however low the floor.
            _ if self.floor.is_none() && state.changed(step.after) == Snapshot::EMPTY => i64::MIN,
            Some(last)
                if rows.columns.time.is_some()
                    && later.map(|it| it.weight).sum::<u64>() > affordable =>
            {
                self.floor.unwrap_or(last.max(wanted))
            }
            _ => wanted,
        };
        let flushed = segments.last().map_or(Snapshot::EMPTY, |last| last.span.through);
        (floor.max(lowest_floor), flushed.min(step.after))
    }

    /// Takes in the rows that some earlier batches have of some times. If that is all times, it indexes them.
    fn read(&mut self, rows: &Rows, step: Span, span: Span, times: Option<TimeSpan>) -> Result<()> {
        rows.visit(span, times, |mut tile, batches| {
            while !tile.is_finished() {
                let slices = Runs::next_of(&mut tile, rows, None)?;
                self.show_runs(&slices, batches, (times.is_none(), false), |_| ());
                self.fit(step.through);
            }
            Ok(())
        })
    }

    /// See [`RecentKeys::note_examined`].
    pub fn note_examined(&mut self) {
        self.recent.note_examined();
    }

    /// The indexed batches of the other rows that may have a suspect's key, but for the suspects of its batch that are
    /// examined together with it.
    #[inline]
    pub fn rivals(&self, suspect: &Suspect) -> impl Iterator<Item = Position> {
        self.recent.rivals((suspect.key, suspect.cohort), suspect.batch)
    }

    /// The batches that the index knows nothing of.
    pub fn unindexed(&self, through: Snapshot) -> Span {
        Span::through(self.recent.after.min(through))
    }

    /// Those of the indexed batches that may have some keys.
    pub fn candidates(&self, keys: &[Key]) -> Candidates {
        let table = self.table.read();
        self.recent.candidates(keys.iter().map(|&key| (key, table.cohort_of(key.series))))
    }
}

/// The keys of some rows, as runs of one series.
struct Runs {
    series: Vec<Fingerprint>,
    /// `None` if each run is one row.
    lengths: Option<Vec<u32>>,
    times: Vec<i64>,
    /// It is empty unless they are wanted and the table has versions.
    versions: Vec<i128>,
    /// The place of each row's batch in its block, or the only one.
    batches: Vec<u32>,
    /// Whether the filter of all keys lacked each. It is empty if there is none.
    are_new: Vec<bool>,
}

impl Runs {
    fn length(&self, run: usize) -> usize {
        self.lengths.as_ref().map_or(1, |lengths| lengths[run] as usize)
    }

    /// The series of the single rows whose time is not that of the row before, as are corrections.
    fn unexpected_series(&self) -> impl Iterator<Item = Fingerprint> {
        let times = if self.lengths.is_none() { &self.times[..] } else { &[] };
        let rows = times.array_windows().enumerate().filter(|(_, [last, own])| own != last);
        rows.map(|(before, _)| self.series[before + 1])
    }

    /// The place of the batch that has the last of so many rows.
    fn batch_before(&self, end: usize) -> usize {
        self.batches[end.clamp(1, self.batches.len()) - 1] as usize
    }

    /// Each run's series and times.
    fn each(&self) -> impl Iterator<Item = (Fingerprint, &[i64])> {
        let mut rest = &self.times[..];
        self.series.iter().enumerate().map(move |(run, &series)| {
            let times;
            (times, rest) = rest.split_at(self.length(run));
            (series, times)
        })
    }

    fn keys(&self) -> impl Iterator<Item = Key> {
        self.each().flat_map(|(series, times)| times.iter().map(move |&time| Key { time, series }))
    }

    /// Those of as many of a tile's next rows as may be held.
    fn next_of(tile: &mut Tile, rows: &Rows, version: Option<usize>) -> Result<Vec<Self>> {
        let (mut all, mut room) = (Vec::new(), rows.shard.folder.context.config.held_rows());
        while !tile.is_finished() && room > 0 {
            let slice = tile.next_slice(SLICE_ROWS.min(room))?;
            room = room.saturating_sub(slice.rows());
            if slice.rows() > 0 {
                let batches =
                    if let &[only] = tile.batches() { vec![only] } else { slice.batches()? };
                let versions = version.map(|at| slice.column(at, None)).transpose()?;
                let versions =
                    versions.map_or(Vec::new(), |it| versions_of(Some(it), slice.rows()));
                all.push(Self { versions, ..Self::of(&slice, rows.columns, batches)? });
            }
        }
        Ok(all)
    }

    fn of(slice: &Slice, columns: &KeyColumns, batches: Vec<u32>) -> Result<Self> {
        let entries = slice.entries();
        let has_runs =
            columns.series.iter().all(|&at| entries.can_evaluate(&Expression::column(at)));
        let lengths = has_runs.then(|| entries.counts().to_vec());
        let series = match &lengths {
            Some(lengths) => {
                let values = columns.series.iter().map(|&at| Expression::column(at));
                let values = values.map(|column| entries.evaluate(&column)?.into_array());
                series_of(&values.collect::<Result<Vec<_>>>()?, lengths.len())
            }
            None => columns.series_in(slice)?,
        };
        let (times, (versions, are_new)) = (columns.times_in(slice)?, Default::default());
        Ok(Self { series, lengths, times, versions, batches, are_new })
    }
}
