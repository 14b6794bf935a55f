# A node deleted the segment of an applied swap whose head it could not read

- **Found by** the independent test of the core under faults, from the code. It was reproduced only in virtual time.
- **Symptom.** A proxy repeats an applied swap, so the node gets a 412. Two reads of the head then arrive damaged. The node deleted the write's segment, which the head referenced.
- **Cause.** After a 412, a corrupt or missing head counted as proof that the swap had not applied. A branch lost its reference in the same way.
- **Fix.** Those errors leave the objects to the sweep. The client still gets the 500 that names the head.
- **Wrong guess.** A 403 for the read does not cause it, since that counts as transient.
- **Test.** `repeated_swap_with_unreadable_head_keeps_its_segment_and_its_reference`.
