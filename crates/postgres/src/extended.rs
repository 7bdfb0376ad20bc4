//! The extended protocol: a text is parsed into a statement, which is bound to values to make a
//! portal, which is executed for some rows at a time.
//!
//! A statement is only its text, and is planned anew for each portal. But a client that has been
//! told its columns decodes by them ever after, so a portal whose columns differ is refused.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use bytes::Bytes;
use parking_lot::Mutex;
use pgwire::messages::{
    PgWireBackendMessage as Backend,
    data::{NoData, ParameterDescription},
    extendedquery::{
        Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete,
        TARGET_TYPE_BYTE_STATEMENT,
    },
    response::EmptyQueryResponse,
};
use tallyfold_sql::{
    LONG_TEXT_BYTES, OutputColumn, bind, mentions, operand_parameters, parameter_count,
    postgres_type, repeated_parameters, statements,
};

use crate::{
    connection::{Connection, is_heavy},
    parameter::{self, TEXT, UNKNOWN, UNTYPED},
    report::{Report, Result},
    rows::{Formats, Rows},
    session::is_query,
    statements::{Statement, shown},
};

const MOST_PORTALS: usize = 16;
/// A short statement may have many more, and a value is made up for each to describe it.
const QUICK_PARAMETERS: usize = 1024;

/// By name. The unnamed one is replaced by the next.
pub type Portals = BTreeMap<Option<String>, Portal>;

pub struct Portal {
    /// How many its transaction had bound before it.
    pub portals_before: usize,
    statement: Statement,
    bound: String,
    formats: Formats,
    /// Once it has begun to run. The lock only lets its session be shared.
    rows: Mutex<Option<Rows>>,
    /// Whether its columns have been compared with those that the client knows.
    is_checked: bool,
    /// Whether it has given its last row. It then holds no result, and gives way to a new portal.
    pub is_finished: bool,
}

impl Connection {
    /// Whether the statement or the portal with this name takes long to read.
    pub fn is_heavy(&self, name: &Option<String>) -> bool {
        let is_long =
            |it: &Statement| is_heavy(&it.sql) || it.parameter_types.len() > QUICK_PARAMETERS;
        self.session.statements.get(name).is_ok_and(is_long)
            || self.session.transaction.portals.get(name).is_some_and(|it| is_heavy(&it.bound))
    }

    /// The same for a statement with these values, each of which may stand in all its places.
    pub fn is_heavy_once_bound(&self, bind: &Bind) -> bool {
        let lengths = || bind.parameters.iter().flatten().map(Bytes::len);
        let statement = self.session.statements.get(&bind.statement_name);
        let places = || statement.as_ref().map_or(0, |it| it.sql.matches('$').count());
        self.is_heavy(&bind.statement_name)
            || lengths().sum::<usize>() > LONG_TEXT_BYTES
            || lengths().max().is_some_and(|longest| longest * places() > LONG_TEXT_BYTES)
    }

    /// The memory that its portals take. Each may be all that keeps its statement.
    pub fn portals_bytes(&self) -> usize {
        let bytes = |(name, it): (_, &Portal)| {
            let rows_bytes = it.rows.lock().as_ref().map_or(0, Rows::bytes);
            it.statement.bytes(name) + it.bound.len() + size_of_val(&*it.formats.0) + rows_bytes
        };
        self.session.transaction.portals.iter().map(bytes).sum()
    }

    /// A portal that fails is not put back, so its rows can never be taken to have ended.
    fn take_portal(&mut self, name: &Option<String>) -> Result<Portal> {
        let message = || format!("portal \"{}\" does not exist", shown(name));
        self.session
            .transaction
            .portals
            .remove(name)
            .ok_or_else(|| Report::error("34000", message()))
    }

