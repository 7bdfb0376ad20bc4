//! What a node and its sandbox say to each other. Both are the same program, so nothing is versioned.
//!
//! Rows and types travel as Arrow IPC. A reply's rows come first in its bytes, where they are
//! aligned, so the node reads them without a copy.

use std::{collections::BTreeMap, collections::BTreeSet, sync::Arc};

use arrow::{
    array::RecordBatch,
    buffer::Buffer,
    datatypes::{Schema, SchemaRef},
    error::ArrowError,
    ipc::{reader::StreamDecoder, writer::StreamWriter},
};
use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Catalog, Code, Concealed, Error, Result, Rights, TableId, WholeError, encoding,
};
use tallyfold_summary::{hash_seed, set_hash_seed};

use crate::{
    Absence, Accuracy, Caveat, Clock, FormerColumns, JoinStatistics, SideVersion, Statement,
    Subject, System, parameterized::Parameter, pipeline::Pipeline,
};

/// About the most rows, in bytes, that one message of a stream holds. A single row may be larger.
pub(super) const PIECE_BYTES: usize = 256 << 10;

/// All that decides a plan.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Source {
    /// Names the plan among those that a sandbox keeps.
    pub(super) number: u64,
    pub(super) sql: String,
    /// The number of its catalog.
    pub(super) catalog: u64,
    pub(super) system: Option<SystemRows>,
    pub(super) clock: Clock,
    /// Whether it may be made from a template, and be kept for more than one run.
    pub(super) may_cache: bool,
    /// The sizes by which its joins are placed, once they are known.
    pub(super) joins: Option<JoinStatistics>,
}

impl Source {
    /// That of the query of a write's part.
    pub(super) fn of_part(&self, nth: usize, sql: &str) -> Self {
        let (number, sql) = (self.number + ((nth as u64 + 1) << 44), sql.into());
        Self { number, sql, system: None, may_cache: false, joins: None, ..*self }
    }
}

/// A [`System`].
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SystemRows {
    tables: Vec<(String, Bytes)>,
    settings: Vec<(String, String)>,
    rights: Rights,
    table_bytes: BTreeMap<TableId, u64>,
}

/// A plan that has been made before, though perhaps by another sandbox.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PlanRef {
    pub(super) source: Arc<Source>,
    /// A plan that is made again must have the same fragments, in the same order.
    pub(super) fingerprint: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// The catalog for the requests that follow, and its number.
    Catalog {
        number: u64,
        catalog: Arc<Catalog>,
        /// This and the user are the fields that a catalog's encoding lacks.
        concealed: Option<Arc<Concealed>>,
        user: Option<Arc<str>>,
    },
    Subject(String),
    CheckSyntax(String),
    ParameterTypes {
        sql: String,
        catalog: u64,
        clock: Clock,
    },
    Plan(Arc<Source>),
    IsBoundAnew(Arc<Source>, FormerColumns),
    /// Makes a plan from another, whose source is the same but for its statistics.
    PlaceJoins {
        plan: PlanRef,
        source: Arc<Source>,
        explains: bool,
    },
    /// The fragments of the stage that follows those with these results.
    Fragments {
        plan: PlanRef,
        supplied: Vec<Supplied>,
    },
    /// Begins to finish a stage, with what is at hand of each fragment's result.
    Finish {
        plan: PlanRef,
        stage: usize,
        /// Whether one of the results has been [regrouped](RegroupingMetadata).
        is_regrouped: bool,
        inputs: Vec<Piece>,
    },
    /// Begins to run an encoded window pass over rows of this schema.
    Window {
        pass: Bytes,
        input: Bytes,
    },
    /// Goes on with either, with the piece that it last asked for, if it did.
    Resume(Option<Piece>),
    Evaluate {
        exprs: Bytes,
        rows: Bytes,
        misfit: tallyfold_model::Misfit,
    },
}

/// The result of a stage, as far as the later ones depend on it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Supplied {
    Rows(Bytes),
    /// See [`crate::lookup::stages::SideFacts`].
    Side {
        version: SideVersion,
        has_duplicates: Option<bool>,
        has_null_key: bool,
        few_keys: Option<Bytes>,
    },
}

