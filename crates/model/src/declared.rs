//! What a table's declaration says beyond how its rows are stored: defaults, constraints, and which columns are shown.
//!
//! All of it is carried out where rows come in, or where a query is planned. The stores know nothing of it. A dropped
//! column keeps its position under a name that no client uses, and one that changes its type is dropped and added anew.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Catalog, Column, ColumnType, Fills, Snapshot, Table, TableSpec, Version,
    encoding::positional_bytes,
};

/// The default declares nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declared {
    /// By position, for those columns that have any.
    pub columns: BTreeMap<usize, ColumnRules>,
    /// The condition of each `CHECK`, by its name. Text outlives any version of the planner.
    pub checks: BTreeMap<String, String>,
    /// The constant defaults that it has had before, by position. A batch that is sent again may have been saved by those.
    pub former_defaults: Vec<BTreeMap<usize, String>>,
    /// How often it was altered so that rows which fitted before may not fit any more.
    pub tightenings: u32,
    /// What each commit does to a temporary table.
    pub on_commit: Option<OnCommit>,
    /// The position of the last column that was filled, when it was added, by writing every row anew.
    /// Only version 11 did so.
    #[serde(default)]
    pub last_filled: Option<usize>,
    /// What older rows have in the columns that have been filled since version 12.
    #[serde(default, with = "crate::since_v12", skip_serializing_if = "Option::is_none")]
    pub fills: Option<Fills>,
    /// The position of the hidden column in which the rows of [shared](crate::RowOrigin::Shared) batches have their origins.
    #[serde(default, with = "crate::since_v12", skip_serializing_if = "Option::is_none")]
    pub origin_column: Option<usize>,
}

/// What is declared of one column.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ColumnRules {
    /// Its value in a row that leaves it out.
    pub default: Option<ColumnDefault>,
    /// Whether it became `NOT NULL` only later, so that stored rows which no longer count may have NULL.
    pub is_required: bool,
    /// Whether it is a `TIME`. That is stored as text, with one spelling for each value.
    pub is_time: bool,
    /// Whether it has been dropped.
    pub is_dropped: bool,
    /// The position of the dropped column in whose place it is shown, or was until it was dropped too.
    pub place: Option<usize>,
    /// Whether it was declared a `DOUBLE PRECISION` and not a `REAL`, which is stored alike.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_double: bool,
    /// If it is a plain `NUMERIC` that `CREATE TABLE AS` has made for a sum, the places which that sum had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub places_of_sum: Option<u8>,
    /// Whether it was declared a `REAL` under version 13 or later, and so is compared as one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_real: bool,
    /// Whether `CREATE TABLE AS` has made it of a wall-clock time. That is stored as the instant at which a clock in
    /// UTC shows the same.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_wall_clock: bool,
}

/// A `DEFAULT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnDefault {
    /// A value, as a CSV batch would spell it.
    Constant(String),
    /// An expression that reads the clock.
    Timed(String),
    /// The next number of a counter that the ledger keeps.
    Serial,
    /// A constant that loses something in the column's type.
    Cast {
        /// In the column's type, as a CSV batch would spell it.
        value: String,
        /// In its own type, as SQL. A later type of the column starts from this.
        original: String,
    },
    /// A [`Self::Serial`] that was declared as an `IDENTITY`.
    Identity,
}

impl ColumnDefault {
    /// Its value, if every batch gets the same one.
    pub fn constant(&self) -> Option<&String> {
        match self {
            Self::Constant(value) | Self::Cast { value, .. } => Some(value),
            Self::Timed(_) | Self::Serial | Self::Identity => None,
        }
    }

    /// Whether it numbers the rows.
    pub fn is_serial(&self) -> bool {
        matches!(self, Self::Serial | Self::Identity)
    }
}

/// `ON COMMIT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnCommit {
    /// `DELETE ROWS`.
    DeleteRows,
    /// `DROP`.
    Drop,
}

impl Declared {
    /// A check that depends on the zone of its session is kept as `in_time_zone('Europe/Zurich', condition)`.
    pub const IN_TIME_ZONE: &str = "in_time_zone";

    /// About how long its texts are.
    pub fn bytes(&self) -> usize {
        let defaults = self.columns.values().flat_map(|rules| &rules.default);
        let defaults = defaults.flat_map(|default| match default {
            ColumnDefault::Constant(text) | ColumnDefault::Timed(text) => vec![text],
            ColumnDefault::Serial | ColumnDefault::Identity => Vec::new(),
            ColumnDefault::Cast { value, original } => vec![value, original],
        });
        let former = self.former_defaults.iter().flat_map(BTreeMap::values);
        let fills = self.fills.iter().flat_map(|it| it.by_column.values()).map(|it| &it.value);
        defaults
            .chain(former)
            .chain(fills)
            .chain(self.checks.values())
            .map(|text| size_of::<String>() + text.len())
            .sum()
    }

