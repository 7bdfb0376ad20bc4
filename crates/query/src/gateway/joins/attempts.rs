//! Runs a query with joins by the cheapest plan that holds.
//!
//! The first plan hopes that each row has at most one match, and that each partition wants little of a large
//! side. Workers find out whether that is so, and the sides that they have fetched stay for the next plan.

use tallyfold_model::{Code, Error, Reason, Result};
use tallyfold_sql::{JoinSite, JoinStatistics, Pairing, PlannedQuery};

use super::statistics::join_statistics;
use crate::{gateway::run::Run, stream::Rows};

/// The failures that another plan may mend.
#[derive(Clone, Copy)]
enum Mends {
    SeveralMatches,
    Size,
    Both,
    /// A join with several matches is too large for the gateway.
    SizeAtGateway,
}

/// The plans to fall back on, in their order. One without a site keeps that of the first plan.
const FALLBACKS: [(Mends, Option<JoinSite>, Pairing); 6] = [
    (Mends::SeveralMatches, None, Pairing::WhereCheaper),
    // A table that was taken for a list of keys, and is none, may also be too large to fetch.
    (Mends::Both, Some(JoinSite::AtTheLarger), Pairing::AfterWindows),
    (Mends::SeveralMatches, Some(JoinSite::Gateway), Pairing::AfterWindows),
    (Mends::SizeAtGateway, None, Pairing::Always),
    (Mends::Size, Some(JoinSite::InPasses), Pairing::AfterWindows),
    (Mends::SeveralMatches, Some(JoinSite::InPasses), Pairing::Always),
];

impl Run<'_> {
    pub(in crate::gateway) async fn with_joins(&mut self, query: &PlannedQuery) -> Result<Rows> {
        let first = join_statistics(self, query).await?;
        let placed = query.with_statistics(first.clone()).await?;
        let mut outcome = self.stages(&placed).await;
        let (mut tried, mut has_several) = (vec![placed], false);
        for (mends, site, pairing) in FALLBACKS {
            let Err(error) = &outcome else { break };
            has_several |= error.is(Reason::SeveralMatches);
            let is_allowed = first.site.is_none() || site.is_none_or(|it| it == JoinSite::Gateway);
            if !is_allowed || !mends.is_for(error, has_several) {
                continue;
            }
            let statistics = JoinStatistics { site: site.or(first.site), pairing, ..first.clone() };
            match query.with_statistics(statistics).await {
                Ok(placed) if tried.iter().any(|it| it.join_steps() == placed.join_steps()) => {}
                Ok(placed) => outcome = self.stages(tried.push_mut(placed)).await,
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }
}

impl Mends {
    /// `has_several` says whether any plan so far has met a row with several matches.
    fn is_for(self, error: &Error, has_several: bool) -> bool {
        let (is_several, is_large) =
            (error.is(Reason::SeveralMatches), error.code == Code::TooLarge);
        match self {
            Self::SeveralMatches => is_several,
            Self::Size => is_large,
            Self::Both => is_several || is_large,
            Self::SizeAtGateway => has_several && (is_large || error.code == Code::Unsupported),
        }
    }
}
