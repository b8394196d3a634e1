"""Validates deploy/kubernetes.yaml, and runs its containers as local processes."""

import functools
import os
import re
import shutil
import ssl
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import kubernetes_validate
import pytest
import redis
import yaml

from harness import allocate_port, get_binary_path, wait_until
from harness.s3_server import BUCKET, S3Server, create_certificate

ROOT = Path(__file__).parents[2]
KUBERNETES_VERSION = "1.34"
OBJECTS = list(yaml.safe_load_all((ROOT / "deploy/kubernetes.yaml").read_text()))
POD_ADDRESS_PATTERN = r"(vecgraft-(\w+)-\d+)\.vecgraft-\2\.shop\.svc:6379"


def find_object(name: str, *kinds: str) -> dict:
    (found,) = [o for o in OBJECTS if o["kind"] in kinds and o["metadata"]["name"] == name]
    return found


def get_pod_template(role: str) -> dict:
    spec = find_object(f"vecgraft-{role}", "StatefulSet", "Deployment", "CronJob")["spec"]
    return (spec["jobTemplate"]["spec"] if role == "backup" else spec)["template"]


def list_containers(role: str) -> list[dict]:
    pod = get_pod_template(role)["spec"]
    return pod.get("initContainers", []) + pod["containers"]


def build_environment(container: dict, pod_name: str) -> dict[str, str]:
    """Returns the variables as the kubelet defines them, over those of the image."""
    environment = dict(re.findall(r"(VECGRAFT_\w+)=([^\s]+)", read_image_variables()))
    for source in container["envFrom"]:
        environment |= find_object(source["configMapRef"]["name"], "ConfigMap")["data"]
    fields = {"metadata.name": pod_name, "metadata.namespace": "shop"}
    for variable in container.get("env", []):
        value = variable.get("value") or fields[variable["valueFrom"]["fieldRef"]["fieldPath"]]
        environment[variable["name"]] = re.sub(r"\$\((\w+)\)", lambda m: environment[m[1]], value)
    return environment


def read_image_variables() -> str:
    lines = (ROOT / "Dockerfile").read_text().splitlines()
    return " ".join(line for line in lines if line.startswith("ENV "))


def test_match_the_schema() -> None:
    for manifest in OBJECTS:
        kubernetes_validate.validate(manifest, KUBERNETES_VERSION, strict=True)
    misspelled = find_object("vecgraft-voter", "PodDisruptionBudget") | {"spec": {"maxUnavail": 1}}
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(misspelled, KUBERNETES_VERSION, strict=True)


@pytest.mark.parametrize("role", ["voter", "replica", "router"])
def test_select_the_pods_of_each_role(role: str) -> None:
    name, template = f"vecgraft-{role}", get_pod_template(role)
    (spread,) = template["spec"]["topologySpreadConstraints"]
    selectors = [
        find_object(name, "Service")["spec"]["selector"],
        find_object(name, "PodDisruptionBudget")["spec"]["selector"]["matchLabels"],
        find_object(name, "StatefulSet", "Deployment")["spec"]["selector"]["matchLabels"],
        spread["labelSelector"]["matchLabels"],
    ]
    assert selectors == [template["metadata"]["labels"]] * 4


def test_set_only_variables_that_the_binary_reads() -> None:
    help_text = "".join(
        subprocess.check_output([get_binary_path(), subcommand, "--help"], text=True)
        for subcommand in ("server", "router", "init")
    )
    for role in ("voter", "replica", "router", "backup"):
        for container in list_containers(role):
            names = build_environment(container, "pod").keys() - {"POD_NAME", "NAMESPACE"}
            assert [name for name in names if f"[env: {name}=" not in help_text] == []


def test_replace_voters_by_eviction_and_repeat_the_whole_backup_job() -> None:
    voters = find_object("vecgraft-voter", "StatefulSet")["spec"]
    assert voters["updateStrategy"] == {"type": "OnDelete"}
    assert get_pod_template("backup")["spec"]["restartPolicy"] == "Never"


def test_create_no_further_backup_after_a_failed_prune() -> None:
    job = find_object("vecgraft-backup", "CronJob")["spec"]["jobTemplate"]["spec"]
    (pruning,) = [own for own in list_containers("backup") if "prune" in own["args"]]
    exit_codes = {"containerName": pruning["name"], "operator": "NotIn", "values": [0]}
    assert job["podFailurePolicy"]["rules"] == [{"action": "FailJob", "onExitCodes": exit_codes}]


