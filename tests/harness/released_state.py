"""The consensus state that releases before 0.3.0 wrote."""

from collections.abc import Sequence

from harness.checksum import compute_crc32c
from harness.node import Node


def write_released_state(node: Node, voters: Sequence[Node]) -> None:
    """Writes the `consensus.state` of version 1 for a voter."""
    own, *others = (bytes([len(n.address)]) + n.address.encode() for n in (node, *voters))
    content = b"\x01" + own + bytes([len(others)]) + b"".join(others) + b"\x01" + bytes(6)
    checksum = compute_crc32c(content).to_bytes(4, "little")
    (node.data_directory / "consensus.state").write_bytes(content + checksum)
