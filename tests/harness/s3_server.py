"""A MinIO server on loopback, with one bucket and static credentials."""

import os
import subprocess
import urllib.request
from pathlib import Path

from harness.ports import allocate_port
from harness.support import require_program, wait_until

ACCESS_KEY_ID = "test-key-id"
SECRET_ACCESS_KEY = "test-secret/access+key"
BUCKET = "backups"


class S3Server:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True)
        self.directory = directory
        self.port = allocate_port()
        self.endpoint = f"http://127.0.0.1:{self.port}"
        self.credentials_path = directory / "credentials"
        self.credentials_path.write_text(
            f"[default]\naws_access_key_id = {ACCESS_KEY_ID}\n"
            f"aws_secret_access_key = {SECRET_ACCESS_KEY}\n"
        )
        self.start()
        # A request that arrives before the storage is ready gets 503, which curl retries.
        command = [require_program("curl"), "--fail", "--silent", "--show-error", "--retry", "5"]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--config", "-", "--request", "PUT"]
        subprocess.run(
            [*command, f"{self.endpoint}/{BUCKET}"],
            input=f'user = "{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}"',
            text=True,
            check=True,
        )

    def start(self) -> None:
        environment = {
            "HOME": str(self.directory),
            "PATH": os.environ["PATH"],
            "MINIO_ROOT_USER": ACCESS_KEY_ID,
            "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
            # The server must contact no other host, and listen on no other port.
            "MINIO_UPDATE": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_BROWSER": "off",
            # Allocates no buffers in advance.
            "MINIO_CI_CD": "on",
        }
        command = [require_program("minio"), "server", "--quiet", str(self.directory / "data")]
        with (self.directory / "server.log").open("ab") as log:
            self.process = subprocess.Popen(
                [*command, "--address", f"127.0.0.1:{self.port}"],
                env=environment,
                stdout=log,
                stderr=log,
            )
        health_url = f"{self.endpoint}/minio/health/cluster"
        wait_until(lambda: urllib.request.urlopen(health_url).status == 200, "a healthy MinIO")

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def get_flags(self, prefix: str) -> dict[str, object]:
        """Returns the flags for the repository under `prefix` in the bucket."""
        return {
            "backup_url": f"s3://{BUCKET}/{prefix}",
            "backup_endpoint": self.endpoint,
            "backup_credentials_file": self.credentials_path,
        }
