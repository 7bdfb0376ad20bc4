//! A table's columns and constraints, as `CREATE TABLE` and `ALTER TABLE` change them one by one.
//!
//! No stored row is touched. Existing rows get their new values from [fills](crate::fill). Where they must be shown
//! to take those, or to keep a new rule, queries follow the change in its transaction.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    sync::Arc,
};

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, AlterColumnOperation, ColumnOption, DataType as Written},
};
use tallyfold_model::{
    Code, Column, ColumnDefault, ColumnRules, ColumnType, Error, Fill, Fills, Reason, TableSpec,
    time::SessionZone,
};

use super::{
    column_types::{
        column_type, holds_all_of, is_double, is_identity, is_real, is_stored_wall_clock,
        places_of_sum, serial_type,
    },
    rules,
};
use crate::{
    Clock,
    ddl::{check_width, checked_name, column_position, free_name},
    error::{bad_sql, carry, unsupported},
    fill,
    layout::STORED,
    quoted, quoted_name,
    syntax::{self, name_of, sql_of},
    types, walk_expressions_mut,
};

pub(crate) const CONSTRAINTS: &str = "the only constraints are PRIMARY KEY, NOT NULL and CHECK";

/// How the query for a row that breaks a new constraint ends. Without that, it gives every such row.
pub const FIRST_FLAW: &str = " LIMIT 1";
/// How a probe begins that only shows that a long fill can be planned. It reads no row, and proves nothing of any.
pub const ONLY_PLANNED: &str = "EXPLAIN ";

/// A declaration while a statement changes it.
pub(crate) struct Draft {
    pub spec: TableSpec,
    /// The declaration from before the statement.
    former: TableSpec,
    clock: Clock,
    /// The value that each existing row is to get in some columns.
    fills: BTreeMap<usize, Fill>,
    /// Those of them that may fail on a row.
    unproven_fills: BTreeSet<usize>,
    /// The checks that existing rows must pass.
    unproven_checks: BTreeSet<String>,
    /// The columns in which they must have values.
    unproven_columns: BTreeSet<usize>,
    is_tightened: bool,
}

impl Draft {
    pub fn of(spec: TableSpec, clock: Clock) -> Self {
        let (fills, unproven_fills, unproven_checks, unproven_columns) = Default::default();
        Self {
            former: spec.clone(),
            spec,
            clock,
            fills,
            unproven_fills,
            unproven_checks,
            unproven_columns,
            is_tightened: false,
        }
    }

    /// Adds a column without its `CHECK`s, which may name later ones. Rows from before a column
    /// that `is_added` to a table have NULL there, even if they no longer count.
    pub fn add_column(&mut self, definition: &ast::ColumnDef, is_added: bool) -> Result<()> {
        let name = self.unused(&definition.name)?;
        let serial = serial_type(definition);
        if serial.is_some() && is_added {
            return Err(unsupported(format!(
                "\"{name}\" cannot be SERIAL, since it is added later"
            )));
        }
        let (column_type, is_time) =
            column_type(&name, serial.as_ref().unwrap_or(&definition.data_type))?;
        let at = self.spec.columns.len();
        self.spec.columns.push(Column {
            name: name.clone(),
            column_type,
            nullable: serial.is_none(),
        });
        check_width(at + 1)?;
        let numbering = match definition.options.iter().any(|it| is_identity(&it.option)) {
            true => ColumnDefault::Identity,
            false => ColumnDefault::Serial,
        };
        self.spec.change_rules(at, |it| {
            (it.is_time, it.default) = (is_time, serial.as_ref().map(|_| numbering));
            it.is_double = is_double(&definition.data_type);
            it.is_real = is_real(&definition.data_type, self.clock.version);
            it.is_wall_clock = is_stored_wall_clock(&definition.data_type);
            it.places_of_sum = places_of_sum(&definition.data_type);
        });
        for option in &definition.options {
            match &option.option {
                ColumnOption::NotNull if is_added => self.require_values(at),
                ColumnOption::NotNull | ColumnOption::PrimaryKey(_) => {
                    self.spec.columns[at].nullable = false
                }
                ColumnOption::Default(value) if self.spec.rules(at).default.is_none() => {
                    self.set_default(at, &sql_of(value))?
                }
                option if serial.is_some() && is_identity(option) => {}
                ColumnOption::Null | ColumnOption::Check(_) => {}
                other => {
                    return Err(unsupported(format!(
                        "the column \"{name}\" cannot have {other}: {CONSTRAINTS}"
                    )));
                }
            }
        }
        if !self.spec.takes_null(at)
            && definition.options.iter().any(|it| it.option == ColumnOption::Null)
        {
            return Err(bad_sql(format!("the column \"{name}\" cannot be both NULL and NOT NULL")));
        }
        if is_added && self.spec.rules(at).default.is_some() {
            let value = syntax::parse_expr(&rules::default_sql(&self.spec, at))?;
            let fill = fill::declare(value, &self.spec, at, self.clock)?;
            if fill::is_a_value(&fill, &self.spec)? {
                self.unproven_columns.remove(&at);
            } else {
                self.unproven_fills.insert(at);
            }
            self.fills.insert(at, fill);
        }
        Ok(())
    }