    pub async fn parse(&mut self, parse: Parse) -> Result<()> {
        let Parse { name, query: mut sql, type_oids: mut parameter_types, .. } = parse;
        self.session.admit(&sql)?;
        if name.is_none() {
            self.session.statements.remove(&None);
        }
        match &statements(&sql).map_err(|error| Report::located(error, &sql, &sql))?[..] {
            [] => sql.clear(),
            // What comes before the statement stays, since errors count their positions from there.
            [only] => sql = sql[..only.start].replace(';', " ") + &sql[only.clone()],
            _ => return Err(Report::error("42601", "prepare one statement at a time")),
        }
        parameter_types.iter_mut().filter(|oid| **oid == UNKNOWN).for_each(|oid| *oid = UNTYPED);
        parameter_types.resize(parameter_types.len().max(parameter_count(&sql)?), UNTYPED);
        // Its first use parses it anyway, and most statements are used at once.
        if !sql.is_empty() && !self.link.is_used_next(shown(&name), is_query(&sql)?).await {
            Box::pin(self.check_syntax(&sql, &parameter_types)).await?;
        }
        let (zone, path) = (self.session.settings.zone(), self.session.path_digest());
        self.session.statements.add(name, Statement::new(sql, parameter_types, zone, path))?;
        self.link.send(Backend::ParseComplete(ParseComplete::new())).await
    }

    /// Fails if a statement cannot be parsed, whatever its values. Any other fault shows when it is used.
    async fn check_syntax(&mut self, sql: &str, types: &[u32]) -> Result<()> {
        let mut first_fault = None;
        for examples in
            parameter::examples(types).take(if types.is_empty() { 1 } else { usize::MAX })
        {
            let Ok(bound) = examples.and_then(|it| bind(sql, &it)) else { return Ok(()) };
            match self.session.check_syntax(&mut self.link, &bound, sql).await {
                Err(fault) if fault.state == "42601" => _ = first_fault.get_or_insert(fault),
                Err(fault) if matches!(&fault.state[..2], "22" | "42" | "0A") => return Ok(()),
                outcome => return outcome,
            }
        }
        first_fault.map_or(Ok(()), Err)
    }

    pub async fn bind(&mut self, request: Bind) -> Result<()> {
        self.session.admit(&self.session.statements.get(&request.statement_name)?.sql)?;
        self.session.keep_instants(&mut self.link, &request.statement_name).await?;
        let mut statement = self.session.statements.get(&request.statement_name)?.clone();
        if let Some(name) = &request.portal_name
            && self.session.cursor_columns(name).is_some()
        {
            return Err(Report::error("42P03", format!("cursor \"{name}\" already exists")));
        }
        let (given, wanted) = (request.parameters.len(), statement.parameter_types.len());
        if given != wanted {
            return Err(Report::error("08P01", format!("{given} values for {wanted} parameters")));
        }
        let portals = &mut self.session.transaction.portals;
        if portals.remove(&request.portal_name).is_none() && portals.len() >= MOST_PORTALS {
            let finished = portals.iter().filter(|(_, it)| it.is_finished);
            let oldest =
                finished.min_by_key(|(_, it)| it.portals_before).map(|(name, _)| name.clone());
            let message = || format!("a session may have {MOST_PORTALS} portals");
            portals.remove(&oldest.ok_or_else(|| Report::error("54000", message()))?);
        }
        let are_binary = Formats(request.parameter_format_codes).are_binary(given)?;
        // Binary bytes mean nothing without their type.
        let lacks_type = |at: usize| {
            are_binary[at]
                && request.parameters[at].is_some()
                && statement.parameter_types[at] == UNTYPED
        };
        if !statement.is_described() && (0..given).any(lacks_type) {
            statement.parameter_types = self.inferred_types(&statement).await?[..].into();
        }
        let types = self.types_of_values(&statement, &request.parameters).await?;
        let constant = |at: usize| {
            let value = request.parameters[at].as_deref();
            let is_binary = are_binary[at] && types[at] == statement.parameter_types[at];
            parameter::constant(types[at], value, is_binary)
                .map_err(|error| error.at(format_args!("${}", at + 1)))
        };
        let bound =
            bind(&statement.sql, &(0..given).map(constant).collect::<Result<Vec<_>, _>>()?)?;
        self.link.allowance.work_on_text(&bound)?;
        let formats = Formats(request.result_column_format_codes);
        // Other statements may come before a portal is executed, and it must not see what they do.
        let rows = match is_query(&statement.sql)? {
            true => Some(self.session.run(&mut self.link, &bound, &statement.sql).await?),
            false => None,
        };
        let transaction = &mut self.session.transaction;
        let portal = Portal {
            portals_before: transaction.portals_bound,
            statement,
            bound,
            formats,
            rows: rows.into(),
            is_checked: false,
            is_finished: false,
        };
        transaction.portals.insert(request.portal_name, portal);
        transaction.portals_bound += 1;
        self.link.send(Backend::BindComplete(BindComplete::new())).await
    }

