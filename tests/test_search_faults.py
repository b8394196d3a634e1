"""Wrong search results that users have reported against other vector stores.

Each test runs on a 4-shard primary and a 6-shard replica that attaches before or after the writes.
Small indexes are searched exactly, so most tests also run with enough vectors to use the graph.
"""

import itertools
import math
from collections.abc import Callable, Iterable

import numpy as np
import pytest
import redis

from harness import Cluster, Node, encode_vector, wait_for_convergence, wait_until
from harness.background import repeat_in_background
from harness.recall import EmbeddingModel, GroundTruth
from harness.search import (
    Answer,
    ReplicatedIndex,
    build_knn_command,
    execute_commands,
    parse_answer,
    search_knn,
    wait_for_background_work,
)

EXACT_LINE_LENGTH = 1000
# Over 512 KiB at 2 dimensions, so that searches are not exact.
GRAPH_LINE_LENGTH = 66_000
MIN_TRAINING_ROW_COUNT = 1024
ORIGIN = (0, 0)


@pytest.fixture(params=[True, False], ids=["streamed", "synced"])
def index(cluster: Cluster, request: pytest.FixtureRequest) -> ReplicatedIndex:
    return ReplicatedIndex(cluster, attaches_first=request.param)


@pytest.fixture(params=[EXACT_LINE_LENGTH, GRAPH_LINE_LENGTH], ids=["exact", "graph"])
def line_length(request: pytest.FixtureRequest) -> int:
    return int(request.param)


def create_point(number: int, dimension: int) -> list[int]:
    return [number] + [0] * (dimension - 1)


def write_line(index: ReplicatedIndex, line_length: int, dimension: int = 2) -> None:
    """Writes `d:j = (j, 0, …)` for j from 1 to `line_length`."""
    numbers = range(1, line_length + 1)
    index.write_vectors((number, create_point(number, dimension)) for number in numbers)
    if line_length > EXACT_LINE_LENGTH:
        index.wait_for_calibration()


def format_keys(names: Iterable[object]) -> list[str]:
    return [f"d:{name}" for name in names]


def test_return_k_hits_right_after_the_nearest_half_is_deleted(
    index: ReplicatedIndex, line_length: int
) -> None:
    index.create_index()
    write_line(index, line_length)
    middle = line_length // 2
    index.primary.execute("DEL", *format_keys(range(1, middle + 1)))
    expected_keys = format_keys(range(middle + 1, middle + 11))
    assert search_knn(index.primary, 10, ORIGIN, knn_options="EF_RUNTIME 10").keys == expected_keys
    for node, options in itertools.product(index.get_nodes(), ["EF_RUNTIME 10", ""]):
        assert search_knn(node, 10, ORIGIN, knn_options=options).keys == expected_keys


def test_keep_recall_through_many_small_rounds_of_replacement(index: ReplicatedIndex) -> None:
    row_count, round_count, replaced_count = 20_000, 300, 200
    model = EmbeddingModel(32, seed=2)
    vectors = model.generate_vectors(row_count + round_count * replaced_count)
    queries = model.generate_vectors(500)
    index.create_index(32)
    index.write_vectors(enumerate(vectors[:row_count]))
    index.wait_for_calibration()
    names = np.arange(row_count)
    fresh_recall = GroundTruth(vectors, names.tolist(), queries).measure_recall(index.primary)
    for new_names in np.arange(row_count, len(vectors)).reshape(round_count, replaced_count):
        replaced = model.random.choice(row_count, replaced_count, replace=False)
        index.primary.execute("DEL", *format_keys(names[replaced]))
        index.write_vectors(zip(new_names, vectors[new_names], strict=True))
        names[replaced] = new_names
    truth = GroundTruth(vectors, names.tolist(), queries)
    primary_recall, replica_recall = map(truth.measure_recall, index.get_nodes())
    assert min(primary_recall, replica_recall) >= max(0.95, fresh_recall - 0.03)
    assert abs(primary_recall - replica_recall) <= 0.01


@pytest.mark.parametrize("distant_count", [0, GRAPH_LINE_LENGTH], ids=["exact", "graph"])
def test_find_all_keys_after_the_first_ones_are_deleted_and_rewritten(
    index: ReplicatedIndex, distant_count: int
) -> None:
    index.create_index()
    for number in (1, 2, 3):
        index.write_vectors([(number, (number, 0))])
    if distant_count:
        index.write_vectors((f"far{number}", (10 + number, 5)) for number in range(distant_count))
        index.wait_for_calibration()
    for number in (1, 2, 3):
        index.delete_keys([number])
        index.write_vectors([(number, (number + 0.5, 0))])
        for node in index.get_nodes():
            assert search_knn(node, 3, ORIGIN).keys == format_keys([1, 2, 3])


