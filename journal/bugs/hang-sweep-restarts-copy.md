# A copy that outlasted the sweep interval never committed

**Found by.** The independent test of the operator's tools.

**Symptom.** With a sweep every 6 s, a copy of 8 s started again until its deadline.

**Cause.** The sweep fenced the marker and the objects of a running copy.

**Fix.** A copy stores its marker after its objects or, after 1 s, after a tombstone, so the sweep of markers keeps it.
The owner's sweep skips an empty
namespace while it copies into it.

**Cost.** Another round trip for a short copy, and another head PUT for a long one to a new name.

**Tests.** `copy_that_outlasts_several_sweeps_commits`.
