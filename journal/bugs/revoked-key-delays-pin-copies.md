# One tenant's revoked key delayed the pin copies of all others

- **Found by** the independent test of nodes.
- **Symptom.** A tenant revoked its key during an export. Another tenant's pin, in use for 10 s, then got a 410 when only its owner failed.
- **Cause.** The successor could not decrypt the first pin. One loop copied all pins, and any failure doubled its delay up to 30 s.
- **Fix.** Each pin has its own retries, and retries have their own eight permits.
- **What remains.** While a successor's key service hangs, the first copy of each encrypted pin holds one of the eight other permits for up to 5 s.
- **Tests.** `revoked_key_delays_pin_copies_of_other_tenants.py` was broken before the fix. `pin_is_copied_while_the_copies_of_another_fail` has its case in virtual time.
