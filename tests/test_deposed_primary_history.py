"""A primary that merely lacks later leaderships is not reported as one that has lost writes."""

from harness import Cluster, wait_for_convergence, wait_until

# About ten probes and their replies.
PROBE_BYTES = 2500


def test_give_no_advice_about_a_primary_that_was_deposed_unknowingly(cluster: Cluster) -> None:
    proxies = cluster.start_proxied_voters()
    old_primary, *followers = proxies
    alias = cluster.create_proxy(old_primary)
    replica = cluster.start_replica(alias).wait_until_serving()

    old_primary.pause()
    proxies[old_primary].close()
    new_primary = cluster.wait_for_primary(followers)
    new_primary.execute("HSET", "key", "field", 1)
    wait_for_convergence([new_primary, replica])
    for follower in followers:
        follower.pause()
    old_primary.resume()
    byte_count = alias.forwarded_byte_count + PROBE_BYTES
    wait_until(lambda: alias.forwarded_byte_count > byte_count, "probes of the old primary")

    assert "FAILOVER FORCE" not in replica.read_log()
