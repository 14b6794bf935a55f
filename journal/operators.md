# The slowest operators

## Problem

`scripts/time_operators.py` and `time_code_search.py` time every operator. Apart from [patterns](pattern-search.md) and [token sequences](token-pairs.md), three plans stood out.

| Plan | Cause | Change | Its gain |
|---|---|---|---|
| The path and hash of each file | 3,000 scattered rows, whose gaps the planner merges | A page of at least 64 rows reads value fields if they are smaller. A non-filterable scalar gets one while such fields fit in 2% of the rows | 97 MB and 76 GETs to 1.5 and 5 |
| `limit.per` at 1M rows | A round each for id ranks, the key column, its dictionary and the rows | It reads up to 256 candidates' rows instead | 6 rounds to 3, for 77 GETs instead of 24 |
| `kNN` over 1% of 1M rows | 10,000 scattered rows are 10,000 requests or nearly all the bytes | None | The smaller row blocks of version 2 save one round |

Only a second, dense copy of the vectors, or an inexact answer, would shorten `kNN`. The table has 32 dimensions; at 768 it reads about eight times as much, and was not measured.

## Results

1M synthetic rows, version 0.1.0 → 8ecba8e, release builds in turn, one run on a busy machine, where CPU times vary by about a third. At 50,000 rows,
every query takes at most 1.7 ms, three rounds and 276 ms. The vectors are random, so the ANN rows say little about real data.

