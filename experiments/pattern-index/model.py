"""Compares candidate selections for substring search, on the chunks.jsonl in the first argument.

For literals with 1 to 500 matches, it prints the rows that a top-10 query must verify, and how
often those fit one attempt of 17 rows.
"""

import json
import math
import random
import re
import statistics
import sys
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

Index = dict[bytes, list[int]]


def list_grams(text: bytes, length: int) -> list[bytes]:
    return [text[start : start + length] for start in range(len(text) - length + 1)]


def list_minimizers(text: bytes, length: int, window: int) -> list[bytes]:
    """Returns the gram with the least hash in each `window` of consecutive grams."""
    pairs = [(zlib.crc32(gram), gram) for gram in list_grams(text, length)]
    minimums = (min(pairs[start : start + window])[1] for start in range(len(pairs) - window + 1))
    return list(dict.fromkeys(minimums))


def build_index(name: str, texts: list[bytes], split: Callable[[bytes], Iterable[bytes]]) -> Index:
    index: Index = defaultdict(list)
    for row, text in enumerate(texts):
        for gram in set(split(text.lower())):
            index[gram].append(row)
    bits = sum(len(rows) * (2 + math.log2(len(texts) / len(rows))) for rows in index.values())
    print(f"{name}: {len(index):,} terms, about {(bits / 8 + 6 * len(index)) / 1e6:.1f} MB")
    return index


def select_evenly(grams: list[bytes], count: int) -> list[bytes]:
    return [grams[(len(grams) - 1) * step // (count - 1)] for step in range(count)] if grams else []


def main() -> None:
    lines = Path(sys.argv[1]).read_text().splitlines()
    texts = [json.loads(line)["text"].encode() for line in lines]
    trigrams = build_index("trigrams", texts, lambda text: list_grams(text, 3))
    tetragrams = build_index("4-grams", texts, lambda text: list_grams(text, 4))
    short = build_index("5-gram minimizers of 4", texts, lambda t: list_minimizers(t, 5, 4))
    words = build_index("words", texts, re.compile(rb"\w+").findall)

    def find_rarest(literal: bytes, count: int) -> list[list[int]]:
        return sorted((trigrams[gram] for gram in list_grams(literal, 3)), key=len)[:count]

    def find_disjoint(literal: bytes, count: int) -> list[list[int]]:
        postings = [trigrams[gram] for gram in list_grams(literal, 3)]
        covered: set[int] = set()
        selected = []
        for _ in range(count):
            gains = [
                math.log(len(texts) / len(rows)) * (0.5 + len({i, i + 1, i + 2} - covered))
                for i, rows in enumerate(postings)
            ]
            start = gains.index(max(gains))
            covered |= {start, start + 1, start + 2}
            selected.append(postings[start])
        return selected

    def find_evenly(literal: bytes, count: int) -> list[list[int]]:
        return [trigrams[gram] for gram in select_evenly(list_grams(literal, 3), count)]

    plans: dict[str, Callable[[bytes], list[list[int]]]] = {
        "all trigrams": lambda literal: find_rarest(literal, 1000),
        "4 evenly spaced trigrams": lambda literal: find_evenly(literal, 4),
        "6 evenly spaced trigrams": lambda literal: find_evenly(literal, 6),
        "8 evenly spaced trigrams": lambda literal: find_evenly(literal, 8),
        "4 rarest trigrams": lambda literal: find_rarest(literal, 4),
        "6 rarest trigrams": lambda literal: find_rarest(literal, 6),
        "4 rare, disjoint trigrams": lambda literal: find_disjoint(literal, 4),
        "6 rare, disjoint trigrams": lambda literal: find_disjoint(literal, 6),
        "4 evenly spaced 4-grams": lambda literal: [
            tetragrams[gram] for gram in select_evenly(list_grams(literal, 4), 4)
        ],
        "2 trigrams and 3 minimizers": lambda literal: (
            find_evenly(literal, 2)
            + [short[gram] for gram in select_evenly(list_minimizers(literal, 5, 4), 3)]
        ),
        "words that contain each word": lambda literal: [
            [row for word, rows in words.items() if part in word for row in rows]
            for part in re.findall(rb"\w+", literal)
        ],
    }
    generator = random.Random(0)
    for kind in [rb"[A-Za-z_]\w{5,}", rb"\w{2,}[ .:(]{1,2}\w{3,}"]:
        literals: list[tuple[bytes, set[int]]] = []
        while len(literals) < 200:
            literal = generator.choice(re.findall(kind, generator.choice(texts)) or [b" "])
            matches = {row for row, text in enumerate(texts) if literal in text}
            if len(matches) <= 500:
                literals.append((literal, matches))
        print(kind.decode())
        for name, plan in plans.items():
            depths, lookup_counts = [], []
            for literal, matches in literals:
                postings = plan(literal.lower())
                rows = sorted(set(postings[0]).intersection(*postings))
                ranks = [rank for rank, row in enumerate(rows, 1) if row in matches]
                depths.append(ranks[9] if len(ranks) >= 10 else len(rows))
                lookup_counts.append(len(postings))
            print(
                f"  {name:30} {statistics.mean(lookup_counts):4.1f} lookups; verified rows: median "
                f"{statistics.median(depths):.0f}, p90 {sorted(depths)[180]}; "
                f"at most 17: {statistics.mean(depth <= 17 for depth in depths):.0%}"
            )


if __name__ == "__main__":
    main()
