//! Rewrites records as the lines of a batch, with the table's names and spellings.
//!
//! Every format comes here as a [`Value`], so its paths, its items and its extra fields are judged in one place.

use std::borrow::Cow;

use krafka::ConsumerRecord;
use tallyfold_model::{Column, ColumnType, TableSpec};

use super::{
    changes::{Change, Mark, check_is_given, deletion_marks},
    logical::Logical,
    mapping::{Envelope, Mapping, Source, check_size},
};

pub type Fields<'a, V> = Vec<(Cow<'a, str>, V)>;

/// A record's key or value, or any part of one.
pub trait Value<'a>: Copy {
    /// Whether a schema lists the fields, so that a record cannot leave one out.
    const HAS_ALL_FIELDS: bool;

    fn is_null(self) -> bool;
    /// Those of an object.
    fn fields(self) -> Option<Fields<'a, Self>>;
    /// Those of an array.
    fn items(self) -> Option<Vec<Self>>;
    /// Its JSON in a batch, for a column of this type.
    fn json(self, to: ColumnType) -> Result<Cow<'a, str>, String>;
}

/// A value whose fields have been found.
struct Level<'a, V> {
    value: V,
    fields: Option<Fields<'a, V>>,
}

impl<'a, V: Value<'a>> Level<'a, V> {
    fn of(value: V) -> Self {
        Self { value, fields: value.fields() }
    }

    fn names(&self) -> impl Iterator<Item = &str> {
        self.fields.iter().flatten().map(|(name, _)| &**name)
    }

    /// The field at the end of a path, unless it is left out. As in a batch, neither of two with one name wins.
    fn at(&self, path: &[String]) -> Result<Option<V>, String> {
        let [name, rest @ ..] = path else { return Ok(Some(self.value)) };
        let Some(fields) = &self.fields else {
            let why = || format!("the field {name:?} is sought in a value that has no fields");
            let null = V::HAS_ALL_FIELDS.then_some(self.value);
            return self.value.is_null().then_some(null).ok_or_else(why);
        };
        let mut named = fields.iter().filter(|(it, _)| it == name).map(|&(_, value)| value);
        match (named.next(), named.next()) {
            (_, Some(_)) => Err(format!("the field {name:?} is given twice")),
            (Some(inner), _) if !rest.is_empty() => Self::of(inner).at(rest),
            (found, _) => Ok(found),
        }
    }

    /// Those of these marks which say that the row was removed, each with how.
    fn removals<'m>(&self, marks: &'m [Mark]) -> impl Iterator<Item = (&'m [String], Change)> {
        marks.iter().filter_map(|(path, values)| {
            let value = self.at(path).ok()??.json(ColumnType::Text).ok()?;
            let value = values.iter().find(|it| **it == value.trim_matches('"'))?;
            Some((&path[..], if *value == "t" { Change::Truncation } else { Change::Deletion }))
        })
    }
}

/// What the fields of a level fill, together with those around it.
struct Match<'t> {
    /// Each column with its source, and its name in JSON.
    columns: Vec<(&'t Column, Source, Cow<'t, str>)>,
    marks: Vec<Mark>,
}

pub struct Rewriter<'t> {
    table: &'t TableSpec,
    mapping: &'t Mapping,
    /// The names at each level of the last row. The next mostly has the same.
    names: Vec<Option<Vec<String>>>,
    /// One for each of those levels.
    matches: Vec<Match<'t>>,
    /// The marks that make a record its key's deletion, by their paths from the record itself.
    deleting: Vec<Mark>,
    pub lines: String,
    /// With `--envelope`, what each value removes instead of giving a line, if anything.
    pub removals: Vec<Option<Change>>,
}

impl<'t> Rewriter<'t> {
    pub fn new(table: &'t TableSpec, mapping: &'t Mapping) -> Self {
        let any_field = [String::new()];
        let paths = mapping.paths().chain([&any_field[..]]);
        let paths = Vec::from_iter(paths.map(|it| [&mapping.root, it].concat()));
        let is_row = mapping.envelope == Some(Envelope::Upsert) && !mapping.is_of_keys;
        Self {
            table,
            mapping,
            names: Vec::new(),
            matches: Vec::new(),
            deleting: deletion_marks(paths.iter().filter(|_| is_row).map(Vec::as_slice)),
            lines: String::new(),
            removals: Vec::new(),
        }
    }

