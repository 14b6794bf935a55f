# Reproduction scripts that still fail

Six of the 122 bugs that were reported against earlier releases have a script that does not pass. Two of them are not fixed for one kind of client, and four scripts fail in their set-up.

## Not fixed for a client that confirms nothing, behind a proxy's defaults

| Bug | What the nodes receive | The equal history in which that is correct |
|---|---|---|
| open-4: nginx repeats a DELETE | A DELETE, a write, and a DELETE with the same bytes and no key | A client deletes, recreates and deletes the namespace |
| open-5: HAProxy hides a close | Write A, and write B 250 ms later at another node. A's connection is open and answers probes | Two clients write concurrently, and both wait |

No node can refuse the first history of a row and serve the second. For open-5, a tolerance of 200 ms instead of 400 would pass the script by refusing A in both. It would not fix a
client with a shorter timeout, or the script's own `--queue`, in which A arrives after B. And it would refuse more [concurrent writers](loss-8-abandoned-write.md). So it was not changed.

The SDKs [confirm their writes](../write-ordering.md), and the configurations in `deploy/` protect other clients. `tests/proxies/test_write_order.py` runs both triggers behind the real proxies.
It requires the newer value for each SDK behind the defaults, and for every client behind the shipped configurations. The scripts' own cases are its expected failures.

## Outdated set-up

| Bug | Why the script ends early | The test of the same property |
|---|---|---|
| wrong-8 | Its proxy has no `do_GET`, so it answers the SDK's confirmation with a 501, and nothing commits | `tests/faults/sdk_call_loses_its_response.py` has the same three writes and verdict, with and without a confirmation |
| promise-2 | It starts the release with `--max-format-version=1`, which is now refused | `test_purge_clears_the_cache_of_an_earlier_release_after_a_refused_upgrade`, with `COLDTIER_VERSION_1_BINARY` |
| promise-8 | The same | `test_node_stores_nothing_until_the_earlier_cluster_has_stopped` sends the same write, and requires that no object changes |
| hang-1 | It waits for one segment, and the merge policy settles at two | `rebuild_that_computes_for_long_commits`, whose build takes 200 s of virtual time |

A copy of the script for hang-1 that accepts two segments, of 210,000 and 10,000 rows, was run twice on a machine with a load of about 90. The first run had not committed after the script's 500 s,
in which it got 320 s of CPU. The second had no such limit: it committed within 402 s of CPU, and logged no failed attempt. About two thirds of that time are in the Turkish stemmer.
