# `import` assembles Parquet rows itself

## Problem

Three bugs were in the row reader of the `parquet` crate, below any option: it [truncates an INT96](bugs/loss-39-import-truncates-timestamps.md),
[stops at an empty page](bugs/promise-34-empty-parquet-page.md) and [nests a two-level list twice](bugs/import-misreads-two-level-list.md).
Its values also lack their logical type, so the conversion walked the schema beside them and guessed which groups belonged to a list.

## Options

| Option | Assessment |
|---|---|
| Keep the row reader, and wrap its row groups | It can drop empty pages. INT96 would need pages that are re-encoded as another type, and the list a repair afterwards |
| The crate's Arrow reader | It adds the Arrow crates to every build, and reads an INT96 in one 64-bit unit, which holds either nanoseconds or the year 9999 |
| **The crate's column readers, with our own assembly** | Chosen. The library still decodes and verifies pages. `parquet_records.rs` turns levels into values, and each leaf is converted with its own descriptor |

Only the last one was built. `tests/python/test_import_parquet.py` compares it with PyArrow. In one further run of random nested files from PyArrow, Polars and
DuckDB, 435 were equal, and 24 were refused for a list of lists, which no attribute holds.

A wrong guess: PyArrow cannot serve as the reference for every empty page, since it reads no rows from a column that starts with one.

## Cost

The first pass over 10,000 rows of 768 dimensions and 800 characters, on three cores of a loaded machine, in three alternating runs. The old client is a release
build, and the new one has `opt-level = 1`.

| Seconds | 0.4.0 | Now |
|---|---|---|
| Parquet | 0.88 to 0.92 | 0.55 to 0.58 |
| JSON Lines, with vectors in `embedding` | 1.63 to 1.71 | 0.84 to 0.88 |

The [check of digits](bugs/import-rounds-json-decimal.md) first raised the second row to 3.7 to 4.2 s. It is now omitted for a value that proves its column to be a vector.
An undeclared vector column with a neutral name, such as `features`, still pays it.
