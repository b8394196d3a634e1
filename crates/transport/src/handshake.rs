//! Opens connections between nodes.
//!
//! ```text
//! both, dialer first:  0x00 'V' 'G' | max_version: u8 | service: u8
//!                      | (max_version - min_version) << 1 | uses_tls: u8
//! TLS handshake, if used
//! both:                nonce: [u8; 16]
//! dialer:              HMAC-SHA256(secret, side | both nonces | both preambles) for each of two secrets
//! acceptor:            the same for a secret that both have
//! both:                Hello
//! ```
//!
//! The preamble is plain text, so a socket can move to its service's threads before TLS starts. The
//! proofs cover it, so nobody on the path can lower the version. The acceptor sends its proof only
//! after it has verified the dialer's.
//!
//! Invariant: the six bytes of the preamble keep their meaning in every release.

use crate::cluster_name::check_cluster_name;
use crate::connection::Socket;
use crate::distant_peers::{DistantPeers, MAX_ROUND_TRIP};
use crate::handshake_limit::{HandshakeLimit, HandshakePermit};
use crate::secrets::Proof;
use crate::tls::describe_handshake_error;
use crate::versions::{OutdatedPeer, PeerVersions, VersionRange};
use crate::{Framed, PeerConnection, PeerSecrets, TlsConfig, TransportError};
use minicbor::{Decode, Encode};
use ring::rand::{SecureRandom, SystemRandom};
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::either::Either;
use vecgraft_model::ClusterVersion;

/// First byte of a connection from another node. No RESP or TLS client starts with it.
pub const PEER_MARKER: u8 = 0;
/// For each step of a handshake, beyond the delay that the distance explains. A retransmitted SYN
/// takes 1 s.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Accepted connections that are not authenticated yet. Each can hold a thread and five file
/// descriptors, and together they must not take those that the log needs.
const MAX_HANDSHAKE_COUNT: usize = 256;
/// Of TCP probes, which close an idle connection to a host that is gone.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// As long as the nine probes take. Unacknowledged bytes suspend them, and Linux would retransmit those
/// for 15 minutes.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(50);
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
    versions: VersionRange,
    service: Service,
    uses_tls: bool,
}

impl Preamble {
    fn encode_preamble(self) -> [u8; 6] {
        let VersionRange { min, max } = self.versions;
        let last_byte = (max.0 - min.0) << 1 | u8::from(self.uses_tls);
        [
            PEER_MARKER,
            b'V',
            b'G',
            max.0,
            self.service as u8,
            last_byte,
        ]
    }

    fn decode_preamble(bytes: [u8; 6]) -> Option<Self> {
        let [PEER_MARKER, b'V', b'G', max_version, service, last_byte] = bytes else {
            return None;
        };
        Some(Self {
            versions: VersionRange {
                min: ClusterVersion(max_version.checked_sub(last_byte >> 1)?),
                max: ClusterVersion(max_version),
            },
            service: SERVICES.into_iter().find(|&known| known as u8 == service)?,
            uses_tls: last_byte & 1 != 0,
        })
    }

    async fn read_from(socket: &mut TcpStream) -> Result<Self, TransportError> {
        let mut bytes = [0; 6];
        socket.read_exact(&mut bytes).await?;
        Self::decode_preamble(bytes).ok_or_else(|| TransportError::InvalidPreamble {
            preamble: bytes.to_vec(),
        })
    }

    /// Returns the version of a connection whose other side has sent `peer`.
    fn negotiate_version(self, peer: Self) -> Result<ClusterVersion, TransportError> {
        let version = self.versions.negotiate_version(peer.versions)?;
        match self.uses_tls == peer.uses_tls {
            true => Ok(version),
            false => Err(TransportError::TlsMismatch),
        }
    }
}