/// A stage whose rows are the small side of a join.
#[derive(Clone, Serialize, Deserialize)]
pub struct SideMetadata {
    /// If workers had best fetch it from each other: the columns of its one fragment that it consists of.
    pub stored_columns: Option<Vec<usize>>,
    /// How many of its columns are keys.
    pub keys: usize,
    /// Two stages with equal fragments and an equal digest have the same rows. Of one without a
    /// digest, nothing is known.
    pub digest_of_steps: Option<u128>,
}

/// The next rows of a fragment's result.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Piece {
    pub(super) rows: Option<Bytes>,
    pub(super) is_last: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reply {
    /// There is nothing to say beyond the attached rows, if any.
    Done,
    /// The request names a catalog that the sandbox does not have.
    NeedsCatalog,
    Subject(Subject),
    /// The attached schema has a field for each parameter.
    ParameterTypes {
        are_known: Vec<bool>,
    },
    IsBoundAnew(bool),
    /// For each part of a write that has been planned: its position and its plan.
    Change(Statement, Vec<(usize, PlanMetadata)>),
    Query(PlanMetadata, Option<Explanation>),
    Fragments(Vec<Bytes>),
    /// What follows the attached rows of an answer.
    Rows(Next),
}

/// What the node needs to know of a query's plan.
#[derive(Serialize, Deserialize)]
pub(super) struct PlanMetadata {
    pub(super) fingerprint: u64,
    /// That of the answer.
    pub(super) schema: Bytes,
    pub(super) bounds: Vec<Accuracy>,
    /// A schema with the [`crate::OutputColumn::sql_type`] of each column, unless that tells nothing new.
    pub(super) sql_types: Option<Bytes>,
    pub(super) caveats: Vec<Caveat>,
    pub(super) absence: Absence,
    pub(super) names: NamesRead,
    /// How many subqueries are answered before the query itself. Each of them, and it, is a *stage*.
    pub(super) prerequisites: usize,
    /// Those of the first stage.
    pub(super) fragments: Vec<Bytes>,
    /// The tables that the other stages read.
    pub(super) later_tables: BTreeSet<TableId>,
    /// For each stage, the tables of whose uncommitted rows it takes a stream. It is empty if there are no such rows.
    pub(super) own_inputs: Vec<Vec<TableId>>,
    pub(super) regroupings: Vec<RegroupingMetadata>,
    /// For each prerequisite that is a small side, its metadata and its encoded schema.
    pub(super) sides: Vec<Option<(SideMetadata, Bytes)>>,
    /// The parts of each [`crate::JoinInput`].
    pub(super) join_inputs: Vec<(Bytes, u64)>,
    /// How each join is run, for `EXPLAIN`.
    pub(super) join_steps: Vec<String>,
    /// Its readings of the clock, encoded.
    pub(super) readings: Bytes,
    /// The rest of the last stage, if the node may run that itself.
    pub(super) pipeline: Option<Pipeline>,
    pub stand_ins: Option<crate::StandIns>,
    pub(super) parameters: Vec<Parameter>,
}

/// A [`Regrouping`](crate::Regrouping) that may be applied to the groups of one fragment of a stage.
#[derive(Serialize, Deserialize)]
pub(super) struct RegroupingMetadata {
    pub(super) stage: usize,
    pub(super) fragment: usize,
    pub(super) encoded: Bytes,
    /// Those of the stage, if it has been.
    pub(super) stand_ins: Option<crate::StandIns>,
}

/// The names that a query has looked up in its catalog.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NamesRead {
    /// Of tables and views.
    pub relations: BTreeSet<String>,
    /// Of the columns that its fragments read.
    pub columns: BTreeSet<(TableId, String)>,
    /// The tables among the relations, even those of which the plan reads nothing.
    pub tables: BTreeSet<TableId>,
    /// Whether all those are read through views that outlive their rows.
    pub has_only_lasting_views: bool,
}

