//! The bounds of the window, on loopback connections.

use super::*;
use tokio::net::TcpListener;
use vecgraft_transport::{Service, Transport};

/// Returns the dialer's end and the acceptor's end.
async fn open_connection() -> (PeerConnection, PeerConnection) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let transport = Transport::new(None, None);
    let accept_connection = async {
        let socket = listener.accept().await.unwrap().0.into_std().unwrap();
        let peer = transport.read_preamble(socket).await.unwrap();
        transport.accept(peer).await.unwrap()
    };
    let (dialer, acceptor) = tokio::join!(
        transport.connect(&address, Service::Transfer),
        accept_connection
    );
    (dialer.unwrap(), acceptor)
}

fn read_round_trip_time(connection: &PeerConnection) -> Duration {
    let path = connection.open_control().unwrap().read_path_statistics();
    path.unwrap().min_round_trip_time
}

#[tokio::test]
async fn start_with_two_segments_and_at_least_32_kib() {
    let (connection, _acceptor) = open_connection().await;
    let window = ReceiveWindow::attach_to(&connection, Duration::MAX).unwrap();
    let path = window.control.read_path_statistics().unwrap();
    assert_eq!(window.window_bytes, (2 * path.segment_bytes).max(32 << 10));
}

#[tokio::test]
async fn add_the_bytes_of_one_millisecond_and_two_of_the_shorter_round_trips() {
    let (connection, _acceptor) = open_connection().await;
    let own_time = read_round_trip_time(&connection);
    assert!(!own_time.is_zero());
    for (base_time, expected_time) in [
        (Duration::ZERO, Duration::ZERO),
        (own_time / 2, own_time / 2),
        (Duration::MAX, own_time),
    ] {
        let window = ReceiveWindow::attach_to(&connection, base_time).unwrap();
        // One byte for each nanosecond.
        let added_bytes = window.compute_window_bytes(1e9).unwrap() - window.window_bytes;
        let expected = 1_000_000 + 2 * expected_time.as_nanos() as u32;
        assert!(
            added_bytes.abs_diff(expected) <= 1,
            "base_time {base_time:?}: added_bytes {added_bytes}, expected {expected}"
        );
    }
}

#[tokio::test]
async fn saturate_at_the_largest_window() {
    let (connection, _acceptor) = open_connection().await;
    let mut window = ReceiveWindow::attach_to(&connection, Duration::ZERO).unwrap();
    window.period_start_time -= MIN_PERIOD;
    window.update_window(usize::MAX).unwrap();
    assert_eq!(window.window_bytes, u32::MAX);
}

#[tokio::test]
async fn follow_the_rate_of_the_last_complete_period() {
    let (connection, _acceptor) = open_connection().await;
    let mut window = ReceiveWindow::attach_to(&connection, Duration::ZERO).unwrap();
    let base_bytes = window.window_bytes;

    // A start time in the future keeps the period incomplete, whatever the scheduling delay.
    window.period_start_time += Duration::from_secs(3600);
    window.update_window(600_000_000).unwrap();
    assert_eq!(window.window_bytes, base_bytes);

    let start_time = Instant::now() - Duration::from_secs(1);
    window.period_start_time = start_time;
    window.update_window(400_000_000).unwrap();
    let min_bytes = (1e6 / start_time.elapsed().as_secs_f64()) as u32;
    let added_bytes = window.window_bytes - base_bytes;
    assert!(
        (min_bytes..=1_000_000).contains(&added_bytes),
        "added_bytes {added_bytes}, min_bytes {min_bytes}"
    );

    window.period_start_time -= MIN_PERIOD;
    window.update_window(0).unwrap();
    assert_eq!(window.window_bytes, base_bytes);
}

#[tokio::test]
async fn share_the_least_round_trip_until_the_last_connection_closes() {
    let (connection, _acceptor) = open_connection().await;
    let (base, own_time) = (BaseRoundTrip::default(), read_round_trip_time(&connection));
    let first = base.add_connection(&connection).unwrap();
    assert_eq!(*first.lock(), own_time);

    *first.lock() = 2 * own_time;
    let second = base.add_connection(&connection).unwrap();
    assert_eq!(*first.lock(), own_time);

    *first.lock() = own_time / 2;
    drop(first);
    let third = base.add_connection(&connection).unwrap();
    assert_eq!(*third.lock(), own_time / 2);

    drop((second, third));
    assert_eq!(*base.add_connection(&connection).unwrap().lock(), own_time);
}
