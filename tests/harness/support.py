"""Small functions that most tests need."""

import os
import shutil
import time
from collections.abc import Callable
from typing import NoReturn, TypeVar

import numpy as np
import numpy.typing as npt
import pytest
import redis

T = TypeVar("T")


def wait_until(condition: Callable[[], T | None], description: str, timeout_s: float = 60) -> T:
    """Polls `condition` for a true result. Retries connection errors, LOADING and LOADINGDATA."""
    deadline = time.monotonic() + timeout_s
    last_outcome: object = None
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
            last_outcome = result
        except (redis.ConnectionError, redis.TimeoutError, OSError) as error:
            last_outcome = error
        except redis.ResponseError as error:
            if not str(error).startswith("LOADINGDATA"):
                raise
            last_outcome = error
        time.sleep(0.02)
    raise AssertionError(f"no '{description}' within {timeout_s} s; last outcome: {last_outcome!r}")


def encode_vector(values: npt.ArrayLike) -> bytes:
    """Returns `values` as little-endian FLOAT32."""
    return np.asarray(values, dtype="<f4").tobytes()


def skip_test(reason: str) -> NoReturn:
    """Skips the test for a missing dependency, or fails it if VECGRAFT_TEST_NO_SKIP is set."""
    if os.environ.get("VECGRAFT_TEST_NO_SKIP"):
        pytest.fail(f"VECGRAFT_TEST_NO_SKIP is set, but {reason}")
    pytest.skip(reason)


def require_program(*names: str) -> str:
    """Returns the path of the first of `names` on PATH, or skips the test."""
    for name in names:
        if path := shutil.which(name):
            return path
    skip_test(f"{names[0]} is not installed")
