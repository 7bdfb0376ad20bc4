//! `tallyfold certs`, and the folder that it makes for each node.
//!
//! ```text
//! ca.pem           the cluster's authority; give it to clients
//! ca.key           signs for more nodes; no node needs it
//! root.token       has every right; no node needs it
//! n7/ca.pem
//! n7/node.pem      shown to peers, and to clients unless there is a public.pem
//! n7/node.key
//! n7/root.hash
//! ```

use std::{
    fs::{self, DirBuilder},
    io::Write,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use chrono::{Datelike, Utc};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, date_time_ymd,
};
use tallyfold_model::{NodeId, TokenHash};
use tallyfold_net::PeerTls;
use tokio_rustls::rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};

const AUTHORITY_YEARS: i32 = 30;
const NODE_YEARS: i32 = 10;
/// A clock that says an earlier year is wrong, and must not shorten a certificate's life.
const EARLIEST_YEAR: i32 = 2027;

#[derive(clap::Args)]
pub struct Args {
    /// Where to put them. Its authority and root token are kept if it has any
    #[arg(long)]
    dir: PathBuf,
    /// A node, and the names and addresses by which clients reach it, besides localhost
    #[arg(required = true, value_name = "ID[=HOST,...]")]
    nodes: Vec<String>,
}

pub fn run(args: Args) -> Result<()> {
    for node in &args.nodes {
        let (id, hosts) = node.split_once('=').unwrap_or((node, ""));
        let hosts: Vec<_> = hosts.split_terminator(',').collect();
        let folder = issue(&args.dir, id.parse()?, &hosts)?;
        println!("{}: copy it to {id}, and name it there with --certs", folder.display());
    }
    let at = |name| args.dir.join(name).display().to_string();
    println!("{}: give it to clients, for --ca", at("ca.pem"));
    println!("{} and {}: keep them secret, and off the nodes", at("root.token"), at("ca.key"));
    Ok(())
}

/// Makes a node's folder within `dir`, and first the authority and the root token if need be.
pub fn issue(dir: &Path, id: NodeId, hosts: &[&str]) -> Result<PathBuf> {
    let folder = dir.join(id.to_string());
    let made = DirBuilder::new().recursive(true).mode(0o700).create(&folder);
    made.with_context(|| format!("creating {}", folder.display()))?;

    let year = Utc::now().year();
    let mut authority = params("Tallyfold authority", year, AUTHORITY_YEARS, &[])?;
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let ca_key = kept_or_made(&dir.join("ca.key"), || {
        ensure!(!dir.join("ca.pem").try_exists()?, "there is a ca.pem, but its key is missing");
        Ok(KeyPair::generate()?.serialize_pem())
    })?;
    let ca_key = KeyPair::from_pem(&ca_key).context("reading ca.key")?;
    let ca = kept_or_made(&dir.join("ca.pem"), || Ok(authority.self_signed(&ca_key)?.pem()))?;
    let root = kept_or_made(&dir.join("root.token"), || Ok(super::new_secret() + "\n"))?;

    let names = [&[PeerTls::NAME, "localhost", "127.0.0.1", "::1"], hosts].concat();
    let mut node = params(&id.to_string(), year, NODE_YEARS, &names)?;
    node.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    node.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    node.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate()?;
    let certificate = node.signed_by(&key, &Issuer::new(authority, ca_key))?;

    write(&folder.join("ca.pem"), &ca)?;
    write(&folder.join("root.hash"), &blake3::Hash::from(super::hash(root.trim())).to_hex())?;
    write(&folder.join("node.key"), &key.serialize_pem())?;
    write(&folder.join("node.pem"), &certificate.pem())?;
    Ok(folder)
}

fn params(subject: &str, year: i32, years: i32, names: &[&str]) -> Result<CertificateParams> {
    let names: Vec<_> = names.iter().map(|&name| name.into()).collect();
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    // Some machine's clock will be behind, and one that has lost its battery may say 1970.
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = date_time_ymd(year.max(EARLIEST_YEAR) + years, 12, 31);
    Ok(params)
}

fn kept_or_made(path: &Path, make: impl FnOnce() -> Result<String>) -> Result<String> {
    if !path.try_exists().with_context(|| format!("looking for {}", path.display()))? {
        write(path, &make()?)?;
    }
    fs::read_to_string(path).with_context(|| format!("reading {}", path.display()))
}

/// Whole or not at all, and readable only by its owner.
fn write(path: &Path, text: &str) -> Result<()> {
    let attempt = || {
        let mut draft = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_all()?;
        anyhow::Ok(draft.persist(path).map(drop)?)
    };
    attempt().with_context(|| format!("writing {}", path.display()))
}

/// What a secure node needs for its clients.
pub struct Keys {
    pub(super) for_clients: ServerConfig,
    pub(super) root: TokenHash,
}

/// Reads a node's folder.
pub fn load(folder: &Path) -> Result<(Keys, PeerTls)> {
    let read = |name: &str| fs::read(folder.join(name)).with_context(|| name.to_owned());
    let chain = |name: &str| {
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&read(name)?).collect();
        chain.with_context(|| name.to_owned())
    };
    let key =
        |name: &str| PrivateKeyDer::from_pem_slice(&read(name)?).with_context(|| name.to_owned());

    let peers = PeerTls::new(chain("ca.pem")?, chain("node.pem")?, key("node.key")?);
    let shown = if folder.join("public.pem").try_exists()? { "public" } else { "node" };
    let for_clients = ServerConfig::builder_with_provider(tallyfold_net::crypto())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain(&format!("{shown}.pem"))?, key(&format!("{shown}.key"))?)?;
    let root = blake3::Hash::from_hex(read("root.hash")?.trim_ascii()).context("root.hash")?;
    Ok((Keys { for_clients, root: root.into() }, peers.map_err(|error| anyhow!(error))?))
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use tokio_rustls::rustls::{
        RootCertStore,
        client::{WebPkiServerVerifier, danger::ServerCertVerifier},
        pki_types::UnixTime,
    };

    use super::*;

    #[test]
    fn a_root_token_that_cannot_be_examined_is_not_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let token = dir.path().join("root.token");
        // A link to itself fails as a file on a failing disk does.
        std::os::unix::fs::symlink(&token, &token).unwrap();
        assert!(issue(dir.path(), NodeId(0), &[]).is_err());
        assert!(token.is_symlink());
    }

    #[test]
    fn a_certificate_holds_however_far_a_clock_is_behind() {
        let dir = tempfile::tempdir().unwrap();
        let folder = issue(dir.path(), NodeId(0), &[]).unwrap();
        let read = |name| CertificateDer::from_pem_file(folder.join(name)).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(read("ca.pem")).unwrap();
        let verifier =
            WebPkiServerVerifier::builder_with_provider(Arc::new(roots), tallyfold_net::crypto());
        let verifier = verifier.build().unwrap();
        let name = PeerTls::NAME.try_into().unwrap();
        for now in [UnixTime::now(), UnixTime::since_unix_epoch(Duration::ZERO)] {
            verifier.verify_server_cert(&read("node.pem"), &[], &name, &[], now).unwrap();
        }
    }

    #[test]
    fn a_certificate_that_is_made_by_a_slow_clock_outlasts_its_correction() {
        for (year, last) in [(1970, 2037), (2027, 2037), (2050, 2060)] {
            assert_eq!(params("n0", year, NODE_YEARS, &[]).unwrap().not_after.year(), last);
        }
    }
}
