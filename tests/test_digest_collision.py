"""`DEBUG DIGEST` of two vectors with one CRC-32C."""

import pytest

from harness import Cluster, encode_vector, wait_for_convergence

# The generator polynomial of CRC-32C. Adding it to a message leaves the checksum unchanged.
POLYNOMIAL = 0x1_05EC_76F1
DIMENSION = 1024


@pytest.mark.parametrize("vector_storage", ["memory", "disk", "remote"])
def test_give_different_vectors_different_digests(cluster: Cluster, vector_storage: str) -> None:
    vector = encode_vector(range(1, 1 + DIMENSION))
    colliding_number = int.from_bytes(vector, "little") ^ POLYNOMIAL
    schema = f"SCHEMA v VECTOR FLAT 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
    digests = []
    for value in (vector, colliding_number.to_bytes(len(vector), "little")):
        primary = cluster.start_primary()
        primary.execute("FT.CREATE", "i", *schema.split())
        primary.execute("HSET", "key", "v", value)
        replica = cluster.start_replica(primary, vector_storage=vector_storage)
        wait_for_convergence([primary, replica.wait_until_serving()])
        digests.append(replica.get_digest()[1])
    assert digests[0] != digests[1]
