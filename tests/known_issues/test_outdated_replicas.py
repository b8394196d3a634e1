"""Read replicas of a former release that miss `UPGRADE FINALIZE`."""

import contextlib

import pytest
import redis

from harness import Cluster, wait_until

DEFAULT_READY_MAX_LAG_MS = 5000


@pytest.mark.xfail(
    reason="an incompatible primary counts as none", strict=False, raises=pytest.fail.Exception
)
def test_end_the_readiness_of_replicas_beside_a_primary_of_a_later_version(
    cluster: Cluster,
) -> None:
    primary = cluster.start_primary(failpoints="next-version")
    replicas = [cluster.start_replica(primary).wait_until_serving() for _ in range(2)]
    wait_until(
        lambda: replicas[1].address in str(replicas[0].execute("NODES")), "the other replica"
    )
    for replica in replicas:
        replica.pause()
    primary.restart()

    def finalize_upgrade() -> object:
        with contextlib.suppress(redis.RedisError):
            return primary.execute("UPGRADE", "FINALIZE")

    wait_until(finalize_upgrade, "the finalization")
    for replica in replicas:
        replica.resume()
    replicas[0].wait_for_detail("the peer is incompatible")
    wait_until(
        lambda: int(replicas[0].get_info()["lag_ms"]) > DEFAULT_READY_MAX_LAG_MS + 2000, "the lag"
    )
    if replicas[0].get_info()["is_ready"] == "1":
        pytest.fail("a replica that cannot follow its primary is ready")