    /// Adds the `CHECK`s that stand beside a column.
    pub fn add_checks_of(&mut self, definition: &ast::ColumnDef) -> Result<()> {
        definition.options.iter().try_for_each(|option| match &option.option {
            ColumnOption::Check(check) => self.add_check(
                &ast::CheckConstraint { name: option.name.clone(), ..check.clone() },
                true,
            ),
            _ => Ok(()),
        })
    }

    pub fn add_check(&mut self, check: &ast::CheckConstraint, is_validated: bool) -> Result<()> {
        if check.enforced.is_some() {
            return Err(unsupported("a CHECK is always \"ENFORCED\""));
        }
        let condition = rules::condition(&check.expr, &self.spec, self.clock)?;
        let TableSpec { name: table, declared, primary_key, .. } = &self.spec;
        let is_taken = |name: &str| {
            declared.checks.contains_key(name) || primary_key.iter().any(|key| key.name == name)
        };
        let name = match check.name.as_ref().map(name_of) {
            Some(name) if is_taken(&name) => {
                let taken = Error::new(
                    Code::AlreadyExists,
                    format!("the constraint {name:?} already exists"),
                );
                return Err(carry(taken.because(Reason::DuplicateConstraint)));
            }
            Some(name) => checked_name(&name)?,
            None => {
                let table = table.split_once('.').map_or(&**table, |(_, name)| name);
                let stem = match &Vec::from_iter(rules::columns_in(&condition)?)[..] {
                    [only] => format!("{table}_{only}"),
                    _ => table.into(),
                };
                free_name(&stem, "_check", is_taken)
            }
        };
        Arc::make_mut(&mut self.spec.declared).checks.insert(name.clone(), condition);
        self.is_tightened = true;
        if is_validated { self.validate(name) } else { Ok(()) }
    }

    /// Has the existing rows held to a check.
    pub fn validate(&mut self, check: String) -> Result<()> {
        self.spec.declared.checks.get(&check).ok_or_else(|| unknown_constraint(&check))?;
        self.unproven_checks.insert(check);
        Ok(())
    }

    pub fn drop_check(&mut self, name: &str, if_exists: bool) -> Result<()> {
        let dropped = Arc::make_mut(&mut self.spec.declared).checks.remove(name);
        (if_exists || dropped.is_some()).then_some(()).ok_or_else(|| unknown_constraint(name))
    }

    pub fn rename_column(&mut self, former: &ast::Ident, name: &ast::Ident) -> Result<()> {
        self.rename(column_position(&self.spec, &name_of(former))?, self.unused(name)?)
    }

    /// Its checks go with it.
    pub fn drop_column(&mut self, at: usize) -> Result<()> {
        self.hide(at)?;
        let name = &self.spec.columns[at].name;
        let checks = &mut Arc::make_mut(&mut self.spec.declared).checks;
        checks
            .retain(|_, condition| rules::columns_in(condition).is_ok_and(|it| !it.contains(name)));
        self.fills.remove(&at);
        check_width(self.spec.shown().len())
    }

