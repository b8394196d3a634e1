"""What a node tells its operator at a start."""

import re
from pathlib import Path

from harness import Cluster, Node, wait_until


def test_report_the_version_of_the_changelog(primary: Node) -> None:
    changelog = (Path(__file__).parents[2] / "CHANGELOG.md").read_text()
    versions = re.findall(r"^## (\d+\.\d+\.\d+)", changelog, re.M)
    assert primary.get_info("server")["vecgraft_version"] == versions[0]


def test_explain_new_voters_in_the_flags_of_a_lone_primary(cluster: Cluster, primary: Node) -> None:
    voters = [primary, cluster.create_node(), cluster.create_node()]
    assert primary.terminate() == 0
    primary.start(voters=",".join(voter.address for voter in voters))
    address = voters[1].address

    def has_explanation() -> bool:
        detail = primary.get_info().get("detail", "")
        return "--voters" in detail or address in detail

    wait_until(has_explanation, "an explanation in the detail")
