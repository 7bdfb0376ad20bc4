//! SQL: from the text of a query to the fragments that workers fold, and from their results to
//! the answer.
//!
//! A query passes through these modules in order:
//!
//! 1. `syntax` parses it and spells PostgreSQL's habits out.
//! 2. DataFusion makes a logical plan, finding tables and functions through `names`. `relations` keeps
//!    it from deducing anything about their rows.
//! 3. `typing` gives every expression PostgreSQL's type and meaning, and folds constants.
//! 4. `ties` makes each order total that picks or numbers rows. `lists` and `expand` turn `string_agg`, grouping
//!    sets and `sum(DISTINCT x)` into plain aggregates. `state_tables` adds the states that views have kept.
//! 5. `accuracy` works out what each output column promises, and `joins` decides which side of each
//!    join moves. The columns of a side that is broadcast become `lookup`s.
//! 6. `cut` replaces all that reads a table's rows by a [`Fragment`], and `pushdown` tells that
//!    which of its groups are needed. `shared_scans` makes one fragment of all grouping sets.
//!    `subquery` refuses what DataFusion would get wrong in the rest.
//! 7. `session` and `steps` run the rest on the fragments' results, when [`Query::finish`] is called,
//!    with a `seal` between each step and the next. `decorrelation` readies its subqueries to become joins.
//!
//! Any of these steps can be made to take unbounded time and memory, so a node runs them all
//! `sandboxed`. Only fragments leave the sandbox, and `weight` bounds those. A worker runs their
//! expressions as a `program`: by itself if `cost` finds a bound for them, and otherwise sandboxed too.
//!
//! A repeated query skips most of this. `template` plans a statement once for all its filters, `clock`
//! says for how long a plan holds, and a `pipeline` stands in for step 7 where that is simple.
//!
//! Before the first step, `text` binds parameters, and `system` rewrites a query of the catalog. `write` makes
//! queries of the statements that change rows, and `declare` plans those that change the catalog.
//!
//! DataFusion's optimizer never sees a fragment, so nothing can reorder a sum or wrap an integer
//! behind our back. This crate must not know about disks, the network, partitions or snapshots.

mod absence;
mod accumulator;
mod accuracy;
mod aggregate;
mod alter;
mod barrier;
mod bindings;
mod clock;
mod compound;
mod copy;
mod cost;
mod cut;
mod ddl;
mod declare;
mod decorrelation;
mod error;
mod expand;
mod fill;
mod formula;
mod fragment;
mod insert;
mod joins;
mod layout;
mod listed;
mod lists;
mod lookup;
mod memory_pool;
mod misfits;
mod names;
mod parameterized;
mod parameters;
mod parts;
mod peers;
mod pipeline;
mod plain_view;
mod planner;
mod primary_key;
mod program;
mod pruning;
mod pushdown;
mod query;
mod recursion;
mod regrouping;
mod relations;
mod row_set;
mod sandboxed;
mod scalar;
mod seal;
mod series;
mod session;
mod shared_scans;
mod size;
pub mod spelling;
mod spills;
mod stand_ins;
mod state_tables;
mod statement;
mod steps;
mod stream;
mod subquery;
mod syntax;
mod system;
mod template;
mod text;
mod ties;
mod types;
mod typing;
mod view_zone;
mod walk;
mod weight;
mod wide_sorts;
mod wire;
mod write;

pub use absence::Absence;
pub use accuracy::{Accuracy, Caveat};
pub use aggregate::statistic_of;
pub use barrier::{CURRENT_USER, reads_opaque_column};
pub use bindings::FormerColumns;
pub use clock::Clock;
pub use copy::{ColumnChoice, CopyDirection, CopyFormat, CopyHeader, CopyOptions, CopyStatement};
pub use ddl::LONGEST_NAME_BYTES;
pub use declare::columns::{FIRST_FLAW, ONLY_PLANNED, flaw_probes};
pub use declare::rules::timed_defaults;
pub use error::error_of;
pub use fill::filled_column;
pub use formula::Formula;
pub use fragment::{Fragment, GroupingSet, Measure, Shape, as_key};
pub use insert::{RepeatedInsert, Values, decode_rows, encode_rows, listed_columns};
pub use joins::{InputSize, JoinInput, JoinLimits, JoinSite, JoinStatistics, Pairing};
pub use layout::stored_rows;
pub use listed::{among, lists_exclude_each_other};
pub use lookup::{
    HashJoins, SideBuilder, SidePool, SideStore, SideUse, SideVersion, SmallSide, looked_up_bytes,
    may_match_several, sides_of, split_at_pairs,
};
pub use names::table_of;
pub use parts::{ExpressionParts, affine_columns};
pub use plain_view::{present_text, sources_of};
pub use planner::Planner;
pub use program::Program;
pub use pushdown::GroupPushdown;
pub use query::{OutputColumn, Query};
pub use regrouping::Regrouping;
pub use row_set::{RowSet, row_hashes};
pub use sandboxed::{
    Explanation, NamesRead, OwnRowSource, Planned, PlannedQuery, Sandboxed, SandboxedPass,
    SideMetadata, SqlService, rows_within,
};
pub use scalar::{as_text, client_text, date_bin};
pub use size::{batch_bytes, widest_bytes};
pub use stand_ins::{SHORT_TEXT_BYTES, StandIns};
pub use state_tables::meant_text;
pub use statement::Statement;
pub use steps::run_whole;
pub use stream::{RankFunction, RowStream, SortKey, Top, WindowFunctions, WindowPass};
pub use subquery::{aggregates_its_matches, loses_unknowns};
pub use syntax::{Grammar, sql_of};
pub use system::{Action, Fact, Signal, Subject, System, SystemQuery};
pub use tallyfold_summary::{Moment, Numeric, Regression, Statistic};
pub use text::{
    LONG_TEXT_BYTES, bind, elements, full_name, has_returning, locate, marked_words, mentions,
    operand_parameters, parameter_count, query_keyword, quoted, quoted_name, repeated_parameters,
    statements, token_places, without_constants, words, writing_verb,
};
pub use types::{PostgresType, is_wall_clock, postgres_type, type_name};
pub use walk::{WalkMut, walk_expressions_mut};
pub use weight::Weight;
pub use write::{
    Given, OnConflict, Part, Returning, Select, Verb, Write, table_to_write, unnamed_rows,
};
