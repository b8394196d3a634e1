"""The memory of an index follows its own documents, and not the other keys of the store."""

import pytest

from harness.search import execute_commands
from harness.support import encode_vector

INDEX_COUNT = 60
DOCUMENT_COUNT = 6000
OTHER_KEY_COUNT = 100_000


@pytest.mark.parametrize(
    "vector_field", ["", "v VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"]
)
def test_size_filter_indexes_by_their_documents(primary, vector_field):
    for number in range(INDEX_COUNT):
        schema = f"color TAG price NUMERIC {vector_field}"
        primary.execute(*f"FT.CREATE i{number} PREFIX 1 t{number}: SCHEMA {schema}".split())
    execute_commands(
        primary, (("HSET", f"x:{number}", "f", 1) for number in range(OTHER_KEY_COUNT))
    )
    initial_bytes = int(primary.get_info("memory")["used_memory"])
    fields = ("color", "red", "price", 5, "v", encode_vector([1, 2]))
    keys = (f"t{number % INDEX_COUNT}:{number}" for number in range(DOCUMENT_COUNT))
    execute_commands(primary, (("HSET", key, *fields) for key in keys))
    added_bytes = int(primary.get_info("memory")["used_memory"]) - initial_bytes
    assert added_bytes / DOCUMENT_COUNT < 2000
    assert primary.execute("DBSIZE") == OTHER_KEY_COUNT + DOCUMENT_COUNT
    reply = primary.execute("FT.SEARCH", "i7", "@color:{red} @price:[5 5]", "LIMIT", 0, 0)
    assert reply == [DOCUMENT_COUNT // INDEX_COUNT]
