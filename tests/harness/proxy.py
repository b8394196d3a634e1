"""A loopback TCP proxy that can throttle, delay, stall and drop its connections."""

import contextlib
import math
import queue
import socket
import threading
import time
from collections.abc import Iterator

CHUNK_BYTES = 16 << 10


class Proxy:
    """`bytes_per_second` caps the sum over all connections and directions, and can be changed."""

    def __init__(self, target_port: int, bytes_per_second: float | None = None) -> None:
        self.bytes_per_second = bytes_per_second
        self.forwarded_byte_count = 0
        # The proxy pauses, and resets this, once `forwarded_byte_count` reaches it.
        self.pause_byte_count = math.inf
        # These apply to later connections.
        self.target_port = target_port
        self.round_trip_s = 0.0
        # Adds the round trip of the TCP handshake, which the kernel completes at once, to the next.
        self.delays_first_bytes = True
        # Closes each connection whose preamble has this service number.
        self.refused_service: int | None = None
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.port: int = self._listener.getsockname()[1]
        self.address = f"127.0.0.1:{self.port}"
        self._lock = threading.Lock()
        self._sockets: set[socket.socket] = set()
        self._next_send_time = 0.0
        self._is_forwarding = threading.Event()
        self._is_forwarding.set()
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def pause(self) -> None:
        """Stops forwarding and reading. Connections stay open, as in a partition."""
        self._is_forwarding.clear()

    def resume(self) -> None:
        self._is_forwarding.set()

    def count_connections(self) -> int:
        return len(self._sockets) // 2

    def drop_connections(self) -> None:
        with self._lock:
            for connection in self._sockets:
                shut_down_socket(connection)

    def close(self) -> None:
        shut_down_socket(self._listener)
        self._listener.close()
        self.drop_connections()
        self.resume()

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                threading.Thread(target=self._serve_client, args=(client,), daemon=True).start()

    def _serve_client(self, client: socket.socket) -> None:
        target = ("127.0.0.1", self.target_port)
        if self.refused_service is not None and peek_service(client) == self.refused_service:
            client.close()
            return
        time.sleep(self.round_trip_s * self.delays_first_bytes)
        with contextlib.suppress(OSError), client, socket.create_connection(target) as server:
            with self._lock:
                self._sockets |= {client, server}
            threading.Thread(target=self._forward_bytes, args=(client, server), daemon=True).start()
            self._forward_bytes(server, client)
            with self._lock:
                self._sockets -= {client, server}

    def _forward_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for chunk in receive_chunks(source, self.round_trip_s / 2):
                time.sleep(self._reserve_bandwidth(len(chunk)))
                self._is_forwarding.wait()
                destination.sendall(chunk)
        shut_down_socket(source)
        shut_down_socket(destination)

    def _reserve_bandwidth(self, byte_count: int) -> float:
        """Returns the delay in seconds before `byte_count` bytes may be sent."""
        with self._lock:
            # In this order, a test that sees the count and resumes is not overtaken by the pause.
            if self.forwarded_byte_count + byte_count >= self.pause_byte_count:
                self.pause_byte_count = math.inf
                self.pause()
            self.forwarded_byte_count += byte_count
            if (rate := self.bytes_per_second) is None:
                return 0
            now = time.monotonic()
            self._next_send_time = max(now, self._next_send_time) + byte_count / rate
            return self._next_send_time - now


def peek_service(client: socket.socket) -> int | None:
    """Returns the service number in the preamble of a connection from another node."""
    with contextlib.suppress(OSError, IndexError):
        return client.recv(6, socket.MSG_PEEK | socket.MSG_WAITALL)[4]
    return None


def receive_chunks(source: socket.socket, delay_s: float) -> Iterator[bytes]:
    """Yields each chunk `delay_s` after it arrived."""
    chunks = iter(lambda: source.recv(CHUNK_BYTES), b"")
    if delay_s == 0:
        yield from chunks
        return
    timed_chunks: queue.SimpleQueue[tuple[float, bytes] | None] = queue.SimpleQueue()

    def fill_queue() -> None:
        with contextlib.suppress(OSError):
            for chunk in chunks:
                timed_chunks.put((time.monotonic() + delay_s, chunk))
        timed_chunks.put(None)

    threading.Thread(target=fill_queue, daemon=True).start()
    for due_time, chunk in iter(timed_chunks.get, None):
        time.sleep(max(0, due_time - time.monotonic()))
        yield chunk


def shut_down_socket(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
