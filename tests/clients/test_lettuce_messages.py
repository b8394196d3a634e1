"""Sentinel events pass the filters of Lettuce's `SentinelTopologyRefresh`. Lettuce does not run."""

from harness import Cluster, wait_until
from harness.raw_client import RawClient

CHANNELS = (
    "+elected-leader +reset-master +switch-master +slave +sdown -sdown fix-slave-config"
    " +convert-to-slave +role-change failover-end failover-end-for-timeout +sentinel -odown"
)


def wait_for_message(client: RawClient, channels: set[bytes], prefix: bytes) -> bytes:
    while True:
        kind, channel, message = client.read_reply()
        if kind == b"message" and channel in channels and message.startswith(prefix):
            return bytes(message)


def test_announce_a_sentinel_that_was_down_at_the_subscription(cluster: Cluster) -> None:
    primary, follower, stopped = cluster.start_voters()
    stopped.kill()
    with RawClient(primary.port) as first, RawClient(follower.port) as second:
        for client in (first, second):
            client.execute("HELLO", 3)
            wait_until(
                lambda client=client: (
                    "s_down" in str(client.execute("SENTINEL", "SENTINELS", "vecgraft"))
                ),
                "an unreachable Sentinel",
            )
            client.execute("SUBSCRIBE", *CHANNELS.split())
        stopped.start()
        for client in (first, second):
            prefix = f"sentinel {stopped.address} ".encode()
            wait_for_message(client, {b"+sentinel", b"-odown", b"-sdown"}, prefix)

        primary.execute("FAILOVER", "TO", "127.0.0.1", follower.port)
        for client in (first, second):
            wait_for_message(client, {b"+switch-master"}, b"vecgraft ")
    with RawClient(primary.port) as client:
        client.execute("HELLO", 3)
        entry = client.execute("SENTINEL", "MASTER", "vecgraft")
        assert (entry[b"ip"], entry[b"port"]) == (b"127.0.0.1", b"%d" % follower.port)