def test_search_an_emptied_index_and_then_only_its_new_keys(
    index: ReplicatedIndex, line_length: int
) -> None:
    index.create_index()
    write_line(index, line_length)
    index.delete_keys(range(1, line_length + 1))
    for node in index.get_nodes():
        assert search_knn(node, 10, ORIGIN).total == 0
    new_names = [f"new{number}" for number in range(1, 6)]
    index.write_vectors((name, (offset, 1)) for offset, name in enumerate(new_names))
    for node in index.get_nodes():
        assert search_knn(node, 10, ORIGIN).keys == format_keys(new_names)


def test_escape_from_thousands_of_identical_vectors(
    index: ReplicatedIndex, line_length: int
) -> None:
    index.create_index()
    copy_names = [f"copy{number:04}" for number in range(2000)]
    index.write_vectors((name, ORIGIN) for name in copy_names)
    write_line(index, line_length)
    for node in index.get_nodes():
        assert search_knn(node, 3, (700.1, 0)).keys == format_keys([700, 701, 699])
        answer = search_knn(node, 100, ORIGIN)
        assert len(set(answer.keys)) == 100
        assert answer.get_distances() == [0] * 100
    remaining_names = copy_names[250::400]
    index.delete_keys(sorted(set(copy_names) - set(remaining_names)))
    for node in index.get_nodes():
        assert search_knn(node, 5, ORIGIN).keys == format_keys(remaining_names)


@pytest.mark.parametrize("match_fraction", [0.012, 0.5])
def test_find_matches_that_are_far_from_the_query(
    index: ReplicatedIndex, line_length: int, match_fraction: float
) -> None:
    index.create_index()
    write_line(index, line_length)
    tagged = range(line_length - round(match_fraction * line_length) + 1, line_length + 1)
    execute_commands(index.primary, (("HSET", key, "t", "rare") for key in format_keys(tagged)))
    for node in index.get_nodes():
        assert search_knn(node, 10, ORIGIN, "@t:{rare}").keys == format_keys(tagged[:10])


def test_refuse_zero_and_non_finite_vectors_under_cosine(index: ReplicatedIndex) -> None:
    index.create_index(metric="COSINE")
    tiny, huge = 1e-44, 3e38
    index.write_vectors(
        [("x", (1, 0)), ("y", (0, 1)), ("tiny", (-tiny, 0)), ("huge", (huge, huge))]
    )
    invalid_vectors = [ORIGIN, (math.nan, 1), (math.inf, 1)]
    for vector in invalid_vectors:
        with pytest.raises(redis.ResponseError, match="'v'"):
            index.primary.execute("HSET", "d:x", "v", encode_vector(vector))
    for node in index.get_nodes():
        answer = search_knn(node, 5, (1, 0))
        assert answer.keys == format_keys(["x", "huge", "y", "tiny"])
        assert answer.get_distances() == pytest.approx([0, 1 - 0.5**0.5, 1, 2], abs=1e-6)
        for vector in invalid_vectors:
            with pytest.raises(redis.ResponseError, match="query vector for field 'v'"):
                search_knn(node, 5, vector)


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
def test_return_only_keys_that_exist_while_the_nearest_are_deleted(
    cluster: Cluster, line_length: int, vector_storage: str
) -> None:
    index = ReplicatedIndex(cluster, attaches_first=True, vector_storage=vector_storage)
    # Disk mode keeps vectors of fewer than 32 dimensions in memory.
    dimension = 32 if vector_storage == "disk" else 2
    line_length = min(line_length, 20_000) if vector_storage == "disk" else line_length
    origin = create_point(0, dimension)
    index.create_index(dimension)
    write_line(index, line_length, dimension)
    nodes = index.get_nodes()
    # A key is written once and deleted at most once, so two positions give its lifetime.
    write_positions = dict.fromkeys(format_keys(range(1, line_length + 1)), 0)
    delete_positions: dict[str, int] = {}
    numbers = itertools.count(line_length + 1)

    def create_writer() -> Callable[[], None]:
        client = index.primary.connect()

        def replace_nearest_keys() -> None:
            keys = parse_answer(client.execute_command(*build_knn_command(200, origin))).keys
            pipeline = client.pipeline(transaction=False)
            for key in keys:
                pipeline.execute_command("WITHPOSITION", "DEL", key)
            deleted = [
                (k, p) for k, (p, count) in zip(keys, pipeline.execute(), strict=True) if count
            ]
            delete_positions.update(deleted)
            new_numbers = [next(numbers) for _ in deleted]
            for number in new_numbers:
                vector = encode_vector(create_point(number, dimension))
                pipeline.execute_command("WITHPOSITION", "HSET", f"d:{number}", "v", vector)
            for key, (position, _) in zip(
                format_keys(new_numbers), pipeline.execute(), strict=True
            ):
                write_positions[key] = position

        return replace_nearest_keys

    answers: list[Answer] = []
    with repeat_in_background(*(create_writer() for _ in range(3))):
        while len(answers) < 400 or len(delete_positions) < 5000:
            answers += [search_knn(node, 200, origin, returned_fields=("s", "v")) for node in nodes]
    for answer in answers:
        assert len(set(answer.keys)) == 200
        for key, fields in zip(answer.keys, answer.fields, strict=True):
            assert write_positions[key] <= answer.position < delete_positions.get(key, math.inf)
            number = int(key.removeprefix("d:"))
            assert fields[b"v"] == encode_vector(create_point(number, dimension))
            assert float(fields[b"s"]) == pytest.approx(number**2, rel=1e-6)


