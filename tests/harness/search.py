"""A primary and a replica with another shard count, and searches on their index `i`."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import Any

import numpy.typing as npt

from harness.cluster import Cluster
from harness.node import Node
from harness.support import encode_vector, wait_until

PIPELINE_COMMAND_COUNT = 4000


@dataclass
class Answer:
    position: int
    total: int
    keys: list[str]
    fields: list[dict[bytes, bytes]]

    def get_distances(self) -> list[float]:
        return [float(fields[b"s"]) for fields in self.fields]


def build_knn_command(
    neighbor_count: int,
    vector: npt.ArrayLike,
    filter_expression: str = "*",
    knn_options: str = "",
    returned_fields: Sequence[str] = ("s",),
) -> list[object]:
    query = f"{filter_expression}=>[KNN {neighbor_count} @v $q {knn_options} AS s]"
    return [
        *("WITHPOSITION", "FT.SEARCH", "i", query, "SORTBY", "s", "LIMIT", 0, neighbor_count),
        *("RETURN", len(returned_fields), *returned_fields),
        *("PARAMS", 2, "q", encode_vector(vector), "DIALECT", 2),
    ]


def parse_answer(reply: Any) -> Answer:
    position, (total, *hits) = reply
    fields = [dict(zip(pairs[::2], pairs[1::2], strict=True)) for pairs in hits[1::2]]
    return Answer(position, total, [key.decode() for key in hits[::2]], fields)


def search_knn(node: Node, *arguments: Any, **options: Any) -> Answer:
    """Takes the arguments of `build_knn_command`."""
    return parse_answer(node.execute(*build_knn_command(*arguments, **options)))


def execute_commands(node: Node, commands: Iterable[Sequence[object]]) -> list[Any]:
    """Pipelines `commands` on a new connection, and returns their replies."""
    replies: list[Any] = []
    remaining_commands = iter(commands)
    with node.connect(socket_timeout=300) as client:
        while batch := list(islice(remaining_commands, PIPELINE_COMMAND_COUNT)):
            pipeline = client.pipeline(transaction=False)
            for command in batch:
                pipeline.execute_command(*command)
            replies += pipeline.execute()
    return replies


def get_vector_info(node: Node) -> dict[str, Any]:
    """Returns the `vector_fields` entry of `FT.INFO i`."""
    info = node.execute("FT.INFO", "i")
    pairs = info[info.index(b"vector_fields") + 1][0]
    return {name.decode(): value for name, value in zip(pairs[::2], pairs[1::2], strict=True)}


def wait_for_background_work(node: Node) -> None:
    """Waits until training, delete repair and expiry have ended in the index `i`."""
    wait_until(lambda: get_vector_info(node)["background_work"] == 0, "an idle graph", 120)


class ReplicatedIndex:
    """Without `attaches_first`, the replica starts when `get_nodes` is first called."""

    def __init__(self, cluster: Cluster, attaches_first: bool, **flags: object) -> None:
        self._cluster = cluster
        self._flags = flags
        self._replica: Node | None = None
        self.primary = cluster.start_primary(shards=4, **flags)
        if attaches_first:
            self.get_nodes()

    def create_index(self, dimension: int = 2, metric: str = "L2") -> None:
        vector = f"v VECTOR HNSW 6 TYPE FLOAT32 DIM {dimension} DISTANCE_METRIC {metric}"
        self.primary.execute(*f"FT.CREATE i PREFIX 1 d: SCHEMA t TAG n NUMERIC {vector}".split())

    def write_vectors(self, vectors: Iterable[tuple[object, npt.ArrayLike]]) -> None:
        """Takes pairs of key suffix and vector."""
        commands = (("HSET", f"d:{name}", "v", encode_vector(vector)) for name, vector in vectors)
        execute_commands(self.primary, commands)

    def delete_keys(self, names: Iterable[object]) -> None:
        execute_commands(self.primary, (("DEL", f"d:{name}") for name in names))

    def wait_for_calibration(self) -> None:
        """Waits until default searches use the graph."""
        wait_until(lambda: get_vector_info(self.primary)["search_effort"], "a calibrated effort")

    def get_nodes(self) -> tuple[Node, Node]:
        """Returns the primary, and the replica once it has every acknowledged write."""
        if self._replica is None:
            self._replica = self._cluster.start_replica(self.primary, shards=6, **self._flags)
        return self.primary, self._replica.wait_until_serving(self.primary.get_position())
