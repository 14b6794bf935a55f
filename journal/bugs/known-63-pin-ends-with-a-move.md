# known-63: a pin ended when its namespace moved

- **Found by** the rolling upgrade, in which 28 of 100 pinned queries got a 410.
- **Cause.** A pin existed only in its owner's memory.
- **Fix and cost.** [Copies on the next owner](../pin-transfer.md).
- **Tests.** `pin_and_its_objects_outlast_a_rolling_deploy`, `pin_outlasts_a_broken_link_and_the_crash_of_its_owner` and `tests/faults/pin_survives_deploy.py`. Two tests named `copy_of_a_pin_*` check that a copy ends when its pin does.
