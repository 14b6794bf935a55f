# A search in a dense group blocked the async threads

Found by the independent test of the vector fixes. Beside 32 clients that searched three dense groups of 300,000 two-dimensional vectors, the median query of a one-row namespace took 129 to 186 ms. In 0.2.0 it took 11 to 21 ms.

**Cause.** The cost estimate of `ANN` assumes a short rerank, so such a query runs on an async thread. The [verification](../verified-vector-search.md) then scores the whole group. Only read bytes counted toward the pause that moves a plan to a query thread, and short vectors have few.

**Fix.** Each row that `ANN` scores counts 2 microseconds, so a search pauses before it scores more than 2,500 rows.
A higher estimate was rejected: every query would pay for the handoff.

**Wrong guess.** The first test had two groups and never paused. The column's center is the median, so it lay in the searched group, which the codes then ordered.

**Cost.** Such a search pays one handoff. It is no faster: one query took up to 700 ms, and `kNN` on the same rows 145 ms.

**Test.** `search_pauses_before_it_scores_a_dense_group`.
