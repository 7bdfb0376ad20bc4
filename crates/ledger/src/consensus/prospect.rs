//! What the state would be if all of a replica's log were committed. While there is no leader, that is the
//! most that anybody can know of the ledger.

use std::{sync::Arc, time::Duration};

use openraft::{LogIdOptionExt, RaftLogReader};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Layout, Result, Token, TokenHash};

use super::{
    LogId,
    returning::holder_of_all_commits,
    standing::{own_report, reports_of_others},
    unavailable,
};
use crate::{Ledger, cluster::message, node::Node, rules::TimelineHistory, storage::Head};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks a replica for the members and the history that its log leads to.
#[derive(Serialize, Deserialize)]
pub(super) struct Foresee;
message!(Foresee => Prospect, 17, Maintenance);

#[derive(Serialize, Deserialize)]
pub(super) struct Prospect {
    pub last: Option<LogId>,
    pub layout: Arc<Layout>,
    pub timeline_ids: TimelineHistory,
}

/// Asks a replica for a token, unless its log revokes that.
#[derive(Serialize, Deserialize)]
struct ForeseeToken(TokenHash);
message!(ForeseeToken => Option<Token>, 224, Maintenance);

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, Foresee| async move {
        let Head { applied, state, .. } = foresee(&node).await?;
        let (layout, timeline_ids) = (state.membership.layout, state.timeline_ids);
        Ok(Prospect { last: applied, layout, timeline_ids })
    });
    node.serve(|node, _, ForeseeToken(hash)| async move { foresee_token(&node, hash).await });
}

pub(super) async fn foresee(node: &Node) -> Result<Head> {
    let incarnation = node.incarnation()?;
    let mut known = incarnation.prospect.lock().await;
    if let Some(head) = known.as_ref().filter(|head| head.applied == incarnation.log.last()) {
        return Ok(head.clone());
    }
    let view = node.view()?;
    let next = view.head.applied.next_index();
    let entries = incarnation.log.clone().try_get_log_entries(next..).await?;
    if entries.first().is_some_and(|entry| entry.log_id.index != next) {
        return Err(unavailable("the log has moved on"));
    }
    let head = node.suspect_index(node.host.io(move || view.foresee(entries)).await)?;
    Ok(known.insert(head).clone())
}

async fn foresee_token(node: &Node, hash: TokenHash) -> Result<Option<Token>> {
    Ok(foresee(node).await?.state.tokens.by_hash.get(&hash).cloned())
}

impl Ledger {
    /// Looks a token up without a leader, in a log that has every committed revocation. It fails if
    /// no such log is known.
    pub async fn token_in_best_log(&self, hash: TokenHash) -> Result<Option<Token>> {
        let (node, me) = (&self.0, self.0.config.me.id);
        let in_doubt = |code| {
            let message = "this takes the root token, since the voters that answer cannot tell \
                           whether another has been revoked";
            Error::new(code, message)
        };
        if node.has_forgotten() {
            return Err(in_doubt(Code::Forbidden));
        }
        let mut reports = reports_of_others(node).await;
        let incarnation = node.incarnation().map_err(|_| in_doubt(Code::Unavailable))?;
        reports.insert(me, own_report(node, &incarnation).await?);
        match holder_of_all_commits(me, &reports) {
            Some(holder) if holder == me => foresee_token(node, hash).await,
            Some(holder) => node.cluster.call(holder, ForeseeToken(hash), CALL_TIMEOUT).await,
            None => Err(in_doubt(Code::Unavailable)),
        }
    }
}
