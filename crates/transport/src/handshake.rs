//! Opens connections between nodes.
//!
//! ```text
//! both, dialer first:  0x00 'V' 'G' | wire_version: u8 | service: u8 | uses_tls: u8
//! TLS handshake, if used
//! both:                nonce: [u8; 16]
//! dialer:              HMAC-SHA256(secret, side | dialer nonce | acceptor nonce) for each of two secrets
//! acceptor:            the same for a secret that both have
//! acceptor:            message with its cluster name and its advertised address
//! dialer:              message with its cluster name
//! ```
//!
//! The preamble is plain text, so a socket can move to its service's threads before TLS starts.
//! The acceptor sends its proof only after it has verified the dialer's.

use crate::cluster_name::check_cluster_name;
use crate::connection::Socket;
use crate::handshake_limit::{HandshakeLimit, HandshakePermit};
use crate::secrets::Proof;
use crate::tls::describe_handshake_error;
use crate::{Framed, PeerConnection, PeerSecrets, TlsConfig, TransportError};
use ring::rand::{SecureRandom, SystemRandom};
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::either::Either;

/// First byte of a connection from another node. No RESP or TLS client starts with it.
pub const PEER_MARKER: u8 = 0;
/// Covers this handshake and the messages of every service.
const WIRE_VERSION: u8 = 4;
/// For each round trip of a handshake. A retransmitted SYN takes 1 s.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Accepted connections that are not authenticated yet. Each can hold a thread and five file
/// descriptors, and together they must not take those that the log needs.
const MAX_HANDSHAKE_COUNT: usize = 256;
/// Of TCP probes, which close an idle connection to a host that is gone.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// 128 random bits do not repeat, so a proof cannot be replayed.
const NONCE_BYTES: usize = 16;

/// The protocol that a connection carries.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Service {
    Consensus = 1,
    Transfer = 2,
    Stream = 3,
    Topology = 4,
    Reads = 5,
    Forwarding = 6,
}

const SERVICES: [Service; 6] = [
    Service::Consensus,
    Service::Transfer,
    Service::Stream,
    Service::Topology,
    Service::Reads,
    Service::Forwarding,
];

#[derive(Clone, Copy, Debug)]
struct Preamble {
    wire_version: u8,
    service: Service,
    uses_tls: bool,
}

impl Preamble {
    async fn read_from(socket: &mut TcpStream) -> Result<Self, TransportError> {
        let mut bytes = [0; 6];
        socket.read_exact(&mut bytes).await?;
        match (bytes, SERVICES.into_iter().find(|&s| s as u8 == bytes[4])) {
            ([PEER_MARKER, b'V', b'G', wire_version, _, uses_tls], Some(service)) => Ok(Self {
                wire_version,
                service,
                uses_tls: uses_tls != 0,
            }),
            _ => Err(TransportError::InvalidPreamble {
                preamble: bytes.to_vec(),
            }),
        }
    }
}

/// An accepted socket that is not authenticated yet and belongs to no runtime.
pub struct IncomingPeer {
    socket: std::net::TcpStream,
    preamble: Preamble,
    /// Released when the handshake ends.
    permit: HandshakePermit,
}

impl IncomingPeer {
    pub fn get_service(&self) -> Service {
        self.preamble.service
    }
}

/// The credentials with which this node dials and accepts other nodes.
pub struct Transport {
    secrets: PeerSecrets,
    tls: Option<TlsConfig>,
    cluster_name: Option<String>,
    advertised_address: Option<String>,
    handshake_limit: HandshakeLimit,
}

impl Transport {
    pub fn new(password: Option<&[u8]>, tls: Option<TlsConfig>) -> Self {
        Self::from_secrets(PeerSecrets::new(password.unwrap_or_default(), None), tls)
    }

    pub fn from_secrets(secrets: PeerSecrets, tls: Option<TlsConfig>) -> Self {
        Self {
            secrets,
            tls,
            cluster_name: None,
            advertised_address: None,
            handshake_limit: HandshakeLimit::new(MAX_HANDSHAKE_COUNT),
        }
    }

    /// Makes each connection fail on both sides unless the peer has the same `cluster_name`.
    pub fn with_cluster_name(mut self, cluster_name: Option<String>) -> Self {
        self.cluster_name = cluster_name;
        self
    }

