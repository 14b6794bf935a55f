//! TLS for the listener and for requests to peers.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use coldtier_cluster::ControlToken;
use coldtier_runtime::Runtime;
use parking_lot::{Mutex, RwLock};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{
    ClientConfig, ConfigBuilder, ConfigSide, DigitallySignedStruct, RootCertStore, ServerConfig,
    SignatureScheme, WantsVerifier, WantsVersions,
};
use tokio_rustls::rustls;

use crate::reload::load_periodically;

/// The ALPN name of a connection that carries membership messages, whose path is encrypted.
pub(crate) const CONTROL_PROTOCOL: &[u8] = b"coldtier-control";
/// The prefix of a further ALPN name, which carries a [`ControlToken`] and is never selected.
const TOKEN_PROTOCOL_PREFIX: &[u8] = b"coldtier-token-";
pub(crate) const HTTP_PROTOCOL: &[u8] = b"http/1.1";

/// The command-line arguments for TLS. Either every node of a cluster has them, or none.
#[derive(Clone, Debug, clap::Args)]
pub struct TlsArgs {
    /// PEM certificate chain, valid for the advertised host. The node then accepts only TLS, and
    /// reloads the three TLS files every 2 s.
    #[arg(long, value_name = "FILE")]
    #[arg(requires_all = ["tls_key_file", "tls_ca_file"])]
    pub tls_certificate_file: Option<PathBuf>,
    /// PEM private key of the certificate.
    #[arg(long, value_name = "FILE")]
    #[arg(requires = "tls_certificate_file")]
    pub tls_key_file: Option<PathBuf>,
    /// PEM certificates of the authorities that issued the other nodes' certificates.
    #[arg(long, value_name = "FILE")]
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
    /// Returns `None` if TLS is off. New connections use the files' current contents.
    pub(crate) fn load_config(
        &self,
        advertised_address: &str,
        runtime: &Runtime,
    ) -> Result<Option<TlsConfig>, TlsError> {
        let Self {
            tls_certificate_file: Some(certificate_path),
            tls_key_file: Some(key_path),
            tls_ca_file: Some(ca_path),
        } = self.clone()
        else {
            return Ok(None);
        };
        let (host, accepted) = (parse_host(advertised_address), Arc::new(Mutex::new(None)));
        let load = move || {
            let credentials = Credentials::read_files(&certificate_path, &key_path, &ca_path)?;
            let mut accepted = accepted.lock();
            if let Some(previous) = &*accepted {
                (credentials.check_replacement(previous, host.as_ref()))
                    .map_err(|error| TlsError::new(&certificate_path, error))?;
            }
            Ok::<_, TlsError>(accepted.insert(credentials).clone())
        };
        let credentials = load_periodically(runtime, "TLS certificates", load)?;
        let credentials = Arc::new(CurrentCredentials(credentials));
        let mut server = select_versions(ServerConfig::builder_with_provider)
            .with_no_client_auth()
            .with_cert_resolver(credentials.clone());
        server.alpn_protocols = vec![HTTP_PROTOCOL.to_vec(), CONTROL_PROTOCOL.to_vec()];
        let mut client = select_versions(ClientConfig::builder_with_provider)
            .dangerous()
            .with_custom_certificate_verifier(credentials)
            .with_no_client_auth();
        // A resumed session skips the verifier, and so would outlive its authority.
        client.resumption = rustls::client::Resumption::disabled();
        Ok(Some(TlsConfig { server: Arc::new(server), client }))
    }
}

/// The contents of the three files.
#[derive(Clone, Debug)]
struct Credentials {
    identity: Arc<CertifiedKey>,
    authorities: Vec<CertificateDer<'static>>,
    verifier: Arc<WebPkiServerVerifier>,
}

/// A certificate determines its key, and the authorities determine the verifier.
impl PartialEq for Credentials {
    fn eq(&self, other: &Self) -> bool {
        self.identity.cert == other.identity.cert && self.authorities == other.authorities
    }
}

impl Credentials {
    /// Fails if the key does not match the certificate, as when only one file has been replaced.
    fn read_files(
        certificate_path: &Path,
        key_path: &Path,
        ca_path: &Path,
    ) -> Result<Self, TlsError> {
        let (chain, key) = (read_certificates(certificate_path)?, read_private_key(key_path)?);
        let identity = CertifiedKey::from_der(chain, key, &create_provider())
            .map_err(|error| TlsError::new(key_path, error))?;
        let (authorities, mut roots) = (read_certificates(ca_path)?, RootCertStore::empty());
        for certificate in &authorities {
            roots.add(certificate.clone()).map_err(|error| TlsError::new(ca_path, error))?;
        }
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), create_provider())
            .build()
            .map_err(|error| TlsError::new(ca_path, error))?;
        Ok(Self { identity: identity.into(), authorities, verifier })
    }

    /// Fails if the certificate is invalid now or for `host`, and that of `previous` is not.
    fn check_replacement(
        &self,
        previous: &Self,
        host: Option<&ServerName>,
    ) -> Result<(), rustls::Error> {
        let Some(host) = host else { return Ok(()) };
        [Self::check_host, Self::check_validity_period]
            .into_iter()
            .filter(|check| check(previous, host).is_ok())
            .try_for_each(|check| check(self, host))
    }

    fn check_host(&self, host: &ServerName) -> Result<(), rustls::Error> {
        verify_server_name(&ParsedCertificate::try_from(self.identity.end_entity_cert()?)?, host)
    }

    /// Ignores other errors, since only the other nodes need to trust the certificate's authority.
    fn check_validity_period(&self, host: &ServerName) -> Result<(), rustls::Error> {
        use rustls::CertificateError::{Expired, ExpiredContext, NotValidYetContext};
        let (certificate, chain) = (self.identity.end_entity_cert()?, &self.identity.cert[1..]);
        match self.verifier.verify_server_cert(certificate, chain, host, &[], UnixTime::now()) {
            Err(rustls::Error::InvalidCertificate(
                error @ (Expired | ExpiredContext { .. } | NotValidYetContext { .. }),
            )) => Err(error.into()),
            _ => Ok(()),
        }
    }
}

