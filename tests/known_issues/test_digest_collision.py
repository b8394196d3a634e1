"""`DEBUG DIGEST` of two vectors with one CRC-32C."""

import pytest

from harness import Cluster, encode_vector

# The generator polynomial of CRC-32C. Adding it to a message leaves the checksum unchanged.
POLYNOMIAL = 0x1_05EC_76F1


@pytest.mark.xfail(reason="the digest covers only the CRC-32C of a vector", strict=False)
def test_give_different_vectors_different_digests(cluster: Cluster) -> None:
    vector = encode_vector([1, 2, 3, 4])
    colliding_vector = (int.from_bytes(vector, "little") ^ POLYNOMIAL).to_bytes(16, "little")
    schema = "SCHEMA v VECTOR FLAT 6 TYPE FLOAT32 DIM 4 DISTANCE_METRIC L2"
    digests = []
    for value in (vector, colliding_vector):
        primary = cluster.start_primary()
        primary.execute("FT.CREATE", "i", *schema.split())
        primary.execute("HSET", "key", "v", value)
        digests.append(primary.get_digest()[1])
    assert digests[0] != digests[1]