    pub fn alter_column(&mut self, at: usize, operation: &AlterColumnOperation) -> Result<()> {
        match operation {
            AlterColumnOperation::SetDefault { value } => self.set_default(at, &sql_of(value))?,
            AlterColumnOperation::DropDefault => self.set_default(at, "NULL")?,
            AlterColumnOperation::SetNotNull => self.require_values(at),
            AlterColumnOperation::DropNotNull => {
                if self.spec.primary_key.iter().any(|key| key.columns.contains(&at)) {
                    return Err(bad_sql("a column of the PRIMARY KEY cannot have \"NULL\""));
                }
                self.spec.columns[at].nullable = true;
                self.spec.change_rules(at, |rules| rules.is_required = false);
            }
            AlterColumnOperation::SetDataType { data_type, using, .. } => {
                self.retype(at, data_type, using.as_ref())?
            }
            AlterColumnOperation::AddGenerated { .. } => {
                return Err(unsupported("no column is \"GENERATED\""));
            }
        }
        Ok(())
    }

    /// The new declaration, and the statements that must follow its change. A query among those gives a row
    /// only to say what is wrong.
    pub fn finish(mut self) -> Result<(TableSpec, Vec<String>)> {
        let filled = BTreeSet::from_iter(self.fills.keys().copied());
        if !filled.is_empty() {
            self.declare_fills()?;
        }
        let Self { mut spec, former, unproven_fills, unproven_checks, unproven_columns, .. } = self;
        let is_tightened =
            self.is_tightened || !filled.is_empty() || spec.displaces_a_column_of(&former);
        let declared = Arc::make_mut(&mut spec.declared);
        declared.tightenings += u32::from(is_tightened);
        let defaults = former.declared.constant_defaults();
        let all_defaults = |it: &tallyfold_model::Declared| {
            Vec::from_iter(
                it.columns.iter().filter_map(|(&at, rules)| Some((at, rules.default.clone()?))),
            )
        };
        if all_defaults(&former.declared) != all_defaults(declared)
            && !declared.former_defaults.contains(&defaults)
        {
            declared.former_defaults.push(defaults);
        }
        let mut probes = Vec::new();
        for &at in &filled {
            if !fill::is_short(&spec, at)? || unproven_fills.contains(&at) {
                // No row passes, but each has its value computed.
                let name = quoted_name(&spec.columns[at].name);
                let computes = format!("({name} IS NULL) = ({name} IS NOT NULL)");
                let probe = flaw_probe(&spec, ("".into(), computes, false));
                let prefix = if unproven_fills.contains(&at) { "" } else { ONLY_PLANNED };
                probes.push(format!("{prefix}{probe}"));
            }
        }
        let reads_a_fill = |check: &str| {
            let read = rules::columns_in(&spec.declared.checks[check]).unwrap_or_default();
            filled.iter().any(|&at| read.contains(&spec.columns[at].name))
        };
        probes.extend(flaw_probes(
            &spec,
            |at| unproven_columns.contains(&at),
            |it| unproven_checks.contains(it) || reads_a_fill(it),
        ));
        Ok((spec, probes))
    }

    /// Moves the statement's fills into the declaration, and has new rows stamped as needing none.
    fn declare_fills(&mut self) -> Result<()> {
        let stamp_column = match self.spec.stamp_column() {
            Some(at) => at,
            None => self.spec.add_hidden_column(ColumnType::Int),
        };
        check_width(self.spec.columns.len())?;
        let fills = &mut Arc::make_mut(&mut self.spec.declared).fills;
        let fills = fills.get_or_insert(Fills { stamp_column, by_column: BTreeMap::new() });
        fills.by_column.append(&mut self.fills);
        let default = Some(ColumnDefault::Constant(self.spec.present_stamp().to_string()));
        self.spec.change_rules(stamp_column, |rules| rules.default = default);
        Ok(())
    }

