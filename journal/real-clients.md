# Real clients, real files and a first user

The wire protocol was written from the Python SDK and the vendor's documentation. The question was what
other clients and other people's files would break.

## Clients

| Client | Found | Decision |
|---|---|---|
| TypeScript SDK 2.17.1 | A wrong answer. With `vector_encoding: "base64"` we sent `f32` for every column, because writes do. The SDK's `decodeVector` reads the column's own type, so the `f16` vector `[3, -4]` came back as `[0, 2.125, 0, -2.25]` | Responses use the stored type. The symmetry with writes was a wrong guess |
| `langchain-turbopuffer` 0.2.0 | `get_by_ids` sends `filters` without `rank_by`, and got a 400. Four synchronous tests of LangChain's conformance suite failed | Such a query is ordered by id. One with neither field is still a 400, since it is more likely a mistake than a scan |

`langchain-turbopuffer` requires SDK 1.x, so it has its own environment, which also covers the older SDK.

## Import

Fifty variants of a JSON Lines sample (encodings, line endings, spellings of numbers, stray text) gave no
silent misread. Four rejections named the whole batch instead of the line, because errors of type inference
and of the id did not carry the row; they now do. Code fences, comments, `NaN` and JSON arrays stay errors that name the line.

Parquet had three silent misreads with one cause: the library's row API reports only the legacy converted type.
Nanosecond timestamps (the default of pandas) and nanosecond times of day became integers, and UUIDs became base64.
The reader now takes the logical type from the schema. The Arrow reader would also know it, but adds a large dependency.

An integer above 2^53 in a `float` attribute is still rounded. Refusing it would break JavaScript clients, which print large
floats as integers that are not exact.

## The example

The model runs in ONNX Runtime, so the whole environment is 243 MB and needs no PyTorch. The sync state is a hash in each
row. A local manifest would save one query, but goes stale when the namespace is deleted or another machine syncs.

A model-run trial on the crate `reqwest` (48 files, 1,300 chunks, a loaded machine) led to these changes:

| Confusing or slow | Change |
|---|---|
| A result showed its chunk's first lines, often closing braces, and not the match 17 lines below | The excerpt and line number start at the best-matching line |
| `--glob src/blocking` silently found nothing | `--path` takes a file, a directory or a glob |
| The progress bar had two steps in 12 s | Writes of 150 KB of source instead of 500 KB |
| Errors were Python dictionaries; a URL without a scheme was "cannot reach" | Plain messages |

After all caches were dropped, `ask` still reported 8 ms from a hot cache: its hint loads the namespace while the model loads.
Not fixed: 1.5 s of start-up for each command, of which importing the SDK is 0.5 s and the model's libraries 0.3 s.
A test that calls a function can outrank the function itself.

## Alerts and dashboard

Prometheus scraped three nodes under one write and one query a second, while the store was paused for 330 s. No alert
was active before. `LeaseExpired`, `WritesFailing` and `QueriesFailing` fired; the first cleared within 15 s of the
store's return, and writes succeeded again. Every dashboard query returned data. The other five alerts were not
triggered, and the dashboard was not opened in Grafana.
