# Parsing requests

## Problem

At 3,000 queries a second per core, a warm query has 330 µs for everything. Its body is almost
entirely one vector: 768 numbers, 16 KB as the Python SDK prints them (17 digits each). Bulk writes
are tens of megabytes. Errors must name the field, tell a wrong shape (422) from an invalid value
(400), and keep the `serde` wording that the SDKs' tests match. No body may allocate without bound.

## Query vectors

Release build without LTO, 200 real Django query vectors in rotation, minimum of 7 runs of 1,000
bodies. The machine (AMD EPYC, 32 cores) had a load average near 90, so medians were up to 30% higher
and the base64 figure moved between 4.6 and 6.9 µs from one invocation to the next.

| Option | 17 digits, 16 KB | Shortest `f32`, 9.6 KB |
|---|---|---|
| `serde_json::Value`, before any conversion | 45 µs | 29 µs |
| Derived `Vec<f32>` | 48 µs | 37 µs |
| Delimit with `RawValue`, then `fast-float2` (first version) | 57 µs | 46 µs |
| of which delimiting | 36 µs | 28 µs |
| **Rewrite the array to base64 with `fast-float2`, then parse** | **27 µs** | **26 µs** |
| The client sends base64 (4.2 KB) | 4.6 µs | |

The first version rested on a wrong guess: that converting digits is the cost and skipping them is
nearly free. `serde_json` skips a number one byte at a time, which takes almost as long as parsing
it, so two passes were slower than the plain derive. It skips strings a word at a time. The final
version therefore finds `"ANN"` with `memmem`, converts the array once, and hands `serde_json` a
string. Any error, or a replacement that did not end up as a query vector, falls back to the original
body, so messages refer to the client's text. The cost is that a query vector also accepts numbers
that strict JSON forbids, such as `+1` and `.5`.

What remains is about 28 ns an element. A branch-free parser for the form `-0.ddd` might halve it;
that was not tried. Neither were `simd-json` and `sonic-rs`: the first needs a mutable copy of the
body, the second wants `target-cpu=native`, and both change the error wording.

Later, the base64 string became a placeholder of one element, and the parsed array is put into the query afterwards. Encoding, scanning and decoding
the string had taken about 6 µs. Finding the commas with `memchr` first, so that elements parse independently, gained nothing.

`RawValue` stays for the `vector` attribute of writes. The SDKs send base64 there, and for number
arrays it avoids a 32-byte value per element.

## The rest of the path

| Step | Time |
|---|---|
| Bind a vector query | 0.4 µs |
| Serialize 10 rows with path and text (6.5 KB) | 9 µs |
| Parse 5,000 Django rows with base64 vectors (23.5 MB) | 33 ms, or 6.6 µs a row |
| Bind them, with conversion to `f16` | 10 ms, or 2.1 µs a row |

An earlier invocation of the same code on the loaded machine gave 0.6 µs, 15 µs, 53 ms and 19 ms.
A query spends about 37 µs of its 330 in this layer, and a bulk row 9 µs of its 200. Bodies above
128 KiB are parsed on the foreground pool. The path of a failing field comes from a second pass with
`serde_path_to_error`, so valid requests do not pay for it.

## Memory

A limit on body size does not bound memory: `{},` in `queries` is 3 bytes of text and hundreds of
bytes of struct. Every array and object is therefore counted as it grows, up to 256 MiB a body. The
counter is thread-local because derived deserializers take no state. Strings and vectors are at most
twice their text.

Bodies reserve their declared size before they are read. Reserving piecewise can deadlock when many
uploads each hold a part. One shared budget can deadlock too: two nodes, each full of client bodies
that it forwards to the other. So client, forwarded and decompressed bodies have separate budgets,
acquired in that order, and small bodies have their own so that a query never queues behind a bulk
write. The budgets count body bytes, not the parsed form, and are not yet fair between tenants.
