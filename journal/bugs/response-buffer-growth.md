# A growing response buffer exceeded the memory bound

- **Found by** the independent test of clients.
- **Symptom.** One response with 514 MB of decimal `f16` vectors took 927 MiB, with a bound of 768. Eight concurrent ones of escaped control characters took 902 MiB.
- **Cause.** The JSON exceeded its estimated length, so its buffer was copied.
- **Fix.** Above 32 MiB and the estimate, the serializer only counts, and then runs again with a buffer of that length. The cases peak at 627 and 654 MiB.
- **Cost.** Such a response is serialized twice.
- **Test.** `a_response_that_exceeds_its_estimate_is_not_copied`.
