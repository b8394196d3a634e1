"""`vecgraft import` without --index, beside an index of another element type."""

import numpy as np
import pytest

from test_command_line import run_vecgraft
from test_import import create_index, write_matrix


@pytest.mark.xfail(raises=AssertionError, reason="only --index is checked against the file")
def test_import_no_float32_vectors_into_a_bfloat16_index(primary, tmp_path):
    create_index(primary, "half", "BFLOAT16", 8)
    path = write_matrix(tmp_path / "a.fbin", np.ones((3, 4), "<f4"))
    run_vecgraft(f"import {path} --address {primary.address} --prefix doc: --field v", tmp_path)
    assert primary.execute("FT.SEARCH", "half", "*", "LIMIT", 0, 0) == [0]
