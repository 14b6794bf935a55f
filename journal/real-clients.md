# Real clients, real files and a first user

The wire protocol was written from the Python SDK and the vendor's documentation. The question was what
other clients and other people's files would break.

## Clients

| Client | Found | Decision |
|---|---|---|
| TypeScript SDK 2.17.1 | A wrong answer. With `vector_encoding: "base64"` we sent `f32` for every column, because writes do. The SDK's `decodeVector` reads the column's own type, so the `f16` vector `[3, -4]` came back as `[0, 2.125, 0, -2.25]` | Responses use the stored type. The symmetry with writes was a wrong guess |
| `langchain-turbopuffer` 0.2.0 | `get_by_ids` sends `filters` without `rank_by`, and got a 400. Four synchronous tests of LangChain's conformance suite failed | Such a query is ordered by id. One with neither field is still a 400, since it is more likely a mistake than a scan |
| TypeScript SDK, again | A 401 or 413 for a large body took up to 5.7 s. The node answered without reading the body, so closing the socket reset the connection, and the SDK retried | The node discards a refused body for up to 5 s |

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

A second model-run trial, on the crate `indicatif` (41 files), went through a working day's operations:

| Confusing or slow | Change |
|---|---|
| A new file was silently left out until `git add`, and a plain `mv` removed a file from the index | Every file that git does not ignore is indexed |
| After a branch switch, `ask` named a file that no longer existed | A result whose file hash differs is marked. Syncing inside `ask` was rejected: it hashes the whole checkout, and writes to a shared namespace |
| Results were relative to the working directory but `--path` to the root, so a printed path found nothing | Both are relative to the working directory |
| `-C` was refused before the command, where git takes it; an empty question had results | Options go on either side; the question is checked |
| A two-line edit, a switch back and a second worktree embedded whole files again | An SQLite cache of embeddings, keyed by the chunk's path and text |

Seconds for `sync`, three alternating runs, unpinned at low priority on a machine with a load of 80. Both versions' times
include starting Python; the new one imports the model's libraries only when it embeds.

| | First | No change | One-line edit | New branch | Back | Second checkout |
|---|---|---|---|---|---|---|
| Before | 5.5 to 8.7 | 1.3 to 2.9 | 2.0 to 3.4 | 2.9 to 4.3 | 2.6 to 3.5 | 5.4 to 7.6 |
| After | 6.0 to 7.7 | 1.0 to 1.4 | 1.9 to 2.1 | 2.6 to 3.6 | 1.2 to 1.8 | 1.2 to 1.5 |

Reading old vectors back from the namespace would need no local file, but helps neither a switch back nor a second checkout.
A renamed file is still embedded again, because the model's input includes the path.

## Import and export speed

50,000 rows of 768 dimensions; client, node and store on two pinned cores; three alternating runs against the same node.

| Seconds | Before | After | Cause |
|---|---|---|---|
| Import, JSON Lines | 14.8 to 15.9 | 6.9 to 7.4 | Decimal vectors filled a 32 MiB batch with 1,900 rows, and each batch waits for its commit. The client now sends base64 |
| Import, Parquet | 14.8 to 16.1 | 6.4 to 7.7 | The same, and each `f32` was printed as a 17-digit double |
| Export, JSON Lines | 7.0 to 9.3 | 3.9 to 4.6 | Each row was parsed and printed again. Its text is now copied |
| Export, Parquet | 5.4 to 6.4 | 1.9 to 3.2 | Vectors were printed and parsed. They now arrive in base64 |

Batches of 128 MiB alone gave 10.6 s, and take a namespace's whole memory budget on the node. Concurrent batches were not
built: after an error, the imported rows would no longer be a prefix of the file. A repeated id used to end a batch, so a
change log cost a commit for each repetition; the later row now replaces the earlier one in its batch.

A second run of the fifty variants found that `"id": 1.0` was accepted by an existing namespace but not by a new one,
and that the errors for a date and for a JSON array did not name the fix. All three are changed.

## Listing 2M namespaces

The markers were put straight into the simulated store. A page of 100 took 88 to 101 ms, but one of 1,000 took 208 to 250 ms:
each of the 16 shards was asked for 1,001 keys, one more than a LIST returns. A shard is now asked for 1.5 times its share
plus 24 keys, and again only if it ends before the page does. A page of 1,000 takes 89 to 94 ms, and reads 1,900 keys instead of 16,000.

## Tests on a busy machine

With 32 test threads on two cores, four multi-process tests failed in two runs. No answer was wrong.

| Test | Cause | Change |
|---|---|---|
| Deploy without a failed request | The starved nodes answered 429, and the draining one closed connections that the client still used | Tests reserve cores; the assertion and workload are the same |
| Disk cache after SIGKILL | A disk read took over 250 ms, after which a node reads the store by design. With reserved cores it failed again, beside two other suites | The store refuses the segment from the kill onward, and a scan must succeed |
| Hot tenant | It checked one answer in 80, and a slow machine gave fewer | It checks every answer |
| One read for a small namespace | A delay of 60 ms provokes a hedge, so the mean was 1.12 | It asserts one round trip, and a mean within the hedge budget. `cold_queries` still asserts exactly one planned read |
| Requests of a cold query, found later with three suites at once | Slow transfers made the node split a round into 16 reads, to save bytes | The node counts the reads that it adds, and the test allows exactly that many more |

Reading the code found another: `dev --listen HOST:0` chose ephemeral ports and released them before its nodes bound them.
The nodes now bind port 0 themselves.

## Alerts and dashboard

Prometheus scraped three nodes under one write and one query a second, while the store was paused for 330 s. No alert
was active before. `LeaseExpired`, `WritesFailing` and `QueriesFailing` fired; the first cleared within 15 s of the
store's return, and writes succeeded again. Every dashboard query returned data. The other five alerts were not
triggered, and the dashboard was not opened in Grafana.

## Rows without a vector

`import` stopped at a row without a vector. The wire protocol requires one in every upsert, and a missing embedding is usually a fault of the pipeline, so that stays the default.
But adding or dropping a vector column leaves such rows, so an export could not always be restored. `allow_missing_vectors` permits them. Accepting an explicit `null` instead was
rejected, because `upsert_columns` and Parquet use it for an absent value. The same check found that `VectorDist` on such a row was a 500 that reported corruption; the label is now omitted.