    pub fn get_cluster_name(&self) -> Option<&str> {
        self.cluster_name.as_deref()
    }

    /// Makes [`Self::connect`] on other nodes fail unless they dial this node as `address`.
    pub fn with_advertised_address(mut self, address: String) -> Self {
        self.advertised_address = Some(address);
        self
    }

    /// Dials the node that advertises `address` (`host:port`), and fails if another one answers.
    /// A stale DNS record can lead to any node, even to this one, and the connection would outlast
    /// the record. The connection belongs to the calling runtime.
    pub async fn connect(
        &self,
        address: &str,
        service: Service,
    ) -> Result<PeerConnection, TransportError> {
        match self.dial_node(address, service).await? {
            (_, Some(actual)) if actual != address => Err(TransportError::AddressMismatch {
                expected: address.to_owned(),
                actual,
            }),
            (connection, _) => Ok(connection),
        }
    }

    /// Like [`Self::connect`], but `address` may be an alias or a load balancer.
    pub async fn connect_to_any_node(
        &self,
        address: &str,
        service: Service,
    ) -> Result<PeerConnection, TransportError> {
        Ok(self.dial_node(address, service).await?.0)
    }

    /// Returns the connection and the address that the acceptor advertises.
    async fn dial_node(
        &self,
        address: &str,
        service: Service,
    ) -> Result<(PeerConnection, Option<String>), TransportError> {
        let mut socket = limit_handshake(async { Ok(TcpStream::connect(address).await?) }).await?;
        let preamble_time = Instant::now();
        limit_handshake(async {
            self.start_connection(&mut socket, service).await?;
            self.check_preamble(Preamble::read_from(&mut socket).await?)
        })
        .await?;
        let preamble_duration = preamble_time.elapsed();
        let socket = match &self.tls {
            None => Either::Left(socket),
            Some(tls) => {
                let host = split_address(address).0.to_owned();
                let name = ServerName::try_from(host).map_err(io::Error::other)?;
                let stream = tls.get_connector().connect(name, socket);
                let stream = async { stream.await.map_err(describe_handshake_error) };
                Either::Right(Box::new(limit_handshake(stream).await?.into()))
            }
        };
        self.limit_authentication(async {
            let proof_time = Instant::now();
            let mut connection = self.exchange_proofs(socket, true).await?;
            connection.round_trip = preamble_duration.min(proof_time.elapsed());
            connection.send(&self.cluster_name).await?;
            let (peer_name, advertised_address): (Option<String>, _) = connection.receive().await?;
            check_cluster_name(self.get_cluster_name(), peer_name.as_deref())?;
            Ok((connection, advertised_address))
        })
        .await
    }

    /// Begins the handshake of an accepted socket whose [`PEER_MARKER`] is still unread.
    pub async fn read_preamble(
        &self,
        socket: std::net::TcpStream,
    ) -> Result<IncomingPeer, TransportError> {
        limit_handshake(async {
            let permit = (self.handshake_limit.admit_host(socket.peer_addr()?.ip())).await?;
            socket.set_nonblocking(true)?;
            let mut socket = TcpStream::from_std(socket)?;
            let preamble = (permit.run_unless_evicted(Preamble::read_from(&mut socket))).await?;
            Ok(IncomingPeer {
                socket: socket.into_std()?,
                preamble,
                permit,
            })
        })
        .await
    }

    /// Completes the handshake. The connection belongs to the calling runtime.
    pub async fn accept(&self, peer: IncomingPeer) -> Result<PeerConnection, TransportError> {
        let start_encryption = async {
            let mut socket = TcpStream::from_std(peer.socket)?;
            self.start_connection(&mut socket, peer.preamble.service)
                .await?;
            self.check_preamble(peer.preamble)?;
            Ok(match &self.tls {
                None => Either::Left(socket),
                Some(tls) => {
                    Either::Right(Box::new(tls.get_acceptor().accept(socket).await?.into()))
                }
            })
        };
        let authenticate = async |socket| {
            let mut connection = self.exchange_proofs(socket, false).await?;
            (connection.send(&(&self.cluster_name, &self.advertised_address))).await?;
            Ok(connection)
        };
        let handshake = async {
            let socket = self.limit_authentication(start_encryption).await?;
            limit_handshake(authenticate(socket)).await
        };
        let mut connection = peer.permit.run_unless_evicted(handshake).await?;
        drop(peer.permit);
        let peer_name: Option<String> = limit_handshake(connection.receive()).await?;
        check_cluster_name(self.get_cluster_name(), peer_name.as_deref())?;
        Ok(connection)
    }

