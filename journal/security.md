# TLS, tenant isolation, limits and fuzzing

## TLS on a port that carries heartbeats

The control thread keeps a connection if its first bytes are a membership request. TLS hides those bytes.

| Option | Verdict |
|---|---|
| Finish every handshake on the control thread, then read the path | Rejected: a burst of clients would delay heartbeats by a signature each |
| A second port for peers | Rejected: another address to advertise and secure |
| Read only the hello there, and decide by its ALPN name | Chosen. Client handshakes run on the request threads |

A write is refused if its client has closed the connection, which the node checks by peeking at the socket.
With TLS, a close starts with an alert record, which the plain check would take for an open connection. So under
TLS any unread byte counts as a close. The cost is that a write with a request pipelined behind it gets a 503.
TLS throughput was not measured.

## OpenAPI

Deriving the body schemas with `schemars` was the first plan. It enables another feature of `serde_json`, and the
validator `boon` does so for `ahash` and `idna`, which rebuilds most dependencies. The request types also have
hand-written deserializers and aliases that a derive does not see. Now the parser and the document share one table
of routes, and the body schemas are declared by hand. Two tests tie them to the code: the top-level fields must
equal those that the parser lists in its unknown-field error, and the API test client validates its exchanges.
Filters and rankings are described only as arrays.

## Regular expressions had no real limit

A pattern was limited to 4 KiB, but `\w{100}` has 7 bytes and compiles to megabytes. The library's limit is 10 MiB
a pattern, and a subquery may have 10,000 operators. Found by reading, not by fuzzing. A count limit would refuse
long lists of cheap globs and still admit hundreds of megabytes. Binding now builds each forward automaton once
more and charges its size to a budget of 2 MiB a subquery.

A write condition was compiled again for each row, and [its automaton's states](bugs/known-47-condition-pattern-for-each-row.md) for longer.

## Fuzzing

Seeded mutation inside `cargo test` was chosen over coverage-guided fuzzing: it needs no nightly compiler, and drives
a whole node, so damage that a decoder accepts also meets the query, write and compaction code.

| Input | Cases | Found |
|---|---|---|
| Request bodies | 205,000 | Nothing |
| Heads with small inline segments | 62,000 | A livelock, in at least 3 of the first 2,000 cases |
| Heads with a segment of 2,500 rows | 6,300 | Nothing |
| Routing maps | 20,000 | Nothing |

The livelock: a run of 0xff made a BM25 parameter NaN. The schema then differed from itself, so the write counted as
stale and was prepared again without end in virtual time. The first guess, that the test was slow because namespaces
piled up, was wrong: ranges of 200 cases took either 0.2 s or forever. The head decoder now checks the parameters.

The monitor sees single allocations on the node's thread. It does not see their sum, or the clustering threads.

## Clone and listing times

One node, development profile, `brief` store, on a machine with a load average near 100. Five samples each, in ms.

| Operation | Samples | LIST requests |
|---|---|---|
| Branch 50,000 rows (173 MB, 7 segment objects) | 256, 253, 255, 250, 251 | |
| The same after dropping the caches | 250, 338, 336, 338, 337 | |
| List 100 of 2,000 names | 96, 93, 97, 94, 94 | 16 |
| List 100 of 100,000 names | 97, 91, 97, 91, 97 | 16 |
| List 1,000 of 100,000 names | 258, 259, 259, 237, 255 | 32 |
| The same from a cursor in the middle | 328, 316, 256, 256, 310 | 32 |

The names were markers written straight to the store. The request count depends on the page size, not on the number
of namespaces; 2 million were not tried. A page of 1,000 asks each shard for 1,001 keys, which takes two requests.

## Review of two test changes

**The disk cache after SIGKILL** had gone from "one storage request" to "enough recovered bytes, and eventually no
request". That was weaker: a cache that recovers its index but cannot serve a block would pass, by reading the store
again. The test now also requires, from the store's log, that the first scan reads nothing but the head.

**Cold queries** leave out a read that repeats one in flight, or that has no status. That also hid a planner that sends
a range twice or abandons a read. The number of omitted reads must now be at most the hedges that the nodes counted.