    /// A value without a type takes the one that it meets. But a time that stands in several places
    /// might be a date in one and an instant in the next, and a number a decimal and an integer. So it is given one type for all.
    async fn types_of_values(
        &mut self,
        statement: &Statement,
        values: &[Option<Bytes>],
    ) -> Result<Vec<u32>> {
        use DataType::{Date32, Decimal128, Float64, Timestamp};
        let mut types = statement.parameter_types.to_vec();
        let is_open = |&at: &usize| {
            let may_vary = |text| parameter::may_be_time(text) || parameter::is_number(text);
            types[at] == UNTYPED && values[at].as_deref().is_some_and(may_vary)
        };
        let mut open = Vec::from_iter((0..types.len()).filter(is_open));
        if !open.is_empty() {
            let repeated = repeated_parameters(&statement.sql)?;
            // Each column of `INSERT … VALUES` reads the value for itself.
            let is_stored = mentions(&statement.sql, "insert")
                && !["select", "conflict", "merge"]
                    .iter()
                    .any(|word| mentions(&statement.sql, word));
            let operands = operand_parameters(&statement.sql)?;
            // A quoted constant in `date(…)` would lose its offset.
            let has_date = mentions(&statement.sql, "date");
            let may_be_time =
                |at: &usize| values[*at].as_deref().is_some_and(parameter::may_be_time);
            open.retain(|at| {
                (!is_stored || operands.contains(at))
                    && (repeated.contains(at) || has_date && may_be_time(at))
            });
        }
        if !open.is_empty() {
            let inferred = self.session.parameter_types(&mut self.link, &statement.sql).await?;
            for at in open {
                types[at] = match inferred.get(at) {
                    // It may also go into an exact column, which must get the digits that a double would lose.
                    Some(Some(Float64))
                        if values[at].as_deref().is_some_and(parameter::needs_a_decimal) =>
                    {
                        postgres_type(&Decimal128(1, 0)).oid
                    }
                    Some(Some(own @ (Date32 | Timestamp(..) | Decimal128(..) | Float64))) => {
                        postgres_type(own).oid
                    }
                    _ => UNTYPED,
                };
            }
        }
        Ok(types)
    }

    pub async fn describe(&mut self, Describe { target_type, name, .. }: Describe) -> Result<()> {
        let description = if target_type == TARGET_TYPE_BYTE_STATEMENT {
            let columns = self.describe_statement(name.clone()).await?;
            let gives_rows = self.session.gives_rows(&self.session.statements.get(&name)?.sql)?;
            gives_rows.then(|| Formats::TEXT.describe(&columns))
        } else if let Some(columns) = self.session.cursor_columns(shown(&name)) {
            Some(Formats::TEXT.describe(columns))
        } else {
            // A query is run now rather than planned twice. A change must wait to be executed.
            let mut portal = self.take_portal(&name)?;
            // A format for each column was chosen by the columns that the client knew.
            let learns_columns = portal.formats.0.len() <= 1;
            let mut description = None;
            if portal.rows.get_mut().is_none() && self.session.writes_rows(&portal.bound)? {
                let columns = self
                    .session
                    .columns(&mut self.link, &portal.bound, &portal.statement.sql)
                    .await?;
                portal.statement.check_run(&columns, learns_columns)?;
                description = Some(portal.formats.describe(&columns));
            } else if self.session.gives_rows(&portal.bound)? {
                let rows = self.rows_of(&mut portal, learns_columns).await?;
                description = Some(portal.formats.describe(&rows.columns));
                portal.rows = Some(rows).into();
            }
            self.session.transaction.portals.insert(name, portal);
            description
        };
        self.link.send(description.transpose()?.unwrap_or(Backend::NoData(NoData::new()))).await
    }

