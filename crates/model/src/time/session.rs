//! The zone that a session has chosen with `SET TIME ZONE`.

use std::{fmt, sync::LazyLock};

use serde::{Deserialize, Serialize};

use super::{SECOND, Zone};

/// The names in the database of zones, in their own spelling.
static NAMES: LazyLock<Vec<String>> =
    LazyLock::new(|| jiff::tz::db().available().map(|name| name.to_string()).collect());

/// The zone in which a session's dates, wall-clock times and texts are turned into instants, and back.
/// It is small enough to go with every statement. Only one build can read its serialized form.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionZone(Choice);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Choice {
    #[default]
    Utc,
    /// A position in [`NAMES`].
    Named(u16),
    Fixed {
        seconds_east: i32,
    },
}

impl SessionZone {
    /// The zone of a session that has chosen none.
    pub const UTC: Self = Self(Choice::Utc);

    /// Reads the setting as PostgreSQL does: a number of hours east of Greenwich, a name in the
    /// database, or an offset as POSIX writes it, in which `+02:00` and `UTC+2` are west.
    pub fn parse(text: &str) -> Option<Self> {
        if let Ok(hours) = text.parse::<f64>() {
            return Self::fixed((hours * 3600.0) as i32).filter(|_| hours.is_finite());
        }
        let lower = text.to_ascii_lowercase();
        if ["utc", "gmt"].contains(&lower.trim_start_matches("etc/")) {
            return Some(Self::UTC);
        }
        if let Some(at) = NAMES.iter().position(|name| name.eq_ignore_ascii_case(text)) {
            return Some(Self(Choice::Named(at as u16)));
        }
        // This is how a fixed offset is shown, as in `<+02>-02`.
        let offset = text.strip_prefix('<').map_or(Some(text), |it| Some(it.split_once('>')?.1))?;
        let zone =
            Zone::named(offset).filter(|_| offset.ends_with(|it: char| it.is_ascii_digit()))?;
        Self::fixed((zone.wall_clock_at(0)? / SECOND) as i32)
    }

    /// The zone that lies this far east of Greenwich.
    pub fn fixed(seconds_east: i32) -> Option<Self> {
        Zone::fixed(seconds_east)?;
        Some(if seconds_east == 0 { Self::UTC } else { Self(Choice::Fixed { seconds_east }) })
    }

    /// The text for which [`Zone::named`] gives its rules.
    pub fn in_expressions(self) -> String {
        match self.0 {
            Choice::Fixed { seconds_east } => offset_text(-seconds_east),
            _ => Zone::unambiguous(&self.to_string()),
        }
    }

    /// Its rules.
    pub fn rules(self) -> Zone {
        Zone::named(&self.in_expressions()).expect("it was checked when it was chosen")
    }
}

/// As `SHOW TIME ZONE` gives it.
impl fmt::Display for SessionZone {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Choice::Utc => out.write_str("UTC"),
            Choice::Named(at) => out.write_str(NAMES.get(usize::from(at)).map_or("UTC", |it| it)),
            Choice::Fixed { seconds_east } => {
                write!(out, "<{}>{}", offset_text(seconds_east), offset_text(-seconds_east))
            }
        }
    }
}

/// An offset as `+02`, `-03:30` or `+00:34:08`.
pub fn offset_text(seconds: i32) -> String {
    if seconds == 0 {
        return "+00".into();
    }
    let (sign, size) = (if seconds < 0 { '-' } else { '+' }, seconds.abs());
    let text = format!("{sign}{:02}:{:02}:{:02}", size / 3600, size / 60 % 60, size % 60);
    text.trim_end_matches(":00").into()
}
