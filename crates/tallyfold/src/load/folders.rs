//! Folders such as `meter=2/`, in which Hive, Spark and DuckDB keep a column that their files lack.

use std::{
    fmt,
    path::{Component, Path},
};

use anyhow::{Context, Result, ensure};
use percent_encoding::percent_decode_str;
use tallyfold_model::TableSpec;

use super::dialect::column_named;

/// How Hive and DuckDB write NULL.
const NULLS: [&str; 2] = ["__HIVE_DEFAULT_PARTITION__", "NULL"];

pub struct Folder {
    pub name: String,
    pub value: Option<String>,
    /// The value as a batch spells it.
    pub spelled: Option<String>,
    /// Whether the table has that column. If not, the folder still tells equal files apart.
    pub is_column: bool,
}

/// The folders above a file that name a column which is not among its own, outermost first.
pub fn of(file: &Path, own: &[String], table: Option<&TableSpec>) -> Result<Vec<Folder>> {
    // The same file must have the same folders from wherever it is loaded.
    let file = std::path::absolute(file)?;
    let mut parts = Vec::new();
    for part in file.parent().into_iter().flat_map(Path::components) {
        match part {
            Component::ParentDir => _ = parts.pop(),
            part => parts.push(part.as_os_str()),
        }
    }
    let mut folders = Vec::<Folder>::new();
    for part in parts.into_iter().filter(|part| part.as_encoded_bytes().contains(&b'=')) {
        let not_utf8 = || format!("the folder {part:?} is not UTF-8; add --ignore-folders");
        let (name, value) =
            part.to_str().and_then(|it| it.split_once('=')).with_context(not_utf8)?;
        let decoded = |text| percent_decode_str(text).decode_utf8().with_context(not_utf8);
        let name = decoded(name)?.into_owned();
        let is_same = |other: &String| other.to_lowercase() == name.to_lowercase();
        if name.is_empty() || own.iter().any(is_same) {
            continue;
        }
        let is_column = table.is_none_or(|table| column_named(table, &name).is_some());
        ensure!(
            !is_column || !folders.iter().any(|outer| is_same(&outer.name)),
            "two of its folders name the column {name:?}; move it, or add --ignore-folders"
        );
        let value = (!NULLS.contains(&value)).then(|| decoded(value)).transpose()?;
        let value = value.map(String::from);
        folders.push(Folder { name, spelled: value.clone(), value, is_column });
    }
    Ok(folders)
}

/// What some folders add to a file's identity. It is empty if there are none.
pub fn identity(folders: &[Folder]) -> Vec<u8> {
    let pair = |it: &Folder| serde_json::json!([it.name, it.value]).to_string().into_bytes();
    folders.iter().flat_map(pair).collect()
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, value) = (&self.name, self.value.as_deref().unwrap_or("NULL"));
        match self.is_column {
            true => write!(f, "{name} = {value} by its folder"),
            false => write!(f, "no column for its folder {name}={value}"),
        }
    }
}