    /// Adds a line for each row in a value.
    pub fn push<'a>(
        &mut self,
        record: &ConsumerRecord,
        value: impl Value<'a>,
    ) -> Result<(), String> {
        let (root, whole) = (&self.mapping.root, Level::of(value));
        if self.mapping.envelope.is_some() && !self.mapping.is_of_keys {
            let marked = whole.removals(&self.deleting).map(|it| it.1);
            let removal = marked.max_by_key(|&it| it == Change::Truncation);
            let removal = removal.or(value.is_null().then_some(Change::Tombstone));
            self.removals.push(removal);
            if removal.is_some() {
                return Ok(());
            }
        }
        if root.is_empty() {
            return self.push_rows(record, &mut vec![whole]);
        }
        let row = whole.at(root)?.filter(|row| !row.is_null());
        let row = Level::of(row.ok_or_else(|| format!("it has no row at {:?}", root.join(".")))?);
        let is_outside = |path: &&[String]| {
            whole.names().any(|it| it == path[0]) && row.names().all(|it| it != path[0])
        };
        if let Some(path) = self.mapping.paths().find(is_outside) {
            return Err(format!("the field {:?} lies outside {:?}", path[0], root.join(".")));
        }
        self.push_rows(record, &mut vec![row])
    }

    /// Adds each row that has these levels: the record's object, and its item of each unnested field so far.
    fn push_rows<'a, V: Value<'a>>(
        &mut self,
        record: &ConsumerRecord,
        levels: &mut Vec<Level<'a, V>>,
    ) -> Result<(), String> {
        let Self { table, mapping, .. } = *self;
        let (depth, outer) = (levels.len() - 1, &levels[levels.len() - 1]);
        self.match_fields(depth, outer)?;
        if let Some((mark, _)) = outer.removals(&self.matches[depth].marks).next() {
            return Err(format!(
                "the field {0:?} says that its row was deleted; save that with --envelope upsert, \
                 or keep the mark in a column, with --field COLUMN={0}",
                mark.join(".")
            ));
        }
        let Some(name) = mapping.unnest.get(depth) else { return self.push_line(record, levels) };
        let array = match outer.at(std::slice::from_ref(name))? {
            None if V::HAS_ALL_FIELDS => return Err(mapping.lacks_items()),
            None => return mapping.check_has_no_items(table, depth, outer.names()),
            Some(array) if array.is_null() => return Ok(()),
            Some(array) => array,
        };
        let items = array.items().unwrap_or_else(|| vec![array]);
        if items.first().is_some_and(|it| it.fields().is_none()) {
            check_is_given(name, &array.json(ColumnType::Text)?)?;
        }
        for item in items {
            levels.push(Level::of(item));
            self.push_rows(record, levels)?;
            levels.pop();
        }
        Ok(())
    }

    fn match_fields<'a, V: Value<'a>>(
        &mut self,
        depth: usize,
        level: &Level<'a, V>,
    ) -> Result<(), String> {
        let is_same = |names: &Option<Vec<String>>| {
            level.fields.is_some() == names.is_some() && level.names().eq(names.iter().flatten())
        };
        if !self.names.get(depth).is_some_and(is_same) {
            self.names.truncate(depth);
            self.matches.truncate(depth);
            self.names
                .push(level.fields.is_some().then(|| level.names().map(String::from).collect()));
            let columns = self.mapping.columns(self.table, &self.names)?;
            let paths = || columns.iter().filter(|_| depth == 0).filter_map(|it| it.1.path());
            let mut marks = deletion_marks(paths());
            // A row that keeps its mark in a column says itself that it was deleted.
            if marks.iter().any(|(mark, _)| paths().any(|path| path == mark)) {
                marks.clear();
            }
            let columns =
                columns.into_iter().map(|(it, from)| (it, from, quoted(&it.name))).collect();
            self.matches.push(Match { columns, marks });
        }
        Ok(())
    }

    fn push_line<'a, V: Value<'a>>(
        &mut self,
        record: &ConsumerRecord,
        levels: &[Level<'a, V>],
    ) -> Result<(), String> {
        self.lines.push('{');
        for (column, source, name) in &self.matches[levels.len() - 1].columns {
            let value = match source {
                Source::Kafka(attribute) => Some(quoted(attribute.text(record)?)),
                Source::Path(path) => self.field(levels, path, column)?,
            };
            if let Some(value) = value {
                let comma = if self.lines.ends_with('{') { "" } else { "," };
                self.lines.extend([comma, name, ":"].into_iter().chain(value.split('\n')));
            }
        }
        self.lines.push_str("}\n");
        check_size(self.lines.len())
    }

    /// A row's value for a column, unless it leaves that out.
    fn field<'a, V: Value<'a>>(
        &self,
        levels: &[Level<'a, V>],
        path: &[String],
        column: &Column,
    ) -> Result<Option<Cow<'a, str>>, String> {
        let depth = self.mapping.unnested_depth(path);
        let Some(value) = levels[depth].at(&path[depth..])? else {
            let names_at = |outer: &[String]| match outer.get(depth..).filter(|it| !it.is_empty()) {
                None => self.names[outer.len()].clone(),
                Some(rest) => {
                    let fields = levels[depth].at(rest).ok()??.fields()?;
                    Some(fields.into_iter().map(|(name, _)| name.into()).collect())
                }
            };
            return self.mapping.check_is_left_out(path, names_at).map(|()| None);
        };
        let value = value.json(column.column_type);
        let value = value.map_err(|why| format!("column {:?}: {why}", column.name))?;
        if !value.starts_with(['"', 'n']) && self.mapping.inputs.contains(&column.name) {
            return Ok(Some(quoted(value)));
        }
        let unit = self.mapping.epoch.filter(|_| column.column_type == ColumnType::Timestamp);
        let unit = unit.filter(|_| !is_compact_date(&value));
        let instant = unit.and_then(|it| Logical::Timestamp(it).spell(value.trim_matches('"')));
        Ok(Some(instant.map_or(value, quoted)))
    }
}

/// A text as JSON.
pub fn quoted<'a>(text: impl serde::Serialize) -> Cow<'a, str> {
    serde_json::to_string(&text).expect("it is plain data").into()
}

/// Whether it is a text such as `"20260105"`, which is no count since 1970.
fn is_compact_date(value: &str) -> bool {
    value.len() == r#""YYYYMMDD""#.len()
        && chrono::NaiveDate::parse_from_str(value, r#""%Y%m%d""#).is_ok()
}
