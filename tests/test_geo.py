"""GEO fields against a model, on a primary, on a replica with other shards and through a router."""

import threading

import numpy as np
import pytest
from redis import ResponseError

from harness import encode_vector
from harness.router import start_router
from harness.search import execute_commands

EARTH_RADIUS_M = 6372797.560856
# A stored point counts as the center of its cell.
TOLERANCE_M = 0.5
SCHEMA = "location GEO n NUMERIC v VECTOR HNSW 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"
CENTERS = [(2.35, 48.85), (179.99, -16.5), (-0.001, 0.001), (30, 85)]


def compute_distances(points, center):
    (longitudes, latitudes), (longitude, latitude) = np.radians(points).T, np.radians(center)
    scale = np.cos(latitudes) * np.cos(latitude)
    haversine = np.sin((latitudes - latitude) / 2) ** 2
    haversine += scale * np.sin((longitudes - longitude) / 2) ** 2
    return 2 * EARTH_RADIUS_M * np.arcsin(np.sqrt(haversine))


def draw_points(random, count):
    offsets = random.normal(size=(count, 2)) * 10 ** random.uniform(-3, 1.5, size=(count, 1))
    longitudes, latitudes = (random.choice(CENTERS, count) + offsets).T
    return np.column_stack([(longitudes + 180) % 360 - 180, latitudes.clip(-85.05, 85.05)])


def build_write(key, point):
    """Documents with a key that is a multiple of 5 have no vector."""
    vector = ("v", encode_vector([key, 0])) * (key % 5 > 0)
    return ("HSET", key, "location", f"{point[0]},{point[1]}", "n", key, *vector)


def search_at_position(node, query, *options):
    command = ("FT.SEARCH", "i", query, "NOCONTENT", "LIMIT", 0, 10_000, *options)
    position, (total, *keys) = node.execute("WITHPOSITION", *command)
    assert total == len(keys)
    return position, [int(key) for key in keys]


def test_select_the_points_of_a_circle_while_they_move(cluster, primary):
    random, count = np.random.default_rng(1), 4000
    primary.execute("FT.CREATE", "i", "SCHEMA", *SCHEMA.split())
    first_points = draw_points(random, count)
    execute_commands(primary, (build_write(*entry) for entry in enumerate(first_points)))
    replica = cluster.start_replica(primary, shards=7).wait_until_serving(primary.get_position())
    nodes = [primary, replica, start_router(cluster, primary, replica)]
    moves, is_done = [], threading.Event()

    def move_points():
        client, own_random = primary.connect(), np.random.default_rng(2)
        while not is_done.is_set():
            key, [point] = int(own_random.integers(count)), draw_points(own_random, 1)
            position, _ = client.execute_command("WITHPOSITION", *build_write(key, point))
            moves.append((position, key, point))

    answers, writer = [], threading.Thread(target=move_points)
    writer.start()
    try:
        for center in CENTERS:
            for radius, unit, unit_m in [
                (900, "ft", 0.3048),
                (20, "mi", 1609.34),
                (2e3, "KM", 1e3),
            ]:
                circle = f"@location:[{center[0]} {center[1]} {radius} {unit}]"
                knn = (f"{circle}=>[KNN 5 @v $q]", "PARAMS", 2, "q", encode_vector([0, 0]))
                queries = {"inside": (circle,), "outside": (f"-{circle}",), "nearest": knn}
                for node in nodes:
                    for kind, query in queries.items():
                        answer = search_at_position(node, *query)
                        answers.append((kind, center, radius * unit_m, *answer))
    finally:
        is_done.set()
        writer.join()

    for kind, center, radius_m, position, keys in answers:
        points = first_points.copy()
        for _, key, point in (move for move in moves if move[0] <= position):
            points[key] = point
        distances = compute_distances(points, center)
        certain = set(np.flatnonzero(distances < radius_m - TOLERANCE_M).tolist())
        possible = set(np.flatnonzero(distances < radius_m + TOLERANCE_M).tolist())
        matches = set(range(count)) - set(keys) if kind == "outside" else set(keys)
        if kind == "nearest":
            assert len(keys) == 5
            certain = {key for key in certain if key % 5 and key <= keys[-1]}
        assert certain
        assert certain <= matches <= possible, (kind, center, radius_m)


def test_measure_distances_and_refuse_invalid_locations(primary):
    primary.execute("FT.CREATE", "i", "SCHEMA", "location", "GEO", "n", "NUMERIC")
    primary.execute("HSET", "1", "location", "13.361389,38.115556", "n", 1)
    primary.execute("HSET", "2", "location", "15.087269 37.502669", "n", 2)
    steps = ("APPLY", "geodistance(@location, 15, 37)", "AS", "d", "SORTBY", 1, "@d")
    _, *rows = primary.execute("FT.AGGREGATE", "i", "*", *steps)
    expected = compute_distances([(15.087269, 37.502669), (13.361389, 38.115556)], (15, 37))
    assert [float(row[3]) for row in rows] == expected.round(2).tolist()
    assert search_at_position(primary, "*", "GEOFILTER", "location", 15, 37, 100, "km")[1] == [2]
    assert search_at_position(primary, "*", "FILTER", "n", "(1", "+inf")[1] == [2]
    for command, expected_message in [
        (("HSET", "1", "location", "0,86"), "'location' .* '0,86': expected a longitude"),
        (("HSET", "1", "location", "nan,0"), "expected a longitude"),
        (("FT.SEARCH", "i", "@location:[181 0 1 km]"), "invalid center 181,0"),
        (("FT.SEARCH", "i", "@location:[0 0 0 km]"), "invalid radius 0"),
        (("FT.SEARCH", "i", "@location:[0 0 1 yards]"), "invalid unit 'yards'"),
        (("FT.SEARCH", "i", "@location:[0 1]"), "has type GEO"),
        (("FT.SEARCH", "i", "@n:[0 0 1 m]"), "has type NUMERIC"),
    ]:
        with pytest.raises(ResponseError, match=expected_message):
            primary.execute(*command)
