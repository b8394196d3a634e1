"""A MinIO server on loopback, with one bucket and static credentials."""

import os
import ssl
import subprocess
import urllib.request
from pathlib import Path

from harness.ports import allocate_port
from harness.support import require_program, wait_until

ACCESS_KEY_ID = "test-key-id"
SECRET_ACCESS_KEY = "test-secret/access+key"
BUCKET = "backups"


def create_certificate(certificate_path: Path, key_path: Path) -> None:
    """Writes a self-signed certificate for 127.0.0.1."""
    certificate_path.parent.mkdir(parents=True, exist_ok=True)
    request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=vecgraft"
    request += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    paths = ["-out", str(certificate_path), "-keyout", str(key_path)]
    subprocess.run([require_program("openssl"), *request.split(), *paths], check=True)


class S3Server:
    def __init__(self, directory: Path, uses_tls: bool = False) -> None:
        directory.mkdir(parents=True)
        self.directory = directory
        self.port = allocate_port()
        self.endpoint = f"{'https' if uses_tls else 'http'}://127.0.0.1:{self.port}"
        # MinIO uses TLS if it finds a certificate under its home directory.
        self.certificate_path = directory / ".minio/certs/public.crt" if uses_tls else None
        if self.certificate_path:
            create_certificate(self.certificate_path, directory / ".minio/certs/private.key")
        self.credentials_path = directory / "credentials"
        self.credentials_path.write_text(
            f"[default]\naws_access_key_id = {ACCESS_KEY_ID}\n"
            f"aws_secret_access_key = {SECRET_ACCESS_KEY}\n"
        )
        self.start()
        # A request that arrives before the storage is ready gets 503, which curl retries.
        command = [require_program("curl"), "--fail", "--silent", "--show-error", "--retry", "5"]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--config", "-", "--request", "PUT"]
        command += ["--cacert", str(self.certificate_path)] if uses_tls else []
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
        context = ssl.create_default_context(cafile=self.certificate_path)
        wait_until(lambda: urllib.request.urlopen(health_url, context=context), "a healthy MinIO")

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
