"""A vector file whose fsync fails, and which may have lost the writes before it."""

import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
import redis
from stored_keys import StoredKeys, pad_log

from harness import Cluster, require_program, wait_until


@pytest.mark.parametrize("vector_storage", ["memory", "disk"])
@pytest.mark.parametrize("lost_part", ["nothing", "header", "vectors"])
def test_write_a_usable_checkpoint_after_a_failed_fsync(
    cluster: Cluster, tmp_path: Path, vector_storage: str, lost_part: str
) -> None:
    library_path, failure_path = tmp_path / "failing_fsync.so", tmp_path / "failure"
    source_path = Path(__file__).with_name("failing_fsync.c")
    command = [require_program("cc"), "-shared", "-fPIC", "-o", str(library_path), str(source_path)]
    subprocess.run(command, check=True)
    primary = cluster.create_node(vector_storage=vector_storage, log_retention="64kb")
    primary.environment |= {"LD_PRELOAD": str(library_path), "FAILURE_PATH": str(failure_path)}
    if lost_part != "nothing":
        primary.environment["LOST_OFFSET"] = "0" if lost_part == "header" else "4096"
    keys = StoredKeys(cluster.wait_for_primary([primary.start()]))
    pad_log(primary, 64 << 10)
    [first_segment_path] = primary.data_directory.glob(f"log/*-{1:020}.segment")
    failure_path.touch()
    with pytest.raises(redis.ResponseError, match="No space left"):
        primary.execute("SAVE")
    failure_path.unlink()

    def is_saved() -> bool:
        with suppress(redis.ResponseError):
            return bool(primary.execute("SAVE"))
        return False

    wait_until(is_saved, "a checkpoint")
    # Without the first segment, the restart cannot replay the log in place of the checkpoint.
    wait_until(lambda: not first_segment_path.exists(), "a purged log")
    keys.check_node(primary.restart())
