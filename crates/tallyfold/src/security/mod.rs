//! Who may come in, whatever protocol they speak.
//!
//! A node is open or secure, with nothing in between. An open one asks for nothing, and so stays on
//! loopback. A secure one has a folder of certificates, speaks only TLS, and wants a token.
//!
//! Tokens are kept in the ledger, as hashes. A node believes what it knows of one for a
//! [`TOKEN_LEASE`], so a change of tokens waits that long before it is acknowledged. The root token is
//! the exception: it must work before there is a ledger, so its hash is in the folder.

pub mod certs;
pub mod tokens;

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use tallyfold_model::{Code, Error, Result, Rights, Token, TokenHash};
use tallyfold_node::{Bearer, Node, TOKEN_LEASE};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use self::certs::Keys;

/// Allows for clocks that run at different speeds, and for the requests in hand to notice.
const LEASE_AND_SLACK: Duration = TOKEN_LEASE.saturating_add(Duration::from_millis(200));
/// Longer than an election.
const PATIENCE: Duration = Duration::from_secs(4);

/// Stands at each of a node's doors for clients. Cheap to clone.
#[derive(Clone)]
pub struct Guard {
    node: Node,
    keys: Option<Arc<Keys>>,
}

impl Guard {
    pub fn new(node: Node, keys: Option<Keys>) -> Self {
        Self { node, keys: keys.map(Arc::new) }
    }

    /// On a secure node, the TLS that clients must use. `protocol` is its name in ALPN.
    pub fn tls(&self, protocol: &[u8]) -> Option<TlsAcceptor> {
        let mut config = self.keys.as_ref()?.for_clients.clone();
        config.alpn_protocols = vec![protocol.into()];
        Some(Arc::new(config).into())
    }

    /// What the bearer of a token may do. On an open node that is everything, for everyone.
    pub async fn rights(&self, token: Option<&str>) -> Result<Rights> {
        let Some(keys) = &self.keys else { return Ok(Rights::ALL) };
        let no_token = || Error::new(Code::Unauthenticated, "this cluster wants a token");
        // Only hashes are compared, so the time that it takes tells nothing about a secret.
        let hash = hash(token.ok_or_else(no_token)?);
        if hash == keys.root {
            return Ok(Rights::ALL);
        }
        let cut_off = |_| Error::unavailable("no majority of the ledger, to check the token");
        let rights = tokio::select! {
            biased;
            // The ledger may never answer a node that it has refused.
            why = self.node.refused() => return Err(Error::unavailable(why.message)),
            rights = timeout(PATIENCE, self.node.rights(hash)) => rights.map_err(cut_off)??,
        };
        rights.ok_or_else(unknown_token)
    }

    /// The same for the request that is to give the ledger a leader again, and so cannot wait for one.
    pub async fn rights_without_leader(&self, token: Option<&str>) -> Result<Rights> {
        match (self.rights(token).await, self.node.ledger(), token) {
            (Err(why), Ok(ledger), Some(secret)) if why.code.is_retryable() => {
                let found = ledger.token_in_best_log(hash(secret)).await?;
                let now_micros =
                    chrono::Utc::now().timestamp_micros().max(ledger.recorded_micros());
                found.and_then(|token| token.rights_at(now_micros)).ok_or_else(unknown_token)
            }
            (outcome, ..) => outcome,
        }
    }

    /// Whether this node's replica of the ledger has a token, however stale that replica is.
    pub fn remembers(&self, token: Option<&str>) -> bool {
        let both = self.revocable(token).zip(self.node.ledger().ok());
        both.is_some_and(|(hash, ledger)| ledger.tokens().contains_key(&hash))
    }

    /// What the ledger knows this token by, unless it is one that cannot be revoked.
    pub fn revocable(&self, token: Option<&str>) -> Option<TokenHash> {
        let keys = self.keys.as_ref()?;
        token.map(hash).filter(|hash| *hash != keys.root)
    }

    /// The client that has shown this token, for as long as its request runs.
    pub fn bearer(&self, token: Option<&str>) -> Bearer {
        let Some(token) = token.filter(|_| self.keys.is_some()) else { return Bearer::default() };
        let (guard, secret) = (self.clone(), Arc::<str>::from(token));
        Bearer::new(token, move || {
            let (guard, secret) = (guard.clone(), secret.clone());
            async move { guard.rights(Some(&secret)).await }.boxed()
        })
    }

    /// Gives a new token's secret, once every node honours it.
    pub async fn issue(&self, token: Token) -> Result<String> {
        let (secret, name) = (new_secret(), token.name.clone());
        self.node.ledger()?.add_token(hash(&secret), token).await?;
        tracing::info!(name, "created a token");
        sleep(LEASE_AND_SLACK).await;
        Ok(secret)
    }

    /// Returns once no node honours the token.
    pub async fn revoke(&self, name: String, asker: &Bearer) -> Result<()> {
        let ledger = self.node.ledger()?;
        let is_gone = || ledger.tokens().values().all(|token| token.name != name);
        let outcome = match asker.while_honoured(ledger.revoke_token(name.clone())).await {
            // It may be its own token that it has revoked.
            Err(Error { code: Code::Unauthenticated, .. }) if is_gone() => Ok(()),
            outcome => outcome.flatten().map(|_| tracing::info!(name, "revoked a token")),
        };
        // Even if there is no such token: an earlier try may have revoked it a moment ago.
        sleep(LEASE_AND_SLACK).await;
        outcome
    }
}

fn unknown_token() -> Error {
    Error::new(Code::Unauthenticated, "the token is unknown, has expired, or has been revoked")
}

/// 256 random bits are beyond guessing, so their hash needs no salt and need not be slow.
fn new_secret() -> String {
    format!("tf_{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>())
}

fn hash(secret: &str) -> TokenHash {
    blake3::hash(secret.as_bytes()).into()
}
