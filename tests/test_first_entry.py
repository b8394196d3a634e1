"""A replica whose snapshot arrives before the log entry at the snapshot's cursor."""

import socket
import threading

from harness import Cluster, wait_until
from harness.proxy import Proxy

# The fifth byte of a connection between nodes names its service.
SERVICE_OFFSET = 4
STREAM_SERVICE = 3


class StreamBlockingProxy(Proxy):
    """Closes each stream connection until `is_stream_allowed` is set."""

    def __init__(self, target_port: int) -> None:
        self.is_stream_allowed = threading.Event()
        self.blocked_count = 0
        super().__init__(target_port)

    def _serve_client(self, client: socket.socket) -> None:
        preamble = client.recv(SERVICE_OFFSET + 1, socket.MSG_PEEK | socket.MSG_WAITALL)
        is_stream = preamble[SERVICE_OFFSET:] == bytes([STREAM_SERVICE])
        if is_stream and not self.is_stream_allowed.is_set():
            self.blocked_count += 1
            client.close()
        else:
            super()._serve_client(client)


def test_serve_only_a_snapshot_that_can_be_saved_and_promoted(cluster: Cluster) -> None:
    primary = cluster.create_node()
    proxy = StreamBlockingProxy(primary.port)
    cluster.proxies.append(proxy)
    cluster.wait_for_primary([primary.start(advertise=proxy.address)])
    primary.execute("HSET", "key", "field", 1)
    replica = cluster.start_replica(proxy)

    wait_until(lambda: proxy.blocked_count >= 20, "repeated attempts to stream")

    assert replica.get_info()["state"] != "serving"
    assert "checkpoint written" not in replica.read_log()
    proxy.is_stream_allowed.set()
    replica.wait_for_all_vectors().execute("SAVE")
    primary.kill()
    replica.restart().wait_until_loaded().execute("FAILOVER", "FORCE")
    assert cluster.wait_for_primary([replica]).execute("EXISTS", "key") == 1
