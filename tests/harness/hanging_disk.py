"""A disk whose reads of vectors never end."""

import subprocess
from pathlib import Path

from harness.node import Node
from harness.support import require_program


class HangingDisk:
    """Preloads `hanging_disk.c` into `node`, which has not been started yet."""

    def __init__(self, node: Node) -> None:
        library_path = node.data_directory.with_name("hanging_disk.so")
        self._hang_path = library_path.with_name("hang")
        self._hung_read_path = library_path.with_name("hung-read")
        source_path = Path(__file__).with_suffix(".c")
        subprocess.run(
            [require_program("cc"), "-shared", "-fPIC", "-o", library_path, source_path], check=True
        )
        node.environment |= {
            "LD_PRELOAD": str(library_path),
            "HANG_PATH": str(self._hang_path),
            "HUNG_READ_PATH": str(self._hung_read_path),
        }

    def start_hanging(self) -> None:
        self._hang_path.touch()

    def has_hung_read(self) -> bool:
        return self._hung_read_path.exists()
