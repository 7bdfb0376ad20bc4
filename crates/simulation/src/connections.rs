//! Stands in for the PostgreSQL port: keeps a transaction open on one incarnation of a gateway.

use tallyfold_client::{Answer, Failure};
use tallyfold_model::{Error, NodeId, Snapshot};
use tallyfold_node::{Caller, Node, Writes};
use tallyfold_query::QueryRequest;
use tallyfold_workload::faults::Connections;

use crate::{
    doors::{json_of, parsed, while_alive},
    world::World,
};

pub struct Connection {
    node: Node,
    writes: Writes,
    savepoint: Writes,
    is_repeatable_read: bool,
    pinned: Option<Snapshot>,
}

impl Connections for World {
    type Connection = Connection;

    async fn connect(&self, gateway: usize) -> Result<Connection, Failure> {
        let node = self.node(NodeId(gateway as u32));
        Ok(Connection {
            node: node.ok_or_else(|| Failure::Unanswered("connection refused".into()))?,
            writes: Writes::default(),
            savepoint: Writes::default(),
            is_repeatable_read: false,
            pinned: None,
        })
    }

    async fn run(connection: &mut Connection, sql: &str) -> Result<Answer, Failure> {
        parsed(&while_alive(&connection.node.clone(), Box::pin(connection.run(sql))).await?)
    }
}

impl Connection {
    async fn run(&mut self, sql: &str) -> Result<Vec<u8>, Error> {
        let front = self.node.front()?;
        let query = QueryRequest { pinned: self.pinned, ..QueryRequest::new(sql) };
        match sql {
            "BEGIN" => {}
            "BEGIN ISOLATION LEVEL REPEATABLE READ" => self.is_repeatable_read = true,
            "SAVEPOINT s" => self.savepoint = self.writes.clone(),
            "ROLLBACK TO s" => self.writes = self.savepoint.clone(),
            "COMMIT" => drop(front.commit(std::mem::take(&mut self.writes), &query).await?),
            _ => {
                let caller = Caller::plain("simulation");
                let (answer, _) = front.ask_in(&mut self.writes, query, caller).await?;
                self.pinned = self.pinned.or(self.is_repeatable_read.then_some(answer.snapshot));
                return json_of(answer).await;
            }
        }
        let nothing = tallyfold_query::Answer::without_rows(
            Snapshot::EMPTY,
            String::new(),
            Default::default(),
        );
        json_of(nothing).await
    }
}
