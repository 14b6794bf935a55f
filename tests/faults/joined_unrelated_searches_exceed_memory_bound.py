"""Promise: a node stays within its memory cache size plus 512 MiB.

Trigger: one cold request with 16 `ANN` subqueries, whose vectors are unrelated to the 200,000 rows of 1,024 dimensions.
Control: the vectors have the distribution of the rows. A run takes one to two minutes and 2 GB of disk.
"""

import re
import time
from pathlib import Path

import numpy as np

from harness import Cluster, run_check, wait_until
from storage_faults import count_segments
from vector_support import COSINE, encode_vectors, generate_embeddings

ROW_COUNT, BATCH_ROW_COUNT, DIMENSION_COUNT, CACHE_MIB = 200_000, 10_000, 1024, 64


def check_memory_bound(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(
        1, [f"--memory-cache-size={CACHE_MIB}MiB", "--disk-cache-size=0", "--garbage-grace-period=3s"]
    )
    generator = np.random.default_rng(1)
    for start in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        vectors = encode_vectors(generate_embeddings(generator, BATCH_ROW_COUNT, DIMENSION_COUNT))
        write = {
            "upsert_columns": {"id": list(range(start, start + BATCH_ROW_COUNT)), "vector": vectors},
            "schema": {"vector": {"type": f"[{DIMENSION_COUNT}]f16", "ann": True}},
            "distance_metric": COSINE,
            "disable_backpressure": True,
        }
        while (response := node.send_write("a", write))[0] in (429, 503):
            time.sleep(1)
        assert response[0] == 200, response
    assert wait_until(lambda: count_segments(node, "a") == 1, 200), "the namespace did not settle"
    peaks_mib = []
    for _ in range(3):
        node.stop_process()
        node.start_process()
        node.wait_until_ready()
        shape = (16, DIMENSION_COUNT)
        queries = generate_embeddings(generator, *shape) if is_control else generator.standard_normal(shape)
        body = {"queries": [{"rank_by": ["vector", "ANN", encode_vectors(query)], "top_k": 10} for query in queries]}
        assert node.send_query("a", body)[0] in (200, 429)
        peaks_mib.append(int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[0]) >> 10)
    print(f"peak memory in MiB: {peaks_mib}")
    return f"expected at most {CACHE_MIB + 512} MiB, got {max(peaks_mib)}" if max(peaks_mib) > CACHE_MIB + 512 else None


run_check(check_memory_bound)