    /// The types of a statement's parameters, with those that the client has left to us.
    async fn inferred_types(&mut self, statement: &Statement) -> Result<Vec<u32>> {
        let mut parameter_types = statement.parameter_types.to_vec();
        if parameter_types.contains(&UNTYPED) {
            let inferred = self.session.parameter_types(&mut self.link, &statement.sql).await?;
            for (oid, inferred) in parameter_types.iter_mut().zip(inferred) {
                if let (UNTYPED, Some(inferred)) = (*oid, inferred) {
                    *oid = postgres_type(&inferred).oid;
                }
            }
        }
        Ok(parameter_types)
    }

    async fn describe_statement(&mut self, name: Option<String>) -> Result<Vec<OutputColumn>> {
        let mut statement = self.session.statements.get(&name)?.clone();
        self.session.admit(&statement.sql)?;
        let parameter_types = self.inferred_types(&statement).await?;
        let columns = self.columns_without_values(&statement.sql, &parameter_types).await?;
        statement.parameter_types = parameter_types[..].into();
        statement.note_described(&columns);
        let told = parameter_types.into_iter().map(|oid| if oid == UNTYPED { TEXT } else { oid });
        let told = Backend::ParameterDescription(ParameterDescription::new(told.collect()));
        self.session.statements.replace(name, statement);
        self.link.send(told).await.map(|()| columns)
    }

    async fn columns_without_values(
        &mut self,
        sql: &str,
        types: &[u32],
    ) -> Result<Vec<OutputColumn>> {
        let mut first_fault = None;
        for examples in parameter::examples(types) {
            // They may take far more memory than the statement, and so must be gone before it waits.
            let bound = examples.and_then(|examples| bind(sql, &examples))?;
            match self.session.columns(&mut self.link, &bound, sql).await {
                Err(fault) if matches!(&fault.state[..2], "22" | "42" | "0A") => {
                    first_fault.get_or_insert(fault);
                }
                outcome => return outcome,
            }
        }
        Err(first_fault.expect("there are examples"))
    }

    async fn rows_of(&mut self, portal: &mut Portal, is_described: bool) -> Result<Rows> {
        let rows = match portal.rows.get_mut().take() {
            Some(rows) => self.session.admit(&portal.bound).map(|()| rows)?,
            None => self.session.run(&mut self.link, &portal.bound, &portal.statement.sql).await?,
        };
        if !std::mem::replace(&mut portal.is_checked, true) {
            portal.statement.check_run(&rows.columns, is_described)?;
        }
        Ok(rows)
    }

    pub async fn execute(&mut self, Execute { name, max_rows, .. }: Execute) -> Result<()> {
        let mut portal = self.take_portal(&name)?;
        if portal.bound.is_empty() {
            return self.link.send(Backend::EmptyQueryResponse(EmptyQueryResponse::new())).await;
        }
        let is_first_run = portal.rows.get_mut().is_none();
        let mut rows = self.rows_of(&mut portal, false).await?;
        if !rows.columns.is_empty() {
            portal.formats.are_binary(rows.columns.len())?;
        }
        // A write that commits before the client has heard its outcome can run again if it loses to a rival.
        let ends_request = is_first_run
            && self.session.has_just_written()
            && !self.session.transaction.is_explicit()
            && self.link.is_sync_next().await;
        if ends_request {
            if let Some(write) = &mut self.session.transaction.last_write {
                write.request.described = Some(rows.columns[..].into());
            }
            rows = self.session.end_request_before(&mut self.link, rows).await?;
        }
        let most = if max_rows > 0 { max_rows as usize } else { usize::MAX };
        let has_more =
            rows.send(&mut self.link, &self.session.cancel, &portal.formats, most).await?;
        let rows = if has_more { Some(rows) } else { rows.emptied().filter(|_| !ends_request) };
        if rows.is_some() {
            let portal = Portal { rows: rows.into(), is_finished: !has_more, ..portal };
            self.session.transaction.portals.insert(name, portal);
        }
        Ok(())
    }

    pub async fn close(&mut self, Close { target_type, name, .. }: Close) -> Result<()> {
        match target_type {
            TARGET_TYPE_BYTE_STATEMENT => self.session.statements.remove(&name),
            _ => drop(self.session.transaction.portals.remove(&name)),
        }
        self.link.send(Backend::CloseComplete(CloseComplete::new())).await
    }
}
