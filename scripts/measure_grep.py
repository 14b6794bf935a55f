"""Measures matching lines, `Fuzzy`, aggregates and tokens on `coldtier dev` with the 80 ms store.

    measure_grep.py COLDTIER DIRECTORY --sources ~/.cargo/registry/src --rows 50000 1000000

Rows are 500-character chunks of the Rust files under --sources, repeated if necessary. DIRECTORY
keeps the store, so only the first run loads them. Queries run one at a time. Each line has the warm
median and maximum, then the cold median, rounds and MB.
"""

import argparse
import contextlib
import itertools
import json
import random
import re
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

Json = dict[str, Any]
CHUNK_LENGTH, BATCH_ROW_COUNT, WARM_COUNT, COLD_COUNT = 500, 25_000, 30, 3
DISTANCES = [{"min_query_chars": 3 * (distance + 1), "distance": distance} for distance in range(3)]
SCHEMA = {
    "text": {"type": "string", "regex": True, "full_text_search": {"tokenizer": "code"}},
    "symbol": {"type": "string", "fuzzy": True},
    "path": {"type": "string", "fuzzy": True, "filterable": True},
    "edited_at": "datetime",
}
OPENER = build_opener(ProxyHandler({}))


def send_request(url: str, body: Json | None = None, key: str = "local", method: str = "") -> Json:
    """Returns the response, with the client's latency as `ms`."""
    data = None if body is None else json.dumps(body).encode()
    request = Request(url, data, {"Authorization": f"Bearer {key}"}, method=method or None)
    start = time.perf_counter()
    with OPENER.open(request, timeout=60) as response:
        content = response.read()
    return dict(json.loads(content) or {}, ms=(time.perf_counter() - start) * 1000)


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[list[str]]:
    """Yields the URLs of the store and of the nodes."""
    command = [options.binary, "dev", "--listen=127.0.0.1:0", f"--nodes={options.nodes}"]
    command += [f"--data-dir={options.directory}", "--", "--threads=4", "--memory-cache-size=3GiB"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            lines = itertools.takewhile(lambda line: "is ready" not in line, process.stdout)
            yield re.findall(r"(http\S+) +pid", "".join(lines))
        finally:
            process.terminate()


def generate_rows(sources: Path, row_count: int) -> list[Json]:
    chunks: list[tuple[str, str]] = []
    for path in sorted(sources.rglob("*.rs")):
        text = path.read_text(errors="replace")[:50_000]
        name = str(path.relative_to(sources)).partition("/")[2]
        chunks += [(name, text[i : i + CHUNK_LENGTH]) for i in range(0, len(text), CHUNK_LENGTH)]
    words = sorted(
        {word for _, text in chunks[::5] for word in re.findall(r"\b[a-z]{3,9}\b", text)}
    )
    return [
        {
            "id": index,
            "path": f"copy{index // len(chunks)}/{path}",
            "text": text,
            "symbol": "_".join(random.choices(words, k=random.randint(2, 3))),
            "team": index // 20 % 100,
            "size": int(random.lognormvariate(8, 2)),
            "edited_at": 1_700_000_000_000 + random.randrange(365 * 86_400_000),
        }
        for index, (path, text) in zip(range(row_count), itertools.cycle(chunks))
    ]


def load_rows(url: str, rows: list[Json]) -> None:
    def write_batch(start: int) -> None:
        batch = rows[start : start + BATCH_ROW_COUNT]
        send_request(url, {"schema": SCHEMA, "upsert_rows": batch, "disable_backpressure": True})

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(write_batch, range(0, len(rows), BATCH_ROW_COUNT)))
    while send_request(f"{url}/metadata")["index"]["status"] != "up-to-date":
        time.sleep(1)


