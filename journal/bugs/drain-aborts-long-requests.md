# A draining node aborted the requests that it forwarded after 20 s

- **Found by** the independent check of request histories.
- **Symptom:** a copy of 26 s lost its connection when the node that the client had called got SIGTERM.
- **Cause:** the wait for requests in flight had a fixed limit below the deadlines of queries, uploads, copies and purges.
- **Fix:** the node waits until every request has its response. The 20 s now limit only how long clients take to read those.
- **Cost:** a shutdown lasts as long as its longest request.
- **Test:** `shutdown_waits_for_a_long_request`.
