# A lost swap hid a newer write

- **Found by** the simulation, with `ReplayedWrite` in one of 20,000 seeds.
- **Symptom.** A node's swap had an unknown outcome and never applied. Another owner committed a write with the same version. When the namespace returned, an older write overwrote that one.
- **Cause.** The order of writes counted the version of the lost swap as tracked, so it did not check the time of the other owner's write.
- **Fix.** After an unknown outcome, the write stays among the applied ones, but its version counts as untracked.
- **Test.** `lost_swap_does_not_hide_the_write_of_another_owner_with_its_version`.