/// Delegates each handshake to the latest [`Credentials`].
#[derive(Debug)]
struct CurrentCredentials(Arc<RwLock<Credentials>>);

impl ResolvesServerCert for CurrentCredentials {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().identity.clone())
    }
}

impl ServerCertVerifier for CurrentCredentials {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let verifier = &self.0.read().verifier;
        verifier.verify_server_cert(certificate, intermediates, name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.read().verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.read().verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.read().verifier.supported_verify_schemes()
    }
}

pub(crate) fn encode_token_protocol(ControlToken(token): ControlToken) -> Vec<u8> {
    [TOKEN_PROTOCOL_PREFIX, &token.to_le_bytes()].concat()
}

pub(crate) fn decode_token_protocol(protocol: &[u8]) -> Option<ControlToken> {
    let bytes = protocol.strip_prefix(TOKEN_PROTOCOL_PREFIX)?.try_into().ok()?;
    Some(ControlToken(u128::from_le_bytes(bytes)))
}

pub(crate) fn create_client_config(roots: RootCertStore) -> ClientConfig {
    let builder = select_versions(ClientConfig::builder_with_provider);
    builder.with_root_certificates(roots).with_no_client_auth()
}

pub(crate) fn parse_host(address: &str) -> Option<ServerName<'static>> {
    address.rsplit_once(':')?.0.trim_matches(['[', ']']).to_owned().try_into().ok()
}

fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

/// Starts a configuration for TLS 1.2 and 1.3.
fn select_versions<S: ConfigSide>(
    create_builder: fn(Arc<CryptoProvider>) -> ConfigBuilder<S, WantsVersions>,
) -> ConfigBuilder<S, WantsVerifier> {
    create_builder(create_provider())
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

/// Returns a self-signed identity for 127.0.0.1, and the directory of its files.
#[cfg(test)]
pub(crate) fn create_test_config() -> (TlsConfig, tempfile::TempDir) {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name: &str, pem: String| {
        std::fs::write(directory.path().join(name), pem).unwrap();
        Some(directory.path().join(name))
    };
    let args = TlsArgs {
        tls_certificate_file: write_file("certificate.pem", identity.cert.pem()),
        tls_key_file: write_file("key.pem", identity.signing_key.serialize_pem()),
        tls_ca_file: write_file("ca.pem", identity.cert.pem()),
    };
    let runtime = Runtime::new(coldtier_runtime::VirtualPlatform::new(0));
    let tls = args.load_config("127.0.0.1:80", &runtime).unwrap().unwrap();
    (tls, directory)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use coldtier_runtime::VirtualPlatform;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    /// Reading a byte makes the client process the server's session tickets.
    async fn exchange_byte(config: &TlsConfig) -> std::io::Result<u8> {
        let (client, server) = tokio::io::duplex(1 << 16);
        let connector = TlsConnector::from(Arc::new(config.client.clone()));
        let acceptor = TlsAcceptor::from(config.server.clone());
        let send = async {
            let mut stream = acceptor.accept(server).await?;
            stream.write_u8(1).await.map(|()| stream)
        };
        let name = ServerName::try_from("node").unwrap();
        tokio::join!(send, async { connector.connect(name, client).await?.read_u8().await }).1
    }

    fn issue_certificate(host: &str, expiry_year: i32) -> (String, String) {
        let mut parameters = rcgen::CertificateParams::new([host.to_owned()]).unwrap();
        parameters.not_after = rcgen::date_time_ymd(expiry_year, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        (parameters.self_signed(&key).unwrap().pem(), key.serialize_pem())
    }

    fn write_file(directory: &Path, name: &str, pem: &str) -> Option<PathBuf> {
        std::fs::write(directory.join(name), pem).unwrap();
        Some(directory.join(name))
    }

    async fn load_valid_config(directory: &Path) -> TlsConfig {
        let (certificate, key) = issue_certificate("node", 4000);
        let args = TlsArgs {
            tls_certificate_file: write_file(directory, "certificate.pem", &certificate),
            tls_key_file: write_file(directory, "key.pem", &key),
            tls_ca_file: write_file(directory, "ca.pem", &certificate),
        };
        let runtime = Runtime::new(VirtualPlatform::new(0));
        let config = args.load_config("node:80", &runtime).unwrap().unwrap();
        exchange_byte(&config).await.unwrap();
        config
    }

    #[tokio::test(start_paused = true)]
    async fn new_connection_fails_after_the_authority_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let config = load_valid_config(directory.path()).await;
        write_file(directory.path(), "ca.pem", &issue_certificate("node", 4000).0);
        tokio::time::sleep(Duration::from_secs(5)).await;
        let error = exchange_byte(&config).await.unwrap_err();
        assert!(error.to_string().contains("invalid peer certificate"), "{error}");
    }

    #[tokio::test(start_paused = true)]
    async fn expired_or_foreign_certificate_does_not_replace_a_valid_one() {
        let directory = tempfile::tempdir().unwrap();
        let config = load_valid_config(directory.path()).await;
        for (host, expiry_year) in [("node", 2000), ("other", 4000)] {
            let (certificate, key) = issue_certificate(host, expiry_year);
            write_file(directory.path(), "certificate.pem", &certificate);
            write_file(directory.path(), "key.pem", &key);
            tokio::time::sleep(Duration::from_secs(5)).await;
            exchange_byte(&config).await.unwrap();
        }
    }
}
