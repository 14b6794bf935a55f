# The simulation took a documented exclusion for a false backup time

**Found by** seed 29798 of the simulation at `ecfa562b`.

**Symptom.** `LostWrite`: a node reported that the backup was complete until 37 s, and the copy of one namespace lacked three earlier versions.

**Cause.** The check was wrong. Repeated corrupt responses had made the owner report the head as damaged. From format version 5 the time excludes such a namespace, and both statuses with that time named it.
The check knew no exclusions.

**Fix.** It checks each node's status by itself. A namespace is exempt only if that status names it as damaged, and a corrupt response for its objects, or for those that it shares, was injected.
The final catch-up needs a status without an exclusion, so a transient corruption must also stop being reported.

**Test.** The seed passed with that change alone, and used the exemption twice. It is no regression test, since any change of the product gives it another schedule.
