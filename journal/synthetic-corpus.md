# The synthetic corpus

## Problem

The scale tests need 200M rows, and embedding 50,000 real chunks takes about 12 minutes on 20 cores. Synthetic vectors are the only option,
but well-separated clusters make any index look perfect: an index tuned on them would probe too little on real data. The generator must

- be as hard as real embeddings: at 50,000 rows, within 0.03 of the reference probe table below;
- produce any row from the seed and the row's index alone, so that the oracle needs no copy and load generators can share the work;
- cost much less per row than a node spends to ingest it (200 µs at the target rate).

The reference is 49,875 chunks of Django 5.2.20, embedded with all-mpnet-base-v2, with 200 prose and 200 code queries.

## Model

Rows form files of up to 20 rows, and files form a tree, by a recursive uneven split of the row indexes. There are 12 areas, one topic per 142 rows
(with Zipf sizes) and 16 subtopics per topic. A file has its directory's topic with probability 0.75, and a row has its file's with probability 0.8.

A vector is a weighted sum of pseudo-random directions: a global mean, the area, topic and subtopic, the file, a second unrelated subtopic at a random
weight, and noise. The sum is scaled by a power-law spectrum (deviation `(axis + 16)^-0.81`), gets a little isotropic noise, and is rotated. A code query is
a new row of a random file. A prose query has twice the noise and less of the mean. Identifiers and words come from vocabularies of the same area, topic, subtopic and
file, so keyword and vector results overlap.

A direction is the elementwise product of a window of a table of normals and a window of a table of signs: 2^28 directions from 137 KB, at two
multiplications per dimension. No centroid is stored, so a namespace has no set-up cost, which matters with 2M of them.

## Calibration

```sh
coldtier bench generate --namespaces 5 --output corpus
scripts/measure_corpus.py corpus/bench-uniform50000-seed0-0
```

Recall@10 for prose / code queries, by share of rows probed. The Django lines are the same script on the real corpus; they are within 0.02 of the
reference, which validates the script. The synthetic lines are namespace 0, with 1,000 queries of each kind.

| Cluster size | Data | 2% | 5% | 10% | 15% |
|---|---|---|---|---|---|
| 200 | reference | 0.76 / 0.87 | 0.88 / 0.95 | 0.93 / 0.98 | 0.96 / 0.99 |
| | Django | 0.76 / 0.86 | 0.86 / 0.94 | 0.92 / 0.97 | 0.95 / 0.98 |
| | synthetic | 0.75 / 0.88 | 0.88 / 0.95 | 0.94 / 0.98 | 0.97 / 0.99 |
| 100 | reference | 0.84 / 0.92 | 0.92 / 0.97 | 0.96 / 0.99 | 0.98 / 1.00 |
| | Django | 0.82 / 0.91 | 0.91 / 0.97 | 0.95 / 0.99 | 0.97 / 0.99 |
| | synthetic | 0.83 / 0.92 | 0.92 / 0.97 | 0.96 / 0.99 | 0.98 / 0.99 |
| 50 | reference | 0.88 / 0.95 | 0.94 / 0.98 | 0.97 / 0.99 | 0.98 / 1.00 |
| | Django | 0.87 / 0.95 | 0.94 / 0.98 | 0.97 / 0.99 | 0.98 / 1.00 |
| | synthetic | 0.88 / 0.95 | 0.95 / 0.98 | 0.98 / 0.99 | 0.99 / 0.99 |

Over all five namespaces, whose seeds were not used in the fit, the largest difference from the reference in any cell is 0.02. The cluster size of 100 was not part of the fit.
The noisiest cell is prose at 2% with clusters of 200 (0.74 to 0.77); with 600 prose queries and nearly the same weights, one of four seeds missed some cell by 0.035.

| Other statistics | Django | Synthetic |
|---|---|---|
| 1-bit codes, 10 rows reranked | 0.80 / 0.87 | 0.80 / 0.89 |
| 1-bit codes, 15 rows reranked | 0.92 / 0.97 | 0.92 / 0.97 |
| 1-bit codes, 30 rows reranked | 0.99 / 0.99 | 0.98 / 1.00 |
| Cosine to the nearest row | 0.58 / 0.81 | 0.56 / 0.78 |
| Cosine to the 10th row | 0.48 / 0.69 | 0.48 / 0.67 |
| Cosine to a random row | 0.06 / 0.21 | 0.09 / 0.24 |
| Distinct terms per query | 9.0 / 42.0 | 8.8 / 43.2 |
| Postings of a query's terms | 53,954 / 183,912 | 53,672 / 202,452 |
| Characters, tokens and distinct tokens per chunk | 512, 73.0, 42.2 | 513, 72.2, 43.3 |
| Vocabulary | 80,587 | 54,338 |
| Pairs of a query's neighbors in one directory | 0.21 / 0.42 | 0.08 / 0.12 |

## What was tried

| Attempt | Result |
|---|---|
| Guessed weights: topics of 250 rows, noise at 0.6 of the topic's weight | Recall 0.98 / 0.98 at 2% with clusters of 200, against 0.76 / 0.87. The cosines (0.65 / 0.78 to the nearest row) and the 1-bit recall looked realistic, so neither shows that data is hard. |
| Topics of 150 rows, twice the noise | Largest error 0.05. Prose queries were too easy at 2% (0.81), and code queries too hard at 15% (0.97 against 0.99). |
| Gauss-Newton on 13 or 14 weights, with the Jacobian regressed from 16 to 18 perturbed corpora per step | Found the useful direction in one step: stronger areas and subtopics, and a steeper spectrum. After that it wandered between errors of 0.03 and 0.075, because the differences between seeds were as large as the remaining error. |
| Five points near that solution, each averaged over four seeds | Mean error 0.017 for the best one, which is the committed one up to a slightly smaller prose noise. |
| 16 line templates with fixed keywords, any template in any chunk | Right length and token counts, but 521,000 postings per code query against 184,000: each keyword was in most chunks. Keyword search would have looked nearly three times as expensive. |
| A flatter Zipf distribution of words | Still 435,000: the wrong guess was that frequent words, not keywords, caused it. |
| Six templates per chunk, keywords drawn from a skewed list, larger shared vocabularies | 232,000, and 202,000 with the flatter Zipf distribution. |

Not built: resampling real embeddings, which needs a 150 MB data file and repeats itself beyond 50,000 rows, and a stored table of centroids per namespace,
whose set-up would dominate in namespaces of 100 rows.

## Cost

A row takes 7 to 10 µs of CPU time to generate, at any namespace size from 100 to 10M rows, and 10 to 15 µs to encode as a request (development profile, on a
busy machine). That is at most 85 core-minutes for 200M rows, about a tenth of the nodes' own work, so it was not optimized further.

## Limits

- Only 50,000 rows are calibrated. Other sizes keep the rows per topic and add topics, and have not been compared with real data.
- The weights fit one codebase and one model. Recall must also be measured on real corpora.
- Directories are less coherent than Django's, so an opposing directory is only slightly farther from a query than a random one (by about 0.01 in mean distance).
  Real data is the stronger test of opposing filters.
- There are no duplicate chunks, so exact ties between distances occur only in real corpora. The words are not English, so text compression ratios do not transfer.
