"""TLS certificates for nodes on 127.0.0.1."""

import subprocess
from pathlib import Path

from harness.support import require_program


def create_certificate(directory: Path) -> dict[str, Path]:
    """Returns the server flags for a new self-signed certificate."""
    directory.mkdir()
    command = (
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout node.key "
        "-out node.crt -subj /CN=vecgraft -addext subjectAltName=IP:127.0.0.1 "
        "-addext basicConstraints=critical,CA:FALSE"
    )
    openssl = require_program("openssl")
    subprocess.run([openssl, *command.split()], cwd=directory, check=True, capture_output=True)
    return {"tls_cert_file": directory / "node.crt", "tls_key_file": directory / "node.key"}