    /// The positions of its `SERIAL` columns.
    pub fn serials(&self) -> impl Iterator<Item = usize> {
        self.columns
            .iter()
            .filter(|(_, rules)| rules.default.as_ref().is_some_and(ColumnDefault::is_serial))
            .map(|(&at, _)| at)
    }

    /// The defaults that are constants, by position.
    pub fn constant_defaults(&self) -> BTreeMap<usize, String> {
        let constant = |(&at, rules): (&usize, &ColumnRules)| {
            Some((at, rules.default.as_ref()?.constant()?.clone()))
        };
        self.columns.iter().filter_map(constant).collect()
    }
}

impl Table {
    /// Whether an `ALTER TABLE` has moved the rows of a batch that was saved then to batches of its own.
    pub fn was_rewritten_since(&self, saved_at: Snapshot) -> bool {
        Some(saved_at) <= self.last_rewrite()
    }

    /// The snapshot of the last `ALTER TABLE` that has written every row anew, as those of version 11 did.
    pub fn last_rewrite(&self) -> Option<Snapshot> {
        let filled = self.spec.declared.last_filled?;
        Some(self.history.alterations.iter().rfind(|it| it.former_width <= filled)?.snapshot)
    }

    /// Whether a column may have been added and filled since a snapshot, whose rows then lack its values.
    pub fn was_filled_since(&self, name: &str, at: Snapshot) -> bool {
        let is_filled =
            |at| self.spec.fill(at).is_some() || Some(at) <= self.spec.declared.last_filled;
        let mut added = self.spec.columns.iter().enumerate().skip(self.column_names_at(at).len());
        added.any(|(at, it)| it.name == name && is_filled(at))
    }

    /// Whether a new declaration gives a column a name that another, which is still shown, once had.
    pub fn passes_a_name_in(&self, next: &TableSpec) -> bool {
        let renames = self.history.alterations.iter().flat_map(|it| &it.former_names);
        renames.filter(|(from, _)| !next.rules(*from).is_dropped).any(|(from, name)| {
            let holder = |spec: &TableSpec| spec.columns.iter().position(|it| it.name == *name);
            holder(&self.spec).is_none() && holder(next).is_some_and(|to| to != *from)
        })
    }

    /// Its columns for reading a snapshot, if any has got another type since. The dropped column that had
    /// the values then is shown in the place of that one, and under its name.
    pub fn spec_with_types_at(&self, at: Snapshot) -> Option<TableSpec> {
        let (then, place) = (self.column_names_at(at), |at| self.spec.place(at));
        // A column's name changes for the last time when it is dropped.
        let was_shown = |old: usize| then[old] != self.spec.columns[old].name;
        let mut former = None;
        for (new, _) in self.spec.shown().into_iter().filter(|(at, _)| then.len() <= *at) {
            let Some(old) =
                (0..then.len()).rfind(|&old| place(old) == place(new) && was_shown(old))
            else {
                continue;
            };
            let spec = former.get_or_insert_with(|| self.spec.clone());
            for (to, from) in [(new, old), (old, new)] {
                spec.columns[to].name.clone_from(&self.spec.columns[from].name);
                spec.change_rules(to, |rules| rules.is_dropped = to == new);
            }
        }
        former
    }
}

impl Catalog {
    /// The same with each column of the type that it had at a snapshot, if any has another now.
    pub fn with_types_at(&self, at: Snapshot) -> Option<Self> {
        let mut former = None;
        for (id, table) in self.tables.iter().filter(|(_, it)| it.history.has_renamed_since(at)) {
            if let Some(spec) = table.spec_with_types_at(at) {
                let tables = &mut former.get_or_insert_with(|| self.clone()).tables;
                Arc::make_mut(tables.get_mut(id)?).spec = spec;
            }
        }
        former
    }
}

impl TableSpec {
    /// What is declared of the column at a position.
    pub fn rules(&self, at: usize) -> &ColumnRules {
        const NONE: &ColumnRules = &ColumnRules {
            default: None,
            is_required: false,
            is_time: false,
            is_dropped: false,
            place: None,
            is_double: false,
            places_of_sum: None,
            is_real: false,
            is_wall_clock: false,
        };
        self.declared.columns.get(&at).unwrap_or(NONE)
    }

