//! TLS settings shared by client connections and connections between nodes.

use crate::TransportError;
use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

#[derive(Clone)]
pub struct TlsConfig {
    pub acceptor: TlsAcceptor,
    pub connector: TlsConnector,
}

impl TlsConfig {
    /// Reads PEM files. A peer's certificate must chain to `ca_path` and name the host dialed.
    pub fn load_files(
        certificate_path: &Path,
        key_path: &Path,
        ca_path: &Path,
    ) -> Result<Self, TransportError> {
        let key = PrivateKeyDer::from_pem_file(key_path).map_err(describe_error(key_path))?;
        #[allow(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but builds with only a C compiler"
        )]
        let provider = Arc::new(ring::default_provider());
        let server_config = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .expect("ring supports the default TLS versions")
            .with_no_client_auth()
            .with_single_cert(read_certificates(certificate_path)?, key)
            .map_err(describe_error(certificate_path))?;
        let mut roots = RootCertStore::empty();
        for certificate in read_certificates(ca_path)? {
            roots.add(certificate).map_err(describe_error(ca_path))?;
        }
        let client_config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring supports the default TLS versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self {
            acceptor: Arc::new(server_config).into(),
            connector: Arc::new(client_config).into(),
        })
    }
}

/// Says what a refused certificate needs. rustls names only the rule that it breaks.
pub(crate) fn describe_handshake_error(error: std::io::Error) -> TransportError {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(tokio_rustls::rustls::Error::InvalidCertificate(_)) => {
            TransportError::InvalidCertificate(error)
        }
        _ => error.into(),
    }
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TransportError> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(describe_error(path))?;
    if certificates.is_empty() {
        return Err(describe_error(path)("it holds no PEM certificate"));
    }
    Ok(certificates)
}

fn describe_error<Error: Display>(path: &Path) -> impl Fn(Error) -> TransportError {
    move |error| TransportError::TlsFile {
        path: path.to_owned(),
        reason: error.to_string(),
    }
}
