//! TLS settings shared by client connections and connections between nodes.

use crate::TransportError;
use parking_lot::RwLock;
use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// Clones share the certificates.
#[derive(Clone)]
pub struct TlsConfig(Arc<RwLock<(TlsAcceptor, TlsConnector)>>);

impl TlsConfig {
    pub fn get_acceptor(&self) -> TlsAcceptor {
        self.0.read().0.clone()
    }

    pub fn get_connector(&self) -> TlsConnector {
        self.0.read().1.clone()
    }

    /// Applies to later handshakes. Open connections stay open.
    pub fn replace_certificates(&self, source: &Self) {
        let endpoints = source.0.read().clone();
        *self.0.write() = endpoints;
    }

    /// Each argument is the path and the content of a PEM file. A peer's certificate must chain to
    /// `authority` and name the host dialed.
    pub fn parse_files(
        (certificate_path, certificate): (&Path, &[u8]),
        (key_path, key): (&Path, &[u8]),
        (ca_path, authority): (&Path, &[u8]),
    ) -> Result<Self, TransportError> {
        let key = PrivateKeyDer::from_pem_slice(&separate_pem_sections(key))
            .map_err(describe_error(key_path))?;
        #[allow(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but builds with only a C compiler"
        )]
        let provider = Arc::new(ring::default_provider());
        let server_config = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .expect("ring supports the default TLS versions")
            .with_no_client_auth()
            .with_single_cert(parse_certificates(certificate_path, certificate)?, key)
            .map_err(describe_error(certificate_path))?;
        let mut roots = RootCertStore::empty();
        for certificate in parse_certificates(ca_path, authority)? {
            roots.add(certificate).map_err(describe_error(ca_path))?;
        }
        let client_config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring supports the default TLS versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        let endpoints = (
            Arc::new(server_config).into(),
            Arc::new(client_config).into(),
        );
        Ok(Self(Arc::new(RwLock::new(endpoints))))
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

/// Starts each section on a line of its own. The parser skips one that follows a byte order mark, or
/// that was appended to a file without a final line break.
pub fn separate_pem_sections(pem: &[u8]) -> Vec<u8> {
    let text = String::from_utf8_lossy(pem);
    text.replace("-----BEGIN ", "\n-----BEGIN ").into_bytes()
}

fn parse_certificates(
    path: &Path,
    pem: &[u8],
) -> Result<Vec<CertificateDer<'static>>, TransportError> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(&separate_pem_sections(pem))
        .collect::<Result<_, _>>()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_each_certificate_after_a_byte_order_mark_or_without_a_line_break() {
        let section = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----";
        let pem = format!("\u{feff}{section}{section}\n");
        let certificates = parse_certificates(Path::new("ca.crt"), pem.as_bytes());
        assert_eq!(certificates.unwrap().len(), 2);
    }
}
