"""Compares 4-bit fine codes by the recall of re-ranking the exact 200 nearest neighbors.

Usage: python fine_code_designs.py BASE.fbin QUERIES.fbin. See journal/fine-codes.md.
"""

import sys

import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.float32]
ROW_COUNT = 300_000
QUERY_COUNT = 500
CANDIDATE_COUNT = 200
HEAD_COUNT, TAIL_COUNT = 120, 240
HEAD_LEVELS = (np.arange(16) - 7.5) * 0.335
TAIL_LEVELS = (np.arange(4) - 1.5) * 0.996
CUBIC_LEVELS = (np.arange(16) - 7.5) * 0.24 * (1 + 0.00875 * (np.arange(16) - 7.5) ** 2)
generator = np.random.default_rng(1)


def read_vectors(path: str, row_count: int) -> Matrix:
    dimension = int(np.fromfile(path, np.uint32, 2)[1])
    return np.fromfile(path, np.float32, row_count * dimension, offset=8).reshape(-1, dimension)


def quantize_rows(rows: Matrix, levels: NDArray[np.float64]) -> Matrix:
    """Returns the reconstruction after a random rotation, with an error orthogonal to each row."""
    rotation = np.linalg.qr(generator.standard_normal((rows.shape[1],) * 2))[0].astype(np.float32)
    rotated = rows @ rotation
    scaled = rotated / rotated.std(axis=1, keepdims=True)
    codes = levels.astype(np.float32)[np.searchsorted((levels[1:] + levels[:-1]) / 2, scaled)]
    codes *= ((rotated * rotated).sum(1) / (codes * rotated).sum(1))[:, None]
    return np.asarray(codes @ rotation.T, np.float32)


def predict_part(rows: Matrix, basis: Matrix, levels: NDArray[np.float64]) -> Matrix:
    """Returns the multiple of each row's code that is nearest to the row."""
    codes = quantize_rows(rows @ basis.T, levels) @ basis
    return np.asarray(codes * ((codes * rows).sum(1) / (codes * codes).sum(1))[:, None])


def main() -> None:
    base, queries = read_vectors(sys.argv[1], ROW_COUNT), read_vectors(sys.argv[2], QUERY_COUNT)
    nearest = np.argpartition(-(queries @ base.T), CANDIDATE_COUNT, axis=1)[:, :CANDIDATE_COUNT]
    sample = base[generator.choice(len(base), 16384, replace=False)]
    center = sample.mean(0)
    basis = np.linalg.eigh(np.cov(sample.T))[1].T[::-1].astype(np.float32)
    head, tail = basis[:HEAD_COUNT], basis[HEAD_COUNT : HEAD_COUNT + TAIL_COUNT]
    rows = base[nearest.ravel()] - center
    residuals = rows - predict_part(rows, head, HEAD_LEVELS) - predict_part(rows, tail, TAIL_LEVELS)
    differences = np.repeat(queries - center, CANDIDATE_COUNT, axis=0) - rows
    exact = (differences * differences).sum(1).reshape(-1, CANDIDATE_COUNT)

    def scale_subspaces(head_weight: float, tail_weight: float) -> Matrix:
        scaled = (head_weight - 1) * head.T @ head + (tail_weight - 1) * tail.T @ tail
        return np.asarray(np.eye(len(center)) + scaled, np.float32)

    for name, encoded, head_weight, tail_weight in [
        ("the centered vector", rows, 1, 1),
        ("the residual", residuals, 1, 1),
        ("the residual, weights 2 and 1.5", residuals, 2, 1.5),
        ("the residual, weights 3 and 1.5", residuals, 3, 1.5),
        ("the residual, weights 3 and 1", residuals, 3, 1),
    ]:
        decoded = quantize_rows(encoded @ scale_subspaces(head_weight, tail_weight), CUBIC_LEVELS)
        errors = encoded - decoded @ scale_subspaces(1 / head_weight, 1 / tail_weight)
        distances = exact + 2 * (differences * errors).sum(1).reshape(exact.shape)
        found = np.take_along_axis(exact, np.argsort(distances, axis=1), axis=1)
        recalls = [(found[:, :k] <= np.sort(exact)[:, k - 1 : k]).mean() for k in (10, 100)]
        error = np.std(distances - exact) / exact.mean()
        print(f"{name}: recall@10 {recalls[0]:.4f}, recall@100 {recalls[1]:.4f}, error {error:.3%}")


if __name__ == "__main__":
    main()
