# The outcome of a swap

## Problem

A write got the definite error `unavailable`, strong queries then counted 1 row, and later 2
(`tests/faults/refused_swap_has_no_definite_error.py`). A proxy in front of the store had applied the swap and
returned a 403, as it does when it repeats a request whose credentials have expired meanwhile.

This was the fourth status code of its kind. Earlier fixes had added special cases for a 503, a 409 and a 412, each
in up to four callers. `may_follow_commit` listed the errors after which a write kept its segments although the client
was told that it had not applied. So the engine doubted an outcome that it reported as certain.

## Options

| Option | Result |
|---|---|
| Treat a 403 like a 409 in each caller | Not built. It fixes one code, and every new back end adds others |
| Read the head after a refusal, and report a definite error if the base is current | Not built. The first request may still be in flight: `swap_whose_repeat_is_refused_has_an_unknown_outcome` applies it 3 s later |
| A sent swap is unknown until a head decides | Chosen |

`SwapOutcome::NotApplied` now means that no attempt left the node. After anything else, `resolve_swap` compares the
swap's id with the one that the current head has recorded for its sequence. A write is definite exactly if its error
is not `UnknownOutcome`.

## Costs

- While the store refuses PUTs, writes get `unknown_outcome` instead of `unavailable`. They still fail at once: a first
  refusal is not sent again. The namespace's strong queries read the head, and its owner tries a fence about once a
  second, until one succeeds.
- A write over a cached head that the store has since lost or corrupted is unknown too, since it may have applied
  first. A deletion therefore checks for a damaged head after an unknown outcome, which costs one GET.
- A 412 whose base is more than 128 swaps old is unknown instead of retried.

## Related changes

A refused first write leaves segments under a name without a head. A purge of that name now lists it, and continues
if it finds a segment.

A copy could show a write that its source's owner did not show yet, because only queries waited for a swap in flight.
`LoadedHead` hides a head's rows until that wait has ended. The wait overlaps the query or the copy, so it adds no
latency to one that takes 223 ms anyway.

A wrong guess: the branch's test, switched to copies, passed on the unfixed code. With the usual latency a copy takes
longer than the owner ignores its swap. With an instant store and the write sent first, 46 of 120 copies showed the
row early, and none after the fix.

The simulation has a fault for this kind: a conditional PUT applies, and gets a 403, 409 or 412. Seeds 0 to 2,999 pass
with it.
