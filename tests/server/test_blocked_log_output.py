"""A node whose standard error is a pipe that nobody reads."""

import fcntl
import os
from contextlib import suppress

from harness import Cluster, wait_until


def test_serve_and_stop_while_standard_error_is_full(cluster: Cluster) -> None:
    primary = cluster.create_node()
    pipe_path = cluster.directory / "pipe"
    os.mkfifo(pipe_path)
    primary.command_prefix = ["sh", "-c", 'exec "$@" 2>"$0"', str(pipe_path)]
    with os.fdopen(os.open(pipe_path, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:

        def fill_pipe() -> None:
            with suppress(BlockingIOError):
                while True:
                    os.write(pipe.fileno(), b"\n")

        fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 4096)
        fill_pipe()
        cluster.wait_for_primary([primary.start()]).execute("HSET", "key", "field", "value")
        primary.execute("SAVE")

        output = bytearray()

        def has_checkpoint_line() -> bool:
            output.extend(pipe.read(1 << 20) or b"")
            return b"checkpoint written" in output

        wait_until(has_checkpoint_line, "the delayed lines")
        assert b"accepting writes" in output
        fill_pipe()
        second_node = cluster.create_node(data_dir=primary.data_directory)
        second_node.command_prefix = primary.command_prefix
        assert second_node.spawn().wait_for_exit() == 1
        assert primary.terminate() == 0
