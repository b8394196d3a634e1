"""The part of S3 that a repository uses, on loopback. Objects are files, and requests can fail."""

import os
import re
import socket
import struct
import threading
from collections.abc import Callable
from datetime import UTC, datetime
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit

from backup_repository import Repository


class S3Request(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "FaultyS3"

    def log_message(self, *arguments: object) -> None:
        pass

    def handle_request(self) -> None:
        url = urlsplit(self.path)
        self.key = unquote(url.path).removeprefix("/bucket").lstrip("/")
        self.prefix = parse_qs(url.query).get("prefix", [""])[0]
        byte_count = int(self.headers.get("Content-Length", 0))
        self.body = self.rfile.read(byte_count)
        if len(self.body) == byte_count and not self.server.intercept_request(self):
            self.send_body(*self.execute_request())

    do_GET = do_PUT = do_POST = handle_request

    def execute_request(self) -> tuple[int, bytes]:
        directory = self.server.repository.directory
        path = directory / self.key
        with self.server.lock:
            if self.command == "POST":
                keys = re.findall("<Key>(.*?)</Key>", self.body.decode())
                for key in keys:
                    (directory / key).unlink(missing_ok=True)
                results = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
                return 200, f"<DeleteResult>{results}</DeleteResult>".encode()
            if self.command == "PUT":
                if self.headers.get("If-None-Match") and path.exists():
                    return 412, b""
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(self.body)
                return 200, b""
            if self.prefix:
                return 200, self.format_listing(directory)
            return (200, path.read_bytes()) if path.exists() else (404, b"")

    def format_listing(self, directory: Path) -> bytes:
        """Each prefix has a directory marker, which is newer than its objects."""
        objects = [(self.prefix, 0, datetime.now(UTC))]
        for parent, _, names in os.walk(directory / self.prefix):
            for path in (Path(parent, name) for name in names):
                time = datetime.fromtimestamp(path.stat().st_mtime, UTC)
                objects.append((str(path.relative_to(directory)), path.stat().st_size, time))
        entries = "".join(
            f"<Contents><Key>{key}</Key><Size>{size}</Size>"
            f"<LastModified>{time.isoformat()}</LastModified></Contents>"
            for key, size, time in objects
        )
        return f"<ListBucketResult>{entries}</ListBucketResult>".encode()

    def send_body(self, status: int, body: bytes, missing_bytes: int = 0) -> bool:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body) + missing_bytes))
        self.send_header("ETag", '"0"')
        self.send_header("Last-Modified", formatdate(usegmt=True))
        self.end_headers()
        self.wfile.write(body)
        self.close_connection |= missing_bytes > 0
        return True

    def send_error_code(self, status: int, code: str) -> bool:
        return self.send_body(status, f"<Error><Code>{code}</Code></Error>".encode())

    def truncate_response(self) -> bool:
        status, body = self.execute_request()
        return self.send_body(status, body[: len(body) // 2], len(body) - len(body) // 2)

    def reset_after_execution(self) -> bool:
        self.execute_request()
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.close_connection = True
        self.rfile.close()
        self.connection.close()
        return True


class FaultyS3(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, directory: Path) -> None:
        super().__init__(("127.0.0.1", 0), S3Request)
        (directory / "bucket").mkdir(parents=True)
        self.lock = threading.Lock()
        # Returns True if it has handled the request.
        self.intercept_request: Callable[[S3Request], bool] = lambda request: False
        self.credentials_path = directory / "credentials"
        self.write_credentials("first")
        flags = {
            "backup_url": "s3://bucket",
            "backup_endpoint": f"http://127.0.0.1:{self.server_port}",
            "backup_credentials_file": self.credentials_path,
        }
        self.repository = Repository(flags, directory / "bucket")
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *exception: object) -> None:
        self.shutdown()
        self.server_close()

    def handle_error(self, *arguments: object) -> None:
        """A killed client breaks its connection."""

    def write_credentials(self, key_id: str) -> None:
        self.credentials_path.write_text(f"aws_access_key_id={key_id}\naws_secret_access_key=s\n")
