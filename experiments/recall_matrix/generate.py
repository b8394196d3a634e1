"""Writes the datasets of `recall-matrix`.

Usage: generate.py OUTPUT_DIRECTORY SEED [NAME_PATTERN [EMBEDDINGS.fbin QUERIES.fbin]]
"""

import re
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np

QUERY_COUNT = 100
METRICS = ("l2", "ip", "cos")
random = np.random.default_rng()

# The vectors, followed by sets of queries.
Dataset = list[np.ndarray]


def normalize_rows(rows: np.ndarray) -> np.ndarray:
    return np.asarray(rows / np.linalg.norm(rows, axis=1, keepdims=True))


def sample_directions(count: int, dimension: int) -> np.ndarray:
    return normalize_rows(random.standard_normal((count, dimension), np.float32))


def create_topic_sampler(dimension: int, topic_count: int) -> Callable[[np.ndarray], np.ndarray]:
    rank = min(32, dimension // 2)
    centers = random.standard_normal((topic_count, rank))
    basis = random.standard_normal((rank, dimension))
    return lambda topics: normalize_rows(
        (centers[topics] + 0.7 * random.standard_normal((len(topics), rank))) @ basis
    )


def generate_groups(
    large: tuple[int, int] = (30, 1500),
    small: tuple[int, int] = (300, 20),
    norms: tuple[float, float] = (3, 3),
    spread: float = 0.1,
    dimension: int = 128,
    weight: float = 4.5,
    order: int = 0,
    norm_jitter: float = 0,
) -> Dataset:
    """`large` and `small` are group counts and sizes. An `order` of 1 or -1 sorts by group.

    Queries: between a small and a large group; in a large group.
    """
    group_count = large[0] + small[0]
    centers = sample_directions(group_count, dimension)

    def sample_members(groups: np.ndarray) -> np.ndarray:
        spreads = np.where(groups < large[0], spread, 0.2)[:, None]
        return normalize_rows(centers[groups] + spreads * sample_directions(len(groups), dimension))

    groups = np.repeat(np.arange(group_count), [large[1]] * large[0] + [small[1]] * small[0])
    groups = groups[::order] if order else random.permutation(groups)
    group_norms = np.exp(random.uniform(np.log(norms[0]), np.log(norms[1]), group_count))
    long_norms = group_norms[groups] * random.lognormal(0, norm_jitter, len(groups))
    vectors = sample_members(groups) * np.where(groups < large[0], long_norms, 1)[:, None]
    queries = weight * sample_members(random.integers(large[0], group_count, QUERY_COUNT))
    large_queries = sample_members(random.integers(0, large[0], QUERY_COUNT))
    return [vectors, normalize_rows(queries + large_queries), large_queries]


def generate_prices(
    values: list[float] | float,
    topics: tuple[int, int] = (1, 100),
    dimension: int = 128,
    element_count: int = 1,
    is_rotated: bool = False,
    priced_share: float = 1,
) -> Dataset:
    """The first of `topics` have dominant elements: one of `values`, or log-normal around it.

    Queries: in those topics, without the elements; in any topic; in those topics, with them.
    """
    sample_topics = create_topic_sampler(dimension - element_count, topics[1])

    def sample_rows(topic_count: int, row_count: int, share: float) -> np.ndarray:
        ids, shape = random.integers(0, topic_count, row_count), (row_count, element_count)
        if isinstance(values, list):
            prices = random.choice(values, shape)
        else:
            prices = values * random.lognormal(size=shape)
        is_priced = (ids < topics[0]) & (random.random(row_count) < share)
        return np.hstack([sample_topics(ids), prices * is_priced[:, None]])

    dataset = [
        sample_rows(topics[1], 60_000, priced_share),
        sample_rows(topics[0], QUERY_COUNT, 0),
        sample_rows(topics[1], QUERY_COUNT, 0),
        sample_rows(topics[0], QUERY_COUNT, 1),
    ]
    rotation = np.linalg.qr(random.standard_normal((dimension, dimension)))[0]
    return [rows @ rotation for rows in dataset] if is_rotated else dataset


def generate_topics(
    norm_deviation: float = 0,
    extra: tuple[int, int] = (0, 0),
    extra_norm: float = 3,
    spread: float = 0.1,
    offset: float = 0,
) -> Dataset:
    """`extra` is the count and the size of further groups. Queries: in a topic; between two."""
    sample_topics = create_topic_sampler(128, 200)
    axis = offset * sample_directions(1, 128)

    def sample_rows(count: int) -> np.ndarray:
        return normalize_rows(sample_topics(random.integers(0, 200, count)) + axis)

    vectors = sample_rows(50_000) * random.lognormal(0, norm_deviation, (50_000, 1))
    centers = normalize_rows(axis + 0.01 * sample_directions(extra[0], 128))
    members = extra_norm * np.repeat(centers, extra[1], axis=0)
    members += spread * sample_directions(len(members), 128)
    queries = sample_rows(QUERY_COUNT)
    vectors = random.permutation(np.vstack([vectors, members]))
    return [vectors, queries, normalize_rows(queries + sample_rows(QUERY_COUNT))]


def generate_isolated(spread: float = 0.1, dimension: int = 32) -> Dataset:
    """Queries: between one of 400 isolated vectors and one of 400 clusters."""
    centers, isolated = random.standard_normal((2, 400, dimension))
    members = np.tile(centers, (60, 1)) + spread * random.standard_normal((24_000, dimension))
    queries = 0.55 * np.tile(isolated, (2, 1)) + 0.45 * random.choice(centers, 800)
    return [np.vstack([members, isolated]), queries]


def read_embeddings(
    zero_count: int = 0, long_group_count: int = 0, deviation: float = 0
) -> Dataset:
    def read_rows(path: str, count: int) -> np.ndarray:
        dimension = int(np.fromfile(path, np.uint32, 2)[1])
        return np.fromfile(path, np.float32, count * dimension, offset=8).reshape(-1, dimension)

    vectors = read_rows(sys.argv[4], 60_000)
    vectors *= random.lognormal(0, deviation, (len(vectors), 1))
    extra = 2 * np.repeat(random.choice(vectors, long_group_count), 500, axis=0)
    extra = np.vstack([extra, np.zeros((zero_count, vectors.shape[1]))])
    extra += 0.2 * sample_directions(*extra.shape)
    return [random.permutation(np.vstack([vectors, extra])), read_rows(sys.argv[5], 300)]


generate_few_groups = partial(
    generate_groups,
    large=(10, 2000),
    small=(1500, 20),
    norms=(2, 2),
    spread=0.2,
    dimension=64,
    weight=3,
)
PRICES = [300.0, 600.0, 900.0]
# A name ends in its metric. With `churn`, a third of the vectors are deleted.
GENERATORS: dict[str, Callable[[], Dataset]] = {
    "groups-ip": generate_groups,
    "groups-churn-ip": generate_groups,
    "groups-cos": generate_groups,
    "groups-l2": partial(generate_groups, norms=(1, 1), weight=1.5),
    "groups-short-l2": partial(generate_groups, norms=(0.3, 0.7), weight=2),
    "groups-half-ip": partial(generate_groups, small=(2000, 20)),
    "groups-first-ip": partial(generate_groups, order=1),
    "groups-last-ip": partial(generate_groups, order=-1),
    "groups-many-ip": partial(generate_groups, large=(200, 200)),
    "groups-many-cos": partial(generate_groups, large=(200, 200), weight=1.5),
    "groups-norm1.3-ip": partial(generate_groups, norms=(1.3, 1.3), weight=2),
    "groups-mixed-ip": partial(generate_groups, norms=(1, 5), norm_jitter=0.1),
    "groups-loose-ip": partial(generate_groups, spread=0.6),
    "groups-equal-ip": partial(generate_groups, spread=0),
    "groups-single-ip": partial(generate_groups, large=(30_000, 1), norms=(2, 2)),
    "groups-rare-ip": partial(generate_groups, (20_000, 1), (3000, 10), (2.5, 2.5), weight=9),
    "loose-many-ip": partial(generate_groups, (20, 1000), (1500, 20), spread=0.6, dimension=96),
    "loose-tiny-ip": partial(generate_groups, (20, 1000), (2000, 10), (2, 2), 1.0, 96, 3),
    "loose-norm1.5-ip": partial(generate_groups, (20, 1000), (2000, 12), (1.5, 1.5), 0.7, 96, 2),
    "loose-first-ip": partial(generate_groups, (100, 300), (1000, 12), (3, 3), 0.8, 96, 6, 1),
    "center0.6-l2": partial(generate_groups, (1, 6000), (2500, 12), (0.6, 0.6), 100, weight=50),
    "center0.8-l2": partial(generate_groups, (1, 6000), (2500, 12), (0.8, 0.8), 100, weight=50),
    "groups-tiny-ip": partial(generate_groups, small=(2000, 3)),
    "groups-24-ip": partial(generate_groups, dimension=24, norms=(1.7, 1.7)),
    "groups-384-ip": partial(
        generate_groups, (20, 800), (1000, 20), (5, 5), dimension=384, weight=8
    ),
    "few-ip": generate_few_groups,
    "few-churn-ip": generate_few_groups,
    "few-first-ip": partial(generate_few_groups, order=1),
    "few-last-ip": partial(generate_few_groups, order=-1),
    "few-many-ip": partial(generate_few_groups, large=(100, 200)),
    "few-cos": partial(generate_few_groups, weight=1.5),
    "few-l2": partial(generate_few_groups, norms=(0.5, 1), weight=1.5),
    "price3-ip": partial(generate_prices, PRICES),
    "price3-churn-ip": partial(generate_prices, PRICES),
    "price3-l2": partial(generate_prices, PRICES),
    "price3-cos": partial(generate_prices, PRICES),
    "price3-rotated-ip": partial(generate_prices, PRICES, is_rotated=True),
    "price3-large-ip": partial(generate_prices, PRICES, (1, 12)),
    "price3-small-ip": partial(generate_prices, PRICES, (1, 400)),
    "price3-topics-ip": partial(generate_prices, PRICES, (10, 400)),
    "price3-half-ip": partial(generate_prices, PRICES, (1, 50), priced_share=0.5),
    "price3-two-ip": partial(generate_prices, PRICES, element_count=2),
    "price3-24-ip": partial(generate_prices, PRICES, dimension=24),
    "price3-low-ip": partial(generate_prices, [5, 10, 15]),
    "price3-close-ip": partial(generate_prices, [300, 310, 320], (1, 15)),
    "price1-ip": partial(generate_prices, [10_000]),
    "price2-signs-ip": partial(generate_prices, [-50, 50]),
    "price50-ip": partial(generate_prices, list(range(100, 600, 10)), (1, 30)),
    "prices-ip": partial(generate_prices, 100),
    "prices-large-ip": partial(generate_prices, 30, (3, 50)),
    "share3-all-ip": partial(generate_prices, PRICES, (100, 100), 64),
    "share3-most-ip": partial(generate_prices, PRICES, (100, 100), 64, priced_share=0.98),
    "share3-third-ip": partial(generate_prices, [20, 40, 80], (30, 100), 64),
    "share3-random-ip": partial(generate_prices, PRICES, (100, 100), 64, priced_share=0.08),
    "share20-all-ip": partial(generate_prices, list(range(100, 300, 10)), (100, 100), 64),
    "shares-random-ip": partial(generate_prices, 50, (100, 100), 64, priced_share=0.08),
    "share2-low-ip": partial(generate_prices, [2, 3], (2, 100), 64),
    "share5-wide-ip": partial(generate_prices, [10, 1e2, 1e3, 1e4, 1e6], (1, 100), 256),
    "scale-groups-ip": partial(generate_groups, (60, 1500), (8000, 15), (2, 2), dimension=64),
    "scale-few-small-ip": partial(generate_groups, (40, 1000), (40, 12), (2, 2), dimension=64),
    "isolated-l2": generate_isolated,
    "topics-ip": generate_topics,
    "topics-l2": generate_topics,
    "topics-norms0.1-ip": partial(generate_topics, 0.1),
    "topics-norms0.3-ip": partial(generate_topics, 0.3),
    "topics-norms1-ip": partial(generate_topics, 1),
    "topics-long-ip": partial(generate_topics, extra=(2000, 1)),
    "topics-groups-ip": partial(generate_topics, extra=(20, 1000), extra_norm=4, spread=0.4),
    "topics-zeros-l2": partial(generate_topics, extra=(1, 3000), extra_norm=0, spread=0.3),
    "topics-axis-cos": partial(generate_topics, extra=(1, 3000), extra_norm=1, offset=1.5),
}
if len(sys.argv) > 4:
    GENERATORS |= {
        "real-cos": read_embeddings,
        "real-ip": read_embeddings,
        "real-norms-ip": partial(read_embeddings, deviation=0.2),
        "real-groups-ip": partial(read_embeddings, long_group_count=20),
        "real-zeros-l2": partial(read_embeddings, zero_count=3000),
    }

for name, generate_dataset in GENERATORS.items():
    if re.search(sys.argv[3] if len(sys.argv) > 3 else "", name):
        random = np.random.default_rng(int(sys.argv[2]))
        dataset = generate_dataset()
        vector_count, dimension = dataset[0].shape
        deleted_count = vector_count // 3 if "churn" in name else 0
        header = [METRICS.index(name.split("-")[-1]), dimension, vector_count, deleted_count]
        content = (
            np.array(header, np.uint32).tobytes() + np.vstack(dataset).astype(np.float32).tobytes()
        )
        (Path(sys.argv[1]) / name).write_bytes(content)
