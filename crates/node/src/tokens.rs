//! What the bearer of a token may do, as a gateway or a worker learns it.
//!
//! Tokens are kept in the ledger, as hashes, and a gateway looks them up in its own replica. So that a
//! replica which lags cannot honour a revoked token, it is believed only for a [`TOKEN_LEASE`] after it
//! was known to be current. A worker asks a gateway, and believes the answer for what is left of that
//! lease. Whoever changes the tokens waits out one lease before acknowledging it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_ingest::Relay;
use tallyfold_ledger::Ledger;
use tallyfold_model::{Result, Rights, TokenHash};
use tallyfold_net::{Method, Net, Purpose, Request};
use tokio::time::{Instant, sleep};

/// How long after its revocation a token may still be honoured.
pub const TOKEN_LEASE: Duration = Duration::from_secs(1);

/// The voters' time is carried on by this machine's monotonic clock for so long.
const TIME_LEASE: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
struct CheckToken(TokenHash);

/// A token's rights, if it has any, and for how much longer they may be believed.
type Verdict = Option<(Rights, Duration)>;

impl Request for CheckToken {
    type Reply = Verdict;
    const METHOD: Method = Method { id: 96, purpose: Purpose::Maintenance, cancellable: true };
}

#[derive(Clone)]
pub(crate) enum Tokens {
    InLedger {
        ledger: Ledger,
        /// The replica has every change that was made before then.
        current_at: Arc<Mutex<Option<Instant>>>,
        time: Arc<VotersTime>,
    },
    ByRelay {
        relay: Relay,
        /// The tokens that a gateway has lately vouched for, and until when.
        vouched: Arc<Mutex<BTreeMap<TokenHash, (Rights, Instant)>>>,
    },
}

impl Tokens {
    /// Looks tokens up in a replica of the ledger, for this node and for workers.
    pub fn in_ledger(net: &Net, ledger: Ledger) -> Self {
        let tokens = Self::InLedger { ledger, current_at: Arc::default(), time: Arc::default() };
        net.serve_with(tokens.clone(), |tokens, _, CheckToken(hash)| async move {
            tokens.check(hash).await
        });
        tokens
    }

    pub fn by_relay(relay: Relay) -> Self {
        Self::ByRelay { relay, vouched: Arc::default() }
    }

    pub async fn check(&self, hash: TokenHash) -> Result<Verdict> {
        let asked = Instant::now();
        match self {
            Self::InLedger { ledger, current_at, time } => {
                let mut since = *current_at.lock();
                if since.is_none_or(|since| asked > since + TOKEN_LEASE) {
                    tokio::select! {
                        biased;
                        newest = ledger.newest() => newest?,
                        why = ledger.isolated() => return Err(why),
                    };
                    since = Some(asked);
                    let mut current_at = current_at.lock();
                    *current_at = current_at.max(since);
                }
                // A ledger of release 0.5 admits requests for a moment before its tokens are migrated.
                let knows_schemas = ledger.version().has(tallyfold_model::Version::V12);
                let Some(mut token) = ledger.tokens().get(&hash).cloned() else { return Ok(None) };
                if !knows_schemas {
                    token.rights.forget_whole_schemas();
                }
                let rights = token.rights_at(match token.rights.limits().expires_micros {
                    Some(_) => time.now_micros(ledger).await,
                    None => i64::MIN,
                });
                let left = TOKEN_LEASE.saturating_sub(since.unwrap_or(asked).elapsed());
                Ok(rights.map(|rights| (rights.under(&ledger.catalog()), left)))
            }
            Self::ByRelay { relay, vouched } => {
                let known = vouched.lock().get(&hash).cloned();
                if let Some((rights, until)) = known.filter(|&(_, until)| asked < until) {
                    return Ok(Some((rights, until - asked)));
                }
                let verdict = relay.call(&CheckToken(hash)).await?;
                let mut vouched = vouched.lock();
                vouched.retain(|_, (_, until)| asked < *until);
                // Counted from the call and not from its reply, which may have been long on the way.
                let lease = |(rights, left)| (hash, (rights, asked + TOKEN_LEASE.min(left)));
                vouched.extend(verdict.clone().map(lease));
                Ok(verdict)
            }
        }
    }
}

/// The time that the voters last told, and when they were asked. This machine's wall clock may be wrong.
#[derive(Default)]
pub(crate) struct VotersTime(tokio::sync::Mutex<Option<(i64, Instant)>>);

impl VotersTime {
    /// It waits until enough voters answer.
    async fn now_micros(&self, ledger: &Ledger) -> i64 {
        let mut known = self.0.lock().await;
        loop {
            if let Some((micros, told)) = known.filter(|(_, told)| told.elapsed() < TIME_LEASE) {
                return micros.saturating_add(told.elapsed().as_micros() as i64);
            }
            let asked = Instant::now();
            match ledger.micros_for_tokens().await {
                Ok(micros) => *known = Some((micros, asked)),
                Err(_) => sleep(ASK_AGAIN_AFTER).await,
            }
        }
    }
}