/// What `EXPLAIN` says of a plan.
#[derive(Serialize, Deserialize)]
pub struct Explanation {
    /// Whether the query is to be run as well.
    pub analyze: bool,
    /// Each fragment's table and description, and its bytes unless it waits for a subquery.
    pub fragments: Vec<(TableId, String, Option<Bytes>)>,
    /// As [`crate::Query::steps`].
    pub steps: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Next {
    /// The sandbox waits to be told to go on.
    More,
    /// It needs the next piece of this input.
    Input(usize),
    End,
    Failed(WholeError),
}

impl Request {
    /// Each carries the seed of sketches, since a sandbox may start before its node has learned it.
    pub(super) fn encode(&self) -> Bytes {
        encoding::encode(&(hash_seed(), self)).expect("a request is plain data").into()
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self> {
        let ((seed, request), _) = encoding::take(bytes).map_err(malformed)?;
        set_hash_seed(seed);
        Ok(request)
    }

    /// How many times the size of the reply the node may need for it.
    pub(super) fn copies_of_reply(&self) -> usize {
        match self {
            // A fold copies values into its keys and states.
            Self::Evaluate { .. } => 4,
            // JSON may take six bytes for one, and is copied on its way out.
            _ => 13,
        }
    }
}

impl Reply {
    /// The rows, then the reply, then the length of the rows.
    pub(super) fn encode(outcome: Result<(Self, Vec<u8>)>) -> Bytes {
        let (reply, mut bytes) = match outcome {
            Ok((reply, rows)) => (Ok(reply), rows),
            Err(error) => (Err(WholeError::from(error)), Vec::new()),
        };
        let length = bytes.len() as u64;
        bytes.extend(encoding::encode(&reply).expect("a reply is plain data"));
        bytes.put_u64(length);
        bytes.into()
    }

    pub(super) fn decode(mut bytes: Bytes) -> Result<(Self, Bytes)> {
        let length = bytes.split_off(bytes.len() - size_of::<u64>()).get_u64();
        let rows = bytes.split_to(length as usize);
        let (reply, _): (Result<Self, WholeError>, _) =
            encoding::take(&bytes).map_err(malformed)?;
        Ok((reply?, rows))
    }
}

impl SystemRows {
    pub(super) fn of(system: &System) -> Result<Self> {
        let tables =
            system.tables.iter().map(|(name, rows)| Ok((name.clone(), write_batch(rows)?.into())));
        let System { settings, rights, table_bytes, .. } = system.clone();
        Ok(Self { tables: tables.collect::<Result<_>>()?, settings, rights, table_bytes })
    }

    pub(super) fn read(&self) -> Result<System> {
        let tables =
            self.tables.iter().map(|(name, rows)| Ok((name.clone(), read_batch(rows.clone())?)));
        Ok(System {
            tables: tables.collect::<Result<_>>()?,
            settings: self.settings.clone(),
            rights: self.rights.clone(),
            table_bytes: self.table_bytes.clone(),
        })
    }
}

pub(super) fn write_rows(schema: &Schema, batches: &[RecordBatch]) -> Result<Vec<u8>> {
    let write = || -> Result<_, ArrowError> {
        let mut writer = StreamWriter::try_new(Vec::new(), schema)?;
        batches.iter().try_for_each(|batch| writer.write(batch))?;
        writer.into_inner()
    };
    write().map_err(malformed)
}

pub(super) fn read_rows(bytes: Bytes) -> Result<(SchemaRef, Vec<RecordBatch>)> {
    let mut buffer = Buffer::from(bytes);
    let mut decoder = StreamDecoder::new();
    let mut batches = Vec::new();
    // The schema was written by this program, so all that can be wrong with it is its depth.
    let too_deep = |_| Error::new(Code::TooLarge, "a type is nested too deeply");
    while let Some(batch) = decoder.decode(&mut buffer).map_err(too_deep)? {
        batches.push(batch);
    }
    Ok((decoder.schema().ok_or_else(|| malformed("it has no schema"))?, batches))
}

pub(crate) fn write_batch(batch: &RecordBatch) -> Result<Vec<u8>> {
    write_rows(batch.schema_ref(), std::slice::from_ref(batch))
}

pub(crate) fn read_batch(bytes: Bytes) -> Result<RecordBatch> {
    read_rows(bytes)?.1.pop().ok_or_else(|| malformed("it has no rows"))
}

fn malformed(why: impl std::fmt::Display) -> Error {
    Error::new(Code::Internal, format!("a message for or from a sandbox is malformed: {why}"))
}
