//! What a client needs for a secure cluster: whom to trust, and a token to show.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use reqwest::{
    Certificate, ClientBuilder,
    header::{AUTHORIZATION, HeaderValue},
};

use crate::client::Client;

/// The flags that every command which talks to a cluster has. The default is to have neither.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct Credentials {
    /// A token, or @FILE to read it from a file. It is sent only over HTTPS
    #[arg(long, global = true, env = "TALLYFOLD_TOKEN", hide_env_values = true)]
    #[arg(value_parser = bearer)]
    token: Option<HeaderValue>,
    /// The cluster's ca.pem, to be trusted instead of the system's authorities
    #[arg(long, global = true, env = "TALLYFOLD_CA", value_name = "FILE")]
    #[arg(value_parser = authorities)]
    ca: Option<Authorities>,
}

#[derive(Clone, Debug)]
struct Authorities(Vec<Certificate>);

impl Credentials {
    /// As the flags `--token` and `--ca` would give them.
    pub fn new(token: Option<&str>, ca: &Path) -> Result<Self> {
        let ca = Some(authorities(&ca.to_string_lossy())?);
        Ok(Self { token: token.map(bearer).transpose()?, ca })
    }

    /// The root token and the authority of the local cluster in `dir`, if it is a secure one.
    pub fn of_cluster(dir: &Path) -> Result<Self> {
        let certs = dir.join("certs");
        if !certs.exists() {
            return Ok(Self::default());
        }
        Self::new(Some(&format!("@{}", certs.join("root.token").display())), &certs.join("ca.pem"))
    }

    /// The URL of the node at `address`. A bare `host:port` means HTTPS if there is an authority.
    pub fn url(&self, address: &str) -> String {
        let scheme = match self.ca {
            _ if address.contains("://") => "",
            Some(_) => "https://",
            None => "http://",
        };
        format!("{scheme}{}", address.trim_end_matches('/'))
    }

    /// A client of the node at `address`.
    pub fn client(&self, address: &str) -> Client {
        let url = self.url(address);
        let secure = || {
            let token = self.token.clone().map(|token| (AUTHORIZATION, token));
            let builder = builder().default_headers(token.into_iter().collect());
            match &self.ca {
                Some(Authorities(all)) => builder.tls_certs_only(all.clone()).build().ok(),
                None => builder.build().ok(),
            }
        };
        // On a system with no authorities, a client that trusts nobody says what is wrong.
        let plain = || builder().tls_certs_only([]).build().expect("it has nothing to load");
        let http = url.starts_with("https://").then(secure).flatten().unwrap_or_else(plain);
        Client::over(http, url)
    }
}

/// The start of any HTTP client of this program.
pub fn builder() -> ClientBuilder {
    // Fails only if it has been done before.
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
    tokio_rustls::rustls::crypto::ring::default_provider().install_default().ok();
    // A proxy would put its own latency and failures into every measurement.
    reqwest::Client::builder().no_proxy()
}

fn bearer(flag: &str) -> Result<HeaderValue> {
    let token = flag.strip_prefix('@').map_or(Ok(flag.into()), std::fs::read_to_string)?;
    let mut header = HeaderValue::try_from(format!("Bearer {}", token.trim()))?;
    header.set_sensitive(true);
    Ok(header)
}

fn authorities(path: &str) -> Result<Authorities> {
    let all = Certificate::from_pem_bundle(&std::fs::read(path)?)?;
    ensure!(!all.is_empty(), "it holds no certificate");
    builder().tls_certs_only(all.clone()).build().context("it holds a bad certificate")?;
    Ok(Authorities(all))
}
