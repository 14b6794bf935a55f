# A slowdown of the store for 5 s filled a node's link indefinitely

- **Found by** the independent test of limits.
- **Symptom.** After 5 s at 5 MB/s, a node read 200 MB/s instead of 14, and 85% of its queries took over 2 s until the end of the run.
- **Cause.** In a congested bucket, each segment past its break-even was read in units of 1.35 MB, and its queries were not refused. That assumed that the units stay cached, which nothing checked. One pending unit read then selected units for the next query.
  The same happened without congestion to a segment with 256 pending GETs that exceeded the cache: a slow link alone lengthens that queue.
- **Fix.** Congestion selects no units, and ends a busy node's higher price of a request. While bodies are slow, units are read only within the ranges that the loader keeps cached. Only those sustain themselves.
  The units had served to load a hot segment. Its load now has a share of [the window](../link-window.md), and its queries read their own ranges.
- **Failed attempt.** At first those queries stayed exempt from refusal. Once the loads of many segments had begun, nearly all queries were exempt.
- **Tests.** `short_slowdown_raises_the_bytes_of_no_query` and `backlog_of_an_object_that_exceeds_its_share_of_the_cache_ends`.
