# Rows without a vector, and namespaces without a segment

## Dropping a vector column

During a change of the embedding model, an old writer's upsert has only the old vector. Dropping that column then removed the row from vector search,
and no filter found it.

| Option | Assessment |
|---|---|
| Report a count in the response | The vectors are gone by then, and `update_schema` returns only the schema |
| Require every column in each upsert | Old and new writers could not overlap |
| **Count such rows in the commit, and refuse** | Chosen. The vector indexes already list their rows, so it reads 4 bytes a vector at most, and no format changes. `Eq null` uses the same lists |

A drop that leaves no vector column is accepted: the rule of upserts is also "one vector, if the schema has a column".

## A missing segment

After a copy of a bucket that was being written, queries returned 500 while the metadata said `up-to-date`.

| Option | Assessment |
|---|---|
| Remember the 404 of a query | Free, but a restored cluster looks healthy until each namespace is queried, and after each restart |
| Record the damage in the head | A write on the read path, which outlasts a repair |
| Fail the metadata request | The SDKs' `exists()` and the schema would fail too |
| **Read one byte of each object for the metadata, and report `damaged`** | Chosen. It adds one round to that route, and none to queries |

A successful check of the same segments is reused for 60 s, so that polling costs nothing. A 404 of a query ends that time, and a failed check is never reused.
The check does not detect wrong bytes: checksums do, when a query reads them.