    /// Another column takes the name, the place and the rules of this one, and is filled from it.
    fn retype(&mut self, at: usize, to: &Written, using: Option<&ast::Expr>) -> Result<()> {
        let (former, rules) = (self.spec.columns[at].clone(), self.spec.rules(at).clone());
        let (column_type, is_time) = column_type(&former.name, to)?;
        let is_wall_clock = is_stored_wall_clock(to)
            || rules.is_wall_clock && types::named(to).is_ok_and(|it| types::is_wall_clock(&it));
        let (is_double, is_real) = (is_double(to), is_real(to, self.clock.version));
        let is_same = (column_type, is_time, is_wall_clock)
            == (former.column_type, rules.is_time, rules.is_wall_clock);
        if self.fills.contains_key(&at) {
            return Err(unsupported(format!(
                "one statement cannot fill \"{}\" twice",
                former.name
            )));
        } else if is_same && using.is_none() {
            let mut noted = self.spec.clone();
            noted.change_rules(at, |it| (it.is_double, it.is_real) = (is_double, is_real));
            // A fill that compares the column must keep its values, and so goes on reading the former column.
            let fills = self.spec.fills().map(|(_, fill)| fill).chain(self.fills.values());
            let are_alike = fills.map(|fill| fill::is_alike(fill, &self.spec, &noted));
            if !are_alike.collect::<Result<Vec<_>>>()?.contains(&false) {
                self.spec = noted;
                return Ok(());
            }
        }
        if rules.default.as_ref().is_some_and(ColumnDefault::is_serial) {
            return Err(unsupported(format!(
                "\"{}\" numbers its rows, and so cannot be given another type; drop its default first",
                former.name
            )));
        }
        let (takes_null, default) = (self.spec.takes_null(at), rules::default_sql(&self.spec, at));
        let (new, checks) = (self.spec.columns.len(), self.spec.declared.checks.iter());
        let checks =
            checks.map(|(name, it)| (name.clone(), rules::restated(it, &self.spec, self.clock)));
        let mut checks = BTreeMap::from_iter(checks);
        let value = match using {
            Some(value) => self.over_former_row(value.clone())?,
            None => fill::reference(&self.spec, at)?,
        };
        self.hide(at)?;
        self.spec.columns.push(Column { column_type, nullable: true, ..former });
        let place = rules.place.or(Some(at));
        self.spec.change_rules(new, |it| {
            *it = ColumnRules {
                is_time,
                is_double,
                is_real,
                is_wall_clock,
                place,
                is_required: !takes_null,
                ..ColumnRules::default()
            }
        });
        self.set_default(new, &default)?;
        self.fills.insert(new, fill::declare(value, &self.spec, new, self.clock)?);
        if using.is_some() || is_time || !holds_all_of(column_type, former.column_type) {
            self.unproven_fills.insert(new);
        }
        if using.is_some() || self.unproven_columns.contains(&at) {
            self.unproven_columns.insert(new);
        }
        for condition in checks.values_mut() {
            *condition = rules::condition(&syntax::parse_expr(condition)?, &self.spec, self.clock)?;
        }
        Arc::make_mut(&mut self.spec.declared).checks = checks;
        check_width(new + 1)
    }

    /// Binds a `USING` to the columns that have values, which those that the statement adds do not.
    fn over_former_row(&self, mut value: ast::Expr) -> Result<ast::Expr> {
        rules::require_plain(&mut value)?;
        let mut names = BTreeSet::new();
        rules::visit_columns(&mut value, |column| names.extend([name_of(column)]));
        let bound = names.into_iter().map(|name| {
            let own = column_position(&self.spec, &name).ok().map(|at| self.spec.place(at));
            let mut former = self.former.shown().into_iter().map(|(at, _)| at);
            let found = former.find(|&at| Some(self.former.place(at)) == own);
            let at = found.map_or_else(|| column_position(&self.former, &name), Ok)?;
            Ok((name, fill::reference(&self.former, at)?))
        });
        let bound = bound.collect::<Result<BTreeMap<_, _>>>()?;
        let _ = walk_expressions_mut(&mut value, |expr| {
            let name = match expr {
                ast::Expr::Identifier(name) => Some(&*name),
                ast::Expr::CompoundIdentifier(parts) => parts.last(),
                _ => None,
            };
            if let Some(column) = name.and_then(|it| bound.get(&name_of(it))) {
                *expr = column.clone();
            }
            ControlFlow::<()>::Continue(())
        });
        Ok(value)
    }

