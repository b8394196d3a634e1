"""Files of a later release stop the node with both versions in the message, and stay intact."""

import re
import struct

import pytest

from harness.checksum import compute_crc32c

LATER_VERSION = 99
FIRST_FRAME_OFFSET = 4096
FRAME_PREFIX = struct.Struct("<IIIQ")


def replace_record_version(data_directory, version):
    """Changes the record that writes the key `marker`, and returns its former version."""
    [path] = (data_directory / "log").glob("*.segment")
    content = bytearray(path.read_bytes())
    [salt] = struct.unpack_from("<I", content, 12)
    marker_offset, frame_end = content.index(b"marker"), FIRST_FRAME_OFFSET
    while frame_end < marker_offset:
        frame_start = frame_end
        _, header_bytes, record_bytes, _ = FRAME_PREFIX.unpack_from(content, frame_start)
        record_start = frame_start + FRAME_PREFIX.size + header_bytes
        frame_end = record_start + record_bytes
    former_version, content[record_start] = content[record_start], version
    checksum = compute_crc32c(content[frame_start + 4 : frame_end]) ^ salt
    struct.pack_into("<I", content, frame_start, checksum)
    path.write_bytes(content)
    return former_version


def replace_snapshot_version(data_directory, version):
    """Changes the snapshot manifest in the checkpoint's, and returns its former version."""
    path = data_directory / "checkpoint" / "manifest"
    content = bytearray(path.read_bytes()[:-4])
    # It follows the magic number, the file's version, and the varints of an id and a length.
    offset = re.match(rb".{12}([\x80-\xff]*[\x00-\x7f]){2}", content, re.DOTALL).end()
    former_version, content[offset] = content[offset], version
    path.write_bytes(content + struct.pack("<I", compute_crc32c(content)))
    return former_version


@pytest.mark.parametrize("is_replica", [False, True])
@pytest.mark.parametrize("replace_version", [replace_record_version, replace_snapshot_version])
def test_stop_at_a_later_format_and_keep_the_data(cluster, primary, replace_version, is_replica):
    position, _ = primary.execute("WITHPOSITION", "HSET", "saved", "f", 1)
    node = cluster.start_replica(primary) if is_replica else primary
    node.wait_until_serving(position).execute("SAVE")
    position, _ = primary.execute("WITHPOSITION", "HSET", "marker", "f", 2)
    assert node.wait_until_serving(position).terminate() == 0

    version = replace_version(node.data_directory, LATER_VERSION)
    assert node.spawn().wait_for_exit() == 1
    assert re.search(rf"version (is )?{LATER_VERSION}: .* {version}\b", node.read_log())

    assert replace_version(node.data_directory, version) == LATER_VERSION
    node.start().wait_until_serving(position)
    assert node.get_info()["last_sync_mode"] == "resume"
    assert node.execute("EXISTS", "saved", "marker") == 2