    /// Changes that.
    pub fn change_rules(&mut self, at: usize, change: impl FnOnce(&mut ColumnRules)) {
        let columns = &mut Arc::make_mut(&mut self.declared).columns;
        change(columns.entry(at).or_default());
        columns.retain(|_, rules| *rules != ColumnRules::default());
    }

    /// Adds a column that no client sees, and gives its position.
    pub fn add_hidden_column(&mut self, column_type: ColumnType) -> usize {
        let at = self.columns.len();
        self.columns.push(Column { name: self.hidden_name(at), column_type, nullable: true });
        self.change_rules(at, |rules| rules.is_dropped = true);
        at
    }

    /// A free name for the column at a position, which no client may use.
    pub fn hidden_name(&self, at: usize) -> String {
        let mut name = format!("{}{}.", Self::HIDDEN_PREFIX, at + 1);
        while self.columns.iter().any(|it| it.name == name) {
            name.push('1');
        }
        name
    }

    /// The name of a hidden column begins with this.
    pub const HIDDEN_PREFIX: &str = ".dropped.";

    /// The first version that understands it.
    pub fn since(&self) -> Version {
        let Declared { columns, checks, fills, .. } = &*self.declared;
        if columns.values().any(|rules| rules.is_real || rules.is_wall_clock)
            || fills.iter().flat_map(|it| it.by_column.values()).any(|it| it.is_since_v13)
            || checks.values().any(|it| it.contains(&format!("{}(", Declared::IN_TIME_ZONE)))
        {
            return Version::V13;
        }
        if positional_bytes(self).is_some() { Version::V11 } else { Version::V12 }
    }

    /// Whether a new row may have NULL in a column.
    pub fn takes_null(&self, at: usize) -> bool {
        self.columns[at].nullable && !self.rules(at).is_required
    }

    /// What SQL calls the type of a column.
    pub fn type_name(&self, at: usize) -> String {
        if self.rules(at).is_time {
            "TIME".into()
        } else if self.rules(at).is_wall_clock {
            "TIMESTAMP WITHOUT TIME ZONE".into()
        } else {
            self.columns[at].column_type.to_string()
        }
    }

    /// The columns that clients see, in that order, with their positions.
    pub fn shown(&self) -> Vec<(usize, &Column)> {
        let mut shown = Vec::from_iter(self.columns.iter().enumerate());
        shown.retain(|(at, _)| !self.rules(*at).is_dropped);
        shown.sort_by_key(|(at, _)| self.place(*at));
        shown
    }

    /// Where a column stands among the shown ones. It keeps that under a new name or type.
    pub fn place(&self, at: usize) -> usize {
        self.rules(at).place.unwrap_or(at)
    }

    /// The position that a column has after all changes of its type, unless it has been dropped.
    pub fn present_position(&self, at: usize) -> Option<usize> {
        (at..self.columns.len())
            .find(|&it| self.place(it) == self.place(at) && !self.rules(it).is_dropped)
    }

    /// Whether a column of an earlier declaration has been dropped, or its name has passed to another.
    pub fn displaces_a_column_of(&self, former: &Self) -> bool {
        let positions = BTreeMap::from_iter(self.columns.iter().map(|it| &it.name).zip(0..));
        former.shown().into_iter().any(|(at, column)| {
            self.rules(at).is_dropped
                || positions.get(&column.name).is_some_and(|&now: &usize| now != at)
        })
    }

    /// A table with only those columns, which takes the same rows. It has no key and no options.
    pub fn as_shown(&self) -> Self {
        let shown = self.shown();
        let mut spec = Self::plain(&self.name, shown.iter().map(|it| it.1.clone()).collect());
        Arc::make_mut(&mut spec.declared).checks = self.declared.checks.clone();
        for (nth, (at, _)) in shown.into_iter().enumerate() {
            spec.change_rules(nth, |it| {
                *it = ColumnRules { place: None, ..self.rules(at).clone() }
            });
        }
        spec
    }

    /// The same columns under other constant defaults, and without the constraints that may have come since.
    pub(crate) fn under_defaults(&self, defaults: &BTreeMap<usize, String>) -> Self {
        let mut spec = self.clone();
        let Declared { checks, columns, .. } = Arc::make_mut(&mut spec.declared);
        checks.clear();
        for at in 0..self.columns.len() {
            let rules = columns.entry(at).or_default();
            rules.default = defaults.get(&at).cloned().map(ColumnDefault::Constant);
            rules.is_required = false;
        }
        columns.retain(|_, rules| *rules != ColumnRules::default());
        spec
    }
}
