//! The declarations under which a saved batch may have been read, by which its replay is recognised.
//!
//! A table records its names with each alteration, but its former defaults only as a list. So each *era*, which is
//! the time between two changes of names, is paired with those defaults that it may have had. They name none of
//! the later columns, and their [stamp](crate::fill) tells between which fills they were in force.

use std::{collections::BTreeMap, iter::once, sync::Arc};

use crate::{RESTORING, Snapshot, Table, TableSpec};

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
        // A restore adds the filled columns first, under names of its own, so widths then say nothing of stamps.
        let mut former_names = self.history.alterations.iter().flat_map(|it| &it.former_names);
        let is_restored = former_names.any(|(_, name)| name.starts_with(&format!("#{RESTORING}")));
        let eras =
            once(Era { spec: present.clone(), least_width: 0 }).chain(self.eras(present, since));
        eras.enumerate().flat_map(move |(nth, Era { spec, least_width })| {
            let (width, least_stamp) = (spec.columns.len(), self.stamp_within(least_width));
            let former = declared.former_defaults.iter().rev().filter(move |defaults| {
                let stamp = self.stamp_among(defaults);
                (is_restored || least_stamp <= stamp || stamp == first_stamp)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Alteration, Column, ColumnDefault, ColumnType, Fill, Fills, TableId};

    fn column(name: String) -> Column {
        Column { name, column_type: ColumnType::Int, nullable: true }
    }

    /// Adds a filled column with a default. If there is a column of that name, this takes its place.
    fn fill(table: &mut Table, name: String) {
        let (mut spec, at) = (table.spec.clone(), table.spec.columns.len());
        if let Some(old) = spec.columns.iter().position(|it| it.name == name) {
            spec.columns[old].name = spec.hidden_name(old);
            spec.change_rules(old, |it| (it.default, it.is_dropped) = (None, true));
        }
        spec.columns.push(column(name));
        let stamp_column =
            spec.stamp_column().unwrap_or_else(|| spec.add_hidden_column(ColumnType::Int));
        let declared = Arc::make_mut(&mut spec.declared);
        declared.former_defaults.push(table.spec.declared.constant_defaults());
        declared.tightenings += 1;
        let fills =
            declared.fills.get_or_insert(Fills { stamp_column, by_column: BTreeMap::new() });
        fills.by_column.insert(
            at,
            Fill { value: "7".into(), now_micros: 0, zone: "UTC".into(), is_since_v13: false },
        );
        for (at, default) in [(at, 7), (stamp_column, spec.present_stamp())] {
            spec.change_rules(at, |it| {
                it.default = Some(ColumnDefault::Constant(default.to_string()))
            });
        }
        let now = Snapshot(2 + table.history.alterations.len() as u64);
        table
            .history
            .alterations
            .push(Alteration::between(&table.spec, &spec, now, table.watermark).into());
        table.spec = spec;
    }

    #[test]
    fn each_reading_that_a_table_has_had_is_among_a_few_for_each_alteration() {
        let orders: [fn(usize) -> usize; 2] = [|step| step / 2, |step| step % 30];
        for column_of in orders {
            let spec = TableSpec::plain("t", vec![column("k".into())]);
            let (mut table, mut past) = (Table::new(TableId(1), Snapshot(1), spec), Vec::new());
            for step in 0..60 {
                past.push(table.spec.clone());
                fill(&mut table, format!("c{}", column_of(step)));
            }
            for (saved_at, then) in (1..).map(Snapshot).zip(&past) {
                for since in [Snapshot::EMPTY, saved_at] {
                    let all = Vec::from_iter(table.former_declarations(since));
                    assert!(all.len() <= 4 * past.len(), "{}", all.len());
                    assert!(all.iter().all(|it| it.declared.former_defaults.is_empty()));
                    assert!(all.iter().any(|it| {
                        it.columns.starts_with(&then.columns)
                            && (0..it.columns.len())
                                .all(|at| it.rules(at).default == then.rules(at).default)
                    }));
                }
            }
        }
    }
}
