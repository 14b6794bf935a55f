"""Converts the logs of traced nodes to the library of replay.rs: the ranges of first queries, by source."""

# ruff: noqa
import sys, collections

sources = collections.defaultdict(list)
heads = {}
for path in sys.argv[1:]:
    queries = collections.defaultdict(lambda: {"head": None, "rounds": []})
    seen = {}
    for line in open(path):
        w = line.split()
        if (
            w[:1] == ["TRACE"]
            and w[4] == "Foreground"
            and w[5] == "true"
            and w[10].endswith("/head")
        ):
            queries[w[1], w[2]]["head"] = (w[10].split("/")[1], int(w[6]))
        elif w[:1] == ["ROUND"] and len(w) == 7:
            q = queries[w[1], w[2]]
            if not q["rounds"] or float(w[3]) - q["time"] > 0.04:
                q["rounds"].append([])
            q["time"] = float(w[3])
            q["rounds"][-1].append((int(w[5]), w[6]))
    for q in queries.values():
        if q["head"] and q["rounds"] and seen.setdefault(q["head"][0], q) is q:
            size = max(l for r in q["rounds"] for l, _ in r)
            sources[size].append(q["rounds"])
            heads[size] = q["head"][1]
for size, queries in sorted(sources.items()):
    if len(queries) < 20:
        print("skipped", size, len(queries), file=sys.stderr)
        continue
    lengths = sorted({l for q in queries for r in q for l, _ in r}, reverse=True)
    start = min(
        int(x.split("-")[0])
        for q in queries
        if len(q) == 2
        for l, rs in q[0]
        if l == size
        for x in rs.split(",")
    )
    need = [
        sum(
            int(x.split("-")[1]) - int(x.split("-")[0])
            for q in queries
            for r in q[i : i + 1]
            for _, rs in r
            for x in rs.split(",")
        )
        / len(queries)
        / 1e6
        for i in range(3)
    ]
    print(
        len(queries),
        heads[size],
        lengths,
        round(start / size, 3),
        [round(x, 2) for x in need],
        file=sys.stderr,
    )
    print(
        "S",
        heads[size],
        *[f"{l}-{int(l * max(0.8, start / size)) // 4096 * 4096}" for l in lengths],
    )
    for q in queries:
        print("Q")
        for r in q:
            print("R", *[f"{lengths.index(l)} {rs}" for l, rs in r])