    /// With TLS, `step` has two round trips.
    async fn limit_authentication<Output>(
        &self,
        step: impl Future<Output = Result<Output, TransportError>>,
    ) -> Result<Output, TransportError> {
        limit_round_trips(1 + u32::from(self.tls.is_some()), step).await
    }

    async fn start_connection(&self, socket: &mut TcpStream, service: Service) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let keepalive = TcpKeepalive::new()
            .with_time(KEEPALIVE_INTERVAL)
            .with_interval(KEEPALIVE_INTERVAL);
        SockRef::from(&*socket).set_tcp_keepalive(&keepalive)?;
        let uses_tls = self.tls.is_some().into();
        let preamble = [
            PEER_MARKER,
            b'V',
            b'G',
            WIRE_VERSION,
            service as u8,
            uses_tls,
        ];
        socket.write_all(&preamble).await
    }

    fn check_preamble(&self, preamble: Preamble) -> Result<(), TransportError> {
        if preamble.wire_version != WIRE_VERSION {
            return Err(TransportError::VersionMismatch {
                expected: WIRE_VERSION,
                actual: preamble.wire_version,
            });
        }
        if preamble.uses_tls != self.tls.is_some() {
            return Err(TransportError::TlsMismatch);
        }
        Ok(())
    }

    async fn exchange_proofs(
        &self,
        mut socket: Socket,
        is_dialer: bool,
    ) -> Result<PeerConnection, TransportError> {
        let mut nonces = [[0; NONCE_BYTES]; 2];
        let (own_side, peer_side) = if is_dialer { (0, 1) } else { (1, 0) };
        SystemRandom::new()
            .fill(&mut nonces[own_side])
            .map_err(|_| io::Error::other("the system random number generator failed"))?;
        write_and_flush(&mut socket, &nonces[own_side]).await?;
        socket.read_exact(&mut nonces[peer_side]).await?;

        let build_challenge = |side: usize| [&[side as u8], nonces.as_flattened()].concat();
        let (own_challenge, peer_challenge) =
            (build_challenge(own_side), build_challenge(peer_side));
        let is_valid = if is_dialer {
            let own_proofs = self.secrets.sign_challenge(&own_challenge);
            write_and_flush(&mut socket, own_proofs.as_flattened()).await?;
            let mut answer = Proof::default();
            socket.read_exact(&mut answer).await?;
            self.secrets.is_valid_answer(&peer_challenge, &answer)
        } else {
            let mut peer_proofs = [Proof::default(); 2];
            socket.read_exact(peer_proofs.as_flattened_mut()).await?;
            let answer =
                (self.secrets).answer_proofs(&peer_challenge, &peer_proofs, &own_challenge);
            // An invalid proof tells the dialer the cause without revealing anything.
            write_and_flush(&mut socket, &answer.unwrap_or_default()).await?;
            answer.is_some()
        };
        if !is_valid {
            return Err(TransportError::PasswordMismatch);
        }
        Ok(Framed::new(socket))
    }
}

async fn write_and_flush(socket: &mut Socket, bytes: &[u8]) -> io::Result<()> {
    socket.write_all(bytes).await?;
    socket.flush().await
}

/// Splits `host:port`, and removes the brackets of an IPv6 host.
pub fn split_address(address: &str) -> (&str, &str) {
    let (host, port) = address.rsplit_once(':').unwrap_or((address, "0"));
    (host.trim_matches(['[', ']']), port)
}

async fn limit_handshake<Output>(
    handshake: impl Future<Output = Result<Output, TransportError>>,
) -> Result<Output, TransportError> {
    limit_round_trips(1, handshake).await
}

