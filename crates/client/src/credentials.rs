//! What a client needs for a secure cluster: whom to trust, and a token to show.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use hyper::header::HeaderValue;
use rustls_platform_verifier::BuilderVerifierExt;
use tokio_rustls::rustls::{
    ClientConfig, RootCertStore,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, pem::PemObject},
};

use crate::{client::Client, transport::Transport};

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
struct Authorities(RootCertStore);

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
        let is_secure = url.starts_with("https://");
        let config = ClientConfig::builder_with_provider(crypto().into());
        let config = config.with_safe_default_protocol_versions().expect("ring has them all");
        let of_system = || config.clone().with_platform_verifier().ok();
        // On a system with no authorities, a client that trusts nobody says what is wrong.
        let tls = (is_secure && self.ca.is_none()).then(of_system).flatten().unwrap_or_else(|| {
            let roots = self.ca.clone().map_or_else(RootCertStore::empty, |it| it.0);
            config.with_root_certificates(roots)
        });
        let token = self.token.clone().filter(|_| is_secure);
        Client::over(Transport::new(tls.with_no_client_auth(), token), url)
    }
}

/// The start of an HTTP client for anything but a node.
pub fn builder() -> reqwest::ClientBuilder {
    // Fails only if it has been done before.
    crypto().install_default().ok();
    reqwest::Client::builder().no_proxy()
}

fn crypto() -> CryptoProvider {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
    ring::default_provider()
}

fn bearer(flag: &str) -> Result<HeaderValue> {
    let token = flag.strip_prefix('@').map_or(Ok(flag.into()), std::fs::read_to_string)?;
    let mut header = HeaderValue::try_from(format!("Bearer {}", token.trim()))?;
    header.set_sensitive(true);
    Ok(header)
}

fn authorities(path: &str) -> Result<Authorities> {
    let mut all = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(&std::fs::read(path)?) {
        all.add(certificate?).context("it holds a bad certificate")?;
    }
    ensure!(!all.is_empty(), "it holds no certificate");
    Ok(Authorities(all))
}
