//! What an answer says of itself, for the forms of it that have space only for rows.

use arrow::{
    array::{RecordBatch, StringArray},
    compute::cast,
    error::ArrowError,
};
use futures::StreamExt;
use serde_json::{Value, json};
use tallyfold_model::{Code, Error, Result, Snapshot};
use tallyfold_query::{Answer, Missing, QueryId};
use tallyfold_sql::{Accuracy, Caveat, Fact, OutputColumn};
use tallyfold_summary::Bound;

use crate::{ask::in_pieces, json};

/// An answer's snapshot, bounds and coverage.
#[derive(Clone)]
pub struct Facts {
    /// To be sent with the client's next query.
    pub session: String,
    query: QueryId,
    snapshot: Snapshot,
    missing: Vec<Missing>,
    given_up: Vec<Value>,
    columns: Vec<OutputColumn>,
    caveats: Vec<Caveat>,
}

impl Facts {
    /// Those of this answer.
    pub fn of(answer: &Answer) -> Self {
        let Answer { session, snapshot, missing, tables, columns, caveats, stats, .. } = answer;
        Self {
            session: session.clone(),
            query: stats.query(),
            snapshot: *snapshot,
            missing: missing.clone(),
            given_up: json::given_up(tables, *snapshot, stats),
            columns: columns.clone(),
            caveats: caveats.clone(),
        }
    }

    /// One of them, as its function in SQL gives it.
    pub fn text(&self, fact: Fact) -> String {
        match fact {
            Fact::Snapshot => self.snapshot.to_string(),
            Fact::Complete => self.missing.is_empty().to_string(),
            Fact::Missing => Value::from_iter(self.missing.iter().map(json::gap)).to_string(),
            Fact::GivenUp => Value::from(&self.given_up[..]).to_string(),
            Fact::Bounds => {
                let caveats = self.caveats.iter().map(|caveat| caveat.text().to_owned());
                let all = Vec::from_iter(self.columns.iter().filter_map(bound).chain(caveats));
                if all.is_empty() { "exact".into() } else { all.join("; ") }
            }
        }
    }

    /// Each by the name that it has in JSON, and in the same form.
    pub fn named(&self) -> Vec<(&'static str, String)> {
        let mut named = vec![
            ("snapshot", self.text(Fact::Snapshot)),
            ("complete", self.text(Fact::Complete)),
            ("session", self.session.clone()),
            ("query_id", self.query.to_string()),
            ("columns", json::columns(&self.columns)),
            ("missing", self.text(Fact::Missing)),
        ];
        if !self.given_up.is_empty() {
            named.push(("given_up", self.text(Fact::GivenUp)));
        }
        if !self.caveats.is_empty() {
            named.push(("caveats", json!(self.caveats).to_string()));
        }
        named
    }

    /// How much has been given up of the tables that the answer has read, if anything.
    pub fn given_up(&self) -> Option<String> {
        let total = |of| self.given_up.iter().filter_map(|loss| loss[of].as_u64()).sum::<u64>();
        let batches = total("batches");
        let known = (batches > 0).then(|| format!("{} rows in {batches} batches", total("rows")));
        let unknown = self.given_up.iter().find(|loss| loss["batches"].is_null()).map(|loss| {
            match loss["table"].is_null() {
                true => "rows behind a security barrier".to_owned(),
                false => "writes that the ledger has forgotten".to_owned(),
            }
        });
        known.into_iter().chain(unknown).reduce(|known, unknown| format!("{known} and {unknown}"))
    }

    /// How much a partial answer lacks.
    pub fn shortfall(&self) -> Option<String> {
        let total = |of: fn(&Missing) -> u64| self.missing.iter().map(of).sum::<u64>();
        let (rows, batches) = (total(|gap| gap.rows), total(|gap| gap.batches));
        let up_to =
            if self.missing.iter().any(|it| it.may_have_fewer_rows) { "up to " } else { "" };
        (!self.missing.is_empty()).then(|| format!("{up_to}{rows} rows in {batches} batches"))
    }

    /// Writes facts into the columns with these names.
    pub(crate) fn fill_in(&self, answer: &mut Answer, wanted: &[(String, Fact)]) -> Result<()> {
        for (name, fact) in wanted {
            let mut named = answer.columns.iter().enumerate().filter(|(_, it)| it.name == *name);
            let (Some((at, _)), None) = (named.next(), named.next()) else {
                return Err(Error::new(Code::BadSql, format!("two columns are called \"{name}\"")));
            };
            let text = self.text(*fact);
            let fill = move |batch: RecordBatch| {
                let (schema, mut columns, rows) = batch.into_parts();
                columns[at] =
                    cast(&StringArray::new_repeated(&text, rows), columns[at].data_type())?;
                RecordBatch::try_new(schema, columns)
            };
            let failed = |error: ArrowError| Error::new(Code::Internal, error.to_string());
            answer.cached = None;
            let rows = std::mem::replace(&mut answer.rows, futures::stream::empty().boxed());
            answer.rows = in_pieces(rows).map(move |batch| fill(batch?).map_err(failed)).boxed();
        }
        Ok(())
    }
}

fn bound(OutputColumn { name, bound, .. }: &OutputColumn) -> Option<String> {
    let (of, epsilon, confidence) = match *bound {
        Accuracy::Exact => return None,
        Accuracy::Derived => return Some(format!("{name} comes from estimates and has no bound")),
        Accuracy::Within(Bound::Relative { epsilon, confidence }) => ("", epsilon, confidence),
        Accuracy::Within(Bound::Rank { epsilon, confidence }) => (" of rank", epsilon, confidence),
        Accuracy::Within(Bound::Frequency { epsilon, confidence }) => {
            (" of the rows", epsilon, confidence)
        }
    };
    let percent = |share: f64| (share * 100.0) as f32;
    Some(format!("{name} within {}%{of} at {}% confidence", percent(epsilon), percent(confidence)))
}
