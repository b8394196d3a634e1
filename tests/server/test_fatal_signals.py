"""A signal that ends a node leaves a line in its log."""

import os
import signal
from pathlib import Path

import pytest

from harness import Cluster
from harness.support import require_program


@pytest.mark.parametrize("number", [signal.SIGSEGV, signal.SIGBUS, signal.SIGABRT, signal.SIGHUP])
def test_name_the_signal_and_its_sender(cluster: Cluster, number: signal.Signals) -> None:
    node = cluster.create_node()
    node.command_prefix = [require_program("prlimit"), "--core=0", "env", "--default-signal"]
    node.start().send_signal(number)
    assert node.wait_for_exit() == -number
    assert f"fatal: {number.name} from process {os.getpid()}\n" in node.read_log()


def test_exit_as_the_first_process_of_a_container(cluster: Cluster) -> None:
    node = cluster.create_node()
    node.command_prefix = [require_program("unshare"), "-Urpf", "--kill-child"]
    node.command_prefix += ["env", "--default-signal"]
    parent_id = node.start().process.pid
    os.kill(int(Path(f"/proc/{parent_id}/task/{parent_id}/children").read_text()), signal.SIGHUP)
    assert node.wait_for_exit(20) == 128 + signal.SIGHUP
    assert "fatal: SIGHUP" in node.read_log()


def test_keep_ignoring_a_signal_that_the_parent_ignores(cluster: Cluster) -> None:
    node = cluster.create_node()
    node.command_prefix = ["env", "--ignore-signal=HUP"]
    node.start().send_signal(signal.SIGHUP)
    assert node.terminate() == 0
