"""A resource limit refuses a transaction whole or defers it, and every record reaches replicas."""

from harness import wait_for_convergence
from harness.raw_client import ErrorReply, RawClient, encode_request
from harness.search import execute_commands

MIB = 1 << 20


def execute_transactions(node, transactions):
    """Pipelines `transactions`, and returns the reply to each EXEC."""
    with RawClient(node.port) as client:
        client.send_bytes(
            b"".join(
                encode_request(*command)
                for commands in transactions
                for command in [("MULTI",), *commands, ("EXEC",)]
            )
        )
        return [
            [client.read_reply() for _ in range(len(commands) + 2)][-1] for commands in transactions
        ]


def is_refused_whole(exec_reply):
    return all(isinstance(reply, ErrorReply) for reply in exec_reply)


def test_commit_pipelined_transactions_that_exceed_one_record_whole_and_in_order(cluster):
    primary = cluster.start_primary()
    # An indexed field stays in its document, which every write of the key replaces.
    primary.execute("FT.CREATE", "i", "SCHEMA", "body", "NUMERIC")
    execute_commands(primary, (("HSET", number, "body", b"0" * MIB) for number in range(280)))
    transactions = [
        [("HINCRBY", "sequence", "n", 1), ("HINCRBY", number, "n", 1)] for number in range(280)
    ]
    assert execute_transactions(primary, transactions) == [[count + 1, 1] for count in range(280)]

    [reply] = execute_transactions(primary, [[("HINCRBY", key, "n", 1) for key in range(280)]])
    assert is_refused_whole(reply)
    assert {primary.execute("HGET", number, "n") for number in range(280)} == {b"1"}


def test_refuse_transaction_whose_vector_copies_exceed_record_limit(cluster):
    primary = cluster.start_primary()
    replica = cluster.start_replica(primary).wait_until_serving()
    schema = "SCHEMA v VECTOR FLAT 6 TYPE FLOAT32 DIM 4096 DISTANCE_METRIC L2"
    for number in range(100):
        primary.execute("FT.CREATE", number, *schema.split())
    writes = [("HSET", number, "v", bytes(4 * 4096)) for number in range(200)]
    replies = execute_transactions(primary, [writes[:1], writes[1:], writes[1:3]])
    assert is_refused_whole(replies[1])
    assert (replies[0], replies[2]) == ([1], [1, 1])
    wait_for_convergence([primary, replica])
    assert replica.execute("DBSIZE") == 3


def test_commit_and_stream_large_record_over_slow_links(cluster):
    """The record takes 7 s on each link, longer than any timeout of Raft or of the stream."""
    voters = [cluster.create_node() for _ in range(2)]
    proxies = [cluster.create_proxy(voter) for voter in voters]
    for voter, proxy in zip(voters, proxies, strict=True):
        voter.start(advertise=proxy.address, voters=",".join(proxy.address for proxy in proxies))
    primary = cluster.initialize_voters(voters)[0]
    replica = cluster.start_replica(*proxies).wait_until_serving()
    leadership_count = primary.get_info()["leadership_count"]
    for proxy in proxies:
        proxy.bytes_per_second = 150_000
    assert primary.execute("HSET", "large", "body", bytes(MIB)) == 1
    wait_for_convergence([*voters, replica])
    assert primary.get_info()["leadership_count"] == leadership_count
