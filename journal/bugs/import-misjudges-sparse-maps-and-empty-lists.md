# `import` took a sparse map for a vector, and fixed the type of empty lists too early

**Found by** the independent test of the fixes of `import`, which had caused both.

| Case | Cause | Fix |
|---|---|---|
| A column of `{index: weight}` maps with a vector's name was refused | A row with only the key `"0"` looked like a `Float32Array` | The name alone suffices from three elements, or for `vector` |
| A shard with only `[]` kept later vectors from an index | It declared `[]float` | A list of floats gets no type until it has a value |

**Limit.** The first decision is still made for each row. A sparse row with exactly the keys 0 to 2 needs a declared type; deciding for the column needs a further pass.

**Tests.** `test_sparse_map_with_a_first_index_is_no_vector`, `test_shard_of_empty_float_lists_does_not_hide_later_vectors`.
