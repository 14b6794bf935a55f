//! TLS for the listener and for requests to peers.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio_rustls::rustls::crypto::{CryptoProvider, aws_lc_rs};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{
    ClientConfig, ConfigBuilder, ConfigSide, RootCertStore, ServerConfig, WantsVerifier,
    WantsVersions,
};

/// The ALPN name of a connection that carries membership messages, whose path is encrypted.
pub(crate) const CONTROL_PROTOCOL: &[u8] = b"coldtier-control";
const HTTP_PROTOCOL: &[u8] = b"http/1.1";

/// The command-line arguments for TLS. Either every node of a cluster has them, or none.
#[derive(Clone, Debug, clap::Args)]
pub struct TlsArgs {
    /// PEM certificate chain, valid for the advertised host. The node then accepts only TLS.
    #[arg(long, env = "COLDTIER_TLS_CERTIFICATE_FILE", value_name = "FILE")]
    #[arg(requires_all = ["tls_key_file", "tls_ca_file"])]
    pub tls_certificate_file: Option<PathBuf>,
    /// PEM private key of the certificate.
    #[arg(long, env = "COLDTIER_TLS_KEY_FILE", value_name = "FILE")]
    #[arg(requires = "tls_certificate_file")]
    pub tls_key_file: Option<PathBuf>,
    /// PEM certificates of the authorities that issued the other nodes' certificates.
    #[arg(long, env = "COLDTIER_TLS_CA_FILE", value_name = "FILE")]
    #[arg(requires = "tls_certificate_file")]
    pub tls_ca_file: Option<PathBuf>,
}

/// A certificate or key file is unusable.
#[derive(Debug, thiserror::Error)]
#[error("cannot set up TLS with {path}: {reason}")]
pub struct TlsError {
    path: PathBuf,
    reason: String,
}

impl TlsError {
    fn new(path: &Path, reason: impl Display) -> Self {
        Self { path: path.to_owned(), reason: reason.to_string() }
    }
}

/// A node's identity, and the authorities that it trusts.
pub(crate) struct TlsConfig {
    pub(crate) server: Arc<ServerConfig>,
    pub(crate) client: ClientConfig,
}

impl TlsArgs {
    /// Returns `None` if TLS is off.
    pub(crate) fn load_config(&self) -> Result<Option<TlsConfig>, TlsError> {
        let (Some(certificate_path), Some(key_path), Some(ca_path)) =
            (&self.tls_certificate_file, &self.tls_key_file, &self.tls_ca_file)
        else {
            return Ok(None);
        };
        let mut server = select_versions(ServerConfig::builder_with_provider)
            .with_no_client_auth()
            .with_single_cert(read_certificates(certificate_path)?, read_private_key(key_path)?)
            .map_err(|error| TlsError::new(key_path, error))?;
        server.alpn_protocols = vec![HTTP_PROTOCOL.to_vec(), CONTROL_PROTOCOL.to_vec()];

        let mut roots = RootCertStore::empty();
        for certificate in read_certificates(ca_path)? {
            roots.add(certificate).map_err(|error| TlsError::new(ca_path, error))?;
        }
        Ok(Some(TlsConfig { server: Arc::new(server), client: create_client_config(roots) }))
    }
}

pub(crate) fn create_client_config(roots: RootCertStore) -> ClientConfig {
    let builder = select_versions(ClientConfig::builder_with_provider);
    builder.with_root_certificates(roots).with_no_client_auth()
}

/// Starts a configuration for TLS 1.2 and 1.3.
fn select_versions<S: ConfigSide>(
    create_builder: fn(Arc<CryptoProvider>) -> ConfigBuilder<S, WantsVersions>,
) -> ConfigBuilder<S, WantsVerifier> {
    create_builder(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions")
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let pem = std::fs::read(path).map_err(|error| TlsError::new(path, error))?;
    match CertificateDer::pem_slice_iter(&pem).collect::<Result<Vec<_>, _>>() {
        Ok(certificates) if !certificates.is_empty() => Ok(certificates),
        _ => Err(TlsError::new(path, "expected PEM certificates")),
    }
}

/// Discards the parser's message, which may quote a line of the key.
fn read_private_key(path: &Path) -> Result<PrivateKeyDer<'static>, TlsError> {
    let pem = std::fs::read(path).map_err(|error| TlsError::new(path, error))?;
    PrivateKeyDer::from_pem_slice(&pem)
        .map_err(|_| TlsError::new(path, "expected an unencrypted PEM private key"))
}
