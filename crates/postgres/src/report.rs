//! Errors and notices, with the SQLSTATE by which a driver picks its exception.

use pgwire::messages::{
    PgWireBackendMessage as Backend,
    response::{ErrorResponse, NoticeResponse},
};
use tallyfold_model::{Code, Error, Reason};

pub type Result<T, E = Report> = std::result::Result<T, E>;

/// A message may quote a value of any length, and is in no budget. So much is kept of each of its ends.
const END_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity {
    Notice,
    Warning,
    /// Ends the statement.
    Error,
    /// Ends the connection.
    Fatal,
}

#[derive(Clone, Debug)]
pub struct Report {
    pub severity: Severity,
    pub state: &'static str,
    pub message: String,
    pub detail: Option<String>,
    /// How many characters of the client's text lie before the fault.
    pub position: Option<usize>,
    /// The function in which PostgreSQL would have failed, where drivers go by that.
    pub routine: Option<&'static str>,
}

impl Report {
    pub fn new(severity: Severity, state: &'static str, message: impl Into<String>) -> Self {
        Self {
            severity,
            state,
            message: shortened(message.into()),
            detail: None,
            position: None,
            routine: None,
        }
    }

    pub fn error(state: &'static str, message: impl Into<String>) -> Self {
        Self::new(Severity::Error, state, message)
    }

    pub fn warning(message: impl Into<String>) -> Self {
        Self::new(Severity::Warning, "01000", message)
    }

    /// The client has broken the protocol.
    pub fn violation(message: impl Into<String>) -> Self {
        Self::new(Severity::Fatal, "08P01", message)
    }

    /// The session's token could not be checked, or has been revoked, which ends the session.
    pub fn of_token(error: Error) -> Self {
        let is_revoked = error.code == Code::Unauthenticated;
        if is_revoked { Self::from(error).fatal() } else { error.into() }
    }

    /// An error in `planned`, which was made from the client's `original`.
    pub fn located(error: Error, planned: &str, original: &str) -> Self {
        let (error, position) = tallyfold_sql::locate(error, planned, original);
        Self { position, ..error.into() }
    }

    /// For an error in a part of a text, once it is known what came before that part.
    pub fn after(self, before: &str) -> Self {
        Self { position: self.position.map(|within| before.chars().count() + within), ..self }
    }

    /// For an error in a text other than the one that the client has just sent.
    pub fn without_position(self) -> Self {
        Self { position: None, ..self }
    }

    pub fn fatal(self) -> Self {
        Self { severity: Severity::Fatal, ..self }
    }
}

fn shortened(message: String) -> String {
    if message.len() <= 2 * END_BYTES {
        return message;
    }
    let start = &message[..message.floor_char_boundary(END_BYTES)];
    format!("{start}...{}", &message[message.ceil_char_boundary(message.len() - END_BYTES)..])
}

impl From<Error> for Report {
    fn from(Error { code, message, reason }: Error) -> Self {
        Self::error(
            reason.and_then(state_of_reason).unwrap_or_else(|| state_of_code(code)),
            message,
        )
    }
}

fn state_of_reason(reason: Reason) -> Option<&'static str> {
    Some(match reason {
        Reason::UnknownColumn => "42703",
        Reason::UnknownFunction => "42883",
        Reason::UnknownSchema => "3F000",
        Reason::UnknownIndex => "42704",
        Reason::DuplicateColumn => "42701",
        Reason::DuplicateSchema => "42P06",
        Reason::DuplicateConstraint => "42710",
        Reason::Grouping => "42803",
        Reason::TypeMismatch => "42804",
        Reason::NotTheKey => "42P10",
        Reason::RowMatchedTwice => "21000",
        Reason::BrokenCheck => "23514",
        Reason::NullRefused => "23502",
        Reason::DivisionByZero => "22012",
        Reason::InvalidValue => "22P02",
        Reason::NotUtf8 => "22021",
        Reason::ReadOnly => "25006",
        Reason::TooManyLocks => "53200",
        _ => return None,
    })
}

fn state_of_code(code: Code) -> &'static str {
    match code {
        Code::BadSql => "42601",
        Code::BadRow => "22P04",
        Code::BadValue => "22000",
        Code::BadRequest => "22023",
        Code::Overflow => "22003",
        Code::Unsupported => "0A000",
        Code::UnknownTable => "42P01",
        Code::UnknownBatch => "42704",
        Code::AlreadyExists => "42P07",
        Code::Conflict => "23505",
        Code::Expired => "72000",
        Code::TooLarge => "54000",
        Code::Unauthenticated => "28P01",
        Code::Forbidden => "42501",
        Code::WouldGoBackwards | Code::SerializationFailure => "40001",
        Code::InDoubt => "08007",
        Code::Overloaded => "53000",
        Code::Unavailable => "58000",
        Code::Timeout | Code::Cancelled => "57014",
        Code::Disk => "58030",
        Code::Corrupt => "XX001",
        Code::Internal => {
            tracing::error!("a statement met a bug, which only its client was told of");
            "XX000"
        }
    }
}

impl From<std::io::Error> for Report {
    fn from(error: std::io::Error) -> Self {
        Self::new(Severity::Fatal, "08006", error.to_string())
    }
}

impl From<Report> for Backend {
    fn from(report: Report) -> Self {
        let severity = format!("{:?}", report.severity).to_uppercase();
        // A zero byte would end the field, and let the rest pose as others.
        let plain = |text: String| text.replace('\0', " ");
        let mut fields = vec![
            (b'S', severity.clone()),
            (b'V', severity),
            (b'C', report.state.into()),
            (b'M', plain(report.message)),
        ];
        fields.extend(report.detail.map(|detail| (b'D', plain(detail))));
        fields.extend(report.position.map(|before| (b'P', (before + 1).to_string())));
        fields.extend(report.routine.map(|routine| (b'R', routine.into())));
        match report.severity {
            Severity::Notice | Severity::Warning => {
                Self::NoticeResponse(NoticeResponse::new(fields))
            }
            Severity::Error | Severity::Fatal => Self::ErrorResponse(ErrorResponse::new(fields)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_value_is_not_quoted_whole() {
        let message = format!("\"{}\" is not a valid INT", "€".repeat(1 << 20));
        let Report { state, message, .. } =
            Error::new(Code::BadValue, message).because(Reason::InvalidValue).into();
        assert!(state == "22P02" && message.len() < 20_000);
        assert!(message.starts_with("\"€") && message.ends_with("€\" is not a valid INT"));
    }
}
