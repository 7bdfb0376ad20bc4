//! The flags for TLS and SASL towards the brokers.

use anyhow::{Context, Result};
use krafka::auth::{AuthConfig, TlsConfig};

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Security towards Kafka")]
pub struct Args {
    /// Use TLS, and trust the system's authorities
    #[arg(long)]
    kafka_tls: bool,
    /// Use TLS, and trust only the authorities in this PEM file
    #[arg(long, value_name = "FILE")]
    kafka_ca: Option<String>,
    /// Use TLS, and show the certificate in this PEM file
    #[arg(long, value_name = "FILE", requires = "kafka_key")]
    kafka_cert: Option<String>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", requires = "kafka_cert")]
    kafka_key: Option<String>,
    /// Log in by this SASL mechanism
    #[arg(long, value_name = "MECHANISM", ignore_case = true)]
    #[arg(requires_all = ["kafka_user", "kafka_password"])]
    kafka_sasl: Option<Mechanism>,
    /// The user for SASL
    #[arg(long, value_name = "NAME", requires = "kafka_sasl")]
    kafka_user: Option<String>,
    /// That user's password, or @FILE to read it from a file
    #[arg(long, value_name = "PASSWORD", env = "TALLYFOLD_KAFKA_PASSWORD", hide_env_values = true)]
    kafka_password: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Mechanism {
    Plain,
    #[value(name = "scram-sha-256")]
    ScramSha256,
    #[value(name = "scram-sha-512")]
    ScramSha512,
}

impl Args {
    pub fn config(&self) -> Result<AuthConfig> {
        let login = self.login()?;
        Ok(match self.tls() {
            Some(tls) => login.with_tls(tls),
            None => login,
        })
    }

    fn login(&self) -> Result<AuthConfig> {
        let Some(mechanism) = self.kafka_sasl else { return Ok(AuthConfig::plaintext()) };
        let user = self.kafka_user.clone().unwrap_or_default();
        let password = secret(self.kafka_password.clone().unwrap_or_default())?;
        Ok(match mechanism {
            Mechanism::Plain => AuthConfig::sasl_plain(user, password),
            Mechanism::ScramSha256 => AuthConfig::sasl_scram_sha256(user, password),
            Mechanism::ScramSha512 => AuthConfig::sasl_scram_sha512(user, password),
        })
    }

    fn tls(&self) -> Option<TlsConfig> {
        let tls = match &self.kafka_ca {
            Some(path) => TlsConfig::new().with_ca_cert(path),
            None if self.kafka_tls || self.kafka_cert.is_some() => {
                TlsConfig::new().with_native_roots()
            }
            None => return None,
        };
        Some(match self.kafka_cert.as_ref().zip(self.kafka_key.as_ref()) {
            Some((certificate, key)) => tls.with_client_cert(certificate, key),
            None => tls,
        })
    }
}

/// A flag's value, or the line in the file that it names after an `@`.
pub fn secret(flag: String) -> Result<String> {
    let Some(path) = flag.strip_prefix('@') else { return Ok(flag) };
    let text = std::fs::read_to_string(path).with_context(|| path.to_owned())?;
    Ok(text.trim_end_matches(['\r', '\n']).into())
}
