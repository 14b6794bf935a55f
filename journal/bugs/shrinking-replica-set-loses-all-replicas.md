# A shrinking set of replicas lost all of them

**Found by** the test of [cold replicas](../cold-replicas.md) on 30 machines. 30 s after a namespace of 1M rows was loaded, all of its 14 replicas stopped within a second, although its load required three.

**Cause.** Each report compared the size of the set with the sum of the reported loads. A replica that left took its load out of that sum, and the others reported their larger share only a second later. So each removal justified the next.

**Fix.** The owner counts the surplus once, from the whole load, and then waits 30 s again.

**Test.** `shrinking_set_keeps_the_replicas_that_its_whole_load_requires`. It was written with the fix, and not run without it.
