# The simulation's check of an unreachable bucket failed under overload

**Found by** seeds 18084, 20352 and 23786. The check stops one bucket, and requires that a write to a namespace of another one succeeds. It ran beside the other writers.

In all three, the namespace kept committing, with segments of 6 rows and a limit of two objects. The probe got the documented 429 or 503 after 10 s, behind compactions or overlapping writes. So the check was wrong.

Accepting such an error would not show that the bucket is innocent. Instead, a failed probe is repeated once with the other writers paused, the bucket still unreachable and the same timeout,
and only if the namespace has committed a write during the first one. A run whose first probe succeeds keeps its schedule.

Seeds 18084 and 20352 then pass. Seed 23786 still fails, and so showed [a real cause](open-findings-of-the-simulation.md) that an excused error would have hidden.
