# A repair restored an undecided earlier loss instead of the latest rows

**Found by** the independent test of the last fixes.

**Symptom.** A loss awaited a decision, later writes were copied, and the head became corrupt. `verify --repair` exited with 0 and made the lost snapshot current.
A restore by another cluster, and one with `--into`, did the same.

**Cause.** A restore without a selector took the copy's lost snapshot whenever the copy had one.

**Fix.** It takes a loss only if the head is intact and descends from the copy, and a repair only if no object is damaged and no operator has chosen the rows since.
Otherwise it takes the copy's newest rows, and the new head keeps the copy's losses. See [the rule](../decisions-on-losses.md).
`verify` now also reads the objects of a namespace with an undecided loss, and no longer repeats a lost deletion after a later one.

The independent test of losses then showed a repair that replaced a recreated namespace by the rows which its client had deleted. So a deletion counts as such a choice too.

**Cost.** One byte in a head with a loss. `--into` reads the source's head if its copy has a loss.

**Tests.** `backup/loss_sequences.rs`, `backup/several_losses.rs`, `repair_restores_undecided_earlier_loss.py`.
