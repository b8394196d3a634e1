"""A recorded workload that deletes or expires most keys at once, and then reuses their slots."""

import time

import numpy as np
from stored_keys import StoredKeys

from harness import Node, encode_vector
from harness.search import get_vector_info

# Never removed, so that searches always have results.
PERMANENT_KEY_COUNT = 100
PIPELINE_LENGTH = 250
INTRINSIC_DIMENSION = 8
EXPIRY_DELAY_MS = 150
REPAIR_TIMEOUT_S = 60


class MassChanges(StoredKeys):
    """With 768 dimensions, 684 free slots start a pass that clears them."""

    dimension = 768

    def __init__(self, primary: Node, seed: int = 1) -> None:
        super().__init__(primary, key_count=2000)
        self._rng = np.random.default_rng(seed)
        self._expiring_keys: list[str] = []

    def write_batches(self, primary: Node, batch_count: int = 1) -> None:
        """One batch removes most keys and writes most of them again."""
        for _ in range(batch_count):
            keys = self.choose_keys()
            if self._rng.random() < 0.5:
                self.delete_keys(primary, keys)
            else:
                self.expire_keys(primary, keys)
            # The new vectors arrive before, while or after the slots are cleared.
            if self._rng.random() < 0.7:
                self.wait_for_free_slots(primary)
            time.sleep(self._rng.uniform(0, 0.4))
            self.write_keys(primary, [key for key in keys if self._rng.random() < 0.9])

    def choose_keys(self) -> list[str]:
        return [key for key in self.keys[PERMANENT_KEY_COUNT:] if self._rng.random() < 0.98]

    def write_keys(self, primary: Node, keys: list[str]) -> None:
        for start in range(0, len(keys), PIPELINE_LENGTH):
            changes = [(key, self._generate_vector()) for key in keys[start:][:PIPELINE_LENGTH]]
            self._send_writes(primary, list(changes))

    def delete_keys(self, primary: Node, keys: list[str]) -> None:
        self._send_writes(primary, [(key, None) for key in keys])

    def expire_keys(self, primary: Node, keys: list[str]) -> None:
        """Records the keys as deleted at the first position at which a read finds none of them."""
        self._expiring_keys = keys
        self.writes += [(None, key, None) for key in keys]
        deadline_ms = int(time.time() * 1000) + EXPIRY_DELAY_MS
        with primary.connect() as client:
            pipeline = client.pipeline(transaction=False)
            for key in keys:
                pipeline.pexpireat(key, deadline_ms)
            pipeline.execute()
            while (reply := client.execute_command("WITHPOSITION", "EXISTS", *keys))[1]:
                time.sleep(0.005)
        self.writes += [(reply[0], key, None) for key in keys]
        self._expiring_keys = []

    def delete_expiring_keys(self, primary: Node) -> None:
        """Deletes the keys of an interrupted `expire_keys`, whose deadlines are unknown."""
        self.delete_keys(primary, self._expiring_keys)
        self._expiring_keys = []

    def wait_for_free_slots(self, primary: Node) -> None:
        """Follows a removal. Unlike `wait_until`, it raises the error of a lost connection."""
        deadline = time.monotonic() + REPAIR_TIMEOUT_S
        while time.monotonic() < deadline:
            info = get_vector_info(primary)
            if info["live_count"] + info["dead_count"] < len(self.keys) // 4:
                return
            time.sleep(0.005)
        raise AssertionError(f"no free slots within {REPAIR_TIMEOUT_S} s")

    def _generate_vector(self) -> bytes:
        pattern = self._rng.standard_normal(INTRINSIC_DIMENSION)
        return encode_vector(np.tile(pattern, self.dimension // INTRINSIC_DIMENSION))