async fn limit_round_trips<Output>(
    round_trip_count: u32,
    handshake: impl Future<Output = Result<Output, TransportError>>,
) -> Result<Output, TransportError> {
    let timeout = round_trip_count * HANDSHAKE_TIMEOUT;
    let timeout_ms = timeout.as_millis();
    tokio::time::timeout(timeout, handshake)
        .await
        .unwrap_or(Err(TransportError::HandshakeTimeout { timeout_ms }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::TcpListener;

    type ConnectResult = Result<PeerConnection, TransportError>;

    async fn connect_pair(passwords: [Option<&[u8]>; 2]) -> (ConnectResult, ConnectResult) {
        connect_transports(passwords.map(|password| Transport::new(password, None))).await
    }

    async fn connect_transports(
        [dialer, acceptor]: [Transport; 2],
    ) -> (ConnectResult, ConnectResult) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::join!(dialer.connect(&address, Service::Stream), async {
            let socket = listener.accept().await.unwrap().0.into_std().unwrap();
            let peer = acceptor.read_preamble(socket).await.unwrap();
            assert_eq!(peer.get_service(), Service::Stream);
            acceptor.accept(peer).await
        })
    }

    #[tokio::test]
    async fn exchange_messages_with_equal_passwords() {
        let (dialer, acceptor) = connect_pair([Some(b"secret"), Some(b"secret")]).await;
        dialer.unwrap().send(&7_u64).await.unwrap();
        assert_eq!(acceptor.unwrap().receive::<u64>().await.unwrap(), 7);
    }

    #[tokio::test]
    async fn admit_a_node_although_unfinished_handshakes_have_reached_the_limit() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let transport = Transport {
            handshake_limit: HandshakeLimit::new(1),
            ..Transport::new(None, None)
        };
        let accept_socket = async || {
            let socket = listener.accept().await.unwrap().0.into_std().unwrap();
            transport.read_preamble(socket).await
        };
        // A connection whose handshake has ended no longer counts.
        let mut connections = Vec::new();
        for _ in 0..3 {
            let mut silent_socket = TcpStream::connect(&address).await.unwrap();
            (transport
                .start_connection(&mut silent_socket, Service::Stream)
                .await)
                .unwrap();
            let silent_peer = accept_socket().await.unwrap();
            let (silent_result, dialer, acceptor) = tokio::join!(
                transport.accept(silent_peer),
                transport.connect(&address, Service::Transfer),
                async { transport.accept(accept_socket().await?).await }
            );
            assert!(matches!(
                silent_result,
                Err(TransportError::TooManyHandshakes { .. })
            ));
            connections.push((dialer.unwrap(), acceptor.unwrap()));
        }
    }

    #[tokio::test]
    async fn connect_only_nodes_with_equal_cluster_names() {
        let names = [None, Some("blue"), Some("green")];
        for pair in names
            .into_iter()
            .flat_map(|left| names.map(|right| [left, right]))
        {
            let create_transport = |name: Option<&str>| {
                Transport::new(None, None).with_cluster_name(name.map(Into::into))
            };
            let (dialer, acceptor) = connect_transports(pair.map(create_transport)).await;
            for result in [dialer, acceptor] {
                match result {
                    Ok(_) => assert_eq!(pair[0], pair[1]),
                    Err(TransportError::ClusterNameMismatch { .. }) => assert_ne!(pair[0], pair[1]),
                    Err(error) => panic!("names {pair:?}: {error}"),
                }
            }
        }
    }

    #[tokio::test]
    async fn connect_only_nodes_that_share_a_secret() {
        let stages: [&[&[u8]]; 4] = [&[b"old"], &[b"old", b"new"], &[b"new"], &[b"new", b"third"]];
        for pair in (stages.into_iter()).flat_map(|left| stages.map(|right| [left, right])) {
            let create_transport = |secrets: &[&[u8]]| {
                Transport::from_secrets(PeerSecrets::new(secrets[0], secrets.get(1).copied()), None)
            };
            let (dialer, acceptor) = connect_transports(pair.map(create_transport)).await;
            let is_shared = pair[0].iter().any(|secret| pair[1].contains(secret));
            assert_eq!(
                [dialer.is_ok(), acceptor.is_ok()],
                [is_shared; 2],
                "{pair:?}"
            );
        }
    }

    #[tokio::test]
    async fn refuse_both_sides_with_different_passwords() {
        let secret = Some(&b"secret"[..]);
        for passwords in [[secret, Some(b"other")], [secret, None], [None, secret]] {
            let (dialer, acceptor) = connect_pair(passwords).await;
            assert!(matches!(dialer, Err(TransportError::PasswordMismatch)));
            assert!(matches!(acceptor, Err(TransportError::PasswordMismatch)));
        }
    }
}
