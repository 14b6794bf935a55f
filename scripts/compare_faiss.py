#!/usr/bin/env python3
"""Compare in-process vector search with faiss: one core, one query per call, ids only.

    pip install numpy faiss-cpu
    scripts/compare_faiss.py CORPUS_DIRECTORY

The directory holds chunks.jsonl, vectors.npy and queries.npy, with unit vectors. Even queries are
prose and odd queries are code. Each faiss index is tuned on those same queries, to the cheapest
setting that reaches a mean recall@10 of 0.95, and to the cheapest that reaches coldtier's.
"""

import argparse
import statistics
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

import faiss
import numpy as np

TOP_K = 10
PASS_COUNT = 5
TIMED_SETTING_COUNT = 6
RECALL_MIN = 0.95
TIE_TOLERANCE = 1e-6
REPOSITORY = Path(__file__).resolve().parent.parent
BENCHMARK_COMMAND = [
    "cargo",
    "run",
    "-q",
    "--release",
    "-p",
    "coldtier-index",
    "--example",
    "vector_benchmark",
    "--",
]

HNSW_SETTINGS = [
    f"efSearch={depth}" for depth in (16, 20, 24, 28, 32, 40, 48, 56, 64, 80, 96, 128, 192)
]
IVF_SETTINGS = [
    f"nprobe={probe_count},k_factor_rf={rerank_factor}"
    for probe_count in (16, 20, 24, 32, 40, 48, 56, 64, 72, 80, 96, 112, 128, 160, 192)
    for rerank_factor in (2, 3, 5, 8)
]
# The settings of each index are in ascending order of cost.
INDEX_SETTINGS = {
    "HNSW32": HNSW_SETTINGS,
    "HNSW32,SQ8": HNSW_SETTINGS,
    "IVF512,PQ192x4fs,RFlat": IVF_SETTINGS,
    "IVF512,PQ192x4fs,Refine(SQfp16)": IVF_SETTINGS,
    "IVF512,RaBitQfs,Refine(SQfp16)": IVF_SETTINGS,
}


@dataclass
class Result:
    name: str
    setting: str
    recalls: tuple[float, float]
    query_microseconds: list[float] = field(default_factory=list)


def measure_coldtier(corpus_directory: Path) -> tuple[tuple[float, float], float]:
    """Return the prose and code recalls and the microseconds of a search without attributes."""
    options = [
        str(corpus_directory.resolve()),
        "--class",
        "^unfiltered$",
        "--pass-count",
        str(PASS_COUNT),
    ]
    output = subprocess.check_output(BENCHMARK_COMMAND + options, cwd=REPOSITORY, text=True)
    _, search_line, *lines = (line.split() for line in output.splitlines())
    recalls = {line[1]: float(line[2]) for line in lines if line[0] == "unfiltered"}
    return (recalls["prose"], recalls["code"]), float(search_line[-2])


def measure_recalls(
    index: faiss.Index, queries: np.ndarray, similarities: np.ndarray
) -> tuple[float, float]:
    """Return the prose and code recalls. A result that ties with a true neighbor counts as one."""
    rows = index.search(queries, TOP_K)[1]
    bounds = np.partition(similarities, -TOP_K)[:, -TOP_K, None] - TIE_TOLERANCE
    is_neighbor = (np.take_along_axis(similarities, rows, axis=1) >= bounds) & (rows >= 0)
    return is_neighbor[0::2].mean(), is_neighbor[1::2].mean()


def measure_query_microseconds(index: faiss.Index, queries: np.ndarray) -> float:
    """Return the mean time per query of the median pass."""
    pass_seconds = []
    for _ in range(PASS_COUNT):
        start = time.perf_counter()
        for query in queries[:, None]:
            index.search(query, TOP_K)
        pass_seconds.append(time.perf_counter() - start)
    return statistics.median(pass_seconds) * 1e6 / len(queries)


def tune_index(
    name: str, index: faiss.Index, queries: np.ndarray, similarities: np.ndarray, recall_min: float
) -> Result:
    """Return the fastest of the first settings that reach recall_min, or else the last setting."""
    results = []
    for setting in INDEX_SETTINGS[name]:
        faiss.ParameterSpace().set_index_parameters(index, setting)
        recalls = measure_recalls(index, queries, similarities)
        if statistics.mean(recalls) >= recall_min:
            results.append((measure_query_microseconds(index, queries), setting, recalls))
        if len(results) == TIMED_SETTING_COUNT:
            break
    _, setting, recalls = min(results, default=(0.0, setting, recalls))
    return Result(name, setting, recalls)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--run-count", type=int, default=3)
    arguments = parser.parse_args()

    vectors = np.load(arguments.corpus_directory / "vectors.npy")
    queries = np.load(arguments.corpus_directory / "queries.npy")
    similarities = queries @ vectors.T
    coldtier = Result("coldtier", "default", measure_coldtier(arguments.corpus_directory)[0])
    indexes, results = {}, []
    for name in INDEX_SETTINGS:
        index = indexes[name] = faiss.index_factory(
            vectors.shape[1], name, faiss.METRIC_INNER_PRODUCT
        )
        index.train(vectors)
        index.add(vectors)

    faiss.omp_set_num_threads(1)
    for name, index in indexes.items():
        for recall_min in (RECALL_MIN, statistics.mean(coldtier.recalls)):
            results.append(tune_index(name, index, queries, similarities, recall_min))

    for _ in range(arguments.run_count):
        coldtier.query_microseconds.append(measure_coldtier(arguments.corpus_directory)[1])
        for result in results:
            faiss.ParameterSpace().set_index_parameters(indexes[result.name], result.setting)
            result.query_microseconds.append(
                measure_query_microseconds(indexes[result.name], queries)
            )

    print(f"faiss {faiss.__version__}; microseconds per query in each run")
    for result in [*results, coldtier]:
        recalls = f"prose {result.recalls[0]:.3f} code {result.recalls[1]:.3f}"
        times = " ".join(f"{value:6.1f}" for value in result.query_microseconds)
        print(f"{result.name:<34}{result.setting:<28}{recalls}  {times}")


if __name__ == "__main__":
    main()