class LocalPods:
    """Replaces only the manifests' addresses, mount paths and repository."""

    def __init__(self, directory: Path, s3_server: S3Server) -> None:
        self.directory, self.s3_server = directory, s3_server
        self.get_port = functools.cache(lambda pod_name, container_port: allocate_port())

    def build_command(self, container: dict, pod_name: str, *arguments: str) -> dict:
        environment = build_environment(container, pod_name)
        mounts = {m["mountPath"]: self.directory / m["name"] for m in container["volumeMounts"]}
        mounts["/data"] = self.directory / pod_name
        for name, value in environment.items():
            if mount := re.match(r"/\w+", value):
                value = str(mounts[mount[0]]) + value[mount.end() :]
            environment[name] = re.sub(
                POD_ADDRESS_PATTERN, lambda m: f"127.0.0.1:{self.get_port(m[1], 6379)}", value
            )
            assert ".svc" not in environment[name]
        if "VECGRAFT_BACKUP_URL" in environment:
            environment["VECGRAFT_BACKUP_URL"] = f"s3://{BUCKET}/products"
            environment["VECGRAFT_BACKUP_ENDPOINT"] = self.s3_server.endpoint
        environment |= {
            "VECGRAFT_BIND": "127.0.0.1",
            "VECGRAFT_PORT": str(self.get_port(pod_name, 6379)),
            "VECGRAFT_HTTP_PORT": str(
                self.get_port(pod_name, int(environment["VECGRAFT_HTTP_PORT"]))
            ),
            "VECGRAFT_THREADS": "2",
        }
        command = [get_binary_path(), *(arguments or container["args"])]
        return {"args": command, "env": os.environ | environment}

    def fetch_page(self, container: dict, pod_name: str, request: dict, **headers: str) -> str:
        (port,) = [p["containerPort"] for p in container["ports"] if p["name"] == request["port"]]
        url = f"{request['scheme']}://127.0.0.1:{self.get_port(pod_name, port)}{request['path']}"
        context = ssl.create_default_context(cafile=self.directory / "tls/ca.crt")
        page = urllib.request.urlopen(urllib.request.Request(url, headers=headers), context=context)
        return page.read().decode()

    def wait_for_probe(self, container: dict, pod_name: str, probe: str) -> None:
        request = container[probe]["httpGet"]
        wait_until(lambda: [self.fetch_page(container, pod_name, request)], f"{pod_name} {probe}")


@pytest.fixture
def pods(tmp_path: Path) -> Iterator[LocalPods]:
    secret, tls = tmp_path / "secret", tmp_path / "tls"
    secret.mkdir()
    (secret / "password").write_text("node-secret")
    (secret / "users").write_text("shop read-write shop-secret\n")
    create_certificate(tls / "tls.crt", tls / "tls.key")
    shutil.copy(tls / "tls.crt", tls / "ca.crt")
    s3_server = S3Server(tmp_path / "s3")
    shutil.copy(s3_server.credentials_path, secret / "backup-credentials")
    yield LocalPods(tmp_path, s3_server)
    s3_server.kill()


def test_run_the_containers_and_their_probes(pods: LocalPods) -> None:
    containers = {
        f"vecgraft-{role}-{index}": list_containers(role)[0]
        for role, count in [("voter", 3), ("replica", 1), ("router", 1)]
        for index in range(count)
    }
    with ExitStack() as stack:
        for name, container in containers.items():
            process = stack.enter_context(subprocess.Popen(**pods.build_command(container, name)))
            stack.callback(process.kill)
        for name, container in containers.items():
            pods.wait_for_probe(container, name, "livenessProbe")
        voter_name, replica_name = "vecgraft-voter-0", "vecgraft-replica-0"
        subprocess.run(**pods.build_command(containers[voter_name], voter_name, "init"), check=True)
        for name, container in containers.items():
            pods.wait_for_probe(container, name, "readinessProbe")

        client = redis.Redis(
            "127.0.0.1",
            pods.get_port("vecgraft-router-0", 6379),
            username="shop",
            password="shop-secret",
            ssl=True,
            ssl_ca_certs=str(pods.directory / "tls/ca.crt"),
        )
        assert client.hset("p:1", "title", "red shoe") == 1

        (metric,) = find_object("vecgraft-replica", "HorizontalPodAutoscaler")["spec"]["metrics"]
        request = {"scheme": "https", "port": "https", "path": "/metrics"}
        metrics = pods.fetch_page(
            containers[replica_name], replica_name, request, Authorization="Bearer shop-secret"
        )
        assert f"\n{metric['pods']['metric']['name']} " in metrics

        outputs = [
            subprocess.check_output(**pods.build_command(container, "backup"), text=True)
            for container in list_containers("backup")
        ]
        assert [output.split()[0] for output in outputs] == ["created", "verified", "freed"]
