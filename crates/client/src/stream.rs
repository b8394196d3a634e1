//! A TCP stream with or without TLS, which may be blocking or non-blocking.

use anyhow::{Context, Result, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub(crate) struct TlsSettings {
    config: Arc<ClientConfig>,
    server_name: Option<String>,
}

impl TlsSettings {
    /// `identity_paths` names a certificate chain and its key.
    pub fn load_files(
        authority_path: &Path,
        identity_paths: Option<(&Path, &Path)>,
        server_name: Option<String>,
    ) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        for certificate in read_certificates(authority_path)? {
            roots
                .add(certificate)
                .with_context(|| describe_file(authority_path))?;
        }
        #[allow(deprecated, reason = "the server uses the same provider")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let builder = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        let config = match identity_paths {
            Some((certificate_path, key_path)) => {
                let key = PrivateKeyDer::from_pem_slice(&read_pem_file(key_path)?)
                    .with_context(|| describe_file(key_path))?;
                (builder.with_client_auth_cert(read_certificates(certificate_path)?, key))
                    .with_context(|| describe_file(key_path))?
            }
            None => builder.with_no_client_auth(),
        };
        Ok(Self {
            config: Arc::new(config),
            server_name,
        })
    }

    fn start_session(&self, address: &str, socket: &mut TcpStream) -> Result<ClientConnection> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let name = (self.server_name.as_deref()).unwrap_or(host.trim_matches(['[', ']']));
        let name = ServerName::try_from(name.to_owned())
            .with_context(|| format!("{name:?} is not a TLS server name"))?;
        let mut session = ClientConnection::new(Arc::clone(&self.config), name)?;
        while session.is_handshaking() {
            session.complete_io(socket).context(
                "the TLS handshake failed: the server must use TLS, with a certificate that chains \
                 to the given authority and names the host or --tls-server-name",
            )?;
        }
        Ok(session)
    }
}

fn describe_file(path: &Path) -> String {
    format!("cannot use the PEM file {}", path.display())
}

fn read_pem_file(path: &Path) -> Result<Vec<u8>> {
    let pem = std::fs::read(path).with_context(|| describe_file(path))?;
    Ok(vecgraft_transport::separate_pem_sections(&pem))
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(&read_pem_file(path)?)
        .collect::<Result<_, _>>()
        .with_context(|| describe_file(path))?;
    ensure!(
        !certificates.is_empty(),
        "{} holds no PEM certificate",
        path.display()
    );
    Ok(certificates)
}

/// Unlike `rustls::StreamOwned`, it reads while its output is blocked, which a pipeline needs.
pub struct Stream {
    socket: TcpStream,
    session: Option<Box<ClientConnection>>,
}

impl Stream {
    /// `timeout` limits each read and write.
    pub(crate) fn open(
        address: &str,
        tls: Option<&TlsSettings>,
        timeout: Duration,
    ) -> Result<Self> {
        let connect_timeout = timeout.min(CONNECT_TIMEOUT);
        let mut result = Err(ErrorKind::AddrNotAvailable.into());
        for socket_address in address.to_socket_addrs()? {
            result =
                result.or_else(|_| TcpStream::connect_timeout(&socket_address, connect_timeout));
        }
        let mut socket = result?;
        socket.set_nodelay(true)?;
        // A server without TLS may wait for the end of a line in the handshake.
        socket.set_read_timeout(Some(connect_timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        let session = tls.map(|tls| tls.start_session(address, &mut socket));
        let session = session.transpose()?.map(Box::new);
        socket.set_read_timeout(Some(timeout))?;
        Ok(Self { socket, session })
    }

    pub fn get_socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Tells whether a read returns at once, even if the socket is not readable.
    pub fn has_buffered_input(&self) -> bool {
        (self.session.as_ref()).is_some_and(|session| !session.wants_read())
    }

    /// Tells whether written bytes wait for a `flush` or another `write`.
    pub fn has_buffered_output(&self) -> bool {
        (self.session.as_ref()).is_some_and(|session| session.wants_write())
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(session) = &mut self.session else {
            return self.socket.read(buffer);
        };
        while session.wants_read() && session.read_tls(&mut self.socket)? > 0 {
            session.process_new_packets().map_err(io::Error::other)?;
        }
        session.reader().read(buffer)
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        let Some(session) = &mut self.session else {
            return self.socket.write(bytes);
        };
        let byte_count = session.writer().write(bytes)?;
        // The session has accepted the bytes, so the next call reports an error.
        let _ = self.flush();
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(session) = self
            .session
            .as_mut()
            .filter(|session| session.wants_write())
        {
            match session.write_tls(&mut self.socket) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}
