"""Pages that a client fetches from two replicas in turn fit together."""

from functools import partial

import numpy as np

from harness.cluster import wait_for_convergence
from harness.search import execute_commands
from harness.support import encode_vector, wait_until

DOCUMENT_COUNT = 9000
DIMENSION = 32
PAGE_COUNT = 12
NEIGHBOR_COUNT = 120
FILTER_FIELDS = "color TAG price NUMERIC"
VECTOR_FIELD = f"v VECTOR HNSW 6 TYPE FLOAT32 DIM {DIMENSION} DISTANCE_METRIC L2"
# Index, query and further arguments.
SEARCHES = [
    ("vectors", "*", ()),
    ("vectors", "@price:[2 20]", ()),
    ("vectors", "@color:{c1}", ()),
    ("vectors", "-@color:{c1}", ("SORTBY", "price", "DESC")),
    ("vectors", f"@price:[0 15]=>[KNN {NEIGHBOR_COUNT} @v $q EF_RUNTIME 10]", ()),
    ("vectors", "@v:[VECTOR_RANGE 3.5 $q]", ()),
    ("plain", "*", ()),
    ("plain", "@color:{c0|c1|c2}", ()),
]


def write_documents(primary, random, numbers):
    """A fifth of the new documents have no vector."""
    commands = []
    for number in numbers:
        fields = ["color", f"c{random.integers(4)}", "price", int(random.integers(20))]
        if number % 5:
            fields += ["v", encode_vector(random.random(DIMENSION))]
        commands.append(("HSET", f"d:{number}", *fields))
    execute_commands(primary, commands)


def check_pages(replicas, index_name, query, arguments):
    def fetch_page(replica, offset, limit):
        total, *keys = replica.execute(
            *("FT.SEARCH", index_name, query, "NOCONTENT", *arguments, "LIMIT", offset, limit),
            *("PARAMS", 2, "q", encode_vector([0.3, 0.7] * (DIMENSION // 2)), "DIALECT", 2),
        )
        return total, keys

    total, _ = fetch_page(replicas[0], 0, 0)
    assert total >= NEIGHBOR_COUNT, query
    page_length = total // PAGE_COUNT + 1
    keys = []
    for page_index in range(PAGE_COUNT):
        keys += fetch_page(replicas[page_index % 2], page_index * page_length, page_length)[1]
    assert len(keys) == len(set(keys)) == total, query
    for replica in replicas:
        assert fetch_page(replica, 0, total) == (total, keys), query


def test_page_across_replicas_with_different_histories(cluster):
    random = np.random.default_rng(1)
    primary = cluster.start_primary(shards=4)
    primary.execute(*f"FT.CREATE vectors PREFIX 1 d: SCHEMA {FILTER_FIELDS} {VECTOR_FIELD}".split())
    primary.execute(*f"FT.CREATE plain PREFIX 1 d: SCHEMA {FILTER_FIELDS}".split())
    follower = cluster.start_replica(primary, shards=3).wait_until_serving()
    write_documents(primary, random, range(DOCUMENT_COUNT))
    execute_commands(primary, (("DEL", f"d:{number}") for number in range(0, DOCUMENT_COUNT, 7)))
    write_documents(primary, random, random.permutation(DOCUMENT_COUNT)[:2000].tolist())
    synced = cluster.start_replica(primary, shards=24, vector_storage="disk")
    replicas = [follower, synced.wait_until_serving()]

    def check_at_one_position(search):
        """Repair and calibration add records for a while, and may change an approximate answer."""
        position = wait_for_convergence([primary, *replicas])
        try:
            check_pages(replicas, *search)
        except AssertionError:
            if primary.get_position() == position:
                raise
            return False
        return True

    for search in SEARCHES:
        wait_until(partial(check_at_one_position, search), "pages at one position")
