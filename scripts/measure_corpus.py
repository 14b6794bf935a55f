#!/usr/bin/env python3
"""Measure how hard a corpus directory is to search. Needs NumPy.

    coldtier bench generate --namespaces 1 --output /tmp/corpus
    scripts/measure_corpus.py /tmp/corpus/*

Prints recall@10 for prose / code queries when k-means clusters are probed and when 1-bit codes are
reranked, then statistics of the neighbors, the text and the paths.
"""

import argparse
import json
import re
from collections import Counter
from pathlib import Path

import numpy as np

TOP_K = 10
CLUSTER_SIZES = (200, 100, 50)
PROBE_SHARES = (0.02, 0.05, 0.10, 0.15)
RERANK_COUNTS = (10, 15, 20, 30)
ITERATION_COUNT = 10
IDENTIFIER_PART = re.compile(r"[A-Z]+(?![a-z])|[A-Z]?[a-z0-9]+")


def average_by_kind(values: np.ndarray) -> np.ndarray:
    """Return the means over prose (even) and code (odd) queries."""
    return np.array([values[0::2].mean(), values[1::2].mean()])


def select_top(scores: np.ndarray, count: int) -> np.ndarray:
    return np.argpartition(-scores, count, axis=1)[:, :count]


def score_centroids(vectors: np.ndarray, centroids: np.ndarray) -> np.ndarray:
    """Return scores that rise as the Euclidean distance falls."""
    return vectors @ centroids.T - (centroids**2).sum(axis=1) / 2


def train_clusters(vectors: np.ndarray, cluster_size: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the centroids and each vector's cluster, by Lloyd's algorithm."""
    centroids = np.random.default_rng(0).choice(
        vectors, len(vectors) // cluster_size, replace=False
    )
    for _ in range(ITERATION_COUNT):
        clusters = score_centroids(vectors, centroids).argmax(axis=1)
        for cluster in np.unique(clusters):
            centroids[cluster] = vectors[clusters == cluster].mean(axis=0)
    return centroids, score_centroids(vectors, centroids).argmax(axis=1)


def measure_probe_recall(
    queries: np.ndarray, neighbors: np.ndarray, centroids: np.ndarray, clusters: np.ndarray
) -> list[np.ndarray]:
    """Return the recall when the nearest clusters are probed until they hold each share of rows."""
    order = np.argsort(-score_centroids(queries, centroids), axis=1)
    sizes = np.bincount(clusters, minlength=len(centroids))[order]
    preceding_rows = np.empty_like(order)
    np.put_along_axis(preceding_rows, order, sizes.cumsum(axis=1) - sizes, axis=1)
    depths = np.take_along_axis(preceding_rows, clusters[neighbors], axis=1) / len(clusters)
    return [average_by_kind(depths < share) for share in PROBE_SHARES]


def measure_rerank_recall(
    vectors: np.ndarray,
    queries: np.ndarray,
    neighbors: np.ndarray,
    centroids: np.ndarray,
    clusters: np.ndarray,
) -> list[np.ndarray]:
    """Return the recall when the best rows by their RaBitQ estimate are reranked."""
    dimension_count = vectors.shape[1]
    normals = np.random.default_rng(0).standard_normal((dimension_count, dimension_count))
    rotation = np.linalg.qr(normals)[0].astype(np.float32)
    residuals = (vectors - centroids[clusters]) @ rotation
    scales = (residuals**2).sum(axis=1) / np.maximum(np.abs(residuals).sum(axis=1), 1e-12)
    decoded = (np.sign(residuals) * scales[:, None]) @ rotation.T
    corrections = ((vectors - centroids[clusters] - decoded) * centroids[clusters]).sum(axis=1)
    estimates = queries @ (centroids[clusters] + decoded).T + corrections
    candidate_lists = (select_top(estimates, count) for count in RERANK_COUNTS)
    return [
        average_by_kind((candidates[:, :, None] == neighbors[:, None, :]).any(axis=1))
        for candidates in candidate_lists
    ]


def tokenize_code(text: str) -> list[str]:
    """Approximate the `code` tokenizer."""
    tokens = []
    for identifier in re.findall(r"\w+", text):
        parts = IDENTIFIER_PART.findall(identifier)
        tokens += [identifier] + (parts if parts != [identifier] else [])
    return [token.lower() for token in tokens]


def print_row(label: str, pairs: list[np.ndarray], precision: int = 2) -> None:
    cells = (f"{prose:.{precision}f} / {code:.{precision}f}" for prose, code in pairs)
    print(f"| {label} | {' | '.join(cells)} |")


def print_text_statistics(chunks: list[dict], queries: list[dict]) -> None:
    token_lists = [tokenize_code(chunk["text"]) for chunk in chunks]
    frequencies = Counter(token for tokens in token_lists for token in set(tokens))
    query_terms = [set(tokenize_code(query["text"])) for query in queries]
    posting_counts = [sum(frequencies[term] for term in terms) for terms in query_terms]
    print_row("query terms", [average_by_kind(np.array([len(t) for t in query_terms]))], 1)
    print_row("postings per query", [average_by_kind(np.array(posting_counts))], 0)
    print(f"| characters per chunk | {np.mean([len(chunk['text']) for chunk in chunks]):.0f} |")
    print(f"| tokens per chunk | {np.mean([len(tokens) for tokens in token_lists]):.1f} |")
    print(f"| distinct tokens per chunk | {frequencies.total() / len(chunks):.1f} |")
    print(f"| vocabulary | {len(frequencies)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    vectors, queries = (np.load(directory / name) for name in ("vectors.npy", "queries.npy"))
    chunks, query_records = (
        [json.loads(line) for line in (directory / name).open()]
        for name in ("chunks.jsonl", "queries.jsonl")
    )
    similarities = queries @ vectors.T
    neighbors = select_top(similarities, TOP_K)
    for cluster_size in CLUSTER_SIZES:
        clustering = train_clusters(vectors, cluster_size)
        recalls = measure_probe_recall(queries, neighbors, *clustering)
        print_row(f"clusters of {cluster_size}; {PROBE_SHARES} probed", recalls)
        if cluster_size == 100:
            recalls = measure_rerank_recall(vectors, queries, neighbors, *clustering)
            print_row(f"1 bit; {RERANK_COUNTS} reranked", recalls)
    top = np.take_along_axis(similarities, neighbors, axis=1)
    cosines = [average_by_kind(values) for values in (top.max(1), top.min(1), similarities)]
    print_row("cosine to the 1st row, the 10th row and a random row", cosines)
    directories = np.array([chunk["path"].rpartition("/")[0] for chunk in chunks])[neighbors]
    pair_counts = (directories[:, :, None] == directories[:, None, :]).sum(axis=(1, 2)) - TOP_K
    print_row(
        "neighbor pairs in one directory", [average_by_kind(pair_counts / (TOP_K**2 - TOP_K))]
    )
    print_text_statistics(chunks, query_records)


if __name__ == "__main__":
    main()
