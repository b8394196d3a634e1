"""Compares 4-bit fine codes by the recall@10 of re-ranking the exact 100 nearest neighbors.

Usage: python fine_code_designs.py BASE.fbin QUERIES.fbin. See journal/fine-codes.md.
"""

import sys

import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.float32]
QUERY_COUNT = 1000
COARSE_COMPONENT_COUNT = 248
UNIFORM_LEVELS = (np.arange(16) - 7.5) * 0.335
COMPANDED_LEVELS = (np.arange(16) - 7.5) * (0.25 + 0.00195 * (np.arange(16) - 7.5) ** 2)
generator = np.random.default_rng(1)


def read_unit_vectors(path: str) -> Matrix:
    dimension = int(np.fromfile(path, np.uint32, 2)[1])
    vectors = np.fromfile(path, np.float32, offset=8).reshape(-1, dimension)
    return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True), np.float32)


def quantize_rows(rows: Matrix, levels: NDArray[np.float64]) -> Matrix:
    """Returns the reconstruction after a random rotation, with an error orthogonal to each row."""
    rotation = np.linalg.qr(generator.standard_normal((rows.shape[1],) * 2))[0].astype(np.float32)
    rotated = rows @ rotation
    scaled = rotated / rotated.std(axis=1, keepdims=True)
    codes = levels.astype(np.float32)[np.searchsorted((levels[1:] + levels[:-1]) / 2, scaled)]
    codes *= ((rotated * rotated).sum(1) / (codes * rotated).sum(1))[:, None]
    return np.asarray(codes @ rotation.T, np.float32)


def main() -> None:
    base, queries = read_unit_vectors(sys.argv[1]), read_unit_vectors(sys.argv[2])[:QUERY_COUNT]
    nearest = np.argpartition(-(queries @ base.T), 100, axis=1)[:, :100]
    sample = base[generator.choice(len(base), 4096, replace=False)]
    center = sample.mean(0)
    basis = np.linalg.svd(sample - center, full_matrices=False)[2][:COARSE_COMPONENT_COUNT]
    rows = base[nearest.ravel()]
    coarse = center + quantize_rows((rows - center) @ basis.T, UNIFORM_LEVELS) @ basis
    differences = np.repeat(queries, 100, axis=0) - rows
    exact = (differences * differences).sum(1).reshape(-1, 100)
    bounds = np.sort(exact, axis=1)[:, 9:10]
    for name, prediction, levels in [
        ("no training", 0 * rows, COMPANDED_LEVELS),
        ("mean only", 0 * rows + center, COMPANDED_LEVELS),
        ("residual, uniform levels", coarse, UNIFORM_LEVELS),
        ("residual, companded levels", coarse, COMPANDED_LEVELS),
    ]:
        errors = rows - prediction - quantize_rows(rows - prediction, levels)
        distances = exact + 2 * (differences * errors).sum(1).reshape(-1, 100)
        found = np.take_along_axis(exact, np.argsort(distances, axis=1)[:, :10], axis=1)
        error = np.std(distances - exact) / exact.mean()
        print(f"{name}: recall {(found <= bounds).mean():.4f}, error {error:.3%}")


if __name__ == "__main__":
    main()