def list_classes(samples: list[Json]) -> dict[str, Callable[[], Json]]:
    def create_fuzzy(attribute: str, length: int) -> list[Any]:
        text = list(random.choice(samples)[attribute][-length:])
        text[random.randrange(len(text))] = "x"
        options = {"max_edit_distance": DISTANCES, "case_sensitive": False}
        return [attribute, "Fuzzy", "".join(text), options]

    def choose_words(length: int, count: int) -> list[str]:
        texts = (row["text"] for row in random.sample(samples, 50))
        return re.findall(rf"[A-Za-z_]{{{length},30}}", " ".join(texts))[:count]

    page, count = {"limit": 10, "include_attributes": ["path"]}, {"aggregate_by": {"n": ["Count"]}}
    lines = {"compute_attributes": {"lines": ["Highlight", "text", {"fragment_by": "line"}]}}
    day = {"group_by": [{"day": ["DateTrunc", "day", "edited_at"]}]}
    return {
        "regex": lambda: page | {"filters": ["text", "Regex", choose_words(12, 1)[0]]},
        "lines": lambda: page | lines | {"filters": ["text", "Regex", choose_words(12, 1)[0]]},
        "lines \\w": lambda: page | lines | {"filters": ["text", "Regex", r"fn \w+_mut\("]},
        "symbol 1": lambda: page | {"filters": create_fuzzy("symbol", 8)},
        "symbol 2": lambda: page | {"filters": create_fuzzy("symbol", 30)},
        "symbol n": lambda: count | {"filters": create_fuzzy("symbol", 9)},
        "path 2": lambda: page | {"filters": create_fuzzy("path", 20)},
        "avg max": lambda: {"aggregate_by": {"a": ["Avg", "size"], "m": ["Max", "path"]}},
        "p99": lambda: {"aggregate_by": {"p": ["ApproxPercentile", "size", 0.99]}},
        "distinct": lambda: {"aggregate_by": {"n": ["CountDistinct", "path"]}},
        "by day": lambda: day | {"aggregate_by": {"s": ["Sum", ["Div", "size", 1024]]}},
        "bm25": lambda: page | {"rank_by": ["text", "BM25", " ".join(choose_words(4, 5))]},
    }


def measure_cold(urls: list[str], path: str, create_query: Callable[[], Json], key: str) -> str:
    def run_query() -> Json:
        return send_request(f"{random.choice(urls)}{path}/query", create_query(), key)

    cold = []
    for _ in range(COLD_COUNT):
        for url in urls:
            send_request(f"{url}/admin/drop-caches", {})
        cold.append(run_query())
    median = sorted(cold, key=lambda response: response["ms"])[COLD_COUNT // 2]
    rounds, size = (median["performance"][f"storage_{name}"] for name in ["round_trips", "bytes"])
    return f"{median['ms']:.0f} {rounds} {size / 1e6:.0f}"


def measure_namespace(
    store_url: str, urls: list[str], path: str, samples: list[Json], pattern: str
) -> None:
    def issue_token(team_count: int) -> str:
        body = {"namespaces": ["*"], "filters": ["team", "Lt", team_count]}
        return str(send_request(f"{urls[0]}/v1/tokens", body)["token"])

    classes = list_classes(samples)
    cases = [(name, create_query, "local") for name, create_query in classes.items()]
    cases += [(f"token {share}%", classes["bm25"], issue_token(share)) for share in (1, 50, 99)]
    cases = [case for case in cases if re.search(pattern, case[0])]
    send_request(f"{store_url}/_admin/settings", {"profile": "brief"}, method="PUT")
    cold = [measure_cold(urls, path, create_query, key) for _, create_query, key in cases]
    send_request(f"{store_url}/_admin/settings", {"profile": "instant"}, method="PUT")
    send_request(f"{urls[0]}{path.replace('/v2/', '/v1/')}/hint_cache_warm")
    time.sleep(3)
    for (name, create_query, key), cold_result in zip(cases, cold, strict=True):
        url = f"{urls[0]}{path}/query"
        times = [send_request(url, create_query(), key)["ms"] for _ in range(WARM_COUNT + 3)][3:]
        print(f"{name}: {statistics.median(times):.1f} {max(times):.0f}; {cold_result}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("directory", type=Path)
    parser.add_argument("--sources", type=Path, required=True)
    parser.add_argument("--rows", type=int, nargs="+", default=[50_000])
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--classes", default="", help="a regular expression of their names")
    parser.add_argument("--load-only", action="store_true")
    options = parser.parse_args()
    with start_cluster(options) as (store_url, *urls):
        for row_count in options.rows:
            path = f"/v2/namespaces/grep-{row_count}"
            sample_file = options.directory / f"samples-{row_count}.json"
            if not sample_file.exists():
                send_request(f"{store_url}/_admin/settings", {"profile": "instant"}, method="PUT")
                random.seed(0)
                rows = generate_rows(options.sources, row_count)
                load_rows(urls[0] + path, rows)
                sample_file.write_text(json.dumps(random.sample(rows, 1000)))
            if not options.load_only:
                random.seed()
                print(f"{row_count} rows")
                samples = json.loads(sample_file.read_text())
                measure_namespace(store_url, urls, path, samples, options.classes)


if __name__ == "__main__":
    main()