    fn hide(&mut self, at: usize) -> Result<()> {
        let TableSpec { time_column, cluster_by, primary_key: key, columns, .. } = &self.spec;
        let is_of_key =
            key.iter().any(|key| key.columns.contains(&at) || key.version_column == Some(at));
        if is_of_key || [time_column, cluster_by].contains(&&Some(at)) {
            let role =
                "the PRIMARY KEY, the version_column, the time_column and cluster_by are fixed";
            return Err(unsupported(format!(
                "\"{}\" cannot be dropped or given another type: {role}",
                columns[at].name
            )));
        }
        self.rename(at, self.spec.hidden_name(at))?;
        self.spec.columns[at].nullable = true;
        self.spec.change_rules(at, |it| {
            *it = ColumnRules {
                is_dropped: true,
                is_time: it.is_time,
                is_real: it.is_real,
                is_wall_clock: it.is_wall_clock,
                place: it.place,
                ..ColumnRules::default()
            }
        });
        Ok(())
    }

    fn rename(&mut self, at: usize, name: String) -> Result<()> {
        let former = std::mem::replace(&mut self.spec.columns[at].name, name.clone());
        for text in Arc::make_mut(&mut self.spec.declared).checks.values_mut() {
            *text = rules::with_column_renamed(text, &former, &name)?;
        }
        Ok(())
    }

    fn require_values(&mut self, at: usize) {
        if self.spec.takes_null(at) {
            self.spec.change_rules(at, |rules| rules.is_required = true);
            self.unproven_columns.insert(at);
            self.is_tightened = true;
        }
    }

    fn set_default(&mut self, at: usize, value: &str) -> Result<()> {
        let default = rules::default_of(value, &self.spec, at, self.clock)?;
        self.spec.change_rules(at, |rules| rules.default = default);
        Ok(())
    }

    fn unused(&self, name: &ast::Ident) -> Result<String> {
        let name = checked_name(&name_of(name))?;
        match self.spec.columns.iter().any(|column| column.name == name) {
            true => {
                let taken = Error::new(
                    Code::AlreadyExists,
                    format!("the column \"{name}\" already exists"),
                );
                Err(carry(taken.because(Reason::DuplicateColumn)))
            }
            false => Ok(name),
        }
    }
}

/// For some columns' `NOT NULL` and some `CHECK`s, a query that says what is wrong if a row breaks it,
/// and whether it is a `CHECK`.
pub fn flaw_probes(
    spec: &TableSpec,
    has_column: impl Fn(usize) -> bool,
    has_check: impl Fn(&str) -> bool,
) -> Vec<String> {
    let name = |at: usize| quoted_name(&spec.columns[at].name);
    let nulls = (0..spec.columns.len()).filter(|&at| has_column(at) && !spec.takes_null(at));
    let nulls = nulls.map(|at| {
        (
            format!("{} cannot be NOT NULL: a row has NULL there", name(at)),
            format!("{} IS NULL", name(at)),
            false,
        )
    });
    let checks = spec.declared.checks.iter().filter(|(name, _)| has_check(name));
    let checks = checks.map(|(name, condition)| {
        let breach = format!("NOT {}", rules::in_zone(SessionZone::UTC, condition));
        (format!("a row breaks the CHECK {name:?}"), breach, true)
    });
    nulls.chain(checks).map(|it| flaw_probe(spec, it)).collect()
}

fn flaw_probe(spec: &TableSpec, (flaw, condition, is_check): (String, String, bool)) -> String {
    let rows = format!("{}.{}", quoted_name(STORED), quoted_name(&spec.name));
    format!("SELECT {}, {is_check} FROM {rows} WHERE {condition}{FIRST_FLAW}", quoted(&flaw))
}

fn unknown_constraint(name: &str) -> datafusion::error::DataFusionError {
    bad_sql(format!("there is no constraint \"{name}\""))
}
