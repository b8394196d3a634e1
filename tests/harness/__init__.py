"""Runs real vecgraft processes for black-box tests."""

from harness.cluster import Cluster, wait_for_convergence
from harness.node import Node, get_binary_path, kill_nodes, kill_nodes_atomically
from harness.ports import allocate_port
from harness.proxy import Proxy
from harness.support import encode_vector, require_program, skip_test, wait_until

__all__ = [
    "Cluster",
    "Node",
    "Proxy",
    "allocate_port",
    "encode_vector",
    "get_binary_path",
    "kill_nodes",
    "kill_nodes_atomically",
    "require_program",
    "skip_test",
    "wait_for_convergence",
    "wait_until",
]
