"""A node whose queue grows passes searches to other nodes, and keeps P3 and P4 for them."""

from contextlib import ExitStack
from functools import partial

import numpy as np
import pytest

from harness.background import repeat_in_background
from harness.catalog import load_catalog
from harness.faults import FAULTS, inject_fault, start_proxied_replica
from harness.raw_client import RawClient, encode_request
from harness.search import build_knn_command, parse_answer
from harness.support import encode_vector, wait_until

CONNECTION_COUNT = 12
PIPELINE_LENGTH = 20


class Burst:
    """Sends a pipeline of searches on each of several long-lived connections, and checks them."""

    def __init__(self, stack, node, catalog):
        self.node = node
        self.clients = [stack.enter_context(RawClient(node.port)) for _ in range(CONNECTION_COUNT)]
        self.observer = stack.enter_context(RawClient(node.port))
        queries = catalog.create_vectors(np.random.default_rng(1), PIPELINE_LENGTH)
        self.searches = [build_knn_command(3, q, knn_options="EF_RUNTIME 200") for q in queries]
        answers = [parse_answer(node.execute(*search)) for search in self.searches]
        self.expected = [(answer.keys, answer.get_distances()) for answer in answers]

    def get_node_position(self):
        return self.observer.execute("WITHPOSITION", "EXISTS", "k")[0]

    def run_searches(self):
        requests = b"".join(encode_request(*search) for search in self.searches)
        first_position = self.get_node_position()
        for client in self.clients:
            client.send_bytes(requests)
        for client in self.clients:
            answers = [parse_answer(client.read_reply()) for _ in self.searches]
            positions = [answer.position for answer in answers]
            positions = [first_position, *positions, self.get_node_position()]
            assert positions == sorted(positions)
            assert [(answer.keys, answer.get_distances()) for answer in answers] == self.expected

    def run_until_used(self, helper):
        """Returns once `helper` has executed further searches."""
        expected_count = helper.get_count("search_count") + 10 * PIPELINE_LENGTH

        def is_used():
            self.run_searches()
            return helper.get_count("search_count") >= expected_count

        wait_until(is_used, f"searches on {helper.address}")


def advance_position(node):
    return repeat_in_background(partial(node.connect().hincrby, "counter", "n", 1))


def test_forward_to_a_new_replica_only_under_load(cluster):
    primary = cluster.start_primary(threads=1)
    catalog = load_catalog(primary)
    with ExitStack() as stack, advance_position(primary):
        burst = Burst(stack, primary, catalog)
        burst.run_searches()
        replica = cluster.start_replica(primary, shards=3)
        burst.run_until_used(replica)
        forwarded_count = primary.get_count("forwarded_count")
        assert forwarded_count > 0
        for search in burst.searches * 10:
            primary.execute(*search)
        assert primary.get_count("forwarded_count") == forwarded_count
        assert replica.get_count("forwarded_count") == 0


@pytest.mark.parametrize("fault", FAULTS)
def test_fail_no_search_when_the_node_that_it_went_to_fails(cluster, primary, fault):
    catalog = load_catalog(primary)
    replica = cluster.start_replica(primary, threads=1).wait_for_all_vectors()
    helper, proxy = start_proxied_replica(cluster, primary)
    with ExitStack() as stack, advance_position(primary):
        burst = Burst(stack, replica, catalog)
        burst.run_until_used(helper)
        with repeat_in_background(burst.run_searches):
            end_fault = inject_fault(fault, helper, proxy)
            expected_count = replica.get_count("search_count") + 50 * PIPELINE_LENGTH
            wait_until(lambda: replica.get_count("search_count") > expected_count, "more searches")
        end_fault()
        burst.run_until_used(helper)


def test_show_no_position_that_a_lagging_node_has_not_applied(cluster):
    """The replica reaches the primary late, and the primary's other replica at once."""
    primary, proxy = cluster.start_proxied_primary()
    catalog = load_catalog(primary)
    helper = cluster.start_replica(proxy).wait_for_all_vectors()
    proxy.round_trip_s = 0.04
    replica = cluster.start_replica(proxy, threads=1).wait_for_all_vectors()
    with ExitStack() as stack, advance_position(primary):
        burst = Burst(stack, replica, catalog)
        for _ in range(3):
            burst.run_until_used(helper)


def test_show_no_older_position_of_a_lagging_helper(cluster):
    """The replica gets the stream late, and the primary's searches at once."""
    primary, proxy = cluster.start_proxied_primary(threads=1)
    catalog = load_catalog(primary)
    proxy.round_trip_s = 0.016
    helper = cluster.start_replica(proxy).wait_for_all_vectors()
    with ExitStack() as stack, advance_position(primary):
        burst = Burst(stack, primary, catalog)
        for _ in range(3):
            burst.run_until_used(helper)


def test_forward_aggregations_unless_they_open_a_cursor(cluster):
    primary = cluster.start_primary(threads=1)
    catalog = load_catalog(primary)
    helper = cluster.start_replica(primary).wait_for_all_vectors()
    query = encode_vector(catalog.create_vectors(np.random.default_rng(2), 1)[0])
    aggregation = ["FT.AGGREGATE", "i", "*=>[KNN 500 @v $q AS s]", "PARAMS", 2, "q", query]
    aggregation += ["LOAD", 1, "@__key", "LIMIT", 0, 2]
    expected = primary.execute(*aggregation)
    with ExitStack() as stack:
        clients = [stack.enter_context(RawClient(primary.port)) for _ in range(CONNECTION_COUNT)]

        def run_aggregations():
            for client in clients:
                client.send_bytes(encode_request(*aggregation) * PIPELINE_LENGTH)
                client.send_bytes(encode_request(*aggregation, "WITHCURSOR", "COUNT", 1))
            for client in clients:
                assert all(client.read_reply() == expected for _ in range(PIPELINE_LENGTH))
                rows, cursor_id = client.read_reply()
                later_rows, _ = client.execute("FT.CURSOR", "READ", "i", cursor_id)
                assert rows[1:] + later_rows[1:] == expected[1:]
            return helper.get_count("search_count") > 10 * PIPELINE_LENGTH

        wait_until(run_aggregations, "aggregations on the replica")
