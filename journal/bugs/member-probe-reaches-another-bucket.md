# The probe for a member's key reaches another bucket

- **Found by** a reading of the outage detector, during the work on lost data.
- **Symptom.** While the bucket of a striped segment's member hung, its read failed only at its deadline, and not after 1.4 s.
- **Cause.** The probe kept the first component of the key, which for a member does not select the bucket. Another bucket's answer counted for the hanging one.
- **Fix.** The probe takes the first key that belongs to the same bucket. It costs nothing.
- **Test.** `read_of_a_member_fails_early_in_an_outage_of_its_bucket`.
