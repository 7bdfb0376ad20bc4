//! Mutual TLS: each side shows that the cluster's authority has made it a node.
//!
//! A certificate does not say which node, since every node is trusted with everything. So addresses
//! may change freely, and only the hello tells nodes apart.

use std::{io, sync::Arc};

use tokio_rustls::{
    TlsAcceptor, TlsConnector, TlsStream,
    rustls::{
        ClientConfig, RootCertStore, ServerConfig,
        client::Resumption,
        crypto::{CryptoProvider, ring},
        pki_types::{CertificateDer, PrivateKeyDer},
        server::WebPkiClientVerifier,
        version::TLS13,
    },
};
use tokio_util::either::Either;

use super::socket::Socket;

/// A connection, with or without TLS.
pub type Stream = Either<Socket, Box<TlsStream<Socket>>>;

/// What a node shows to its peers, and demands of them.
pub struct PeerTls {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

/// Which end of a connection this node is.
#[derive(Clone, Copy)]
pub enum End {
    Dialling,
    Accepting,
}

impl PeerTls {
    /// The name that every node's certificate must have.
    pub const NAME: &str = "node.tallyfold.internal";

    /// Shows `chain`, and believes only certificates that one of the `authorities` has signed.
    pub fn new(
        authorities: Vec<CertificateDer<'static>>,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let mut roots = RootCertStore::empty();
        authorities.into_iter().try_for_each(|authority| roots.add(authority))?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone().into(), crypto());
        let mut server = ServerConfig::builder_with_provider(crypto())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let mut client = ClientConfig::builder_with_provider(crypto())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        // Connections live long, so tickets for resuming them would only cost bytes.
        (server.send_tls13_tickets, client.resumption) = (0, Resumption::disabled());
        Ok(Self { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }

    pub(super) async fn handshake(&self, socket: Socket, end: End) -> io::Result<Stream> {
        let name = Self::NAME.try_into().expect("it is a DNS name");
        Ok(Either::Right(Box::new(match end {
            End::Dialling => self.connector.connect(name, socket).await?.into(),
            End::Accepting => self.acceptor.accept(socket).await?.into(),
        })))
    }
}

/// The ciphers of all that a node serves.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
pub fn crypto() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

/// The socket beneath.
pub fn socket_of(stream: &Stream) -> &Socket {
    match stream {
        Either::Left(socket) => socket,
        Either::Right(tls) => tls.get_ref().0,
    }
}

/// What a stream adds to a packet of a given size, so that the meter agrees with the kernel.
pub fn overhead_of(stream: &Stream) -> fn(usize) -> usize {
    const RECORD_BYTES: usize = 16 << 10;
    /// A header, a content type and a tag.
    const OVERHEAD_BYTES: usize = 5 + 1 + 16;
    match stream {
        Either::Left(_) => |_| 0,
        Either::Right(_) => |bytes| bytes.div_ceil(RECORD_BYTES) * OVERHEAD_BYTES,
    }
}
