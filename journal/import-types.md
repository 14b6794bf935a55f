# How `import` chooses types

## Problem

`import` detected vectors in the first 100 rows, and left every other type to the node's inference. It succeeded, and stored something else:

| Input | Stored as |
|---|---|
| Parquet FLOAT 4.2 | 4.199999809265137, which `Lt 4.2` deletes |
| Eight `f16` in a binary `vector` | Four meaningless `f32` |
| pgvector's `"[0.1,0.2]"`, quoted elements, Qdrant's `vector.dense`, or a vector that starts after row 100 | A string or an array, which no vector query finds |
| A decimal or an integer with more digits than a float | A rounded float |

Two mechanisms patched earlier rows once a later batch had typed a column of `[]` or of lists of nulls. A row that exceeded one write was
upserted and then patched. An interruption left partial rows in all three cases.

## Options

| Option | Assessment |
|---|---|
| More encodings in the sample of 100 rows | A column that starts later is still misread, and the patches stay |
| The node's binder as a dry run in the client | It also checks declared types. But it takes a third pass, needs the inference state of the namespace, and can differ from the node's release |
| Guess the element type of bytes from their values | A pair of `f16` is a plausible `f32`, and 2 bytes may be a `bfloat16` |
| **A first pass over the whole file** | Chosen. It decides from all rows, refuses before the first write, and replaces both kinds of patches with one declaration |

Only the last one was built. Standard input is copied to a temporary file for it.

A narrow float becomes its shortest decimal. That alone would turn the `f32` 1073741824 into 1073741800, so an integer stays exact if its shortest
decimal has more digits than the width preserves. A wrong guess: the `f16` 65504 is not such a case, since 65500 has three digits.

A name alone is weak evidence of a vector: `attack_vector: "physical"` is valid base64, `embedding_ids` may hold hashes, and the `values` of a sparse
vector have one length in a small file. `vector_detection.rs` has the rules, and `tests/python/test_import_types.py` these cases.
Of that file's first 87 cases, 0.3.0 fails 52.

## Cost

20,000 rows of 768 dimensions and 800 characters, three nodes and the instant store on the client's four cores of a loaded machine, three alternating runs.
The old client is a release build. The new one has `opt-level = 3` without LTO, and dependencies at level 2, so this overstates the cost somewhat.

| Seconds | 0.3.0 | Two passes | First pass alone |
|---|---|---|---|
| JSON Lines, 334 MB | 2.4 to 2.9 | 4.5 to 5.4 | 1.9 to 2.4 |
| Parquet, 78 MB | 2.0 to 2.1 | 3.6 to 4.2 | 1.5 to 1.9 |

In those runs each pass had one thread. Both now parse vectors and convert rows on all cores, while one thread reads the next rows.

## A row that exceeds one write

Patches can grow a row beyond 8M array elements or 256 MiB of JSON, and its export must be restorable.

| Option | Assessment |
|---|---|
| Patch first, and upsert last | The row is a mix of two versions in between |
| No limit for a write of one row | 64M booleans take 2 GiB in each of the parsed, bound and staged forms |
| Stage a branch, and replace the destination if its version is unchanged | It also serves a destination with rows, but needs a new destructive operation, and copies the namespace |
| **Stage the file, and branch it into an empty destination** | Chosen. A restore has an empty destination. Otherwise the file is refused before the first write |
