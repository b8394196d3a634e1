"""What the write pipeline does while its node has no write quorum."""

from harness import Cluster, Node
from harness.products import load_churned_products


def test_add_a_voter_to_a_durable_primary_that_rebuilt_its_graph(
    cluster: Cluster, primary: Node
) -> None:
    load_churned_products(primary)
    primary.execute("SAVE")
    assert primary.terminate() == 0
    (links_path,) = primary.data_directory.glob("checkpoint/*.links")
    content = bytearray(links_path.read_bytes())
    content[len(content) // 2] ^= 1
    links_path.write_bytes(content)
    primary.start(durability="durable").wait_until_serving()
    assert primary.get_info()["rebuild_count"] == "1"

    replica = cluster.start_replica(primary).wait_for_all_vectors()
    assert primary.execute("VOTER", "ADD", "127.0.0.1", replica.port) == b"OK"
    assert primary.execute("HSET", "probe", "value", 1) == 1
