//! One of the queries of a write.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{PlannedQuery, Query};

/// A query that finds a statement's rows is planned together with that statement. One that reads rows which
/// the statement has in hand, or that may never be needed, is planned when it is read.
#[derive(Clone, Serialize, Deserialize)]
pub struct Select {
    /// The text from which it is planned.
    pub sql: String,
    /// Its plan, within the sandbox.
    #[serde(skip)]
    pub(crate) query: Option<Box<Query>>,
    /// The node's handle on that plan, which holds under the catalog of its statement.
    #[serde(skip)]
    pub plan: Option<Box<PlannedQuery>>,
}

impl From<String> for Select {
    fn from(sql: String) -> Self {
        Self { sql, query: None, plan: None }
    }
}

impl fmt::Debug for Select {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.sql.fmt(f)
    }
}