/// The first message of each side.
#[derive(Encode, Decode)]
struct Hello {
    #[n(0)]
    cluster_name: Option<String>,
    /// `None` on a router.
    #[n(1)]
    advertised_address: Option<String>,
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
    versions: PeerVersions,
    distant_peers: DistantPeers,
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
            versions: PeerVersions::new(ClusterVersion::get_latest()),
            distant_peers: DistantPeers::default(),
        }
    }

    /// Makes later handshakes fail unless the peer supports `version`, which this process must support.
    pub fn require_version(&self, version: ClusterVersion) {
        self.versions.raise_min_version(version);
    }

    /// Returns an entry for each open connection whose peer lacks this process's latest version.
    pub fn list_outdated_peers(&self) -> Vec<Arc<OutdatedPeer>> {
        self.versions.list_outdated_peers()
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

    /// Returns the two round trips in which `address` first answers a dial, or zero for a close node.
    pub fn get_delay(&self, address: &str) -> Duration {
        self.distant_peers.get_delay(address)
    }

    /// Returns the connection and the address that the acceptor advertises.
    async fn dial_node(
        &self,
        address: &str,
        service: Service,
    ) -> Result<(PeerConnection, Option<String>), TransportError> {
        let (dial_time, own_preamble) = (Instant::now(), self.create_preamble(service));
        let mut opening = Box::pin(open_socket(address.to_owned(), own_preamble));
        let result = limit_handshake(self.get_delay(address), &mut opening).await;
        if let Err(TransportError::HandshakeTimeout { .. }) = result {
            let answer = async { opening.await.is_ok() };
            (self.distant_peers).await_late_answer(address, dial_time.into(), answer);
        }
        let (socket, peer_preamble, preamble_duration) = result?;
        let (preambles, delay) = ([own_preamble, peer_preamble], dial_time.elapsed());
        let version = own_preamble.negotiate_version(peer_preamble)?;
        let socket = match &self.tls {
            None => Either::Left(socket),
            Some(tls) => {
                let host = split_address(address).0.to_owned();
                let name = ServerName::try_from(host).map_err(io::Error::other)?;
                let stream = tls.get_connector().connect(name, socket);
                let stream = async { stream.await.map_err(describe_handshake_error) };
                Either::Right(Box::new(limit_handshake(delay, stream).await?.into()))
            }
        };
        limit_handshake(delay, async {
            let proof_time = Instant::now();
            let mut connection = self.exchange_proofs(socket, preambles, true).await?;
            connection.version = version;
            connection.round_trip = preamble_duration.min(proof_time.elapsed());
            (self.distant_peers).record_round_trip(address, connection.round_trip);
            connection.send(&self.create_hello()).await?;
            let hello: Hello = connection.receive().await?;
            check_cluster_name(self.get_cluster_name(), hello.cluster_name.as_deref())?;
            let name = hello.advertised_address.as_deref().unwrap_or(address);
            self.register_if_outdated(&mut connection, name.to_owned(), false);
            Ok((connection, hello.advertised_address))
        })
        .await
    }

    /// Begins the handshake of an accepted socket whose [`PEER_MARKER`] is still unread.
    pub async fn read_preamble(
        &self,
        socket: std::net::TcpStream,
    ) -> Result<IncomingPeer, TransportError> {
        limit_handshake(Duration::ZERO, async {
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
        let peer_host = peer.socket.peer_addr()?.ip();
        let start_encryption = async {
            let mut socket = TcpStream::from_std(peer.socket)?;
            let own_preamble = self.create_preamble(peer.preamble.service);
            start_connection(&mut socket, own_preamble).await?;
            let version = own_preamble.negotiate_version(peer.preamble)?;
            let socket = match &self.tls {
                None => Either::Left(socket),
                Some(tls) => {
                    Either::Right(Box::new(tls.get_acceptor().accept(socket).await?.into()))
                }
            };
            Ok((socket, own_preamble, version))
        };
        let authenticate = async |(socket, own_preamble, version)| {
            let preambles = [peer.preamble, own_preamble];
            let mut connection = self.exchange_proofs(socket, preambles, false).await?;
            connection.version = version;
            connection.send(&self.create_hello()).await?;
            Ok(connection)
        };
        // An acceptor cannot know the distance. TLS takes two round trips.
        let handshake = async {
            let encrypted = limit_handshake(2 * MAX_ROUND_TRIP, start_encryption).await?;
            limit_handshake(MAX_ROUND_TRIP, authenticate(encrypted)).await
        };
        let mut connection = peer.permit.run_unless_evicted(handshake).await?;
        drop(peer.permit);
        let hello: Hello = limit_handshake(MAX_ROUND_TRIP, connection.receive()).await?;
        check_cluster_name(self.get_cluster_name(), hello.cluster_name.as_deref())?;
        let name = (hello.advertised_address).unwrap_or_else(|| format!("a router on {peer_host}"));
        self.register_if_outdated(&mut connection, name, true);
        Ok(connection)
    }

    fn register_if_outdated(&self, connection: &mut PeerConnection, name: String, is_dialer: bool) {
        let max_version = connection.version;
        connection.outdated_peer = (max_version < self.versions.get_range().max).then(|| {
            (self.versions).register_peer(OutdatedPeer {
                name,
                max_version,
                is_dialer,
            })
        });
    }

    fn create_preamble(&self, service: Service) -> Preamble {
        Preamble {
            versions: self.versions.get_range(),
            service,
            uses_tls: self.tls.is_some(),
        }
    }

    fn create_hello(&self) -> Hello {
        Hello {
            cluster_name: self.cluster_name.clone(),
            advertised_address: self.advertised_address.clone(),
        }
    }

    /// `preambles` are those of the dialer and the acceptor.
    async fn exchange_proofs(
        &self,
        mut socket: Socket,
        preambles: [Preamble; 2],
        is_dialer: bool,
    ) -> Result<PeerConnection, TransportError> {
        let mut nonces = [[0; NONCE_BYTES]; 2];
        let (own_side, peer_side) = if is_dialer { (0, 1) } else { (1, 0) };
        SystemRandom::new()
            .fill(&mut nonces[own_side])
            .map_err(|_| io::Error::other("the system random number generator failed"))?;
        write_and_flush(&mut socket, &nonces[own_side]).await?;
        socket.read_exact(&mut nonces[peer_side]).await?;

        let preambles = preambles.map(Preamble::encode_preamble);
        let build_challenge = |side: usize| {
            [
                &[side as u8],
                nonces.as_flattened(),
                preambles.as_flattened(),
            ]
            .concat()
        };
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

/// Returns the socket, the acceptor's preamble, and the time that their exchange took.
async fn open_socket(
    address: String,
    own_preamble: Preamble,
) -> Result<(TcpStream, Preamble, Duration), TransportError> {
    let mut socket = TcpStream::connect(address).await?;
    let send_time = Instant::now();
    start_connection(&mut socket, own_preamble).await?;
    let peer_preamble = Preamble::read_from(&mut socket).await?;
    Ok((socket, peer_preamble, send_time.elapsed()))
}

async fn start_connection(socket: &mut TcpStream, preamble: Preamble) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_INTERVAL)
        .with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(&*socket).set_tcp_keepalive(&keepalive)?;
    SockRef::from(&*socket).set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
    socket.write_all(&preamble.encode_preamble()).await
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
    delay: Duration,
    handshake: impl Future<Output = Result<Output, TransportError>>,
) -> Result<Output, TransportError> {
    let timeout = HANDSHAKE_TIMEOUT + delay;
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
    async fn limit_retransmissions_to_a_lost_host_on_both_sides() {
        let (dialer, acceptor) = connect_pair([None, None]).await;
        for connection in [dialer.unwrap(), acceptor.unwrap()] {
            let timeout = connection.get_socket().tcp_user_timeout().unwrap();
            assert_eq!(timeout, Some(ACKNOWLEDGEMENT_TIMEOUT));
        }
    }

    #[test]
    fn keep_the_handshake_of_version_4() {
        let (min, max) = (ClusterVersion(4), ClusterVersion(6));
        for (service, number) in SERVICES.into_iter().zip(1..) {
            let preamble = Preamble {
                versions: VersionRange { min, max },
                service,
                uses_tls: true,
            };
            assert_eq!(preamble.encode_preamble(), [0, b'V', b'G', 6, number, 5]);
        }
        let hello = Hello {
            cluster_name: Some("shop".into()),
            advertised_address: Some("a:1".into()),
        };
        let mut encodings = crate::PinnedEncodings::default();
        encodings.add_message("Hello", hello);
        encodings.assert_unchanged("Hello 826473686f7063613a31\n");
    }

    fn create_versioned_transport((min, max): (u8, u8)) -> Transport {
        let transport = Transport {
            versions: PeerVersions::new(ClusterVersion(max)),
            ..Transport::new(Some(b"secret"), None)
        };
        transport.require_version(ClusterVersion(min));
        transport
    }

    #[tokio::test]
    async fn negotiate_the_latest_common_version_or_report_an_incompatibility() {
        for (first, second, expected) in [
            ((4, 4), (4, 4), Some(4)),
            ((4, 4), (4, 6), Some(4)),
            ((4, 5), (5, 7), Some(5)),
            ((4, 6), (4, 6), Some(6)),
            ((4, 4), (5, 5), None),
            ((4, 5), (6, 9), None),
        ] {
            for ranges in [[first, second], [second, first]] {
                let (dialer, acceptor) =
                    connect_transports(ranges.map(create_versioned_transport)).await;
                for result in [dialer, acceptor] {
                    let version = match result {
                        Ok(connection) => Some(connection.split().1.get_version().0),
                        Err(TransportError::IncompatibleVersion { .. }) => None,
                        Err(error) => panic!("ranges {ranges:?}: {error}"),
                    };
                    assert_eq!(version, expected, "ranges {ranges:?}");
                }
            }
        }
    }

    #[tokio::test]
    async fn list_an_outdated_peer_whichever_side_has_dialed() {
        for (ranges, is_dialer) in [([(4, 5), (4, 4)], false), ([(4, 4), (4, 5)], true)] {
            let connections = connect_transports(ranges.map(create_versioned_transport)).await;
            let peers = [connections.0, connections.1].map(|own| own.unwrap().outdated_peer);
            let peers = peers.iter().flatten();
            let peers = Vec::from_iter(peers.map(|peer| (peer.max_version.0, peer.is_dialer)));
            assert_eq!(peers, [(4, is_dialer)]);
        }
    }

    #[tokio::test]
    async fn refuse_a_connection_whose_preamble_has_changed_in_transit() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let transport = create_versioned_transport((4, 5));
        let (dialer, acceptor) =
            tokio::join!(transport.connect(&address, Service::Stream), async {
                let socket = listener.accept().await.unwrap().0.into_std().unwrap();
                let mut peer = transport.read_preamble(socket).await.unwrap();
                peer.preamble.versions.max = ClusterVersion(4);
                transport.accept(peer).await
            });
        assert!(matches!(dialer, Err(TransportError::PasswordMismatch)));
        assert!(matches!(acceptor, Err(TransportError::PasswordMismatch)));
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
            let preamble = transport.create_preamble(Service::Stream);
            start_connection(&mut silent_socket, preamble)
                .await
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
