"""Addresses that lead to the wrong node, wildcard addresses, and links with a long round trip."""

import time
from pathlib import Path

import pytest
import redis
from failover_load import try_write, wait_for_voters

from harness import Cluster, Node, wait_for_convergence, wait_until
from harness.certificate import create_certificate

# Long enough for each node to dial the stale address.
STALE_PERIOD_S = 2
ROUND_TRIP_S = 0.15


def test_dial_again_after_an_address_led_to_another_voter(cluster: Cluster) -> None:
    proxies = cluster.start_proxied_voters()
    _, first, second = voters = list(proxies)
    first.kill()
    second.kill()
    proxies[second].target_port = first.port
    first.start()
    second.start()
    time.sleep(STALE_PERIOD_S)
    proxies[second].target_port = second.port
    wait_until(lambda: any(try_write(voter) == "OK" for voter in voters), "a write", 30)
    wait_for_voters(voters)
    wait_for_convergence(voters)


def test_refuse_a_stream_from_a_node_with_another_address(cluster: Cluster) -> None:
    primary, proxy = cluster.start_proxied_primary()
    replica = cluster.start_replica(primary).wait_until_serving()
    proxy.target_port = replica.port
    proxy.drop_connections()
    time.sleep(STALE_PERIOD_S)
    proxy.target_port = primary.port
    primary.execute("HSET", "k", "f", 1)
    replica.wait_until_serving(primary.get_position(), timeout_s=30)


def test_announce_a_specific_address_for_a_wildcard_bind(
    cluster: Cluster, password_file: Path
) -> None:
    flags = {"cluster_name": "shop", "password_file": password_file}
    primary = cluster.start_primary(**flags)
    replica = cluster.start_replica(primary, bind="0.0.0.0", **flags).wait_until_serving()
    [[host, port, _]] = wait_until(lambda: primary.execute("ROLE")[2], "the replica's address")
    assert host != b"0.0.0.0"
    assert int(port) == replica.port


def test_refuse_a_primary_with_a_wildcard_bind_and_no_advertised_address(
    cluster: Cluster, password_file: Path
) -> None:
    node = cluster.create_node(cluster_name="shop", password_file=password_file)
    assert node.spawn(bind="0.0.0.0").wait_for_exit() != 0
    assert "needs --advertise" in node.read_log()
    assert node.start(advertise=node.address).execute("PING") == b"PONG"


def test_refuse_to_advertise_a_wildcard(cluster: Cluster) -> None:
    node = cluster.create_node().spawn(advertise="0.0.0.0:6379")
    assert node.wait_for_exit(timeout_s=10) != 0
    assert "--advertise 0.0.0.0:6379" in node.read_log()


def test_add_voters_and_elect_over_slow_links_with_tls(cluster: Cluster, tmp_path: Path) -> None:
    tls_flags = create_certificate(tmp_path / "certificate")

    def start_node(**flags: object) -> Node:
        node = cluster.create_node(**tls_flags, **flags)
        node.client_options = {"ssl": True, "ssl_ca_certs": str(tls_flags["tls_cert_file"])}
        proxy = cluster.create_proxy(node)
        proxy.round_trip_s = ROUND_TRIP_S
        return node.start(advertise=proxy.address)

    primary = cluster.wait_for_primary([start_node()])
    replicas = [start_node(replica_of=cluster.proxies[0].address) for _ in range(2)]
    for replica, proxy in zip(replicas, cluster.proxies[1:], strict=True):
        replica.wait_until_serving()
        assert primary.execute("VOTER", "ADD", "127.0.0.1", proxy.port) == b"OK"
    wait_for_voters(cluster.nodes)
    with pytest.raises(redis.ResponseError, match="is reachable"):
        replicas[0].execute("FAILOVER", "FORCE")
    assert primary.execute("FAILOVER") == b"OK"
    successor = cluster.wait_for_primary(replicas)
    assert try_write(successor, "durable") == "OK"
    successor.kill()
    assert cluster.wait_for_primary(timeout_s=30).execute("EXISTS", "durable") == 1


def test_name_a_voter_whose_certificate_the_primary_rejects(
    cluster: Cluster, tmp_path: Path
) -> None:
    tls_flags, other_flags = (create_certificate(tmp_path / name) for name in ("valid", "other"))
    voters = [
        cluster.create_node(tls_ca_file=tls_flags["tls_cert_file"], **tls_flags) for _ in range(3)
    ]
    for voter in voters:
        voter.client_options = {"ssl": True, "ssl_cert_reqs": "none", "ssl_check_hostname": False}
    _, follower, _ = cluster.start_group(voters)

    follower.restart(**other_flags)

    def is_reported() -> bool:
        primary = cluster.wait_for_primary()
        detail = primary.get_info().get("detail", "")
        is_logged = "certificate" in primary.read_log()
        return follower.address in detail and "certificate" in detail and is_logged

    wait_until(is_reported, "the certificate error in the primary's detail and log")
    follower.restart(**tls_flags)
    wait_for_voters(voters)
    wait_until(lambda: not cluster.wait_for_primary().get_info().get("detail"), "an empty detail")
