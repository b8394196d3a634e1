"""Probes, metrics and the status page."""

import json
import random
import re
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

from harness import Cluster, Node, allocate_port, require_program, wait_until
from harness.http_client import fetch_path
from harness.products import build_search, load_products
from harness.router import start_router

SAMPLE_LINE = re.compile(r'(\w+(?:\{(?:\w+="(?:[^"\\]|\\.)*",?)+\})?) ([-+.\de]+)')


def test_report_ready_only_while_serving_within_lag_limit(cluster: Cluster) -> None:
    primary = cluster.create_node()
    replica = cluster.start_replica(primary, http_port=allocate_port(), ready_max_lag_ms=1000)
    assert fetch_path(replica, "/health") == (200, "ok\n")
    assert fetch_path(replica, "/ready")[0] == 503
    primary.start()
    wait_until(lambda: fetch_path(replica, "/ready")[0] == 200, "readiness")
    primary.pause()
    wait_until(lambda: "lag_ms" in fetch_path(replica, "/ready")[1], "the lag limit")
    primary.resume()
    wait_until(lambda: fetch_path(replica, "/ready")[0] == 200, "readiness after the pause")


def test_export_valid_prometheus_metrics(cluster: Cluster) -> None:
    primary = cluster.start_primary(http_port=allocate_port())
    load_products(primary)
    vector_field = "v VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"
    primary.execute("FT.CREATE", 'a"\\\nb', "PREFIX", 1, "x:", "SCHEMA", *vector_field.split())
    for _ in range(7):
        primary.execute(*build_search(0))
    samples = {}
    for line in fetch_path(primary, "/metrics")[1].splitlines():
        if not line.startswith(("# HELP ", "# TYPE ")):
            match = SAMPLE_LINE.fullmatch(line)
            assert match, line
            samples[match[1]] = float(match[2])
    assert samples['vecgraft_command_duration_seconds_bucket{kind="search",le="+Inf"}'] == 7
    assert samples['vecgraft_command_duration_seconds_count{kind="write"}'] == 22
    assert samples['vecgraft_vectors{index="products",field="v"}'] == 20
    assert samples[r'vecgraft_vectors{index="a\"\\\nb",field="v"}'] == 0
    assert samples["vecgraft_position"] == primary.get_position()
    assert samples["vecgraft_lag_seconds"] == samples["vecgraft_rebuilds_total"] == 0
    assert samples["vecgraft_memory_resident_bytes"] > 0


def test_show_live_cluster_in_browser(
    cluster: Cluster, password_file: Path, tmp_path: Path
) -> None:
    chromium = require_program("chromium", "chromium-browser", "google-chrome")
    http_port = allocate_port()
    primary, proxy = cluster.start_proxied_primary(password_file=password_file, http_port=http_port)
    load_products(primary, count=1200)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium)
        page = browser.new_page(http_credentials={"username": "", "password": "open sesame"})
        errors: list[str] = []
        page.on("pageerror", lambda error: errors.append(error.message))
        expect.set_options(timeout=60_000)
        page.goto(f"http://127.0.0.1:{http_port}/")
        expect(page.locator("#keys")).to_have_text("1,200")

        replica = cluster.start_replica(proxy, shards=9, password_file=password_file)
        cells = page.locator("tr", has_text=f"└─ {replica.address}").locator("td")
        expect(cells).to_contain_text([replica.address, "read replica", "serving", "9", "graph"])

        # Keys belong to the first stage, and random ones do not compress.
        for number in range(2000):
            primary.execute("HSET", random.Random(number).randbytes(4000), "f", 1)
        proxy.bytes_per_second = 100_000
        replica.kill()
        syncing = cluster.start_replica(proxy, shards=24, password_file=password_file)
        row = page.locator("tr", has_text=syncing.address)
        expect(row.locator("progress")).to_be_visible()
        expect(row).to_contain_text(re.compile(r"syncing.* of \d+\.\d MB"))
        page.screenshot(path=tmp_path / "status.png")

        markup = "<img src=x onerror=alert(1)>"
        status = page.request.get(f"http://127.0.0.1:{http_port}/nodes").json()[0]
        markup_status = status | {"address": markup, "detail": markup, "sync_progress": None}
        page.route("**/nodes", lambda route: route.fulfill(json=[markup_status]))
        expect(page.locator("td.sync")).to_have_text([markup])
        expect(page.locator("img")).to_have_count(0)
        page.unroute("**/nodes")

        syncing.kill()
        proxy.bytes_per_second = None
        router = start_router(cluster, proxy, password_file=password_file)
        expect(page.locator("#routers td")).to_contain_text([router.address, "ready"])

        replica_status = status | {"role": "ReadReplica", "is_ready": True, "state": "serving"}
        replicas = [
            replica_status | {"address": f"10.0.0.{n}:6379", "detail": "", "is_ready": n > 20}
            for n in range(1, 101)
        ]
        page.route("**/nodes", lambda route: route.fulfill(json=replicas))
        expect(page.locator("#replicas li")).to_have_count(100)
        expect(page.locator("#replica-summary")).to_have_text("20 lagging, 80 ready")
        expect(page.locator("#problems")).to_contain_text("20 nodes lag")
        expect(page.locator("#nodes tr")).to_have_count(5)
        page.locator("#full-tree").check()
        expect(page.locator("#nodes tr")).to_have_count(100)
        page.unroute("**/nodes")

        primary.kill()
        expect(page.locator("#connection")).to_contain_text("No answer")
        assert errors == []


def test_list_the_running_routers_on_nodes_and_routers(cluster: Cluster) -> None:
    primary = cluster.start_primary(http_port=allocate_port())
    routers = [start_router(cluster, primary, http_port=allocate_port()) for _ in range(2)]

    def wait_for_routers() -> None:
        expected = sorted((router.address, True, 1) for router in routers)
        for node in (primary, *routers):
            wait_until(lambda node=node: list_routers(node) == expected, f"routers {expected}")

    def list_routers(node: Node) -> list[tuple[str, bool, int]]:
        statuses = json.loads(fetch_path(node, "/routers")[1])
        return [(s["address"], s["is_ready"], s["serving_node_count"]) for s in statuses]

    wait_for_routers()
    routers.pop().kill()
    wait_for_routers()


def test_give_index_names_that_are_not_utf_8_their_own_series(cluster: Cluster) -> None:
    primary = cluster.start_primary(http_port=allocate_port())
    schema = "SCHEMA v VECTOR FLAT 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2"
    for name in (b"\xfe", b"\xff", "\ufffd", "\ufffdff"):
        primary.execute("FT.CREATE", name, *schema.split())
    lines = [line for line in fetch_path(primary, "/metrics")[1].splitlines() if "index=" in line]
    assert len(set(lines)) == len(lines) >= 4