def test_omit_deleted_and_expired_keys_under_write_load(
    index: ReplicatedIndex, line_length: int
) -> None:
    index.create_index()
    write_line(index, line_length)
    random = np.random.default_rng(9)

    def write_distant_keys() -> None:
        index.write_vectors(
            (f"load{number}", 500 + 100 * random.random(2)) for number in range(100)
        )

    with repeat_in_background(write_distant_keys):
        index.primary.execute("DEL", "d:1")
        index.primary.execute("PEXPIRE", "d:2", 50)
        wait_until(lambda: not index.primary.execute("EXISTS", "d:2"), "expiry of d:2")
        for node, _ in itertools.product(index.get_nodes(), range(50)):
            answer = search_knn(node, 3, ORIGIN, returned_fields=("s", "v"))
            assert answer.keys == format_keys([3, 4, 5])
            assert [fields[b"v"] for fields in answer.fields] == [
                encode_vector((x, 0)) for x in (3, 4, 5)
            ]


def test_apply_the_deletes_that_a_restarted_replica_missed(
    index: ReplicatedIndex, line_length: int
) -> None:
    index.create_index()
    write_line(index, line_length)
    index.delete_keys(range(1, 251))
    primary, replica = index.get_nodes()
    last_position = search_knn(replica, 10, ORIGIN).position
    replica.kill()
    commands = (("WITHPOSITION", "DEL", key) for key in format_keys(range(251, 501)))
    delete_positions = [position for position, _ in execute_commands(primary, commands)]
    replica.spawn()

    def check_answer(node: Node) -> bool:
        answer = search_knn(node, 10, ORIGIN)
        assert answer.position >= last_position
        first_number = 251 + sum(position <= answer.position for position in delete_positions)
        assert answer.keys == format_keys(range(first_number, first_number + 10))
        return first_number == 501

    wait_until(lambda: check_answer(replica), "an answer after all deletes")


@pytest.mark.parametrize("row_count", [MIN_TRAINING_ROW_COUNT - 1, 10_000])
def test_leave_vectors_and_links_alone_when_another_field_changes(
    index: ReplicatedIndex, row_count: int
) -> None:
    model = EmbeddingModel(768, seed=17)
    index.create_index(768)
    index.write_vectors(enumerate(model.generate_vectors(row_count)))
    queries = model.generate_vectors(20)
    keys = format_keys(range(row_count))

    def list_neighbors(node: Node) -> list[list[str]]:
        return [search_knn(node, 10, query, knn_options="EF_RUNTIME 20").keys for query in queries]

    def get_digests() -> tuple[bytes, bytes]:
        """The digest has 16 digits each for documents, vectors and links."""
        digest = index.primary.get_digest()[1]
        return digest[16:32], digest[32:]

    # The link digest also covers the quantizer, whose training can outlast the load.
    wait_for_background_work(index.primary)
    expected_digests, expected_neighbors = get_digests(), list_neighbors(index.primary)
    for name, *arguments in [("HSET", "n", 6), ("HDEL", "n"), ("HSET", "n", 7)]:
        execute_commands(index.primary, ((name, key, *arguments) for key in keys))
        assert get_digests() == expected_digests
        for node in index.get_nodes():
            assert list_neighbors(node) == expected_neighbors
    for node in index.get_nodes():
        assert node.execute("FT.SEARCH", "i", "@n:[7 7]", "LIMIT", 0, 0) == [row_count]
    wait_for_convergence(index.get_nodes())
