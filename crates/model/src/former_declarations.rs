//! The declarations under which a saved batch may have been read, by which its replay is recognised.
//!
//! A table records its names with each alteration, but its former defaults only as a list. So each *era*, which is
//! the time between two changes of names, is paired with those defaults that it may have had. They name none of
//! the later columns, and their [stamp](crate::fill) tells between which fills they were in force.

use std::{collections::BTreeMap, iter::once, sync::Arc};

use crate::{Snapshot, Table, TableSpec};

/// The columns at the end of an era, and how many there were at its start.
struct Era {
    spec: TableSpec,
    least_width: usize,
}

impl Table {
    /// Its columns as they were before each alteration that may have given a name in a batch another meaning,
    /// newest first and back to a snapshot, also under its former defaults and without later constraints. Each is
    /// made when it is asked for.
    pub fn former_declarations(&self, since: Snapshot) -> impl Iterator<Item = TableSpec> + Send {
        let declared = &self.spec.declared;
        let mut present = self.spec.clone();
        Arc::make_mut(&mut present.declared).former_defaults = Vec::new();
        // A producer may have given its batch the names of any later time, and left its defaults to the table.
        let first_stamp = self.stamp_within(self.column_names_at(since).len());
        let eras =
            once(Era { spec: present.clone(), least_width: 0 }).chain(self.eras(present, since));
        eras.enumerate().flat_map(move |(nth, Era { spec, least_width })| {
            let (width, least_stamp) = (spec.columns.len(), self.stamp_within(least_width));
            let former = declared.former_defaults.iter().rev().filter(move |defaults| {
                let stamp = self.stamp_among(defaults);
                (least_stamp <= stamp || stamp == first_stamp)
                    && defaults.range(width..).next().is_none()
            });
            let loosened = (declared.tightenings > 0)
                .then(|| spec.under_defaults(&declared.constant_defaults()));
            let as_declared = (nth > 0).then(|| spec.clone());
            as_declared
                .into_iter()
                .chain(loosened)
                .chain(former.map(move |it| spec.under_defaults(it)))
        })
    }

    /// Those that have ended at a snapshot or later, newest first.
    fn eras(&self, mut spec: TableSpec, since: Snapshot) -> impl Iterator<Item = Era> + Send {
        // A condition has the present names.
        Arc::make_mut(&mut spec.declared).checks.clear();
        let mut alterations = self.history.alterations.iter().rev().peekable();
        let ends_era = |it: &crate::Alteration, after: &TableSpec| {
            // Until there is a column `Kwh`, that name means `kwh`.
            let mut added = after.columns.iter().skip(it.former_width);
            !it.former_names.is_empty() || added.any(|it| it.name != it.name.to_lowercase())
        };
        while let Some(later) = alterations.next_if(|it| !ends_era(it, &spec)) {
            spec.columns.truncate(later.former_width);
        }
        std::iter::from_fn(move || {
            let end = alterations.next().filter(|it| it.snapshot >= since)?;
            spec.columns.truncate(end.former_width);
            end.former_names.iter().for_each(|(at, name)| spec.columns[*at].name.clone_from(name));
            let last = spec.clone();
            while let Some(within) = alterations.next_if(|it| !ends_era(it, &spec)) {
                spec.columns.truncate(within.former_width);
            }
            Some(Era { spec: last, least_width: spec.columns.len() })
        })
    }

    /// The stamp that new rows got while it had so many columns.
    fn stamp_within(&self, width: usize) -> usize {
        self.spec.fills().rfind(|&(at, _)| at < width).map_or(0, |(at, _)| at + 1)
    }

    fn stamp_among(&self, defaults: &BTreeMap<usize, String>) -> usize {
        self.spec.stamp_column().and_then(|at| defaults.get(&at)?.parse().ok()).unwrap_or(0)
    }
}