| Query | CPU ms | round trips | GETs | MB | cold ms |
| --- | --: | --: | --: | --: | --: |
| filter Eq | 0.3 → 0.4 | 2 → 2 | 2 → 2 | 0.3 → 0.8 | 169 → 174 |
| filter NotEq | 0.3 → 0.3 | 2 → 2 | 2 → 2 | 0.3 → 0.8 | 174 → 175 |
| filter Eq null | 0.4 → 0.4 | 2 → 2 | 2 → 2 | 0.7 → 1.2 | 173 → 178 |
| filter Lt, Lte | 0.4 → 0.5 | 2 → 2 | 3 → 4 | 2.6 → 2.1 | 185 → 183 |
| filter Gt, Gte on unique values | 0.5 → 0.5 | 2 → 2 | 4 → 4 | 2.8 → 3.2 | 183 → 187 |
| filter Gt on id | 0.4 → 0.5 | 2 → 2 | 4 → 4 | 2.8 → 3.2 | 183 → 189 |
| filter In, 100 values | 0.8 → 0.8 | 2 → 2 | 3 → 3 | 2.1 → 2.5 | 185 → 192 |
| filter NotIn, 100 values | 0.9 → 0.8 | 2 → 2 | 3 → 3 | 2.1 → 2.5 | 188 → 188 |
| filter Contains | 0.5 → 0.6 | 2 → 2 | 2 → 2 | 0.3 → 0.7 | 169 → 175 |
| filter NotContains | 0.5 → 0.6 | 2 → 2 | 2 → 2 | 0.3 → 0.7 | 168 → 174 |
| filter ContainsAny, 10 values | 0.9 → 1.0 | 2 → 2 | 2 → 2 | 0.6 → 1.0 | 172 → 176 |
| filter NotContainsAny, 10 values | 0.7 → 1.1 | 2 → 2 | 2 → 2 | 0.6 → 1.0 | 173 → 181 |
| filter AnyLt, AnyLte | 2.1 → 3.1 | 2 → 2 | 3 → 3 | 1.8 → 2.2 | 189 → 184 |
| filter AnyGt, AnyGte | 1.0 → 0.9 | 2 → 2 | 2 → 2 | 0.6 → 1.0 | 172 → 176 |
| filter Glob, prefix | 1.9 → 2.6 | 2 → 2 | 2 → 2 | 0.7 → 1.2 | 175 → 180 |
| filter Glob, suffix | 4.8 → 5.3 | 2 → 2 | 5 → 6 | 6.6 → 7.0 | 201 → 190 |
| filter NotGlob, three wildcards | 15.1 → 15.6 | 2 → 2 | 5 → 6 | 6.6 → 7.0 | 207 → 198 |
| filter IGlob, NotIGlob | 7.8 → 7.7 | 2 → 2 | 5 → 6 | 6.6 → 7.0 | 209 → 200 |
| filter Regex | 9.2 → 7.5 | 2 → 2 | 5 → 6 | 6.6 → 7.0 | 201 → 200 |
| filter ContainsAllTokens | 2.6 → 2.6 | 2 → 2 | 4 → 4 | 1.0 → 1.3 | 180 → 184 |
| filter ContainsAnyToken | 2.3 → 2.9 | 2 → 2 | 4 → 4 | 1.0 → 1.3 | 177 → 180 |
| filter ContainsAnyToken, prefix | 2.8 → 2.9 | 2 → 2 | 3 → 3 | 1.9 → 2.3 | 181 → 183 |
| filter ContainsTokenSequence | 2.7 → 3.4 | 3 → 3 | 111 → 251 | 240.7 → 192.9 | 730 → 428 |
| filter ContainsTokenSequence, common | 450.6 → 0.5 | 11 → 2 | 147 → 2 | 286.4 → 0.8 | 1,847 → 175 |
| filter And, Or, Not | 0.9 → 1.2 | 2 → 2 | 5 → 6 | 2.7 → 2.2 | 182 → 183 |
| rank ANN | 3.2 → 4.7 | 3 → 3 | 87 → 151 | 74.4 → 106.8 | 337 → 342 |
| rank id asc | 1.3 → 1.0 | 3 → 3 | 14 → 13 | 3.0 → 3.3 | 270 → 276 |
| rank attribute desc | 1.2 → 1.3 | 3 → 3 | 16 → 15 | 5.5 → 5.8 | 271 → 273 |
| rank two attributes | 2.2 → 2.5 | 3 → 3 | 16 → 16 | 4.9 → 5.2 | 269 → 274 |
| rank BM25 | 1.2 → 1.3 | 3 → 3 | 16 → 16 | 2.7 → 2.2 | 266 → 270 |
| rank BM25, prefix | 3.9 → 4.7 | 3 → 3 | 17 → 17 | 5.2 → 5.8 | 278 → 277 |
| rank Sum, Product | 1.6 → 1.9 | 3 → 3 | 17 → 18 | 3.3 → 2.5 | 270 → 268 |
| rank Max | 1.9 → 2.1 | 3 → 3 | 18 → 18 | 3.1 → 2.5 | 267 → 267 |
| rank filter as a score | 6.9 → 8.9 | 4 → 4 | 15 → 14 | 3.1 → 3.4 | 375 → 376 |
| rank BM25 plus a filter | 1.3 → 2.0 | 3 → 3 | 17 → 17 | 2.8 → 2.3 | 267 → 269 |
| rank Attribute | 20.1 → 27.3 | 3 → 3 | 20 → 22 | 15.4 → 15.7 | 321 → 304 |
| rank Saturate | 5.2 → 5.7 | 4 → 4 | 17 → 16 | 6.2 → 6.4 | 376 → 379 |
| rank Dist, Decay | 24.7 → 19.4 | 3 → 3 | 19 → 21 | 13.3 → 13.6 | 305 → 321 |
| rank BM25 plus Decay | 30.5 → 38.5 | 3 → 3 | 23 → 26 | 15.5 → 15.0 | 317 → 316 |
| rank kNN, 1% of the rows | 8.8 → 9.1 | 5 → 4 | 67 → 121 | 277.4 → 277.1 | 700 → 552 |
| rank BM25, common token sequence | 7.2 → 1.7 | 3 → 3 | 140 → 21 | 162.7 → 2.3 | 474 → 270 |
| rank BM25, top 100 | 2.2 → 2.7 | 3 → 3 | 83 → 78 | 15.6 → 14.7 | 282 → 284 |
| rank BM25, limit.per | 1.8 → 1.9 | 6 → 3 | 24 → 77 | 10.7 → 14.7 | 555 → 283 |
| rank ANN, compute_attributes | 3.3 → 4.6 | 3 → 3 | 168 → 164 | 49.0 → 123.2 | 311 → 362 |
| Count | 0.1 → 0.1 | 1 → 1 | 1 → 1 | 0.2 → 0.7 | 84 → 91 |
| Sum | 5.5 → 6.1 | 2 → 2 | 4 → 4 | 3.5 → 3.9 | 187 → 194 |
| Sum of unique values | 29.5 → 17.5 | 2 → 2 | 9 → 12 | 15.1 → 15.6 | 220 → 229 |
| group_by 8 values | 8.5 → 8.7 | 2 → 2 | 2 → 2 | 1.5 → 1.9 | 189 → 196 |
| group_by path | 8.2 → 5.4 | 2 → 2 | 5 → 6 | 6.6 → 7.0 | 204 → 193 |
| group_by two attributes | 7.4 → 8.8 | 2 → 2 | 4 → 5 | 4.7 → 5.1 | 200 → 201 |
| group_by ForEachUnique | 15.0 → 16.2 | 2 → 2 | 4 → 4 | 3.4 → 3.6 | 209 → 200 |
