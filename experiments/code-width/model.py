#!/usr/bin/env python3
"""Compare residual codes in NumPy: recall@10 by the number of reranked rows, prose / code.

    pip install numpy faiss-cpu
    experiments/code-width/model.py CORPUS_DIRECTORY

Each query ranks its 300 nearest rows and those of all other queries, so probing plays no part.
The costs are those of a cold query that reads all codes, and reranks enough rows for a prose
recall of 0.98.
"""

import runpy
import sys
from pathlib import Path

import faiss
import numpy as np

CLUSTER_SIZE = 64
RERANK_COUNTS = [10, 12, 15, 20]
PROSE_RECALL_MIN = 0.98
ROW_BYTES = 1900
FACTOR_BYTES = 8
PLANNER = runpy.run_path(str(Path(__file__).parent.parent / "read-planner" / "model.py"))
# The step of the best uniform quantizer of a standard normal variable, by bit count.
STEPS = {1: 1.596, 2: 0.996, 3: 0.586}


def rotate_randomly(dimension_count: int) -> np.ndarray:
    matrix = np.random.default_rng(0).normal(size=(dimension_count, dimension_count))
    return np.linalg.qr(matrix)[0].astype(np.float32)


def rescale_codes(codes: np.ndarray, residuals: np.ndarray, targets: np.ndarray) -> np.ndarray:
    scales = (residuals * targets).sum(1) / np.maximum((codes * targets).sum(1), 1e-12)
    return codes * scales[:, None]


def quantize_rows(residuals: np.ndarray, bit_count: int) -> np.ndarray:
    steps = STEPS[bit_count] * residuals.std(1, keepdims=True) + 1e-12
    limit = 2 ** (bit_count - 1)
    codes = np.floor(residuals / steps).clip(-limit, limit - 1) + 0.5
    return rescale_codes(codes, residuals, residuals)


def quantize_components(residuals: np.ndarray, axes: np.ndarray, bit_count: int) -> np.ndarray:
    basis = axes @ rotate_randomly(axes.shape[1])
    return quantize_rows(residuals @ basis, bit_count) @ basis.T


def shape_signs(residuals: np.ndarray, weights: np.ndarray) -> np.ndarray:
    targets, off_diagonal = residuals @ weights, weights - np.diag(weights.diagonal())
    signs = np.where(residuals.T > 0, 1, -1).astype(np.float32, order="C")
    for _ in range(3):
        magnitudes = np.abs(rescale_codes(signs.T, residuals, targets)[:, 0])
        for index, row in enumerate(off_diagonal):
            signs[index] = np.where(targets[:, index] > magnitudes * (row @ signs), 1, -1)
    return rescale_codes(signs.T, residuals, targets)


def describe_cost(candidates: np.ndarray, codes_length: int) -> str:
    """Return the reads of all codes and of the rows whose ordinals are `candidates`."""
    ranges = np.stack([candidates, candidates + 1], 2) * ROW_BYTES
    plans = [PLANNER["plan_reads"](rows, 500_000, 1_350_000) for rows in ranges.tolist()]
    request_count = -(-codes_length // 1_750_000) + np.mean([len(plan) for plan in plans])
    megabytes = (codes_length + np.mean([sum(plan) for plan in plans])) / 1e6
    return f"{candidates.shape[1]} rows, {request_count:.1f} GETs, {megabytes:.1f} MB"


def main() -> None:
    rows, queries = (np.load(Path(sys.argv[1], name)) for name in ["vectors.npy", "queries.npy"])
    size = rows.shape[1]
    center, rotation = rows.mean(0), rotate_randomly(size)
    rows, queries = (rows - center) @ rotation, (queries - center) @ rotation
    ordinals = np.concatenate(PLANNER["build_clusters"](rows, np.arange(len(rows)))).argsort()
    kmeans = faiss.Kmeans(size, len(rows) // CLUSTER_SIZE, niter=6)
    kmeans.train(rows)
    variances, axes = np.linalg.eigh(rows.T @ rows)
    variances /= variances.mean()
    weights = (axes * (variances / (variances + 2) + 0.03)) @ axes.T

    distances = (rows * rows).sum(1) - 2 * queries @ rows.T
    selected = np.unique(np.argpartition(distances, 300)[:, :300])
    rows, distances = rows[selected], distances[:, selected]
    centroids = kmeans.centroids[kmeans.index.search(rows, 1)[1][:, 0]]
    residuals = rows - centroids
    is_neighbor = distances <= np.sort(distances)[:, 9:10] + 1e-6
    encoders = {
        "1 bit": lambda: quantize_rows(residuals, 1),
        "2 bits": lambda: quantize_rows(residuals, 2),
        "a third of the components, 3 bits": lambda: quantize_components(
            residuals, axes[:, -size // 3 :], 3
        ),
        "half of the components, 2 bits": lambda: quantize_components(
            residuals, axes[:, -size // 2 :], 2
        ),
        "1 bit, noise-shaped": lambda: shape_signs(residuals, weights),
    }
    for name, encode_rows in encoders.items():
        errors = encode_rows() - residuals
        estimates = distances - 2 * (queries @ errors.T - (centroids * errors).sum(1))
        found = np.take_along_axis(is_neighbor, estimates.argsort(1), 1).cumsum(1).clip(max=10)
        cells = [
            f"{count}: {found[0::2, count - 1].mean() / 10:.3f}"
            f" / {found[1::2, count - 1].mean() / 10:.3f}"
            for count in RERANK_COUNTS
        ]
        rerank_count = np.searchsorted(found[0::2].mean(0), 10 * PROSE_RECALL_MIN) + 1
        candidates = ordinals[selected[estimates[0::2].argsort(1)[:, :rerank_count]]]
        code_bytes = size // (4 if name == "2 bits" else 8) + FACTOR_BYTES
        cells.append(describe_cost(candidates, len(ordinals) * code_bytes))
        print(f"{name:36}", *cells, sep="  ", flush=True)


if __name__ == "__main__":
    main()
